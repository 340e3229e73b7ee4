"""Renditions that have the sound in the same segments as the picture."""

import pytest

from airfare_video.packager import ffmpeg
from airfare_video.sources.catalogue import Catalogue
from airfare_video.sources.folder import Folder
from airfare_video.sources.renditions import Renditions
from tests.video.home import in_a_loop

SHIFTED = pytest.mark.xfail(strict=True, reason="B-frames move the cut in the sound, which the origin does not read.")
PACKAGE = """-f lavfi -i testsrc2=s=64x36:r=25:d=8 -f lavfi -i anoisesrc=d=8:r=48000 -map 0 -map 0 -map 1 -map 1
-c:v libx264 -preset veryfast -b:v:0 750k -b:v:1 1500k -g 50 -keyint_min 50 -sc_threshold 0 -c:a aac -b:a 48k
-f hls -hls_time 2 -hls_playlist_type vod -master_pl_name master.m3u8"""


def frames_of_sound(path):
    ffmpeg.run(["-i", str(path), "-map", "0:a", "-c", "copy", "-f", "framemd5", str(sums := path.with_suffix(".md5"))])
    return [line.split(",")[5] for line in sums.read_text().splitlines() if not line.startswith("#")]


@pytest.mark.parametrize("lowest", ["high", pytest.param("baseline", marks=SHIFTED)])
@in_a_loop
async def test_a_swap_repeats_and_skips_no_sound(tmp_path, lowest):
    ffmpeg.run([*PACKAGE.split(), "-profile:v:0", lowest, "-var_stream_map", "v:0,a:0 v:1,a:1", f"{tmp_path}/v%v.m3u8"])
    catalogue = Catalogue(Folder(tmp_path))
    renditions = Renditions(catalogue, await catalogue.title("/master.m3u8", {}), {})
    parts = [each.part for each in (await renditions.playlist(0)).segments[:3]]
    first, second, third = ((tmp_path / each.ref[1:]).read_bytes() for each in parts)
    async with renditions.open(parts[1], None, 1) as chosen:
        (tmp_path / "steered.ts").write_bytes(first + await chosen.body.whole(10**7) + third)
    (tmp_path / "lowest.ts").write_bytes(first + second + third)
    assert frames_of_sound(tmp_path / "steered.ts") == frames_of_sound(tmp_path / "lowest.ts")
