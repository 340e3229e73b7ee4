"""The faults that `benchmarks.evening` injects, and the record of when each relay was out of service."""

import asyncio
import math
import shutil
import signal
import subprocess
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random

import aiohttp

from benchmarks import slow_disk
from benchmarks.villages import GATEWAY, Villages

OFF_S = 5
SLOW_DISK_S = 30
FAULTS = (
    "scrape",
    "gateway_crash",
    "gateway_off",
    "gateway_cut_off",
    "gateway_disk_lost",
    "gateway_disk_slow",
    "hub_off",
    "roof_off",
    "four_hubs_off",
    "rolling_restart",
    "power_cut",  # It comes last, since some relays stay dead.
)


@dataclass
class Outage:
    relays: Collection[str]
    began_at: float
    ended_at: float = math.inf


class Faults:
    """Each of the `FAULTS` returns when it has been undone, as far as it ever is."""

    def __init__(self, mesh: Villages, random: Random) -> None:
        self._mesh, self._random = mesh, random
        self._outages: list[Outage] = []

    def whole_since(self, route: Collection[str], now: float) -> float:
        """Returns when the route's latest outage before `now` ended, which is after `now` if it had not."""
        outages = (each for each in self._outages if each.began_at <= now and not set(route).isdisjoint(each.relays))
        return max((each.ended_at for each in outages), default=-math.inf)

    async def scrape(self) -> None:
        async with aiohttp.ClientSession(f"http://127.0.0.1:{self._mesh.layout.port}", raise_for_status=True) as http:
            for path in "/metrics", "/v1/summary", "/v1/streams":
                async with http.get(path) as response:
                    await response.read()

    async def gateway_crash(self) -> None:
        await self._bounce(GATEWAY, off_s=0)

    async def gateway_off(self) -> None:
        await self._bounce(GATEWAY)

    async def gateway_cut_off(self) -> None:
        """This process is in the gateway's network namespace, where only the relays use UDP."""
        rules = "table inet cut { chain %s { type filter hook %s priority 0; udp %s %d drop; }; }"
        with self._outage([GATEWAY]):
            for hook, port in ("input", "dport"), ("postrouting", "sport"):
                subprocess.run(["nft", rules % (hook.upper(), hook, port, self._mesh.layout.port)], check=True)
            await asyncio.sleep(OFF_S)
            subprocess.run(["nft", "delete table inet cut"], check=True)

    async def gateway_disk_lost(self) -> None:
        with self._outage([GATEWAY]):
            await self._mesh.kill(GATEWAY)
            shutil.rmtree(self._mesh.data_dir(GATEWAY))
            await self._bounce(GATEWAY)

    async def gateway_disk_slow(self) -> None:
        (flag := self._mesh.data_dir(GATEWAY).with_name(slow_disk.FLAG)).touch()
        await asyncio.sleep(SLOW_DISK_S)
        flag.unlink()

    async def hub_off(self) -> None:
        """It is that of the largest village."""
        await self._bounce("hub0")

    async def roof_off(self) -> None:
        await self._bounce("roof0")

    async def four_hubs_off(self) -> None:
        await asyncio.gather(*(self._bounce(f"hub{n}", takes_the_quorum=True) for n in range(4)))

    async def rolling_restart(self) -> None:
        for name in self._random.sample(self._mesh.names, len(self._mesh.names)):
            await self._bounce(name, off_s=0, how=signal.SIGTERM)
            await asyncio.sleep(0.3)

    async def power_cut(self) -> None:
        """It takes 40% of the other relays. A tenth of those stay dead, and the rest return one by one."""
        dark = self._random.sample(self._mesh.names[1:], round(0.4 * len(self._mesh.names)))
        dead = math.ceil(len(dark) / 10)
        self._outages.append(Outage(dark[:dead], time.monotonic()))
        bounces = (
            self._bounce(name, OFF_S * self._random.uniform(1, 2), takes_the_quorum=True) for name in dark[dead:]
        )
        await asyncio.gather(*map(self._mesh.kill, dark[:dead]), *bounces)

    async def _bounce(
        self, name: str, off_s: float = OFF_S, how: signal.Signals = signal.SIGKILL, *, takes_the_quorum: bool = False
    ) -> None:
        """Without a quorum of its hubs the gateway can confirm nothing, so their outage then counts as its own."""
        with self._outage([name, GATEWAY] if takes_the_quorum and name.startswith("hub") else [name]):
            await self._mesh.kill(name, how)
            await asyncio.sleep(off_s)
            await self._mesh.restart(name)

    @contextmanager
    def _outage(self, relays: Collection[str]) -> Iterator[None]:
        self._outages.append(outage := Outage(relays, time.monotonic()))
        yield
        outage.ended_at = time.monotonic()
