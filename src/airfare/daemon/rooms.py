"""How much of each stated link a booking needs, and whether that is free. Nothing here does any I/O.

An *air* is a link or a channel, named like `link north` or `channel 36`. No work here grows with the number of seats.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from ipaddress import ip_network
from itertools import zip_longest

from airfare.model.bookings import Booking, Meeting, Span, spans_of
from airfare.model.households import Households
from airfare.model.tree import StatedLink, StatedTree
from airfare.model.words import rate_words

BOOKABLE = 0.85  # of a stated rate. The rest covers the streams' margin, and households that attend nothing


def rooms_for(meeting: Meeting, households: Households, pools: Iterable[str]) -> dict[str, float]:
    """Nobody knows where the viewers will be, so each link has room for the dearest ones that could be behind it.

    Any address in `pools` is a household to the gate. So a link may have any number of households, unless the listed
    ones cover all such addresses in its prefixes.
    """
    ways = (households.way_to(ip_network(each.prefixes[0]).network_address) for each in households.listed)
    at_link = Counter(way[-1].name for way in ways if way)
    unlisted = _without(spans_of(pools), spans_of(households.by_prefix))
    for link in households.tree.links.values():
        if any(_meets(span, unlisted) for span in spans_of(link.prefixes)):
            at_link[link.name] = meeting.viewers
    at_cost: dict[str, Counter[float]] = defaultdict(Counter)
    for name, count in at_link.items():
        for air, cost in _costs(households.tree.way(name)).items():
            at_cost[air][cost] += count
    return {air: meeting.kbps * _dearest(meeting.viewers, counts) for air, counts in at_cost.items()}


def most_booked_kbps(bookings: Collection[Booking], since: float, until: float = math.inf) -> dict[str, float]:
    """The most that is booked on each air at any one moment of that time."""
    inside = [each for each in bookings if since < each.meeting.until and each.meeting.since < until]
    events = [(each.meeting.since, 1, each) for each in inside] + [(each.meeting.until, -1, each) for each in inside]
    totals, most = defaultdict[str, float](float), defaultdict[str, float](float)
    for _, sign, booking in sorted(events, key=lambda event: event[:2]):
        for air, kbps in booking.rooms_kbps.items():
            totals[air] += sign * kbps
            if totals[air] > most[air]:
                most[air] = totals[air]
    return {air: round(kbps, 3) for air, kbps in most.items()}


def rates_kbps(tree: StatedTree) -> dict[str, float]:
    """The stated rate of each air. A channel has that of its slowest link."""
    rates: dict[str, float] = {}
    for link in tree.links.values():
        for air in _airs(link):
            rates[air] = min(rates.get(air, math.inf), 1000 * (link.mbps or 0))
    return rates


def free_kbps(meeting: Meeting, others: Collection[Booking], tree: StatedTree) -> dict[str, float]:
    """What the other bookings leave of each air while the meeting is on."""
    booked_kbps = most_booked_kbps(others, meeting.since, meeting.until)
    return {air: BOOKABLE * kbps - booked_kbps.get(air, 0) for air, kbps in rates_kbps(tree).items()}


def streams_kbps(tree: StatedTree, bases_kbps: Mapping[str, float]) -> dict[str, float]:
    """What base layers take of each air, given their sums by the last stated link on their way."""
    through, taken = defaultdict(float, bases_kbps), defaultdict(float, bases_kbps)
    for link in sorted(tree.links.values(), key=lambda each: -len(tree.way(each.name))):
        if link.parent and link.name in through:
            through[link.parent] += through[link.name]
            taken[link.parent] += through[link.name] * _cost(tree.links[link.parent], link)
    totals = defaultdict[str, float](float)
    for name, kbps in taken.items():
        for air in _airs(tree.links[name]):
            totals[air] += kbps
    return totals


def objection(new: Booking, unbooked_kbps: Mapping[str, float], taken_kbps: Mapping[str, float]) -> str | None:
    """Takes the results of `free_kbps` and `streams_kbps`."""
    if not new.rooms_kbps:
        return "no household is behind a stated link with a rate, so there is nothing to reserve"
    left_kbps = {air: max(unbooked_kbps[air] - taken_kbps.get(air, 0), 0) for air in new.rooms_kbps}
    short = [air for air, kbps in new.rooms_kbps.items() if kbps > left_kbps[air]]
    if not short:
        return None
    air = min(short, key=lambda each: left_kbps[each] / new.rooms_kbps[each])
    needs = f"needs {rate_words(new.rooms_kbps[air])} for it, and has {rate_words(left_kbps[air])} free"
    fitting = f"That is about {rate_words(new.meeting.kbps * left_kbps[air] / new.rooms_kbps[air])} for each viewer"
    others_words = f". Other links that are too small: {len(short) - 1:,}" * (len(short) > 1)
    return f"the {air} {needs}. {fitting}{others_words}"


def _dearest(viewers: int, counts: Mapping[float, int]) -> float:
    """Adds up the highest costs, given how many households have each."""
    total = 0.0
    for cost in sorted(counts, reverse=True):
        total += cost * (seated := min(counts[cost], viewers))
        viewers -= seated
    return total


def _costs(way: Sequence[StatedLink]) -> dict[str, float]:
    """What one kbps to the end of this way takes of each air. It may cross one channel several times."""
    costs = defaultdict[str, float](float)
    for link, beyond in zip_longest(way, way[1:]):
        for air in _airs(link):
            costs[air] += _cost(link, beyond)
    return costs


def _cost(link: StatedLink, beyond: StatedLink | None) -> float:
    return max(link.mbps / beyond.mbps, 1) if link.mbps and beyond and beyond.station and beyond.mbps else 1


def _airs(link: StatedLink) -> list[str]:
    """A link with no rate limits nothing."""
    return [f"link {link.name}", *([f"channel {link.channel}"] if link.channel else [])] if link.mbps else []


def _without(spans: list[Span], holes: list[Span]) -> list[Span]:
    rest = []
    for first, end in spans:
        at = bisect_right(holes, first, key=lambda hole: hole[1])
        while at < len(holes) and holes[at][0] < end:
            rest.append((first, holes[at][0]))
            first, at = holes[at][1], at + 1
        rest.append((first, end))
    return [(first, end) for first, end in rest if first < end]


def _meets(span: Span, spans: list[Span]) -> bool:
    at = bisect_right(spans, span[0], key=lambda each: each[1])
    return at < len(spans) and spans[at][0] < span[1]
