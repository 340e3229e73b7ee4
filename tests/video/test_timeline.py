"""Recordings whose timestamps jump. Each has a flash and a beep at one moment, after the jump."""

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


@pytest.mark.parametrize("name", ["film.ts", "film.mpg", "film.vob", "film.ogv"])
@pytest.mark.parametrize("track", ["picture", "sound"])
def test_a_long_dropout_of_one_track_is_kept(tmp_path, track, name):
    record(tmp_path / name, 18, *without(track, 2, 14))
    assert flash_and_beep(pack(tmp_path / name)) == pytest.approx((16, 16), abs=0.15)


@pytest.mark.parametrize(("picture_s", "sound_s"), [(12, 12), (11, 13), (9.8, 10.4)])
def test_dropouts_of_both_tracks_leave_them_in_step(tmp_path, picture_s, sound_s):
    record(tmp_path / "film.ts", 18, *without("picture", 2, 2 + picture_s), *without("sound", 2, 2 + sound_s))
    flash, beep = flash_and_beep(pack(tmp_path / "film.ts"))
    assert beep == pytest.approx(flash, abs=0.15)


@pytest.mark.parametrize("offsets_s", [(0, 3600), (3600, 0), (0, 0)], ids=["forwards", "backwards", "from the start"])
def test_a_splice_is_closed_by_the_same_amount_in_both_tracks(tmp_path, offsets_s):
    first_s, second_s = map(str, offsets_s)
    first = record(tmp_path / "a.ts", 8, "-t", "4", "-output_ts_offset", first_s)
    second = record(tmp_path / "b.ts", 6, "-af", "atrim=start=0.7", "-output_ts_offset", second_s)
    (tmp_path / "film.ts").write_bytes(first + second)
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((8, 8), abs=0.2)


@pytest.mark.parametrize("late", [("-vf", "trim=start=12"), ("-af", "atrim=start=12")], ids=["picture", "sound"])
def test_a_track_may_begin_long_after_the_other(tmp_path, late):
    record(tmp_path / "film.ts", 18, *late)
    flash, beep = flash_and_beep(pack(tmp_path / "film.ts"))
    assert beep == pytest.approx(flash, abs=0.15)


def test_a_dropout_is_kept_while_the_clock_wraps_around(tmp_path):
    record(tmp_path / "film.ts", 18, *without("sound", 2, 14), "-output_ts_offset", str(2**33 // 90_000 - 8))
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((16, 16), abs=0.15)


@pytest.mark.parametrize(
    ("track", "packets", "byte"),
    [(VIDEO, [50], 2), (VIDEO, [150], 2), (AUDIO, [10], 2), (VIDEO, range(20, 320, 2), 1)],
    ids=["picture early", "picture late", "sound", "many, and by minutes"],
)
def test_damaged_timestamps_shift_nothing(tmp_path, track, packets, byte):
    content = bytearray(record(tmp_path / "film.ts", 18, "-bf", "0"))
    headers = [found.start() for found in re.finditer(track, content)]
    for packet in packets:
        content[headers[packet] + 9 + byte] ^= 0x10
    (tmp_path / "film.ts").write_bytes(content)
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((16, 16), abs=0.15)


def test_joined_clips_keep_their_order_although_one_has_no_sound(tmp_path):
    clips = (
        record(tmp_path / "jingle.ts", 18, "-t", "5"),
        record(tmp_path / "card.ts", 18, "-t", "8", "-an"),
        record(tmp_path / "film.ts", 18),
    )
    (tmp_path / "all.ts").write_bytes(b"".join(clips))
    assert flash_and_beep(pack(tmp_path / "all.ts")) == pytest.approx((29, 29), abs=0.25)


def test_a_small_step_back_of_the_sounds_clock_is_closed_by_just_that_much(tmp_path):
    content = bytearray(record(tmp_path / "film.ts", 18, "-muxrate", "500k"))
    for field in [found.start() + 10 for found in re.finditer(AUDIO, content)][15:]:
        bits = int.from_bytes(content[field : field + 4])  # two parts of 15 bits, each before a marker
        ticks = (bits >> 17 << 15 | bits >> 1 & 0x7FFF) - round(0.15 * 90_000)
        content[field : field + 4] = (ticks >> 15 << 17 | 1 << 16 | (ticks & 0x7FFF) << 1 | 1).to_bytes(4)
    (tmp_path / "film.ts").write_bytes(content)
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((16, 16), abs=0.1)


def test_a_long_still_at_the_beginning_keeps_its_length(tmp_path):
    record(tmp_path / "film.ts", 18, *without("picture", 0.01, 13))
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((16, 16), abs=0.15)


def test_the_picture_stays_in_step_after_a_long_still_in_an_mp4_file(tmp_path):
    record(tmp_path / "film.mp4", 20, *without("picture", 0.01, 15))
    assert flash_and_beep(pack(tmp_path / "film.mp4")) == pytest.approx((18, 18), abs=0.15)


@pytest.mark.parametrize(
    ("name", "programme_s", "advert_s"),
    [("film.ts", 3600, 0), ("film.ts", 100, 0), ("film.ts", 9000, 50), ("film.ts", 90_000, 0), ("film.vob", 3600, 0)],
)
def test_an_advert_on_an_earlier_clock_is_not_taken_for_a_wrap(tmp_path, name, programme_s, advert_s):
    clips = (
        record(tmp_path / name, 18, "-t", "4", "-output_ts_offset", str(programme_s)),
        record(tmp_path / name, 18, "-t", "5", "-output_ts_offset", str(advert_s)),
        record(tmp_path / name, 6, "-output_ts_offset", str(programme_s + 4)),
    )
    (tmp_path / name).write_bytes(b"".join(clips))
    assert flash_and_beep(pack(tmp_path / name)) == pytest.approx((13, 13), abs=0.25)


def test_a_step_back_of_the_sounds_clock_just_before_the_end_shifts_nothing(tmp_path):
    content = bytearray(record(tmp_path / "film.ts", 18, "-t", "16.6", "-muxrate", "400k"))
    for field in [found.start() + 10 for found in re.finditer(AUDIO, content)]:
        bits = int.from_bytes(content[field : field + 4])
        if (ticks := bits >> 17 << 15 | bits >> 1 & 0x7FFF) > 16.5 * 90_000:  # The clock begins at 1.4 s.
            ticks -= round(0.15 * 90_000)
            content[field : field + 4] = (ticks >> 15 << 17 | 1 << 16 | (ticks & 0x7FFF) << 1 | 1).to_bytes(4)
    (tmp_path / "film.ts").write_bytes(content)
    assert flash_and_beep(pack(tmp_path / "film.ts")) == pytest.approx((16, 16), abs=0.2)


def test_joined_clips_stay_in_step_although_one_has_no_picture(tmp_path):
    clips = (
        record(tmp_path / "jingle.ts", 18, "-t", "5"),
        record(tmp_path / "talk.ts", 18, "-t", "8", "-vn", "-streamid", "0:257"),
        record(tmp_path / "film.ts", 18),
    )
    (tmp_path / "all.ts").write_bytes(b"".join(clips))
    assert flash_and_beep(pack(tmp_path / "all.ts")) == pytest.approx((29, 29), abs=0.25)


def test_a_joined_clip_that_begins_with_a_long_still_keeps_its_length(tmp_path):
    clips = (
        record(tmp_path / "jingle.ts", 18, "-t", "5"),
        record(tmp_path / "film.ts", 20, *without("picture", 0.01, 15)),
    )
    (tmp_path / "all.ts").write_bytes(b"".join(clips))
    assert flash_and_beep(pack(tmp_path / "all.ts")) == pytest.approx((23, 23), abs=0.25)


@pytest.mark.parametrize("is_first", [True, False])
def test_a_long_still_in_joined_clips_is_not_replaced_by_the_picture_after_it(tmp_path, is_first):
    film = record(tmp_path / "film.ts", 18, *without("picture", 0.01, 15.99))  # The flash ends the still.
    jingle = record(tmp_path / "jingle.ts", 18, "-t", "5")
    (tmp_path / "all.ts").write_bytes(film + jingle if is_first else jingle + film)
    assert flash_and_beep(pack(tmp_path / "all.ts")) == pytest.approx((16, 16) if is_first else (21, 21), abs=0.25)


def test_joined_clips_return_to_an_earlier_clock_after_one_with_no_picture(tmp_path):
    clips = (
        record(tmp_path / "jingle.ts", 18, "-t", "5", "-output_ts_offset", "3600"),
        record(tmp_path / "talk.ts", 18, "-t", "8", "-vn", "-streamid", "0:257"),
        record(tmp_path / "film.ts", 6),
    )
    (tmp_path / "all.ts").write_bytes(b"".join(clips))
    assert flash_and_beep(pack(tmp_path / "all.ts")) == pytest.approx((17, 17), abs=0.25)


def test_joined_clips_are_refused_if_only_one_track_shows_the_join(tmp_path):
    """The second clip's picture begins just where the first one's clock has ended."""
    clips = record(tmp_path / "a.ts", 18, "-t", "8"), record(tmp_path / "b.ts", 14, "-vf", "trim=start=8")
    (tmp_path / "all.ts").write_bytes(b"".join(clips))
    with pytest.raises(VideoError, match="contradict each other after about 8 s"):
        pack(tmp_path / "all.ts")
    assert not any((tmp_path / "title").iterdir())


@pytest.mark.parametrize("rate", [1, 0.5, 0.2])
def test_joined_clips_stay_in_step_although_one_is_of_slides(tmp_path, rate):
    """With B-frames, slides are decoded two slides before they are shown."""
    flash = f"color=black:s=160x90:r={rate}:d=30,drawbox=color=white:t=fill:enable='between(t,9.9,10.1)'"
    beep = "sine=d=30,volume=0:enable='not(between(t,10,10.3))'"
    inputs = "-f", "lavfi", "-i", flash, "-f", "lavfi", "-i", beep
    ffmpeg.run([*inputs, "-c:v", "libx264", "-c:a", "aac", str(tmp_path / "slides.ts")])
    jingle = record(tmp_path / "jingle.ts", 18, "-t", "12")
    (tmp_path / "all.ts").write_bytes(jingle + (tmp_path / "slides.ts").read_bytes() + jingle)
    assert flash_and_beep(pack(tmp_path / "all.ts")) == pytest.approx((22, 22), abs=0.25)
