"""A stream loses its route for a moment. No start may take its air on the links that still work."""

import pytest

from airfare.model.stream import Result, State
from airfare_lab.scenario import Crash, Hearing, Restart, Stop
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start

OUTAGES = {
    "a link fails": (((0, 40), (10, 0), (16, 40)), ()),
    "a relay restarts": (40, (Crash(10, "z"), Restart(16, "z"))),
}


def beside_a_stream_whose_route_is_withdrawn(last_mbps, *events, mbps=0.9, reroute_s=0):
    links = [link("hb", channel=2), link("bB", mbps), link("Bz", last_mbps, channel=3), link("aA", 0.9)]
    more = {"hears": (Hearing("a", "b", 1),), "reroute_s": reroute_s}
    return kept_promises(mesh(links, start(0, "hz", "old"), *events, **more))[1]


@pytest.mark.slow
@pytest.mark.parametrize("reroute_s", [0, 2])
@pytest.mark.parametrize("priority", [-1, 1])
@pytest.mark.parametrize("outage", OUTAGES)
def test_a_start_does_not_take_the_air_of_a_stream_that_has_had_no_route_for_6_s(outage, priority, reroute_s):
    last_mbps, faults = OUTAGES[outage]
    events = *faults, start(13, "aA", "new", priority=priority)
    lines = beside_a_stream_whose_route_is_withdrawn(last_mbps, *events, reroute_s=reroute_s)
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]
    assert [rate.state for rate in rates(lines, "old")] == [State.ACTIVE, State.STALLED, State.ACTIVE]


def test_a_start_does_not_take_the_air_of_a_long_preempted_stream_that_has_no_route():
    fading, outage = ((0, 0.9), (5, 0.3), (21, 0.9)), ((0, 40), (20, 0), (26, 40))
    lines = beside_a_stream_whose_route_is_withdrawn(outage, start(23, "aA", "new", priority=1), mbps=fading)
    assert replies(lines)[-1].result is Result.REFUSED


def test_its_seats_lapse_if_the_route_does_not_come_back():
    lines = beside_a_stream_whose_route_is_withdrawn(((0, 40), (10, 0)), start(16.1, "aA", "new"))
    assert 20 < rates(lines, "new")[0].t < 24


def test_its_seats_are_freed_at_once_if_it_is_stopped():
    lines = beside_a_stream_whose_route_is_withdrawn(((0, 40), (10, 0)), Stop(12, "old"), start(14, "aA", "new"))
    assert rates(lines, "new")[0].t < 16
