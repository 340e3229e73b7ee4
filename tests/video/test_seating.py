"""The origin seats the viewers of a booked title or priority, however full the mesh is."""

import asyncio
import json

import msgspec
import pytest
from aiohttp import web

from airfare.model.bookings import Attendance, Meeting
from airfare_video.viewers.booking import Terms
from tests.video.home import Home, fetch, in_a_loop, origin, until
from tests.video.titles import write_title

COUNCIL = {"council": Meeting((), 2000, 1, 0, 1, title="council")}


@pytest.fixture(autouse=True)
def quick_asks(monkeypatch):
    for name in "ASK_EVERY_S", "LEAST_BETWEEN_ASKS_S":
        monkeypatch.setattr(f"airfare_video.viewers.seating.{name}", 0.05)
    monkeypatch.setattr("airfare_video.viewers.bookings.CHECK_RELAY_EVERY_S", 0.05)


@pytest.fixture
def television(tmp_path):
    for name in "council", "film":
        (write_title(tmp_path / name) / "small.m4s").write_bytes(bytes(5000))
    return tmp_path


def full(meetings, kind=Home):
    home = kind()
    home.kbps, home.meetings = None, meetings
    return home


async def state(player, title="council"):
    return json.loads(await fetch(player, f"/{title}/manifest.mpd?airfare-status"))["state"]


async def until_state(player, wanted):
    while await state(player) != wanted:
        await player.head("/council/small.m4s")
        await asyncio.sleep(0.02)


async def watch(player, title="council"):
    await player.get(f"/{title}/manifest.mpd")
    return (await player.get(f"/{title}/small.m4s")).status


@in_a_loop
async def test_a_full_mesh_serves_a_booked_title_with_no_stream_until_its_seats_are_taken(television):
    async with origin(television, home := full(COUNCIL)) as player:
        assert await watch(player) == 200 and not home.starts
        report = json.loads(await fetch(player, "/council/manifest.mpd?airfare-status"))
        assert (report["state"], report["message"]) == ("unmanaged", "")
    async with origin(television, home := full(COUNCIL)) as player:
        home.seats.take(0, COUNCIL, Attendance("10.64.9.2", ("council",)))
        assert await watch(player) == 503


@pytest.mark.parametrize(("priority", "status"), [(4, 503), (5, 200)])
@in_a_loop
async def test_a_booked_priority_seats_the_viewers_of_any_title(television, priority, status):
    home = full({"urgent": Meeting((), 2000, 1, 0, 1, priority=5)})
    async with origin(television, home, terms=Terms(priority=priority)) as player:
        assert await watch(player, "film") == status


@in_a_loop
async def test_a_title_that_is_not_booked_gets_no_seat(television):
    async with origin(television, full(COUNCIL)) as player:
        assert await watch(player, "film") == 503


@in_a_loop
async def test_an_early_viewer_gives_up_its_stream_for_a_seat_and_has_another_after_the_meeting(television):
    async with origin(television, home := Home()) as player:
        assert await watch(player) == 200 and await state(player) == "active"
        home.meetings = COUNCIL
        await until_state(player, "unmanaged")
        await until(lambda: not home.running())
        home.meetings = {}
        await until_state(player, "active")
        assert len(home.running()) == 1


@in_a_loop
async def test_a_household_that_an_operator_has_capped_keeps_its_stream(television):
    async with origin(television, home := Home(), terms=Terms(origin="town")) as player:
        assert await watch(player) == 200
        home.cap_of[next(iter(home.starts))], home.meetings = 1200, COUNCIL
        await asyncio.sleep(1)
        assert await state(player) == "active" and not any(home.seats.addresses(COUNCIL).values())


@in_a_loop
async def test_a_seated_viewer_plays_on_while_the_relay_gives_no_answer(television):
    class Failing(Home):
        fails, failures = False, 0

        async def _seat(self, request):
            self.failures += self.fails
            return web.Response(status=500) if self.fails else await super()._seat(request)

    async with origin(television, home := full(COUNCIL, Failing)) as player:
        assert await watch(player) == 200
        home.fails = True
        await until(lambda: home.failures > 2)
        assert (await player.get("/council/small.m4s")).status == 200


@in_a_loop
async def test_a_cap_that_is_confirmed_while_the_seat_is_asked_for_ends_that_seat(television, monkeypatch):
    class Raced(Home):
        async def _seat(self, request):
            self.cap_of[next(iter(self.starts))] = 1200
            return await super()._seat(request)

    monkeypatch.setattr("airfare_video.viewers.seating.ASK_EVERY_S", 600)
    async with origin(television, home := Raced(), terms=Terms(origin="town")) as player:
        assert await watch(player) == 200
        home.meetings = COUNCIL
        await until(lambda: home.cap_of)
        while len(home.starts) < 2:
            await player.head("/council/small.m4s")
        await until_state(player, "active")
        assert home.cap_in_force(list(home.starts)[-1]) == 1200


@in_a_loop
async def test_a_household_whose_cap_cannot_be_read_gets_no_seat(television, monkeypatch):
    class Unsure(Home):
        async def _status(self, request):
            status = msgspec.json.decode((await super()._status(request)).body)
            return web.json_response(status | {"disks_read": 0})

    monkeypatch.setattr("airfare_video.viewers.unread.TURNED_AWAY_S", 0)
    monkeypatch.setattr("airfare_video.viewers.booking.ROOM_MADE_S", 0)
    async with origin(television, home := full(COUNCIL, Unsure), terms=Terms(origin="town")) as player:
        assert await watch(player) == 503 and not any(home.seats.addresses(COUNCIL).values())


@in_a_loop
async def test_a_stream_that_also_serves_a_film_is_kept(television):
    async with origin(television, home := Home()) as player:
        assert (await watch(player, "screen/kitchen/film"), await watch(player)) == (200, 200)
        home.meetings = COUNCIL
        await asyncio.sleep(1)
        assert await state(player) == "active" and not any(home.seats.addresses(COUNCIL).values())
