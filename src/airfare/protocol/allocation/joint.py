"""Solves the joint problem of a pool of zones.

The result depends on nothing but the zones' statements, not even on the time that it takes. So stewards that know the
same zones get the same layers.
"""

import math
from collections.abc import Iterable, Sequence
from functools import lru_cache
from random import Random

from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation.curve import curve_of
from airfare.protocol.allocation.knapsack import Item, Option, pack
from airfare.protocol.allocation.statement import Statement
from airfare.protocol.worker import breathe


def quick_layers(statements: Sequence[Statement]) -> dict[int, int]:
    """Returns nearly the best layers of each demand, whatever it has now, for an eighth of the work of the best."""
    problem = _problem(tuple(statements))
    return dict(zip(problem.ids, problem.quick, strict=True))


def best_layers(statements: Sequence[Statement]) -> dict[int, int]:
    """Returns the quick layers unless others are clearly better, since a slow steward may have acted on those."""
    problem = _problem(tuple(statements))
    best = _search(problem)
    is_better = (1 - c.LEAST_SWAP_GAIN) * problem.utility(best) > problem.utility(problem.quick)
    return dict(zip(problem.ids, best if is_better else problem.quick, strict=True))


class _Problem:
    """Its streams are numbered in the order of their ids, and an allocation is a list of their layers."""

    def __init__(self, statements: tuple[Statement, ...]) -> None:
        stated = [demand for statement in statements for demand in statement.demands]
        stated.sort(key=lambda demand: (demand.id, demand.is_ruled, -demand.most))
        demands = {demand.id: demand for demand in stated}
        self.ids, self.most = list(demands), [demand.most for demand in demands.values()]
        self._curves = [curve_of(demand.rates, demand.slopes) for demand in demands.values()]
        self._rooms: list[float] = []
        shares: dict[int, dict[int, float]] = {each: {} for each in demands}
        for statement in statements:
            for room, its_shares in statement.constraints:
                place = len(self._rooms)
                self._rooms.append(room)
                for demand, share in zip(statement.demands, its_shares, strict=True):
                    if share:
                        shares[demand.id][place] = shares[demand.id].get(place, 0) + share
        self._shares = {stream: list(each.items()) for stream, each in enumerate(shares.values()) if each}
        self._prices = self._find_prices()
        self._width = max(min(c.SEARCH_WORK // max(sum(self.most), 1), c.MAX_BEAM), 2)
        self.quick = self._filled_up(self._best_of_all(min(self._width, c.NARROW_BEAM)))

    def utility(self, allocation: list[int]) -> float:
        return sum([curve.utility[layers] for curve, layers in zip(self._curves, allocation, strict=True)])

    def search(self) -> list[int]:
        """Searches among all the streams, and then again among a few neighbours at a time while the rest stand."""
        best = self._best_of_all(self._width)
        streams, rng = list(self._shares), Random(0)
        for number in range(min(c.REPACKS_PER_STREAM * len(streams), c.MAX_REPACKS)):
            free = self._neighbours(streams[number % len(streams)], rng)
            lows = [1 if stream in free else layers for stream, layers in enumerate(best)]
            highs = [self.most[stream] if stream in free else layers for stream, layers in enumerate(best)]
            best = max(best, self._best_between(lows, highs, c.NARROW_BEAM, (rng.random(),)), key=self.utility)
        return self._filled_up(best)

    def _best_of_all(self, width: int) -> list[int]:
        return self._best_between([1] * len(self.ids), self.most, width, (1, 0.5))

    def _filled_up(self, allocation: list[int]) -> list[int]:
        return self._best_between(allocation, self.most, c.NARROW_BEAM, (0,))

    def _neighbours(self, first: int, rng: Random) -> set[int]:
        """Returns a few streams, each of which shares a group with an earlier one."""
        chosen, places = {first}, {place for place, _ in self._shares[first]}
        for stream in 2 * sorted(self._shares, key=lambda _: rng.random()):
            if len(chosen) < c.REPACKED_STREAMS and any(place in places for place, _ in self._shares[stream]):
                chosen.add(stream)
                places.update(place for place, _ in self._shares[stream])
        return chosen

    def _best_between(self, lows: list[int], highs: list[int], width: int, price_scales: Iterable[float]) -> list[int]:
        """`lows` must fit. A stream that crosses no full group gets its highest layer."""

        def next_width() -> int:
            breathe()
            return width

        free = [stream for stream in self._shares if lows[stream] < highs[stream]]
        items = [self._item(stream, lows[stream], highs[stream]) for stream in free]
        found = dict(zip(free, pack(items, self._rooms_left(lows), price_scales, next_width)[1], strict=True))
        return [found.get(stream, layers) for stream, layers in enumerate(highs)]

    def _item(self, stream: int, low: int, high: int) -> Item:
        curve = self._curves[stream]
        options = [Option(n, curve.kbps[n] - curve.kbps[low], curve.utility[n]) for n in range(low, high + 1)]
        return Item(options, self._shares[stream], self._prices[stream])

    def _rooms_left(self, allocation: list[int]) -> list[float]:
        rooms = list(self._rooms)
        for stream, shares in self._shares.items():
            kbps = self._curves[stream].kbps
            for place, share in shares:
                rooms[place] -= share * (kbps[allocation[stream]] - kbps[1])
        return rooms

    def _find_prices(self) -> dict[int, float]:
        """Returns each stream's price per kbps, by a subgradient descent on the dual. They only guide the search."""
        prices = [self.utility(self.most) / max(len(self._rooms), 1) / 2] * len(self._rooms)
        for number in range(c.PRICE_ROUNDS):
            breathe()
            paid = {n: sum([prices[place] * share for place, share in shares]) for n, shares in self._shares.items()}
            demand = [curve.demand(paid.get(n, 0), self.most[n]) for n, curve in enumerate(self._curves)]
            step = 1 - number / c.PRICE_ROUNDS
            for place, left in enumerate(self._rooms_left(demand)):
                prices[place] *= math.exp(step * min(-left / (self._rooms[place] + c.ROUNDING), 1))
        return paid


_problem = lru_cache(4)(_Problem)
_search = lru_cache(4)(_Problem.search)
