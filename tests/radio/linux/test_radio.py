"""Radios in namespaces of their own, each on its own thread."""

import asyncio
import contextlib
import threading

import pytest
import uvloop

from airfare.protocol.ports import Link, LinkUse, Send
from airfare.radio import discovery
from airfare.radio.linux import radio as radio_module
from airfare.radio.linux.radio import LinuxRadio
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from tests.radio.linux.traffic import Traffic, until

pytestmark = pytest.mark.realtime

KEY = b"k" * 16


class Station:
    def __init__(self, name, namespace, *interfaces, key=KEY):
        self.surveys, self.datagrams, self.busy = [], [], {}
        self._radio = LinuxRadio(name, LinuxSettings(interfaces), [key])
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        with namespace.entered():
            self._thread.start()
        self._opening = asyncio.run_coroutine_threadsafe(self._radio.open(self), self._loop)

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
            return getattr(self._radio, method)(argument)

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
        "10.4.0.7": None,  # through a router that is no relay
        "10.5.0.7": None,
        "10.6.0.7": None,  # not for the internet
        "fd09::7": None,
        "rooftop": None,
    }
    assert {to: a.call("next_hop", to) for to in expected} == expected

    routing = a.survey.routing
    here.run("ip route replace 10.1.0.0/16 via 10.0.2.2")
    wait(lambda: a.survey.routing != routing, "the new route")
    assert a.call("next_hop", "10.1.0.7") == "r"


def test_of_two_links_to_one_neighbour_the_one_in_use_gives_the_capacity(namespace, station):
    here, there = namespace(), namespace()
    for net, interface in enumerate(("fast", "slow")):
        here.join(interface, there, interface)
        there.run(f"ip address add fe80::1{net}/64 dev {interface}")
    here.run("ip route add fd01::/64 via fe80::10 dev fast")
    interfaces = InterfaceSettings("fast", mbps=900), InterfaceSettings("slow", channel=44, mbps=30, learn=False)
    a = station("a", here, *interfaces)
    station("b", there, *interfaces)
    assert a.survey.links == {"b": Link(44, 30_000)}
    assert a.call("next_hop", "fd01::1") == "b"
    wait(lambda: a.survey.links == {"b": Link(44, 900_000)}, "the fast link")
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
