"""A gate before a stated tree, with a plain core router before the towers. Rates are in kbps of frames."""

import math
import re
from statistics import fmean

import pytest
from msgspec.structs import replace

from airfare.gate.gate import STEP_S
from airfare.gate.learning import MOST_QUIET, MOST_ROUNDS, ROUND_S
from airfare.gate.numbers import Part, household_class
from airfare.gate.reports import report_of
from airfare.gate.tree import CLASSED_AT_ONCE, DRAIN_S, Figures
from airfare.model.quotes import PathPrice
from airfare.model.tree import StatedLink
from airfare.radio.linux.datapath.htb import TOP
from tests.gate.towers import Air, Towers, got_kbps

EITHER_WAY = pytest.mark.parametrize("has_timestamps", [True, False], ids=["timestamps", "round trips"])
HILL = (
    StatedLink("hill", mbps=70),
    StatedLink("north", mbps=20, parent="hill"),
    StatedLink("south", mbps=20, parent="hill"),
    StatedLink("east", mbps=20, parent="hill"),
    StatedLink("vale", mbps=50),
    StatedLink("west", mbps=20, parent="vale"),
)
SECTORS = "north", "south", "east", "west"
FULL_KBPS = 20_000


def warm(towers):
    """The gate meets the links while they are quiet."""
    wanted = {home: home.wanted_kbps for home in towers.homes.values()}
    for home in wanted:
        home.wanted_kbps = [0, 0]
    towers.run(6)
    for home, kbps in wanted.items():
        home.wanted_kbps = kbps
    towers.run(5)
    return towers


def hill(busy=SECTORS, **options):
    towers = Towers(*HILL, **options)
    homes = {name: towers.add(name, 3, math.inf if name in busy else 0) for name in SECTORS}
    return warm(towers), homes


def learned(towers):
    return {each.hop.name for each in towers.tree.links if each.capacities[0].kbps < each.capacities[0].stated_kbps}


def delay_s(towers, name, way=0):
    return fmean(towers.airs[name][way].delays_s)


@EITHER_WAY
@pytest.mark.parametrize("busy", [SECTORS, ["north"]], ids=["all busy", "the others idle"])
def test_a_sectors_fade_is_followed_and_is_not_taken_for_its_towers(has_timestamps, busy):
    towers, homes = hill(busy, has_timestamps=has_timestamps)
    towers.airs["north"][0].kbps = 8000
    towers.run(2)
    towers.run(15)
    assert learned(towers) == {"north"} and not towers.tree.stations
    assert got_kbps(homes["north"]) > 0.88 * 8000 and delay_s(towers, "north") < 0.02
    assert all(got_kbps(homes[name]) > FULL_KBPS for name in busy if name != "north")


@EITHER_WAY
@pytest.mark.parametrize("busy", [SECTORS, ["north"]], ids=["all busy", "the others idle"])
def test_a_towers_fade_is_followed_and_is_not_taken_for_its_sectors(has_timestamps, busy):
    towers, homes = hill(busy, has_timestamps=has_timestamps)
    towers.airs["hill"][0].kbps = 12_000
    towers.run(2)
    towers.run(15)
    assert learned(towers) == {"hill"} and delay_s(towers, "hill") < 0.02
    assert got_kbps(home for name in busy if name != "west" for home in homes[name]) > 0.88 * 12_000
    towers.airs["hill"][0].kbps = 75_000
    towers.run(6)
    towers.run(1)
    assert all(got_kbps(homes[name]) > 0.9 * FULL_KBPS for name in busy)


def test_a_tower_and_one_of_its_sectors_that_fade_together_are_both_learned():
    towers, homes = hill()
    towers.airs["hill"][0].kbps, towers.airs["north"][0].kbps = 30_000, 4000
    towers.run(4)
    towers.run(15)
    assert delay_s(towers, "hill") + delay_s(towers, "north") < 0.04 and got_kbps(homes["north"]) > 0.8 * 4000
    assert got_kbps(home for name in ("north", "south", "east") for home in homes[name]) > 0.85 * 30_000


def test_a_sectors_fade_slows_no_sector_whose_households_answer_no_probe():
    towers = Towers(*HILL)
    loud, mute = towers.add("north", 3), towers.add("south", 3)
    for home in mute:
        home.answers = False
    warm(towers).airs["north"][0].kbps = 8000
    towers.run(3)
    towers.run(15)
    assert got_kbps(mute) > FULL_KBPS and got_kbps(loud) > 0.85 * 8000 and delay_s(towers, "north") < 0.03


@pytest.mark.parametrize("silent", [10, 60])
def test_addresses_that_are_sent_a_little_and_answer_no_probe_hide_no_fade(silent):
    towers = Towers(*HILL)
    homes = towers.add("north", 4)
    for home in towers.add("north", silent, 25):
        home.answers = False
    warm(towers).airs["north"][0].kbps = 8000
    towers.run(2)
    towers.run(3)
    assert learned(towers) == {"north"} and delay_s(towers, "north") < 0.03 and got_kbps(homes) > 5000


def test_on_no_stated_link_one_homes_slow_radio_does_not_slow_a_neighbour_that_answers_no_probe():
    towers = Towers()
    slow, silent, *_ = towers.add(None, 6, 0)
    slow.airs[0].append(Air(5000))
    slow.wanted_kbps[0], silent.answers = math.inf, False
    warm(towers).run(5)
    silent.wanted_kbps[0] = 30_000
    towers.run(10)
    towers.run(10)
    assert got_kbps([silent]) > 0.95 * 30_000 and got_kbps([slow]) > 0.85 * 5000


@pytest.mark.parametrize("others_kbps", [0, math.inf], ids=["alone", "among busy ones"])
def test_one_weak_stations_queue_is_drained_and_its_sector_is_left_alone(others_kbps):
    towers = Towers(*HILL)
    (weak,), others = towers.add("north"), towers.add("north", 2, others_kbps)
    weak.airs[0].append(own := Air(30_000))
    warm(towers)
    own.kbps = 2000
    towers.run(3)
    towers.run(15)
    assert not learned(towers) and fmean(own.delays_s) < 0.03 and got_kbps([weak]) > 0.85 * 2000
    assert not others_kbps or got_kbps([weak, *others]) > FULL_KBPS
    words = report_of(towers.tree, "").bottleneck_words(weak.listed.prefixes[0], ["eth0"], PathPrice())
    assert re.fullmatch(r"and its bottleneck is its own radio, which carries [12]\S* Mbps", words)
    own.kbps = 30_000
    towers.run(20)
    assert not towers.tree.stations


@pytest.mark.parametrize("jitter_s", [0.005, 0.015])
def test_jitter_is_taken_for_no_links_queue_and_no_stations(jitter_s):
    towers, homes = hill(jitter_s=jitter_s)
    towers.run(30)
    assert all(got_kbps(each) > 0.95 * FULL_KBPS for each in homes.values())
    assert all(got_kbps([home]) > 0.9 * FULL_KBPS / 3 for home in towers.homes.values())


@pytest.mark.parametrize("is_told", [False, True], ids=["stated", "told by its radio"])
@pytest.mark.parametrize("cost", [4, 8])
def test_a_slow_station_gets_an_equal_share_of_its_sectors_airtime(is_told, cost):
    station = StatedLink("barn", mbps=40 / cost, parent="north", station=True)
    towers = Towers(StatedLink("north", mbps=40, learn=False), station)
    strong, (slow,) = towers.add("north", 3), towers.add("north" if is_told else "barn")
    slow.airs[0][:], slow.station_kbps = strong[0].airs[0], towers.airs["north"][0].kbps / cost
    if is_told:
        towers.tree.tell(towers.household(slow), Figures(41_140 / cost, math.inf, math.inf))
    warm(towers).run(15)
    towers.run(5)
    assert got_kbps(strong) == pytest.approx(30_850, rel=0.08) and delay_s(towers, "north") < 0.005
    assert got_kbps([slow]) == pytest.approx(10_285 / cost, rel=0.25)


def test_a_slow_station_has_an_equal_share_of_a_full_backhaul():
    station = StatedLink("barn", mbps=10, parent="north", station=True)
    towers = Towers(StatedLink("hill", mbps=8), StatedLink("north", mbps=40, parent="hill"), station)
    homes = towers.add("north") + towers.add("barn")
    warm(towers).run(10)
    assert got_kbps(homes[:1]) == pytest.approx(got_kbps(homes[1:]), rel=0.1)


def test_the_two_directions_of_a_half_duplex_sector_share_its_airtime_by_households():
    towers = Towers(StatedLink("north", mbps=40, half_duplex=True, learn=False))
    towers.airs["north"] = (towers.airs["north"][0],) * 2
    downloads, (upload,) = towers.add("north", 3), towers.add("north", 1, 0)
    warm(towers).run(3)
    assert got_kbps(downloads) > 0.98 * 40_000
    upload.wanted_kbps[1] = math.inf
    towers.run(6)
    towers.run(5)
    assert (got_kbps(downloads), got_kbps([upload], 1)) == pytest.approx((30_850, 10_285), rel=0.08)
    assert delay_s(towers, "north") < 0.005


def test_sectors_of_two_towers_share_a_channel_and_follow_its_fade():
    towers = Towers(*(replace(each, channel="36") if each.name in ("north", "west") else each for each in HILL))
    towers.airs["west"] = towers.airs["north"]
    north, west = towers.add("north", 3), towers.add("west", 1, 0)
    warm(towers).run(3)
    assert got_kbps(north) > 0.98 * FULL_KBPS
    west[0].wanted_kbps[0] = math.inf
    towers.run(8)
    towers.run(5)
    assert (got_kbps(north), got_kbps(west)) == pytest.approx((15_400, 5140), rel=0.1)
    towers.airs["north"][0].kbps = 10_000
    towers.run(3)
    towers.run(15)
    assert got_kbps(north + west) > 0.85 * 10_000 and got_kbps(west) > 1500 and delay_s(towers, "north") < 0.03


def deep_tree(narrow):
    """A chain of twelve towers, each with a sector."""
    names = [None, *(f"t{n}" for n in range(12))]
    chain = [StatedLink(name, mbps=12 if name == narrow else 100, parent=names[n]) for n, name in enumerate(names[1:])]
    return Towers(*chain, *(StatedLink(f"s{n}", mbps=50, parent=f"t{n}") for n in range(12)))


@pytest.mark.parametrize("narrow", ["t1", "t3", "t8"])
def test_a_tree_that_is_deeper_than_htb_holds_every_link_to_its_rate(narrow):
    towers = deep_tree(narrow)
    homes = [home for name in ("s8", "s9", "s11", "t10") for home in towers.add(name)]
    warm(towers).run(5)
    assert all(got_kbps([home]) == pytest.approx(12_340 / 4, rel=0.1) for home in homes)
    assert delay_s(towers, narrow) < 0.005
    classes = towers.tree.classes[0]

    def depth(number):
        return 0 if number == TOP else 1 + depth(classes[number].parent)

    assert max(map(depth, classes)) == 8


def test_a_fade_is_followed_deeper_than_htb_reaches():
    towers = deep_tree(None)
    homes = [home for name in ("s8", "s9", "s11") for home in towers.add(name, 2, 5000)]
    warm(towers).airs["t8"][0].kbps = 10_000
    towers.run(3)
    towers.run(15)
    assert got_kbps(homes) > 0.85 * 10_000 and delay_s(towers, "t8") < 0.03


@pytest.mark.parametrize(("minimums", "expected"), [((10, 0), (10, 2.5)), ((40, 10), (14.4, 3.6))])
def test_a_household_gets_its_minimum_of_a_full_link_or_a_part_in_proportion(minimums, expected):
    towers = Towers(StatedLink("north", mbps=20))
    homes = [towers.add("north", minimum_kbps=1000 * mbps)[0] for mbps in minimums]
    others = towers.add("north", 3)
    warm(towers).run(20)
    towers.run(5)
    assert [got_kbps([home]) / 1045 for home in homes] == pytest.approx(expected, rel=0.15)
    assert got_kbps(others) > 0.07 * FULL_KBPS


def oversold(**plan):
    """Two households have minimums of 16 Mbps on a sector of 20. A third has none, and a fourth is returned."""
    towers = Towers(StatedLink("north", mbps=20))
    towers.add("north", 2, minimum_kbps=16_000), towers.add("north")
    return towers, towers.add("north", **plan)[0]


@pytest.mark.parametrize("real_kbps", [21_000, 8000], ids=["dry", "in a fade"])
def test_a_call_is_sure_of_an_equal_share_whatever_minimums_others_have(real_kbps):
    towers, caller = oversold(kbps=1200, calls=True)
    warm(towers).airs["north"][0].kbps = real_kbps
    towers.run(20)
    household = towers.household(caller)
    assert 1200 < towers.tree.classes[0][household_class(household.number, Part.CALLS)].kbps < 1.1 * real_kbps / 4
    assert not household.shares[0].is_tunnelling


def test_a_call_that_fits_beside_a_meetings_seats_comes_before_downloads():
    """The seats take 9 Mbps of 13, and an equal share for all 14 households would be 0.95."""
    towers = Towers(StatedLink("north", mbps=13))
    viewers, _, [caller] = towers.add("north", 4), towers.add("north", 9), towers.add("north", kbps=640, calls=True)
    for viewer in viewers:
        towers.household(viewer).booked_kbps = 2250
    warm(towers).run(20)
    assert towers.tree.classes[0][household_class(towers.household(caller).number, Part.CALLS)].kbps > 640


@pytest.mark.parametrize("kbps", [0, math.inf], ids=["idle", "downloading"])
def test_a_new_call_runs_up_little_debt_before_the_gate_notices_it(kbps):
    """HTB charges a class the time that even borrowed bytes take at its rate, and a higher rate forgives none of it."""
    towers, home = oversold(kbps=kbps)
    warm(towers).run(5)
    calls = towers.tree.classes[0][household_class(towers.household(home).number, Part.CALLS)]
    assert STEP_S * 1000 / calls.kbps < 2


def test_a_household_that_wants_less_than_an_equal_share_gets_it_whatever_minimums_others_have():
    towers, modest = oversold(kbps=3000)
    warm(towers).run(20)
    towers.run(5)
    assert got_kbps([modest]) > 0.95 * 3000


def test_a_download_that_is_missing_from_the_files_takes_no_more_than_its_share_of_a_sector():
    towers = Towers(*HILL)
    listed, _ = towers.add("north", 3), towers.add("south", 2, 1000)
    [stranger] = towers.add("north", places=False)
    stranger.listed = replace(stranger.listed, link=None)
    towers.reload()
    warm(towers).run(20)
    towers.run(10)
    assert got_kbps([stranger]) < 1.25 * got_kbps(listed) / 3


def test_a_radios_figure_holds_at_once_and_learning_goes_on_beneath_it_until_it_expires():
    towers, homes = hill()
    towers.tree.tell("north", Figures(12_000, math.inf, towers.now + 20))
    towers.run(1)
    assert got_kbps(homes["north"]) == pytest.approx(12_000, rel=0.02)
    towers.airs["north"][0].kbps = 6000
    towers.run(2)
    towers.run(10)
    assert got_kbps(homes["north"]) > 0.88 * 6000 and delay_s(towers, "north") < 0.02
    towers.airs["north"][0].kbps = 22_000
    towers.run(10)
    towers.run(1)
    assert got_kbps(homes["north"]) > FULL_KBPS


def test_a_figure_above_the_stated_rate_changes_nothing():
    towers, homes = hill()
    towers.tree.tell("north", Figures(90_000, 90_000, math.inf))
    towers.run(2)
    assert got_kbps(homes["north"]) < 1.03 * FULL_KBPS


def test_a_sector_that_moves_to_another_tower_keeps_its_capacity_and_its_old_queues_until_they_have_drained():
    towers, homes = hill()
    towers.airs["north"][0].kbps = 8000
    towers.run(3)
    queue = household_class(towers.household(homes["north"][0]).number, Part.BULK)
    towers.reload(*(replace(each, parent="vale") if each.name == "north" else each for each in HILL))
    assert towers.link("north").parent.hop.name == "vale" and towers.link("north").capacities[0].kbps < 9000
    towers.run(DRAIN_S - 1)
    assert queue in towers.tree.classes[0] and delay_s(towers, "north") < 0.03
    towers.run(2)
    assert queue not in towers.tree.classes[0] and list(towers.link("hill").children) == ["south", "east"]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("slows_down", "buffer_s", "within_s"),
    [(True, 0.4, 2.5), (False, 0.1, 5), (False, 1.1, 6)],
    ids=["TCP", "UDP", "deep"],
)
def test_many_fades_at_once_are_followed_with_a_bounded_number_of_probes(slows_down, buffer_s, within_s):
    """`within_s` is until the queues have drained. They overflow before the next probe, in so large a tree."""
    tops = [StatedLink(f"t{n}", mbps=200) for n in range(50)]
    towers = Towers(*tops, *(StatedLink(f"s{n}", mbps=20, parent=f"t{n % 50}") for n in range(300)))
    fading = [f"s{n}" for n in range(30)]
    for name in (f"s{n}" for n in range(300)):
        (home,) = towers.add(name, 1, 4000 if name in fading else 0, places=False)
        home.slows_down, home.trickles = slows_down, True
    towers.reload()
    warm(towers).probes = 0
    for name in fading:
        towers.airs[name][0].kbps, towers.airs[name][0].buffer_s = 2000, buffer_s
    towers.run(within_s)
    towers.run(2)
    assert learned(towers) == set(fading) and max(delay_s(towers, name) for name in fading) < 0.05
    assert towers.probes / (within_s + 2) <= 2 * (MOST_ROUNDS / ROUND_S + 2 * MOST_QUIET)
    assert min(towers.link(name).capacities[0].kbps for name in fading) > 1400


def test_a_gate_that_only_observes_finds_a_fade_and_its_end_with_no_cut():
    towers = Towers(*HILL, shapes=False)
    homes = {name: towers.add(name, 3, 5000) for name in SECTORS}
    warm(towers).airs["north"][0].kbps = 8000
    towers.run(20)
    meter = towers.link("north").meters[0]
    assert learned(towers) == {"north"} and towers.link("north").capacities[0].kbps == pytest.approx(7600, rel=0.1)
    assert (meter.fades, meter.queued_s > 18, meter.delay_s > 0.2) == (1, True, True)
    assert got_kbps(homes["north"]) > 0.98 * 8000 and towers.link("hill").meters[0].queued_s == 0
    towers.airs["north"][0].kbps = 21_000
    towers.run(40)
    assert not learned(towers) and meter.fades == 1


def test_a_gate_that_only_observes_does_not_go_on_taking_a_longer_route_for_a_queue():
    towers = Towers(*HILL, shapes=False)
    (home,) = towers.add("north", 1, 5000)
    warm(towers).detour_s = 0.05
    for kbps in 5000, 1000, 5000:
        home.wanted_kbps[0] = kbps
        towers.run(3)
    assert not learned(towers) and towers.link("north").meters[0].delay_s < 0.005


def test_a_slow_station_that_is_alone_gets_all_that_it_can_carry():
    towers = Towers(StatedLink("north", mbps=40), StatedLink("barn", mbps=5, parent="north", station=True))
    homes = towers.add("barn")
    warm(towers).run(5)
    assert got_kbps(homes) > 0.96 * 5140


def test_a_long_upload_counts_as_a_download_unless_it_wants_less_than_an_equal_share():
    """As a film, it would keep a queue of a tenth of a second in shared air."""
    towers = Towers(StatedLink("north", mbps=40, upload_mbps=9))
    homes = towers.add("north", 1, 0, math.inf) + towers.add("north", 1, 0, 2000)
    warm(towers).run(10)
    assert [towers.household(each).shares[1].is_download for each in homes] == [True, False]


def test_a_household_whose_uploads_fill_a_link_is_told_so():
    towers = Towers(StatedLink("north", mbps=40, upload_mbps=5))
    towers.add("north", 2, 0, math.inf)
    warm(towers).run(5)
    words = report_of(towers.tree, "").bottleneck_words("", [each.hop.name for each in towers.tree.links], PathPrice())
    assert words.endswith("while uploads are held by the link north, which carries 5 Mbps for 2 busy households")


def test_a_gate_that_only_observes_does_not_take_two_full_sectors_for_their_tower():
    towers = Towers(*HILL, shapes=False)
    towers.add("north", 3), towers.add("south", 3)
    towers.airs["north"][0].kbps, towers.airs["south"][0].buffer_s = 8000, 0.15
    warm(towers).run(20)
    assert "hill" not in learned(towers) and "north" in learned(towers)


@pytest.mark.slow
def test_thirty_fades_among_72_busy_sectors_are_followed_within_2_s():
    tops = [StatedLink(f"t{n}", mbps=200) for n in range(12)]
    towers = Towers(*tops, *(StatedLink(f"s{n}", mbps=20, parent=f"t{n // 6}") for n in range(72)))
    for n in range(72):
        towers.add(f"s{n}", 1, 15_000), towers.add(f"s{n}", 1, 0)
    warm(towers).probes = 0
    for n in range(0, 60, 2):
        towers.airs[f"s{n}"][0].kbps = 8000
    towers.run(2)
    towers.run(2)
    assert learned(towers) == {f"s{n}" for n in range(0, 60, 2)}
    assert max(delay_s(towers, f"s{n}") for n in range(72)) < 0.03
    assert towers.probes / 4 <= 2 * (MOST_ROUNDS / ROUND_S + 2 * MOST_QUIET)


def test_in_a_long_list_a_household_gets_its_classes_within_a_step_of_becoming_busy():
    towers = Towers(*HILL)
    *_, last = towers.add("north", CLASSED_AT_ONCE + 50, 0, ceiling_kbps=3000)
    towers.run(1)
    assert len(towers.tree.classes[0]) < 3 * CLASSED_AT_ONCE + 20
    last.wanted_kbps[0] = math.inf
    towers.run(0.5)
    towers.run(1)
    assert got_kbps([last]) == pytest.approx(3135)


def test_a_gate_that_only_observes_puts_a_towers_queue_on_the_tower():
    towers = Towers(*HILL, shapes=False)
    towers.add("north", 3, 5000), towers.add("south", 3, 5000)
    warm(towers).airs["hill"][0].kbps = 15_000
    towers.run(20)
    assert learned(towers) == {"hill"} and towers.link("hill").capacities[0].kbps == pytest.approx(14_250, rel=0.1)
