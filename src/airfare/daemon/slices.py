"""Spreads work that grows with the number of streams over turns of the event loop, so that it delays no heartbeat."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from itertools import islice
from typing import TypeVar

import msgspec

TURN_ITEMS = 512  # about 5 ms of a server's core

Item = TypeVar("Item")
Outcome = TypeVar("Outcome")


class Slices:
    """All its callers together get one slice in each turn."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()

    async def map(
        self, work: Callable[[Item], Outcome], items: Iterable[Item], most: int = TURN_ITEMS
    ) -> list[Outcome]:
        outcomes, rest = list[Outcome](), iter(items)
        while True:
            async with self._turn:
                outcomes += (some := list(map(work, islice(rest, most))))
                if len(some) < most:
                    return outcomes
                await asyncio.sleep(0)

    async def select(self, is_wanted: Callable[[Item], object], items: Iterable[Item]) -> list[Item]:
        return list(filter(None, await self.map(lambda item: item if is_wanted(item) else None, items)))

    async def json_array(self, items: Iterable[object]) -> AsyncIterator[bytes]:
        """Yields its text in parts."""
        rest, before = iter(items), b"["
        while len(some := await self.map(msgspec.json.encode, islice(rest, TURN_ITEMS))) == TURN_ITEMS:
            yield before + b",".join(some)
            before = b","
        yield (b"" if before == b"," and not some else before) + b",".join(some) + b"]\n"
