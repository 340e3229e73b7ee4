"""Real relays: a stream's own acknowledgements count for more than any router's word, and their end for a loss."""

import asyncio
import contextlib
import socket
import time

import pytest
from msgspec.structs import replace

from airfare.client import Sender
from airfare.model.stream import Match, State, Stream
from tests.radio.linux.arrival.test_watch import Row, has_a_dead_end
from tests.radio.linux.plain.chains import chain, household, start_relays, stays
from tests.radio.linux.roofs import LADDER, PATIENCE_S, PORT, start, stream, udp_socket, wall
from tests.radio.linux.traffic import Download, until

pytestmark = pytest.mark.realtime
SERVERS = Match(protocol="tcp", destination_port=PORT)


def reject_all_but_the_stream(router, code="host-unreachable"):
    wall(router.namespace, "forward priority 0", f"ip daddr 10.64.7.0/24 th dport != {PORT} reject with icmp {code}")


def server_beyond_a_router(roofs):
    """It reaches the home `a` through a router that is no part of the mesh."""
    router, address = roofs.household("a", "10.64.101.0/24")
    router.set("ipv4/ip_forward", 1)
    router.join("far", server := roofs.namespace(), "eth0")
    router.run("ip address add 10.64.102.1/24 dev far")
    server.run("ip address add 10.64.102.2/24 dev eth0", "ip route add default via 10.64.102.1")
    roofs["a"].namespace.run(f"ip route add 10.64.102.0/24 via {address}")
    roofs.route("cba", "10.64.102.0/24")
    return server


@contextlib.asynccontextmanager
async def film(roofs, client, server, viewer, address, match=SERVERS):
    async with Sender(client, "film") as sender:
        await start(sender, Stream("film", address, LADDER[:2], 0, match=match))
        roofs.stack.enter_context(contextlib.closing(Download(server, viewer, address, PORT, b"cubic")))
        await stays(lambda: not has_a_dead_end(sender), 4)
        yield sender


async def call(sender, source, viewer, address, every=5):
    """Sends 50 packets a second while it has a rate. The viewer answers one in so many, and sends nothing else."""
    with udp_socket(source, address) as out, udp_socket(viewer, address) as sink:
        sink.bind((address, PORT))
        count = 0
        while True:
            with contextlib.suppress(OSError):
                if sender.grant.kbps:
                    out.sendto(bytes(1200), (address, PORT))
                while True:
                    _, origin = sink.recvfrom(2048)
                    if (count := count + 1) % every == 0:
                        sink.sendto(b"an acknowledgement", origin)
            await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    ("code", "answers_pings"), [("host-unreachable", 1), ("net-unreachable", 1), ("net-unreachable", 0)]
)
def test_a_tcp_stream_runs_on_when_a_firewall_begins_to_reject_all_else_and_stalls_when_it_is_dropped_too(
    roofs, code, answers_pings
):
    chain(roofs, "Abc")
    viewer, address = household(roofs, "abc", 7)
    for each in viewer, roofs["c"].namespace:
        each.set("ipv4/icmp_echo_ignore_all", 1 - answers_pings)
    server = server_beyond_a_router(roofs)
    start_relays(roofs, "Abc")

    async def story(client):
        async with film(roofs, client, server, viewer, address) as sender:
            reject_all_but_the_stream(roofs["b"], code)
            await stays(lambda: not has_a_dead_end(sender), 14)
            wall(roofs["c"].namespace, "prerouting priority 0", "drop")
            await until(lambda: has_a_dead_end(sender), "the stall")

    roofs.play("a", story)


@pytest.mark.parametrize("relays", ["Abc", "ABcd"])
def test_acknowledged_udp_runs_on_when_a_firewall_begins_to_reject_all_else(roofs, relays):
    path = relays.lower()
    chain(roofs, relays)
    (camera, source), (viewer, address) = household(roofs, path[::-1], 1), household(roofs, path, 7)
    start_relays(roofs, relays)

    async def story(client):
        async with Sender(client, "news") as sender:
            await start(sender, replace(stream("news", address, LADDER[:1]), source=source))
            calling = asyncio.create_task(call(sender, camera, viewer, address))
            await stays(lambda: not has_a_dead_end(sender), 4)
            reject_all_but_the_stream(roofs[path[-2]])
            await stays(lambda: not has_a_dead_end(sender), 14)
            calling.cancel()

    roofs.play("a", story)


@pytest.mark.parametrize("route", ["add unreachable 10.64.7.0/25", "del 10.64.7.0/24"])
def test_a_call_whose_other_half_goes_on_is_stalled_while_only_the_route_to_its_viewer_is_missing(roofs, route):
    async def story():
        talking = asyncio.create_task(row.keep_replying(PORT + 1, gap_s=0.02))
        await row.is_never_lost(4)
        roofs["b"].namespace.run(f"ip route {route}")
        await row.stalls_at("a")
        await stays(lambda: row.sender.grant.state is State.STALLED, 12)
        roofs["b"].namespace.run("ip route flush type unreachable")
        roofs.route("bc", "10.64.7.0/24")
        await until(lambda: row.sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)
        talking.cancel()

    (row := Row(roofs, "Abc")).play(story)


@pytest.mark.parametrize("from_port", [0, PORT + 1])
def test_a_viewer_whose_reports_go_on_keeps_its_picture_when_a_firewall_begins_to_reject_all_else(roofs, from_port):
    async def story():
        replying = asyncio.create_task(row.keep_replying(from_port))
        await row.is_never_lost(4)
        reject_all_but_the_stream(roofs["b"])
        await stays(lambda: row.sender.grant.kbps or not has_a_dead_end(row.sender), 14)
        await row.arrives()
        replying.cancel()

    (row := Row(roofs, "Abc")).play(story)


def test_a_viewer_whose_reports_go_on_is_stalled_while_only_the_route_to_it_is_missing(roofs):
    """A relay sees the same as behind the firewall above. So reports cannot overrule a router."""

    async def story():
        replying = asyncio.create_task(row.keep_replying(PORT + 1))
        await row.is_never_lost(4)
        roofs["b"].namespace.run("ip route add unreachable 10.64.7.0/25")
        await row.stalls_at("a")
        await stays(lambda: row.sender.grant.state is State.STALLED, 12)
        roofs["b"].namespace.run("ip route flush type unreachable")
        await until(lambda: row.sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)
        replying.cancel()

    (row := Row(roofs, "Abc")).play(story)


@pytest.mark.parametrize(
    "match",
    [SERVERS, replace(SERVERS, source="10.64.102.2"), Match(destination="10.64.7.0/24"), None],
    ids=["a port", "a sender", "a prefix", "nothing"],
)
@pytest.mark.parametrize("way_back", ["by the home", "by another way"])
def test_tcp_from_beyond_a_router_stalls_while_its_tail_drops_it_in_silence(roofs, match, way_back):
    chain(roofs, "Abc")
    viewer, address = household(roofs, "abc", 7)
    server = server_beyond_a_router(roofs)
    for mute in viewer, roofs["c"].namespace:
        mute.set("ipv4/icmp_echo_ignore_all", 1)
    server.join("back", roofs["c"].namespace, "back")
    for interface in "all", "back":
        server.set(f"ipv4/conf/{interface}/rp_filter", 0)
    start_relays(roofs, "Abc")

    async def story(client):
        async with film(roofs, client, server, viewer, address, match) as sender:
            if way_back == "by another way":
                roofs["c"].namespace.run("ip route replace 10.64.102.0/24 dev back")
                await stays(lambda: not has_a_dead_end(sender), 10)
            wall(roofs["c"].namespace, "forward priority 0", f"ip daddr {address} drop")
            began = time.monotonic()
            await until(lambda: has_a_dead_end(sender), "the stall", PATIENCE_S)
            print(f"it stalled after {time.monotonic() - began:.1f} s")
            assert sender.grant.state is State.STALLED and sender.grant.kbps
            roofs["c"].namespace.run("nft delete table inet wall")
            await until(lambda: sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)

    roofs.play("a", story)


def test_a_stream_stalls_while_its_player_keeps_connecting_and_the_answers_are_dropped_in_silence(roofs):
    chain(roofs, "Abc")
    viewer, address = household(roofs, "abc", 7)
    with server_beyond_a_router(roofs).entered():
        listener = roofs.stack.enter_context(socket.create_server(("10.64.102.2", 8080)))
    for mute in viewer, roofs["c"].namespace:
        mute.set("ipv4/icmp_echo_ignore_all", 1)
    start_relays(roofs, "Abc")

    async def keep_connecting():
        while True:
            with viewer.entered():
                player = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            with player:
                player.connect_ex(listener.getsockname())
                await asyncio.sleep(2)

    async def story(client):
        async with Sender(client, "film") as sender:
            await start(sender, Stream("film", address, LADDER[:2], 0, match=Match("tcp", source_port=8080)))
            connecting = asyncio.create_task(keep_connecting())
            await stays(lambda: not has_a_dead_end(sender), 9)
            wall(roofs["c"].namespace, "forward priority 0", f"ip daddr {address} drop")
            await until(lambda: has_a_dead_end(sender), "the stall")
            await stays(lambda: sender.grant.state is State.STALLED, 6)
            roofs["c"].namespace.run("nft delete table inet wall")
            await until(lambda: sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)
            connecting.cancel()

    roofs.play("a", story)


@pytest.mark.parametrize("every", [5, 50], ids=["acknowledgements", "reports"])
@pytest.mark.parametrize("is_sent_by_the_home", [False, True])
def test_a_viewer_that_answers_only_its_stream_resumes_by_a_try_while_others_stay_cut_off(
    roofs, every, is_sent_by_the_home
):
    """The router goes on rejecting the relay's questions about it, so only the try can show the repair."""
    chain(roofs, "Abc")
    camera, source = (roofs["a"].namespace, "127.0.0.1") if is_sent_by_the_home else household(roofs, "cba", 100)
    viewers = [household(roofs, "abc", number) for number in range(1, 5)]
    for mute in roofs["c"].namespace, *(viewer for viewer, _ in viewers):
        mute.set("ipv4/icmp_echo_ignore_all", 1)
    roofs["b"].namespace.set("ipv4/icmp_ratemask", 0)  # so that all are soon cut off
    start_relays(roofs, "Abc")

    async def story(client):
        async with contextlib.AsyncExitStack() as stack:
            senders = []
            for viewer, address in viewers:
                senders.append(await stack.enter_async_context(Sender(client, address)))
                await start(senders[-1], replace(stream(address, address, LADDER[:1]), source=source))
                stack.callback(asyncio.create_task(call(senders[-1], camera, viewer, address, every)).cancel)
            await stays(lambda: not any(map(has_a_dead_end, senders)), 7)
            mended, *others = senders
            rule = "ip daddr 10.64.0.0-10.64.9.0 reject with icmp net-unreachable"
            wall(roofs["b"].namespace, "forward priority 0", rule)
            await until(lambda: all(map(has_a_dead_end, senders)), "all to stall", PATIENCE_S)
            await until(lambda: not mended.grant.kbps, "the end of its rate", PATIENCE_S)
            passing = f"ip daddr {mended.grant.stream} udp dport {PORT} accept"
            roofs["b"].namespace.run(f"nft insert rule inet wall c {passing}")
            began = time.monotonic()
            await until(lambda: mended.grant.state is State.ACTIVE, "it to resume")
            print(f"it resumed after {time.monotonic() - began:.1f} s")
            await stays(lambda: not has_a_dead_end(mended) and all(map(has_a_dead_end, others)), 10)

    roofs.play("a", story)
