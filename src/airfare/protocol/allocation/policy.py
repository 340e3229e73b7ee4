"""The rules of policy, gathered in one object so that the lab can run other rules on real relays."""

from collections.abc import Collection

from airfare.protocol.allocation.books import Group, Path
from airfare.protocol.allocation.constants import KEEP_WORTH, RAISE_WORTH
from airfare.protocol.allocation.draft import Draft
from airfare.protocol.allocation.planner import Planner
from airfare.protocol.allocation.prices import next_prices
from airfare.protocol.wire import Terms, to_log_scale


class Policy:
    """The rules that real relays run. A subclass may replace any of them without breaking a promise about safety."""

    searches = True  # whether stewards search for the best whole layers in still air
    raise_worth = to_log_scale(RAISE_WORTH)
    keep_worth = to_log_scale(KEEP_WORTH)

    def choose(self, terms: Terms, price: float, wanted: int) -> int:
        """Returns the layers that a sender wants at its path's price, in utility per Mbps, given its last choice.

        It takes the highest layer that is worth its cost. A layer that it already wanted has a lower threshold.
        Slopes and thresholds are logarithms, so the subtraction divides a slope by the price.
        """
        if price <= 0:
            return len(terms.rates)
        cost = to_log_scale(price)
        for layers in range(len(terms.rates), 1, -1):
            if terms.slopes[layers - 2] - cost >= (self.keep_worth if layers <= wanted else self.raise_worth):
                return layers
        return 1

    def next_prices(self, groups: Collection[Group], paths: Collection[Path], is_still: bool) -> list[float]:
        """Returns the groups' prices for the next period, given the paths that may run in them."""
        return next_prices(groups, paths, is_still)

    def plan(self, draft: Draft) -> None:
        """Shares out the airtime of the groups that are short of it, by moving the targets of the draft's paths."""
        Planner(draft).improve()


DEFAULT_POLICY = Policy()
