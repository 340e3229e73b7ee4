"""Routing moves a stream. It keeps its air until it runs on the new route, and then frees it."""

import pytest

from airfare.model.stream import Result, State
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start

LADDERS = {"large": ((6000, 50.0),), "film": ((3500, 50.0),), "news": ((3000, 50.0),)}


def wires(*pairs, cost=1, first_channel=10):
    return [link(ends, 100, cost, channel) for channel, ends in enumerate(pairs, first_channel)]


def beside_a_thin_detour(shared, outage, sent_at):
    """The film runs on a-b-p-q-d until b-p fails. The news needs the air of one of its other links."""
    route = [link(ends, 10 if ends == shared else 100, channel=n) for n, ends in enumerate(("ab", "pq", "qd"), 1)]
    detour = [link("ac", 100, 5, channel=4), link("ce", 2, channel=5), link("ed", 100, channel=3)]
    events = start(0, "ad", "film", "large"), start(sent_at, shared, "news", "large", priority=1)
    links = [*route, *detour, link("bp", outage, channel=6), *wires("aw", "qx")]
    return kept_promises(mesh(links, *events, ladders=LADDERS, reroute_s=2))[1]


@pytest.mark.parametrize("shared", ["ab", "qd"], ids=["before the break", "beyond it"])
def test_a_detour_with_no_room_does_not_cost_a_stream_its_air(shared):
    lines = beside_a_thin_detour(shared, ((0, 100), (10, 0), (15.5, 100)), sent_at=13.5)
    assert replies(lines)[-1].result is Result.REFUSED
    assert [rate.state for rate in rates(lines, "film")][-2:] == [State.PREEMPTED, State.ACTIVE]


@pytest.mark.parametrize("shared", ["ab", "qd"], ids=["before the break", "beyond it"])
@pytest.mark.parametrize("sent_at", [16, 19])
def test_a_start_waits_for_that_seat_to_lapse_if_the_route_does_not_come_back(shared, sent_at):
    lines = beside_a_thin_detour(shared, ((0, 100), (10, 0)), sent_at)
    assert 20 < rates(lines, "news")[0].t < 24


def test_a_seat_beyond_a_break_is_freed_when_its_stream_runs_on_a_longer_route():
    links = [link("qd", 10), link("ed", 10), link("zd", 10), *wires("pq", "ab", "bc", "ce", "aw", "zy")]
    events = start(0, "ad", "film", "film"), start(9, "zd", "news", "news")
    outage = link("ap", ((0, 100), (6, 0)), channel=2)
    _, lines = kept_promises(mesh([*links, outage], *events, ladders=LADDERS, reroute_s=2))
    assert rates(lines, "news")[0].t < 14
