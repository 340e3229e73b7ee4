"""Frees reference cycles without pausing the relay for long.

Python looks at each new object once, which is quick. But it can look at the older ones only all at once, and on a
small board with a thousand streams that takes so long that they all stall. So a large heap is collected in short steps:

1. Mark whatever can be reached from the modules and the tasks. The old objects with no mark are the *suspects*.
2. Divide the suspects into groups that do not refer to each other.
3. Move a few groups at a time to the youngest generation, and have Python collect that.

The relay runs between the steps, so a suspect may be in use after all. That is harmless, since only Python's own
collector decides what is freed. See journal/collecting-garbage-in-steps.md.
"""

import asyncio
import ctypes
import gc
import sys
import time
from collections import defaultdict, deque
from collections.abc import Generator, Iterator
from contextlib import contextmanager
from typing import TypeAlias

from airfare.tasks import start_task

YOUNG_OBJECTS = 5000  # most objects of a request are gone before so many more have been made
NEVER = 10**9
GROWTH = 1.15  # of the heap, from its smallest size since the last collection
HURRIED_GROWTH = 1.5  # of the heap, during a collection
RECOVERY_S = 30  # After a start, the heap grows because streams come back, so a large one is left alone for this long.
SMALL_HEAP_BLOCKS = 100_000  # beyond those at the start. That is 400 streams, and 0.3 s on a small board
STEP_OBJECTS = 200
BATCH_OBJECTS = 5000  # suspects in one collection, unless a single group has more
WORK_S, REST_S = 0.002, 0.06  # so a large heap's collection takes 3% of the relay's time while it lasts
PAGE_BYTES, OBJECT_BYTES = 2**20, 32  # No two objects that can be in a cycle are closer together than the second.

Steps: TypeAlias = Iterator[None]
Group: TypeAlias = list[object]

_TAKES_AN_OBJECT = ctypes.PYFUNCTYPE(None, ctypes.py_object)
_untrack = _TAKES_AN_OBJECT(("PyObject_GC_UnTrack", ctypes.pythonapi))
_track = _TAKES_AN_OBJECT(("PyObject_GC_Track", ctypes.pythonapi))


@contextmanager
def collecting_by_growth() -> Iterator[None]:
    """Takes over the collection of old objects, and does it whenever the heap has grown."""
    loop, usual, has_allocated = asyncio.get_running_loop(), gc.get_threshold(), asyncio.Event()

    def on_collection(phase: str, _: dict[str, int]) -> None:
        if phase == "stop":
            loop.call_soon_threadsafe(has_allocated.set)

    gc.set_threshold(YOUNG_OBJECTS, NEVER, NEVER)
    gc.callbacks.append(on_collection)
    collecting = start_task(_collect_when_grown(has_allocated, sys.getallocatedblocks()))
    try:
        yield
    finally:
        collecting.cancel()
        gc.callbacks.remove(on_collection)
        gc.set_threshold(*usual)


async def _collect_when_grown(has_allocated: asyncio.Event, first_blocks: int) -> None:
    least_blocks, recovers_until = first_blocks, time.monotonic() + RECOVERY_S
    while True:
        await has_allocated.wait()
        has_allocated.clear()
        blocks = sys.getallocatedblocks()
        least_blocks = min(least_blocks, blocks)
        is_small = blocks < first_blocks + SMALL_HEAP_BLOCKS
        if blocks < least_blocks * GROWTH or not (is_small or time.monotonic() > recovers_until):
            continue
        if is_small:
            gc.collect()
        else:
            steps = collect_in_steps([sys.modules, *asyncio.all_tasks()])
            await _take_slowly(steps, blocks * HURRIED_GROWTH)
        least_blocks = min(blocks, sys.getallocatedblocks())  # What was made meanwhile has not been looked at.


async def _take_slowly(steps: Steps, most_blocks: float) -> None:
    """Once the heap has outgrown `most_blocks`, it only lets the relay have its turn, so that it keeps up."""
    rest_at = time.monotonic() + WORK_S
    for _ in steps:
        if time.monotonic() > rest_at:
            await asyncio.sleep(0 if sys.getallocatedblocks() >= most_blocks else REST_S)
            rest_at = time.monotonic() + WORK_S


def collect_in_steps(roots: list[object]) -> Steps:
    """Frees the cycles that were garbage when it began. The `roots` should lead to nearly all that is in use."""
    suspects = yield from _find_suspects(roots)
    groups = yield from _divide(suspects)
    while groups:
        batch = groups.pop()
        while groups and len(batch) + len(groups[-1]) <= BATCH_OBJECTS:
            batch += groups.pop()
        _make_young(batch)
        batch.clear()
        gc.collect(0)
        yield


class _Marks:
    """A set of objects that neither keeps them alive nor takes much memory: one byte for each possible address."""

    def __init__(self) -> None:
        self._pages: dict[int, bytearray] = defaultdict(lambda: bytearray(PAGE_BYTES // OBJECT_BYTES))

    def add(self, each: object) -> bool:
        """Returns whether it is new to the set."""
        number, offset = divmod(id(each), PAGE_BYTES)
        page, place = self._pages[number], offset // OBJECT_BYTES
        is_new, page[place] = not page[place], 1
        return is_new


def _find_suspects(unvisited: list[object]) -> Generator[None, None, list[object]]:
    gc.collect(0)
    marks = _Marks()  # Python lists a generation by age, so all that follows this object there is too new to judge.
    gc.collect(0)
    while unvisited:
        fresh = filter(marks.add, _take_some(unvisited))
        unvisited += filter(gc.is_tracked, gc.get_referents(*fresh))
        yield
    old = gc.get_objects(1)
    while old and old.pop() is not marks:
        if len(old) % STEP_OBJECTS == 0:
            yield
    suspects: list[object] = []
    for generation in old, gc.get_objects(2):
        while generation:
            suspects += filter(marks.add, _take_some(generation))
            yield
    return suspects


def _divide(suspects: list[object]) -> Generator[None, None, list[Group]]:
    """Python frees a cycle only if it is collected together with all the garbage that refers to it."""
    group_of: dict[int, Group] = {}
    unvisited: list[object] = []
    while suspects:
        unvisited += (some := _take_some(suspects))
        group_of.update({id(each): [each] for each in some})
        yield
    while unvisited:
        for each in _take_some(unvisited):
            for other in group_of.keys() & map(id, gc.get_referents(each)):
                _merge(group_of, group_of[id(each)], group_of[other])
        yield
    groups: dict[int, Group] = {}
    while group_of:
        for _ in range(min(STEP_OBJECTS, len(group_of))):
            _, group = group_of.popitem()
            groups[id(group)] = group
        yield
    return list(groups.values())


def _merge(group_of: dict[int, Group], one: Group, other: Group) -> None:
    if one is not other:
        smaller, larger = sorted((one, other), key=len)
        larger += smaller
        group_of.update(dict.fromkeys(map(id, smaller), larger))


def _take_some(objects: list[object]) -> list[object]:
    some = objects[-STEP_OBJECTS:]
    del objects[-STEP_OBJECTS:]
    return some


def _make_young(objects: list[object]) -> None:
    """Python puts an object in the youngest generation when it begins to track it, and aborts if it already does.

    So nothing may track an object between its two calls, as a write to a dictionary would. No Python code runs
    between them, in any thread, because the loop is in C and the collector is off.
    """
    gc.disable()
    try:
        deque(zip(map(_untrack, objects), map(_track, objects), strict=True), maxlen=0)
    finally:
        gc.enable()
