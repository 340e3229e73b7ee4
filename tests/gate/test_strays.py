"""Households that are behind another link than the files say. Rates are in kbps of frames."""

import math

import pytest
from msgspec.structs import replace

from airfare.gate.reports import report_of
from airfare.gate.strays import KEPT_S
from airfare.model.quotes import PathPrice
from airfare.model.tree import StatedLink
from tests.gate.test_tree import EITHER_WAY, HILL, delay_s, warm
from tests.gate.towers import Air, Towers, got_kbps


def misfile(towers, real, filed, number=1, **options):
    homes = towers.add(real, number, places=False, **options)
    for home in homes:
        home.listed = replace(home.listed, link=filed)
    towers.reload()
    return homes


def strays(towers):
    return report_of(towers.tree, "").strays


def test_a_household_on_the_wrong_link_takes_no_more_than_its_neighbours():
    towers = Towers(StatedLink("north", mbps=15), StatedLink("south", mbps=15))
    homes, (misfiled,) = towers.add("north", 3), towers.add("south")
    misfiled.airs = homes[0].airs
    warm(towers).run(10)
    towers.run(5)
    assert got_kbps([misfiled]) < 1.3 * got_kbps(homes) / len(homes)


@EITHER_WAY
@pytest.mark.parametrize("filed", [None, "south", "west", "hill"])
@pytest.mark.parametrize(("number", "real_kbps"), [(1, 21_600), (1, 8000), (3, 21_600)])
def test_strays_are_held_to_the_shares_of_their_real_sector(has_timestamps, filed, number, real_kbps):
    towers = Towers(*HILL, has_timestamps=has_timestamps)
    listed, others = towers.add("north", 3), towers.add("south", 3, 2000) + towers.add("west", 3, 2000)
    others += misfile(towers, "east", None, 2, kbps=3000)
    found = misfile(towers, "north", filed, number)
    warm(towers).airs["north"][0].kbps = real_kbps
    towers.run(25)
    towers.run(10)
    assert strays(towers) == {each.listed.prefixes[0]: "north" for each in found}
    assert got_kbps(found) / number == pytest.approx(got_kbps(listed) / 3, rel=0.1)
    assert got_kbps(found + listed) > 0.85 * real_kbps and delay_s(towers, "north") < 0.02
    assert got_kbps(others) > 0.99 * 18_000


def test_a_stray_that_uploads_is_found_too():
    towers = Towers(*HILL)
    listed, [stray] = towers.add("north", 3, 0, math.inf), misfile(towers, "north", None, kbps=0, up_kbps=math.inf)
    warm(towers).run(25)
    towers.run(10)
    assert list(strays(towers).values()) == ["north"]
    assert got_kbps([stray], 1) == pytest.approx(got_kbps(listed, 1) / 3, rel=0.1)


@pytest.mark.parametrize("jitter_s", [0, 0.005])
@pytest.mark.parametrize("rates", [(8000, 8000), (8000, 2700), (12_000, 5000)])
def test_a_household_with_a_queue_of_its_own_is_not_put_on_a_sector_that_fades_with_it(jitter_s, rates):
    towers = Towers(*HILL, jitter_s=jitter_s)
    towers.add("north", 3), towers.add("south"), misfile(towers, "east", None), towers.add("west", 2, 1000)
    towers.add("west")[0].airs[0].append(station := Air(30_000))
    warm(towers).airs["north"][0].kbps = rates[0]
    towers.airs["south"][0].kbps = towers.airs["east"][0].kbps = station.kbps = rates[1]
    for _ in range(60):
        towers.run(1)
        assert "north" not in strays(towers).values()


def found_stray():
    towers = Towers(*HILL)
    towers.add("north", 3)
    [stray] = misfile(towers, "north", None)
    warm(towers).run(20)
    assert towers.household(stray).link.hop.name == "north"
    return towers, stray


def test_the_operator_is_told_of_a_stray_until_the_files_are_mended():
    towers, stray = found_stray()
    report, words = report_of(towers.tree, ""), "shares the queue of the link north, although the files do not put it"
    assert report.stray_words() == [f"the household 10.64.0.4/32 {words} there"]
    why = report.bottleneck_words("10.64.0.4/32", ["eth0"], PathPrice())
    assert why.startswith("and its bottleneck is the link north, which") and words in why
    stray.listed = replace(stray.listed, link="north")
    towers.reload()
    assert not strays(towers) and not towers.household(stray).is_stray


@pytest.mark.parametrize("has_a_fade", [True, False], ids=["at the next queue", "when the evidence is old"])
def test_a_stray_that_has_left_its_sector_is_freed(has_a_fade):
    towers, stray = found_stray()
    stray.airs[0][:] = [Air(50_000)]
    if has_a_fade:
        towers.airs["north"][0].kbps = 8000
    else:
        towers.run(3)
        towers.now += KEPT_S
    towers.run(20)
    assert not strays(towers) and towers.household(stray).link.hop.name.startswith("via")


SLOW_BACKHAUL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="trains take almost as long on either link"
)


@pytest.mark.parametrize(
    ("is_stated", "hill_mbps", "north_mbps", "faded_kbps", "jitter_s"),
    [
        *((True, 90, 15, kbps, jitter_s) for kbps in (20_000, 8000) for jitter_s in (0, 0.002)),
        *((False, 90, 30, 20_000, jitter_s) for jitter_s in (0, 0.002)),
        (True, 45, 30, 15_000, 0),
        pytest.param(True, 45, 30, 15_000, 0.002, marks=SLOW_BACKHAUL),
        pytest.param(False, 45, 30, 15_000, 0, marks=SLOW_BACKHAUL),
    ],
)
def test_households_that_only_shared_a_backhauls_fade_are_back_on_their_sector_soon_after_it(
    is_stated, hill_mbps, north_mbps, faded_kbps, jitter_s
):
    """The fade looks like one of the north, since the south answers no ping or the backhaul is not stated."""
    sectors = (StatedLink(name, mbps=mbps, parent="hill") for name, mbps in (("north", north_mbps), ("south", 30)))
    towers = Towers(hill := StatedLink("hill", mbps=hill_mbps), *sectors, jitter_s=jitter_s)
    north, south = towers.add("north", 2), towers.add("south", 2)
    towers.add("north", 2, 0)
    for home in south:
        home.answers = not is_stated
    if not is_stated:
        towers.reload(*(replace(each, parent=None) for each in towers.stated.links.values() if each != hill))
    warm(towers).run(3)
    before_kbps, backhaul = got_kbps(north + south), towers.airs["hill"][0]
    backhaul.kbps, dry_kbps = faded_kbps, backhaul.kbps
    towers.run(25)
    backhaul.kbps = dry_kbps
    towers.run(40)
    towers.run(5)
    assert not strays(towers) and got_kbps(north + south) > 0.95 * before_kbps


def test_a_stray_stays_on_its_real_sector_through_its_retrials():
    towers, stray = found_stray()
    for _ in range(12):
        towers.run(10)
        assert towers.household(stray).link.hop.name == "north" and delay_s(towers, "north") < 0.02


def test_a_stray_that_answers_no_ping_takes_no_more_than_its_neighbours():
    towers = Towers(*HILL)
    listed, [stray] = towers.add("north", 3), misfile(towers, "north", None)
    stray.answers = False
    warm(towers).run(60)
    towers.run(10)
    assert got_kbps([stray]) < 1.25 * got_kbps(listed) / 3


@EITHER_WAY
@pytest.mark.parametrize("filed", [None, "south", "west"])
@pytest.mark.parametrize(("wanted", "real_kbps"), [((math.inf, 0), 8000), ((0, math.inf), 21_600)], ids=["down", "up"])
def test_a_stray_that_answers_no_ping_is_found_among_others_that_answer_none(has_timestamps, filed, wanted, real_kbps):
    towers, way = Towers(*HILL, has_timestamps=has_timestamps), wanted.index(math.inf)
    listed, others = towers.add("north", 3, *wanted), towers.add("east", 8, 2000) + towers.add("west", 8, 2000)
    [stray] = misfile(towers, "north", filed, kbps=wanted[0], up_kbps=wanted[1])
    for home in stray, *others[1:-1]:
        home.answers = False
    warm(towers).airs["north"][0].kbps = real_kbps
    towers.run(15)
    towers.run(10)
    assert strays(towers) == {stray.listed.prefixes[0]: "north"}
    assert got_kbps(listed, way) > 0.85 * 0.75 * real_kbps and got_kbps(others) > 0.98 * 32_000


@pytest.mark.parametrize("jitter_s", [0, 0.005])
@pytest.mark.parametrize("tower_kbps", [75_000, 20_000, 15_000])
def test_a_household_that_answers_no_ping_is_not_put_on_a_faded_sector_of_its_tower(jitter_s, tower_kbps):
    """The tower delays a train as the sector would when dry. It is not full, so the gate does not know its rate."""
    towers = Towers(*HILL, jitter_s=jitter_s)
    towers.add("north", 3), towers.add("south", 2, 0)
    others = towers.add("south", 3, 1500)
    for home in others:
        home.answers = False
    warm(towers).airs["north"][0].kbps = 6000
    towers.airs["hill"][0].kbps = tower_kbps
    for _ in range(60):
        towers.run(1)
        assert not strays(towers) and got_kbps(others) > 0.98 * 4500
    assert 0 < max(towers.trains[home] for home in others) < 60


def test_households_that_answer_pings_with_no_delay_are_sent_no_train():
    towers = Towers(*HILL)
    towers.add("north", 3), towers.add("south", 3), towers.add("west", 3)
    warm(towers).airs["north"][0].kbps = 6000
    towers.run(30)
    assert not towers.trains


@pytest.mark.parametrize("filed", [None, "south"])
@pytest.mark.parametrize(
    ("learn", "buffer_s", "real_kbps"), [(True, 0.05, 21_600), (True, 0.05, 8000), (False, 0.4, 21_600)]
)
def test_a_stray_that_answers_no_ping_is_found_behind_a_short_queue_or_on_a_link_that_does_not_learn(
    filed, learn, buffer_s, real_kbps
):
    towers = Towers(*(replace(each, learn=learn) if each.name == "north" else each for each in HILL), jitter_s=0.002)
    listed, _, [stray] = towers.add("north", 3), towers.add("south", 4, 0), misfile(towers, "north", filed)
    stray.answers, towers.airs["north"][0].buffer_s = False, buffer_s
    warm(towers).airs["north"][0].kbps = real_kbps
    towers.run(60)
    towers.run(10)
    assert list(strays(towers).values()) == ["north"] and got_kbps(listed) / 3 > 0.85 * real_kbps / 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its flood leaves the queue no room for a train")
def test_a_stray_that_answers_no_ping_and_is_sent_a_flood_starves_nobody():
    towers = Towers(*(replace(each, learn=False) if each.name == "north" else each for each in HILL), jitter_s=0.01)
    listed, [stray] = towers.add("north", 3, 600), misfile(towers, "north", "hill", kbps=6500)
    stray.answers = stray.slows_down = False
    towers.airs["north"][0].buffer_s = 1.5
    warm(towers).airs["north"][0].kbps = 5000
    towers.run(60)
    towers.run(10)
    assert got_kbps(listed) > 0.9 * 1800


def crowded(filed, jitter_s):
    """Returns the least part of its rate that a modest household gets beside six strays, and the queue."""
    towers = Towers(*HILL, jitter_s=jitter_s)
    listed, _ = towers.add("north", 3, 800), (towers.add("north", 3, 0), towers.add("south", 4, 0))
    misfile(towers, "north", filed, 6)
    warm(towers).airs["north"][0].kbps = 12_000
    towers.run(60)
    towers.run(10)
    return min(got_kbps([each]) for each in listed) / 800, delay_s(towers, "north")


@pytest.mark.parametrize("jitter_s", [0, 0.005])
def test_strays_that_outnumber_the_households_of_their_filed_sector_starve_nobody(jitter_s):
    part, queue_s = crowded("south", jitter_s)
    assert part > 0.95 and queue_s < 0.1


@pytest.mark.parametrize("jitter_s", [0, 0.005])
def test_strays_that_keep_a_queue_full_between_them_are_found(jitter_s):
    part, queue_s = crowded(None, jitter_s)
    assert part > 0.95 and queue_s < 0.1
