"""Starts the live map beside an emulated mesh: the page's server, an origin, and a channel for it to serve."""

import asyncio
import ctypes
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from airfare.serving import serving
from airfare_lab.clip import cached_clip, channel
from airfare_lab.emulator import EmulatorError, Mesh, control_app
from airfare_lab.emulator.nursery import PR_SET_PDEATHSIG
from airfare_lab.harness.browser import SHAKA
from airfare_lab.livemap.brief import Brief, Video
from airfare_lab.livemap.places import Places
from airfare_lab.livemap.viewers import Viewers
from airfare_lab.scenario import Scenario
from airfare_map.cli import PORT as USUAL_PORT
from airfare_video.errors import VideoError
from airfare_video.packager import ffmpeg
from airfare_video.packager.progress import progress_bar

HOST = "127.0.0.1"
MAP_NICENESS = 10  # the map only watches, so it gives way to the relays
NO_PLAYER = "Shaka Player is not installed. `make player` installs it, and needs npm."


@dataclass(frozen=True)
class Addresses:
    page: str
    control: str
    video: Video

    def __str__(self) -> str:
        video = self.video.missing or f"Its video is at {self.video.url}/to/{self.video.to}/manifest.mpd"
        return f"The live map is at {self.page}\n{video}"


class LiveMap:
    def __init__(self, scenario: Scenario, port: int | None = None) -> None:
        """Does what is slow, before any relay starts: the first time, it makes the clip."""
        self._places = Places(scenario)
        self._port = port
        self._clip: Path | None = None
        self._missing = None if SHAKA.library.exists() else NO_PLAYER
        try:
            ffmpeg.executable()
            with progress_bar() as on_progress:
                self._clip = cached_clip(on_progress)
        except (VideoError, OSError) as error:
            self._missing = f"There is no clip to play: {error}"

    @asynccontextmanager
    async def beside(self, mesh: Mesh, control_port: int = 0) -> AsyncIterator[Addresses]:
        """Also serves the mesh's control interface, which the page's buttons work."""
        app, viewers = control_app(mesh), Viewers(mesh, self._places)
        app.router.add_post("/viewers", viewers.start)
        app.router.add_post("/stops", viewers.stop)
        app.on_cleanup.append(viewers.close)
        async with AsyncExitStack() as stack:
            port = await stack.enter_async_context(serving(app, HOST, control_port))
            control_url = f"http://{HOST}:{port}"
            video = await stack.enter_async_context(self._video(mesh))
            with _listen(self._port) as listener:
                urls = [mesh.url(relay) for relay in mesh.relays]
                brief = Brief(mesh.scenario.name, urls, video, control_url, mesh.token, listener.fileno())
                command = [sys.executable, "-m", "airfare_lab.livemap"]
                options = {"stdin": subprocess.PIPE, "pass_fds": [listener.fileno()]}
                server = stack.enter_context(_child(command, mesh.folder / "map.log", MAP_NICENESS, **options))
                page = f"http://{HOST}:{listener.getsockname()[1]}"
            assert server.stdin is not None
            with server.stdin:
                await asyncio.to_thread(server.stdin.write, msgspec.json.encode(brief))
            yield Addresses(page, control_url, video)

    @asynccontextmanager
    async def _video(self, mesh: Mesh) -> AsyncIterator[Video]:
        home, log = self._places.busiest_home, mesh.folder / "video.log"
        if self._clip is None:
            yield Video(missing=self._missing)
            return
        with tempfile.TemporaryDirectory(dir=mesh.folder, prefix="channel-") as folder:
            serve = [sys.executable, "-m", "airfare", "origin", folder, "--any-relay", "--port", "0"]
            to = [*self._places.reach(home), home][0]
            serve += [f"--subnet=127.0.0.0/8={to}"]  # The origin's own page names no relay, so it watches from there.
            env = os.environ | {"AIRFARE_RELAY": mesh.url(home), "AIRFARE_TOKEN": mesh.token or ""}
            with (
                _child(channel(self._clip, Path(folder)), log, stdin=subprocess.DEVNULL),
                _child(serve, log, stdout=subprocess.PIPE, env=env) as origin,
            ):
                assert origin.stdout is not None
                greeting = (await asyncio.to_thread(origin.stdout.readline)).decode()
                if greeting:
                    yield Video(greeting.split()[-1], home, to, self._missing, time.time())
                else:
                    yield Video(missing=f"The origin did not start: see {log}")


def _listen(port: int | None) -> socket.socket:
    """The usual port lets a page that was left open find the next mesh."""
    if port is None:
        with suppress(OSError):
            return socket.create_server((HOST, USUAL_PORT))
    try:
        return socket.create_server((HOST, port or 0))
    except OSError as error:
        raise EmulatorError(f"--map-port: {error.strerror}") from error


@contextmanager
def _child(command: Sequence[str], log: Path, niceness: int = 0, **options: Any) -> Iterator["subprocess.Popen[bytes]"]:
    """A process that ends with the context, or with this process."""

    def prepare() -> None:
        prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        os.nice(niceness)

    prctl = ctypes.CDLL(None).prctl
    with (
        log.open("ab") as errors,
        subprocess.Popen(command, stderr=errors, preexec_fn=prepare, start_new_session=True, **options) as process,
    ):
        try:
            yield process
        finally:
            process.kill()
