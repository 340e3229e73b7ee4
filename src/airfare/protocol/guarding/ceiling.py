"""Stops upper layers at a radio's ceiling, which leaves room for headers and for traffic that has no grant."""

from collections.abc import Iterable, Mapping

from airfare.model.stream import TOKEN_KBPS
from airfare.protocol.guarding.link import OwnLink
from airfare.protocol.linkstate.demand import Competitor


def ceiling_layers(links: Iterable[OwnLink], allowed: Mapping[Competitor, int]) -> dict[Competitor, int]:
    """Returns the most layers for each stream that the ceiling holds back. `allowed` is what all else allows it.

    These links leave by one radio, so they share its ceiling. A gate's streams take turns with the traffic that has no
    grant, so they do not count. A stream that other hops hold back is limited too, or those hops would take turns
    to let it through.
    """
    costs: dict[Competitor, float] = {}  # the share of the ceiling that a kbps takes
    layers: dict[Competitor, int] = {}
    for link in links:
        if ceiling_kbps := link.peer.link and link.peer.link.ceiling_kbps:
            for each, state in link.facts.flows.values():
                if not (each.terms.borrows and each.terms.rates[0] <= TOKEN_KBPS):
                    costs[each] = 1 / ceiling_kbps
                    layers[each] = max(min(state.want, allowed[each], len(each.terms.rates)), 1) * state.has_demand
    if sum(cost * each.terms.rates[-1] for each, cost in costs.items()) <= 1:
        return {}

    def step(each: Competitor, number: int) -> float:
        return costs[each] * (each.terms.kbps(number) - each.terms.kbps(layers[each]))

    room = 1 - sum(costs[each] * each.terms.kbps(count) for each, count in layers.items())
    upper = [(each, number) for each, count in layers.items() for number in range(count, 1, -1)] if room < 0 else []
    for each, number in sorted(upper, key=lambda layer: layer[0].layer_value(layer[1], costs[layer[0]])):
        if room >= 0:
            break
        room -= step(each, number - 1)
        layers[each] = number - 1
    limits = {}
    for each in costs:
        top, most = len(each.terms.rates), max(layers[each], 1)
        while most < top and step(each, most + 1) <= room:
            most += 1
        if most < top:
            limits[each] = most
    return limits
