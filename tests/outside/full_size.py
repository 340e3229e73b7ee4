"""The valley of the project's goals: hundreds of relays, and 250 streams of two to seven hops."""

import asyncio
import random
from functools import partial

from .directed import enter
from .record import Stream
from .stage import Run, Stage
from .valley import Valley, draw_valley

RUNS: list[Run] = []
STREAMS, GATEWAYS = 250, 40
LADDER = [(500, 55.0), (1000, 70.0), (2000, 82.0), (3000, 87.0), (4000, 91.0), (6000, 94.0), (8000, 96.0)]


def _draw(size: int, rng: random.Random) -> Valley:
    valley = draw_valley(rng, size)
    assert all(valley.routes[relay] for relay in valley.relays)
    assert valley.groups  # These take seconds, which the clients must not spend.
    return valley


def _draw_stream(stage: Stage, name: str) -> Stream:
    valley = stage.valley
    home = stage.rng.choice(valley.relays[:: len(valley.relays) // GATEWAYS])
    to = stage.rng.choice(sorted(to for to, route in valley.routes[home].items() if 2 <= len(route) - 1 <= 7))
    return stage.name(name, home, to, LADDER)


async def _evening(stage: Stage) -> None:
    """Once they have settled, rates may not go on changing. Then links fade, a relay dies, and they settle again."""

    async def watch(n: int) -> Stream | None:
        await asyncio.sleep(n / 8)
        return await stage.ask_to_start(_draw_stream(stage, f"s{n}"))

    async def settle() -> None:
        await stage.steady_state(50)
        changed = [s for s in streams if len({g.kbps for t, g in stage.grants(s) if t > stage.now() - 15}) > 1]
        stage.observe(len(changed) <= len(streams) / 20, f"{len(changed)} streams still swing after 35 s")

    streams = list(filter(None, await asyncio.gather(*map(watch, range(STREAMS)))))
    stage.observe(
        len(streams) > 0.8 * STREAMS, f"only {len(streams)} streams fitted, which is too few to show anything"
    )
    await settle()
    for fault in partial(stage.saboteur.fade, 0.4, 0.4), stage.saboteur.storm, stage.saboteur.island:
        await fault()
        await asyncio.sleep(5)
    await settle()
    for home in sorted({stream.home for stream in streams}):
        await stage.clients.look(home, "list")


@enter(RUNS, partial(_draw, 600), watched=False, subscribes=False)
async def six_hundred_relays(stage: Stage) -> None:
    await _evening(stage)
