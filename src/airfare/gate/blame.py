"""Guesses which direction a queue is in, where no witness gives timestamps. Nothing here does any I/O.

A link that queues uploads delivers exactly its capacity of them, and a queue of downloads slows uploads by delaying
their acknowledgements. So once the uploads' capacity is known, their rate tells the two apart. Until then the uploads
are tried first. If slowing one direction does not shorten the queue, its cut is undone and the other is tried.
"""

import math
from collections import deque

from airfare.gate.capacity import LEAST_KBPS, Capacity
from airfare.gate.delays import Totals
from airfare.gate.numbers import Direction

TRIAL_S, TRIAL_TRIPS = 1.0, 3  # A trial lasts so long, and so many round trips, since senders are slow to hear of it.
FULL_TRIAL_S = 4.0  # more, for uploads that arrive at their known capacity
UPLOADING_S = 5.0  # for which a link counts as having uploads after their last bytes, since a cut can pause them
FULL, SHRINKING = 0.9, 0.9


class Blame:
    def __init__(self) -> None:
        self._round_trips_s: deque[float] = deque(maxlen=40)
        self._arrived: deque[Totals] = deque(maxlen=8)
        self._blamed: Direction | None = None
        self._blamed_at = self._uploaded_at = -math.inf
        self._full_kbps: float | None = None  # of uploads, when cutting them last drained a queue
        self._kbps = 0.0  # at which they are arriving

    def note(self, round_trip_s: float, arrived: Totals) -> None:
        """Takes each round's delay, and what had come up the link by then."""
        self._round_trips_s.append(round_trip_s)
        self._arrived.append(arrived)
        if (seconds := arrived.at - (first := self._arrived[0]).at) > 0:
            self._kbps = (arrived.kbit - first.kbit) / seconds
            if arrived.elastic_kbit - first.elastic_kbit > LEAST_KBPS * seconds:
                self._uploaded_at = arrived.at

    def drop(self, up: Capacity) -> None:
        """There is no queue, or its direction is known."""
        if self._blamed is Direction.UP and up.is_cut:
            self._full_kbps = up.kbps
        self._blamed = None

    def direction(self, now: float, capacities: tuple[Capacity, ...]) -> Direction:
        """Of the present queue."""
        is_full = self._full_kbps is not None and self._kbps >= FULL * self._full_kbps
        if now > self._uploaded_at + UPLOADING_S:
            self._blame(now, Direction.DOWN, capacities)
        elif self._blamed is None:
            down, up = capacities
            is_likelier = down.is_testing and not up.is_testing if self._full_kbps is None else not is_full
            self._blame(now, Direction.DOWN if is_likelier else Direction.UP, capacities)
        elif self._round_trips_s[-1] >= SHRINKING * (most_s := max(self._round_trips_s)):
            trial_s = TRIAL_S + TRIAL_TRIPS * most_s
            if self._full_kbps is not None and is_full == (self._blamed is Direction.UP):
                trial_s += FULL_TRIAL_S * is_full
            elif self._full_kbps is not None:
                trial_s = TRIAL_S
            if now > self._blamed_at + trial_s:
                self.try_the_other(now, capacities)
        assert self._blamed is not None
        return self._blamed

    def try_the_other(self, now: float, capacities: tuple[Capacity, ...]) -> None:
        self._blame(now, Direction.UP if self._blamed is Direction.DOWN else Direction.DOWN, capacities)

    def _blame(self, now: float, direction: Direction, capacities: tuple[Capacity, ...]) -> None:
        if direction is not self._blamed:
            capacities[1 - direction].undo()
            self._blamed, self._blamed_at = direction, now
