"""What a guard takes off its own link when no steward has dealt with a fall: upper layers first, and then streams."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import groupby, pairwise
from operator import itemgetter
from typing import NamedTuple

from airfare.protocol.flows.flow import Flow
from airfare.protocol.wire import Obstacle, Standing


def sees_raises(flow: Flow) -> bool:
    """Whether this hop knows what is reserved. One beyond the last contact learns of a raise only from the sender."""
    return flow.contact_is_further or any(stamp.led for stamp in flow.stamps.values())


def coming_layers(flow: Flow) -> int:
    """Returns the layers that its sender sends, or is known to be rising to."""
    promised = flow.promise.layers if sees_raises(flow) else min(flow.ask.promise, 1)
    return max(flow.layers, min(promised, flow.ask.allowed, flow.wish.want, len(flow.terms.rates)))


def cheapest_cuts(sent: Mapping[Flow, int], kbps: float) -> dict[Flow, int]:
    """Takes off the least valuable upper layers until they add up to `kbps`, and returns the layers that are left."""
    upper = [
        (worth, flow, layers_left, layer_kbps)
        for flow, layers in sent.items()
        for worth, layers_left, layer_kbps in _upper_layers(flow.terms.rates, flow.terms.slopes, layers)
    ]
    left = {}
    for _, flow, layers_left, layer_kbps in sorted(upper, key=itemgetter(0)):
        if kbps <= 0:
            break
        kbps -= layer_kbps
        left[flow] = layers_left
    return left


@lru_cache(4096)
def _upper_layers(rates: tuple[int, ...], slopes: tuple[float, ...], layers: int) -> list[tuple[float, int, int]]:
    """Returns, from the top down, what each is worth, the layers under it, and its kbps."""
    return [(max(slopes[under - 1 :]), under, rates[under] - rates[under - 1]) for under in range(layers - 1, 0, -1)]


def base_kbps(flows: Iterable[Flow]) -> float:
    return sum(paths[0].terms.kbps(1) for paths in _by_rank(flows))


def left_out(flows: Iterable[Flow], room_kbps: float) -> set[Flow]:
    """Applies the rule of preemption to one link, and returns the flows whose base layers do not fit."""
    without_room: set[Flow] = set()
    for paths in _by_rank(flows):
        if (kbps := paths[0].terms.kbps(1)) <= room_kbps:
            room_kbps -= kbps
        else:
            without_room.update(paths)
    return without_room


def surely_left_out(flows: Iterable[Flow], room_kbps: float) -> set[Flow]:
    """Returns those of them that a steward, which knows the whole group, would preempt too.

    The rest of the group may shut a larger stream out, and so leave room for a smaller one of a lower rank. A stream
    therefore gives way here only to those that are no larger.
    """
    ahead: defaultdict[_Size, float] = defaultdict(float)  # the kbps of the streams so far
    without_room: set[Flow] = set()
    for paths in _by_rank(flows):
        size = min(map(_size, paths))
        ahead[size] += size.base_kbps
        if sum(kbps for each, kbps in ahead.items() if each.is_within(size)) > room_kbps:
            without_room.update(paths)
    return without_room


class _Size(NamedTuple):
    """What a guard can tell of a stream's airtime in its link's groups."""

    base_kbps: float
    links: frozenset[tuple[str, str]]  # of its whole path, since a relay may hear one that is many hops along it

    def is_within(self, other: "_Size") -> bool:
        return self.base_kbps <= other.base_kbps and self.links <= other.links


def _size(flow: Flow) -> _Size:
    after = flow.further_route.path if flow.further_route else ()
    path = *flow.opened.path, flow.relay, *after, *filter(None, [flow.tail])
    return _Size(flow.terms.kbps(1), frozenset(pairwise(path)))


def _by_rank(flows: Iterable[Flow]) -> list[list[Flow]]:
    """Returns the flows of each stream that competes for the link."""
    ranked = sorted(filter(_competes, flows), key=lambda flow: flow.terms.rank)
    return [list(paths) for _, paths in groupby(ranked, lambda flow: flow.terms.stream)]


def _competes(flow: Flow) -> bool:
    """Whether its stream runs, or would but for the guard. Starts and resumptions are for a steward to decide."""
    if flow.wish.standing is not Standing.ADMITTED:
        return False
    if flow.own_block.obstacle:
        return flow.obstacle is not Obstacle.BROKEN
    return coming_layers(flow) > 0 and not flow.obstacle.stops_stream
