import pytest

from airfare.model.ladder import check_ladder
from airfare_video.errors import VideoError
from airfare_video.manifests import mp4
from airfare_video.packager import ffmpeg
from airfare_video.packager.encode import Encoder
from tests.video.titles import read_title, steers_to_each_rendition

LAYERS = {500: 90, 1000: 136, 2000: 180}


def make_title(tmp_path, *inputs):
    steps = []
    video = tmp_path / "video.mp4"
    ffmpeg.run(
        [*(word for source in inputs for word in ("-f", "lavfi", "-i", source)), "-t", "2", "-crf", "5", str(video)]
    )
    encoder = Encoder(ffmpeg.probe(video), 1, "veryfast")
    ladder = encoder.make_title(tmp_path / "title", lambda _, share: steps.append(share), LAYERS)
    assert steps == sorted(steps) and steps[-1] == 1
    title = read_title(tmp_path / "title")
    assert title.ladder == ladder
    return title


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
        ffmpeg.probe(tmp_path / "notes.mp4")
