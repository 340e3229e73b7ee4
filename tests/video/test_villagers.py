"""A village's one copy of a channel must be the present broadcast, and no villager may spoil it for the others."""

import asyncio
from types import SimpleNamespace
from urllib.parse import unquote

import pytest
from aiohttp import ClientError
from yarl import URL

from airfare.model.stream import State
from airfare_video.manifests.title import Part, Playlist, Segment
from airfare_video.origin import delivery
from airfare_video.sources.broadcasts import Broadcasts
from airfare_video.sources.server import Server
from airfare_video.sources.village import AUDIENCE, IS_CHANNEL
from airfare_video.viewers import household, requests
from tests.video.home import in_a_loop, root, segments_of, until
from tests.video.test_village import OPENED, list_segments, quick, until_the_village_is, valley  # noqa: F401
from tests.video.titles import MASTER, auto, box, replace_text, segment, write_title

ANN, MALLORY = "10.1.0.1", "10.1.0.66"


def spelled(name: str, bits: int) -> str:
    """The same name, with some of its letters percent-encoded."""
    return "".join(f"%{ord(letter):02x}" if bits >> index & 1 else letter for index, letter in enumerate(name))


async def ask(it, house, path):
    """Sends the path exactly as it is written, and does not follow a redirect to the town."""
    url = URL(root(it.villager) + path, encoded=True)
    try:
        async with it.villager.get(url, headers={"X-Forwarded-For": house}, allow_redirects=False) as response:
            return await response.read()
    except ClientError:
        return b""


# Other spellings


@in_a_loop
async def test_one_villager_cannot_fill_the_villages_stream_with_copies_of_a_segment(channel):
    """Each spelling of one file's name is another file to the village's cache."""
    (channel / "high-01.m4s").write_bytes(segment("high", 1) + bytes(750_000))  # two seconds at 3 Mbps
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in(ANN)
        await it.tune_in(MALLORY)
        OPENED.clear()
        urls = [URL(f"{root(it.villager)}/{spelled('high-01', n)}.m4s", encoded=True) for n in range(1, 41)]
        await asyncio.gather(*(it.villager.head(url, headers={"X-Forwarded-For": MALLORY}) for url in urls))
    assert len([ref for ref in OPENED if unquote(ref) == "/high-01.m4s"]) <= 1


@in_a_loop
async def test_one_villager_cannot_take_the_villages_eight_channels_with_spellings_of_one(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        for n in range(1, 9):
            await ask(it, MALLORY, f"/{spelled('manifest', n)}.mpd")
            await ask(it, MALLORY, auto(1).replace("manifest", spelled("manifest", n).replace("%", "%2525")))
        await ask(it, ANN, "/manifest.mpd")
        assert await ask(it, ANN, auto(2)) in (segment("low", 2), segment("high", 2))
        url = URL(f"{root(it.player)}/{spelled('manifest', 1)}.mpd", encoded=True)
        assert (await it.player.get(url, headers={"X-Forwarded-For": ANN})).ok  # It is not sent back and forth.


@in_a_loop
async def test_one_villager_cannot_make_many_channels_of_one_with_a_second_screen_name(channel):
    """The village takes the first name off the path, and the town would take off the second."""
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        for n in range(8):
            await ask(it, MALLORY, f"/screen/{n}/screen/{n}/manifest.mpd")
            await ask(it, MALLORY, f"/screen/{n}/%73creen/{n}{auto(1)}")
        assert not it.town.starts
        assert await ask(it, ANN, auto(2)) == segment("low", 2)


@in_a_loop
async def test_a_channel_whose_files_have_spaces_and_brackets_in_their_names_is_served_by_the_village(channel):
    async with valley(channel) as it:
        for path in list(channel.glob("*-0?.m4s")):
            path.rename(channel / f"the news (1) {path.name}")
        manifest = channel / "manifest.mpd"
        manifest.write_text(manifest.read_text().replace('media="', 'media="the news (1) '))
        await until_the_village_is(True, it)
        await it.watch(ANN, "manifest.mpd")
        assert await ask(it, ANN, "/the%20news%20(1)%20sound-01.m4s") == segment("sound", 1)


@in_a_loop
async def test_a_channels_subtitles_come_from_the_village_and_need_no_stream_from_the_town(channel):
    subtitles = '<AdaptationSet contentType="text"><Representation id="words" bandwidth="100"/></AdaptationSet>'
    (channel / "words-01.m4s").write_text("Good evening.")
    async with valley(channel) as it:
        manifest = channel / "manifest.mpd"
        manifest.write_text(manifest.read_text().replace("</Period>", f"{subtitles}</Period>"))
        await it.watch(ANN, "manifest.mpd")
        assert await ask(it, ANN, "/words-01.m4s") == b"Good evening."


@in_a_loop
async def test_one_villager_cannot_take_the_villages_eight_channels_by_watching_eight_real_ones(channel):
    for n in range(8):
        list_segments(write_title(channel / f"other{n}"), 3)
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        for n in range(8):
            await ask(it, MALLORY, f"/screen/{n}/other{n}{auto(1)}")
        assert await ask(it, ANN, auto(2)) == segment("low", 2)


@in_a_loop
async def test_a_households_third_channel_comes_from_the_town_unless_a_neighbour_watches_it(channel, monkeypatch):
    async def watch(house, n):
        """From the town's URL, as viewers do. It gives the root of the origin that has answered."""
        headers = {"X-Forwarded-For": house}
        first, *_ = await segments_of(it.player, f"/screen/{n}/other{n}/manifest.auto.m3u8", headers=headers)
        picture = await it.player.get(first, headers=headers)
        assert await picture.read() in [segment(name, 1) for name in ("low", "middle", "high")]
        return str(picture.url.origin())

    monkeypatch.setattr("airfare_video.origin.village_titles.SPONSORED_S", 600)
    for n in range(4):
        list_segments(write_title(channel / f"other{n}"), 3)
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        town, village = root(it.player), root(it.villager)
        assert [await watch(MALLORY, n) for n in range(3)] == [village, village, town]
        assert [await watch(ANN, n) for n in range(3)] == [village] * 3
        assert [await watch(MALLORY, n) for n in (2, 3)] == [village, town]
        monkeypatch.setattr("airfare_video.origin.village_titles.SPONSORED_S", 0)
        assert await watch(MALLORY, 3) == village


# What is not a channel


@pytest.mark.parametrize(
    "path",
    [
        "/film/manifest.mpd",
        "/film/long.m3u8",
        "/film/manifest.mpd.track-auto.m3u8",
        f"/film{auto(1)}",
        "/film/long.m3u8?airfare-status",
        "/film/long.m3u8?airfare-key=/a.key",
    ],
)
@in_a_loop
async def test_a_villager_cannot_make_the_village_fetch_a_films_playlists(channel, monkeypatch, path):
    """They would come out of the stream that carries the channel to everybody."""

    def noted(ask, viewer, text):
        sent.append(ask.ref)
        return send_manifest(ask, viewer, text)

    sent, send_manifest = [], delivery.send_manifest
    monkeypatch.setattr(delivery, "send_manifest", noted)
    (write_title(channel / "film") / "long.m3u8").write_text("#EXTM3U\n#EXTINF:2,\nlow-01.m4s\n#EXT-X-ENDLIST\n")
    async with valley(channel) as it:
        response = await it.villager.get(path, headers={"X-Forwarded-For": MALLORY}, allow_redirects=False)
        assert (sent, response.headers.get("Location")) == ([], root(it.player) + path)


@in_a_loop
async def test_a_villager_cannot_keep_the_town_busy_with_names_that_are_no_channels(channel, monkeypatch):
    monkeypatch.setattr(household, "INQUIRIES_PER_S", 0.0001)
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        for number in range(100):
            await ask(it, MALLORY, f"/{number}.mpd")
        assert len([ref for ref in OPENED if ref[1].isdigit()]) <= 16
        await it.tune_in(ANN)
        await it.tune_in(MALLORY)


@in_a_loop
async def test_inquiries_that_the_town_keeps_waiting_hold_up_no_channel(channel, monkeypatch):
    monkeypatch.setattr(requests, "WORK_SHARE", 1e-9)
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in(ANN)
        monkeypatch.setattr(requests, "REQUEST_S", 100)
        costly = [asyncio.create_task(it.player.get(f"/{n}.mpd?{IS_CHANNEL}", headers={AUDIENCE: "1"})) for n in "123"]
        await asyncio.sleep(0.2)
        monkeypatch.setattr(requests, "REQUEST_S", 0)
        number = await it.publish()
        assert await it.watch(ANN, auto(number)) == segment("high", number)
        for task in costly:
            task.cancel()


@in_a_loop
async def test_a_villager_cannot_fill_the_villages_stream_with_the_old_segments_of_a_long_channel(channel, monkeypatch):
    monkeypatch.setattr(household, "REWIND_SPEED", 0.0001)
    for number in range(1, 201):
        (channel / f"low-{number:02}.m4s").write_bytes(segment("low", number))

    async def ask_for_each():
        for number in range(1, 190, 3):
            await ask(it, MALLORY, auto(number))

    def fetched():
        return len({ref for ref in OPENED if ref.startswith("/low-")})

    async with valley(channel) as it:
        list_segments(channel, 200)
        asking = asyncio.create_task(ask_for_each())
        await until(lambda: fetched() > 20)
        await asyncio.wait([asking], timeout=2)
        assert fetched() <= 31
        assert await it.watch(ANN, auto(199)) == segment("low", 199)
        asking.cancel()


# The broadcast before


@in_a_loop
async def test_after_the_packager_restarts_a_village_does_not_play_the_earlier_broadcast(channel):
    """As in docs/video.md, the new run of ffmpeg gives its segments new names, and counts from 1 again."""
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in(ANN)
        await it.watch(ANN, "low-02.m4s")

        for path in list(channel.glob("*-0?.m4s")):
            (channel / f"second-{path.name}").write_bytes(path.read_bytes() + b" of the second broadcast")
            path.unlink()
        text = (channel / "manifest.mpd").read_text().replace('media="', 'media="second-').replace("2020", "2021")
        (channel / "new").write_text(text)
        (channel / "new").rename(channel / "manifest.mpd")
        async with asyncio.timeout(20):
            while b"second-" not in await it.watch(ANN, "manifest.mpd"):
                await asyncio.sleep(0.1)

        assert (await it.watch(ANN, "second-low-02.m4s")).endswith(b"of the second broadcast")


@in_a_loop
async def test_a_village_serves_the_new_headers_and_segments_of_a_dash_packager_that_uses_its_names_again(channel):
    names = ["init-low.m4s", "init-sound.m4s", "sound-02.m4s", "low-02.m4s"]
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in(ANN)
        for name in names:
            await it.watch(ANN, name)

        for path in channel.glob("*.m4s"):
            path.write_bytes(path.read_bytes() + box(b"free", b"second"))
        replace_text(channel / "manifest.mpd", (channel / "manifest.mpd").read_text().replace("2020", "2021"))
        while b"2021" not in await it.watch(ANN, "manifest.mpd"):
            await asyncio.sleep(0.1)

        assert [name for name in names if not (await it.watch(ANN, name)).endswith(b"second")] == []


@in_a_loop
async def test_a_village_serves_the_new_segments_of_an_hls_packager_that_counts_from_the_start_again(channel):
    def broadcast(name, count):
        for rendition in ("low", "high"):
            for number in range(count):
                (channel / f"{rendition}{number}.ts").write_text(name)
            listed = "".join(f"#EXTINF:2,\n{rendition}{number}.ts\n" for number in range(count))
            replace_text(channel / f"{rendition}.m3u8", f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n{listed}")

    (channel / "master.m3u8").write_text(MASTER)
    broadcast("first", 20)
    async with valley(channel) as it:
        assert await it.watch(ANN, "low1.ts?airfare-auto=ann,master.m3u8") == b"first"
        broadcast("second", 6)
        while b"low10.ts" in await it.watch(ANN, "master.m3u8.track-auto.m3u8"):
            await asyncio.sleep(0.1)
        assert await it.watch(ANN, "low1.ts?airfare-auto=ann,master.m3u8") == b"second"


@pytest.mark.parametrize(
    ("old", "new", "unseen_s", "is_same"),
    [
        (range(10), range(11), 0.1, True),
        (range(100, 145), range(115, 160), 30, True),
        (range(10), range(3), 0.1, False),
        (range(10), range(15), 40, False),  # It may have begun again, and passed the old one.
        (range(1000, 1010), range(1000, 1015), 40, False),  # The same, from a packager that counts from 1,000.
        (range(1000, 1010), range(1020, 1022), 0.1, False),  # It counts by the clock, but may have another header.
    ],
)
def test_an_hls_broadcast_is_the_same_only_if_it_cannot_have_begun_again(monkeypatch, old, new, unseen_s, is_same):
    def seen(numbers, at):
        monkeypatch.setattr("airfare_video.sources.broadcasts.time", SimpleNamespace(monotonic=lambda: at))
        segments = tuple(Segment(Part(f"/{number}.ts"), 2) for number in numbers)
        return broadcasts.number("low", Playlist(None, numbers.start, segments, live=True))

    broadcasts = Broadcasts(kept_s=120, stale_s=10)
    assert (seen(old, 0) == seen(new, unseen_s)) == is_same


# Channels that a household may not have, and the town's answers


@in_a_loop
async def test_a_village_fetches_no_manifest_of_a_channel_that_it_sends_to_the_town(channel, monkeypatch):
    def noted(server, part, headers):
        fetched.add(part.ref)
        return open_file(server, part, headers)

    fetched, open_file = set(), Server.open
    monkeypatch.setattr(Server, "open", noted)
    for n in range(8):
        list_segments(write_title(channel / f"other{n}"), 3)
    async with valley(channel) as it:
        for n in range(8):
            await ask(it, MALLORY, f"/other{n}/manifest.mpd")
    assert {ref for ref in fetched if ref.endswith(".mpd")} == {"/other0/manifest.mpd", "/other1/manifest.mpd"}


@pytest.mark.parametrize("status", [410, 503])
@in_a_loop
async def test_a_villager_is_told_that_the_villages_stream_was_stopped_or_refused(channel, status):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        if status == 503:
            it.town.kbps = None
        else:
            await it.tune_in(ANN)
            it.town.grant(State.STOPPED)
        url, headers = auto(3), {"X-Forwarded-For": MALLORY}
        while (response := await it.villager.get(url, headers=headers, allow_redirects=False)).status == 200:
            await asyncio.sleep(0.1)
        assert response.status == status and "Retry-After" in response.headers


@in_a_loop
async def test_a_villager_is_held_while_the_path_to_the_village_is_broken(channel, monkeypatch):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in(ANN)
        it.town.grant(State.STALLED)
        await asyncio.sleep(0.5)
        monkeypatch.setattr("airfare_video.sources.cache.DOWNLOAD_S", 0.5)
        list_segments(channel, 8)
        while b'r="7"' not in await ask(it, ANN, "/manifest.mpd"):
            await asyncio.sleep(0.1)
        waiting = asyncio.create_task(ask(it, ANN, auto(5)))
        await asyncio.sleep(2)
        it.town.grant(State.ACTIVE, 5000)
        assert await waiting == segment("low", 5)
