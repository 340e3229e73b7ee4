"""Probes as large as video packets. They cost airtime, so each kind is sent only while small ones cannot answer.

A *witness* shows whether a queue overflows. A small probe still fits in a queue that is full in bytes, and a short
queue is full long before its wait is alarming.

A *train* is a few probes that leave together. They arrive no faster than the link carries them, which shows how deep a
fade is, and whether it goes on, without sending video into it.
A shaper's burst can let a whole train through a slow link, so only a `Trial` can show that a fade is over.
"""

import math
from collections.abc import Callable
from itertools import pairwise

PADDING_BYTES = 1370  # It makes a probe as long as the longest control datagram.
PADDED_KBIT = 11.2
STANDING_S = 0.005  # Two waits in a row of this length show a queue that may be full.
TRAIN_LENGTH = 6
TIMED_GAPS = 2  # Only the last ones count, since a shaper lets a burst through.
TRAIN_GAP_S = 5.0
RECENT_S = 1.5 * TRAIN_GAP_S
ROUNDING_MS = 1  # of the times in receipts
LEAST_SPAN_MS = 3  # A link of over 11 Mbps is too fast to be timed.
EVEN = 1.5  # the most by which the gaps that one bottleneck leaves may differ, as a factor


class Witnesses:
    def __init__(self) -> None:
        self.out: dict[int, float] = {}  # when each was sent, oldest first
        self._waits_in_a_row = self._lost_in_a_row = 0

    @property
    def are_needed(self) -> bool:
        return self._waits_in_a_row >= 2

    def note_arrival(self, nonce: int) -> None:
        if self.out.pop(nonce, None) is not None:
            self._lost_in_a_row = 0

    def overtaken_by(self, sent_at: float, wait_s: float) -> int:
        """Takes a small probe that has arrived, and returns how many witnesses an overflow has cost.

        The first loss of a run is left out, since small probes already count what is lost at random.
        """
        self._waits_in_a_row = self._waits_in_a_row + 1 if wait_s > STANDING_S else 0
        has_lost = any(at < sent_at for at in self.out.values())
        self.out = {nonce: at for nonce, at in self.out.items() if at >= sent_at}
        self._lost_in_a_row += has_lost
        return int(has_lost and self._lost_in_a_row > 1)


class Trains:
    def __init__(self) -> None:
        self.due = -math.inf
        self._kbps = math.inf  # the most that the link can carry, by the last train
        self._earlier_kbps = math.inf  # the same by the one before
        self._sent_at = self._judged_at = -math.inf
        self._out: set[int] = set()
        self._arrivals_ms: list[int] = []

    @property
    def most_kbps(self) -> float:
        """The lower of what the last two trains have shown."""
        return min(self._kbps, self._earlier_kbps)

    def proven_kbps(self, now: float) -> float:
        """What both have shown, if the last one is recent."""
        return max(self._kbps, self._earlier_kbps) if now < self._judged_at + RECENT_S else math.inf

    def send(self, now: float, new_nonce: Callable[[], int]) -> list[int]:
        nonces = [new_nonce() for _ in range(TRAIN_LENGTH)]
        self.due, self._sent_at, self._out, self._arrivals_ms = now + TRAIN_GAP_S, now, set(nonces), []
        return nonces

    def note_arrival(self, nonce: int, arrived_ms: int) -> None:
        if nonce in self._out:
            self._out.remove(nonce)
            self._arrivals_ms.append(arrived_ms)
            if not self._out:
                self._judge()

    def overtaken_by(self, sent_at: float) -> None:
        if self._out and sent_at > self._sent_at:
            self._judge()

    def _judge(self) -> None:
        self._out = set()
        if len(self._arrivals_ms) <= TIMED_GAPS:
            return
        timed_ms = sorted(self._arrivals_ms)[-TIMED_GAPS - 1 :]
        self._earlier_kbps = self._kbps
        self._kbps, self._judged_at = _most_kbps(timed_ms), self._sent_at
        if math.isinf(self._kbps) != math.isinf(self._earlier_kbps):
            self.due = self._sent_at  # The next one bears it out, or not.


def _most_kbps(arrivals_ms: list[int]) -> float:
    """Uneven gaps show a hiccup, and no rate."""
    gaps_ms = [later - earlier for earlier, later in pairwise(arrivals_ms)]
    if sum(gaps_ms) < LEAST_SPAN_MS or max(gaps_ms) > EVEN * min(gaps_ms) + ROUNDING_MS:
        return math.inf
    return 1000 * PADDED_KBIT * len(gaps_ms) / (sum(gaps_ms) - ROUNDING_MS)
