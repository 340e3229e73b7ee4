"""Spaces out one viewer's bytes, over however many connections it opens."""

import asyncio
import time

SLICE_S = 0.02
"""Bytes go out this much at a time, so a cut takes effect this soon."""
CREDIT_S = 0.02
"""The most that idle time earns. It makes up for timers that wake late."""


class Pacer:
    def __init__(self) -> None:
        self.kbps = 0.0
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
            self._free_at = max(self._free_at, time.monotonic() - CREDIT_S) + allowed / bytes_per_s
            return allowed
