"""A stream that comes back preempts nobody for the sake of one that has gone."""

from airfare.model.stream import State
from airfare_lab.scenario import Crash, Hearing, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start

LADDERS = {"flat": ((4000, 50.0),)}
ONE_GROUP = tuple(Hearing(*ends, 1) for ends in ("px", "pu", "ux"))


def wires(*pairs):
    return [link(ends, 100, channel=channel) for channel, ends in enumerate(pairs, 3)]


def states(lines, stream, since):
    return [rate.state for rate in rates(lines, stream) if rate.t > since]


def test_a_rerouted_stream_does_not_count_together_with_one_that_the_same_crash_has_stalled():
    links = [link("pq", 10), link("uv", 10), link("xy", 10), link("bu", 100, cost=5, channel=2)]
    events = start(0, "aq", "one"), start(1, "bv", "two"), start(2, "xy", "bystander"), Crash(15, "p")
    scenario = mesh(links + wires("ap", "bp", "pv", "aw"), *events, ladders=LADDERS, hears=ONE_GROUP, reroute_s=1.5)
    lines = Simulation(scenario).finish()
    assert states(lines, "two", 15)[-1] is State.ACTIVE
    assert states(lines, "bystander", 15) == []


def test_a_preempted_stream_does_not_count_together_with_the_one_whose_stop_has_let_it_back_in():
    links = [link(ends, ((0, 30), (12, 10))) for ends in ("pq", "uv", "xy")]
    links += [link("ab", ((0, 30), (10, 4.5)), channel=2), link("tu", 30, channel=2)]
    links += wires("bc", "ce", "ef", "fg", "gh", "hp")
    events = start(0, "aq", "one"), start(1, "tv", "two"), start(2, "xy", "bystander"), Stop(30, "one")
    scenario = mesh(links, *events, ladders=LADDERS, hears=(*ONE_GROUP, Hearing("a", "t", 2)))
    lines = Simulation(scenario).finish()
    assert states(lines, "two", 9) == [State.PREEMPTED, State.ACTIVE]
    assert states(lines, "bystander", 9) == []


def test_a_preempted_stream_names_the_group_that_keeps_it_out_now():
    links = [link("ab", 15), link("cd", ((0, 15), (10, 5), (18, 15))), link("ef", ((0, 15), (14, 5)))]
    events = start(0, "cd", "west"), start(0, "ef", "east"), start(1, "ab", "low")
    simulation = Simulation(mesh(links, *events, ladders=LADDERS, hears=(Hearing("a", "c", 1), Hearing("b", "e", 1))))
    for t, rival in (13, ("c", "d")), (25, ("e", "f")):
        simulation.run_until(t)
        assert rival in simulation.grant("low").cause.group.links
