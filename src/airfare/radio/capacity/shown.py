"""The speed that a fenced link has shown, where that is under its figure. Nothing here does any I/O.

A fence is a share of the airtime, which a link's figure turns into a pace. If that figure is too high, downloads
overflow the air. So a link that sends under a fence is probed, and an overload lowers its figure to what it carried.
"""

import math
from typing import NamedTuple

from airfare.radio.capacity.delivery import Counts, Overload

SAFE = 0.85  # of the speed that an overload shows
SLIGHT = 0.9  # of what is sent, that still arrives
RISE = 0.015  # for each second of a full fence, so that a queue grows slowly
WARY_S, FASTEST_RISE = 10.0, 0.04  # The rise quickens after so long with no overload, as a fade may have ended.
HOLD_S = 120.0  # with no rise, after a rise has found the limit. The next may cost base packets.
BUSY_KBPS, BUSY_S = 200, 2.0  # A link is probed for so long after it has sent this much.
# An idle link is probed this often and for this long, which shows how long a probe takes that meets no queue.
BASELINE_S, BASELINE_TAKES_S = 30.0, 1.5
YIELDING_S = 0.8  # for the radios around to measure the same overload, and to lower their paces
CUT_TAKES_S, SETTLE_S = 0.4, 1.0


class Fenced(NamedTuple):
    """Of a radio whose fence stands."""

    is_full: bool
    yielding_s: float  # for its own downloads and those in reach to give way, if there are any


class ShownSpeed:
    def __init__(self) -> None:
        self.kbps = math.inf
        self.settled_kbps = math.inf  # It follows a cut late. A new tier takes long to build, and the pace goes first.
        self._counted: tuple[float, int] | None = None  # a time, and the bytes sent by then
        self._calm_s = 0.0
        self._busy_at = self._idly_probed_at = self._cut_at = self._held_until = -math.inf

    def wants_probes(self, now: float, counts: Counts | None, *, is_full: bool) -> bool:
        """Call it at each tick while the fence stands."""
        before, self._counted = self._counted, (now, counts.sent) if counts else None
        if before and counts and counts.sent - before[1] > 125 * BUSY_KBPS * (seconds := now - before[0]):
            self._busy_at, full_s = now, min(seconds, 1) * is_full
            self._calm_s += full_s
            if now >= self._held_until:
                self.kbps *= math.exp(full_s * min(RISE * (1 + (self._calm_s / WARY_S) ** 2), FASTEST_RISE))
        if now >= self._cut_at + SETTLE_S:
            self.settled_kbps = self.kbps
        if now >= self._idly_probed_at + BASELINE_S:
            self._idly_probed_at = now
        return now < max(self._busy_at + BUSY_S, self._idly_probed_at + BASELINE_TAKES_S)

    def note(self, now: float, overload: Overload, least_kbps: float) -> None:
        """What it has carried beside others is under its speed. A slight overload after a rise needs no such cut."""
        if overload.lasted_past >= self._cut_at + CUT_TAKES_S:
            is_slight = overload.part > SLIGHT and self.kbps < math.inf
            kbps = SAFE * (self.kbps if is_slight else min(overload.kbps, self.kbps))
            self.kbps = min(max(kbps, least_kbps), self.kbps)
            self._held_until = now + HOLD_S if is_slight and self._calm_s > SETTLE_S else self._held_until
            self._cut_at, self._calm_s = now, 0
