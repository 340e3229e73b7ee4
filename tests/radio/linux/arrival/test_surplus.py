import pytest

from airfare.radio.linux.arrival.reports import MOST_PACKETS
from airfare.radio.linux.arrival.surplus import Surplus


def accused_at(left, received):
    """Takes the packets in each reading, with None for one that has failed."""
    surplus = Surplus()
    for number, (ours, theirs) in enumerate(zip(left, received, strict=True)):
        if ours is None:
            surplus.note_gap()
        else:
            surplus.note_departures(ours)
            if surplus.shows_a_bypass(theirs):
                return number
    return None


def test_packets_that_arrive_and_never_left_show_a_bypass():
    assert accused_at([None, 2, 0, 0], [25] * 4) == 2


def test_a_long_busy_spell_hides_a_bypass_only_for_as_long_as_a_queue_could():
    assert accused_at([200] * 100 + [0] * 20, [0] * 100 + [200] * 20) == 110


def test_packets_that_have_waited_in_a_radio_show_none():
    assert accused_at([250, 250] + [0] * 50, [0, 0] + [10] * 50) is None


def test_packets_that_left_while_the_counters_were_flushed_show_none():
    assert accused_at([0, None, 0, 0], [0, 0, 255, 255]) is None


@pytest.mark.parametrize("packets_a_reading", [1, 20, 255, 5000])
@pytest.mark.parametrize("readings_missed", [3, 16, 200])
@pytest.mark.parametrize("share_read_at_once", [0, 0.5, 1])
def test_reports_that_piled_up_during_a_pause_show_none(packets_a_reading, readings_missed, share_read_at_once):
    report = min(packets_a_reading, MOST_PACKETS)
    first = round(share_read_at_once * readings_missed)
    left = [packets_a_reading, readings_missed * packets_a_reading, packets_a_reading]
    assert accused_at(left, [0, first * report, (readings_missed - first) * report]) is None
