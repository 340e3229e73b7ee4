"""The origin must never answer with success and the wrong bytes."""

import asyncio
import re
import shlex
import shutil
import subprocess
import time
from itertools import pairwise

import pytest
from aiohttp import ClientError, web

from airfare.model.stream import State
from airfare_video.errors import CannotAdapt
from airfare_video.manifests import dash, mp4
from airfare_video.packager import ffmpeg
from airfare_video.sources import catalogue
from airfare_video.viewers.booking import Terms
from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, origin, root, server, until_told
from tests.video.titles import MASTER, OF_TITLE, box, segment

VLC = {"User-Agent": "VLC/3.0.21 LibVLC/3.0.21"}
CHOSEN_TS = "/master.m3u8.track-auto-1.ts"
"""As the playlist that the origin writes names the second segment."""


@pytest.fixture(autouse=True)
def no_slow_start(monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.chooser.STEADY_SEGMENTS", 0)


async def resumed(player, url, first_part, headers):
    """What a player holds after it has asked for the rest of a download that was cut; None if it got an error."""
    response = await player.get(url, headers=headers | {"Range": f"bytes={len(first_part)}-"})
    if not response.ok:
        return None
    return (first_part if response.status == 206 else b"") + await response.read()


def urls_in(playlist: bytes) -> list[str]:
    return [line for line in playlist.decode().split() if not line.startswith("#")]


async def server_chosen(player, manifest="/master.auto.m3u8"):
    """The content of each segment that is served with success. A refusal is a right answer, and gives none."""
    if not (response := await player.get(manifest)).ok:
        return []
    served = []
    for url in urls_in(await fetch(player, "/" + urls_in(await response.read())[-1])):
        try:
            served.append(await fetch(player, f"/{url}"))
        except ClientError:
            break
    return served


@in_a_loop
async def test_a_player_that_is_given_one_track_keeps_the_films_subtitles(tmp_path):
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 2, f"-s {size} -hls_time 1")
    about = 'NAME="English, plain",LANGUAGE="en",FORCED=YES'
    listed = f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",{about},URI="en.m3u8"\n'
    (tmp_path / "master.m3u8").write_text(MASTER.replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION') + listed)
    (tmp_path / "en.m3u8").write_text("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\nen.vtt\n#EXT-X-ENDLIST\n")
    (tmp_path / "en.vtt").write_text("WEBVTT\n")
    async with origin(tmp_path, Home()) as player:
        master = await fetch(player, "/master.m3u8", headers=VLC)
        found = re.search(f'TYPE=SUBTITLES,GROUP-ID="(.*)",{about},URI="(.*)"', master.decode())
        assert found and f'SUBTITLES="{found[1]}"'.encode() in master and master.count(b"STREAM-INF") == 1
        (url,) = urls_in(await fetch(player, f"/{found[2]}", headers=VLC))
        assert await fetch(player, f"/{url}", headers=VLC) == b"WEBVTT\n"


@pytest.mark.parametrize(
    ("text", "is_listed"),
    [("en.webvtt", True), ("http://elsewhere.example/en.vtt", False), ("en.m4s", False), (None, False)],
)
@in_a_loop
async def test_only_subtitles_that_can_be_served_as_text_are_listed_for_such_a_player(tmp_path, text, is_listed):
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 2, f"-s {size} -hls_time 1")
    listed = '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",NAME="English",URI="en.m3u8"\n'
    (tmp_path / "master.m3u8").write_text(MASTER.replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION') + listed)
    if text:
        (tmp_path / "en.m3u8").write_text(f"#EXTM3U\n#EXTINF:2,\n{text}\n#EXT-X-ENDLIST\n")
    (tmp_path / "en.webvtt").write_text("WEBVTT\n")
    async with origin(tmp_path, Home()) as player:
        assert (b"SUBTITLES" in await fetch(player, "/master.m3u8", headers=VLC)) == is_listed
        assert await fetch(player, "/en.webvtt", headers=VLC) == b"WEBVTT\n"


@in_a_loop
async def test_subtitles_are_read_together_and_one_that_stalls_does_not_hold_up_the_film(tmp_path):
    async def answer(request):
        if not request.path.startswith("/text"):
            return web.FileResponse(tmp_path / request.match_info["name"])
        asked.add(request.path)
        if len(asked) == 3:
            all_asked.set()
        await (ended if request.path == "/text0.m3u8" else all_asked).wait()
        return web.Response(text="#EXTM3U\n#EXTINF:2,\ntext.vtt\n#EXT-X-ENDLIST\n")

    asked, all_asked, ended = set(), asyncio.Event(), asyncio.Event()
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 2, f"-s {size} -hls_time 1")
    listed = "".join(f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",NAME="text{n}",URI="text{n}.m3u8"\n' for n in range(3))
    (tmp_path / "master.m3u8").write_text(MASTER.replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION') + listed)
    async with server(answer) as url, origin(url, Home()) as player:
        try:
            master = await asyncio.wait_for(fetch(player, "/master.m3u8", headers=VLC), 15)
        finally:
            all_asked.set()
            ended.set()
    assert re.findall(rb'NAME="(text\d)"', master) == [b"text1", b"text2"]


@in_a_loop
async def test_many_subtitles_are_all_listed_from_a_server_that_allows_ten_connections(tmp_path):
    async def answer(request):
        if not request.path.startswith("/text"):
            return web.FileResponse(tmp_path / request.match_info["name"])
        if connections.locked():
            raise web.HTTPServiceUnavailable
        async with connections:
            await asyncio.sleep(0.1)
        return web.Response(text="#EXTM3U\n#EXTINF:2,\ntext.vtt\n#EXT-X-ENDLIST\n")

    connections = asyncio.Semaphore(10)
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 2, f"-s {size} -hls_time 1")
    listed = "".join(f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",NAME="{n}",URI="text{n}.m3u8"\n' for n in range(30))
    (tmp_path / "master.m3u8").write_text(MASTER.replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION') + listed)
    async with server(answer) as url, origin(url, Home()) as player:
        assert (await fetch(player, "/master.m3u8", headers=VLC)).count(b"TYPE=SUBTITLES") == 30


@in_a_loop
async def test_subtitles_from_a_slow_server_do_not_keep_a_playlist_past_gstreamers_patience(tmp_path):
    async def answer(request):
        await asyncio.sleep(delays_s.pop() if delays_s else 2 * request.path.startswith("/text"))
        if request.path.startswith("/text"):
            return web.Response(text="#EXTM3U\n#EXTINF:2,\ntext.vtt\n#EXT-X-ENDLIST\n")
        return web.FileResponse(tmp_path / request.match_info["name"])

    delays_s = [3.5, 3.5]
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 2, f"-s {size} -hls_time 1")
    listed = "".join(f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",NAME="{n}",URI="text{n}.m3u8"\n' for n in range(40))
    (tmp_path / "master.m3u8").write_text(MASTER.replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION') + listed)
    async with server(answer) as url, origin(url, Home()) as player, asyncio.timeout(15):
        assert b"TYPE=SUBTITLES" in await fetch(player, "/master.m3u8", headers={"User-Agent": "GStreamer"})


@in_a_loop
async def test_a_subtitle_segment_costs_a_slow_server_one_answer(tmp_path):
    async def answer(request):
        asked.append(request.path)
        return web.FileResponse(tmp_path / request.match_info["name"])

    asked = []
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 2, f"-s {size} -hls_time 1")
    listed = '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",NAME="en",URI="en.m3u8"\n'
    (tmp_path / "master.m3u8").write_text(MASTER.replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION') + listed)
    (tmp_path / "en.m3u8").write_text("#EXTM3U\n#EXTINF:2,\nen.vtt\n#EXT-X-ENDLIST\n")
    (tmp_path / "en.vtt").write_text("WEBVTT\n")
    async with server(answer) as url, origin(url, Home()) as player:
        await fetch(player, "/master.m3u8", headers=VLC)
        await asyncio.sleep(2 * catalogue.FRESH_S)
        asked.clear()
        await fetch(player, "/en.vtt", headers=VLC)
    assert asked == ["/en.vtt"]


# A resumed download


@in_a_loop
async def test_a_download_that_is_resumed_after_the_origins_restart_is_not_spliced_from_two_renditions(title):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    async with server(files) as url:
        async with origin(url, Home()) as player:
            await fetch(player, "/manifest.mpd", headers=VLC)  # It lists only the lowest rendition.
            first_part = (await fetch(player, f"/low-02.m4s{OF_TITLE}", headers=VLC))[:26]
            assert first_part == segment("high", 2)[:26]
        async with origin(url, Home()) as player:
            held = await resumed(player, f"/low-02.m4s{OF_TITLE}", first_part, VLC)
    assert held in (None, segment("low", 2), segment("middle", 2), segment("high", 2))


@in_a_loop
async def test_a_resumed_download_is_not_spliced_because_a_second_player_in_the_house_fetched_that_segment(title):
    url = "/manifest.mpd.track-auto-2.m4s"
    async with origin(title, home := Home()) as player:
        first_part = (await fetch(player, url, headers=VLC))[:26]
        assert first_part == segment("high", 2)[:26]
        home.grant(State.ACTIVE, 500)  # A fade cuts the first player's download.
        await until_told(player, "CMSD-Dynamic", "mb=389")
        assert await fetch(player, url, headers={"User-Agent": "mpv"}) == segment("low", 2)
        held = await resumed(player, url, first_part, VLC)
    assert held in (None, segment("low", 2), segment("high", 2))


@in_a_loop
async def test_a_resumed_download_is_not_spliced_because_a_second_player_came_by_the_films_other_manifest(title):
    shutil.copy(title / "manifest.mpd", title / "other.mpd")
    async with origin(title, home := Home()) as player:
        await fetch(player, "/manifest.mpd", headers=VLC)
        first_part = (await fetch(player, f"/low-02.m4s{OF_TITLE}", headers=VLC))[:26]
        assert first_part == segment("high", 2)[:26]
        home.grant(State.ACTIVE, 500)
        await until_told(player, "CMSD-Dynamic", "mb=389")
        await fetch(player, "/other.mpd", headers=VLC)
        home.grant(State.ACTIVE, 1000)
        assert await fetch(player, "/other.mpd.track-auto-2.m4s", headers=VLC) != segment("high", 2)
        held = await resumed(player, f"/low-02.m4s{OF_TITLE}", first_part, VLC)
    assert held in (None, *(segment(rendition, 2) for rendition in ("low", "middle", "high")))


@in_a_loop
async def test_a_resumed_download_is_not_spliced_because_it_began_before_the_title_was_known(title):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    async with server(files) as url, origin(url, Home()) as player:
        first_part = (await fetch(player, "/low-02.m4s", headers=VLC))[:26]
        await fetch(player, "/manifest.mpd", headers=VLC)
        while await fetch(player, f"/low-02.m4s{OF_TITLE}", headers=VLC) == segment("low", 2):
            await asyncio.sleep(0.05)
        held = await resumed(player, "/low-02.m4s", first_part, VLC)
    assert held in (None, *(segment(rendition, 2) for rendition in ("low", "middle", "high")))


@in_a_loop
async def test_a_resumed_download_is_not_spliced_because_it_began_before_its_segment_was_listed(channel):
    text, url = (channel / "manifest.mpd").read_text().replace('<S d="5"/>', ""), f"/low-09.m4s{OF_TITLE}"
    (channel / "manifest.mpd").write_text(text)
    async with origin(channel, Home(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/manifest.mpd", headers=VLC)
        first_part = (await fetch(player, url, headers=VLC))[:26]
        assert first_part == segment("low", 9)[:26]
        (channel / "manifest.mpd").write_text(text.replace('r="7"', 'r="8"'))
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        assert await fetch(player, url, headers={"User-Agent": "mpv"}) == segment("high", 9)
        held = await resumed(player, url, first_part, VLC)
    assert held in (None, segment("low", 9), segment("high", 9))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-closed-range-was-spliced.md")
@in_a_loop
async def test_a_download_that_is_resumed_with_a_closed_range_across_the_upgrade_is_not_spliced(title):
    whole = segment("high", 2)  # as release 1.0.0 sent it under the name of the lowest rendition's file
    async with origin(title, Home()) as player:
        rest = await player.get("/low-02.m4s", headers=VLC | {"Range": f"bytes=26-{len(whole) - 1}"})
        held = (whole[:26] if rest.status == 206 else b"") + await rest.read()
    assert held in (segment("low", 2), whole)


@pytest.mark.parametrize("query", ["", OF_TITLE], ids=["its own name", "the manifest's URL"])
@pytest.mark.parametrize("cut", [26, 40])
@in_a_loop
async def test_a_download_that_is_resumed_with_a_closed_range_after_a_restart_is_not_spliced(title, query, cut):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    async with server(files) as url:
        async with origin(url, Home()) as player:
            await fetch(player, "/manifest.mpd", headers=VLC)
            whole = await fetch(player, f"/low-02.m4s{query}", headers=VLC)
        async with origin(url, Home()) as player:
            rest = await player.get(f"/low-02.m4s{query}", headers=VLC | {"Range": f"bytes={cut}-{len(whole) - 1}"})
            held = (whole[:cut] if rest.status == 206 else b"") + await rest.read()
    assert held in (segment("low", 2), segment("high", 2))


@pytest.mark.parametrize("way", ["another suffix", "another film is open"])
@in_a_loop
async def test_a_restarted_origin_that_does_not_know_the_title_sends_a_resumed_segment_whole(title, way):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    name = "film-2.mp4" if way == "another suffix" else "film-2.m4s"
    (title / name).write_bytes(whole := segment("low", 2))
    async with server(files) as url, origin(url, Home()) as player:
        if way == "another film is open":
            await fetch(player, "/manifest.mpd", headers=VLC)
        response = await player.get(f"/{name}", headers=VLC | {"Range": "bytes=26-"})
        assert (response.status, await response.read()) == (200, whole)


@in_a_loop
async def test_an_origin_that_does_not_know_the_title_still_serves_ranges_of_long_files(title):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    (title / "film.mp4").write_bytes(film := box(b"ftyp", bytes(1000)))
    (title / "film.ts").write_bytes(packets := b"G".ljust(188) * 5)
    async with server(files) as url, origin(url, Home()) as player:
        assert await fetch(player, "/film.mp4", headers=VLC | {"Range": "bytes=26-"}) == film[26:]
        assert await fetch(player, "/film.ts", headers=VLC | {"Range": "bytes=188-563"}) == packets[188:564]
        (title / "encrypted.ts").write_bytes(packets), (title / "segments.mp4").write_bytes(box(b"styp", bytes(99)))
        for name in "encrypted.ts", "segments.mp4":
            assert (await player.get(f"/{name}", headers=VLC | {"Range": "bytes=16-47"})).status == 206


@pytest.mark.parametrize("name", ["recording.mp4", "recording.ts"])
@in_a_loop
async def test_a_player_can_seek_in_a_long_recording_that_no_playlist_lists(title, name):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    packets = b"G".ljust(188) * 80_000  # two minutes at 1 Mbps
    (title / name).write_bytes(packets if name.endswith(".ts") else box(b"ftyp", b"") + box(b"mdat", packets))
    async with server(files) as url, origin(url, Home()) as player:
        response = await player.get(f"/{name}", headers={"User-Agent": "libmpv", "Range": "bytes=11280000-"})
        assert response.status == 206


@pytest.mark.parametrize("way", ["two at once", "a title is opened above it"])
@in_a_loop
async def test_a_restarted_origin_goes_on_serving_the_ranges_of_a_film_that_it_does_not_know(title, way):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    def part(name):
        return fetch(player, f"/parts/{name}.mp4", headers={"Range": "bytes=10-19"})

    (title / "parts").mkdir()
    for name in "picture", "sound":
        (title / f"parts/{name}.mp4").write_bytes(bytes(range(100)))
    async with server(files) as url, origin(url, Home()) as player:
        if way == "two at once":
            await asyncio.gather(part("picture"), part("sound"))
        else:
            await part("picture")
            await fetch(player, "/manifest.mpd", headers=VLC), await fetch(player, "/low-01.m4s", headers=VLC)
        assert await part("picture") == await part("sound") == bytes(range(10, 20))


def transport_stream(path, length_s, options=""):
    encoding = f"-f lavfi -i testsrc2=s=64x36:r=10 -f lavfi -i sine -t {length_s} -c:v libx264 -g 10 {options}"
    ffmpeg.run([*encoding.split(), str(path)])
    return path.read_bytes()


@pytest.mark.parametrize(
    ("length_s", "options", "is_a_segment"),
    [
        (2, "", True),
        (20, "-muxrate 4M", True),
        (2, "-vn", True),
        (20, f"-output_ts_offset {2**33 // 90_000 - 8}", True),
        (40, "", False),
        (40, "-vn", False),
        (40, f"-output_ts_offset {2**33 // 90_000 - 8}", False),
    ],
)
@in_a_loop
async def test_a_restarted_origin_tells_a_segment_from_a_recording_by_its_timestamps(
    tmp_path, length_s, options, is_a_segment
):
    async def files(request):
        return web.FileResponse(tmp_path / request.match_info["name"])

    whole = transport_stream(tmp_path / "some.ts", length_s, options)
    async with server(files) as url, origin(url, Home()) as player:
        response = await player.get("/some.ts", headers=VLC | {"Range": "bytes=1000-"})
        assert (response.status, response.content_length) == (
            (200, len(whole)) if is_a_segment else (206, len(whole) - 1000)
        )


@pytest.mark.parametrize(("has_just_restarted", "status"), [(False, 206), (True, 200)])
@in_a_loop
async def test_a_player_can_seek_in_a_short_recording_that_it_has_opened(tmp_path, has_just_restarted, status):
    """Just after a restart, the request may be another player's, which holds a part of another rendition."""

    async def files(request):
        return web.FileResponse(tmp_path / request.match_info["name"])

    transport_stream(tmp_path / "clip.ts", 2)
    terms = Terms(began_at=time.monotonic() + 600) if has_just_restarted else Terms()
    async with server(files) as url, origin(url, Home(), terms=terms) as player:
        await fetch(player, "/clip.ts", headers=VLC | {"Range": "bytes=0-"})
        assert (await player.get("/clip.ts", headers=VLC | {"Range": "bytes=1000-"})).status == status


@in_a_loop
async def test_a_player_can_seek_in_a_short_recording_after_a_film_whose_renditions_were_chosen(title):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    transport_stream(title / "clip.ts", 2)
    async with server(files) as url, origin(url, Home()) as player:
        assert await fetch(player, f"/low-02.m4s{OF_TITLE}", headers=VLC) == segment("high", 2)
        await fetch(player, "/clip.ts", headers=VLC | {"Range": "bytes=0-"})
        assert (await player.get("/clip.ts", headers=VLC | {"Range": "bytes=1000-"})).status == 206


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/no-seeking-in-a-plain-ts-file.md")
def test_a_player_can_seek_in_a_short_recording_just_after_the_origins_start(tmp_path):
    test_a_player_can_seek_in_a_short_recording_that_it_has_opened(
        tmp_path=tmp_path, has_just_restarted=True, status=206
    )


@in_a_loop
async def test_no_other_rendition_is_sent_under_the_name_of_a_segment_that_could_pass_for_a_recording(tmp_path):
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 80, f"-s {size} -hls_time 40")
    (tmp_path / "master.m3u8").write_text(MASTER)
    (home := Home()).kbps = 500
    async with origin(tmp_path, home) as player:
        await fetch(player, "/master.m3u8", headers=VLC)
        assert await fetch(player, "/high1.ts", headers=VLC) == (high := (tmp_path / "high1.ts").read_bytes())
        assert await fetch(player, CHOSEN_TS, headers=VLC) == (low := (tmp_path / "low1.ts").read_bytes())
    async with origin(tmp_path, Home()) as restarted:
        assert await resumed(restarted, CHOSEN_TS, low[:1000], VLC) in (low, high)


@in_a_loop
async def test_a_resumed_download_is_not_spliced_because_its_segment_has_left_the_live_window(channel):
    text = (channel / "manifest.mpd").read_text().replace('<S d="5"/>', "")
    (channel / "manifest.mpd").write_text(text)
    async with origin(channel, Home()) as player:
        await fetch(player, "/manifest.mpd", headers=VLC)
        first_part = (await fetch(player, f"/low-02.m4s{OF_TITLE}", headers=VLC))[:26]
        assert first_part == segment("high", 2)[:26]
        later = text.replace('t="0"', 't="40"').replace('timescale="10"', 'timescale="10" startNumber="3"')
        (channel / "manifest.mpd").write_text(later)
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        held = await resumed(player, f"/low-02.m4s{OF_TITLE}", first_part, VLC)
    assert held in (None, segment("low", 2), segment("high", 2))


@in_a_loop
async def test_a_resumed_download_is_not_spliced_because_the_timestamps_cannot_be_read_for_a_moment(tmp_path):
    for name, size in (("low", "64x36"), ("high", "128x72")):
        encoding = f"-f lavfi -i testsrc2=s={size}:r=10 -t 4 -c:v libx264 -preset ultrafast -g 10"
        packing = "-f hls -hls_time 1 -hls_flags omit_endlist"
        await asyncio.to_thread(ffmpeg.run, [*f"{encoding} {packing}".split(), str(tmp_path / f"{name}.m3u8")])
    (tmp_path / "master.m3u8").write_text(MASTER)
    low, high = ((tmp_path / f"{name}1.ts").read_bytes() for name in ("low", "high"))
    async with origin(tmp_path, Home()) as player:
        await fetch(player, "/master.m3u8", headers=VLC)
        assert await fetch(player, CHOSEN_TS, headers=VLC) == high
        (tmp_path / "high3.ts").rename(tmp_path / "away")
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        assert await resumed(player, CHOSEN_TS, high[:1000], VLC) in (None, low, high)
        (tmp_path / "away").rename(tmp_path / "high3.ts")
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        assert await resumed(player, CHOSEN_TS, low[:1000], VLC) in (None, low, high)


@in_a_loop
async def test_a_download_that_has_left_the_live_window_is_not_spliced_after_a_second_player_has_gone_on(channel):
    text = (channel / "manifest.mpd").read_text().replace('<S d="5"/>', "").replace('r="7"', 'r="19"')
    (channel / "manifest.mpd").write_text(text)
    for name in ("low", "middle", "high"):
        for number in range(3, 21):
            (channel / f"{name}-{number:02}.m4s").write_bytes(segment(name, number))
    async with origin(channel, Home(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/manifest.mpd", headers=VLC)
        first_part = (await fetch(player, f"/low-02.m4s{OF_TITLE}", headers=VLC))[:26]
        assert first_part == segment("high", 2)[:26]
        for number in range(3, 21):
            await fetch(player, f"/low-{number:02}.m4s{OF_TITLE}", headers={"User-Agent": "mpv"})
        later = text.replace('t="0"', 't="40"').replace('timescale="10"', 'timescale="10" startNumber="3"')
        (channel / "manifest.mpd").write_text(later)
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        held = await resumed(player, f"/low-02.m4s{OF_TITLE}", first_part, VLC)
    assert held in (None, segment("low", 2), segment("middle", 2), segment("high", 2))


@in_a_loop
async def test_a_resumed_download_is_not_spliced_because_it_began_while_the_timestamps_could_not_be_read(tmp_path):
    for name, size in (("low", "64x36"), ("high", "128x72")):
        encoding = f"-f lavfi -i testsrc2=s={size}:r=10 -t 4 -c:v libx264 -preset ultrafast -g 10"
        packing = "-f hls -hls_time 1 -hls_flags omit_endlist"
        await asyncio.to_thread(ffmpeg.run, [*f"{encoding} {packing}".split(), str(tmp_path / f"{name}.m3u8")])
    (tmp_path / "master.m3u8").write_text(MASTER)
    low, high = ((tmp_path / f"{name}1.ts").read_bytes() for name in ("low", "high"))
    async with origin(tmp_path, Home(), terms=Terms(idle_s=600)) as player:
        await fetch(player, "/master.m3u8", headers=VLC)
        assert await fetch(player, "/master.m3u8.track-auto-0.ts", headers=VLC) == (tmp_path / "high0.ts").read_bytes()
        (tmp_path / "high3.ts").rename(tmp_path / "away")
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        first_part = (await fetch(player, CHOSEN_TS, headers=VLC))[:1000]
        assert first_part == low[:1000] != high[:1000]
        (tmp_path / "away").rename(tmp_path / "high3.ts")
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        held = await resumed(player, CHOSEN_TS, first_part, VLC)
    assert held in (None, low, high)


@pytest.mark.parametrize("url", [f"/low-02.m4s{OF_TITLE}", "/manifest.mpd.track-auto-2.m4s"])
@in_a_loop
async def test_a_download_is_not_spliced_because_a_second_player_is_quicker_to_ask_after_the_origins_restart(
    title, url
):
    async with origin(title, Home()) as player:
        first_part = (await fetch(player, url, headers=VLC))[:26]
        assert first_part == segment("high", 2)[:26]
    (home := Home()).kbps = 500
    async with origin(title, home, terms=Terms(began_at=time.monotonic() + 600)) as player:
        assert await fetch(player, url, headers=VLC) == segment("low", 2)
        held = await resumed(player, url, first_part, VLC)
    assert held in (None, segment("low", 2), segment("high", 2))


@pytest.mark.parametrize("forgets", ["the segment", "the screen"])
@in_a_loop
async def test_a_download_is_not_spliced_because_the_origin_forgot_it_before_a_second_player_asked(
    title, monkeypatch, forgets
):
    monkeypatch.setattr("airfare_video.viewers.resumes.REMEMBERED_SEGMENTS", 3)
    url = "/manifest.mpd.track-auto-2.m4s"
    async with origin(title, home := Home(), terms=Terms(idle_s=600)) as player:
        first_part = (await fetch(player, url, headers=VLC))[:26]
        assert first_part == segment("high", 2)[:26]
        if forgets == "the screen":
            await player.post("/manifest.mpd")
        for number in range(3, 7 if forgets == "the segment" else 4):
            await fetch(player, f"/manifest.mpd.track-auto-{number}.m4s", headers=VLC)
        home.grant(State.ACTIVE, 500)
        await until_told(player, "CMSD-Dynamic", "mb=389")
        assert await fetch(player, url, headers=VLC) == segment("low", 2)
        held = await resumed(player, url, first_part, VLC)
    assert held in (None, segment("low", 2), segment("high", 2))


@in_a_loop
async def test_a_sound_segment_is_still_resumed_by_a_player_for_which_the_origin_chooses(channel):
    async with origin(channel, Home(), terms=Terms(began_at=time.monotonic())) as player:
        assert await fetch(player, f"/low-02.m4s{OF_TITLE}", headers=VLC) == segment("high", 2)
        rest = await fetch(player, f"/sound-02.m4s{OF_TITLE}", headers=VLC | {"Range": "bytes=9-"})
        assert rest == segment("sound", 2)[9:]


# Renditions that do not line up


def write_hls(folder, **renditions):
    """Each rendition is its first number, and the lengths of its segments. A segment says which seconds it shows."""
    (folder / "master.m3u8").write_text(MASTER)
    for name, (first_number, lengths) in renditions.items():
        lines, start = ["#EXTM3U", "#EXT-X-TARGETDURATION:4", f"#EXT-X-MEDIA-SEQUENCE:{first_number}"], 0
        for length in lengths:
            (folder / f"{name}-{start}.ts").write_text(f"{start} {start + length}")
            lines += [f"#EXTINF:{length},", f"{name}-{start}.ts"]
            start += length
        (folder / f"{name}.m3u8").write_text("\n".join([*lines, "#EXT-X-ENDLIST", ""]))


@pytest.mark.parametrize(
    "high",
    [(0, [2, 2, 4, 2, 2, 2, 2]), (1, [2] * 8), (0, [2, 2, 2, 2, 8])],
    ids=["one cut is missing", "it counts from another number", "its last segment is long"],
)
@in_a_loop
async def test_a_change_of_rendition_neither_skips_nor_repeats_any_of_the_film(tmp_path, monkeypatch, high):
    choices = iter([0, 0, 0, 1, 1, 0, 0, 0])
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    write_hls(tmp_path, low=(0, [2] * 8), high=high)
    async with origin(tmp_path, Home()) as player:
        shown = [tuple(map(int, each.split())) for each in await server_chosen(player)]
    assert [start for start, _ in shown[1:]] == [end for _, end in shown[:-1]], shown


@pytest.mark.parametrize("kind", ["mpegts", "fmp4"])
@pytest.mark.parametrize("ahead", [0, 1])
@in_a_loop
async def test_live_hls_renditions_stand_in_for_each_other_only_if_they_count_alike(tmp_path, kind, ahead):
    """The playlists look the same either way. Only the segments' timestamps differ."""
    for name, first_s in (("low", 0), ("high", ahead)):
        encoding = "-f lavfi -i testsrc2=s=64x36:r=10 -t 6 -c:v libx264 -preset ultrafast -g 10"
        packing = f"-f hls -hls_time 1 -hls_list_size 0 -hls_segment_type {kind} -hls_fmp4_init_filename {name}.mp4"
        await asyncio.to_thread(ffmpeg.run, [*f"{encoding} {packing}".split(), str(path := tmp_path / f"{name}.m3u8")])
        header, *segments = path.read_text().split("#EXTINF")
        path.write_text("#EXTINF".join([header, *segments[first_s : first_s + 4]]))
    (tmp_path / "master.m3u8").write_text(MASTER)
    async with origin(tmp_path, Home()) as player:
        assert (await player.get("/master.auto.m3u8")).status == (501 if ahead else 200)
        served, suffix = await fetch(player, "/master.m3u8.track-auto-2.ts"), ".ts" if kind == "mpegts" else ".m4s"
        assert served.endswith((tmp_path / f"{'low' if ahead else 'high'}2{suffix}").read_bytes()[-1000:])
        assert (await fetch(player, "/master.m3u8", headers=VLC)).count(b"STREAM-INF") == (2 if ahead else 1)


@in_a_loop
async def test_a_live_hls_rendition_whose_timestamps_cannot_be_read_does_not_stand_in_for_the_lowest(tmp_path):
    """It counts from 1 and the lowest from 0, which looks like a playlist that was written a moment sooner."""
    write_hls(tmp_path, low=(0, [2] * 4), high=(1, [2] * 4))
    for path in (tmp_path / "low.m3u8", tmp_path / "high.m3u8"):
        path.write_text(path.read_text().replace("#EXT-X-ENDLIST\n", ""))
    async with origin(tmp_path, Home()) as player:
        assert await fetch(player, "/master.m3u8.track-auto-2.ts") == b"4 6"


@in_a_loop
async def test_a_live_dash_rendition_that_counts_from_another_number_does_not_stand_in_for_the_lowest(channel):
    text = (channel / "manifest.mpd").read_text().replace('<S d="5"/>', "")
    own = '><SegmentTemplate startNumber="2"/></Representation>'
    (channel / "manifest.mpd").write_text(text.replace('height="720"/>', f'height="720"{own}'))
    async with origin(channel, Home()) as player:
        assert await fetch(player, "/manifest.mpd.track-auto-4.m4s") == segment("middle", 4)


async def sound_errors(url) -> list[str]:
    command = ffmpeg.command("-v", "error", "-i", url, "-map", "0:a:0", "-f", "null", "-")
    played = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    return [line for line in played.stderr.splitlines() if "aac" in line or played.returncode]


@in_a_loop
async def test_a_rendition_with_another_kind_of_sound_is_not_put_after_the_lowests_header(tmp_path):
    """The lowest rendition has stereo sound, and the best has 5.1, in the same segments as the picture."""
    sources = "-f lavfi -i testsrc2=s=128x72:r=10 -f lavfi -i sine=r=48000 -t 4 -map 0:v -map 1:a -map 0:v -map 1:a"
    codecs = "-c:v libx264 -preset ultrafast -g 10 -b:v:0 100k -b:v:1 600k -c:a aac -ac:a:0 2 -ac:a:1 6"
    packing = "-f hls -hls_time 1 -hls_playlist_type vod -hls_segment_type fmp4 -master_pl_name master.m3u8"
    options = shlex.split(f"{sources} {codecs} {packing} -var_stream_map 'v:0,a:0 v:1,a:1' %v.m3u8")
    await asyncio.to_thread(subprocess.run, ffmpeg.command("-v", "error", *options), cwd=tmp_path, check=True)
    assert not await sound_errors(str(tmp_path / "master.m3u8"))
    async with origin(tmp_path, Home()) as player:
        assert not await sound_errors(f"{root(player)}/master.m3u8")  # the ordinary URL


@in_a_loop
async def test_a_live_channel_that_is_spliced_while_vlc_plays_its_ordinary_url_goes_on(tmp_path):
    """ffmpeg's `append_list` puts such a tag into the playlist when it is started again."""
    write_hls(tmp_path, low=(0, [2] * 4), high=(0, [2] * 4))
    playlists = [tmp_path / "low.m3u8", tmp_path / "high.m3u8"]
    for path in playlists:
        path.write_text(path.read_text().replace("#EXT-X-ENDLIST\n", ""))
    async with origin(tmp_path, Home()) as player:
        url = "/" + urls_in(await fetch(player, "/master.m3u8", headers=VLC))[0]
        await fetch(player, url, headers=VLC)
        for path in playlists:
            path.write_text(path.read_text() + f"#EXT-X-DISCONTINUITY\n#EXTINF:2,\n{path.stem}-0.ts\n")
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        assert (await player.get(url, headers=VLC)).ok


# A live DASH channel whose segments are named by their time

LIVE = """<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="dynamic" availabilityStartTime="2020-01-01T00:00:00Z">
<Period><AdaptationSet mimeType="video/mp4"><Representation id="v" bandwidth="400000" width="480" height="270">
  <SegmentTemplate timescale="48000" media="v-$Time$.m4s"><SegmentTimeline>{picture}</SegmentTimeline></SegmentTemplate>
</Representation></AdaptationSet><AdaptationSet mimeType="audio/mp4"><Representation id="a" bandwidth="48000">
  <SegmentTemplate timescale="48000" media="a-$Time$.m4s"><SegmentTimeline>{sound}</SegmentTimeline></SegmentTemplate>
</Representation></AdaptationSet></Period></MPD>"""


def list_window(folder, first):
    """Two seconds hold 93.75 frames of AAC, so every packager cuts the sound into 94, 94, 94 and 93 of them."""

    def timeline(frame):
        cuts = [-(-number * 96_000 // frame) * frame for number in range(first, first + 11)]
        return "".join(f'<S t="{start}" d="{end - start}"/>' for start, end in pairwise(cuts))

    (folder / "manifest.mpd").write_text(LIVE.format(picture=timeline(1920), sound=timeline(1024)))


@in_a_loop
async def test_a_live_segment_keeps_its_number_from_one_playlist_to_the_next(tmp_path):
    numbers = {}
    async with origin(tmp_path, Home()) as player:
        for first in range(1800, 1805):  # an hour into the broadcast
            list_window(tmp_path, first)
            await asyncio.sleep(1.2 * catalogue.FRESH_S)
            if (response := await player.get("/manifest.mpd.track-1.m3u8")).status == 501:
                return
            playlist = await response.read()
            for number, url in enumerate(urls_in(playlist), int(re.search(rb"SEQUENCE:(\d+)", playlist)[1])):
                numbers.setdefault(url, set()).add(number)
    assert {url: its for url, its in numbers.items() if len(its) > 1} == {}


@pytest.mark.parametrize(("start", "length", "odd"), [(48_000, 96_000, None), (0, 96_096, 1806)])
def test_live_numbers_last_if_the_cuts_are_at_odd_seconds_or_one_is_late(start, length, odd):
    def timeline(first, frame):
        cuts = [(start + n * length + 4800 * (n == odd)) // frame * frame for n in range(first, first + 31)]
        return "".join(f'<S t="{start}" d="{end - start}"/>' for start, end in pairwise(cuts))

    numbers = {}
    for first in range(1770, 1810):
        title = dash.read("/a.mpd", LIVE.format(picture=timeline(first, 1), sound=timeline(first, 1024)).encode())
        for track in title.tracks:
            for part, number in track.playlist(0).numbers.items():
                assert numbers.setdefault(part, number) == number


# Redirects, ranges and boxes

FILM = b"".join(f"<segment {number}>".encode() for number in range(4))
RANGES = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + "#EXTINF:2,\n#EXT-X-BYTERANGE:11\nfilm.ts\n" * 4 + "#EXT-X-ENDLIST\n"
SEGMENTS = [FILM[start : start + 11] for start in range(0, 44, 11)]


def write_ranges(folder, film=FILM):
    (folder / "master.m3u8").write_text(MASTER)
    (folder / "film.ts").write_bytes(film)
    for name in ("low", "high"):
        (folder / f"{name}.m3u8").write_text(RANGES)


@in_a_loop
async def test_a_segment_whose_file_has_moved_is_still_only_that_segment(tmp_path):
    async def files(request):
        if request.path == "/film.ts":
            raise web.HTTPFound("/archive/film.ts")
        return web.FileResponse(tmp_path / request.path.rpartition("/")[2])

    write_ranges(tmp_path)
    async with server(files) as url, origin(url, Home()) as player:
        served = await server_chosen(player)
    assert served == SEGMENTS[: len(served)]


@in_a_loop
async def test_a_request_for_a_segment_is_never_redirected_to_a_playlist(tmp_path):
    async def files(request):
        if request.path == "/high.m3u8" and has_moved:
            raise web.HTTPFound("/archive/high.m3u8")
        return web.FileResponse(tmp_path / request.path.rpartition("/")[2])

    write_ranges(tmp_path)
    has_moved = False
    async with server(files) as url, origin(url, Home()) as player:
        assert await server_chosen(player) == SEGMENTS
        has_moved = True
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        response = await player.get("/master.m3u8.track-auto-1.ts")
        assert not response.ok or await response.read() == SEGMENTS[1]


@in_a_loop
async def test_a_segment_that_its_file_ends_within_is_not_served_as_if_it_were_whole(tmp_path):
    write_ranges(tmp_path, FILM[:27])  # as while the file is being copied
    async with origin(tmp_path, Home()) as player:
        served = await server_chosen(player)
    assert served == SEGMENTS[: len(served)]


@in_a_loop
async def test_a_range_of_a_server_that_ignores_ranges_is_that_range_and_no_more(title):
    """`python -m http.server` is such a server. The film is in one file, with a long index after its header."""
    header = (title / "init-low.m4s").read_bytes()
    (title / "film.mp4").write_bytes(header + box(b"sidx", bytes(40_000)) + segment("low", 1))

    async def whole_files(request):
        return web.Response(body=(title / request.match_info["name"]).read_bytes())

    async with server(whole_files) as url, origin(url, Home()) as player:
        try:
            served = await fetch(player, "/film.mp4", headers={"Range": f"bytes=0-{len(header) - 1}"})
        except ClientError as error:
            served = repr(error)
    assert served == header


@in_a_loop
async def test_a_range_that_the_server_sends_with_no_length_is_served(tmp_path):
    async def files(request):
        if "Range" not in request.headers:
            return web.FileResponse(tmp_path / request.match_info["name"])
        span = request.http_range
        response = web.StreamResponse(status=206, headers={"Content-Range": f"bytes {span.start}-{span.stop - 1}/44"})
        await response.prepare(request)
        await response.write(FILM[span])
        return response

    write_ranges(tmp_path)
    async with server(files) as url, origin(url, Home()) as player:
        assert await server_chosen(player) == SEGMENTS


@in_a_loop
async def test_an_answer_in_several_parts_is_not_passed_off_as_the_whole_file(title):
    async def like_nginx(request):
        parts = (
            b"--x\r\nContent-Range: bytes 0-1/44\r\n\r\n<s\r\n--x\r\nContent-Range: bytes 4-5/44\r\n\r\nme\r\n--x--\r\n"
        )
        if "," in request.headers.get("Range", ""):
            return web.Response(status=206, body=parts, headers={"Content-Type": "multipart/byteranges; boundary=x"})
        return web.Response(body=FILM)

    async with server(like_nginx) as url, origin(url, Home()) as player:
        response = await player.get("/film.ts", headers={"Range": "bytes=0-1,4-5"})
        assert response.status != 200 or await response.read() == FILM


@pytest.mark.parametrize("form", ["64 bits", "to the end"])
def test_the_size_of_a_box_of_media_is_right_after_parameters_are_put_in(form):
    frame, setup = (9).to_bytes(4) + b"a picture", mp4.Setup("H.264", ((1, 10),), 1, (10).to_bytes(4) + b"parameters")
    header = (1).to_bytes(4) + b"mdat" + (16 + len(frame)).to_bytes(8) if form == "64 bits" else bytes(4) + b"mdat"

    def moof(offset):
        run = (0x201).to_bytes(4) + (1).to_bytes(4) + offset.to_bytes(4) + len(frame).to_bytes(4)
        return box(b"moof", box(b"traf", box(b"tfhd", (0x20000).to_bytes(4) + (1).to_bytes(4)) + box(b"trun", run)))

    start = len(moof(0))
    try:
        mdat = mp4.with_parameters(moof(start + len(header)) + header + frame, setup)[start:]
    except CannotAdapt:
        return
    size = int.from_bytes(mdat[:4])
    assert {0: len(mdat), 1: int.from_bytes(mdat[8:16])}.get(size, size) == len(mdat)
