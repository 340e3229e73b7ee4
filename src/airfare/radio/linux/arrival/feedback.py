"""What a stream's own traffic shows of its arrival. Nothing here does any I/O.

This evidence covers the whole way, whether or not the viewer answers pings. TCP gives it by itself: it goes on to new
data only while that is acknowledged, and otherwise repeats one segment. A UDP viewer gives it if it answers the stream.
A stream that loses it keeps its rate while it is called stalled, since only its own packets can bring it back.
"""

import math
from dataclasses import dataclass

from airfare.radio.linux.arrival.counters import SEGMENT_BYTES, Count
from airfare.radio.linux.arrival.loss import FORGET_S, LEAST_PACKETS
from airfare.radio.linux.arrival.replies import PAUSE_S, STEADY_S
from airfare.radio.linux.arrival.spots import SMALL_BYTES

MISSED_REPORTS = 3  # in a row, since a lossy mesh often loses one
ANSWER_S = 2.0  # for the last packet's answer, or for a relay that has lost it to say so
FLOWING_PACKETS = 10  # in one reading. QUIC sends so many only while they are acknowledged.
LEAST_ACKNOWLEDGEMENTS = 2  # in one reading. Reports are rarer, and may go on while nothing arrives.
FRESH_BYTES = 30 * SEGMENT_BYTES  # three times what TCP sends after a pause, before any of it is acknowledged
REPEATING_S = 5.0  # from a first repeat to a later one. By then, a relay that loses them has counted three.


@dataclass(slots=True)
class Progress:
    """Of a stream that may be TCP. It needs no acknowledgement to come this way."""

    acknowledged_at: float = -math.inf  # when its packets last arrived, unless later ones have not
    ceased_at: float = math.inf  # from when they count as lost
    _fresh_bytes: int = 0  # since the last repeat
    _first_at: float = math.inf  # of the repeats
    _last_at: float = -math.inf

    @property
    def has_repeated(self) -> bool:
        return self._last_at > -math.inf

    def note(self, now: float, sent_bytes: int, repeats: int, answers: int) -> None:
        if repeats:
            self._fresh_bytes, self._first_at, self._last_at = 0, min(self._first_at, now), now
            self.acknowledged_at = -math.inf
        self._fresh_bytes += max(sent_bytes - repeats * SEGMENT_BYTES, 0)
        if has_advanced := sent_bytes >= SEGMENT_BYTES and self._fresh_bytes >= FRESH_BYTES:
            self.acknowledged_at = now
        is_answered = answers and now - self._last_at <= ANSWER_S / 2  # as by a viewer whose buffer is full
        if has_advanced or is_answered or now - self._last_at >= FORGET_S:
            self._first_at = self.ceased_at = math.inf
        elif self._last_at - self._first_at >= REPEATING_S:
            self.ceased_at = min(self.ceased_at, now + ANSWER_S)


@dataclass(slots=True)
class Feedback:
    """What a UDP stream has sent since its viewer last answered it."""

    acknowledged_at: float = -math.inf  # as for `Progress`
    ceased_at: float = math.inf
    resumed_at: float = -math.inf  # when steady answers came back after a silence, if they have gone on since
    _talks_regardless: bool = False  # Its packets have gone on through a loss, as in a call.
    _steady_since: float = math.inf
    _answered_at: float = -math.inf
    _gap_s: float = 0.0  # the longest between steady reports
    _packets: int = 0
    _first_at: float = -math.inf
    _last_at: float = -math.inf

    def note(self, now: float, sent: int, answers: Count, *, sees_all_answers: bool = True) -> None:
        """Away from the sender, the answers may have taken another way back, and the stream then flows on."""
        if now - self._answered_at > self._patience_s:
            self.resumed_at = now if answers.packets and self._is_expected else -math.inf
        if answers.packets:
            self._note_answers(now, sent, answers)
        elif sent:
            if now - self._answered_at > ANSWER_S:
                self.acknowledged_at = -math.inf
            if sent >= FLOWING_PACKETS and not sees_all_answers:
                self._packets, self.ceased_at = 0, math.inf
            if not self._packets or now - self._last_at >= PAUSE_S:
                self._first_at, self._packets = now, 0
            self._packets, self._last_at = self._packets + sent, now
            if self._is_overdue:
                self.ceased_at = min(self.ceased_at, now + ANSWER_S)
        elif self._packets and now - self._last_at >= FORGET_S:  # It is idle, and its next viewer may never answer.
            self._steady_since, self._answered_at, self._packets, self.ceased_at = math.inf, -math.inf, 0, math.inf

    def note_refusal(self) -> None:
        """A router could not deliver one of the stream's own packets. Answers that go on are no acknowledgements."""
        self._talks_regardless, self.acknowledged_at, self.resumed_at = True, -math.inf, -math.inf

    def _note_answers(self, now: float, sent: int, answers: Count) -> None:
        if (gap_s := now - self._answered_at) > PAUSE_S and not self._is_expected:
            self._steady_since = now
        elif gap_s <= PAUSE_S:
            self._gap_s = max(self._gap_s, gap_s)
        self._talks_regardless &= gap_s <= ANSWER_S
        are_dense = answers.packets >= LEAST_ACKNOWLEDGEMENTS and answers.bytes < answers.packets * SMALL_BYTES
        if sent and are_dense and not self._talks_regardless:
            self.acknowledged_at = now
        self._answered_at, self._packets, self.ceased_at = now, 0, math.inf

    @property
    def _patience_s(self) -> float:
        return max(PAUSE_S, MISSED_REPORTS * self._gap_s)

    @property
    def _is_overdue(self) -> bool:
        is_long_run = self._packets >= LEAST_PACKETS["udp"] and self._last_at - self._first_at >= self._patience_s
        return is_long_run and self._is_expected

    @property
    def _is_expected(self) -> bool:
        """A viewer's few packets may have been only a handshake."""
        return self._answered_at - self._steady_since >= STEADY_S
