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
        self.waiting: deque[tuple[int, Callable[[], object]]] = deque()
        self._spent = 0  # in this step
        self._ring_by = math.inf

    def admit(self, size: int) -> bool:
        """Spends time on an input at once, if this step has any left."""
        if self.waiting or self._spent >= STEP_BYTES:
            return False
        self._spent += size
        return True

    def defer(self, size: int, take: Callable[[], object]) -> None:
        self.waiting.append((size, take))

    def end_step(self, now: float) -> bool:
        """Takes as many of the waiting inputs as there is still time for, and says whether alarms may ring.

        They wait a little for a backlog to be read, since a guard's plan can take longer than a step's inputs.
        """
        while self.waiting and self._spent < STEP_BYTES:
            size, take = self.waiting.popleft()
            self._spent += size
            take()
        self._spent = 0
        if not self.waiting:
            self._ring_by = math.inf
            return True
        self._ring_by = min(self._ring_by, now + BACKLOG_FIRST_S)
        if now < self._ring_by:
            return False
        self._ring_by = math.inf
        return True
