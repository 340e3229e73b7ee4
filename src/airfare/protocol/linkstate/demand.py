"""The streams on the links around a guard, kept up to date from the announced rows."""

import math
from dataclasses import dataclass, field
from itertools import chain
from operator import attrgetter
from typing import TypeAlias
from zlib import crc32

from airfare.protocol.constants import DEALT_BONUS, FADE_CLIP, FADE_MEMORY_S, HELD_BONUS, PRICE_PERIOD_S, SMOOTHING_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.wire import Budget, Capacity, Fact, Key, Kind, Prices, Rank, Row, Seat, Terms, stream_tag

Layer: TypeAlias = tuple[float, int, Rank, "Bidder"]
"""Its worth, negated so that the best sorts first; its number; its stream's rank; and whose it is."""

_demand = attrgetter("admitted", "saved", "kept", "ask", "want", "dealt", "bid", "blocker")
_standing = attrgetter("kept", "ask", "seated", "dealt")


class Bidder:
    """A stream, as the rows on all its links show it."""

    def __init__(self, terms: Terms) -> None:
        self.terms, self.rank, self.tag = terms, terms.rank, stream_tag(terms.home, terms.name)
        self.tiebreak = crc32(terms.name.encode()) / 2**32  # so that equal streams do not move together
        self.rows: dict[tuple[int, int], Row] = {}
        self.admitted = self.saved = self.seated = False
        self.kept = self.ask = self.asked = self.want = self.dealt = self.bid = 0
        self.blockers: set[int] = set()
        self._layers: dict[bool, list[Layer]] = {}

    def refresh(self) -> None:
        admitted, saved, kept, ask, want, dealt, bid, blockers = zip(*map(_demand, self.rows.values()), strict=True)
        self.admitted, self.saved, self.dealt, self.bid = any(admitted), any(saved), min(dealt), min(bid)
        self.ask = min(max(ask), max(min(ask), 1))  # a cut on one link is as good as made on all
        self.kept = min(max(kept), max(self.ask, 1))
        self.want = min(max(self.kept, self.ask, *want), len(self.terms.rates))
        self.asked = max(self.kept, self.ask, 1)
        self.blockers = set(blockers)
        self.seated = self.admitted and (self.kept > 0 or self.ask > 0)
        self._layers.clear()

    def layers(self, favoured: bool) -> list[Layer]:
        """The wanted layers above the base. A layer's worth is its slope over the bid, the same at every guard.

        If `favoured`, those that are held have a bonus, and those that were dealt come before all.
        """
        if favoured not in self._layers:
            price, (dealt, kept) = self.bid + self.tiebreak, (self.dealt, self.kept) if favoured else (0, 0)
            self._layers[favoured] = [
                (price - slope - HELD_BONUS * (n <= kept) - DEALT_BONUS * (n <= dealt), n, self.rank, self)
                for n, slope in enumerate(self.terms.slopes[: max(self.want - 1, 0)], 2)
            ]
        return self._layers[favoured]

    def step_worth(self, layer: int) -> float:
        """A layer is worth at least as much as those that need it."""
        return max(self.terms.slopes[layer - 2 :]) - self.bid - self.tiebreak


Costs: TypeAlias = dict[Bidder, float]
"""The airtime that a kbps of each stream takes in one group."""


@dataclass(eq=False, slots=True)
class BusyLink:
    """The facts about one link, and their sums in kbps."""

    id: int
    capacity: int = 0
    budget: float | None = None  # None until it is announced
    prices: dict[int, int] = field(default_factory=dict)
    seats: dict[int, Seat] = field(default_factory=dict)
    rows: dict[int, Row] = field(default_factory=dict)
    entered: dict[int, tuple[Bidder, Row]] = field(default_factory=dict)  # slots whose seat and row have both come
    bidders: tuple[Bidder, ...] = ()  # each once, though an old flow may linger beside a new one
    seated: float = 0
    kept: float = 0
    asked: float = 0
    wanted: float = 0
    seen_at: float = -math.inf  # when it came into view
    firm_kbps: int = 0  # the capacity that a calm may count on
    smooth: float = 0  # capacity, for pricing
    sampled: float = 0
    variance: float = 0  # of a period's step in ln(capacity)

    def count(self, terms: Terms, row: Row, sign: int) -> None:
        self.seated += sign * terms.rates[0] * row.seated
        self.kept += sign * terms.kbps(row.kept)
        self.asked += sign * terms.kbps(max(row.kept, row.ask))
        self.wanted += sign * terms.kbps(max(row.kept, row.ask, row.want))

    def unpledged(self) -> set[Bidder]:
        rows = self.entered.values()
        return {bidder for bidder, _ in rows} - {bidder for bidder, row in rows if row.pledged}

    def sample(self) -> None:
        """Once a price period, notes how its capacity is behaving."""
        step = min(abs(math.log(self.capacity / self.sampled)), FADE_CLIP)
        self.variance += (step * step - self.variance) * PRICE_PERIOD_S / FADE_MEMORY_S
        self.smooth += (self.capacity - self.smooth) * PRICE_PERIOD_S / SMOOTHING_S
        self.sampled = self.capacity


class Demand:
    def __init__(self) -> None:
        self.links: dict[int, BusyLink] = {}
        self.bidders: dict[Rank, Bidder] = {}
        self._changed: dict[BusyLink, set[int]] = {}  # slots
        self._order: list[Layer] | None = None

    def file(self, key: Key, fact: Fact | None, now: float) -> None:
        """Takes in a fact about a link, or None if it is withdrawn."""
        kind, subject, slot = key
        link = self.links.get(subject)
        if link is None:
            link = self.links[subject] = BusyLink(subject, seen_at=now)
        if isinstance(fact, Row):
            link.rows[slot] = fact
        elif isinstance(fact, Seat):
            link.seats[slot] = fact
        elif kind == Kind.ROW:
            del link.rows[slot]
        elif kind == Kind.SEAT:
            del link.seats[slot]
        elif kind == Kind.CAPACITY:
            link.capacity = fact.kbps if isinstance(fact, Capacity) else 0
        elif kind == Kind.BUDGET:
            link.budget = fact.kbps if isinstance(fact, Budget) else None
        else:
            link.prices = dict(fact.prices) if isinstance(fact, Prices) else {}
            link.firm_kbps = fact.firm_kbps if isinstance(fact, Prices) else 0
        if kind in (Kind.ROW, Kind.SEAT):
            self.touch(link, slot)
        if link.budget is None and not (link.capacity or link.seats or link.rows or link.prices or link.firm_kbps):
            self.forget(self.links.pop(subject))

    def calm_streams(self, links: set[int]) -> set[int]:
        """The tags of the streams on these links whose whole paths are calm."""
        self.settle()
        known = [self.links[link] for link in links & self.links.keys()]
        return {bidder.tag for link in known for bidder, row in link.entered.values() if row.dealt}

    def touch(self, link: BusyLink, slot: int) -> None:
        self._changed.setdefault(link, set()).add(slot)

    def forget(self, link: BusyLink) -> None:
        for slot in self._changed.pop(link, ()):
            if bidder := self._leave(link, slot):
                self._refresh(bidder)
        link.bidders = ()

    def settle(self) -> None:
        """Takes in the rows that have changed."""
        bidders: dict[Bidder | None, None] = {}
        for link, slots in self._changed.items():
            for slot in slots:
                bidders[self._leave(link, slot)] = bidders[self._enter(link, slot)] = None
            link.bidders = tuple(dict(link.entered.values()))
        self._changed.clear()
        for bidder in bidders:
            if bidder:
                self._refresh(bidder)

    def blockers(self) -> set[int]:
        """The groups that some stream waits for."""
        return set[int]().union(*[bidder.blockers for bidder in self.bidders.values()])

    def order(self) -> list[Layer]:
        """All wanted layers, in the order in which they get air."""
        if self._order is None:
            self._order = sorted(chain.from_iterable([each.layers(favoured=True) for each in self.bidders.values()]))
        return self._order

    def _refresh(self, bidder: Bidder) -> None:
        self._order = None
        if bidder.rows:
            bidder.refresh()
        else:
            del self.bidders[bidder.rank]

    def _leave(self, link: BusyLink, slot: int) -> Bidder | None:
        if slot not in link.entered:
            return None
        bidder, row = link.entered.pop(slot)
        del bidder.rows[link.id, slot]
        link.count(bidder.terms, row, -1)
        return bidder

    def _enter(self, link: BusyLink, slot: int) -> Bidder | None:
        seat, row = link.seats.get(slot), link.rows.get(slot)
        if not (seat and row and seat.flow == row.flow):
            return None
        rank = seat.terms.rank
        bidder = self.bidders.get(rank) or self.bidders.setdefault(rank, Bidder(seat.terms))
        bidder.rows[link.id, slot], link.entered[slot] = row, (bidder, row)
        link.count(bidder.terms, row, +1)
        return bidder


def row_urgency(old: Row, new: Row) -> Urgency:
    """How soon rivals must hear of a change to a row."""
    held = new.kept and not old.kept and new.admitted  # a start's hold matters once it is pledged
    if held or (new.ask and not old.ask) or new.pledged > old.pledged:
        return Urgency.PROMPT
    return Urgency.LAZY if _standing(new) == _standing(old) else Urgency.SOON
