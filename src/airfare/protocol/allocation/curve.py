"""A stream's quality curve, as a steward reconstructs it from the stream's terms."""

from functools import lru_cache

from airfare.model.ladder import MAX_LAYERS, Kbps
from airfare.protocol.allocation.constants import MAX_SWITCH_STEPS, SWITCH_SHARE
from airfare.protocol.wire import from_log_scale


class Curve:
    """The lists are indexed by a number of layers, from 0. Slopes and prices are in utility per kbps."""

    __slots__ = ("kbps", "slopes", "switch_cost", "top", "utility")

    def __init__(self, rates: tuple[Kbps, ...], log_slopes: tuple[int, ...]) -> None:
        self.top = len(rates)
        self.kbps = [0, *rates, *[rates[-1]] * (MAX_LAYERS - self.top)]  # An upper bound may name any layer.
        self.slopes = [0.0, 0.0, *(from_log_scale(slope) / 1000 for slope in log_slopes)]
        self.utility = [0.0, 0.0]
        for kbps, slope in zip(rates[1:], self.slopes[2:], strict=True):
            lower_layers = zip(rates, self.utility[1:], strict=False)
            self.utility.append(max([utility + slope * (kbps - lower) for lower, utility in lower_layers]))
        self.switch_cost = self.utility[-1] * min(SWITCH_SHARE, MAX_SWITCH_STEPS / max(self.top - 1, 1))

    def demand(self, price: float, most: int) -> int:
        """Returns the highest layer, up to `most`, that is worth the price, or else the base layer."""
        while most > 1 and self.slopes[most] < price:
            most -= 1
        return most


curve_of = lru_cache(1024)(Curve)
