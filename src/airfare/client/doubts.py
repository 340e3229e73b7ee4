"""Tells which streams a home can say nothing about until a replica is back. One request serves all who ask."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from time import monotonic

from airfare.client.errors import ClientError
from airfare.model.status import RelayStatus

FRESH_S = 1.0


class Doubts:
    def __init__(self, read_status: Callable[[], Awaitable[RelayStatus]]) -> None:
        self._read_status, self._reading = read_status, asyncio.Lock()
        self._names: frozenset[str] = frozenset()
        self._awaits_disks = False
        self._read_at = -math.inf

    async def include(self, name: str) -> bool:
        """Whether the home has just said that it waits for a replica. Ask only about a stream that gets no answer.

        The home does not name a stream whose stop it cannot confirm, or one that only the absent replica knows of.
        """
        async with self._reading:
            if monotonic() > self._read_at + FRESH_S:
                self._names, self._awaits_disks = frozenset(), False
                with suppress(ClientError):
                    status = await self._read_status()
                    self._names, self._awaits_disks = frozenset(status.in_doubt), status.disks_read is not None
                self._read_at = monotonic()
            return self._awaits_disks or name in self._names
