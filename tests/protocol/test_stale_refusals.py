"""A start is refused only for a load of the last 6 s, however long its sender has been asking."""

from airfare.model.stream import Result, Start, Stream
from airfare_lab.scenario import Crash, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, link, mesh, start

LARGE = ((6000, 50.0),)


def test_a_start_that_has_to_wait_is_not_refused_for_a_stream_that_was_stopped_17_s_before_it_arrived():
    links = [link("ab", 10), link("ad", 10), link("bc", 10, channel=2), link("xb", channel=3)]
    links.append(link("ax", cost=9, channel=4))
    events = start(1, "xc", "old", "large"), Stop(7, "old"), Crash(20, "d")
    simulation = Simulation(mesh(links, *events, ladders={"large": LARGE}))
    simulation.run_until(24)
    reply = ask(simulation, "a", Start(Stream("new", "c", LARGE, 6.0), waited_s=18))
    assert reply.result is not Result.REFUSED, reply.cause
