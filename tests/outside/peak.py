"""Larkfield Valley at its peak, with several faults at once. The larger runs need a machine to themselves."""

import asyncio
import random
from collections import Counter
from collections.abc import Iterator
from functools import partial

from airfare_lab.generate import generate

from .faults import BETWEEN_LOST_DISKS_S
from .stage import Run, Stage
from .valley import Link, Valley

HOMES, LONGEST_ROUTE = 80, 7
FADES = 0.4, 0.1, 0.4
"""What is left of three busy links after each wave of faults."""
APART = 2
"""The victims of one wave are further apart than this many hops, so each home has at most one bad disk."""


def _draw(size: int, rng: random.Random) -> Valley:
    """Only the map and the senders' places come from the lab. A home is named once for each stream that it had."""
    scenario = generate("calm", seed=rng.randrange(10**6), relays=size)
    links = [Link(each.a, each.b, each.channel, each.mbps[0][1], each.cost) for each in scenario.links]
    hears = [(each.a, each.b, each.channel) for each in scenario.hears]
    homes = tuple(event.home for event in scenario.events[:HOMES])
    relays = [relay.id for relay in scenario.relays]
    valley = Valley(relays, links, hears, False, loss=0.01, gateways=homes, max_hops=LONGEST_ROUTE)
    assert all(valley.routes[home] for home in homes)  # These take seconds, which the clients must not spend.
    return valley


def _victims(stage: Stage, homes: list[str]) -> Iterator[str]:
    """Relays that many streams cross, apart from each other and from those homes."""
    paths = (each.grants[-1][1].path for each in stage.record.followings if each.grants and each.closed > stage.now())
    crossings = Counter(relay for path in paths for relay in path[1:])
    near = set().union(*(stage.valley.near(home, APART) for home in homes))
    for relay in sorted(crossings, key=lambda relay: -crossings[relay] * stage.rng.random()):
        if relay not in near:
            near |= stage.valley.near(relay, APART)
            yield relay


async def _wave(stage: Stage) -> None:
    """One busy home loses its disk just after an `ok`, and another gets an old one. The rest befalls other relays."""
    saboteur, valley, rng = stage.saboteur, stage.valley, stage.rng
    emptied = rng.choice(valley.gateways)
    far = [home for home in valley.gateways if home not in valley.near(emptied, APART)]
    restored = rng.choices(far, k=1) if far else []
    harms = [
        lambda relay: saboteur.crash([relay], rng.uniform(0, 6)),
        lambda relay: _cut_off(stage, relay),
        lambda relay: saboteur.pause(3.5, 8, relay),
        lambda relay: saboteur.pause(0.2, 1, relay),
        lambda relay: saboteur.crash([relay], 1, "empty"),
        lambda relay: saboteur.crash([relay], 1, "old"),
        lambda relay: saboteur.crash([relay], rng.uniform(0, 6)),
        lambda relay: saboteur.pause(3.5, 8, relay),
    ]
    others = [harm(relay) for harm, relay in zip(harms, _victims(stage, [emptied, *restored]), strict=False)]
    await _await_an_ok(stage, emptied)
    homes = [saboteur.crash([emptied], 1, "empty"), *(saboteur.crash([home], 1, "old") for home in restored)]
    await asyncio.gather(*homes, *others)


async def _await_an_ok(stage: Stage, home: str) -> None:
    said = asyncio.Event()
    stage.clients.on_ok = lambda exchange: said.set() if exchange.relay == home else None
    await said.wait()


async def _cut_off(stage: Stage, relay: str) -> None:
    async with stage.saboteur.partitioned(sorted(stage.valley.near(relay, 1))):
        await asyncio.sleep(stage.rng.uniform(4, 8))


async def _list_all(stage: Stage) -> None:
    for home in sorted(set(stage.valley.gateways)):
        await stage.clients.look(home, "list")


async def _peak(households: int, stage: Stage) -> None:
    clients, saboteur = stage.clients, stage.saboteur
    clients.say_waited = True
    for home in sorted(set(stage.valley.gateways)):
        stage.meanwhile(clients.subscriptions[home].run())
    clients.busy.set()
    for n in range(households):
        stage.meanwhile(clients.household(f"h{n}", random.Random(stage.rng.random())))
        await asyncio.sleep(15 / households)
    await asyncio.sleep(10)
    for factor in FADES:
        await _wave(stage)
        await asyncio.sleep(BETWEEN_LOST_DISKS_S / 2)
        await saboteur.fade(factor, factor)
        await _list_all(stage)
    village = sorted(stage.valley.near(stage.rng.choice(stage.valley.gateways), 2))
    await saboteur.crash(village, down_s=3)
    await asyncio.sleep(15)
    clients.busy.clear()
    await stage.steady_state(45)
    await _list_all(stage)


RUNS = [
    Run(f"peak-of-{size}-relays", partial(_draw, size), partial(_peak, households), watched=False, subscribes=False)
    for size, households in ((100, 50), (600, 300), (1000, 450))
]
