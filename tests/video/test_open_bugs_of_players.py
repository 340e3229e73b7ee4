"""The origin's part in bugs that were seen with real players. Each test asks just as its player does.

A case that passes stands beside each expected failure, to show that only the bug makes it fail.
"""

import asyncio
import re

import pytest
from aiohttp import web

from airfare_video.manifests import dash
from airfare_video.sources.catalogue import FRESH_S
from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, origin, root, server
from tests.video.layouts import LAYOUTS
from tests.video.test_layouts import live_manifests
from tests.video.test_village import quick, until_the_village_is, valley  # noqa: F401
from tests.video.titles import MASTER, OF_TITLE, init, segment


def open_bug(case, journal):
    failing = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"see journal/bug-{journal}.md")
    return pytest.param(case, marks=failing)


@pytest.mark.parametrize("opens_at", ["village", open_bug("town", "ffmpeg-bypasses-a-village")])
@in_a_loop
async def test_ffmpeg_takes_no_stream_of_its_own_from_the_town(channel, opens_at):
    """In DASH it resolves segments against the URL that it was given, and not the one that it was redirected to."""
    house = "10.1.0.1"
    headers = {"User-Agent": "Lavf/61", "X-Forwarded-For": house}
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        given = root(it.player if opens_at == "town" else it.villager) + "/manifest.mpd"
        text = await fetch(it.player, given, headers=headers)
        title = dash.read(given, text)
        await fetch(it.player, title.renditions[0].playlist(0).segments[0].part.ref, headers=headers)
        assert house not in [start["to"] for start in it.town.starts.values()]


@pytest.mark.parametrize("cuts", ["even", open_bug("odd", "gstreamer-was-held-to-an-old-decision")])
@in_a_loop
async def test_gstreamer_is_given_no_live_timeline_to_lose_its_place_in(tmp_path, cuts):
    LAYOUTS["ffmpeg DASH, timeline"].pack(tmp_path, channel := tmp_path / "channel")
    (channel / "master.mpd").write_text(live_manifests(channel)[cuts])
    async with origin(channel, Home()) as player:
        assert b"<SegmentTimeline" not in await fetch(player, "/master.mpd", headers={"User-Agent": "GStreamer"})


@pytest.mark.parametrize("codec", ["avc1", open_bug("hvc1", "a-film-in-two-codecs-stayed-at-its-lowest")])
@in_a_loop
async def test_a_far_browser_steps_up_in_whichever_codec_it_picks(title, monkeypatch, codec):
    listed = ""
    for name, height, bandwidth in ("small", 270, 340_000), ("large", 720, 3_100_000):
        listed += f'<Representation id="{name}" height="{height}" bandwidth="{bandwidth}"/>'
        (title / f"init-{name}.m4s").write_bytes(init(name, b"hvc1"))
        (title / f"{name}-02.m4s").write_bytes(segment(name, 2))
    other = f'<AdaptationSet contentType="video" codecs="hvc1">{listed}</AdaptationSet></Period>'
    (manifest := title / "manifest.mpd").write_text(manifest.read_text().replace("</Period>", other))
    monkeypatch.setattr("airfare_video.origin.playback.FAR_S", -1)
    monkeypatch.setattr(Chooser, "choose", lambda self, most: most)
    (home := Home()).kbps = 100_000
    async with origin(title, home) as player:
        player.headers["User-Agent"] = "Mozilla/5.0 Chrome/120"
        its_set = (await fetch(player, "/manifest.mpd")).decode().partition(codec)[2].partition("</AdaptationSet")[0]
        best_listed = max(re.findall(r'id="(\w+)"', its_set), key=lambda name: name in ("high", "large"))
        assert re.search(b"high|large", await fetch(player, f"/{best_listed}-02.m4s{OF_TITLE}"))


@pytest.mark.parametrize("what", ["segment", open_bug("playlist", "vlc-starts-late-with-many-subtitles")])
@in_a_loop
async def test_what_vlc_fetches_of_each_language_costs_a_slow_server_one_answer(tmp_path, what):
    """It fetches them in turn before its first picture, so each further answer delays that once for every language."""

    async def answer(request):
        asked.append(request.path)
        return web.FileResponse(tmp_path / request.match_info["name"])

    asked = []
    LAYOUTS["ffmpeg HLS, MPEG-TS"].pack(tmp_path, film := tmp_path / "film")
    listed = '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",NAME="en",URI="en.m3u8"\n'
    master = MASTER.replace("low", "0").replace("high", "2").replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION')
    (film / "master.m3u8").write_text(master + listed)
    (film / "en.m3u8").write_text("#EXTM3U\n#EXTINF:2,\nen.vtt\n#EXT-X-ENDLIST\n")
    (film / "en.vtt").write_text("WEBVTT\n")
    async with server(answer) as url, origin(url, Home()) as player:
        player.headers["User-Agent"] = "VLC"
        [playlist] = re.findall(rb'TYPE=SUBTITLES.*URI="(.*?)"', await fetch(player, "/film/master.m3u8"))
        await asyncio.sleep(2 * FRESH_S)  # as the answer for the language before takes
        asked.clear()
        await fetch(player, f"/film/{playlist.decode() if what == 'playlist' else 'en.vtt'}")
    assert len(asked) <= 1, asked
