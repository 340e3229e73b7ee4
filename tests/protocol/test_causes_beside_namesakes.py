"""What a sender is told of a full group in which two relays' names have the same hash."""

from airfare.model.stream import Start, Stream
from airfare_lab.scenario import Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, ask, link, mesh, start
from tests.protocol.test_same_hash import ONE, OTHER


def test_a_refusal_names_only_links_that_exist():
    """A cause may say `?` for a relay whose name it does not know."""
    links = [link((ONE, "m"), 0.8), link((OTHER, "n"), 0.8)]
    simulation = Simulation(mesh(links, start(0, (ONE, "m")), hears=(Hearing("m", "n", 1),)))
    simulation.run_until(7)
    refusal = ask(simulation, OTHER, Start(Stream("second", "n", LADDERS["flat"], 7)))
    for ends in refusal.cause.group.links:
        assert {*ends} - {"?"} <= {ONE, "m"} or {*ends} - {"?"} <= {OTHER, "n"}
