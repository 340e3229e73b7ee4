"""The page's server. Nothing in the mesh depends on it, and it has no route that changes anything."""

import asyncio
import itertools
import math
import socket
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar, cast
from urllib.parse import quote, urlencode

from aiohttp import web
from msgspec import Struct

from airfare.daemon.api import check_access, json_response, report_problems
from airfare.daemon.config import Tokens, is_loopback
from airfare.daemon.parameters import BadRequest
from airfare.model.figures import link_figures, named_groups
from airfare.model.history import Series, Worst
from airfare.model.households import HouseholdAnswer, ListedHousehold
from airfare.model.status import RelayStatus
from airfare.model.stream import Reply, State
from airfare.model.words import delivery_words, explanation_words
from airfare.serving import Handler, Public, serving
from airfare_map import clock, memory
from airfare_map.crawler import Crawler, NoAnswer
from airfare_map.directory import Directory, Relay
from airfare_map.positions import Positions
from airfare_map.towers import TAIL_MARK
from airfare_map.view import view

PAGE = Path(__file__).with_name("page")
SAMPLE_S = 1.0
KEPT_SAMPLES = 4 * 3600
TIDY_EVERY_S = 60
DETAILS_FRESH_S = 3.0  # however many pages ask for the same details, the relay is asked no more often than this
MAX_DETAILS = 16  # different ones in that time
MAX_SEARCHED = 8  # relays that are asked for a household
HISTORY_DAYS = "0.125", "1.0", "7.0", "30.0", "365.0"
VISITORS = Public(most=256, most_an_address=256)  # connections, which may all come from one proxy

Answer = TypeVar("Answer")


@dataclass(frozen=True)
class Settings:
    urls: Sequence[str]  # of the relays to start from
    token: str | None
    budget_kbps: float
    title: str
    positions: Positions
    state_file: Path | None = None
    extension: str | None = None  # the path of a JavaScript module that adds controls to the page


class Sample(Struct, frozen=True, array_like=True):
    t: float
    granted_kbps: int
    fullest: float


class MapServer:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._directory = Directory(settings.urls)
        if settings.state_file:
            memory.load(self._directory, settings.state_file)
        self._crawler = Crawler(self._directory, settings.token, settings.budget_kbps)
        self._samples: deque[Sample] = deque(maxlen=KEPT_SAMPLES)
        self._details: dict[tuple[str, str, float], asyncio.Task[Any]] = {}
        self._about = {"title": settings.title, "extension": settings.extension, "started_at": clock.now()}
        self.app = web.Application(middlewares=[report_problems, _guard])
        self.app.add_routes(
            [
                web.get("/", _index),
                web.static("/page", PAGE),
                web.get("/api/view", self._show_view),
                web.get("/api/link", self._show_link),
                web.get("/api/stream", self._show_stream),
                web.get("/api/why", self._show_why),
                web.get("/api/households", self._find_households),
                web.get("/api/household", self._show_household),
                web.get("/api/history/{what:household|link|worst}", self._show_history),
            ]
        )

    async def run(self, listener: socket.socket) -> None:
        try:
            async with serving(self.app, listener, 0, public=VISITORS), self._crawler, asyncio.TaskGroup() as tasks:
                for work in self._crawler.run(), self._sample(), self._tidy():
                    tasks.create_task(work)
        finally:
            self._save()

    async def _sample(self) -> None:
        while True:
            mesh = view(clock.now(), self._directory, self._settings.positions)
            self._samples.append(Sample(mesh.t, mesh.granted_kbps, mesh.fullest))
            await asyncio.sleep(SAMPLE_S)

    async def _tidy(self) -> None:
        while True:
            await asyncio.sleep(TIDY_EVERY_S)
            self._directory.forget(clock.now())
            self._settings.positions.reload()
            self._save()

    def _save(self) -> None:
        if self._settings.state_file:
            memory.save(self._directory, self._settings.state_file)

    async def _show_view(self, request: web.Request) -> web.Response:
        """The page gives the time of its last sample as `after`, and each relay that it is showing as `watch`."""
        try:
            after = float(request.query.get("after", 0))
        except ValueError as error:
            raise BadRequest("expected a time", "after") from error
        now = clock.now()
        self._crawler.note_viewer()
        self._directory.watch(now, request.query.getall("watch", []))
        samples = list(itertools.takewhile(lambda sample: sample.t > after, reversed(self._samples)))[::-1]
        mesh = view(now, self._directory, self._settings.positions)
        response = json_response(
            {"about": self._about, "mesh": mesh, "samples": samples, "spent_bytes": self._crawler.spent_bytes}
        )
        response.enable_compression()
        return response

    async def _show_link(self, request: web.Request) -> web.Response:
        """Each end reports the direction in which it transmits."""
        tail = request.query.get("b", "").partition(TAIL_MARK)[2]
        ends = [self._find(request, field) for field in ("a" if tail else "ab")]
        statuses = await asyncio.gather(*(self._ask(end, "/v1/status", RelayStatus) for end in ends))
        names = tail, *(end.name for end in ends)
        ways = [(way, link_figures(each)[way.to]) for each in statuses if each for way in each.links if way.to in names]
        groups = dict(named for way, _ in ways for named in named_groups(way.groups))
        fullest_first = sorted(groups.values(), key=lambda group: (-group.load, group.links))
        return json_response({"guess_kbps": ways[0][1].guess_kbps if ways else None, "groups": fullest_first})

    async def _show_stream(self, request: web.Request) -> web.Response:
        return json_response(list(self._find(request, "home").bitrates.get(request.query.get("name", ""), ())))

    async def _show_why(self, request: web.Request) -> web.Response:
        home, name = self._find(request, "home"), request.query.get("name", "")
        if name not in home.bitrates:
            raise BadRequest("there is no such stream", "name", 404)
        reply = await self._ask(home, f"/v1/streams/{quote(name, safe='')}/why", Reply, home.bitrates[name][-1][0])
        if reply is None or reply.grant is None:
            return json_response([f"The relay where it starts, {home.name}, does not answer."])
        sentences = explanation_words(reply.grant, reply.explanation)
        if reply.grant.state is State.ACTIVE and len(sentences) > 1:
            del sentences[0]  # It gives only the bitrate and the path, which the page shows already.
        return json_response(delivery_words(reply.grant, reply.delivered_kbps) + sentences)

    async def _find_households(self, request: web.Request) -> web.Response:
        """The map keeps no names. It asks the gates, or else the relays where streams start, the busiest first."""
        known = [(relay, relay.summary) for relay in self._directory.relays.values() if relay.summary]
        homes = [each for each in known if each[1].gate]
        homes = homes or [each for each in known if each[1].streams or each[1].settings.households]
        homes.sort(key=lambda each: (len(each[1].streams), each[1].settings.households), reverse=True)
        relays = [relay for relay, _ in homes[:MAX_SEARCHED]]
        asked, path = [relay for relay in relays if relay.failures < 2], f"/v1/households?{_search(request)}"
        answers = await asyncio.gather(*(self._ask(relay, path, list[ListedHousehold]) for relay in asked))
        found = {relay.name: answer for relay, answer in zip(asked, answers, strict=True)}
        return json_response({relay.name: found.get(relay.name) for relay in relays})

    async def _show_household(self, request: web.Request) -> web.Response:
        home = self._find(request, "home")
        answer = await self._ask(home, f"/v1/households/why?{_search(request)}", HouseholdAnswer)
        return json_response(answer or HouseholdAnswer(f"The relay {home.name} does not answer."))

    async def _show_history(self, request: web.Request) -> web.Response:
        """Its times are whole minutes, so that pages can share an answer."""
        if (days := request.query.get("days")) not in HISTORY_DAYS:
            raise BadRequest(f"expected one of {', '.join(HISTORY_DAYS)}", "days")
        what, now = request.match_info["what"], math.ceil(time.time() / 60) * 60
        query = {key: request.query[key] for key in ("search", "link") if key in request.query}
        times = {"since": now - round(float(days) * 86_400), "until": now}
        path = f"/v1/history/{what}?{urlencode(query | times, errors='replace')}"
        shape: Any = Worst if what == "worst" else Series
        response = json_response({"now": now, "answer": await self._ask(self._find(request, "home"), path, shape)})
        response.enable_compression()
        return response

    def _find(self, request: web.Request, field: str) -> Relay:
        if relay := self._directory.relays.get(request.query.get(field, "")):
            return relay
        raise BadRequest("there is no such relay", field, 404)

    async def _ask(self, relay: Relay, path: str, shape: type[Answer], changed_at: float = 0) -> Answer | None:
        """Pages that want the same details share one request, so the mesh's traffic does not grow with their number."""

        async def fetch() -> Answer | None:
            with suppress(NoAnswer):
                return await self._crawler.get(relay, path, shape)
            return None

        key, loop = (relay.name, path, changed_at), asyncio.get_running_loop()
        if key not in self._details:
            if len(self._details) >= MAX_DETAILS:
                raise BadRequest("too many details are being asked for; try again", "path", 503)
            self._details[key] = loop.create_task(fetch())
            self._details[key].add_done_callback(lambda _: loop.call_later(DETAILS_FRESH_S, self._details.pop, key))
        return cast(Answer | None, await asyncio.shield(self._details[key]))


def _search(request: web.Request) -> str:
    return f"search={quote(request.query.get('search', ''), safe='', errors='replace')}"


async def _index(_: web.Request) -> web.FileResponse:
    return web.FileResponse(PAGE / "index.html")


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A map that listens on loopback is private, so another site's page must not reach it by pointing a name there."""
    if is_loopback(request.get_extra_info("sockname", ("",))[0]) and (objection := check_access(request, Tokens())):
        raise objection
    response = await handler(request)
    response.headers["Cache-Control"] = "no-cache"
    return response
