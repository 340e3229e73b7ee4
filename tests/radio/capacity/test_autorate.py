"""A fluid queue behind the fence, whose delay is seen as late as an echo would show it."""

import math
from statistics import mean, median
from typing import NamedTuple

import pytest

from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.autorate import Autorate, PathReading

TICK_S = 0.1
BUFFER_S = 0.4


class Ping(NamedTuple):
    sent_at: float
    left_at: float
    kbit: float  # sent before it


class Path:
    def __init__(self, stated_kbps=math.inf, base_kbps=0):
        self.autorate, self.base_kbps = Autorate(stated_kbps), base_kbps
        self.now = self._queue_s = self._sent_kbit = 0.0
        self._pings, self._offered = [Ping(0, 0, 0)], []

    def run(self, seconds, kbps, *, demand_kbps=math.inf, is_tcp=True, other_delay_s=0.0):
        """Returns each tick's delay, throughput, and capacity as the allocator is told it."""
        ticks = []
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            fence_kbps, most_kbps = self.autorate.fence_kbps, kbps * (1.2 if self._queue_s < BUFFER_S else 1.01)
            self._offered.append(min(demand_kbps, most_kbps, fence_kbps) if is_tcp else demand_kbps)
            sent_kbps = min(self._offered[-1], fence_kbps)
            self._queue_s = min(max(self._queue_s + (sent_kbps / kbps - 1) * TICK_S, 0), BUFFER_S)
            self._sent_kbit += sent_kbps * TICK_S
            self._pings.append(Ping(self.now, self.now + self._queue_s + other_delay_s, self._sent_kbit))
            echoes = [each for each in self._pings[-30:] if each.left_at <= self.now][-4:]
            delay_s = min(each.left_at - each.sent_at for each in echoes)
            carried_kbps = (echoes[-1].kbit - echoes[0].kbit) / max(echoes[-1].left_at - echoes[0].left_at, TICK_S)
            is_lossy = self._queue_s == BUFFER_S and sent_kbps > 1.2 * kbps
            reading = PathReading(delay_s, carried_kbps, mean(self._offered[-5:]), is_lossy)
            self.autorate.step(self.now, reading, LinkUse(self.base_kbps, self.base_kbps, 0, 0, lent=is_tcp))
            ticks.append((self._queue_s, kbps if self._queue_s else sent_kbps, self.autorate.kbps))
        return zip(*ticks, strict=True)


def test_a_path_that_never_queues_gets_no_limit():
    path = Path()
    path.run(60, 50_000, demand_kbps=45_000)
    assert path.autorate.kbps == path.autorate.fence_kbps == math.inf


@pytest.mark.parametrize("kbps", [1000, 20_000, 500_000])
def test_a_full_path_keeps_a_short_queue_and_nine_tenths_of_its_throughput(kbps):
    delays_s, throughputs, _ = Path().run(120, kbps)
    assert median(delays_s) < 0.01 and max(delays_s) < 0.2 and mean(throughputs) > 0.9 * kbps


@pytest.mark.parametrize(
    ("is_tcp", "faded_kbps", "within_s"), [(True, 15_000, 3), (False, 15_000, 6), (False, 3000, 11)]
)
def test_the_queue_of_a_fade_drains_and_the_allocator_is_told(is_tcp, faded_kbps, within_s):
    path = Path()
    path.run(10, 50_000, demand_kbps=40_000, is_tcp=is_tcp)
    delays_s, _, told = path.run(within_s, faded_kbps, demand_kbps=40_000, is_tcp=is_tcp)
    assert min(delays_s[10:]) < 0.02 and min(told) == pytest.approx(faded_kbps, rel=0.25)


@pytest.mark.parametrize("stated_kbps", [math.inf, 40_000])
def test_a_learned_limit_is_gone_within_20_s_of_the_end_of_a_fade(stated_kbps):
    path = Path(stated_kbps)
    path.run(60, 10_000)
    path.run(20, 100_000, demand_kbps=50_000)
    assert path.autorate.kbps == path.autorate.fence_kbps == stated_kbps


def test_bursts_that_are_over_before_their_queue_is_seen_give_the_right_capacity():
    path, told = Path(), []
    for _ in range(30):
        path.run(0.3, 8000, demand_kbps=16_000, is_tcp=False)
        told += list(path.run(1.7, 8000, demand_kbps=4000, is_tcp=False))[2]
    assert min(told) == pytest.approx(8000, rel=0.1)


def test_a_limit_that_nobody_uses_is_lifted():
    path = Path()
    path.run(60, 10_000)
    path.run(45, 10_000, demand_kbps=1000)
    assert path.autorate.kbps == math.inf


def test_a_lasting_delay_that_cuts_do_not_cure_costs_little_and_never_reaches_the_allocator():
    _, throughputs, told = Path(base_kbps=2000).run(300, 50_000, demand_kbps=20_000, other_delay_s=0.3)
    assert mean(throughputs) > 0.94 * 20_000 and min(throughputs) > 2000 and set(told) == {math.inf}


def test_a_longer_route_gets_one_short_trial_and_no_deeper_cut():
    path = Path()
    path.run(5, 50_000, demand_kbps=20_000)
    _, throughputs, _ = path.run(8, 50_000, demand_kbps=20_000, other_delay_s=0.06)
    assert min(throughputs) > 0.6 * 20_000 and sum(each < 20_000 for each in throughputs) * TICK_S < 1


def test_a_passing_delay_with_another_cause_takes_no_base_layer_and_is_forgotten_in_12_s():
    path = Path(base_kbps=2000)
    path.run(5, 50_000, demand_kbps=2000)
    _, throughputs, _ = path.run(1.5, 50_000, demand_kbps=2000, other_delay_s=0.3)
    _, _, told = path.run(12, 50_000, demand_kbps=2000)
    assert min(throughputs) == 2000 and min(told) > 2000 / 0.95 and told[-1] == math.inf


def test_base_layers_are_preempted_if_they_lose_packets():
    _, _, told = Path(base_kbps=6000).run(8, 3000, demand_kbps=6000, is_tcp=False)
    assert min(told) < 6000


def test_films_that_have_slowed_below_their_base_layers_keep_those_and_no_more():
    _, _, told = Path(base_kbps=6000).run(60, 3000)
    assert 6000 < min(told) <= max(told[80:]) < 7500


def shares_of_two(kbps, first_kbps, seconds, addresses=8):
    """Two relays send into one queue, at these rates for the first 3 s. Returns their shares of the last 20 s."""
    relays, sent, queue_s = [Autorate(), Autorate()], [[0.0], [0.0]], [0.0]
    for relay in relays:
        relay.addresses = addresses
    for tick in range(1, round(seconds / TICK_S)):
        demands = first_kbps if tick < 30 else (kbps, kbps)
        rates = [min(relay.fence_kbps, demand) for relay, demand in zip(relays, demands, strict=True)]
        queue_s.append(max(queue_s[-1] + (sum(rates) / kbps - 1) * TICK_S, 0))
        for relay, totals, rate in zip(relays, sent, rates, strict=True):
            totals.append(totals[-1] + rate * TICK_S)
            if tick > 4:
                carried_kbps = (totals[-2] - totals[-5]) / (3 * TICK_S + queue_s[-2] - queue_s[-5])
                relay.step(tick * TICK_S, PathReading(min(queue_s[-5:-1]), carried_kbps, rate))
    return [(totals[-1] - totals[-201]) / 20 / kbps for totals in sent]


@pytest.mark.parametrize(("kbps", "within_s"), [(8000, 50), (40_000, 120)])
def test_two_relays_that_learn_one_bottleneck_come_to_share_it(kbps, within_s):
    shares = shares_of_two(kbps, (0.95 * kbps, 0.15 * kbps), within_s)
    assert min(shares) > 0.3 and sum(shares) > 0.9


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a cut shows whether a delay is the link's own queue"
)
def test_a_lasting_rise_in_delay_slows_no_download():
    _, throughputs, _ = Path().run(60, 50_000, demand_kbps=20_000, other_delay_s=0.3)
    assert min(throughputs) > 0.75 * 20_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a queue drains only while less is sent than is carried")
def test_a_downloads_fence_stays_near_the_capacity_while_that_is_first_learned():
    path, fences = Path(), []
    for _ in range(100):
        path.run(TICK_S, 10_000, demand_kbps=20_000, is_tcp=False)
        fences.append(path.autorate.fence_kbps)
    assert min(fences) > 0.75 * 10_000


SEEMS_CURED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a delay that ends in a trial seems cured")


@pytest.mark.parametrize("growth_s", [0, pytest.param(0.002, marks=SEEMS_CURED)])
def test_an_uploads_queue_that_drains_during_a_trial_leaves_the_downloads_their_speed(growth_s):
    """Where no timestamps show which way the queue lies."""
    path = Path()
    path.run(5, 50_000, demand_kbps=20_000)
    for tick in range(25):
        path.run(TICK_S, 50_000, demand_kbps=20_000, other_delay_s=0.2 + tick * growth_s)
    _, throughputs, _ = path.run(5, 50_000, demand_kbps=20_000)
    assert mean(throughputs) > 0.75 * 20_000
