"""Small scenarios that were cut down from chaos runs that failed. Each failed on the commit that had its bug.

`airfare chaos --keep FOLDER --shrink` makes such a file. One whose bug is still open lies in `scenarios/open/`, in a
folder that is named for the promise that it breaks. Move it up to `scenarios/` when the bug is mended.
"""

import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from airfare_lab.chaos import replay
from airfare_lab.chaos.dead import WAITING
from airfare_lab.chaos.judge import LATE
from airfare_lab.chaos.trial import load_trial

SCENARIOS = Path(__file__).with_name("scenarios")
LARGE_BYTES = 3000
LONGEST_WAIT_S = {LATE: 45, "answer": 16, "stall": 26}
"""An open bug may not get worse than this, unless it is known to last until the end."""


def cases(pattern):
    """The few scenarios that would not shrink take several seconds each."""
    params = []
    for path in sorted(SCENARIOS.glob(pattern)):
        is_large = path.stat().st_size > LARGE_BYTES
        params.append(pytest.param(path, id=path.stem, marks=[pytest.mark.slow] if is_large else []))
    return params


def play(path, seed=None):
    """A wait for a relay that the scenario leaves dead counts only if it is overdue within the scenario's own time."""
    trial = load_trial(path)
    outcome = replay(replace(trial, scenario=replace(trial.scenario, seed=seed or trial.scenario.seed)), prolong=True)
    waits = {LATE: outcome.late, WAITING: outcome.waiting}
    found = outcome.broken | {k: [x for x in its if x.t <= trial.scenario.duration_s] for k, its in waits.items()}
    return {promise: [each.what for each in its] for promise, its in found.items() if its}


@pytest.mark.slow
@pytest.mark.parametrize("path", cases("*.json"))
def test_a_mended_bug_stays_mended(path):
    assert not play(path)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.parametrize("path", cases("open/*/*.json"))
def test_an_open_bug_is_mended(path):
    found, known = play(path), path.parent.name.split("+")
    waits = ((name, re.search(r" for ([\d.]+) s", what)) for name, whats in found.items() for what in whats)
    is_worse = any(wait and float(wait[1]) > LONGEST_WAIT_S.get(name, float("inf")) for name, wait in waits)
    if (is_worse and "recovery" not in known) or found.keys() - known:
        pytest.fail(f"more than the known bug: {found}")
    assert not found
    assert not any(play(path, seed) for seed in range(1, 9))  # Otherwise its own seed has only missed the bug.


@pytest.mark.slow
@pytest.mark.parametrize(
    "name",
    [
        "start-is-not-admitted-after-a-fade-on-hops-of-400-ms",
        "stream-whose-relay-crashes-after-a-fade-is-not-left-thinned-to-nothing",
    ],
)
def test_a_bug_that_needs_very_slow_hops_stays_mended_where_their_starts_are_admitted(name, monkeypatch):
    """These starts are now refused as too far. A route can become as slow after an admission, so a patch stands in."""
    monkeypatch.setattr("airfare.protocol.flows.head_end.HeadEnd._judge_delay", lambda *_: None)
    assert not play(SCENARIOS / f"{name}.json")
