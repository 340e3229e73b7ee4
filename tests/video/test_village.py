"""One copy of a live channel, from an origin upstream to one in a village."""

import asyncio
import re
import socket
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from functools import partial
from html import unescape
from ipaddress import ip_network
from pathlib import Path

import pytest
from aiohttp import ClientSession
from yarl import URL

from airfare.model.stream import State
from airfare_video.origin import villages
from airfare_video.origin.asking import Places
from airfare_video.origin.segments import Segments
from airfare_video.sources.cache import Cache
from airfare_video.sources.folder import Folder
from airfare_video.sources.source import Body
from airfare_video.sources.village import RENDITION
from airfare_video.viewers.booking import Terms
from tests.video.home import Home, fetch, in_a_loop, links, origin, root, segments_of, until
from tests.video.titles import MANIFEST, auto, replace_text, segment, transport_stream, write_title

PLACES = Places(proxies=[ip_network("127.0.0.1")])
"""The test speaks for viewers at many addresses."""
OPENED: list[str] = []
"""The files that the town has read."""


@dataclass
class Valley:
    player: ClientSession
    villager: ClientSession  # speaks to the village directly
    town: Home
    village: Home
    village_origin: AsyncExitStack
    channel: Path
    newest: int = 3

    async def watch(self, house: str, name: str) -> bytes:
        return await fetch(self.villager, "/" + name.removeprefix("/"), headers={"X-Forwarded-For": house})

    async def is_referred(self, house: str) -> bool:
        response = await self.player.post("/manifest.mpd", headers={"X-Forwarded-For": house}, allow_redirects=False)
        return response.status == 307

    async def tune_in(self, house: str) -> None:
        await fetch(self.player, "/manifest.mpd", headers={"X-Forwarded-For": house})
        await self.watch(house, auto(1))

    async def publish(self) -> int:
        """Lists two more segments, and gives the number of the first once the village has its better copy."""
        for _ in range(2):
            self.newest += 1
            list_segments(self.channel, self.newest)
            await until(lambda: f"/sound-{self.newest:02}.m4s" in OPENED)
        await until(lambda: f"/high-{self.newest - 1:02}.m4s" in OPENED)
        return self.newest - 1


def list_segments(channel, count):
    text = MANIFEST.format(type="dynamic").replace('r="7"/><S d="5"/>', f'r="{count - 1}"/>')
    (channel / "new").write_text(text)
    (channel / "new").rename(channel / "manifest.mpd")


@asynccontextmanager
async def valley(folder):
    list_segments(folder, Valley.newest)
    with socket.socket() as placeholder:  # It keeps the port for the village, which needs the town's URL first.
        placeholder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        placeholder.bind(("127.0.0.1", 0))
        port, town, village, terms = placeholder.getsockname()[1], Home(), Home(), Terms(idle_s=600)
        urls = {ip_network("10.1.0.0/16"): f"http://127.0.0.1:{port}"}
        town.kbps = 5000
        async with origin(folder, town, PLACES, terms, villages=urls) as player, AsyncExitStack() as stack:
            its = origin(root(player), village, PLACES, terms, port, village_cache_bytes=32_000_000)
            villager = await stack.enter_async_context(its)
            yield Valley(player, villager, town, village, stack, folder)


async def until_the_village_is(up, valley):
    while await valley.is_referred("10.1.9.9") != up:
        await asyncio.sleep(0.05)


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    def noted(folder, part, headers):
        if not part.byte_range:  # The town reads the beginnings of other segments, to verify their cuts.
            OPENED.append(part.ref)
        return open_file(folder, part, headers)

    def on_one_connection(url):
        """asyncio leaks a connection that arrives just as its server closes, so the town makes no more of them."""
        monkeypatch.setattr(villages, "PROBE_EVERY_S", 600)
        return stays_connected(url)

    open_file, stays_connected = Folder.open, villages._stays_connected
    monkeypatch.setattr(villages, "_stays_connected", on_one_connection)
    OPENED.clear()
    monkeypatch.setattr(Folder, "open", noted)
    monkeypatch.setattr("airfare_video.origin.villages.PROBE_EVERY_S", 0.05)
    monkeypatch.setattr("airfare_video.origin.villages.PROBE_S", 60)
    monkeypatch.setattr("airfare_video.sources.village.WANTED_S", 600)
    monkeypatch.setattr("airfare_video.viewers.chooser.STEADY_SEGMENTS", 0)
    monkeypatch.setattr("airfare_video.viewers.household.URGENT_REVISE_EVERY_S", 0.1)


@in_a_loop
async def test_a_village_fetches_one_copy_ahead_of_its_viewers_as_one_stream_weighted_by_their_number(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        houses = [f"10.1.0.{house}" for house in range(1, 9)]
        for house in houses:
            await it.tune_in(house)
        number = await it.publish()
        assert {await it.watch(house, auto(number)) for house in houses} == {segment("high", number)}
        assert await it.watch(houses[0], f"sound-0{number}.m4s") == segment("sound", number)
        assert OPENED.count(f"/high-0{number}.m4s") == OPENED.count(f"/sound-0{number}.m4s") == 1

        await until(lambda: [start["weight"] for start in it.town.running()] in ([6], [7], [8]))
        assert not any(start["to"] in houses for start in it.town.starts.values())
        assert sorted(start["to"] for start in it.village.running()) == houses


@in_a_loop
async def test_a_village_waits_for_a_better_copy_that_is_listed_after_the_lowest(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in("10.1.0.1")
        own = '><SegmentTemplate><SegmentTimeline><S t="0" d="20" r="2"/></SegmentTimeline></SegmentTemplate>'
        text = (channel / "manifest.mpd").read_text().replace('r="2"', 'r="3"')
        (channel / "new").write_text(text.replace('height="720"/>', f'height="720"{own}</Representation>'))
        (channel / "new").rename(channel / "manifest.mpd")
        await until(lambda: "/sound-04.m4s" in OPENED and "/low-04.m4s" in OPENED)
        list_segments(channel, 5)
        number = 4
        assert await it.watch("10.1.0.1", auto(number)) == segment("high", number)


@in_a_loop
async def test_a_village_reads_ahead_of_a_viewer_who_begins_before_the_segments_that_it_has(channel):
    async with valley(channel) as it:
        list_segments(channel, 9)
        await until_the_village_is(True, it)
        await it.tune_in("10.1.0.1")
        await until(lambda: {"/low-02.m4s", "/low-03.m4s", "/sound-01.m4s", "/sound-03.m4s"} <= set(OPENED))
        assert "/low-04.m4s" not in OPENED


@in_a_loop
async def test_a_village_fetches_the_better_copies_on_connections_that_carry_nothing_else(channel, monkeypatch):
    def noted(segments, ask):
        if ask.is_from_village:
            ports[ask.request.headers.get(RENDITION, "0") != "0"].add(ask.request.get_extra_info("peername"))
        return serve(segments, ask)

    serve, ports = Segments.serve, {True: set(), False: set()}
    monkeypatch.setattr(Segments, "serve", noted)
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in("10.1.0.1")
        for _ in range(2):
            await it.publish()
    assert ports[True] and ports[True].isdisjoint(ports[False])


@in_a_loop
async def test_a_village_serves_the_picture_of_a_channel_whose_sound_it_cannot_list(channel):
    async with valley(channel) as it:
        manifest = channel / "manifest.mpd"
        manifest.write_text(manifest.read_text().replace('contentType="audio"', 'mimeType="audio/webm"'))
        await until_the_village_is(True, it)
        await it.tune_in("10.1.0.1")


@in_a_loop
async def test_a_village_answers_for_a_manifest_without_waiting_for_the_town(channel, monkeypatch):
    @asynccontextmanager
    async def far_away(*_):
        yield await asyncio.Event().wait()

    monkeypatch.setattr("airfare_video.sources.village.MANIFEST_STALE_S", 600)
    monkeypatch.setattr("airfare_video.sources.catalogue.JOINABLE_S", 600)
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in("10.1.0.1")
        monkeypatch.setattr(Folder, "open", far_away)
        await asyncio.sleep(1)
        assert b"low-01.m4s" in await it.watch("10.1.0.1", "manifest.mpd.track-auto.m3u8")


@in_a_loop
async def test_a_villager_with_a_low_grant_gets_the_lowest_rendition_and_lowers_nobody_elses(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in("10.1.0.1")
        it.village.kbps = 1000
        await it.tune_in("10.1.0.2")
        number = await it.publish()
        assert await it.watch("10.1.0.1", auto(number)) == segment("high", number)
        assert await it.watch("10.1.0.2", auto(number)) == segment("low", number)
        copy = await it.villager.get("/high-01.m4s?copy=2", headers={"X-Forwarded-For": "10.1.0.2"})
        assert str(copy.url).startswith(root(it.player))


@in_a_loop
async def test_a_files_own_name_gives_its_own_bytes_in_a_village(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        await it.tune_in("10.1.0.1")
        number = await it.publish()
        for name, served_by in ("low", it.villager), ("middle", it.villager):
            answer = await it.villager.get(f"/{name}-0{number}.m4s", headers={"X-Forwarded-For": "10.1.0.1"})
            assert await answer.read() == segment(name, number) and str(answer.url).startswith(root(served_by))


@in_a_loop
async def test_a_villages_manifests_name_the_town_which_serves_its_viewers_once_it_dies(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        assert not await it.is_referred("10.2.0.1")
        browser = {"X-Forwarded-For": "10.1.0.1", "User-Agent": "Mozilla"}
        opened = (await fetch(it.player, "/manifest.mpd", headers=browser)).decode()
        refresh = URL(unescape(re.search("<Location>(.*)</Location>", opened)[1]), encoded=True)
        assert str(refresh).startswith(f"{root(it.player)}/manifest.mpd?")
        assert (await it.player.get(refresh, headers=browser)).url.origin() == URL(root(it.villager))
        *_, backup = (await it.watch("10.1.0.1", "manifest.m3u8")).decode().split()
        assert backup.startswith(f"{root(it.player)}/manifest.mpd.track-auto.m3u8?")
        await it.village_origin.aclose()
        await until_the_village_is(False, it)
        assert (await fetch(it.player, refresh, headers=browser)).count(b" height=") == 1
        assert await fetch(it.player, "/high-02.m4s", headers={"X-Forwarded-For": "10.1.0.1"}) == segment("high", 2)
        assert "10.1.0.1" in [start["to"] for start in it.town.running()]


@in_a_loop
async def test_a_stranger_cannot_claim_an_audience(channel):
    async with valley(channel) as it:
        await fetch(it.player, "/low-01.m4s", headers={"X-Forwarded-For": "10.1.0.1", "Airfare-Audience": "500"})
        assert [start["weight"] for start in it.town.starts.values()] == [1]


@in_a_loop
async def test_a_village_sends_those_who_ask_it_for_a_film_to_the_town(title):
    async with valley(title) as it:
        (title / "manifest.mpd").write_text(MANIFEST.format(type="static"))
        for name in ("manifest.mpd", auto(1)[1:], "low-01.m4s"):
            response = await it.villager.get(f"/{name}", allow_redirects=False)
            assert response.headers["Location"] == f"{root(it.player)}/{name}"
        assert not it.town.starts


@in_a_loop
async def test_the_cache_stays_within_its_size_by_dropping_the_oldest():
    @asynccontextmanager
    async def opener(number):
        yield Body.of(bytes([number]) * 100)

    cache = Cache(most_bytes=500, file_bytes=100, fresh_s=600)
    for number in range(20):
        assert await cache.download(number, partial(opener, number)).whole() == bytes([number]) * 100
        assert cache.size <= 500
    assert [number for number in range(20) if cache.get(number)] == [15, 16, 17, 18, 19]


async def open_in(agent, it, house):
    """Opens the channel's DASH URL at the town, and gives the URL that the player then refreshes."""
    headers = {"X-Forwarded-For": house, "User-Agent": agent}
    response = await it.player.get("/manifest.mpd", headers=headers)
    if found := re.search("<Location>(.*)</Location>", text := await response.text()):
        return response.url.join(URL(unescape(found[1]), encoded=True))
    return "/manifest.mpd" if "<MPD" in text else response.url.join(URL(text.split()[-1], encoded=True))


@pytest.mark.parametrize("agent", ["Lavf", "GStreamer", "VLC", "Mozilla"])
@in_a_loop
async def test_a_player_that_is_watching_from_the_town_stays_there_when_a_village_comes_up(channel, monkeypatch, agent):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        with monkeypatch.context() as village_is_down:
            village_is_down.setattr(villages.Villages, "nearest", lambda *_: None)
            refresh = await open_in(agent, it, "10.1.0.1")
        headers = {"X-Forwarded-For": "10.1.0.1", "User-Agent": agent}
        assert (await it.player.get(refresh, headers=headers, allow_redirects=False)).status == 200
        assert await it.is_referred("10.1.0.2")


@pytest.mark.parametrize("agent", ["Lavf", "GStreamer", "Mozilla"])
@in_a_loop
async def test_a_player_that_is_watching_from_the_village_stays_there_when_the_event_ends(channel, agent):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        refresh, headers = await open_in(agent, it, "10.1.0.1"), {"X-Forwarded-For": "10.1.0.1", "User-Agent": agent}
        replace_text(channel / "manifest.mpd", MANIFEST.format(type="static"))
        while not re.search("ENDLIST|static", await (answer := await it.player.get(refresh, headers=headers)).text()):
            await asyncio.sleep(0.1)
        assert answer.url.origin() == URL(root(it.villager))
        assert await it.watch("10.1.0.1", auto(9)) in (segment("low", 9), segment("high", 9))
        assert "10.1.0.1" not in [start["to"] for start in it.town.starts.values()]
        assert (await it.villager.get("/manifest.m3u8", allow_redirects=False)).status == 302


@in_a_loop
async def test_ffmpeg_takes_no_stream_of_its_own_from_the_town_although_it_opens_the_dash_url_there(channel):
    headers = {"X-Forwarded-For": "10.1.0.1", "User-Agent": "Lavf"}
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        first, *_ = await segments_of(it.player, "/manifest.mpd", headers=headers)
        assert await fetch(it.player, first, headers=headers) == segment("low", 1)
        assert "10.1.0.1" not in [start["to"] for start in it.town.starts.values()]


@in_a_loop
async def test_a_player_goes_on_from_a_village_that_has_restarted(channel):
    async with origin(channel, Home()) as town:
        async with origin(root(town), Home(), village_cache_bytes=32_000_000) as villager:
            playlist, _ = await links(villager, "/manifest.auto.m3u8")
        async with origin(root(town), Home(), village_cache_bytes=32_000_000) as villager:
            first, *_ = await links(villager, playlist.path_qs, allow_redirects=False)
            assert await fetch(villager, first, allow_redirects=False) == segment("low", 1)


@in_a_loop
async def test_a_browser_is_not_sent_back_and_forth_if_its_village_has_forgotten_an_event_that_has_ended(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        ended = write_title(channel / "ended").name
        refresh = f"/{ended}/manifest.mpd?airfare-play=ann,manifest.mpd&airfare-village"
        text = await fetch(it.player, refresh, headers={"X-Forwarded-For": "10.1.0.1", "User-Agent": "Mozilla"})
        assert text.count(b" height=") == 1


@pytest.mark.parametrize("intervention", ["cap", "stop"])
@in_a_loop
async def test_a_household_that_an_operator_has_capped_or_stopped_is_not_sent_to_its_village(channel, intervention):
    write_title(channel / "film")
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        ann = {"X-Forwarded-For": "10.1.0.1"}
        await fetch(it.player, "/film/low-01.m4s", headers=ann)
        assert await it.is_referred("10.1.0.1")
        if intervention == "cap":
            it.town.cap_of[next(iter(it.town.starts))] = 1000
        else:
            it.town.grant(State.STOPPED)
        for url in "/manifest.mpd", "/manifest.m3u8", "/manifest.auto.m3u8":
            response = await it.player.get(url, headers=ann, allow_redirects=False)
            assert response.status == 200 or (intervention, response.status) == ("stop", 410)
        assert not it.village.starts and await it.is_referred("10.1.0.2")


@pytest.mark.parametrize(("names", "window"), [(3, 2), (4, 4)])
@in_a_loop
async def test_a_village_serves_each_segment_of_a_packager_that_goes_round_a_few_names(
    tmp_path, monkeypatch, names, window
):
    def publish(newest):
        (tmp_path / f"{newest % names}.ts").write_bytes(transport_stream() + b"%d" % newest)
        numbers = range(max(0, newest - window + 1), newest + 1)
        lines = "".join(f"#EXTINF:2,\n{number % names}.ts\n" for number in numbers)
        replace_text(
            tmp_path / "live.m3u8", f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{numbers[0]}\n{lines}"
        )
        return f"SEQUENCE:{numbers[0]}\n".encode(), f"\n{newest % names}.ts".encode()

    monkeypatch.setattr("airfare_video.sources.village.MANIFEST_FRESH_S", 0.02)
    monkeypatch.setattr("airfare_video.sources.broadcasts.UNSEEN_S", 600)
    (tmp_path / "master.m3u8").write_text("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=400000\nlive.m3u8\n")
    publish(0)
    async with origin(tmp_path, Home()) as town, origin(root(town), Home(), village_cache_bytes=32_000_000) as villager:
        await fetch(villager, "/master.m3u8", allow_redirects=False)
        for newest in range(1, 2 * names):
            signs = publish(newest)
            while not all(map((await fetch(villager, "/live.m3u8")).__contains__, signs)):
                await asyncio.sleep(0.02)
            content = await fetch(villager, f"/{newest % names}.ts", allow_redirects=False)
            assert content == transport_stream() + b"%d" % newest


@in_a_loop
async def test_a_channel_that_the_village_has_no_room_for_comes_from_the_town(channel, monkeypatch):
    monkeypatch.setattr("airfare_video.origin.village_titles.MAX_SCREENS", 2)
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        ports = []
        for number in 0, 1, 2, 0:
            if not (channel / f"news{number}").exists():
                write_title(channel / f"news{number}", live=True)
            house = {"X-Forwarded-For": f"10.1.0.{len(ports) + 1}"}
            ports.append(
                (await it.player.get(f"/news{number}/manifest.mpd", headers=house, raise_for_status=True)).url.port
            )
        town, village = URL(root(it.player)).port, URL(root(it.villager)).port
        assert ports == [village, village, town, village]
