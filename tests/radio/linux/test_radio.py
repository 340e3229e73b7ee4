"""Radios in namespaces of their own, each on its own thread."""

import asyncio
import contextlib
import os
import threading
import time
from ipaddress import ip_address

import pytest
import uvloop

from airfare.model.stream import MAX_CHANNEL, DeadEnd
from airfare.protocol.ports import Link, LinkUse, RouteQuery, Send
from airfare.radio import discovery
from airfare.radio.linux import radio as radio_module
from airfare.radio.linux.netlink import Netlink
from airfare.radio.linux.radio import LinuxRadio
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from tests.radio.linux.traffic import Traffic, until

pytestmark = pytest.mark.realtime

KEY = b"k" * 16
GET_LINK = 18
HOUSEHOLDS = {
    "10.64.7.0/24": "10.64.7.2",
    "44.1.7.0/24": "44.1.7.2",
    "fd64::/56": "fd64::2",
    "2a02:4::/56": "2a02:4::2",
}


class Station:
    def __init__(self, name, namespace, *interfaces, key=KEY):
        self.surveys, self.datagrams, self.busy = [], [], {}
        self._radio = LinuxRadio(name, LinuxSettings(interfaces), [key])
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        with namespace.entered():
            self._thread.start()
        self._opening = asyncio.run_coroutine_threadsafe(self._radio.open(self), self._loop)

    def previewed(self, survey):
        return False

    def surveyed(self, survey):
        self.surveys.append(survey)

    def received(self, datagrams):
        self.datagrams += datagrams

    def uses(self):
        return self.busy

    @property
    def survey(self):
        self._opening.result()
        return self.surveys[-1]

    def call(self, method, argument):
        async def call():
            return getattr(self._radio, method)(RouteQuery(argument) if isinstance(argument, str) else argument)

        self._opening.result()
        return asyncio.run_coroutine_threadsafe(call(), self._loop).result()

    def close(self):
        if not self._loop.is_closed():
            self._opening.result()
            asyncio.run_coroutine_threadsafe(self._radio.close(), self._loop).result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()


@pytest.fixture
def station(namespace, monkeypatch):
    monkeypatch.setattr(radio_module, "SETTLE_S", 1.2)
    monkeypatch.setattr(discovery, "BEACON_S", 0.2)
    monkeypatch.setattr(discovery, "HEARING_S", 1.5)
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(contextlib.closing(Station(*arguments, **options)))


def wait(condition, what):
    asyncio.run(until(condition, what, 10))


def test_relays_on_one_channel_meet_before_their_first_survey_and_an_outsider_is_not_heard(namespace, station):
    air, hosts = namespace(), {name: namespace() for name in "abcx"}
    air.run("ip link add air type bridge", "ip link set air up")
    for name, host in hosts.items():
        host.join("wlan0", air, f"to-{name}")
        air.run(f"ip link set to-{name} master air")
    wlan = InterfaceSettings("wlan0", channel=36, mbps=20, learn=False)
    a, b, c = (station(name, hosts[name], wlan) for name in "abc")
    station("x", hosts["x"], wlan, key=b"another mesh key")
    assert a.survey.links == {"b": Link(36, 20_000), "c": Link(36, 20_000)}
    assert a.surveys[0].hears == {("b", 36), ("c", 36)}

    assert b.survey.links.keys() == {"a", "c"} and c.survey.links.keys() == {"a", "b"}
    a.call("send", Send(b"1" * 1400, ("b",)))
    a.call("send", Send(b"2", ("b", "c")))
    wait(lambda: len(b.datagrams) == 2 and c.datagrams, "the datagrams")
    assert (sorted(b.datagrams), c.datagrams) == ([b"1" * 1400, b"2"], [b"2"])


def test_a_lost_neighbour_stays_linked_at_zero_and_heals_on_an_interface_made_anew(namespace, station):
    here, there = namespace(), namespace()
    here.join("eth0", there, "eth0")
    a, b = station("a", here, InterfaceSettings("eth0", mbps=100)), station("b", there, InterfaceSettings("eth0"))
    channel = a.survey.links["b"].channel
    assert b.survey.links == {"a": Link(channel, 5000)}  # unknown is not down

    here.run("ip link del eth0")
    wait(lambda: not a.survey.hears, "silence")
    assert a.survey.links == {"b": Link(channel, 0)}
    here.join("eth0", there, "eth0")
    wait(lambda: a.survey.hears, "its return")
    assert (a.survey.links, a.survey.healed) == ({"b": Link(channel, 100_000)}, {"b"})


def test_next_hops_follow_the_kernels_table(namespace, station):
    here, left, right, outside = (namespace() for _ in range(4))
    for interface, other, net in ("left", left, 1), ("right", right, 2), ("lan", outside, 3), ("wan", outside, 4):
        here.join(interface, other, interface)
        here.run(f"ip address add 10.0.{net}.1/24 dev {interface}")
        other.run(f"ip address add 10.0.{net}.2/24 dev {interface}", f"ip address add fe80::{net}/64 dev {interface}")
    here.run(
        "ip route add 10.1.0.0/16 via 10.0.1.2",
        "ip route add 10.2.0.0/16 via inet6 fe80::2 dev right",
        "ip route add 10.3.0.0/16 via 10.0.3.2",
        "ip route add 10.4.0.0/16 via 10.0.1.99",
        "ip route add unreachable 10.5.0.0/16",
        "ip route add fd01::/64 via fe80::1 dev left",
        "ip route add default via 10.0.4.2",
    )
    a = station("a", here, InterfaceSettings("left"), InterfaceSettings("right"))
    station("l", left, InterfaceSettings("left"))
    station("r", right, InterfaceSettings("right"))
    expected = {
        "10.1.0.7": "l",
        "10.2.0.7": "r",  # IPv4 through an IPv6 next hop
        "fd01::7": "l",
        "10.0.2.2": "r",  # the neighbour itself
        "10.0.1.1": "a",
        "::1": "a",
        "10.0.3.50": "a",  # a household
        "10.3.0.7": "a",  # behind a household's router
        "9.9.9.9": "a",  # the internet, from a gateway
        "10.4.0.7": DeadEnd.NO_RELAY,  # through a router that is no relay
        "10.5.0.7": DeadEnd.NO_ROUTE,
        "10.6.0.7": DeadEnd.NO_ROUTE,  # not for the internet
        "fd09::7": DeadEnd.NO_ROUTE,
        "rooftop": DeadEnd.NO_ROUTE,
    }
    unasked = a.survey.routing
    assert {to: a.call("next_hop", to) for to in expected} == expected
    wait(lambda: a.survey.routing != unasked, "its first review of the destinations, which counts as a change")

    routing = a.survey.routing
    here.run("ip route replace 10.1.0.0/16 via 10.0.2.2")
    wait(lambda: a.survey.routing != routing, "the new route")
    assert a.call("next_hop", "10.1.0.7") == "r"


def test_of_two_links_to_one_neighbour_the_one_in_use_gives_the_capacity_and_the_channel(namespace, station):
    here, there = namespace(), namespace()
    for net, interface in enumerate(("fast", "slow")):
        here.join(interface, there, interface)
        there.run(f"ip address add fe80::1{net}/64 dev {interface}")
    here.run("ip route add fd01::/64 via fe80::10 dev fast")
    interfaces = InterfaceSettings("fast", mbps=900), InterfaceSettings("slow", channel=44, mbps=30, learn=False)
    a = station("a", here, *interfaces)
    station("b", there, *interfaces)
    assert a.survey.links == {"b": Link(44, 30_000)}
    wait(lambda: a.call("next_hop", "fd01::1") == "b", "the stream's link")
    assert a.survey.links == {"b": Link(a.survey.links["b"].channel, 900_000)}
    assert a.survey.links["b"].channel > MAX_CHANNEL
    here.run("ip route replace fd01::/64 via fe80::11 dev slow")
    wait(lambda: a.survey.links == {"b": Link(44, 30_000)}, "the slow link")


def test_behind_a_bridged_radio_a_queue_that_only_probes_can_see_lowers_the_capacity(namespace, station):
    air, here, there = namespace(), namespace(), namespace()
    air.run("ip link add air type bridge", "ip link set air up")
    for number, host in enumerate((here, there), 1):
        host.join("eth0", air, f"at-{number}")
        host.run(f"ip address add 10.0.0.{number}/24 dev eth0")
        air.run(f"ip link set at-{number} master air")
    air.run("tc qdisc add dev at-2 root tbf rate 1mbit burst 5000 latency 500ms")
    claim = InterfaceSettings("eth0", channel=149, mbps=10)
    a, _ = station("a", here, claim), station("b", there, claim)
    wait(lambda: "b" in a.survey.links, "the neighbour")
    assert a.survey.links["b"].guess_kbps == 10_000
    a.busy = {"b": LinkUse(reserved_kbps=2000, base_kbps=100, load=0.3, base_load=0.02)}

    async def overload():
        with contextlib.closing(Traffic(here, there, "10.0.0.2", 5000)) as traffic:
            playing = asyncio.create_task(traffic.play([(2000, 50)], lambda: 2000))
            await until(lambda: 0 < a.survey.links["b"].kbps < 5000, "the capacity to fall")
            playing.cancel()

    asyncio.run(overload())


def test_a_link_that_one_download_fills_with_borrowed_airtime_climbs_and_a_quiet_one_does_not(namespace, station):
    here, there = namespace(), namespace()
    here.join("eth0", there, "eth0")
    for number, host in enumerate((here, there), 1):
        host.run(f"ip address add 10.0.0.{number}/24 dev eth0")
    claim = InterfaceSettings("eth0", channel=149, mbps=4)
    a, _ = station("a", here, claim), station("b", there, claim)
    wait(lambda: "b" in a.survey.links, "the neighbour")
    a.busy = {"b": LinkUse(reserved_kbps=296, base_kbps=1, load=0.1, base_load=0, lent=True)}
    time.sleep(3)
    assert a.survey.links["b"].kbps == 2960

    async def download():
        with contextlib.closing(Traffic(here, there, "10.0.0.2", 5000)) as traffic:
            playing = asyncio.create_task(traffic.play([(2800, 50)], lambda: 2800))
            await until(lambda: a.survey.links["b"].kbps >= 3800, "the capacity to rise", 30)
            playing.cancel()

    asyncio.run(download())


def test_a_radio_at_rest_looks_around_seldom_and_wakes_for_a_stream_or_a_neighbour(namespace, station, monkeypatch):
    monkeypatch.setattr(discovery, "BEACON_S", 1.0)
    monkeypatch.setattr(discovery, "HEARING_S", 40.0)
    monkeypatch.setattr(radio_module, "BUSY_S", 0.5)
    here, there = namespace(), namespace()
    here.join("eth0", there, "eth0")
    a, looks = station("a", here, InterfaceSettings("eth0", mbps=100)), []
    a.uses = lambda: looks.append(time.monotonic()) or {}

    def looks_in(seconds):
        looks.clear()
        time.sleep(seconds)
        return len({round(each, 1) for each in looks})

    wait(lambda: a.survey and looks_in(2) <= 6, "it to rest")
    b = station("b", there, InterfaceSettings("eth0"))
    assert b.survey.hears and a.survey.hears
    wait(lambda: looks_in(2) <= 6, "it to rest again")
    a.call("next_hop", "10.0.0.1")
    assert looks_in(2) > 10


def test_the_event_loop_never_waits_for_the_kernels_network_lock(namespace, station, monkeypatch):
    """RTM_GETLINK waits for that lock (RTNL). Holding the real one would stop the whole machine's networking tools."""
    here, there = namespace(), namespace()
    here.join("eth0", there, "eth0")
    a = station("a", here, InterfaceSettings("eth0", mbps=100))
    assert a.survey is not None
    ask, waiting, released = Netlink._ask, threading.Event(), threading.Event()

    def under_the_lock(self, kind, flags, question):
        if kind == GET_LINK:
            waiting.set()
            if not released.wait(10):
                timed_out.append(kind)
        return ask(self, kind, flags, question)

    timed_out = []
    monkeypatch.setattr(Netlink, "_ask", under_the_lock)
    assert waiting.wait(30)
    a.call("next_hop", "10.0.0.1")
    released.set()
    assert not timed_out


def test_a_route_through_an_interface_that_was_made_anew_still_leads_to_the_neighbour(namespace, station, monkeypatch):
    """As when a driver is reloaded, and its static routes come back with it."""
    monkeypatch.setattr("airfare.radio.discovery.BEACON_S", 1.0)
    monkeypatch.setattr("airfare.radio.discovery.HEARING_S", 40.0)
    here, there = namespace(), namespace()
    far = f"/proc/{os.getpid()}/fd/{there._fd}"

    def make():
        here.run(
            f"ip link add eth0 address 02:00:00:00:00:01 type veth peer eth0 address 02:00:00:00:00:02 netns {far}"
        )
        there.feed("ip -batch -", ["address add 10.0.0.2/24 dev eth0", "link set eth0 up"])
        lines = "address add 10.0.0.1/24 dev eth0", "link set eth0 up", "route add 10.1.0.0/16 via 10.0.0.2"
        here.feed("ip -batch -", lines)

    make()
    a, _ = station("a", here, InterfaceSettings("eth0", mbps=100)), station("b", there, InterfaceSettings("eth0"))
    wait(lambda: a.call("next_hop", "10.1.0.7") == "b", "the neighbour")
    hops = set()
    for _ in range(3):
        here.run("ip link del eth0")
        make()
        for _ in range(30):
            hops.add(a.call("next_hop", "10.1.0.7"))
            time.sleep(0.05)
        wait(lambda: a.call("next_hop", "10.1.0.7") == "b", "the neighbour")
    assert "a" not in hops, "it took the stream to have left the mesh here"


@pytest.mark.parametrize("briefly", [False, True])
def test_neighbours_are_heard_again_after_the_mtu_was_too_low_for_ipv6(namespace, station, briefly):
    """Under 1,280 bytes the kernel drops the interface's IPv6 state, and with it the multicast membership."""
    here, there = namespace(), namespace()
    here.join("eth0", there, "eth0")
    a, _ = station("a", here, InterfaceSettings("eth0", mbps=100)), station("b", there, InterfaceSettings("eth0"))
    wait(lambda: a.survey.hears, "the neighbour")
    here.feed("ip -batch -", ["link set eth0 mtu 1200", *["link set eth0 mtu 1500"] * briefly])
    time.sleep(discovery.HEARING_S + 0.5)
    here.run("ip link set eth0 mtu 1500")
    asyncio.run(until(lambda: a.survey.hears, "its return"))


@pytest.mark.parametrize(
    "uplink",
    [
        ["default dev wan", "::/0 dev wan"],
        ["default via 192.0.2.1 dev wan onlink", "::/0 via fe80::1 dev wan"],
        ["0.0.0.0/1 dev wan", "128.0.0.0/1 dev wan", "2000::/3 dev wan", "::/0 dev wan"],
    ],
    ids=["point to point", "ethernet", "vpn"],
)
def test_a_household_that_has_lost_its_route_is_not_taken_to_be_on_the_internet(namespace, station, uplink):
    here, there, outside = namespace(), namespace(), namespace()
    here.join("mesh0", there, "mesh0")
    for interface in "wan", "lan":
        here.join(interface, outside, interface)
    there.run("ip address add fe80::b/64 dev mesh0")
    households = {f"{prefix} via inet6 fe80::b dev mesh0": to for prefix, to in HOUSEHOLDS.items()}
    households |= {"44.2.0.0/24 dev lan": "44.2.0.2", "2a02:5::/64 dev lan": "2a02:5::2"}
    here.run(*(f"ip route add {route}" for route in (*uplink, *households, "8.8.8.8 dev wan")))
    a, _ = station("a", here, InterfaceSettings("mesh0")), station("b", there, InterfaceSettings("mesh0"))
    wait(lambda: a.call("next_hop", "10.64.7.2") == "b", "the neighbour")
    wait(lambda: ip_address("44.2.0.2") in a._radio._prefixes, "a reading of the whole table")
    here.run(*(f"ip route del {route}" for route in (*households, "8.8.8.8 dev wan")))
    wait(lambda: {a.call("next_hop", to) for to in households.values()} == {DeadEnd.NO_ROUTE}, "them to be unreachable")
    assert {a.call("next_hop", to) for to in ("8.8.8.8", "199.9.9.9", "2620:fe::9")} == {"a"}


@pytest.mark.parametrize("deaf", ["a", "ab"], ids=["one way", "both ways"])
def test_a_live_idle_neighbour_whose_multicasts_are_all_lost_is_not_called_silent(
    namespace, station, monkeypatch, deaf
):
    monkeypatch.setattr(discovery, "HEARING_S", 8)
    monkeypatch.setattr(discovery, "UNPROVEN_S", 0.8)
    monkeypatch.setattr("airfare.radio.neighbourhood.ALIVE_S", 3)
    hosts = {name: namespace() for name in "ab"}
    hosts["a"].join("eth0", hosts["b"], "eth0")
    a, b = (station(name, host, InterfaceSettings("eth0")) for name, host in hosts.items())
    wait(lambda: a.survey.beaconing and b.survey.beaconing, "them to meet")
    loss = "type filter hook input priority 0; ip6 daddr ff02::a1f drop;"
    for name in deaf:
        hosts[name].feed("nft -f -", [f"table inet air {{ chain lossy {{ {loss} }}; }}"])
    met = len(a.surveys) - 1
    time.sleep(5)
    assert all(survey.beaconing == {"b"} for survey in a.surveys[met:])
    b.close()
    wait(lambda: not a.survey.beaconing, "a dead neighbour to be silent")


@pytest.mark.parametrize(
    ("first", "second", "width_mhz", "counts_as"), [(1, 2, 20, 1), (1, 6, 20, 6), (1, 2, 5, 2), (36, 40, 40, 36)]
)
def test_a_relays_radios_that_overlap_count_as_one_channel_as_far_as_either_reaches(
    namespace, station, first, second, width_mhz, counts_as
):
    """`b` has both radios. The radio of `c` that hears it shares its channel with one that leads on to `d`."""

    def radio(name, channel):
        return InterfaceSettings(name, channel=channel, mbps=20, learn=False, width_mhz=width_mhz)

    def channels(relay):
        return {name: link.channel for name, link in relay.survey.links.items()}

    hosts = {name: namespace() for name in "abcd"}
    for link in "ab", "bc", "cd":
        hosts[link[0]].join(link, hosts[link[1]], link)
    station("a", hosts["a"], radio("ab", first))
    b = station("b", hosts["b"], radio("ab", first), radio("bc", second))
    c = station("c", hosts["c"], radio("bc", second), radio("cd", second))
    d = station("d", hosts["d"], radio("cd", second))
    expected = [{"a": first, "c": counts_as}, {"b": counts_as, "d": counts_as}, {"c": counts_as}]
    wait(lambda: list(map(channels, (b, c, d))) == expected and d.survey.channels == (counts_as,), "the channels")


def test_a_radio_at_rest_notices_a_changed_neighbour_and_a_dead_one_without_a_timed_survey(
    namespace, station, monkeypatch
):
    monkeypatch.setattr(radio_module, "SURVEY_S", 1000)
    monkeypatch.setattr(radio_module, "BUSY_S", 0)
    monkeypatch.setattr(discovery, "BEACON_S", 0.5)
    monkeypatch.setattr(discovery, "HEARING_S", 3)
    here, there = namespace(), namespace()
    here.join("eth0", there, "eth0")
    a, b = station("a", here, InterfaceSettings("eth0", mbps=9)), station("b", there, InterfaceSettings("eth0", mbps=9))
    wait(lambda: a.survey.hears, "them to meet")
    time.sleep(2)
    b.close()
    b = station("b", there, InterfaceSettings("eth0", channel=36))
    wait(lambda: a.survey.hears == {("b", 36)}, "its new channel")
    time.sleep(2)
    b.close()
    wait(lambda: not a.survey.hears, "its silence")
