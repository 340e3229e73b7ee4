"""Other policies, which run on real relays in place of the rooftops' own."""

from collections.abc import Callable, Mapping
from functools import partial
from random import Random

from airfare.protocol.linkstate.demand import Bidder
from airfare.protocol.policy.draft import Scene
from airfare.protocol.policy.market import Market
from airfare.protocol.policy.rules import Policy
from airfare.protocol.relay import Relay
from airfare.protocol.wire import Terms


class WithoutDeals(Policy):
    deals = False


class Silent(WithoutDeals):
    """Senders want every layer, and guards limit nobody. Only the kernel shares out the air."""

    def choose(self, terms: Terms, price: int, held: int) -> int:
        return len(terms.rates)

    def offers(self, scene: Scene) -> Mapping[Bidder, int]:
        return {}


class Erratic(WithoutDeals):
    """Prices, wants and limits are drawn at random about once a second. Wants and limits may be of no layers at all."""

    def next_price(self, market: Market) -> float:
        return 10 ** Random(f"{market.group.name} {market.price}").uniform(-2, 2)

    def choose(self, terms: Terms, price: int, held: int) -> int:
        return Random(f"{terms.name} {price}").randint(0, len(terms.rates))

    def offers(self, scene: Scene) -> Mapping[Bidder, int]:
        dice = Random(f"{scene.markets[0].group.name} {scene.now // 1}")
        return {ward: dice.randint(0, len(ward.terms.rates)) for ward in scene.wards}


POLICIES: dict[str, Callable[[], Policy]] = {
    "airfare": Policy,
    "no-deals": WithoutDeals,
    "silent": Silent,
    "random": Erratic,
}


def relays_with(policy: str) -> Callable[..., Relay]:
    """What the simulator takes as `make_relay`."""
    return partial(Relay, policy=POLICIES[policy]())
