"""Whole runs of chaos that once failed, and that have yet to be replaced by scenarios with cues."""

from pathlib import Path

import pytest

from airfare_lab.chaos.trial import load_trial
from tests.lab.chaos.lateness import replay

TRIALS = sorted(Path(__file__).with_name("trials").glob("*.trial.json"))


@pytest.mark.slow
@pytest.mark.parametrize("path", TRIALS, ids=lambda path: path.name.partition(".")[0])
def test_a_run_that_once_failed_gives_no_wrong_answer(path):
    outcome = replay(load_trial(path))
    assert not outcome.is_wrong, outcome.describe()
