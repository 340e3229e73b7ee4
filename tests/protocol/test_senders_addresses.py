"""A home lists the addresses that have repeated a layered stream's start, with the latest last."""

from airfare.model.stream import Result, Start, Stream
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, mesh


def test_a_sender_that_is_back_at_its_first_address_is_the_latest_and_displaces_no_other():
    def repeaters():
        return "".join(each[-1] for each in simulation.relay("a").sessions()[0].stream.repeated_from or ())

    simulation = Simulation(mesh(["ab"], Crash(20, "a"), Restart(21, "a", "empty")))
    simulation.run_until(1)
    for host, listed in zip("1121314111", ("", "", "2", "21", "23", "231", "34", "341", "341", "341"), strict=True):
        camera = Stream("camera", "b", ((500, 50.0),), 0, port=5004, asked_from=f"10.64.1.{host}")
        assert ask(simulation, "a", Start(camera)).result is Result.OK
        assert repeaters() == listed
    simulation.run_until(30)
    assert repeaters() == "341"
