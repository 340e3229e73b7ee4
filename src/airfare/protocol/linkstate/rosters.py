"""Keeps the rule of preemption working between two live relays that hear of each other only through others.

A relay's *roster* lists the base layers on its links on one channel, by rank. It travels in inquiries and testimonies
(`witnesses.py`), and guards rank their own streams beside it. Floods are costly, so a relay asks only when it has news,
and then once a second for as long as the neighbour answers and their base layers nearly fill the air.

An admitted stream that needs its base layer is *held* meanwhile: it is put on our roster first, and reserves only once
the neighbour's answer shows room for it. A dead neighbour never answers, so every hold has a limit.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import groupby, pairwise, zip_longest
from types import MappingProxyType
from typing import NamedTuple, TypeAlias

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
from airfare.protocol.kernel import preemption
from airfare.protocol.linkstate.demand import BusyLink, Competitor
from airfare.protocol.wire import Listed, Roster, Standing, Terms, encode, ends_of

PathRank: TypeAlias = tuple[int, float, str, int]
"""A stream's rank, and the id of one of its paths."""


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


def rank_of(stream: Terms | Listed) -> PathRank:
    return -stream.priority, stream.asked_at, stream.name, stream.path_id


def partners_in(roster: Roster) -> list[int]:
    return sorted({each.partner for each in roster if each.partner is not None})


def apart_from(relay: int, roster: Roster) -> Roster:
    """Leaves out all that may be on a link to this relay, whose own roster lists that too."""
    return tuple([each for each in roster if each.partner not in (relay, None)])


def roster_of(author: int, links: Iterable[BusyLink], theirs: Roster) -> Roster:
    """Lists the admitted streams on each of a relay's links, best first, for a reader whose own roster is `theirs`."""
    listed = []
    for link in links:
        partner = sum(ends_of(link.id)) - author
        for competitor, state in link.flows.values():
            if state.standing >= Standing.NEW:
                terms, airtime = competitor.terms, min(competitor.terms.rates[0] / link.capacity, 1.0)
                stream = terms.priority, float(terms.asked_at), terms.name, terms.path_id
                listed.append(Listed(*stream, airtime, airtime if state.contends else 0.0, partner))
    listed.sort(key=rank_of)
    if _fits(listed):
        return tuple(listed)
    return _shortened([_summed(list(entries)) for _, entries in groupby(listed, rank_of)], theirs)


def _shortened(ranked: list[Listed], theirs: Roster = ()) -> Roster:
    """Makes a roster fit. Streams that do not contend go first, and then runs of the others are summed.

    A sum has the worst rank in its run, so nobody gives way to a stream of lower rank. The best stream that does not
    contend stays, or the reader would sum across its rank again, and it would seem to fit.
    """
    if _fits(ranked):
        return tuple(ranked)
    best_shut_out = [each for each in ranked if not each.contending][:1]
    ranked = [each for each in ranked if each.contending]
    roster, ends = tuple(best_shut_out), {0}
    for end in (len(ranked), *_ends_of_runs(ranked, theirs)):
        if end not in ends:
            ends.add(end)
            sums = [_summed(ranked[first:last]) for first, last in pairwise(sorted(ends))]
            longer = tuple(sorted(sums + best_shut_out, key=rank_of))
            if not _fits(longer):
                break
            roster = longer
    return roster


def _ends_of_runs(ranked: list[Listed], theirs: Roster) -> Iterator[int]:
    """Yields the places at which a run should end, the most useful first.

    The reader needs the exact airtime above each of its streams, and most of all where the air runs out. Its own sums
    can make that place seem further down than it is. So runs also end above it, and each exchange comes nearer.
    One also ends at the reader's best stream that is shut out, so that it stays out.
    """
    ranks, both = [rank_of(each) for each in ranked], sorted([*ranked, *theirs], key=rank_of)
    verdicts = preemption.runs([preemption.Base(each.airtime, each.contending, preempted=False)] for each in both)
    shut_out = [each for each, runs in zip(both, verdicts, strict=True) if not runs]
    first = min(shut_out, key=lambda each: not each.contending, default=None)
    full_at = bisect_left(ranks, rank_of(first)) if first else len(ranked)
    places = sorted({bisect_left(ranks, rank_of(each)) for each in theirs}, key=lambda place: abs(place - full_at))
    above = [full_at - 2**power for power in range(1, full_at.bit_length())] if first else []
    yield full_at
    yield from [bisect_left(ranks, rank_of(each)) for each in shut_out if each not in ranked][:1]
    yield from (place for pair in zip_longest(places, above) for place in pair if place is not None)
    yield from sorted(range(len(ranked)), key=lambda place: abs(place - full_at))


def _summed(run: list[Listed]) -> Listed:
    """Its figures are all floats, since a reader would make them so, and the roster would then be longer."""
    airtime, contending = sum([each.airtime for each in run]), sum([each.contending for each in run])
    partner = run[0].partner if len({each.partner for each in run}) == 1 else None
    return replace(run[-1], airtime=min(airtime, 1.0), contending=min(contending, 1.0), partner=partner)


def _fits(roster: Sequence[Listed]) -> bool:
    return len(encode(roster)) <= MAX_ROSTER_BYTES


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
        was_crowded = self._is_crowded
        self.ours, self.theirs = ours, theirs
        has_filled = theirs.lives and self._is_crowded and not was_crowded
        waiting = ours.waiting if theirs.may_be_sending else frozenset()
        if self._has_news or has_filled or waiting.difference(self.waiting):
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
