"""A relay does not take a wait in its own queue or socket for one in the air."""

import socket
import time

import pytest

from airfare.radio.discovery import MAX_NEIGHBOURS, TOKEN_BYTES
from airfare.radio.frames import Frame, FrameKind
from airfare.radio.linux.shaping.classes import CONTROL, class_id
from airfare.radio.linux.wire import Wire
from airfare.radio.neighbourhood import PROBE_MARK
from tests.radio.linux.roofs import wait
from tests.radio.linux.test_enforcer import applied, bench
from tests.radio.linux.traffic import until

__all__ = ["bench"]
pytestmark = pytest.mark.realtime


def test_a_probe_goes_ahead_of_all_that_waits_in_its_own_relay(bench):
    async def story(enforcer):
        await applied(enforcer)
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as out:
            out.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, PROBE_MARK << 2)
            out.sendto(bytes(1000), ("ff02::114", 9, 0, socket.if_nametoindex("mesh0")))
        assert bench.sent_bytes(class_id(CONTROL)) > 1000

    bench.run(story)


def test_a_probe_is_timed_by_its_arrival_and_not_by_when_its_relay_reads_it(namespace):
    def unread_s():
        wire.send(0, Frame(FrameKind.PROBE, socket.inet_pton(socket.AF_INET6, "::1"), b"pass"))
        time.sleep(0.2)
        return max(each.unread_s for each in wire.arrivals())

    with namespace().entered(), (wire := Wire(7401)).socket:
        wait(lambda: unread_s() > 0.15, "the kernel to stamp arrivals")


def test_a_beacon_of_five_fragments_passes_the_rules_and_arrives_whole(bench):
    async def story(enforcer):
        await applied(enforcer)
        beacon, arrived = bytes(MAX_NEIGHBOURS * TOKEN_BYTES + 1000), []
        with bench.there.entered():
            (far := Wire(7401)).move(None, socket.if_nametoindex("mesh0"))

        def has_arrived():
            near.send(socket.if_nametoindex("mesh0"), Frame(FrameKind.BEACON, None, beacon))
            arrived.extend(far.arrivals())
            return arrived

        with far.socket, (near := Wire(7401)).socket:
            await until(has_arrived, "the beacon")
        assert arrived[0].datagram == beacon and bench.sent_bytes(class_id(CONTROL)) > len(beacon)

    bench.run(story)
