"""A start's next hop is silent, but its beacons show that it lives."""

import pytest

from airfare_lab.scenario import Crash
from tests.protocol.meshes import replies, start
from tests.protocol.silence.rivals import WRONG, play


@pytest.mark.parametrize("lost", [["bc"], ["cb"], ["bc", "cb"]], ids=" and ".join)
def test_a_start_that_fits_outlasts_a_long_loss_on_its_path_while_beacons_come(lost):
    broken, lines = play([], lost, (5, 35), start(5, "ac"), mbps=40, links=("ab", "bc"))
    assert not broken & WRONG
    assert [(reply.result, reply.t < 45) for reply in replies(lines)] == [("ok", True)]


def test_a_start_toward_a_relay_that_has_just_died_is_refused_within_10_s():
    _, lines = play([], [], (0, 0), Crash(3, "c"), start(5, "ac"), mbps=40, links=("ab", "bc"), duration_s=15)
    assert [reply.result for reply in replies(lines)] == ["refused"]
