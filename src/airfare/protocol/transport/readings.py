"""Remembers our radio's latest readings of one link, for the seats of a link that nobody can measure any more."""

import math
from collections import deque
from typing import NamedTuple

from airfare.protocol.transport.constants import KEPT_READINGS


class Reading(NamedTuple):
    kbps: float
    ended_at: float


class PastReadings:
    """Only readings of a link that was up are kept."""

    def __init__(self) -> None:
        self._readings: deque[Reading] = deque(maxlen=KEPT_READINGS)

    @property
    def last(self) -> Reading:
        return self._readings[-1] if self._readings else Reading(0, -math.inf)

    def add(self, kbps: float, ended_at: float) -> None:
        if kbps:
            self._readings.append(Reading(kbps, ended_at))

    def at(self, then: float) -> float:
        """Returns the reading of a recent time, or 0 if no reading has ended since."""
        return next((kbps for kbps, ended_at in self._readings if ended_at > then), 0)
