"""A server that signs its key's URL anew in each playlist."""

import asyncio
import re
from contextlib import asynccontextmanager
from itertools import count

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from airfare_video.sources.catalogue import FRESH_S
from tests.video import home
from tests.video.home import Home, in_a_loop, origin

PLAYLIST = """#EXTM3U
#EXT-X-TARGETDURATION:2
#EXT-X-KEY:METHOD=AES-128,URI="get.php?file=1.key&signature={}"
#EXTINF:2,
1.ts
#EXT-X-ENDLIST
"""


@asynccontextmanager
async def signing_server(text=PLAYLIST):
    signatures = count()

    async def playlist(request):
        return web.Response(text=text.format(next(signatures)))

    async def any_file(request):
        return web.Response(text=request.query["file"])

    app = web.Application()
    app.add_routes([web.get("/film.m3u8", playlist), web.get("/get.php", any_file)])
    async with TestServer(app) as server:
        yield str(server.make_url("/"))


async def key_of_an_earlier_playlist(player) -> str:
    key = re.search('URI="(.*?)"', await (await player.get("/film.m3u8")).text())[1]
    await asyncio.sleep(2 * FRESH_S)
    return "/" + key


@in_a_loop
async def test_a_key_is_served_although_the_next_playlist_signs_its_url_anew():
    async with signing_server() as server, origin(server, Home()) as player:
        response = await player.get(await key_of_an_earlier_playlist(player))
        assert (response.status, await response.text()) == (200, "1.key")


@pytest.mark.parametrize(("old", "new"), [("1.key", "passwords"), ("seal=", "seal=0"), ("seal=", "seal=%C3%A9")])
@in_a_loop
async def test_the_url_of_a_key_cannot_be_changed_to_fetch_another_file(old, new):
    async with signing_server() as server, origin(server, Home()) as player:
        key = await key_of_an_earlier_playlist(player)
        assert (await player.get(key.replace(old, new))).status == 404


@in_a_loop
async def test_a_key_is_served_although_the_player_escapes_a_character_of_its_query():
    async with signing_server(PLAYLIST.replace("={}", "=a|{}")) as server, origin(server, Home()) as player:
        key = await key_of_an_earlier_playlist(player)
        assert (await player.get(key.replace("|", "%7C"))).status == 200


@in_a_loop
async def test_a_key_outside_the_origins_folder_can_be_fetched():
    async def playlist(request):
        is_key = request.path == "/keys/1.key"
        return web.Response(
            text="sixteen letters." if is_key else PLAYLIST.replace("get.php?file=1.key&signature={}", "/keys/1.key")
        )

    async with home.server(playlist) as server, origin(server + "hls/", Home()) as player:
        key = re.search('URI="(.*?)"', await (await player.get("/film.m3u8")).text())[1]
        assert await home.fetch(player, f"/{key}") == b"sixteen letters."


@in_a_loop
async def test_a_signed_key_is_served_after_the_origin_has_restarted():
    async with signing_server() as server:
        async with origin(server, Home()) as player:
            key = await key_of_an_earlier_playlist(player)
        async with origin(server, Home()) as player:
            assert (await player.get(key)).status == 200
