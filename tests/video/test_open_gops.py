"""In an open GOP, a segment's first frames refer to the segment before, so no other rendition may follow that."""

import asyncio
import re
from dataclasses import replace

import pytest
from aiohttp import web

from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, origin, root, server
from tests.video.layouts import CODECS, HEIGHTS, LAYOUTS, encoded
from tests.video.test_layouts import frames, live_manifests, serving

OPEN = {
    "hevc": CODECS["hevc"].replace("open-gop=0:", ""),  # as x265 does by default
    "h264": f"{CODECS['h264']} -x264-params open-gop=1",
}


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/open-gops-were-garbled.md")
@in_a_loop
async def test_a_title_whose_gops_are_open_only_later_is_left_to_the_player_too(tmp_path, monkeypatch):
    monkeypatch.setitem(CODECS, "h264", f"{OPEN['h264']} -force_key_frames 1 -forced-idr 1")
    LAYOUTS["ffmpeg HLS, fMP4"].pack(tmp_path, tmp_path / "film")
    async with serving(tmp_path, proxied=True) as player:
        assert (await player.get("/film/master.auto.m3u8")).status == 501


async def tracks_for_ffmpeg(folder, *texts):
    """Each manifest is asked of an origin that has just started."""
    tracks = []
    for text in texts:
        (folder / "film/master.mpd").write_text(text)
        async with serving(folder, proxied=True) as player:
            tracks.append((await fetch(player, "/film/master.mpd", headers={"User-Agent": "Lavf"})).count(b" height="))
    return tracks


@pytest.mark.parametrize("obstacle", ["open GOPs", "WebM", "encryption"])
@in_a_loop
async def test_ffmpeg_always_has_all_tracks_of_a_channel_whose_encoding_leaves_no_choice(
    tmp_path, monkeypatch, obstacle
):
    if obstacle == "open GOPs":
        monkeypatch.setitem(CODECS, "h264", OPEN["h264"])
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    edits = {
        "WebM": ("video/mp4", "video/webm"),
        "encryption": ("</AdaptationSet>", "<ContentProtection/></AdaptationSet>"),
    }
    texts = (text.replace(*edits.get(obstacle, ("", ""))) for text in live_manifests(film).values())
    assert await tracks_for_ffmpeg(tmp_path, *texts) == [len(HEIGHTS)] * 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/live-channels-stayed-at-their-lowest.md"
)
@in_a_loop
async def test_ffmpeg_keeps_its_number_of_tracks_after_a_restart_although_the_gops_could_not_be_read(
    tmp_path, monkeypatch
):
    monkeypatch.setitem(CODECS, "h264", OPEN["h264"])
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    text = live_manifests(film)["even"]
    before, after = await tracks_for_ffmpeg(tmp_path, text.replace('media="', 'media="not-yet-'), text)
    assert before == after


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/live-channels-stayed-at-their-lowest.md"
)
@in_a_loop
async def test_ffmpeg_has_all_tracks_of_a_channel_whose_renditions_are_never_cut_alike(tmp_path):
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    text = re.sub("<S .*?/>", '<S t="0" d="99999" r="2"/>', live_manifests(film)["even"], count=1)
    assert await tracks_for_ffmpeg(tmp_path, text) == [len(HEIGHTS)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/live-channels-stayed-at-their-lowest.md"
)
@in_a_loop
async def test_ffmpeg_is_not_left_to_take_the_largest_picture_of_a_channel_with_open_gops(tmp_path, monkeypatch):
    monkeypatch.setitem(CODECS, "h264", OPEN["h264"])
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    assert await tracks_for_ffmpeg(tmp_path, live_manifests(film)["even"]) == [1]


@in_a_loop
async def test_a_village_leaves_a_channel_with_open_gops_to_the_player(tmp_path, monkeypatch):
    monkeypatch.setitem(CODECS, "h264", OPEN["h264"])
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, film := tmp_path / "film")
    (film / "master.mpd").write_text(live_manifests(film)["even"])
    async with origin(film, Home()) as town, origin(root(town), Home(), village_cache_bytes=32_000_000) as villager:
        assert (await fetch(villager, "/master.mpd")).count(b" height=") == len(HEIGHTS)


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
