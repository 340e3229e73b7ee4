"""Twenty viewers of one live channel, behind one 6 Mbps path. Each is an ffmpeg that lists the frames that it gets.

Two browsers watch too. Then the village's origin is killed, while all of them are watching. The browsers must go on
by themselves. ffmpeg cannot change servers, so those of the twenty that have stopped are then started again at the
same URL, and as many viewers must play as the path has room for.
"""

import asyncio
import time
from collections.abc import Iterable
from contextlib import AsyncExitStack, ExitStack
from dataclasses import dataclass
from pathlib import Path

from airfare.model.stream import Grant
from airfare_lab.emulator import Mesh
from airfare_lab.harness.processes import running
from tests.players import footage
from tests.players.meshes import AMPLE_MBPS, PATH_MBPS, TRUNK, valley
from tests.players.screens import Screen
from tests.players.servers import free_port, origin
from tests.players.trial import CHANNEL_AGE_S, in_words, note_grants
from tests.players.wire import Wire, connected

HOUSES = {f"house-{number}": f"10.2.0.{number}" for number in range(1, 21)}
BROWSERS = {"hls.js": "manifest.m3u8", "dash.js": "manifest.mpd"}
LEAST_MBPS = 4.4
"""The best rendition that the path carries once has 4.7 Mbps, and the one below it 3.2."""
LEAST_SPEED, MOST_FROZEN_S = 0.98, 2.0
ROOM = 11
"""For this many base layers, on the path."""
SETTLE_S, MEASURE_S, FALL_BACK_S, REOPEN_S = 30, 40, 40, 40
LOOK_EVERY_S = 0.1


@dataclass(frozen=True)
class Outcome:
    mbps: list[float]  # of each viewer's media
    speeds: list[float]  # seconds of video that each played in a second
    frozen_s: list[float]  # of each, from its first frame until the village's death
    path_mbps: float
    browsers_frozen_s: dict[str, tuple[float, float]]  # before and after the village's death
    went_on: int  # of the twenty, by themselves
    playing: int  # in the end, with the browsers

    @property
    def passed(self) -> bool:
        frozen_s = max(*self.frozen_s, *(before_s for before_s, _ in self.browsers_frozen_s.values()))
        played = min(self.mbps) >= LEAST_MBPS and min(self.speeds) >= LEAST_SPEED and frozen_s < MOST_FROZEN_S
        fell_back = all(after_s < FALL_BACK_S / 2 for _, after_s in self.browsers_frozen_s.values())
        return played and fell_back and self.playing >= ROOM

    def __str__(self) -> str:
        lines = [
            f"{len(self.mbps)} live viewers behind one path got {min(self.mbps):.2f} to {max(self.mbps):.2f} Mbps,"
            f" at no less than {min(self.speeds):.2f} of real time,"
            f" and none froze for over {max(self.frozen_s):.1f} s."
            f" The path carried {self.path_mbps:.2f} Mbps. Then the village's origin was killed."
        ]
        for player, (before_s, after_s) in self.browsers_frozen_s.items():
            lines.append(f"{player} froze for {before_s:.1f} s before that, and for {after_s:.1f} s after.")
        lines.append(
            f"{self.went_on} of the twenty went on. With the rest started again, {self.playing} viewers played."
        )
        return "\n".join(lines)


class _Ffmpeg:
    """It plays in real time from its first frame on, and is frozen whenever it has played all that has arrived."""

    def __init__(self, url: str, address: str, folder: Path) -> None:
        self.received_bytes = 0
        self.received_s = self.played_s = self.frozen_s = 0.0
        self._frames = folder / f"{address}.{time.monotonic():.0f}.frames"
        self._unread = ""
        self._looked_at = 0.0
        self._command = ["ffmpeg", "-y", "-headers", f"X-Forwarded-For: {address}\r\n", "-i", url, "-c", "copy"]
        self._command += ["-flush_packets", "1", "-f", "framecrc", self._frames]

    def __enter__(self) -> "_Ffmpeg":
        self._frames.touch()
        self._stack = ExitStack()
        self._file = self._stack.enter_context(self._frames.open())
        self._stack.enter_context(running(self._command, self._frames.with_suffix(".log")))
        self._stack.callback(asyncio.create_task(self._play()).cancel)
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    async def _play(self) -> None:
        while True:
            now, began = time.monotonic(), self.received_s > 0
            *lines, self._unread = (self._unread + self._file.read()).split("\n")
            for packet in (line.split(",") for line in lines if not line.startswith("#")):
                self.received_bytes += int(packet[4])
                self.received_s += (packet[0] == "0") / footage.FRAMES_PER_S
            if began:
                step_s = min(now - self._looked_at, self.received_s - self.played_s)
                self.played_s += step_s
                self.frozen_s += now - self._looked_at - step_s
            self._looked_at = now
            await asyncio.sleep(LOOK_EVERY_S)


def run(folder: Path, round_trip_s: float) -> Outcome:
    folder.mkdir(parents=True)
    with Mesh(valley([*HOUSES, *BROWSERS], PATH_MBPS, AMPLE_MBPS)) as mesh:
        return asyncio.run(_watch(mesh, folder, Wire("10.1.1.1", 1000 * PATH_MBPS, round_trip_s)))


async def _watch(mesh: Mesh, folder: Path, wire: Wire) -> Outcome:
    async with AsyncExitStack() as stack:
        channel = stack.enter_context(footage.television()) / "channel"
        stack.enter_context(running(footage.channel(channel), folder / "channel.log"))
        await mesh.start()
        town_port, village_port = free_port(), free_port()
        await stack.enter_async_context(connected([wire], {town_port}))
        town_url, village_url = (f"http://{wire.address}:{port}" for port in (town_port, village_port))

        # All come from the wire's address, so an ffmpeg gives its own as a proxy would, and a browser names its relay.
        places = ["--any-relay", f"--trust-proxy={wire.address}"]
        places += [f"--subnet={address}={house}" for house, address in HOUSES.items()]
        feeding = [f"--subnet={wire.address}={TRUNK[-1]}", f"--village=0.0.0.0/0={village_url}"]
        town = origin(channel, mesh.url(TRUNK[0]), town_port, folder / "town.log", *places, *feeding)
        village = origin(town_url, mesh.url(TRUNK[-1]), village_port, folder / "village.log", *places, "--in-village")
        village_process = await stack.enter_async_context(village)
        await stack.enter_async_context(town)
        screens = {player: Screen(player, folder / f"{player}.log") for player in BROWSERS}
        for screen in screens.values():
            await stack.enter_async_context(screen.switched_on())
        await asyncio.sleep(CHANNEL_AGE_S)

        grants: list[tuple[float, Grant]] = []
        stack.callback(asyncio.create_task(note_grants(mesh, lambda to: grants)).cancel)
        for player, screen in screens.items():
            screen.play(f"{town_url}/to/{player}/{BROWSERS[player]}")
        twenty: dict[str, _Ffmpeg] = {}

        async def start(addresses: Iterable[str]) -> None:
            for address in addresses:
                twenty[address] = stack.enter_context(_Ffmpeg(f"{town_url}/manifest.auto.m3u8", address, folder))
                await asyncio.sleep(0.25)

        await start(HOUSES.values())
        await asyncio.sleep(SETTLE_S)
        carried, gains = wire.carried, await _gains(twenty, MEASURE_S)
        path_mbps = 8e-6 * (wire.carried - carried) / MEASURE_S
        frozen_s = [viewer.frozen_s for viewer in twenty.values()]

        village_process.kill()
        killed_at = time.monotonic()
        await asyncio.sleep(FALL_BACK_S / 2)
        stopped = [address for address, gain in (await _gains(twenty, FALL_BACK_S / 2)).items() if not gain.plays]
        browsers_frozen_s = {
            player: (screen.frozen_s(screen.asked_at, killed_at), screen.frozen_s(killed_at, time.monotonic()))
            for player, screen in screens.items()
        }

        for address in stopped:
            twenty[address].__exit__()
        await start(stopped)
        await asyncio.sleep(REOPEN_S / 2)
        playing = sum(gain.plays for gain in (await _gains(twenty, REOPEN_S / 2)).values())
        playing += sum(screen.played_until() > time.monotonic() - REOPEN_S / 2 for screen in screens.values())

        freezes = [(at, f"{name} froze for {to - at:.1f} s") for name in screens for at, to in screens[name].freezes()]
        events = sorted([*wire.requests, *in_words(grants), *freezes])
        (folder / "path.story").write_text("".join(f"{at - killed_at:6.1f} {words}\n" for at, words in events))
        mbps, speeds = [gain.mbps for gain in gains.values()], [gain.speed for gain in gains.values()]
        return Outcome(mbps, speeds, frozen_s, path_mbps, browsers_frozen_s, len(twenty) - len(stopped), playing)


@dataclass(frozen=True)
class _Gain:
    mbps: float
    speed: float

    @property
    def plays(self) -> bool:
        return self.speed > 0.5


async def _gains(viewers: dict[str, _Ffmpeg], for_s: float) -> dict[str, _Gain]:
    """Waits for that long, and says what each viewer got meanwhile."""
    before = {key: (each.received_bytes, each.received_s, each.played_s) for key, each in viewers.items()}
    await asyncio.sleep(for_s)
    return {
        key: _Gain(
            mbps=8e-6 * (viewers[key].received_bytes - size) / max(viewers[key].received_s - received_s, 1),
            speed=(viewers[key].played_s - played_s) / for_s,
        )
        for key, (size, received_s, played_s) in before.items()
    }
