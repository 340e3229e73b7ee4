"""The map's server, as the launcher starts it, with its brief on standard input.

It has a process of its own, so that its work delays no sender. It passes the page's commands on to the launcher.
"""

import socket
import sys
from pathlib import Path

import aiohttp
import msgspec
import uvloop
from aiohttp import web

from airfare.daemon.api import json_response
from airfare_lab.emulator.control import admit
from airfare_lab.harness.browser import SHAKA
from airfare_lab.livemap.brief import Brief
from airfare_map.positions import Positions
from airfare_map.server import MapServer, Settings

BUDGET_KBPS = 4000  # Its requests cross no radio here, so this only limits their processor time.


async def main(brief: Brief) -> None:
    async def forward(request: web.Request) -> web.Response:
        async with launcher.request(request.method, f"/{request.match_info['to']}", data=await request.read()) as reply:
            return web.Response(body=await reply.read(), status=reply.status, content_type="application/json")

    async def show_video(_: web.Request) -> web.Response:
        return json_response(brief.video)

    async def send_player(_: web.Request) -> web.FileResponse:
        return web.FileResponse(SHAKA.library)

    server = MapServer(
        Settings(brief.urls, brief.token, BUDGET_KBPS, brief.title, Positions(), None, "/lab/controls.js")
    )
    server.app.middlewares.append(admit)
    server.app.add_routes(
        [
            web.get("/api/{to:conditions}", forward),
            web.post("/api/{to:faults|fades|viewers|stops}", forward),
            web.get("/api/video", show_video),
            web.get("/lab/shaka.js", send_player),
            web.static("/lab", Path(__file__).with_name("page")),
        ]
    )
    async with aiohttp.ClientSession(brief.control_url) as launcher:
        await server.run(socket.socket(fileno=brief.listener_fd))


uvloop.run(main(msgspec.json.decode(sys.stdin.buffer.read(), type=Brief)))
