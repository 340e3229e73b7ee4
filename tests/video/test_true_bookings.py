"""The origin books the base layer of what it sends, and whoever is watching keeps their place."""

import asyncio
import re
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest
from aiohttp import web

from airfare.model.stream import State
from airfare_video.packager import ffmpeg
from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.folder import Folder
from airfare_video.viewers.bid import Bid
from airfare_video.viewers.booking import Status
from airfare_video.viewers.viewer import Viewer
from tests.video.home import Home, fetch, in_a_loop, links, origin, server, until, until_told
from tests.video.test_households import two_screens
from tests.video.test_interventions import TERMS, after_a_restart
from tests.video.test_streams import NarrowPath, write_one_rendition
from tests.video.titles import read_title, write_title


def server_of(folder):
    async def files(request):
        return web.FileResponse(folder / request.match_info["name"])

    return server(files)


def last_base_kbps(home):
    return list(home.starts.values())[-1]["ladder"][0][0]


@pytest.mark.parametrize("opened", ["index.m3u8", "master.m3u8"])
@in_a_loop
async def test_a_title_that_states_no_true_rate_is_booked_at_that_of_its_segments(tmp_path, opened):
    (tmp_path / "1.ts").write_bytes(bytes(800_000))
    (tmp_path / opened).write_text("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n")
    (tmp_path / "index.m3u8").write_text("#EXTM3U\n#EXTINF:2,\ngone.ts\n#EXTINF:2,\n1.ts\n")
    async with origin(tmp_path, home := Home()) as player:
        await fetch(player, f"/{opened}")
        await player.head("/1.ts")
        assert last_base_kbps(home) == 4000


@pytest.mark.parametrize("has_paused", [False, True])
@in_a_loop
async def test_a_restarted_origin_in_front_of_a_server_books_the_ladder_that_its_viewer_had(tmp_path, has_paused):
    write_one_rendition(tmp_path / "film", 1_540_000)
    async with server_of(tmp_path) as url:
        async with origin(url, home := Home(), terms=TERMS) as player:
            await fetch(player, "/film/manifest.mpd"), await fetch(player, "/film/low-01.m4s")
            if has_paused:
                await player.post("/film/manifest.mpd")
                await until(lambda: not home.running())
        async with origin(url, home := after_a_restart(home), terms=TERMS) as player:
            await fetch(player, "/film/low-02.m4s")
    assert [start["ladder"][0][0] for start in home.starts.values()] == [2000, 2000]


@in_a_loop
async def test_a_segment_is_booked_by_the_manifest_that_lists_it_and_not_the_first_in_its_folder(tmp_path):
    write_one_rendition(folder := tmp_path / "films", 1_540_000)
    cartoon = (folder / "manifest.mpd").read_text().replace("1540000", "340000").replace('"low"', '"cartoon"')
    (folder / "cartoon.mpd").write_text(cartoon)
    async with origin(folder, home := Home()) as player:
        await fetch(player, "/low-02.m4s")
        assert last_base_kbps(home) == 2000


@in_a_loop
async def test_a_heavier_title_gets_its_base_layer_booked_although_the_path_has_no_room_for_two_streams(tmp_path):
    write_one_rendition(tmp_path / "light", 340_000)
    write_one_rendition(tmp_path / "heavy", 1_140_000)
    async with origin(tmp_path, home := NarrowPath(), terms=TERMS) as player:
        await fetch(player, "/light/manifest.mpd"), await fetch(player, "/light/low-01.m4s")
        home.grant(State.ACTIVE, 1500)
        while b'"kbps":1500' not in await fetch(player, "/light/manifest.mpd?airfare-status"):
            await asyncio.sleep(0.02)
        await fetch(player, "/heavy/manifest.mpd")
        await until(lambda: [start["ladder"][0][0] for start in home.running()] == [1500])


@in_a_loop
async def test_a_screen_with_no_name_keeps_its_place_when_a_second_opens_another_title(title):
    write_title(title.parent / "other")
    async with origin(title.parent, home := Home(), terms=TERMS) as player:
        home.kbps = 500
        for url in "/title/manifest.mpd", "/title/low-01.m4s", "/other/manifest.mpd":
            await fetch(player, url)
        assert (await player.head("/title/low-02.m4s")).headers["Airfare-State"] == "active"


@in_a_loop
async def test_the_first_screen_gets_its_manifests_while_the_playlists_of_later_screens_are_held(title):
    (title / "long.m3u8").write_text("#EXTM3U\n" + f"#EXTINF:2,\nlow-01.m4s?{'a' * 400}\n" * 800 + "#EXT-X-ENDLIST\n")
    async with origin(title, home := Home(), terms=TERMS) as player:
        home.kbps = 500
        await fetch(player, "/screen/first/low-01.m4s")
        for screen in "second", "third":
            await player.get(f"/screen/{screen}/long.m3u8", headers={"Accept-Encoding": "identity"})
        assert b"<MPD" in await fetch(player, "/screen/first/manifest.mpd")


def test_cuts_in_a_row_never_pace_a_screen_below_its_base_layer(monkeypatch):
    async def sleep(seconds):
        clock.now += seconds

    async def send_through_cuts():
        sent = 0
        while clock.now < 110:
            for home.reservation.kbps in 1000, 500:
                home._announce()
            sent += await home.pacer.take(65_536)
        return sent

    clock = SimpleNamespace(now=100.0, monotonic=lambda: clock.now)
    monkeypatch.setattr("airfare_video.viewers.pacer.time", clock)
    monkeypatch.setattr("airfare_video.viewers.pacer.asyncio.sleep", sleep)
    home, _, _ = two_screens(500, 2000, Status.ACTIVE, 500)
    assert asyncio.run(send_through_cuts()) / 125 / 10 == pytest.approx(480, rel=0.02)


def test_a_still_scene_does_not_cap_a_stream_below_the_rendition_that_the_origin_chose(title):
    viewer = Viewer("", film := read_title(title), Bid.of_player(film))
    while viewer.chooser.choose(most=1) < 1:
        pass
    viewer.sent_bytes = 10_000
    viewer.measure_use(viewer.began_at + 50, is_served=True)
    assert viewer.wanted_kbps(granted_kbps=3950) == 1000


@pytest.mark.parametrize(
    ("packaging", "files"),
    [
        (["-f", "dash", "-seg_duration", "2", "film.mpd"], ["chunk-stream1-00002.m4s", "chunk-stream0-00002.m4s"]),
        (["-f", "hls", "-hls_time", "2", "-hls_segment_type", "fmp4", "film.m3u8"], ["init.mp4", "film1.m4s"]),
        (["-f", "hls", "-hls_time", "2", "film.m3u8"], ["film1.ts"]),
    ],
    ids=["DASH, sound first", "HLS in MP4", "HLS in TS"],
)
@in_a_loop
async def test_a_segment_from_a_server_is_booked_at_its_own_rate_if_nobody_remembers_its_title(
    tmp_path, packaging, files
):
    inputs = "-f lavfi -i testsrc2=s=320x180:r=25,noise=alls=40:allf=t -f lavfi -i sine -t 6 -g 50 -sc_threshold 0"
    encoding = "-c:v libx264 -preset ultrafast -b:v 1600k -maxrate 1600k -bufsize 800k"
    ffmpeg.run([*inputs.split(), *encoding.split(), *packaging[:-1], str(tmp_path / packaging[-1])])
    true_kbps = (tmp_path / files[-1]).stat().st_size / 125 / 2
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        for name in files:
            await player.head(f"/{name}")
        await until(lambda: last_base_kbps(home) > 1000)
    assert last_base_kbps(home) == pytest.approx(1.25 * true_kbps, rel=0.06)


H264, VP9 = "-c:v libx264 -preset ultrafast -sc_threshold 0", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8"


@pytest.mark.parametrize(
    "packaging",
    [
        f"{H264} -f dash -seg_duration 2 -single_file 1 -global_sidx 1 -single_file_name film.mp4",
        f"{H264} -f dash -seg_duration 2 -single_file 1 -single_file_name film.mp4 -frag_type every_frame",
        f"{VP9} -f dash -seg_duration 2 -single_file 1 -single_file_name film.webm -dash_segment_type webm",
    ],
    ids=["MP4", "MP4 in many fragments", "WebM"],
)
@in_a_loop
async def test_a_range_from_a_server_is_booked_at_its_own_rate_if_nobody_remembers_its_title(tmp_path, packaging):
    inputs = "-f lavfi -i testsrc2=s=320x180:r=25,noise=alls=40:allf=t -t 6 -g 50 -b:v 1600k"
    ffmpeg.run([*inputs.split(), *packaging.split(), str(tmp_path / "film.mpd")])
    [film] = [each for each in tmp_path.iterdir() if each.suffix != ".mpd"]
    first, last = re.findall(r'mediaRange="(\d+)-(\d+)"', (tmp_path / "film.mpd").read_text())[1]
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        await player.head(f"/{film.name}", headers={"Range": f"bytes={first}-{last}"})
        await until(lambda: home.starts)
    assert last_base_kbps(home) == pytest.approx(1.25 * (int(last) - int(first)) / 125 / 2, rel=0.1)


@pytest.mark.parametrize(("name", "status"), [("encrypted.ts", 404), ("plain.ts", 206), ("plain.mp4", 206)])
@in_a_loop
async def test_a_range_that_shows_no_rate_is_served_only_as_a_seek_in_a_plain_file(tmp_path, name, status):
    (tmp_path / "encrypted.ts").write_bytes(bytes(5000))
    for plain in "plain.ts", "plain.mp4":
        ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90", "-t", "1", str(tmp_path / plain)])
    async with server_of(tmp_path) as url, origin(url, Home(), terms=TERMS) as player:
        assert (await player.head(f"/{name}", headers={"Range": "bytes=1001-4000"})).status == status


@pytest.mark.parametrize("name", ["low-02.m4s", "encrypted.ts"])
@in_a_loop
async def test_a_segment_that_shows_no_rate_is_turned_away_if_nobody_remembers_its_title(title, name):
    (title / "encrypted.ts").write_bytes(bytes(5000))
    async with server_of(title) as url, origin(url, home := Home(), terms=TERMS) as player:
        response = await player.get(f"/{name}")
        assert (response.status, "Open the video again" in await response.text(), home.starts) == (404, True, {})


@in_a_loop
async def test_a_player_that_resumes_after_it_was_forgotten_is_booked_with_its_titles_base_layer(tmp_path):
    write_one_rendition(tmp_path / "film", 1_540_000)
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        await fetch(player, "/film/manifest.mpd"), await fetch(player, "/film/low-01.m4s")
        await player.post("/film/manifest.mpd")
        await until(lambda: not home.running())
        await fetch(player, "/film/low-02.m4s")
    assert (len(home.starts), last_base_kbps(home)) == (2, 2000)


def write_lone_playlist(path, kbps):
    path.with_suffix(".ts").write_bytes(bytes(250 * kbps))
    path.write_text(f"#EXTM3U\n#EXTINF:2,\n{path.stem}.ts\n")


@in_a_loop
async def test_a_channel_that_begins_with_a_still_has_room_to_rise_and_is_then_booked_anew(tmp_path, monkeypatch):
    monkeypatch.setattr("airfare_video.sources.samples.SAMPLED_FRESH_S", 0)
    write_lone_playlist(tmp_path / "news.m3u8", 40)
    async with origin(tmp_path, home := Home(), terms=TERMS) as player:
        await fetch(player, "/news.m3u8"), await player.head("/news.ts")
        assert home.running()[0]["ladder"][-1][0] == 8000
        write_lone_playlist(tmp_path / "news.m3u8", 800)
        await fetch(player, "/news.m3u8")
        await until(lambda: last_base_kbps(home) == 1000)


@pytest.mark.parametrize("rates", [(400, 3200), (3200, 400)])
@in_a_loop
async def test_each_lone_playlist_of_a_folder_is_booked_at_its_own_rate(tmp_path, rates, monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.household.BETWEEN_SEGMENTS_S", 0)
    async with origin(tmp_path, home := Home(), terms=TERMS) as player:
        for kbps in rates:
            write_lone_playlist(tmp_path / f"{kbps}.m3u8", kbps)
            await fetch(player, f"/{kbps}.m3u8"), await player.head(f"/{kbps}.ts")
        await until(lambda: last_base_kbps(home) == 1.25 * rates[1])


@in_a_loop
async def test_a_household_that_changes_to_a_heavier_title_always_has_a_stream_so_no_newcomer_gets_its_air(tmp_path):
    write_one_rendition(tmp_path / "light", 340_000)
    write_one_rendition(tmp_path / "heavy", 1_140_000)
    async with origin(tmp_path, home := NarrowPath(), terms=TERMS) as player:
        await fetch(player, "/light/low-01.m4s")
        home.grant(State.ACTIVE, 1500)
        await fetch(player, "/heavy/manifest.mpd")
        await until(lambda: last_base_kbps(home) == 1500)
        assert len(home.starts) == len(home.running()) == 1


@pytest.mark.parametrize("separator", "/-", ids=["in another folder", "in the same folder"])
@in_a_loop
async def test_another_lone_playlist_does_not_get_the_ladder_from_before_a_restart(tmp_path, separator):
    for kbps in 400, 3200:
        (tmp_path / str(kbps)).mkdir()
        write_lone_playlist(tmp_path / f"{kbps}{separator}a.m3u8", kbps)
    home = Home()
    for rates in [400], [400, 3200]:
        async with origin(tmp_path, home := after_a_restart(home), terms=TERMS) as player:
            for kbps in rates:
                await fetch(player, f"/{kbps}{separator}a.m3u8"), await player.head(f"/{kbps}{separator}a.ts")
            while last_base_kbps(home) != 1.25 * rates[-1]:
                await asyncio.sleep(0.02)


@in_a_loop
async def test_a_title_that_states_only_the_rate_of_its_sound_is_booked_at_that_of_its_segments(tmp_path):
    write_lone_playlist(tmp_path / "film.m3u8", 800)
    (tmp_path / "master.m3u8").write_text("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=140800\nfilm.m3u8\n")
    async with origin(tmp_path, home := Home()) as player:
        await fetch(player, "/master.m3u8"), await player.head("/film.ts")
        assert last_base_kbps(home) == 1000


@in_a_loop
async def test_a_file_is_booked_as_the_title_that_lists_it_and_not_as_another_in_its_folder(tmp_path):
    write_one_rendition(tmp_path / "films", 340_000)
    write_lone_playlist(tmp_path / "films/concert.m3u8", 2400)
    async with origin(tmp_path, home := Home()) as player:
        await fetch(player, "/films/concert.m3u8"), await player.head("/films/concert.ts")
        assert last_base_kbps(home) == 3000
        await fetch(player, "/films/manifest.mpd")
        assert "mb=2400" in (await player.head("/films/concert.ts")).headers["CMSD-Dynamic"]


@in_a_loop
async def test_a_rendition_in_another_folder_does_not_become_the_base_layer_after_a_restart(tmp_path):
    for kbps in 400, 1600:
        (tmp_path / str(kbps)).mkdir()
        write_lone_playlist(tmp_path / f"{kbps}/a.m3u8", kbps)
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\n{kbps}/a.m3u8\n" for kbps in (400, 1600))
    (tmp_path / "master.m3u8").write_text("#EXTM3U\n" + "".join(variants))
    async with server_of(tmp_path) as url:
        async with origin(url, home := Home(), terms=TERMS) as player:
            _, high = await links(player, "/master.m3u8")
            await player.head("/400/a.ts")
        async with origin(url, home := after_a_restart(home), terms=TERMS) as player:
            await player.head("/400/a.ts"), await fetch(player, high.relative()), await fetch(player, "/1600/a.ts")
    assert last_base_kbps(home) == 500


@in_a_loop
async def test_a_film_has_room_in_the_ladder_of_a_household_whose_first_screen_plays_radio(tmp_path):
    write_one_rendition(tmp_path / "radio", 20_000)
    write_one_rendition(tmp_path / "film", 1_540_000)
    async with origin(tmp_path, home := Home()) as player:
        await fetch(player, "/screen/kitchen/radio/low-01.m4s")
        await fetch(player, "/screen/lounge/film/manifest.mpd")
        await until(lambda: home.running()[-1]["ladder"][-1][0] >= 2100)


@in_a_loop
async def test_a_household_that_changes_to_a_lighter_title_gives_its_heavy_base_layer_back(tmp_path):
    write_one_rendition(tmp_path / "light", 340_000)
    write_one_rendition(tmp_path / "heavy", 1_140_000)
    async with origin(tmp_path, home := NarrowPath(), terms=TERMS) as player:
        await fetch(player, "/heavy/low-01.m4s")
        await fetch(player, "/light/manifest.mpd"), await player.post("/heavy/manifest.mpd")
        await until(lambda: [each["ladder"][0][0] for each in home.running()] == [500])


@in_a_loop
async def test_a_film_goes_on_although_another_player_in_its_home_was_refused_a_heavier_title(tmp_path):
    write_one_rendition(tmp_path / "light", 340_000)
    write_one_rendition(tmp_path / "heavy", 1_540_000)
    async with origin(tmp_path, NarrowPath(), terms=TERMS) as player:
        await fetch(player, "/light/low-01.m4s")
        await until_told(player, "Airfare-State", "refused", "/heavy/manifest.mpd")
        assert await fetch(player, "/light/low-02.m4s")


@in_a_loop
async def test_a_household_whose_heavier_title_is_refused_is_told_why_and_keeps_its_stream(tmp_path):
    write_one_rendition(tmp_path / "light", 340_000)
    write_one_rendition(tmp_path / "heavy", 1_540_000)
    async with origin(tmp_path, home := NarrowPath(), terms=TERMS) as player:
        await fetch(player, "/light/low-01.m4s")
        await until_told(player, "Airfare-State", "refused", "/heavy/manifest.mpd")
        response = await player.get("/heavy/low-01.m4s")
        assert (response.status, response.headers["Retry-After"]) == (503, "10")
        assert (await response.json())["cause"]["why"] == "full"
        assert ([each["ladder"][0][0] for each in home.running()], len(home.starts)) == ([500], 1)


def write_light_master(folder):
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\n{kbps}.m3u8\n" for kbps in (140, 300))
    (folder / "master.m3u8").write_text("#EXTM3U\n" + "".join(variants))


@in_a_loop
async def test_of_an_honest_light_film_only_the_lowest_rendition_is_sampled_and_only_once(tmp_path, monkeypatch):
    async def files(request):
        asked.append(request.path)
        return web.FileResponse(tmp_path / request.match_info["name"])

    monkeypatch.setattr("airfare_video.sources.samples.SAMPLED_FRESH_S", 0)
    asked = []
    write_light_master(tmp_path)
    for kbps in 140, 300:
        write_lone_playlist(path := tmp_path / f"{kbps}.m3u8", kbps)
        path.write_text(path.read_text() + "#EXT-X-ENDLIST\n")
    async with server(files) as url, origin(url, Home()) as player:
        await fetch(player, "/master.m3u8"), await fetch(player, "/master.m3u8")
    assert [path for path in asked if path.endswith(".ts")] == ["/140.ts"]


@in_a_loop
async def test_a_quiet_scene_does_not_lower_a_sampled_channels_rate_and_a_measured_title_is_not_sampled(
    tmp_path, monkeypatch
):
    async def base_kbps():
        return (await catalogue.title("/master.m3u8", {})).ladder[0][0]

    monkeypatch.setattr("airfare_video.sources.samples.SAMPLED_FRESH_S", 0)
    catalogue = Catalogue(Folder(tmp_path))
    write_light_master(tmp_path)
    for kbps in 800, 40:
        write_lone_playlist(tmp_path / "140.m3u8", kbps), write_lone_playlist(tmp_path / "300.m3u8", 2 * kbps)
        assert await base_kbps() == 1000
    (tmp_path / "ladder.json").write_text("[[200, 50], [400, 60]]")
    assert await base_kbps() == 200


@in_a_loop
async def test_a_lone_playlist_does_not_get_the_ladder_of_a_title_that_was_left_in_its_folder(tmp_path):
    write_one_rendition(tmp_path / "tv", 1_540_000)
    write_lone_playlist(tmp_path / "tv/radio.m3u8", 80)
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        await fetch(player, "/tv/manifest.mpd"), await fetch(player, "/tv/low-01.m4s")
        await player.post("/tv/manifest.mpd")
        await until(lambda: not home.running())
        await fetch(player, "/tv/radio.m3u8"), await player.head("/tv/radio.ts")
    assert last_base_kbps(home) == 100


@in_a_loop
async def test_the_next_event_at_a_url_is_sampled_anew(tmp_path, monkeypatch):
    monkeypatch.setattr("airfare_video.sources.samples.SAMPLED_FRESH_S", 0)
    catalogue = Catalogue(Folder(tmp_path), fresh_s=0)
    for kbps, end in (150, "#EXT-X-ENDLIST\n"), (2500, ""):
        write_lone_playlist(path := tmp_path / "live.m3u8", kbps)
        path.write_text(path.read_text() + end)
        assert (await catalogue.samples.of("/live.m3u8", "/live.m3u8", {})).latest_kbps == kbps


@in_a_loop
async def test_a_servers_segment_belongs_to_the_title_that_it_is_named_after(tmp_path):
    write_lone_playlist(tmp_path / "concert.m3u8", 2400), write_lone_playlist(tmp_path / "talk.m3u8", 400)
    async with server_of(tmp_path) as url, origin(url, Home()) as player:
        await fetch(player, "/concert.m3u8"), await player.head("/concert.ts"), await fetch(player, "/talk.m3u8")
        assert "mb=2400" in (await player.head("/concert.ts")).headers["CMSD-Dynamic"]


@in_a_loop
async def test_a_new_viewer_of_a_lone_channel_is_booked_at_its_present_bitrate(tmp_path, monkeypatch):
    monkeypatch.setattr("airfare_video.sources.samples.SAMPLED_FRESH_S", 0)
    async with origin(tmp_path, home := Home()) as player:
        for kbps in 3200, 800:
            write_lone_playlist(tmp_path / "live.m3u8", kbps)
            await fetch(player, f"/to/roof{kbps}/live.m3u8"), await player.head(f"/to/roof{kbps}/live.ts")
            assert last_base_kbps(home) == 1.25 * kbps


@in_a_loop
async def test_a_variant_that_is_opened_by_itself_after_its_channel_is_booked_at_its_own_rate(tmp_path):
    for kbps in 400, 1600:
        write_lone_playlist(tmp_path / f"{kbps}.m3u8", kbps)
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\n{kbps}.m3u8\n" for kbps in (400, 1600))
    (tmp_path / "master.m3u8").write_text("#EXTM3U\n" + "".join(variants))
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        await fetch(player, "/master.m3u8"), await fetch(player, "/400.ts")
        await player.post("/master.m3u8")
        await until(lambda: not home.running())
        await fetch(player, "/1600.m3u8"), await player.head("/1600.ts")
        assert last_base_kbps(home) == 2000


@pytest.mark.parametrize("is_film", [False, True], ids=["channel", "film"])
@pytest.mark.parametrize("is_served", [False, True], ids=["folder", "server"])
@pytest.mark.parametrize("is_in_its_title", [False, True], ids=["by itself", "from its title"])
@pytest.mark.parametrize("has_restarted", [False, True], ids=["while watching", "at a new origin"])
@in_a_loop
async def test_only_a_player_that_has_a_variant_from_its_title_is_booked_with_that_titles_base_layer(
    tmp_path, is_film, is_served, is_in_its_title, has_restarted
):
    for kbps in 400, 1600:
        write_lone_playlist(path := tmp_path / f"{kbps}.m3u8", kbps)
        path.write_text(path.read_text() + "#EXT-X-ENDLIST\n" * is_film)
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\n{kbps}.m3u8\n" for kbps in (400, 1600))
    (tmp_path / "master.m3u8").write_text("#EXTM3U\n" + "".join(variants))
    async with server_of(tmp_path) as url, AsyncExitStack() as stack:
        source = url if is_served else tmp_path
        player = await stack.enter_async_context(origin(source, home := Home()))
        _, high = await links(player, "/master.m3u8")
        await fetch(player, "/400.ts")
        if has_restarted:
            player = await stack.enter_async_context(origin(source, home := Home()))
        await fetch(player, high.relative() if is_in_its_title else "/1600.m3u8"), await player.head("/1600.ts")
        await asyncio.sleep(0.6 * is_in_its_title)  # Nothing changes then.
        await until(lambda: last_base_kbps(home) == (500 if is_in_its_title else 2000))
