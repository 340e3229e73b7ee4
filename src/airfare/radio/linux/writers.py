"""Runs the tasks that write to the kernel. Any change wakes them all, and each works out for itself what differs."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable


class Writers:
    def __init__(self) -> None:
        self.is_closing = False
        self._woken: list[asyncio.Event] = []

    def wake(self) -> None:
        """Whatever changes while one of them is writing goes into its next turn."""
        for each in self._woken:
            each.set()

    def close(self) -> None:
        self.is_closing = True
        self.wake()

    async def run(self, write: Callable[[], Awaitable[None]], due_at: Callable[[], float] = lambda: math.inf) -> None:
        """Calls `write` after each change, and at the time that `due_at` gives, until `close`."""
        self._woken.append(woken := asyncio.Event())
        while not self.is_closing:
            woken.clear()
            await write()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(due_at() - time.monotonic() if due_at() < math.inf else None):
                    await woken.wait()
