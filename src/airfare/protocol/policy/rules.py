"""The rules of policy, gathered in one object so that the lab can run other rules on real relays."""

from collections.abc import Mapping

from airfare.protocol.constants import WANT_WORTH
from airfare.protocol.linkstate.demand import Bidder
from airfare.protocol.policy import prices
from airfare.protocol.policy.draft import Scene
from airfare.protocol.policy.market import Market
from airfare.protocol.policy.planner import Planner
from airfare.protocol.wire import Terms


class Policy:
    """The rules that rooftops run. A subclass may replace any of them without breaking a promise about safety."""

    deals = True  # whether homes search for the best whole layers in a steady state

    def next_price(self, market: Market) -> float:
        """A group's price for the next period."""
        return prices.next_price(market)

    def choose(self, terms: Terms, price: int, held: int) -> int:
        """The layers that a sender wants at its path's `price`, while it has `held` layers."""
        slopes = enumerate(terms.slopes, 2)
        return max(held, max((layers for layers, slope in slopes if slope - price >= WANT_WORTH), default=1))

    def offers(self, scene: Scene) -> Mapping[Bidder, int]:
        """The most layers that a guard offers each of its wards. A ward that is left out is not limited."""
        return Planner(scene).offers()


DEFAULT_POLICY = Policy()
