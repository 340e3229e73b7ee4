"""Every chaos run that has ever failed, as `airfare chaos --keep` saved it. To add one, copy it into `trials/`."""

from pathlib import Path

import pytest

from airfare_lab.chaos import replay
from airfare_lab.chaos.trial import load_trial

TRIALS = sorted(Path(__file__).with_name("trials").glob("*.trial.json"))
NOT_MENDED = dict.fromkeys([72102979, 204802810, 301900776, 304600116, 606600613, 607200210], "answer")
"""The promise that each still breaks. Any change of timing may let one pass by luck, so passing is no error."""


@pytest.mark.parametrize("path", TRIALS, ids=lambda path: path.name.partition(".")[0])
def test_a_run_that_once_failed_keeps_its_promises(path):
    outcome = replay(load_trial(path))
    if outcome.broken.keys() == {NOT_MENDED.get(outcome.seed)}:
        pytest.xfail("not mended yet; see journal/late-rather-than-wrong.md")
    assert not outcome.broken, outcome.describe()
