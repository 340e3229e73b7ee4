"""Senders that keep the rules of docs/api.md, and write down all that they send and get."""

import asyncio
import itertools
import json
import math
import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any
from urllib.parse import quote

import msgspec

from . import web
from .record import Clock, Exchange, Following, Grant, Record, Stream, Verb
from .subscriptions import QUIET_S, Subscriptions

ROUTES = {
    "start": ("PUT", "/v1/streams/{}"),
    "cap": ("PUT", "/v1/streams/{}/cap"),
    "stop": ("DELETE", "/v1/streams/{}"),
    "why": ("GET", "/v1/streams/{}/why"),
    "list": ("GET", "/v1/streams"),
    "status": ("GET", "/v1/status"),
}


class Clients:
    def __init__(self, record: Record, ports: dict[str, int], clock: Clock) -> None:
        self.record = record
        self.ports = ports
        self.clock = clock
        self.busy = asyncio.Event()
        """While this is clear, senders only follow."""
        self.on_ok: Callable[[Exchange], None] = lambda exchange: None
        self.subscriptions = {relay: Subscriptions(port, clock) for relay, port in ports.items()}
        self.versions: dict[str, tuple[int, int]] = {}
        """The newest that each stream's sender has seen."""
        self.say_new = False
        """Whether a start says `new_name` until it has had an `ok`, as the gate's and the origin's do."""
        self.say_waited = False
        """Whether a start that is asked again says for how long it has waited, as the library's do."""
        self.headers: dict[str, str] = {}
        """For relays that ask for a token. Subscriptions carry none."""
        """The relays whose streams are not being listed."""
        self.addresses: dict[str, str] = {}
        """On real routers, the address behind each relay to which households' streams go."""
        self._first_sent: dict[int, float] = {}
        self._errands = itertools.count()

    async def ask_once(self, exchange: Exchange, patience_s: float) -> Exchange:
        self.record.exchanges.append(exchange)
        method, path = ROUTES[exchange.verb]
        if exchange.verb == "start" and self.say_new and exchange.stream not in self.versions:
            exchange.body = exchange.body | {"new_name": True}
        if exchange.verb == "start" and self.say_waited:
            path += f"?waited_s={int(exchange.sent - self._first_sent.setdefault(exchange.errand, exchange.sent))}"
        body = exchange.body
        if exchange.verb == "start" and isinstance(body, dict) and "source" in body:
            body = dict(body)
            path += f"{'&' if '?' in path else '?'}source={body.pop('source')}"
        with suppress(*web.BROKEN):
            async with asyncio.timeout(patience_s):
                port = self.ports[exchange.relay]
                exchange.status, exchange.answer = await web.fetch(
                    port,
                    method,
                    path.format(quote(exchange.stream or "")),
                    body,
                    self.headers.get(exchange.relay, ""),
                )
        exchange.ended = self.clock()
        if exchange.result == "ok":
            self.on_ok(exchange)
            if grant := exchange.answer["grant"]:
                self._saw(exchange.stream, tuple(grant["version"]))
        return exchange

    def note(self, stream: Stream, verb: Verb, body: Any = None) -> Exchange:
        """Enters a request that the caller sends in some other way."""
        self.record.exchanges.append(Exchange(next(self._errands), stream.home, verb, stream.name, body, self.clock()))
        return self.record.exchanges[-1]

    def _saw(self, stream: str, version: tuple[int, int]) -> None:
        self.versions[stream] = max(version, self.versions.get(stream, version))

    async def look(self, relay: str, verb: Verb) -> Exchange:
        return await self.ask_once(Exchange(next(self._errands), relay, verb, None, None, self.clock()), 2)

    async def ask(self, rng: random.Random, stream: Stream, verb: Verb, body: Any = None) -> Exchange:
        """Asks until the answer is definite. Some tries hang up early, and some `ok`s are ignored, as if lost."""
        errand = next(self._errands)
        while True:
            patience_s = rng.uniform(0, 0.5) if rng.random() < 0.2 else 12
            exchange = Exchange(errand, stream.home, verb, stream.name, body, self.clock())
            await self.ask_once(exchange, patience_s)
            if not exchange.definite:
                await asyncio.sleep(0.2)
            elif exchange.result != "ok" or rng.random() > 0.15:
                return exchange

    async def ask_patiently(self, stream: Stream, verb: Verb, body: Any = None, retries: int | None = None) -> Exchange:
        """Asks until the answer is definite, and waits for each. It may go on with an errand that it `retries`."""
        errand = next(self._errands) if retries is None else retries
        while True:
            exchange = await self.ask_once(Exchange(errand, stream.home, verb, stream.name, body, self.clock()), 12)
            if exchange.definite:
                return exchange
            await asyncio.sleep(0.2)

    async def ask_and_hang_up(self, stream: Stream, verb: Verb, body: Any = None) -> int:
        """Returns the errand, which is still to be finished."""
        exchange = Exchange(next(self._errands), stream.home, verb, stream.name, body, self.clock())
        return (await self.ask_once(exchange, 0.1)).errand

    async def ask_and_lose_the_answer(self, stream: Stream, for_s: float) -> tuple[int, "asyncio.Task[bool]"]:
        """Sends a start, and returns its errand after that time. The sender waits on, so the home saves the start.

        The task ends with the connection, and tells whether an `ok` was lost. The record has no answer either way.
        """
        lost = self.note(stream, "start", stream.terms)

        async def wait() -> bool:
            try:
                status, _ = await web.fetch(self.ports[stream.home], "PUT", f"/v1/streams/{stream.name}", lost.body)
            except web.BROKEN:
                status = None
            lost.ended = self.clock()
            return status == 200

        waiting = asyncio.create_task(wait())
        await asyncio.sleep(for_s)
        return lost.errand, waiting

    async def watch(self, relay: str) -> None:
        while True:
            await self.look(relay, "list")
            await self.look(relay, "status")
            await asyncio.sleep(1)

    async def follow(self, stream: Stream, shares_a_socket: bool, shows_version: bool) -> None:
        """Follows until the stream has stopped. A sender need not show its last version when it comes back."""
        listen = self.subscriptions[stream.home].listen if shares_a_socket else partial(self._listen, stream.home)
        while True:
            following = Following(stream.name, self.clock())
            self.record.followings.append(following)
            with suppress(*web.BROKEN):
                try:
                    await listen(following, self.versions.get(stream.name) if shows_version else None)
                except TimeoutError:
                    following.timed_out = True
                finally:
                    following.closed = self.clock()
            if following.last_word:
                return
            if following.grants:
                self._saw(stream.name, following.grants[-1][1].version)
            await asyncio.sleep(0.2)

    async def _listen(self, home: str, following: Following, version: tuple[int, int] | None) -> None:
        query = f"?version={version[0]},{version[1]}" if version else ""
        path = f"/v1/streams/{quote(following.stream)}/grants{query}"
        opening = web.opened(self.ports[home], "GET", path, headers=self.headers.get(home, ""))
        async with asyncio.timeout(QUIET_S) as quiet, opening as response:
            following.status, reader = response
            while True:
                field, colon, value = (await reader.readuntil(b"\n")).strip().partition(b":")
                suspected_s = float(value) if value and not field else 0
                if colon:
                    quiet.reschedule(asyncio.get_running_loop().time() + QUIET_S - suspected_s)
                if suspected_s:
                    following.suspicions.append((self.clock(), suspected_s))
                if field == b"data":
                    following.grants.append((self.clock(), msgspec.convert(json.loads(value), Grant)))

    async def household(self, name: str, rng: random.Random) -> None:
        """Watches one stream after another, for ever."""
        for count in itertools.count():
            await asyncio.sleep(rng.uniform(0, 4))
            await self.busy.wait()
            stream = self.draw_stream(f"{name}-{count}", rng)
            self.record.streams[stream.name] = stream
            if (await self.ask(rng, stream, "start", stream.terms)).result == "ok":
                await self._use(stream, rng)

    async def operator(self, rng: random.Random) -> None:
        """A second client. It stops starts that are still pending, and caps streams whose senders are capping them."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(rng.uniform(0, 0.6))
                await self.busy.wait()
                recent = (each for each in self.record.exchanges[-200:] if each.verb in ("start", "cap"))
                if pending := [each for each in recent if each.ended == math.inf and each.sent < self.clock() - 0.05]:
                    request = rng.choice(pending)
                    stream = self.record.streams[request.stream]
                    order = ("cap", {"kbps": stream.base + rng.randrange(4000)}) if request.verb == "cap" else ("stop",)
                    tasks.create_task(self.ask(random.Random(rng.random()), stream, *order))

    async def _use(self, stream: Stream, rng: random.Random) -> None:
        async with asyncio.TaskGroup() as tasks:
            shares_a_socket, shows_version = rng.random() < 0.5, rng.random() < 0.5
            follower = tasks.create_task(self.follow(stream, shares_a_socket, shows_version))
            if rng.random() < 0.1:
                tasks.create_task(self.follow(stream, rng.random() < 0.5, shows_version))
            cap = None
            while not follower.done():
                await asyncio.wait([follower], timeout=rng.expovariate(1 / 5))
                await self.busy.wait()
                verb = rng.choices(["cap", "why", "start", "stop"], [6, 1, 1, 1.5])[0]
                if verb == "cap":
                    caps = [None, *(kbps + extra for kbps, _ in stream.ladder for extra in (0, 99))]
                    cap = rng.choice([other for other in caps if other != cap])
                await self.ask(rng, stream, verb, {"cap": {"kbps": cap}, "start": stream.terms}.get(verb))
                if verb == "stop":
                    await follower
        if rng.random() < 0.3:
            await self.busy.wait()
            await self.ask(rng, stream, *rng.choice([("start", stream.terms), ("cap", {"kbps": stream.base})]))

    def draw_stream(self, name: str, rng: random.Random) -> Stream:
        valley = self.record.valley
        home, longest = rng.choice(valley.gateways or valley.relays), valley.max_hops if valley.gateways else 7
        to = rng.choice([to for to, route in sorted(valley.routes[home].items()) if 1 <= len(route) - 1 <= longest])
        base = rng.choice([500, 500, 1000, 1500])
        rates = [base, *sorted(rng.sample(range(base + 250, 8001, 250), rng.randint(0, 5)))]
        half = rng.uniform(200, 900)
        ladder = [(kbps, round(100 * kbps / (kbps + half), 2)) for kbps in rates]
        address = {"to": self.addresses[to]} if self.addresses else {}
        return Stream(name, home, to, ladder, rng.choice([0, 0, 0, 1, 2]), rng.choice([1, 1, 2]), time.time(), address)
