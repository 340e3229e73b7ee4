"""A mesh is upgraded to the next release one relay at a time, and then rolled back, while households use it."""

import asyncio
import os
import random
import re
import subprocess
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from airfare import __version__
from tests.releases.next_version import NEXT_VERSION, PROJECT, make_next_version

from . import web
from .faults import BETWEEN_LOST_DISKS_S
from .mesh import Mesh
from .rooftops import Rooftops
from .stage import Run, Stage
from .valley import Valley, draw_valley

COMMITS = {"1.0.0": "a5013a5", "1.1.0": "938e6bbb", "3.0.0": "017e4e53"}


class Releases(Rooftops):
    """Each relay runs one of two releases, and all begin with the older."""

    def __init__(self, valley: Valley, folder: Path, first_port: int, sources: dict[str, Path]) -> None:
        super().__init__(valley, folder, first_port)
        self.sources = sources
        self.older, self.newer = sources
        self.installed = dict.fromkeys(valley.relays, self.older)
        """The version that each relay runs from its next start."""

    def environment(self, relay: str) -> dict[str, str]:
        return os.environ | {"PYTHONPATH": str(self.sources[self.installed[relay]])}

    def format_at(self, relay: str) -> int:
        code = (self.sources[self.installed[relay]] / "airfare/protocol/transport/message.py").read_text()
        return int(re.findall(r"^FORMAT = (\d+)", code, re.MULTILINE)[0])


def this_and_the_next(scratch: Path) -> dict[str, Path]:
    return {__version__: PROJECT / "src", NEXT_VERSION: make_next_version(scratch)}


def an_earlier_and_this(version: str, scratch: Path) -> dict[str, Path]:
    """It needs the project's history."""
    archive = subprocess.run(["git", "archive", COMMITS[version], "src"], cwd=PROJECT, capture_output=True, check=True)
    subprocess.run(["tar", "-x", "-C", scratch], input=archive.stdout, check=True)
    return {version: scratch / "src", __version__: PROJECT / "src"}


@asynccontextmanager
async def releases(
    sources: Callable[[Path], dict[str, Path]], valley: Valley, seed: int, folder: Path, first_port: int
) -> AsyncIterator[Mesh]:
    with TemporaryDirectory(dir=folder) as scratch:
        async with Releases(valley, folder, first_port, sources(Path(scratch))) as mesh:
            yield mesh


async def check_versions(stage: Stage, mesh: Releases) -> None:
    """Each relay runs the version that is installed on it, in the newest format that each neighbour shares with it."""
    for relay, version in mesh.installed.items():
        _, status = await web.fetch(mesh.ports[relay], "GET", "/v1/status")
        formats = {peer: min(mesh.format_at(relay), mesh.format_at(peer)) for peer in status["neighbours"]}
        expected = {"version": version, "formats": formats, "unreadable": []}
        found = {key: status[key] for key in expected}
        stage.observe(found == expected, f"{relay} says {found}, and should say {expected}")
        stage.observe("malformed" not in status["dropped"], f"{relay} has dropped {status['dropped']}")


def rolling_upgrade(
    name: str, relays: int, households: int, gap_s: float, steady_state_s: float, sources: Callable = this_and_the_next
) -> Run:
    """Halfway through each pass, a relay of each version loses its disk, and then the mixed mesh is left alone."""

    async def install(stage: Stage, version: str, batch: list[str]) -> None:
        mesh = stage.mesh
        assert isinstance(mesh, Releases)
        stage.clients.busy.set()
        for relay in batch:
            mesh.installed[relay] = version
            await stage.saboteur.crash([relay], down_s=0)
            await asyncio.sleep(gap_s)
        await check_versions(stage, mesh)
        await stage.saboteur.revive()

    async def play(stage: Stage) -> None:
        for n in range(households):
            stage.meanwhile(stage.clients.household(f"h{n}", random.Random(stage.rng.random())))
        stage.clients.busy.set()
        await asyncio.sleep(10)
        assert isinstance(stage.mesh, Releases)
        for version in stage.mesh.newer, stage.mesh.older:
            order = stage.rng.sample(stage.valley.relays, relays)
            await install(stage, version, order[: relays // 2])
            if steady_state_s:
                for relay in order[0], order[-1]:
                    await stage.saboteur.crash([relay], down_s=1, disk="empty")
                    await asyncio.sleep(BETWEEN_LOST_DISKS_S)
                stage.clients.busy.clear()
                await stage.steady_state(steady_state_s)
            await install(stage, version, order[relays // 2 :])

    return Run(name, partial(draw_valley, size=relays), play, launch=partial(releases, sources))


_SIZE = {"relays": 16, "households": 80, "gap_s": 5, "steady_state_s": 48}
RUNS = (rolling_upgrade("rolling-upgrade", **_SIZE),)
