"""Whose base layers a group carries, worked out on paper: the starts that it seats, and the streams that it evicts."""

from collections import ChainMap
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeAlias

from airfare.protocol import constants as c
from airfare.protocol.linkstate.demand import Bidder, BusyLink, Costs
from airfare.protocol.wire import Rank, Row

Paths: TypeAlias = dict[int, dict[BusyLink, float]]
"""The airtime of a stream's base layer on each of a group's links, by lease.

A stream that is changing paths counts on all of them against others, but on one at a time against itself.
"""


class Seating(NamedTuple):
    load: float  # of base layers, with the starts whose turn it is
    waiting: list[Bidder]  # the starts that have no room
    refused: list[tuple[Bidder, int]]  # of those, with the lease


def seat_starts(links: list[BusyLink], costs: Costs) -> Seating:
    """Seats starts after all admitted streams.

    They go in one order whether they are held or not, so that two can never each hold what the other waits for:
    by the second in which they were asked for, so that later ones cannot starve them, and then by rank.
    One that other starts are blocking waits, unless streams that are saved already leave it next to no room.
    It takes no room until it asks again, for another group may be blocking it too.
    """
    seated = {bidder: cost * bidder.terms.rates[0] for bidder, cost in costs.items() if bidder.seated}
    load, saved = sum(seated.values()), sum([base for bidder, base in seated.items() if bidder.saved])
    if len(seated) == len(costs):
        return Seating(load, [], [])
    starts, waiting, refused = _paths(links, lambda bidder, _: not bidder.admitted), [], []
    for bidder in sorted(starts, key=lambda bidder: (bidder.terms.asked_at // 1, bidder.rank)):
        paths = starts[bidder]
        if blocked := _too_large(paths, c.ADMIT_LIMIT - load):
            waiting.append(bidder)
            refused += [(bidder, lease) for lease in _too_large(paths, c.REFUSE_LIMIT - saved) if lease in blocked]
        elif bidder.ask:
            load += _airtime(paths)
    return Seating(load, waiting, refused)


def evictions(links: list[BusyLink]) -> Iterator[tuple[Bidder, int]]:
    """Base layers are kept in rank order while they fit. Yields the others, with the lease that does not.

    A start counts only once it is too late to stop it, and only in an overload, which cannot wait for its fate.
    """
    unsure = {bidder for link in links for bidder in link.unpledged() if not bidder.admitted}
    yield from _overflow(links, lambda bidder, row: bidder.admitted and row.seated)
    yield from _overflow(links, lambda bidder, row: row.kept > 0 and bidder not in unsure)


def start_waits(links: list[BusyLink]) -> bool:
    """Is a start's base layer asked for, and not yet held?"""
    return any(row.ask and not (row.kept or row.admitted) for link in links for _, row in link.entered.values())


def outranks_any(links: list[BusyLink], rank: Rank) -> bool:
    """Is there an admitted stream that would go first?"""
    return any(each.admitted and each.rank > rank for link in links for each, _ in link.entered.values())


def _overflow(links: list[BusyLink], counts: Callable[[Bidder, Row], bool]) -> Iterator[tuple[Bidder, int]]:
    streams, load = _paths(links, counts), 0.0
    for bidder in sorted(streams, key=lambda bidder: bidder.rank):
        yield from ((bidder, lease) for lease in _too_large(streams[bidder], c.LIMIT - load))
        load += _airtime(streams[bidder])


def _paths(links: list[BusyLink], counts: Callable[[Bidder, Row], bool]) -> dict[Bidder, Paths]:
    streams: dict[Bidder, Paths] = {}
    for link in links:
        for slot, (bidder, row) in link.entered.items():
            if counts(bidder, row):
                path = streams.setdefault(bidder, {}).setdefault(link.seats[slot].terms.lease, {})
                path[link] = bidder.terms.rates[0] / link.capacity
    return streams


def _too_large(paths: Paths, room: float) -> list[int]:
    return [lease for lease, path in paths.items() if sum(path.values()) > room]


def _airtime(paths: Paths) -> float:
    return sum(ChainMap(*paths.values()).values())
