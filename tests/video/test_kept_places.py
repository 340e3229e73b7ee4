"""Whoever is watching keeps their place and their cap when the origin, or the server behind it, restarts."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web

from airfare.model.stream import DeadEnd, State, Why
from airfare_video.memory import Memory
from airfare_video.sources.outage import Outage
from airfare_video.state import state_folder
from airfare_video.viewers.booking import Terms
from tests.video.home import Home, fetch, in_a_loop, origin, server, until, until_told
from tests.video.test_interventions import TERMS, after_a_restart
from tests.video.test_streams import NarrowPath, write_one_rendition
from tests.video.test_true_bookings import last_base_kbps, server_of, write_lone_playlist
from tests.video.titles import index_segment, init


@pytest.fixture
def saved(monkeypatch):
    """The last thing that an origin has saved about each stream."""

    def put(memory, key, value, **options):
        real(memory, key, value, **options)
        if isinstance(key, str):
            viewings[key] = value

    viewings, real = {}, Memory.put
    monkeypatch.setattr(Memory, "put", put)
    monkeypatch.setattr("airfare_video.viewers.interventions.RETURN_S", 600)
    monkeypatch.setattr("airfare_video.viewers.booking.LISTED_S", 600)
    return viewings.values()


@in_a_loop
async def test_after_a_restart_a_newcomer_waits_for_a_household_that_was_watching_which_keeps_its_rank(title, saved):
    async with origin(title, home := Home(), terms=TERMS) as player:
        await fetch(player, "/to/old/low-01.m4s")
        await until(lambda: saved)
    async with origin(title, home := after_a_restart(home), terms=TERMS) as player:
        await fetch(player, "/to/new/manifest.mpd")
        await asyncio.sleep(0.5)
        await fetch(player, "/to/old/low-02.m4s"), await fetch(player, "/to/new/low-01.m4s")
    before, after, newcomer = home.starts.values()
    assert (after["to"], after["asked_at"], newcomer["to"]) == ("old", before["asked_at"], "new")


@in_a_loop
async def test_after_a_restart_nobody_waits_for_a_household_that_was_preempted(title, saved):
    async with origin(title, home := Home(), terms=TERMS) as player:
        await fetch(player, "/to/old/low-01.m4s")
        home.grant(State.PREEMPTED, 0)
        await until(lambda: any(not each.has_air for each in saved))
    async with origin(title, after_a_restart(home), terms=TERMS) as player:
        assert await fetch(player, "/to/new/low-01.m4s")


@in_a_loop
async def test_after_a_restart_the_screen_that_was_playing_plays_although_a_waiting_one_is_back_first(title, saved):
    home = Home()
    home.kbps = 500
    async with origin(title, home, terms=TERMS) as player:
        await fetch(player, "/screen/tv/low-01.m4s"), await fetch(player, "/screen/phone/manifest.mpd")
        await until(lambda: any(len(each.screens) == 2 for each in saved))
    async with origin(title, after_a_restart(home), terms=TERMS) as player:
        await fetch(player, "/screen/phone/low-01.m4s")
        await until_told(player, "Airfare-State", "active", "/screen/tv/low-02.m4s")


@in_a_loop
async def test_in_front_of_a_server_each_screen_keeps_its_ladder_through_a_restart_of_any_length(tmp_path):
    write_one_rendition(tmp_path / "heavy", 1_540_000), write_one_rendition(tmp_path / "light", 340_000)
    async with server_of(tmp_path) as url:
        async with origin(url, Home(), terms=TERMS) as player:
            (
                await fetch(player, "/screen/tv/heavy/manifest.mpd"),
                await fetch(player, "/screen/phone/light/manifest.mpd"),
            )
        async with origin(url, home := Home(), terms=TERMS) as player:
            await player.head("/screen/tv/heavy/low-02.m4s")
            assert last_base_kbps(home) == 2000
            assert "mb=400" in (await player.head("/screen/phone/light/low-02.m4s")).headers["CMSD-Dynamic"]


@in_a_loop
async def test_a_film_keeps_its_base_layer_between_two_segments_when_a_second_player_opens_a_lighter_title(tmp_path):
    write_one_rendition(tmp_path / "heavy", 1_540_000), write_one_rendition(tmp_path / "light", 340_000)
    async with origin(tmp_path, home := Home(), terms=TERMS) as player:
        await fetch(player, "/heavy/low-01.m4s"), await fetch(player, "/light/manifest.mpd")
        await asyncio.sleep(1)
    assert {start["ladder"][0][0] for start in home.starts.values()} == {2000}


@pytest.mark.slow
@in_a_loop
async def test_a_viewer_keeps_its_stream_while_the_server_behind_the_origin_is_down(title, monkeypatch):
    async def files(request):
        return web.Response(status=502) if is_down else web.FileResponse(title / request.match_info["name"])

    monkeypatch.setattr("airfare_video.sources.outage.UNANSWERED_S", 0)
    is_down = False
    index_segment(title / "low-01.m4s")
    async with server(files) as url, origin(url, home := Home(), terms=Terms(idle_s=3)) as player:
        await until_told(player, "Airfare-State", "active", "/low-01.m4s")
        is_down = True
        assert (await player.get("/low-02.m4s")).status == 502
        await asyncio.sleep(6)
        assert home.running()


@pytest.mark.slow
@in_a_loop
async def test_a_viewer_keeps_its_stream_while_tcp_backs_off_after_a_long_break_and_a_short_one(title):
    async with origin(title, home := Home(), terms=Terms(idle_s=2)) as player:
        await fetch(player, "/low-01.m4s")
        home.grant(State.STALLED)
        await asyncio.sleep(10)
        for state, kbps in (State.ACTIVE, 500), (State.STALLED, 0), (State.ACTIVE, 500):
            home.grant(state, kbps)
            await asyncio.sleep(0.5)
        await asyncio.sleep(5)
        assert home.running()


@pytest.mark.slow
@in_a_loop
async def test_a_preempted_player_that_has_gone_does_not_keep_another_screen_from_a_lighter_title(tmp_path):
    write_one_rendition(tmp_path / "heavy", 1_140_000), write_one_rendition(tmp_path / "light", 340_000)
    async with origin(tmp_path, home := NarrowPath(), terms=Terms(idle_s=2)) as player:
        await fetch(player, "/screen/tv/heavy/low-01.m4s")
        home.grant(State.PREEMPTED)
        await until_told(player, "Airfare-State", "preempted", "/screen/tv/heavy/manifest.mpd")
        assert await fetch(player, "/screen/phone/light/low-01.m4s")


@in_a_loop
async def test_a_households_ladder_has_a_layer_that_just_carries_the_base_layers_of_its_screens(title):
    async with origin(title, home := Home(), terms=TERMS) as player:
        home.decides.clear()
        for screen in "tv", "phone", "tablet":
            await fetch(player, f"/screen/{screen}/manifest.mpd")
        home.decides.set()
        await until(lambda: any(1500 in dict(start["ladder"]) for start in home.starts.values()))


@pytest.mark.slow
@in_a_loop
async def test_a_viewer_that_has_left_gives_its_air_back_although_the_server_fails_another(title, monkeypatch):
    async def files(request):
        name = request.match_info["name"]
        return web.Response(status=502) if name == "broken.mpd" else web.FileResponse(title / name)

    monkeypatch.setattr("airfare_video.sources.outage.UNANSWERED_S", 0)
    monkeypatch.setattr("airfare_video.viewers.audience.LOOKUP_S", 0)
    index_segment(title / "low-01.m4s")
    async with server(files) as url, origin(url, home := Home(), terms=Terms(idle_s=1)) as player:
        await fetch(player, "/low-01.m4s")
        while home.running():
            await player.head("/to/other/broken.mpd"), await asyncio.sleep(0.2)


@in_a_loop
async def test_after_a_restart_a_viewer_that_was_unmanaged_waits_for_nobody(title, saved):
    async with origin(title, home := Home(), terms=TERMS) as player:
        await fetch(player, "/to/far/low-01.m4s")
        home.kbps, home.refusal, home.dead_end = None, Why.UNREACHABLE, DeadEnd.LOCAL
        await fetch(player, "/to/near/low-01.m4s"), await fetch(player, "/to/far/screen/b/manifest.mpd")
        await until(lambda: any(len(each.screens) == 2 for each in saved))
    async with origin(title, after_a_restart(home), terms=TERMS) as player:
        assert await fetch(player, "/to/near/low-02.m4s")


@in_a_loop
async def test_after_a_restart_two_titles_with_the_same_rates_count_as_two_screens(tmp_path, saved):
    write_one_rendition(tmp_path / "a", 340_000), write_one_rendition(tmp_path / "b", 340_000)
    async with server_of(tmp_path) as url:
        async with origin(url, Home(), terms=TERMS) as player:
            await fetch(player, "/a/manifest.mpd"), await fetch(player, "/b/manifest.mpd")
        async with origin(url, Home(), terms=TERMS) as player:
            await fetch(player, "/a/low-02.m4s"), await player.head("/b/low-02.m4s")
            await until(lambda: any(len(each.screens) == 2 for each in saved))


@in_a_loop
async def test_a_films_variant_that_is_opened_by_itself_does_not_get_the_ladder_of_an_earlier_viewing(tmp_path):
    write_lone_playlist(top := tmp_path / "1600.m3u8", 1600)
    top.write_text(top.read_text() + "#EXT-X-ENDLIST\n")
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\n{kbps}.m3u8\n" for kbps in (400, 1600))
    (tmp_path / "master.m3u8").write_text("#EXTM3U\n" + "".join(variants))
    async with server_of(tmp_path) as url:
        for opened in "/master.m3u8", "/1600.m3u8":
            async with origin(url, home := Home(), terms=TERMS) as player:
                await fetch(player, opened), await player.head("/1600.ts")
    assert last_base_kbps(home) == 2000


@in_a_loop
async def test_a_second_screen_gets_a_layer_although_the_path_has_no_room_for_the_first_ones_base_twice(tmp_path):
    write_one_rendition(tmp_path / "heavy", 740_000), write_one_rendition(tmp_path / "light", 340_000)
    async with origin(tmp_path, home := NarrowPath(), terms=TERMS) as player:
        await fetch(player, "/screen/tv/heavy/low-01.m4s"), await fetch(player, "/screen/phone/light/manifest.mpd")
        await until(lambda: home.running()[-1]["ladder"][-1][0] >= 1500)


@pytest.mark.slow
@in_a_loop
async def test_a_viewer_keeps_its_stream_while_the_server_hangs_in_the_middle_of_its_segment():
    async def half_a_file(request):
        response = web.StreamResponse(headers={"Content-Length": "10000000"})
        await response.prepare(request), await response.write(init("low") + bytes(1000)), await has_ended.wait()
        return response

    has_ended = asyncio.Event()
    async with server(half_a_file) as url, origin(url, home := Home(), terms=Terms(idle_s=2)) as player:
        await (await player.get("/film/1.mp4")).content.readexactly(1000)
        await asyncio.sleep(6)
        is_running = bool(home.running())
        has_ended.set()
    assert is_running


def test_an_outage_ends_with_an_answer_or_when_nobody_asks_or_after_ten_minutes(monkeypatch):
    def is_on_after(*asked_at, now, is_answered=False):
        outage = Outage()
        for clock.now in asked_at:
            outage.note_request()
        if is_answered:
            outage.note_answer()
        clock.now = now
        return outage.began_at < now

    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr("airfare_video.sources.outage.time", clock)
    assert is_on_after(0, 50, now=100)
    assert not is_on_after(0, now=1) and not is_on_after(0, now=10, is_answered=True)
    assert not is_on_after(0, now=100) and not is_on_after(*range(0, 700, 10), now=700)


def test_a_damaged_state_file_costs_only_the_memory_of_earlier_runs():
    Memory("town").close()
    for file in state_folder().iterdir():
        file.write_bytes(b"damaged" * 1000)
    memory = Memory("town")
    memory.put("key", 1)
    assert memory.get("key", int) == 1
