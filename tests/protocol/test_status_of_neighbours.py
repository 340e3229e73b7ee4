"""What the status, and so `airfare doctor` and the metrics, say of a neighbour whose beacons have stopped."""

import pytest
from msgspec.structs import replace

from airfare_lab.simulator import Simulation
from tests.protocol.meshes import mesh, start


def is_reported_alive(*events, **beacons):
    simulation = Simulation(mesh(["hx"], *events))
    simulation.run_until(20)
    relay = simulation.relay("h")
    relay.survey(simulation.hosts["h"].clock, replace(relay._survey, **{"beaconing": frozenset()} | beacons))
    return relay.status().neighbours["x"]


def test_an_idle_neighbour_is_reported_as_silent_once_its_beacons_have_stopped():
    assert not is_reported_alive()


@pytest.mark.parametrize("kind", ["beaconing", "faint"])
def test_one_that_beacons_or_is_too_faint_to_tell_is_not(kind):
    assert is_reported_alive(**{kind: frozenset("x")})


def test_a_neighbour_whose_heartbeats_arrive_is_not_called_silent():
    assert is_reported_alive(start(1, "hx"))
