"""Senders that use airfare's own library, through its documented interface. A proxy can delay what they send."""

import asyncio
import itertools
import random
import re
import signal
import time
from collections.abc import AsyncIterator, Awaitable
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from typing import Any

import msgspec

from airfare.client import Client, ClientError, Sender, send
from airfare.model.stream import Stream as Terms

from . import web
from .directed import BASE_ONLY, NEWS, chain, enter, link, mesh
from .drawn import drawn
from .record import Exchange, Following, Grant, Stream, Verb
from .stage import Run, Stage
from .timely import RESUME_S, STALL_S

STATUSES = {"ok": 200, "refused": 409, "conflict": 409, "unknown": 404, "gone": 410, "invalid": 422}
RUNS: list[Run] = []
on = partial(enter, RUNS)


class Proxy:
    """It stands before a home. A change that it holds back is delivered late, on a connection that is never reset."""

    def __init__(self, stage: Stage, home: str) -> None:
        self._stage, self._port = stage, stage.mesh.ports[home]
        self.hold_s = lambda: 0.0
        """For how long to hold the next change, whose sender's connection is broken at once."""
        self._seen: set[str] = set()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(*web.BROKEN, asyncio.CancelledError), web.closing_abruptly(writer):
            answers, onward = await asyncio.open_connection("127.0.0.1", self._port)
            with web.closing_abruptly(onward):
                back = asyncio.create_task(_pipe(answers, writer))
                try:
                    await self._forward(reader, onward)
                finally:
                    back.cancel()

    async def _forward(self, reader: asyncio.StreamReader, onward: asyncio.StreamWriter) -> None:
        while True:
            head = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"content-length: (\d+)", head, re.IGNORECASE)
            request = head + await reader.readexactly(int(length[1]) if length else 0)
            self._note_rank(request)
            if not head.startswith(b"GET") and (hold_s := self.hold_s()):
                self._stage.meanwhile(self._deliver(request, hold_s))
                return
            onward.write(request)
            if b"websocket" in head.lower():
                return await _pipe(reader, onward)

    def _note_rank(self, request: bytes) -> None:
        """The library may adjust `asked_at`, so the record takes what was first sent."""
        start = re.match(rb'PUT /v1/streams/([^/? ]+)[? ].*"asked_at": ?([\d.e+]+)', request, re.DOTALL)
        if start and (name := start[1].decode()) not in self._seen and name in self._stage.record.streams:
            self._seen.add(name)
            self._stage.record.streams[name].asked_at = float(start[2])

    async def _deliver(self, request: bytes, after_s: float) -> None:
        await asyncio.sleep(after_s)
        with suppress(*web.BROKEN):
            reader, writer = await asyncio.open_connection("127.0.0.1", self._port)
            with web.closing_abruptly(writer):
                writer.write(request)
                await asyncio.wait_for(reader.read(1), 12)


async def _pipe(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(*web.BROKEN):
        while data := await reader.read(65_536):
            writer.write(data)
    writer.close()


@asynccontextmanager
async def client_of(stage: Stage, home: str) -> AsyncIterator[tuple[Client, Proxy]]:
    proxy = Proxy(stage, home)
    server = await asyncio.start_server(proxy.serve, "127.0.0.1", 0, backlog=4096)
    try:
        async with Client(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", patience_s=None) as client:
            yield client, proxy
    finally:
        server.close()


def terms(stream: Stream) -> Terms:
    return msgspec.convert(stream.terms | {"name": stream.name}, Terms)


class Program:
    """One stream's `Sender`. Each call goes into the record as one request, and each grant as it is applied."""

    def __init__(self, stage: Stage, client: Client, stream: Stream) -> None:
        self._stage, self._stream, self._terms = stage, stream, terms(stream)
        self.sender = Sender(client, stream.name, self._applied)
        self._following: Following | None = None
        self._version, self._is_at_base = (0, 0), False
        self._called_at = 0.0

    async def __aenter__(self) -> "Program":
        return self

    async def __aexit__(self, *_: object) -> None:
        self._close()
        await self.sender.__aexit__()

    async def start(self) -> Exchange:
        return await self._call("start", self._stream.terms, self._begin())

    async def _begin(self) -> Any:
        reply = await self.sender.start(self._terms)
        await self.sender.begun()
        return reply

    async def cap(self, kbps: int | None) -> Exchange:
        return await self._call("cap", {"kbps": kbps}, self.sender.cap(kbps))

    async def stop(self) -> Exchange:
        return await self._call("stop", None, self.sender.stop())

    async def _call(self, verb: Verb, body: Any, reply: Awaitable) -> Exchange:
        exchange = self._stage.clients.note(self._stream, verb, body)
        exchange.retried, self._called_at = True, exchange.sent
        try:
            exchange.answer = {"grant": None, "cause": None} | _plain(await reply)
            exchange.status = STATUSES[exchange.result]
        finally:
            exchange.ended = self._stage.now()
        if exchange.result == "ok":
            self._stage.clients.on_ok(exchange)
        return exchange

    def _applied(self, applied: Any) -> None:
        """A sender that stalls itself keeps the version that it has, and the record shows that as a break."""
        grant = msgspec.convert({"kbps": 0, "path": ()} | _plain(applied), Grant)
        by_itself = grant.state == "stalled" and grant.version == self._version
        self._stage.observe(by_itself or grant.version > self._version, f"it applied {grant} after {self._version}")
        base_kbps = getattr(applied, "base_kbps", None)  # An earlier release's library has no such field.
        was_at_base, self._is_at_base = self._is_at_base, grant.kbps == base_kbps
        self._version = grant.version
        if self._is_at_base or (was_at_base and base_kbps):
            return  # The sender has numbered this fall or return itself, so the home's record has no such grant.
        if by_itself or self._following is None:
            self._close()
            self._following = Following(
                self._stream.name, self._stage.now() if by_itself else self._called_at, status=200
            )
            self._stage.record.followings.append(self._following)
        if not by_itself:
            self._following.grants.append((self._stage.now(), grant))
        if grant.state == "stopped":
            self._close()

    def _close(self) -> None:
        if self._following:
            self._following.closed = min(self._following.closed, self._stage.now())


def _plain(value: Any) -> dict:
    return msgspec.json.decode(msgspec.json.encode(value))


async def households(stage: Stage, count: int, held_share: float) -> None:
    """They watch one stream after another. That share of their changes is held back for up to 8 s, and sent again."""

    async def household(name: str, rng: random.Random) -> None:
        for n in itertools.count():
            await asyncio.sleep(rng.uniform(0, 4))
            await stage.clients.busy.wait()
            stream = stage.record.streams[f"{name}-{n}"] = stage.clients.draw_stream(f"{name}-{n}", rng)
            async with Program(stage, clients[stream.home], stream) as program:
                if (await program.start()).result == "ok":
                    await use(program, stream, rng)

    async def use(program: Program, stream: Stream, rng: random.Random) -> None:
        cap = None
        while True:
            await asyncio.sleep(rng.expovariate(1 / 4))
            await stage.clients.busy.wait()
            if rng.random() < 0.2:
                await program.stop()
                return
            cap = rng.choice([other for other in (None, *dict(stream.ladder)) if other != cap])
            await program.cap(cap)

    async with AsyncExitStack() as stack:
        clients = {}
        for home in stage.valley.relays:
            clients[home], proxy = await stack.enter_async_context(client_of(stage, home))
            proxy.hold_s = lambda: stage.rng.uniform(0.3, 8) if stage.rng.random() < held_share else 0
        async with asyncio.TaskGroup() as tasks:
            for n in range(count):
                tasks.create_task(household(f"library{n}", random.Random(stage.rng.random())))


RUNS += [
    drawn("library", 12, 0, seconds=150, others=partial(households, count=70, held_share=0)),
    drawn(
        "library-behind-a-slow-proxy",
        *(8, 0, ("crash", "crash-after-ok", "empty-disk", "pause", "fade")),
        seconds=100,
        steady_state_s=0,
        others=partial(households, count=50, held_share=0.15),
    ),
]


@on(mesh(link("hx"), link("hy")))
async def late_copies_of_requests(stage: Stage) -> None:
    """A cap's first try arrives after a later cap, and a start's after its stop, also across a restart."""
    async with client_of(stage, "h") as (client, proxy):

        def hold_the_next(seconds: float) -> None:
            proxy.hold_s = partial(next, iter([seconds]), 0)

        for trial, disk in enumerate([None, "kept", "empty"]):
            capped, left = (
                Program(stage, client, stage.name(f"{n}{trial}", "h", "x", NEWS)) for n in ("capped", "left")
            )
            async with capped, left:
                await capped.start()
                hold_the_next(8)
                await capped.cap(4000)
                await capped.cap(500)
                hold_the_next(8)
                start = asyncio.create_task(left.start())
                await asyncio.sleep(0.03)
                start.cancel()
                await asyncio.wait([start])
                await left.stop()
                if disk:
                    await stage.saboteur.crash(["h"], 0, disk)
                await asyncio.sleep(13)
                await capped.stop()


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def program_that_restarts(stage: Stage) -> None:
    """It goes down with its relay, and then starts the same stream again. Another has had its air meanwhile."""
    stream = stage.name("news", "a", "c", BASE_ONLY)
    async with client_of(stage, "a") as (client, _):
        first_run, second_run = Program(stage, client, stream), Program(stage, client, stream)
        async with first_run:
            await first_run.start()
            await first_run.cap(600)
        async with stage.saboteur.dead(["a"]):
            await asyncio.sleep(18)
            await stage.admit("other", "b", "c", BASE_ONLY)
        async with second_run:
            await second_run.start()
            await asyncio.sleep(RESUME_S)


@on(mesh(*chain("abc"), link("aw")), watched=False)
async def rates_that_the_library_keeps(stage: Stage) -> None:
    """However a sender came by its grant, it does not hold `active` 3 s after a break, or hand it to a slow reader."""
    url = f"http://127.0.0.1:{stage.mesh.ports['a']}"

    def stream(name: str) -> Terms:
        return Terms(name, "c.lan", tuple(NEWS), time.time())

    async with AsyncExitStack() as stack:
        client = await stack.enter_async_context(Client(url))
        plain, early, capper = [await stack.enter_async_context(Sender(client, n)) for n in ("plain", "early", "plain")]
        early.follow()
        await asyncio.sleep(1)
        await asyncio.gather(plain.start(stream("plain")), early.start(stream("early")))
        await capper.cap(1000)
        unread = await stack.enter_async_context(aclosing(send(client, stream("unread"))))
        await anext(unread)
        await asyncio.sleep(RESUME_S)

        def check(trouble: str) -> None:
            for name, sender in ("plain", plain), ("early", early), ("capper", capper):
                active = sender.grant is not None and sender.grant.state == "active"
                stage.observe(not active, f"{trouble}, the {name} sender holds {sender.grant}")

        async with stage.saboteur.dead(["b"]):
            await asyncio.sleep(STALL_S)
            check("3 s after a break")
            grant = await anext(unread)
            stage.observe(grant.state != "active", f"3 s after a break, a slow reader is given {grant}")
        await asyncio.sleep(RESUME_S)
        stage.observe(plain.grant.state == "active", f"10 s after the mend, the sender holds {plain.grant}")
        with stage.saboteur.noted("pause", ["a"]):
            stage.mesh.signal(["a"], signal.SIGSTOP)
            await asyncio.sleep(1.2)
            check("with its home silent for 1.2 s")
            stage.mesh.signal(["a"], signal.SIGCONT)


async def _close_sends(stage: Stage, to: str, spans: list[tuple[float, float]]) -> None:
    """Each `send` lasts for one of these spans. None may leave a stream behind."""

    async def watch(name: str, since_s: float, until_s: float) -> None:
        await asyncio.sleep(since_s)
        with suppress(ClientError, TimeoutError):
            async with (
                asyncio.timeout(until_s - since_s),
                aclosing(send(client, Terms(name, to, ((10, 50.0),), time.time()))) as grants,
            ):
                async for _ in grants:
                    pass

    async with Client(f"http://127.0.0.1:{stage.mesh.ports['a']}") as client:
        await asyncio.gather(*(watch(f"s{n}", *span) for n, span in enumerate(spans)))
    await asyncio.sleep(12)
    status, listing = await web.fetch(stage.mesh.ports["a"], "GET", "/v1/streams")
    left = (
        [each["stream"]["name"] for each in listing if each["grant"]["state"] != "stopped"] if status == 200 else None
    )
    stage.observe(left == [], f"of {len(spans)} sends that were closed, {left and len(left)} left a stream behind")


@on(mesh(*chain("abcde"), link("aw")), watched=False)
async def sends_closed_at_every_stage(stage: Stage) -> None:
    """One of the home's two replicas has just died, so most starts and stops wait for up to 13 s."""
    async with stage.saboteur.dead(["w"]):
        await _close_sends(stage, "e.lan", [(n, n + lasts_s) for n in range(18) for lasts_s in (0.01, 0.3, 1, 2.5)])


@on(mesh(link("ab", 1000)), watched=False)
async def sends_closed_at_once(stage: Stage) -> None:
    await _close_sends(stage, "b.lan", [(n / 150, 30) for n in range(3000)])
