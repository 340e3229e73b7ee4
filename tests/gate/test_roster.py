"""Who gets classes at a gate, with no kernel."""

from ipaddress import ip_address, ip_network

import pytest

from airfare.gate import roster as roster_module
from airfare.gate.classifier import STRANGER
from airfare.gate.gate import TICK_S
from airfare.gate.nodes import Hop
from airfare.gate.roster import FORGET_S, STRANGERS_AT_ONCE, Roster, Route
from airfare.gate.settings import GateSettings, Pool
from airfare.gate.tree import CLASSED_AT_ONCE, Tree
from airfare.gate.ways import address_in
from airfare.model.households import Households, ListedHousehold
from tests.gate.fluid import CURVES, Counters

POOL = GateSettings((Pool("10.64.0.0/16", 32),))
FARM = ListedHousehold("Farm", ("203.0.113.0/24",))


class Village:
    """It stands in for the classifier. Only 192.168.0.0/16 is reached by another interface."""

    def __init__(self, *, is_lazy=False):
        self.prefixes, self.tree = {}, Tree(CURVES, Counters())
        self.roster = Roster(POOL, self.tree, self, self._route_to, is_lazy=is_lazy)
        self.roster.list_households(0, Households([FARM]))
        self.see()

    def see(self, *addresses):
        self.roster.welcome(0, map(ip_address, addresses))

    def put(self, prefix, household):
        self.prefixes[prefix] = household

    def remove(self, prefix):
        self.prefixes.pop(prefix, None)

    def move(self, household, link):
        pass

    def _route_to(self, household):
        address = address_in(household.prefixes[0])
        return Route(address, [Hop("wlan1" if address in ip_network("192.168.0.0/16") else "wlan0")])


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
    village.roster.list_households(0, Households())
    village.see()
    assert not village.tree.households and "203.0.113.0/24" not in village.prefixes


def test_a_long_list_is_in_the_tree_within_a_second_and_few_of_its_idle_households_have_classes():
    listed = [ListedHousehold("", (f"10.65.{n >> 8}.{n & 255}/32",)) for n in range(3000)]
    (village := Village()).roster.list_households(0, Households(listed))
    for _ in range(round(1 / TICK_S)):
        village.see()
    assert len(village.tree.households) == 3000 and len(village.tree.classes[0]) < 3 * CLASSED_AT_ONCE + 10


def test_an_unnamed_private_address_is_a_household_only_on_an_interface_that_has_named_ones():
    (village := Village()).see("172.16.0.1", "192.168.0.1", "198.51.100.1")
    assert list(village.tree.households) == [FARM.prefixes, ("172.16.0.1/32",)]
