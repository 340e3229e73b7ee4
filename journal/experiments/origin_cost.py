"""Times a steered viewer of the film of `make players`, from a folder and from a server. Run it from the root."""

import asyncio
import sys
import time
from pathlib import Path

from aiohttp import web
from yarl import URL

from tests.video.home import Home, origin, server

FILM = Path(sys.prefix) / "footage/encoded-3/film"


async def links(player, url):
    async with player.get(url, raise_for_status=True) as response:
        lines = (await response.text()).splitlines()
    return [response.url.join(URL(line, encoded=True)) for line in lines if not line.startswith("#")]


async def watch(name, source, manifest):
    home = Home()
    home.shapes = True
    async with origin(source, home) as player:
        player.headers["User-Agent"] = "VLC"
        began = time.monotonic()
        segments = await links(player, (await links(player, manifest))[0])
        opened_s, began_s, size = time.monotonic() - began, time.process_time(), 0
        for url in segments:
            size += len(await (await player.get(url)).read())
        each_ms = 1000 * (time.process_time() - began_s) / len(segments)
    print(f"{name}: opened in {1000 * opened_s:.0f} ms; {each_ms:.1f} ms a segment; {size / 1e6:.0f} MB")


async def main():
    async def files(request):
        return web.FileResponse(FILM / request.match_info["name"])

    await watch("folder", FILM, "/manifest.m3u8")
    async with server(files) as url:
        await watch("server", url, "/master.m3u8")


asyncio.run(main())
