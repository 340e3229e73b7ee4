"""Packets whose headers lie in pages, beyond the linear part of their buffer, as some drivers leave them."""

import contextlib
import mmap
import socket
import struct

import pytest

from airfare.gate.numbers import Direction
from airfare.radio.linux.link_counts import LinkCounts
from airfare.radio.linux.shaping.classes import OPEN, class_id
from tests.gate.test_classifier import counting
from tests.radio.linux.test_enforcer import PORT, UDP_SEGMENT, V4, V6, applied, bench, session

__all__ = ["bench"]
pytestmark = pytest.mark.realtime

HERE = {V4: "10.0.0.1", V6: "fd00::1"}
PAYLOAD_BYTES = mmap.PAGESIZE  # A packet socket puts a frame in pages only if it is larger than one.


@pytest.fixture(autouse=True)
def jumbo_frames(bench):
    for each in bench.here, bench.there:
        each.run(f"ip link set mesh0 mtu {2 * PAYLOAD_BYTES}")


def send_in_pages(namespace, source, destination):
    """A UDP packet of which only 14 bytes are linear, beside its Ethernet header."""
    family = socket.AF_INET6 if ":" in source else socket.AF_INET
    addresses = b"".join(socket.inet_pton(family, each) for each in (source, destination))
    datagram = struct.pack("!HHH2x", PORT, PORT, 8 + PAYLOAD_BYTES) + bytes(PAYLOAD_BYTES)
    if family == socket.AF_INET6:
        protocol, header = 0x86DD, struct.pack("!B3xHBB", 0x60, len(datagram), socket.IPPROTO_UDP, 64)
    else:
        protocol, header = 0x0800, struct.pack("!BxH4xBB2x", 0x45, 20 + len(datagram), 64, socket.IPPROTO_UDP)
    with namespace.entered(), socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as out:
        out.sendto(header + addresses + datagram, ("mesh0", protocol, 0, 0, b"\xff" * 6))


@pytest.mark.parametrize("household", [V4, V6])
def test_the_gate_picks_them_out_in_both_directions(bench, household):
    with counting(bench) as totals:
        send_in_pages(bench.here, HERE[household], household)
        send_in_pages(bench.there, household, HERE[household])
        assert [totals(direction).calls > PAYLOAD_BYTES for direction in Direction] == [True, True]


@pytest.mark.parametrize("to", [V4, V6])
def test_one_that_has_missed_the_rules_is_given_a_class(bench, to):
    async def story(enforcer):
        enforcer.resume([session(1000, to=to, port=PORT + 1)])
        await applied(enforcer)
        before = bench.sent_bytes(class_id(OPEN))
        send_in_pages(bench.here, HERE[to], to)
        assert bench.sent_bytes(class_id(OPEN)) < before + PAYLOAD_BYTES

    bench.run(story)


def test_both_ends_of_a_link_count_udp_whose_payload_is_in_pages(bench):
    taps, addresses = [], []
    with contextlib.ExitStack() as stack:
        for number, each in enumerate((bench.here, bench.there), 1):
            each.run(f"ip address add fe80::{number}/64 dev mesh0 nodad")
            addresses.append(socket.inet_pton(socket.AF_INET6, f"fe80::{number}"))
            with each.entered():
                taps.append(stack.enter_context(contextlib.closing(LinkCounts("mesh0"))))
        with bench.there.entered():
            sink = stack.enter_context(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))
            sink.bind(("::", PORT)), sink.settimeout(10)
        with bench.here.entered():
            with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as out:
                out.bind(("fe80::1", 0, 0, index := socket.if_nametoindex("mesh0")))
                out.sendto(bytes(100), ("fe80::2", PORT, 0, index)), sink.recv(100)
            with socket.socket(type=socket.SOCK_DGRAM) as out:
                out.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1200)  # as a server of QUIC does
                out.sendto(bytes(12_000), (V4, PORT)), sink.recv(1200)
        assert taps[0].read(addresses[1]).sent > 12_000
        assert taps[1].read(addresses[0]).received > 12_000
