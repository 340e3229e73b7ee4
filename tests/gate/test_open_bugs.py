"""The gate's bugs of docs/known-issues.md. Rates are in kbps of frames."""

import pytest

from airfare.model.tree import StatedLink
from tests.gate.test_tree import warm
from tests.gate.towers import Towers, got_kbps


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("a household that is put on another link is held by neither")
def test_a_household_on_the_wrong_link_takes_no_more_than_its_neighbours():
    towers = Towers(StatedLink("north", mbps=15), StatedLink("south", mbps=15))
    homes, (misfiled,) = towers.add("north", 3), towers.add("south")
    misfiled.airs = homes[0].airs
    warm(towers).run(10)
    towers.run(5)
    assert got_kbps([misfiled]) < 1.3 * got_kbps(homes) / len(homes)
