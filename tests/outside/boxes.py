"""Backups that are restored file by file, spare boxes under a home's name, and upgrades of older stores."""

import asyncio
import random
from contextlib import suppress
from functools import partial
from urllib.parse import quote

from . import web
from .directed import NEWS, enter, link, mesh
from .disks import ABANDON_S, Changes
from .rooftops import Rooftops, rooftops
from .stage import Run, Stage
from .timely import RESUME_S
from .upgrade import Releases, an_earlier_and_this, releases
from .valley import draw_valley

RUNS: list[Run] = []
on = partial(enter, RUNS, launch=rooftops)
STAR = [link("h" + neighbour) for neighbour in "nxy"]
NEW_NAME_S = 5


@on(mesh(*STAR))
async def two_restored_backups_and_the_right_disk_off(stage: Stage) -> None:
    """Both stores notice that they are copies, so they do not outvote y, which is back after 30 s."""
    changes, stage.saboteur.restores_images = Changes(stage), False
    await changes.make()
    await changes.lose({relay: changes.backups[relay] for relay in "hx"}, late="y", late_s=30)
    await changes.check()


@on(mesh(*STAR))
async def every_disk_restored_but_one(stage: Stage) -> None:
    changes, stage.saboteur.restores_images = Changes(stage), False
    await changes.make(absent="")
    await changes.lose({relay: changes.backups[relay] for relay in "hnx"}, late="y", late_s=30)
    await changes.check()


@on(mesh(link("hn", channel=36), *STAR[1:], link("hz")))
async def new_name_after_a_power_cut(stage: Stage) -> None:
    """Three neighbours of four stay dead. They were on another channel, so admission does not wait for them."""
    old = await stage.admit("old", "h", "n", NEWS)
    await asyncio.sleep(3)
    stage.clients.say_new = True
    async with stage.saboteur.dead([*"xyz"]):
        await stage.saboteur.crash(["h", "n"], 1)
        with stage.within(NEW_NAME_S, "the start of a new name"):
            new = await stage.admit("new", "h", "n", NEWS)
        await stage.expect_active([new], after_s=2)
    await stage.expect_active([old, new], after_s=RESUME_S)


@on(mesh(*STAR))
async def spare_box_and_then_the_first_again(stage: Stage) -> None:
    """A spare with a restored backup stands in, and confirms changes. The first box then returns with its own disk."""
    saboteur = stage.saboteur
    capped, stopped = [await stage.admit(name, "h", "n", NEWS) for name in ("capped", "stopped")]
    backup = await saboteur.back_up("h")
    await stage.cap(capped, 4000)
    await asyncio.sleep(2)
    first_box, saboteur.restores_images = await saboteur.back_up("h"), False
    await saboteur.crash(["h"], 1, "old", backup)
    await stage.cap(capped, 1000)
    await stage.stop(stopped)
    started = await stage.admit("started", "h", "x", NEWS)
    saboteur.restores_images = True
    await saboteur.crash(["h"], 1, "old", first_box)
    await stage.expect_active([capped, started], after_s=RESUME_S)


@on(mesh(link("hn", channel=36), *STAR[1:], abandon_after_s=ABANDON_S))
async def two_boxes_at_once(stage: Stage) -> None:
    """A spare with an image of the home's disk gets the cables of x and y, for longer than abandonment takes.

    Those two restart, so it needs `--trust-disk`, and must refuse a cap. Its stop must hold afterwards, and the stream
    that it abandoned must go on, because the sender has kept asking at the first box.
    """
    mesh, saboteur = stage.mesh, stage.saboteur
    assert isinstance(mesh, Rooftops)
    stage.senders_show_versions = True
    followed, capped, stopped = [await stage.admit(name, "h", "n", NEWS) for name in ("followed", "capped", "stopped")]
    await stage.cap(capped, 1000)
    await asyncio.sleep(3)
    backup = await saboteur.back_up("h")
    with saboteur.noted("partition", ["h", "n"]):
        async with mesh.spare_box("h", backup, cables="xy") as port:
            await saboteur.crash([*"xy"], 0)
            exchange = stage.clients.note(stopped, "stop", None)
            while (await web.fetch(port, "DELETE", f"/v1/streams/{stopped.name}", None))[0] != 200:
                await asyncio.sleep(0.2)
            exchange.ended = stage.now()  # Its `ok` is not recorded, since the first box cannot know of it yet.
            status, _ = await web.fetch(port, "PUT", f"/v1/streams/{capped.name}/cap", {"kbps": 4000})
            stage.observe(status == 409, f"the spare box answered a cap with {status}")
            await asyncio.sleep(2 * ABANDON_S)
        await saboteur.crash([*"xy"], 0)
    await stage.expect_active([followed], after_s=RESUME_S + 5)
    await stage.expect_active([capped], after_s=0, most_kbps=1000)
    stage.observe(stage.grants(stopped)[-1][1].state == "stopped", "the spare box's stop was undone")


@on(mesh(*STAR), watched=False, subscribes=False)
async def receipts_after_every_disk_is_old(stage: Stage) -> None:
    """No disk has the cap, the stop or the new start. Their senders' receipts restore them, and a crash keeps that."""
    saboteur, port, receipts = stage.saboteur, stage.mesh.ports["h"], {}

    async def ask(method: str, name: str, path: str = "", body: object = None) -> dict:
        while True:
            with suppress(*web.BROKEN):
                status, answer = await web.fetch(port, method, f"/v1/streams/{name}{path}", body)
                if status != 503:
                    return answer
            await asyncio.sleep(0.2)

    async def show_receipt(name: str) -> None:
        async with web.opened(port, "GET", f"/v1/streams/{name}/grants?receipt={receipts[name]}") as (status, events):
            stage.observe(status == 200, f"the follower of {name} was told {status}")
            await events.readline()

    async def expect_changes(when: str) -> None:
        sessions = {name: await ask("GET", name) for name in receipts}
        found = {name: (s["grant"]["state"] == "stopped", s["cap"]) for name, s in sessions.items() if s["grant"]}
        wanted = {"capped": (False, 1000), "stopped": (True, None), "new": (False, None)}
        stage.observe(found == wanted, f"{when}, the home has {sessions}")

    terms = {"to": "n.lan", "ladder": NEWS}
    for name in "capped", "stopped":
        await ask("PUT", name, body=terms)
    backups = {relay: await saboteur.back_up(relay) for relay in stage.valley.relays}
    for change in ("PUT", "capped", "/cap", {"kbps": 1000}), ("DELETE", "stopped"), ("PUT", "new", "", terms):
        receipts[change[1]] = quote((await ask(*change))["grant"]["receipt"])
    await asyncio.gather(*(saboteur.crash([relay], 1, "old", backup) for relay, backup in backups.items()))
    stage.observe((await ask("GET", "capped"))["cap"] is None, "some disk still had the cap, so this shows nothing")
    await asyncio.gather(*map(show_receipt, receipts))
    await expect_changes("after the receipts")
    await saboteur.crash(["h"], 1, "empty")
    await expect_changes("after the home had lost its disk")


async def _upgrade_at_an_ok(stage: Stage) -> None:
    """Under load, the whole mesh dies as an `ok` is said. It comes back upgraded, and dies twice more as it starts."""
    mesh, relays = stage.mesh, stage.valley.relays
    assert isinstance(mesh, Releases)
    for n in range(50):
        stage.meanwhile(stage.clients.household(f"h{n}", random.Random(stage.rng.random())))
    stage.clients.busy.set()
    await asyncio.sleep(40)
    mesh.installed = dict.fromkeys(relays, mesh.newer)
    await stage.saboteur.crash_after_ok(len(relays), "kept")
    for after_s in 0, 0.5:
        await asyncio.sleep(after_s)
        await stage.saboteur.crash(relays, 0)
    await asyncio.sleep(25)
    stage.clients.busy.clear()
    await asyncio.sleep(RESUME_S)
    for relay in relays:
        status = (await stage.clients.look(relay, "status")).answer
        stage.observe((status["version"], status["ready"]) == (mesh.newer, True), f"{relay} says {status}")


RUNS += [
    Run(
        f"upgrade-from-{version}",
        partial(draw_valley, size=8),
        _upgrade_at_an_ok,
        launch=partial(releases, partial(an_earlier_and_this, version)),
    )
    for version in ("1.0.0", "1.1.0", "3.0.0")
]
