"""Prices that follow measured load, and the classes that follow from them."""

import math
import random
from collections import deque
from ipaddress import ip_address

import pytest
from hypothesis import given
from hypothesis import strategies as st

from airfare.gate.capacity import Capacity
from airfare.gate.classes import terms_of, wanted_classes
from airfare.gate.numbers import FIRST_HOUSEHOLD_CLASS, Direction
from airfare.gate.prices import Load
from airfare.gate.shares import Group, Share, reprice
from airfare.gate.tree import DRAIN_S, Hop, Tree
from airfare.model.households import ListedHousehold
from airfare.radio.linux.datapath.htb import Requests
from airfare.radio.linux.datapath.tree import HeldTree
from tests.gate.fluid import CURVES, Counters

STEP_S = 0.5


def settle(groups, wants, seconds=40):
    """Takes what each share wants, and whether it is steady. Each gets what it wants, up to its share."""
    for _ in range(round(seconds / STEP_S)):
        for share, (kbps, is_steady) in wants.items():
            share.note(STEP_S, min(kbps, share.kbps, share.group.capacity.kbps), 0, is_steady=is_steady)
        reprice(groups, wants, CURVES, STEP_S)


def test_a_film_keeps_more_than_a_download_as_the_price_rises():
    prices = [1e-6 * 1.5**step for step in range(20)]
    films, downloads = (list(map(rate, prices)) for rate in (CURVES.film_kbps, CURVES.download_kbps))
    ratios = [film / download for film, download in zip(films, downloads, strict=True)]
    assert films == sorted(films, reverse=True) and ratios[0] == 1 and ratios[-1] > 10


@pytest.mark.parametrize("steady_kbps", [100, 900, 1900])
def test_a_steady_household_that_wants_less_than_an_equal_share_keeps_a_whole_turn(steady_kbps):
    group = Group(1, None, Capacity(10_000))
    modest, *others = (Share(number, group) for number in range(5))
    settle([group], {modest: (steady_kbps, True), **dict.fromkeys(others, (math.inf, True))})
    assert terms_of(modest).turn_share >= 1 and all(terms_of(each).turn_share < 0.6 for each in others)


@pytest.mark.parametrize(("cut_kbps", "sure_kbps"), [(20_000, (16_000, 20_000)), (500, (4000, 5000))])
def test_just_after_a_cut_a_call_keeps_its_rate_and_a_flood_cannot_overdraw_its_link(cut_kbps, sure_kbps):
    """HTB would collect the debt from every household on the link, by sending nothing."""
    group = Group(1, None, Capacity(140_000))
    flooded = Share(0, group)
    for capacity in Capacity(140_000), Capacity(cut_kbps):
        group.capacity = capacity
        flooded.note(STEP_S, 60_000, 60_000, is_steady=False)
        reprice([group], [flooded], CURVES, STEP_S)
    assert sure_kbps[0] <= terms_of(flooded).calls_kbps <= sure_kbps[1]


def test_a_player_whose_segment_a_fade_has_drawn_out_is_no_download():
    group = Group(1, None, Capacity(10_000))
    player, reader = Share(1, group), Share(2, group)
    for seconds, is_steady in [(3.5, True), (0.5, False)] * 5 + [(20, True)]:
        settle([group], {player: (math.inf, is_steady), reader: (100, False)}, seconds)
    assert not player.is_download


def test_downloads_pay_for_the_airtime_of_each_hop_and_fill_what_streams_leave():
    sector = Group(1, None, Capacity(20_000))
    near, far = Group(2, sector, Capacity(), streams_kbps=4000), Group(3, sector, Capacity(), cost=4)
    quick, slow = Share(1, near), Share(2, far)
    for share in quick, slow:
        share._steady_s, share._proven_kbps = 100, math.inf
    settle([sector, near, far], dict.fromkeys((quick, slow), (20_000, True)))
    assert (quick.kbps, slow.kbps) == pytest.approx((7840, 1960), rel=0.03)


@pytest.mark.parametrize("seed", range(5))
def test_prices_that_cross_seven_hops_of_150_ms_settle_for_households_that_enter_at_three_relays(seed):
    """Each group sees only its own load, and each relay only the prices that have reached it. Then one group fades."""
    draw, hop_s, tick_s, hops = random.Random(seed), 0.15, 0.15, 7
    capacities, prices = [draw.uniform(20_000, 60_000) for _ in range(hops)], deque([[0.0] * hops] * 16, maxlen=16)
    paths = [range(first := draw.choice((0, 2, 4)), draw.randint(first + 1, hops)) for _ in range(250)]
    curves = [draw.choice((CURVES.film_kbps, CURVES.download_kbps)) for _ in paths]
    sent, fullest = deque([[(0.0, 0.0)] * len(paths)] * 16, maxlen=16), []
    for tick in range(800):
        capacities[3] *= 0.4 if tick == 400 else 1
        sums = (sum(prices[-1 - group + path.start][group] for group in path) for path in paths)
        sent.append([(min(curve(price), 25_000), price) for curve, price in zip(curves, sums, strict=True)])
        arriving = ([sent[-1 - g + path.start][n] for n, path in enumerate(paths) if g in path] for g in range(hops))
        loads = [Load(*[sum(kbps for kbps, _ in each)] * 2, sum(map(math.prod, each))) for each in arriving]
        steps = zip(prices[-1], loads, capacities, strict=True)
        rounds = tick_s / (2 * hops * hop_s)
        prices.append([CURVES.next_price(price, load, kbps, rounds) for price, load, kbps in steps])
        fullest.append(max(load.kbps / kbps for load, kbps in zip(loads, capacities, strict=True)))
    assert all(0.93 < load < 1.03 for load in (*fullest[300:400], *fullest[600:]))


WAYS = [
    [Hop("eth0", (50_000, math.inf), False), Hop("tower", (40_000, math.inf)), Hop(name, (kbps, 5000))]
    for name, kbps in [("north", 20_000), ("north", 9000), ("south", math.inf)]
] + [[Hop("eth1")]]
PLANS = st.tuples(st.sampled_from([None, 2000, 25_000]), st.sampled_from([None, 500]), st.sampled_from([0.25, 1, 20]))
EVENTS = st.one_of(
    st.tuples(st.just("place"), st.integers(1, 5), st.tuples(PLANS, st.sampled_from(WAYS))),
    st.tuples(st.just("remove"), st.integers(1, 5), st.none()),
    st.tuples(st.just("use"), st.integers(1, 5), st.lists(st.sampled_from([0, 9000, 900_000]), min_size=6, max_size=6)),
    st.tuples(st.just("wait"), st.integers(1, 25), st.none()),
)


@given(st.lists(EVENTS, max_size=40))
def test_the_classes_that_are_changed_one_by_one_are_always_those_that_are_wanted(events):
    counters, uses, now = Counters(), {}, 0
    tree, held = Tree(CURVES, counters), [HeldTree(Requests(1), has_fq_codel=True) for _ in Direction]
    for kind, number, details in events:
        address = ip_address(f"10.64.0.{number}")
        if kind == "place":
            tree.place(ListedHousehold("", (f"{address}/32",), *details[0]), address, details[1])
        elif kind == "remove" and (household := tree.households.get((f"{address}/32",))):
            tree.remove(household)
        elif kind == "use":
            uses[number] = details
        for _ in range(number if kind == "wait" else 0):
            for each, counts in uses.items():
                counters.households[each] = [a + b for a, b in zip(counters.household_words(each), counts, strict=True)]
            tree.step(now := now + STEP_S, STEP_S)
        for direction in Direction:
            groups = [link.groups[direction] for link in tree.links]
            wanted = wanted_classes(groups, (each.shares[direction] for each in tree.households.values()))
            if kind != "wait" or number * STEP_S <= DRAIN_S:  # The classes of those that have left may remain.
                wanted = dict(tree.classes[direction]) | wanted
            held[direction].change(tree.classes[direction], tree.classes[direction].take_changed())
            fresh = HeldTree(Requests(1), has_fq_codel=True)
            fresh.change(wanted, wanted)
            assert dict(tree.classes[direction]) == wanted
            assert held[direction].known(range(FIRST_HOUSEHOLD_CLASS + 200)) == fresh.known(wanted)
