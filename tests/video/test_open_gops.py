"""In an open GOP, a segment's first frames refer to the segment before, so no other rendition may follow that."""

import asyncio
import itertools
from dataclasses import replace

import pytest
from aiohttp import web

from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, links, origin, root, server
from tests.video.layouts import CODECS, HEIGHTS, LAYOUTS, encoded
from tests.video.test_layouts import frames, serving
from tests.video.test_steering import live_manifests

OPEN = {
    "hevc": CODECS["hevc"].replace("open-gop=0:", ""),  # as x265 does by default
    "h264": f"{CODECS['h264']} -x264-params open-gop=1",
}


@pytest.mark.slow
@pytest.mark.parametrize("layout", ["ffmpeg HLS, fMP4", "ffmpeg HLS, MPEG-TS", "ffmpeg DASH, timeline"])
@pytest.mark.parametrize(("codec", "index"), [("hevc", None), ("h264", None), ("hevc", 0)])
@in_a_loop
async def test_a_title_with_open_gops_is_left_to_the_player(tmp_path, monkeypatch, layout, codec, index):
    with monkeypatch.context() as patch:
        patch.setitem(CODECS, codec, OPEN[codec])
        for each in range(len(HEIGHTS)) if index is None else [index]:
            encoded(tmp_path, codec, each)
    replace(LAYOUTS[layout], codec=codec).pack(tmp_path, tmp_path / "film")
    async with serving(tmp_path, proxied=True) as player:
        answer = await player.get("/film/master.auto.m3u8")
        assert answer.status == 501 and "open GOPs" in await answer.text()
        ordinary = "/film/master.mpd" if "DASH" in layout else "/film/master.m3u8"
        given = await fetch(player, ordinary, headers={"User-Agent": "VLC"})
        assert given.count(b" height=") + given.count(b"RESOLUTION=") == len(HEIGHTS)


@pytest.mark.slow
@pytest.mark.parametrize("layout", ["ffmpeg HLS, fMP4", "ffmpeg HLS, MPEG-TS"])
@in_a_loop
async def test_the_one_rendition_with_open_gops_is_never_chosen(tmp_path, monkeypatch, layout):
    monkeypatch.setattr(Chooser, "choose", lambda self, most: 2)
    with monkeypatch.context() as patch:
        patch.setitem(CODECS, "hevc", OPEN["hevc"])
        encoded(tmp_path, "hevc", 2)
    replace(LAYOUTS[layout], codec="hevc").pack(tmp_path, tmp_path / "film")
    async with serving(tmp_path, proxied=True) as player:
        assert await frames(f"{root(player)}/film/master.auto.m3u8") == await frames(encoded(tmp_path, "hevc", 1))


@in_a_loop
async def test_a_live_channel_with_open_gops_is_left_to_the_player(tmp_path, monkeypatch):
    monkeypatch.setitem(CODECS, "h264", OPEN["h264"])
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    (film / "master.mpd").write_text(live_manifests(film)["even"])
    async with serving(tmp_path, proxied=True) as player:
        for _ in range(2):
            answer = await player.get("/film/master.auto.m3u8")
            assert answer.status == 501 and "open GOPs" in await answer.text()


@in_a_loop
async def test_a_village_leaves_a_channel_with_open_gops_to_the_player(tmp_path, monkeypatch):
    monkeypatch.setitem(CODECS, "h264", OPEN["h264"])
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    (film / "master.mpd").write_text(live_manifests(film)["even"])
    async with origin(film, Home()) as town, origin(root(town), Home(), village_cache_bytes=32_000_000) as villager:
        assert (await fetch(villager, "/master.mpd", headers={"User-Agent": "Mozilla"})).count(b" height=") == len(
            HEIGHTS
        )


@in_a_loop
async def test_a_slow_server_is_asked_for_two_renditions_at_once(tmp_path):
    async def answer(request):
        if request.path.endswith(".m4s"):
            async with asyncio.timeout(10):
                await pairs.wait()
        return web.FileResponse(tmp_path / "film" / request.match_info["name"])

    pairs = asyncio.Barrier(2)
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, tmp_path / "film")
    async with server(answer) as url, origin(url, Home()) as player:
        assert (await fetch(player, "/master.mpd", headers={"User-Agent": "VLC"})).count(b" height=") == 1


@pytest.mark.slow
@pytest.mark.parametrize("layout", ["ffmpeg HLS, fMP4", "ffmpeg HLS, MPEG-TS"])
@in_a_loop
async def test_no_frame_is_garbled_in_a_title_whose_gops_are_open_only_later(tmp_path, monkeypatch, layout):
    choices = itertools.cycle([2, 1])
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    monkeypatch.setitem(CODECS, "h264", f"{OPEN['h264']} -force_key_frames 1,2 -forced-idr 1")
    LAYOUTS[layout].pack(tmp_path, tmp_path / "film")
    low, middle, high = [await frames(encoded(tmp_path, "h264", index)) for index in range(3)]
    async with serving(tmp_path, proxied=True) as player:
        assert await frames(f"{root(player)}/film/master.auto.m3u8") == high[:10] + middle[10:20] + low[20:]


@in_a_loop
async def test_ffmpeg_is_given_every_rendition_of_a_live_channel_with_open_gops_and_the_status_says_why(
    tmp_path, monkeypatch
):
    monkeypatch.setitem(CODECS, "h264", OPEN["h264"])
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    (film / "master.mpd").write_text(live_manifests(film)["even"])
    async with serving(tmp_path, proxied=True) as player:
        assert len(await links(player, "/film/master.mpd", headers={"User-Agent": "Lavf"})) == len(HEIGHTS)
        assert "open GOPs" in (await (await player.get("/film/master.mpd?airfare-status")).json())["not_steered"]
