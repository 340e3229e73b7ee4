"""A stream's quality curve, as a guard reconstructs it from the stream's terms."""

from airfare.protocol import constants as c
from airfare.protocol.wire import Terms, from_log_scale


class Curve:
    """A stream's rates and utilities. The lists are indexed by the number of layers, from 0."""

    def __init__(self, terms: Terms, now: float) -> None:
        slopes = [from_log_scale(slope) / 1000 for slope in terms.slopes]
        self.running_since = now
        self.kbps = [0, *terms.rates]
        self.utility = [0.0, 0.0]
        for kbps, slope in zip(terms.rates[1:], slopes, strict=True):
            lower_layers = zip(terms.rates, self.utility[1:], strict=False)
            self.utility.append(max([utility + slope * (kbps - lower) for lower, utility in lower_layers]))
        top_utility = self.utility[-1]
        mean_step = top_utility / len(slopes) if slopes else 0
        self.switch_cost = min(c.SWITCH_SHARE * top_utility, c.MAX_SWITCH_STEPS * mean_step)
        base_slope = c.BASE_SLOPE * slopes[0] if slopes else 0
        # The utility that the stream loses for each share of its rate that an overload takes.
        self.elasticity = [slope * kbps for slope, kbps in zip([0, base_slope, *slopes], self.kbps, strict=True)]
