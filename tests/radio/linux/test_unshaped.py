"""Where a relay cannot hold a stream's packets to their grant, the stream stalls or is refused, with that cause."""

import asyncio
import fcntl
import socket
import struct
import time
from ipaddress import ip_address

import pytest

from airfare.client import Sender
from airfare.model.stream import DeadEnd, Match, Packets, Result, State, Stream
from airfare.protocol.ports import RouteQuery
from airfare.radio.linux import ebpf
from airfare.radio.linux import enforcer as enforcer_module
from airfare.radio.linux.datapath.bypass import Bypass, Reading
from airfare.radio.linux.shaping.unshaped import Unshaped
from tests.radio.linux.plain.chains import stays
from tests.radio.linux.roofs import LADDER, PATIENCE_S, PORT, TOP, at_the_top, start, stream, udp_socket, wall, wrap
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


async def offload(interface, to, *, in_hardware, is_new=True):
    """Sends 1 Mbps as an offload does: past every `inet` chain, and in hardware past every queue as well.

    The first packet of a new flow takes the ordinary way. An older one was offloaded before the relay started.
    """
    with socket.socket(type=socket.SOCK_DGRAM) as ordinary:
        ordinary.connect((to, 9))
        if is_new:
            ordinary.send(bytes(100))
        source, port = ordinary.getsockname()
    ends = socket.inet_aton(source), socket.inet_aton(to), port, 9
    header = struct.pack("!BxH4xBB2x4s4sHH", 0x45, 1250, 64, socket.IPPROTO_UDP, *ends)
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
        offloading = asyncio.create_task(offload("mesh0", V4, in_hardware=in_hardware))
        await until(lambda: enforcer.unshaped.suspected == {"mesh0"}, "it to notice")
        offloading.cancel()
        assert "turn flow offloading off" in caplog.text and not (enforcer.shapes or enforcer.clears_marks)

    if has_own_queue:
        bench.here.run(OWN_QUEUE.format("mesh0", "1:"))
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.3)
    bench.run(story)


@pytest.mark.realtime
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its packets look like those of a second network")
def test_a_flow_that_was_offloaded_before_the_relay_started_shows_in_the_counters(bench, monkeypatch):
    async def story(enforcer):
        enforcer.resume([session(TOP)])
        await applied(enforcer)
        offloading = asyncio.create_task(offload("mesh0", V4, in_hardware=False, is_new=False))
        await asyncio.sleep(5)
        offloading.cancel()
        assert enforcer.unshaped.suspected == {"mesh0"}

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


async def forward_unseen(injector, mac, to_mac, source, address):
    """Sends a stream's frames from a port that the home's kernel knows nothing of, as its switch chip would."""
    udp = struct.pack("!HHHH", 4000, PORT, 1208, 0) + bytes(1200)
    words = struct.pack("!BxH4xBB2x4s4s", 0x45, 1228, 64, 17, socket.inet_aton(source), socket.inet_aton(address))
    checksum = 0xFFFF - sum(struct.unpack("!10H", words)) % 0xFFFF
    frame = to_mac + mac + IPV4.to_bytes(2) + words[:10] + checksum.to_bytes(2) + words[12:] + udp
    with injector.entered():
        raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    with raw:
        while True:
            raw.sendto(frame, ("to-b", 0))
            await asyncio.sleep(0.02)


@pytest.mark.realtime
@pytest.mark.parametrize("is_from_the_home", [True, False], ids=["from its home", "from another router"])
def test_offloading_that_no_counter_of_the_home_shows_is_found_by_the_next_relay(roofs, is_from_the_home):
    def mac_of(name, device):
        return bytes.fromhex(roofs[name].namespace.run(f"ip -br link show {device}").split()[2].replace(":", ""))

    switch = roofs.namespace()
    for name, other in "ab", "ba":
        roofs[name].namespace.join(f"to-{other}", switch, f"to-{name}")
        roofs[name].add(f"to-{other}", "mbps = 100")
    switch.run("ip link add br0 up type bridge", "ip link set to-a master br0", "ip link set to-b master br0")
    roofs.route("ab")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            mac = mac_of("a", "to-b") if is_from_the_home else bytes([2] * 6)
            sending = asyncio.create_task(
                forward_unseen(switch, mac, mac_of("b", "to-a"), roofs["a"].v4, roofs["b"].v4)
            )
            began = time.monotonic()
            if is_from_the_home:
                await stalls_as_unshaped(sender, "a")
                print(f"it stalled after {time.monotonic() - began:.1f} s")
            else:
                await stays(lambda: not (sender.grant.cause and sender.grant.cause.dead_end), 8)
            sending.cancel()

    roofs.play("a", story)


@pytest.mark.realtime
@pytest.mark.parametrize("kind", ["in software", "in hardware", "a trickle that is forwarded"])
def test_a_running_stream_stalls_when_offloading_begins(roofs, kind):
    roofs.wire("a", "b")
    roofs.route("ab")
    host, _ = roofs.household("a", "10.64.1.0/24")
    roofs.start()

    async def trickle():
        """A tc filter that redirects packets takes them past every `inet` chain, as a fast path does."""
        redirect = "u32 match ip dport 9 0xffff action mirred egress redirect dev to-b"
        with udp_socket(host, roofs["b"].v4) as out:
            out.sendto(bytes(100), (roofs["b"].v4, 9))
            await asyncio.sleep(0.5)
            roofs["a"].namespace.run(
                "tc qdisc add dev lan1 ingress", f"tc filter add dev lan1 ingress protocol ip {redirect}"
            )
            while True:
                out.sendto(bytes(400), (roofs["b"].v4, 9))
                await asyncio.sleep(0.1)

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            sending = (
                trickle() if "trickle" in kind else offload("to-b", roofs["b"].v4, in_hardware=kind == "in hardware")
            )
            offloading, began = asyncio.create_task(sending), time.monotonic()
            await stalls_as_unshaped(sender, "a")
            print(f"it stalled after {time.monotonic() - began:.1f} s")
            offloading.cancel()
            if kind == "in software":
                await until(lambda: sender.grant.kbps == TOP, "it to resume without a restart", PATIENCE_S)

    roofs.play("a", story)


@pytest.mark.realtime
def test_a_stream_whose_own_packets_pass_the_rules_is_not_stalled_when_others_go_round_them(roofs):
    roofs.wire("a", "b")
    roofs.route("ab")
    roofs.start()

    async def story(client):
        traffic = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            playing = asyncio.create_task(traffic.play(LADDER, lambda: 500))
            offloading = asyncio.create_task(offload("to-b", roofs["b"].v4, in_hardware=True))
            await until(lambda: "flow offloading" in (roofs["a"].folder / "relay.log").read_text(), "the suspicion")
            await stays(lambda: not (sender.grant.cause and sender.grant.cause.dead_end), 3)
            playing.cancel(), offloading.cancel()

    roofs.play("a", story)


@pytest.mark.realtime
@pytest.mark.parametrize("has_own_queue", [False, True])
def test_a_second_network_on_the_cable_is_not_taken_for_offloading(bench, monkeypatch, has_own_queue):
    async def story(enforcer):
        enforcer.resume([session(TOP)])
        await applied(enforcer)
        with udp_socket(bench.here, V4) as out:
            for _ in range(200):
                out.sendto(bytes(1200), ("192.168.9.20", 9))
                await asyncio.sleep(0.01)
                assert enforcer.unshaped == Unshaped()

    bench.here.run(
        "ip link add link mesh0 name manage up type macvlan",
        "ip address add 192.168.9.1/24 dev manage",
        "ip neighbour add 192.168.9.20 lladdr 02:00:00:00:00:09 dev manage",
    )
    if has_own_queue:
        bench.here.run(OWN_QUEUE.format("mesh0", "1:"))
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.3)
    bench.run(story)


@pytest.mark.parametrize("readings_with_no_queue", range(4))
@pytest.mark.parametrize("rounds", [1, 2, 5])
def test_a_queue_that_is_deleted_and_added_again_is_not_taken_for_offloading(rounds, readings_with_no_queue):
    bypass, megabyte = Bypass(), 10**6
    queued = [1, 2, 3, *[0] * readings_with_no_queue] * rounds + [1, 2]
    for second, megabytes in enumerate(queued):
        sent = (100 + second) * megabyte if megabytes else 0
        bypass.note(Reading(second, 0, megabytes * megabyte, sent), rules_held_since=0)
    assert bypass.until < 0


@pytest.mark.realtime
def test_packets_that_nat_gives_a_streams_port_are_not_taken_for_offloaded_ones(roofs):
    roofs.wire("a", "b")
    roofs.route("ab")
    wall(roofs["a"].namespace, "postrouting priority srcnat", "udp sport 8443 masquerade to :443", "nat")
    roofs.start()

    async def story(client):
        async with Sender(client, "film") as sender:
            await start(sender, Stream("film", roofs["b"].v4, LADDER, 0, match=Match("udp", source_port=443)))
            with udp_socket(roofs["a"].namespace, roofs["b"].v4) as out:
                out.bind(("", 8443))
                for _ in range(400):
                    out.sendto(bytes(1200), (roofs["b"].v4, PORT))
                    await asyncio.sleep(0.02)
                    assert not (sender.grant.cause and sender.grant.cause.dead_end)
        assert "set exited_" in roofs["a"].namespace.run("nft list table inet airfare_arrival")

    roofs.play("a", story)
