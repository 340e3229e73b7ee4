"""The price of each group that a guard is in, in utility per unit of airtime."""

import math
from collections.abc import Collection, Iterable

from airfare.protocol.constants import (
    FADE_CLIP,
    FADE_MEMORY_S,
    PRICE_CLIP,
    PRICE_GAIN,
    PRICE_PERIOD_S,
    PRICE_SEED,
    SCALE,
    SMOOTHING_S,
    WANT_WORTH,
)
from airfare.protocol.groups import Members
from airfare.protocol.market import Margin
from airfare.protocol.wire import unscaled


def next_price(price: float, margin: Margin | None, limit: float) -> float:
    """Moves the price toward the one at which the first layer that does not fit is worth 1.

    The step is a share of the price, so ten overlapping groups move a path's price no further than one does.
    """
    if margin is None:
        return 0.0
    if margin.load > limit:
        error = margin.worth / SCALE
    else:
        error = min(margin.worth, WANT_WORTH) / SCALE + 2 * math.log(margin.load / limit)
    seed = PRICE_SEED * unscaled(margin.value) / (1000 * margin.cost)
    return max(0.0, (price + seed) * math.exp(PRICE_GAIN * max(-PRICE_CLIP, min(error, PRICE_CLIP))) - seed)


def bequeath(prices: dict[Members, float], groups: Iterable[Members], own: Collection[int]) -> dict[Members, float]:
    """The price of a group that has gone passes to the most similar one that shares one of our links with it."""
    heirs = {group: prices.get(group, 0.0) for group in groups}
    for gone, price in prices.items():
        if price and gone not in heirs:
            members = set(gone)
            ours = members.intersection(own)
            if kin := [group for group in heirs if not ours.isdisjoint(group)]:
                heir = max(kin, key=lambda group: len(members.intersection(group)) / len(members.union(group)))
                heirs[heir] += price
    return heirs


class Fading:
    """How one link's capacity has been behaving, sampled once a price period."""

    __slots__ = ("last", "smooth", "variance")

    def __init__(self, kbps: float, variance: float) -> None:
        self.last = self.smooth = kbps
        self.variance = variance  # of a period's step in ln(capacity)

    def sample(self, kbps: float) -> None:
        step = min(abs(math.log(kbps / self.last)), FADE_CLIP)
        self.variance += (step * step - self.variance) * PRICE_PERIOD_S / FADE_MEMORY_S
        self.smooth += (kbps - self.smooth) * PRICE_PERIOD_S / SMOOTHING_S
        self.last = kbps
