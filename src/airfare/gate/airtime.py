"""Turns capacities of airtime into the ceilings and turns in bytes that HTB can hold. Nothing here does any I/O.

HTB counts every byte alike, in one direction, in a tree of a few levels. Three things do not fit that:

- A slow station's bytes cost more. Its sector's ceiling follows the last step's mix of stations, and while the sector
  is full the station's turns are shorter.
- Some links share their air: the two directions of a half-duplex sector, and the sectors on one channel. So do the
  copies of a stated link that several interfaces lead to.
- A link that is too deep for HTB has no class above its children's.

In the last two, each member's ceiling is what it would get by max-min fairness if it wanted all, and the others went on
as in the last step. So the ceilings add up to more than the capacity, and a sudden change is left to the probes.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import mul
from typing import NamedTuple

from airfare.gate.capacity import Capacity
from airfare.gate.nodes import HEADERS, Charge, Household, Link
from airfare.gate.numbers import DIRECTIONS, Direction
from airfare.gate.shares import BUSY_KBPS, HEADROOM, LEAST_LEFT, TURN_STEP, Group, stepped
from airfare.model.households import WEIGHTS

HELD = 0.9  # of its ceiling. A member that uses so much is taken to want more.
CEILING_STEP = 1.03
MOST_BOOKED_WEIGHT = 10_000  # A booking may need nearly all of a link that has a thousand busy households.
MINIMUMS_SHARE = 0.9  # of the room for them, at most, so that a household with no minimum is not starved


class Promised(NamedTuple):
    """To one household."""

    booking_kbps: float = 0
    minimum_kbps: float = 0


class Demand(NamedTuple):
    wanted: float
    weight: float


class Claim(NamedTuple):
    first: float  # for streams and acknowledgements
    bulk: Demand  # of all its households that are not only in a call
    calls: Sequence[Demand] = ()  # of each of the others, whose rates are known


def ceiling_of(member: int, claims: Sequence[Claim], capacity: float) -> float:
    """What one member would get by max-min fairness among households, if its bulk traffic wanted all."""
    own, left = claims[member], max(capacity - sum(each.first for each in claims), LEAST_LEFT * capacity)
    others = [each for claim in claims for each in (claim.bulk, *claim.calls) if each is not own.bulk]
    weights = own.bulk.weight + sum(each.weight for each in others)
    for other in sorted(others, key=_level):
        if _level(other) >= left / weights:
            break
        left, weights = left - other.wanted, weights - other.weight
    calls = sum(min(each.wanted, left * each.weight / weights) for each in own.calls)
    return min(own.first + calls + left * own.bulk.weight / weights, capacity)


def _level(demand: Demand) -> float:
    return demand.wanted / demand.weight


def cost_in(link: Link, direction: Direction, station: Capacity) -> float:
    """What one of a station's bytes takes of the capacity of the link whose air it uses.

    A learned capacity does not count, since it may only be the share that the sector's own scheduler has given it.
    """
    own_kbps = link.groups[direction].capacity.most_kbps
    return max(own_kbps / station.most_kbps, 1) if own_kbps < math.inf else 1


def apportion(links: Sequence[Link], busy: Iterable[Household]) -> None:
    """After the meters have been read. Each link comes after its parent."""
    _note_own_costs(links, busy)
    costs = {(link, direction): _charge(link, direction) for link in reversed(links) for direction in DIRECTIONS}
    ceilings_kbps = {group: group.limit_kbps for link in links for group in link.groups}
    for (link, direction), cost in costs.items():
        link.groups[direction].part = 1 / cost
    for members in _shared_airs(links):
        _share_air(members, costs, ceilings_kbps)
    for link in links:
        for direction, group in zip(DIRECTIONS, link.groups, strict=True):
            if group.is_divided:
                _divide(link, direction, ceilings_kbps)


def _note_own_costs(links: Sequence[Link], busy: Iterable[Household]) -> None:
    for meter in (meter for link in links for meter in link.meters):
        meter.own_cost = 1
    for link in {each.link for each in busy if each.station}:
        for direction in DIRECTIONS:
            uses = [(each.shares[direction].use_kbps, each.station) for each in link.households]
            air = sum(kbps * (cost_in(link, direction, own.capacities[direction]) if own else 1) for kbps, own in uses)
            link.meters[direction].own_cost = max(air / max(sum(kbps for kbps, _ in uses), BUSY_KBPS), 1)


def _charge(link: Link, direction: Direction) -> float:
    """Lists the bytes that cross a link. Returns their mean cost. Its children must have been charged first."""
    meter = link.meters[direction]
    meter.charges = [Charge(link, direction, meter.own_cost)] if link.households else []
    meter.kbps, air_kbps = meter.own_kbps, meter.own_kbps * meter.own_cost
    for child in link.children.values():
        cost = cost_in(link, direction, child.groups[direction].capacity) if child.hop.is_station else 1
        meter.charges += [Charge(each.link, direction, cost) for each in child.meters[direction].charges]
        meter.kbps, air_kbps = meter.kbps + child.meters[direction].kbps, air_kbps + cost * child.meters[direction].kbps
    return air_kbps / meter.kbps if meter.kbps >= BUSY_KBPS else 1


_Member = tuple[Link, Direction]


def _shared_airs(links: Sequence[Link]) -> Iterator[list[_Member]]:
    """If any link on a channel is half duplex, that channel carries both directions."""
    sharing: defaultdict[tuple[str | None, str], list[Link]] = defaultdict(list)
    copies = Counter(link.hop.name for link in links if link.hop.is_stated)
    for link, hop in ((each, each.hop) for each in links):
        if hop.channel or hop.half_duplex or copies[hop.name] > 1:
            sharing[hop.channel, "" if hop.channel else hop.name].append(link)
    for together in sharing.values():
        is_one_air = any(each.hop.half_duplex for each in together)
        for directions in [list(Direction)] if is_one_air else [[each] for each in DIRECTIONS]:
            members = ((link, direction) for link in together for direction in directions)
            yield [(link, direction) for link, direction in members if link.hop.stated_kbps[direction] < math.inf]


def _share_air(members: list[_Member], costs: dict[_Member, float], ceilings_kbps: dict[Group, float]) -> None:
    """Each member learns the capacity of the whole air, as a rate of its own. So the others' bytes count for it too."""
    whole_kbps = [link.groups[direction].capacity.most_kbps for link, direction in members]
    charges = [link.meters[direction].charges for link, direction in members]
    claims = [
        _claim(*member, ceilings_kbps, costs[member] / kbps) for member, kbps in zip(members, whole_kbps, strict=True)
    ]
    for place, (link, direction) in enumerate(members):
        group = link.groups[direction]
        airtime = group.capacity.kbps / whole_kbps[place]
        group.part *= ceiling_of(place, claims, airtime) / airtime
        link.meters[direction].charges = [
            each._replace(cost=each.cost * whole_kbps[place] / kbps)
            for its_charges, kbps in zip(charges, whole_kbps, strict=True)
            for each in its_charges
        ]


def _divide(link: Link, direction: Direction, ceilings_kbps: dict[Group, float]) -> None:
    group, children = link.groups[direction], list(link.children.values())
    group.own_portion = 1
    if (kbps := group.limit_kbps) == math.inf:
        kbps = max(link.meters[direction].kbps, BUSY_KBPS)  # The portions must be ready for its first cut.
    claims = [_claim(child, direction, ceilings_kbps) for child in children]
    if link.households:
        own_kbps = link.meters[direction].own_kbps
        claims.append(_claim_of(link.households, direction, group.streams_kbps, own_kbps / HELD))
        group.own_portion = ceiling_of(len(children), claims, kbps) / kbps
    for place, child in enumerate(children):
        child.groups[direction].portion = ceiling_of(place, claims, kbps) / kbps


def _claim(link: Link, direction: Direction, ceilings_kbps: dict[Group, float], scale: float = 1) -> Claim:
    group, kbps = link.groups[direction], link.meters[direction].kbps
    wanted_kbps = math.inf if kbps >= HELD * ceilings_kbps[group] else kbps
    households = (home for each in link.descendants() for home in each.households)
    first, (bulk_kbps, weight), calls = _claim_of(households, direction, group.all_streams_kbps, wanted_kbps)
    bulk = Demand(scale * min(bulk_kbps, group.capacity.kbps), weight)
    return Claim(scale * first, bulk, [Demand(scale * each.wanted, each.weight) for each in calls])


def _claim_of(households: Iterable[Household], direction: Direction, streams_kbps: float, all_kbps: float) -> Claim:
    """Acknowledgements have no weight, or each download would count as two households."""
    first_kbps, weight, calls = streams_kbps, 0.0, []
    for share in (each for household in households if (each := household.shares[direction]).is_busy):
        if share.moves_bulk:
            weight += share.weight
        elif share.is_acknowledging:
            first_kbps += share.use_kbps
        else:
            calls.append(Demand(max(share.use_kbps, share.calls_kbps, share.latest_calls_kbps), share.weight))
    bulk_kbps = max(all_kbps - first_kbps - sum(each.wanted for each in calls), 0) if weight or not calls else 0
    return Claim(first_kbps, Demand(bulk_kbps, weight or 1), calls)


def fitting_rates(links: Sequence[Link], busy: Iterable[Household], direction: Direction) -> dict[Household, Promised]:
    """The parts of their bookings and minimums that households can have. Each link comes after its parent.

    Bookings come first, then what modest households use, and then minimums.
    """
    drawing = (each for each in busy if each.shares[direction].is_busy)
    promised = {each: rates for each in drawing if any(rates := _promised(each, direction))}
    booked_kbps, asked_kbps = defaultdict[Link, float](float), defaultdict[Link, float](float)
    for household, (booking_kbps, minimum_kbps) in promised.items():
        share = household.shares[direction]
        booked_kbps[household.link] += booking_kbps
        asked_kbps[household.link] += max(minimum_kbps - max(booking_kbps, share.is_modest * share.use_kbps), 0)
    for link in reversed(links) if promised else ():
        if link.parent:
            booked_kbps[link.parent] += booked_kbps[link]
            asked_kbps[link.parent] += asked_kbps[link]
    parts: dict[Link | None, tuple[float, float]] = {None: (1, 1)}
    for link in links if promised else ():
        group, (of_bookings, of_minimums) = link.groups[direction], parts[link.parent]
        room_kbps = max(group.left_kbps - booked_kbps[link] - group.modest_kbps, 0)
        parts[link] = (
            min(of_bookings, _fitting(booked_kbps[link], group.left_kbps)),
            min(of_minimums, _fitting(asked_kbps[link], room_kbps)),
        )
    return {each: Promised(*map(mul, parts[each.link], rates)) for each, rates in promised.items()}


def _promised(household: Household, direction: Direction) -> Promised:
    """As far as it may want them."""
    is_up, share = direction is Direction.UP, household.shares[direction]
    most_kbps = HEADROOM * share.use_kbps
    rates = 0 if is_up else household.booked_kbps, household.listed.minimum(uploads=is_up)
    return Promised(min(HEADERS * rates[0], most_kbps), min(HEADERS * rates[1], most_kbps))


def _fitting(kbps: float, room_kbps: float) -> float:
    return MINIMUMS_SHARE * room_kbps / kbps if kbps else 1


def weigh(household: Household, direction: Direction, promised: Promised) -> None:
    """Sets its turns. Those of a slow station are shorter only while its own sector is full."""
    share, weight, held_to_kbps = household.shares[direction], household.listed.weight, math.inf
    if not share.is_busy:
        share.weight, share.held_to_kbps = weight, held_to_kbps
        share.least_kbps = share.least_weight = share.added_weight = share.booked_weight = share.booked_kbps = 0
        return
    for link, cost in _costs(household, direction):
        group, own_weight = link.groups[direction], household.listed.weight / cost
        spare = max(1 - link.meters[direction].kbps / group.limit_kbps, 0)
        weight = min(weight, own_weight) if spare < 1 - HELD else weight
        if own_weight < WEIGHTS[0]:  # Even the shortest turn is too long, so a ceiling gives it what others leave.
            left_kbps = HELD * share.use_kbps + spare * group.capacity.kbps / cost
            own_kbps = group.left_kbps * own_weight / max(group.weights - share.weight + own_weight, own_weight)
            held_to_kbps = min(held_to_kbps, max(own_kbps, left_kbps, *promised))
    weight = weight if weight == household.listed.weight else _rounded_up(weight)
    share.booked_kbps, share.least_kbps = promised
    booked_weight = _weight_for(promised.booking_kbps / share.group.plain_kbps, MOST_BOOKED_WEIGHT)
    minimum_weight = 0 if share.is_modest else _weight_for(promised.minimum_kbps / share.group.level_kbps, WEIGHTS[1])
    share.least_weight = max(booked_weight, minimum_weight)
    share.weight = max(weight, share.least_weight)
    share.added_weight = share.weight - max(weight, booked_weight)
    share.booked_weight = max(booked_weight - weight, 0)
    share.held_to_kbps = stepped(held_to_kbps, CEILING_STEP) if held_to_kbps < math.inf else math.inf


def _costs(household: Household, direction: Direction) -> Iterator[tuple[Link, float]]:
    """The links on its way of which its bytes take more than others' do."""
    station = household.station.capacities[direction] if household.station else None
    link: Link | None = household.link
    while link:
        if station and (cost := cost_in(link, direction, station)) > 1:
            yield link, cost
        station, link = link.groups[direction].capacity if link.hop.is_station else None, link.parent


def _weight_for(shares: float, most: float) -> float:
    return min(_rounded_up(shares), most) if shares > WEIGHTS[0] else 0


def _rounded_up(value: float) -> float:
    """So that its classes need not change at each step."""
    return 1 / stepped(1 / value, TURN_STEP)
