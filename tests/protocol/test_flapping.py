"""A stream whose base layer only just fits is not preempted and brought back with every ripple of capacity."""

import math
from itertools import pairwise
from random import Random

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Control
from tests.protocol.meshes import kept_promises, link, mesh, rates, start

EDGE_MBPS = 0.5 / 0.948  # between the loads at which the stream is preempted and comes back


def preemptions(mbps, hops=3, seconds=130):
    """From 10 s on, the last link's capacity is `mbps(t)`."""
    relays = "abcdefghi"[: hops + 1]
    *roomy, last = pairwise(relays)
    steps = (0, 10), *((t / 2, round(mbps(t / 2), 4)) for t in range(20, 2 * seconds))
    links = [*(link(ends, channel=n) for n, ends in enumerate(roomy, 2)), link(last, steps)]
    scenario = mesh(links, start(0, ("a", relays[-1])), control=Control(180, 0, 0.05), duration_s=seconds)
    _, lines = kept_promises(scenario)
    return [rate.t for rate in rates(lines, "s") if rate.state is State.PREEMPTED], rates(lines, "s")[-1]


@pytest.mark.slow
@pytest.mark.parametrize("period_s", [2, 4, 7])
def test_a_preempted_stream_stays_out_while_its_link_wobbles_across_the_limit(period_s):
    times, _ = preemptions(lambda t: EDGE_MBPS * (1 + 0.0075 * math.sin(2 * math.pi * t / period_s)))
    assert len(times) <= 2


def test_a_preempted_stream_seldom_comes_back_while_its_link_fades_at_random():
    rng = Random(1)
    readings = [EDGE_MBPS * rng.lognormvariate(0, 0.03) for _ in range(130)]
    times, _ = preemptions(lambda t: readings[int(t)])
    assert len(times) <= 4


@pytest.mark.parametrize("hops", [1, 4, 8])
def test_a_preempted_stream_is_back_well_within_10_s_of_only_just_fitting(hops):
    times, last = preemptions(lambda t: 0.5 / (0.96 if t < 15 or 25 < t < 30 else 0.9449), hops, seconds=42)
    assert len(times) == 2 and last.state is State.ACTIVE and last.t < 37


def test_a_preempted_stream_does_not_wait_when_it_has_room_to_spare():
    times, last = preemptions(lambda t: 0.3 if t < 15 or 25 < t < 30 else 0.6, seconds=35)
    assert len(times) == 2 and last.state is State.ACTIVE and last.t < 32
