"""No way of serving a household goes round an operator's cap or stop, even while the relay cannot show them."""

import asyncio
import sqlite3
import time
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web

from airfare.model.following import Bulletin, Order
from airfare.model.stream import BUSY, Cause, DeadEnd, Reply, Result, State, Why
from airfare_video import memory
from airfare_video.viewers.booking import Status
from airfare_video.viewers.reservation import PASSABLE, RETRY_AFTER_S
from tests.video.home import Home, _reply, fetch, in_a_loop, origin, until, until_told
from tests.video.test_interventions import TERMS, after_a_restart, stream_of
from tests.video.test_streams import write_one_rendition


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    for name, value in {
        "booking.CAP_EVERY_S": 0.02,
        "bookings.CHECK_RELAY_EVERY_S": 0.05,
        "bookings.SECOND_LOOK_S": 0.05,
        "household.URGENT_REVISE_EVERY_S": 0.3,
        "reservation.PATIENCE_S": 0.1,
        "unread.TURNED_AWAY_S": 0.2,
    }.items():
        monkeypatch.setattr(f"airfare_video.viewers.{name}", value)


async def keeps_to(player, kbps, url="/large.m4s"):
    """Whether a download is no faster than that. A busy machine can only make it slower."""
    began_at = time.monotonic()
    async with player.get(url, raise_for_status=True) as response:
        await response.content.readexactly(size := kbps * 125 // 2)
    return size < kbps * 125 * (time.monotonic() - began_at + 0.15)


@pytest.mark.parametrize("dead_end", PASSABLE)
@pytest.mark.parametrize("is_capped_first", [True, False])
@in_a_loop
async def test_a_cap_holds_for_a_viewer_who_is_served_with_no_grant(title, dead_end, is_capped_first):
    async with origin(title, home := Home(), terms=TERMS) as player:
        name = await stream_of(player)
        if is_capped_first:
            home.cap(name, 1000)
        home.grant(State.STALLED, cause=Cause(Why.UNREACHABLE, "a", dead_end=dead_end))
        await until_told(player, "Airfare-State", "unmanaged")
        if not is_capped_first:
            home.cap(name, 1000)
        while "mb=789" not in (await player.head("/manifest.mpd")).headers.get("CMSD-Dynamic", ""):
            await asyncio.sleep(0.02)
        assert dead_end is not DeadEnd.MULTIPATH or await keeps_to(player, 1000)


@in_a_loop
async def test_a_cap_outlasts_a_restart_of_the_origin_although_the_relay_has_forgotten_its_stream(title):
    async with origin(title, home := Home(), terms=TERMS) as player:
        home.cap(await stream_of(player), 1000)
        await until_told(player, "CMSD-Dynamic", "mb=789")
    home = Home()
    home.kbps, home.refusal, home.dead_end = None, Why.UNREACHABLE, DeadEnd.MULTIPATH
    async with origin(title, home, terms=TERMS) as player:
        assert await keeps_to(player, 1000)


@in_a_loop
async def test_a_cap_holds_although_a_relay_that_shapes_cannot_save_it_on_the_next_stream(title, monkeypatch):
    class Failing(Home):
        async def _cap(self, request):
            return _reply(BUSY, 503)

    monkeypatch.setattr("airfare_video.viewers.booking.TAKING_OVER_S", 0.1)
    async with origin(title, old := Home(), terms=TERMS) as player:
        old.cap(await stream_of(player), 1000)
    home = Failing()
    home.starts, home.grants, home.cap_of, home.by_asker = old.starts, old.grants, old.cap_of, old.by_asker
    home.shapes = True
    async with origin(title, home, terms=TERMS) as player:
        assert await keeps_to(player, 1000)


@pytest.mark.parametrize("step_s", [-86_400, 86_400])
@in_a_loop
async def test_a_newer_cap_wins_although_the_origins_clock_has_jumped(title, monkeypatch, step_s):
    async with origin(title, old := Home(), terms=TERMS) as player:
        old.cap(await stream_of(player), 3000)
    clock = SimpleNamespace(monotonic=time.monotonic, time=time.time, time_ns=lambda: time.time_ns() + step_s * 10**9)
    monkeypatch.setattr("airfare_video.viewers.interventions.time", clock)
    async with origin(title, home := Waiting(old), terms=TERMS) as player:
        home.cap(await stream_of(player), 1000)
        await until_told(player, "CMSD-Dynamic", "mb=789")
        home.hear_the_replica()
    async with origin(title, home := after_a_restart(home), terms=TERMS) as player:
        assert home.cap_in_force(await stream_of(player)) == 1000


@pytest.mark.parametrize(("is_listed", "cap"), [(False, None), (True, 1000)], ids=["a night later", "a wrong clock"])
@in_a_loop
async def test_a_saved_cap_ends_only_if_both_the_clock_and_the_relay_say_that_it_is_old(
    title, monkeypatch, is_listed, cap
):
    async with origin(title, old := Home(), terms=TERMS) as player:
        old.cap(await stream_of(player), 1000)
        await until_told(player, "CMSD-Dynamic", "mb=789")
    clock = SimpleNamespace(monotonic=time.monotonic, time=lambda: time.time() + 40_000, time_ns=time.time_ns)
    monkeypatch.setattr("airfare_video.viewers.interventions.time", clock)
    async with origin(title, home := after_a_restart(old) if is_listed else Home(), terms=TERMS) as player:
        assert home.cap_in_force(await stream_of(player)) == cap


@in_a_loop
async def test_a_cap_and_a_stop_are_synced_before_the_viewer_is_told_of_the_stop(title, monkeypatch):
    def write(file: sqlite3.Connection, key, value, sync):
        time.sleep(0.1 * sync)
        real(file, key, value, sync)
        if file.execute("PRAGMA synchronous").fetchone() == (2,):  # FULL
            synced.append(msgspec.msgpack.decode(value))

    synced, real = [], memory._write
    monkeypatch.setattr(memory, "_write", write)
    monkeypatch.setattr(memory, "SYNC_S", 60)
    async with origin(title, home := Home(), terms=TERMS) as player:
        home.cap(await stream_of(player), 1000)
        await until_told(player, "CMSD-Dynamic", "mb=789")
        home.grant(State.STOPPED)
        await until_told(player, "Airfare-State", "stopped")
        limits, stopped_at = (next(each for each in synced if isinstance(each, kind)) for kind in (dict, float))
        assert [kbps for _, kbps in limits.values()] == [1000] and stopped_at == pytest.approx(time.time(), abs=60)


class Link(Home):
    """It admits a base layer only if that fits beside the others."""

    def __init__(self, room_kbps):
        super().__init__()
        self.room_kbps = room_kbps

    def _fits(self, name, base_kbps):
        others = (self.starts[its] for its, grant in self.grants.items() if its != name and not grant.state.final)
        return base_kbps + sum(each["ladder"][0][0] for each in others) <= self.room_kbps

    async def _start(self, request):
        base_kbps = (await request.json())["ladder"][0][0]
        self.kbps = base_kbps if self._fits(request.match_info["name"], base_kbps) else None
        return await super()._start(request)

    def _kbps_after_revision(self, name, base_kbps):
        return base_kbps if self._fits(name, base_kbps) else None

    def terms(self):
        running = (name for name, grant in self.grants.items() if not grant.state.final)
        return [(self.starts[name]["ladder"][0][0], self.cap_in_force(name)) for name in running]


@pytest.mark.parametrize("cap", [500, 1000, 1999])
@pytest.mark.parametrize(("room_kbps", "fits"), [(1999, False), (2001, True), (2499, True)])
@in_a_loop
async def test_a_capped_household_plays_a_heavier_title_if_it_fits_and_has_its_cap_again_afterwards(
    tmp_path, cap, room_kbps, fits
):
    write_one_rendition(tmp_path / "light", 340_000), write_one_rendition(tmp_path / "heavy", 1_540_000)
    async with origin(tmp_path, home := Link(room_kbps), terms=TERMS) as player:
        home.cap(await stream_of(player, "/light/low-01.m4s"), cap)
        await player.post("/light/manifest.mpd"), await fetch(player, "/heavy/manifest.mpd")
        await until_told(player, "Airfare-State", "active" if fits else "refused", "/heavy/manifest.mpd")
        assert (await player.get("/heavy/low-01.m4s")).status == (200 if fits else 503)
        assert home.terms() == [(2000, 2000) if fits else (500, cap)]
        await player.post("/heavy/manifest.mpd"), await fetch(player, "/light/manifest.mpd")
        await until(lambda: home.terms() == [(500, cap)])


@in_a_loop
async def test_a_capped_household_keeps_its_stream_for_a_lighter_title_while_there_is_no_room_for_another(tmp_path):
    write_one_rendition(tmp_path / "light", 340_000), write_one_rendition(tmp_path / "heavy", 1_540_000)
    (tmp_path / "light/large.m4s").write_bytes(bytes(1_000_000))
    async with origin(tmp_path, home := Link(2000), terms=TERMS) as player:
        home.cap(await stream_of(player, "/light/low-01.m4s"), 1000)
        await player.post("/light/manifest.mpd"), await fetch(player, "/heavy/manifest.mpd")
        await until(lambda: home.terms() == [(2000, 2000)])
        name, starts, home.room_kbps = await stream_of(player, "/heavy/low-01.m4s"), len(home.starts), 501
        await player.post("/heavy/manifest.mpd"), await fetch(player, "/light/manifest.mpd")
        await until(lambda: len(home.starts) > starts + 2)
        assert (await stream_of(player, "/light/low-01.m4s"), home.terms()) == (name, [(500, 2000)])
        home.grant(State.ACTIVE, 2000)
        assert await keeps_to(player, 1000, "/light/large.m4s")
        home.room_kbps = 1000
        await until(lambda: home.terms() == [(500, 1000)])


@pytest.mark.xfail(strict=True, reason="The old stream's stop and the new one's revision are two requests.")
@in_a_loop
async def test_a_capped_household_keeps_its_place_although_a_newcomer_asks_just_as_it_turns_to_a_heavier_title(
    tmp_path,
):
    class Raced(Link):
        async def _stop(self, request):
            answer = await super()._stop(request)
            self.room_kbps = sum(base_kbps for base_kbps, _ in self.terms())  # A newcomer takes all that is free.
            return answer

    write_one_rendition(tmp_path / "light", 1_140_000), write_one_rendition(tmp_path / "heavy", 1_540_000)
    async with origin(tmp_path, home := Raced(2000), terms=TERMS) as player:
        name = await stream_of(player, "/light/low-01.m4s")
        ((base_kbps, _),) = home.terms()
        home.cap(name, base_kbps)
        await player.post("/light/manifest.mpd"), await fetch(player, "/heavy/manifest.mpd")
        while (await player.head("/heavy/manifest.mpd")).headers["Airfare-State"] not in ("active", "refused"):
            await asyncio.sleep(0.02)
        assert home.terms()[0][0] >= base_kbps


class Waiting(Home):
    """After a power cut, it says nothing of its earlier streams until a replica is back."""

    def __init__(self, old=None):
        super().__init__()
        self.hidden, self.connections = None, []
        if old:
            self.hidden = old.starts, old.grants, old.cap_of
            self.by_asker = old.by_asker

    def lose_the_replica(self):
        self.hidden, self.starts, self.grants, self.cap_of = (self.starts, self.grants, self.cap_of), {}, {}, {}
        for connection in self.connections:
            connection.abort()

    def hear_the_replica(self):
        for table, hidden in zip((self.starts, self.grants, self.cap_of), self.hidden, strict=True):
            table.update(hidden)
        self.hidden = None

    def _hides(self, name):
        return self.hidden is not None and name in self.hidden[1]

    async def _status(self, request):
        status = msgspec.json.decode((await super()._status(request)).body)
        if self.hidden:
            live = [name for name, grant in self.hidden[1].items() if not grant.state.final]
            status |= {"ready": False, "replicas": ["b", "c", "d"], "disks_read": 2, "in_doubt": live}
        return web.json_response(status)

    async def _show(self, request):
        return _reply(BUSY, 503) if self._hides(request.match_info["name"]) else await super()._show(request)

    async def _stop(self, request):
        is_hidden = self._hides(request.match_info["name"])
        return _reply(Reply(Result.UNAVAILABLE), 503) if is_hidden else await super()._stop(request)

    async def _follow(self, request):
        self.connections.append(request.transport)
        websocket, followed = web.WebSocketResponse(), {}
        await websocket.prepare(request)
        while not websocket.closed and not request.transport.is_closing():
            try:
                followed |= msgspec.json.decode(await websocket.receive_str(timeout=0.02), type=Order).follow
            except TimeoutError:
                grants = {id: self.grants[each.stream] for id, each in followed.items() if each.stream in self.grants}
                for grant in grants.values():
                    self._set(grant.stream, grant.state, grant.kbps)
                await websocket.send_str(msgspec.json.encode(Bulletin(grants, alive=True)).decode())
            except TypeError:
                break
        return websocket


@pytest.mark.parametrize("ending", ["shutdown", "stop", "unheard stop"])
@pytest.mark.parametrize("keeps_its_disk", [True, False])
@in_a_loop
async def test_after_a_restart_a_household_whose_ended_stream_cannot_be_read_waits_and_then_gets_its_base_layer(
    title, tmp_path, monkeypatch, ending, keeps_its_disk
):
    monkeypatch.setitem(RETRY_AFTER_S, Status.STOPPED, 0.5)
    for module in "unread", "booking":
        monkeypatch.setattr(f"airfare_video.viewers.{module}.TURNED_AWAY_S", 0.5)
    async with origin(title, old := Home(), terms=TERMS) as player:
        old.cap_of[name := await stream_of(player)] = 1000
        if ending == "stop":
            old.grant(State.STOPPED)
            await until_told(player, "Airfare-State", "stopped")
    if ending == "unheard stop":
        old.by_asker.remove(name)
        old.grant(State.STOPPED)
    if not keeps_its_disk:
        monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path / "new disk"))
    stopped_at, old.ended_s = time.monotonic(), 31
    async with origin(title, home := Waiting(old), terms=TERMS) as player:
        while (answer := await player.head("/small.m4s")).status == 410:
            await asyncio.sleep(0.1)
        assert time.monotonic() > stopped_at + 0.5
        assert home.cap_in_force(answer.headers["Airfare-Stream"]) == 500
        home.ended_s = 31
        home.hear_the_replica()
        await until(lambda: home.cap_in_force(answer.headers["Airfare-Stream"]) == 1000)


@pytest.mark.parametrize(("before", "meanwhile", "after"), [(1000, None, 1000), (None, None, None), (3000, 1000, 1000)])
@in_a_loop
async def test_a_viewer_whose_stream_is_in_doubt_plays_on_a_new_one_that_is_held_to_its_base_layer(
    title, monkeypatch, before, meanwhile, after
):
    monkeypatch.setattr("airfare_video.viewers.booking.TURNED_AWAY_S", 0.5)
    for module in "doubts", "sender":
        monkeypatch.setattr(f"airfare.client.{module}.FRESH_S", 0.05)
    async with origin(title, home := Waiting(), terms=TERMS) as player:
        first = await stream_of(player)
        home.lose_the_replica()
        home.hidden[2][first], cut_at = before, time.monotonic()
        await until_told(player, "Airfare-State", "stalled")
        await until_told(player, "Airfare-State", "active")
        second = await stream_of(player)
        assert time.monotonic() > cut_at + 0.5 and second != first
        assert (home.cap_in_force(second), home.starts[second]["asked_at"]) == (500, home.hidden[0][first]["asked_at"])
        if meanwhile:
            home.cap(second, meanwhile)
        home.hear_the_replica()
        await until(lambda: home.grants[first].state.final and home.cap_in_force(second) == after)
        await until_told(player, "CMSD-Dynamic", "mb=789" if after else "mb=3")


@in_a_loop
async def test_a_viewer_waits_for_a_whole_listing_when_its_origin_starts_before_its_relay_has_caught_up(
    title, monkeypatch
):
    monkeypatch.setattr("airfare_video.viewers.unread.TURNED_AWAY_S", 600)
    async with origin(title, old := Home(), terms=TERMS) as player:
        old.cap_of[await stream_of(player)] = 1000
    home = Waiting(old)
    home.shapes = True
    async with origin(title, home, terms=TERMS) as player:
        asking = asyncio.create_task(stream_of(player))
        await until(lambda: home.listings)
        await asyncio.sleep(0.3)
        assert not (asking.done() or home.starts)
        home.hear_the_replica()
        assert home.cap_in_force(await asking) == 1000


@pytest.mark.parametrize(
    ("fields", "status"),
    [
        ({"disk_failing": True}, 503),
        ({"needs_a_second_disk": True}, 503),
        ({"stands_by": True}, 503),
        ({"takes_starts": False}, 503),
        ({"neighbours": {"b": False}}, 503),
        ({"missing_voters": ["c"]}, 200),
    ],
)
@in_a_loop
async def test_the_origin_is_healthy_only_while_its_relay_can_take_streams(title, fields, status):
    class Troubled(Home):
        async def _status(self, request):
            usual = msgspec.json.decode((await super()._status(request)).body)
            return web.json_response(usual | {"neighbours": {"b": True}, "trouble": "its trouble"} | fields)

    async with origin(title, Troubled()) as player:
        answer = await player.get("/health")
        assert (answer.status, "its trouble" in await answer.text()) == (status, status == 503)
        assert f"airfare_origin_relay_up {float(status == 200)}".encode() in await fetch(player, "/metrics")
