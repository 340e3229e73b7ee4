"""The page's server. It has a process of its own, and holds nothing that the mesh or a viewer depends on."""

import asyncio
import socket
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web
from msgspec import Struct

from airfare.client import ClientError
from airfare.daemon.api import BadRequest, json_response, read_body, report_problems
from airfare.daemon.server import Handler
from airfare.model.status import Session
from airfare.model.stream import State
from airfare.model.words import delivery_words, explanation_words
from airfare_lab.emulator.conditions import Conditions
from airfare_lab.emulator.control import admit
from airfare_lab.livemap.brief import PLAYER, Brief
from airfare_lab.livemap.figures import Figures
from airfare_lab.livemap.view import view
from airfare_lab.livemap.watcher import Ends, Watched, Watcher

PAGE = Path(__file__).with_name("page")


class StreamName(Struct, frozen=True):
    home: str
    name: str


class Server:
    def __init__(self, brief: Brief) -> None:
        self._layout = brief.layout
        self._watcher = Watcher({relay.id: relay.url for relay in brief.layout.relays}, brief.token)
        self._figures = Figures(self._watcher)
        self._control = aiohttp.ClientSession(brief.control_url)

    async def run(self, listener: socket.socket) -> None:
        app = web.Application(middlewares=[report_problems, admit, _fresh])
        app.add_routes(
            [
                web.get("/", _index),
                web.get("/player.js", _player),
                web.static("/page", PAGE),
                web.get("/api/layout", self._show_layout),
                web.get("/api/view", self._show_view),
                web.get("/api/samples", self._show_samples),
                web.get("/api/link", self._show_link),
                web.get("/api/stream", self._show_stream),
                web.get("/api/why", self._show_why),
                web.post("/api/stops", self._stop),
                web.post("/api/{control:faults|fades|viewers}", self._forward),
            ]
        )
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        await web.SockSite(runner, listener).start()
        await asyncio.gather(self._watcher.run(), self._figures.run())

    async def _show_layout(self, _: web.Request) -> web.Response:
        return json_response(self._layout)

    async def _show_view(self, _: web.Request) -> web.Response:
        async with self._control.get("/conditions") as response:
            conditions = msgspec.json.decode(await response.read(), type=Conditions)
        return json_response(view(self._layout, self._watcher, conditions))

    async def _show_samples(self, request: web.Request) -> web.Response:
        try:
            after = float(request.query.get("after", 0))
        except ValueError as error:
            raise BadRequest("expected a time", "after") from error
        return json_response(list(takewhile(lambda sample: sample.t > after, reversed(self._figures.samples)))[::-1])

    async def _show_link(self, request: web.Request) -> web.Response:
        ways = self._watcher.links().get(Ends(request.query.get(end, "") for end in "ab"), [])
        groups = {frozenset(group.links): group for way in ways for group in way.groups}
        fullest_first = sorted(groups.values(), key=lambda group: (-group.load, group.links))
        capacity_kbps, guess_kbps = (ways[0].capacity_kbps, ways[0].guess_kbps) if ways else (None, None)
        return json_response({"capacity_kbps": capacity_kbps, "guess_kbps": guess_kbps, "groups": fullest_first})

    async def _show_stream(self, request: web.Request) -> web.Response:
        home, session = self._find(request.query.get("home", ""), request.query.get("name", ""))
        history = list(home.histories[session.stream.name])
        return json_response({"history": history, "top_kbps": session.stream.ladder[-1][0]})

    async def _show_why(self, request: web.Request) -> web.Response:
        home, session = self._find(request.query.get("home", ""), request.query.get("name", ""))
        grant, explanation = session.grant, None
        with suppress(ClientError):
            reply = await home.client.why(session.stream.name)
            grant, explanation = reply.grant or grant, reply.explanation
        sentences = explanation_words(grant, explanation)
        says_only_the_rate = grant.state is State.ACTIVE and len(sentences) > 1  # The page shows that already.
        reasons = sentences[1:] if says_only_the_rate else sentences
        return json_response(delivery_words(grant, session.delivered_kbps) + reasons)

    async def _stop(self, request: web.Request) -> web.Response:
        stream = await read_body(request, StreamName)
        try:
            return json_response(await self._find(stream.home, stream.name)[0].client.stop(stream.name))
        except ClientError as error:
            raise BadRequest(str(error), "home", 502) from error

    async def _forward(self, request: web.Request) -> web.Response:
        async with self._control.post(f"/{request.match_info['control']}", data=await request.read()) as response:
            return web.Response(body=await response.read(), status=response.status, content_type="application/json")

    def _find(self, home: str, name: str) -> tuple[Watched, Session]:
        relay = self._watcher.relays.get(home)
        if relay is None or name not in relay.sessions:
            raise BadRequest("there is no such stream", "name", 404)
        return relay, relay.sessions[name]


async def _index(_: web.Request) -> web.FileResponse:
    return web.FileResponse(PAGE / "index.html")


async def _player(_: web.Request) -> web.FileResponse:
    return web.FileResponse(PLAYER)


@web.middleware
async def _fresh(request: web.Request, handler: Handler) -> web.StreamResponse:
    response = await handler(request)
    response.headers["Cache-Control"] = "no-cache"
    return response
