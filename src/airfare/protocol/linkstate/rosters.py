"""Keeps the rule of preemption working between two live relays that hear of each other only through others.

A relay's *roster* lists the base layers on its links on one channel, by rank. It travels in inquiries and testimonies
(`witnesses.py`), and guards rank their own streams beside it. Floods are costly, so a relay asks only when it has news,
and then once a second for as long as the neighbour answers and their base layers nearly fill the air.

An admitted stream that needs its base layer is *held* meanwhile: it is put on our roster first, and reserves only once
the neighbour's answer shows room for it. A dead neighbour never answers, so every hold has a limit.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from types import MappingProxyType
from typing import NamedTuple

from msgspec.structs import replace

from airfare.protocol.constants import (
    BASE_LOAD_STEP,
    HOLD_S,
    INQUIRY_GAP_S,
    MAX_LOAD,
    MAX_ROSTER_BYTES,
    NEWS_TRIES,
    PERMILLE,
    QUICK_INQUIRY_GAP_S,
    ROOMY_LIMIT,
    ROSTER_S,
    SLOW_INQUIRY_GAP_S,
    TESTIMONY_S,
)
from airfare.protocol.linkstate.demand import BusyLink, Competitor
from airfare.protocol.wire import Listed, Roster, Standing, encode


class Unheard(NamedTuple):
    """What a link must heed of its silent neighbours, by their tags."""

    rosters: Mapping[int, Roster] = MappingProxyType({})
    holding: frozenset[int] = frozenset()  # those whose answers the base layers of admitted streams wait for


class OurSide(NamedTuple):
    """The streams that share the air with a silent neighbour. The figures are shares of the airtime."""

    seats: float  # on our own links
    usage: int  # of our own links, in thousandths
    all_seats: float  # on the links of every relay that hears that neighbour, apart from its own
    all_needed: float  # what is reserved on those, with the base layers that wait
    waiting: frozenset[Competitor]  # the admitted streams that wait for their base layers on our own links


class TheirSide(NamedTuple):
    """What we know of a silent neighbour."""

    seats: float  # the share of the airtime that they last took
    usage: int  # in thousandths
    may_be_sending: bool  # it had streams, and has not been silent for long
    lives: bool  # it has asked or answered since it fell silent
    alive_at: float  # when it last did, or else fell silent


def waiting_on(link: BusyLink) -> list[Competitor]:
    """Returns the admitted streams, moving or not, that ask for a base layer on a link."""
    return [
        competitor
        for competitor, state in (link.flows.values() if link.totals.waiting else ())
        if state.requested and not (state.kept or competitor.is_pending)
    ]


def roster_of(links: Iterable[BusyLink]) -> Roster:
    """Lists the admitted streams on these links, best first."""
    listed: dict[Competitor, Listed] = {}
    for link in links:
        for competitor, state in link.flows.values():
            if state.standing >= Standing.NEW:
                terms, airtime = competitor.terms, competitor.terms.rates[0] / link.capacity
                entry = listed.get(competitor) or Listed(terms.priority, terms.asked_at, terms.name, terms.path_id)
                listed[competitor] = _with_more(entry, airtime, airtime if state.contends else 0)
    return _shortened([listed[each] for each in sorted(listed, key=lambda competitor: competitor.rank)])


def _shortened(ranked: list[Listed]) -> Roster:
    """Makes a roster fit. Streams that do not contend go first, and then the best are summed at the worst rank of them.

    So nobody gives way to a stream of lower rank. And the last stream in an overload is still preempted, which brings
    the next ones into view.
    """
    if len(encode(ranked)) <= MAX_ROSTER_BYTES:
        return tuple(ranked)
    best, worst = [each for each in ranked if each.contending], list[Listed]()
    while best and len(encode([*best[-2:], *worst])) <= MAX_ROSTER_BYTES:
        worst.insert(0, best.pop())
    if not best:
        return tuple(worst)
    others = sum([each.contending for each in best[:-1]])
    return _with_more(best[-1], others, others), *worst


def _with_more(entry: Listed, airtime: float, contending: float) -> Listed:
    """Its figures are all floats, since a reader would make them so, and the roster would then be longer."""
    airtime, contending = min(entry.airtime + airtime, 1.0), min(entry.contending + contending, 1.0)
    return replace(entry, asked_at=float(entry.asked_at), airtime=airtime, contending=contending)


@dataclass
class Exchange:
    """What we have told one silent neighbour of our streams, and what it has answered."""

    ours: OurSide  # as of the last review
    theirs: TheirSide  # likewise
    told: OurSide  # as of our last news, or else of when it fell silent
    tries: int = 0  # how many more times we send our last news, unless it is answered
    first_news_at: float = math.inf
    last_news_at: float = -math.inf
    waiting: dict[Competitor, float] = field(default_factory=dict)  # with the time at which each began to wait
    answered_for: float = -math.inf  # the time of the last inquiry that it has answered
    reserved: float = 0  # the airtime that its streams had then

    def review(self, ours: OurSide, theirs: TheirSide, now: float) -> None:
        """Notes whether the neighbour must hear from us."""
        self.ours, self.theirs = ours, theirs
        waiting = ours.waiting if theirs.may_be_sending else frozenset()
        if self._has_news or waiting.difference(self.waiting):
            self.told, self.tries = ours, NEWS_TRIES
            self.first_news_at, self.last_news_at = min(self.first_news_at, now), now
        self.waiting = {each: self.waiting.get(each, now) for each in waiting}

    @property
    def _has_news(self) -> bool:
        ours, told = self.ours, self.told
        has_risen = ours.seats > told.seats + BASE_LOAD_STEP / PERMILLE
        needs_way = self.theirs.lives and ours.usage > max(told.usage, MAX_LOAD * PERMILLE - self.theirs.usage)
        may_be_overloaded = self._is_crowded or ours.seats > MAX_LOAD / 2  # Both may have faded as the loss began.
        return has_risen or needs_way or (may_be_overloaded and self.first_news_at == math.inf)

    @property
    def _is_crowded(self) -> bool:
        return self.ours.seats > 0 and self.ours.all_seats + self.theirs.seats > ROOMY_LIMIT

    @property
    def held_until(self) -> float:
        """Until when the waiting streams are held. A neighbour that has never answered holds them only once."""
        has_room = self.ours.all_needed + self.reserved <= MAX_LOAD
        if not self.waiting or (has_room and self.answered_for >= max(self.waiting.values())):
            return -math.inf
        since = min(self.waiting.values())
        unanswered_since = max(since if self.theirs.lives else self.first_news_at, self.theirs.alive_at)
        return min(since + HOLD_S, unanswered_since + TESTIMONY_S)

    def inquiry_gap_s(self, now: float) -> float:
        """Returns how long after our last inquiry the next is due."""
        if self.tries == NEWS_TRIES:
            return QUICK_INQUIRY_GAP_S
        if self.tries or (self.theirs.lives and now < self.held_until):
            return INQUIRY_GAP_S
        is_in_touch = self.theirs.lives and now < self.theirs.alive_at + 2 * ROSTER_S
        return SLOW_INQUIRY_GAP_S if is_in_touch and self._is_crowded else math.inf

    def on_asked(self) -> None:
        self.told, self.tries = self.ours, max(self.tries - 1, 0)

    def on_answer(self, asked_at: float, reserved: int) -> None:
        self.answered_for, self.reserved = asked_at, reserved / PERMILLE
        if asked_at >= self.last_news_at and self.tries < NEWS_TRIES:
            self.tries = 0
