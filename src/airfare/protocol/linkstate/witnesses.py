"""Finds out through other relays how much airtime base layers take at a silent neighbour, on one channel.

Its last base load is no bound, because a link of its may have faded, or a stream may have been rerouted onto one. But
that can be ruled out in two ways. If it lives and any other relay is in touch with it, it gives its base load itself.
Otherwise, each of its streams crosses a link to a relay that it hears. Once all of those *witnesses* have said what
seats they keep on their links with it, there can be no others.

Such a testimony counts for a short time from when it was asked for, and its author raises nothing beyond it meanwhile.

Two live relays that cannot hear each other also exchange *usages* in this way, and fit their upper layers to them.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import (
    BASE_LOAD_STEP,
    FAR_HOPS,
    FAR_INQUIRY_GAP_S,
    INQUIRY_GAP_S,
    MAX_HEARD,
    MAX_LOAD,
    PERMILLE,
    QUICK_INQUIRY_GAP_S,
    REQUEST_S,
    SLOW_INQUIRY_GAP_S,
    TESTIMONY_GAPS,
    TESTIMONY_S,
)
from airfare.protocol.transport.message import Testimony
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers


def inquiry_gap_s(waited_s: float, hops: int, has_demand: bool, is_fast: bool) -> float:
    """Returns how often to ask for a start. Floods are costly, and one that is overdue probably waits in vain."""
    if has_demand and hops >= FAR_HOPS:
        return FAR_INQUIRY_GAP_S
    if has_demand and not is_fast:
        return QUICK_INQUIRY_GAP_S
    return SLOW_INQUIRY_GAP_S if is_fast or waited_s > REQUEST_S else INQUIRY_GAP_S


class Word(NamedTuple):
    most: int  # the thousandths of the airtime that base layers may take
    seats: int  # the part that those of admitted streams do take
    until: float
    number: int = 0  # of the inquiry
    is_bare: bool = False  # its author does not fit beside the asker and has nothing to cut, so it has no upper layers


class Usage(NamedTuple):
    """What the streams and starts on a relay's links take, with at least a base layer for each."""

    permille: int
    has_upper_layers: bool

    def must_yield_to(self, permille: int) -> bool:
        return self.has_upper_layers and self.permille + permille > MAX_LOAD * PERMILLE


@dataclass
class Case:
    """What we have been told of one neighbour since it fell silent."""

    alive_at: float  # when it last asked or answered, or else fell silent
    answered_at: float  # the same, for answers alone
    asked_at: dict[int, float] = field(default_factory=dict)  # by the number of each inquiry that is open
    last_asked_at: float = -math.inf
    own: Word | None = None  # what it last said itself
    words: dict[int, Word] = field(default_factory=dict)  # by witness
    witnesses: set[int] | None = None  # all that it hears, according to any of them

    def on_asked(self, number: int, now: float) -> None:
        self.asked_at = {each: at for each, at in self.asked_at.items() if now < at + TESTIMONY_S} | {number: now}
        self.last_asked_at = now

    def take(self, testimony: Testimony, silent: int, now: float, is_fast: bool) -> bool:
        """Returns whether it answers an open inquiry, and is the latest from its author."""
        number = testimony.inquiry.number
        asked_at = self.asked_at.get(number)
        last = self.own if testimony.author == silent else self.words.get(testimony.author)
        if asked_at is None or (last and last.number > number):
            return False
        until = min(asked_at + TESTIMONY_S, now + TESTIMONY_GAPS * (SLOW_INQUIRY_GAP_S if is_fast else INQUIRY_GAP_S))
        word = Word(max(testimony.base_load, testimony.seats), testimony.seats, until, number)
        if testimony.author == silent:
            is_bare = testimony.usage + testimony.inquiry.usage > MAX_LOAD * PERMILLE
            self.own = word._replace(until=now) if testimony.makes_way else word._replace(is_bare=is_bare)
            self.alive_at = self.answered_at = now
        elif last or len(self.words) <= MAX_HEARD:
            self.words[testimony.author] = word
        if testimony.hears is not None and len(self.witnesses or ()) <= MAX_HEARD:
            self.witnesses = {*(self.witnesses or ()), *testimony.hears}
        return True

    def has_own_word(self, now: float) -> bool:
        return self.own is not None and now < self.own.until

    def is_bare(self, now: float) -> bool:
        return self.own is not None and self.own.is_bare and self.has_own_word(now)

    def bound(self, now: float, last_told: int) -> Word | None:
        """Returns the most airtime that the neighbour's base layers can take now, if that is known."""
        if self.own and self.has_own_word(now):
            return self.own._replace(most=min(self.own.most + BASE_LOAD_STEP, PERMILLE))
        if self.witnesses is None or not self.words.keys() >= self.witnesses:
            return None
        until = min([self.words[each].until for each in self.witnesses], default=-math.inf)
        seats = min(sum([word.seats for word in self.words.values() if now < word.until]), PERMILLE)
        return Word(max(seats, last_told), seats, until) if now < until else None


class Promises:
    """What we have testified, and must therefore keep true by raising nothing while we are `bound`."""

    def __init__(self, peers: Peers, on_change: Callable[[], None]) -> None:
        self.bound = False
        self._clock, self._on_change = peers.clock, on_change
        self._base_load = 0
        self._ours: dict[int, float] = {}  # until when we keep within each base load that we have given
        self._gone: dict[Peer, float] = {}  # until when we carry nothing for each neighbour that we have said is gone
        self._alarm = Alarm(peers.clock, self.review)

    def keep_within(self, permille: int) -> None:
        """The asker allows for one step more, so that most starts here need not wait."""
        self._ours[permille + BASE_LOAD_STEP] = self._clock.now + TESTIMONY_S
        self.review()

    def keep_out(self, peer: Peer) -> None:
        self._gone[peer] = self._clock.now + TESTIMONY_S
        self.review()

    def on_base_load(self, permille: int) -> None:
        self._base_load = permille
        self.review()

    def review(self) -> None:
        now = self._clock.now
        self._ours = {most: until for most, until in self._ours.items() if until > now}
        self._gone = {peer: until for peer, until in self._gone.items() if until > now}
        binding = (
            *(until for most, until in self._ours.items() if self._base_load > most),
            *(until for peer, until in self._gone.items() if peer.alive),
        )
        until = max(binding, default=math.inf)
        self._alarm.move(until)
        if self.bound != (until < math.inf):
            self.bound = not self.bound
            self._on_change()
