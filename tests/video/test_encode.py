import re

import pytest

from airfare.model.ladder import check_ladder
from airfare_video.errors import VideoError
from airfare_video.manifests import mp4
from airfare_video.packager import ffmpeg
from airfare_video.packager.encode import Encoder
from airfare_video.packager.probe import probe
from tests.video.titles import read_title, steers_to_each_rendition

LAYERS = {500: 90, 1000: 136, 2000: 180}


def make_title(tmp_path, *inputs):
    steps = []
    video = tmp_path / "video.mp4"
    ffmpeg.run(
        [*(word for source in inputs for word in ("-f", "lavfi", "-i", source)), "-t", "2", "-crf", "5", str(video)]
    )
    encoder = Encoder(probe(video), 1, "veryfast")
    ladder = encoder.make_title(tmp_path / "title", lambda _, share: steps.append(share), LAYERS)
    assert steps == sorted(steps) and steps[-1] == 1
    title = read_title(tmp_path / "title")
    assert title.ladder == ladder
    return title


@pytest.mark.slow
def test_each_layer_has_a_measured_quality_and_steers_to_its_own_rendition(tmp_path):
    title = make_title(tmp_path, "testsrc2=s=320x180,noise=c0s=20:c0f=t", "sine")
    check_ladder(title.ladder)
    assert [kbps for kbps, _ in title.ladder] == pytest.approx(list(LAYERS), rel=0.2)
    assert steers_to_each_rendition(title)

    low, high = (title.renditions[index].playlist(0) for index in (0, -1))
    low_init, high_init, segment = (
        (tmp_path / "title" / part.ref[1:]).read_bytes() for part in (low.init, high.init, high.segments[1].part)
    )
    assert mp4.is_initialization(high_init) and not mp4.is_initialization(segment)
    assert mp4.with_parameters(segment, mp4.read_setup(high_init)) == segment
    assert mp4.read_setup(high_init).tracks == mp4.read_setup(low_init).tracks


def test_a_still_silent_video_gets_one_cheap_layer_and_an_audio_track(tmp_path):
    title = make_title(tmp_path, "color=gray:s=320x180")
    assert len(title.ladder) == 1 and title.ladder[0][0] < 500
    assert title.sounds


def test_a_file_that_is_no_video_is_named(tmp_path):
    (tmp_path / "notes.mp4").write_text("hello")
    with pytest.raises(VideoError, match=r"notes\.mp4 is not a video"):
        probe(tmp_path / "notes.mp4")


FLASH = "-f", "lavfi", "-i", "color=black:s=160x90:r=25:d=8,drawbox=c=white:t=fill:enable='between(t,4,4.3)'"
BEEP = "-f", "lavfi", "-i", "aevalsrc='sin(2*PI*1000*t)*between(t,4,4.3)':s=48000:d=8"
CODECS = "-c:v", "libx264", "-g", "50", "-sc_threshold", "0", "-c:a", "aac"


def pack(video):
    Encoder(probe(video), 2, "veryfast").make_title(video.parent / "title", lambda *_: None, {500: 90})
    return video.parent / "title"


@pytest.mark.slow
@pytest.mark.parametrize("late", ["neither.mp4", "sound.ts", "picture.mkv", "picture.ts"])
def test_sound_and_picture_stay_in_step_although_one_begins_later(tmp_path, late):
    trim = {"neither": (), "sound": ("-af", "atrim=start=0.7"), "picture": ("-vf", "trim=start=1.4")}
    ffmpeg.run([*FLASH, *BEEP, *trim[late.partition(".")[0]], *CODECS, str(tmp_path / late)])
    flash, beep = flash_and_beep(pack(tmp_path / late))
    assert beep == pytest.approx(flash, abs=0.06)


@pytest.mark.slow
@pytest.mark.parametrize("from_s", [0.3, 1.5, 2.9])
def test_a_clip_that_was_cut_between_key_frames_keeps_its_sound_in_step(tmp_path, from_s):
    ffmpeg.run([*FLASH, *BEEP, *CODECS, str(tmp_path / "film.mp4")])
    ffmpeg.run(["-ss", str(from_s), "-i", str(tmp_path / "film.mp4"), "-c", "copy", str(tmp_path / "clip.mp4")])
    assert flash_and_beep(pack(tmp_path / "clip.mp4")) == pytest.approx((4 - from_s, 4 - from_s), abs=0.06)


@pytest.mark.parametrize("name", ["film.mp4", "film.mkv", "film.flv", "film.mxf"])
def test_a_half_copied_film_makes_no_title(tmp_path, name):
    video = tmp_path / name
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=8", "-movflags", "faststart", str(video)])
    video.write_bytes(video.read_bytes()[: video.stat().st_size // 2])
    with pytest.raises(VideoError, match="ends too soon"):
        pack(video)
    assert not any(tmp_path.glob("title/*"))


def test_a_recording_whose_size_and_channels_change_keeps_all_of_its_picture_and_sound(tmp_path):
    for name, cut, size, channels in ("a.ts", "end=2", "160:90", "2"), ("b.ts", "start=2", "320:180", "6"):
        filters = "-vf", f"trim={cut},scale={size}", "-af", f"atrim=start=0.3,atrim={cut}", "-ac", channels
        codecs = "-c:v", "libx264", "-bf", "0", "-c:a", "ac3", "-copyts", "-output_ts_offset", "1"
        ffmpeg.run([*FLASH, *BEEP, *filters, *codecs, str(tmp_path / name)])
    (video := tmp_path / "both.ts").write_bytes((tmp_path / "a.ts").read_bytes() + (tmp_path / "b.ts").read_bytes())
    assert flash_and_beep(pack(video)) == pytest.approx((4, 4), abs=0.15)


def test_the_sound_stays_in_step_after_a_dropout(tmp_path):
    dropout = "-af", "aselect='not(between(t,1,3))'"
    ffmpeg.run([*FLASH, *BEEP, *dropout, "-c:v", "libx264", "-c:a", "flac", str(tmp_path / "film.mkv")])
    assert flash_and_beep(pack(tmp_path / "film.mkv")) == pytest.approx((4, 4), abs=0.15)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["film.mkv", "film.ts"])
def test_the_sound_stays_in_step_after_a_dropout_of_12_s(tmp_path, name):
    later = (word.replace("d=8", "d=16").replace("4,4.3", "14,14.3") for word in (*FLASH, *BEEP))
    ffmpeg.run(
        [*later, "-af", "aselect='not(between(t,1,13))'", "-c:v", "libx264", "-c:a", "ac3", str(tmp_path / name)]
    )
    flash, beep = flash_and_beep(pack(tmp_path / name))
    assert beep == pytest.approx(flash, abs=0.15)


def flash_and_beep(title):
    finders = "-map", "0:v:0", "-vf", "blackdetect=d=0.1", "-map", "0:a:0", "-af", "silencedetect=d=0.1"
    log = ffmpeg.run(["-copyts", "-i", str(title / "master.m3u8"), *finders, *ffmpeg.NOWHERE])
    return tuple(float(re.search(rf"{end}: ?([\d.]+)", log)[1]) for end in ("black_end", "silence_end"))


def test_a_half_copied_avi_makes_no_title(tmp_path):
    test_a_half_copied_film_makes_no_title(tmp_path, "film.avi")


@pytest.mark.slow
@pytest.mark.parametrize(
    "muxer", ["avi", "avi -seekable 0", "flv", "flv -seekable 0", "flv -flvflags add_keyframe_index", "mxf"]
)
def test_a_whole_film_is_not_taken_for_a_half_copied_one(tmp_path, muxer):
    ffmpeg.run([*FLASH, *BEEP, "-f", *muxer.split(), str(video := tmp_path / "film")])
    assert flash_and_beep(pack(video)) == pytest.approx((4, 4), abs=0.15)


def test_the_title_has_the_sources_default_sound(tmp_path):
    other = (word.replace("4,4.3", "2,2.3") for word in BEEP)
    tracks = "-map", "0", "-map", "1", "-map", "2", "-disposition:a:0", "0", "-disposition:a:1", "default"
    ffmpeg.run([*FLASH, *other, *BEEP, *tracks, *CODECS, str(tmp_path / "film.mkv")])
    assert flash_and_beep(pack(tmp_path / "film.mkv")) == pytest.approx((4, 4), abs=0.15)


def test_a_layer_carries_the_busy_stretch_of_a_film_that_is_mostly_still(tmp_path):
    scenes = "testsrc2=s=160x90:d=8,noise=c0s=60:c0f=t[busy];color=s=160x90:d=32[still];[busy][still]concat"
    ffmpeg.run(["-filter_complex", scenes, "-preset", "ultrafast", "-crf", "5", str(tmp_path / "talk.mp4")])
    folder = pack(tmp_path / "talk.mp4")
    busy_kbps = sum((folder / f"chunk-stream0-{number:05}.m4s").stat().st_size for number in range(1, 5)) / 125 / 8
    title, stated = read_title(folder), re.search(r"[:,]BANDWIDTH=(\d+)", (folder / "master.m3u8").read_text())
    assert 250 < busy_kbps < min(title.media_kbps[0], int(stated[1]) / 1000)
    assert title.ladder[0][0] <= 500


@pytest.mark.parametrize(
    ("name", "until"),
    [("film.mp4", 1), ("film.mkv", 1), ("film.avi", 1), ("film.flv", 1), ("film.mp4", 0.8), ("film.mkv", 0.8)],
)
def test_a_half_copied_film_makes_no_title_although_its_file_has_its_full_size(tmp_path, name, until):
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=8", *BEEP, "-movflags", "faststart", str(tmp_path / name)])
    content = bytearray((video := tmp_path / name).read_bytes())
    first, end = len(content) // 2, int(until * len(content))
    content[first:end] = bytes(end - first)
    video.write_bytes(content)
    with pytest.raises(VideoError, match="ends too soon"):
        pack(video)


@pytest.mark.parametrize("name", ["film.mp4", "film.mkv", "film.avi"])
def test_a_whole_film_that_is_padded_with_zeros_makes_a_title(tmp_path, name):
    ffmpeg.run([*FLASH, *BEEP, str(video := tmp_path / name)])
    video.write_bytes(video.read_bytes() + bytes(100_000))
    assert flash_and_beep(pack(video)) == pytest.approx((4, 4), abs=0.15)


@pytest.mark.parametrize(("rate", "picture_s"), [(10, 1), (0.5, 6)], ids=["a short picture", "slides"])
def test_a_film_whose_uncompressed_sound_ends_in_silence_makes_a_title(tmp_path, rate, picture_s):
    sources = f"-f lavfi -i testsrc2=s=160x90:r={rate}:d={picture_s} -f lavfi -i sine=d=3 -af apad=whole_dur=6"
    ffmpeg.run([*sources.split(), "-c:a", "pcm_s16le", "-movflags", "faststart", str(tmp_path / "film.mov")])
    assert read_title(pack(tmp_path / "film.mov")).tracks


@pytest.mark.parametrize("codec", ["mjpeg", "prores", "libx264"])
def test_a_half_copied_film_with_uncompressed_sound_makes_no_title(tmp_path, codec):
    sources = f"-f lavfi -i testsrc2=s=160x90:d=8 -f lavfi -i sine=d=8 -c:v {codec} -c:a pcm_s16le -movflags faststart"
    ffmpeg.run([*sources.split(), str(video := tmp_path / "film.mov")])
    content = video.read_bytes()
    video.write_bytes(content[: len(content) // 2].ljust(len(content), b"\0"))
    with pytest.raises(VideoError, match="ends too soon"):
        pack(video)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["film.mp4", "film.mkv", "film.ts"])
@pytest.mark.parametrize(("picture_s", "sound_s"), [(12, 4), (4, 12), (0.12, 12)])
def test_both_tracks_last_to_the_films_end_although_one_ends_early(tmp_path, picture_s, sound_s, name):
    sources = f"-f lavfi -i testsrc2=s=160x90:d={picture_s} -f lavfi -i sine=d={sound_s}"
    ffmpeg.run([*sources.split(), *CODECS, str(tmp_path / name)])
    tracks = read_title(pack(tmp_path / name)).tracks
    lengths_s = [sum(each.duration_s for each in track.playlist(0).segments) for track in tracks]
    assert lengths_s == pytest.approx([12, 12], abs=0.5)


@pytest.mark.parametrize("name", ["film.avi", "film.flv", "film.ts", "film.mpg", "film.mov", "film.ogv", "film.wmv"])
def test_a_film_with_a_hole_in_the_middle_makes_no_title(tmp_path, name):
    test_a_half_copied_film_makes_no_title_although_its_file_has_its_full_size(tmp_path, name, 0.8)


def test_a_transport_stream_whose_second_half_is_zeros_makes_no_title(tmp_path):
    test_a_half_copied_film_makes_no_title_although_its_file_has_its_full_size(tmp_path, "film.ts", 1)


@pytest.mark.parametrize("name", ["film.ts", "film.m2ts"])
def test_a_recording_whose_last_block_is_padded_makes_a_title(tmp_path, name):
    ffmpeg.run([*FLASH, *BEEP, *CODECS, str(video := tmp_path / name)])
    video.write_bytes(video.read_bytes() + bytes(188 * 32))
    assert flash_and_beep(pack(video)) == pytest.approx((4, 4), abs=0.15)


def test_the_last_slide_of_a_talk_is_held_for_as_long_as_the_sound_lasts(tmp_path):
    sources = "-f lavfi -i testsrc2=s=160x90:d=6 -f lavfi -i sine=d=12"
    slides = "-vf select='lt(n,3)+eq(n,40)+eq(n,130)' -fps_mode vfr"
    ffmpeg.run([*sources.split(), *slides.split(), str(tmp_path / "talk.webm")])
    tracks = read_title(pack(tmp_path / "talk.webm")).tracks
    lengths_s = [sum(each.duration_s for each in track.playlist(0).segments) for track in tracks]
    assert lengths_s == pytest.approx([12, 12], abs=0.5)


def test_a_tag_is_not_taken_for_the_films_length(tmp_path):
    tag = "comment=Duration: 00:00:01.00"
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=64x36:d=3", "-metadata", tag, str(video := tmp_path / "film.mp4")])
    assert probe(video).duration_s == pytest.approx(3)


def test_a_webm_that_states_no_length_is_read(tmp_path):
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=64x36:d=1", "-live", "1", str(video := tmp_path / "film.webm")])
    assert probe(video).duration_s == pytest.approx(1, abs=0.1)


def test_a_transport_stream_that_is_cut_short_is_the_same_file_as_a_shorter_recording(tmp_path):
    """So no packager can refuse the one and accept the other."""
    for length_s in 4, 8:
        ffmpeg.run([*FLASH, "-t", str(length_s), "-c:v", "mpeg2video", str(tmp_path / f"{length_s}.ts")])
    assert (tmp_path / "8.ts").read_bytes().startswith((tmp_path / "4.ts").read_bytes())


@pytest.mark.parametrize("name", ["film.mp4", "film.mov", "film.ts", "film.ogv"])
def test_a_half_copied_film_is_noticed_although_it_has_a_timecode_or_states_no_length(tmp_path, name):
    video, options = tmp_path / name, ("-movflags", "faststart", "-timecode", "01:00:00:00")
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=8", *options, str(video)])
    assert probe(video).duration_s == pytest.approx(8, abs=0.1)
    video.write_bytes(video.read_bytes()[: video.stat().st_size // 2 | 1])
    with pytest.raises(VideoError, match="ends too soon"):
        probe(video)


def test_a_half_copied_mpg_is_noticed(tmp_path):
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=8", str(video := tmp_path / "film.mpg")])
    assert probe(video).duration_s == pytest.approx(8, abs=0.2)
    video.write_bytes(video.read_bytes()[: video.stat().st_size // 8192 * 4096])
    with pytest.raises(VideoError, match="ends too soon"):
        probe(video)


def test_an_mpg_of_one_second_is_read(tmp_path):
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=1", str(video := tmp_path / "film.mpg")])
    assert probe(video).duration_s == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize("holes", [[(0.2, 0.45), (0.6, 0.85)], [(0.4, 0.48)]], ids=["two large", "one small"])
def test_holes_in_matroska_are_noticed(tmp_path, holes):
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=20", str(video := tmp_path / "film.mkv")])
    content = bytearray(video.read_bytes())
    for start, end in ((int(share * len(content)) for share in hole) for hole in holes):
        content[start:end] = bytes(end - start)
    video.write_bytes(content)
    with pytest.raises(VideoError, match="has gaps"):
        probe(video)


def test_a_title_is_made_in_a_folder_whose_name_would_end_a_url(tmp_path):
    (folder := tmp_path / "Who is #1?").mkdir()
    assert make_title(folder, "color=gray:s=160x90").ladder


def test_a_ts_is_noticed_that_was_cut_at_a_multiple_of_another_kinds_packets(tmp_path):
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=8", str(video := tmp_path / "film.ts")])
    video.write_bytes(video.read_bytes()[: 192 * 512])
    with pytest.raises(VideoError, match="ends too soon"):
        probe(video)


@pytest.mark.parametrize("name", ["film.mp4", "film.wmv", "film.ts", "film.vob", "film.ogv", "film.flv"])
def test_a_file_that_states_no_length_is_refused_if_a_part_of_it_is_missing(tmp_path, name):
    options = "-g 25 -movflags frag_keyframe+empty_moov -flvflags no_duration_filesize -threads 1"
    ffmpeg.run(["-f", "lavfi", "-i", "testsrc2=s=160x90:d=20", *options.split(), str(video := tmp_path / name)])
    assert probe(video).duration_s == pytest.approx(20, abs=0.2)
    whole = video.read_bytes()
    half, some = len(whole) // 8192 * 4096, len(whole) // 12
    for content in whole[:half], whole[:half] + bytes(some) + whole[half + some :], whole[:-some] + bytes(some):
        video.write_bytes(content)
        with pytest.raises(VideoError, match=r"ends too soon|not a video"):
            probe(video)


def test_av1_is_read(tmp_path):
    options = "-f lavfi -i testsrc2=s=64x36:d=1 -c:v libaom-av1 -cpu-used 8"
    ffmpeg.run([*options.split(), str(video := tmp_path / "film.webm")])
    assert (probe(video).width, len(probe(video).picture_s)) == (64, 25)


@pytest.mark.parametrize(
    ("name", "layout", "tracks"),
    [
        ("cover.mkv", "-map 0 -map 0 -map 1 -filter:v:0 trim=end_frame=1 -c:v:0 mjpeg -c:v:1 mpeg4", (1, 2)),
        ("empty.ts", "-map 0 -map 1 -map 1 -bsf:a:0 noise=drop=1", (0, 2)),
        ("mux.ts", "-map 1 -map 0 -map 1 -program title=radio:st=0 -program title=tv:st=1:st=2", (1, 2)),
    ],
)
def test_the_films_own_tracks_are_chosen_although_others_come_first(tmp_path, name, layout, tracks):
    ffmpeg.run([*FLASH, *BEEP, *layout.split(), "-c:a", "mp2", str(tmp_path / name)])
    source = probe(tmp_path / name)
    assert (source.picture, source.sound) == tracks


@pytest.mark.parametrize(("name", "codec"), [("camera.mov", "libx264"), ("camera.mxf", "mpeg2video")])
def test_a_cameras_film_with_raw_sound_is_refused_only_if_it_has_a_hole(tmp_path, name, codec):
    codecs = "-c:v", codec, "-c:a", "pcm_s16le", "-ar", "48000", "-movflags", "faststart"
    ffmpeg.run([*FLASH, *BEEP, *codecs, str(video := tmp_path / name)])
    assert probe(video).sound == 1
    content = bytearray(video.read_bytes())
    content[200_000:265_536] = bytes(65_536)
    video.write_bytes(content)
    with pytest.raises(VideoError, match="has gaps"):
        probe(video)
