"""Spreads work that grows with the number of streams over turns of the event loop, so that it delays no heartbeat."""

import asyncio
from collections.abc import Callable, Iterable
from itertools import islice
from typing import TypeVar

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
