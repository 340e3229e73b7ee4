"""A queue for work that can concern thousands of streams. It runs in slices, so that heartbeats go out in between."""

import math
from collections.abc import Callable, Iterable
from itertools import islice
from typing import Generic, TypeVar

from airfare.protocol.clock import Alarm, Clock, VitalAlarm
from airfare.protocol.constants import SLICE, SLICE_GAP_S, SLICE_S

Item = TypeVar("Item")


class Worklist(Generic[Item]):
    def __init__(
        self,
        clock: Clock,
        work: Callable[[Item], None],
        *,
        vital: bool = False,
        favoured: bool = False,
        most: int = SLICE,
    ) -> None:
        """`most` is the size of a slice. A vital list does a whole one in every step, however far behind the relay is.

        A favoured list has a slice's time to itself in every step, where the others share one.
        """
        self._work, self._is_vital, self._is_favoured, self._most = work, vital, favoured, most
        self._time_is_up_at = -math.inf  # by the stopwatch
        self._waiting: dict[Item, None] = {}  # oldest first
        self._clock = clock
        self._alarm = (VitalAlarm if vital or favoured else Alarm)(clock, self._do_a_slice)
        self._slice_at, self._left = -math.inf, 0  # when the current slice began, and how many more items it may take

    def __contains__(self, item: Item) -> bool:
        return item in self._waiting

    def add(self, items: Iterable[Item]) -> None:
        """Adds items. They are processed at once if the current slice has room and no others are waiting."""
        self._waiting.update(dict.fromkeys(items))
        if self._waiting and not self._alarm.armed:
            self._do_a_slice()

    @property
    def is_done(self) -> bool:
        return not self._waiting

    def discard(self, item: Item) -> None:
        self._waiting.pop(item, None)

    @property
    def _has_time(self) -> bool:
        return self._clock.stopwatch() < self._time_is_up_at if self._is_favoured else self._clock.has_time

    def _do_a_slice(self) -> None:
        if self._slice_at != self._clock.now:
            self._slice_at, self._left = self._clock.now, self._most
            if self._is_favoured:
                self._time_is_up_at = self._clock.stopwatch() + SLICE_S
        for item in list(islice(self._waiting, max(self._left, 0))):
            if item in self._waiting:
                self._left -= 1
                del self._waiting[item]
                self._work(item)
                if not (self._is_vital or self._has_time):
                    self._left = 0
                    break
        if self._waiting:
            self._alarm.within(SLICE_GAP_S)
