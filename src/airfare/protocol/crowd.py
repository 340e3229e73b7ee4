"""Who gets a group's air, worked out on paper.

Every guard of a group sorts the same layers into the same order, and acts only on its own streams. Base layers go by
rank, and the others by worth.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from airfare.protocol import constants as c
from airfare.protocol.groups import Members, digest
from airfare.protocol.market import Bidder, BusyLink, Costs, Layer


@dataclass(slots=True)
class Shares:
    """What a group can give to the streams that it limits."""

    offers: dict[Bidder, int] = field(default_factory=dict)
    refused: list[Bidder] = field(default_factory=list)


class Crowd:
    """A group and the streams in it. Loads are shares of its air, as of the last `weigh`."""

    def __init__(self, members: Members, links: list[BusyLink], price: float) -> None:
        self.members, self.links, self.price, self.name = members, links, price, digest(members)
        self.seated = self.kept = self.asked = self.wanted = self.claimed = 0.0
        self.limit = c.LIMIT  # for new layers

    @property
    def overloaded(self) -> bool:
        return sum([link.kept / link.capacity for link in self.links]) > c.LIMIT

    def weigh(self) -> None:
        seated = kept = asked = wanted = claimed = variance = above = 0.0
        for link in self.links:
            airtime = 1 / link.capacity
            share = link.asked * airtime
            seated += link.seated * airtime
            kept += link.kept * airtime
            asked += share
            wanted += link.wanted * airtime
            claimed += (link.budget or 0) * airtime
            variance += share * share * link.variance
            above += share * max(-0.1, min(1 - link.smooth * airtime, 0.1))
        self.seated, self.kept, self.asked, self.wanted, self.claimed = seated, kept, asked, wanted, claimed
        self.limit = c.LIMIT - max(0, c.FADE_MARGIN * math.sqrt(variance) + c.REVERT * above) / max(asked, c.LIMIT)

    def costs(self, capacity: Callable[[BusyLink], float]) -> Costs:
        costs: Costs = {}
        for link in self.links:
            airtime = 1 / capacity(link)
            for bidder, _ in link.entered.values():
                costs[bidder] = costs.get(bidder, 0) + airtime
        return costs

    def evictions(self) -> Iterator[Bidder]:
        """Base layers are kept in rank order while they fit."""
        bases: Costs = {}
        for link in self.links:
            for bidder in {bidder for bidder, row in link.entered.values() if row.seated}:
                bases[bidder] = bases.get(bidder, 0) + bidder.terms.rates[0] / link.capacity
        load = 0.0
        for bidder in sorted(bases, key=lambda bidder: bidder.rank):
            load += bases[bidder]
            if load > c.LIMIT:
                yield bidder

    def cuts(self, doubt: Callable[[Bidder, int], float]) -> Iterator[tuple[Bidder, int]]:
        """The layers to drop from an overloaded group, worst first.

        Guards see each other's rows late. Each lowers the worth of its own layers by its `doubt`, to the least that a
        rival may believe, so the guard that cuts least still counts on no cut that is not made.
        """
        freed: dict[tuple[Bidder, int], float] = {}
        for link in self.links:
            for bidder, row in link.entered.values():
                for _, number, _, kbps, _ in bidder.layers[: max(row.kept - 1, 0)]:
                    freed[bidder, number] = freed.get((bidder, number), 0) + kbps / link.capacity
        load = self.kept
        for layer in sorted(freed, key=lambda layer: (layer[0].worth(layer[1]) - doubt(*layer), -layer[1])):
            if load <= c.LIMIT:
                return
            load -= freed[layer]
            yield layer

    def share_out(self, order: list[Layer]) -> Shares:
        """Fills the group in order, skipping what does not fit.

        A layer that is not asked for is offered if it would fit beside the better ones, but takes no room: a stream
        that is blocked elsewhere wastes none. A layer that is held stays unless better ones need its place.
        """
        shares, costs, limit = Shares(), self.costs(lambda link: link.capacity), self.limit
        used = _admit(costs, shares)
        offers, extra = shares.offers, dict[Bidder, float]()
        keep = (
            max(
                limit + c.KEEP_SLACK * (c.LIMIT - limit),
                min(max(self.kept, c.LIMIT), sum([cost * bidder.kept_kbps for bidder, cost in costs.items()])),
            )
            + 1e-9
        )
        for _, number, _, kbps, bidder in order:
            cost = costs.get(bidder)
            if cost is None or bidder in offers:
                continue
            cost *= kbps
            if number <= bidder.kept:
                fits = used + cost <= keep
            elif number <= bidder.ask:
                fits = used + cost <= limit + c.ASK_SLACK * (c.LIMIT - limit)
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
        if seated + base <= c.ADMIT_LIMIT:
            seated += base * (bidder.ask > 0)
        else:
            shares.offers[bidder] = 0
            if admitted + base > c.ADMIT_LIMIT:
                shares.refused.append(bidder)
    return seated
