"""The estimator against a queue that is simple enough to reason about, with an allocator that fills what it is told."""

from itertools import pairwise

import pytest

from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.estimator import FIRST_SHARE, Estimator
from airfare.radio.capacity.guess import Guess
from airfare.radio.capacity.health import Strain
from airfare.radio.capacity.readings import Counters, Meter, Reading

TICK_S = 0.1
CLAIM = 50_000
KBIT_A_PACKET = 10


class Hop:
    """Its wait rises smoothly with load, as with aggregation. It drops what has waited half a second."""

    def __init__(self, true_kbps, base_kbps=2000, wanted_kbps=CLAIM):
        self.true_kbps, self.base_kbps, self.wanted_kbps = true_kbps, base_kbps, wanted_kbps
        self.nearby, self.applying_kbps, self.lent = Strain.SLACK, 0, False
        self.estimator = Estimator(0, CLAIM)
        self.now = self.queued = self.acked = self.lost = 0
        self.history = []
        self._meter = Meter(0, Counters(0, 0, 0))

    @property
    def kbps(self):
        return min(0.95 * self.estimator.kbps, self.wanted_kbps)

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            offered, rate = self.kbps / KBIT_A_PACKET, self.true_kbps / KBIT_A_PACKET
            waiting = self.queued + offered * TICK_S
            sent = min(waiting, rate * TICK_S)
            self.queued = min(waiting - sent, rate / 2)
            self.acked += sent
            self.lost += waiting - sent - self.queued
            backlog = self.queued + offered * 0.002 / max(1 - offered / rate, 0.04)
            reading = self._meter.read(self.now, Counters(round(self.acked), round(self.lost), round(backlog)))
            capacity = self.estimator.kbps
            loads = (kbps / capacity for kbps in (self.kbps, self.base_kbps, self.applying_kbps))
            use = LinkUse(self.kbps, self.base_kbps, *loads, lent=self.lent)
            self.estimator.update(self.now, reading, use, self.nearby)
            self.history.append(self.estimator.kbps)

    def changes(self, seconds):
        return sum(before != after for before, after in pairwise(self.history[-round(seconds / TICK_S) :]))


@pytest.mark.parametrize("true_kbps", [20_000, 30_000, 40_000, 50_000])
def test_an_estimator_finds_the_capacity_and_then_holds_still(true_kbps):
    hop = Hop(true_kbps)
    hop.run(60)
    lost = hop.lost
    hop.run(60)
    assert 0.78 * true_kbps < hop.kbps < true_kbps
    assert (hop.lost, hop.changes(60)) == (lost, 0)


def test_an_estimator_follows_a_fade_that_the_driver_hides_and_climbs_back():
    hop = Hop(40_000)
    hop.run(20)
    before, hop.true_kbps = hop.kbps, 16_000
    hop.run(2)
    assert hop.kbps < 16_000
    hop.run(13)
    hop.true_kbps = 40_000
    hop.run(12)
    assert hop.kbps > 0.85 * before


def test_an_estimator_does_not_raise_a_capacity_that_limits_nobody():
    hop = Hop(CLAIM, wanted_kbps=5000)
    hop.run(60)
    assert hop.estimator.share == FIRST_SHARE


def test_an_estimator_makes_way_for_a_congested_neighbour_but_not_with_its_base_layers():
    hop = Hop(CLAIM, base_kbps=20_000)
    hop.nearby = Strain.CONGESTED
    hop.run(120)
    assert 0.8 < hop.base_kbps / hop.estimator.kbps <= 0.85


def test_an_estimator_does_not_climb_into_air_that_a_neighbour_needs():
    hop = Hop(2 * CLAIM)
    hop.nearby = Strain.FULL
    hop.run(60)
    assert hop.estimator.share == FIRST_SHARE


def test_the_control_traffic_of_a_start_is_no_reason_to_refuse_it():
    hop = Hop(30_000)
    hop.applying_kbps = 30_000
    hop.run(2)
    assert (hop.estimator.strain, hop.estimator.share) == (Strain.CONGESTED, FIRST_SHARE)


def test_a_start_that_is_being_decided_does_not_keep_a_fading_link_from_falling():
    hop = Hop(16_000)
    hop.applying_kbps = 500
    hop.run(3)
    assert hop.kbps < 16_000


def test_a_loss_as_the_modulation_falls_lowers_the_guess_and_not_the_share():
    estimator, use = Estimator(0, CLAIM), LinkUse(30_000, 2000, load=0.8, base_load=0.05)
    for tick in range(1, 40):
        reading = Reading(0.01, delivered=200, lost=60 * (tick == 20), bitrate_kbps=65_000 if tick < 20 else 39_000)
        estimator.guess.follow(tick * TICK_S, CLAIM, reading.bitrate_kbps)
        estimator.update(tick * TICK_S, reading, use, Strain.SLACK)
    assert estimator.share == FIRST_SHARE
    assert estimator.guess.kbps < 39_000


def test_base_layers_that_really_do_not_fit_are_given_up():
    hop = Hop(10_000, base_kbps=20_000)
    hop.run(20)
    assert hop.estimator.kbps < hop.base_kbps


def follow(guess, figures, bitrate_kbps=0):
    for tick, kbps in enumerate(figures):
        guess.follow(tick * TICK_S, kbps, bitrate_kbps)
        yield guess.kbps


def test_a_guess_ignores_wobble_and_a_moments_dip():
    assert set(follow(Guess(CLAIM), [CLAIM, 0.9 * CLAIM, 1.1 * CLAIM, 0.2 * CLAIM] * 20)) == {CLAIM}


def test_a_guess_follows_a_lasting_fall_in_half_a_second_and_a_rise_in_two():
    guesses = list(follow(Guess(CLAIM), [CLAIM] * 20 + [20_000] * 20 + [CLAIM] * 20))
    assert (guesses[25], guesses[-1]) == (20_000, CLAIM)


def test_a_guess_is_never_more_than_the_modulation_carries():
    assert list(follow(Guess(CLAIM), [CLAIM] * 10, bitrate_kbps=26_000))[-1] < 26_000


def test_a_lent_link_finds_its_capacity_within_ten_seconds_and_follows_a_fall_that_its_driver_misses():
    hop = Hop(true_kbps=CLAIM)
    hop.lent = True
    hop.run(10)
    assert hop.kbps > 0.85 * hop.true_kbps
    hop.true_kbps = CLAIM / 2
    hop.run(10)
    lost = hop.lost
    hop.run(30)
    assert hop.lost == lost
    assert 0.75 * hop.true_kbps < hop.kbps < hop.true_kbps


def lent_hop(true_kbps, **more):
    hop = Hop(true_kbps, wanted_kbps=2 * CLAIM, **more)
    hop.lent = True
    return hop


def test_a_lent_link_climbs_slowly_for_a_while_after_congestion():
    hop = lent_hop(CLAIM)
    hop.nearby = Strain.CONGESTED
    hop.run(10)
    hop.nearby, before = Strain.SLACK, hop.kbps
    hop.run(10)
    assert before < hop.kbps < 1.3 * before


def test_a_lent_link_may_pass_its_guess_but_not_once_a_stream_needs_what_it_reserves():
    hop = lent_hop(2 * CLAIM)
    hop.run(20)
    assert hop.estimator.kbps > CLAIM
    hop.lent = False
    hop.run(TICK_S)
    assert hop.estimator.kbps <= CLAIM


def test_no_base_layer_is_admitted_into_capacity_above_the_guess():
    hop = lent_hop(2 * CLAIM)
    hop.run(20)
    hop.applying_kbps = 0.7 * CLAIM
    hop.run(TICK_S)
    assert hop.estimator.kbps <= CLAIM
