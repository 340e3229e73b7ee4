"""The figures that the page charts, from what the relays report."""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import Struct
from scipy.sparse import dok_array

from airfare.model.ladder import Kbps, layers_under, utilities
from airfare.model.status import LinkStatus, Session
from airfare.model.stream import State
from airfare_lab.audit.optimum import Problem, solve
from airfare_lab.audit.run import CEILING
from airfare_lab.livemap.watcher import Ends, Watcher, hops

SAMPLE_S = 1.0
KEPT_SAMPLES = 4 * 3600
SOLVING_SHARE = 0.5
"""Of a core. The optimum of a large mesh takes seconds, so it is found less often."""


class Comparison(Struct, frozen=True):
    """Utility and its optimum, at one instant."""

    t: float
    utility: float
    optimum: float


class Sample(Struct, frozen=True):
    t: float
    utility: float
    fullest: float
    latest: Comparison | None


class Figures:
    def __init__(self, watcher: Watcher) -> None:
        self.samples: deque[Sample] = deque(maxlen=KEPT_SAMPLES)
        self._watcher = watcher
        self._latest: Comparison | None = None

    async def run(self) -> None:
        await asyncio.gather(self._sample(), self._compare())

    async def _sample(self) -> None:
        while True:
            fullest = max(map(load, self._watcher.links().values()), default=0.0)
            self.samples.append(Sample(time.time(), utility(self._active()), fullest, self._latest))
            await asyncio.sleep(SAMPLE_S)

    async def _compare(self) -> None:
        while True:
            t, sessions = time.time(), self._active()
            best = await asyncio.to_thread(optimum, sessions, self._watcher.links())
            self._latest = Comparison(t, utility(sessions), best)
            await asyncio.sleep(max(SAMPLE_S, (time.time() - t) * (1 / SOLVING_SHARE - 1)))

    def _active(self) -> list[Session]:
        return [session for _, session in self._watcher.sessions() if session.grant.state is State.ACTIVE]


def load(directions: Sequence[LinkStatus]) -> float:
    """Of a link's fullest group."""
    return max((group.load for direction in directions for group in direction.groups), default=0.0)


def utility(sessions: Sequence[Session]) -> float:
    return sum((_utilities(session, session.grant.kbps)[-1] for session in sessions), 0.0)


def optimum(sessions: Sequence[Session], links: Mapping[Ends, Sequence[LinkStatus]]) -> float:
    """The most utility in the groups that guards report. A stream on a link that none reports stays as it is."""
    capacity = {ends: directions[0].capacity_kbps for ends, directions in links.items()}
    groups = {
        frozenset(map(Ends, group.links)) for directions in links.values() for way in directions for group in way.groups
    }
    rows: defaultdict[Ends, list[int]] = defaultdict(list)
    for row, group in enumerate(groups):
        for ends in group:
            rows[ends].append(row)
    airtime = dok_array((len(groups), len(sessions)))
    caps = []
    for column, session in enumerate(sessions):
        known = [ends for ends in hops(session) if capacity.get(ends) and rows[ends]]
        caps.append(session.cap if len(known) == len(hops(session)) else session.grant.kbps)
        for ends in known:
            for row in rows[ends]:
                airtime[row, column] += 1 / capacity[ends]
    values = [np.array(_utilities(session, cap)) for session, cap in zip(sessions, caps, strict=True)]
    rates = [np.array(s.stream.ladder)[: len(layers), 0] for s, layers in zip(sessions, values, strict=True)]
    return solve(Problem(rates, values, airtime.tocsr(), CEILING)).bound


def _utilities(session: Session, cap: Kbps | None) -> list[float]:
    ladder, weight = session.stream.ladder, session.stream.weight
    return utilities(ladder[: layers_under(ladder, cap)], weight)
