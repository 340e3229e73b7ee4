"""Once a relay's lease has run out, its router treats every packet as a router with no relay does."""

import asyncio
import contextlib
import socket
import time

import pytest
import uvloop

from airfare.model.marks import DEMOTED_MARKS
from airfare.radio.linux.datapath.table import LEASE_MS
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.linux.shaping.classes import OPEN, UNCLASSED, class_id
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from tests.radio.linux.roofs import Marks, wait, wall
from tests.radio.linux.test_enforcer import PORT, SETTINGS, applied, bench, matched, session, thin
from tests.radio.linux.test_rules import trusts

__all__ = ["bench"]
pytestmark = pytest.mark.realtime

EVERY_MARK = sorted(set(range(64)) - set(DEMOTED_MARKS.values()))  # The next relay would restore those too.
PPPOE = 0x8864
PORTS = range(PORT, PORT + 4)  # of a thinned stream, a stalled one, one with a `match`, and no stream


@pytest.mark.parametrize("queue", ["ours", "ours, with the firewall's mark and class", "the operator's"])
def test_after_the_lease_no_packet_is_dropped_paced_or_marked_whatever_the_relay_last_ordered(roofs, queue):
    roofs.wire("a", "b"), roofs.wire("b", "c")
    roofs.route("abc")
    router, viewer = roofs["b"].namespace, roofs["c"]
    if queue == "the operator's":
        router.run("tc qdisc add dev to-c root handle 1: tbf rate 100mbit burst 64k latency 50ms")
    elif queue != "ours":
        wall(router, "postrouting priority mangle", "meta priority set 1:10 meta mark set 7")
    sources = roofs["a"].namespace, roofs.household("b", "10.64.1.0/24")[0], router

    async def die_in_a_fade():
        enforcer = TcEnforcer(LinuxSettings((InterfaceSettings("to-a"), InterfaceSettings("to-c"))))
        await enforcer.open()
        enforcer.resume(
            [
                session(0, to=viewer.v4, port=PORTS[1]),
                matched("film", 500, viewer.v4, destination_port=PORTS[2], protocol="udp"),
            ]
        )
        enforcer.thin(thin(0, viewer.v4))
        enforcer.pace("to-c", 20)
        enforcer.demote("to-c", True)
        await applied(enforcer)
        await asyncio.sleep(0.5)  # for the table of marks
        assert await arriving(sources[0], PORTS[0], [7]) == []

    async def arriving(source, port, marks):
        with contextlib.ExitStack() as stack:
            probe = Marks(stack, source, viewer.namespace, viewer.v4, port)
            return [each for mark in marks for each in await probe.arriving(mark)]

    async def try_everything():
        for source in sources:
            for port in PORTS:
                assert await arriving(source, port, EVERY_MARK) == EVERY_MARK

    with router.entered():
        uvloop.run(die_in_a_fade())
    time.sleep(LEASE_MS / 1000)
    asyncio.run(try_everything())
    if queue != "the operator's":
        sent = router.run(f"tc -s class show dev to-c classid {class_id(OPEN)}").split(" Sent ")[1].split()
        assert int(sent[2]) >= len(sources) * len(PORTS) * len(EVERY_MARK)


def test_the_marks_of_a_relay_that_has_died_are_not_trusted_for_as_long_as_it_is_listed(roofs):
    roofs.wire("a", "b")
    roofs.start()
    wait(lambda: trusts(roofs["b"]), "its neighbour's trust")
    roofs.crash("a")
    wait(lambda: not trusts(roofs["b"]), "that to end")
    assert "a" in roofs.status("b")["neighbours"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they meet no rule, and go in a class under the pace")
def test_after_the_lease_frames_that_are_not_ip_are_free_too(bench):
    async def die():
        await TcEnforcer(SETTINGS).open()

    with bench.here.entered():
        uvloop.run(die())
        time.sleep(LEASE_MS / 1000)
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as raw:
            raw.sendto(bytes(1000), ("mesh0", PPPOE))
    assert bench.sent_bytes(class_id(OPEN)) >= 1000 > bench.sent_bytes(class_id(UNCLASSED))
