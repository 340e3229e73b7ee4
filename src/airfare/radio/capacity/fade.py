"""Remembers that a link has proved to be far slower than its figure, and raises its capacity once trains are fast.

Otherwise a link with a light load would keep a low capacity for good, since nothing would fill it.
"""

import math

from airfare.radio.capacity.readings import Reading

OVER = 2.0  # Trains must arrive this many times faster than the capacity.
WATCH_S = 15.0  # for which trains go on afterwards
RELAPSE_S = 60.0  # A new fall this soon shows that the trains may have misled, and makes the next return wait.
FIRST_WAIT_S, MOST_WAIT_S, BACK_OFF = 15.0, 600.0, 4


class Fade:
    def __init__(self) -> None:
        self._is_on = False
        self._ended_at = -math.inf
        self._wait_s = 0.0
        self._too_much_kbps = math.inf  # the highest load in the last spell of congestion

    def wants_a_train(self, now: float) -> bool:
        return self._is_on or now < self._ended_at + WATCH_S

    def note(self, now: float, kbps: float, depth: float, reading: Reading) -> None:
        """Takes the present capacity, and the factor by which that is under the first."""
        if depth <= OVER:
            self._is_on = False
        elif reading.most_kbps < OVER * kbps:
            self.begin(now)

    def note_congestion(self, load_kbps: float, *, is_new: bool) -> None:
        self._too_much_kbps = load_kbps if is_new else max(self._too_much_kbps, load_kbps)

    def note_ease(self, now: float, load_kbps: float, depth: float) -> None:
        """A link that easily carries the load which congested it has had a dip, even if no train has timed that."""
        if depth > OVER and load_kbps >= self._too_much_kbps > 0:
            self._too_much_kbps = math.inf
            self.begin(now)

    def begin(self, now: float) -> None:
        if not self._is_on:
            self._is_on, is_a_relapse = True, now < self._ended_at + RELAPSE_S
            self._wait_s = min(BACK_OFF * self._wait_s or FIRST_WAIT_S, MOST_WAIT_S) if is_a_relapse else 0

    def may_end(self, at: float, cut_at: float) -> bool:
        return self._is_on and at >= cut_at + self._wait_s

    def restored_kbps(self, now: float, kbps: float, reading: Reading, cut_at: float) -> float | None:
        """Takes the present capacity. Returns a higher one if two trains since the last cut bear that out."""
        since, carried_kbps = reading.carried
        if not self.may_end(since, cut_at) or carried_kbps < OVER * kbps:
            return None
        self._is_on, self._ended_at = False, now
        return carried_kbps
