"""What changes while nobody can tell of it: in a long loss of datagrams, just before a crash, or beyond a break."""

import asyncio
import itertools
import sys
from functools import partial

from msgspec.structs import replace

from .directed import BASE_ONLY, NEWS, chain, enter, link, mesh
from .hard_air import intrude, rivals
from .history import LEVER_S
from .races import copies
from .stage import Run, Stage
from .timely import RESUME_S
from .valley import Valley

RUNS: list[Run] = []
on = partial(enter, RUNS)

TO_A_CRAWL = 0.06
"""A fade that takes a base layer from 5% of a roomy link to 83%. A start of 25% then does not fit beside it."""
JUNK = """
import os, socket, sys, time
out, began, sent = socket.socket(type=socket.SOCK_DGRAM), time.monotonic(), 0
junk = [os.urandom(size) for size in range(20, 1400, 7)]
while (elapsed_s := time.monotonic() - began) < 15:
    for sent in range(sent + 1, int(20_000 * elapsed_s)):
        out.sendto(junk[sent % len(junk)], ("127.0.0.1", int(sys.argv[1])))
    time.sleep(0.002)
"""


def rivals_with(count: int, **mbps: float) -> Valley:
    """The capacities of the links that begin at a and at c."""
    valley = rivals(count)
    return replace(valley, links=[replace(each, mbps=mbps.get(each.a[0], each.mbps)) for each in valley.links])


def _both_ways(n: int) -> list[tuple[str, str]]:
    return [(f"a{n}", f"c{n}"), (f"c{n}", f"a{n}")]


@on(rivals_with(4, a=10, c=2))
async def fade_just_before_a_crash(stage: Stage) -> None:
    """The guard dies before or just after it could tell its rival. Its stream's seat is now too large to share.

    In the last copy the rival restarts too.
    """
    crash = stage.saboteur.crash

    async def play(n: int, gap_s: float, also: list[str]) -> None:
        running = await stage.admit(f"running{n}", f"h{n}", f"b{n}", BASE_ONLY)
        await asyncio.sleep(RESUME_S + 3)
        async with stage.saboteur.faded(f"a{n}", f"b{n}", TO_A_CRAWL):
            await asyncio.sleep(LEVER_S + gap_s)
            crashes = asyncio.gather(crash([f"a{n}"], 5), *(crash([relay], 0.5) for relay in also))
            with stage.expecting([running], "active", "stalled"):
                await intrude(stage, f"c{n}", f"d{n}", crashes, after_s=2.2)
            await stage.expect_active([running], after_s=RESUME_S)

    await asyncio.gather(play(0, 0, []), play(1, 0.12, []), play(2, 0.5, []), play(3, 0.5, ["c3"]))


@on(rivals_with(3, a=10, c=2))
async def fade_in_a_long_loss(stage: Stage) -> None:
    """The rival has heard only of the roomy link."""

    async def play(n: int, fade_after_s: float) -> None:
        running = await stage.admit(f"running{n}", f"a{n}", f"b{n}", BASE_ONLY)
        await asyncio.sleep(RESUME_S + 3)

        async def lose() -> None:
            async with stage.saboteur.losing(*_both_ways(n)):
                await asyncio.sleep(fade_after_s + 15)

        loss = asyncio.create_task(lose())
        await asyncio.sleep(fade_after_s)
        async with stage.saboteur.faded(f"a{n}", f"b{n}", TO_A_CRAWL):
            with stage.expecting([running], "active"):
                await intrude(stage, f"c{n}", f"d{n}", loss, after_s=2.2)

    await asyncio.gather(*itertools.starmap(play, enumerate([0.1, 2, 8])))


def with_a_way_round(valley: Valley) -> Valley:
    """In each copy, w joins c to b on other channels."""
    ways = copies(len(valley.hears), link("cw"), link("wb"))
    return replace(mesh(*valley.links, *ways), hears=valley.hears)


@on(with_a_way_round(rivals_with(3, a=10, c=2)))
async def others_vouch_for_a_silent_rival(stage: Stage) -> None:
    """The rival is dead or unheard. In the last copy its link fades in the silence, and no start fits."""

    async def play(n: int, is_dead: bool, fades: bool) -> None:
        await stage.admit(f"running{n}", f"b{n}", f"a{n}", BASE_ONLY)
        await asyncio.sleep(RESUME_S + 3)

        async def lose() -> None:
            async with stage.saboteur.losing(*_both_ways(n)):
                await asyncio.sleep(25)

        silence = asyncio.create_task(stage.saboteur.crash([f"a{n}"], 25) if is_dead else lose())
        await asyncio.sleep(2)
        if fades:
            async with stage.saboteur.faded(f"a{n}", f"b{n}", TO_A_CRAWL):
                await intrude(stage, f"c{n}", f"d{n}", silence, after_s=2.2)
        else:
            await stage.admit(f"small{n}", f"c{n}", f"d{n}", BASE_ONLY)
            stage.observe(not silence.done(), f"small{n} waited until the silence ended")
            await silence

    await asyncio.gather(play(0, True, False), play(1, False, False), play(2, False, True))


@on(rivals(3))
async def start_beside_a_loss_of_90_s(stage: Stage) -> None:
    """In the second copy the start's own relay restarts meanwhile, and in the third it loses its disk."""

    async def play(n: int, disk: str | None) -> None:
        running = await stage.admit(f"running{n}", f"a{n}", f"b{n}", BASE_ONLY)
        await asyncio.sleep(RESUME_S + 3)

        async def lose() -> None:
            async with stage.saboteur.losing(*_both_ways(n)):
                await asyncio.gather(asyncio.sleep(90), restart())

        async def restart() -> None:
            if disk:
                await asyncio.sleep(5)
                await stage.saboteur.crash([f"c{n}"], 0.5, disk)

        with stage.expecting([running], "active"):
            await intrude(stage, f"c{n}", f"d{n}", lose(), after_s=0.15)

    await asyncio.gather(*itertools.starmap(play, enumerate([None, "kept", "empty"])))


@on(rivals_with(3, a=10, c=10))
async def upper_layers_in_a_long_loss(stage: Stage) -> None:
    """One link has 80% of the air. The other's stream runs already, or starts in the loss, small or large."""

    async def play(n: int, start_after_s: float | None, ladder: list) -> None:
        start = partial(stage.start, f"other{n}", f"c{n}", f"d{n}", ladder)
        await stage.admit(f"running{n}", f"a{n}", f"b{n}", [(500, 10.0), (8000, 95.0)])
        if start_after_s is None:
            await start()
        await asyncio.sleep(20)
        async with stage.saboteur.losing(*_both_ways(n)):
            if start_after_s is not None:
                await asyncio.sleep(start_after_s)
                stage.meanwhile(start())
            await asyncio.sleep(55)
        await asyncio.sleep(RESUME_S)

    await asyncio.gather(play(0, None, NEWS), play(1, 1, NEWS), play(2, 8, [(2000, 50.0)]))


@on(mesh(*chain("abcde")))
async def preempted_stream_that_is_cut_off(stage: Stage) -> None:
    """Its route breaks before the link that has no room for it, and beyond that link."""
    stream = await stage.admit("s", "a", "e", NEWS)
    async with stage.saboteur.faded("b", "c", 0.005):
        for relay in "bcde":
            await asyncio.sleep(RESUME_S)
            await stage.saboteur.crash([relay], 6)
        await asyncio.sleep(RESUME_S)
        async with stage.saboteur.partitioned(["e"]):
            await asyncio.sleep(6)
    await stage.expect_active([stream], after_s=RESUME_S)


@on(mesh(*chain("abc")))
async def flood_of_junk(stage: Stage) -> None:
    """A stranger sends 20,000 datagrams a second to a relay on the way, and then to the home."""
    stream = await stage.admit("s", "a", "c", NEWS)
    await asyncio.sleep(2)
    with stage.expecting([stream], "active"):
        for relay in "ba":
            flood = await asyncio.create_subprocess_exec(sys.executable, "-c", JUNK, str(stage.mesh.ports[relay]))
            await asyncio.sleep(5)
            await asyncio.gather(flood.wait(), stage.admit(f"past-{relay}", "a", "c", NEWS))
