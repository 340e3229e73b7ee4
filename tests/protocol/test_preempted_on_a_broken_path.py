"""A preempted stream whose path breaks is told `stalled` as soon as a running one would be."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Control, Crash
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import kept_promises, link, mesh, rates, start


def preempted_on_eight_hops(full_hop, *events, loss=0.0, duration_s=15):
    hops = enumerate(pairwise("abcdefghi"))
    links = [link(ends, ((0, 40), (5, 0.3)) if n == full_hop else 40, channel=n) for n, ends in hops]
    return mesh(links, start(0, "ai"), *events, control=Control(170, 10, loss), duration_s=duration_s)


@pytest.mark.slow
@pytest.mark.parametrize("full_hop", [0, 7])
@pytest.mark.parametrize(("second", "hops_back"), [("h", 0), ("e", 3), ("b", 6), ("a", 7)])
@pytest.mark.parametrize("after_s", [0.8, 0.9, 1.0])
def test_a_preempted_stream_is_stalled_within_3_s_although_a_second_relay_dies_with_the_news(
    full_hop, second, hops_back, after_s
):
    crashes = Crash(10, "i"), Crash(10 + after_s + hops_back * 0.17, second)
    told = rates(Simulation(preempted_on_eight_hops(full_hop, *crashes)).finish(), "s")
    assert [rate.state for rate in told] == [State.ACTIVE, State.PREEMPTED, State.STALLED]
    assert told[-1].t <= 13


def test_lost_heartbeats_do_not_stall_it():
    _, lines = kept_promises(preempted_on_eight_hops(3, loss=0.05, duration_s=60))
    assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE, State.PREEMPTED]
