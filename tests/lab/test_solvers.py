"""The threads that run HiGHS."""

from pathlib import Path

from scipy.optimize import milp

from airfare_lab.solvers import solver_threads


def threads():
    return set(Path("/proc/self/task").iterdir())


def test_a_solver_starts_no_thread_that_could_outlive_its_pool():
    before = threads()
    with solver_threads(1) as pool:
        assert pool.submit(milp, [-1], integrality=1, bounds=(0, 2.5)).result().fun == -2
        assert len(threads() - before) == 1
