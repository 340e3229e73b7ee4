import time
from dataclasses import astuple

import pytest

from airfare.model.ladder import check_ladder
from airfare_video.errors import VideoError
from airfare_video.manifests import dash, hls
from airfare_video.manifests.title import Part
from tests.video.titles import MANIFEST, read_title


def test_an_unmeasured_title_gets_a_typical_curve_with_headroom_over_its_renditions(title):
    ladder = read_title(title).ladder
    check_ladder(ladder)
    assert [kbps for kbps, _ in ladder] == [500, 1000, 3950]


@pytest.mark.parametrize(
    ("file", "text", "complaint"),
    [
        ("ladder.json", "[[500, 60], [1000, 50]]", "must both rise"),
        ("ladder.json", "[[300, 60]]", "cannot carry the lowest rendition"),
        ("ladder.json", "{", "ladder.json"),
        ("manifest.mpd", "<MPD", "not a DASH manifest"),
        ("manifest.mpd", '<!DOCTYPE a [<!ENTITY b "c">]><MPD/>', "DOCTYPE"),
        ("manifest.mpd", MANIFEST.replace("3100000", "9" * 10), "that a network could carry"),
        ("manifest.mpd", "<MPD/>", "needs video renditions"),
    ],
    ids=lambda value: value[:20],
)
def test_a_damaged_title_is_named(title, file, text, complaint):
    (title / file).write_text(text)
    with pytest.raises(VideoError, match=complaint):
        read_title(title)


def playlist_of(template, now=0, **attributes):
    settings = " ".join(f'{name}="{value}"' for name, value in attributes.items())
    video = '<AdaptationSet contentType="video"><Representation id="v" bandwidth="1000"/></AdaptationSet>'
    text = f"<MPD {settings}><BaseURL>media/</BaseURL><Period>{template}{video}</Period></MPD>"
    return dash.read("/film/a.mpd", text.encode()).renditions[0].playlist(now)


def test_a_live_template_with_no_timeline_lists_the_whole_segments_in_its_window():
    template = '<SegmentTemplate duration="2" media="$Number$.m4s"/>'
    live = {"type": "dynamic", "availabilityStartTime": "1970-01-01T00:00:00Z", "timeShiftBufferDepth": "PT10S"}
    playlist = playlist_of(template, now=101, **live)
    assert [segment.part.ref for segment in playlist.segments] == [f"/film/media/{n}.m4s" for n in range(46, 50)]
    assert playlist.began_at == 90


def test_a_repeat_count_cannot_fill_the_memory():
    timeline = '<SegmentTimeline><S d="1" r="999999999"/></SegmentTimeline>'
    with pytest.raises(VideoError, match="too high"):
        playlist_of(f'<SegmentTemplate media="a">{timeline}</SegmentTemplate>')


def test_an_hls_playlist_of_byte_ranges_is_read_and_written_back():
    text = b"""#EXTM3U
#EXT-X-MAP:URI="all.mp4",BYTERANGE="100@0"
#EXTINF:4,
#EXT-X-BYTERANGE:500@100
all.mp4
#EXTINF:4,
#EXT-X-BYTERANGE:300
all.mp4
#EXT-X-ENDLIST"""
    playlist = hls.read_playlist("/a/720.m3u8", text, str)
    assert playlist.segment(1).part == Part("/a/all.mp4", "bytes=600-899")
    assert astuple(hls.read_playlist("/b.m3u8", hls.write_playlist(playlist, str), str)) == astuple(playlist)


def test_a_live_manifest_is_given_the_origins_clock_a_safe_delay_and_a_short_first_tag(channel):
    schema = f'<MPD xmlns:xsi="xsi" xsi:schemaLocation="{"x" * 500}" suggestedPresentationDelay="PT2S" '
    text = (channel / "manifest.mpd").read_text().replace("<MPD ", schema)
    edited = dash.edit(text.replace("</MPD>", '<UTCTiming value="http://a.example"/></MPD>').encode(), str)
    assert b'value="/time"' in edited and b"a.example" not in edited
    assert b'suggestedPresentationDelay="PT12S"' in edited[:512] and b"schemaLocation" not in edited


@pytest.mark.parametrize("filling", ["a" + " " * 8000 + "b\n", " \n" * 4000, "#EXT-X-STREAM-INF:\n" * 400])
def test_editing_a_playlist_of_spaces_takes_no_more_work_than_its_length_explains(filling):
    text = f"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n{filling * 100}".encode()
    began = time.process_time()
    hls.edit(text, lambda url, _: url, str)
    assert time.process_time() - began < 5  # It takes some milliseconds, and took minutes when patterns backtracked.


@pytest.mark.parametrize("uri", [',URI="eng.m3u8"', ""], ids=["apart", "muxed"])
def test_a_playlist_with_one_variant_keeps_the_sources_languages(uri):
    sounds = f"""#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="Deutsch",LANGUAGE="deu",URI="deu.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="English",LANGUAGE="eng",DEFAULT=YES{uri}
"""
    variants = '#EXT-X-STREAM-INF:BANDWIDTH=4,AUDIO="a"\nlow.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=9,AUDIO="b"\nhigh.m3u8\n'
    written = hls.with_one_variant((sounds + variants).encode(), "auto.m3u8", has_subtitles=True).decode()
    assert written == sounds + '#EXT-X-STREAM-INF:BANDWIDTH=9,AUDIO="a"\nauto.m3u8\n'


def test_the_main_sound_of_a_dash_title_is_the_default():
    sounds = "".join(
        f'<AdaptationSet contentType="audio" lang="{lang}"><Role value="{role}"/><Representation/></AdaptationSet>'
        for lang, role in (("de", "dub"), ("en", "main"))
    )
    picture = '<AdaptationSet contentType="video"><Representation bandwidth="400000"/></AdaptationSet>'
    title = dash.read("/manifest.mpd", f"<MPD><Period>{picture}{sounds}</Period></MPD>".encode())
    assert [sound.language for sound in title.sounds] == ["en", "de"]


TRICK_PLAY = f'<EssentialProperty schemeIdUri="{dash.TRICK_MODE}" value="1"/>'
SWITCHES_TO_1 = f'<SupplementalProperty schemeIdUri="{dash.SWITCHING}" value="1"/>'


@pytest.mark.parametrize(
    ("sets", "renditions"),
    [
        ([(TRICK_PLAY, [50]), ("", [400, 800])], [400, 800]),
        ([("", [400]), (TRICK_PLAY, [50])], [400]),
        ([("", [400, 800]), ("", [100])], [400, 800]),
        ([('<Role value="sign"/>', [100]), ('<Role value="main"/>', [400])], [400]),
        ([('<Viewpoint value="stage"/>', [400]), ('<Viewpoint value="crowd"/>', [300])], [400]),
        ([("", [800]), ("", [400])], [800]),
        ([(SWITCHES_TO_1, [400, 800]), ("", [1600, 3200]), ("", [100])], [400, 800, 1600, 3200]),
    ],
    ids=["trick play", "trick play beside one", "no roles", "a signer", "two cameras", "a set each", "switchable"],
)
def test_only_the_main_picture_of_a_dash_title_gives_its_renditions(sets, renditions):
    text = ""
    for number, (about, rates) in enumerate(sets):
        listed = "".join(f'<Representation bandwidth="{1000 * kbps - 1}"/>' for kbps in rates)
        text += f'<AdaptationSet id="{number}" contentType="video">{about}{listed}</AdaptationSet>'
    title = dash.read("/manifest.mpd", f"<MPD><Period>{text}</Period></MPD>".encode())
    assert [rendition.kbps for rendition in title.renditions] == renditions
    assert len(title.tracks) == sum(len(rates) for _, rates in sets)


def test_the_ladder_carries_every_set_that_a_player_may_pick():
    sets = "".join(
        '<AdaptationSet contentType="video">'
        + "".join(f'<Representation bandwidth="{1000 * kbps - 1}"/>' for kbps in rates)
        + "</AdaptationSet>"
        for rates in ([400, 800], [100], [2400])
    )
    title = dash.read("/manifest.mpd", f"<MPD><Period>{sets}</Period></MPD>".encode())
    assert [kbps for kbps, _ in title.ladder] == [150, 500, 1000, 3000]


SD, HD = {180: 200, 360: 500}, {720: 2500, 1080: 4000}  # kbps by height
MAIN = '<Role value="main"/>'


def renditions_of(sets):
    text = ""
    for about, codec, rates in sets:
        listed = "".join(f'<Representation height="{h}" bandwidth="{1000 * kbps - 1}"/>' for h, kbps in rates.items())
        text += f'<AdaptationSet contentType="video" codecs="{codec}">{about}{listed}</AdaptationSet>'
    title = dash.read("/manifest.mpd", f"<MPD><Period>{text}</Period></MPD>".encode())
    return [rendition.kbps for rendition in title.renditions], list(title.media_kbps)


@pytest.mark.parametrize(
    ("sets", "renditions"),
    [
        ([('<Role value="sign"/>', "avc1", SD), ("", "avc1", HD)], [2500, 4000]),
        ([("", "avc1", SD), ("", "avc1", {180: 150, 360: 600})], [200, 500]),
        ([("", "avc1", SD), ("", "avc1", {90: 100})], [200, 500]),
        ([("", "avc1", SD), ("", "avc1", HD)], [200, 500]),
        ([("", "avc1", HD), ("", "avc1", SD)], [2500, 4000]),
        ([("", "avc1", {720: 2500}), ("", "avc1", SD)], [2500]),
        ([("", "avc1", {360: 500}), ("", "avc1", {720: 2500})], [500]),
        ([("", "avc1", SD), ("", "hvc1", {180: 150, 360: 600})], [200, 500]),
        ([("", "hvc1", HD), ("", "avc1", SD)], [2500, 4000]),
    ],
    ids=["signer first", "two cameras", "an inset", "larger", "smaller", "one in HD", "one each", "HEVC", "HEVC first"],
)
def test_a_second_camera_with_no_label_gives_no_renditions(sets, renditions):
    assert renditions_of(sets)[0] == renditions


@pytest.mark.parametrize(
    ("sets", "renditions"),
    [
        ([("", "avc1", SD), ("", "avc1", HD)], [200, 500, 2500, 4000]),
        ([("", "avc1", HD), ("", "avc1", SD)], [200, 500, 2500, 4000]),
        ([("", "avc1", SD), (MAIN, "avc1", HD)], [200, 500, 2500, 4000]),
        ([("", "avc1", {720: 2500}), ("", "avc1", SD)], [200, 500, 2500]),
        ([("", "avc1", HD), ("", "avc1", {360: 500})], [500, 2500, 4000]),
    ],
    ids=["SD first", "HD first", "HD is main", "one in HD", "one small picture"],
)
def test_a_player_can_be_granted_any_rate_of_sets_that_split_one_picture_by_size(sets, renditions):
    assert renditions_of(sets)[1] == renditions
