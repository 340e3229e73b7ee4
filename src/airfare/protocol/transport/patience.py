"""How much longer to wait for a neighbour whose air loses far more than the 5% that the promises allow for.

There, a verdict within the promised time would often be false, and a false one stalls streams.
"""

import math

from airfare.protocol.constants import (
    LAPSE_MEMORY_S,
    LOST_PROBE_LAPSES,
    MAX_PATIENCE_S,
    PATIENCE_PER_LAPSE_S,
    USUAL_LAPSES,
)

MAX_OPEN_PROBES = 16


class Patience:
    """Keeps a fading count of lapses: the times that the neighbour was overdue."""

    def __init__(self) -> None:
        self._lapses = 0.0
        self._counted_at = -math.inf
        self._open_probes: dict[int, float] = {}  # for each urgent probe, when its answer is no longer coming

    def seconds(self, now: float) -> float:
        unusual = max(0, self._faded(now) - USUAL_LAPSES)
        return min(unusual * PATIENCE_PER_LAPSE_S, MAX_PATIENCE_S)

    def on_lapse(self, now: float) -> None:
        self._count(1, now)

    def on_probe(self, number: int, lost_at: float) -> None:
        if len(self._open_probes) < MAX_OPEN_PROBES:
            self._open_probes[number] = lost_at

    def on_pong(self, number: int, now: float) -> None:
        """A relay that was only paused answers every probe, in order. One that skips a probe has lost all copies."""
        self._open_probes.pop(number, None)
        lost = [probe for probe, lost_at in self._open_probes.items() if probe < number and lost_at < now]
        for probe in lost:
            del self._open_probes[probe]
        if lost:
            self._count(LOST_PROBE_LAPSES, now)

    def on_outage(self) -> None:
        """Probes that an outage swallowed say nothing about the air."""
        self._open_probes.clear()

    def _count(self, lapses: float, now: float) -> None:
        self._lapses = self._faded(now) + lapses
        self._counted_at = now

    def _faded(self, now: float) -> float:
        return self._lapses * math.exp((self._counted_at - now) / LAPSE_MEMORY_S)
