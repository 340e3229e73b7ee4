"""Holds a history to every promise, and tells wrong answers from late ones. Neither is a pass."""

from . import air, always, steady_states, timely
from .history import History
from .record import Case

PROMISES = (*always.PROMISES, *air.PROMISES, *timely.PROMISES, *steady_states.PROMISES)
TIMES = (*timely.TIMES, *steady_states.PROMISES)
"""A breach of these costs only time. The others say of each breach whether it does."""


def breaches(history: History) -> dict[tuple[str, str], list[Case]]:
    """By "wrong" or "late", and the promise's name. Times are promised only up to 180 ms a hop and 5% of loss."""
    found: dict[tuple[str, str], list[Case]] = {}
    for promise in PROMISES:
        if promise in TIMES and history.valley.harsh:
            continue
        for case in sorted((case for case in promise(history) if not case.kept), key=lambda case: case.t):
            kind = "late" if case.late or promise in TIMES else "wrong"
            found.setdefault((kind, promise.__name__), []).append(case)
    return found
