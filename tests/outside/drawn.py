"""Runs that are drawn at random: households and faults, and then three steady states."""

import asyncio
import random
from functools import partial

from .stage import Run, Stage
from .valley import draw_valley

LOST_DISKS = ("empty-disk", "old-disk", "damaged-disk", "power-cut-empty-disk", "crash-loop", "failing-disk")
UNWRITABLE = ("restart-unwritable", "unsaved", "unsaved-crash", "unsaved-empty-disk", "unsaved-old-disk")
IN_A_ROW = ("two-in-a-row", "three-in-a-row", "frozen-home")
LONG_WAITS = ("crash-while-starting", "crash", "pause", "island", "link-down")
BAD_AIR = ("dips", "deep-fade", "fade", "storm", "link-down")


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
    say_unanswered: bool = False,
    say_waited: bool = False,
) -> Run:
    """The steady states are the mesh as the faults left it, after a power cut, and with lasting harm."""

    async def play(stage: Stage) -> None:
        saboteur, clients = stage.saboteur, stage.clients
        clients.say_unanswered, clients.say_waited = say_unanswered, say_waited
        for n in range(households):
            stage.meanwhile(clients.household(f"h{n}", random.Random(stage.rng.random())))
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

    return Run(name, partial(draw_valley, size=relays, reroutes=reroutes, wobble=wobble), play)


RUNS = (
    drawn("any-fault"),
    drawn("any-fault-wobbling", wobble=0.008),
    drawn("any-fault-rerouted", reroutes=True),
    drawn("bad-air", faults=BAD_AIR, wobble=0.008),
    drawn("crashes-in-a-row", faults=IN_A_ROW),
    drawn("lost-disks", 8, 60, LOST_DISKS),
    drawn("unwritable", 8, 80, UNWRITABLE),
    drawn("unwritable-rerouted", faults=(*UNWRITABLE, "frozen-home", "link-down", "partition"), reroutes=True),
    drawn("asked-again", 12, 80, ("crash-while-starting", "crash-after-ok", "crash-loop"), say_unanswered=True),
    drawn("long-waits", 12, 80, LONG_WAITS, say_unanswered=True, say_waited=True),
    drawn("slow-processors", faults=("slow-processor",)),
)
