"""Titles whose renditions look alike in their manifests but are not, and files in unusual places."""

import asyncio
import itertools
import re
import shlex
import subprocess
from dataclasses import replace

import pytest
from yarl import URL

from airfare_video.manifests import mp4
from airfare_video.packager import ffmpeg
from airfare_video.sources.source import Source
from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, links, origin, root
from tests.video.layouts import LAYOUTS
from tests.video.test_layouts import frames, serving
from tests.video.titles import box, init, segment, transport_stream

HLS = "-f hls -hls_time 0.9 -hls_playlist_type vod"
TS = f"{HLS} -master_pl_name master.m3u8 -var_stream_map 'v:0 v:1' %v.m3u8"
FMP4 = f"-hls_segment_type fmp4 {TS}"
DASH = "-f dash -seg_duration 0.9 -adaptation_sets id=0,streams=v master.mpd"
ALL_LATE, ONE_LATE = "-force_key_frames 0,1.04,2.04,3.04,4.04,5.04", "-force_key_frames 0,1,2,3.04,4,5"
HDR = "-vf setparams=color_primaries=bt2020:color_trc=smpte2084:colorspace=bt2020nc"


@pytest.fixture(autouse=True)
def alternating(monkeypatch):
    choices = itertools.cycle([0, 1])
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))


def run(folder, options):
    subprocess.run(ffmpeg.command("-v", "error", *shlex.split(options)), cwd=folder, check=True)


def pack(folder, packing, higher="", reading_higher=""):
    """Six seconds in two renditions. `higher` has further options for the encoder of the second."""
    for index, options in enumerate(["", higher]):
        picture = f"-f lavfi -i testsrc2=s=128x72:r=25:d=6 -c:v libx264 -preset veryfast -b:v {100 + 300 * index}k"
        run(folder, f"{picture} -sc_threshold 0 -force_key_frames 0,1,2,3,4,5 {options} {index}.mp4")
    run(folder, f"-i 0.mp4 {reading_higher} -i 1.mp4 -map 0 -map 1 -c copy {packing}")


async def sound_frames(source) -> int:
    command = ffmpeg.command("-v", "error", "-i", str(source), "-map", "0:a:0", "-f", "framecrc", "-")
    played = await asyncio.to_thread(subprocess.run, command, stdout=subprocess.PIPE, text=True, timeout=50, check=True)
    return sum(not line.startswith("#") for line in played.stdout.splitlines())


@pytest.mark.parametrize("key_frames", [ALL_LATE, ONE_LATE], ids=["all", "one"])
@pytest.mark.parametrize("packing", [TS, DASH], ids=["MPEG-TS", "DASH"])
@in_a_loop
async def test_no_frame_is_skipped_or_repeated_if_key_frames_are_one_frame_late(tmp_path, packing, key_frames):
    pack(tmp_path, packing, key_frames)
    choices = list(zip(*[await frames(tmp_path / f"{index}.mp4") for index in range(2)], strict=True))
    async with serving(tmp_path, proxied=False) as player:
        played = await frames(f"{root(player)}/master.m3u8")
    assert len(played) == len(choices)
    assert all(frame in either for frame, either in zip(played, choices, strict=True))


@in_a_loop
async def test_a_live_channel_whose_key_frames_are_all_one_frame_apart_is_left_to_the_player(tmp_path):
    pack(tmp_path, TS.replace("-hls_playlist_type vod", "-hls_list_size 4 -hls_flags omit_endlist"), ALL_LATE)
    async with serving(tmp_path, proxied=False) as player:
        assert (await player.get("/master.auto.m3u8")).status == 501


@in_a_loop
async def test_no_frame_is_skipped_if_a_transcoding_server_places_key_frames_one_frame_late(tmp_path, monkeypatch):
    monkeypatch.setattr(Source, "transcodes", True)
    pack(tmp_path, TS, ALL_LATE)
    async with serving(tmp_path, proxied=False) as player:
        assert len(await frames(f"{root(player)}/master.m3u8")) == 150
        response = await player.get("/master.auto.m3u8")
        assert response.status == 501 and "same moments" in await response.text()
        player.headers["User-Agent"] = "libmpv"
        assert (await fetch(player, "/master.m3u8")).count(b"#EXT-X-STREAM-INF") == 2


@pytest.mark.parametrize("packing", [TS, FMP4, DASH], ids=["MPEG-TS", "fMP4", "DASH"])
@in_a_loop
async def test_renditions_with_and_without_b_frames_replace_each_other(tmp_path, packing):
    pack(tmp_path, packing, "-bf 0")
    originals = [await frames(tmp_path / f"{index}.mp4") for index in range(2)]
    async with serving(tmp_path, proxied=False) as player:
        played = await frames(f"{root(player)}/master.auto.m3u8")
    assert played == [originals[frame // 25 % 2][frame] for frame in range(150)]


@pytest.mark.parametrize(
    ("higher", "reading_higher"),
    [("", "-display_rotation 180"), ("-vf scale=96:72 -aspect 16:9", ""), (HDR, "")],
    ids=["upside down", "anamorphic", "HDR"],
)
@in_a_loop
async def test_a_rendition_whose_header_has_it_shown_differently_replaces_no_other(tmp_path, higher, reading_higher):
    pack(tmp_path, FMP4, higher, reading_higher)
    async with serving(tmp_path, proxied=False) as player:
        response = await player.get("/master.auto.m3u8")
        assert response.status == 501 and "rotation" in await response.text()
        assert await frames(f"{root(player)}/master.m3u8") == await frames(tmp_path / "0.mp4")


@in_a_loop
async def test_renditions_whose_frame_rates_stand_only_in_their_headers_do_not_replace_each_other(title):
    for ticks, track in enumerate(["high", "middle", "low"], 1):
        ftyp, tracks = init(track)[:8], init(track)[16:]
        defaults = box(b"mvex", box(b"trex", bytes(12) + ticks.to_bytes(4) + bytes(8)))
        (title / f"init-{track}.m4s").write_bytes(ftyp + box(b"moov", tracks + defaults))
    async with serving(title, proxied=False) as player:
        assert (await player.get("/manifest.auto.m3u8")).status == 501


@pytest.mark.parametrize("is_closed", [True, False])
def test_a_segment_whose_header_has_no_parameters_is_judged_by_its_first_slice_and_not_by_its_flags(is_closed):
    setup = replace(mp4.read_setup(init("low")), parameters=b"")
    assert mp4.read_cut(segment("low", 1, is_closed=is_closed), setup).is_closed == is_closed


@pytest.mark.parametrize("name", ["Shaka DASH, indexed", "ffmpeg DASH, by byte ranges"])
@in_a_loop
async def test_ffmpeg_hears_all_the_sound_of_a_dash_title_whose_tracks_are_single_files(tmp_path, name):
    LAYOUTS[name].pack(tmp_path, tmp_path / "film")
    async with serving(tmp_path, proxied=True) as player:
        heard = await sound_frames(f"{root(player)}/film/master.mpd")
    assert heard == pytest.approx(await sound_frames(tmp_path / "h264-0.mp4"), abs=2)


@pytest.mark.parametrize("in_village", [False, True], ids=["town", "village"])
@in_a_loop
async def test_a_steered_players_sound_segment_is_its_range_of_the_file_and_can_be_resumed(tmp_path, in_village):
    sources = "-f lavfi -i testsrc2=s=128x72:d=6 -f lavfi -i sine=d=6 -map 0 -map 0 -map 1 -g 25"
    live = "-hls_time 1 -hls_list_size 0 -hls_flags single_file+omit_endlist -master_pl_name master.m3u8"
    run(tmp_path, f"{sources} {live} -var_stream_map 'v:0,agroup:a v:1,agroup:a a:0,agroup:a' %v.m3u8")
    size, start = map(int, re.findall(r"(\d+)@(\d+)", (tmp_path / "2.m3u8").read_text())[1])
    expected = (tmp_path / "2.ts").read_bytes()[start : start + size]
    async with origin(tmp_path, Home()) as town, origin(root(town), Home(), village_cache_bytes=2**25) as villager:
        player = villager if in_village else town
        sound = re.search('URI="(.*?)"', (await fetch(player, "/master.auto.m3u8")).decode())[1]
        url = (await links(player, URL(f"/{sound}", encoded=True)))[1]
        assert await fetch(player, url, allow_redirects=False) == expected
        assert await fetch(player, url, headers={"Range": "bytes=100-"}, allow_redirects=False) == expected[100:]


@pytest.mark.parametrize("proxied", [False, True], ids=["folder", "server"])
@pytest.mark.parametrize("suffix", ["TS", "m2ts", "fmp4", "m4f", "ac3", "ec3", "cmft", "ttml"])
@in_a_loop
async def test_a_segment_is_served_under_any_suffix_that_packagers_use(tmp_path, suffix, proxied):
    (tmp_path / "index.m3u8").write_text(f"#EXTM3U\n#EXTINF:2,\n0.{suffix}\n#EXT-X-ENDLIST\n")
    (tmp_path / f"0.{suffix}").write_bytes(b"media")
    async with serving(tmp_path, proxied) as player:
        assert await fetch(player, *await links(player, "/index.m3u8")) == b"media"


@in_a_loop
async def test_a_dash_title_with_only_sound_plays(tmp_path):
    run(tmp_path, "-f lavfi -i sine=d=4 -c:a aac -f dash -seg_duration 1 radio.mpd")
    async with serving(tmp_path, proxied=False) as player:
        assert await sound_frames(f"{root(player)}/radio.mpd") >= await sound_frames(tmp_path / "radio.mpd") > 100


@in_a_loop
async def test_a_lone_playlist_whose_segments_have_their_own_folder_plays_on_after_a_restart(tmp_path):
    (tmp_path / "index.m3u8").write_text("#EXTM3U\n#EXTINF:2,\nday%201/0.ts\n#EXT-X-ENDLIST\n")
    for folder in "day 1", "private":
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "0.ts").write_bytes(transport_stream())
    async with serving(tmp_path, proxied=False) as player:
        assert (await player.get("/private/0.ts")).status == 404
        assert await fetch(player, "/day%201/0.ts") == transport_stream()
