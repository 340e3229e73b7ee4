"""Spaces out one viewer's bytes, over however many connections it opens."""

import asyncio
import time

SLICE_S = 0.02
"""Bytes go out this much at a time, so a cut takes effect this soon."""
CREDIT_S = 0.02
"""What idle time earns on any path. It makes up for timers that wake late."""
MOST_CREDIT_S = 0.25
"""Idle time also earns the round trip that each request costs, up to the burst that a relay's shaper lets through."""


class Pacer:
    def __init__(self) -> None:
        self.kbps = 0.0
        self.round_trip_s = 0.0
        self._turn = asyncio.Lock()
        self._free_at = 0.0

    async def take(self, wanted: int) -> int:
        """Waits for a turn, and returns how many of the wanted bytes may go now: none while the rate is 0."""
        async with self._turn:
            await asyncio.sleep(max(0, self._free_at - time.monotonic()))
            bytes_per_s = self.kbps * 125
            if not bytes_per_s:
                return 0
            allowed = min(wanted, max(1, int(bytes_per_s * SLICE_S)))
            self.charge(allowed)
            return allowed

    def charge(self, sent: int) -> None:
        """Counts bytes against the rate, if there is one."""
        if self.kbps:
            credit_s = min(CREDIT_S + self.round_trip_s, MOST_CREDIT_S)
            self._free_at = max(self._free_at, time.monotonic() - credit_s) + sent / (self.kbps * 125)


class Allowance:
    """A token bucket, which begins full."""

    def __init__(self, most: float, per_s: float) -> None:
        self._most = most
        self._per_s = per_s
        self._full_at = 0.0

    @property
    def full(self) -> bool:
        return self._full_at <= time.monotonic()

    def spend(self, amount: float) -> bool:
        """Spends all of the amount, or none."""
        now = time.monotonic()
        full_at = max(self._full_at, now) + amount / self._per_s
        if full_at > now + self._most / self._per_s:
            return False
        self._full_at = full_at
        return True
