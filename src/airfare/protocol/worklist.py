"""Work that can come for thousands of streams at once, done a slice at a time so that heartbeats go out between."""

from collections.abc import Callable, Iterable
from itertools import islice
from typing import Generic, TypeVar

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import SLICE, SLICE_GAP_S

Item = TypeVar("Item")


class Worklist(Generic[Item]):
    def __init__(self, clock: Clock, work: Callable[[Item], None]) -> None:
        self._work = work
        self._waiting: dict[Item, None] = {}  # oldest first
        self._alarm = Alarm(clock, self._do_a_slice)

    def add(self, items: Iterable[Item]) -> None:
        """The first slice is done at once, unless others are waiting."""
        self._waiting.update(dict.fromkeys(items))
        if not self._alarm.armed:
            self._do_a_slice()

    def discard(self, item: Item) -> None:
        self._waiting.pop(item, None)

    def _do_a_slice(self) -> None:
        for item in list(islice(self._waiting, SLICE)):
            if item in self._waiting:
                del self._waiting[item]
                self._work(item)
        if self._waiting:
            self._alarm.within(SLICE_GAP_S)
