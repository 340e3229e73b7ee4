"""The gate's bugs of docs/known-issues.md. Rates are in kbps of frames."""

import pytest

from airfare.model.tree import StatedLink
from tests.gate.test_tree import warm
from tests.gate.towers import Towers, got_kbps

CALL_KBPS = 900


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("minimums may take 90% of a link")
def test_a_call_gets_its_rate_beside_minimums_that_do_not_fit():
    towers = Towers(StatedLink("north", mbps=15))
    towers.add("north", 2, minimum_kbps=12_000), towers.add("north")
    caller = towers.add("north", 1, CALL_KBPS)
    warm(towers).run(10)
    towers.run(3)
    assert got_kbps(caller) > 0.99 * CALL_KBPS


@open_bug("a household that is put on another link is held by neither")
def test_a_household_on_the_wrong_link_takes_no_more_than_its_neighbours():
    towers = Towers(StatedLink("north", mbps=15), StatedLink("south", mbps=15))
    homes, (misfiled,) = towers.add("north", 3), towers.add("south")
    misfiled.airs = homes[0].airs
    warm(towers).run(10)
    towers.run(5)
    assert got_kbps([misfiled]) < 1.3 * got_kbps(homes) / len(homes)
