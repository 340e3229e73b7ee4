"""Stories that release 1.1.0 passed. Those that wait now are in journal/bugs/stories-that-1-1-0-passed.md."""

from airfare.model import stream
from airfare.model.stream import Result
from airfare_lab.scenario import Cap, Crash, Restart
from airfare_lab.simulator.hazards import Habits, Hazards
from tests.protocol.ledger.stars import (
    CHANGED,
    SERVES_WITHIN_S,
    SERVING_AT,
    STARTS,
    TRUSTED_RESTARTS,
    WAITS_FOR_A_QUORUM,
    changes,
    confirmed,
    crash,
    in_doubt,
    listing,
    lose_senders,
    play,
    restart,
    star,
    without_a_quorum,
)
from tests.protocol.ledger.test_gaps import saved_by_y_alone
from tests.protocol.ledger.test_two_old_disks import outvoted_start
from tests.protocol.meshes import ask, link, mesh, replies, start, wait

X_AND_Y_STAY_DEAD = *crash(16, "hxyzd"), *restart(17, "hzd")


def test_a_cap_that_changes_no_rate_still_shows_in_its_senders_version():
    """The follower shows its version and no receipt."""
    simulation = play(star("xyzd", *STARTS, *crash(16, "hxyzd"), *restart(17, "hxyd", "old")))
    simulation.run_until(13)
    assert ask(simulation, "h", stream.Cap("capped", 9000)).result is Result.OK
    simulation.run_until(15.9)
    follower = stream.Refresh("capped", simulation.grant("capped").version)
    lose_senders(simulation, "capped")
    for t in range(17, 40):
        simulation.at(t + 0.1, lambda: simulation.hosts["h"].ask(follower, lambda _: None))
    assert listing(simulation, 30) in (None, {"capped": 9000, "stopped": None})


def test_no_listing_lacks_an_unanswered_start_that_an_absent_replica_then_brings_back():
    simulation, _ = saved_by_y_alone()
    assert [listing(simulation, t) for t in (55, 90)] == [None, {"cam": None}]


@WAITS_FOR_A_QUORUM
def test_a_late_attempt_does_not_bring_back_a_start_that_was_never_committed():
    simulation, first = saved_by_y_alone()
    assert listing(simulation, 55) == {}
    simulation.run_until(70)
    assert (ask(simulation, "h", first).result, listing(simulation, 90)) == (Result.NUMBERED, {})


@WAITS_FOR_A_QUORUM
def test_a_start_as_the_library_sends_it_is_answered_soon_after_abandonment():
    scenario = star("xyzd", *STARTS, *X_AND_Y_STAY_DEAD, start(20, "hd", "new"), duration_s=700)
    simulation = play(scenario, hazards=Hazards(habits=Habits(like_the_library=True, new_names=False)))
    assert [reply.t < SERVING_AT + 5 for reply in replies(simulation.finish())] == [True] * 3


def test_a_home_whose_third_neighbour_is_long_gone_can_do_with_one_of_the_other_two():
    faults = Crash(9, "x"), Cap(10, "capped", 2000), Crash(320, "y")
    simulation = play(star("xyd", *STARTS, *faults, *changes(321), duration_s=2000))
    assert [listing(simulation, t) for t in (336, 1900)] == [CHANGED, CHANGED]


def test_a_disk_from_before_the_first_save_recognises_the_ledger_that_an_empty_disk_went_on_with():
    starts = start(14, "hd", "capped", "news"), start(14, "hd", "stopped", "news")
    simulation = play(mesh([link("hd", ((0, 0), (10, 20)))], *starts, *changes(16)))
    simulation.run_until(10)
    syncs = simulation.hosts["d"].disk.syncs
    while simulation.hosts["d"].disk.syncs == syncs:
        wait(simulation, 0.01)
    simulation.add(Crash(simulation.now, "h"), Restart(12, "h", "empty"), Crash(18, "h"), Restart(18.2, "h", "old"))
    simulation.run_until(17.9)
    assert len(replies(simulation.hosts["h"].lines)) == 4, "the starts, the cap and the stop have been answered"
    lose_senders(simulation, "capped", "stopped")
    assert listing(simulation, 23) == CHANGED


@WAITS_FOR_A_QUORUM
def test_a_stream_in_doubt_can_be_stopped():
    simulation = without_a_quorum()
    simulation.run_until(SERVING_AT)
    assert ask(simulation, "h", stream.Stop("stopped")).result is Result.OK


@WAITS_FOR_A_QUORUM
def test_a_stream_in_doubt_is_void_once_nobody_follows_it():
    simulation = play(star("xyzd", *STARTS, *X_AND_Y_STAY_DEAD, duration_s=2000))
    simulation.run_until(SERVING_AT)
    lose_senders(simulation, "capped", "stopped")
    assert (in_doubt(simulation, 1900), listing(simulation, 1900)) == (set(), {})


@WAITS_FOR_A_QUORUM
@TRUSTED_RESTARTS
def test_an_outvoted_start_can_be_stopped_although_its_follower_has_no_receipt():
    simulation, follower = outvoted_start(back_at=800)
    assert ask(simulation, "h", follower).result is Result.UNAVAILABLE
    confirmed(simulation, stream.Stop("late"))


@WAITS_FOR_A_QUORUM
def test_a_power_cut_during_a_change_of_replicas_does_not_cost_its_wait_twice():
    power_cut = *crash(10, "hx"), *restart(11, "hd")
    simulation = play(star("xd", Crash(0, "d"), start(1, "hx"), *power_cut, duration_s=2000))
    assert None not in [listing(simulation, t) for t in (11 + SERVES_WITHIN_S, 1900)]
