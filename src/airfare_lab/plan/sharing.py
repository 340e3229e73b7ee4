"""Who gets which bitrate. Each way of sharing is one rule: the user to whom air seems cheapest steps up first.

With no shaping, air seems dearer with each hop, as it does to TCP. Behind a shaper it costs what the operator
has set, and under airfare what the optimum's prices say. See journal/a-forecast-in-seconds.md.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from scipy import sparse
from scipy.optimize import linprog

from airfare.gate.settings import CURVE, GateSettings
from airfare.model.ladder import slopes
from airfare_lab.audit.run import CEILING, ROUNDING
from airfare_lab.generate.radio import Array
from airfare_lab.plan.evening import Activity, Evening

LADDER = tuple((kbps, quality) for kbps, quality in CURVE if kbps in (500, 1000, 2000, 4000, 8000))
VIDEO_KBPS, QUALITY = np.array(LADDER, dtype=np.float64).T
KBPS = 500.0 * 2 ** np.arange(8)  # Every user climbs these steps, as far as it wants to.
CALL_KBPS = 2000  # of both directions together
SLOPES = np.zeros((len(Activity), len(KBPS) - 1))  # what each kbps of each step is worth to each kind of user
SLOPES[Activity.WATCHES, : len(LADDER) - 1] = slopes(LADDER, weight=1)
SLOPES[Activity.CALLS, KBPS[1:] <= CALL_KBPS] = SLOPES[Activity.WATCHES, 0]
SLOPES[Activity.DOWNLOADS] = GateSettings().download_weight * np.log(2) / np.diff(KBPS)
FILLING_STEPS = 300


@dataclass(frozen=True)
class Outcome:
    users_kbps: Array
    kbps: Array  # of each viewer
    downloads_kbps: Array
    whole_calls: Array  # for each call, 1 if it has its rate and meets no queue, and otherwise 0

    @property
    def qualities(self) -> Array:
        """A player with half of its lowest bitrate plays half of the time, and the time that it buffers counts as 0."""
        return np.asarray(np.interp(self.kbps, [0, *VIDEO_KBPS], [0, *QUALITY]))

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
        """Adds the users who have no route to a gateway, and so get nothing."""

        def padded(values: Array) -> Array:
            return np.pad(values, (0, round(len(values) * (1 / connected_share - 1))))

        return Outcome(self.users_kbps, *map(padded, (self.kbps, self.downloads_kbps, self.whole_calls)))


@dataclass(frozen=True)
class Optimum(Outcome):
    """The best allocation if layers could be split. Prices are in utility for each kbps."""

    prices: Array  # that each user pays
    link_prices: Array  # with a row for each moment
    uplink_share: float  # of the sum of all prices


class Sharing:
    def __init__(self, evening: Evening) -> None:
        self._evening = evening
        self._everyone = np.ones(len(evening.routes))
        self._hops = np.array([len(route) - 1.0 for route in evening.routes])
        self._slopes = SLOPES[np.tile(evening.activities, evening.moments)]  # by user and step
        self._most_kbps = KBPS[np.count_nonzero(self._slopes, axis=1)]
        self._tight = np.flatnonzero(evening.airtime @ self._most_kbps > CEILING)
        self._airtime = evening.airtime[self._tight].tocsc()

    def unshaped(self) -> Outcome:
        return self._outcome(self._scramble(self._hops, self._most_kbps), unshaped_kbps=self._most_kbps)

    def shaped(self) -> Outcome:
        """The operator tunes it for equal bitrates, for equal airtime, or as TCP shares: whichever has most utility."""
        airtime = self._evening.airtime.max(axis=0).toarray().ravel()
        costs = self._everyone, airtime / airtime.min(), self._hops
        tunings = (self._outcome(self._scramble(each, self._most_kbps)) for each in costs)
        return max(tunings, key=lambda outcome: float(np.log1p(outcome.qualities).sum()))

    def priced(self, prices: Array) -> Outcome:
        return self._outcome(self._climb(self._admit(), self._turns(prices), self._most_kbps))

    def partly_priced(self, seen: Evening) -> Outcome:
        """Prices share the groups that are seen, and turn nobody away. In the others, TCP decides."""
        sharing = Sharing(seen)
        turns = self._turns(sharing.optimum().prices)
        shares_kbps = sharing._climb(sharing._fill(self._everyone), turns, self._most_kbps)
        kbps = self._scramble(self._hops, shares_kbps.clip(KBPS[0]))
        return self._outcome(self._climb(kbps, turns, self._most_kbps), unshaped_kbps=shares_kbps)

    def optimum(self) -> Optimum:
        """The variables are the Mbps that each user has above its base layer, and then those of each step."""
        evening, base = self._evening, self._admit()
        users, steps = np.nonzero(self._slopes * base[:, None])
        each_users = sparse.csr_array((np.ones(len(users)), (users, np.arange(len(users)))), (len(base), len(users)))
        most = np.append((base > 0) * self._most_kbps, np.diff(KBPS)[steps]) / 1000
        best = linprog(
            np.append(0 * base, -1000 * self._slopes[users, steps]),
            sparse.hstack([1000 * self._airtime, sparse.csc_array((len(self._tight), len(users)))]),
            (CEILING - self._airtime @ base).clip(0),
            sparse.hstack([-sparse.eye_array(len(base)), each_users]),
            0 * base,
            bounds=np.column_stack([0 * most, most]),
        )
        prices = np.zeros(evening.airtime.shape[0])
        prices[self._tight] = (-best.ineqlin.marginals).clip(0)
        groups = evening.members.shape[0]
        return Optimum(
            **vars(self._outcome(base + 1000 * best.x[: len(base)].clip(0))),
            prices=prices @ evening.airtime,
            link_prices=(prices[:groups] @ evening.members).reshape(evening.kbps.shape) / evening.kbps,
            uplink_share=float(prices[groups:].sum() / (prices.sum() or 1)),
        )

    def _outcome(self, kbps: Array, unshaped_kbps: Array | None = None) -> Outcome:
        """A queue stands in each group that is offered more than it carries. Downloads take all that is left."""
        viewers, calls, downloads = map(self._evening.those_who, Activity)
        is_whole = kbps >= CALL_KBPS - 1
        if unshaped_kbps is not None:
            is_whole &= (self._airtime @ unshaped_kbps > 1) @ self._airtime == 0
        room, filled_kbps = CEILING - self._airtime @ kbps, kbps.copy()
        for user in downloads.tolist():
            groups, airtimes = self._column(user)
            more_kbps = max((room[groups] / airtimes).min(initial=KBPS[-1] - kbps[user]), 0)
            filled_kbps[user] += more_kbps * self._take(room, user, more_kbps)
        return Outcome(filled_kbps, kbps[viewers], filled_kbps[downloads], 1.0 * is_whole[calls])

    def _turns(self, prices: Array) -> Array:
        return np.asarray((prices[:, None] + ROUNDING) / self._slopes.clip(ROUNDING**2))

    def _admit(self) -> Array:
        """As airfare does: each user in turn gets its base layer if that fits, and otherwise nothing."""
        room = np.full(len(self._tight), CEILING)
        return np.array([KBPS[0] * self._take(room, user, KBPS[0]) for user in range(len(self._everyone))])

    def _scramble(self, costs: Array, most_kbps: Array) -> Array:
        return self._climb(self._fill(costs), np.outer(costs, KBPS[1:]), most_kbps)

    def _fill(self, costs: Array) -> Array:
        """Nobody is turned away. All speed up together toward their base layers, and stop at a full group."""
        kbps, is_rising = 0 * costs, costs > 0
        for level in np.geomspace(1, 1.01 * KBPS[0] * costs.max(), FILLING_STEPS):
            wanted = np.where(is_rising, (level / costs).clip(max=KBPS[0]), kbps)
            is_rising &= (self._airtime @ wanted > CEILING + ROUNDING) @ self._airtime == 0
            kbps = np.where(is_rising, wanted, kbps)
        return kbps

    def _climb(self, start_kbps: Array, turns: Array, most_kbps: Array) -> Array:
        """Gives each user (rows) each further step (columns) that it wants and that fits, in the order of `turns`."""
        kbps, room = start_kbps.copy(), CEILING - self._airtime @ start_kbps
        wanted = np.flatnonzero(KBPS[1:] <= most_kbps[:, None])
        for each in wanted[np.argsort(turns.ravel()[wanted], kind="stable")].tolist():
            user, step = divmod(each, len(KBPS) - 1)
            if kbps[user] == KBPS[step] and self._take(room, user, KBPS[step + 1] - KBPS[step]):
                kbps[user] = KBPS[step + 1]
        return kbps

    def _column(self, user: int) -> tuple[Any, Array]:
        """The tight groups that a user crosses, and the share of each that one of its kbps takes."""
        column = slice(*self._airtime.indptr[user : user + 2])
        return self._airtime.indices[column], self._airtime.data[column]

    def _take(self, room: Array, user: int, kbps: float) -> bool:
        groups, airtimes = self._column(user)
        left = room[groups] - kbps * airtimes
        if left.min(initial=0) < -ROUNDING:
            return False
        room[groups] = left
        return True
