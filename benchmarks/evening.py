"""Ages a gateway through eleven busy minutes, and then injects one fault after another while the traffic goes on.

    python -m benchmarks.evening                  # 3,000 streams and 40 arrivals a second, on emulated radios
    python -m benchmarks.evening --linux          # with the Linux radio and enforcer
    python -m benchmarks.evening --history 22000 --age 45 gateway_crash    # as many stops, in far less time

It needs root, nft, five cores and 20 minutes. By then the gateway remembers ten minutes of stops, and is forgetting
older ones. Villages differ in size by Zipf's law, and a few viewers stay far longer than most. All base layers fit.

It prints one line of JSON for each fault. Waits count from when the route was whole again, which is when the APIs of
its relays listened. A start lasts until its first active grant.

It exits with 1 if any wait took over the promised 10 s, if a stream stalled or a start was refused
on a whole route, if an answer was wrong, or if the gateway took over 250 MB.
"""

import argparse
import asyncio
import gc
import itertools
import json
import math
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from random import Random

import uvloop

from airfare.client import Client, Sender
from airfare.daemon.open_files import raise_file_limit
from airfare.model.stream import Grant, Reply, Result, State, Stream
from airfare_lab.harness.namespace import Namespace
from benchmarks.faults import FAULTS, Faults
from benchmarks.gateway import LATE_S, MBPS_PER_STREAM, RATES, TITLES, WARM_UP_S, draw_ladder
from benchmarks.processes import memory_mb
from benchmarks.villages import GATEWAY, Layout, LinuxVillages, Villages

MOST_MB = 250
STAY_SPREAD = 1.0  # of the logarithm of a viewer's stay
KICK_OFF = 3  # the first viewers arrive this many times as fast
CAPPING = 0.3  # the share of viewers who cap their stream
HISTORY_AT_ONCE = 500
STALL_S = 3  # a stall may be reported this long after its route has broken


@dataclass(eq=False)
class Wait:
    kind: str  # a request, or a stall
    route: tuple[str, ...]
    began_at: float
    ended_at: float = math.inf
    is_setback: bool = False  # a stall or a refusal, for which the route must have been broken


class Evening:
    def __init__(self, client: Client, mesh: Villages, random: Random) -> None:
        self.waits: list[Wait] = []
        self.wrong: Counter[str] = Counter()
        self.watching: dict[str, float] = {}  # each stream's cap, from its start's `ok` until it is about to be stopped
        self._stopped: set[str] = set()
        self._client, self._mesh, self._random = client, mesh, random
        self._ladders = [draw_ladder(random) for _ in range(TITLES)]

    async def arrive(self, streams: int, per_s: float) -> None:
        """It begins with a kick-off, so that even a short run meets its faults at the peak."""
        random, due_at, mean_stay_s = self._random, time.monotonic(), streams / per_s
        async with asyncio.TaskGroup() as viewers:
            for number in itertools.count():
                due_at += random.expovariate(per_s * (KICK_OFF if number < streams else 1))
                await asyncio.sleep(due_at - time.monotonic())
                (village,) = random.choices(range(len(self._mesh.layout.mbps)), self._mesh.layout.mbps)
                stay_s = random.lognormvariate(math.log(mean_stay_s) - STAY_SPREAD**2 / 2, STAY_SPREAD)
                viewers.create_task(self._watch(number, village, stay_s))

    async def start_and_stop(self, count: int) -> None:
        """Gives the gateway so many stops to remember, as fast as it takes them. Their waits are not judged."""

        async def one_after_another() -> None:
            for number in numbers:
                to, match = self._mesh.viewer(number % len(self._mesh.layout.mbps), number)
                stream = Stream(f"earlier-{number}", to, self._random.choice(self._ladders), time.time(), match=match)
                async with Sender(self._client, stream.name) as sender:
                    await sender.start(stream, new_name=True)
                    await sender.stop()

        numbers = iter(range(count))
        await asyncio.gather(*(one_after_another() for _ in range(HISTORY_AT_ONCE)))

    async def check_the_listing(self) -> None:
        watching, stopped = set(self.watching), set(self._stopped)
        live = {each.stream.name for each in await self._client.sessions() if not each.grant.state.final}
        self.wrong["a confirmed start is not listed"] += len((watching & self.watching.keys()) - live)
        self.wrong["a confirmed stop is undone"] += len(stopped & live)

    async def _watch(self, number: int, village: int, stay_s: float) -> None:
        name, route = f"viewer-{number}", (GATEWAY, f"hub{village}", f"roof{village}")
        unserved = [start := self._begin("start", route)]  # or a later stall, until the next active grant

        def on_grant(grant: Grant) -> None:
            is_active = grant.state is State.ACTIVE
            self.wrong["a rate is no layer"] += grant.kbps not in (RATES if is_active else (0,))
            self.wrong["a cap is exceeded"] += grant.kbps > self.watching.get(name, math.inf)
            self.wrong["a stream has ended unasked"] += grant.state.final and name in self.watching
            if unserved and is_active:
                unserved.pop().ended_at = time.monotonic()
            elif not (unserved or is_active) and name in self.watching:
                unserved.append(self._begin("stall", route, is_setback=True))

        to, match = self._mesh.viewer(village, number)
        stream = Stream(name, to, self._random.choice(self._ladders), time.time(), match=match)
        async with Sender(self._client, name, on_grant) as sender:
            if (await sender.start(stream, new_name=True)).result is not Result.OK:
                start.is_setback, start.ended_at = True, time.monotonic()
                return
            self.watching[name] = math.inf
            await asyncio.sleep(stay_s / 2)
            if self._random.random() < CAPPING:
                await self._change("cap", sender.cap(kbps := self._random.choice(RATES)))
                self.watching[name] = kbps
            await asyncio.sleep(stay_s / 2)
            del self.watching[name]
            for wait in unserved:
                wait.ended_at = time.monotonic()
            await self._change("stop", sender.stop())
            self._stopped.add(name)

    async def _change(self, kind: str, reply: Awaitable[Reply]) -> None:
        wait = self._begin(kind, (GATEWAY,))
        self.wrong[f"a {kind} is denied"] += (await reply).result is not Result.OK
        wait.ended_at = time.monotonic()

    def _begin(self, kind: str, route: tuple[str, ...], is_setback: bool = False) -> Wait:
        self.waits.append(wait := Wait(kind, route, time.monotonic(), is_setback=is_setback))
        return wait


def report(phase: str, evening: Evening, faults: Faults, mesh: Villages) -> bool:
    """Prints the figures since the last report, and returns whether they keep the promises."""
    now, broken, seconds = time.monotonic(), +evening.wrong, dict[str, list[float]]()
    waits, evening.waits = evening.waits, [each for each in evening.waits if each.ended_at == math.inf]
    for wait in waits:
        whole_since = faults.whole_since(wait.route, until := min(wait.ended_at, now))
        if whole_since < until:
            seconds.setdefault(wait.kind, []).append(waited_s := until - max(wait.began_at, whole_since))
            broken[f"a {wait.kind} is late"] += waited_s > LATE_S
            broken[f"a {wait.kind} on a whole route has failed"] += (
                wait.is_setback and wait.began_at > whole_since + STALL_S
            )
    peak_mb = memory_mb(mesh.pids[GATEWAY], "VmHWM")
    broken["the gateway is too large"] += peak_mb > MOST_MB
    figures: dict[str, object] = {"phase": phase, "streams": len(evening.watching), "gateway_peak_mb": peak_mb}
    for kind, each in seconds.items():
        each.sort()
        p50, p99, most = (round(each[at], 1) for at in (len(each) // 2, len(each) * 99 // 100, -1))
        figures[f"{kind}s"] = {"count": len(each), "p50_s": p50, "p99_s": p99, "max_s": most}
    print(json.dumps(figures | {"broken": +broken}), flush=True)
    evening.wrong.clear()
    return not +broken


async def play(options: argparse.Namespace, mesh: Villages) -> bool:
    async with Client(f"127.0.0.1:{options.port}", patience_s=None) as client, asyncio.TaskGroup() as tasks:
        async with asyncio.timeout(120):
            while not (status := await client.status()).ready or sum(status.neighbours.values()) < options.villages:
                await asyncio.sleep(0.2)
        await asyncio.sleep(WARM_UP_S)
        evening, faults = Evening(client, mesh, Random(options.seed)), Faults(mesh, Random(options.seed))
        await evening.start_and_stop(options.history)
        background = mesh.fade(), evening.arrive(options.streams, options.rate)
        running = list(map(tasks.create_task, background))
        await asyncio.sleep(options.age)
        is_right = report("ageing", evening, faults, mesh)
        for fault in options.faults:
            await getattr(faults, fault)()
            await asyncio.sleep(options.after)
            if fault == options.faults[-1]:  # Reading it holds up the senders.
                await evening.check_the_listing()
            is_right &= report(fault, evening, faults, mesh)
        for task in running:
            task.cancel()
    return is_right


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    option = parser.add_argument
    option("faults", nargs="*", default=FAULTS, help=f"any of {', '.join(FAULTS)}")
    option("--linux", action="store_true", help="use network namespaces, whose links have no delay")
    option("--streams", type=int, default=3000, help="at once, on average")
    option("--rate", type=float, default=40, help="arrivals a second")
    option("--history", type=int, default=0, help="streams that start and stop at once, before the evening")
    option("--age", type=float, default=660, help="seconds before the first fault")
    option("--after", type=float, default=25, help="seconds from the end of one fault to the next")
    option("--villages", type=int, default=8, help="`four_hubs_off` needs four")
    option("--hop-ms", type=float, default=10, help="the delay of an emulated link")
    option("--fade", type=float, default=0.044, help="a link's usual change in a second; 0 for still air")
    option("--port", type=int, default=23_000, help="the first of 2 * villages + 1")
    option("--logs", type=Path, help="a new folder in which to keep the relays' logs and stores")
    option("--seed", type=int, default=1)
    options = parser.parse_args()
    if unknown := set(options.faults).difference(FAULTS):
        parser.error(f"no such fault: {', '.join(sorted(unknown))}")
    return options


def main() -> int:
    options = parse_options()
    shares = [1 / (n + 1) for n in range(options.villages)]
    mbps = [round(options.streams * MBPS_PER_STREAM * share / sum(shares), 1) for share in shares]
    layout = Layout(mbps, options.fade, options.hop_ms, options.port, "benchmarks.slow_disk")
    raise_file_limit()
    gc.disable()  # To the senders, a long collection of their own would look like a silent home.
    with ExitStack() as stack:
        folder = options.logs or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="airfare-evening-")))
        folder.mkdir(exist_ok=True)
        stack.callback((network := Namespace()).close)
        stack.enter_context(network.entered())
        mesh = (LinuxVillages if options.linux else Villages)(layout, folder, stack)
        return 0 if uvloop.run(play(options, mesh)) else 1


if __name__ == "__main__":
    sys.exit(main())
