"""Alarms on the time that the world hands in."""

import heapq
import math
from collections.abc import Callable


class Clock:
    def __init__(self, now: float) -> None:
        self.now = now
        self._due: list[tuple[float, int, Alarm]] = []
        self._count = self._swept = 0

    def ring(self, most: float = math.inf) -> None:
        """Runs what is due, and whatever that makes due, up to `most` alarms."""
        due = self._due
        while most and due and due[0][0] <= self.now:
            at, _, alarm = heapq.heappop(due)
            if alarm.at == at:
                alarm.at = math.inf
                most -= 1
                alarm.action()

    def deadline(self) -> float:
        due = self._due
        while due and due[0][2].at != due[0][0]:
            heapq.heappop(due)
        return due[0][0] if due else math.inf

    def add(self, alarm: "Alarm") -> None:
        self._count += 1
        due = self._due
        heapq.heappush(due, (alarm.at, self._count, alarm))
        if len(due) > 2 * self._swept + 256:  # or a cancelled alarm would keep all that it refers to until its time
            due[:] = sorted(entry for entry in due if entry[0] == entry[2].at)
            self._swept = len(due)


class Alarm:
    """Rings once, at the earliest time it was set for."""

    __slots__ = ("action", "at", "clock")

    def __init__(self, clock: Clock, action: Callable[[], None]) -> None:
        self.clock, self.action, self.at = clock, action, math.inf

    @property
    def armed(self) -> bool:
        return self.at < math.inf

    def by(self, at: float) -> None:
        if at < self.at:
            self.at = at
            self.clock.add(self)

    def within(self, seconds: float) -> None:
        self.by(self.clock.now + seconds)

    def move(self, at: float) -> None:
        """Later too. Waking a relay for nothing costs far more than this."""
        if at != self.at:
            self.at = math.inf
            self.by(at)

    def cancel(self) -> None:
        self.at = math.inf
