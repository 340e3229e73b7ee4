"""A mesh of relays that are each started by hand, for what `airfare up` cannot do."""

import asyncio
import json
import os
import signal
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Self

from .mesh import Mesh, listens, pass_for_an_image
from .valley import Pair, Valley


class Rooftops(Mesh):
    """Each relay is an `airfare relay` of its own, with settings of its own. Links and routes are fixed."""

    def __init__(self, valley: Valley, folder: Path, first_port: int) -> None:
        super().__init__(folder / "disks", control_port=0)
        self.ports = {relay: first_port + n for n, relay in enumerate(valley.relays)}
        self.undiscovered: set[Pair] = set()
        """From its next start, a relay's radio does not know of these links, as if their far ends had never been on."""
        self.api_settings: dict[str, str] = {}
        """Lines for a relay's `[api]`, from its next start."""
        self._valley = valley
        self._recabled: dict[tuple[str, str], int] = {}  # the port at which a relay finds a peer, from its next start
        self._processes: dict[str, asyncio.subprocess.Process] = {}
        self._began = time.monotonic()

    async def __aenter__(self) -> Self:
        try:
            await self._open()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(*map(self._kill, self._processes))

    def environment(self, relay: str) -> dict[str, str]:
        return dict(os.environ)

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

    @asynccontextmanager
    async def spare_box(self, relay: str, files: dict[str, bytes], cables: str) -> AsyncIterator[int]:
        """Runs a trusted second box under that name, and gives its port. Those in `cables` must be restarted."""
        port, folder = max(self.ports.values()) + 1, self.disk("spare")
        folder.mkdir()
        for name, content in files.items():
            (folder / name).write_bytes(content)
        pass_for_an_image(folder)
        config = self._config(relay, only=cables).replace(f"port = {self.ports[relay]}", f"port = {port}")
        (folder / "relay.toml").write_text(config)
        command = sys.executable, "-m", "airfare", "relay", "--config", folder / "relay.toml", "--trust-disk"
        self._recabled = {(neighbour, relay): port for neighbour in cables}
        with (folder / "relay.log").open("a") as log:
            process = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log)
        try:
            while not await listens(port):
                await asyncio.sleep(0.02)
            yield port
        finally:
            self._recabled = {}
            process.kill()
            await process.wait()

    async def _open(self) -> None:
        self.folder.mkdir()
        self.key_file.write_text(os.urandom(32).hex())
        for relay in self.ports:
            self.disk(relay).mkdir()
        await asyncio.gather(*(self._start(relay, "--trust-disk") for relay in self.ports))
        await asyncio.sleep(5)
        await self.refresh()
        self._began = time.monotonic()

    async def _start(self, relay: str, *flags: str) -> None:
        command = sys.executable, "-m", "airfare", "relay", "--config", self.disk(relay) / "relay.toml", *flags
        (self.disk(relay) / "relay.toml").write_text(self._config(relay))
        self._processes[relay] = process = await self._spawn(relay, command)
        while not await listens(self.ports[relay]):
            assert process.returncode is None, (self.disk(relay) / "relay.log").read_text()
            await asyncio.sleep(0.02)

    async def _spawn(self, relay: str, command: tuple) -> asyncio.subprocess.Process:
        with (self.disk(relay) / "relay.log").open("a") as log:
            return await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log, env=self.environment(relay))

    async def _kill(self, relay: str) -> None:
        with suppress(ProcessLookupError):
            self._processes[relay].kill()
        await self._processes[relay].wait()

    def _config(self, relay: str, only: str | None = None) -> str:
        valley, port = self._valley, self.ports[relay]
        lines = [f'name = "{relay}"', 'key_file = "../mesh.key"', 'data_dir = "."']
        lines += [f"abandon_after_s = {valley.abandon_after_s}"]
        lines += ["[api]", f"port = {port}", self.api_settings.get(relay, "")]
        lines += ["[radio]", 'kind = "emulated"', f"port = {port}"]
        lines += [f"{key} = {value}" for key, value in valley.scenario(0)["control"].items()]
        for ends, channel in valley.overheard | {(link.ends, link.channel) for link in valley.links}:
            for peer in ends - {relay} if relay in ends and ends not in self.undiscovered else ():
                if only is not None and peer not in only:
                    continue
                peer_port = self._recabled.get((relay, peer), self.ports[peer])
                lines += [f"[radio.peers.{peer}]", 'host = "127.0.0.1"', f"port = {peer_port}"]
                lines.append(f"channel = {channel}")
                if link := valley.link_at.get(ends):
                    beyond = [to for to, route in valley.routes[relay].items() if route[1:2] == [peer]]
                    lines.append(f"mbps = {link.mbps * (1 if link.a == relay else link.back)}")
                    lines.append(f"reaches = {json.dumps(beyond)}")
        return "\n".join(lines)


def rooftops(valley: Valley, seed: int, folder: Path, first_port: int) -> Rooftops:
    return Rooftops(valley, folder, first_port)
