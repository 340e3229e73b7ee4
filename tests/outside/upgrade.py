"""A mesh is upgraded to the next release one relay at a time, and then rolled back, while households use it."""

import asyncio
import json
import os
import random
import shutil
import signal
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

from airfare import __version__
from tests.releases.next_version import FORMAT, NEXT_FORMAT, NEXT_VERSION, PROJECT, make_next_version

from . import web
from .faults import BETWEEN_LOST_DISKS_S
from .mesh import Mesh, listens
from .stage import Run, Stage
from .valley import Valley, draw_valley

FORMAT_OF = {__version__: FORMAT, NEXT_VERSION: NEXT_FORMAT}


class Rooftops(Mesh):
    """Each relay is an `airfare relay` of its own, so that each can run another version. Links and routes are fixed."""

    def __init__(self, valley: Valley, folder: Path, first_port: int) -> None:
        super().__init__(folder / "disks", control_port=0)
        self.ports = {relay: first_port + n for n, relay in enumerate(valley.relays)}
        self.installed = dict.fromkeys(valley.relays, __version__)
        """The version that each relay runs from its next start."""
        self._valley = valley
        self._sources = {__version__: PROJECT / "src", NEXT_VERSION: make_next_version(folder / "next")}
        self._processes: dict[str, asyncio.subprocess.Process] = {}
        self._began = time.monotonic()

    async def refresh(self) -> None:
        self.pids = {relay: process.pid for relay, process in self._processes.items()}

    async def now(self) -> float:
        return time.monotonic() - self._began

    async def order(self, path: str, **body: object) -> None:
        match body:
            case {"do": "crash", "relay": str(relay)}:
                await self._kill(relay)
            case {"do": "restart", "relay": str(relay)}:
                if body.get("disk") == "empty":
                    for file in self.disk(relay).glob("airfare.db*"):
                        file.unlink()
                await self._start(relay)
            case {"do": "pause" | "resume" as do, "relay": str(relay)}:
                self.signal([relay], signal.SIGSTOP if do == "pause" else signal.SIGCONT)
            case _:
                raise NotImplementedError(body)

    async def open(self) -> None:
        self.folder.mkdir()
        self.key_file.write_text(os.urandom(32).hex())
        for relay in self.ports:
            self.disk(relay).mkdir()
            (self.disk(relay) / "relay.toml").write_text(self._config(relay))
        await asyncio.gather(*(self._start(relay, "--trust-disk") for relay in self.ports))
        await asyncio.sleep(5)
        await self.refresh()
        self._began = time.monotonic()

    async def close(self) -> None:
        await asyncio.gather(*map(self._kill, self._processes))
        shutil.rmtree(self._sources[NEXT_VERSION].parent)

    async def _start(self, relay: str, *flags: str) -> None:
        command = sys.executable, "-m", "airfare", "relay", "--config", self.disk(relay) / "relay.toml", *flags
        environment = os.environ | {"PYTHONPATH": str(self._sources[self.installed[relay]])}
        with (self.disk(relay) / "relay.log").open("a") as log:
            process = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log, env=environment)
        self._processes[relay] = process
        while not await listens(self.ports[relay]):
            assert process.returncode is None, (self.disk(relay) / "relay.log").read_text()
            await asyncio.sleep(0.02)

    async def _kill(self, relay: str) -> None:
        with suppress(ProcessLookupError):
            self._processes[relay].kill()
        await self._processes[relay].wait()

    def _config(self, relay: str) -> str:
        valley, port = self._valley, self.ports[relay]
        lines = [f'name = "{relay}"', 'key_file = "../mesh.key"', 'data_dir = "."', "[api]", f"port = {port}"]
        lines += ["[radio]", 'kind = "emulated"', f"port = {port}"]
        lines += [f"{key} = {value}" for key, value in valley.scenario(0)["control"].items()]
        for ends, channel in valley.overheard | {(link.ends, link.channel) for link in valley.links}:
            for peer in ends - {relay} if relay in ends else ():
                lines += [f"[radio.peers.{peer}]", 'host = "127.0.0.1"', f"port = {self.ports[peer]}"]
                lines.append(f"channel = {channel}")
                if link := valley.link_at.get(ends):
                    beyond = [to for to, route in valley.routes[relay].items() if route[1:2] == [peer]]
                    lines.append(f"mbps = {link.mbps * (1 if link.a == relay else link.back)}")
                    lines.append(f"reaches = {json.dumps(beyond)}")
        return "\n".join(lines)


@asynccontextmanager
async def rooftops(valley: Valley, seed: int, folder: Path, first_port: int) -> AsyncIterator[Mesh]:
    mesh = Rooftops(valley, folder, first_port)
    try:
        await mesh.open()
        yield mesh
    finally:
        await mesh.close()


async def check_versions(stage: Stage, mesh: Rooftops) -> None:
    """Each relay runs the version that is installed on it, in the newest format that each neighbour shares with it."""
    for relay, version in mesh.installed.items():
        _, status = await web.fetch(mesh.ports[relay], "GET", "/v1/status")
        formats = {peer: min(FORMAT_OF[version], FORMAT_OF[mesh.installed[peer]]) for peer in status["neighbours"]}
        expected = {"version": version, "formats": formats, "unreadable": []}
        found = {key: status[key] for key in expected}
        stage.observe(found == expected, f"{relay} says {found}, and should say {expected}")
        stage.observe("malformed" not in status["dropped"], f"{relay} has dropped {status['dropped']}")


def rolling_upgrade(name: str, relays: int, households: int, gap_s: float, steady_state_s: float) -> Run:
    """Halfway through each pass, a relay of each version loses its disk, and then the mixed mesh is left alone."""

    async def install(stage: Stage, version: str, batch: list[str]) -> None:
        mesh = stage.mesh
        assert isinstance(mesh, Rooftops)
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
        for version in NEXT_VERSION, __version__:
            order = stage.rng.sample(stage.valley.relays, relays)
            await install(stage, version, order[: relays // 2])
            if steady_state_s:
                for relay in order[0], order[-1]:
                    await stage.saboteur.crash([relay], down_s=1, disk="empty")
                    await asyncio.sleep(BETWEEN_LOST_DISKS_S)
                stage.clients.busy.clear()
                await stage.steady_state(steady_state_s)
            await install(stage, version, order[relays // 2 :])

    return Run(name, partial(draw_valley, size=relays), play, launch=rooftops)


RUNS = (rolling_upgrade("rolling-upgrade", relays=16, households=80, gap_s=5, steady_state_s=48),)
