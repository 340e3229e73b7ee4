"""Starts the long tasks of a relay or a gate, so that none of them can fail unnoticed.

asyncio keeps a failed task's error until somebody awaits the task, and nobody awaits one that should run for ever. It
also takes a `CancelledError` that escapes from a task for a wanted stop, even if nobody cancelled that task.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager
from traceback import walk_tb
from typing import Any, TypeVar

T = TypeVar("T")

_running: set[asyncio.Task[Any]] = set()  # The loop itself has only weak references to its tasks.


def start_task(work: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
    """Starts a task that may return or be cancelled. Any other end goes at once to the loop's exception handler."""
    task = asyncio.create_task(work, name=getattr(work, "__qualname__", None))
    _running.add(task)
    task.add_done_callback(_check_end)
    return task


@asynccontextmanager
async def running_tasks(*works: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Runs each through `start_task` while the context is open. It then cancels them, and waits for their ends."""
    tasks = [start_task(work) for work in works]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def on_unexpected_error(end: Callable[[Exception], object]) -> None:
    """Calls `end` with each error of a task or a callback of ours. Errors inside the HTTP server are only logged."""

    def handle(loop: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
        error = context.get("exception")
        if isinstance(error, Exception) and _passed_through_our_code(error):
            end(error)
        else:
            loop.default_exception_handler(context)

    asyncio.get_running_loop().set_exception_handler(handle)


def _check_end(task: "asyncio.Task[Any]") -> None:
    """The loop passes what a callback raises to its exception handler."""
    _running.discard(task)
    if task.cancelled() and task.cancelling():
        return
    try:
        task.result()
    except (Exception, KeyboardInterrupt, SystemExit):
        raise
    except BaseException as error:  # such as a stray cancellation, or a panic in a library
        raise RuntimeError(f"the task {task.get_name()} ended with {error!r}") from error


def _passed_through_our_code(error: Exception) -> bool:
    return any(frame.f_globals["__name__"].startswith("airfare.") for frame, _ in walk_tb(error.__traceback__))
