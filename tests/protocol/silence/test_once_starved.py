"""A relay on the way round was short of processor time, and has recovered without a word to its idle neighbour."""

import pytest

from airfare.model.stream import Result
from airfare_lab.scenario import Pause, Resume
from tests.protocol.meshes import replies, start
from tests.protocol.silence.rivals import BOTH_WAYS, WRONG, around


@pytest.mark.parametrize("asked_at", [12.2, 56])
def test_a_start_that_does_not_fit_is_refused_when_the_way_round_was_once_starved(asked_at):
    stutter = [event for n in range(8) for event in (Pause(2 + 0.35 * n, "B"), Resume(2.3 + 0.35 * n, "B"))]
    starts = start(1, "bB", "rival", "400"), start(asked_at, "aA", "ours", "400")
    broken, lines = around(BOTH_WAYS, (12, 70), *starts, *stutter, mbps=0.7, duration_s=asked_at + 10)
    assert not broken & WRONG
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]
