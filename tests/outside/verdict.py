"""Holds a history to every promise, and tells wrong answers from late ones. Neither is a pass."""

import re
from collections.abc import Callable
from pathlib import Path

from . import air, always, steady_states, timely
from .history import History
from .record import Case

PROMISES = (*always.PROMISES, *air.PROMISES, *timely.PROMISES, *steady_states.PROMISES)
NEED_GOOD_AIR = (*timely.MESH_TIMES, *steady_states.PROMISES, air.moves)
"""A relay that lacks news can wait or stall a stream, which costs these. So harsh air excuses nothing else."""
PROMISE_LIST = Path(__file__).parents[2] / "journal/promise-list.md"


def breaches(history: History, only: tuple[Callable, ...] = ()) -> dict[tuple[str, str], list[Case]]:
    """By "wrong", "late" or "excused", and the promise's name. Harsh air has over 180 ms a hop, or 5% of loss."""
    found: dict[tuple[str, str], list[Case]] = {}
    for promise in only or PROMISES:
        is_excused = promise in NEED_GOOD_AIR and history.valley.harsh
        for case in sorted((case for case in promise(history) if not case.kept), key=lambda case: case.t):
            kind = "excused" if is_excused else "late" if case.late or promise in timely.TIMES else "wrong"
            found.setdefault((kind, promise.__name__), []).append(case)
    return found


def summary(run: str, kind: str, check: str, cases: list[Case]) -> str:
    """Names the promises for which journal/promise-list.md cites the check, or for a run's own expectations the run."""
    excess = max(case.excess for case in cases)
    amount = f"{100 * excess:.1f} points" if check in ("overload", "optimum") else f"{excess:.2f} s"
    promises = ", ".join(promises_citing(run if check == "expectations" else f"{check}()")) or "its own limit"
    return f"{check} ({promises}) was {kind.upper()} {len(cases)} times" + (
        f", by up to {amount}" if excess > 0 else ""
    )


def promises_citing(name: str) -> list[str]:
    rows = re.findall(r"^\| ([BD]\d+) \|.*\|(.*)\|$", PROMISE_LIST.read_text(), re.MULTILINE)
    return [promise for promise, checked_by in rows if f"`{name}`" in checked_by]
