"""What a link's cost says of the link, for each routing protocol that publishes NetJSON."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from statistics import median

BABEL_RADIO, BABEL_DOWN = 256, 65535  # the costs of a perfect radio link, and of a dead one. A cable's is 96
OLSR_SCALE, OLSR_DOWN = 1024, 4096  # olsrd counts ETX in 1024ths, and calls a link of this ETX broken
BEST_TQ = 255
LEAST_SCALED = 50  # no mesh has a median ETX this high, so such costs are in other units


@dataclass(frozen=True)
class Quality:
    delivered: float = 1.0  # share of frames; 0 if the link is down
    is_wired: bool = False


@dataclass(frozen=True)
class Metric:
    description: str
    quality: Callable[[float], Quality]
    is_a_cost: bool = True  # whether routes take the least sum of it


def find_metric(protocol: str, metric: str, costs: Sequence[float]) -> Metric:
    """Exporters give one name to different scales, so the costs themselves settle which is meant."""
    protocol, metric = protocol.strip().lower(), metric.strip().lower()
    is_scaled, is_share = median(costs) >= LEAST_SCALED, max(costs) <= 1
    if "babel" in protocol + metric and is_scaled:
        return Metric("Babel's, where 256 is a perfect radio link and less is a cable", _babel)
    if metric.startswith("etx") and is_scaled:
        return Metric("ETX in 1024ths, as olsrd counts it", lambda cost: _etx(cost / OLSR_SCALE, metric))
    if metric == "tq" and (is_share or is_scaled):
        best = 1 if is_share else BEST_TQ
        description = f"batman-adv's TQ, where {best} is a perfect link"
        return Metric(description, lambda tq: Quality(min(tq / best, 1)), is_a_cost=False)
    if metric.startswith("etx") or metric == "tq":  # batadv-vis gives the inverse of TQ
        return Metric("ETX, where 1 is a perfect link", lambda cost: _etx(cost, metric))
    if protocol.startswith("batman") and not metric and is_share and min(costs) < 1:
        return Metric("the share of frames lost, as HopGlass gives it", lambda lost: Quality(1 - lost), is_a_cost=False)
    return Metric(f"a guide to routes only, since the metric is {metric or 'not named'}", lambda _: Quality())


def _babel(cost: float) -> Quality:
    return Quality(0 if cost >= BABEL_DOWN else BABEL_RADIO / max(cost, BABEL_RADIO), is_wired=cost < BABEL_RADIO)


def _etx(etx: float, metric: str) -> Quality:
    """olsrd's `etx_ffeth` gives a cable the cost 0.1."""
    return Quality(0 if etx >= OLSR_DOWN else 1 / max(etx, 1), is_wired=metric == "etx_ffeth" and etx < 1)
