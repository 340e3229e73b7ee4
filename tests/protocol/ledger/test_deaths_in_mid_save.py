"""Four of five replicas die just as a start with a new name is sent to them. A new panel commits it."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import NEW_NUMBER, Result, Start, Stop, Stream
from airfare_lab.scenario import Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import backups, confirmed, crash, listing, restart, restore
from tests.protocol.meshes import ask, link, mesh

FRESH = Start(Stream("fresh", "x", ((1, 50.0),), asked_at=1), number=NEW_NUMBER, new_name=True)


def saved_elsewhere():
    """Also returns the home's disk from before, and the start as it was last sent."""
    links = [link(f"h{name}", 90, channel=n + 1) for n, name in enumerate("xyzvw")]
    simulation = Simulation(mesh(links, *crash(10, "yzvw"), duration_s=200))
    old, start, numbers = backups(simulation, 10.2, "h"), FRESH, 0
    while (reply := ask(simulation, "h", start)).number:
        start, numbers = replace(start, number=reply.number), numbers + 1
    assert (reply.result, numbers, simulation.now < 20) == (Result.OK, 2, True)
    return simulation, old, start


def test_the_stop_of_a_start_that_another_panel_has_committed_waits_for_its_own():
    simulation, _, _ = saved_elsewhere()
    assert ask(simulation, "h", Stop("fresh")).result is Result.UNAVAILABLE
    simulation.add(Restart(simulation.now, "y"))
    confirmed(simulation, Stop("fresh"))


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_start_that_another_panel_has_committed_outlasts_the_homes_disk_and_its_retry_waits(disk):
    simulation, old, start = saved_elsewhere()
    simulation.add(*crash(30, "hx"), *restart(31, "hyzvw"), Restart(70, "x"))
    restore(simulation, 30.5, old if disk == "old" else {"h": {}})
    simulation.run_until(50)
    assert ask(simulation, "h", start).result is Result.UNAVAILABLE
    assert listing(simulation, 80) == {"fresh": None}
