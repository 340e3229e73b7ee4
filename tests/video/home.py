"""A stand-in for a relay's API, whose grants the test decides, with an origin in front of it."""

import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from airfare.client import Client
from airfare.model.following import Bulletin, Order
from airfare.model.stream import Cause, Grant, Reply, Result, State, Why
from airfare.video.library import Library
from airfare.video.origin import Audience, Origin
from airfare.video.viewer import Terms


class Home:
    def __init__(self) -> None:
        self.kbps: float | None = 4000  # for a new stream; None refuses it
        self.amnesic = False
        self.starts: dict[str, dict] = {}
        self.grants: dict[str, Grant] = {}
        self._counter = itertools.count()
        self.app = web.Application()
        stream = "/v1/streams/{name}"
        self.app.add_routes([web.put(stream, self._start), web.delete(stream, self._stop)])
        self.app.add_routes([web.get("/v1/grants", self._follow)])

    def grant(self, state: State, kbps: float = 0, cause: Cause | None = None) -> None:
        for name in self.grants:
            self._set(name, state, kbps, cause)

    def _set(self, name: str, state: State, kbps: float = 0, cause: Cause | None = None) -> Grant:
        self.grants[name] = Grant(name, (1, next(self._counter)), state, kbps, ("a", "b"), cause)
        return self.grants[name]

    async def _start(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        self.starts[name] = await request.json()
        if self.kbps is None:
            return _reply(Reply(Result.REFUSED, cause=Cause(Why.FULL, "a", "b")), 409)
        return _reply(Reply(Result.OK, self._set(name, State.ACTIVE, self.kbps)))

    async def _stop(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if name not in self.grants:
            return _reply(Reply(Result.UNKNOWN), 404)
        return _reply(Reply(Result.OK, self._set(name, State.STOPPED)))

    async def _follow(self, request: web.Request) -> web.StreamResponse:
        websocket, followed = web.WebSocketResponse(), {}
        await websocket.prepare(request)
        with suppress(ConnectionError):
            while not websocket.closed:
                with suppress(TimeoutError, TypeError):
                    followed |= msgspec.json.decode(await websocket.receive_str(timeout=0.02), type=Order).follow
                if self.amnesic:
                    bulletin = Bulletin(failed=dict.fromkeys(followed, Result.UNKNOWN))
                else:
                    bulletin = Bulletin({id: self.grants[each.stream] for id, each in followed.items()}, alive=True)
                await websocket.send_str(msgspec.json.encode(bulletin).decode())
        return websocket


def _reply(reply: Reply, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(reply), status=status)


@asynccontextmanager
async def origin(folder: Path, home: Home, audience: Audience | None = None, **terms) -> AsyncIterator[TestClient]:
    async with TestServer(home.app) as relay, Client(str(relay.make_url(""))) as client:
        app = Origin(Library(folder), client, audience or Audience(any_relay=True), Terms(**terms)).app()
        async with TestClient(TestServer(app)) as player:
            yield player
