"""The origin's streams at its relay: each is there when bytes flow, and gone when nobody watches."""

import asyncio
import os
import time
from contextlib import suppress
from ipaddress import ip_network
from pathlib import Path

import msgspec
import pytest
from aiohttp import ClientError, web
from aiohttp.test_utils import TestClient, TestServer
from yarl import URL

from airfare.client import Client, Unreachable
from airfare.model.stream import Cause, Grant, Reply, Result, State, Stream, Why
from airfare_video.memory import Memory
from airfare_video.origin.app import Origin, Settings
from airfare_video.origin.asking import Places
from airfare_video.origin.main import lasting_name
from airfare_video.sources.folder import Folder
from airfare_video.tasks import beside
from airfare_video.viewers.booking import Booking, Place, Status, Terms
from airfare_video.viewers.bookings import Bookings
from airfare_video.viewers.interventions import Interventions, Names
from airfare_video.viewers.unread import UnreadStreams
from tests.video.home import Home, _reply, fetch, in_a_loop, origin, root, server, until, until_told
from tests.video.titles import MANIFEST, segment, transport_stream, write_title

PLACES = Places(proxies=[ip_network("127.0.0.1")])
"""The test speaks for viewers at many addresses."""


def at(address: str) -> dict[str, str]:
    return {"X-Forwarded-For": address}


async def within(seconds: float, condition) -> bool:
    with suppress(TimeoutError):
        await asyncio.wait_for(until(condition), seconds)
    return bool(condition())


# The task that reviews all households


@pytest.mark.realtime
@in_a_loop
async def test_one_households_odd_ladder_does_not_keep_everybodys_streams_running_for_ever():
    """The server lists the bitrate that the viewer asks for, as the stand-in for Jellyfin in test_recipes.py does."""

    async def transcoder(request):
        if request.path.endswith(".ts"):
            return web.Response(body=transport_stream())
        variant = f"#EXT-X-STREAM-INF:BANDWIDTH={request.query['VideoBitrate']},RESOLUTION=320x180"
        return web.Response(text=f"#EXTM3U\n{variant}\nmain.m3u8?{request.query_string}\n")

    home, terms = Home(), Terms(idle_s=1)
    async with (
        server(transcoder) as url,
        origin(url, home, PLACES, terms, other_bitrates="VideoBitrate={bps}") as player,
    ):
        for screen in ("one", "two"):
            browser = at("10.0.0.66") | {"User-Agent": "Mozilla/5.0"}
            await player.get(f"/screen/{screen}/film/master.m3u8?VideoBitrate=900000000", headers=browser)
        await asyncio.sleep(0.7)
        await fetch(player, "/film/master.m3u8?VideoBitrate=3000000", headers=at("10.0.0.1"))
        await fetch(player, "/film/0.ts", headers=at("10.0.0.1"))
        assert await within(8, lambda: not home.running())


# A change of title


class NarrowPath(Home):
    """Admits base layers while they fit, and gives each stream only that."""

    room_kbps = 1500

    async def _start(self, request):
        name = request.match_info["name"]
        self.starts[name] = await request.json()
        base_kbps = self.starts[name]["ladder"][0][0]
        if base_kbps + sum(start["ladder"][0][0] for start in self.running()) > self.room_kbps:
            return _reply(Reply(Result.REFUSED, cause=Cause(Why.FULL, "a", "b")), 409)
        return _reply(Reply(Result.OK, self._set(name, State.ACTIVE, base_kbps)))

    def _kbps_after_revision(self, name, base_kbps):
        others_kbps = sum(start["ladder"][0][0] for start in self.running()) - self.starts[name]["ladder"][0][0]
        return base_kbps if base_kbps + others_kbps <= self.room_kbps else None


def write_one_rendition(folder: Path, bandwidth: int) -> None:
    lines = MANIFEST.format(type="static").replace("340000", str(bandwidth)).splitlines()
    (write_title(folder) / "manifest.mpd").write_text(
        "".join(each for each in lines if "720" not in each and "360" not in each)
    )


@pytest.mark.realtime
@in_a_loop
async def test_a_viewer_who_changes_to_a_title_that_fits_is_not_blocked_by_its_own_old_stream(tmp_path, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.household.URGENT_REVISE_EVERY_S", 0.5)
    monkeypatch.setattr("airfare_video.viewers.household.LINGER_S", 600)
    write_one_rendition(tmp_path / "first", 550_000)  # a base layer of 750 kbps
    write_one_rendition(tmp_path / "second", 740_000)  # and one of 1,000, on a path with room for 1,500
    async with origin(tmp_path, NarrowPath(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/first/manifest.mpd")
        await fetch(player, "/first/low-01.m4s")
        await player.post("/first/manifest.mpd")  # as the origin's own page does when another title is chosen
        await fetch(player, "/second/manifest.mpd")
        assert await asyncio.wait_for(fetch(player, "/second/low-01.m4s"), 12) == segment("low", 1)


@pytest.mark.realtime
@in_a_loop
async def test_a_preempted_viewer_who_changes_to_a_title_that_fits_gets_it(tmp_path, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.household.URGENT_REVISE_EVERY_S", 0.5)
    monkeypatch.setattr("airfare_video.viewers.household.LINGER_S", 600)
    write_one_rendition(tmp_path / "first", 2_400_000)
    write_one_rendition(tmp_path / "second", 340_000)
    async with origin(tmp_path, home := Home(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/first/manifest.mpd")
        await fetch(player, "/first/low-01.m4s")
        home.grant(State.PREEMPTED)  # The path no longer carries 3 Mbps. A new stream of 0.5 would be admitted.
        await until_told(player, "Airfare-State", "preempted", "/first/manifest.mpd")
        await player.post("/first/manifest.mpd")
        await fetch(player, "/second/manifest.mpd")
        assert await asyncio.wait_for(fetch(player, "/second/low-01.m4s"), 12) == segment("low", 1)


@in_a_loop
async def test_a_screen_that_plays_is_not_cut_off_for_an_earlier_one_whose_title_does_not_fit(tmp_path, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.household.URGENT_REVISE_EVERY_S", 0.1)
    write_one_rendition(tmp_path / "small", 340_000)
    write_one_rendition(tmp_path / "large", 2_400_000)
    async with origin(tmp_path, home := NarrowPath(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/screen/first/small/low-01.m4s")
        await fetch(player, "/screen/second/large/manifest.mpd")
        await fetch(player, "/screen/third/small/manifest.mpd")
        await player.post("/screen/first/small/manifest.mpd")
        await until(lambda: any(each["ladder"][0][0] > home.room_kbps for each in home.revisions))
        assert await fetch(player, "/screen/third/small/low-02.m4s") == segment("low", 2)


# Bytes with no stream


@pytest.mark.slow
@in_a_loop
async def test_while_a_relay_that_shapes_is_down_a_new_viewer_gets_no_video(title):
    home = Home()
    home.shapes = True
    async with (
        TestServer(home.app) as relay,
        Client(str(relay.make_url("")), patience_s=60) as client,
        TestClient(TestServer(Origin(Folder(title), client, Settings()).app())) as player,
    ):
        await relay.close()
        client._patience_s = 0.1
        while (await player.get("/health")).status == 200:
            await asyncio.sleep(0.1)
        client._patience_s = 4
        received = 0
        with suppress(TimeoutError, ClientError):
            async with asyncio.timeout(3), player.get("/large.m4s", raise_for_status=True) as response:
                async for chunk in response.content.iter_any():
                    received += len(chunk)
        assert received <= 1


@pytest.mark.slow
@in_a_loop
async def test_a_viewer_who_comes_just_after_a_relay_that_shapes_has_died_gets_no_video(title, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.bookings.CHECK_RELAY_EVERY_S", 600)
    monkeypatch.setattr("airfare.client.sending.PARTING_S", 0.1)
    home = Home()
    home.shapes = True
    async with (
        TestServer(home.app) as relay,
        Client(str(relay.make_url("")), patience_s=60) as client,
        TestClient(TestServer(Origin(Folder(title), client, Settings()).app())) as player,
    ):
        await relay.close()
        client._patience_s = 1  # The viewer is held for this long, in case the relay comes back.
        async with player.get("/small.m4s") as response:
            status = response.status
    assert status == 503


@in_a_loop
async def test_an_early_start_pauses_while_its_relay_is_silent_and_goes_on_afterwards(title, monkeypatch):
    class Silenced(Home):
        async def _status(self, request):
            await answers.wait()
            return await super()._status(request)

    answers, home = asyncio.Event(), Silenced()
    answers.set()
    home.shapes = True
    home.decides.clear()
    async with origin(title, home) as player:
        assert await fetch(player, "/low-01.m4s") == segment("low", 1)
        answers.clear()
        await asyncio.sleep(1.1)
        held = asyncio.create_task(fetch(player, "/low-02.m4s"))
        was_sent = bool((await asyncio.wait([held], timeout=0.5))[0])
        answers.set()
        content = await held
        home.decides.set()
    assert not was_sent and content == segment("low", 2)


@in_a_loop
async def test_a_household_that_watched_earlier_is_told_at_once_that_there_is_no_path(title):
    async with origin(title, home := Home(), terms=Terms(idle_s=0.2)) as player:
        await fetch(player, "/low-01.m4s")
        await until(lambda: not home.running())
        home.kbps, home.refusal = None, Why.UNREACHABLE
        assert (await player.head("/low-01.m4s")).status == 503


# Streams that nobody stops


@pytest.mark.realtime
@in_a_loop
async def test_the_stream_of_a_viewer_who_leaves_while_the_relay_is_down_is_stopped_when_it_is_back(title):
    async with origin(title, home := Home()) as player:
        await fetch(player, "/low-01.m4s")
        home.fails_stops = True
        await player.post("/manifest.mpd")
        await asyncio.sleep(9)
        home.fails_stops = False
        assert home.failed_stops and await within(8, lambda: not home.running())


@in_a_loop
async def test_an_origin_stops_the_streams_of_its_earlier_run_and_no_others(monkeypatch):
    def book(bookings):
        return bookings.make(Place("10.0.0.1", None, 80, "10.0.0.1"), ((500, 50),), 1, 0, lambda: None).stream

    monkeypatch.setattr("airfare_video.viewers.bookings.SWEEP_AFTER_S", (0, 0))
    home = Home()
    async with TestServer(home.app) as relay, Client(str(relay.make_url(""))) as client:
        earlier, present, other, nameless = (Bookings(client, Terms(origin=name)) for name in ("a", "a", "b", ""))
        left, *kept = book(earlier), book(present), book(other), book(nameless)
        for name in (f"{left.name}-copy", f"my-{left.name}", left.name[:-12] + "news", "video-0123456789ab"):
            kept.append(msgspec.structs.replace(left, name=name))
            await client.start(kept[-1])
        await until(lambda: len(home.running()) == 1 + len(kept))
        async with beside(present.stop_strays()), beside(Bookings(client, Terms()).stop_strays()):
            await until(lambda: home.grants[left.name].state is State.STOPPED)
            await asyncio.sleep(0.2)
        assert [home.grants[stream.name].state for stream in kept] == [State.ACTIVE] * len(kept)
        for bookings in (earlier, present, other, nameless):
            await bookings.close()


@in_a_loop
async def test_a_stream_is_stopped_even_after_an_outage_so_long_that_the_library_has_given_up(monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.bookings.SWEEP_AFTER_S", (0,))
    monkeypatch.setattr("airfare.client.partings.PERSIST_S", 0)
    home = Home()
    async with TestServer(home.app) as relay, Client(str(relay.make_url(""))) as client:
        bookings = Bookings(client, Terms())
        async with beside(bookings.stop_strays()):
            booking = bookings.make(Place("10.0.0.1", None, 80, "10.0.0.1"), ((500, 50),), 1, 0, lambda: None)
            await until(lambda: booking.kbps)
            home.fails_stops = True
            await bookings.close()
            monkeypatch.setattr("airfare.client.partings.PERSIST_S", 600)
            home.fails_stops, bookings.relay_trouble = False, "It has been down."
            await bookings.check_relay()
            await until(lambda: not home.running())


@in_a_loop
async def test_an_origin_does_not_stop_the_streams_of_a_clone_that_it_cannot_tell_from_itself(monkeypatch):
    """Both have one machine id, name and port, and reach the relay through a tunnel from 127.0.0.1.

    The relay has just restarted, so the first search comes before the clone follows its stream again.
    """

    async def sessions(**_):
        searches.append(await listed())
        home.followed = {followed.stream.name}
        return searches[-1]

    monkeypatch.setattr("airfare_video.viewers.bookings.SWEEP_AFTER_S", (0, 0, 0, 0))
    home, searches = Home(), []
    async with TestServer(home.app) as relay, Client(str(relay.make_url(""))) as client:
        first, clone = (Bookings(client, Terms(origin=lasting_name(client.url, "0.0.0.0", 7480))) for _ in range(2))
        place = Place("10.0.0.1", None, 80, "10.0.0.1")
        followed, stray = (first.make(place, ((500, 50),), 1, 0, lambda: None) for _ in range(2))
        await until(lambda: followed.kbps and stray.kbps)
        listed = client.sessions
        monkeypatch.setattr(client, "sessions", sessions)
        async with beside(clone.stop_strays()):
            await until(lambda: len(searches) == 4 and home.grants[stray.stream.name].state is State.STOPPED)
            await asyncio.sleep(0.2)
        assert home.grants[followed.stream.name].state is State.ACTIVE
        await first.close()


@pytest.mark.parametrize(("earlier_origin", "status"), [("ours", Status.ACTIVE), ("another", Status.REFUSED)])
@in_a_loop
async def test_a_viewer_is_not_refused_for_a_stream_that_its_restarted_origin_is_about_to_stop(
    monkeypatch, earlier_origin, status
):
    def book(bookings):
        return bookings.make(Place("10.0.0.1", None, 80, "10.0.0.1"), ((1000, 50),), 1, 0, lambda: None)

    async def sessions(**_):
        await asyncio.sleep(0.2)  # The viewer is quicker than the search.
        return await listed()

    monkeypatch.setattr("airfare_video.viewers.bookings.SWEEP_AFTER_S", (0, 0))
    monkeypatch.setattr("airfare_video.viewers.booking.ROOM_MADE_S", 600)
    monkeypatch.setattr("airfare_video.viewers.booking.LISTED_S", 0)
    async with TestServer(NarrowPath().app) as relay, Client(str(relay.make_url(""))) as client:
        earlier, present = (Bookings(client, Terms(origin=name)) for name in (earlier_origin, "ours"))
        left, listed = book(earlier), client.sessions
        await until(lambda: left.kbps)
        monkeypatch.setattr(client, "sessions", sessions)
        async with beside(present.stop_strays()):
            await asyncio.sleep(0)
            returning = book(present)
            await until(lambda: returning.status is not Status.STARTING)
        assert returning.status is status
        await earlier.close(), await present.close()


@in_a_loop
async def test_a_viewer_plays_on_although_a_clone_stopped_its_stream_while_the_origin_was_cut_off(title, monkeypatch):
    class CutOff(Home):
        async def _follow(self, request):
            await is_reachable.wait()
            connections.append(request.transport)
            return await super()._follow(request)

    is_reachable, connections = asyncio.Event(), []
    is_reachable.set()
    async with origin(title, home := CutOff(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/low-01.m4s")
        await until(lambda: connections)
        is_reachable.clear()
        connections[0].abort()
        await until_told(player, "Airfare-State", "stalled")
        held = await player.get("/small.m4s")
        home.by_asker.update(home.grants)
        home.grant(State.STOPPED)
        is_reachable.set()
        assert await held.read() == (title / "small.m4s").read_bytes()


def test_origins_that_could_run_at_once_have_different_names():
    def name(relay="http://127.0.0.1:7400", host="0.0.0.0", port=7480):
        return lasting_name(relay, host, port)

    assert name() == name() and len({name(), name(port=7481), name(host="127.0.0.1"), ""}) == 4
    assert "127.0.0.1" in name()  # Machines that share a host name and a relay differ in the address that they use.
    assert name(port=0) == name(relay="http://[") == ""


# One screen of a house, and the others


@pytest.mark.realtime
@in_a_loop
async def test_the_first_screen_plays_on_while_the_playlists_of_later_screens_are_held(title):
    """A film's playlist from Jellyfin has over a megabyte, and ffmpeg's players do not ask for it compressed."""
    (title / "long.m3u8").write_text("#EXTM3U\n" + f"#EXTINF:2,\nlow-01.m4s?{'a' * 400}\n" * 2400 + "#EXT-X-ENDLIST\n")
    async with origin(title, home := Home(), terms=Terms(idle_s=600)) as player:
        home.kbps = 500
        await fetch(player, "/screen/first/low-01.m4s")
        for screen in ("second", "third"):
            await player.get(f"/screen/{screen}/long.m3u8", headers={"Accept-Encoding": "identity"})
        assert await asyncio.wait_for(fetch(player, "/screen/first/low-02.m4s"), 5) == segment("low", 2)


# A name that is not UTF-8, and other things that a folder or a server may hold


@in_a_loop
async def test_a_folder_whose_name_is_not_utf_8_does_not_take_the_other_titles_with_it(title):
    """`airfare origin` lists its titles as it starts, so this also ends the process."""
    write_title(title.parent / os.fsdecode("Amélie".encode("latin-1")))
    async with origin(title.parent, Home()) as player:
        response = await player.get("/titles")
        assert response.status == 200 and "title" in [each["name"] for each in await response.json()]


ODD = {
    "deep.mpd": MANIFEST.format(type="static").replace("<Period>", "<a>" * 5000 + "</a>" * 5000 + "<Period>"),
    "bracket.m3u8": "#EXTM3U\n#EXTINF:2,\n//[/a.ts\n",
    "nan.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=400000\nnan-media.m3u8\n",
    "nan-media.m3u8": "#EXTM3U\n#EXTINF:nan,\na.ts\n#EXT-X-ENDLIST\n",
}


@pytest.mark.parametrize("name", ["deep.mpd", "bracket.m3u8", "nan.m3u8.track-auto.m3u8"])
@in_a_loop
async def test_a_damaged_manifest_is_a_clear_error(title, name):
    for file, text in ODD.items():
        (title / file).write_text(text)
    async with origin(title, Home()) as player:
        assert (await player.get(f"/{name}")).status != 500


# What a viewer may see


@in_a_loop
async def test_a_video_that_belongs_to_no_title_is_not_served_by_way_of_a_titles_folder(title):
    (title.parent / "private.mp4").write_text("secret")
    async with origin(title.parent, Home()) as player:
        assert (await player.get("/private.mp4")).status == 404
        await fetch(player, "/title/manifest.mpd")
        response = await player.get(URL(f"{root(player)}/title/../private.mp4", encoded=True))
        assert response.status == 404


@in_a_loop
async def test_the_password_in_the_servers_url_is_not_shown_to_a_viewer():
    async def files(request):
        return web.Response(text="#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=400000\n../other/low.m3u8\n")

    async with server(files) as url, origin(url.replace("//", "//admin:sesame@") + "videos/", Home()) as player:
        assert "sesame" not in await (await player.get("/master.m3u8")).text()


# The origin's end


@pytest.mark.realtime
@in_a_loop
async def test_the_origin_ends_and_stops_its_streams_even_if_its_relay_has_just_answered_a_check(title, monkeypatch):
    """In Python 3.11, `wait_for` loses a cancellation that comes in the turn in which its work ends."""

    async def run(turns):
        async with origin(title, Home()) as player:
            await player.head("/low-01.m4s")
            time.sleep(0.06)  # The next check is now due.
            for _ in range(turns):
                await asyncio.sleep(0)

    monkeypatch.setattr("airfare_video.viewers.bookings.CHECK_RELAY_EVERY_S", 0.05)
    for turns in range(14):
        assert await within(8, asyncio.create_task(run(turns)).done)


@in_a_loop
async def test_a_cap_that_had_no_answer_is_lifted_when_it_is_no_longer_wanted(monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.booking.CAP_EVERY_S", 0.01)
    caps = []

    class LosesAnswers(Client):
        async def start(self, *_, **__):
            return Reply(Result.OK, Grant("film", (1, 1), State.ACTIVE, 1000))

        async def cap(self, name, kbps, own_number):
            caps.append(kbps)
            booking.cap = None
            raise Unreachable("its answer was lost")

    interventions, unread = Interventions(Names(""), Memory()), UnreadStreams(Names(""), Memory())
    async with LosesAnswers("127.0.0.1:9") as client:
        booking = Booking(
            client, Stream("film", "b", ((500, 55), (1000, 70)), 0), 1, lambda: None, interventions, unread
        )
        booking.cap, client.stop_soon = 500, lambda *_: asyncio.create_task(asyncio.sleep(0))
        await until(lambda: caps[:2] == [pytest.approx(500, abs=0.01), None])
        booking.release()
        await asyncio.wait([booking.task])


@pytest.mark.parametrize("why", [Why.ABANDONED, Why.LOST])
@in_a_loop
async def test_a_held_download_goes_on_although_the_relay_has_given_its_stream_up(title, why):
    async with origin(title, home := Home(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/low-01.m4s")
        home.grant(State.STALLED)
        await until_told(player, "Airfare-State", "stalled")
        held = await player.get("/small.m4s")
        home.grant(State.STOPPED, cause=Cause(why))
        assert await held.read() == (title / "small.m4s").read_bytes()
