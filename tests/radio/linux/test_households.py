"""Real relays: what a household cannot do to other people's streams."""

import asyncio
import contextlib
import re
import socket
import struct
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from airfare.client import Client
from airfare.model.marks import MARKS
from airfare.radio.frames import NETWORK_CONTROL
from tests.radio.linux.roofs import (
    PATIENCE_S,
    PORT,
    Marks,
    at_the_top,
    received_kbps,
    start,
    stream,
    udp_socket,
    wait,
)
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

BASE, UPPER = MARKS[:2]
PINGS = """
import socket, struct, sys, time
source, to, seconds = *sys.argv[1:3], float(sys.argv[3])  # 30 Mbps of echo requests, marked CS6, from `source`
out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
header = struct.pack("!BBHHHBBH4s4s", 0x45, 48 << 2, 0, 0, 0, 64, 1, 0, *map(socket.inet_aton, (source, to)))
packet = header + struct.pack("!BBHHH", 8, 0, 0xF7FF, 0, 0) + bytes(1400)
began, sent = time.monotonic(), 0
while (now := time.monotonic()) < began + seconds:
    while sent < (now - began) * 2600:
        out.sendto(packet, (to, 0))
        sent += 1
    time.sleep(0.002)
"""


def test_a_household_cannot_have_its_relay_send_packets_ahead_of_base_layers(roofs):
    """Linux copies a ping's mark into the reply, and marks its own errors as control traffic. Both go to any source."""
    roofs.wire("a", "b")
    roofs.route("ab")
    b, (host, _) = roofs["b"], roofs.household("a", "10.64.1.0/24")
    roofs.start()
    wait(lambda: roofs.status("a").get("shapes"), "its rules")
    with b.namespace.entered():
        sink = roofs.stack.enter_context(socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP))
    with host.entered():
        out = roofs.stack.enter_context(socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW))
    sink.settimeout(PATIENCE_S)
    ping, to_a_closed_port = struct.pack("!BBHHH", 8, 0, 0xF7FF, 0, 0), struct.pack("!HHHH", 9, 9, 8, 0)
    for protocol, payload in (socket.IPPROTO_ICMP, ping), (socket.IPPROTO_UDP, to_a_closed_port):
        addresses = map(socket.inet_aton, (b.v4, "10.64.1.1"))
        header = struct.pack("!BBHHHBBH4s4s", 0x45, NETWORK_CONTROL << 2, 0, 0, 0, 64, protocol, 0, *addresses)
        out.sendto(header + payload, ("10.64.1.1", 0))
        assert sink.recv(2048)[1] >> 2 == 0


@pytest.mark.parametrize("observers", ["a", "ad"])
@pytest.mark.parametrize("version", ["v4", "v6"])
def test_marks_from_a_relay_that_observes_count_only_for_the_streams_that_come_by_it(roofs, version, observers):
    """The relays a, which observes, and d, which may shape, share a channel with b. Beyond that is the viewer at c."""
    roofs.share("abd", "to-b", "channel = 36\nmbps = 100\nlearn = false")
    roofs.wire("b", "c")
    roofs.route("abc"), roofs.route("db", roofs["c"].v4)
    roofs["b"].namespace.set("ipv6/conf/all/forwarding", 1)
    for here, there in "ab", "db", "bc":
        roofs[there].namespace.run(f"ip address replace fe80::{there}/64 dev to-b")
        roofs[here].namespace.run(f"ip route add {roofs['c'].v6} via fe80::{there} dev to-{there}")
    for name in observers:
        roofs.observe(name)
    roofs.start()
    viewer = getattr(roofs["c"], version)

    def marks(stack, source, port):
        return Marks(stack, roofs[source].namespace, roofs["c"].namespace, viewer, port)

    async def from_the_shaper(client):
        async with at_the_top(client, "news", viewer):
            with contextlib.ExitStack() as stack:
                await marks(stack, "d", PORT).comes_to_keep(BASE)
            with contextlib.ExitStack() as stack:
                forger = marks(stack, "a", PORT)
                for mark in BASE, UPPER, NETWORK_CONTROL:
                    assert set(await forger.arriving(mark, 20)) == {0}

    async def from_the_observer(client):
        async with at_the_top(client, "film", viewer):
            with contextlib.ExitStack() as stack:
                film, forger = marks(stack, "a", PORT), marks(stack, "a", PORT + 1)
                await film.comes_to_keep(BASE)
                await film.comes_to_keep(UPPER)
                assert set(await forger.arriving(BASE, 20)) == {0}
                deadline = time.monotonic() + PATIENCE_S
                while 0 not in await film.arriving(BASE, 100):
                    assert time.monotonic() < deadline, "it has priority far beyond its grant"

    roofs.play("d", from_the_shaper)
    roofs.play("a", from_the_observer)


def test_a_flood_of_forged_pings_costs_a_viewer_no_base_packet(roofs):
    air, a, b = roofs.namespace(), roofs["a"], roofs["b"]
    air.run("ip link add air type bridge mcast_snooping 0", "ip link set air up")
    for here, there in (a, b), (b, a):
        here.namespace.join(f"to-{there.name}", air, f"at-{here.name}")
        here.add(f"to-{there.name}", "channel = 149\nmbps = 10\nlearn = false")
        air.run(f"ip link set at-{here.name} master air")
    air.run("tc qdisc add dev at-b root tbf rate 11mbit burst 20000 limit 300000")  # a bridged radio
    roofs.route("ab")
    host, _ = roofs.household("a", "10.64.1.0/24")
    roofs.start()
    time.sleep(2)  # for the rules

    async def story(client):
        async with at_the_top(client, "news", b.v4):
            news = roofs.traffic(a.namespace, b.namespace, b.v4)
            await received_kbps(news)
            host.spawn([sys.executable, "-c", PINGS, b.v4, "10.64.1.1", 6], roofs.folder / "flood.log")
            first = news.sent[0]
            await received_kbps(news, 3)
            await asyncio.sleep(1)
            assert not news.lost(0, range(first, news.sent[0]))

    roofs.play("a", story)


def test_a_flood_of_forged_marks_from_behind_a_relay_that_observes_costs_a_viewer_no_base_packet(roofs):
    roofs.wire("a", "b"), roofs.wire("d", "b"), roofs.wire("b", "c", "mbps = 10")
    roofs.route("abc"), roofs.route("dbc")
    viewer, (host, _) = roofs["c"], roofs.household("a", "10.64.1.0/24")
    roofs.observe("a")
    roofs.start()
    time.sleep(2)  # for the rules

    async def story(client):
        async with at_the_top(client, "news", viewer.v4):
            news = roofs.traffic(roofs["d"].namespace, viewer.namespace, viewer.v4)
            upload = roofs.traffic(host, viewer.namespace, viewer.v4, 6000)
            uploading = asyncio.create_task(upload.play([(30_000, 1)], lambda: 30_000))  # all marked as a base layer
            await received_kbps(news, 3)
            uploading.cancel()
            await asyncio.sleep(2)
            assert not news.lost(0, range(news.sent[0]))

    roofs.play("d", story)


def test_a_households_datagrams_to_the_relays_port_never_reach_the_relay(roofs):
    """A flood of them would take its processor, and crowd its neighbours' heartbeats out of its socket."""
    roofs.wire("a", "b")
    a, (host, _) = roofs["a"], roofs.household("a", "10.64.1.0/24")
    a.namespace.run("ip address add fe80::1/64 dev lan1")
    host.run("ip address add fd64::2/64 dev eth0", "ip route add fd99::/64 via fe80::1 dev eth0")
    roofs.start()
    with host.entered(), udp_socket(host, "::") as out:
        out.setblocking(True)
        for _ in range(50):
            out.sendto(b"\1 junk", ("fe80::1", 7401, 0, socket.if_nametoindex("eth0")))
            out.sendto(b"\1 junk", (a.v6, 7401))

    def dropped_by_the_kernel():
        with a.namespace.entered():
            sockets = Path("/proc/thread-self/net/udp6").read_text().splitlines()
        return sum(int(line.split()[-1]) for line in sockets if f":{7401:X} " in line)

    wait(lambda: dropped_by_the_kernel() >= 100, "the kernel to drop them")
    wait(lambda: re.search(r"stray_datagrams_total 1\d\d", roofs.get("a", "/metrics")), "them to be counted")


def test_a_household_cannot_pass_for_the_sender_of_a_layered_stream(roofs):
    roofs.wire("a", "b")
    roofs.route("ab")
    b, (host, _) = roofs["b"], roofs.household("a", "10.64.1.0/24")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", b.v4):
            forger = Marks(roofs.stack, host, b.namespace, b.v4, PORT)
            await until(lambda: str(PORT) in roofs["a"].namespace.run("nft list table inet airfare"), "its rule")
            assert await forger.arriving(BASE, 20) == [0] * 20

    roofs.play("a", story)


def forge(host, address):
    """From now on the host sends from another machine's address."""
    router = host.run("ip route show default").split()[2]
    host.run(f"ip address add {address}/32 dev lo", f"ip route replace default via {router} src {address}")


async def arriving(source, viewer):
    with contextlib.ExitStack() as stack:
        return set(await Marks(stack, source, viewer.namespace, viewer.v4, PORT).arriving(BASE, 10))


async def comes_to_be_the_sender(source, viewer):
    with contextlib.ExitStack() as stack:
        await Marks(stack, source, viewer.namespace, viewer.v4, PORT).comes_to_keep(BASE)


@pytest.mark.parametrize("asker", ["the camera", "the rooftop"])
def test_only_the_camera_can_send_its_stream_even_after_a_crash_and_if_its_address_is_forged(roofs, asker):
    roofs.wire("a", "b")
    roofs.route("ab")
    a, b = roofs["a"], roofs["b"]
    (camera, address), (forger, _) = (roofs.household("a", f"10.64.{number}.0/24") for number in (1, 2))
    forge(forger, address)
    (a.folder / "token").write_text(token := "t" * 32)
    (a.folder / "token").chmod(0o600)
    a.configure('[api]\nhost = "0.0.0.0"\ntoken_file = "token"')
    for rooftop in a, b:
        rooftop.start_relay()
    news = stream("news", b.v4) if asker == "the camera" else replace(stream("news", b.v4), source=address)

    async def story():
        async with Client("http://10.64.1.1:7400", token=token, patience_s=PATIENCE_S) as client:
            for _ in range(2):
                await start(client, news)
                await comes_to_be_the_sender(camera, b)
                assert await arriving(forger, b) == await arriving(a.namespace, b) == {0}
                roofs.crash("a")
                a.namespace.run("nft flush ruleset")
                a.start_relay()
        forge(camera, "10.64.1.3")  # as another machine on the camera's network
        await until(lambda: "10.64.1.2" in a.namespace.run("nft list ruleset"), "its rule", PATIENCE_S)
        assert await arriving(camera, b) == {0}

    with (camera if asker == "the camera" else a.namespace).entered():
        asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the forger's packets are the same as the sender's")
def test_a_household_behind_an_observing_relay_cannot_pass_for_the_sender_of_a_layered_stream(roofs):
    roofs.wire("a", "b"), roofs.wire("b", "c")
    roofs.route("abc")
    a, c, (forger, _) = roofs["a"], roofs["c"], roofs.household("a", "10.64.1.0/24")
    a.namespace.set("ipv4/conf/all/accept_local", 1)
    forge(forger, a.v4)
    roofs.observe("a")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", c.v4):
            await until(lambda: str(PORT) in roofs["b"].namespace.run("nft list ruleset"), "its allowance")
            await comes_to_be_the_sender(a.namespace, c)
            assert BASE not in await arriving(forger, c)

    roofs.play("a", story)


def rewrite_macs(rooftop, interface, mac="02:00:00:00:00:99"):
    """As a bridged radio does in station mode without WDS."""
    chain = f'type filter hook ingress device "{interface}" priority 0; ether saddr set {mac};'
    rooftop.namespace.feed("nft -f -", [f"table netdev radio {{ chain rewriting {{ {chain} }}; }}"])


@pytest.mark.parametrize("observes", [True, False])
def test_a_stream_keeps_its_marks_behind_a_radio_that_rewrites_mac_addresses(roofs, observes):
    roofs.wire("a", "b"), roofs.wire("b", "c")
    roofs.route("abc")
    rewrite_macs(roofs["b"], "to-a")
    if observes:
        roofs.observe("a")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["c"].v4):
            await until(lambda: "passing" in roofs["b"].namespace.run("nft list ruleset"), "its border")
            await comes_to_be_the_sender(roofs["a"].namespace, roofs["c"])
            forger = Marks(roofs.stack, roofs["a"].namespace, roofs["c"].namespace, roofs["c"].v4, PORT + 1)
            assert set(await forger.arriving(BASE, 10)) == {0}

    roofs.play("a", story)


def test_a_stream_has_its_marks_back_within_3_s_when_a_radio_that_rewrites_mac_addresses_is_replaced(roofs):
    roofs.wire("a", "b"), roofs.wire("b", "c")
    roofs.route("abc")
    rewrite_macs(roofs["b"], "to-a")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["c"].v4):
            await until(lambda: "00:00:99" in roofs["b"].namespace.run("nft list ruleset"), "the first radio")
            await asyncio.sleep(2)
            await comes_to_be_the_sender(roofs["a"].namespace, roofs["c"])
            rewrite_macs(roofs["b"], "to-a", "02:00:00:00:00:98")  # The later rule has the last word.
            async with asyncio.timeout(3):
                await comes_to_be_the_sender(roofs["a"].namespace, roofs["c"])

    roofs.play("a", story)


def test_a_relay_that_stops_is_no_longer_trusted_although_its_last_multicast_is_lost(roofs):
    def is_trusted():
        return "to-a" in roofs["b"].namespace.run("nft list set inet airfare_demotion trusted_macs")

    roofs.wire("a", "b")
    roofs.start()
    asyncio.run(until(is_trusted, "its marks to be trusted"))
    deaf = "table ip6 deaf { chain c { type filter hook input priority -200; ip6 daddr ff02::a1f drop; }; }"
    roofs["b"].namespace.feed("nft -f -", [deaf])
    roofs["a"].relay.terminate()
    asyncio.run(until(lambda: not is_trusted(), "that to end", 20))
