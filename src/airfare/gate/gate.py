"""Starts a stream for each household that draws heavily, has its cap follow the use, and stops it after."""

import asyncio
import logging
import secrets
import time
from contextlib import aclosing, suppress

from airfare.client import Client, ClientError, send
from airfare.gate.household import SAMPLE_S, Demand, Household, Usage
from airfare.gate.settings import GateSettings
from airfare.gate.table import LEASE_S, Table
from airfare.model.ladder import Kbps
from airfare.model.stream import State, Stream
from airfare.radio.linux.shaping.programs import ProgramError

log = logging.getLogger(__name__)

NAME_PREFIX = "gate "
LOWEST_PRIORITY = -(2**31)
STARTS_PER_SAMPLE = 25  # so that a viewer's start never waits behind hundreds of ours
MAX_STREAMS = 2000  # half of what a home can keep
RENEW_S = LEASE_S / 4


class Gate:
    def __init__(self, settings: GateSettings, light_kbps: float, table: Table, client: Client) -> None:
        self._settings, self._table, self._client = settings, table, client
        self._ladder = settings.ladder(light_kbps)
        self._usages: dict[Household, Usage] = {}
        self._carried: dict[Household, str] = {}  # and the name of each one's stream
        self._counts: dict[Household, int] = {}
        self._counted_at = time.monotonic()

    async def run(self) -> None:
        """Until it is cancelled, when it stops its streams. Raises ProgramError if it cannot install its table."""
        await self._table.install()
        log.info("watching %s", ", ".join(pool.prefix for pool in self._settings.households))
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_lease())
                tasks.create_task(self._stop_leftovers())
                while True:
                    await asyncio.sleep(SAMPLE_S)
                    await self._sample()
                    for household in self._newly_heavy():
                        self._carried[household] = f"{NAME_PREFIX}{household.prefix} {secrets.token_hex(3)}"
                        tasks.create_task(self._carry(household))
        finally:
            await self._table.remove()

    async def _sample(self) -> None:
        try:
            counts = await self._table.read()
        except ProgramError as error:
            log.warning("the gate's table is gone, and is being installed again: %s", error)
            with suppress(ProgramError):
                await self._table.install()
            return
        now = time.monotonic()
        for household in counts.keys() | self._usages.keys():
            count, before = counts.get(household, 0), self._counts.get(household, 0)
            gained = count - before if count >= before else count  # A counter that was dropped starts again at 0.
            if gained or household in self._usages:
                self._note(household, gained / 125 / (now - self._counted_at))
        self._counts, self._counted_at = counts, now

    def _note(self, household: Household, kbps: float) -> None:
        if household not in self._usages:
            self._usages[household] = Usage(self._settings)
        self._usages[household].sample(kbps)
        if household not in self._carried and self._usages[household].demand is Demand.QUIET:
            del self._usages[household]

    def _newly_heavy(self) -> list[Household]:
        waiting = self._usages.keys() - self._carried.keys()
        heavy = [household for household in waiting if self._usages[household].demand is Demand.HEAVY]
        return heavy[: min(STARTS_PER_SAMPLE, MAX_STREAMS - len(self._carried))]

    async def _carry(self, household: Household) -> None:
        """Whatever goes wrong, the household has its light share, and gets a new stream if it is still heavy."""
        name, usage, weight = self._carried[household], self._usages[household], self._settings.weight
        stream = Stream(name, household.to, self._ladder, time.time(), LOWEST_PRIORITY, weight, match=household.match)
        log.debug("%s is drawing heavily", household.prefix)
        try:
            async with asyncio.TaskGroup() as tasks:
                following = tasks.create_task(self._follow(stream, usage))
                await self._steer(name, usage, following)
                following.cancel()
        except* ClientError as errors:
            log.warning("%s has no stream: %s", household.prefix, errors.exceptions[0])
        finally:
            usage.granted_kbps = 0
            del self._carried[household]

    async def _follow(self, stream: Stream, usage: Usage) -> None:
        async with aclosing(send(self._client, stream, retry=True)) as grants:
            async for grant in grants:
                usage.granted_kbps = grant.kbps

    async def _steer(self, name: str, usage: Usage, following: "asyncio.Task[None]") -> None:
        cap: Kbps | None = None
        while usage.demand is not Demand.QUIET and not following.done():
            if (wanted := usage.next_cap(cap)) != cap:
                cap = wanted
                await self._client.cap(name, cap)
            await asyncio.sleep(SAMPLE_S)

    async def _keep_lease(self) -> None:
        """Only while the relay can give grants is traffic that has none held to the light share."""
        while True:
            with suppress(ClientError, ProgramError, TimeoutError):
                if (await asyncio.wait_for(self._client.status(), RENEW_S)).ready:
                    await self._table.renew_lease()
            await asyncio.sleep(RENEW_S)

    async def _stop_leftovers(self) -> None:
        """Those of a gate that crashed. Their households get new streams within seconds, if they still need them."""
        while True:
            try:
                for session in await self._client.sessions():
                    name, running = session.stream.name, session.grant.state is not State.STOPPED
                    if running and name.startswith(NAME_PREFIX) and name not in self._carried.values():
                        await self._client.stop(name)
                return
            except ClientError as error:
                log.warning("waiting for the relay: %s", error)
                await asyncio.sleep(RENEW_S)
