"""The origin must never answer with success and the wrong bytes."""

import asyncio
import re
import shlex
import subprocess
from contextlib import suppress
from itertools import accumulate, pairwise

import pytest
from aiohttp import ClientError, web

from airfare.model.stream import State
from airfare_video.errors import CannotAdapt
from airfare_video.manifests import mp4
from airfare_video.packager import ffmpeg
from airfare_video.sources import catalogue
from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, links, origin, root, segments_of, server, until_told
from tests.video.titles import MASTER, auto, box, init, replace_text, segment

VLC = {"User-Agent": "VLC/3.0.21 LibVLC/3.0.21"}


@pytest.fixture(autouse=True)
def no_slow_start(monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.chooser.STEADY_SEGMENTS", 0)


def urls_in(playlist: bytes) -> list[str]:
    return [line for line in playlist.decode().split() if not line.startswith("#")]


async def server_chosen(player, manifest="/master.auto.m3u8"):
    """The content of each segment that is served with success. A refusal is a right answer, and gives none."""
    served = []
    with suppress(ClientError):
        for url in await segments_of(player, manifest):
            served.append(await fetch(player, url))
    return served


@pytest.mark.parametrize("text", ["en.vtt", "http://elsewhere.example/en.vtt"])
@in_a_loop
async def test_a_player_that_is_given_one_track_keeps_the_films_subtitles(tmp_path, text):
    for name, size in (("low", "64x36"), ("high", "128x72")):
        transport_stream(tmp_path / f"{name}.m3u8", 2, f"-s {size} -hls_time 1")
    about = 'NAME="English, plain",LANGUAGE="en",FORCED=YES'
    listed = f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="t",{about},URI="en.m3u8"\n'
    (tmp_path / "master.m3u8").write_text(MASTER.replace("RESOLUTION", 'SUBTITLES="t",RESOLUTION') + listed)
    (tmp_path / "en.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n{text}\n#EXT-X-ENDLIST\n")
    (tmp_path / "en.vtt").write_text("WEBVTT\n")
    async with origin(tmp_path, Home()) as player:
        master = await fetch(player, "/master.m3u8", headers=VLC)
        found = re.search(f'TYPE=SUBTITLES,GROUP-ID="(.*)",{about},URI="(.*)"', master.decode())
        assert found and f'SUBTITLES="{found[1]}"'.encode() in master and master.count(b"STREAM-INF") == 1
        (url,) = await links(player, f"/{found[2]}", headers=VLC)
        assert str(url) == text if "//" in text else await fetch(player, url, headers=VLC) == b"WEBVTT\n"
        assert b"SUBTITLES" not in await fetch(player, "/master.auto.m3u8")


@in_a_loop
async def test_subtitles_cost_a_slow_server_nothing_until_they_are_asked_for_and_then_one_answer_each(tmp_path):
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
        [playlist] = re.findall(rb'TYPE=SUBTITLES.*URI="(.*?)"', await fetch(player, "/master.m3u8", headers=VLC))
        assert "/en.m3u8" not in asked
        await asyncio.sleep(2 * catalogue.FRESH_S)
        asked.clear()
        [text] = await links(player, f"/{playlist.decode()}", headers=VLC)
        await fetch(player, text, headers=VLC)
    assert asked == ["/en.m3u8", "/en.vtt"]


# A resumed download

COPIES = [segment(rendition, 2) for rendition in ("low", "middle", "high")]
CUT = 100
"""The renditions differ both before and after this byte."""


@in_a_loop
async def test_a_player_gets_the_rest_of_its_download_in_the_same_rendition_after_a_fade(title):
    async with origin(title, home := Home()) as player:
        url = (await segments_of(player, "/manifest.auto.m3u8"))[1]
        first_part = (await fetch(player, url))[:CUT]
        home.grant(State.ACTIVE, 500)
        await until_told(player, "CMSD-Dynamic", "mb=389")
        assert await fetch(player, url, headers={"Range": f"bytes={CUT}-"}) == segment("high", 2)[CUT:]
        assert len({copy[:CUT] for copy in COPIES}) == len({copy[CUT:] for copy in COPIES}) == 3
        assert first_part == segment("high", 2)[:CUT]


@pytest.mark.slow
@pytest.mark.parametrize("end", ["", "200"], ids=["open", "closed"])
@pytest.mark.parametrize("other", ["nobody", "another player", "a player with the same URL"])
@pytest.mark.parametrize("event", ["a fade", "a restart", "a goodbye", "it leaves the window", "it has gone on"])
@in_a_loop
async def test_a_resumed_download_is_never_spliced_from_two_renditions(channel, event, other, end):
    async with origin(channel, home := Home()) as player, origin(channel, later := Home()) as restarted:
        _, url, following, *_ = (each.path_qs for each in await segments_of(player, "/manifest.auto.m3u8"))
        first_part = (await fetch(player, url, headers=VLC))[:CUT]
        assert first_part == segment("high", 2)[:CUT]
        home.grant(State.ACTIVE, 500)
        await until_told(player, "CMSD-Dynamic", "mb=389")
        if event == "a restart":
            player, later.kbps = restarted, 500
        elif event == "a goodbye":
            await player.post("/manifest.mpd")
        elif event == "it leaves the window":
            text = (channel / "manifest.mpd").read_text().replace('t="0"', 't="40"')
            replace_text(channel / "manifest.mpd", text.replace('timescale="10"', 'timescale="10" startNumber="3"'))
            await asyncio.sleep(1.2 * catalogue.FRESH_S)
        elif event == "it has gone on":
            await fetch(player, following, headers=VLC)
        if other != "nobody":
            assert await fetch(player, auto(2, "bob") if other == "another player" else url) == segment("low", 2)
        rest = await player.get(url, headers=VLC | {"Range": f"bytes={CUT}-{end}"})
        assert (first_part if rest.status == 206 else b"") + await rest.read() in COPIES


@pytest.mark.parametrize("agent", ["VLC", "Lavf", "GStreamer", "Mozilla"])
@in_a_loop
async def test_a_files_own_name_gives_its_own_bytes_in_any_range_beside_a_steered_player(title, agent):
    async with origin(title, Home()) as player:
        player.headers["User-Agent"] = agent
        assert await fetch(player, auto(2)) == segment("high", 2)
        assert await fetch(player, "/low-02.m4s") == segment("low", 2)
        assert await fetch(player, "/low-02.m4s", headers={"Range": "bytes=26-"}) == segment("low", 2)[26:]


@in_a_loop
async def test_an_origin_that_does_not_know_the_title_still_serves_ranges_of_long_files(title):
    async def files(request):
        return web.FileResponse(title / request.match_info["name"])

    (title / "film.mp4").write_bytes(film := box(b"ftyp", bytes(1000)))
    (title / "film.ts").write_bytes(packets := b"G".ljust(188) * 5)
    async with server(files) as url, origin(url, Home()) as player:
        assert await fetch(player, "/film.mp4", headers=VLC | {"Range": "bytes=26-"}) == film[26:]
        assert await fetch(player, "/film.ts", headers=VLC | {"Range": "bytes=188-563"}) == packets[188:564]
        assert await fetch(player, "/film.ts", headers=VLC | {"Range": "bytes=16-47"}) == packets[16:48]
        (title / "segments.mp4").write_bytes(box(b"styp", bytes(99)))  # It shows no rate, and cannot play by itself.
        assert (await player.get("/segments.mp4", headers=VLC | {"Range": "bytes=16-47"})).status == 404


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
        (title / f"parts/{name}.mp4").write_bytes(film := init("low") + box(b"mdat", bytes(100)))
    async with server(files) as url, origin(url, Home()) as player:
        if way == "two at once":
            await asyncio.gather(part("picture"), part("sound"))
        else:
            await part("picture")
            await fetch(player, "/manifest.mpd", headers=VLC), await fetch(player, "/low-01.m4s", headers=VLC)
        assert await part("picture") == await part("sound") == film[10:20]


def transport_stream(path, length_s, options=""):
    encoding = f"-f lavfi -i testsrc2=s=64x36:r=10 -f lavfi -i sine -t {length_s} -c:v libx264 -g 10 {options}"
    ffmpeg.run([*encoding.split(), str(path)])
    return path.read_bytes()


@in_a_loop
async def test_a_player_can_seek_in_a_short_recording_just_after_the_origins_start(tmp_path):
    async def files(request):
        return web.FileResponse(tmp_path / request.match_info["name"])

    clip = transport_stream(tmp_path / "clip.ts", 2)
    async with server(files) as url, origin(url, Home()) as player:
        assert await fetch(player, "/clip.ts", headers=VLC | {"Range": "bytes=1000-"}) == clip[1000:]


@in_a_loop
async def test_a_player_that_was_steered_before_the_upgrade_gets_an_error_and_not_the_rest_of_another_rendition(title):
    async with origin(title, Home()) as player:
        response = await player.get("/low-02.m4s?airfare-segment-of=/manifest.mpd", headers={"Range": "bytes=26-99"})
        assert response.status == 404 and "upgraded" in await response.text()


# Renditions that do not line up


def write_hls(folder, **renditions):
    """Each rendition is its first number, and the lengths of its segments. Returns the seconds that each one shows."""
    (folder / "master.m3u8").write_text(MASTER)
    shows = {}
    for name, (first_number, lengths) in renditions.items():
        cuts = [0, *accumulate(lengths)]
        keys = f"-g 1000 -sc_threshold 0 -force_key_frames {','.join(map(str, cuts))} -b:v {len(name)}0k -hls_time 1"
        transport_stream(folder / f"{name}.m3u8", cuts[-1], f"{keys} -hls_list_size 0 -start_number {first_number}")
        for number, span in enumerate(pairwise(cuts), first_number):
            shows[(folder / f"{name}{number}.ts").read_bytes()] = span
    return shows


@pytest.mark.slow
@pytest.mark.parametrize(
    "high",
    [(0, [2, 2, 4, 2, 2, 2, 2]), (1, [2] * 8), (0, [2, 2, 2, 2, 8])],
    ids=["one cut is missing", "it counts from another number", "its last segment is long"],
)
@in_a_loop
async def test_a_change_of_rendition_neither_skips_nor_repeats_any_of_the_film(tmp_path, monkeypatch, high):
    choices = iter([0, 0, 0, 1, 1, 0, 0, 0])
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    shows = write_hls(tmp_path, low=(0, [2] * 8), high=high)
    async with origin(tmp_path, Home()) as player:
        shown = [shows[await fetch(player, url)] for url in await links(player, "/master.m3u8.track-auto.m3u8")]
    assert [start for start, _ in shown] + [16] == [0] + [end for _, end in shown], shown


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
        served, suffix = (
            await fetch(player, (await links(player, "/master.m3u8.track-auto.m3u8"))[2]),
            ".ts" if kind == "mpegts" else ".m4s",
        )
        assert served.endswith((tmp_path / f"{'low' if ahead else 'high'}2{suffix}").read_bytes()[-1000:])
        assert (await fetch(player, "/master.m3u8", headers=VLC)).count(b"STREAM-INF") == (2 if ahead else 1)


@in_a_loop
async def test_a_live_dash_rendition_that_counts_from_another_number_does_not_stand_in_for_the_lowest(channel):
    text = (channel / "manifest.mpd").read_text().replace('<S d="5"/>', "")
    own = '><SegmentTemplate startNumber="2"/></Representation>'
    (channel / "manifest.mpd").write_text(text.replace('height="720"/>', f'height="720"{own}'))
    for number in range(2, 10):
        (channel / f"high-{number:02}.m4s").write_bytes(segment("high", number - 1))
    async with origin(channel, Home()) as player:
        assert await fetch(player, auto(4)) == segment("middle", 4)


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
            again = "".join(f"#EXTINF:2,\n{path.stem}{number}.ts\n" for number in range(3))
            path.write_text(path.read_text() + f"#EXT-X-DISCONTINUITY\n{again}")
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        assert b"#EXT-X-DISCONTINUITY\n#EXTINF:2.0,\nlow0.ts" in await fetch(player, url, headers=VLC)
        assert await fetch(player, (await links(player, url))[-1]) == (tmp_path / "high1.ts").read_bytes()


@in_a_loop
async def test_a_live_channel_whose_segments_have_no_numbers_is_left_to_the_player(channel):
    (channel / "manifest.mpd").write_text((channel / "manifest.mpd").read_text().replace("Number%02d", "Time"))
    async with origin(channel, Home()) as player:
        assert "no numbers" in await (await player.get("/manifest.auto.m3u8")).text()
        assert (await fetch(player, "/manifest.mpd", headers=VLC)).count(b" height=") == 3


# Redirects, ranges and boxes

FILM = b"".join(f"<segment {number}>".encode() for number in range(4))
RANGES = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + "#EXTINF:2,\n#EXT-X-BYTERANGE:11\nfilm.ts\n" * 4 + "#EXT-X-ENDLIST\n"
SEGMENTS = [FILM[start : start + 11] for start in range(0, 44, 11)]


def write_ranges(folder, film=FILM):
    (folder / "master.m3u8").write_text(MASTER.partition("\n#EXT-X-STREAM-INF:BANDWIDTH=3")[0])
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
    assert served == SEGMENTS


@in_a_loop
async def test_a_request_for_a_segment_is_never_redirected_to_a_playlist(tmp_path):
    async def files(request):
        if request.path == "/low.m3u8" and has_moved:
            raise web.HTTPFound("/archive/low.m3u8")
        return web.FileResponse(tmp_path / request.path.rpartition("/")[2])

    write_ranges(tmp_path)
    has_moved = False
    async with server(files) as url, origin(url, Home()) as player:
        urls = await segments_of(player, "/master.auto.m3u8")
        has_moved = True
        await asyncio.sleep(1.2 * catalogue.FRESH_S)
        assert await fetch(player, urls[1]) == SEGMENTS[1]


@in_a_loop
async def test_a_segment_that_its_file_ends_within_is_not_served_as_if_it_were_whole(tmp_path):
    write_ranges(tmp_path, FILM[:27])  # as while the file is being copied
    async with origin(tmp_path, Home()) as player:
        served = await server_chosen(player)
    assert served == SEGMENTS[:2]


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


@pytest.mark.parametrize(
    ("header", "value", "status"),
    [("If-Match", '"a"', 412), ("If-Match", "*", 200), ("If-None-Match", "*", 304), ("If-None-Match", '"a"', 200)],
)
@in_a_loop
async def test_a_conditional_request_is_judged_as_for_a_file_with_no_validator(title, header, value, status):
    async with origin(title, Home()) as player:
        for url in "/manifest.mpd", "/low-01.m4s":
            assert (await player.head(url, headers={header: value})).status == status
