"""A controller that solves the optimum exactly, in no time, but sits behind the mesh's delay."""

import numpy as np

from airfare_lab.audit.optimum import Problem, solve
from airfare_lab.audit.signal import Array
from airfare_lab.rivals.world import Ints, World

ROUND_TRIP_TICKS = 14  # seven hops each way
PERIOD_S = 1.0


class CentralSolver:
    def __init__(self, world: World, ceiling: float) -> None:
        """It fills groups to `ceiling`."""
        self._world = world
        self._ceiling = ceiling
        self._layers = np.zeros(len(world.streams), dtype=np.int64)

    def start_ticks(self) -> Ints:
        return np.full(len(self._world.streams), ROUND_TRIP_TICKS)

    def layers(self, tick: int, sent_kbps: Array) -> Ints:
        """Every sender gets each answer at the same instant."""
        world, measured = self._world, tick - ROUND_TRIP_TICKS
        if measured >= 0 and measured % max(1, round(PERIOD_S / world.tick_s)) == 0:
            then = world.at(measured)
            known = np.flatnonzero(then.wanting)
            problem = Problem(
                kbps=[world.kbps[i, : then.top[i] + 1] for i in known],
                utility=[world.utility[i, : then.top[i] + 1] for i in known],
                airtime=world.airtime(measured)[:, known],
                ceiling=self._ceiling,
            )
            self._layers[known] = solve(problem).layers
        return self._layers
