"""Minimums take only from households that want more than an equal share. Rates are in kbps of frames."""

import math

import pytest

from airfare.model.tree import StatedLink
from tests.gate.test_tree import warm
from tests.gate.towers import Towers, got_kbps

EQUAL_KBPS = 20_570 / 4


def least_kbps(home, way=0):
    """In any second."""
    got = home.got_kbps[way]
    return min(sum(got[at : at + 40]) / 40 for at in range(0, len(got) - 40, 20))


def test_a_call_gets_its_rate_beside_minimums_that_do_not_fit():
    towers = Towers(StatedLink("north", mbps=15))
    towers.add("north", 2, minimum_kbps=12_000), towers.add("north")
    caller = towers.add("north", 1, 900)
    warm(towers).run(10)
    towers.run(3)
    assert got_kbps(caller) > 0.99 * 900


@pytest.mark.parametrize("way", [0, 1], ids=["down", "up"])
@pytest.mark.parametrize("place", ["north", "south", "hill"])
@pytest.mark.parametrize(("weight", "part"), [(1, 0.3), (1, 0.93), (0.5, 0.9), (4, 0.9)])
def test_a_modest_household_has_its_rate_in_every_second_and_the_minimums_get_the_rest(way, place, weight, part):
    sectors = (StatedLink(name, mbps=40, upload_mbps=40, parent="hill") for name in ("north", "south"))
    towers, kbps = Towers(StatedLink("hill", mbps=20, upload_mbps=20), *sectors), part * 20_570 * weight / (3 + weight)
    rates = [(math.inf, 0), (0, math.inf)][way]
    promised = towers.add("north", 2, *rates, minimum_kbps=16_000, upload_minimum_kbps=16_000)
    towers.add("north", 1, *rates)
    [modest] = towers.add(place, 1, *(min(each, kbps) for each in rates), weight=weight)
    warm(towers).run(1)
    towers.run(40)
    assert least_kbps(modest, way) > 0.98 * kbps
    assert got_kbps(promised, way) > 0.8 * (20_570 - kbps)


def test_many_modest_households_have_their_rates_where_every_plan_has_a_minimum():
    towers = Towers(StatedLink("north", mbps=20))
    towers.add("north", 4, minimum_kbps=10_000)
    modest = towers.add("north", 8, 1500, minimum_kbps=500)
    warm(towers).run(1)
    towers.run(30)
    assert min(map(least_kbps, modest)) > 0.98 * 1500


UNTRIED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its demand shows only in its next trial")


@pytest.mark.parametrize(
    ("rest_s", "within_s"),
    [(1, 1.5), (0, 26), pytest.param(0, 1.5, marks=UNTRIED)],
    ids=["after a rest", "with no rest", "at once with no rest"],
)
def test_a_download_that_comes_to_want_less_than_an_equal_share_gets_it(rest_s, within_s):
    towers = Towers(StatedLink("north", mbps=20))
    towers.add("north", 3, minimum_kbps=16_000)
    [home] = towers.add("north")
    warm(towers).run(16)
    towers.run(4)
    assert got_kbps([home]) < EQUAL_KBPS / 2
    home.wanted_kbps[0] = 0
    towers.run(rest_s)
    home.wanted_kbps[0] = 4000
    towers.run(within_s)
    towers.run(30)
    assert least_kbps(home) > 0.98 * 4000


def test_a_minimum_that_fits_is_met_beside_modest_households_and_downloads():
    towers = Towers(StatedLink("north", mbps=20))
    promised, modest, _ = towers.add("north", minimum_kbps=9000), towers.add("north", 3, 2500), towers.add("north", 2)
    warm(towers).run(10)
    towers.run(40)
    assert got_kbps(promised) > 0.97 * 1045 * 9 and min(map(least_kbps, modest)) > 0.98 * 2500
