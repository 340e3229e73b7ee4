"""Limits a relay's streams to what its processor can cut in time.

A deep fade makes a burst of work for every stream, and a slow relay's long steps make its neighbours send everything
again. So the number falls much faster than the speed does. It comes from measurement, as in journal/a-least-speed.md.
"""

import math
from collections import deque

from airfare.protocol.constants import SPEED_GAP_S, SPEED_READINGS

# For each least share of a server's core, the most streams that may begin at a relay, cross it or end there.
MOST_STREAMS = {1 / 8: math.inf, 1 / 10: 60, 1 / 13: 40, 1 / 20: 24, 1 / 32: 12}


def most_streams_at(share: float) -> float:
    return next((most for least, most in MOST_STREAMS.items() if share >= least - 1e-9), 0)


class Speed:
    """The best of the latest readings counts, so that a short spell of other work on the machine refuses nothing."""

    def __init__(self) -> None:
        self.share = 1.0
        self.due_at = -math.inf  # of the next reading
        self._readings: deque[float] = deque(maxlen=SPEED_READINGS)

    def on_reading(self, now: float, share: float) -> None:
        self._readings.append(share)
        self.share, self.due_at = max(self._readings), now + SPEED_GAP_S
