"""Whose base layers a group carries, worked out on paper: the starts that it seats, and the streams that it evicts."""

from collections import ChainMap
from collections.abc import Callable, Iterator
from typing import NamedTuple

from airfare.protocol import constants as c
from airfare.protocol.neighbourhood.market import Bidder, BusyLink, Costs
from airfare.protocol.wire import Rank, Row


class Seating(NamedTuple):
    load: float  # of base layers, with the starts whose turn it is
    waiting: list[Bidder]  # the other starts
    refused: list[Bidder]  # of those


def seat_starts(group: int, links: list[BusyLink], costs: Costs) -> Seating:
    """Seats starts after all admitted streams.

    They go in one order whether they are held or not, so that two can never each hold what the other waits for:
    by the second in which they were asked for, so that later ones cannot starve them, and then by rank.
    One that other starts are blocking waits, unless streams that are saved already leave it next to no room.
    """
    seated = {bidder: cost * bidder.terms.rates[0] for bidder, cost in costs.items() if bidder.seated}
    load, saved = sum(seated.values()), sum([base for bidder, base in seated.items() if bidder.saved])
    starts = [bidder for bidder in costs if not bidder.admitted]
    waiting, refused = [], []
    for bidder in sorted(starts, key=lambda bidder: (bidder.terms.asked_at // 1, bidder.rank)):
        base = costs[bidder] * bidder.terms.rates[0]
        if load + base > c.ADMIT_LIMIT:
            waiting.append(bidder)
            if saved + base > c.REFUSE_LIMIT and not _changing_paths(links, bidder):
                refused.append(bidder)
        elif bidder.ask or group in bidder.blockers:
            load += base
    return Seating(load, waiting, refused)


def evictions(links: list[BusyLink]) -> Iterator[tuple[Bidder, int]]:
    """Base layers are kept in rank order while they fit. Yields the others, with the lease that does not.

    A start counts only once it is too late to stop it, and only in an overload, which cannot wait for its fate.
    """
    unsure = {bidder for link in links for bidder in link.unpledged() if not bidder.admitted}
    yield from _overflow(links, lambda bidder, row: bidder.admitted and row.seated)
    yield from _overflow(links, lambda bidder, row: row.kept > 0 and bidder not in unsure)


def outranks_any(links: list[BusyLink], rank: Rank) -> bool:
    """Is there an admitted stream that would go first?"""
    return any(each.admitted and each.rank > rank for link in links for each, _ in link.entered.values())


def _changing_paths(links: list[BusyLink], bidder: Bidder) -> bool:
    slots = [(link, slot) for link in links for slot, (each, _) in link.entered.items() if each is bidder]
    return len({link.seats[slot].terms.lease for link, slot in slots}) > 1


def _overflow(links: list[BusyLink], counts: Callable[[Bidder, Row], bool]) -> Iterator[tuple[Bidder, int]]:
    """A stream on the move counts on all its paths against lesser streams, but one at a time against itself."""
    airtimes: dict[Bidder, dict[int, dict[BusyLink, float]]] = {}
    for link in links:
        for slot, (bidder, row) in link.entered.items():
            if counts(bidder, row):
                path = airtimes.setdefault(bidder, {}).setdefault(link.seats[slot].terms.lease, {})
                path[link] = bidder.terms.rates[0] / link.capacity
    load = 0.0
    for bidder in sorted(airtimes, key=lambda bidder: bidder.rank):
        paths = airtimes[bidder]
        yield from ((bidder, lease) for lease, path in paths.items() if load + sum(path.values()) > c.LIMIT)
        load += sum(ChainMap(*paths.values()).values())
