"""In an open GOP, a segment's first frames refer to the segment before, so no other rendition may follow that."""

from dataclasses import replace

import pytest

from airfare_video.viewers.chooser import Chooser
from tests.video.home import fetch, in_a_loop, root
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-open-gops-were-garbled.md")
@in_a_loop
async def test_a_title_whose_gops_are_open_only_later_is_left_to_the_player_too(tmp_path, monkeypatch):
    monkeypatch.setitem(CODECS, "h264", f"{OPEN['h264']} -force_key_frames 1 -forced-idr 1")
    LAYOUTS["ffmpeg HLS, fMP4"].pack(tmp_path, tmp_path / "film")
    async with serving(tmp_path, proxied=True) as player:
        assert (await player.get("/film/master.auto.m3u8")).status == 501
