"""A stand-in for a relay's API, whose grants the test decides, with an origin in front of it."""

import asyncio
import functools
import itertools
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from pathlib import Path

import msgspec
from aiohttp import ClientSession, web
from aiohttp.test_utils import TestServer
from msgspec import UNSET
from yarl import URL

from airfare.client import Client
from airfare.daemon.seats import Seats
from airfare.model.bookings import Attendance, Meeting
from airfare.model.following import Bulletin, Order
from airfare.model.status import RelayStatus
from airfare.model.stream import BUSY, Cause, Grant, Reply, Result, State, Why
from airfare.serving import Public, serving
from airfare_video.origin.app import Origin, Settings
from airfare_video.origin.asking import Places
from airfare_video.sources.folder import Folder
from airfare_video.sources.server import Server
from airfare_video.tasks import beside
from airfare_video.viewers.booking import Terms


class Home:
    def __init__(self) -> None:
        self.kbps: float | None = 4000  # for a new stream; None refuses it
        self.refusal = Why.FULL
        self.busy_answers = 0  # that it gives before it decides on a start
        self.decides = asyncio.Event()
        self.decides.set()
        self.amnesic = False
        self.is_ready = True
        self.shapes = False
        self.followed: set[str] = set()  # the streams that it lists as followed
        self.fails_stops = False
        self.failed_stops = 0
        self.caps: list[float | None] = []
        self.cap_of: dict[str, float | None] = {}  # operators' caps
        self.own_caps: dict[str, tuple[int, float | None]] = {}  # with their numbers. Those in `cap_of` beat them
        self.cap_numbers: dict[str, tuple[int, int]] = {}
        self.receipts: dict[str, str] = {}
        self.by_asker: set[str] = set()
        self.ended_s = self.listings = 0
        self.dead_end = UNSET
        self.meetings: dict[str, Meeting] = {}  # that are on
        self.seats = Seats()
        self.starts: dict[str, dict] = {}  # as revised
        self.revisions: list[dict] = []  # that were asked for
        self.grants: dict[str, Grant] = {}
        self._counter = itertools.count()
        self.app = web.Application()
        stream = "/v1/streams/{name}"
        self.app.add_routes([web.put(stream, self._start), web.delete(stream, self._stop)])
        self.app.add_routes([web.get("/v1/grants", self._follow), web.get("/v1/status", self._status)])
        self.app.add_routes([web.put(f"{stream}/cap", self._cap), web.get("/v1/streams", self._list)])
        self.app.add_routes([web.get(stream, self._show), web.put(f"{stream}/terms", self._revise)])
        self.app.add_routes([web.put("/v1/seats", self._seat)])

    def grant(self, state: State, kbps: float = 0, cause: Cause | None = None) -> None:
        for name in self.grants:
            self._set(name, state, kbps, cause)

    def running(self) -> list[dict]:
        """The starts of the streams that have not been stopped."""
        return [self.starts[name] for name, grant in self.grants.items() if grant.state is not State.STOPPED]

    def _set(self, name: str, state: State, kbps: float = 0, cause: Cause | None = None) -> Grant:
        self.grants[name] = Grant(
            name,
            (1, next(self._counter)),
            state,
            kbps,
            ("a", "b"),
            cause,
            receipt=self.receipts.get(name, UNSET),
            by_asker=name in self.by_asker or UNSET,
        )
        return self.grants[name]

    def cap(self, name: str, kbps: float | None) -> None:
        """An operator's, which the stream's follower sees as a new receipt. The grant's rate stays as it is."""
        self.cap_of[name], last = kbps, self.grants[name]
        self.cap_numbers[name] = 1, next(self._counter)
        self.receipts[name] = str(self.cap_numbers[name])
        self._set(name, last.state, last.kbps, last.cause)

    async def _start(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        self.starts[name] = await request.json()
        await self.decides.wait()
        if self.busy_answers:
            self.busy_answers -= 1
            return _reply(BUSY, 503)
        if self.kbps is None:
            return _reply(Reply(Result.REFUSED, cause=Cause(self.refusal, "a", "b", dead_end=self.dead_end)), 409)
        return _reply(Reply(Result.OK, self._set(name, State.ACTIVE, self.kbps)))

    async def _revise(self, request: web.Request) -> web.Response:
        name, terms = request.match_info["name"], await request.json()
        self.revisions.append(terms)
        await self.decides.wait()
        base_kbps = terms["ladder"][0][0]
        if base_kbps > (self.cap_in_force(name) or base_kbps):
            return _reply(Reply(Result.INVALID), 422)
        if (kbps := self._kbps_after_revision(name, base_kbps)) is None:
            return _reply(Reply(Result.REFUSED, cause=Cause(self.refusal, "a", "b")), 409)
        self.starts[name] |= terms
        return _reply(Reply(Result.OK, self._set(name, State.ACTIVE, kbps)))

    def _kbps_after_revision(self, name: str, base_kbps: float) -> float | None:
        if base_kbps <= self.starts[name]["ladder"][0][0]:
            return self.kbps or base_kbps
        return self.kbps

    async def _stop(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if self.fails_stops:
            self.failed_stops += 1
            return _reply(BUSY, 503)
        if name not in self.grants:
            return _reply(Reply(Result.UNKNOWN), 404)
        if "asker" in request.query and not self.grants[name].state.final:
            self.by_asker.add(name)
        return _reply(Reply(Result.OK, self._set(name, State.STOPPED)))

    def cap_in_force(self, name: str) -> float | None:
        return self.cap_of.get(name, self.own_caps.get(name, (0, None))[1])

    def _session(self, name: str) -> dict:
        own_number = (0, self.own_caps[name][0]) if name in self.own_caps else None
        return {
            "stream": self.starts[name] | {"name": name},
            "cap": self.cap_in_force(name),
            "cap_number": self.cap_numbers.get(name, (1, 1)) if name in self.cap_of else own_number,
            "grant": self.grants[name],
            "followed": name in self.followed,
            "ended_s": self.ended_s if self.grants[name].state.final else None,
        }

    async def _list(self, request: web.Request) -> web.Response:
        self.listings += 1
        return web.Response(body=msgspec.json.encode([self._session(name) for name in self.grants]))

    async def _show(self, request: web.Request) -> web.Response:
        if (name := request.match_info["name"]) not in self.grants:
            return _reply(Reply(Result.UNKNOWN), 404)
        return web.Response(body=msgspec.json.encode(self._session(name)))

    async def _cap(self, request: web.Request) -> web.Response:
        self.caps.append((await request.json())["kbps"])
        name, number = request.match_info["name"], request.query["number"]
        if not number.startswith("0,"):
            self.cap_of[name] = self.caps[-1]
        elif int(number[2:]) > self.own_caps.get(name, (0,))[0]:
            self.own_caps[name] = int(number[2:]), self.caps[-1]
        return _reply(Reply(Result.OK, self.grants[request.match_info["name"]]))

    async def _seat(self, request: web.Request) -> web.Response:
        attendance = msgspec.json.decode(await request.read(), type=Attendance)
        return web.Response(body=msgspec.json.encode(self.seats.take(0, self.meetings, attendance)))

    async def _status(self, request: web.Request) -> web.Response:
        status = RelayStatus(
            "a", self.is_ready, {}, (), (), 0, {}, shapes=self.shapes, meetings=tuple(self.meetings.values())
        )
        return web.Response(body=msgspec.json.encode(status))

    async def _follow(self, request: web.Request) -> web.StreamResponse:
        websocket, followed = web.WebSocketResponse(), {}
        await websocket.prepare(request)
        with suppress(ConnectionError):
            while not websocket.closed:
                with suppress(TimeoutError, TypeError):
                    order = msgspec.json.decode(await websocket.receive_str(timeout=0.02), type=Order)
                    followed |= order.follow
                    for name in {each.stream for each in order.follow.values()} & self.grants.keys():
                        last = self.grants[name]
                        self._set(name, last.state, last.kbps, last.cause)  # A subscription begins with a new version.
                if self.amnesic:
                    bulletin = Bulletin(failed=dict.fromkeys(followed, Result.UNKNOWN))
                else:
                    bulletin = Bulletin({id: self.grants[each.stream] for id, each in followed.items()}, alive=True)
                await websocket.send_str(msgspec.json.encode(bulletin).decode())
        return websocket


def _reply(reply: Reply, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(reply), status=status)


@asynccontextmanager
async def origin(
    source: Path | str, home: Home, places: Places | None = None, terms: Terms | None = None, port: int = 0, **settings
) -> AsyncIterator[ClientSession]:
    """Gives a player's session, whose URLs are relative to the origin's root."""
    async with AsyncExitStack() as stack:
        relay = await stack.enter_async_context(TestServer(home.app))
        client = await stack.enter_async_context(Client(str(relay.make_url(""))))
        if isinstance(source, str):
            server = Server(source, settings.get("other_bitrates"), settings.pop("silence_s", 60))
            files = await stack.enter_async_context(aclosing(server))
        else:
            files = Folder(source)
        it = Origin(files, client, Settings(places or Places(any_relay=True), terms or Terms(), **settings))
        port = await stack.enter_async_context(serving(it.app(), "127.0.0.1", port, public=Public()))
        if terms and terms.origin:
            await stack.enter_async_context(beside(it.stop_strays()))

        async def close_at_the_end(request, send):
            """Tests leave answers unread, and an answer that is collected while open raises a warning."""
            response = await send(request)
            stack.callback(response.close)
            return response

        yield await stack.enter_async_context(ClientSession(f"http://127.0.0.1:{port}", middlewares=[close_at_the_end]))


@asynccontextmanager
async def server(answer) -> AsyncIterator[str]:
    """Gives the URL of a server for an origin to stand in front of."""
    app = web.Application()
    app.router.add_get("/{name:.*}", answer)
    async with TestServer(app) as upstream:
        yield str(upstream.make_url("/"))


def root(player: ClientSession) -> str:
    return str(player._base_url)


async def fetch(player: ClientSession, url: str, **options) -> bytes:
    async with player.get(url, raise_for_status=True, **options) as response:
        return await response.read()


async def links(player: ClientSession, url: str | URL, **options) -> list[URL]:
    """The variants or the segments of a playlist, as a player resolves them."""
    async with player.get(url, raise_for_status=True, **options) as response:
        lines = (await response.text()).splitlines()
    return [response.url.join(URL(line, encoded=True)) for line in lines if not line.startswith("#")]


async def segments_of(player: ClientSession, url: str, **options) -> list[URL]:
    """Opens a title in HLS, and gives the segments of its first variant."""
    return await links(player, (await links(player, url, **options))[0], **options)


async def until_told(player: ClientSession, header: str, value: str, url: str = "/manifest.mpd") -> None:
    while value not in (await player.head(url)).headers[header]:
        await asyncio.sleep(0.02)


async def until(condition) -> None:
    while not condition():
        await asyncio.sleep(0.01)


def in_a_loop(test):
    return functools.wraps(test)(lambda **fixtures: asyncio.run(asyncio.wait_for(test(**fixtures), 60)))
