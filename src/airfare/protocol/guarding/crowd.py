"""Who gets a group's air, worked out on paper.

Every guard of a group sorts the same layers into the same order, and acts only on its own streams. Base layers come
first, and the others by worth.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import TypeAlias

from airfare.protocol import constants as c
from airfare.protocol.guarding.admission import seat_starts
from airfare.protocol.linkstate.demand import Bidder, BusyLink, Costs, Demand
from airfare.protocol.linkstate.groups import Members, digest
from airfare.protocol.policy.deals.calm import Calm, planned_kbps
from airfare.protocol.wire import scaled

Step: TypeAlias = tuple[Bidder, int]
"""A stream and a number of layers."""


@dataclass(slots=True)
class Shares:
    """What a group can give to the streams that it limits."""

    offers: dict[Bidder, int] = field(default_factory=dict)
    refused: list[tuple[Bidder, int]] = field(default_factory=list)


class Crowd:
    """A group and the streams in it. Loads are shares of its air, as of the last `weigh`."""

    def __init__(self, members: Members, links: list[BusyLink], price: float, calm: Calm) -> None:
        self.members, self.links, self.price, self.name = members, links, price, digest(members)
        self.seated = self.kept = self.asked = self.wanted = self.claimed = 0.0
        self.limit = c.LIMIT  # for new layers
        self.calm = calm

    @property
    def overloaded(self) -> bool:
        return sum([link.kept / link.capacity for link in self.links]) > c.LIMIT

    def weigh(self, now: float) -> None:
        seated = kept = asked = wanted = claimed = variance = 0.0
        for link in self.links:
            airtime = 1 / link.capacity
            share = link.asked * airtime
            seated += link.seated * airtime
            kept += link.kept * airtime
            asked += share
            wanted += link.wanted * airtime
            claimed += (link.budget or 0) * airtime
            variance += share * share * link.variance
        self.seated, self.kept, self.asked, self.wanted, self.claimed = seated, kept, asked, wanted, claimed
        self.calm.watch(now, self.links)
        if self.calm.holds:
            self.asked = sum([link.asked / planned_kbps(link) for link in self.links])
            self.wanted = sum([link.wanted / planned_kbps(link) for link in self.links])
        # The less air is left above the base layers, the more picture a margin costs.
        margin = c.FADE_MARGIN * math.sqrt(variance) / max(asked, c.LIMIT) * max(0, 1 - seated / c.LIMIT) ** 2
        self.limit = c.LIMIT if self.calm.holds else c.LIMIT - margin

    def planned_kbps(self, link: BusyLink) -> int:
        """The capacity with which layers above the base are offered."""
        return planned_kbps(link) if self.calm.holds else link.capacity

    def costs(self, capacity: Callable[[BusyLink], float]) -> Costs:
        costs: Costs = {}
        for link in self.links:
            airtime = 1 / capacity(link)
            for bidder in link.bidders:
                costs[bidder] = costs.get(bidder, 0) + airtime
        return costs

    def has_room(self, bidder: Bidder, layers: int) -> bool:
        """Beside all that others have asked for."""
        if layers <= bidder.kept:
            return self.asked <= c.LIMIT
        on, kbps = {link: row for (link, _), row in bidder.rows.items()}, bidder.terms.kbps
        crossed = [link for link in self.links if link.id in on]
        more = [max(kbps(layers) - kbps(on[link.id].kept), 0) / self.planned_kbps(link) for link in crossed]
        return self.asked + sum(more) <= self.limit

    def cuts(self, doubt: Callable[[Bidder, int], float]) -> Iterator[tuple[Bidder, int]]:
        """The layers to drop from an overloaded group, worst first.

        Guards see each other's rows late. Each lowers the worth of its own layers by its `doubt`, to the least that a
        rival may believe, so the guard that cuts least still counts on no cut that is not made.
        """
        freed: dict[tuple[Bidder, int], float] = {}
        for link in self.links:
            for bidder, row in link.entered.values():
                for number, (low, high) in enumerate(pairwise(bidder.terms.rates[: row.kept]), 2):
                    freed[bidder, number] = freed.get((bidder, number), 0) + (high - low) / link.capacity
        load = self.kept
        for layer in sorted(freed, key=lambda layer: (layer[0].step_worth(layer[1]) - doubt(*layer), -layer[1])):
            if load <= c.LIMIT:
                return
            load -= freed[layer]
            yield layer

    def share_out(self, demand: Demand) -> Shares:
        """Fills the group in order, skipping what does not fit. A held layer stays unless better ones need it."""
        costs = self.costs(lambda link: link.capacity)
        used, waiting, refused = seat_starts(self.links, costs)
        shares = Shares(dict.fromkeys(waiting, 0), refused)
        if self.calm.holds:
            costs = self.costs(planned_kbps)
            used += sum([link.seated / planned_kbps(link) for link in self.links]) - self.seated
        costs = {bidder: cost for bidder, cost in costs.items() if bidder not in shares.offers}
        order = [(bidder, number) for _, number, _, bidder in demand.order() if bidder in costs]
        offered = self._fill(_held_before_doubtful(order, costs), costs, used)
        shares.offers.update((bidder, layers) for bidder, layers in offered.items() if layers < bidder.want)
        return shares

    def _counts(self, bidder: Bidder, layers: int) -> bool:
        """A layer takes room once it is asked for. Unless its path is broken, also if it is dealt, or waits for us."""
        return layers <= bidder.asked or (bidder.ask > 0 and (layers <= bidder.dealt or self.name in bidder.blockers))

    def _fill(self, order: list[Step], costs: Costs, used: float) -> dict[Bidder, int]:
        """A layer that does not count is offered if it would fit, so a stream blocked elsewhere wastes no air."""
        held = sum([cost * bidder.terms.kbps(bidder.kept) for bidder, cost in costs.items()])
        held_limit = max(c.LIMIT, min(held, self.kept)) + 1e-9  # an overload is for `cuts` to end
        asked_limit = self.limit + c.ASKED_SLACK * (c.LIMIT - self.limit)
        offered, taken = dict.fromkeys(costs, 1), dict.fromkeys(costs, 1)
        for bidder, number in order:
            if offered[bidder] >= number:
                continue
            rates, cost = bidder.terms.rates, costs[bidder]
            others = used - cost * rates[taken[bidder] - 1]
            limit = held_limit if number <= bidder.kept else asked_limit if number <= bidder.asked else self.limit
            if others + cost * rates[number - 1] <= limit:
                offered[bidder] = number
                taken[bidder] = number if self._counts(bidder, number) else bidder.asked
                used = others + cost * rates[taken[bidder] - 1]
        return offered


def _held_before_doubtful(order: list[Step], costs: Costs) -> list[Step]:
    """A new layer pushes out held ones only if it would also make better use of this group's air.

    Its worth alone may rest on a guessed bid, or on the price of a group that has only just filled.
    """

    def use(bidder: Bidder, number: int) -> float:
        return bidder.terms.slopes[number - 2] - scaled(costs[bidder])

    worst = [(bidder, number) for bidder, number in order if number <= bidder.kept][-c.PUSHED_LAYERS :]
    bar = sum([use(*step) for step in worst]) / len(worst) + c.PUSH_WORTH if worst else -math.inf
    return sorted(order, key=lambda step: step[1] > max(step[0].kept, step[0].dealt) and use(*step) < bar)
