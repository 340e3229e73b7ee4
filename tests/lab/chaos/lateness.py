"""A run in which a start is late, or a home waits for the dead, never passes.

It is an expected failure, if it is listed and within the new bound.
"""

import math
import re

import pytest

from airfare_lab import chaos

LATE = pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="a request waits for a dead, silent or restarted relay: journal/bugs/silent-neighbours.md",
)


def check_promises(outcome, most_s=math.inf):
    """A start that is later than the known issue allows breaks a promise, and so fails even in a run that is marked.

    So does one that has waited for over `most_s` since it was first sent.
    """
    assert not outcome.broken, outcome.describe()
    waits_s = [float(seconds) for late in outcome.late for seconds in re.findall(r" for ([\d.]+) s", late.what)]
    assert max(waits_s, default=0) <= most_s, outcome.describe()
    if slow := outcome.late or outcome.waiting:
        raise TimeoutError(slow[0].what)


def replay(trial):
    """Plays a whole run of chaos again. It is prolonged unless that was done before it was saved."""
    return chaos.replay(trial, prolong=trial.scenario.duration_s == trial.timetable.duration_s)
