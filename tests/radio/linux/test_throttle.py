"""The limit on traffic with no grant, for a download that takes all that it may."""

import math

import pytest

from airfare.radio.capacity.pressure import Pressure, aged
from airfare.radio.linux.shaping.throttle import Throttle

LINK_KBPS = 20_000


def limit_after(*spells):
    """Each spell is a pressure, its seconds, and what the traffic wants to send."""
    throttle, now = Throttle(), 0.0
    for pressure, seconds, wanted_kbps in spells:
        throttle.note(pressure, LINK_KBPS)
        for _ in range(round(5 * seconds)):
            now += 0.2
            throttle.step(now, min(wanted_kbps, throttle.kbps))
    return throttle.kbps


JAM = Pressure.CONGESTED, 30, LINK_KBPS


def test_lasting_congestion_leaves_other_traffic_5_percent():
    assert limit_after(JAM) == 0.05 * LINK_KBPS


@pytest.mark.parametrize("lull_at_s", [0.2, 0.4, 0.6, 0.8, 1.0])
def test_a_moment_in_which_the_sender_pauses_does_not_deepen_a_cut(lull_at_s):
    def jam(seconds, kbps=LINK_KBPS):
        return Pressure.CONGESTED, seconds, kbps

    assert limit_after(jam(lull_at_s), jam(0.2, 3000), jam(1.2 - lull_at_s)) == limit_after(jam(1.4))


def test_congestion_that_other_traffic_has_no_part_in_sets_no_limit():
    assert limit_after((Pressure.CONGESTED, 30, 200)) == math.inf


def test_a_limit_ends_with_the_stream_or_after_a_calm():
    assert limit_after(JAM, (Pressure.NONE, 0.2, LINK_KBPS)) == math.inf
    assert limit_after(JAM, (Pressure.CALM, 25, LINK_KBPS)) == math.inf


def test_a_limit_stands_through_a_pause_so_that_the_next_download_does_not_overflow_the_air_again():
    assert limit_after(JAM, (Pressure.CALM, 60, 0), (Pressure.CALM, 1, LINK_KBPS)) < 1.05 * limit_after(JAM)


def test_a_limit_does_not_rise_while_the_queue_that_cut_it_may_still_be_draining():
    assert limit_after(JAM, (Pressure.CALM, 1.8, LINK_KBPS)) == limit_after(JAM)


def test_a_silent_relays_word_causes_no_more_cuts_and_then_counts_for_nothing():
    assert [aged(Pressure.CONGESTED, age_s) for age_s in (1, 2, 3)] == [
        Pressure.CONGESTED,
        Pressure.CALM,
        Pressure.NONE,
    ]


def test_a_false_alarm_undoes_its_own_cuts_and_no_earlier_ones():
    calm, alarm = (Pressure.CALM, 3, 0), ((Pressure.CONGESTED, 1.5, LINK_KBPS), (Pressure.FALSE_ALARM, 0.4, 0))
    queue = Pressure.QUEUING, 1, LINK_KBPS
    assert limit_after(calm, *alarm) == math.inf
    assert limit_after(queue, calm, *alarm) == limit_after(queue) < LINK_KBPS
