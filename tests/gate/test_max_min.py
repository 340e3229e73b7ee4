"""The gate's classes against a plain reference of weighted max-min fairness. Rates are in kbps of frames.

Packets are a fluid that HTB deals out: each class first has its own rate, and then all borrow in proportion to their
turns. There are no radios, so every link has its stated rate. `AIRFARE_SEEDS` sets how many random trees are tried.
"""

import math
import os
import random
from collections import Counter
from dataclasses import dataclass, field
from ipaddress import ip_address
from statistics import fmean

import pytest

from airfare.gate.classifier import LinkBytes
from airfare.gate.gate import STEP_S
from airfare.gate.nodes import HEADERS
from airfare.gate.numbers import Direction, Part, household_class
from airfare.gate.prices import Curves
from airfare.gate.settings import CURVE
from airfare.gate.tree import Tree
from airfare.gate.ways import Ways
from airfare.model.households import Households, ListedHousehold
from airfare.model.tree import StatedLink, StatedTree
from airfare.radio.linux.datapath.htb import TOP
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.settings import InterfaceSettings

SEEDS = range(int(os.environ.get("AIRFARE_SEEDS", "25")))
ACKNOWLEDGEMENTS = 0.025  # of a transfer's rate


@dataclass(eq=False)
class Home:
    link: str
    tcp_kbps: float = 0
    udp_kbps: float = 0  # An infinite rate is a transfer in a VPN, which offers a little more than it gets.
    weight: float = 1
    minimum_kbps: float = 0
    booked_kbps: float = 0
    direction: Direction = Direction.DOWN
    interface: str = "eth0"
    got: list[tuple[float, float]] = field(default_factory=list)  # of TCP and of UDP, in each step

    @property
    def kbps(self):
        return fmean(map(sum, self.got))


def fill(turns, rooms):
    """Raises all in proportion to their turns. Each room is a rate, with what one kbps of each member takes of it."""
    rates, turns = dict.fromkeys(turns, 0), dict(turns)
    while turns:
        rises = [
            (max(kbps - sum(cost * rates[each] for each, cost in costs.items()), 0) / pace, costs)
            for kbps, costs in rooms
            if (pace := sum(cost * turns.get(each, 0) for each, cost in costs.items()))
        ]
        rise, full = min(rises, key=lambda each: each[0])
        rates |= {each: rates[each] + rise * turn for each, turn in turns.items()}
        turns = {each: turn for each, turn in turns.items() if each not in full}
    return rates


class Fluid:
    def __init__(self, links, homes, download_weight=0.05):
        self.stated, self.homes, self._words, self._links = StatedTree(links), {}, Counter(), Counter()
        self.tree = Tree(Curves(CURVE, 1, download_weight), self)
        for number, home in enumerate(homes):
            address, least = ip_address("10.64.0.1") + number, home.minimum_kbps
            listed = ListedHousehold("", (f"{address}/32",), None, None, home.weight, least, least, home.link)
            way = Ways(Households([listed], self.stated)).to(address, InterfaceSettings(home.interface), None)
            self.homes[home] = self.tree.place(listed, address, way)
            self.homes[home].booked_kbps = home.booked_kbps
        for step in range(80):
            self._send()
            self.tree.step(step * STEP_S, STEP_S)
        for home in homes:
            del home.got[:40]

    def household_words(self, household):
        return [self._words[household, place] for place in range(6)]

    def link_bytes(self, link, direction):
        return LinkBytes(self._links[link, direction, Part.BULK], self._links[link, direction, Part.CALLS])

    def airs(self):
        """Each limit on the homes, as a share of 1, with what a kbps of each home takes of it."""
        airs = {}
        for home in self.homes:
            for link in self.stated.way(home.link):
                air = link.channel or link.name, None if link.half_duplex else home.direction
                airs.setdefault(air, {})[home] = 1 / (1000 * PACE_HEADERS * link.mbps)
        return list(airs.values())

    def fair_kbps(self):
        """Households have equal shares of airtime, and a household never has more than it wants."""
        wants = [(each.tcp_kbps + each.udp_kbps, {each: 1}) for each in self.homes]
        return fill({each: each.weight for each in self.homes}, [*wants, *((1, each) for each in self.airs())])

    def _send(self):
        for direction in Direction:
            homes = [each for each in self.homes if each.direction is direction]
            classes, turns, rooms, own_kbps, offered = self.tree.classes[direction], {}, {}, {}, {}
            for home in homes:
                household, last_kbps = self.homes[home], home.got[-1][1] if home.got else 0
                offered[home] = home.udp_kbps if home.udp_kbps < math.inf else 1.02 * last_kbps + 20
                is_tunnelling = household.shares[direction].is_tunnelling
                wants = (home.tcp_kbps + home.udp_kbps, 0) if is_tunnelling else (home.tcp_kbps, home.udp_kbps)
                for part, kbps in zip((Part.BULK, Part.CALLS), wants, strict=True):
                    leaf = number = household_class(household.number, part)
                    turns[leaf], own_kbps[leaf] = classes[leaf].quantum, min(kbps, classes[leaf].kbps)
                    rooms["wanted", leaf] = [kbps - own_kbps[leaf], {leaf: 1}]
                    while number != TOP:
                        room = rooms.setdefault(number, [classes[number].ceiling_kbps, {}])
                        room[0], room[1][leaf], number = room[0] - own_kbps[leaf], 1, classes[number].parent
            borrowed_kbps = fill(turns, rooms.values())
            for home in homes:
                leaves = (household_class(self.homes[home].number, part) for part in (Part.BULK, Part.CALLS))
                tcp, udp = (own_kbps[each] + borrowed_kbps[each] for each in leaves)
                if self.homes[home].shares[direction].is_tunnelling:
                    udp = min(home.udp_kbps, tcp / 2 if home.tcp_kbps else tcp)
                    tcp -= udp
                home.got.append((tcp, udp))
                self._count(home, direction, tcp if home.tcp_kbps else 0, udp, offered[home] if home.udp_kbps else 0)
                self._count(home, 1 - direction, 0, *[ACKNOWLEDGEMENTS * tcp] * 2)

    def _count(self, home, direction, tcp_kbps, udp_kbps, offered_kbps):
        household, scale = self.homes[home], 125 * STEP_S
        for place, kbps in enumerate((tcp_kbps, offered_kbps, tcp_kbps + udp_kbps), 3 * direction):
            self._words[household.number, place] += scale * kbps
        self._links[household.link.number, direction, Part.BULK] += scale * tcp_kbps
        self._links[household.link.number, direction, Part.CALLS] += scale * udp_kbps


def random_links(draw):
    """Sectors on one channel have one rate, so that equal airtime is equal bytes."""
    links, mbps = [], draw.uniform(8, 40)
    for number in range(draw.randint(0, 7)):
        parent = links[-1].name if links and draw.random() < 0.8 else None
        links.append(StatedLink(f"t{number}", mbps=draw.uniform(15, 120), parent=parent))
    towers, air = [None, *(each.name for each in links)], draw.choice(["own", "channel", "half duplex"])
    for number in range(draw.randint(1, 3)):
        shared = {"channel": {"channel": "36"}, "half duplex": {"half_duplex": True}}.get(air, {})
        own_mbps = mbps if shared else draw.uniform(5, 50)
        links.append(StatedLink(f"s{number}", mbps=own_mbps, parent=draw.choice(towers), **shared))
    return [each if each.half_duplex else StatedLink.amended_by(each, _both_ways(each)) for each in links]


def _both_ways(link):
    return StatedLink(link.name, upload_mbps=link.mbps)


def random_home(draw, links):
    inf, small = math.inf, draw.uniform(100, 2500)
    tcp, udp = draw.choice([(inf, 0), (inf, 0), (small, 0), (0, small), (0, small), (inf, small), (0, inf), (inf, inf)])
    sector = draw.choice([each for each in links if each.name.startswith("s")])
    is_upward = sector.half_duplex and udp == 0 and draw.random() < 0.5
    return Home(sector.name, tcp, udp, draw.choice([0.25, 0.5, 1, 1, 1, 2, 4]), direction=Direction(is_upward))


@pytest.mark.parametrize("download_weight", [1, 0.05], ids=["equal turns", "films first"])
@pytest.mark.parametrize("seed", SEEDS)
def test_on_a_random_tree_each_household_gets_its_share_and_no_link_is_overfull(seed, download_weight):
    draw = random.Random(seed)
    links = random_links(draw)
    homes = [random_home(draw, links) for _ in range(draw.randint(3, 12))]
    fluid = Fluid(links, homes, download_weight)
    fair_kbps = fluid.fair_kbps()
    # Where HTB cannot deal a link out, its members' ceilings allow for every busy household to want more.
    is_exact = not any(
        each.groups[0].is_divided or each.hop.channel or each.hop.half_duplex for each in fluid.tree.links
    )
    for air in fluid.airs():
        assert sum(cost * home.kbps for home, cost in air.items()) < 1.05
    for home in homes:
        airs = (air for air in fluid.airs() if home in air)
        equal_kbps = min(home.weight / air[home] / max(sum(each.weight for each in air), 1) for air in airs)
        if home.udp_kbps < 0.9 * equal_kbps:
            assert min(udp for _, udp in home.got) > 0.999 * home.udp_kbps - 1
        if home.tcp_kbps + home.udp_kbps < 0.9 * equal_kbps:
            assert home.kbps > 0.99 * (home.tcp_kbps + home.udp_kbps)
        elif download_weight == 1:
            assert home.kbps > 0.85 * (fair_kbps[home] if is_exact else equal_kbps)


@pytest.mark.parametrize("direction", Direction)
def test_a_vpn_beside_a_download_takes_one_share(direction):
    modest = Home("north", 9300, direction=direction)
    heavy = [Home("north", math.inf, math.inf, direction=direction) for _ in range(3)]
    Fluid([StatedLink("north", mbps=40, upload_mbps=40)], [modest, *heavy])
    assert modest.kbps > 0.99 * 9300


@pytest.mark.parametrize("air", [{"channel": "36"}, {"half_duplex": True}], ids=str)
def test_calls_within_an_equal_share_of_shared_air_lose_nothing(air):
    link, direction = ("south", Direction.DOWN) if "channel" in air else ("north", Direction.UP)
    calls = [Home("north", udp_kbps=1700) for _ in range(4)]
    others = [Home(link, math.inf, direction=direction) for _ in range(6)]
    Fluid([StatedLink(name, mbps=20, **air) for name in ("north", "south")], calls + others)
    assert min(udp for each in calls for _, udp in each.got) > 1699 and sum(each.kbps for each in others) > 12_500


@pytest.mark.parametrize("mbps", [4, 10, 40])
def test_downloads_share_by_their_weights(mbps):
    homes = [Home("north", math.inf, weight=weight) for weight in (0.25, 0.5, 1, 1, 2, 4)]
    Fluid([StatedLink("north", mbps=mbps)], homes)
    assert [each.kbps / each.weight for each in homes] == pytest.approx(
        [1000 * PACE_HEADERS * mbps / 8.75] * 6, rel=0.1
    )


@pytest.mark.parametrize(("mbps", "least_mbps"), [(40, 10), (12, 3), (100, 40)])
def test_a_download_gets_its_minimum_and_little_more(mbps, least_mbps):
    promised = Home("north", math.inf, minimum_kbps=1000 * least_mbps)
    Fluid([StatedLink("north", mbps=mbps)], [promised, *(Home("north", math.inf) for _ in range(9))])
    assert 0.95 < promised.kbps / (1000 * HEADERS * least_mbps) < 1.15


@pytest.mark.parametrize("is_udp", [False, True], ids=["over TCP", "over UDP"])
@pytest.mark.parametrize(
    ("seats", "seat_kbps", "downloads", "calls"), [(4, 2250, 9, 1), (1, 5200, 60, 3), (2, 3000, 2, 5)]
)
def test_seats_and_calls_that_fit_together_both_come_before_downloads(is_udp, seats, seat_kbps, downloads, calls):
    call_kbps = 0.7 * 13_000 / (seats + downloads + calls)
    wanted = (0, seat_kbps) if is_udp else (seat_kbps, 0)
    viewers = [Home("north", *wanted, booked_kbps=seat_kbps) for _ in range(seats)]
    callers = [Home("north", udp_kbps=call_kbps) for _ in range(calls)]
    Fluid([StatedLink("north", mbps=13)], [*viewers, *callers, *(Home("north", math.inf) for _ in range(downloads))])
    assert all(each.kbps > 0.99 * seat_kbps for each in viewers) and all(
        each.kbps > 0.999 * call_kbps for each in callers
    )


@pytest.mark.parametrize("interfaces", ["aab", "abc", "abbb"])
def test_a_stated_link_that_several_interfaces_lead_to_has_one_rate(interfaces):
    homes = [Home("north", math.inf, interface=each) for each in interfaces]
    Fluid([StatedLink("hill", mbps=90), StatedLink("north", mbps=12, parent="hill")], homes)
    assert [each.kbps for each in homes] == pytest.approx([12_000 * PACE_HEADERS / len(homes)] * len(homes), rel=0.03)


def test_calls_take_nothing_from_the_seats():
    viewers = [Home("north", 2250, booked_kbps=2250) for _ in range(4)]
    Fluid([StatedLink("north", mbps=13)], [*viewers, *(Home("north", udp_kbps=800) for _ in range(10))])
    assert all(each.kbps > 0.99 * 2250 for each in viewers)
