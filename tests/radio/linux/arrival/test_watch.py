"""Real relays: a stream stalls while its packets do not arrive, and only then."""

import asyncio
import contextlib
import time

import msgspec
import pytest
from msgspec.structs import replace

from airfare.client import Sender
from airfare.model.status import RadioStatus
from airfare.model.stream import DeadEnd, Match, Result, State, Stream
from airfare.radio.linux.plain.checks import check_plain_links
from tests.radio.linux.plain.chains import chain, download, household, start_relays, stays
from tests.radio.linux.roofs import LADDER, PATIENCE_S, PORT, start, stream, udp_socket, wall
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime


@pytest.mark.parametrize(
    ("relay", "hook"),
    [
        ("a", "prerouting"),
        ("a", "forward"),
        ("b", "prerouting"),
        ("b", "forward"),
        ("b", "postrouting"),
        ("c", "input"),
    ],
)
def test_a_stream_stalls_for_as_long_as_a_firewall_on_its_path_drops_its_packets(roofs, relay, hook):
    roofs.wire("a", "b"), roofs.wire("b", "c"), roofs.route("abc")
    camera, address = roofs.household("a", "10.64.1.0/24")
    roofs.start()
    traffic = roofs.traffic(camera, roofs["c"].namespace, roofs["c"].v4)

    async def story(client):
        async with Sender(client, "news") as sender:
            await start(sender, replace(stream("news", roofs["c"].v4), source=address))
            wall(roofs[relay].namespace, f"{hook} priority 0", f"udp dport {PORT} drop")

            def has_stalled_there():
                traffic.send(0)
                cause = sender.grant.cause
                return sender.grant.state is State.STALLED and cause and cause.dead_end and cause.relay == relay

            await until(has_stalled_there, "the stall", PATIENCE_S)
            roofs.namespace().feed("nft -f -", [roofs[relay].namespace.run("nft list ruleset")])
            roofs[relay].namespace.run("nft delete table inet wall")
            await until(lambda: sender.grant.kbps, "its next try", PATIENCE_S)

            def has_resumed():
                traffic.send(0)
                return sender.grant.state is State.ACTIVE

            await until(has_resumed, "it to resume", PATIENCE_S)

    roofs.play("a", story)


def has_a_dead_end(sender):
    """A busy machine can stall a stream too, but not for that cause."""
    return bool((cause := sender.grant.cause) and cause.dead_end)


class Row:
    """A camera at the first of three rooftops sends its base layer, while it may, to a viewer behind the last."""

    def __init__(self, roofs, relays="ABC", observer=None, *, may_count=False):
        self.roofs = roofs
        chain(roofs, relays)
        self.camera, self.source = household(roofs, "cba", 1)
        self.viewer, self.address = household(roofs, "abc", 7)
        if observer:
            roofs.observe(observer, may_count=may_count)
        start_relays(roofs, relays)
        self.traffic = roofs.traffic(self.camera, self.viewer, self.address)
        self.is_sending = True

    def play(self, story, other_start=None):
        async def whole_story(client):
            async with Sender(client, "news") as self.sender:
                layered = replace(stream("news", self.address, LADDER[:1]), source=self.source)
                await start(self.sender, other_start or layered)
                playing = asyncio.create_task(
                    self.traffic.play(LADDER, lambda: self.is_sending * self.sender.grant.kbps)
                )
                await self.arrives()
                await story()
                playing.cancel()

        self.roofs.play("a", whole_story)

    async def arrives(self):
        before = len(self.traffic.arrivals())
        await until(lambda: len(self.traffic.arrivals()) > before + 100, "packets to arrive")

    async def keep_replying(self, from_port=0, gap_s=1):
        with udp_socket(self.viewer, self.source) as out:
            out.bind(("", from_port))
            while True:
                with contextlib.suppress(OSError):
                    out.sendto(b"a receiver's report", (self.source, PORT + 1))
                await asyncio.sleep(gap_s)

    async def stalls_at(self, relay):
        def has_stalled():
            grant = self.sender.grant
            return grant.state is State.STALLED and grant.cause and grant.cause.dead_end and grant.cause.relay == relay

        began = time.monotonic()
        await until(has_stalled, "the stall")
        print(f"it stalled after {time.monotonic() - began:.1f} s")

    async def is_never_lost(self, seconds):
        await stays(lambda: not has_a_dead_end(self.sender), seconds)


@pytest.mark.parametrize(("relays", "observer"), [("ABC", "b"), ("AbC", None)], ids=["an observer", "a plain router"])
def test_a_stream_that_is_dropped_between_two_relays_that_count_stalls_at_the_second(roofs, relays, observer):
    async def story():
        wall(roofs["b"].namespace, "forward priority 0", f"udp dport {PORT} drop")
        await row.stalls_at("c")
        roofs["b"].namespace.run("nft delete table inet wall")
        await row.arrives()

    (row := Row(roofs, relays, observer)).play(story)


def test_a_tcp_stream_runs_on_while_it_arrives_and_stalls_when_a_gap_drops_its_large_packets(roofs):
    chain(roofs, "AbC")
    viewer, address = household(roofs, "abc", 7)
    start_relays(roofs, "AbC")

    async def story(client):
        async with Sender(client, "film") as sender:
            await start(sender, Stream("film", address, LADDER, 0, match=Match(protocol="tcp", destination_port=443)))
            running = download(roofs, viewer, address)
            await stays(lambda: not has_a_dead_end(sender), 4)
            wall(roofs["b"].namespace, "forward priority 0", "tcp dport 443 meta length > 1000 drop")
            began = time.monotonic()
            await until(lambda: has_a_dead_end(sender), "the stall", PATIENCE_S)
            print(f"it stalled after {time.monotonic() - began:.1f} s")
            assert (sender.grant.state, sender.grant.cause.relay) == (State.STALLED, "c")
            roofs["b"].namespace.run("nft delete table inet wall")
            before = running.received
            await until(lambda: running.received > before and sender.grant.kbps, "it to resume", PATIENCE_S)

    roofs.play("a", story)


def test_a_stream_that_is_dropped_early_after_a_home_that_only_observes_stalls(roofs):
    async def story():
        wall(roofs["b"].namespace, "prerouting priority raw", f"udp dport {PORT} drop")
        await row.stalls_at("b")

    (row := Row(roofs, observer="a", may_count=True)).play(story)


@pytest.mark.parametrize(("relays", "observer"), [("ABC", "a"), ("ABC", "c"), ("ABc", "b")])
def test_a_start_is_refused_if_its_first_or_last_relay_has_no_right_to_count(roofs, relays, observer):
    async def story(client):
        deadline = time.monotonic() + PATIENCE_S
        while (reply := await client.start(stream("news", row.address))).cause.dead_end is not DeadEnd.UNSHAPED:
            assert reply.result is Result.REFUSED and time.monotonic() < deadline
            await asyncio.sleep(0.2)
        assert (reply.result, reply.cause.relay) == (Result.REFUSED, observer)
        assert "CAP_NET_ADMIN" in (roofs[observer].folder / "relay.log").read_text()
        status = msgspec.convert(roofs.status(observer)["radio"], RadioStatus)
        assert any("CAP_NET_ADMIN" in str(each) for each in check_plain_links(status, 0))

    row = Row(roofs, relays, observer)
    roofs.play("a", story)


@pytest.mark.parametrize("match", [None, Match(destination="10.64.7.0/24")], ids=["nothing", "a prefix"])
@pytest.mark.parametrize(("relays", "dropper", "finder"), [("ABC", "a", "a"), ("AbC", "b", "c"), ("ABC", "c", "c")])
def test_a_stream_that_names_no_port_is_stalled_with_its_rate_while_a_firewall_drops_it(
    roofs, relays, dropper, finder, match
):
    async def story():
        await row.is_never_lost(3)
        wall(roofs[dropper].namespace, "forward priority 0", f"udp dport {PORT} drop")
        await row.stalls_at(finder)
        await stays(lambda: row.sender.grant.state is State.STALLED and row.sender.grant.kbps, 3)
        roofs[dropper].namespace.run("nft delete table inet wall")
        await until(lambda: row.sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)

    row = Row(roofs, relays)
    row.play(story, Stream("news", row.address, LADDER[:1], 0, match=match))


def test_a_stream_that_the_reverse_path_filter_drops_stalls(roofs):
    async def story():
        roofs["b"].namespace.set("ipv4/conf/all/rp_filter", 2)
        roofs["b"].namespace.run("ip route del 10.64.1.0/24")
        await row.stalls_at("b")
        roofs.route("ba", "10.64.1.0/24")
        await row.arrives()

    (row := Row(roofs)).play(story)


def test_a_stream_stalls_while_its_next_hops_arp_entry_has_a_former_mac_address(roofs):
    """The entry is permanent, or an ARP request from b would correct it, and the packets would arrive again."""

    async def story():
        entry = f"{roofs['b'].v4} dev to-b"
        roofs["a"].namespace.run(f"ip neigh replace {entry} lladdr 02:00:00:00:00:99 nud permanent")
        await row.stalls_at("b")
        roofs["a"].namespace.run(f"ip neigh del {entry}")
        await row.arrives()

    (row := Row(roofs)).play(story)


def test_a_stream_stalls_while_its_viewer_is_gone_from_a_lan_that_keeps_its_carrier(roofs):
    async def story():
        row.viewer.run("tc qdisc replace dev eth0 root pfifo limit 0")
        await row.stalls_at("c")
        await stays(lambda: row.sender.grant.state is State.STALLED, 10)
        row.viewer.run("tc qdisc delete dev eth0 root")
        await row.arrives()

    (row := Row(roofs)).play(story)


def test_a_stream_stays_stalled_when_the_kernel_forgets_its_absent_viewer_and_resumes_when_that_is_back(roofs):
    """Linux deletes failed entries every few seconds once its neighbour table has 128."""

    async def story():
        row.viewer.run("tc qdisc replace dev eth0 root pfifo limit 0")
        await row.stalls_at("c")
        for _ in range(2):
            roofs["c"].namespace.run(f"ip neighbour flush nud all to {row.address}")
            await stays(lambda: row.sender.grant.state is State.STALLED, 2)
        row.viewer.run("tc qdisc delete dev eth0 root")
        await row.arrives()

    (row := Row(roofs)).play(story)


def test_a_viewer_that_drops_all_but_its_stream_is_served_and_so_is_one_that_sleeps_while_nothing_is_sent(roofs):
    async def story():
        wall(row.viewer, "input priority 0", f"udp dport {PORT} accept; drop")
        await row.is_never_lost(8)
        row.is_sending = False
        await asyncio.sleep(3)
        row.viewer.run("tc qdisc replace dev eth0 root pfifo limit 0")
        await row.is_never_lost(12)

    (row := Row(roofs)).play(story)


def test_a_stream_runs_on_across_a_hop_that_loses_half_of_its_packets_while_it_starts_and_stops(roofs):
    async def story():
        wall(roofs["b"].namespace, "prerouting priority -500", f"udp dport {PORT} numgen random mod 2 0 drop")
        for seconds in 1, 2, 1, 1, 3, 1, 2, 2:
            row.is_sending = not row.is_sending
            await row.is_never_lost(seconds)

    (row := Row(roofs)).play(story)


def test_a_stream_whose_viewer_replies_stalls_while_a_router_deep_in_its_tail_drops_everything_in_silence(roofs):
    async def story():
        replying = asyncio.create_task(row.keep_replying())
        await row.is_never_lost(6)
        wall(roofs["c"].namespace, "prerouting priority 0", "drop")
        await row.stalls_at("a")
        await stays(lambda: row.sender.grant.state is State.STALLED, 10)
        roofs["c"].namespace.run("nft delete table inet wall")
        await row.arrives()
        replying.cancel()

    (row := Row(roofs, "Abc")).play(story)


@pytest.mark.parametrize("replies", [True, False], ids=["its viewer replies", "its viewer sends nothing"])
def test_a_stream_runs_on_when_a_router_deep_in_its_tail_begins_to_drop_only_pings(roofs, replies):
    async def story():
        replying = asyncio.create_task(row.keep_replying() if replies else asyncio.sleep(0))
        await row.is_never_lost(4)
        wall(roofs["c"].namespace, "prerouting priority 0", "icmp type echo-request drop")
        await row.is_never_lost(16)
        replying.cancel()

    (row := Row(roofs, "Abc")).play(story)


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_stream_runs_on_while_its_viewers_router_rejects_pings_as_if_it_had_no_such_host(roofs, has_answered):
    def reject():
        wall(roofs["c"].namespace, "forward priority 0", "icmp type echo-request reject with icmp host-unreachable")

    async def story():
        await row.is_never_lost(4)
        if has_answered:
            reject()
        await row.is_never_lost(12)
        await row.arrives()

    row = Row(roofs, "Abc")
    if not has_answered:
        reject()
    row.play(story)


@pytest.mark.parametrize("ignores_pings", [0, 1])
def test_a_stream_stalls_while_the_last_router_of_its_tail_cannot_find_its_viewer(roofs, ignores_pings):
    async def story():
        await row.is_never_lost(5)
        row.viewer.run("tc qdisc replace dev eth0 root pfifo limit 0")
        roofs["c"].namespace.run("ip neigh flush dev lan7")  # as it does by itself within a minute
        await row.stalls_at("a")
        await stays(lambda: row.sender.grant.state is State.STALLED, 10)
        row.viewer.run("tc qdisc delete dev eth0 root")
        await row.arrives()

    row = Row(roofs, "Abc")
    row.viewer.set("ipv4/icmp_echo_ignore_all", ignores_pings)
    row.play(story)


@pytest.mark.parametrize("code", ["host-unreachable", "net-unreachable"])
def test_a_stream_runs_on_when_a_firewall_begins_to_reject_pings_to_its_viewer_and_to_the_viewers_router(roofs, code):
    async def story():
        await row.is_never_lost(4)
        wall(roofs["b"].namespace, "forward priority 0", f"icmp type echo-request reject with icmp {code}")
        await row.is_never_lost(14)
        await row.arrives()

    (row := Row(roofs, "Abc")).play(story)


def test_a_stream_stalls_while_a_router_in_its_tail_has_a_route_of_the_type_unreachable(roofs):
    """That gives the same error as the firewall above."""

    async def story():
        await row.is_never_lost(4)
        roofs["b"].namespace.run("ip route add unreachable 10.64.7.0/25")
        await row.stalls_at("a")
        roofs["b"].namespace.run("ip route flush type unreachable")
        await row.arrives()

    (row := Row(roofs, "Abc")).play(story)


def test_a_stream_that_a_last_relay_drops_while_it_only_observes_is_active_at_no_try_until_it_arrives(roofs):
    async def story():
        wall(roofs["c"].namespace, "forward priority 0", f"udp dport {PORT} drop")
        await row.stalls_at("c")
        grants = []
        await stays(lambda: grants.append(row.sender.grant) or grants[-1].state is State.STALLED, 8)
        assert {each.kbps for each in grants} == {0, LADDER[0][0]}
        roofs["c"].namespace.run("nft delete table inet wall")
        await until(lambda: row.sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)
        await row.arrives()

    (row := Row(roofs, observer="c", may_count=True)).play(story)


def test_a_stream_whose_viewer_sends_reports_and_answers_no_ping_stalls_while_its_tail_drops_it_in_silence(roofs):
    async def story():
        replying = asyncio.create_task(row.keep_replying(PORT + 1))
        await row.is_never_lost(6)
        wall(roofs["c"].namespace, "prerouting priority 0", "drop")
        await row.stalls_at("a")
        await stays(lambda: row.sender.grant.state is State.STALLED, 4)
        roofs["c"].namespace.run("nft delete table inet wall")
        await until(lambda: row.sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)
        replying.cancel()

    row = Row(roofs, "Abc")
    for mute in row.viewer, roofs["c"].namespace:
        mute.set("ipv4/icmp_echo_ignore_all", 1)
    row.play(story)


def test_tcp_streams_to_viewers_that_answer_no_ping_stall_together_and_resume_when_their_own_routes_return(roofs):
    chain(roofs, "Abc")
    viewers = [household(roofs, "abc", number) for number in range(1, 9)]
    for mute in roofs["c"].namespace, *(viewer for viewer, _ in viewers):
        mute.set("ipv4/icmp_echo_ignore_all", 1)
    start_relays(roofs, "Abc")

    async def story(client):
        async with contextlib.AsyncExitStack() as stack:
            senders, match = [], Match(protocol="tcp", destination_port=443)
            for viewer, address in viewers:
                senders.append(await stack.enter_async_context(Sender(client, address)))
                await start(senders[-1], Stream(address, address, LADDER[:1], 0, match=match))
                download(roofs, viewer, address)
            await stays(lambda: not any(map(has_a_dead_end, senders)), 4)
            roofs["b"].namespace.run("ip route flush root 10.64.0.0/16")
            began = time.monotonic()
            await until(lambda: all(map(has_a_dead_end, senders)), "all to stall", 25)
            print(f"all stalled after {time.monotonic() - began:.1f} s")
            await until(lambda: any(not each.grant.kbps for each in senders), "a router's error", PATIENCE_S)
            mended = next(each for each in senders if not each.grant.kbps)
            roofs.route("bc", mended.grant.stream)
            began = time.monotonic()
            await until(lambda: mended.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)
            print(f"one resumed after {time.monotonic() - began:.1f} s")
            assert all(has_a_dead_end(each) for each in senders if each is not mended)

    roofs.play("a", story)
