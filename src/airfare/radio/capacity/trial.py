"""Measures a link's free airtime with padding, so that no video is sent into air that may not carry it.

Padding leaves only in answer to a receipt that shows a short wait, and only a few packets of it can be queued at once.
So a trial that finds no room costs a little delay and no packet, and it stops by itself if either relay does.

The rate rises by a step at each tick, which gives the links nearby time to complain. A trial ends when the rate has not
grown for a second, and only that second counts. So whatever a shaper's burst has let through before is left out.

Padding leaves in pairs. The gap with which a pair arrives shows the link's own speed, apart from its rivals' load.
"""

import math
from collections import deque
from collections.abc import Callable
from statistics import fmean
from typing import NamedTuple

from airfare.radio.capacity.delivery import PAYLOAD, Counts
from airfare.radio.capacity.padded import PADDED_KBIT

LEAST_WINDOW, MOST_WINDOW = 2, 32  # packets that may be queued at once
SHORT_WAIT_S = 0.02  # After a longer wait, small probes take the padding's place.
LEAST_WAIT_S = 0.002  # The times in receipts are rounded.
STEP = 1.15  # of all that the channel carries, for each tick
FORESIGHT = STEP**3  # Fences need about three ticks to move.
LEAST_KBPS, MOST_KBPS = 200, 25_000  # of padding. A small router could not sign much more.
GROWN = 1.05  # A smaller rise of the rate is no growth.
LEVEL_S, LONGEST_S = 1.0, 8.0  # of a trial with no growth, and in all
LONGEST_TICK_S = 0.15  # A relay that is late does not catch up.
MOST_SMALL_PROBES = 20  # for each tick
LOST_S = 0.5  # after which a probe is no longer awaited
MOST_MISSING = 0.03  # of the link's bytes
MANY_PAIRS = 5  # Of so many, the longest gap is left out, since it may have been a silence.


class Held(NamedTuple):
    """What a queue has been seen to hold of one link's packets, when it overflowed."""

    wait_s: float = math.inf
    kbit: float = math.inf


class Plan(NamedTuple):
    beside_kbps: float  # the channel's load without the padding
    own_kbps: float  # the link's part of that
    most_kbps: float  # of padding
    held: Held


class Outcome(NamedTuple):
    padding_kbps: float
    link_kbps: float | None = None  # all that has arrived over the link, if that is counted
    speed_kbps: float = math.inf  # by the gaps in pairs
    has_waited: bool = True  # Otherwise it has not found the air's limit.


class _Probe(NamedTuple):
    sent_at: float
    is_padded: bool
    twin: int | None = None  # the nonce of the one that has left just before it


class Trial:
    def __init__(self, now: float, plan: Plan, first_kbps: float = 0) -> None:
        self.plan = plan
        self.arrived_kbps = 0.0  # of padding, between the last two ticks
        self.outcome: Outcome | None = None
        self._allowed_kbps, self._best_kbps = 0.0, first_kbps
        self._credit = self._small_probes = 0.0  # that may still leave before the next tick
        self._most_queued = min(plan.held.kbit / 2 / PADDED_KBIT, MOST_WINDOW)
        self._out: dict[int, _Probe] = {}  # by nonce, oldest first
        self._answered_at: deque[float] = deque()  # within the last round trip
        self._round_trip_s = math.inf
        self._is_calm = False
        self._began_at = self._grew_at = now
        self._waited_at = -math.inf
        self._last_arrival = -1, 0.0  # a nonce and a time
        self._arrived_kbit = 0.0
        # These three are by time.
        self._totals_kbit = [(now, 0.0)]
        self._gaps_s: list[tuple[float, float]] = []
        self._counts: list[tuple[float, Counts]] = []

    @property
    def next_kbps(self) -> float:
        """What it may be sending by the time that the fences around have moved."""
        return self._stepped(self._allowed_kbps, FORESIGHT)

    def tick(self, now: float) -> None:
        """Renews the allowance, or sets the outcome."""
        seconds = min(now - self._totals_kbit[-1][0], LONGEST_TICK_S)
        self._totals_kbit.append((now, self._arrived_kbit))
        self.arrived_kbps = kbps = _rate(self._totals_kbit[-2:])
        if self.plan.beside_kbps + kbps > GROWN * (self.plan.beside_kbps + self._best_kbps):
            self._best_kbps, self._grew_at = kbps, now
        if now >= min(self._grew_at + LEVEL_S, self._began_at + LONGEST_S):
            self.outcome = self.outcome or self._judge(now)
        self._allowed_kbps = self._stepped(max(kbps, self._best_kbps), STEP)
        self._credit = min(self._credit, 2) + self._allowed_kbps * seconds / PADDED_KBIT
        self._small_probes = MOST_SMALL_PROBES
        self._out = {nonce: each for nonce, each in self._out.items() if each.sent_at > now - LOST_S}
        self._is_calm &= bool(self._out)  # Otherwise the last receipt is too old to go by.

    def send(self, now: float, new_nonce: Callable[[], int]) -> list[tuple[int, bool]]:
        """Returns the nonces of the probes that may leave now, and whether each is padded."""
        if self.outcome or self._credit < 2:
            return []
        if not self._is_calm:
            if self._out or self._small_probes <= 0:
                return []
            self._small_probes -= 1
            self._out[nonce := new_nonce()] = _Probe(now, is_padded=False)
            return [(nonce, False)]
        while self._answered_at and self._answered_at[0] <= now - self._round_trip_s + 2 * LEAST_WAIT_S:
            self._answered_at.popleft()
        room = self._window + len(self._answered_at) - len(self._out)  # So many are on their way, and in no queue.
        nonces = [new_nonce() for _ in range(int(min(self._credit, room, self._window)) // 2 * 2)]
        self._credit -= len(nonces)
        for first, second in zip(nonces[::2], nonces[1::2], strict=True):
            self._out |= {first: _Probe(now, is_padded=True), second: _Probe(now, is_padded=True, twin=first)}
        return [(nonce, True) for nonce in nonces]

    def note_arrival(self, now: float, nonce: int, arrived_at: float, quickest_s: float) -> None:
        """`quickest_s` is the time from sending to arrival, by the two clocks, of a probe that met no queue."""
        if nonce not in self._out:
            return
        has_lost = False
        while (oldest := next(iter(self._out))) != nonce:
            has_lost |= self._out.pop(oldest).is_padded
        if has_lost:
            self._most_queued = self._window / 2
        sent_at, is_padded, twin = self._out.pop(nonce)
        if twin == self._last_arrival[0]:
            self._gaps_s.append((now, arrived_at - self._last_arrival[1]))
        self._last_arrival = nonce, arrived_at
        wait_s = arrived_at - sent_at - quickest_s
        self._round_trip_s = min(self._round_trip_s, now - sent_at - wait_s)
        self._is_calm = not has_lost and wait_s <= self._bearable_wait_s
        if not self._is_calm:
            if math.isinf(self._waited_at):  # A shaper's burst may have just run out.
                self._grew_at = now
            self._waited_at = now
        if is_padded:
            self._arrived_kbit += PADDED_KBIT
            self._answered_at.append(now)

    def note_counts(self, arrived_at: float, counts: Counts) -> None:
        """With a queue for each flow, the padding passes the streams, so only their missing bytes show harm."""
        self._counts.append((arrived_at, counts))
        first = self._counts[0][1]
        sent, received = counts.sent - first.sent, counts.received - first.received
        if sent - received > MOST_MISSING * sent + 125 * self._window * PADDED_KBIT:
            self.give_up()

    def give_up(self) -> None:
        self.outcome = Outcome(0)

    def _stepped(self, kbps: float, factor: float) -> float:
        wanted_kbps = factor * (self.plan.beside_kbps + kbps) - self.plan.beside_kbps
        return min(max(wanted_kbps, LEAST_KBPS), self.plan.most_kbps, MOST_KBPS)

    @property
    def _window(self) -> int:
        packets = SHORT_WAIT_S * (self.plan.beside_kbps + self._allowed_kbps) / PADDED_KBIT
        return int(max(min(packets, self._most_queued), LEAST_WINDOW))

    @property
    def _bearable_wait_s(self) -> float:
        """The window bounds only the padding. The other packets that gather behind it must fit in the queue too."""
        beside_kbps, own_kbps, _, held = self.plan
        pair_s = 2 * PADDED_KBIT / max(beside_kbps + self._allowed_kbps, LEAST_KBPS)
        if len(self._gaps_s) >= 2:  # Beside a rival, the link is far faster than its load.
            pair_s = min(pair_s, 2 * fmean(gap_s for _, gap_s in self._gaps_s[-MANY_PAIRS:]))
        return max(min(SHORT_WAIT_S + pair_s, held.wait_s / 3, held.kbit / 3 / max(own_kbps, 1)), pair_s, LEAST_WAIT_S)

    def _judge(self, now: float) -> Outcome:
        since = now - 0.95 * LEVEL_S
        padding_kbps = _rate([each for each in self._totals_kbit if each[0] >= since])
        gaps_s = sorted(gap_s for at, gap_s in self._gaps_s if at >= since)
        gaps_s = gaps_s[:-1] if len(gaps_s) >= MANY_PAIRS else gaps_s
        speed_kbps = PADDED_KBIT * len(gaps_s) / sum(gaps_s) if sum(gaps_s) > 0 else math.inf
        return Outcome(padding_kbps, self._counted_kbps(), speed_kbps, self._waited_at >= since)

    def _counted_kbps(self) -> float | None:
        since = self._counts[-1][0] - 0.7 * LEVEL_S if self._counts else 0
        totals_kbit = [(at, PAYLOAD * counts.received / 125) for at, counts in self._counts if at >= since]
        return _rate(totals_kbit) if len(totals_kbit) > 1 else None


def _rate(totals: list[tuple[float, float]]) -> float:
    (first_at, first), (last_at, last) = totals[0], totals[-1]
    return (last - first) / max(last_at - first_at, 0.001)
