"""DASH with no timeline, whose manifest states one duration however its renditions are really cut."""

from datetime import UTC, datetime, timedelta

import pytest

from airfare_video.packager import ffmpeg
from airfare_video.viewers.chooser import Chooser
from tests.video.home import in_a_loop, root
from tests.video.test_layouts import frames, serving

PACKINGS = "-use_template 0", "-use_timeline 0", "-single_file 1"
EVERY_2_S = "0,2,4,6,8,10,12,14"


def pack(folder, packing, *key_frames_s):
    """Returns the renditions' own files, lowest first."""
    files = [str(folder / f"{index}.mp4") for index in range(2)]
    for file, times, kbps in zip(files, key_frames_s, (100, 300), strict=True):
        picture = f"-f lavfi -i testsrc2=s=128x72:r=10:d=16 -c:v libx264 -sc_threshold 0 -b:v {kbps}k"
        ffmpeg.run([*picture.split(), "-force_key_frames", times, file])
    options = f"-map 0 -map 1 -c copy -f dash -seg_duration 2 -adaptation_sets id=0,streams=v {packing}"
    ffmpeg.run(["-i", files[0], "-i", files[1], *options.split(), str(folder / "master.mpd")])
    return files


@pytest.mark.parametrize("packing", PACKINGS)
@in_a_loop
async def test_renditions_that_are_cut_differently_get_501_although_the_manifest_states_one_duration(tmp_path, packing):
    pack(tmp_path, packing, "0,3,6,9,12,15", EVERY_2_S)
    async with serving(tmp_path, proxied=False) as player:
        response = await player.get("/master.auto.m3u8")
        assert response.status == 501 and "at the same moments" in await response.text()


@pytest.mark.parametrize("proxied", [False, True], ids=["folder", "server"])
@in_a_loop
async def test_the_segments_beside_one_late_key_frame_come_from_the_lowest_rendition(tmp_path, monkeypatch, proxied):
    choices = iter([1, 1, 1, 1, 1, 1, 0, 1])
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices, 1))
    files = pack(tmp_path, "-use_timeline 0", EVERY_2_S, "0,2,4,6,8,10,13,14")
    lowest, higher = [await frames(file) for file in files]
    async with serving(tmp_path, proxied) as player:
        assert await frames(f"{root(player)}/master.auto.m3u8") == higher[:100] + lowest[100:140] + higher[140:]


@in_a_loop
async def test_a_live_channel_with_no_timeline_gets_501_if_its_renditions_are_cut_differently(tmp_path):
    pack(tmp_path, "-use_timeline 0", "0,3,6,9,12,15", EVERY_2_S)
    live = f'type="dynamic" availabilityStartTime="{(datetime.now(UTC) - timedelta(seconds=10)).isoformat()}"'
    (manifest := tmp_path / "master.mpd").write_text(manifest.read_text().replace('type="static"', live))
    async with serving(tmp_path, proxied=False) as player:
        assert (await player.get("/master.auto.m3u8")).status == 501
