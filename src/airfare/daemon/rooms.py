"""How much of each stated link a booking needs, and whether that is free. Nothing here does any I/O."""

import heapq
import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from ipaddress import ip_network

from airfare.model.bookings import Booking, Meeting
from airfare.model.households import Households
from airfare.model.tree import StatedLink, StatedTree
from airfare.model.words import rate_words

BOOKABLE = 0.85  # of a stated rate. The rest covers the streams' margin, and households that attend nothing


def rooms_for(meeting: Meeting, households: Households, pools: Sequence[str]) -> dict[str, float]:
    """Nobody knows where the viewers will be, so each link has room for the dearest ones that could be behind it.

    A link whose prefixes reach into a pool may have any number of households.
    """
    unlisted = list(map(ip_network, pools))
    costs: dict[str, list[float]] = defaultdict(list)
    for household in households.listed:
        for air, cost in _costs(households.way_to(ip_network(household.prefixes[0]).network_address)):
            costs[air].append(cost)
    for link in households.tree.links.values():
        if any(network.overlaps(pool) for network in link.networks for pool in unlisted):
            for air, cost in _costs(households.tree.way(link.name)):
                costs[air] += [cost] * meeting.viewers
    return {air: meeting.kbps * sum(heapq.nlargest(meeting.viewers, each)) for air, each in costs.items()}


def most_booked_kbps(bookings: Collection[Booking], since: float, until: float = math.inf) -> dict[str, float]:
    """The most that is booked on each link at any one moment of that time."""
    most: dict[str, float] = defaultdict(float)
    for moment in {max(each.meeting.since, since) for each in bookings if each.meeting.since < until}:
        totals: dict[str, float] = defaultdict(float)
        for booking in (each for each in bookings if each.meeting.since <= moment < each.meeting.until):
            for air, kbps in booking.rooms_kbps.items():
                totals[air] += kbps
                most[air] = max(most[air], totals[air])
    return dict(most)


def objection(
    new: Booking, others: Collection[Booking], tree: StatedTree, bases_kbps: Mapping[str, float]
) -> str | None:
    """`bases_kbps` has the base layers of the admitted streams, by the last stated link on their way."""
    if not new.rooms_kbps:
        return "no household is behind a stated link with a rate, so there is nothing to reserve"
    taken_kbps = defaultdict(float, most_booked_kbps(others, new.meeting.since, new.meeting.until))
    for name, kbps in bases_kbps.items():
        for air, cost in _costs(tree.way(name)):
            taken_kbps[air] += cost * kbps
    rates_kbps: dict[str, float] = {}
    for link in tree.links.values():
        for air in _airs(link):
            rates_kbps[air] = min(rates_kbps.get(air, math.inf), 1000 * (link.mbps or math.inf))
    free_kbps = {air: max(BOOKABLE * rates_kbps[air] - taken_kbps[air], 0) for air in new.rooms_kbps}
    short = [air for air, kbps in new.rooms_kbps.items() if kbps > free_kbps[air]]
    if not short:
        return None
    air = min(short, key=lambda each: free_kbps[each] / new.rooms_kbps[each])
    needs = f"needs {rate_words(new.rooms_kbps[air])} for it, and has {rate_words(free_kbps[air])} free"
    fitting = f"That is about {rate_words(new.meeting.kbps * free_kbps[air] / new.rooms_kbps[air])} for each viewer"
    others_words = f". Other links that are too small: {len(short) - 1:,}" * (len(short) > 1)
    return f"the {air} {needs}. {fitting}{others_words}"


def _costs(way: Sequence[StatedLink]) -> Iterator[tuple[str, float]]:
    """What one kbps to the end of this way takes of each link and channel that has a rate."""
    for link, beyond in zip(way, (*way[1:], None), strict=False):
        if link.mbps:
            cost = max(link.mbps / beyond.mbps, 1) if beyond and beyond.station and beyond.mbps else 1
            yield from ((air, cost) for air in _airs(link))


def _airs(link: StatedLink) -> list[str]:
    return [f"link {link.name}", *([f"channel {link.channel}"] if link.channel else [])]
