"""A server whose manifest has a URL that is signed for a short time. Its segments stay open."""

import asyncio
import re
from contextlib import asynccontextmanager
from html import unescape

import pytest
from aiohttp import web

from airfare_video.sources.catalogue import FRESH_S
from tests.video.home import Home, fetch, in_a_loop, links, origin, server
from tests.video.titles import MASTER, index_segment, segment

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
async def test_a_dash_film_plays_on_once_its_manifests_url_has_expired(title):
    async with expiring(title) as (player, expire, _):
        media = re.search(
            'media="([^"]*airfare.*?)"', (await fetch(player, SIGNED, headers={"User-Agent": "VLC"})).decode()
        )[1]
        link = re.sub(r"\$Number.*?\$", "01", unescape(media)).replace("$RepresentationID$", "low")
        await expire()
        assert await fetch(player, "/" + link, headers=FFMPEG) == segment("low", 1)


@in_a_loop
async def test_a_film_whose_manifests_url_has_expired_cannot_be_opened_again(title):
    async with expiring(title) as (player, expire, _):
        await last_segment(player)
        await expire()
        for url in SIGNED, SERVER_CHOSEN:
            assert (await player.get(url, headers=FFMPEG)).status == 403


@in_a_loop
async def test_a_film_whose_manifests_url_has_expired_plays_on_after_the_origins_restart(title):
    content = index_segment(title / "low-09.m4s")
    async with expiring(title) as (player, expire, url):
        link = await last_segment(player)
        await expire()
        async with origin(url, Home()) as restarted:
            assert await fetch(restarted, link, headers=FFMPEG) == content


@in_a_loop
async def test_a_segments_url_gives_nothing_to_a_player_whom_the_server_refuses(title):
    async def answer(request):
        if request.headers.get("Authorization") != "Basic ann":
            raise web.HTTPForbidden
        return web.FileResponse(title / request.match_info["name"])

    async with server(answer) as url, origin(url, Home()) as player:
        player.headers["Authorization"] = "Basic ann"
        await fetch(player, link := await last_segment(player))
        assert (await player.get(link, headers={"Authorization": "Basic other"})).status == 403


@in_a_loop
async def test_a_live_channel_plays_on_after_a_restart_although_the_url_of_its_list_of_renditions_has_expired(channel):
    async def answer(request):
        if request.path == "/master.m3u8":
            return web.Response(status=403) if has_expired else web.Response(text=MASTER)
        if request.path.endswith(".m3u8"):
            listed = "".join(f"#EXTINF:2,\n{request.path[1:-5]}-0{number}.m4s\n" for number in range(1, 9))
            return web.Response(text=f'#EXTM3U\n#EXT-X-MAP:URI="init-{request.path[1:-5]}.m4s"\n{listed}')
        return web.FileResponse(channel / request.match_info["name"])

    has_expired = False
    async with server(answer) as url, origin(url, Home()) as player, origin(url, Home()) as restarted:
        [playlist] = await links(player, "/master.m3u8?signature=1", headers=FFMPEG)
        has_expired = True
        await asyncio.sleep(2 * FRESH_S)
        for session, rendition in (player, "high"), (restarted, "low"):
            played = [await fetch(session, each) for each in (await links(session, playlist.path_qs))[:4]]
            assert played[-1] == segment(rendition, 4)
