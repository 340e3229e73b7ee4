"""Titles that other packagers have made, played through the origin by ffmpeg."""

import asyncio
import re
import subprocess
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from airfare_video.manifests import dash
from airfare_video.packager import ffmpeg
from airfare_video.sources.catalogue import FRESH_S
from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, origin, root
from tests.video.layouts import CODECS, FRAMES_PER_S, HEIGHTS, LAYOUTS, SECONDS, encoded
from tests.video.titles import OF_TITLE, init, segment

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


@pytest.mark.parametrize("urls", ["from the manifest", "the files' own"])
@pytest.mark.parametrize("event", ["a restart", "another film is opened"])
@in_a_loop
async def test_every_frame_is_as_it_was_encoded_although_the_origin_loses_track_of_the_player(
    renditions, tmp_path, monkeypatch, event, urls
):
    """After a higher rendition, a segment of the lowest is decoded wrongly unless it has its parameters again."""

    async def play(player, numbers):
        return b"".join([await fetch(player, f"/film/{names[number]}", headers=as_ffmpeg) for number in numbers])

    choices, as_ffmpeg = iter([2, 2, 2, 0, 0, 0]), {"User-Agent": "Lavf/59.27.100"}
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    LAYOUTS["ffmpeg DASH, listed"].pack(renditions, film := tmp_path / "film")
    (film / "other.mpd").write_text((film / "master.mpd").read_text().replace("chunk-", "other-"))
    async with serving(tmp_path, proxied=True) as player:
        manifest = (await fetch(player, "/film/master.mpd", headers=as_ffmpeg)).decode()
        names = re.findall(r'media="([^"]+)' if urls == "from the manifest" else r'media="([^"?]+)', manifest)
        received = await fetch(player, "/film/init-stream0.m4s", headers=as_ffmpeg) + await play(player, range(3))
        if event == "another film is opened":
            await fetch(player, "/film/other.mpd")
            received += await play(player, range(3, 6))
    if event == "a restart":
        async with serving(tmp_path, proxied=True) as player:
            received += await play(player, range(3, 6))
    (tmp_path / "received.mp4").write_bytes(received)
    low, high = [await frames(encoded(renditions, "h264", index)) for index in (0, 2)]
    half = len(low) // 2
    assert await frames(tmp_path / "received.mp4") == (high if urls == "from the manifest" else low)[:half] + low[half:]


@in_a_loop
async def test_a_live_segment_that_is_not_listed_yet_is_decoded_rightly_after_a_higher_one(
    renditions, tmp_path, monkeypatch
):
    async def get(name):
        return await fetch(player, f"/film/{name}?airfare-segment-of=/film/master.mpd", headers={"User-Agent": "Lavf"})

    monkeypatch.setattr(Chooser, "choose", lambda self, most: 2)
    LAYOUTS["ffmpeg DASH, timeline"].pack(renditions, film := tmp_path / "film")
    live = 'type="dynamic" availabilityStartTime="2020-01-01T00:00:00Z"'
    text = (film / "master.mpd").read_text().replace('type="static"', live).replace('r="5"', 'r="2"')
    (film / "master.mpd").write_text(text)
    async with serving(tmp_path, proxied=True) as player:
        names = "init-stream0.m4s", *(f"chunk-stream0-{number:05}.m4s" for number in range(1, 7))
        (tmp_path / "received.mp4").write_bytes(b"".join([await get(name) for name in names]))
    low, high = [await frames(encoded(renditions, "h264", index)) for index in (0, 2)]
    assert await frames(tmp_path / "received.mp4") == high[: len(low) // 2] + low[len(low) // 2 :]


@pytest.mark.parametrize("scale", [1, 2], ids=["same pictures", "larger pictures"])
@in_a_loop
async def test_a_player_with_one_track_is_not_left_a_codec_in_which_it_cannot_step_up(renditions, tmp_path, scale):
    LAYOUTS["ffmpeg DASH, timeline"].pack(renditions, film := tmp_path / "film")
    text = (film / "master.mpd").read_text()
    listed = "".join(f'<Representation id="v{h}" height="{scale * h}" bandwidth="{9_000_000 + h}"/>' for h in HEIGHTS)
    other = f'<AdaptationSet contentType="video" codecs="vp09">{listed}</AdaptationSet>'
    (film / "master.mpd").write_text(text.replace("</Period>", other + "</Period>"))
    async with serving(tmp_path, proxied=True) as player:
        given = await fetch(player, "/film/master.mpd", headers={"User-Agent": "mpv"})
        assert given.count(b" height=") == 1 and b"vp09" not in given
        assert b"vp09" in await fetch(player, "/film/master.mpd", headers={"User-Agent": "Mozilla"})


@pytest.mark.parametrize(
    ("codec", "scale", "rate"),
    [("avc1", 10, 10), ("avc1", 0.1, 0.1), ("hvc1", 1, 0.1)],
    ids=["larger", "smaller", "another codec"],
)
@in_a_loop
async def test_a_second_camera_with_no_label_is_not_shown_in_place_of_the_first(title, monkeypatch, codec, scale, rate):
    listed = ""
    for name, height, bandwidth in ("crowd", 270, 340_000), ("CROWD", 360, 740_000):
        listed += (
            f'<Representation id="{name}" height="{round(scale * height)}" bandwidth="{round(rate * bandwidth)}"/>'
        )
        (title / f"init-{name}.m4s").write_bytes(init(name, codec.encode()))
        (title / f"{name}-02.m4s").write_bytes(segment(name, 2))
    camera = f'<AdaptationSet contentType="video" codecs="{codec}">{listed}</AdaptationSet></Period>'
    (manifest := title / "manifest.mpd").write_text(manifest.read_text().replace("</Period>", camera))
    monkeypatch.setattr(Chooser, "choose", lambda self, most: choice)
    async with serving(title, proxied=False) as player:
        player.headers["User-Agent"] = "mpv"
        given = await fetch(player, "/manifest.mpd")
        assert b'id="low"' in given and b"crowd" not in given.lower()
        for choice in range(len(dash.read("/manifest.mpd", manifest.read_bytes()).renditions)):  # noqa: B007
            for url in f"/low-02.m4s{OF_TITLE}", "/manifest.mpd.track-auto-2.m4s":
                assert b"crowd" not in (await fetch(player, url)).lower()


def live_manifests(film):
    """With the renditions cut alike, and with one key frame late."""
    live = 'type="dynamic" availabilityStartTime="2020-01-01T00:00:00Z"'
    even = (film / "master.mpd").read_text().replace('type="static"', live)
    cuts = re.search(r'<S t="0" d="(\d+)" r="5" />', even)
    length = int(cuts[1])
    late = f'<S t="0" d="{length + length // 5}"/><S d="{length - length // 5}"/><S d="{length}" r="3"/>'
    return {"even": even, "odd": even.replace(cuts[0], late, 1)}


@pytest.mark.parametrize(("first", "then"), [("even", "odd"), ("odd", "even")])
@pytest.mark.parametrize(("agent", "restarts"), [("VLC", False), ("Lavf", False), ("Lavf", True), ("mpv", True)])
@in_a_loop
async def test_a_live_manifest_keeps_its_number_of_tracks_while_an_odd_cut_passes(
    renditions, tmp_path, first, then, agent, restarts
):
    async def tracks(player, cuts):
        (film / "master.mpd").write_text(texts[cuts])
        await asyncio.sleep(2 * FRESH_S)
        return (await fetch(player, "/film/master.mpd", headers={"User-Agent": agent})).count(b" height=")

    LAYOUTS["ffmpeg DASH, timeline"].pack(renditions, film := tmp_path / "film")
    texts = live_manifests(film)
    async with serving(tmp_path, proxied=True) as player, serving(tmp_path, proxied=True) as restarted:
        before = await tracks(player, first)
        assert (
            await tracks(restarted if restarts else player, then)
            == before
            == (3 if (agent, first) == ("VLC", "odd") else 1)
        )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-live-manifest-changed-its-tracks.md")
@in_a_loop
async def test_the_last_refresh_of_an_event_keeps_its_number_of_tracks_after_a_restart(renditions, tmp_path):
    LAYOUTS["ffmpeg DASH, timeline"].pack(renditions, film := tmp_path / "film")
    live, tracks = live_manifests(film)["odd"], []
    for text in live, live.replace('type="dynamic"', 'type="static"'):
        (film / "master.mpd").write_text(text)
        async with serving(tmp_path, proxied=True) as player:
            tracks.append((await fetch(player, "/film/master.mpd", headers={"User-Agent": "Lavf"})).count(b" height="))
    assert tracks == [1, 1]


@pytest.mark.parametrize(("first", "then"), [("even", "odd"), ("odd", "even")])
@in_a_loop
async def test_gstreamer_is_sent_to_hls_by_a_channels_present_cuts(renditions, tmp_path, first, then):
    LAYOUTS["ffmpeg DASH, timeline"].pack(renditions, film := tmp_path / "film")
    texts = live_manifests(film)
    async with serving(tmp_path, proxied=True) as player:
        for cuts in (first, then):
            (film / "master.mpd").write_text(texts[cuts])
            await asyncio.sleep(2 * FRESH_S)
            async with player.get("/film/master.mpd", headers={"User-Agent": "GStreamer"}) as answer:
                assert answer.status == 200 and (await answer.text()).startswith("#EXTM3U") == (cuts == "even")
                assert answer.url.path.endswith(".m3u8") == (cuts == "even")


@in_a_loop
async def test_naming_a_title_in_a_url_does_not_give_out_a_file_that_belongs_to_none(renditions, tmp_path):
    LAYOUTS["ffmpeg DASH, timeline"].pack(renditions, tmp_path / "film")
    (tmp_path / "private.mp4").write_text("secret")
    async with serving(tmp_path, proxied=False) as player:
        for title in "/film/master.mpd", "/film/../film/master.mpd", "film", "/private.mp4", "/%00%ff.mpd":
            assert (await player.get(f"/private.mp4?airfare-segment-of={title}")).status == 404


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
async def test_where_it_cannot_change_rendition_it_says_why(renditions, tmp_path, name):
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
        for name in ("key.bin", "server.key", "key-info?airfare-key-of=/film/0.m3u8"):
            assert (await player.get(f"/film/{name}")).status == 404
