"""Runs that are drawn at random: households and faults, and then three steady states."""

import asyncio
import random
from collections.abc import Callable, Coroutine
from itertools import accumulate

from msgspec.structs import replace

from .mesh import up
from .rooftops import rooftops
from .stage import Run, Stage
from .valley import Valley, draw_valley

LOST_DISKS = ("empty-disk", "old-disk", "damaged-disk", "power-cut-empty-disk", "crash-loop", "failing-disk")
UNWRITABLE = ("restart-unwritable", "unsaved", "unsaved-crash", "unsaved-empty-disk", "unsaved-old-disk")
IN_A_ROW = ("two-in-a-row", "three-in-a-row", "frozen-home")
LONG_WAITS = ("crash-while-starting", "crash", "pause", "island", "link-down")
BAD_AIR = ("dips", "deep-fade", "fade", "storm", "link-down")
SHORT = {"seconds": 160, "steady_state_s": 0}


def drawn(
    name: str,
    relays: int = 24,
    households: int = 100,
    faults: tuple[str, ...] = (),
    *,
    reroutes: bool = False,
    wobble: float = 0,
    seconds: float = 220,
    steady_state_s: float = 48,
    say_waited: bool = False,
    say_new: bool = False,
    others: Callable[[Stage], Coroutine] | None = None,
    vary: Callable[[random.Random, Valley], Valley] = lambda rng, valley: valley,
    launch: Callable = up,
) -> Run:
    """The steady states are the mesh as the faults left it, after a power cut, and with lasting harm.

    `others` are clients beside the households.
    """

    def draw(rng: random.Random) -> Valley:
        return vary(rng, draw_valley(rng, size=relays, reroutes=reroutes, wobble=wobble))

    async def play(stage: Stage) -> None:
        saboteur, clients = stage.saboteur, stage.clients
        clients.say_waited, clients.say_new = say_waited, say_new
        for n in range(households):
            stage.meanwhile(clients.household(f"h{n}", random.Random(stage.rng.random())))
        if others:
            stage.meanwhile(others(stage))
        clients.busy.set()
        await asyncio.sleep(10)
        await saboteur.run(list(faults or saboteur.repertoire()), until=seconds)
        clients.busy.clear()
        await stage.steady_state(steady_state_s)
        await saboteur.revive()
        await saboteur.crash(stage.valley.relays, down_s=1)
        await stage.steady_state(max(12, steady_state_s))
        if steady_state_s:
            async with saboteur.lasting_harm():
                await stage.steady_state(steady_state_s)

    return Run(name, draw, play, launch=launch)


async def operator(stage: Stage) -> None:
    await stage.clients.operator(random.Random(stage.rng.random()))


def changed(**settings: float) -> Callable[[random.Random, Valley], Valley]:
    return lambda rng, valley: replace(valley, **settings)


def with_shifting_hearing(rng: random.Random, valley: Valley) -> Valley:
    """For 150 s, each pair that hears without a link does so on and off, for 0.3 to 20 s at a time."""
    unheard = []
    for a, b, _ in valley.hears:
        edges = accumulate((rng.choice([0.3, 1, 3, 8, 20]) for _ in range(200)), initial=5)
        unheard += [(a, b, since, until) for since, until in zip(edges, edges, strict=False) if until < 150]
    return replace(valley, unheard=tuple(unheard))


RUNS = (
    drawn("any-fault"),
    drawn("any-fault-wobbling", wobble=0.008),
    drawn("any-fault-rerouted", reroutes=True),
    drawn("bad-air", faults=BAD_AIR, wobble=0.008),
    drawn("crashes-in-a-row", faults=IN_A_ROW),
    drawn("lost-disks", 8, 60, LOST_DISKS),
    drawn("lost-disks-and-new-names", 8, 60, (*LOST_DISKS, "crash-after-ok"), **SHORT, say_new=True),
    drawn("unwritable", 8, 80, UNWRITABLE),
    drawn("unwritable-rerouted", faults=(*UNWRITABLE, "frozen-home", "link-down", "partition"), reroutes=True),
    drawn("asked-again", 12, 80, ("crash-while-starting", "crash-after-ok", "crash-loop")),
    drawn("long-waits", 12, 80, LONG_WAITS, say_waited=True, say_new=True),
    drawn("slow-processors", faults=("slow-processor",)),
    drawn("second-client", 12, 80, **SHORT, say_waited=True, others=operator),
    drawn("lost-datagrams", 12, 80, ("lost-datagrams", "lost-datagrams", "short-crash", "blink"), **SHORT),
    drawn("shifting-hearing", 16, 80, ("fade", "blink", "crash"), **SHORT, vary=with_shifting_hearing),
    drawn("hung-disks", 8, 60, ("hung-disk", "hung-disk", "crash-after-ok"), **SHORT),
    drawn(
        "late-neighbours",
        *(8, 50, ("backup", "empty-disk-late-neighbours")),
        steady_state_s=0,
        vary=changed(abandon_after_s=20),
        launch=rooftops,
    ),
    drawn("harsh-air", 12, 60, (*LOST_DISKS, *LONG_WAITS), **SHORT, vary=changed(loss=0.2, hop_delay_ms=300)),
)
