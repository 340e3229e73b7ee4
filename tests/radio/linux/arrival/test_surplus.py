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
