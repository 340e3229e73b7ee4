"""Two old disks while the right one is off, and pauses just after a restart."""

import asyncio
from functools import partial

from . import web
from .directed import BASE_ONLY, NEWS, chain, enter, link, mesh
from .disks import ABANDON_S, PAST_ABANDONMENT_S, Changes
from .rooftops import rooftops
from .stage import Run, Stage
from .timely import RESUME_S

RUNS: list[Run] = []
on = partial(enter, RUNS, launch=rooftops)

STAR = [link("h" + neighbour) for neighbour in "nxy"]
PATIENT, IMPATIENT = mesh(*STAR), mesh(*STAR, abandon_after_s=ABANDON_S)


async def _put_back_two_disks(changes: Changes, off_s: float) -> None:
    """The home and x get their backups, n has heard of nothing, and only y has the changes."""
    await changes.lose({relay: changes.backups[relay] for relay in "hx"}, late="y", late_s=off_s)


@on(PATIENT)
async def two_old_disks_and_the_right_one_off(stage: Stage) -> None:
    """It is back after 30 s, which is longer than any relay takes to boot."""
    changes = Changes(stage)
    await changes.make()
    await _put_back_two_disks(changes, 30)
    await changes.check()


@on(IMPATIENT)
async def two_old_disks_and_the_right_one_long_off(stage: Stage) -> None:
    """It stays off past abandonment. The home takes a new start meanwhile, and restarts once more afterwards."""
    changes = Changes(stage)
    stage.clients.say_waited = True
    await changes.make()
    await _put_back_two_disks(changes, PAST_ABANDONMENT_S)
    await changes.check()
    await stage.saboteur.crash(["h"], 1)
    await changes.check()


@on(PATIENT)
async def start_again_after_two_old_disks(stage: Stage) -> None:
    """Neither old disk has heard of the stream. It has been stopped, so a copy of its start must run nothing."""
    changes = Changes(stage)
    await changes.make()
    brief = await stage.admit("brief", "h", "x", NEWS)
    await stage.stop(brief)
    loss = asyncio.create_task(_put_back_two_disks(changes, 30))
    await asyncio.sleep(3)
    await asyncio.gather(loss, stage.clients.ask_patiently(brief, "start", brief.terms))
    await changes.check()
    await stage.clients.ask_patiently(brief, "start", brief.terms)


@on(IMPATIENT)
async def long_pauses_after_restarts(stage: Stage) -> None:
    """Each outlasts abandonment, and begins before the home has caught up, or just after. Its followers never leave."""
    streams = [await stage.admit(f"to-{to}", "h", to, NEWS) for to in "nx"]
    for kbps, (disk, after_s) in enumerate([("kept", 0), ("empty", 0.2), ("kept", 2)], 1000):
        await stage.cap(streams[0], kbps)
        await stage.saboteur.crash(["h"], 0.5, disk)
        await asyncio.sleep(after_s)
        await stage.saboteur.pause(1.6 * ABANDON_S, 1.6 * ABANDON_S, "h")
        await stage.expect_active(streams, after_s=RESUME_S)


@on(IMPATIENT)
async def long_pause_while_replicas_are_away(stage: Stage) -> None:
    """The home has an old disk, and sleeps through abandonment. The replicas come back a little after it wakes."""
    changes = Changes(stage)
    await changes.make()
    loss = asyncio.create_task(changes.lose({"h": changes.backups["h"]}, late="xy", late_s=ABANDON_S + 14))
    await asyncio.sleep(5)
    await stage.saboteur.pause(ABANDON_S + 5, ABANDON_S + 5, "h")
    await loss
    await changes.check()


@on(IMPATIENT)
async def short_pauses_beside_a_dead_replica(stage: Stage) -> None:
    """The restarted home is paused for 2 s in every 10. That may not put off its first start."""
    stage.clients.say_waited = stage.clients.say_new = True
    stream = await stage.admit("old", "h", "n", NEWS)

    async def first_start() -> None:
        with stage.within(ABANDON_S + 15, "the home's first start"):
            await stage.admit("new", "h", "n", NEWS)

    async with stage.saboteur.dead(["y"]):
        await stage.saboteur.crash(["h", "n", "x"], 1)
        start = stage.meanwhile(first_start())
        for _ in range(5):
            await asyncio.sleep(8)
            await stage.saboteur.pause(2, 2, "h")
    await start
    await stage.expect_active([stream], after_s=RESUME_S)


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def starts_whose_oks_are_lost(stage: Stage) -> None:
    """The sender waits, but its `ok` never reaches it. The home dies, the air goes to another, and it asks again."""
    for trial in range(2):
        first = stage.name(f"first{trial}", "a", "c", BASE_ONLY, priority=1)
        lost = stage.clients.note(first, "start", first.terms)
        await web.fetch(stage.mesh.ports["a"], "PUT", f"/v1/streams/{first.name}", first.terms)
        lost.ended = stage.now()
        await stage.clients.look("a", "list")
        async with stage.saboteur.dead(["a"]):
            await asyncio.sleep(18)
            other = await stage.admit(f"other{trial}", "b", "c", BASE_ONLY)
        again = stage.meanwhile(stage.ask_to_start(first, lost.errand))
        await asyncio.sleep(2 * RESUME_S + 5)
        await stage.stop(other)
        await again
        await stage.stop(first)
        await asyncio.sleep(5)


@on(PATIENT)
async def late_cap_with_no_number(stage: Stage) -> None:
    """Its sender gave it up, but a proxy kept it. It arrives after its own retry, and after the next cap."""
    stream = await stage.admit("s", "h", "n", NEWS)
    held = stage.clients.note(stream, "cap", {"kbps": 4000})
    await asyncio.sleep(1)
    held.ended = stage.now()
    await stage.clients.ask_patiently(stream, "cap", held.body, held.errand)
    await stage.cap(stream, 1000)
    await web.fetch(stage.mesh.ports["h"], "PUT", "/v1/streams/s/cap", held.body, follows=False)
    await asyncio.sleep(5)
