"""Times the enforcer against the real kernel, among many streams. It needs root.

    python -m benchmarks.enforcer [STREAMS [INTERFACES]]

It times whichever airfare its interpreter has, so an older release can be measured from this checkout.
A time runs from the call until the kernel has the change. The steady share includes any programs that are run.
"""

import asyncio
import contextlib
import resource
import sys
import time
from collections.abc import Callable
from random import Random
from statistics import median

import uvloop

from airfare.model.stream import Borrowing, Grant, Match, State, Stream
from airfare.protocol.ports import GroupCost, PathCosts, Thin
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from airfare_lab.harness.namespace import Namespace

LADDER = (500, 40.0), (1000, 60.0), (2000, 75.0), (4000, 90.0)
MATCHES = {"layered": None, "matched": Match("tcp"), "borrowing": Match("tcp", borrows=Borrowing.FIRST)}
PORT, TRUNKS = 5004, 20
CHANGES, BETWEEN_CHANGES_S, STEADY_S = 40, 0.02, 12


def processor_s() -> float:
    return sum(sum(resource.getrusage(whose)[:2]) for whose in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


def address(number: int) -> str:
    return f"10.64.{number // 250}.{number % 250 + 1}"


class Home:
    def __init__(self, kind: str, interfaces: list[str]) -> None:
        self.enforcer = TcEnforcer(LinuxSettings(tuple(map(InterfaceSettings, interfaces))))
        self._match = MATCHES[kind]
        self._layers: dict[int, int] = {}

    def grant(self, number: int) -> None:
        """Starts that stream, or gives it another rate."""
        name, trunk, is_new = f"s{number}", number % TRUNKS, number not in self._layers
        self._layers[number] = layer = (self._layers.get(number, number) + 1) % len(LADDER)
        stream = Stream(name, address(number), LADDER, 0, port=None if self._match else PORT, match=self._match)
        self.enforcer.grant(stream, Grant(name, (1, 1), State.ACTIVE, LADDER[layer][0], ("home", f"trunk{trunk}")))
        if is_new and stream.borrows is not Borrowing.NEVER:
            self.enforcer.path_costs(PathCosts(name, (GroupCost(trunk, 1 / 500_000, spare=0.3, shared=1),)))

    def thin(self, number: int) -> None:
        self.enforcer.thin(Thin("far", f"t{number}", address(number), PORT + 1, "next", 1, 500))

    async def applied(self) -> None:
        self.enforcer.when_applied((done := asyncio.Event()).set)
        await done.wait()

    async def timed(self, change: Callable[[int], None], numbers: list[int]) -> str:
        times_ms = []
        for number in numbers:
            await asyncio.sleep(BETWEEN_CHANGES_S)
            began = time.perf_counter()
            change(number)
            await self.applied()
            times_ms.append(1000 * (time.perf_counter() - began))
        return f"{median(times_ms):.2f} ms (worst {max(times_ms):.1f})"


async def measure(kind: str, streams: int, interfaces: list[str]) -> str:
    home, others = Home(kind, interfaces), list(range(streams, streams + CHANGES))
    await home.enforcer.open()
    home.enforcer.resume([])
    began = time.perf_counter()
    for number in range(streams):
        home.grant(number)
    await home.applied()
    all_s = time.perf_counter() - began
    few_are_busy = Random().choices(range(streams), [1 / (rank + 1) for rank in range(streams)], k=CHANGES)
    grant = await home.timed(home.grant, few_are_busy)
    start, thin = await home.timed(home.grant, others), await home.timed(home.thin, others)
    before_s = processor_s()
    await asyncio.sleep(STEADY_S)
    steady = (processor_s() - before_s) / STEADY_S
    if not home.enforcer.shapes:
        sys.exit("the kernel does not hold the grants")
    await home.enforcer.close()
    return f"{kind}: all {all_s:.2f} s, grant {grant}, start {start}, thin {thin}, steady {steady:.2%}"


def main(streams: int = 3000, interfaces: int = 1) -> None:
    names = [f"mesh{each}" for each in range(interfaces)]
    for kind in MATCHES:
        with contextlib.closing(Namespace()) as here, contextlib.closing(Namespace()) as there:
            for name in names:
                here.join(name, there, name)
            with here.entered():
                print(uvloop.run(measure(kind, streams, names)), flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
