"""The capacity that a link can be counted on for, while its measured capacity only wobbles."""

import math
from collections import deque

from airfare.protocol.constants import FIRM_S, STEADY_CAPACITY_S, WOBBLE


class Gauge:
    """A link's guard keeps one, and publishes `firm_kbps`, so that all guards of a group plan with the same figure.

    Any reading from within a steady state will do, once it is divided by `WOBBLE`: no later reading of that steady
    state is lower, and the optimum is given no more. Nobody can tell when a steady state began, so the figure follows
    recent readings for as long as the link's steadiness is new. After that it moves only if it must.
    """

    def __init__(self) -> None:
        self.firm_kbps: float = 0  # or 0, while the capacity does more than wobble
        self._kbps = 0.0
        self._past: deque[tuple[float, float]] = deque()  # earlier readings within the band, and when each ended
        self._steady_since = -math.inf
        self._born_at = math.inf

    def read(self, now: float, kbps: float) -> None:
        self._born_at = min(self._born_at, now)
        was_still = not self._past
        if self._kbps and kbps != self._kbps:
            self._past.append((now, self._kbps))
        self._kbps = kbps
        while self._past and self._past[0][0] <= now - FIRM_S:
            self._past.popleft()
        self._forget_what_was_no_wobble()
        if now < self._steady_since + STEADY_CAPACITY_S:
            self.firm_kbps = 0
        elif not self._past:
            self.firm_kbps = kbps
        else:
            is_new = now < max(self._steady_since, self._born_at) + FIRM_S
            lowest = min(self._readings(since=-math.inf))
            is_wrong = not int(lowest / WOBBLE) <= self.firm_kbps <= kbps
            if is_new or was_still or is_wrong:
                self.firm_kbps = int(max(self._readings(since=now - FIRM_S / 2)) / WOBBLE)

    def _readings(self, since: float) -> list[float]:
        return [self._kbps, *[kbps for ended_at, kbps in self._past if ended_at > since]]

    def _forget_what_was_no_wobble(self) -> None:
        """Readings may be rounded to whole kbps, so a wobble can look one kbps wider than it is."""
        while self._past:
            readings = self._readings(since=-math.inf)
            if max(readings) <= WOBBLE * (min(readings) + 1):
                return
            self._steady_since, _ = self._past.popleft()
