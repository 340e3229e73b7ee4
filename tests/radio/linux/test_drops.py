"""Real relays: a stream stalls while a firewall on its path drops all of its packets."""

import contextlib
import socket
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from airfare.client import Sender
from airfare.model.marks import ADAPTIVE_MARK, MARKS
from airfare.model.stream import State
from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.drops import Drops
from airfare.radio.linux.kernel import Kernel
from tests.radio.linux.roofs import PATIENCE_S, PORT, start, stream, udp_socket
from tests.radio.linux.test_enforcer import V4, V6, applied, bench, matched, session
from tests.radio.linux.traffic import until

__all__ = ["bench"]
pytestmark = pytest.mark.realtime


def wall(namespace, hook, rule, kind="filter"):
    namespace.feed("nft -f -", [f"table inet wall {{ chain c {{ type {kind} hook {hook}; {rule}; }}; }}"])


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
            await until(lambda: sender.grant.state is State.ACTIVE, "it to resume", PATIENCE_S)

    roofs.play("a", story)


@pytest.mark.parametrize("to", [V4, V6])
@pytest.mark.parametrize(
    ("hook", "rule", "kind", "is_dropped"),
    [
        ("output priority 0", "udp dport 5000 drop", "filter", True),
        ("output priority 0", "udp dport 5001 drop", "filter", False),
        ("output priority 0", "udp dport 5000 numgen inc mod 5 != 4 drop", "filter", False),
        ("output priority -100", "udp dport 5000 dnat to :5002", "nat", False),
        ("output priority raw", "udp dport 5000 drop", "filter", True),
        ("output priority raw", "udp dport 5000 numgen inc mod 5 != 4 drop", "filter", False),
        ("output priority raw", "udp dport 5000 udp dport set 5002", "filter", False),
        ("output priority raw", "udp dport 5000 udp sport set 80", "filter", False),
        ("output priority raw", "udp dport 5000 udp sport set 80 udp dport set 5002", "filter", False),
    ],
    ids=["all", "another's", "most", "translated", "all early", "most early", "rewritten", "source rewritten", "both"],
)
def test_a_stream_counts_as_dropped_only_if_none_of_its_own_packets_passes(bench, to, hook, rule, kind, is_dropped):
    async def story(enforcer):
        enforcer.resume([ours := session(4000, to=to)])
        await applied(enforcer)
        for traffic in [bench.traffic(to), bench.traffic(to, 5001)] * 10:
            with contextlib.suppress(PermissionError):
                traffic.send(0)
        await enforcer.drops.read(), await enforcer.drops.read()
        with contextlib.closing(Kernel()) as kernel:
            assert enforcer.drops.include(RouteQuery(to, None, ours.stream.packets), kernel) == is_dropped

    wall(bench.here, hook, rule, kind)
    bench.run(story)


def test_an_early_drop_of_one_viewers_packets_is_noticed_although_their_socket_serves_another(bench):
    async def story(enforcer):
        enforcer.resume(sessions := [session(4000, port=port) for port in (5000, 5001)])
        await applied(enforcer)
        with udp_socket(bench.here, V4) as out:
            out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, MARKS[0] << 2)
            for port in (5000, 5001) * 10:
                with contextlib.suppress(PermissionError):
                    out.sendto(bytes(1200), (V4, port))
        await enforcer.drops.read(), await enforcer.drops.read()
        with contextlib.closing(Kernel()) as kernel:
            queries = (RouteQuery(V4, None, each.stream.packets) for each in sessions)
            assert [enforcer.drops.include(each, kernel) for each in queries] == [True, False]

    wall(bench.here, "output priority raw", "udp dport 5000 drop")
    bench.run(story)


def test_nat_that_changes_a_streams_source_port_is_no_drop(bench):
    async def story(enforcer):
        enforcer.resume([ours := matched("quic", 4000, protocol="udp", source_port=8000)])
        await applied(enforcer)
        with udp_socket(bench.here, V4) as out:
            out.bind(("", 8000))
            out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, ADAPTIVE_MARK << 2)
            for _ in range(10):
                out.sendto(bytes(1200), (V4, 9))
        await enforcer.drops.read(), await enforcer.drops.read()
        with contextlib.closing(Kernel()) as kernel:
            assert not enforcer.drops.include(RouteQuery(V4, None, ours.stream.packets), kernel)

    wall(bench.here, "postrouting priority srcnat", "udp sport 8000 masquerade to :80", "nat")
    bench.run(story)


def test_a_stream_that_has_just_been_dropped_is_tried_again_within_seconds(bench, monkeypatch):
    async def story(enforcer):
        enforcer.resume([session(4000)])
        await applied(enforcer)
        drops, found = Drops(enforcer.drops._table), []  # The enforcer's own also forgets at news of rules.
        for traffic in [bench.traffic()] * 5:
            with contextlib.suppress(PermissionError):
                traffic.send(0)
        for now in 0, 0.5, 5, 7, 7.5:
            monkeypatch.setattr("airfare.radio.linux.drops.time", SimpleNamespace(monotonic=lambda now=now: now))
            await drops.read()
            found.append(bool(drops))
        assert found == [True] * 4 + [False]

    wall(bench.here, "output priority 0", "udp dport 5000 drop")
    bench.run(story)
