"""A relay's next hop is the one that the kernel gives the stream's own packets, however the routes are written."""

import contextlib
import fcntl
import os
import select
import socket
import struct
import threading
import time
import tracemalloc
from ipaddress import ip_network

import pytest

from airfare.model.stream import DeadEnd, Packets
from airfare.protocol.ports import Handover, RouteQuery
from airfare.radio.linux import routing
from airfare.radio.linux.machine import read_table
from airfare.radio.settings import InterfaceSettings
from tests.radio.linux.test_radio import station, wait  # noqa: F401

pytestmark = pytest.mark.realtime

NETS = {"prev": 1, "left": 2, "right": 3, "lan": 4, "wan": 5}
TUN_SET_INTERFACE, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
UPLINK, SECOND_UPLINK = Handover("via 10.0.5.2 on wan"), Handover("via 10.0.4.2 on lan")
BOTH_WAYS = "nexthop via 10.0.2.2 nexthop via 10.0.3.2"


class Router:
    """The relay `a`, with the neighbours `prev`, `left` and `right`, a LAN and an uplink. Each end has .2, or ::2."""

    def __init__(self, namespace, station):  # noqa: F811
        self.here, self.others = namespace(), {name: namespace() for name in NETS}
        self.run = self.here.run
        for switch in "ipv4/ip_forward", "ipv6/conf/all/forwarding":
            self.here.set(switch, 1)
        for name, other in self.others.items():
            self.here.join(name, other, name)
            for end, number in (self.here, 1), (other, 2):
                addresses = f"10.0.{NETS[name]}.{number}/24", f"fd00:{NETS[name]}::{number}/64"
                end.run(*(f"ip address add {address} dev {name}" for address in addresses))
        self.run("ip route add default via 10.0.5.2")
        mesh = "prev", "left", "right"
        self._station = station("a", self.here, *map(InterfaceSettings, mesh))
        for name in mesh:
            station(name, self.others[name], InterfaceSettings(name))
        wait(lambda: len(self._station.survey.links) == len(mesh), "the neighbours")

    def hop(self, to, previous_hop=None, **packets):
        return self._station.call("next_hop", RouteQuery(to, previous_hop, Packets(**packets) if packets else None))

    def split_by(self, rule, prefix="10.7.0.0/16"):
        """Routes the prefix to `right` for the packets that the rule selects, and otherwise to `left`."""
        self.run(f"ip route add {prefix} via 10.0.2.2", f"ip route add {prefix} via 10.0.3.2 table 20")
        self.run(f"ip rule add {rule} lookup 20", "ip route add 10.255.0.0/16 via 10.0.3.2 table 21")
        self.run("ip rule add fwmark 99 lookup 21")
        self.comes_to(DeadEnd.MULTIPATH, "10.255.0.1")  # which shows that the relay has read the rules

    def comes_to(self, expected, *query):
        wait(lambda: self.hop(*query) == expected, expected)


@pytest.fixture
def router(namespace, station, monkeypatch):  # noqa: F811
    monkeypatch.setattr(routing, "REVIEW_S", 1000)  # so that only news can explain a change
    return Router(namespace, station)


@pytest.mark.parametrize("rp_filter", [0, 1, 2])
def test_a_rule_by_incoming_interface_routes_passing_streams_and_not_our_own(router, rp_filter):
    router.here.set("ipv4/conf/all/rp_filter", rp_filter)
    router.run("ip route add default via 10.0.2.2 table 20", "ip route add blackhole 44.8.0.0/16 table 20")
    router.run(
        "ip route add ::/0 via fd00:3::2 table 20", *(f"ip {v} rule add iif prev lookup 20" for v in ("-4", "-6"))
    )
    assert [router.hop(to, "prev") for to in ("44.9.9.9", "fd09::9", "44.8.0.1")] == ["left", "right", DeadEnd.NO_ROUTE]
    assert router.hop("44.9.9.9", "prev", source="10.0.4.1") == "left"  # as after NAT, since that address is our own
    assert [router.hop("44.9.9.9"), router.hop("44.9.9.9", "right")] == ["a", UPLINK]


@pytest.mark.parametrize(
    ("rule", "selected", "others"),
    [
        ("from 10.0.1.0/25", {"source": "10.0.1.7"}, {"source": "10.0.1.207"}),
        ("ipproto udp dport 5004", {"protocol": "udp", "destination_port": 5004}, {"protocol": "tcp"}),
        ("ipproto tcp sport 443", {"protocol": "tcp", "source_port": 443}, {"protocol": "tcp", "source_port": 80}),
        ("ipproto tcp", {"protocol": "tcp"}, {"protocol": "udp"}),
    ],
)
def test_a_rule_routes_the_streams_that_name_what_it_selects_and_no_guess_is_made_for_others(
    router, rule, selected, others
):
    router.split_by(rule)
    for previous_hop in None, "prev":
        assert router.hop("10.7.0.1", previous_hop, **selected) == "right"
        assert router.hop("10.7.0.1", previous_hop, **others) == "left"
    assert router.hop("10.7.0.1", "prev") is DeadEnd.MULTIPATH
    assert router.hop("10.7.0.1", "prev", source="10.0.1.0/24") is DeadEnd.MULTIPATH


def test_a_rule_on_a_lan_routes_the_streams_from_that_lan(router):
    router.split_by("iif lan")
    assert [router.hop("10.7.0.1", source=source) for source in ("10.0.4.0/24", "127.0.0.1")] == ["right", "left"]


def test_a_source_that_nat_may_have_replaced_does_not_decide_between_rules(router):
    router.split_by("from 10.0.1.0/24")
    assert router.hop("10.7.0.1", "prev", source="172.30.0.2") is DeadEnd.MULTIPATH


def test_no_guess_is_made_at_the_address_from_which_a_server_answers(router):
    router.split_by("from 10.0.4.1")
    assert router.hop("10.7.0.1", protocol="tcp", source_port=7480) is DeadEnd.MULTIPATH
    assert router.hop("10.7.0.1", protocol="udp", source="127.0.0.1") == "left"


def test_no_guess_is_made_at_which_of_two_links_from_one_neighbour_a_stream_comes_by(namespace, station):  # noqa: F811
    here, previous, left, right = (namespace() for _ in range(4))
    here.set("ipv6/conf/all/forwarding", 1)
    links = {"one": previous, "two": previous, "left": left, "right": right}
    for name, other in links.items():
        here.join(name, other, name)
        other.run(f"ip address add fe80::2/64 dev {name}")
    here.run("ip route add fd07::/64 via fe80::2 dev left", "ip route add fd07::/64 via fe80::2 dev right table 20")
    a = station("a", here, *map(InterfaceSettings, links))
    station("prev", previous, InterfaceSettings("one"), InterfaceSettings("two"))
    station("left", left, InterfaceSettings("left")), station("right", right, InterfaceSettings("right"))
    for rule, hop in ("iif two", DeadEnd.MULTIPATH), ("iif one", "right"):
        here.run(f"ip -6 rule add {rule} lookup 20")
        wait(lambda hop=hop: a.call("next_hop", RouteQuery("fd07::1", "prev")) == hop, hop)


def test_a_source_specific_default_route_leads_an_upload_to_its_own_gateway(router):
    router.run("ip route add ::/0 via fd00:2::2", "ip -6 route add ::/0 from fd00:4::/64 via fd00:3::2")
    assert [router.hop("2620:fe::9", source=source) for source in ("fd00:4::/64", "fd00:5::/64")] == ["right", "left"]
    assert router.hop("2620:fe::9", source="::/0") is DeadEnd.MULTIPATH


def test_a_stream_that_names_no_source_is_not_told_that_there_is_no_route_where_one_is_source_specific(router):
    router.run("ip -6 route add ::/0 from fd00:4::/64 via fd00:3::2")
    assert {router.hop("2620:fe::9", previous_hop) for previous_hop in (None, "prev")} == {DeadEnd.MULTIPATH}


def test_no_guess_is_made_between_source_specific_routes_for_a_stream_that_names_no_source(router):
    router.run(
        "ip -6 route add ::/0 from fd00:1::/64 via fd00:2::2", "ip -6 route add ::/0 from fd08::/16 via fd00:3::2"
    )
    assert router.hop("2620:fe::9", "prev") is DeadEnd.MULTIPATH


def test_source_specific_routes_leave_alone_the_streams_that_they_cannot_divert(router):
    router.run("ip route add fd07::/64 via fd00:2::2", "ip route add ::/0 via fd00:2::2")
    router.run("ip -6 route add ::/0 from 2a02:4::/48 via fd00:3::2")
    assert {router.hop("fd07::1", previous_hop) for previous_hop in (None, "prev")} == {"left"}
    assert router.hop("2620:fe::9", protocol="udp", source="::1") == "left"
    hops = [router.hop("2620:fe::9", "prev", source=source) for source in ("2a02:4::/64", "2a02:5::/64", "2a02::/16")]
    assert hops == ["right", "left", DeadEnd.MULTIPATH]


def test_source_specific_routes_are_found_in_the_table_by_a_relay_that_missed_their_news(router):
    router.run("ip -6 route add ::/0 from fd08::/16 via fd00:3::2")
    with router.here.entered():
        assert [str(each.source) for each in read_table((), {}).specific_routes] == ["fd08::/16"]


def test_a_source_specific_route_is_found_among_an_uplinks_bgp_table(router):
    routes = (f"route add 2400:{n:x}::/32 via fd00:5::2" for n in range(3000))
    router.here.feed("ip -6 -batch -", [*routes, "route add 2620:fe::/48 from fd08::/16 via fd00:5::2"])
    with router.here.entered():
        assert [str(each.source) for each in read_table((), {}).specific_routes] == ["fd08::/16"]


def test_no_guess_is_made_for_a_gates_stream_where_a_route_diverts_some_of_the_internet(router):
    router.run("ip route add fd07::/48 via fd00:2::2", "ip route add 2a02:4::/48 via fd00:3::2")
    router.run(*(f"ip -6 route add fd07::/64 from {ours} via fd00:3::2" for ours in ("fd08::/16", "2a02:4::/48")))
    assert router.hop("2a02:4::1") == "right"
    assert router.hop("fd07::1", "prev", destination="fd07::/64") == "left"
    router.run("ip -6 route add fd07::/64 from 2a00:1450::/32 via fd00:3::2")
    wait(lambda: router.hop("fd07::1", "prev", destination="fd07::/64") is DeadEnd.MULTIPATH, "the route")


def test_no_guess_is_made_for_a_gates_stream_where_a_rule_diverts_some_of_the_internet(router):
    router.split_by("from 142.250.0.0/15")
    hops = {router.hop("10.7.0.1", previous_hop, destination="10.7.0.0/24") for previous_hop in (None, "prev")}
    assert hops == {DeadEnd.MULTIPATH}


@pytest.mark.parametrize("uplink", ["wan", "lan"], ids=["of the default route", "a tunnel beside it"])
def test_a_gates_stream_follows_the_table_of_packets_from_the_uplink(router, uplink):
    router.run("ip route add 10.7.0.0/16 via 10.0.2.2 table 20", f"ip rule add iif {uplink} lookup 20")
    wait(lambda: router.hop("10.7.0.1", destination="10.7.0.0/24") == "left", "the rule")
    assert router.hop("10.7.0.1", protocol="udp", source="127.0.0.1") is DeadEnd.NO_ROUTE


def test_a_gates_stream_follows_a_table_that_only_marks_select_since_its_packets_are_seen_to_enter_the_mesh(router):
    router.run("ip route add 10.7.0.0/16 via 10.0.2.2 table 42", "ip rule add fwmark 1 lookup 42")
    wait(lambda: router.hop("10.7.0.1", destination="10.7.0.0/24") == "left", "the rule")


def test_a_gates_stream_does_not_take_the_routers_own_route_for_that_of_packets_from_the_uplink(router):
    router.split_by("iif wan")
    assert router.hop("10.7.0.1", destination="10.7.0.0/24") in ("right", DeadEnd.MULTIPATH)


def test_a_gates_stream_is_not_routed_by_a_rule_for_the_meshs_own_sources(router):
    router.split_by("from 10.0.0.0/8")
    assert router.hop("10.7.0.1", "prev", destination="10.7.0.0/24") == "left"
    film = {"protocol": "tcp", "source_port": 7480, "destination": "10.7.0.1"}
    assert router.hop("10.7.0.1", "prev", **film, source="10.0.1.2") == "right"
    assert router.hop("10.7.0.1", "prev", **film) is DeadEnd.MULTIPATH


@pytest.mark.parametrize("rule", ["fwmark 1", "not fwmark 0x100/0x3f00", "tos 0x08", "uidrange 900-999"])
def test_no_guess_is_made_where_the_route_depends_on_what_no_stream_can_name(router, rule):
    router.split_by(rule)
    assert router.hop("10.7.0.1", None if "uid" in rule else "prev", source="127.0.0.1") is DeadEnd.MULTIPATH
    router.run("ip route replace 10.7.0.0/16 via 10.0.2.2 table 20")
    router.comes_to("left", "10.7.0.1", "prev")


def test_a_table_that_marks_select_is_followed_once_a_rule_selects_it_by_interface_too(router):
    router.run("ip route add fd07::/64 via fd00:3::2 table 42", "ip -6 rule add fwmark 1 lookup 42")
    router.comes_to(DeadEnd.MULTIPATH, "fd07::1", "prev")
    router.run("ip -6 rule add iif prev lookup 42")
    router.comes_to("right", "fd07::1", "prev")


def test_marks_that_choose_an_uplink_drop_packets_or_divert_them_to_a_proxy_cost_no_stream(router):
    router.run("ip route add 10.7.0.0/16 via 10.0.2.2", "ip route add 44.1.0.0/16 via 10.0.2.2")
    router.run("ip route add default via 10.0.4.2 table 1", "ip route add local default dev lo table 2")
    rules = "1 lookup 1", "2 lookup 2", "3 blackhole", "4 unreachable"
    router.run(*(f"ip rule add fwmark {rule}" for rule in rules))
    router.split_by("fwmark 5 to 10.9.0.0/16", "10.9.0.0/16")
    assert [router.hop(to, "prev") for to in ("10.7.0.1", "44.1.0.1", "9.9.9.9")] == ["left", "left", SECOND_UPLINK]


def test_streams_follow_nexthop_objects_and_ipv6_rules_as_they_change(router):
    router.here.set("ipv4/nexthop_compat_mode", 0)
    router.run("ip nexthop add id 8 via 10.0.2.2 dev left", "ip route add 10.7.0.0/16 nhid 8")
    router.run("ip route add fd07::/64 via fd00:2::2", "ip route add fd07::/64 via fd00:3::2 table 20")
    assert [router.hop("10.7.0.1"), router.hop("fd07::1")] == ["left", "left"]
    time.sleep(1)
    router.run("ip nexthop replace id 8 via 10.0.3.2 dev right")
    router.comes_to("right", "10.7.0.1")
    router.run("ip nexthop del id 8")
    router.comes_to(DeadEnd.NO_ROUTE, "10.7.0.1")
    router.run("ip -6 rule add lookup 20")
    router.comes_to("right", "fd07::1")


def test_one_route_that_moves_among_a_thousand_streams_is_found_by_the_next_review(router, monkeypatch):
    monkeypatch.setattr(routing, "FULL_REVIEW_TURNS", 2**61)
    router.run("ip route add 10.7.0.0/16 via 10.0.2.2")
    assert {router.hop(f"10.7.{n // 250}.{n % 250}") for n in range(1000)} == {"left"}
    for change, hop in ("add 10.7.2.7 via 10.0.3.2", "right"), ("replace unreachable 10.7.2.7", DeadEnd.NO_ROUTE):
        router.run(f"ip route {change}")
        router.comes_to(hop, "10.7.2.7")
    assert router.hop("10.7.2.8") == "left"


def test_a_prefix_that_is_routed_to_lo_only_to_announce_it_is_no_route(router):
    router.run("ip route add 10.64.0.0/12 dev lo", "ip route add fd64::/32 dev lo", "ip address add 10.64.0.1 dev lo")
    for previous_hop in None, "prev":
        hops = [router.hop(to, previous_hop) for to in ("10.64.7.2", "fd64::7", "10.64.0.1")]
        assert hops == [DeadEnd.NO_ROUTE, DeadEnd.NO_ROUTE, "a"]


def test_an_onlink_route_may_name_a_neighbour_by_its_loopback_address(router):
    router.others["left"].run("ip address add 10.255.0.2 dev lo")
    router.run("ip route add 10.7.0.0/16 via 10.255.0.2 dev left onlink")
    router.comes_to("left", "10.7.0.1")


def test_a_multipath_route_is_followed_only_if_its_next_hops_agree(router):
    router.others["left"].run("ip address add 10.0.2.3/24 dev left")
    router.here.set("ipv4/nexthop_compat_mode", 0)
    router.run("ip nexthop add id 2 via 10.0.2.2 dev left", "ip nexthop add id 3 via 10.0.3.2 dev right")
    router.run("ip nexthop add id 9 group 2/3", "ip route add 10.9.0.0/16 nhid 9")
    router.run(f"ip route add 10.7.0.0/16 {BOTH_WAYS}")
    router.run("ip route add fd07::/64 nexthop via fd00:2::2 nexthop via fd00:3::2")
    router.run("ip route add 10.8.0.0/16 nexthop via 10.0.2.2 nexthop via 10.0.2.3")
    router.run("ip route replace default nexthop via 10.0.4.2 nexthop via 10.0.5.2")
    for to, hop in ("10.8.0.1", "left"), ("9.9.9.9", SECOND_UPLINK), ("10.7.0.1", DeadEnd.MULTIPATH):
        router.comes_to(hop, to, "prev")
    router.comes_to(DeadEnd.MULTIPATH, "10.9.0.1")
    assert router.hop("fd07::1", "prev", source="fd00:1::2") is DeadEnd.MULTIPATH
    router.run("ip link set right down")
    router.comes_to("left", "10.7.0.1", "prev")


def test_a_multipath_route_gives_a_stream_with_one_source_the_hop_that_its_packets_take(router):
    router.run(f"ip route add 10.7.0.0/16 {BOTH_WAYS}")
    router.others["prev"].run("ip route add default via 10.0.1.1")
    with contextlib.ExitStack() as stack:
        sockets = {}
        for name in "prev", "left", "right":
            with router.others[name].entered():
                sockets[name] = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            sockets[name].settimeout(2)
            sockets[name].bind(("", 5004))
        for name in "left", "right":
            router.others[name].run("ip route add local 10.7.0.0/16 dev lo", f"ip route add default dev {name}")
        hops = {f"10.7.0.{n}": router.hop(f"10.7.0.{n}", "prev", source="10.0.1.2") for n in range(1, 33)}
        assert set(hops.values()) == {"left", "right"}
        for to, hop in hops.items():
            sockets["prev"].sendto(to.encode(), (to, 5004))
            assert sockets[hop].recv(64).decode() == to


def test_a_bgp_table_is_neither_held_in_memory_nor_taken_for_the_meshs(router):
    routes = (f"route add 20.{n >> 8}.{n & 255}.0/24 via 10.0.5.2" for n in range(60_000))
    router.here.feed("ip -batch -", ["route del default", "route add 44.1.7.0/24 via 10.0.2.2", *routes])
    tracemalloc.start()
    with router.here.entered():
        table = read_table({socket.if_nametoindex("left")}, {})
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert table.inner_prefixes == (ip_network("44.1.7.0/24"),)
    assert peak < 5e6


def test_a_route_into_a_point_to_point_tunnel_needs_no_gateway(namespace, station):  # noqa: F811
    ends, hosts, is_over = [], (namespace(), namespace()), threading.Event()
    for number, host in enumerate(hosts, 1):
        with host.entered():
            ends.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(ends[-1], TUN_SET_INTERFACE, struct.pack("16sH", b"tun0", TUN_WITHOUT_HEADERS))
        host.run("ip link set tun0 up", f"ip address add 10.0.0.{number}/30 dev tun0")

    def carry():
        while not is_over.is_set():
            for end in select.select(ends, [], [], 0.1)[0]:
                os.write(ends[end == ends[0]], os.read(end, 2048))

    with contextlib.ExitStack() as stack:
        for end in ends:
            stack.callback(os.close, end)
        (carrier := threading.Thread(target=carry)).start()
        stack.callback(carrier.join)
        stack.callback(is_over.set)
        hosts[0].run("ip route add 10.7.0.0/16 dev tun0")
        a, _ = (station(name, host, InterfaceSettings("tun0")) for name, host in zip("ab", hosts, strict=True))
        wait(lambda: a.call("next_hop", "10.7.0.1") == "b", "the neighbour")


def test_a_router_that_does_not_forward_ipv6_has_no_route_for_passing_streams(router):
    router.run("ip route add fd07::/16 via fd00:2::2")
    router.comes_to("left", "fd07::1", "prev")
    router.here.set("ipv6/conf/all/forwarding", 0)
    router.comes_to(DeadEnd.NO_ROUTE, "fd07::1", "prev")
    assert (router.hop("fd07::1"), router.hop("fd00:1::1", "prev")) == ("left", "a")


def test_a_lan_with_no_carrier_is_no_route(router):
    router.comes_to("a", "10.0.4.2", "prev")
    router.others["lan"].run("ip link set lan down")
    router.comes_to(DeadEnd.NO_ROUTE, "10.0.4.2", "prev")
    assert router.hop("fd00:4::2", "prev") == DeadEnd.NO_ROUTE
    router.others["lan"].run("ip link set lan up")
    router.comes_to("a", "10.0.4.2", "prev")
