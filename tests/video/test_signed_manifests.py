"""A server whose manifest has a URL that is signed for a short time. Its segments stay open."""

import asyncio
import re
from contextlib import asynccontextmanager
from html import unescape

import pytest
from aiohttp import web

from airfare_video.sources.catalogue import FRESH_S
from tests.video.home import Home, fetch, in_a_loop, origin, server
from tests.video.titles import segment

FFMPEG = {"User-Agent": "Lavf/59"}
SIGNED, SERVER_CHOSEN = "/manifest.mpd?signature=1", "/manifest.auto.m3u8?signature=1"


@asynccontextmanager
async def expiring(folder, status=403):
    """Gives a player, the means to let the signature expire, and the server's URL."""
    has_expired = asyncio.Event()

    async def answer(request):
        if not (file := folder / request.match_info["name"]).exists():
            raise web.HTTPNotFound
        return web.Response(status=status) if file.suffix == ".mpd" and has_expired.is_set() else web.FileResponse(file)

    async def expire():
        has_expired.set()
        await asyncio.sleep(2 * FRESH_S)

    async with server(answer) as url, origin(url, Home()) as player:
        yield player, expire, url


async def last_link(player, playlist):
    return "/" + (await fetch(player, playlist, headers=FFMPEG)).decode().replace("#EXT-X-ENDLIST", "").split()[-1]


async def last_segment(player):
    return await last_link(player, await last_link(player, SERVER_CHOSEN))


@pytest.mark.parametrize("status", [401, 403, 410])
@in_a_loop
async def test_a_film_plays_on_once_its_manifests_url_has_expired(title, status):
    async with expiring(title, status) as (player, expire, _):
        link = await last_segment(player)
        await expire()
        assert await fetch(player, link, headers=FFMPEG) == segment("low", 9)


@in_a_loop
async def test_so_it_does_in_dash(title):
    async with expiring(title) as (player, expire, _):
        media = re.search('media="(.*?)"', (await fetch(player, SIGNED, headers=FFMPEG)).decode())[1]
        link = re.sub(r"\$Number.*?\$", "01", unescape(media)).replace("$RepresentationID$", "low")
        await expire()
        assert await fetch(player, "/" + link, headers=FFMPEG) == segment("low", 1)


@in_a_loop
async def test_it_cannot_be_opened_again_nor_played_by_another_screen(title):
    async with expiring(title) as (player, expire, _):
        link = await last_segment(player)
        await expire()
        for url in SIGNED, SERVER_CHOSEN, "/screen/other" + link:
            assert (await player.get(url, headers=FFMPEG)).status == 403


@in_a_loop
async def test_nor_by_a_player_with_other_credentials(title):
    async with expiring(title) as (player, expire, _):
        link = await last_segment(player)
        await expire()
        assert (await player.get(link, headers=FFMPEG | {"Authorization": "Basic other"})).status == 403


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-signed-manifest-expired.md")
@in_a_loop
async def test_it_plays_on_although_the_origin_has_forgotten_its_viewer(title):
    async with expiring(title) as (player, expire, url):
        link = await last_segment(player)
        await expire()
        async with origin(url, Home()) as restarted:
            assert (await restarted.get(link, headers=FFMPEG)).status == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/three-hls-titles-gave-no-picture.md")
@in_a_loop
async def test_a_title_plays_although_its_server_redirects_its_segments(title):
    async def answer(request):
        name = request.match_info["name"]
        if name.startswith("low-") and not request.query:
            raise web.HTTPFound(f"/{name}?signature=1")
        return web.FileResponse(title / name)

    async with server(answer) as url, origin(url, Home()) as player:
        assert (await player.get("/manifest.mpd.track-auto-1.m4s", headers=FFMPEG)).status == 200
