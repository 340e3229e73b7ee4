"""Decides when Python looks through the whole heap for reference cycles.

That is a busy home's longest step by far. Python's own rule counts the objects that have survived a young collection,
even those that have been freed since, so a home with changing streams would collect every few seconds. Here, a full
collection waits until the heap has grown by more than its streams explain. On a small board with thousands of streams,
one takes so long that they all stall. See journal/what-a-home-costs.md and journal/a-small-gateway.md.
"""

import asyncio
import gc
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager

YOUNG_OBJECTS = 5000  # most objects of a request are gone before so many more have been made
MIDDLE_COLLECTIONS = 2
NEVER = 10**9
GROWTH, GROWTH_WHILE_BEHIND = 1.15, 1.5  # of the heap, since the last full collection
BLOCKS_PER_FLOW, BLOCKS_PER_ROW, BLOCKS_PER_REQUEST = 200, 30, 200  # a little more than each really takes


def expected_blocks(flows: int, rows: int, requests: int) -> int:
    return BLOCKS_PER_FLOW * flows + BLOCKS_PER_ROW * rows + BLOCKS_PER_REQUEST * requests


@contextmanager
def collecting_by_growth(is_behind: Callable[[], bool], expected: Callable[[], int] = lambda: 0) -> Iterator[None]:
    """`expected` returns the blocks of memory that are known to be in use."""
    explained = expected()
    loop, usual, blocks = asyncio.get_running_loop(), gc.get_threshold(), sys.getallocatedblocks()

    def check() -> None:
        nonlocal blocks, explained
        unexplained = sys.getallocatedblocks() - max(expected() - explained, 0)
        if unexplained >= blocks * (GROWTH_WHILE_BEHIND if is_behind() else GROWTH):
            gc.collect()
            blocks, explained = sys.getallocatedblocks(), expected()

    def on_collection(phase: str, info: dict[str, int]) -> None:
        if phase == "stop" and info["generation"] == 1:
            loop.call_soon_threadsafe(check)

    gc.set_threshold(YOUNG_OBJECTS, MIDDLE_COLLECTIONS, NEVER)
    gc.callbacks.append(on_collection)
    try:
        yield
    finally:
        gc.callbacks.remove(on_collection)
        gc.set_threshold(*usual)
