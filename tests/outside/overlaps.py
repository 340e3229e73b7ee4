"""Faults that overlap, on small meshes whose base layers are so large that one too many overloads a group."""

import asyncio
import random
from collections.abc import AsyncIterator, Hashable, Iterator
from contextlib import asynccontextmanager, contextmanager
from functools import partial

from msgspec.structs import replace

from .drawn import operator
from .record import Stream
from .stage import Run, Stage
from .valley import Valley, draw_valley

BASES = (500, 1500, 3000, 5000)
FAULTS_S, STEADY_STATE_S = 170, 40
MESH = "the whole mesh"
"""There is one partition at a time."""


class Gang:
    """Saboteurs who work at the same time, and near each other. No two harm the same relay or link at once."""

    def __init__(self, stage: Stage) -> None:
        self.stage, self.saboteur, self.rng = stage, stage.saboteur, stage.rng
        self._taken: set[Hashable] = set()
        self._relay = stage.valley.relays[0]

    async def member(self, faults: tuple[str, ...]) -> None:
        while self.stage.now() < FAULTS_S:
            near = sorted(self.stage.valley.near(self._relay, self.rng.choice([1, 9])))
            self._relay = self.rng.choice(near)
            await getattr(self, self.rng.choice(faults))(self._relay)
            await asyncio.sleep(self.rng.choice([0.3, 1, 3, 6, 12]))

    async def crash(self, relay: str) -> None:
        async with self._relay_if_free(relay) as free:
            if free:
                await self.saboteur.crash([relay], self.rng.choice([0, 0, 0.5, 2, 5, 9]))

    async def power_cut(self, relay: str) -> None:
        """Each relay boots in its own time."""
        await asyncio.gather(*map(self.crash, sorted(self.stage.valley.near(relay, self.rng.choice([1, 2, 9])))))

    async def pause(self, relay: str) -> None:
        async with self._relay_if_free(relay) as free:
            if free:
                await self.saboteur.pause(0.2, self.rng.choice([1.4, 7]), relay)

    async def cut_off(self, relay: str) -> None:
        with self._if_free(MESH) as free:
            if free:
                async with self.saboteur.partitioned([relay]):
                    await asyncio.sleep(self.rng.choice([0.5, 1.2, 3, 6, 12]))
                await asyncio.sleep(0.3)

    async def fade(self, relay: str) -> None:
        ends = sorted([relay, self.rng.choice(sorted(self.stage.valley.graph[relay]))])
        with self._if_free(tuple(ends)) as free:
            if free:
                async with self.saboteur.faded(*ends, self.rng.choice([0, 0.15, 0.4, 0.6, 0.85])):
                    await asyncio.sleep(self.rng.choice([0.2, 0.5, 2, 5, 9, 20]))
                await asyncio.sleep(0.3)

    @contextmanager
    def _if_free(self, target: Hashable) -> Iterator[bool]:
        free = target not in self._taken
        self._taken.add(target)
        yield free
        if free:
            self._taken.remove(target)

    @asynccontextmanager
    async def _relay_if_free(self, relay: str) -> AsyncIterator[bool]:
        with self._if_free(relay) as free:
            await self.stage.mesh.refresh()
            yield free


async def evening_of_faults(faults: tuple[str, ...], stage: Stage) -> None:
    clients, draw_stream = stage.clients, stage.clients.draw_stream

    def draw_large_stream(name: str, rng: random.Random) -> Stream:
        stream = draw_stream(name, rng)
        more = rng.choice(BASES) - stream.base
        return replace(stream, ladder=[(kbps + more, quality) for kbps, quality in stream.ladder])

    clients.draw_stream = draw_large_stream
    clients.say_waited = True
    for n in range(24):
        stage.meanwhile(clients.household(f"h{n}", random.Random(stage.rng.random())))
    stage.meanwhile(operator(stage))
    clients.busy.set()
    await asyncio.sleep(8)
    gang = Gang(stage)
    await asyncio.gather(gang.member(faults), gang.member(faults))
    clients.busy.clear()
    await stage.steady_state(STEADY_STATE_S)


def overlapping(name: str, faults: tuple[str, ...], reroutes: bool = False, **air: float) -> Run:
    def draw(rng: random.Random) -> Valley:
        return replace(draw_valley(rng, 8, reroutes), **air)

    return Run(name, draw, partial(evening_of_faults, faults))


RELAYS = ("crash", "crash", "power_cut", "pause", "pause", "cut_off")
RUNS = (
    overlapping("faults-that-overlap", (*RELAYS, "fade", "fade")),
    overlapping("faults-that-overlap-on-fast-hops", RELAYS, hop_delay_ms=4, jitter_ms=2, loss=0),
    overlapping("faults-that-overlap-rerouted", (*RELAYS, "fade", "fade"), reroutes=True),
)
