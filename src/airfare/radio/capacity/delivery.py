"""Measures a link that is overloaded, from the counts of its bytes at its two ends.

A link is never idle between two probes that have both waited in its queue. So the bytes that arrive between them give
its rate, even while the queue overflows and drops every train. A radio can also make probes wait at any load, so the
rate counts only if clearly more was sent: much more for half a second, or a little more under a smooth wait for longer.
"""

import math
from collections import deque
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

QUEUED_S = 0.025
LEAST_QUEUED_S, LEAST_QUEUED_KBIT = 0.004, 24  # On a fast link, a shorter wait counts if it is two packets long.
SPAN_S, LEAST_PROBES = 0.5, 3  # over which a rate is measured
EVEN = 1.6  # If the link was this many times faster in a part of the span, the rest was a silence and no fade.
EXCESS = 1.08  # of what is sent, over what arrives
LEAST_LONG_SPAN_S, LONGEST_SPAN_S, SLIGHT_EXCESS = 1.5, 6.0, 1.01
LEAST_EXCESS_KBIT = 36  # Three packets. One or two can be lost, or cross a probe, on any link.
SMOOTH = 0.3  # of the longest wait, by which any may differ from a straight line
UNREAD_S = 0.02  # A count says nothing of a probe that has lain unread for longer.
LONGEST_GAP_S = 2.0  # between two probes, for a queue to have stood meanwhile
RECENT_S = 0.5  # for which a rate counts
MOST_OUT = 64
PAYLOAD = 0.96  # of the frames that an interface counts


class Counts(NamedTuple):
    """A link's running totals of bytes."""

    sent: int
    received: int


class Overload(NamedTuple):
    kbps: float  # that the link has carried
    part: float  # of what was sent
    lasted_past: float  # Bytes that were sent after this time have been in excess too.


class _Passage(NamedTuple):
    sent_at: float
    sent_bytes: int
    arrived_at: float  # by the neighbour's clock
    arrived_bytes: int
    wait_s: float


class Delivery:
    def __init__(self) -> None:
        self._out: dict[int, tuple[float, int]] = {}  # by nonce. They stay while the link rests, as in a stall
        self.load_kbps = 0.0  # of all the links that may share its queue
        self._queued: deque[_Passage] = deque()
        self._overload: Overload | None = None
        self._standing: Overload | None = None
        self._measured_at = self._stood_at = -math.inf

    def note_probe(self, now: float, nonce: int, sent_bytes: int) -> None:
        self._out[nonce] = now, sent_bytes
        if len(self._out) > MOST_OUT:
            del self._out[next(iter(self._out))]

    def sent_by(self, nonce: int) -> int | None:
        """The count of bytes when a probe left, while that is out."""
        return self._out[nonce][1] if nonce in self._out else None

    def note_arrival(self, now: float, nonce: int, arrived_at: float, arrived_bytes: int, quickest_s: float) -> None:
        """`quickest_s` is the time from sending to arrival, by the two clocks, of a probe that met no queue."""
        if (sent := self._out.pop(nonce, None)) is None:
            return
        last, queued = _Passage(*sent, arrived_at, arrived_bytes, arrived_at - sent[0] - quickest_s), self._queued
        if queued and not (last.wait_s >= LEAST_QUEUED_S and _follows(queued[-1], last)):
            queued.clear()
        if last.wait_s >= LEAST_QUEUED_S:
            queued.append(last)
        while len(queued) > LEAST_PROBES and arrived_at - queued[1].arrived_at >= LONGEST_SPAN_S:
            queued.popleft()
        span = _deep_span(list(queued), self.load_kbps)
        if overload := (span and _overload(span, EXCESS)) or _slight_overload(list(queued)):
            self._overload, self._measured_at = overload, now
        if span and (standing := _overload(span, 1 / EVEN)):
            self._standing, self._stood_at = standing._replace(lasted_past=span[-2].sent_at), now

    def standing(self, now: float) -> Overload | None:
        """The rate under a queue that has just stood, even if this link has lost nothing in it."""
        return self._standing if now < self._stood_at + RECENT_S else None

    def overload(self, now: float) -> Overload | None:
        """One that has just been measured."""
        return self._overload if now < self._measured_at + RECENT_S else None


def _follows(first: _Passage, last: _Passage) -> bool:
    """A count goes back if it has been made anew."""
    has_counted_on = last.sent_bytes >= first.sent_bytes and last.arrived_bytes >= first.arrived_bytes
    return has_counted_on and last.sent_at <= first.sent_at + LONGEST_GAP_S


def _deep_span(queued: Sequence[_Passage], load_kbps: float) -> Sequence[_Passage] | None:
    """The latest probes, if they have all waited long enough to be sure of a queue."""
    starts = range(len(queued) - LEAST_PROBES, -1, -1)
    start = next((at for at in starts if queued[-1].arrived_at - queued[at].arrived_at >= SPAN_S), None)
    if start is None:
        return None
    span = queued[start:]
    wait_s = min(each.wait_s for each in span)
    is_deep = wait_s >= QUEUED_S or wait_s * max(_sent_kbps(span[0], span[-1]), load_kbps) >= LEAST_QUEUED_KBIT
    return span if is_deep else None


def _slight_overload(queued: Sequence[_Passage]) -> Overload | None:
    """A radio's own delays are ragged, and a queue that is full or grows has a smooth wait."""
    for start, first in enumerate(queued):
        span, last = queued[start:], queued[-1]
        if (span_s := last.sent_at - first.sent_at) < LEAST_LONG_SPAN_S or len(span) < 2 * LEAST_PROBES:
            break
        slope, leeway_s = (last.wait_s - first.wait_s) / span_s, SMOOTH * max(first.wait_s, last.wait_s)
        if all(abs(first.wait_s + slope * (each.sent_at - first.sent_at) - each.wait_s) <= leeway_s for each in span):
            is_clear = _excess_kbit(first, last) >= LEAST_EXCESS_KBIT + UNREAD_S * _arrived_kbps(first, last)
            return _overload(span, SLIGHT_EXCESS) if is_clear else None
    return None


def _overload(span: Sequence[_Passage], excess: float) -> Overload | None:
    first, last = span[0], span[-1]
    kbps = _arrived_kbps(first, last)
    is_even = all(_arrived_kbps(*pair) <= EVEN * kbps for pair in pairwise(span))
    if not (is_even and _sent_kbps(first, last) > excess * kbps > 0):
        return None
    least_kbit = LEAST_EXCESS_KBIT / 2 + UNREAD_S * kbps
    plain_starts = (each.sent_at for each in span[:-1] if _excess_kbit(each, last) >= least_kbit)
    return Overload(PAYLOAD * kbps, kbps / _sent_kbps(first, last), max(plain_starts, default=first.sent_at))


def _excess_kbit(first: _Passage, last: _Passage) -> float:
    return (_sent_kbps(first, last) - _arrived_kbps(first, last)) * (last.sent_at - first.sent_at)


def _sent_kbps(first: _Passage, last: _Passage) -> float:
    return _kbps(last.sent_bytes - first.sent_bytes, last.sent_at - first.sent_at)


def _arrived_kbps(first: _Passage, last: _Passage) -> float:
    return _kbps(last.arrived_bytes - first.arrived_bytes, last.arrived_at - first.arrived_at)


def _kbps(count: int, seconds: float) -> float:
    return count / 125 / max(seconds, 0.001)
