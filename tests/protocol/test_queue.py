"""The order in which waiting starts are let in, when there is room for only one of them."""

import pytest

from airfare_lab.scenario import Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start


def admitted(**starts):
    """Each start has a time and a priority. All of them wait beside b, which is away until 25 s."""
    links = link("ha", channel=2), link("aA", 0.8), link("bB", 0.8)
    events = [start(t, "hA", name, priority=priority) for name, (t, priority) in starts.items()]
    simulation = Simulation(mesh(links, Crash(5, "b"), *events, Restart(25, "b"), hears=(Hearing("a", "b", 1),)))
    simulation.finish()
    return {name for name in starts if simulation.grant(name)}


@pytest.mark.parametrize("count", [1, 6])
def test_later_starts_cannot_starve_a_waiting_one_whatever_their_priority(count):
    later = {f"later{n}": (11.0 + n, 1 + n) for n in range(count)}
    assert admitted(**later, first=(10.9, 0)) == {"first"}


def test_starts_that_are_asked_for_in_the_same_second_go_by_rank():
    assert admitted(first=(10.1, 0), urgent=(10.9, 1)) == {"urgent"}
