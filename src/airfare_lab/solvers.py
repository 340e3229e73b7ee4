"""Threads that run HiGHS, which releases the interpreter's lock."""

import warnings
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from scipy.optimize import milp


@contextmanager
def solver_threads(count: int) -> Iterator[ThreadPoolExecutor]:
    """HiGHS would give each thread workers of its own, which outlive it and can crash the process as they end.

    A thread's first problem decides how many it has, so each begins with a trivial one that asks for none.
    """
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Unrecognized options detected: {'threads'")  # SciPy passes it on.
        with ThreadPoolExecutor(count, initializer=lambda: milp([1], options={"threads": 1})) as pool:
            yield pool
