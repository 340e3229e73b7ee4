"""The rules of policy, gathered in one object so that the lab can run other rules on real relays."""

from collections.abc import Mapping

from airfare.protocol.constants import KEEP_WORTH, RAISE_WORTH
from airfare.protocol.linkstate.demand import Competitor
from airfare.protocol.policy import prices
from airfare.protocol.policy.draft import PlannerScene
from airfare.protocol.policy.market import Market
from airfare.protocol.policy.planner import Planner
from airfare.protocol.wire import Terms


class Policy:
    """The rules that real relays run. A subclass may replace any of them without breaking a promise about safety."""

    deals = True  # whether homes search for the best whole layers in a steady state
    raise_worth = RAISE_WORTH
    keep_worth = KEEP_WORTH

    def next_price(self, market: Market) -> float:
        """Returns a group's price for the next period."""
        return prices.next_price(market, self.raise_worth)

    def choose(self, terms: Terms, price: int, granted: int) -> int:
        """Returns the layers that a sender wants at its path's `price`, while it is sending `granted` layers.

        It takes the highest layer that is worth its cost. A layer that it already sends has a lower threshold.
        Slopes, prices and thresholds are logarithms, so the subtraction divides a slope by the price.
        """
        for layers in range(len(terms.rates), 1, -1):
            worth = terms.slopes[layers - 2] - price
            if worth >= (self.keep_worth if layers <= granted else self.raise_worth):
                return layers
        return 1

    def limits(self, scene: PlannerScene) -> Mapping[Competitor, int]:
        """Returns the most layers that a guard offers each of its own streams. An unlisted stream is not limited."""
        return Planner(scene).limits()


DEFAULT_POLICY = Policy()
