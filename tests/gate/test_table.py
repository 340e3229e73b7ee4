"""The gate's table in a real kernel, on one veth pair."""

import asyncio
import contextlib
import socket
import time

import pytest

from airfare.gate.household import Household
from airfare.gate.rules import QUIC_PORT, REST_MS, SLOW_MS
from airfare.gate.settings import GateSettings, Pool
from airfare.gate.table import Counts, Table
from airfare.model.gate import LOWEST_PRIORITY
from airfare.model.marks import VOICE_MARK
from airfare.model.stream import Borrowing, Grant, State, Stream
from airfare.protocol.ports import GroupCost, PathCosts
from airfare.radio.linux.datapath.programs import succeeds
from airfare.radio.linux.shaping.classes import HOUSEHOLDS, class_id
from airfare_lab.harness.namespace import Namespace
from tests.radio.linux.namespaces import require
from tests.radio.linux.roofs import wrap
from tests.radio.linux.test_enforcer import PORT, V4, V6, Bench, applied, comes_to_pass, session

pytestmark = pytest.mark.realtime

HOUSEHOLD = Household(Pool("10.0.0.2/32", 32), "10.0.0.2")


@pytest.fixture
def play():
    def run(pool, story):
        async def gated(enforcer):
            enforcer.resume([])
            while not await succeeds("nft list table inet airfare"):
                await asyncio.sleep(0.02)
            table = Table(["mesh0"], [pool])
            await table.install()
            await story(bench, enforcer, table)

        bench.run(gated)

    require()
    with contextlib.ExitStack() as stack:
        bench = Bench(*(stack.enter_context(contextlib.closing(Namespace())) for _ in range(2)), stack)
        yield run


async def draw_for_longer_than_a_page(to=V4):
    with socket.socket(socket.AF_INET6 if ":" in to else socket.AF_INET, socket.SOCK_DGRAM) as out:
        in_a_row, sent_at = 0, time.monotonic()
        while in_a_row < 7:
            await asyncio.sleep(SLOW_MS / 5000)
            last_at, sent_at = sent_at, time.monotonic()
            out.sendto(bytes(1000), (to, PORT + 1))
            has_rested = time.monotonic() - last_at > 0.9 * REST_MS / 1000  # A busy machine has held the test up.
            in_a_row = 1 if has_rested else in_a_row + 1


def test_a_household_that_fetches_one_page_is_not_counted(play):
    async def story(bench, enforcer, table):
        page = bench.traffic()
        for _ in range(250):
            page.send(0)
        assert len(page.arrivals()) == 250 and not await table.read()

    play(HOUSEHOLD.pool, story)


def test_a_player_whose_segments_arrive_at_once_is_not_counted(play):
    async def story(bench, enforcer, table):
        film = bench.traffic()
        for _ in range(4):
            for _ in range(100):
                film.send(0)
            await asyncio.sleep(1)
        assert len(film.arrivals()) == 400 and not await table.read()

    play(HOUSEHOLD.pool, story)


@pytest.mark.parametrize(
    ("pool", "to", "first"),
    [
        (Pool("10.0.0.0/8", 24), V4, "10.0.0.0"),
        (Pool("fd00::/32", 56), V6, "fd00::"),
        (Pool("10.0.0.0/8", 32, uploads_to=V4), V4, "10.0.0.1"),
        (Pool("10.64.0.0/10", 24, ipv6_prefix="fd00::/42"), V6, "10.64.0.0"),
    ],
    ids=["ipv4", "ipv6", "uploads", "both versions"],
)
def test_a_household_is_counted_but_not_for_small_packets_or_an_apps_own_stream(play, pool, to, first):
    async def story(bench, enforcer, table):
        async def counted():
            return (await table.read()).get(Household(pool, first), Counts()).bytes

        enforcer.resume([session(500, to=to)])
        await comes_to_pass(app := bench.traffic(to), 1)
        await draw_for_longer_than_a_page(to)
        before = await counted()
        app.send(0)
        with socket.socket(socket.AF_INET6 if ":" in to else socket.AF_INET, socket.SOCK_DGRAM) as out:
            for size in 100, 1000:
                out.sendto(bytes(size), (to, PORT + 1))
        assert 1000 < await counted() - before < 1100

    play(pool, story)


@pytest.mark.parametrize(("port", "pauses"), [(3478, 10), (QUIC_PORT, 0)], ids=["a call", "QUIC"])
def test_a_video_call_never_looks_like_a_download(play, port, pauses):
    async def story(bench, enforcer, table):
        with bench.there.entered(), socket.socket(type=socket.SOCK_DGRAM) as back:
            back.sendto(b"", ("10.0.0.1", PORT))  # A household that is never heard counts as a film anyway.
        await draw_for_longer_than_a_page()
        before = (await table.read())[HOUSEHOLD].pauses
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            out.bind(("", port))
            for _ in range(10):
                out.sendto(bytes(1000), (V4, PORT + 1))
        assert (await table.read())[HOUSEHOLD].pauses - before == pauses

    play(HOUSEHOLD.pool, story)


def test_a_request_is_a_pause_unless_it_follows_straight_on_from_a_long_answer(play, monkeypatch):
    async def story(bench, enforcer, table):
        await draw_for_longer_than_a_page()
        before = (await table.read())[HOUSEHOLD].pauses
        with bench.here.entered():
            listener = socket.create_server(("", PORT))
        with listener:
            with bench.there.entered():
                client = socket.create_connection(("10.0.0.1", PORT), timeout=10)
            with client, listener.accept()[0] as server:
                assert await pauses_after(table, client, server, answer_bytes=[1000]) == before + 1
                assert await pauses_after(table, client, server, answer_bytes=[100_000] * 5) == before + 2
                assert await pauses_after(table, client, server, answer_bytes=[1000] * 5) == before + 6

    monkeypatch.setattr("airfare.gate.rules.REST_MS", 60_000)  # so that a slow machine does not look like a rest
    play(HOUSEHOLD.pool, story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a download's next piece is asked for as soon")
def test_a_player_that_rests_for_a_tenth_of_a_second_pauses(play):
    async def story(bench, enforcer, table):
        await draw_for_longer_than_a_page()
        with bench.here.entered(), socket.create_server(("", PORT)) as listener:
            with bench.there.entered():
                client = socket.create_connection(("10.0.0.1", PORT), timeout=10)
            with client, listener.accept()[0] as server:
                pauses = []
                for _ in range(20):
                    pauses.append(await pauses_after(table, client, server, answer_bytes=[100_000]))
                    await asyncio.sleep(0.1)
        assert len(set(pauses)) == len(pauses)

    play(HOUSEHOLD.pool, story)


async def pauses_after(table, client, server, answer_bytes):
    for size in answer_bytes:
        client.sendall(b"GET")
        server.recv(3)
        await asyncio.gather(asyncio.to_thread(server.sendall, bytes(size)), asyncio.to_thread(receive, client, size))
    return (await table.read())[HOUSEHOLD].pauses


def receive(connection, size):
    while size:
        size -= len(connection.recv(size))


def test_a_call_is_marked_and_a_quic_acknowledgement_is_not(play):
    async def story(bench, enforcer, table):
        assert bench.mark_on_arrival(PORT, 0) == VOICE_MARK
        assert bench.mark_on_arrival(443, VOICE_MARK << 2) == 0

    play(Pool("10.0.0.0/8", 24), story)


def test_the_gates_rules_come_back_after_its_table_is_flushed(play):
    async def story(bench, enforcer, table):
        bench.here.run("nft flush table inet airfare_gate")
        await table.check()
        assert bench.mark_on_arrival(PORT, 0) == VOICE_MARK

    play(Pool("10.0.0.0/8", 24), story)


@pytest.mark.parametrize("uploads_to", [None, V4], ids=["downloads", "uploads"])
def test_households_are_counted_on_a_kernel_that_lacks_nft_fib(play, tmp_path, monkeypatch, caplog, uploads_to):
    async def story(bench, enforcer, table):
        await draw_for_longer_than_a_page()
        assert [counts.bytes > 0 for counts in (await table.read()).values()] == [True]
        assert "nft_fib_inet" in caplog.text

    wrap("nft", 'case "$script" in *"fib saddr"*) exit 1;; esac', tmp_path, monkeypatch)
    play(Pool("10.0.0.0/8", 24, uploads_to=uploads_to), story)


def test_small_packets_beyond_a_households_allowance_are_not_counted(play):
    """A download's acknowledgements are such. A stream for them would claim half of the link's spare airtime."""

    async def story(bench, enforcer, table):
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            for _ in range(20):
                await asyncio.sleep(SLOW_MS / 10_000)
                for _ in range(400):
                    out.sendto(bytes(200), (V4, PORT))
        assert not await table.read()

    play(Pool("10.0.0.0/8", 32, uploads_to=V4), story)


@pytest.mark.parametrize(("to", "is_an_upload"), [("10.64.2.2", False), ("192.88.99.2", False), ("198.51.100.2", True)])
def test_a_stream_of_uploads_takes_nothing_that_stays_in_the_mesh(play, monkeypatch, to, is_an_upload):
    """The first neighbour has a private address, and the second has a public one with a route of its own."""

    async def story(bench, enforcer, table):
        bench.here.run(f"ip route add default via {V4}", f"ip route add 192.88.99.0/24 via {V4}")
        await table.check()
        match = Household(pool, "10.0.0.1").match(Borrowing.FIRST)
        stream = Stream("gate 10.0.0.1/32 abcdef", V4, GateSettings().ladder, 0, LOWEST_PRIORITY, match=match)
        enforcer.grant(stream, Grant(stream.name, (1, 1), State.ACTIVE, 1000, ("here", "there")))
        enforcer.path_costs(PathCosts(stream.name, (GroupCost(1, 1e-4, 0.5, 1),)))
        await applied(enforcer)
        await draw_for_longer_than_a_page(to)
        assert (bench.sent_bytes(class_id(HOUSEHOLDS.start)) > 0) == is_an_upload
        assert is_an_upload or not await table.read()

    monkeypatch.setattr("airfare.gate.table.ROUTES_S", 0, raising=False)
    play(pool := Pool("10.0.0.0/24", 32, uploads_to=V4), story)


@pytest.mark.parametrize(("pool", "to"), [(Pool("10.0.0.0/8", 24), V4), (Pool("fd00::/32", 56), V6)], ids=["4", "6"])
def test_the_table_knows_an_address_that_a_household_has_drawn_to(play, pool, to):
    async def story(bench, enforcer, table):
        await draw_for_longer_than_a_page(to)
        assert [await table.address_of(each) for each in await table.read()] == [to]

    play(pool, story)
