"""Who gets a group's air, worked out on paper from the announced rows.

Every guard of a group sorts the same layers into the same order and acts only on its own streams. Base layers go by
rank. The others go by worth: a layer's utility per Mbps over the stream's bid, which is the price of its path.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TypeAlias
from zlib import crc32

from airfare.protocol.constants import ADMIT_LIMIT, HELD_BONUS, LIMIT
from airfare.protocol.wire import Row, Terms

Rank: TypeAlias = tuple[int, float, str, str]


class Bidder:
    """A stream, as the rows on all its links show it."""

    __slots__ = ("admitted", "ask", "bid", "kept", "own", "rank", "sure_bid", "sure_kept", "terms", "tiebreak", "want")

    def __init__(self, terms: Terms, rank: Rank, row: Row) -> None:
        self.terms, self.rank = terms, rank
        self.admitted, self.kept, self.ask, self.want, self.bid = row.admitted, row.kept, row.ask, row.want, row.bid
        self.tiebreak = crc32(terms.name.encode()) / 2**32  # so that equal streams do not move together
        self.own = False
        self.sure_bid, self.sure_kept = row.bid, row.kept  # of an own stream: the worst that a rival may believe

    def add(self, row: Row) -> None:
        self.admitted |= row.admitted
        if row.kept > self.kept:
            self.kept = row.kept
        if row.ask > self.ask:
            self.ask = row.ask
        if row.want > self.want:
            self.want = row.want
        if row.bid < self.bid:
            self.bid = row.bid

    @property
    def seated(self) -> bool:
        """Its base layer has its true rank. Until then it ranks below all that have."""
        return self.kept > 0 or (self.admitted and self.ask > 0)


@dataclass(eq=False, slots=True)
class Lot:
    """A link in the market. Loads are in kbps."""

    id: int
    airtime: float  # per kbps
    budget: int
    bidders: dict[Bidder, int] = field(default_factory=dict)  # and the layers that each keeps here
    seated: float = 0
    kept: float = 0
    asked: float = 0
    wanted: float = 0


Costs: TypeAlias = dict[Bidder, float]
"""The airtime that a kbps of each stream takes in one group."""
Layer: TypeAlias = tuple[float, int, float, Bidder]
"""Its worth, negated; its number; its kbps; and whose it is."""


class Market:
    def __init__(self) -> None:
        self.bidders: dict[Rank, Bidder] = {}
        self.lots: dict[int, Lot] = {}
        self._orders: dict[int, list[Layer]] = {}

    def enter(self, lot: Lot, terms: Terms, row: Row) -> None:
        rank = terms.rank
        bidder = self.bidders.get(rank)
        if bidder is None:
            bidder = self.bidders[rank] = Bidder(terms, rank, row)
        else:
            bidder.add(row)
        lot.bidders[bidder] = max(row.kept, lot.bidders.get(bidder, 0))
        lot.kept += terms.kbps(row.kept)

    def close(self) -> None:
        for lot in self.lots.values():
            for bidder in lot.bidders:
                terms, asked = bidder.terms, max(bidder.ask, bidder.kept)
                lot.seated += terms.rates[0] if bidder.seated else 0
                lot.asked += terms.kbps(asked)
                lot.wanted += terms.kbps(max(asked, bidder.want))

    def order(self, bonus: int) -> list[Layer]:
        """All wanted layers above the base, best first; those that are held get a bonus."""
        if bonus not in self._orders:
            layers = []
            for bidder in self.bidders.values():
                rates, slopes, bid = bidder.terms.rates, bidder.terms.slopes, bidder.bid + bidder.tiebreak
                for below in range(1, min(max(bidder.want, bidder.ask, bidder.kept), len(rates))):
                    worth = slopes[below - 1] - bid + (bonus if below < bidder.kept else 0)
                    layers.append((-worth, below + 1, rates[below] - rates[below - 1], bidder))
            self._orders[bonus] = sorted(layers, key=lambda layer: layer[:2])
        return self._orders[bonus]


def costs_in(lots: list[Lot], airtimes: list[float]) -> Costs:
    costs: Costs = {}
    for lot, airtime in zip(lots, airtimes, strict=True):
        for bidder in lot.bidders:
            costs[bidder] = costs.get(bidder, 0) + airtime
    return costs


def evictions(costs: Costs) -> Iterator[Bidder]:
    """Base layers are kept in rank order while they fit."""
    load = 0.0
    for bidder in sorted((bidder for bidder in costs if bidder.seated), key=lambda bidder: bidder.rank):
        load += costs[bidder] * bidder.terms.rates[0]
        if load > LIMIT:
            yield bidder


def cuts(lots: list[Lot], load: float) -> Iterator[tuple[Bidder, int]]:
    """The layers to drop from an overloaded group, worst first, each as the layers left to its stream.

    Guards see each other's rows late. Each takes its own streams at the worst that any rival may believe of them, so
    the guard that cuts least still counts on no cut that is not made.
    """
    freed: dict[tuple[Bidder, int], float] = {}
    for lot in lots:
        for bidder, kept in lot.bidders.items():
            rates = bidder.terms.rates
            for below in range(1, min(kept, len(rates))):
                freed[bidder, below] = freed.get((bidder, below), 0) + (rates[below] - rates[below - 1]) * lot.airtime

    def worth(layer: tuple[Bidder, int]) -> tuple[float, int]:
        bidder, below = layer
        if bidder.own and below >= bidder.sure_kept:
            return -math.inf, -below
        return bidder.terms.slopes[below - 1] - (
            bidder.sure_bid if bidder.own else bidder.bid
        ) - bidder.tiebreak, -below

    for layer in sorted(freed, key=worth):
        if load <= LIMIT:
            return
        load -= freed[layer]
        yield layer


@dataclass(slots=True)
class Shares:
    """What one group can give to the streams that it limits."""

    offers: dict[Bidder, int] = field(default_factory=dict)
    refused: list[Bidder] = field(default_factory=list)


def share_out(market: Market, costs: Costs, limit: float) -> Shares:
    """Fills a group in order, skipping what does not fit.

    A layer that is not asked for is offered if it would fit beside the better ones, but takes no room: a stream that
    is blocked elsewhere wastes none. A layer that is held stays unless better ones need its place.
    """
    shares = Shares()
    used = _admit(costs, shares)
    offers, extra = shares.offers, dict[Bidder, float]()
    keep = max(limit, sum(cost * bidder.terms.kbps(bidder.kept) for bidder, cost in costs.items())) + 1e-9
    for _, number, kbps, bidder in market.order(HELD_BONUS):
        cost = costs.get(bidder)
        if cost is None or bidder in offers:
            continue
        cost *= kbps
        if number <= bidder.kept:
            fits = used + cost <= keep
        elif number <= bidder.ask:
            fits = used + cost <= limit
        else:
            extra[bidder] = extra.get(bidder, 0) + cost
            fits, cost = used + extra[bidder] <= limit, 0
        if fits:
            used += cost
        else:
            offers[bidder] = number - 1
    return shares


def _admit(costs: Costs, shares: Shares) -> float:
    """Seats starts in rank order, and returns the base load. One that only other starts are blocking waits."""
    seated = admitted = 0.0
    starts = []
    for bidder, cost in costs.items():
        if bidder.seated:
            seated += cost * bidder.terms.rates[0]
            admitted += cost * bidder.terms.rates[0] * bidder.admitted
        elif not bidder.admitted:
            starts.append(bidder)
    for bidder in sorted(starts, key=lambda bidder: bidder.rank):
        base = costs[bidder] * bidder.terms.rates[0]
        if seated + base <= ADMIT_LIMIT:
            seated += base * (bidder.ask > 0)
        else:
            shares.offers[bidder] = 0
            if admitted + base > ADMIT_LIMIT:
                shares.refused.append(bidder)
    return seated


@dataclass(slots=True)
class Margin:
    """The first wanted layer that does not fit in a group, or else the last that does."""

    worth: float  # scaled
    value: float  # scaled utility per Mbps
    cost: float  # airtime per kbps
    load: float  # with it


def margin(market: Market, costs: Costs, limit: float) -> Margin | None:
    load = sum(cost * bidder.terms.rates[0] for bidder, cost in costs.items() if bidder.seated)
    last = None
    for layer in market.order(0):
        if (cost := costs.get(layer[3])) is not None:
            load += cost * layer[2]
            last = layer
            if load > limit:
                break
    if last is None:
        return None
    worth, number, _, bidder = last
    return Margin(-worth, bidder.terms.slopes[number - 2], costs[bidder], load)
