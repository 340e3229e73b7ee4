"""Counts the players of one title at one screen, since stock players give no name that would tell them apart."""

import time
from dataclasses import dataclass

MAX_PLAYHEADS = 16
QUIET_S = 15.0
"""A player that has asked for no segment for this long needs no share."""
STEADY_SEGMENTS = 3
"""A shorter run may be only one player's repeated requests."""


@dataclass(eq=False)
class _Run:
    """Requests for consecutive segments."""

    began_at: float
    last_at: float
    next_number: int
    length: int = 0


class Playheads:
    def __init__(self) -> None:
        self._runs: list[_Run] = []

    def count_with(self, number: int) -> int:
        """Notes a request, and returns how many players there are. A run that ended as this one began was a seek."""
        now = time.monotonic()
        self._runs = [run for run in self._runs if now < run.last_at + QUIET_S][-MAX_PLAYHEADS:]
        ours = max((run for run in self._runs if run.next_number == number), key=lambda run: run.last_at, default=None)
        if ours is None:
            self._runs.append(ours := _Run(now, now, number))
        ours.last_at, ours.next_number, ours.length = now, number + 1, ours.length + 1
        others = (run for run in self._runs if run is not ours and run.length >= STEADY_SEGMENTS)
        return 1 + sum(run.last_at > ours.began_at for run in others)
