"""A home that hears no neighbour does not conclude that it has no streams."""

import pytest

from airfare_lab.scenario import Restart
from tests.protocol.ledger.stars import REMEMBER_S, STARTS, crash, listing, play, restart, star


@pytest.mark.parametrize("disk", ["empty", "from before its first panel", "kept"])
def test_a_home_whose_neighbours_are_all_off_for_long_lists_nothing_until_they_are_back(disk):
    back_at = 3 * REMEMBER_S
    faults = *crash(10, "hxyd"), Restart(11, "h"), Restart(back_at, "d"), *restart(back_at + 20, "xy")
    simulation = play(star("xyd", *STARTS, *faults, duration_s=back_at + 60))
    images = []
    simulation.hosts["h"].disk.on_change = lambda _, saved: images.append(dict(saved))
    simulation.run_until(10.5)
    first = [each for each in images if not any("/panel/" in key for key in each)][-1]
    simulation.restore({"h": {"empty": {}, "kept": images[-1]}.get(disk, first)})
    assert [listing(simulation, t) for t in (11.1, 100, back_at - 1, back_at + 15)] == [None] * 4
    assert listing(simulation, back_at + 30) == {"capped": None, "stopped": None}
