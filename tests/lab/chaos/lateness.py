"""A run in which a start is late never passes. It is an expected failure, if it is listed and within the new bound."""

import pytest

LATE = pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="a start waits beside a silent or restarted relay: journal/bug-silent-neighbours.md",
)


def expect_late(cases, late, name=lambda case: case):
    """Returns the cases as parameters, and marks those whose names are in `late`."""
    return [pytest.param(case, marks=[LATE] if name(case) in late else [], id=str(name(case))) for case in cases]


def check_promises(outcome):
    """A start that is later than the known issue allows breaks a promise, and so fails even in a run that is marked."""
    assert not outcome.broken, outcome.describe()
    if outcome.late:
        raise TimeoutError(outcome.late[0].what)
