from itertools import pairwise
from random import Random

import pytest

from airfare.radio.linux.arrival.loss import Loss


def readings(seconds):
    return [each / 2 for each in range(1, 2 * seconds + 1)]


def test_a_stream_whose_reported_packets_all_go_missing_stalls_within_three_readings():
    loss = Loss("udp")
    loss.note_departure(0)
    assert [loss.note_missing(now, 0, 25) or loss.stalls(now) for now in readings(2)] == [False, False, True, True]


def test_a_tcp_stream_stalls_on_its_few_retransmissions():
    loss = Loss("tcp")
    loss.note_departure(0)
    stalls = [
        loss.note_missing(now, 0, sent) or loss.stalls(now) for now, sent in ((0.5, 40), (1.5, 1), (3, 1), (6, 1))
    ]
    assert stalls == [False, False, False, True]


def test_a_stream_that_has_just_been_dropped_is_tried_again_within_seconds_and_a_lasting_drop_within_ten():
    loss, active = Loss("udp"), []
    for now in readings(120):
        if not loss.stalls(now):
            active.append(now)
            loss.note_missing(now, 25, 0)
    stalls_s = [later - earlier for earlier, later in pairwise(active[2:])]
    assert stalls_s[0] == 2 and stalls_s[-5:] == [7] * 5 and max(stalls_s) == 7


def test_a_dropped_stream_is_unmended_through_its_tries_until_it_has_been_idle_for_30_s():
    loss = Loss("udp")
    for now in readings(2):
        loss.note_missing(now, 25, 0)
    assert [(loss.stalls(now), loss.is_unmended(now)) for now in (3, 5, 31, 32)] == [(1, 1), (0, 1), (0, 1), (0, 0)]


def test_one_packet_that_leaves_ends_the_stall():
    loss = Loss("udp")
    assert [loss.note_missing(now, 25, 0) or loss.stalls(now) for now in readings(2)][-1]
    loss.note_departure(2.5)
    assert not (loss.stalls(2.5) or loss.is_unmended(2.5))


@pytest.mark.parametrize("idle_s", [0.5, 1, 5, 20])
def test_the_late_report_of_a_burst_that_has_left_does_not_add_to_a_later_loss(idle_s):
    loss = Loss("udp")
    loss.note_departure(0)
    loss.note_missing(0.5, 0, 200)
    loss.note_missing(0.5 + idle_s, 0, 1)
    assert not loss.stalls(0.5 + idle_s)


def test_one_burst_that_is_lost_or_overtaken_by_its_report_stalls_nothing():
    loss = Loss("udp")
    loss.note_missing(10, 0, 200)
    assert not any(loss.stalls(10 + each) for each in readings(10))


@pytest.mark.parametrize("packets_per_reading", [1, 5, 25])
def test_a_hop_that_loses_a_third_of_the_packets_stalls_nothing_in_an_hour(packets_per_reading):
    loss, random = Loss("udp"), Random(packets_per_reading)
    for now in readings(3600):
        if any(random.random() > 1 / 3 for _ in range(packets_per_reading)):
            loss.note_departure(now)
        else:
            loss.note_missing(now, 0, packets_per_reading)
        assert not loss.stalls(now)
