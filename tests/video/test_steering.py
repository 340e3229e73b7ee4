"""Which players are steered, and that no event in mid-play changes that or garbles a frame."""

import asyncio
import itertools
import re
from html import unescape

import pytest
from aiohttp import web
from yarl import URL

from airfare.model.stream import State
from airfare_video.manifests import dash
from airfare_video.sources.catalogue import FRESH_S
from airfare_video.viewers.booking import Terms
from airfare_video.viewers.chooser import Chooser
from tests.video.home import Home, fetch, in_a_loop, links, origin, segments_of, server, until, until_told
from tests.video.layouts import LAYOUTS, encoded
from tests.video.test_layouts import frames, serving
from tests.video.titles import MANIFEST, auto, init, replace_text, segment

VLC, CHROME = {"User-Agent": "VLC"}, {"User-Agent": "Mozilla/5.0 Chrome/120"}


@pytest.fixture(autouse=True)
def no_slow_start(monkeypatch):
    monkeypatch.setattr("airfare_video.viewers.chooser.STEADY_SEGMENTS", 0)


def live_manifests(film):
    """With the renditions cut alike, and with one key frame late."""
    live = 'type="dynamic" availabilityStartTime="2020-01-01T00:00:00Z"'
    even = (film / "master.mpd").read_text().replace('type="static"', live)
    cuts = re.search(r'<S t="0" d="(\d+)" r="5" />', even)
    length = int(cuts[1])
    late = f'<S t="0" d="{length + length // 5}"/><S d="{length - length // 5}"/><S d="{length}" r="3"/>'
    return {"even": even, "odd": even.replace(cuts[0], late, 1)}


def spoil(folder):
    """Gives every rendition open GOPs."""
    for name, number in itertools.product(("low", "middle", "high"), range(1, 10)):
        (folder / f"{name}-{number:02}.m4s").write_bytes(segment(name, number, is_closed=False))


# The rule


@pytest.mark.parametrize("flaw", [{"late": 2}, {"is_closed": False}], ids=["a late cut", "an open GOP"])
@pytest.mark.parametrize(("flawed", "beside_it"), [("high", "middle"), ("low", "low")])
@pytest.mark.parametrize("kind", ["title", "channel"])
@in_a_loop
async def test_only_the_segments_beside_a_flawed_cut_are_not_replaced(title, channel, kind, flaw, flawed, beside_it):
    folder = title if kind == "title" else channel
    (folder / f"{flawed}-05.m4s").write_bytes(segment(flawed, 5, **flaw))
    async with origin(folder, Home()) as player:
        played = [await fetch(player, auto(number)) for number in range(3, 7)]
    names = "high-03", f"{beside_it}-04", f"{beside_it}-05", "high-06"
    assert played == [(folder / f"{name}.m4s").read_bytes() for name in names]


@in_a_loop
async def test_the_newest_live_segment_is_replaced_only_once_the_next_cut_can_be_seen(channel):
    text = (channel / "manifest.mpd").read_text().replace('<S d="5"/>', "")
    replace_text(channel / "manifest.mpd", text)
    async with origin(channel, Home()) as player:
        assert (await segments_of(player, "/manifest.auto.m3u8"))[-1].name == "low-07.m4s"
        assert await fetch(player, auto(8)) == segment("low", 8)  # The next one never came.
        waiting = asyncio.create_task(fetch(player, auto(8)))
        await asyncio.sleep(0.2)
        replace_text(channel / "manifest.mpd", text.replace('r="7"', 'r="8"'))
        assert await waiting == segment("high", 8)


@pytest.mark.slow
@pytest.mark.parametrize("event", ["a restart", "the manifest is gone", "the segment is not listed yet"])
@pytest.mark.parametrize("layout", ["ffmpeg DASH, timeline", "ffmpeg HLS, fMP4 by byte ranges, as PeerTube packs"])
@in_a_loop
async def test_every_frame_is_as_it_was_encoded_although_the_origin_loses_track_of_the_player(
    tmp_path, monkeypatch, layout, event
):
    """After a higher rendition, a segment of the lowest is decoded wrongly unless it has its parameters again."""
    choices = iter([2, 2, 2, 0, 0, 0] if event == "a restart" else [2] * 6)
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    LAYOUTS[layout].pack(tmp_path, film := tmp_path / "film")
    async with serving(tmp_path, proxied=True) as player:
        [playlist] = await links(player, "/film/master.auto.m3u8")
        urls = [url.raw_path_qs for url in await links(player, playlist)]
        name, length = re.search(
            r'MAP:URI="([^?]*)[^"]*"(?:,BYTERANGE="(\d+))?', (await fetch(player, playlist)).decode()
        ).groups()
        received = (film / name).read_bytes()[: length and int(length)]
        received += b"".join([await fetch(player, URL(url, encoded=True)) for url in urls[:3]])
    for path in [*film.glob("*.mpd"), *film.glob("*.m3u8")]:
        if event == "the manifest is gone":
            path.unlink()
        elif event == "the segment is not listed yet":
            path.write_text("#EXTINF".join(path.read_text().replace('r="5"', 'r="2"').split("#EXTINF")[:4]))
    async with serving(tmp_path, proxied=True) as player:
        received += b"".join([await fetch(player, URL(url, encoded=True)) for url in urls[3:]])
    (tmp_path / "received.mp4").write_bytes(received)
    low, high = [await frames(encoded(tmp_path, "h264", index)) for index in (0, 2)]
    assert await frames(tmp_path / "received.mp4") == high[:30] + low[30:]


@in_a_loop
async def test_vlc_changes_rendition_only_once_if_a_fade_takes_its_grant_to_the_base_layer_for_a_moment(title):
    async with origin(title, home := Home()) as player:
        assert await fetch(player, auto(1), headers=VLC) == segment("high", 1)
        home.grant(State.ACTIVE, 500)
        await until_told(player, "CMSD-Dynamic", "mb=389")
        waiting = asyncio.create_task(fetch(player, auto(2), headers=VLC))
        await asyncio.sleep(0.2)
        home.grant(State.ACTIVE, 1000)
        assert await waiting == segment("middle", 2)


@in_a_loop
async def test_no_playlist_of_an_event_ends_before_the_player_has_seen_the_last_segments_of_the_others(channel):
    async with origin(channel, Home()) as player:
        *_, sound, picture = re.findall(r"manifest[^\s\"]*", (await fetch(player, "/manifest.auto.m3u8")).decode())
        assert [len(await links(player, f"/{url}")) for url in (sound, picture)] == [8, 8]
        replace_text(channel / "manifest.mpd", MANIFEST.format(type="static"))
        await asyncio.sleep(2 * FRESH_S)
        texts = [await fetch(player, f"/{url}") for url in (sound, picture, sound)]
    assert [(text.count(b"#EXTINF"), b"ENDLIST" in text) for text in texts] == [(9, False), (9, True), (9, True)]


@in_a_loop
async def test_a_far_ffmpeg_begins_sound_and_picture_together_although_it_is_slow_to_open_them(channel, monkeypatch):
    monkeypatch.setattr("airfare_video.origin.players.NEAR_S", -1)
    async with origin(channel, Home()) as player:
        text = (await fetch(player, "/manifest.m3u8", headers={"User-Agent": "Lavf"})).decode()
        *_, sound, picture = re.findall(r"manifest[^\s\"]*", text)
        [first_sound] = await links(player, f"/{sound}")
        replace_text(channel / "manifest.mpd", MANIFEST.format(type="dynamic").replace('r="7"', 'r="11"'))
        await asyncio.sleep(2 * FRESH_S)
        [first_picture] = await links(player, f"/{picture}")
    assert first_sound.name.removeprefix("sound") == first_picture.name.removeprefix("low")


# A live DASH manifest keeps its form


@pytest.mark.parametrize("trouble", ["none", "open GOPs", "its server falters"])
@pytest.mark.parametrize("agent", ["Lavf", "libmpv", "GStreamer"])
@in_a_loop
async def test_ffmpeg_and_gstreamer_are_given_no_live_dash_manifest_whose_refresh_could_differ(channel, agent, trouble):
    async def answer(request):
        if trouble == "its server falters" and request.path.endswith(".m4s"):
            raise web.HTTPServiceUnavailable
        return web.FileResponse(channel / request.match_info["name"])

    if trouble == "open GOPs":
        spoil(channel)
    async with server(answer) as url, origin(url, Home()) as player:
        variants = await links(player, "/screen/den/manifest.mpd?key=a%26b", headers={"User-Agent": agent})
        assert len(variants) == (1 if trouble == "none" or agent == "GStreamer" else 3)
        assert variants[0].path.startswith("/screen/den/") and variants[0].query["key"] == "a&b"
        assert (await links(player, variants[0]))[0].name == "low-01.m4s"


@pytest.mark.parametrize("is_far", [True, False])
@pytest.mark.parametrize("kind", ["dynamic", "static"], ids=["in mid-event", "at its end"])
@in_a_loop
async def test_a_browser_keeps_its_tracks_although_all_has_changed_and_the_origin_has_restarted(
    channel, monkeypatch, is_far, kind
):
    monkeypatch.setattr("airfare_video.origin.players.FAR_S", -1 if is_far else 60)
    async with origin(channel, Home()) as player:
        first = (await fetch(player, "/manifest.mpd", headers=CHROME)).decode()
    monkeypatch.setattr("airfare_video.origin.players.FAR_S", 60 if is_far else -1)
    if is_far:
        spoil(channel)
    replace_text(channel / "manifest.mpd", MANIFEST.format(type=kind))
    async with origin(channel, Home()) as player:
        location = unescape(re.search("<Location>(.*)</Location>", first)[1])
        again = (await fetch(player, f"/{location}", headers=CHROME)).decode()
    assert first.count(" height=") == (1 if is_far else 3)
    assert re.findall("<(?:Representation|SegmentTemplate).*?>", again) == re.findall(
        "<(?:Representation|SegmentTemplate).*?>", first
    )


@in_a_loop
async def test_vlc_keeps_its_one_track_of_a_channel_that_can_no_longer_be_steered_after_a_restart(channel):
    for _ in range(2):
        async with origin(channel, Home()) as player:
            assert (await fetch(player, "/manifest.mpd", headers=VLC)).count(b" height=") == 1
        spoil(channel)


# Further sets of pictures


@pytest.mark.parametrize(("codec", "rate"), [("avc1", 10), ("avc1", 0.1), ("hvc1", 0.1)])
@pytest.mark.parametrize("cameras", [1, 2], ids=["one rendition", "two renditions"])
@in_a_loop
async def test_a_second_camera_with_no_label_is_left_to_the_player_and_never_replaces_the_first(
    title, monkeypatch, codec, rate, cameras
):
    listed = ""
    for name, bandwidth in [("crowd", 340_000), ("CROWD", 740_000)][:cameras]:
        listed += f'<Representation id="{name}" height="{round(270 * rate)}" bandwidth="{round(rate * bandwidth)}"/>'
        (title / f"init-{name}.m4s").write_bytes(init(name, codec.encode()))
        for number in 2, 3:
            (title / f"{name}-0{number}.m4s").write_bytes(segment(name, number))
    camera = f'<AdaptationSet contentType="video" codecs="{codec}">{listed}</AdaptationSet></Period>'
    (manifest := title / "manifest.mpd").write_text(manifest.read_text().replace("</Period>", camera))
    choices = iter(range(5))
    monkeypatch.setattr(Chooser, "choose", lambda self, most: next(choices))
    monkeypatch.setattr("airfare_video.origin.players.FAR_S", -1)
    async with serving(title, proxied=False) as player:
        for agent in "mpv", "VLC", "Mozilla Chrome/120":
            given = await fetch(player, "/manifest.mpd", headers={"User-Agent": agent})
            assert given.count(b" height=") == 3 + cameras and b"airfare-auto" not in given
        assert b"further sets" in await fetch(player, "/manifest.mpd?airfare-status")
        assert len(await links(player, "/manifest.m3u8")) == 3
        second = (await segments_of(player, "/manifest.auto.m3u8"))[1]
        assert {await fetch(player, second) for _ in range(5)} == {
            segment(name, 2) for name in ("low", "middle", "high")
        }


def test_a_live_channels_sound_keeps_its_number_when_another_codec_becomes_the_lowest():
    def sound_number(bandwidth):
        other = f'<AdaptationSet contentType="video" codecs="hvc1"><Representation bandwidth="{bandwidth}"/>'
        text = MANIFEST.format(type="dynamic").replace("</Period>", f"{other}</AdaptationSet></Period>")
        title = dash.read("/manifest.mpd", text.encode())
        return title.tracks.index(title.sounds[0])

    assert sound_number(345_000) == sound_number(335_000)


# Two players in one home that give their screens no name


@in_a_loop
async def test_two_players_of_one_title_each_get_the_rendition_that_their_part_of_the_grant_carries(title):
    async with origin(title, Home()) as player:
        players = [await segments_of(player, "/manifest.m3u8", headers=VLC) for _ in range(2)]
        played = [await fetch(player, urls[number]) for number in range(3) for urls in players]
    assert played[-2:] == [segment("middle", 3)] * 2


@in_a_loop
async def test_the_stream_can_carry_the_lowest_rendition_for_two_players_of_one_title(title):
    (title / "ladder.json").write_text("[[500, 40], [520, 75], [540, 90]]")
    async with origin(title, home := Home()) as player:
        players = [await segments_of(player, "/manifest.auto.m3u8") for _ in range(2)]
        for number, urls in itertools.product(range(2), players):
            await fetch(player, urls[number])
        await until(lambda: home.running()[-1]["ladder"][-1][0] >= 2 * 500)


@in_a_loop
async def test_a_player_that_opens_its_title_again_is_not_held_for_its_earlier_self(title):
    async with origin(title, home := Home(), terms=Terms(idle_s=600)) as player:
        home.kbps = 500
        for _ in range(3):
            first, *_ = await segments_of(player, "/manifest.auto.m3u8")
            assert await fetch(player, first) == segment("low", 1)
            await asyncio.sleep(FRESH_S)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a steered player's URLs tell it from another.")
@in_a_loop
async def test_two_players_of_one_title_that_are_not_steered_count_as_two_screens(title):
    async with origin(title, Home()) as player:
        for _ in range(2):
            await fetch(player, (await segments_of(player, "/manifest.m3u8"))[0])
        assert b'viewers{state="active"} 2.0' in await fetch(player, "/metrics")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The decision cannot wait, or change at a refresh.")
@pytest.mark.parametrize(("agent", "segments"), [("VLC", 8), ("Lavf", 1)], ids=["VLC on DASH", "a new channel"])
@in_a_loop
async def test_a_player_is_given_every_rendition_of_a_channel_that_cannot_be_steered(channel, agent, segments):
    spoil(channel)
    text = MANIFEST.format(type="dynamic").replace('r="7"/><S d="5"/>', f'r="{segments - 1}"/>')
    replace_text(channel / "manifest.mpd", text)
    async with origin(channel, Home()) as player:
        given = await fetch(player, "/manifest.mpd", headers={"User-Agent": agent})
    assert given.count(b" height=") + given.count(b"STREAM-INF") == 3
