"""How a group shares out the air above its base layers.

Every guard of the group sorts the same layers into the same order, by worth, and fills the group on paper. Each then
acts only on its own streams.
"""

import math
from collections.abc import Container
from typing import NamedTuple, TypeAlias

from airfare.protocol.constants import ASKED_SLACK, LIMIT, PUSH_WORTH, PUSHED_LAYERS
from airfare.protocol.linkstate.demand import Bidder, Costs, Demand
from airfare.protocol.policy.market import Market
from airfare.protocol.wire import scaled

Step: TypeAlias = tuple[Bidder, int]
"""A stream and a number of layers."""


class Bases(NamedTuple):
    """What the kernel's rules have decided of a group's base layers."""

    load: float
    left_out: Container[Bidder]


def share_out(market: Market, demand: Demand, bases: Bases) -> dict[Bidder, int]:
    """The layers that it offers to each stream that wants more than that."""
    all_costs = market.group.costs(market.capacity)
    costs = {bidder: cost for bidder, cost in all_costs.items() if bidder not in bases.left_out}
    order = [(bidder, number) for _, number, _, bidder in demand.order() if bidder in costs]
    base_load = bases.load + market.load.base - market.group.load.base
    offered = _fill(market, _held_before_doubtful(order, costs), costs, base_load)
    return {bidder: layers for bidder, layers in offered.items() if layers < bidder.want}


def has_room(market: Market, bidder: Bidder, layers: int) -> bool:
    """Beside all that others have asked for. If so, `share_out` would offer it that much."""
    if layers <= bidder.kept:
        return market.load.asked <= LIMIT
    kept = {link: state.kept for (link, _), state in bidder.states.items()}
    crossed, kbps = [link for link in market.group.links if link.id in kept], bidder.terms.kbps
    more = [max(kbps(layers) - kbps(kept[link.id]), 0) / market.capacity(link) for link in crossed]
    return market.load.asked + sum(more) <= market.target


def _fill(market: Market, order: list[Step], costs: Costs, used: float) -> dict[Bidder, int]:
    """Goes down the order, and skips what does not fit. A held layer stays unless better ones need its air."""
    held = sum([cost * bidder.terms.kbps(bidder.kept) for bidder, cost in costs.items()])
    held_limit = max(LIMIT, min(held, market.group.load.kept)) + 1e-9  # an overload is for the kernel to end
    asked_limit = market.target + ASKED_SLACK * (LIMIT - market.target)
    offered, taken = dict.fromkeys(costs, 1), dict.fromkeys(costs, 1)
    for bidder, number in order:
        if offered[bidder] >= number:
            continue
        rates, cost, asked = bidder.terms.rates, costs[bidder], bidder.asked
        others = used - cost * rates[taken[bidder] - 1]
        limit = held_limit if number <= bidder.kept else asked_limit if number <= asked else market.target
        if others + cost * rates[number - 1] <= limit:
            offered[bidder] = number
            taken[bidder] = number if number <= asked or _awaits(bidder, number, market) else asked
            used = others + cost * rates[taken[bidder] - 1]
    return offered


def _awaits(bidder: Bidder, layers: int, market: Market) -> bool:
    """Would it ask for these layers if this group offered them? One that is blocked elsewhere must waste no air."""
    return bidder.ask > 0 and (layers <= bidder.dealt or market.group.name in bidder.blockers)


def _held_before_doubtful(order: list[Step], costs: Costs) -> list[Step]:
    """A new layer pushes out held ones only if it would also make better use of this group's air.

    Its worth alone may rest on a guessed bid, or on the price of a group that has only just filled.
    """

    def use(bidder: Bidder, number: int) -> float:
        return bidder.terms.slopes[number - 2] - scaled(costs[bidder])

    worst = [(bidder, number) for bidder, number in order if number <= bidder.kept][-PUSHED_LAYERS:]
    bar = sum([use(*step) for step in worst]) / len(worst) + PUSH_WORTH if worst else -math.inf
    return sorted(order, key=lambda step: step[1] > max(step[0].kept, step[0].dealt) and use(*step) < bar)
