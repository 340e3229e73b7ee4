"""Finds the best whole layers in still air, where single raises and swaps can leave coarse ladders far from the best.

This is a multidimensional knapsack. A beam search takes the streams one by one, largest first, and keeps the partial
allocations with the most utility, less the price of the airtime that they have used.
"""

import math
from collections.abc import Callable
from operator import itemgetter
from typing import NamedTuple, TypeAlias

from airfare.protocol.allocation.books import Path
from airfare.protocol.allocation.constants import BARGAIN_WORTH, GOOD_ENOUGH, KEPT_BONUS, MAX_BEAM, SEARCH_WORK
from airfare.protocol.allocation.draft import Draft


class Partial(NamedTuple):
    score: float
    value: float
    used: float  # one figure for the airtime that it takes
    loads: list[float]
    layers: tuple[int, ...]


Step: TypeAlias = tuple[float, float, Partial, int]
"""The score and the airtime of a partial allocation, with some layers of the next stream."""


def search(draft: Draft, highest: Callable[[Path], int]) -> None:
    """`highest` returns the most layers that a path's sender may want at any price.

    A layer that is worth far less than its price may still be the best use of the airtime that larger ones leave. Its
    sender is then offered a lower price, and the layers change once it has asked for that one.
    """
    most = {path: layers for path in draft.paths if (layers := highest(path)) > 1 and draft.may_rise(path)}
    if all(path.target == layers for path, layers in most.items()):
        return

    def size(path: Path) -> float:
        return (path.curve.kbps[most[path]] - path.curve.kbps[1]) * max(draft.shares(path.route))

    most = {path: most[path] for path in sorted(most, key=size, reverse=True)}
    width = max(SEARCH_WORK // sum(most.values()) // (1 + len(draft.groups) // 8), 1)
    scales = (1, 0.5, 0) if width >= MAX_BEAM else (1,)
    best = max([_beam(draft, most, min(width, MAX_BEAM), scale) for scale in scales], key=itemgetter(1))
    found = dict(zip(most, best.layers, strict=True))
    utility = sum([path.curve.utility[layers] for path, layers in found.items()])
    has_dip = any(layers < path.target for path, layers in found.items())
    least_gain = (1 - GOOD_ENOUGH) * utility if draft.is_settled and has_dip else 0
    if best.value <= sum([_value(path, path.target) for path in most]) + least_gain:
        found = {path: path.target for path in most}
    for path, layers in found.items():
        slopes = [path.curve.slopes[each] for each in (layers, path.target) if each > 1]
        path.highest_price = max(min(slopes, default=math.inf) / BARGAIN_WORTH - path.facts.rent / 1000, 0)
    if all(layers <= path.ceiling for path, layers in found.items()):
        for path, layers in found.items():
            draft.move(path, layers)


def _value(path: Path, layers: int) -> float:
    curve = path.curve
    rent = path.rent * (curve.kbps[layers] - curve.kbps[1])
    return curve.utility[layers] - rent - KEPT_BONUS * curve.utility[path.kept] * (layers != path.kept)


def _beam(draft: Draft, most: dict[Path, int], width: int, price_scale: float) -> Partial:
    at_base = draft.loads
    for path in most:
        at_base = draft.loads_with(path, 1, at_base)
    beam = [Partial(0, 0, 0, at_base, ())]
    for path in most:
        shares, kbps, price = draft.shares(path.route), path.curve.kbps, price_scale * path.route.price
        size = path.route.price or max(shares)
        options = [(layers, kbps[layers] - kbps[1], _value(path, layers)) for layers in range(1, most[path] + 1)]
        grown: list[Step] = []
        for partial in beam:
            rows = zip(draft.limits, partial.loads, shares, strict=True)
            room = max(min([(limit - load) / share for limit, load, share in rows if share]), 0)
            score, used = partial.score, partial.used
            grown += [
                (score + value - price * more, used + size * more, partial, layers)
                for layers, more, value in options
                if more <= room
            ]
        beam = []
        for score, used, partial, layers in _select(grown, width):
            _, more, value = options[layers - 1]
            loads = [load + more * share for load, share in zip(partial.loads, shares, strict=True)]
            beam.append(Partial(score, partial.value + value, used, loads, (*partial.layers, layers)))
    return max(beam, key=itemgetter(1))


def _select(steps: list[Step], width: int) -> list[Step]:
    """Half of the beam is the best for each amount of airtime, or small variants of one allocation would fill it."""
    if len(steps) <= width:
        return steps
    steps.sort(key=itemgetter(0), reverse=True)
    bands = width // 2 / (max(map(itemgetter(1), steps)) or 1)
    best_in_band = {int(step[1] * bands): step for step in reversed(steps[width // 2 :])}
    return steps[: width // 2] + list(best_in_band.values())
