"""Every chaos run that has ever failed, as `airfare chaos --keep` saved it. To add one, copy it into `trials/`."""

from pathlib import Path

import pytest

from airfare_lab.chaos import replay
from airfare_lab.chaos.trial import load_trial

STILL_FAILING = {
    "821167": "a start that fits is refused as busy",
}


def saved_trials():
    for path in sorted(Path(__file__).with_name("trials").glob("*.trial.json")):
        seed = path.name.partition(".")[0]
        marks = [pytest.mark.xfail(reason=STILL_FAILING[seed], strict=True)] if seed in STILL_FAILING else []
        yield pytest.param(path, id=seed, marks=marks)


@pytest.mark.parametrize("path", list(saved_trials()))
def test_a_run_that_once_failed_keeps_its_promises(path):
    outcome = replay(load_trial(path))
    assert not outcome.broken, outcome.describe()
