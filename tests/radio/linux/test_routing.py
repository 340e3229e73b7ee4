from ipaddress import ip_address, ip_network
from types import SimpleNamespace
from unittest.mock import Mock

from airfare.model.stream import DeadEnd
from airfare.protocol.ports import RouteQuery
from airfare.radio.discovery import Discovery, Self
from airfare.radio.frames import FrameKind
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.kernel import HERE, Device, KernelRoute, TableEntry
from airfare.radio.linux.machine import Machine, Table
from airfare.radio.linux.routing import FORGET_S, REVIEW_S, REVIEW_SLICE, Routing
from airfare.radio.linux.selectors import Rules, Selector
from airfare.radio.settings import InterfaceSettings


class Kernel:
    def __init__(self):
        self.asked, self.has_routes = [], True

    def entry(self, packet):
        self.asked.append(str(packet.to))
        return TableEntry(ip_network(packet.to), 0, (HERE,)) if self.has_routes else None


def test_a_change_of_routes_looks_up_only_the_destinations_that_are_still_in_use():
    routing = Routing("a", kernel := Kernel(), [])
    for household in range(3000):
        routing.next_hop(RouteQuery(f"fd00::{household}"))
    for now in (FORGET_S, 2 * FORGET_S):
        version = routing.version
        routing.review(now)
        assert routing.version != version
        assert routing.next_hop(RouteQuery("fd00::7")) == "a"
    kernel.asked.clear()
    routing.note_news()
    for tick in range(10):
        routing.review(2 * FORGET_S + tick / 10)
    assert set(kernel.asked) == {"fd00::7"}


def test_a_route_that_goes_with_no_news_is_missed_within_seconds():
    routing, query = Routing("a", kernel := Kernel(), []), RouteQuery("fd00::7")
    routing.next_hop(query)
    routing.review(0)
    kernel.has_routes, version = False, routing.version
    routing.review(REVIEW_S)
    assert (routing.next_hop(query), routing.version) == (DeadEnd.NO_ROUTE, version + 1)


def test_endless_news_that_moves_no_stream_costs_a_bounded_number_of_lookups():
    routing = Routing("a", kernel := Kernel(), [])
    for household in range(3000):
        routing.next_hop(RouteQuery(f"fd00::{household}"))
    counts = []
    for tick in range(100):
        kernel.asked.clear()
        routing.note_news()
        routing.review(tick / 10)
        counts.append(len(kernel.asked))
    assert max(counts) == REVIEW_SLICE and sum(counts) <= 5 * 3000


def test_rules_that_multiply_the_lookups_do_not_lengthen_a_turn():
    routing = Routing("a", kernel := Kernel(), [])
    routing.note_machine(Machine(rules=Rules(frozenset(Selector(6, mark) for mark in range(1, 20)))))
    for household in range(300):
        routing.next_hop(RouteQuery(f"fd00::{household}"))
    kernel.asked.clear()
    routing.review(0)
    assert len(kernel.asked) == REVIEW_SLICE


def test_a_faint_relay_is_kept_if_a_route_leads_through_it_or_straight_to_it():
    addresses = {"gateway": "fe80::1", "direct": "10.0.0.2", "around": "10.0.0.3", "unused": "fe80::4"}
    faint = [Self(name, 36, bytes(6), (ip_address(address).packed,)) for name, address in addresses.items()]
    through_gateway = KernelRoute(7, ip_address("fe80::1"))
    kernel = Mock(route=lambda to: through_gateway if str(to) == addresses["around"] else KernelRoute(7, None))
    discovery = SimpleNamespace(unneeded=())
    interface = Mock(index=7, faint_relays=lambda _: faint, neighbourhood=SimpleNamespace(discovery=discovery))
    routing = Routing("a", kernel, [interface])
    routing.table = Table(frozenset({through_gateway, KernelRoute(7, None)}))
    routing.release_faint_relays(0)
    assert discovery.unneeded == {"around", "unused"}


def test_no_faint_relay_is_let_go_while_the_table_cannot_be_read():
    interface = Mock(faint_relays=lambda _: [Self("faint", 36, bytes(6), ())])
    Routing("a", Mock(), [interface]).release_faint_relays(0)
    assert interface.neighbourhood.discovery.unneeded == set()


def test_a_renamed_neighbour_takes_over_its_address_while_its_old_name_is_still_listed():
    address, keys = ip_address("fe80::2"), [bytes(32)]
    ours = Interface("a", InterfaceSettings("eth0", mbps=10), keys, observe_only=True)
    ours.note_device(Device(1, True, True, 1500, bytes(6), (ip_address("fe80::1"),)))
    now = 0
    for name in "old", "new", "old":
        theirs = Discovery(name, keys)
        for now in range(now + 3, now + 9):  # noqa: B020
            for frame in ours.look_around(now, {}):
                if frame.kind == FrameKind.BEACON:
                    theirs.hear(now, ip_address("fe80::1").packed, frame.payload)
            beacon = theirs.beacon(now, Self(name, None, bytes(6), (address.packed,)))
            ours.neighbourhood.discovery.hear(now, address.packed, beacon)
        assert ours.neighbour_at(address) == name
    assert ours.neighbours.keys() == {"old", "new"}
