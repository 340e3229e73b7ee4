"""What a home used to do in time, at the risk of undoing a confirmed change. Each of these now waits for a neighbour.

In each, the disks and senders that the home can reach are just as they are in another history, in which the dead
neighbours have a later stop. See journal/bugs/going-on-without-the-replicas.md.
"""

import pytest

from airfare.model import stream
from airfare.model.stream import State, Why
from airfare_lab.scenario import Cap, Crash, Restart
from tests.protocol.ledger.stars import (
    ABANDON_AFTER_S,
    CHANGED,
    NOTICING_S,
    ROLLBACK_S,
    SERVES_WITHIN_S,
    SERVING_AT,
    STARTS,
    changes,
    crash,
    listing,
    lose_senders,
    play,
    star,
    without_a_quorum,
)
from tests.protocol.meshes import ask, rates, start

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dead neighbour may have a later change")


def test_a_home_with_no_quorum_keeps_the_streams_that_are_followed_and_ends_those_that_are_abandoned():
    simulation = without_a_quorum(Cap(14, "capped", 1000), start(20, "hd", "new"))
    simulation.run_until(15.9)
    lose_senders(simulation, "stopped")
    assert listing(simulation, 16 + ABANDON_AFTER_S) is None
    assert listing(simulation, SERVING_AT + 5) == {"capped": 1000, "new": None}
    assert simulation.grant("capped").state is State.ACTIVE
    assert ask(simulation, "h", stream.Refresh("stopped")).grant.cause.why is Why.ABANDONED


def test_a_home_with_no_quorum_never_runs_a_stream_whose_cap_it_may_have_lost():
    simulation = without_a_quorum(Crash(12, "z"), Cap(12.1, "capped", 1000), start(20, "hd", "new"), disk="old")
    simulation.add(Crash(11, "d"))
    assert listing(simulation, 16 + ABANDON_AFTER_S) is None
    assert listing(simulation, 17 + SERVES_WITHIN_S) == {"stopped": None, "new": None}
    assert simulation.grant("capped").cause.why is Why.LOST
    assert not any(rate.kbps for rate in rates(simulation.hosts["h"].lines, "capped") if rate.t > 16)


def test_a_sender_that_shows_no_version_keeps_its_stream_and_does_not_keep_its_home_waiting():
    simulation = without_a_quorum(start(20, "hd", "new"))
    simulation.run_until(15.9)
    lose_senders(simulation, "capped")
    for t in range(18, 17 + SERVES_WITHIN_S):
        simulation.at(t, lambda: simulation.hosts["h"].ask(stream.Refresh("capped"), lambda _: None))
    assert listing(simulation, 16 + ABANDON_AFTER_S) is None
    assert listing(simulation, 17 + SERVES_WITHIN_S) == {"capped": None, "stopped": None, "new": None}


def test_a_sender_that_waits_for_an_answer_is_not_taken_for_gone(monkeypatch):
    monkeypatch.setattr("tests.protocol.ledger.stars.ABANDON_AFTER_S", 1)
    assert listing(without_a_quorum(), SERVING_AT) == {"capped": None, "stopped": None}


def test_an_empty_home_with_a_dead_neighbour_waits_and_then_goes_on_with_the_streams_that_are_followed():
    simulation = play(star("xyzd", *STARTS, *changes(14), *crash(16, "hx"), Restart(17, "h", "empty")))
    assert listing(simulation, 16 + ABANDON_AFTER_S) is None
    assert listing(simulation, 22 + ABANDON_AFTER_S) == CHANGED
    assert simulation.grant("capped").state is State.ACTIVE


def test_a_running_home_goes_on_with_one_live_neighbour_of_four():
    """An old disk, with x, y and z back and d dead, could not be told from a plain power cut."""
    simulation = play(star("xyzd", *STARTS, *crash(9, "xyz"), *changes(10)))
    assert listing(simulation, 10 + ROLLBACK_S + NOTICING_S) == CHANGED
