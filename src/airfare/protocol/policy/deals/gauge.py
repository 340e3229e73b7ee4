"""Estimates a link's firm capacity: what it can be relied on for while its measured capacity only wobbles."""

import math
from collections import deque

from airfare.protocol.constants import FIRM_S, STEADY_CAPACITY_S, WOBBLE


class Gauge:
    """Computes `firm_kbps`, which the link's guard publishes so that all guards of a group plan with the same figure.

    Any reading from within a steady state will do, once it is divided by `WOBBLE`: no later reading of that steady
    state is lower, and the optimum is computed with no more. The start of a steady state cannot be observed, so the
    figure follows recent readings for the first `FIRM_S` in which the link is steady. After that it changes only if it
    must.
    """

    def __init__(self) -> None:
        self.firm_kbps: float = 0  # 0 while the capacity varies by more than a wobble
        self._kbps = 0.0
        self._past: deque[tuple[float, float]] = deque()  # the time at which each earlier reading ended, and its kbps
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
        """Drops old readings until the rest lie within a wobble, allowing one kbps for their rounding."""
        while self._past:
            readings = self._readings(since=-math.inf)
            if max(readings) <= WOBBLE * (min(readings) + 1):
                return
            self._steady_since, _ = self._past.popleft()
