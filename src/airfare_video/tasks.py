"""Ways to end and to wait for tasks, and to share out the work that is done in threads."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from contextlib import asynccontextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

Result = TypeVar("Result")


class Budget:
    """A token bucket, which begins full."""

    def __init__(self, most: float, per_s: float) -> None:
        self._most = most
        self._per_s = per_s
        self._full_at = 0.0

    def spend(self, amount: float) -> bool:
        """Spends all of the amount, or none."""
        if is_enough := max(0, self._full_at - time.monotonic()) * self._per_s + amount <= self._most:
            self.charge(amount)
        return is_enough

    def charge(self, amount: float) -> None:
        """For a cost that is known only afterwards. It may overdraw the budget."""
        self._full_at = max(self._full_at, time.monotonic()) + amount / self._per_s

    async def wait(self) -> None:
        """Returns when it is not overdrawn."""
        while (wait_s := self._full_at - self._most / self._per_s - time.monotonic()) > 0:
            await asyncio.sleep(wait_s)


payer: ContextVar[Budget | None] = ContextVar("payer", default=None)
"""The processor time, in seconds, of the household whose request is being answered."""


@asynccontextmanager
async def beside(work: Coroutine[None, None, None]) -> AsyncIterator[None]:
    task = asyncio.create_task(work)
    try:
        yield
    finally:
        await cancel([task])


async def cancel(tasks: Iterable[asyncio.Task[Any]]) -> None:
    await asyncio.gather(*[task for task in tasks if task.cancel()], return_exceptions=True)


async def outlasting(task: asyncio.Task[Result]) -> Result:
    """Waits for the task's end even if the caller is cancelled, so that no client can start more work by hanging up."""
    try:
        return await asyncio.shield(task)
    finally:
        if not task.done():
            await asyncio.wait([task])
        if not task.cancelled():
            task.exception()  # It would be logged as forgotten if the caller has hung up.


def start_in_thread(work: Callable[[], Result]) -> asyncio.Task[Result]:
    """The processor time is charged to the payer."""

    def timed() -> Result:
        began_s = time.thread_time()
        try:
            return work()
        finally:
            if budget := payer.get():
                budget.charge(time.thread_time() - began_s)

    return asyncio.create_task(asyncio.to_thread(timed))


async def in_thread(work: Callable[[], Result]) -> Result:
    return await outlasting(start_in_thread(work))
