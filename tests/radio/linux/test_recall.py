"""Packets that miss the rules, after a flush or under offloading, keep the classes and marks that their flows had."""

import asyncio
import contextlib
import socket
import time

import pytest

from airfare.model.marks import ADAPTIVE_MARK, MARKS
from airfare.model.stream import State
from airfare.radio.linux import ebpf
from airfare.radio.linux.datapath.table import LEASE_MS
from airfare.radio.linux.plain.link import FenceOrder
from airfare.radio.linux.shaping.classes import LANES, OPEN, STREAMS, class_id
from tests.gate.test_firewall import send_ten
from tests.radio.linux.plain.chains import chain, household, start_relays
from tests.radio.linux.roofs import LADDER, at_the_top, udp_socket, wrap
from tests.radio.linux.test_enforcer import PORT, V4, V6, applied, bench, comes_to_pass, matched, session, thin
from tests.radio.linux.test_unshaped import OWN_QUEUE
from tests.radio.linux.traffic import until

__all__ = ["bench"]
pytestmark = pytest.mark.realtime

SET_UPS = {
    "alone": ([], True),
    "before another queue": ([OWN_QUEUE.format("mesh0", "1:")], True),
    "beside SQM": ([OWN_QUEUE.format("mesh0", "1:"), "tc qdisc add dev mesh0 ingress"], True),
    "alone before Linux 6.6": ([], False),
    "before another queue and Linux 6.6": ([OWN_QUEUE.format("mesh0", "1:")], False),
}


def refuse(*_):
    raise OSError("not supported")


@pytest.fixture(params=SET_UPS.values(), ids=SET_UPS)
def device(request, bench, monkeypatch):
    """The one that has our classes."""
    commands, has_tcx = request.param
    for command in commands:
        bench.here.run(command)
    if not has_tcx:
        monkeypatch.setattr(ebpf, "attach_outward", refuse)
    return "af_mesh0" if commands else "mesh0"


class Flow:
    """It never yields to the event loop, so a relay in this process gets no turn to mend its rules."""

    def __init__(self, bench, to, port=PORT):
        level = socket.IPPROTO_IPV6 if ":" in to else socket.IPPROTO_IP
        self._to, self._mark = (to, port), (level, socket.IPV6_TCLASS if ":" in to else socket.IP_TOS)
        self._out, self._in = (bench._stack.enter_context(udp_socket(each, to)) for each in (bench.here, bench.there))
        self._in.setsockopt(level, socket.IPV6_RECVTCLASS if ":" in to else socket.IP_RECVTOS, 1)
        self._in.bind(self._to)
        self._in.settimeout(10)

    def marks(self, *sent, arriving=None):
        """Sends a packet with each mark, and returns the marks of the first that arrive."""
        for dscp in sent:
            self._out.setsockopt(*self._mark, dscp << 2 | 1)
            self._out.sendto(bytes(1000), self._to)
        found = [self._in.recvmsg(2048, 64)[1][0][2][0] for _ in range(arriving or len(sent))]
        assert all(each & 3 == 1 for each in found), "ECN must be left as it was"
        return [each >> 2 for each in found]


@pytest.mark.parametrize("to", [V4, V6])
def test_a_cap_and_a_mark_hold_between_a_flush_of_the_firewall_and_the_relays_next_turn(bench, device, to):
    async def story(enforcer):
        enforcer.resume([matched("capped", 500, to, protocol="udp")])
        await applied(enforcer)
        assert (flow := Flow(bench, to)).marks(0) == [ADAPTIVE_MARK]
        before = bench.sent_bytes(class_id(STREAMS.start), device)
        bench.here.run("nft flush ruleset")
        assert flow.marks(*[0] * 9, MARKS[0]) == [ADAPTIVE_MARK] * 10
        assert bench.sent_bytes(class_id(STREAMS.start), device) >= before + 10_000
        assert bench.sent_bytes(class_id(OPEN), device) < 1000

    bench.run(story)


@pytest.mark.parametrize("to", [V4, V6])
@pytest.mark.parametrize("cause", ["its grant", "a thin"])
def test_layers_that_were_dropped_before_a_flush_are_dropped_after_it(bench, device, to, cause):
    async def story(enforcer):
        enforcer.resume([session(1000 if cause == "its grant" else 4000, to=to)])
        enforcer.thin(thin(2 if cause == "a thin" else None, to))
        await applied(enforcer)
        assert (flow := Flow(bench, to)).marks(*MARKS[3::-1], arriving=2) == [MARKS[1], MARKS[0]]
        bench.here.run("nft flush ruleset")
        assert flow.marks(*MARKS[3::-1], arriving=2) == [MARKS[1], MARKS[0]]

    bench.run(story)


def test_a_preempted_stream_stays_silenced_through_a_flush(bench, device):
    async def story(enforcer):
        enforcer.resume([session(0, State.PREEMPTED)])
        await applied(enforcer)
        await send_ten(bench.traffic(port=PORT + 1))
        (traffic := bench.traffic()).send(0)
        bench.here.run("nft flush ruleset")
        traffic.send(0)
        await asyncio.sleep(1)
        assert not traffic.arrivals()

    bench.run(story)


@pytest.mark.parametrize("to", [V4, V6])
def test_a_forged_mark_is_cleared_after_a_flush_and_a_new_flow_waits_in_a_lane(bench, device, to):
    async def story(enforcer):
        await applied(enforcer)
        assert (known := Flow(bench, to)).marks(MARKS[0]) == [0]
        bench.here.run("nft flush ruleset")
        assert known.marks(MARKS[0], 46, 48) == Flow(bench, to, PORT + 1).marks(MARKS[0], 46, 48) == [0, 0, 0]
        assert bench.sent_bytes(class_id(LANES.start), device) >= 3000 > bench.sent_bytes(class_id(OPEN), device)

    bench.run(story)


def test_a_flush_lets_only_streams_and_small_packets_past_a_fence(bench, device):
    async def story(enforcer):
        enforcer.resume([session(1000)])
        order = FenceOrder(5000, frozenset([V4]), (), socket.if_nametoindex("mesh0"), 1500)
        enforcer.plain_fences.order({"tail": order})
        await applied(enforcer)
        ours, other = Flow(bench, V4), bench.traffic(port=PORT + 1)
        await send_ten(other)
        assert ours.marks(MARKS[0]) == [MARKS[0]]
        bench.here.run("nft flush ruleset")
        other.send(0)
        assert ours.marks(MARKS[0]) == [MARKS[0]]
        await asyncio.sleep(1)
        assert len(other.arrivals()) == 10
        await until(lambda: other.send(0) or len(other.arrivals()) > 10, "the fence to be back")

    bench.run(story)


def test_a_flush_that_no_relay_mends_leaves_nobody_under_its_last_pace_once_its_lease_has_run_out(bench, device):
    async def story(enforcer):
        await applied(enforcer)
        await send_ten(traffic := bench.traffic())  # so that the next ones need not wait for ARP
        last_turn = time.monotonic()
        bench.here.run("nft flush ruleset")
        time.sleep(max(last_turn + LEASE_MS / 1000 - time.monotonic(), 0))
        before = bench.sent_bytes("af:1", device)
        for _ in range(10):
            traffic.send(0)
        assert bench.sent_bytes("af:1", device) < before + 1000
        assert device != "mesh0" or bench.sent_bytes(class_id(OPEN)) >= 12_000
        await until(lambda: len(traffic.arrivals()) == 20, "the packets")

    bench.run(story)


def test_a_check_just_after_a_flush_leaves_the_queue_in_place(bench, device, caplog):
    async def story(enforcer):
        enforcer.resume([session(1000)])
        await applied(enforcer)
        await send_ten(traffic := bench.traffic())
        bench.here.run("nft flush ruleset")
        await enforcer._check_queues()
        await applied(enforcer)
        await send_ten(traffic)
        assert bench.sent_bytes(class_id(STREAMS.start), device) >= 24_000 and "built again" not in caplog.text

    bench.run(story)


def test_a_relay_leaves_no_hook_that_would_keep_sqm_from_starting(bench, device):
    bench.run(applied)
    assert "clsact" not in bench.qdiscs()


@pytest.mark.parametrize("lack", ["eBPF", "a place for it"])
def test_where_nothing_outlasts_a_flush_no_stream_runs_until_the_rules_are_back(bench, monkeypatch, lack):
    async def story(enforcer):
        enforcer.resume([session(1000)])
        await comes_to_pass(bench.traffic(), 2)
        assert not enforcer.unshaped.interfaces
        bench.here.run("nft flush ruleset")
        await until(lambda: enforcer.unshaped.interfaces, "it to say so")
        await until(lambda: not enforcer.unshaped.interfaces, "the repair")

    monkeypatch.setattr(ebpf, "load_classifier" if lack == "eBPF" else "attach_outward", refuse)
    bench.here.run("tc qdisc add dev mesh0 ingress")
    bench.run(story)


@pytest.mark.parametrize(("flushed", "has_own_queue"), [("a", False), ("a", True), ("b", True)])
def test_flushes_cost_a_stream_no_base_packet_beside_a_flood_with_forged_marks(
    roofs, tmp_path, monkeypatch, flushed, has_own_queue
):
    """Each takes at least 0.3 s to mend. The flood would overflow its own radio, or else the next relay's pace."""
    wrap("nft", f'[ -e {tmp_path}/slow ] && [ -n "$script" ] && sleep 0.3', tmp_path, monkeypatch)
    chain(roofs, "ABC", "mbps = 8")
    viewer, address = household(roofs, "abc", 7)
    flooder, _ = roofs.household(flushed, "10.64.1.0/24")
    here, there = flushed, chr(ord(flushed) + 1)
    if has_own_queue:
        roofs[here].namespace.run(f"tc qdisc add dev to-{there} root handle 1: tbf rate 9mbit burst 16k limit 60k")
    start_relays(roofs, "ABC")
    traffic = roofs.traffic(roofs["a"].namespace, viewer, address)

    async def flood():
        with udp_socket(flooder, address) as out:
            out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, MARKS[0] << 2)
            while True:
                with contextlib.suppress(OSError):
                    for _ in range(30):
                        out.sendto(bytes(1200), (address, 9))
                await asyncio.sleep(0.01)

    async def story(client):
        async with at_the_top(client, "news", address) as sender:
            tasks = [asyncio.create_task(each) for each in (traffic.play(LADDER, lambda: sender.grant.kbps), flood())]
            await asyncio.sleep(2)
            (tmp_path / "slow").touch()
            for _ in range(3):
                await asyncio.to_thread(roofs[flushed].namespace.feed, "nft flush ruleset", [])
                await asyncio.sleep(3)
            for task in tasks:
                task.cancel()
            await asyncio.sleep(1)
            assert traffic.sent[0] > 300 and not traffic.lost(0, range(traffic.sent[0]))

    roofs.play("a", story)
