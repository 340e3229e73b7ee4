import pytest

from airfare.model.ladder import check_ladder
from airfare.video.errors import VideoError
from airfare.video.title import read_title


def test_an_unmeasured_title_gets_a_typical_curve_with_headroom_over_its_renditions(title):
    ladder = read_title(title / "manifest.mpd").ladder
    check_ladder(ladder)
    assert [kbps for kbps, _ in ladder] == [500, 1000, 3950]


def test_the_suggested_bitrate_is_never_below_the_lowest_rendition_and_its_audio(title):
    assert read_title(title / "manifest.mpd").max_bitrate(100) > 340 + 48


@pytest.mark.parametrize(
    ("file", "text", "complaint"),
    [
        ("ladder.json", "[[500, 60], [1000, 50]]", "must both rise"),
        ("ladder.json", "[[300, 60]]", "cannot carry the lowest rendition"),
        ("ladder.json", "{", "ladder.json"),
        ("manifest.mpd", "<MPD", "manifest.mpd"),
        ("manifest.mpd", "<MPD/>", "needs video renditions"),
    ],
)
def test_a_damaged_title_is_named(title, file, text, complaint):
    (title / file).write_text(text)
    with pytest.raises(VideoError, match=complaint):
        read_title(title / "manifest.mpd")
