"""Titles that other packagers have made, played through the origin by ffmpeg."""

import asyncio
import re
import subprocess
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from airfare_video.packager import ffmpeg
from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, in_a_loop, origin, root
from tests.video.layouts import CODECS, FRAMES_PER_S, HEIGHTS, LAYOUTS, SECONDS, encoded

RENDITIONS = [0, 2, 2, 1, 0, 2]
"""Of each second, as the origin is made to choose them."""
HEVC = f"{CODECS['hevc'].replace(' -tag:v hvc1', '')} -g {FRAMES_PER_S} -b:v:1 600k"


@pytest.fixture(scope="module")
def renditions(tmp_path_factory):
    return tmp_path_factory.mktemp("renditions")


@asynccontextmanager
async def serving(folder, proxied):
    app = web.Application()
    app.router.add_static("/videos", folder)
    home = Home()
    home.kbps = 100_000
    async with (
        TestServer(app) as server,
        origin(str(server.make_url("/videos")) if proxied else folder, home) as player,
    ):
        yield player


async def frames(source) -> list[str]:
    """The checksum of each frame that ffmpeg decodes."""
    options = "-v error -map 0:v:0 -s 128x72 -fps_mode passthrough -f framecrc -"
    command = ffmpeg.command("-i", str(source), *options.split())
    played = await asyncio.to_thread(subprocess.run, command, stdout=subprocess.PIPE, text=True, timeout=50, check=True)
    return [line.split(",")[5] for line in played.stdout.splitlines() if not line.startswith("#")]


@pytest.mark.slow
@pytest.mark.parametrize("proxied", [False, True], ids=["folder", "server"])
@pytest.mark.parametrize("name", [name for name in LAYOUTS if not LAYOUTS[name].obstacle])
@in_a_loop
async def test_the_server_chosen_url_changes_rendition_and_every_frame_is_as_it_was_encoded(
    renditions, tmp_path, monkeypatch, name, proxied
):
    choices = iter(RENDITIONS)
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    LAYOUTS[name].pack(renditions, tmp_path / "film")
    async with serving(tmp_path, proxied) as player:
        played = await frames(f"{root(player)}/film/master.auto.m3u8")
    originals = [await frames(encoded(renditions, LAYOUTS[name].codec, index)) for index in range(len(HEIGHTS))]
    assert played == [originals[RENDITIONS[frame // FRAMES_PER_S]][frame] for frame in range(SECONDS * FRAMES_PER_S)]


@pytest.mark.parametrize("name", ["ffmpeg DASH, timeline", "ffmpeg DASH, no timeline", "Shaka DASH, named by time"])
@in_a_loop
async def test_ffmpeg_changes_rendition_on_the_ordinary_dash_url_too(renditions, tmp_path, monkeypatch, name):
    monkeypatch.setattr(Chooser, "choose", lambda self, most: 2)
    LAYOUTS[name].pack(renditions, tmp_path / "a $film & more")
    async with serving(tmp_path, proxied=True) as player:
        played = await frames(f"{root(player)}/a%20$film%20&%20more/master.mpd".replace("$", "%24"))
    assert played == await frames(encoded(renditions, "h264", 2))


@in_a_loop
async def test_naming_a_title_in_a_url_does_not_give_out_a_file_that_belongs_to_none(renditions, tmp_path):
    LAYOUTS["ffmpeg DASH, timeline"].pack(renditions, tmp_path / "film")
    (tmp_path / "private.mp4").write_text("secret")
    async with serving(tmp_path, proxied=False) as player:
        for title in "/film/master.mpd", "/film/../film/master.mpd", "film", "/private.mp4", "/%00%ff.mpd":
            assert (await player.get(f"/private.mp4?airfare-auto=ann,{title}")).status == 404


@pytest.mark.slow
@pytest.mark.parametrize("states_codecs", [True, False], ids=["by the manifest", "by the segments"])
@pytest.mark.parametrize(
    ("higher", "status"), [("", 200), ("-c:a:1 ac3", 501), ("-c:a:1 mp3", 501), (f"-c:v:1 {HEVC}", 501)]
)
@in_a_loop
async def test_transport_streams_with_other_codecs_do_not_stand_in_for_each_other(
    renditions, tmp_path, monkeypatch, higher, status, states_codecs
):
    monkeypatch.setattr(Chooser, "choose", lambda self, most: most)
    pack_two(renditions, tmp_path, "v:0,a:0 v:1,a:1", higher)
    if not states_codecs:
        (master := tmp_path / "master.m3u8").write_text(re.sub(',CODECS="[^"]*"', "", master.read_text()))
    async with serving(tmp_path, proxied=True) as player:
        assert (await player.get("/master.auto.m3u8")).status == status
        assert len(await frames(f"{root(player)}/master.m3u8")) == SECONDS * FRAMES_PER_S


@in_a_loop
async def test_a_variant_with_only_sound_is_no_rendition_although_none_states_its_size(renditions, tmp_path):
    pack_two(renditions, tmp_path, "v:0,a:0 v:1,a:1 a:2", "-map 0:a")
    (master := tmp_path / "master.m3u8").write_text(re.sub(r",RESOLUTION=\w+", "", master.read_text()))
    async with serving(tmp_path, proxied=True) as player:
        assert len(await frames(f"{root(player)}/master.auto.m3u8")) == SECONDS * FRAMES_PER_S


def pack_two(renditions, folder, variants, options):
    inputs = (word for index in (0, 2) for word in ("-i", str(encoded(renditions, "h264", index))))
    packing = f"-map 0:v -map 0:a -map 1:v -map 1:a -c copy {options} -hls_time 1 -hls_playlist_type vod"
    naming = "-master_pl_name", "master.m3u8", "-var_stream_map", variants, str(folder / "%v.m3u8")
    ffmpeg.run([*inputs, *packing.split(), *naming])


@pytest.mark.parametrize("name", [name for name in LAYOUTS if LAYOUTS[name].obstacle])
@in_a_loop
async def test_the_server_chosen_url_of_a_title_that_cannot_be_steered_says_why(renditions, tmp_path, name):
    LAYOUTS[name].pack(renditions, tmp_path / "film")
    async with serving(tmp_path, proxied=True) as player:
        response = await player.get("/film/master.auto.m3u8")
        assert response.status == 501 and LAYOUTS[name].obstacle in await response.text()


@pytest.mark.parametrize("proxied", [False, True], ids=["folder", "server"])
@in_a_loop
async def test_a_key_of_any_name_is_served_if_a_playlist_names_it_and_no_other_file_is(renditions, tmp_path, proxied):
    LAYOUTS["ffmpeg HLS, AES"].pack(renditions, tmp_path / "film")
    (tmp_path / "film/server.key").write_text("secret")
    async with serving(tmp_path, proxied) as player:
        assert await frames(f"{root(player)}/film/master.m3u8") == await frames(encoded(renditions, "h264", 0))
        for name in ("key.bin", "server.key", "0.m3u8?airfare-key=/film/key-info"):
            assert (await player.get(f"/film/{name}")).status == 404
