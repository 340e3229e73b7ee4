"""Twenty viewers of one live channel, behind one 6 Mbps path. Each is an ffmpeg that lists the frames that it gets.

Two browsers watch too. At the end the twenty leave and the village's origin is killed, and the browsers must go on.
"""

import asyncio
import time
from contextlib import AsyncExitStack, ExitStack
from dataclasses import dataclass
from pathlib import Path

from airfare.client import Client
from airfare.model.stream import State
from airfare_lab.emulator import Mesh
from tests.players import footage
from tests.players.meshes import AMPLE_MBPS, PATH_MBPS, TRUNK, valley
from tests.players.processes import free_port, origin, running
from tests.players.screens import Screen
from tests.players.trial import CHANNEL_AGE_S, note_grants
from tests.players.wire import Wire

HOUSES = {f"house-{number}": f"10.1.0.{number}" for number in range(1, 21)}
BROWSERS = {"hls.js": "manifest.m3u8", "dash.js": "manifest.mpd"}
LEAST_MBPS = 4.0
SETTLE_S, MEASURE_S, FALL_BACK_S = 30, 40, 40


@dataclass(frozen=True)
class Outcome:
    mbps: list[float]  # of each viewer's media
    speeds: list[float]  # seconds of video that each received in a second
    path_mbps: float
    streams: list[str]  # over the shared path
    frozen_s: dict[str, tuple[float, float]]  # for each browser, before and after the village's death

    @property
    def passed(self) -> bool:
        fell_back = all(after_s < FALL_BACK_S / 2 for _, after_s in self.frozen_s.values())
        return min(self.mbps) >= LEAST_MBPS and min(self.speeds) > 0.9 and fell_back


def run(folder: Path) -> Outcome:
    folder.mkdir(parents=True)
    with Mesh(valley([*HOUSES, *BROWSERS], PATH_MBPS, AMPLE_MBPS)) as mesh:
        return asyncio.run(_watch(mesh, folder))


async def _watch(mesh: Mesh, folder: Path) -> Outcome:
    async with AsyncExitStack() as stack:
        stack.enter_context(running(footage.channel(folder / "channel"), folder / "channel.log"))
        await mesh.start()
        wire, town_port, village_port = Wire(1000 * PATH_MBPS), free_port(), free_port()
        town_url = f"http://127.0.0.1:{await stack.enter_async_context(wire.to(town_port))}"

        # Everything is on loopback, so an ffmpeg gives its address as a proxy would, and a browser names its relay.
        places = ["--trust-proxy=127.0.0.1", *(f"--subnet={address}={house}" for house, address in HOUSES.items())]
        places.append("--any-relay")
        feeding = [f"--subnet=127.0.0.1={TRUNK[-1]}", f"--village=0.0.0.0/0=http://127.0.0.1:{village_port}"]
        town = origin(folder / "channel", mesh.url(TRUNK[0]), town_port, folder / "town.log", *places, *feeding)
        village = origin(town_url, mesh.url(TRUNK[-1]), village_port, folder / "village.log", *places, "--in-village")
        village_process = await stack.enter_async_context(village)
        await stack.enter_async_context(town)
        screens = {player: Screen(player, folder / f"{player}.log") for player in BROWSERS}
        for screen in screens.values():
            await stack.enter_async_context(screen.switched_on())
        await asyncio.sleep(CHANNEL_AGE_S)

        for player, screen in screens.items():
            screen.play(f"{town_url}/to/{player}/{BROWSERS[player]}")
        grants: list[tuple[float, str]] = []
        stack.callback(asyncio.create_task(note_grants(mesh, lambda to: grants)).cancel)
        twenty = stack.enter_context(ExitStack())
        for house, address in HOUSES.items():
            command = ["ffmpeg", "-headers", f"X-Forwarded-For: {address}\r\n", "-i", f"{town_url}/manifest.auto.m3u8"]
            command += ["-c", "copy", "-flush_packets", "1", "-f", "framecrc", folder / f"{house}.frames"]
            twenty.enter_context(running(command, folder / f"{house}.log"))
            await asyncio.sleep(0.25)
        await asyncio.sleep(SETTLE_S)
        before, carried, began = _received(folder), wire.carried, time.monotonic()
        await asyncio.sleep(MEASURE_S)
        after, took_s = _received(folder), time.monotonic() - began
        path_mbps = 8e-6 * (wire.carried - carried) / took_s
        async with Client(mesh.url(TRUNK[0])) as home:
            active = [session for session in await home.sessions() if session.grant.state is State.ACTIVE]

        twenty.close()
        village_process.kill()
        killed_at = time.monotonic()
        await asyncio.sleep(FALL_BACK_S)
        story = "".join(f"{at - killed_at:6.1f} {asked}\n" for at, asked in wire.requests)
        (folder / "path.story").write_text(story)
        (folder / "grants.story").write_text("".join(f"{at - killed_at:6.1f} {words}\n" for at, words in grants))
        gains = [(new[0] - old[0], new[1] - old[1]) for old, new in zip(before, after, strict=True)]
        return Outcome(
            mbps=[8e-6 * size / max(video_s, 1) for size, video_s in gains],
            speeds=[video_s / took_s for _, video_s in gains],
            path_mbps=path_mbps,
            streams=[f"{each.grant.kbps:g} kbps at weight {each.stream.weight:g}" for each in active],
            frozen_s={
                player: (screen.frozen_s(screen.asked_at, killed_at), screen.frozen_s(killed_at, time.monotonic()))
                for player, screen in screens.items()
            },
        )


def _received(folder: Path) -> list[tuple[int, float]]:
    """For each house, the bytes of media and the seconds of video so far."""
    totals = []
    for house in HOUSES:
        path = folder / f"{house}.frames"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        packets = [line.split(",") for line in lines if not line.startswith("#")]
        frames = sum(packet[0] == "0" for packet in packets)
        totals.append((sum(int(packet[4]) for packet in packets), frames / footage.FRAMES_PER_S))
    return totals
