"""Directed cases in which a stream changes its route, or ends, while a start wants the same air."""

import asyncio
from functools import partial

from msgspec.structs import replace

from .directed import chain, enter, link, mesh
from .stage import Run, Stage
from .valley import Link, Valley

RUNS: list[Run] = []
on = partial(enter, RUNS)

FILM, NEWS, LARGE = [(3500, 50.0)], [(3000, 50.0)], [(6000, 50.0)]
SHARED = 36
"""The channel of the one group that is nearly full. Its links have 10 Mbps."""


def rerouting(*links: Link) -> Valley:
    return replace(mesh(*links), reroutes=True)


def costly(cheap: Link) -> Link:
    return replace(cheap, cost=30)


def shared(*pairs: str) -> list[Link]:
    return [link(ends, 10, SHARED) for ends in pairs]


def tell_of_waits(stage: Stage) -> None:
    stage.clients.say_waited = True


@on(rerouting(*shared("ab", "ac"), link("bp", 1000, SHARED), link("pd"), costly(link("cd")), link("aw"), link("ax")))
async def reroute_within_a_group(stage: Stage) -> None:
    """The start waits beside the dead relay, while the film moves from one link of its group to another."""
    tell_of_waits(stage)
    await stage.admit("film", "a", "d", FILM)
    await asyncio.sleep(4)
    await stage.saboteur.kill("p")
    await asyncio.sleep(1)
    await stage.start("news", "a", "b", NEWS)


@on(mesh(*shared("ab"), link("bc"), link("cd", 5, 44), link("dp", 100, 44), link("aw")))
async def zapping_beside_a_waiting_start(stage: Stage) -> None:
    """No two of the viewer's channels ever run at once. The start is late, as is known beside a dead relay."""
    tell_of_waits(stage)
    channel = await stage.admit("channel", "a", "b", FILM)
    await stage.saboteur.kill("p")
    await asyncio.sleep(3)
    starting = stage.meanwhile(stage.start("news", "a", "d", NEWS))
    for n in range(3):
        await asyncio.sleep(5)
        await stage.stop(channel)
        await asyncio.sleep(1)
        channel = await stage.admit(f"channel{n}", "a", "b", FILM)
    await starting


@on(rerouting(*shared("qd", "ed", "zd"), *chain("apq"), *chain("abce"), link("aw"), link("ax")))
async def longer_detour(stage: Stage) -> None:
    """The seat beyond the break is in one group with the detour's last link."""
    tell_of_waits(stage)
    await stage.admit("film", "a", "d", FILM)
    await asyncio.sleep(4)
    await stage.saboteur.kill("p")
    await asyncio.sleep(3)
    await stage.start("news", "z", "d", NEWS)


@on(rerouting(*shared("pd", "gd", "zd"), link("ap"), *chain("abcefg")))
async def start_during_a_move(stage: Stage) -> None:
    """The film has a seat on its short path before the end of its long one has heard that it has left."""
    tell_of_waits(stage)
    async with stage.saboteur.faded("a", "p", 0):
        await asyncio.sleep(3)
        await stage.admit("film", "a", "d", FILM)
        await asyncio.sleep(5)
    await asyncio.sleep(3.7)
    await stage.start("news", "z", "d", NEWS)


@on(rerouting(*shared("ab"), *chain("bpd"), costly(link("bc")), link("cd"), link("aw")))
async def move_behind_a_busy_link(stage: Stage) -> None:
    async with stage.saboteur.faded("b", "p", 0):
        await asyncio.sleep(3)
        await asyncio.gather(*(stage.admit(f"s{n}", "a", "d", [(1000, 50.0)]) for n in range(8)))
        await asyncio.sleep(12)
    await asyncio.sleep(12)


@on(rerouting(*shared("ab"), *chain("bpd"), costly(link("ac", 2)), link("cd"), link("aw")))
async def detour_with_no_room(stage: Stage) -> None:
    """The film is preempted on its detour. It must find its air when its route comes back."""
    film = await stage.admit("film", "a", "d", LARGE)
    await asyncio.sleep(5)
    async with stage.saboteur.faded("p", "d", 0):
        await asyncio.sleep(3.5)
        starting = stage.meanwhile(stage.start("news", "a", "b", LARGE, priority=1))
        await asyncio.sleep(2)
    await starting
    await stage.expect_active([film], after_s=10)
