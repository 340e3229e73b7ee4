"""One run: load and faults, and then three calms: as the faults left it, after a power cut, and with lasting harm."""

import asyncio
import random
from dataclasses import dataclass
from pathlib import Path

from .clients import Clients
from .faults import Saboteur
from .mesh import up
from .record import Clock, Record
from .valley import draw_valley


@dataclass(frozen=True)
class Plan:
    seed: int = 1
    relays: int = 24
    households: int = 100
    seconds: float = 300
    calm_s: float = 48
    reroutes: bool = False
    faults: tuple[str, ...] = ()


async def run(plan: Plan, folder: Path) -> Record:
    rng = random.Random(plan.seed)
    record = Record(draw_valley(rng, plan.relays, plan.reroutes))
    async with up(record.valley.scenario(plan.seed), folder) as mesh, asyncio.TaskGroup() as tasks:
        clients = Clients(record, mesh.ports, Clock())
        crowd = [clients.household(f"h{n}", random.Random(rng.random())) for n in range(plan.households)]
        background = [*crowd, *map(clients.watch, record.valley.relays), _note_lags(record, clients.clock)]
        running = [tasks.create_task(work) for work in background]
        await _play(plan, clients, Saboteur(mesh, clients, rng))
        for task in running:
            task.cancel()
        record.close(clients.clock())
        record.tracebacks = mesh.tracebacks()
    return record


async def _play(plan: Plan, clients: Clients, saboteur: Saboteur) -> None:
    clients.busy.set()
    await asyncio.sleep(10)
    await saboteur.run(list(plan.faults or saboteur.repertoire()), until=plan.seconds)
    clients.busy.clear()
    await _rest(clients, plan.calm_s)
    await saboteur.revive()
    await saboteur.crash(clients.record.valley.relays, down_s=1)
    await _rest(clients, max(12, plan.calm_s))
    if plan.calm_s:
        async with saboteur.lasting_harm():
            await _rest(clients, plan.calm_s)


async def _rest(clients: Clients, seconds: float) -> None:
    began = clients.clock()
    await asyncio.sleep(seconds)
    clients.record.calms.append((began, clients.clock()))


async def _note_lags(record: Record, clock: Clock) -> None:
    """A record that was written late proves little about time."""
    while True:
        before = clock()
        await asyncio.sleep(0.05)
        if (lag := clock() - before - 0.05) > 0.1:
            record.lags.append((before, lag))
