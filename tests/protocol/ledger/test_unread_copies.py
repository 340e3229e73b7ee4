"""After an abandonment, a start that does not say how old it is waits only while an absent disk may have its stop."""

import pytest

from airfare.model import stream
from airfare.model.stream import Result, State
from airfare_lab.scenario import Pause, Restart, Resume
from tests.protocol.ledger.stars import (
    REMEMBER_S,
    STARTS,
    backups,
    crash,
    play,
    restart,
    restore,
    star,
)
from tests.protocol.meshes import LADDERS, ask

CAM = stream.Start(stream.Stream("cam", "d", LADDERS["flat"], 0))


def gone_on_without_x_and_y(*events, has_missed_a_stop=False):
    """The home's disk is either right, or from before a stop that only x and y have. It cannot tell."""
    faults = *crash(15.3, "zd"), *crash(16, "hxy"), *restart(17, "hzd")
    simulation = play(star("xyzd", *STARTS, *faults, *events, duration_s=700))
    old = backups(simulation, 15.3, "h")
    if has_missed_a_stop:
        assert ask(simulation, "h", stream.Stop("cam")).result is Result.UNKNOWN  # and its start stays refused
        restore(simulation, 16.5, old)
    return simulation


def answer_at(simulation, t):
    simulation.run_until(t)
    return ask(simulation, "h", CAM)


@pytest.mark.parametrize("has_missed_a_stop", [False, True])
def test_a_start_waits_for_as_long_as_two_absent_replicas_may_have_its_stop(has_missed_a_stop):
    simulation = gone_on_without_x_and_y(*restart(650, "xy"), has_missed_a_stop=has_missed_a_stop)
    assert answer_at(simulation, 17 + REMEMBER_S - 15).result is Result.UNAVAILABLE
    assert answer_at(simulation, 17 + REMEMBER_S + 15).result is Result.UNAVAILABLE
    assert answer_at(simulation, 655).result is (Result.REFUSED if has_missed_a_stop else Result.OK)


@pytest.mark.parametrize("meanwhile", [(), (Pause(80, "h"), Resume(83, "h"))], ids=["running", "paused"])
def test_a_start_is_taken_once_the_returning_replicas_complete_the_quorum(meanwhile):
    simulation = gone_on_without_x_and_y(*meanwhile, *restart(90, "xy"))
    answer = answer_at(simulation, 110)
    assert answer.grant and answer.grant.state is State.ACTIVE


def test_a_start_is_refused_if_the_returning_replica_has_its_stop():
    simulation = gone_on_without_x_and_y(*restart(90, "xy"), has_missed_a_stop=True)
    assert answer_at(simulation, 110).result is Result.REFUSED


@pytest.mark.parametrize("old_back_at", [17, 90], ids=["at once", "after the abandonment"])
def test_a_start_is_refused_once_the_replica_with_its_stop_is_back_although_another_came_back_old(old_back_at):
    simulation = gone_on_without_x_and_y(Restart(old_back_at, "x"), Restart(130, "y"))
    old = backups(simulation, 15.3, "hx")
    ask(simulation, "h", stream.Stop("cam"))
    restore(simulation, 16.5, old)
    assert answer_at(simulation, 160).result is Result.REFUSED


def test_a_replica_that_returns_empty_completes_no_quorum():
    simulation = gone_on_without_x_and_y(Restart(90, "x", "empty"), has_missed_a_stop=True)
    assert answer_at(simulation, 110).result is Result.UNAVAILABLE
