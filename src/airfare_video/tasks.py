"""Ways to end and to wait for tasks."""

import asyncio
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

Result = TypeVar("Result")


async def cancel(tasks: Iterable[asyncio.Task[Any]]) -> None:
    await asyncio.gather(*[task for task in tasks if task.cancel()], return_exceptions=True)


async def outlasting(task: asyncio.Task[Result]) -> Result:
    """Waits for the task's end even if the caller is cancelled, so that no client can start more work by hanging up."""
    try:
        return await asyncio.shield(task)
    finally:
        if not task.done():
            await asyncio.wait([task])


async def in_thread(work: Callable[[], Result]) -> Result:
    return await outlasting(asyncio.create_task(asyncio.to_thread(work)))
