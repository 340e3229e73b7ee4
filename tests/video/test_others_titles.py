"""What other packagers and players may rightly do."""

import pytest

from airfare_video.manifests import dash, ts
from airfare_video.packager import ffmpeg
from tests.video.home import Home, in_a_loop, origin
from tests.video.titles import MANIFEST, replace_text

FILM = MANIFEST.format(type="static")
CODECS = [
    "libx264 -profile:v baseline",
    "libx264 -x264-params cqm4=6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,9:interlaced=1",
    "libx264 -pix_fmt yuv444p",
    "libx265",
    "libx265 -x265-params temporal-layers=3:scaling-list=default",
]


@pytest.mark.parametrize("codec", CODECS)
def test_segments_of_mpeg_ts_show_their_pixel_aspect_and_hdr(tmp_path, codec):
    def cut(filters):
        source = "-f", "lavfi", "-i", "testsrc2=s=130x76:d=0.1"
        ffmpeg.run([*source, "-vf", filters, "-c:v", *codec.split(), str(path := tmp_path / "0.ts")])
        return ts.read_cut(path.read_bytes())

    plain, wide, odd = cut("setparams=color_trc=bt709"), cut("setsar=4/3"), cut("setsar=7/5")
    assert [each.pixel_aspect for each in (plain, wide, odd)] == [1, 4 / 3, 7 / 5]
    assert plain.tracks == wide.tracks != cut("setparams=color_trc=smpte2084").tracks


@pytest.mark.parametrize("rest", ['<S t="160" d="5"/>', ""], ids=["until the next entry", "until the end"])
def test_a_negative_repeat_count_repeats_for_as_long_as_there_is_room(rest):
    text = FILM.replace('r="7"/><S d="5"/>', f'r="-1"/>{rest}').replace("<Period>", '<Period duration="PT16.5S">')
    assert len(dash.read("/manifest.mpd", text.encode()).renditions[0].playlist(0).segments) == 9


@in_a_loop
async def test_no_hls_is_made_whose_sound_would_be_out_of_step(title):
    sound = '<AdaptationSet contentType="audio">'
    (title / "manifest.mpd").write_text(FILM.replace(sound, sound + '<SegmentTemplate presentationTimeOffset="30"/>'))
    async with origin(title, Home()) as player:
        assert [(await player.get(f"/manifest.{kind}")).status for kind in ("mpd", "m3u8")] == [200, 501]


@pytest.mark.parametrize("name", ["v.init", "v-1.dash"])
@in_a_loop
async def test_segments_with_other_packagers_suffixes_are_served(title, name):
    (title / name).write_text("media")
    replace_text(title / "manifest.mpd", (title / "manifest.mpd").read_text().replace("small.m4s", name))
    async with origin(title, Home()) as player:
        assert await (await player.get(f"/{name}")).text() == "media"


@pytest.mark.parametrize(
    "headers",
    [
        {"Range": "bytes=0-1,5-6"},
        {"Range": "frames=1-2"},
        {"Range": f"bytes=1-{2**63 - 1}"},
        {"Range": "bytes=1-2", "If-Range": '"another copy"'},
    ],
)
@in_a_loop
async def test_a_range_that_cannot_be_honoured_gives_the_whole_file(title, headers):
    async with origin(title, Home()) as player:
        response = await player.get("/small.m4s", headers=headers)
        assert (response.status, await response.read()) == (200, (title / "small.m4s").read_bytes())
