"""What tells a download from a player or a call, in a real kernel."""

import asyncio
import contextlib
import socket
import time

import pytest

from airfare.gate import classifier as classifier_module
from airfare.gate.classifier import QUIC_PORT, Classifier, HouseholdBytes
from airfare.gate.numbers import Direction
from airfare.gate.queues import Tap
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.kernel import Device
from tests.radio.linux.test_enforcer import PORT, V4, V6
from tests.radio.linux.test_enforcer import bench as bench

pytestmark = pytest.mark.realtime

NUMBER, REQUEST = 1, b"GET".ljust(200)
LONG, SHORT = 100_000, 1000


@contextlib.contextmanager
def counting(bench):
    """Yields a function that returns the household's totals in one direction."""

    async def tap():
        mesh = Device(socket.if_nametoindex("mesh0"), True, True, 1500, b"", (), "mesh0")
        for direction in Direction:
            await Tap(direction, Tracked(), classifier).mend([mesh])

    with bench.here.entered(), contextlib.closing(Classifier()) as classifier:
        classifier.put(f"{V4}/32", NUMBER), classifier.put(f"{V6}/128", NUMBER)
        classifier.renew_lease(time.monotonic() + 3600)
        asyncio.run(tap())
        yield lambda direction: HouseholdBytes(*classifier.household_words(NUMBER)[3 * direction :][:3])


@pytest.mark.parametrize(("family", "to"), [(socket.AF_INET, V4), (socket.AF_INET6, V6)], ids=["ipv4", "ipv6"])
@pytest.mark.parametrize(("port", "is_a_call"), [(3478, True), (QUIC_PORT, False)], ids=["a call", "QUIC"])
def test_a_video_call_never_looks_like_a_download(bench, family, to, port, is_a_call):
    with counting(bench) as totals, socket.socket(family, socket.SOCK_DGRAM) as out:
        with bench.there.entered(), socket.socket(family, socket.SOCK_DGRAM) as sink:
            sink.bind((to, PORT)), sink.settimeout(10), out.bind(("", port))
            for _ in range(10):
                out.sendto(bytes(1000), (to, PORT)), sink.recv(1000)
        found = totals(Direction.DOWN)
    assert (found.calls > 10_000, found.bulk > 10_000) == (is_a_call, not is_a_call)


def pauses(bench, answers, rest_s=0):
    """Whether the request after each answer counts as a pause."""
    found = []
    with counting(bench) as totals, socket.create_server(("", PORT)) as listener:
        with bench.there.entered():
            client = socket.create_connection(("10.0.0.1", PORT), timeout=10)
        with client, listener.accept()[0] as server:
            client.sendall(REQUEST), server.recv(len(REQUEST))
            for size in answers:
                for _ in range(size // SHORT):
                    server.sendall(bytes(SHORT)), client.recv(SHORT)
                time.sleep(rest_s)
                before = totals(Direction.UP).bulk
                client.sendall(REQUEST), server.recv(len(REQUEST))
                found.append(totals(Direction.UP).bulk > before)
    return found


def test_a_request_is_a_pause_unless_it_follows_straight_on_from_a_long_answer(bench, monkeypatch):
    monkeypatch.setattr(classifier_module, "REST_NS", 2 * 10**9)  # so that a slow machine does not look like a rest
    assert pauses(bench, [SHORT, LONG, LONG, SHORT, SHORT, LONG]) == [True, False, False, True, True, False]


def test_a_player_that_rests_between_segments_pauses(bench):
    assert all(pauses(bench, [LONG] * 3, rest_s=0.35))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a download's next piece is asked for as soon")
def test_a_player_that_rests_for_a_tenth_of_a_second_pauses(bench):
    assert all(pauses(bench, [LONG] * 20, rest_s=0.1))
