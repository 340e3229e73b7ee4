"""Every chaos run that has ever failed, as `airfare chaos --keep` saved it. To add one, copy it into `trials/`."""

from pathlib import Path

import pytest

from airfare_lab.chaos import replay
from airfare_lab.chaos.trial import load_trial

TRIALS = sorted(Path(__file__).with_name("trials").glob("*.trial.json"))


@pytest.mark.parametrize("path", TRIALS, ids=lambda path: path.name.partition(".")[0])
def test_a_run_that_once_failed_keeps_its_promises(path):
    outcome = replay(load_trial(path))
    assert not outcome.broken, outcome.describe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/deals-that-survive-a-wobble.md")
@pytest.mark.parametrize("seed", [913205990])
def test_utility_does_not_dip_when_a_wobble_stops(seed):
    outcome = replay(load_trial(Path(__file__).with_name("wobbles-that-stop") / f"{seed}.trial.json"))
    if outcome.broken.keys() - {"optimum"}:
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()
