"""When a link is next tried, and what its queue is known to hold."""

import math

from airfare.radio.capacity.trial import Held

FIRST_GAP_S = 3.0  # from a cut to a trial
GAIN_GAP_S = 0.3  # after a trial that has raised the capacity, for that to be used
LONGEST_GAP_S = 60.0  # Each failure doubles the gap.
UNSEEN = Held()


class Doubt:
    def __init__(self, cut_at: float = -math.inf, held: Held = UNSEEN, gap_s: float = FIRST_GAP_S) -> None:
        self.held = held
        self._tried_at, self._gap_s = cut_at, gap_s

    def is_due(self, now: float, longest_gap_s: float = LONGEST_GAP_S) -> bool:
        return now >= self._tried_at + min(self._gap_s, longest_gap_s)

    def note_trial(self, now: float, *, has_gained: bool) -> None:
        self._tried_at, self._gap_s = now, GAIN_GAP_S if has_gained else min(2 * self._gap_s, LONGEST_GAP_S)
