"""The rival policies of the old core. They go when it does."""

from collections.abc import Callable, Mapping
from random import Random

from msgspec.structs import replace

from airfare.model.ladder import slopes
from airfare.protocol.constants import MAX_LOAD, PRICE_PERIOD_S
from airfare.protocol.linkstate.demand import Competitor
from airfare.protocol.policy.curve import Curve
from airfare.protocol.policy.draft import Draft, PlannerScene
from airfare.protocol.policy.market import Market
from airfare.protocol.policy.rules import Policy
from airfare.protocol.wire import Terms, to_log_scale


class WithoutDeals(Policy):
    """Prices and the planner, with no search in a steady state."""

    deals = False


class WithoutPrices(Policy):
    """Every price stays at zero, so the planner and the deals do all the work."""

    def next_price(self, market: Market) -> float:
        return 0.0


class WithoutChoice(Policy):
    """Prices inform the planner, but every sender always asks for its top layer."""

    def choose(self, terms: Terms, price: int, reserved: int) -> int:
        return len(terms.rates)


class PricesAlone(WithoutDeals):
    """Senders choose by price. A guard only passes on the raises that fit, and never takes a layer for another."""

    raise_worth = to_log_scale(1.0)  # With no planner to choose among them, senders should ask for no more than fits.
    keep_worth = to_log_scale(0.83)

    def limits(self, scene: PlannerScene) -> Mapping[Competitor, int]:
        """Layers go in order of worth. One that another hop is blocking is offered, but takes no room."""
        draft = Draft(scene)
        draft.make_room()
        limits = [market.reservation_limit() for market in scene.markets]
        offers = {competitor: stream.layers for competitor, stream in draft.streams.items()}
        wanted = [
            (competitor, layer) for competitor in offers for layer in range(offers[competitor] + 1, competitor.want + 1)
        ]
        for competitor, layer in [] if scene.cutting else sorted(wanted, key=_worth, reverse=True):
            stream = draft.streams[competitor]
            changes = zip(draft.loads, stream.load_changes(layer), limits, strict=True)
            if layer == offers[competitor] + 1 and all(load + more <= limit for load, more, limit in changes if more):
                offers[competitor] = layer
                if layer <= stream.offered_elsewhere:
                    draft.change(stream, layer)
        return {own_stream: offers[own_stream] for own_stream in scene.own_streams if own_stream in offers}


class DualGradient(PricesAlone):
    """The textbook's law (Low and Lapsley): a price follows the excess demand, and senders have no hysteresis."""

    STEP = 0.5  # of price, for each second and each unit of excess load. It is the best of those tried on evenings.
    raise_worth = keep_worth = to_log_scale(1.0)

    def next_price(self, market: Market) -> float:
        return max(0.0, market.price + self.STEP * PRICE_PERIOD_S * (market.group.load.wanted - MAX_LOAD))


class EqualShares(WithoutChoice, WithoutPrices, WithoutDeals):
    """No prices. Guards aim at equal bitrates, by planning as if every stream's utility were the log of its rate."""

    def limits(self, scene: PlannerScene) -> Mapping[Competitor, int]:
        curves = {competitor: Curve(_with_log_utility(competitor.terms), 0) for competitor in scene.curves}
        return super().limits(scene._replace(curves=curves))


class Silent(WithoutDeals):
    """Senders want every layer, and guards limit nobody. Only the kernel shares out the air."""

    def choose(self, terms: Terms, price: int, reserved: int) -> int:
        return len(terms.rates)

    def limits(self, scene: PlannerScene) -> Mapping[Competitor, int]:
        return {}


class Erratic(WithoutDeals):
    """Prices, wants and limits are drawn at random about once a second. Wants and limits may be of no layers at all."""

    def next_price(self, market: Market) -> float:
        return 10 ** Random(f"{market.group.name} {market.price}").uniform(-2, 2)

    def choose(self, terms: Terms, price: int, reserved: int) -> int:
        return Random(f"{terms.name} {price}").randint(0, len(terms.rates))

    def limits(self, scene: PlannerScene) -> Mapping[Competitor, int]:
        dice = Random(f"{scene.markets[0].group.name} {scene.now // 1}")
        return {own_stream: dice.randint(0, len(own_stream.terms.rates)) for own_stream in scene.own_streams}


def _worth(wanted: tuple[Competitor, int]) -> int:
    competitor, layer = wanted
    return max(competitor.terms.slopes[layer - 2 :]) - competitor.path_price


def _with_log_utility(terms: Terms) -> Terms:
    ladder = tuple((kbps, float(kbps)) for kbps in terms.rates)
    return replace(terms, slopes=tuple(to_log_scale(1000 * slope) for slope in slopes(ladder, 1)))


RIVALS: dict[str, Callable[[], Policy]] = {
    "airfare": Policy,
    "no-deals": WithoutDeals,
    "prices-alone": PricesAlone,
    "no-choice": WithoutChoice,
    "no-prices": WithoutPrices,
    "dual-gradient": DualGradient,
    "equal-shares": EqualShares,
}
POLICIES = RIVALS | {"silent": Silent, "random": Erratic}
