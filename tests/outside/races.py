"""Directed cases for what chaos or a review found in the simulator. Most aim a fault at a brief moment."""

import asyncio
import signal
from functools import partial

from msgspec.structs import replace

from . import timely, web
from .directed import BASE_ONLY, NEWS, SMALL, chain, enter, link, make_changes, mesh
from .stage import Run, Stage
from .timely import RESUME_S
from .valley import Link

RUNS: list[Run] = []
on = partial(enter, RUNS)


def copies(count: int, *links: Link) -> list[Link]:
    """Returns meshes that are out of each other's earshot. Each relay's name ends in the number of its copy."""
    return [replace(each, a=f"{each.a}{n}", b=f"{each.b}{n}") for n in range(count) for each in links]


# Lost disks


@on(mesh(link(("newcomer", "d"), found_at=12), link("de")))
async def empty_disk_and_then_an_old_one(stage: Stage) -> None:
    """A new home loses its disk just as a replica first saves anything for it. Later that disk comes back."""
    while not any(b"copy/newcomer" in path.read_bytes() for path in stage.mesh.disk("d").glob("airfare.db*")):
        await asyncio.sleep(0.01)
    await stage.saboteur.crash(["newcomer"], 0.2, "empty")
    stream = await stage.admit("started", "newcomer", "d", NEWS)
    await stage.cap(stream, 1000)
    await stage.saboteur.crash(["newcomer"], 0.2, "old")
    await stage.expect_active([stream], after_s=RESUME_S)


@on(mesh(link("hx"), link("hy")))
async def three_disks_lost_in_turn(stage: Stage) -> None:
    """The home waits for a dead replica, and must meanwhile save the copy that it can reach."""
    streams, crash = await make_changes(stage), stage.saboteur.crash
    last = asyncio.create_task(crash(["y"], 20, "empty"))
    await crash(["h"], 1, "empty")
    await asyncio.sleep(8)
    await crash(["x", "h"], 1, "empty")
    await last
    await stage.expect_active(streams, after_s=RESUME_S)


# Preemption

_TWO_THIN_LINKS = link("ab", 1.2, 36), link("bc", 40, 36), link("ac", 40, 36), link("cd", 1.2, 36)


@on(mesh(*copies(3, *_TWO_THIN_LINKS), hop_delay_ms=40, jitter_ms=10))
async def start_in_a_stopped_streams_place(stage: Stage) -> None:
    """A relay that has just turned busy hears of the start before the stop. Nothing has changed, so none is evicted."""

    async def play(n: int) -> None:
        first = await stage.admit(f"first{n}", f"a{n}", f"b{n}", BASE_ONLY)
        await asyncio.sleep(9)
        bystander = await stage.admit(f"bystander{n}", f"c{n}", f"d{n}", BASE_ONLY, priority=-1)
        await asyncio.sleep(1)
        with stage.expecting([bystander], "active"):
            await asyncio.sleep(1.5)
            stop = asyncio.create_task(stage.stop(first))
            await asyncio.sleep(n / 10)
            await asyncio.gather(stop, stage.start(f"second{n}", f"a{n}", f"b{n}", BASE_ONLY))
            await asyncio.sleep(5)

    await asyncio.gather(*map(play, range(3)))


_RIVALS = mesh(*copies(2, link("ab", 0.8, 36), link("cd", 0.8, 36)), hop_delay_ms=180, jitter_ms=0)


@on(replace(_RIVALS, hears=[("a0", "c0", 36), ("b1", "d1", 36)]))
async def start_as_a_partition_heals(stage: Stage) -> None:
    """It is admitted to air that the other side uses. The overload must end within 2 s of the heal."""
    for n in range(2):
        await stage.admit(f"old{n}", f"a{n}", f"b{n}", BASE_ONLY)
    for trial, before_s in enumerate([1.3, 1.5, 1.7, 1.9]):
        await asyncio.sleep(RESUME_S)
        async with stage.saboteur.partitioned(["a0", "b0", "a1", "b1"]):
            await asyncio.sleep(8)
            starts = asyncio.gather(*(stage.start(f"new{trial}-{n}", f"c{n}", f"d{n}", BASE_ONLY, 1) for n in range(2)))
            await asyncio.sleep(before_s)
        admitted = list(filter(None, await starts))
        await stage.expect_active(admitted, after_s=4)
        await asyncio.gather(*map(stage.stop, admitted))


@on(mesh(link("ab")))
async def link_with_almost_no_capacity(stage: Stage) -> None:
    """It has 0.5 kbps, and so is not down. Its stream is preempted, and not stalled."""
    stream = await stage.admit("s", "a", "b", BASE_ONLY)
    await asyncio.sleep(2)
    async with stage.saboteur.faded("a", "b", 0.0005 / 40):
        await asyncio.sleep(2.1)
        with stage.expecting([stream], "preempted"):
            await asyncio.sleep(3)
    await stage.expect_active([stream], after_s=RESUME_S)


# Seats


@on(mesh(link("ab"), link("bc", 0.8), link("aw"), hop_delay_ms=2, jitter_ms=1))
async def sender_late_after_a_restart(stage: Stage) -> None:
    """Its stream fits only as an admitted one. No start may take its air while the restarted home waits for it."""
    stream = stage.name("late", "a", "c", BASE_ONLY)
    await stage.clients.ask_patiently(stream, "start", stream.terms)
    follow = partial(stage.clients.follow, stream, shares_a_socket=False, shows_version=True)
    follower = stage.meanwhile(follow())
    async with stage.saboteur.faded("b", "c", 0.535 / 0.8):
        for trial, late_s in enumerate([0.4, 3, 5]):
            await stage.expect_active([stream], after_s=4)
            async with stage.saboteur.dead(["a"]):
                follower.cancel()
                await asyncio.sleep(3.5)
                rival = asyncio.create_task(stage.start(f"rival{trial}", "b", "c", [(300, 50.0)], priority=1))
                await asyncio.sleep(0.5)
            await asyncio.sleep(late_s)
            follower = stage.meanwhile(follow())
            stage.observe(await rival is None, f"rival{trial} was admitted to a full link")
        await stage.expect_active([stream], after_s=4)


@on(replace(mesh(link("ab"), link("bd", 0.8, 36), link("ac"), link("cd", 40, 36)), reroutes=True))
async def seat_on_a_route_that_was_left(stage: Stage) -> None:
    """A stream runs on its detour. The relay beyond the break sees that, so the seat there must hold up no start."""
    moved = await stage.admit("moved", "a", "d", BASE_ONLY)
    await asyncio.sleep(4)
    async with stage.saboteur.faded("a", "b", 0):
        await asyncio.sleep(6.5)
        asked_at = stage.now()
        new = await stage.admit("new", "d", "b", BASE_ONLY)
        stage.in_time(stage.now() - asked_at, 4, "the start")
        await stage.expect_active([moved, new], after_s=2)


# Stalls


async def _pause_after_a_heartbeat(stage: Stage, home: str, stream: str, seconds: float) -> None:
    """The pause is then too short for a sender to give up."""
    async with web.opened(stage.mesh.ports[home], "GET", f"/v1/streams/{stream}/grants") as (_, reader):
        while not (await reader.readuntil(b"\n")).startswith(b":"):
            pass
    with stage.saboteur.noted("pause", [home]):
        stage.mesh.signal([home], signal.SIGSTOP)
        await asyncio.sleep(seconds)
        stage.mesh.signal([home], signal.SIGCONT)


@on(mesh(*chain("abc"), link("aw"), hop_delay_ms=180, jitter_ms=0, loss=0))
async def home_paused_twice_after_a_crash(stage: Stage) -> None:
    """It does not count its own pauses against its next hop, but it must still report the stall within 3 s."""
    stream = await stage.admit("s", "a", "c", BASE_ONLY)
    for after_s in (0, 0.1, 0.2, 0.3):
        await stage.expect_active([stream], after_s=RESUME_S, for_s=stage.rng.uniform(0.5, 1))
        async with stage.saboteur.dead(["b"]):
            await asyncio.sleep(after_s)
            for _ in range(2):
                await _pause_after_a_heartbeat(stage, "a", stream.name, timely.FORGIVEN_S - 0.07)
            await asyncio.sleep(2)


@on(mesh(*chain("abcdexf"), link("fg", 8)))
async def relay_in_mid_path_that_is_back_at_once(stage: Stage) -> None:
    """The next relay knows of the restart long before the sender does. It may not give that sender's air away yet."""
    far = await stage.admit("far", "a", "g", [(500, 10.0), (6000, 90.0)])
    await stage.admit("near", "f", "g", [(500, 50.0), (6000, 70.0)])
    for down_s in (0, 0.6):
        await stage.expect_active([far], after_s=RESUME_S, least_kbps=6000)
        await stage.saboteur.crash(["x"], down_s)
    await asyncio.sleep(4)


# The optimum

_WOBBLE_THAT_STOPS = (1, 1.002) * 22 + (1.002,) * 100


@on(mesh(link("ab"), link("bc", 4.24, wobble=_WOBBLE_THAT_STOPS)))
async def wobble_that_stops(stage: Stage) -> None:
    """The large layer then fits, and is 3% better. The promise does not need that swap, and forbids its dip."""
    await stage.admit("small", "a", "c", SMALL)
    await stage.admit("large", "a", "c", [(500, 50.0), (3500, 60.36)])
    await stage.steady_state(80)
