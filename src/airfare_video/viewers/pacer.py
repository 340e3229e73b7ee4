"""Spaces out one household's bytes, over however many connections it opens."""

import asyncio
import time

from airfare.client.feed import WAKING_S
from airfare.model.stream import QUIET_S

SLICE_S = 0.02
"""Bytes go out this much at a time, so a cut takes effect this soon."""
LEAST_PORTION = 0.1
"""Of a slice. Shorter turns would cost too much processor time."""
CREDIT_S = 0.02
"""What idle time earns on any path. It makes up for timers that wake late."""
MOST_CREDIT_S = 0.7
"""Idle time also earns the round trip that each request costs, up to this much."""
LATE_S = 0.25
"""In a busy origin a turn may come late, and then makes up for this much of the lost time."""
DRAIN_S = 1.0
"""News of a fade takes about this long to arrive. What was sent too fast meanwhile stands in a queue on the path."""


class Pacer:
    def __init__(self, kbps: float = 0.0) -> None:
        self.kbps = kbps
        self.round_trip_s = 0.0
        self._turn = asyncio.Lock()
        self._free_at = self._drained_at = self._base_kbps = 0.0

    @property
    def _credit_s(self) -> float:
        return min(CREDIT_S + self.round_trip_s, MOST_CREDIT_S)

    def set_rate(self, kbps: float, base_kbps: float = 0.0) -> None:
        """After a cut it sends only `base_kbps` until the queue has drained. Every later answer would wait in that."""
        if 0 < kbps < self.kbps:
            self._drained_at = time.monotonic() + DRAIN_S * min(1, self.kbps / kbps - 1)
            if not base_kbps:
                self._free_at = max(self._free_at, self._drained_at)
        self.kbps, self._base_kbps = kbps, min(base_kbps, kbps)

    async def take(self, wanted: int, portion: float = 1) -> int:
        """Waits for a turn, and returns how many of the wanted bytes may go now: none while the rate is 0.

        Those who take turns share the rate by their portions of a slice.
        """
        self.charge(0)
        async with self._turn:
            due_at = max(self._free_at, now := time.monotonic())
            await asyncio.sleep(due_at - now)
            if time.monotonic() > due_at + QUIET_S:  # The origin was paused, and its grant is about to be stalled.
                await asyncio.sleep(WAKING_S)
                return 0
            if not self.kbps:
                return 0
            now = time.monotonic()
            self._free_at = max(self._free_at, now - max(self._credit_s, LATE_S))
            due_s = max(max(portion, LEAST_PORTION) * SLICE_S, now - self._free_at)
            kbps = self._base_kbps if self._base_kbps and now < self._drained_at else self.kbps
            allowed = min(wanted, max(1, int(kbps * 125 * due_s)))
            self._free_at += allowed / (kbps * 125)
            return allowed

    def charge(self, sent: int) -> None:
        """Counts bytes against the rate, if there is one."""
        if not self._turn.locked():
            self._free_at = max(self._free_at, time.monotonic() - self._credit_s)
        if self.kbps:
            self._free_at += sent / (self.kbps * 125)
