"""Every chaos run that has ever failed, as `airfare chaos --keep` saved it. To add one, copy it into `trials/`."""

from pathlib import Path

import pytest

from airfare_lab.chaos import replay
from airfare_lab.chaos.trial import load_trial

TRIALS = sorted(Path(__file__).with_name("trials").glob("*.trial.json"))
NOT_MENDED = {
    "204802810": "the last of a queue of short streams is answered after 11.2 s; see docs/promises.md",
    "301900776": "a start waits 21.5 s in a queue that two faults set back; see docs/promises.md",
    "304600116": "a start is answered 10.3 s after its home is back, behind a backlog; see docs/promises.md",
}
"""Any change of timing may let one of these pass by luck, so passing is no error."""


@pytest.mark.parametrize("path", TRIALS, ids=lambda path: path.name.partition(".")[0])
def test_a_run_that_once_failed_keeps_its_promises(path):
    outcome = replay(load_trial(path))
    if outcome.broken.keys() == {"answer"} and (reason := NOT_MENDED.get(str(outcome.seed))):
        pytest.xfail(reason)
    assert not outcome.broken, outcome.describe()
