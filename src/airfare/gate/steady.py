"""The capacity that streams are admitted against. It is steadier than the one that households are held to.

A household loses little to a wrong cut, or to a rise too far. A stream would be preempted by the one, and would lose
packets to the other. So this figure falls only for a queue that has been confirmed. It then rises only to what the link
has carried, until a pause is over. The pause doubles each time that the same capacity is found.
"""

import math

FIRST_PAUSE_S, LAST_PAUSE_S = 4.0, 32.0
SAME = 1.25  # Two capacities within this factor count as one.


class SteadyCapacity:
    def __init__(self) -> None:
        self._kbps = self._before_kbps = self._found_kbps = math.inf
        self._rises_at, self._pause_s = -math.inf, FIRST_PAUSE_S

    def kbps(self, now: float, learned_kbps: float) -> float:
        if now >= self._rises_at:
            self._kbps = max(self._kbps, learned_kbps)
        return self._kbps

    def fall(self, now: float, kbps: float, *, is_new: bool) -> None:
        """Unless it `is_new`, it corrects the last fall."""
        if is_new:
            is_again = now < self._rises_at + LAST_PAUSE_S and is_same(kbps, self._found_kbps)
            self._pause_s = min(2 * self._pause_s, LAST_PAUSE_S) if is_again else FIRST_PAUSE_S
            self._before_kbps = self._kbps
        self._kbps, self._found_kbps, self._rises_at = min(kbps, self._before_kbps), kbps, now + self._pause_s

    def undo(self) -> None:
        self._kbps = self._before_kbps

    def note_carried(self, kbps: float) -> None:
        """With no queue."""
        self._kbps = max(self._kbps, kbps)


def is_same(kbps: float, other_kbps: float) -> bool:
    return other_kbps / SAME < kbps < other_kbps * SAME
