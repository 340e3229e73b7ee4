"""When a stream's own acknowledgements or reports have ceased. Nothing here does any I/O.

They are counted beside the sender, so their end shows a loss anywhere on the way, whether or not the viewer answers
pings. But the viewer may only have stopped reporting, so such a stream keeps its rate while it is called stalled.
"""

import math
from dataclasses import dataclass

from airfare.radio.linux.arrival.loss import FORGET_S, LEAST_PACKETS
from airfare.radio.linux.arrival.replies import PAUSE_S, STEADY_S

LEAST_SILENCE_S = {"tcp": 5.0, "udp": PAUSE_S}
MISSED_REPORTS = 3  # in a row, since a lossy mesh often loses one
ANSWER_S = 2.0  # for the last packet's answer, or for a relay that has lost it to say so


@dataclass(slots=True)
class Feedback:
    """What one stream has sent since its viewer last answered it."""

    protocol: str
    _steady_since: float = math.inf
    _answered_at: float = -math.inf
    _gap_s: float = 0.0  # the longest between a UDP viewer's steady reports
    _packets: int = 0
    _first_at: float = -math.inf
    _last_at: float = -math.inf
    ceased_at: float = math.inf  # from when the answers count as having ceased

    def note(self, now: float, sent: int, answers: int) -> None:
        if answers:
            if (gap_s := now - self._answered_at) > PAUSE_S and not self._is_expected:
                self._steady_since = now
            elif gap_s <= PAUSE_S and self.protocol == "udp":
                self._gap_s = max(self._gap_s, gap_s)
            self._answered_at, self._packets, self.ceased_at = now, 0, math.inf
        elif sent:
            if not self._packets or now - self._last_at >= PAUSE_S:
                self._first_at, self._packets = now, 0
            self._packets, self._last_at = self._packets + sent, now
            if self._is_overdue:
                self.ceased_at = min(self.ceased_at, now + ANSWER_S)
        elif self._packets and now - self._last_at >= FORGET_S:  # It is idle, and its next viewer may never answer.
            self._steady_since, self._answered_at, self._packets, self.ceased_at = math.inf, -math.inf, 0, math.inf

    @property
    def _is_overdue(self) -> bool:
        patience_s = max(LEAST_SILENCE_S[self.protocol], MISSED_REPORTS * self._gap_s)
        is_long_run = self._packets >= LEAST_PACKETS[self.protocol] and self._last_at - self._first_at >= patience_s
        return is_long_run and self._is_expected

    @property
    def _is_expected(self) -> bool:
        """TCP always acknowledges, whereas a UDP viewer's few packets may have been only a handshake."""
        return self._answered_at - self._steady_since >= (STEADY_S if self.protocol == "udp" else 0)
