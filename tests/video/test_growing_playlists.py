"""A live HLS playlist is read only where it has changed, and that must give what a whole reading gives."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from airfare_video.errors import VideoError
from airfare_video.manifests import hls

URL = "http://server/live.m3u8"
RARE = (
    "#EXT-X-DISCONTINUITY",
    '#EXT-X-KEY:METHOD=AES-128,URI="key"',
    '#EXT-X-MAP:URI="other.mp4"',
    "#EXT-X-BYTERANGE:10",
    "#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00Z",
    "# #EXTINF in a comment",
    "#EXT-X-ENDLIST",
)


def text_of(first, last, tags, name="a", head=""):
    listed = "".join(f"{tags.get(n, '')}\n#EXTINF:{2 + n % 2},\n{name}{n}.ts\n" for n in range(first, last))
    return f"#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:{first}\n{head}\n{listed}{tags.get(last, '')}\n".encode()


def outcome(earlier, text):
    try:
        return vars(hls.read_again(earlier, URL, text, str).playlist)
    except VideoError as error:
        return str(error)


@settings(max_examples=500, deadline=None, derandomize=True)
@given(
    st.tuples(st.integers(0, 4), st.integers(4, 12)),
    st.tuples(st.integers(0, 8), st.integers(8, 16)),
    st.dictionaries(st.integers(0, 16), st.sampled_from(RARE), max_size=2),
    st.sampled_from("aaab"),
    st.sampled_from(["", '#EXT-X-MAP:URI="init.mp4"']),
)
def test_reading_on_from_an_earlier_playlist_gives_what_reading_the_whole_gives(before, after, tags, name, head):
    try:
        earlier = hls.read_again(None, URL, text_of(*before, tags, head=head), str)
    except VideoError:
        return
    text = text_of(*after, tags, name, head)
    assert outcome(earlier, text) == outcome(None, text)


@pytest.mark.parametrize("tag", ["#EXT-X-BITRATE:500", '#EXT-X-PART:DURATION=1,URI="part.ts"'])
def test_a_playlist_with_tags_before_each_segment_is_read_on(tag):
    tags = dict.fromkeys(range(12), tag)
    earlier = hls.read_again(None, URL, text_of(0, 9, tags), str)
    later = hls.read_again(earlier, URL, text_of(1, 10, tags), str).playlist
    assert (later.first_number, len(later.segments)) == (1, 9)


def test_only_the_new_segments_of_a_sliding_window_are_parsed():
    def locate(url):
        located.append(url)
        return url

    located = []
    earlier = hls.read_again(None, URL, text_of(0, 1000, {}), str)
    assert len(hls.read_again(earlier, URL, text_of(2, 1002, {}), locate).playlist.segments) == 1000
    assert len(located) == 4
