"""What becomes of packets that have no class to wait in, in a real kernel."""

import asyncio
import contextlib
import math
import socket
import time
from ipaddress import ip_address

import pytest

from airfare.gate.classifier import POLICED_BURST_NS, QUIC_PORT, STRANGER, STREAM_BURST_NS, Classifier
from airfare.gate.numbers import Direction
from airfare.gate.queues import Queue
from airfare.model.marks import DEMOTED_MARKS, MARKS
from airfare.radio.linux.datapath.htb import MAJOR
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.kernel import Device
from airfare.radio.linux.shaping.classes import DROP, STREAMS, Classes, Shaper
from airfare.radio.linux.shaping.lending import Loans
from tests.radio.linux.test_enforcer import PORT, V4, V6
from tests.radio.linux.test_enforcer import bench as bench

pytestmark = pytest.mark.realtime

PLAN, PLAN_KBPS, PACKETS = 7, 100, 150
FORCE_RECEIVE_BUFFER = 33
HERE = {V4: "10.0.0.1", V6: "fd00::1"}
ECHO_REQUEST = bytes([8, 0, 0xF7, 0xFF]) + bytes(76)


@contextlib.contextmanager
def policing(bench, number=1, kbps=PLAN_KBPS, mtu=1500):
    async def build():
        mesh = Device(socket.if_nametoindex("mesh0"), True, True, mtu, b"", (), "mesh0")
        for direction in Direction:
            await Queue(direction, Tracked(), classifier).mend([mesh])

    with bench.here.entered(), contextlib.closing(Classifier()) as classifier:
        classifier.set_plan(PLAN, [kbps, kbps])
        classifier.put(f"{V4}/32", number, PLAN), classifier.put(f"{V6}/128", number, PLAN)
        classifier.expect_answers(map(ip_address, HERE.values()))
        classifier.renew_lease(time.monotonic() + 3600)
        asyncio.run(build())
        yield classifier


def arrivals(out, sink, payload, to):
    """Returns how many of a burst arrive, and how many the plan allows in that time."""
    sink.setsockopt(socket.SOL_SOCKET, FORCE_RECEIVE_BUFFER, 1 << 22)
    began, arrived = time.monotonic(), 0
    for _ in range(PACKETS):
        out.sendto(payload, to)
    sink.settimeout(0.3)
    with contextlib.suppress(TimeoutError):
        while sink.recv(10_000):
            arrived += 1
    seconds = time.monotonic() - began - 0.3 + 2 * POLICED_BURST_NS / 1e9
    return arrived, 1 + 125 * PLAN_KBPS * seconds / len(payload)


def send_a_burst(bench, home, size, *, upward, mark=0, priority=0):
    family = socket.AF_INET6 if ":" in home else socket.AF_INET
    sender, receiver, to = (bench.there, bench.here, HERE[home]) if upward else (bench.here, bench.there, home)
    with sender.entered(), socket.socket(family, socket.SOCK_DGRAM) as out:
        out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, mark << 2)
        out.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, priority)
        with receiver.entered(), socket.socket(family, socket.SOCK_DGRAM) as sink:
            sink.bind((to, PORT)), sink.settimeout(10)
            out.sendto(b"x", (to, PORT)), sink.recv(1)  # The neighbour is then known.
            return arrivals(out, sink, bytes(size), (to, PORT))


@pytest.mark.parametrize("upward", [False, True], ids=["down", "up"])
@pytest.mark.parametrize(("number", "home", "size"), [(STRANGER, V4, 80), (STRANGER, V6, 1000), (1, V4, 1000)])
def test_a_plan_holds_before_its_household_has_a_route_or_a_class(bench, number, home, size, upward):
    with policing(bench, number):
        arrived, allowed = send_a_burst(bench, home, size, upward=upward)
    assert 5 <= arrived <= allowed


def test_a_plan_holds_while_the_kernel_takes_no_changes_of_classes(bench):
    with policing(bench) as classifier:
        classifier.note_classes(1, Direction.DOWN, has_bulk=True, has_calls=True)
        classifier.renew_lease(time.monotonic() + 3600, classes_until=0)
        arrived, allowed = send_a_burst(bench, V4, 1000, upward=False)
    assert 5 <= arrived <= allowed


def test_nothing_is_policed_once_the_lease_has_run_out(bench):
    with policing(bench) as classifier:
        classifier.renew_lease(0)
        assert send_a_burst(bench, V4, 1000, upward=False)[0] == PACKETS


@pytest.mark.parametrize("mark", [MARKS[0], MARKS[-1], DEMOTED_MARKS[MARKS[1]]])
def test_a_mark_escapes_a_plan_only_on_the_way_to_a_streams_destination(bench, mark):
    with policing(bench) as classifier:
        arrived, allowed = send_a_burst(bench, V4, 1000, upward=True, mark=mark)
        assert arrived <= allowed and classifier.take_new_mark()
        classifier.expect_streams({f"{HERE[V4]}/32"})
        assert send_a_burst(bench, V4, 1000, upward=True, mark=mark)[0] == PACKETS


@pytest.mark.parametrize("is_for_the_gate", [False, True])
def test_small_pings_escape_a_plan_only_on_the_way_to_the_gate(bench, is_for_the_gate):
    with policing(bench) as classifier, socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP) as sink:
        classifier.expect_answers([ip_address(HERE[V4] if is_for_the_gate else "192.0.2.1")])
        with bench.there.entered(), socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP) as out:
            sink.settimeout(10), out.sendto(ECHO_REQUEST, (HERE[V4], 0)), sink.recv(200)
            arrived, allowed = arrivals(out, sink, ECHO_REQUEST, (HERE[V4], 0))
    assert arrived == PACKETS if is_for_the_gate else arrived <= allowed


@pytest.mark.parametrize("size", [1400, 1590, 4000])
def test_a_frame_that_is_longer_than_the_interfaces_mtu_is_not_dropped(bench, size):
    """An MTU limits only what is sent, so the ends of a tunnel need not agree."""
    for each in bench.here, bench.there:
        each.run("ip link set mesh0 mtu 9000")
    with policing(bench, kbps=math.inf, mtu=1280) as classifier:
        classifier.note_classes(1, Direction.UP, has_bulk=True, has_calls=True)
        assert send_a_burst(bench, V4, size, upward=True)[0] == PACKETS


@pytest.mark.parametrize("layered", [False, True])
@pytest.mark.parametrize("number", [STREAMS.start, DROP], ids=["over its grant", "thinned"])
def test_a_link_is_not_charged_for_what_the_relay_will_drop_of_a_stream(bench, number, layered):
    """There is no relay's queue here, so all the packets arrive."""
    (classes := Classes()).change({STREAMS.start: Shaper(PLAN_KBPS, layered)}, [STREAMS.start], Loans())
    with policing(bench) as classifier:
        classifier.limit_streams(classes.limits_kbps())
        began = time.monotonic()
        assert send_a_burst(bench, V4, 1000, upward=False, priority=MAJOR << 16 | number)[0] == PACKETS
        allowed_bytes = 125 * PLAN_KBPS * (time.monotonic() - began + STREAM_BURST_NS / 1e9) + 1100
        charged_bytes = classifier.link_bytes(0, Direction.DOWN).streams
    assert charged_bytes == 0 if number == DROP else 20_000 < charged_bytes < allowed_bytes


def test_the_address_in_use_is_that_of_a_transfer_and_not_of_a_call_beside_it(bench):
    with policing(bench, kbps=math.inf) as classifier:
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as quic:
            send_a_burst(bench, V6, 80, upward=False)  # The neighbour is then known.
            quic.sendto(bytes(1000), (V6, QUIC_PORT))
        send_a_burst(bench, V4, 1000, upward=False)
        assert classifier.take_address_in_use(1) == ip_address(V6)
