"""Households behind a gate at the relay a, whose apps never ask for a stream. And the airtime that is lent to them."""

import asyncio
import itertools
import math
from contextlib import AsyncExitStack
from functools import partial
from statistics import median

from .directed import chain, enter, link, mesh
from .flows import expect_rate, flowing, span, steady
from .packets import NEARLY, admit, of, udp
from .routers import HEADERS, routers
from .stage import Run, Stage
from .timely import RESUME_S

RUNS: list[Run] = []
on = partial(enter, RUNS, launch=routers)

POOL = '[[gate.households]]\nprefix = "10.64.0.0/12"\nlength = 24'
PRICED_OUT_KBPS, FREED_S = 32, 5
QUICK_HOPS = {"hop_delay_ms": 5}


async def _open_the_gate(stage: Stage) -> asyncio.subprocess.Process:
    of(stage).settings["a"] = POOL
    await stage.saboteur.crash(["a"], 0)
    await asyncio.sleep(5)
    gate = await of(stage).start_gate("a")
    await asyncio.sleep(5)
    return gate


@on(mesh(*chain("abc", 20), **QUICK_HOPS))
async def household_at_a_gate(stage: Stage) -> None:
    """It draws much on an idle mesh. Another does so while its own relay is dead."""
    await _open_the_gate(stage)
    async with flowing(stage, "ac", 6000, steady(3000), household=1) as flow:
        expect_rate(stage, flow.kbps(*await span(stage, 0, 8)), NEARLY * 3000, math.inf, "on an idle mesh, it")
    async with stage.saboteur.dead(["c"]):
        await asyncio.sleep(3)
        async with flowing(stage, "ac", 6001, steady(1500), household=2) as flow:
            expect_rate(
                stage, flow.kbps(*await span(stage, 0, 16)), NEARLY * 1500, math.inf, "a household whose relay is dead"
            )


@on(mesh(link("ab", 20), link("bc", 6), **QUICK_HOPS))
async def downloads_on_a_full_mesh(stage: Stage) -> None:
    """Six households download. A call and a viewer come, who leaves them nothing to bid for. Then the path breaks."""
    await _open_the_gate(stage)
    async with AsyncExitStack() as stack:
        downloads = [
            await stack.enter_async_context(flowing(stage, "ac", 6000 + n, steady(1500), household=n))
            for n in range(1, 7)
        ]
        await asyncio.sleep(15)
        async with flowing(stage, "ac", 7000, steady(200), household=1, size=250) as call:
            window = await span(stage, 1, 5)
            await asyncio.sleep(1)
            stage.observe(not call.lost(0, *window), "a call lost packets beside its household's download")
            stage.in_time(median(call.delays_s(*window)), 0.03, "a call's packet")
        viewer = await admit(stage, "viewer", "ac", [(5390, 50.0), (5690, 99.0)], household=9, match=udp(7001))
        async with flowing(stage, "ac", 7001, steady(5390), household=9) as video:
            window = await span(stage, 15, 10)
            expect_rate(stage, video.kbps(*window), NEARLY * 5390, 6000, "the viewer")
            for download in downloads:
                least = NEARLY * PRICED_OUT_KBPS / HEADERS
                expect_rate(stage, download.kbps(*window), least, 1500, "a household that is priced out")
        await stage.stop(viewer)
        async with stage.saboteur.dead(["c"]):
            window = await span(stage, FREED_S, 8)
            for download in downloads:
                expect_rate(stage, download.kbps(*window), 0.9 * 6000 / 6 / HEADERS, 1500, "a stalled household")


@on(mesh(*chain("abc", 20), link("ad", 20), **QUICK_HOPS))
async def gate_that_dies(stage: Stage) -> None:
    """And then its relay. The relay of the household at c is dead throughout. Nobody is ever slowed."""
    gate = await _open_the_gate(stage)
    bystander = await admit(stage, "gate keeper", "ab", [(500, 50.0)], match=udp(7000))
    async with (
        stage.saboteur.dead(["c"]),
        flowing(stage, "ac", 6001, steady(2000), household=1) as unmanaged,
        flowing(stage, "ab", 6002, steady(2000), household=2) as managed,
    ):

        async def expect_full_speed(when: str) -> None:
            window = await span(stage, 0, FREED_S + 8)
            for flow in unmanaged, managed:
                expect_rate(stage, flow.kbps(*window), NEARLY * 2000, math.inf, f"{when}, a household")

        await expect_full_speed("with the gate running")
        with stage.expecting([bystander], "active"):
            gate.kill()
            await expect_full_speed("with the gate dead")
            await of(stage).start_gate("a")
            await expect_full_speed("with the gate back")
        async with stage.saboteur.dead(["a"]):
            await expect_full_speed("with the relay dead")
    await stage.expect_active([bystander], after_s=RESUME_S)


@on(mesh(*chain("abc", 10, channel=36), **QUICK_HOPS))
async def airtime_that_is_lent(stage: Stage) -> None:
    """A near download and a far viewer, whose every packet takes twice the air. The viewer fetches and rests."""
    await admit(stage, "download", "ab", [(1000, 50.0)], match=udp(6000, borrows="last"))
    await admit(stage, "viewer", "ac", [(3000, 50.0)], match=udp(6001, borrows="first"))
    plan = {0: 0.0}
    async with (
        flowing(stage, "ab", 6000, steady(11_000)) as download,
        flowing(stage, "ac", 6001, lambda: plan) as viewer,
    ):
        for _ in range(4):
            plan[0] = 0
            expect_rate(stage, download.kbps(*await span(stage, 3, 2)), 7000, 10_600, "beside a rest, the download")
            plan[0] = 6000
            since, until = await span(stage, 0, 7)
            expect_rate(stage, viewer.kbps(since, since + 1), NEARLY * 3000, math.inf, "at once, the viewer")
            expect_rate(stage, viewer.kbps(until - 3, until), 3600, math.inf, "with loans, the viewer")
            expect_rate(stage, download.kbps(until - 3, until), NEARLY * 1000, math.inf, "beside it, the download")
            tenths = [(since + n / 20, since + n / 20 + 0.1) for n in range(136)]
            loads = [(download.kbps(*tenth) + 2 * viewer.kbps(*tenth)) / 10_000 for tenth in tenths]
            spells = [list(spell) for over, spell in itertools.groupby(loads, lambda load: load > 1.06) if over]
            worst = max(spells, key=len, default=[0])
            stage.in_time((len(worst) - 1) / 20, 0.25, f"an overfull spell of up to {max(worst):.0%}")
