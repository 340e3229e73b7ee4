"""Chooses whom to probe behind a link, and works out each direction's delay. Nothing here does any I/O.

A link's delay is the least that the probes of one round have met. Each round asks the witness that had the least delay
before, and one other in turn. So a queue counts only if all are behind it, and one home's poor Wi-Fi slows nobody else.
A round that asks a silent address cannot show a queue, so those are asked mostly while there is none.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain, islice
from typing import NamedTuple

from airfare.gate.capacity import CLEAR_S
from airfare.radio.linux.kernel import Address

DAY_S = 86_400  # An ICMP timestamp counts the milliseconds since midnight.
TRIES = 4  # with no answer, after which a witness is asked in another way
MUTE_S = 30.0  # for which one that answers neither way is left alone
LOST_S = 3.0
USUAL_S = 6.0  # A witness that has answered so recently is expected to answer again.
STRAGGLER_S = 0.05  # for which a round waits for its other answer, beyond twice the time of its first
DEAF_ROUNDS = 20  # in a row that have shown nothing, after which a link's delay is not known
UNTRIED_TURN = 8  # Behind a queue, one round in so many asks a member that is not known to answer. Otherwise half do.
LOSS_WEIGHT = 0.02  # of each round
LONG_TRIP_S = 0.1  # Few idle paths have a longer round trip.
BASELINE_S = 300.0  # The quickest round trip of the last one or two such spans is taken to have met no queue.


class Delays(NamedTuple):
    """Above the baseline. If the witness gives no timestamps, `down_s` is None."""

    round_trip_s: float
    down_s: float | None

    def beyond(self, nearer: "Delays") -> "Delays":
        """What is left after the delays to a nearer router."""
        if self.down_s is None or nearer.down_s is None:
            return Delays(max(self.round_trip_s - nearer.round_trip_s, 0), None if nearer.is_queued else self.down_s)
        down_s = max(self.down_s - nearer.down_s, 0)
        return Delays(down_s + max(self.up_s - nearer.up_s, 0), down_s)

    @property
    def up_s(self) -> float:
        return self.round_trip_s - (self.down_s or 0)

    @property
    def is_queued(self) -> bool:
        return self.round_trip_s > CLEAR_S


@dataclass(eq=False, slots=True)
class Witness:
    """A router or a household that may answer probes."""

    address: Address
    asks_time: bool = True
    mute_until: float = -math.inf
    may_be_queued: bool = (
        True  # for all its answers so far. A long round trip then counts as a queue, which a cut tests
    )
    _unanswered: int = 0
    _heard_at: float = -math.inf
    _quickest_s: tuple[float, float] = math.inf, math.inf
    _span_ends_at: float = -math.inf
    _offset_s: float | None = None  # its clock less ours, plus the way there with no queue
    _former: tuple[float, float | None] = math.inf, None  # the quickest round trip that was forgotten, and that offset

    def __post_init__(self) -> None:
        self.asks_time = self.address.version == 4  # IPv6 has no timestamps.

    def ask(self, now: float) -> None:
        """One that has just answered is not given up for a silence of the radio."""
        self._unanswered += 1
        if self._unanswered > TRIES and now > self._heard_at + 2 * LOST_S:
            self.mute_until = now if self.asks_time else now + MUTE_S
            self.asks_time, self._unanswered = self.address.version == 4 and not self.asks_time, 1

    def hear(self, sent_at: float, arrived_at: float, its_time_s: float | None) -> Delays:
        """Neither way's delay can exceed the round trip's. That keeps the offset right if its clock drifts or steps."""
        self._unanswered, self._heard_at, self.mute_until = 0, arrived_at, -math.inf
        self.asks_time |= its_time_s is not None
        trip_s = arrived_at - sent_at
        if arrived_at >= self._span_ends_at:
            self._quickest_s, self._span_ends_at = (self._quickest_s[1], trip_s), arrived_at + BASELINE_S
        self._quickest_s = self._quickest_s[0], min(self._quickest_s[1], trip_s)
        self.may_be_queued &= trip_s > LONG_TRIP_S
        if self.may_be_queued:
            return Delays(trip_s - LONG_TRIP_S, None)
        delay_s = trip_s - min(self._quickest_s)
        if its_time_s is None:
            return Delays(delay_s, None)
        way_s = its_time_s - sent_at
        down_s = 0.0 if self._offset_s is None else (way_s - self._offset_s + DAY_S / 2) % DAY_S - DAY_S / 2
        down_s = min(max(down_s, 0), delay_s)
        self._offset_s = way_s - down_s
        return Delays(delay_s, down_s)

    def is_answering(self, now: float) -> bool:
        return self._unanswered < TRIES and self.has_answered_since(now - BASELINE_S)

    def has_answered_since(self, at: float) -> bool:
        return self._heard_at >= at

    @property
    def detour_s(self) -> float:
        """By which its baseline has been raised."""
        return max(quickest_s - self._former[0], 0) if (quickest_s := min(self._quickest_s)) < math.inf else 0

    def recall_baseline(self) -> None:
        if self.detour_s:
            self._quickest_s, self._offset_s = (self._quickest_s[0], self._former[0]), self._former[1]

    def forget_baseline(self) -> None:
        if min(self._quickest_s) < self._former[0] + CLEAR_S:
            self._former = min(self._quickest_s), self._offset_s
        self._quickest_s, self._offset_s, self.may_be_queued = (math.inf, math.inf), None, False


class Totals(NamedTuple):
    """What has crossed a link in one direction."""

    at: float
    kbit: float
    elastic_kbit: float


@dataclass(eq=False, slots=True)
class Round:
    sent: Totals  # downward, when its probes left
    asked: int
    answers: list[tuple[Delays, Witness]] = field(default_factory=list)
    arrived: Totals | None = None  # upward, when its first answer was read
    before: "Round | None" = None  # of the link before it, at the same moment
    own: Delays | None = None  # the part of its delays that is in its own link, once that is known
    dropped: int = 0  # of its probes, to witnesses that usually answer. It is set once the round is over
    lost: int = 0  # probes since the last round that showed the delay, to witnesses that usually answer

    @property
    def is_telling(self) -> bool:
        """One queued answer of two shows nothing, unless the other probe seems to have met an overflow."""
        return bool(self.answers) and (len(self.answers) + self.dropped == self.asked or not self.delays.is_queued)

    @property
    def delays(self) -> Delays:
        """The least of each direction."""
        timed = [each for each, _ in self.answers if each.down_s is not None]
        least_s = min(each.round_trip_s for each, _ in self.answers)
        if not timed:
            return Delays(least_s, None)
        down_s = min(least_s, *(each.down_s or 0 for each in timed))
        return Delays(down_s + min(least_s - down_s, *(each.up_s for each in timed)), down_s)


class Panel:
    """One link's witnesses, and the rounds that they have yet to answer.

    A member that is the panel of a further link stands for one of that link's witnesses.
    """

    def __init__(self) -> None:
        self.members: Sequence[Witness | Panel] = ()
        self._untried: Sequence[Witness | Panel] = ()
        self._is_queued = False  # by the last round that had an answer
        self._turns = [0, 0]  # among each of those
        self.asked_at = self.heard_at = -math.inf
        self.latest: Round | None = None
        self.delay_s = 0.0  # of the last round that showed it, both ways and from the gate
        self.loss = 0.0  # the share of recent rounds that nobody has answered
        self._quickest: Witness | Panel | None = None
        self._begun, self._lost, self._vain = 0, 0, DEAF_ROUNDS
        self._rounds: deque[tuple[Round, dict[Witness, Witness | Panel]]] = deque()

    @property
    def is_heard(self) -> bool:
        return self._vain < DEAF_ROUNDS

    @property
    def has_answers(self) -> bool:
        return any(each.answers for each, _ in self._rounds)

    def has_answered_since(self, at: float) -> bool:
        return any(each.has_answered_since(at) for each in self.members)

    def seat(self, members: "Sequence[Witness | Panel]", untried: "Sequence[Witness | Panel]" = ()) -> None:
        self.members, self._untried = members, untried
        if self._quickest not in members:
            self._quickest = None

    def begin(self, sent: Totals, least: int = 1) -> tuple[Round, list[Witness]]:
        """Nobody is asked unless at least so many may answer."""
        self._begun += 1
        explores = self._begun % (UNTRIED_TURN if self._is_queued else 2) == 0
        chosen = dict(islice(self._speakers(sent.at, explores=explores), 2))
        chosen = chosen if len(chosen) >= least else {}
        for witness in chosen:
            witness.ask(sent.at)
        while self._rounds and sent.at > self._rounds[0][0].sent.at + 2 * LOST_S:
            self._close(self._rounds.popleft()[0])
        self.asked_at, self.latest = sent.at, Round(sent, len(chosen))
        if chosen:
            self._rounds.append((self.latest, chosen))
        else:
            self._vain = DEAF_ROUNDS
        return self.latest, list(chosen)

    def finished(self, now: float) -> Iterator[Round]:
        """Yields, in order, the rounds that show the delay."""
        while self._rounds and self._is_over(now, self._rounds[0][0]):
            first, members = self._rounds.popleft()
            missing = members.keys() - {witness for _, witness in first.answers}
            if not first.is_telling:
                first.dropped = sum(each.has_answered_since(now - USUAL_S) for each in missing)
            self._lost += first.dropped
            self._close(first)
            if first.answers:
                self._is_queued = first.delays.is_queued
                self._quickest = members[min(first.answers, key=lambda each: each[0].round_trip_s)[1]]
            if first.is_telling:
                self.heard_at, self.delay_s = now, first.delays.round_trip_s
                first.lost, self._lost = self._lost, 0
                yield first

    def _speakers(self, now: float, *, explores: bool = False) -> "Iterator[tuple[Witness, Witness | Panel]]":
        """The quickest member's witness, and then the others' in turn."""
        quickest = self._quickest
        others = chain.from_iterable(map(self._in_turn, (1, 0) if explores else (0, 1)))
        for member in chain(filter(None, [quickest]), (each for each in others if each is not quickest)):
            witness = member if isinstance(member, Witness) else next(member._speakers(now), (None,))[0]
            if witness and witness.mute_until <= now:
                yield witness, member

    def _in_turn(self, kind: int) -> "Iterator[Witness | Panel]":
        for _ in (members := (self.members, self._untried)[kind]):
            self._turns[kind] += 1
            yield members[self._turns[kind] % len(members)]

    def _close(self, first: Round) -> None:
        self._vain = 0 if first.is_telling else self._vain + 1
        self.loss += LOSS_WEIGHT * ((not first.answers) - self.loss)

    def _is_over(self, now: float, first: Round) -> bool:
        if now > first.sent.at + LOST_S:
            return True
        if not first.arrived:
            return any(each.answers for each, _ in self._rounds)
        is_whole = first.is_telling and (not first.before or first.before.is_telling or not first.delays.is_queued)
        return is_whole or now > 2 * first.arrived.at - first.sent.at + STRAGGLER_S
