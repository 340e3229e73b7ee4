"""One copy of a live channel, from an origin upstream to one in a village."""

import asyncio
import socket
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from functools import partial
from ipaddress import ip_network

import pytest
from aiohttp import ClientSession

from airfare_video.manifests.names import AutoSegmentName
from airfare_video.origin.asking import Places
from airfare_video.sources.cache import Cache
from airfare_video.sources.source import Body
from airfare_video.sources.village import Village
from airfare_video.viewers.booking import Terms
from tests.video.home import Home, fetch, in_a_loop, origin, root, until
from tests.video.titles import segment

PLACES = Places(proxies=[ip_network("127.0.0.1")])
"""The test speaks for viewers at many addresses."""


@dataclass
class Valley:
    player: ClientSession
    villager: ClientSession  # speaks to the village directly
    town: Home
    village: Home
    village_origin: AsyncExitStack

    async def watch(self, house: str, name: str) -> bytes:
        return await fetch(self.player, f"/{name}", headers={"X-Forwarded-For": house})

    async def is_referred(self, house: str, name: str = "low-01.m4s") -> bool:
        response = await self.player.head(f"/{name}", headers={"X-Forwarded-For": house})
        return response.status == 307


@asynccontextmanager
async def valley(folder):
    with socket.socket() as placeholder:  # It keeps the port for the village, which needs the town's URL first.
        placeholder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        placeholder.bind(("127.0.0.1", 0))
        port, town, village, terms = placeholder.getsockname()[1], Home(), Home(), Terms(idle_s=600)
        villages = {ip_network("10.1.0.0/16"): f"http://127.0.0.1:{port}"}
        town.kbps = 5000
        async with origin(folder, town, PLACES, terms, villages=villages) as player, AsyncExitStack() as stack:
            its = origin(root(player), village, PLACES, terms, port, village_cache_bytes=32_000_000)
            villager = await stack.enter_async_context(its)
            yield Valley(player, villager, town, village, stack)


async def until_the_village_is(up, valley):
    while await valley.is_referred("10.1.9.9") != up:
        await valley.player.post("/manifest.mpd", headers={"X-Forwarded-For": "10.1.9.9"}, allow_redirects=False)
        await asyncio.sleep(0.25)


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    monkeypatch.setattr("airfare_video.origin.villages.PROBE_EVERY_S", 0.05)
    monkeypatch.setattr("airfare_video.origin.villages.PROBE_S", 60)
    monkeypatch.setattr("airfare_video.viewers.viewer.SETTLE_S", 0.1)
    monkeypatch.setattr("airfare_video.viewers.audience.STARTS_PER_S", 1000)


def villages_streams(home):
    return [start for start in home.running() if start["to"] == "127.0.0.1"]


@in_a_loop
async def test_a_village_takes_one_copy_as_one_stream_weighted_by_its_audience(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        houses = [f"10.1.0.{house}" for house in range(1, 9)]
        assert await it.watch(houses[0], "high-01.m4s") == segment("high", 1)
        (channel / "high-01.m4s").write_bytes(b"parameters of high, as a second copy")
        assert {await it.watch(house, "high-01.m4s") for house in houses} == {segment("high", 1)}
        assert await it.watch(houses[0], "manifest.mpd.auto-2.m4s") == segment("high", 2)
        assert await it.watch(houses[0], "sound-02.m4s") == segment("sound", 2)

        await until(lambda: [start["weight"] for start in villages_streams(it.town)] in ([6], [7], [8]))
        assert not any(start["to"] in houses for start in it.town.starts.values())
        assert sorted(start["to"] for start in it.village.running()) == houses


@in_a_loop
async def test_a_villager_with_a_low_grant_gets_the_lowest_rendition_and_lowers_nobody_elses(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        assert await it.watch("10.1.0.1", "high-01.m4s") == segment("high", 1)
        assert await it.watch("10.1.0.1", "middle-01.m4s") == segment("high", 1)
        assert await it.watch("10.1.0.1", "low-01.m4s") == segment("low", 1)
        it.village.kbps = 1000
        assert await it.watch("10.1.0.2", "middle-01.m4s") == segment("low", 1)
        assert await it.watch("10.1.0.1", "high-02.m4s") == segment("high", 2)


@in_a_loop
async def test_others_are_served_from_upstream_and_so_are_villagers_once_their_village_dies(channel):
    async with valley(channel) as it:
        await until_the_village_is(True, it)
        assert not await it.is_referred("10.2.0.1")
        await it.watch("10.1.0.1", "high-01.m4s")
        await it.village_origin.aclose()
        await until_the_village_is(False, it)
        assert await it.watch("10.1.0.1", "high-02.m4s") == segment("high", 2)
        assert "10.1.0.1" in [start["to"] for start in it.town.running()]


@in_a_loop
async def test_a_stranger_cannot_claim_an_audience(channel):
    async with valley(channel) as it:
        await fetch(it.player, "/low-01.m4s", headers={"X-Forwarded-For": "10.1.0.1", "Airfare-Audience": "500"})
        assert [start["weight"] for start in it.town.starts.values()] == [1]


@in_a_loop
async def test_a_village_takes_no_film_whatever_a_referral_says(title):
    async with valley(title) as it:
        assert (await it.villager.get("/low-01.m4s?airfare-title=/manifest.mpd")).status == 404
        assert not it.town.starts


@in_a_loop
async def test_a_village_fetches_a_few_segments_at_a_time_and_the_oldest_first():
    class Upstream:
        @asynccontextmanager
        async def open(self, part, headers):
            fetched.append(AutoSegmentName.parse(part.ref).number)
            await go.wait()
            yield Body.of(b"segment")

    fetched, go, village = [], asyncio.Event(), Village(Upstream(), 32_000_000)
    asks = asyncio.gather(*(village.segment("/a.mpd", number, 1, 1) for number in (7, 8, 9, 10, 3)))
    await until(lambda: len(fetched) >= 2)
    go.set()
    await asks
    assert fetched == [7, 8, 3, 9, 10]


@in_a_loop
async def test_the_cache_stays_within_its_size_by_dropping_the_oldest():
    @asynccontextmanager
    async def opener(number):
        yield Body.of(bytes([number]) * 100)

    cache = Cache(most_bytes=500, file_bytes=100, fresh_s=600)
    for number in range(20):
        assert await (await cache.open(number, partial(opener, number))).whole(100) == bytes([number]) * 100
        assert cache.size <= 500
    assert [number for number in range(20) if number in cache] == [15, 16, 17, 18, 19]
