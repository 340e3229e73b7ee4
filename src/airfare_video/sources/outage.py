"""Tells whether a server is down. Viewers who ask in vain meanwhile have not stopped watching."""

import math
import time

UNANSWERED_S = 2.0
ASKED_WITHIN_S = 60.0
"""Players try again sooner than this, or have given up."""
LONGEST_S = 600.0
"""After this, viewers give their airtime back although they keep asking."""


class Outage:
    def __init__(self) -> None:
        self._first_asked_at = self._last_asked_at = -math.inf  # since the last answer

    @property
    def began_at(self) -> float:
        """Infinity if there is none."""
        ends_at = min(self._last_asked_at + ASKED_WITHIN_S, self._first_asked_at + LONGEST_S)
        return self._first_asked_at if self._first_asked_at + UNANSWERED_S < time.monotonic() < ends_at else math.inf

    def note_request(self) -> None:
        if (now := time.monotonic()) > self._last_asked_at + ASKED_WITHIN_S:
            self._first_asked_at = now
        self._last_asked_at = now

    def note_answer(self) -> None:
        self._last_asked_at = -math.inf
