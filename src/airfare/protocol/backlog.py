"""Keeps each step of a relay short, however much comes in at once.

A relay sends its heartbeats only when it is polled. One that read a whole flood first would fall silent, take that for
a pause and start afresh, which brings the next flood.
"""

import math
from collections import deque
from collections.abc import Callable

from airfare.protocol.constants import BACKLOG_FIRST_S, STEP_BYTES


class Backlog:
    """Inputs that wait for a later step. The work that one takes is reckoned from its size in bytes."""

    def __init__(self) -> None:
        self._waiting: deque[tuple[int, Callable[[], object]]] = deque()
        self._spent = 0  # in this step
        self._ring_by = math.inf

    def __len__(self) -> int:
        return len(self._waiting)

    @property
    def has_time(self) -> bool:
        """May an input be taken at once?"""
        return not self._waiting and self._spent < STEP_BYTES

    def spend(self, size: int) -> None:
        self._spent += size

    def defer(self, size: int, take: Callable[[], object]) -> None:
        self._waiting.append((size, take))

    def end_step(self, now: float) -> bool:
        """Takes as many of the waiting inputs as there is still time for, and says whether alarms may ring.

        They wait a little for a backlog to be read, since a guard's plan can take longer than a step's inputs.
        """
        while self._waiting and self._spent < STEP_BYTES:
            size, take = self._waiting.popleft()
            self._spent += size
            take()
        self._spent = 0
        if not self._waiting:
            self._ring_by = math.inf
            return True
        self._ring_by = min(self._ring_by, now + BACKLOG_FIRST_S)
        if now < self._ring_by:
            return False
        self._ring_by = math.inf
        return True
