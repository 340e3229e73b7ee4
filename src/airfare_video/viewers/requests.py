"""Bounds the work that one household's requests can cause, since one event loop sends everybody's video."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from airfare_video.errors import TooMany
from airfare_video.tasks import Budget, payer

MAX_REQUESTS = 128
"""Under way at once. Behind a proxy, nothing else bounds a household's connections."""
TURNS = 2
"""A long playlist takes megabytes and processor time until it is sent, so a household's other requests wait."""
WORK_AT_ONCE_S, WORK_SHARE = 5.0, 0.2
"""A household's processor time: at once, and in the long run. That in threads counts, as they share the loop's lock."""
REQUEST_S = 0.002
"""What each request is charged for its time on the event loop. That allows 100 a second."""


class Turns:
    """Lets a few requests be worked on at a time, and none while their payer is over its budget."""

    def __init__(self) -> None:
        self._free = asyncio.Semaphore(TURNS)

    async def __aenter__(self) -> None:
        await self._free.acquire()
        try:
            if budget := payer.get():
                await budget.wait()
        except asyncio.CancelledError:
            self._free.release()
            raise

    async def __aexit__(self, *_: object) -> None:
        self._free.release()


class Requests:
    def __init__(self) -> None:
        self.under_way = 0
        self.manifests = Turns()
        self.lookups = Turns()  # for segments, which must not wait for a held manifest
        self.inquiries = Turns()  # a village's, which must not hold up its channels
        self._work = Budget(WORK_AT_ONCE_S, WORK_SHARE)
        self._queue = asyncio.Lock()

    @asynccontextmanager
    async def one(self, is_charged: bool) -> AsyncIterator[None]:
        """Waits until the household may have another. Raises TooMany."""
        if self.under_way >= MAX_REQUESTS:
            raise TooMany("Your address has too many requests under way.")
        self.under_way += 1
        token = payer.set(self._work if is_charged else None)
        try:
            if is_charged:
                async with self._queue:
                    await self._work.wait()
                    self._work.charge(REQUEST_S)
            yield
        finally:
            payer.reset(token)
            self.under_way -= 1
