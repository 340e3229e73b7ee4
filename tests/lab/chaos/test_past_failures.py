"""Every chaos run that has ever failed, as `airfare chaos --keep` saved it. To add one, copy it into `trials/`."""

from pathlib import Path

import pytest

from airfare_lab.chaos import replay
from airfare_lab.chaos.trial import load_trial
from airfare_lab.scenario import Start
from tests.protocol.meshes import replies

TRIALS = sorted(Path(__file__).with_name("trials").glob("*.trial.json"))
NOT_MENDED = {72102979: 27.5, 301900776: 32.7, 607200210: 67.1}
"""Runs in which a start is still answered late, each with the time by which its late answers must have come."""


def answered_at(outcome, breach):
    """Returns the times of the replies to the start that a breach is about."""
    events = outcome.scenario.events
    starts = (line for line in replies(outcome.lines) if isinstance(events[line.event], Start))
    return [line.t for line in starts if breach.what.startswith(f"the start of {events[line.event].stream} ")]


@pytest.mark.parametrize("path", TRIALS, ids=lambda path: path.name.partition(".")[0])
def test_a_run_that_once_failed_keeps_its_promises(path):
    outcome = replay(load_trial(path))
    if outcome.seed in NOT_MENDED and outcome.broken.keys() == {"answer"}:
        for breach in outcome.broken["answer"]:
            assert max(answered_at(outcome, breach)) <= NOT_MENDED[outcome.seed], breach
        pytest.xfail("not mended yet; see journal/late-rather-than-wrong.md")
    assert not outcome.broken, outcome.describe()
