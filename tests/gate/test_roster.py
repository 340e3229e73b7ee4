"""Who gets classes at a gate, with no kernel."""

import math
import random
from ipaddress import ip_address, ip_network

import pytest

from airfare.gate import roster as roster_module
from airfare.gate.classifier import STRANGER
from airfare.gate.gate import STEP_S, TICK_S
from airfare.gate.nodes import HEADERS
from airfare.gate.numbers import HOUSEHOLDS, Direction, Part, household_class
from airfare.gate.roster import FORGET_S, STRANGERS_AT_ONCE, Roster
from airfare.gate.settings import GateSettings, Pool
from airfare.gate.tree import CLASSED_AT_ONCE, MOST_UNSTATED, Tree
from airfare.gate.ways import REJOIN_S, Ways
from airfare.model.households import Households, ListedHousehold
from airfare.model.tree import StatedLink, StatedTree
from airfare.radio.linux.datapath.htb import TOP
from airfare.radio.linux.kernel import KernelRoute, Packet
from airfare.radio.settings import InterfaceSettings
from tests.gate.fluid import CURVES, Counters

POOL = GateSettings((Pool("10.64.0.0/16", 32),))
FARM = ListedHousehold("Farm", ("203.0.113.0/24",))
WLAN0, WLAN1, UPLINK = 1, 2, 3
MESH = {WLAN0: InterfaceSettings("wlan0"), WLAN1: InterfaceSettings("wlan1")}


class Table:
    """The kernel's routes. Only 192.168.0.0/16 is reached by the second interface, until others are added."""

    def __init__(self):
        self.main, self.for_forwarded = {}, {}
        for prefix, interface in ("0.0.0.0/0", WLAN0), ("192.168.0.0/16", WLAN1), ("192.175.48.0/24", UPLINK):
            self.add(prefix, interface)
        self.add("::/0", UPLINK)

    def add(self, prefix, interface, router=None, *, only_forwarded=False):
        table = self.for_forwarded if only_forwarded else self.main
        table[_leading_bits((network := ip_network(prefix))[0], network.prefixlen)] = KernelRoute(
            interface, router and ip_address(router)
        )

    def route(self, to):
        address, tables = (to.to, (self.for_forwarded, self.main)) if isinstance(to, Packet) else (to, (self.main,))
        lengths = (32, 24, 16, 0) if address.version == 4 else (56, 0)
        around = [_leading_bits(address, length) for length in lengths]
        return next(table[each] for table in tables for each in around if each in table)


def _leading_bits(address, length):
    return address.version, length, int(address) >> address.max_prefixlen - length


class Village:
    """It stands in for the classifier."""

    def __init__(self, *, is_lazy=False):
        self.prefixes, self.plans, self.plans_kbps, self.classed, self.in_use = {}, {}, {}, set(), {}
        self.counters, self.table, self.now = Counters(), Table(), 0
        self.tree = Tree(CURVES, self.counters)
        self.roster = Roster(POOL, self.tree, self, self._route_to, is_lazy=is_lazy)
        self.load([FARM])
        self.see()

    def load(self, listed, *links):
        self.listed = Households(listed, StatedTree(links))
        self.roster.list_households(self.now, self.listed)

    def see(self, *addresses):
        self.roster.write_prefixes()
        self.roster.welcome(self.now, map(ip_address, addresses))

    def run(self, seconds, *busy):
        """Takes the addresses that are sent large packets."""
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            placed = {each: self.roster.placed_at(ip_address(each)) for each in busy}
            for address, household in placed.items():
                if household:
                    self.in_use[household.number] = ip_address(address)
                    words = self.counters.households.setdefault(household.number, [0] * 6)
                    words[0] = words[2] = words[2] + 100_000
            self.see(*(address for address, household in placed.items() if not household))
            self.tree.step(self.now, STEP_S)
            self.roster.check_routes(self.now, have_changed=True)
            for _ in range(round(STEP_S / TICK_S)):
                self.tick()

    def tick(self):
        self.see()
        with self.roster.writing():
            pass
        self.tree.add_classes()

    def way(self, address):
        return [each.hop.name for each in self.roster.placed_at(ip_address(address)).link.way()][::-1]

    def most_kbps(self, prefix):
        """That the kernel would send it: by its classes if the classifier uses those, or else by its policer."""
        if (number := self.prefixes[prefix]) not in self.classed:
            return self.plans_kbps[self.plans[prefix]][Direction.DOWN]
        classes, number, kbps = self.tree.classes[Direction.DOWN], household_class(number, Part.BULK), math.inf
        while number != TOP:
            kbps, number = min(kbps, classes[number].ceiling_kbps), classes[number].parent
        return kbps

    def put(self, prefix, household, plan):
        self.prefixes[prefix], self.plans[prefix] = household, plan

    def remove(self, prefix):
        self.prefixes.pop(prefix, None)

    def set_plan(self, plan, kbps):
        self.plans_kbps[plan] = kbps

    def clear(self, household):
        self.classed.discard(household)

    def move(self, household, link):
        pass

    def note_classes(self, household, direction, *, has_bulk, has_calls):
        if direction is Direction.DOWN and has_bulk:
            self.classed.add(household)

    def take_address_in_use(self, household):
        return self.in_use.pop(household, None)

    def _route_to(self, household, address):
        return Ways(self.listed).route(self.table, address, MESH)


def test_forged_addresses_replace_only_idle_households_and_shut_no_newcomer_out(monkeypatch):
    monkeypatch.setattr(roster_module, "MOST_KNOWN", 150)
    (village := Village()).see("10.64.0.1")
    village.tree.busy.add(village.tree.households["10.64.0.1/32",])
    for block in range(1, 100):
        before = set(village.prefixes)
        village.see(*(f"10.64.{block}.{host}" for host in range(256)))
        assert len(village.prefixes.keys() - before) == STRANGERS_AT_ONCE and len(village.tree.households) <= 150
    village.see("10.64.0.2")
    assert all(village.prefixes[each] != STRANGER for each in ("10.64.0.1/32", "10.64.0.2/32", *FARM.prefixes))


def test_3000_households_that_all_draw_at_once_are_known_within_two_seconds():
    """Their classes then follow as fast as the kernel adds them, which test_plans.py tries."""
    village, addresses = Village(), [f"10.64.{n >> 8}.{n & 255}" for n in range(3000)]
    for _ in range(round(2 / TICK_S)):
        village.see(*(each for each in addresses if f"{each}/32" not in village.prefixes))
    assert len(village.tree.households) > 3000


@pytest.mark.parametrize("is_lazy", [False, True])
def test_a_listed_household_keeps_its_classes_and_an_idle_one_of_a_pool_loses_them(is_lazy):
    village = Village(is_lazy=is_lazy)
    assert (village.prefixes["203.0.113.0/24"] == STRANGER) == is_lazy
    village.see("203.0.113.9", "10.64.0.1")
    village.roster.check_routes(FORGET_S + 1)
    assert list(village.tree.households) == [FARM.prefixes] and "10.64.0.1/32" not in village.prefixes
    village.load([])
    village.see()
    assert not village.tree.households and "203.0.113.0/24" not in village.prefixes


def test_a_long_list_is_in_the_tree_within_a_second_and_few_of_its_idle_households_have_classes():
    listed = [ListedHousehold("", (f"10.65.{n >> 8}.{n & 255}/32",)) for n in range(3000)]
    (village := Village()).load(listed)
    for _ in range(round(1 / TICK_S)):
        village.see()
    assert len(village.tree.households) == 3000 and len(village.tree.classes[0]) < 3 * CLASSED_AT_ONCE + 10


def test_an_unnamed_private_address_is_a_household_only_on_an_interface_that_has_named_ones():
    (village := Village()).see("172.16.0.1", "192.168.0.1", "198.51.100.1")
    assert list(village.tree.households) == [FARM.prefixes, ("172.16.0.1/32",)]


def random_route(draw, table, prefix):
    """By one of several routers, by a policy rule, or out of the mesh."""
    router = f"fe80::{draw.randint(1, 2)}" if ":" in prefix else draw.choice([None, "10.0.0.2", "10.0.0.3"])
    table.add(prefix, draw.choice([WLAN0, WLAN0, WLAN1, UPLINK]), router, only_forwarded=draw.random() < 0.2)


@pytest.mark.parametrize("seed", range(12))
def test_every_prefix_has_its_plan_on_any_routes_and_a_stated_link_has_one_place_on_an_interface(seed):
    draw, village = random.Random(seed), Village(is_lazy=seed % 3 == 0)
    links = StatedLink("hill", mbps=90), StatedLink("north", mbps=50, parent="hill"), StatedLink("vale", mbps=50)
    for _ in range(4):
        listed = []
        for n in draw.sample(range(20), 12):
            prefixes = f"10.9.{n}.5/32", f"100.64.{n}.0/24", f"2001:db8:1:{n + 1:x}00::/56"
            own = tuple(each for each in prefixes if draw.random() < 0.7) or prefixes
            link = draw.choice([None, "hill", "north", "vale"])
            listed.append(ListedHousehold("", own, draw.uniform(1000, 40_000), link=link))
        for prefix in (prefix for each in listed for prefix in each.prefixes):
            random_route(draw, village.table, prefix)
        village.load(listed, *links)
        village.tick()
        busy = {str(ip_network(draw.choice(each.prefixes))[-1]): each for each in listed[:8]}
        for seconds in 0, 0.5, 7:
            village.run(seconds, *busy)
            for household, prefix in ((each, prefix) for each in listed for prefix in each.prefixes):
                assert village.most_kbps(prefix) == pytest.approx(HEADERS * household.ceiling_kbps)
        in_use = [each for each in village.tree.links if each.hop.is_stated and each.is_in_use]
        assert len(in_use) == len({(each.hop.name, [*each.way()][-1].hop.name) for each in in_use})
        for address, household in busy.items():
            way, route = village.way(address), village.table.route(Packet(ip_address(address)))
            assert household.link is None or way[-1] == household.link
            if route.interface in MESH:  # It is not held to the rate of an interface that it does not use.
                assert not {"wlan0", "wlan1"} & set(way) - {MESH[route.interface].name}


def test_a_household_is_placed_by_the_prefix_that_it_uses():
    village = Village()
    village.load([ListedHousehold("", ("192.168.9.5/32", "203.0.113.0/24"))])
    for address, interface in ("203.0.113.7", "wlan0"), ("192.168.9.5", "wlan1"):
        village.run(3, address)
        assert village.way(address)[0] == interface


def test_a_household_is_not_placed_by_an_address_that_another_has_within_its_prefix():
    village, links = Village(), (StatedLink("north"), StatedLink("south"))
    inner = [ListedHousehold("", (each,), link="south") for each in ("100.64.2.0/30", "100.64.2.4/32")]
    village.load([ListedHousehold("", ("100.64.2.0/28",), link="north"), *inner], *links)
    village.run(1)
    assert [village.way(f"100.64.2.{host}")[-1] for host in (1, 4, 9)] == ["south", "south", "north"]


def test_a_household_that_uses_two_routes_is_not_held_to_the_slower():
    village, addresses = Village(), ["203.0.113.7", "198.51.100.5"]
    slow = StatedLink("management", ("198.51.100.0/24",), mbps=1)
    village.load([ListedHousehold("", ("198.51.100.5/32", "203.0.113.0/24"))], slow)
    village.run(3, addresses[1])
    assert village.way(addresses[0])[-1] == "management"
    for _ in range(6):
        village.run(0.5, addresses[0]), village.run(0.5, addresses[1])
        assert village.way(addresses[0])[-1] != "management"


def sector_of(number):
    village, addresses = Village(), [f"100.64.{n}.1" for n in range(number)]
    village.table.add("100.64.0.0/16", WLAN0, "10.0.0.2")
    listed = [ListedHousehold("", (f"{each}/32",), link="north") for each in addresses]
    village.load(listed, StatedLink("north", mbps=3))
    village.run(1, *addresses)
    return village, addresses


@pytest.mark.parametrize("interface", [WLAN0, WLAN1])
@pytest.mark.parametrize("number", [2, 3, 10])
def test_one_households_flapping_route_moves_its_neighbours_once_at_most(number, interface):
    village, (flapping, *others) = sector_of(number)
    links = set()
    for way in [(interface, "10.0.0.3"), (WLAN0, "10.0.0.2")] * 4:
        links.add(village.roster.placed_at(ip_address(others[0])).link)
        village.table.add("100.64.0.0/24", *way)
        village.run(2, flapping, *others)
    assert len(links) == 1 + (number == 2 and interface == WLAN0)
    village.now += REJOIN_S
    village.run(1, flapping, *others)
    assert all(village.way(each) == ["wlan0", "wlan0 to 10.0.0.2", "north"] for each in (flapping, *others))


def test_among_thousands_a_busy_household_follows_its_route_within_a_step():
    village = Village()
    village.load([ListedHousehold("", (f"100.64.{n >> 8}.{n & 255}/32",)) for n in range(2000)])
    busy = [f"100.64.{n}.{host}" for n in range(7) for host in range(20)]
    village.run(2, *busy)
    village.table.add("100.64.0.0/16", WLAN1)
    village.run(STEP_S, *busy)
    assert {village.way(each)[0] for each in busy} == {"wlan1"}


@pytest.mark.slow
@pytest.mark.parametrize("link", ["north", None])
def test_a_next_router_for_each_household_leaves_none_without_a_place(link):
    village, addresses = Village(), [f"100.64.{n >> 8}.{n & 255}" for n in range(3500)]
    for address in addresses:
        village.table.add(address, WLAN0, address.replace("100.64", "10.201"))
    village.load([ListedHousehold("", (f"{each}/32",), link=link) for each in addresses], StatedLink("north"))
    village.run(2)
    links = [each for each in village.tree.links if each.is_in_use]
    assert len(village.tree.households) == 3500 and len(links) <= (2 if link else MOST_UNSTATED)


def test_a_household_for_which_no_number_was_free_is_tried_again_while_it_has_traffic():
    village = Village()
    taken, village.tree._free_households[:] = village.tree._free_households[:], []
    village.run(1, "10.64.0.1")
    village.tree._free_households += taken
    village.run(1, "10.64.0.1")
    assert village.prefixes["10.64.0.1/32"] in HOUSEHOLDS


def test_an_unnamed_public_address_is_a_household_only_while_the_internet_is_not_behind_the_mesh():
    village, addresses = Village(), ["198.51.100.1", "2001:db8:1:100::1"]
    village.table.add("2001:db8:1:100::/56", WLAN0)
    for versions in {4, 6}, {6}, set():
        village.roster.await_public(versions)
        village.run(1, *addresses)
        placed = {each.witness.address.version for each in village.tree.households.values() if each.listed != FARM}
        assert placed == versions and ("2000::/3" in village.prefixes) == (6 in versions)


@pytest.mark.parametrize(("prefix", "own"), [("100.64.1.4/30", 2), ("100.64.1.4/30", 1), ("100.64.1.4/31", 0)])
def test_on_a_subnet_between_two_routers_the_one_that_has_the_traffic_is_probed(prefix, own):
    """The other is the tower's, which would answer from before the radio."""
    village, network = Village(), ip_network(prefix)
    village.load([ListedHousehold("", (prefix,))])
    village.run(1)
    witness = village.tree.households[prefix,].witness
    assert witness.address == network[min(2, network.num_addresses - 1)]
    village.run(2, str(network[own]))
    assert village.tree.households[prefix,].witness.address == network[own]


def test_in_a_large_tree_only_the_links_that_are_used_have_classes():
    """The kernel takes about a minute to add those of 5,000 links."""
    village, towers = Village(), [StatedLink(f"t{n}") for n in range(500)]
    sectors = [StatedLink(f"s{n}", mbps=5, parent=f"t{n % 500}") for n in range(1000)]
    listed = [ListedHousehold("", (f"100.64.{n >> 8}.{n & 255}/32",), link=f"s{n}") for n in range(1000)]
    village.load(listed, *towers, *sectors)
    village.run(1.5, "100.64.3.200")
    classes = village.tree.classes[Direction.DOWN]
    assert len(classes) < 8 * CLASSED_AT_ONCE and all(each.parent in (TOP, *classes) for each in classes.values())
    assert village.most_kbps("100.64.3.200/32") == pytest.approx(5150, rel=0.01)
