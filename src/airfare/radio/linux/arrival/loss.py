"""When a run of lost packets stalls a stream, and for how long. Nothing here does any I/O."""

import math
from dataclasses import dataclass

LEAST_PACKETS = {"udp": 10, "tcp": 3}
"""In a row. A hop that loses 30% does the first once in 170,000 packets. TCP soon sends only a rare retransmission."""

LEAST_SPAN_S = 0.9  # between the readings that found the first and the last, so that one burst is not enough
REPORT_LAG_S = 1.2  # For this long after packets have left, a report may be about those very packets.
SHORTEST_STALL_S, LONGEST_STALL_S = 2.0, 7.0  # after the last lost packet. A stream must resume within 10 s.
FORGET_S = 30.0


@dataclass(slots=True)
class Loss:
    """The packets of one stream that should have left this relay, since the last one that did."""

    protocol: str
    _left_at: float = -math.inf
    _packets: int = 0
    _first_at: float = -math.inf
    _last_at: float = -math.inf

    def note_departure(self, now: float) -> None:
        self._left_at, self._packets, self._first_at, self._last_at = now, 0, -math.inf, -math.inf

    def note_missing(self, now: float, entered: int, reported: int) -> None:
        """Takes the packets that this relay has seen enter, and those that the previous one says it has sent."""
        if now - self._last_at >= (FORGET_S if self._packets else REPORT_LAG_S):
            self._first_at, self._packets = now, 0
        self._last_at = now
        self._packets += max(entered, reported if now - self._left_at > REPORT_LAG_S else 0)

    def is_unmended(self, now: float) -> bool:
        """Whether its last packets were lost. A stream that has sent none for long is idle, and loses nothing."""
        is_long_run = self._packets >= LEAST_PACKETS[self.protocol] and self._last_at - self._first_at >= LEAST_SPAN_S
        return is_long_run and now - self._last_at < FORGET_S

    def stalls(self, now: float) -> bool:
        """A sender with no rate sends nothing that could show a repair, so the stream is tried again after a while."""
        span_s = self._last_at - self._first_at
        return self.is_unmended(now) and now - self._last_at < min(max(span_s, SHORTEST_STALL_S), LONGEST_STALL_S)
