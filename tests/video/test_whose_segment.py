"""A file is booked with a title only if that lists it. Any other is measured, or else refused."""

import random
import subprocess
from contextlib import AsyncExitStack
from itertools import product

import pytest
from aiohttp import web

from airfare_video.manifests import dash, hls, series
from airfare_video.packager import ffmpeg
from airfare_video.sources.source import MEDIA_TYPES, SUBTITLES
from tests.video.home import Home, fetch, in_a_loop, origin, server, until
from tests.video.test_interventions import TERMS, after_a_restart
from tests.video.test_true_bookings import server_of
from tests.video.titles import MANIFEST, index_segment, init, segment

ENCRYPTED = random.Random(1).randbytes(5000)


def write_film(folder, name, bandwidth, is_encrypted=False):
    """It has one rendition. Its segments are `NAME-01.m4s` and so on."""
    folder.mkdir(exist_ok=True)
    text = MANIFEST.format(type="static").replace("340000", str(bandwidth)).replace('"low"', f'"{name}"')
    lines = (line for line in text.splitlines() if "720" not in line and "360" not in line)
    (folder / f"{name}.mpd").write_text("".join(lines))
    for number in 1, 2:
        (path := folder / f"{name}-{number:02}.m4s").write_bytes(ENCRYPTED if is_encrypted else segment(name, number))
        if not is_encrypted:
            index_segment(path, bandwidth // 1000 + 60)


@pytest.mark.parametrize("byte_range", [None, "bytes=0-4000", "bytes=1001-4000"])
@in_a_loop
async def test_an_encrypted_segment_of_no_known_title_is_refused_whatever_its_name(tmp_path, byte_range):
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        for suffix in MEDIA_TYPES.keys() - SUBTITLES:
            (tmp_path / f"1{suffix}").write_bytes(ENCRYPTED)
            response = await player.get(f"/1{suffix}", headers={"Range": byte_range} if byte_range else {})
            assert (suffix, response.status, home.starts) == (suffix, 404, {})


@pytest.mark.parametrize("name", ["a.mp4", "-movflags faststart a.mp4", "a.webm", "a.m4a", "a.aac", "a.ac3", "a.mp3"])
@in_a_loop
async def test_a_plain_file_plays_and_can_be_sought_in(tmp_path, name):
    *options, name = name.split()
    ffmpeg.run(["-f", "lavfi", "-i", "anoisesrc", "-t", "2", *options, str(tmp_path / name)])
    async with server_of(tmp_path) as url, origin(url, Home(), terms=TERMS) as player:
        assert await fetch(player, f"/{name}", headers={"Range": "bytes=999-"}) == (tmp_path / name).read_bytes()[999:]
        assert await fetch(player, f"/{name}") == (tmp_path / name).read_bytes()


@pytest.mark.parametrize("is_encrypted", [False, True], ids=["clear", "encrypted"])
@pytest.mark.parametrize("was_opened", [False, True], ids=["never opened", "opened earlier"])
@pytest.mark.parametrize("has_restarted", [False, True], ids=["while watching", "after a restart"])
@pytest.mark.parametrize("folder", ["films", "films/more", "others"])
@in_a_loop
async def test_a_segment_of_a_heavy_title_is_not_booked_as_the_light_one_that_its_screen_watched_last(
    tmp_path, folder, has_restarted, was_opened, is_encrypted
):
    write_film(tmp_path / "films", "light", 340_000)
    write_film(tmp_path / folder, "heavy", 1_540_000, is_encrypted)
    async with server_of(tmp_path) as url, AsyncExitStack() as stack:
        player = await stack.enter_async_context(origin(url, home := Home(), terms=TERMS))
        if was_opened:
            await fetch(player, f"/{folder}/heavy.mpd")
        await fetch(player, "/films/light.mpd"), await fetch(player, "/films/light-01.m4s")
        if has_restarted:
            await stack.aclose()
            player = await stack.enter_async_context(origin(url, home := after_a_restart(home), terms=TERMS))
        await player.post("/films/light.mpd")
        response = await player.head(f"/{folder}/heavy-02.m4s")
        if is_encrypted and not was_opened:
            assert response.status == 404
        else:
            await until(lambda: [each["ladder"][0][0] for each in home.running()] == [2000])


@in_a_loop
async def test_a_second_unknown_title_is_measured_however_many_files_of_the_first_were(tmp_path):
    write_film(tmp_path, "light", 340_000), write_film(tmp_path, "heavy", 1_540_000)
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        for _ in range(10):
            await fetch(player, "/light-01.m4s")
        await player.head("/heavy-01.m4s")
        await until(lambda: [each["ladder"][0][0] for each in home.running()] == [2000])


@in_a_loop
async def test_files_that_show_no_rate_do_not_end_the_measuring(tmp_path):
    write_film(tmp_path, "heavy", 1_540_000)
    (tmp_path / "heavy-00.m4s").write_bytes(init("heavy"))
    async with server_of(tmp_path) as url, origin(url, home := Home(), terms=TERMS) as player:
        for _ in range(10):
            await fetch(player, "/heavy-00.m4s")
        await player.head("/heavy-01.m4s")
        await until(lambda: [each["ladder"][0][0] for each in home.running()] == [2000])


@in_a_loop
async def test_a_folders_segment_that_no_manifest_lists_is_not_booked_as_the_title_beside_it(tmp_path):
    write_film(tmp_path, "light", 340_000), write_film(tmp_path, "heavy", 1_540_000)
    (tmp_path / "heavy.mpd").unlink()
    async with origin(tmp_path, home := Home(), terms=TERMS) as player:
        await player.head("/heavy-01.m4s")
        assert home.running()[0]["ladder"][0][0] == 2000


@pytest.mark.slow
@pytest.mark.parametrize(
    "packaging",
    [
        "-f dash -seg_duration 1 film.mpd",
        "-f dash -seg_duration 1 -use_template 0 film.mpd",
        "-f dash -seg_duration 1 -single_file 1 film.mpd",
        "-f dash -seg_duration 1 -media_seg_name $RepresentationID$$Time$.m4s film.mpd",
        "-f hls -hls_time 1 -hls_list_size 0 -hls_enc 1 -hls_enc_key 0123456789abcdef film2.m3u8",
        "-f hls -hls_time 1 -hls_list_size 0 -hls_segment_type fmp4 -master_pl_name all.m3u8 film2.m3u8",
        "-f hls -hls_time 1 -hls_list_size 0 -hls_flags single_file film2.m3u8",
    ],
)
def test_every_file_that_ffmpeg_packages_is_of_a_series_of_its_manifest(tmp_path, packaging):
    inputs = "ffmpeg -v error -f lavfi -i testsrc2=s=64x36:r=10 -f lavfi -i sine -t 12 -g 10"
    subprocess.run([*inputs.split(), *packaging.split()], cwd=tmp_path, check=True)
    name = packaging.split()[-1]
    read = dash.read_series if name.endswith("mpd") else hls.read_series
    listed = read(f"/{name}", (tmp_path / name).read_bytes(), str)
    files = [f"/{each.name}" for each in tmp_path.iterdir() if each.suffix in MEDIA_TYPES]
    assert files
    assert [file for file in [*files, "/film30.ts"] if not series.lists(listed, file)] == ["/film30.ts"]


def test_a_channel_owns_its_later_segments_and_parts_and_a_film_only_those_that_it_lists():
    text = b'#EXTM3U\n#EXTINF:2,\nch17.ts?key=1\n#EXTINF:2,\nch18.ts\n#EXT-X-PART:DURATION=1,URI="/parts/9.4.ts"\n'
    refs = "/ch17.ts", "/ch18.ts?key=2", "/ch110.ts", "/parts/9.5.ts", "/ch27.ts", "/ch120.ts", "/ch17.ts?id=2"
    for end, owned in (b"", refs[:4]), (hls.END, refs[:2]):
        assert tuple(ref for ref in refs if series.lists(hls.read_series("/ch1.m3u8", text + end, str), ref)) == owned


def test_a_signature_that_changes_at_each_reading_does_not_disown_the_segments_of_the_last():
    def members(signature):
        return series.Members.of([f"/{n}.ts?id=a&signature={signature}" for n in (1, 2)], (1, 2))

    latest = members("new").as_read_at("/a.m3u8", members("old"))
    assert [latest.include(f"/1.ts?id={title}&signature=old", 1) for title in "ab"] == [True, False]


@pytest.mark.parametrize("was_opened", [False, True], ids=["never opened", "opened earlier"])
@pytest.mark.parametrize("has_restarted", [False, True], ids=["while watching", "after a restart"])
@pytest.mark.parametrize("light", ["?id=light", ""])
@in_a_loop
async def test_titles_that_differ_only_in_their_queries_are_told_apart(tmp_path, light, has_restarted, was_opened):
    async def answer(request):
        path = tmp_path / request.query.get("id", "light") / request.match_info["name"]
        if path.suffix == ".mpd":
            return web.Response(text=path.read_text().replace("$.m4s", f"$.m4s?{request.query_string}"))
        return web.FileResponse(path)

    write_film(tmp_path / "light", "v", 340_000), write_film(tmp_path / "heavy", "v", 1_540_000)
    async with server(answer) as url, AsyncExitStack() as stack:
        player = await stack.enter_async_context(origin(url, home := Home(), terms=TERMS))
        if was_opened:
            await fetch(player, "/v.mpd?id=heavy")
        await fetch(player, f"/v.mpd{light}"), await fetch(player, f"/v-01.m4s{light}")
        if has_restarted:
            await stack.aclose()
            player = await stack.enter_async_context(origin(url, home := after_a_restart(home), terms=TERMS))
        await player.post(f"/v.mpd{light}")
        await player.head("/v-02.m4s?id=heavy")
        await until(lambda: [each["ladder"][0][0] for each in home.running()] == [2000])


@pytest.mark.parametrize("has_restarted", [False, True], ids=["while watching", "after a restart"])
@in_a_loop
async def test_playlists_that_differ_only_in_their_queries_are_told_apart(has_restarted):
    async def answer(request):
        kbps = int(request.query["id"])
        if request.path == "/master.m3u8":
            return web.Response(text=f"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\nlow.m3u8?id={kbps}\n")
        playlist = f"#EXTM3U\n#EXTINF:2,\n1.ts?id={kbps}\n".encode()
        return web.Response(body=playlist if request.path == "/low.m3u8" else bytes(250 * kbps))

    async with server(answer) as url, AsyncExitStack() as stack:
        player = await stack.enter_async_context(origin(url, home := Home(), terms=TERMS))
        await fetch(player, "/master.m3u8?id=400")
        if has_restarted:
            await stack.aclose()
            player = await stack.enter_async_context(origin(url, home := after_a_restart(home), terms=TERMS))
        await fetch(player, "/low.m3u8?id=1600"), await player.head("/1.ts?id=1600")
        await until(lambda: [each["ladder"][0][0] for each in home.running()] == [2000])


def test_a_title_owns_the_segments_of_its_later_periods():
    head, period = MANIFEST.format(type="static").removesuffix("</MPD>").split("<Period>")
    text = f"{head}<Period>{period}<Period><BaseURL>advert/</BaseURL>{period}</MPD>".encode()
    assert series.lists(dash.read_series("/film.mpd", text, str), "/advert/low-03.m4s")


@in_a_loop
async def test_no_mark_opens_a_file_that_is_beside_or_below_no_manifest(tmp_path):
    write_film(tmp_path / "film", "low", 340_000)
    (tmp_path / "private").mkdir()
    for name in "film/unlisted.m4s", "private/holiday.m4s", "stray.m4s":
        (tmp_path / name).write_bytes(segment("low", 1))
        index_segment(tmp_path / name)
    titles = "/", "", ".", "..", "/film/", "/film/low.mpd", "/film/unlisted.m4s", "/stray.m4s", "holiday.m4s", "/?x"
    async with origin(tmp_path, Home(), terms=TERMS) as player:
        await fetch(player, "/film/low.mpd"), await fetch(player, "/film/unlisted.m4s")
        for file, role, title in product(("/private/holiday.m4s", "/stray.m4s"), ("play", "auto", "endless"), titles):
            response = await player.get(url := f"{file}?airfare-{role}=,{title}")
            assert (url, response.status) == (url, 404)
