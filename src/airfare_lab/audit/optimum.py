"""The centralized optimum: the best choice of whole layers, by HiGHS."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp
from scipy.sparse import csr_array, vstack

from airfare_lab.audit.signal import Array
from airfare_lab.solvers import solver_threads

GAP = 1e-3  # the solver stops when its answer is this close to its bound
NODES = 50  # or after this many branches, which is the same on every machine
THOROUGH_NODES = 20_000
PATIENCE_S = 10.0  # or, on a crowded mesh where the first branch alone takes minutes, after this long
OUT_OF_TIME = 1  # the status that scipy then gives


@dataclass(frozen=True)
class Problem:
    kbps: Sequence[Array]  # of each stream's allowed layers, base first
    utility: Sequence[Array]
    airtime: csr_array  # of one kbps of each stream (columns) in each group (rows)
    ceiling: float


@dataclass(frozen=True)
class Solution:
    layers: list[int]
    bound: float  # no choice has more utility


def solve(problem: Problem, nodes: int = NODES) -> Solution:
    """Finds the best layers. In a group that base layers alone overload, no upper layer is allowed."""
    if not problem.kbps:
        return Solution([], 0.0)
    base, top = (np.array([kbps[end] for kbps in problem.kbps]) for end in (0, -1))
    tight = problem.airtime[np.flatnonzero(problem.airtime @ top > problem.ceiling)]
    room = (problem.ceiling - tight @ base).clip(0)
    owner = np.repeat(np.arange(len(base)), [len(kbps) for kbps in problem.kbps])
    columns = np.arange(len(owner))  # one for each layer of each stream: 1 if it is the one chosen
    extra = csr_array((np.concatenate(problem.kbps) - base[owner], (owner, columns)))
    choices = csr_array((np.ones(len(owner)), (owner, columns)))
    ones = np.ones(len(base))
    utility = np.concatenate(problem.utility)
    limits = LinearConstraint(vstack([tight @ extra, choices]), np.append(0 * room, ones), np.append(room, ones))
    options = {"mip_rel_gap": GAP, "node_limit": nodes, "time_limit": PATIENCE_S}
    result = milp(-utility, constraints=limits, integrality=1, bounds=Bounds(0, 1), options=options)
    if result.status == OUT_OF_TIME:  # fractions of layers still bound it, and base layers are always a solution
        bound = max(0.0, -milp(-utility, constraints=limits, bounds=Bounds(0, 1)).fun)
        if result.x is None:
            return Solution([0] * len(base), bound)
        result.mip_dual_bound = max(result.mip_dual_bound, -bound)
    chosen = np.flatnonzero(result.x > 0.5)
    return Solution((chosen - owner.searchsorted(owner[chosen])).tolist(), max(0.0, -result.mip_dual_bound))


def solve_all(problems: Sequence[Problem], cores: int) -> list[Solution]:
    with solver_threads(cores) as pool:
        return list(pool.map(solve, problems))
