"""Requests that overlap, come late or come again, from a sender and from a second client such as an operator."""

import asyncio
import itertools
import json
import signal
from contextlib import ExitStack
from functools import partial

from . import web
from .access import FULL, lock
from .directed import BASE_ONLY, NEWS, chain, enter, link, mesh, settle_interrupted_start
from .record import Fault, Stream
from .rooftops import rooftops
from .stage import Run, Stage
from .timely import RESUME_S

RUNS: list[Run] = []
on = partial(enter, RUNS)


@on(mesh(*chain("abcdefgh", 1000), link("aw")))
async def stop_of_a_pending_start(stage: Stage) -> None:
    """The sender's connection breaks, an operator stops the stream, and the sender asks again, as it should.

    Meanwhile the home does nothing, pauses or crashes.
    """
    names = (f"s{n}" for n in itertools.count())

    async def stopped_while_pending(stop_after_s: float) -> tuple[Stream, int]:
        stream = stage.name(next(names), "a", "h", NEWS)
        errand = await stage.clients.ask_and_hang_up(stream, "start", stream.terms)
        await asyncio.sleep(stop_after_s)
        await stage.stop(stream)
        return stream, errand

    async def play(stop_after_s: float, retry_after_s: float) -> None:
        stream, errand = await stopped_while_pending(stop_after_s)
        await asyncio.sleep(retry_after_s)
        await stage.ask_to_start(stream, errand)

    moments = 0, 0.3, 1, 1.8, 2.2, 2.5
    await asyncio.gather(*itertools.starmap(play, itertools.product(moments, (0, 0.5, 2, 13))))
    saboteur = stage.saboteur
    for fault in partial(saboteur.pause, 1.5, 1.5, "a"), partial(saboteur.crash, ["a"], 0):
        for disk in "kept", "empty":
            await asyncio.sleep(5)
            stopped = await asyncio.gather(*map(stopped_while_pending, moments))
            await (fault() if disk == "kept" else saboteur.crash(["a"], 0, disk))
            await asyncio.gather(*itertools.starmap(stage.ask_to_start, stopped))
    await asyncio.sleep(5)


@on(mesh(link("hx"), link("hy")))
async def stop_of_a_parked_start(stage: Stage) -> None:
    """One of two replicas has died, so the home can save nothing for 13 s. Senders give up, and stop their starts."""
    running = await stage.admit("running", "h", "y", NEWS)

    async def give_up(name: str, after_s: float, asks_again: bool) -> None:
        await asyncio.sleep(after_s)
        stream = stage.name(name, "h", "y", BASE_ONLY)
        errand = await stage.clients.ask_and_hang_up(stream, "start", stream.terms)
        await asyncio.sleep(0.5)
        await stage.stop(stream)
        if asks_again:
            await asyncio.sleep(2)
            await stage.ask_to_start(stream, errand)

    async with stage.saboteur.dead(["x"]):
        senders = (give_up(f"s{n}", n / 2, asks_again=n % 2 == 1) for n in range(26))
        await asyncio.gather(stage.cap(running, 1000), *senders)
        await asyncio.sleep(15)


@on(mesh(link("hx", 1000), link("hy"), hop_delay_ms=20), watched=False)
async def start_again_behind_600_stops(stage: Stage) -> None:
    """A copy of each start arrives after its stop, before and after a restart. It is well within ten minutes."""

    async def start_and_stop(name: str) -> Stream:
        stream = stage.name(name, "h", "x", BASE_ONLY)
        await stage.clients.ask_patiently(stream, "start", stream.terms)
        await stage.stop(stream)
        return stream

    streams = [await start_and_stop("first"), await start_and_stop("second")]
    for first in range(0, 600, 30):
        streams += await asyncio.gather(*(start_and_stop(f"s{n}") for n in range(first, first + 30)))
    await stage.ask_to_start(streams[0])
    await stage.saboteur.crash(["h"], 0)
    streams += await asyncio.gather(*(start_and_stop(f"later{n}") for n in range(30)))
    await stage.saboteur.crash(["h"], 0, "empty")
    for first in range(1, len(streams), 30):
        await asyncio.gather(*map(stage.ask_to_start, streams[first : first + 30]))
    await asyncio.sleep(2)


@on(mesh(link("hx"), link("hy")))
async def caps_in_a_row(stage: Stage) -> None:
    """A slider sends one every 0.3 s, and then every 0.05 s, and waits for no answer."""
    stream = await stage.admit("s", "h", "x", NEWS)
    async with asyncio.TaskGroup() as tasks:
        for n, gap_s in enumerate([0.3] * 50 + [0.05] * 250):
            tasks.create_task(stage.cap(stream, 500 + n * 997 % 7500))
            await asyncio.sleep(gap_s)
    await stage.cap(stream, 1000)
    await stage.saboteur.crash(["h"], 0, "empty")
    await stage.expect_active([stream], after_s=RESUME_S)


@on(mesh(link("hx"), link("hy")), launch=rooftops)
async def attempt_that_was_given_up(stage: Stage) -> None:
    """It waits among other callers at a paused home, and is reset. Later requests overtake it on an open connection."""

    async def resume(pause: Fault) -> None:
        await asyncio.sleep(0.1)
        stage.mesh.signal(["h"], signal.SIGCONT)
        pause.ended = stage.now()

    await lock(stage, "h")
    port, stream = stage.mesh.ports["h"], stage.name("s", "h", "x", NEWS)
    await stage.clients.ask_patiently(stream, "start", stream.terms)
    async with web.kept_alive(port, FULL) as ask:
        await ask("GET", "/v1/status")
        with ExitStack() as others:
            pause = Fault("pause", ["h"], stage.now())
            stage.record.faults.append(pause)
            stage.mesh.signal(["h"], signal.SIGSTOP)
            for _ in range(3000):
                others.enter_context(web.abrupt(port)).sendall(b"GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n")
            cancelled = stage.name("cancelled", "h", "x", NEWS)
            for path, body in ("s/cap", {"kbps": 2000}), ("cancelled", cancelled.terms):
                with web.abrupt(port) as attempt:
                    attempt.sendall(web.request("PUT", f"/v1/streams/{path}", body, FULL))
            stage.clients.note(cancelled, "start", cancelled.terms).ended = stage.now()
            await asyncio.sleep(0.05)
            stage.meanwhile(resume(pause))
            for each, verb, method, path, body in (
                (cancelled, "stop", "DELETE", "cancelled", None),
                (stream, "cap", "PUT", "s/cap", {"kbps": 2000}),
                (stream, "cap", "PUT", "s/cap", {"kbps": 500}),
            ):
                exchange = stage.clients.note(each, verb, body)
                while not exchange.definite:
                    exchange.status, answer = await ask(method, f"/v1/streams/{path}", body)
                    exchange.answer, exchange.ended = json.loads(answer), stage.now()
            await asyncio.sleep(5)
    await asyncio.sleep(3)


async def _lose_an_answer_in_a_crash(stage: Stage, comes_back: str) -> None:
    """The start outranks the stream that has been given its air meanwhile, but was never answered."""
    for trial, crash_after_s in enumerate([0.9, 1.3, 2.5]):
        first = stage.name(f"first{trial}", "a", "c", BASE_ONLY, priority=1)
        errand, lost_ok = await stage.clients.ask_and_lose_the_answer(first, crash_after_s)
        async with stage.saboteur.dead(["a"]):
            await asyncio.sleep(18)
            other = await stage.admit(f"other{trial}", "b", "c", BASE_ONLY)
            await asyncio.sleep(1)
        back_at = stage.now()
        await asyncio.sleep(3)
        if comes_back == "asking":
            stage.meanwhile(stage.ask_to_start(first, errand))
        else:
            stage.meanwhile(stage.clients.follow(first, shares_a_socket=False, shows_version=True))
        await settle_interrupted_start(stage, first, other, back_at, await lost_ok)
    assert await lost_ok, "the last start was not saved before its crash"


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def start_asked_again_unchanged(stage: Stage) -> None:
    """It asks as the first example of docs/api.md does."""
    await _lose_an_answer_in_a_crash(stage, "asking")


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def start_followed_but_never_answered(stage: Stage) -> None:
    await _lose_an_answer_in_a_crash(stage, "following")


@on(mesh(link("ab", 0.8), link("aw")))
async def stream_that_nobody_follows(stage: Stage) -> None:
    """It is started from the shell, and loads its link to 93.5%. It must run again after its home's restart."""
    stream = stage.name("s", "a", "b", BASE_ONLY)
    await stage.clients.ask_patiently(stream, "start", stream.terms)
    async with stage.saboteur.faded("a", "b", 0.535 / 0.8):
        await asyncio.sleep(5)
        await stage.saboteur.crash(["a"], 1)
        back_at = stage.now()
        await asyncio.sleep(30)
        resumed_at = next((t for t in stage.listed_at(stream, "active") if t > back_at), stage.now())
        stage.in_time(resumed_at - back_at, RESUME_S + 1, "resuming, in listings a second apart,")
