"""The API accepts any base layer above 0 kbps."""

from airfare.model.stream import Result, Start, Stream
from airfare_lab.scenario import Crash
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, link, mesh, start


def test_a_tiny_base_layer_does_not_crash_the_next_relay():
    """The link is slower on the way back, and the home crashes. Its neighbour must survive that."""
    simulation = Simulation(mesh([link("ab", back=0.4), "bc"], start(1, "bc", "other"), Crash(10, "a")))
    simulation.run_until(2)
    assert ask(simulation, "a", Start(Stream("tiny", "c", ((5e-324, 50.0),), 0))).result is Result.OK
    simulation.run_until(20)
    assert simulation.grant("other").kbps == 500
