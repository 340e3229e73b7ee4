"""Finds the best whole layers in still air, where single raises and swaps can leave coarse ladders far from the best.

This is a multidimensional knapsack. A beam search takes the streams one by one, largest first, and keeps the partial
allocations with the most utility, less the price of the airtime that they have used.
"""

import heapq
from operator import itemgetter
from typing import NamedTuple

from airfare.protocol.allocation.books import Path
from airfare.protocol.allocation.constants import KEPT_BONUS, MAX_BEAM, SEARCH_WORK
from airfare.protocol.allocation.draft import Draft


class Partial(NamedTuple):
    score: float
    value: float
    loads: list[float]
    layers: tuple[int, ...]


def search(draft: Draft) -> None:
    def size(path: Path) -> float:
        return (path.curve.kbps[path.ceiling] - path.curve.kbps[1]) * max(draft.shares(path.route))

    paths = sorted([path for path in draft.paths if path.ceiling > 1 and draft.may_rise(path)], key=size, reverse=True)
    if all(path.target == path.ceiling for path in paths):
        return
    width = SEARCH_WORK // sum([path.ceiling for path in paths]) // (1 + len(draft.groups) // 8)
    if not width:
        return
    scales = (1, 0.5, 0) if width >= 3 * MAX_BEAM else (1,)
    best = max([_beam(draft, paths, min(width, MAX_BEAM), scale) for scale in scales], key=itemgetter(1))
    if best.value > sum([_value(path, path.target) for path in paths]):
        for path, layers in zip(paths, best.layers, strict=True):
            draft.move(path, layers)


def _value(path: Path, layers: int) -> float:
    curve = path.curve
    rent = path.facts.rent / 1000 * (curve.kbps[layers] - curve.kbps[1])
    return curve.utility[layers] - rent - KEPT_BONUS * curve.utility[path.kept] * (layers != path.kept)


def _beam(draft: Draft, paths: list[Path], width: int, price_scale: float) -> Partial:
    at_base = draft.loads
    for path in paths:
        at_base = draft.loads_with(path, 1, at_base)
    beam = [Partial(0, 0, at_base, ())]
    for path in paths:
        shares, kbps, price = draft.shares(path.route), path.curve.kbps, price_scale * path.route.price
        options = [(layers, kbps[layers] - kbps[1], _value(path, layers)) for layers in range(1, path.ceiling + 1)]
        grown = []
        for partial in beam:
            rows = zip(draft.limits, partial.loads, shares, strict=True)
            room = max(min([(limit - load) / share for limit, load, share in rows if share]), 0)
            grown += [
                (partial.score + value - price * more, partial, n, more, value)
                for n, more, value in options
                if more <= room
            ]
        beam = [
            Partial(
                score,
                old.value + value,
                [load + more * share for load, share in zip(old.loads, shares, strict=True)],
                (*old.layers, n),
            )
            for score, old, n, more, value in heapq.nlargest(width, grown, key=itemgetter(0))
        ]
    return max(beam, key=itemgetter(1))
