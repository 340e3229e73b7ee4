"""Titles whose bitrate the origin must measure, or remember."""

import pytest
from aiohttp import web

from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.folder import Folder
from tests.video.home import Home, fetch, in_a_loop, links, origin, server, until
from tests.video.test_interventions import TERMS
from tests.video.test_streams import write_one_rendition
from tests.video.test_true_bookings import last_base_kbps, server_of, write_light_master, write_lone_playlist


@in_a_loop
async def test_a_sampled_title_opens_although_one_variant_is_missing(tmp_path):
    write_light_master(tmp_path), write_lone_playlist(tmp_path / "140.m3u8", 800)
    async with origin(tmp_path, home := Home()) as player:
        await fetch(player, "/master.m3u8"), await player.head("/140.ts")
        assert last_base_kbps(home) == 1000


@in_a_loop
async def test_a_channels_highest_bitrate_is_forgotten_after_ten_minutes_although_viewers_keep_asking(
    tmp_path, monkeypatch
):
    class Clock:
        monotonic = staticmethod(lambda: now)

    monkeypatch.setattr("airfare_video.sources.samples.time", Clock)
    catalogue, bases = Catalogue(Folder(tmp_path)), []
    write_light_master(tmp_path)
    for step, kbps in enumerate((3200, 800, 400)):
        now = 400 * step
        write_lone_playlist(tmp_path / "140.m3u8", kbps), write_lone_playlist(tmp_path / "300.m3u8", 2 * kbps)
        bases.append((await catalogue.title("/master.m3u8", {})).ladder[0][0])
    assert bases == [4000, 4000, 1000]


@in_a_loop
async def test_playlists_that_differ_only_in_their_query_are_each_booked_at_their_own_bitrate(tmp_path):
    async def files(request):
        return web.FileResponse(tmp_path / request.query.get("channel", request.match_info["name"]))

    async with server(files) as url, origin(url, home := Home()) as player:
        for kbps in 400, 3200:
            write_lone_playlist(tmp_path / f"{kbps}.m3u8", kbps)
            await fetch(player, f"/to/roof{kbps}/live.m3u8?channel={kbps}.m3u8")
            await player.head(f"/to/roof{kbps}/{kbps}.ts")
            assert last_base_kbps(home) == 1.25 * kbps


@in_a_loop
async def test_a_live_player_that_resumes_at_its_top_variant_after_it_was_forgotten_keeps_its_base_layer(tmp_path):
    for kbps in 400, 1600:
        write_lone_playlist(tmp_path / f"{kbps}.m3u8", kbps)
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\n{kbps}.m3u8\n" for kbps in (400, 1600))
    (tmp_path / "master.m3u8").write_text("#EXTM3U\n" + "".join(variants))
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        _, top = await links(player, "/master.m3u8")
        await player.head("/1600.ts"), await player.post("/master.m3u8")
        await until(lambda: not home.running())
        await fetch(player, top), await player.head("/1600.ts")
    assert (len(home.starts), last_base_kbps(home)) == (2, 500)


@pytest.mark.parametrize(("resumed", "kbps"), [("low-02.m4s", 1589), ("a.ts", 2400)])
@in_a_loop
async def test_a_servers_segment_belongs_to_the_title_that_listed_it_whatever_its_name(tmp_path, resumed, kbps):
    async def files(request):
        asked.append(request.path)
        return web.FileResponse(tmp_path / request.match_info["name"])

    asked = []
    write_one_rendition(folder := tmp_path / "films", 1_540_000)
    write_lone_playlist(folder / "a.m3u8", 2400), write_lone_playlist(folder / "talk.m3u8", 400)
    (folder / "a.m3u8").rename(folder / "concert.m3u8")
    async with server(files) as url, origin(url, Home()) as player:
        for name in "concert.m3u8", "talk.m3u8", "manifest.mpd", "talk.m3u8":
            await fetch(player, f"/films/{name}")
        await player.head("/films/talk.ts")
        asked.clear()
        assert f"mb={kbps}" in (await player.head(f"/films/{resumed}")).headers["CMSD-Dynamic"]
    assert asked == [f"/films/{resumed}"]


@pytest.mark.parametrize(("bandwidth", "base_kbps"), [("340000", 500), ("3140000", 4000)])
@in_a_loop
async def test_a_title_is_not_booked_with_the_measured_ladder_of_another_in_its_folder(tmp_path, bandwidth, base_kbps):
    write_one_rendition(folder := tmp_path / "films", 1_540_000)
    (folder / "ladder.json").write_text("[[2000, 80]]")
    (folder / "cartoon.mpd").write_text((folder / "manifest.mpd").read_text().replace("1540000", bandwidth))
    catalogue = Catalogue(Folder(folder))
    assert (await catalogue.title("/cartoon.mpd", {})).ladder[0][0] == base_kbps
    (folder / "master.m3u8").write_text("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1600000\nmedia_0.m3u8\n")
    for its_own in "/manifest.mpd", "/master.m3u8":
        assert (await catalogue.title(its_own, {})).ladder == ((2000, 80),)
