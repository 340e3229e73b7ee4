"""Who gets which bitrate. Each way of sharing is one rule: the viewer to whom air seems cheapest steps up first.

With no shaping, air seems dearer with each hop, as it does to TCP. Behind a shaper it costs what the operator
has set, and under airfare what the optimum's prices say. See journal/a-forecast-in-seconds.md.
"""

from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from airfare.gate.settings import CURVE
from airfare.model.ladder import slopes
from airfare_lab.audit.run import CEILING, ROUNDING
from airfare_lab.generate.radio import Array
from airfare_lab.plan.evening import Evening

LADDER = tuple((kbps, quality) for kbps, quality in CURVE if kbps in (500, 1000, 2000, 4000, 8000))
KBPS, QUALITY = np.array(LADDER, dtype=np.float64).T
SLOPES = np.array(slopes(LADDER, weight=1))
FILLING_STEPS = 300


@dataclass(frozen=True)
class Outcome:
    kbps: Array  # of each viewer

    @property
    def qualities(self) -> Array:
        """A player with half of its lowest bitrate plays half of the time, and the time that it buffers counts as 0."""
        return np.asarray(np.interp(self.kbps, [0, *KBPS], [0, *QUALITY]))

    @property
    def quality(self) -> float:
        return float(self.qualities.mean())

    @property
    def worst_tenth(self) -> float:
        return float(np.sort(self.qualities)[: len(self.kbps) // 10].mean())

    @property
    def served(self) -> float:
        return float(np.mean(self.kbps >= KBPS[0]))

    def with_those_cut_off(self, connected_share: float) -> "Outcome":
        """Adds the viewers who have no route to a gateway, and so get nothing."""
        return Outcome(np.pad(self.kbps, (0, round(len(self.kbps) * (1 / connected_share - 1)))))


@dataclass(frozen=True)
class Optimum(Outcome):
    """The best allocation if layers could be split. Prices are in utility for each kbps."""

    prices: Array  # that each viewer pays
    link_prices: Array  # with a row for each moment
    uplink_share: float  # of the sum of all prices


class Sharing:
    def __init__(self, evening: Evening) -> None:
        self._evening = evening
        self._everyone = np.ones(len(evening.routes))
        self._tight = np.flatnonzero(evening.airtime @ self._everyone * KBPS[-1] > CEILING)
        self._airtime = evening.airtime[self._tight].tocsc()

    def unshaped(self) -> Outcome:
        return self._scramble(np.array([len(route) - 1.0 for route in self._evening.routes]))

    def shaped(self) -> Outcome:
        """The operator tunes it for equal bitrates, for equal airtime, or to do nothing: whichever has most utility."""
        airtime = self._evening.airtime.max(axis=0).toarray().ravel()
        tunings = self._scramble(self._everyone), self._scramble(airtime / airtime.min()), self.unshaped()
        return max(tunings, key=lambda outcome: float(np.log1p(outcome.qualities).sum()))

    def priced(self, prices: Array) -> Outcome:
        return self._climb(self._admit(), np.outer(prices + ROUNDING, 1 / SLOPES))

    def optimum(self) -> Optimum:
        """The variables are the Mbps that each viewer has above its base layer, and then those of each of its steps."""
        evening, base = self._evening, self._admit()
        each, steps = sparse.eye_array(len(base)), len(base) * len(SLOPES)
        most = np.append((base > 0) * KBPS[-1], np.outer(base > 0, np.diff(KBPS))) / 1000
        best = linprog(
            np.append(0 * base, -1000 * np.tile(SLOPES, len(base))),
            sparse.hstack([1000 * self._airtime, sparse.csc_array((len(self._tight), steps))]),
            (CEILING - self._airtime @ base).clip(0),
            sparse.hstack([-each, sparse.kron(each, np.ones((1, len(SLOPES))))]),
            0 * base,
            bounds=np.column_stack([0 * most, most]),
        )
        prices = np.zeros(evening.airtime.shape[0])
        prices[self._tight] = (-best.ineqlin.marginals).clip(0)
        groups = evening.members.shape[0]
        return Optimum(
            base + 1000 * best.x[: len(base)].clip(0),
            prices @ evening.airtime,
            (prices[:groups] @ evening.members).reshape(evening.kbps.shape) / evening.kbps,
            float(prices[groups:].sum() / (prices.sum() or 1)),
        )

    def _admit(self) -> Array:
        """As airfare does: each viewer in turn gets its base layer if that fits, and otherwise nothing."""
        room = np.full(len(self._tight), CEILING)
        return np.array([KBPS[0] * self._take(room, viewer, KBPS[0]) for viewer in range(len(self._everyone))])

    def _scramble(self, costs: Array) -> Outcome:
        """Nobody is turned away. All speed up together toward their base layers, and stop at a full group."""
        kbps, is_rising = 0 * costs, costs > 0
        for level in np.geomspace(1, 1.01 * KBPS[0] * costs.max(), FILLING_STEPS):
            wanted = np.where(is_rising, (level / costs).clip(max=KBPS[0]), kbps)
            is_rising &= (self._airtime @ wanted > CEILING + ROUNDING) @ self._airtime == 0
            kbps = np.where(is_rising, wanted, kbps)
        return self._climb(kbps, np.outer(costs, KBPS[1:]))

    def _climb(self, start_kbps: Array, turns: Array) -> Outcome:
        """Gives each viewer (rows) each further layer (columns) that fits, in the order of `turns`."""
        kbps, room = start_kbps.copy(), CEILING - self._airtime @ start_kbps
        for step in np.argsort(turns, axis=None, kind="stable").tolist():
            viewer, layer = divmod(step, len(SLOPES))
            if kbps[viewer] == KBPS[layer] and self._take(room, viewer, KBPS[layer + 1] - KBPS[layer]):
                kbps[viewer] = KBPS[layer + 1]
        return Outcome(kbps)

    def _take(self, room: Array, viewer: int, kbps: float) -> bool:
        column = slice(*self._airtime.indptr[viewer : viewer + 2])
        groups = self._airtime.indices[column]
        left = room[groups] - kbps * self._airtime.data[column]
        if left.min(initial=0) < -ROUNDING:
            return False
        room[groups] = left
        return True
