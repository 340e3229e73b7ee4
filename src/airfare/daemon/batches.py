"""Gathers a busy home's requests into batches.

Much of a request's cost is fixed for a step: a synced write, a datagram to each replica, their answers, and caches that
have gone cold. Requests that are taken up together share all of it. Datagrams and timers never wait here, so no cut
is delayed. See journal/what-a-home-costs.md.
"""

import asyncio
import math
from collections.abc import Callable
from typing import Generic, TypeVar

GAP_PER_ITEM_S = 0.015  # the pause after a batch, for each item under way but one. So a lone sender never waits
LONGEST_GAP_S = 0.15  # a start waits three times: for its number, for its answer, and for its subscription

Item = TypeVar("Item")


class Batches(Generic[Item]):
    def __init__(self, take: Callable[[list[Item]], int]) -> None:
        """`take` is given each batch, in order. It returns how many items are under way, with those of the batch."""
        self._take, self._loop = take, asyncio.get_running_loop()
        self._items: list[Item] = []
        self._next_at = -math.inf

    def add(self, item: Item) -> None:
        if not self._items:
            self._loop.call_later(max(self._next_at - self._loop.time(), 0), self._release)
        self._items.append(item)

    def _release(self) -> None:
        items, self._items, now = self._items, [], self._loop.time()
        self._next_at = now + min(GAP_PER_ITEM_S * (self._take(items) - 1), LONGEST_GAP_S)
