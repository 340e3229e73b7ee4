"""Measures a link that is overloaded, from the byte counters at its two ends. It must be their interfaces' only link.

A link is never idle between two probes that have both waited in its queue. So the bytes that arrive between them give
its rate, even while the queue overflows and drops every train. A radio can also make probes wait at any load, so the
rate counts only if clearly more was sent.
"""

import math
from collections import deque
from itertools import pairwise
from typing import NamedTuple

QUEUED_S = 0.025
SPAN_S, LEAST_PROBES = 0.5, 3  # over which a rate is measured
EVEN = 1.6  # If the link was this many times faster in a part of the span, the rest was a silence and no fade.
EXCESS = 1.08  # of what is sent, over what arrives
RECENT_S = 0.5  # for which a rate counts
MOST_OUT = 64
PAYLOAD = 0.96  # of the frames that an interface counts


class Counts(NamedTuple):
    """An interface's running totals of bytes."""

    sent: int
    received: int


class _Passage(NamedTuple):
    sent_at: float
    sent_bytes: int
    arrived_at: float  # by the neighbour's clock
    arrived_bytes: int


class Delivery:
    def __init__(self) -> None:
        self._out: dict[int, tuple[float, int]] = {}  # by nonce. They stay while the link rests, as in a stall
        self._queued: deque[_Passage] = deque()
        self._kbps, self._measured_at = math.inf, -math.inf

    def note_probe(self, now: float, nonce: int, sent_bytes: int) -> None:
        self._out[nonce] = now, sent_bytes
        if len(self._out) > MOST_OUT:
            del self._out[next(iter(self._out))]

    def note_arrival(self, now: float, nonce: int, arrived_at: float, arrived_bytes: int, quickest_s: float) -> None:
        """`quickest_s` is the time from sending to arrival, by the two clocks, of a probe that met no queue."""
        if (sent := self._out.pop(nonce, None)) is None:
            return
        last = _Passage(*sent, arrived_at, arrived_bytes)
        if arrived_at - last.sent_at - quickest_s < QUEUED_S:
            self._queued.clear()
            return
        if self._queued and last.sent_at > self._queued[-1].sent_at + 2 * SPAN_S:
            self._queued.clear()  # Nothing shows that the queue has stood meanwhile.
        self._queued.append(last)
        while len(self._queued) > LEAST_PROBES and arrived_at - self._queued[1].arrived_at >= SPAN_S:
            self._queued.popleft()
        if len(self._queued) >= LEAST_PROBES and arrived_at - self._queued[0].arrived_at >= SPAN_S:
            self._judge(now)

    def _judge(self, now: float) -> None:
        first, last = self._queued[0], self._queued[-1]
        kbps, sent_kbps = (
            _arrived_kbps(first, last),
            _kbps(last.sent_bytes - first.sent_bytes, last.sent_at - first.sent_at),
        )
        is_even = all(_arrived_kbps(*pair) <= EVEN * kbps for pair in pairwise(self._queued))
        if is_even and sent_kbps > EXCESS * kbps > 0:
            self._kbps, self._measured_at = PAYLOAD * kbps, now

    def kbps(self, now: float) -> float:
        """Infinite unless an overload has just been measured."""
        return self._kbps if now < self._measured_at + RECENT_S else math.inf


def _arrived_kbps(first: _Passage, last: _Passage) -> float:
    return _kbps(last.arrived_bytes - first.arrived_bytes, last.arrived_at - first.arrived_at)


def _kbps(count: int, seconds: float) -> float:
    return count / 125 / max(seconds, 0.001)
