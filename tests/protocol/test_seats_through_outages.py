"""A stream stalls on g-h-a-b-e, and keeps its seat against a start on the rival link c-d."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare.protocol.relay import Relay
from airfare_lab.audit import check
from airfare_lab.scenario import Crash, Heal, Hearing, Partition, Pause, Restart, Resume, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start
from tests.protocol.silence.rivals import (
    WRONG,
    admitted_at,
    play,
)


def chain(ends, hearing, *events, reroute_s=2, **mbps):
    mbps = {"ab": 0.8} | mbps
    hops = enumerate(map("".join, pairwise("ghabe")), 2)
    links = [link("cd", 0.8), *(link(hop, mbps.get(hop, 40), channel=1 if hop == "ab" else n) for n, hop in hops)]
    return play([hearing], (), (0, 0), start(0, ends, "old"), *events, links=links, reroute_s=reroute_s, duration_s=42)


def down(since, until, mbps=0.8):
    return (0, mbps), (since, 0), (until, mbps)


def rival(t):
    return start(t, "cd", "new", priority=5)


def assert_that_the_stream_keeps_its_seat(broken, lines):
    assert not admitted_at(lines, "new")
    assert rates(lines, "old")[-1].state is State.ACTIVE
    assert not broken & WRONG


@pytest.mark.parametrize("hearing", ["ac", "bc"])
@pytest.mark.parametrize("side", ["abcd", "habcd", "acd"])
def test_between_the_end_of_a_partition_and_the_return_of_the_routes(side, hearing):
    assert_that_the_stream_keeps_its_seat(*chain("ge", hearing, Partition(20, tuple(side)), Heal(25), rival(24)))


@pytest.mark.parametrize("late", "hab")
@pytest.mark.parametrize("side", ["abcd", "habcd"])
def test_when_the_routes_return_hop_by_hop(side, late):
    def make_relay(name, next_hop, **more):
        def delayed(query):
            return None if name == late and 22 < simulation.now < 28.9 else next_hop(query)

        return Relay(name, next_hop=delayed, **more)

    way = [link(hop, channel=n) for n, hop in enumerate(("gh", "ha", "be"), 2)]
    new_link = link(late + "z", ((0, 0), (27, 40)), channel=9)  # so the routing daemons report a change at 29 s
    events = start(0, "ge", "old"), Partition(20, tuple(side)), rival(24), Heal(25)
    links = *way, link("ab", 0.8), link("cd", 0.8), new_link
    scenario = mesh(links, *events, hears=(Hearing("a", "c", 1),), reroute_s=2, duration_s=42)
    simulation = Simulation(scenario, make_relay=make_relay)
    lines = simulation.finish()
    assert_that_the_stream_keeps_its_seat(check(scenario, lines).keys(), lines)


def test_when_a_paused_relay_wakes_without_a_route():
    events = Pause(20, "b"), Resume(26, "b"), rival(23.8)
    assert_that_the_stream_keeps_its_seat(*chain("gb", "ac", *events, gh=down(20.7, 26.7, 40)))


EARLIER = {
    "a stream": (start(8, "cd", "small", "50"), Stop(13, "small")),
    "a partition": (Partition(8, ("c", "d")), Heal(8.2)),
}


@pytest.mark.parametrize("events", EARLIER.values(), ids=EARLIER)
def test_on_a_link_that_is_down_whatever_the_rival_has_had_before(events):
    assert_that_the_stream_keeps_its_seat(*chain("he", "ac", *events, rival(24), ab=down(20, 27)))


AWAY = {
    "crash": (Crash(21, "a"), Restart(21.5, "a"), rival(23)),
    "quick restart": (Crash(20.1, "a"), Restart(20.2, "a"), rival(23)),
    "pause": (Pause(21, "a"), Resume(25, "a"), rival(25.2)),
    "power cut": (Crash(20, "a"), Crash(20, "b"), Restart(22, "a"), Restart(22, "b"), rival(23)),
}


@pytest.mark.slow
@pytest.mark.parametrize("reroute_s", [None, 2])
@pytest.mark.parametrize("hearing", ["ac", "bc"])
@pytest.mark.parametrize("events", AWAY.values(), ids=AWAY)
def test_on_a_link_that_is_down_while_its_guard_restarts(events, hearing, reroute_s):
    assert_that_the_stream_keeps_its_seat(*chain("he", hearing, *events, reroute_s=reroute_s, ab=down(20, 28)))


def test_but_it_lapses_if_that_link_stays_down():
    _, lines = chain("he", "ac", *AWAY["crash"], reroute_s=None, ab=((0, 0.8), (20, 0)))
    assert 30 < admitted_at(lines, "new") < 36


@pytest.mark.parametrize("events", [(), (Crash(50, "a"), Restart(50.5, "a"))], ids=["running", "restarted"])
def test_a_small_start_is_answered_within_10_s_beside_a_link_that_has_long_been_down(events):
    links = [link("ha", 40, channel=2), link("ab", down(10, 99, 10)), link("be", 40, channel=3), link("cd", 10)]
    starts = start(0, "he", "old"), start(51.5, "cd", "new", "50")
    _, lines = play(["ac"], (), (0, 0), *starts, *events, links=links, reroute_s=None, duration_s=70)
    assert admitted_at(lines, "new") < 61.5


@pytest.mark.parametrize(("end", "hearing"), [("b", "bc"), ("a", "ac")])
def test_on_a_link_that_has_faded_and_gone_down_while_one_end_was_away(end, hearing):
    events, fading = (Crash(20, end), Restart(23, end), rival(22.3)), ((0, 10), (21.4, 0.8), (22.5, 0), (28.5, 0.8))
    assert_that_the_stream_keeps_its_seat(*chain("he", hearing, *events, ab=fading))
