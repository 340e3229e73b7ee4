"""A home that hears no neighbour does not conclude that it has no streams."""

import pytest

from airfare_lab.scenario import Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import REMEMBER_S, STARTS, crash, listing, play, restart, star
from tests.protocol.meshes import link, mesh


def disk_before_any_neighbour():
    simulation = Simulation(mesh([link("hx", 0)]))
    simulation.run_until(5)
    return simulation.back_up("h")["h"]


@pytest.mark.parametrize("disk", ["empty", "from before its first panel", "kept"])
def test_a_home_whose_neighbours_are_all_off_for_long_lists_nothing_until_they_are_back(disk):
    back_at = 3 * REMEMBER_S
    faults = *crash(10, "hxyd"), Restart(11, "h"), Restart(back_at, "d"), *restart(back_at + 20, "xy")
    simulation = play(star("xyd", *STARTS, *faults, duration_s=back_at + 60))
    simulation.run_until(10.5)
    if disk != "kept":
        simulation.restore({"h": {} if disk == "empty" else disk_before_any_neighbour()})
    assert [listing(simulation, t) for t in (11.1, 100, back_at - 1, back_at + 15)] == [None] * 4
    assert listing(simulation, back_at + 30) == {"capped": None, "stopped": None}
