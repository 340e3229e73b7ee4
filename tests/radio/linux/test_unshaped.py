"""Where a relay cannot hold a stream's packets to their grant, the stream stalls or is refused, with that cause."""

import asyncio
import fcntl
import socket
import struct
from ipaddress import ip_address

import pytest

from airfare.model.stream import DeadEnd, Packets, Result, State
from airfare.protocol.ports import RouteQuery
from airfare.radio.linux import ebpf
from airfare.radio.linux import enforcer as enforcer_module
from airfare.radio.linux.datapath.bypass import Bypass, Reading
from airfare.radio.linux.shaping.unshaped import Unshaped
from tests.radio.linux.roofs import LADDER, PATIENCE_S, TOP, at_the_top, stream, wrap
from tests.radio.linux.test_enforcer import V4, applied, bench, comes_to_pass, session
from tests.radio.linux.traffic import until

__all__ = ["bench"]

SOL_PACKET, PACKET_QDISC_BYPASS, IPV4 = 263, 20, 0x0800
OWN_QUEUE = "tc qdisc add dev {} root handle {} tbf rate 100mbit burst 64k latency 50ms"
CLASHES = {
    "a mark and a class": ("1:", "output priority 0", "meta priority set 1:10 meta mark set 7"),
    "a late class": ("1:", "postrouting priority 0", "meta priority set 1:10"),
    "a late class with no queue": (None, "postrouting priority 0", "meta priority set 1:10"),
    "a late mark": (
        "1:",
        "postrouting priority mangle",
        "meta priority set 1:10 ; }; chain d { type filter hook postrouting priority 0; meta mark set 7",
    ),
    "a long handle": ("100:", "output priority 0", "meta priority set 100:10"),
}


def firewall(namespace, hook, rule):
    namespace.feed("nft -f -", [f"table ip own {{ chain c {{ type filter hook {hook}; {rule} ; }}; }}"])


async def stalls_as_unshaped(sender, relay):
    await until(lambda: sender.grant.state is State.STALLED, "the stall")
    await until(lambda: sender.grant.cause.dead_end is DeadEnd.UNSHAPED, "its cause")
    assert sender.grant.cause.relay == relay


async def offload(interface, *, in_hardware):
    """Sends 1 Mbps as an offload does: past every `inet` chain, and in hardware past every queue as well."""
    header = struct.pack("!BxH4xBB2x4s4s", 0x45, 1250, 64, socket.IPPROTO_UDP, bytes(4), bytes(4))
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as raw:
        raw.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, in_hardware)
        while True:
            raw.sendto(header.ljust(1250), (interface, IPV4, 0, 0, bytes([2] * 6)))
            await asyncio.sleep(0.01)


@pytest.mark.realtime
@pytest.mark.parametrize("relay", ["a", "b"])
def test_a_stream_stalls_while_a_relay_cannot_put_back_flushed_rules_and_then_resumes(
    roofs, tmp_path, monkeypatch, relay
):
    wrap("nft", f'[ -e {tmp_path}/slow ] && [ -n "$script" ] && flock {tmp_path}/slow true', tmp_path, monkeypatch)
    roofs.wire("a", "b")
    roofs.wire("b", "c")
    roofs.route("abc")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["c"].v4) as sender:
            with (tmp_path / "slow").open("w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                roofs[relay].namespace.feed("nft flush ruleset", [])
                await stalls_as_unshaped(sender, relay)
                refusal = await client.start(stream("sport", roofs["c"].v4))
                assert (refusal.result, refusal.cause.dead_end) == (Result.REFUSED, DeadEnd.UNSHAPED)
            await until(lambda: sender.grant.kbps == TOP, "it to resume", PATIENCE_S)

    roofs.play("a", story)


@pytest.mark.realtime
@pytest.mark.parametrize(("in_hardware", "has_own_queue"), [(False, False), (False, True), (True, False)])
def test_offloading_of_any_kind_shows_in_the_counters(bench, monkeypatch, caplog, in_hardware, has_own_queue):
    async def story(enforcer):
        enforcer.resume([session(TOP)])
        playing = asyncio.create_task(bench.traffic().play(LADDER, lambda: 500))
        await asyncio.sleep(1.5)
        playing.cancel()
        assert enforcer.unshaped == Unshaped()
        offloading = asyncio.create_task(offload("mesh0", in_hardware=in_hardware))
        await until(lambda: enforcer.unshaped.interfaces == {"mesh0"}, "it to notice")
        offloading.cancel()
        assert "turn flow offloading off" in caplog.text and not (enforcer.shapes or enforcer.clears_marks)

    if has_own_queue:
        bench.here.run(OWN_QUEUE.format("mesh0", "1:"))
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.3)
    bench.run(story)


def test_a_pause_a_flush_or_a_driver_that_counts_in_bursts_is_not_taken_for_offloading():
    bypass, readings = Bypass(), [(0, 0, 0), (10**7, 10**7, 0), (10**7, 10**7, 0), (10**7, 10**7, 10**7)]
    for n, totals in enumerate(readings):
        bypass.note(Reading(5 * n, *totals), rules_held_since=0)
    for n in range(4, 8):
        bypass.note(Reading(5 * n, *[n * 10**7] * 3), rules_held_since=5 * n - 1)
    assert bypass.until < 0


@pytest.mark.realtime
@pytest.mark.parametrize(("handle", "hook", "rule"), CLASHES.values(), ids=CLASHES)
def test_a_stream_whose_packets_would_lose_a_class_to_the_firewall_stalls(roofs, handle, hook, rule):
    roofs.wire("a", "b")
    roofs.route("ab")
    if handle:
        roofs["a"].namespace.run(OWN_QUEUE.format("to-b", handle))
    firewall(roofs["a"].namespace, hook, f"ip daddr {roofs['b'].v4} {rule}")
    roofs.start()

    async def story(client):
        traffic = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            playing = asyncio.create_task(traffic.play(LADDER, lambda: 500))
            await stalls_as_unshaped(sender, "a")
            playing.cancel()
        assert "since the firewall classes its packets" in (roofs["a"].folder / "relay.log").read_text()

    roofs.play("a", story)


@pytest.mark.realtime
@pytest.mark.parametrize(
    ("handle", "rule"),
    [
        ("1:", "meta priority set 1:10"),
        ("1:", "meta mark set 7"),
        ("1:", "udp dport 5001 meta priority set 1:10 meta mark set 7"),
        (None, "meta priority set 1:10 meta mark set 7"),
    ],
)
def test_a_firewall_that_costs_a_stream_no_class_stalls_nothing(bench, handle, rule):
    async def story(enforcer):
        enforcer.resume([session(1000)])
        await applied(enforcer)
        bench.traffic(port=5001).send(0)
        await comes_to_pass(bench.traffic(), 2)
        assert V4 not in bench.here.run("nft list set inet airfare clashing4")

    if handle:
        bench.here.run(OWN_QUEUE.format("mesh0", handle))
    firewall(bench.here, "output priority 0", rule)
    bench.run(story)


@pytest.mark.parametrize(
    ("to", "prefix", "is_covered"),
    [(V4, None, True), ("10.0.0.9", "10.0.0.0/24", True), ("10.0.0.9", None, False), ("fd00::2", None, False)],
)
def test_a_clash_stops_only_the_streams_that_take_packets_to_its_address(to, prefix, is_covered):
    unshaped = Unshaped(addresses=frozenset([ip_address(V4)]))
    assert unshaped.covers(RouteQuery(to, None, Packets(destination=prefix)), "mesh0") is is_covered


@pytest.mark.realtime
def test_a_relay_with_no_ebpf_shapes_streams_before_anothers_queue(bench, monkeypatch):
    def refuse(_):
        raise PermissionError

    async def story(enforcer):
        enforcer.resume([session(1000)])
        await comes_to_pass(bench.traffic(), 2)
        assert enforcer.shapes and bench.sent_bytes("af:1000", "af_mesh0")

    monkeypatch.setattr(ebpf, "load_classifier", refuse)
    bench.here.run(OWN_QUEUE.format("mesh0", "1:"))
    bench.run(story)


@pytest.mark.realtime
def test_an_interface_that_appears_is_shaped_without_waiting_for_a_check(bench, monkeypatch):
    async def story(enforcer):
        assert enforcer.unshaped.interfaces == {"mesh0"} and enforcer.clears_marks
        bench.here.join("mesh0", bench.there, "mesh0")
        await until(lambda: enforcer.shapes, "its queue")

    bench.here.run("ip link del mesh0")
    monkeypatch.setattr(enforcer_module, "CHECK_S", 600)
    bench.run(story)
