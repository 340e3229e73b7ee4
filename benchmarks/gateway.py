"""Puts thousands of streams through one gateway, by the senders' library, and reports what each phase costs.

    python -m benchmarks.gateway 3000                            # on a whole core
    python -m benchmarks.gateway 3000 --share 0.167 --churn 60   # a small board, with 50 starts and stops a second
    python -m benchmarks.gateway 3000 --linux --villages 2       # with the Linux radio and enforcer, as root

It measures whichever airfare its interpreter has, so an older release can be measured from this checkout. Give it three
cores or more, since the gateway takes the first. Villages differ in size by Zipf's law. All base layers fit, and upper
layers compete. No video is sent. A start is timed from when it is due until its sender has its first active grant.

It prints one line of JSON for each phase, and exits with 1 if a start failed or took over 10 s, if a stream stalled, or
if a grant was not a layer of its stream.
"""

import argparse
import asyncio
import gc
import json
import math
import os
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from random import Random

import uvloop

from airfare.client import Client, Sender
from airfare.daemon.open_files import raise_file_limit
from airfare.model.ladder import Ladder
from airfare.model.stream import Grant, Result, State, Stream
from benchmarks.processes import held_to_share, memory_mb, processor_s
from benchmarks.villages import GATEWAY, Layout, LinuxVillages, Villages

RATES = 500, 800, 1200, 1800, 2700, 4000, 5800, 8000
MBPS_PER_STREAM, LEAST_MBPS = 2, 10
TITLES = 24
LATE_S = 10
WARM_UP_S = 5
FAULTS = "failed", "late", "stalls", "wrong_grants"


def draw_ladder(random: Random) -> Ladder:
    half_kbps, bend = random.lognormvariate(math.log(550), 0.55), random.uniform(0.9, 1.4)
    return tuple((kbps, round(100 / (1 + (half_kbps / kbps) ** bend), 2)) for kbps in RATES)


class Audience:
    """Households that each watch one stream at a time."""

    def __init__(self, client: Client, mesh: Villages, villages: list[int], random: Random) -> None:
        """`villages` has the village of each household."""
        self.counts: Counter[str] = Counter()
        self.waits: list[float] = []  # of each start so far. Infinite until it has its grant
        self.kbps: dict[str, float] = {}
        self._client, self._mesh, self._villages, self._random = client, mesh, villages, random
        self._ladders = [draw_ladder(random) for _ in range(TITLES)]
        self._leaving: dict[int, asyncio.Event] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def arrive(self, households: list[int], per_s: float, patience_s: float) -> None:
        """Each stops any stream that it has and starts another, at random times, however slow the gateway is."""
        due_at, first = time.monotonic(), len(self.waits)
        for household in households:
            due_at += self._random.expovariate(per_s)
            await asyncio.sleep(due_at - time.monotonic())
            if household in self._leaving:
                self._leaving[household].set()
            leaving = self._leaving[household] = asyncio.Event()
            self._tasks.add(task := asyncio.create_task(self._watch(household, len(self.waits), due_at, leaving)))
            task.add_done_callback(self._on_done)
            self.waits.append(math.inf)
        while math.inf in self.waits[first:] and time.monotonic() < due_at + patience_s:
            await asyncio.sleep(0.05)

    async def vanish(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _watch(self, household: int, number: int, due_at: float, leaving: asyncio.Event) -> None:
        def on_grant(grant: Grant) -> None:
            is_active = grant.state is State.ACTIVE
            self.counts["grants"] += 1
            if grant.state in (State.STALLED, State.PREEMPTED):
                self.counts.update(["stalls", f"stalls: {grant.state}, {grant.cause.why if grant.cause else None}"])
            self.counts["wrong_grants"] += grant.kbps not in (RATES if is_active else (0,))
            self.kbps[name] = grant.kbps
            if is_active and not playing.is_set():
                self.waits[number] = time.monotonic() - due_at
                playing.set()

        name, playing = f"viewer-{number}", asyncio.Event()
        to, match = self._mesh.viewer(self._villages[household], household)
        stream = Stream(name, to, self._random.choice(self._ladders), time.time(), match=match)
        async with Sender(self._client, name, on_grant) as sender:
            if (await sender.start(stream)).result is not Result.OK:
                self.counts["failed"] += 1
                return
            await playing.wait()
            await leaving.wait()
            stopped = await sender.stop()
            self.counts["failed"] += stopped.result is not Result.OK
            del self.kbps[name]

    def _on_done(self, task: "asyncio.Task[None]") -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.counts["failed"] += 1
            task.result()


@contextmanager
def measuring(phase: str, mesh: Villages, audience: Audience) -> Iterator[None]:
    def processors_s() -> tuple[float, float, float]:
        others_s = sum(processor_s(pid) for pid in mesh.pids.values() if pid != gateway)
        return processor_s(gateway), time.process_time(), others_s

    gateway = mesh.pids[GATEWAY]
    began_at, before, counts, first = time.monotonic(), processors_s(), audience.counts.copy(), len(audience.waits)
    yield
    seconds, waits = time.monotonic() - began_at, sorted(audience.waits[first:])
    gateway_s, senders_s, others_s = (now - then for now, then in zip(processors_s(), before, strict=True))
    audience.counts["late"] += sum(wait > LATE_S for wait in waits)
    counts, rates = audience.counts - counts, [kbps for kbps in audience.kbps.values() if kbps]
    figures: dict[str, float] = {
        "seconds": seconds,
        "gateway_percent": 100 * gateway_s / seconds,
        "gateway_mb": memory_mb(gateway),
        "gateway_peak_mb": memory_mb(gateway, "VmHWM"),
        "senders_percent": 100 * senders_s / seconds,
        "senders_mb": memory_mb(os.getpid()),
        "other_relays_percent": 100 * others_s / seconds,
        "running": len(rates),
        "mean_kbps": sum(rates) // max(len(rates), 1),
        "grants_per_s": counts["grants"] / seconds,
    }
    if waits:
        figures |= {
            "starts": len(waits),
            "p50_s": waits[len(waits) // 2],
            "p99_s": waits[len(waits) * 99 // 100],
            "gateway_ms_per_start": 1000 * gateway_s / len(waits),
            "senders_ms_per_start": 1000 * senders_s / len(waits),
        }
    figures |= {name: count for name, count in counts.items() if name.startswith(FAULTS)}
    print(json.dumps({"phase": phase} | {name: round(value, 2) for name, value in figures.items()}), flush=True)


async def play(options: argparse.Namespace, mesh: Villages, villages: list[int], stack: ExitStack) -> bool:
    """Returns whether every answer was right and in time."""
    random, fading = Random(options.seed), asyncio.create_task(mesh.fade())
    async with Client(f"127.0.0.1:{options.port}", patience_s=None) as client:
        async with asyncio.timeout(120):
            while not (status := await client.status()).ready or sum(status.neighbours.values()) < options.villages:
                await asyncio.sleep(0.2)
        await asyncio.sleep(WARM_UP_S)
        audience, households = Audience(client, mesh, villages, random), list(range(options.streams))
        if options.share < 1:
            stack.enter_context(held_to_share(mesh.pids[GATEWAY], options.share))
        with measuring("idle", mesh, audience):
            await asyncio.sleep(options.idle)
        with measuring("arrivals", mesh, audience):
            await audience.arrive(households, options.rate, options.patience)
        await asyncio.sleep(options.settle)
        with measuring("steady", mesh, audience):
            await asyncio.sleep(options.steady)
        starts = round(options.churn * options.churn_rate)
        for _ in range(options.rounds if starts else 0):
            with measuring("churn", mesh, audience):
                await audience.arrive(random.choices(households, k=starts), options.churn_rate, options.patience)
        is_right = not any(audience.counts[fault] for fault in FAULTS)
        await audience.vanish()
    fading.cancel()
    return is_right


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    option = parser.add_argument
    option("streams", type=int)
    # `--linux` gains the costs of shaping and of the Linux radio, and `--overlap` those of preemption. Off because they
    # need root. Turn them on to size a real gateway. See journal/a-gateway-on-linux.md.
    option("--linux", action="store_true", help="use network namespaces, whose links have no delay")
    option("--overlap", action="store_true", help="with --linux, put all links on one channel, where not all bases fit")
    option("--share", type=float, default=1, help="the gateway's share of its core: 1, or at most 0.5")
    option("--villages", type=int, default=20)
    option("--hop-ms", type=float, default=10, help="the delay of an emulated link")
    option("--fade", type=float, default=0.044, help="a link's usual change in a second; 0 for still air")
    option("--idle", type=float, default=3, help="seconds that are measured before the first start")
    option("--rate", type=float, default=50, help="arrivals a second")
    option("--settle", type=float, default=10, help="seconds from the arrivals to the steady phase")
    option("--steady", type=float, default=15, help="seconds of the steady phase")
    option("--churn", type=float, default=0, help="seconds in which households then swap their streams for new ones")
    option("--churn-rate", type=float, default=50, help="swaps a second")
    option("--rounds", type=int, default=1, help="of churn. Memory levels off after ten minutes, when stops expire")
    option("--patience", type=float, default=30, help="seconds to wait for grants after a phase's last start")
    option("--port", type=int, default=23_000, help="the first of 2 * villages + 1")
    option("--seed", type=int, default=1)
    option("--gateway-module", default="benchmarks.fading", help="a wrapper of that program, such as a profiler")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    numbers = range(options.villages)
    villages = Random(options.seed).choices(numbers, [1 / (n + 1) for n in numbers], k=options.streams)
    mbps = [float(max(villages.count(n) * MBPS_PER_STREAM, LEAST_MBPS)) for n in numbers]
    layout = Layout(mbps, options.fade, options.hop_ms, options.port, options.gateway_module, options.overlap)
    raise_file_limit()
    gc.freeze()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="airfare-gateway-")))
        mesh = (LinuxVillages if options.linux else Villages)(layout, folder, stack)
        return 0 if uvloop.run(play(options, mesh, villages, stack)) else 1


if __name__ == "__main__":
    sys.exit(main())
