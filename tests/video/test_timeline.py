"""Recordings with a gap in one track, which is kept, and with clocks that jump, which are refused."""

import re

import pytest

from airfare_video.errors import VideoError
from airfare_video.packager import ffmpeg
from tests.video.test_encode import BEEP, FLASH, flash_and_beep, pack

VIDEO, AUDIO = b"\0\0\1\xe0", b"\0\0\1\xc0"
"""How their packets begin in a transport stream."""


def record(path, length_s=18, *options):
    """Its flash and beep come 2 s before its end."""
    marks = f"{length_s - 2},{length_s - 1.7}"
    inputs = (word.replace("d=8", f"d={length_s}").replace("4,4.3", marks) for word in (*FLASH, *BEEP))
    codecs = ("-c:v", "libx264", "-g", "25", "-c:a", "aac") if path.suffix == ".ts" else ()
    ffmpeg.run([*inputs, "-fps_mode", "passthrough", *codecs, *options, str(path)])
    return path.read_bytes()


def without(track, start_s, end_s):
    select = f"select='not(between(t,{start_s},{end_s}))'"
    return ("-vf", select) if track == "picture" else ("-af", f"a{select}")


def assert_refused(recording):
    """The command in the message then gives a file that makes a title."""
    with pytest.raises(
        VideoError, match=r"jump after about \d+ s.*`ffmpeg -fflags \+genpts -i FILE -c copy mended.mkv`"
    ):
        pack(recording)
    assert not any(recording.parent.glob("title/*"))
    ffmpeg.run(
        ["-fflags", "+genpts", "-i", str(recording), "-c", "copy", str(mended := recording.with_name("mended.mkv"))]
    )
    assert (pack(mended) / "manifest.mpd").exists()


@pytest.mark.slow
@pytest.mark.parametrize("name", ["film.ts", "film.mpg", "film.vob", "film.ogv"])
@pytest.mark.parametrize("track", ["picture", "sound"])
def test_a_long_dropout_of_one_track_is_kept(tmp_path, track, name):
    record(tmp_path / name, 18, *without(track, 2, 14))
    assert flash_and_beep(pack(tmp_path / name)) == pytest.approx((16, 16), abs=0.15)


@pytest.mark.slow
@pytest.mark.parametrize(("picture_s", "sound_s"), [(5, 5), (9.8, 10.4)])
def test_dropouts_of_both_tracks_leave_them_in_step(tmp_path, picture_s, sound_s):
    record(tmp_path / "film.ts", 18, *without("picture", 2, 2 + picture_s), *without("sound", 2, 2 + sound_s))
    flash, beep = flash_and_beep(pack(tmp_path / "film.ts"))
    assert beep == pytest.approx(flash, abs=0.15)


@pytest.mark.slow
@pytest.mark.parametrize("offsets_s", [(0, 3600), (3600, 0), (0, 0)], ids=["forwards", "backwards", "from the start"])
def test_a_spliced_recording_is_refused(tmp_path, offsets_s):
    first_s, second_s = map(str, offsets_s)
    first = record(tmp_path / "a.ts", 8, "-t", "4", "-output_ts_offset", first_s)
    second = record(tmp_path / "b.ts", 6, "-af", "atrim=start=0.7", "-output_ts_offset", second_s)
    (tmp_path / "film.ts").write_bytes(first + second)
    assert_refused(tmp_path / "film.ts")


@pytest.mark.slow
@pytest.mark.parametrize("late", [("-vf", "trim=start=12"), ("-af", "atrim=start=12")], ids=["picture", "sound"])
def test_a_track_may_begin_long_after_the_other(tmp_path, late):
    record(tmp_path / "film.ts", 18, *late)
    flash, beep = flash_and_beep(pack(tmp_path / "film.ts"))
    assert beep == pytest.approx(flash, abs=0.15)


def test_a_dropout_is_kept_while_the_clock_wraps_around(tmp_path):
    record(tmp_path / "film.ts", 18, *without("sound", 2, 14), "-output_ts_offset", str(2**33 // 90_000 - 8))
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((16, 16), abs=0.15)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("track", "packets", "byte"),
    [(VIDEO, [50], 2), (VIDEO, [150], 2), (AUDIO, [10], 2), (VIDEO, range(20, 320, 2), 1)],
    ids=["picture early", "picture late", "sound", "many, and by minutes"],
)
def test_a_recording_with_damaged_timestamps_is_refused(tmp_path, track, packets, byte):
    content = bytearray(record(tmp_path / "film.ts", 18, "-bf", "0"))
    headers = [found.start() for found in re.finditer(track, content)]
    for packet in packets:
        content[headers[packet] + 9 + byte] ^= 0x10
    (tmp_path / "film.ts").write_bytes(content)
    assert_refused(tmp_path / "film.ts")


@pytest.mark.slow
def test_a_recording_whose_sound_steps_back_a_little_is_refused(tmp_path):
    content = bytearray(record(tmp_path / "film.ts", 18, "-muxrate", "500k"))
    for field in [found.start() + 10 for found in re.finditer(AUDIO, content)][15:]:
        bits = int.from_bytes(content[field : field + 4])  # two parts of 15 bits, each before a marker
        ticks = (bits >> 17 << 15 | bits >> 1 & 0x7FFF) - round(0.15 * 90_000)
        content[field : field + 4] = (ticks >> 15 << 17 | 1 << 16 | (ticks & 0x7FFF) << 1 | 1).to_bytes(4)
    (tmp_path / "film.ts").write_bytes(content)
    assert_refused(tmp_path / "film.ts")


def test_a_long_still_at_the_beginning_keeps_its_length(tmp_path):
    record(tmp_path / "film.ts", 18, *without("picture", 0.01, 13))
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((16, 16), abs=0.15)


@pytest.mark.slow
def test_the_picture_stays_in_step_after_a_long_still_in_an_mp4_file(tmp_path):
    record(tmp_path / "film.mp4", 20, *without("picture", 0.01, 15))
    assert flash_and_beep(pack(tmp_path / "film.mp4")) == pytest.approx((18, 18), abs=0.15)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "programme_s", "advert_s"),
    [("film.ts", 3600, 0), ("film.ts", 100, 0), ("film.ts", 9000, 50), ("film.ts", 90_000, 0), ("film.vob", 3600, 0)],
)
def test_a_recording_with_an_advert_on_an_earlier_clock_is_refused(tmp_path, name, programme_s, advert_s):
    clips = (
        record(tmp_path / name, 18, "-t", "4", "-output_ts_offset", str(programme_s)),
        record(tmp_path / name, 18, "-t", "5", "-output_ts_offset", str(advert_s)),
        record(tmp_path / name, 6, "-output_ts_offset", str(programme_s + 4)),
    )
    (tmp_path / name).write_bytes(b"".join(clips))
    assert_refused(tmp_path / name)


def test_joined_clips_are_refused_although_only_one_track_shows_the_join(tmp_path):
    """The second clip's picture begins just where the first one's clock has ended."""
    clips = record(tmp_path / "a.ts", 18, "-t", "8"), record(tmp_path / "b.ts", 14, "-vf", "trim=start=8")
    (tmp_path / "all.ts").write_bytes(b"".join(clips))
    assert_refused(tmp_path / "all.ts")
