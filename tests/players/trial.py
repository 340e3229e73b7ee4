"""Some players, each on a 6 Mbps path of seven hops with its own round trip, through four kinds of trouble.

fade      The last link loses 60% of its capacity for 35 s.
restart   A relay on the way is down for 2 s, and nothing passes.
outage    That relay is down for 30 s, while its router still forwards. The origin has no grant, and holds the
          video. nginx knows of no relays, so it is frozen for as long.
blackout  That relay is down for 35 s and nothing passes, from the middle of a download on.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from airfare.client import Client
from airfare.model.stream import Grant
from airfare_lab.emulator import Mesh
from airfare_lab.harness.processes import running
from airfare_lab.scenario import Crash, Restart
from tests.players import footage
from tests.players.meshes import AMPLE_MBPS, PATH_MBPS, TRUNK, valley
from tests.players.screens import Screen
from tests.players.servers import free_port, nginx, origin
from tests.players.wire import Wire, connected

FADE_AT, FADE_S, FADE_FACTOR = 30, 35, 0.4
RESTART_AT, RESTART_S = 75, 2
OUTAGE_AT, OUTAGE_S = 100, 30
BLACKOUT_AT, BLACKOUT_S = 160, 35
END_AT = 235
PHASES = {
    "start": (-60, FADE_AT),
    "fade": (FADE_AT, RESTART_AT),
    "restart": (RESTART_AT, OUTAGE_AT),
    "outage": (OUTAGE_AT, BLACKOUT_AT),
    "blackout": (BLACKOUT_AT, END_AT),
}
"""Times are seconds after the last player has started."""
MOST_FROZEN_IN_FADE_S = 2.0
LAST_S = 15
"""A player has come through if it plays within this long of the end."""
STAGGER_S = 1.5
CHANNEL_AGE_S = 16

FROM_ORIGIN = {"HLS": "manifest.m3u8", "DASH": "manifest.mpd", "server-chosen": "manifest.auto.m3u8"}
FROM_NGINX = {"HLS": "master.m3u8", "DASH": "manifest.mpd", "server-chosen": footage.ONE_TRACK}


@dataclass(frozen=True)
class Case:
    player: str
    form: str  # of the URL
    live: bool
    proxied: bool = False  # through `airfare origin URL`, in front of nginx
    timeline: bool = True  # of a live manifest
    round_trip_s: float = 0.0
    only: str | None = None  # the one phase whose trouble it meets, if not all of them

    def __str__(self) -> str:
        words = [self.player, self.form, "live" if self.live else "on demand"]
        words += ["proxied"] * self.proxied + ["no timeline"] * (not self.timeline) + [f"{self.round_trip_s:g} s"]
        return ", ".join(words + [f"only the {self.only}"] * bool(self.only))

    def path(self, plain: bool) -> str:
        names = FROM_NGINX if plain or (self.proxied and self.form == "HLS") else FROM_ORIGIN
        if plain and self.player == "GStreamer" and (self.form == "HLS" or (self.live and self.timeline)):
            names = {self.form: footage.ONE_TRACK}  # It cannot play those even untroubled, so the origin gives it this.
        channel = "channel" if self.timeline else "plain-channel"
        return f"{channel if self.live else 'film'}/{names[self.form]}"


@dataclass(frozen=True)
class Outcome:
    admitted_s: float | None
    first_frame_s: float | None
    frozen_s: dict[str, float]  # by phase
    died_in: str | None  # the phase after which it never played again
    mbps: float  # received before the outage
    granted_mbps: float  # on average, in the same time

    @property
    def failures(self) -> set[str]:
        """The phases that it failed."""
        too_frozen = self.frozen_s["fade"] > MOST_FROZEN_IN_FADE_S
        return ({"fade"} if too_frozen else set()) | ({self.died_in} if self.died_in else set())


def run(cases: list[Case], plain: bool, folder: Path) -> dict[Case, Outcome]:
    """With `plain`, the players fetch from nginx, over the same wires."""
    houses = {f"house-{number}": case for number, case in enumerate(cases)}
    folder.mkdir(parents=True)
    with Mesh(valley(list(houses), AMPLE_MBPS, PATH_MBPS)) as mesh:
        return asyncio.run(_Trial(mesh, houses, plain, folder).run())


async def note_grants(mesh: Mesh, list_for: Callable[[str], list[tuple[float, Grant]]]) -> None:
    """Runs for ever, adding each change of the town's grants to the list for its destination."""
    async with Client(mesh.url(TRUNK[0])) as home:
        last: dict[str, Grant] = {}
        while True:
            for session in await home.sessions():
                if last.get(session.stream.name) != session.grant:
                    last[session.stream.name] = session.grant
                    list_for(session.stream.to).append((time.monotonic(), session.grant))
            await asyncio.sleep(0.1)


def in_words(grants: list[tuple[float, Grant]]) -> list[tuple[float, str]]:
    return [(at, f"{grant.stream}: {grant.state} at {grant.kbps:g} kbps") for at, grant in grants]


class _Trial:
    def __init__(self, mesh: Mesh, houses: dict[str, Case], plain: bool, folder: Path) -> None:
        self._mesh, self._houses, self._plain, self._folder = mesh, houses, plain, folder
        self._wires = {
            house: Wire(f"10.1.1.{number}", 1000 * PATH_MBPS, case.round_trip_s)
            for number, (house, case) in enumerate(houses.items(), 1)
        }
        self._grants: dict[str, list[tuple[float, Grant]]] = {house: [] for house in houses}
        self._zero = 0.0

    async def run(self) -> dict[Case, Outcome]:
        screens = {house: Screen(case.player, self._folder / f"{case}.log") for house, case in self._houses.items()}
        async with AsyncExitStack() as stack:
            await self._mesh.start()
            urls = await self._serve(stack)
            channel_ready_at = time.monotonic() + CHANNEL_AGE_S
            for screen in screens.values():
                await stack.enter_async_context(screen.switched_on())
            await self._mesh.until(0)
            await asyncio.sleep(channel_ready_at - time.monotonic())

            stack.callback(asyncio.create_task(note_grants(self._mesh, self._grants.__getitem__)).cancel)
            for house, screen in screens.items():
                await asyncio.sleep(STAGGER_S)
                screen.play(urls[house])
            self._zero = time.monotonic()
            carried = await self._make_trouble()
            for house, screen in screens.items():
                self._write_story(house, screen)
            return {self._houses[house]: self._outcome(house, screens[house], carried[house]) for house in screens}

    async def _serve(self, stack: AsyncExitStack) -> dict[str, str]:
        """Starts the servers, and gives each house its URL."""
        root, relay = stack.enter_context(footage.television()), self._mesh.url(TRUNK[0])
        for name, timeline in (("channel", True), ("plain-channel", False)):
            stack.enter_context(running(footage.channel(root / name, timeline), self._folder / f"{name}.log"))
        nginx_port, ports = await stack.enter_async_context(nginx(root, self._folder)), {}
        for proxied, source in ((False, root), (True, f"http://127.0.0.1:{nginx_port}")):
            ports[proxied], log = free_port(), self._folder / "origin.log"
            await stack.enter_async_context(origin(source, relay, ports[proxied], log, "--any-relay"))
        await stack.enter_async_context(connected(list(self._wires.values()), {nginx_port, *ports.values()}))
        urls = {}
        for house, case in self._houses.items():
            port, prefix = (nginx_port, "") if self._plain else (ports[case.proxied], f"/to/{house}")
            urls[house] = f"http://{self._wires[house].address}:{port}{prefix}/{case.path(self._plain)}"
        return urls

    async def _make_trouble(self) -> dict[str, int]:
        """Gives the bytes that each house had received when the outage began."""
        for at, factor in ((FADE_AT, FADE_FACTOR), (FADE_AT + FADE_S, 1)):
            await self._until(at)
            for house, wire in self._troubled("fade").items():
                self._mesh.fade(TRUNK[-1], house, factor)
                wire.kbps = 1000 * PATH_MBPS * factor
        await self._kill_relay("restart", RESTART_AT, RESTART_S, Wire.cut)
        await self._until(OUTAGE_AT)
        carried = {house: wire.carried for house, wire in self._wires.items()}
        await self._kill_relay("outage", OUTAGE_AT, OUTAGE_S, Wire.cut if self._plain else lambda wire: None)
        await self._kill_relay("blackout", BLACKOUT_AT, BLACKOUT_S, Wire.cut_in_a_download)
        await self._until(END_AT)
        return carried

    def _troubled(self, phase: str) -> dict[str, Wire]:
        return {house: wire for house, wire in self._wires.items() if self._houses[house].only in (None, phase)}

    async def _kill_relay(self, phase: str, at: float, for_s: float, harm: Callable[[Wire], None]) -> None:
        await self._until(at)
        await self._mesh.apply(Crash(0, TRUNK[3]))
        for wire in self._troubled(phase).values():
            harm(wire)
        await self._until(at + for_s)
        for wire in self._wires.values():
            wire.mend()
        await self._mesh.apply(Restart(0, TRUNK[3]))

    async def _until(self, at: float) -> None:
        await asyncio.sleep(self._zero + at - time.monotonic())

    def _write_story(self, house: str, screen: Screen) -> None:
        """Its requests, grants and freezes in order, for whoever must find out why it failed."""
        freezes = [(last, f"frozen for {new - last:.1f} s") for last, new in screen.freezes()]
        first = [(at, "first frame") for at in screen.changes[:1]]
        events = sorted([*self._wires[house].requests, *in_words(self._grants[house]), *freezes, *first])
        story = "".join(f"{at - self._zero:6.1f} {words}\n" for at, words in events)
        (self._folder / f"{self._houses[house]}.story").write_text(story)

    def _outcome(self, house: str, screen: Screen, carried: int) -> Outcome:
        def frozen_s(begin: float, end: float) -> float:
            return screen.frozen_s(self._zero + begin, self._zero + end)

        played_until = screen.played_until() - self._zero
        died = played_until < END_AT - LAST_S
        died_in = next(phase for phase, (_, end) in PHASES.items() if played_until < end) if died else None
        admitted_at = next((at for at, grant in self._grants[house] if grant.kbps), None)
        outage_at = self._zero + OUTAGE_AT
        steps = [*((at, grant.kbps) for at, grant in self._grants[house] if at < outage_at), (outage_at, 0)]
        granted_kbit = sum(kbps * (until - at) for (at, kbps), (until, _) in pairwise(steps))
        return Outcome(
            admitted_s=admitted_at and admitted_at - screen.asked_at,
            first_frame_s=screen.changes[0] - screen.asked_at if screen.changes else None,
            frozen_s={phase: frozen_s(*span) for phase, span in PHASES.items()},
            died_in=died_in,
            mbps=8e-6 * carried / (outage_at - screen.asked_at),
            granted_mbps=granted_kbit / 1000 / (outage_at - screen.asked_at),
        )
