"""Two histories of a ledger are merged, and each keeps what it has confirmed."""

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Cause, Result, State, Why
from airfare.protocol.constants import MAX_TERMS, REMEMBER_S
from airfare.protocol.ledger import history
from airfare.protocol.ledger.merge import merged, revived
from airfare.protocol.ledger.takeover import is_shown_by
from airfare.protocol.wire import Manifest, Saved, SenderNotes, Term
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    backups,
    confirmed,
    crash,
    in_doubt,
    listing,
    play,
    replicas,
    restart,
    restore,
    star,
)
from tests.protocol.ledger.test_gaps import CAM, outvoted, start_and_follow
from tests.protocol.ledger.two_boxes import History
from tests.protocol.meshes import ask

SHARED, OURS, THEIRS = 11, 22, 33
OWN = Manifest(2, (2, 9), ("x",), voters=("x",), terms=(Term(SHARED, 1, 5), Term(OURS, 2)))
COPY = replace(OWN, terms=(Term(SHARED, 1, 5), Term(THEIRS, 2)))
OLD = Saved(0, CAM.stream, notes=SenderNotes(in_use=True), born=(SHARED, 2), changed=(SHARED, 2))
NEW = replace(OLD, born=(THEIRS, 2), changed=(THEIRS, 2))


def after(ours, theirs, own=OWN, copy=COPY):
    amended, added = merged([ours] if ours else [], own, {"cam": theirs} if theirs else {}, copy)
    return (added or amended or [ours])[0]


def changed(term, **changes):
    return replace(OLD, changed=(term, 4), **changes)


def forgot(manifest, stopped):
    return history.with_a_forgotten_stop(manifest, stopped, (manifest.terms[-1].id, 9))


def test_a_cap_is_taken_only_from_the_history_that_has_seen_the_others():
    assert after(OLD, changed(THEIRS, cap=500)).cap == 500
    assert after(changed(OURS, cap=900), changed(SHARED, cap=500)).cap == 900
    assert after(changed(OURS, cap=900), changed(THEIRS, cap=500)).cap == 900


def test_a_stop_wins_over_a_cap_and_holds_although_the_copy_has_forgotten_it():
    stopped = changed(THEIRS, end=State.STOPPED)
    assert after(changed(OURS, cap=900), stopped).end
    assert after(OLD, None, copy=forgot(COPY, stopped)).end


def test_a_stream_goes_on_although_the_other_box_has_abandoned_it():
    abandoned = changed(THEIRS, end=State.STOPPED, cause=Cause(Why.ABANDONED))
    assert after(OLD, abandoned) == after(OLD, None, copy=forgot(COPY, abandoned)) == OLD


def test_a_start_is_taken_unless_the_ledger_has_known_it_or_may_have_stopped_that_name():
    assert after(None, NEW).doubt
    assert after(None, OLD) is None
    assert after(None, NEW, own=forgot(OWN, changed(OURS, end=State.STOPPED))) is None
    assert after(None, NEW, own=forgot(OWN, changed(SHARED, end=State.STOPPED))).doubt


@pytest.mark.parametrize("born", [None, (44, 1)], ids=["under 1.0.0", "in a term that is no longer listed"])
def test_an_old_start_is_taken_by_a_ledger_that_has_nothing_in_common_with_the_copy(born):
    assert after(None, replace(NEW, born=born), own=replace(OWN, terms=(Term(OURS, 2),))).doubt
    assert after(None, replace(NEW, born=born)) is None


def test_a_stop_is_remembered_only_for_a_stream_that_the_ledger_has_never_known():
    """Otherwise the ledger has stopped it too and forgotten it, and its name must stay free."""
    assert after(None, replace(NEW, end=State.STOPPED)).end
    assert after(None, changed(THEIRS, end=State.STOPPED)) is None


def test_a_stale_copy_brings_back_no_stream_that_was_merged_and_has_been_forgotten():
    own = history.joined(OWN, COPY)
    for n in range(2 * MAX_TERMS):
        assert after(None, NEW, own=own) is None
        own = replace(history.with_a_new_term(replace(own, fence=3 + n), 100 + n), version=(3 + n, 1))


def test_a_running_home_yields_only_to_a_box_that_has_all_its_commits():
    other = replace(OWN, fence=1002, version=(1002, 1), branches=((1002, 99),))
    for writes, yields in (9, True), (8, False):
        copy = replace(other, terms=(Term(SHARED, 1, 5), Term(OURS, 2, writes), Term(THEIRS, 1002)))
        assert is_shown_by(copy, OWN, OWN, began_in=2, committed=(OURS, 9)) is yields


def test_a_start_that_was_in_use_returns_however_long_the_right_disk_was_away():
    simulation, back_at = outvoted(start_and_follow, 3 * REMEMBER_S)
    assert listing(simulation, back_at + 10) == {"first": None, "cam": None}


def test_it_does_not_if_that_name_was_stopped_meanwhile_and_the_stop_is_late():
    simulation, back_at = outvoted(start_and_follow, 3 * REMEMBER_S)
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Stop("cam"))
    assert listing(simulation, back_at + 10) == {"first": None}


def a_stale_copy_returns():
    """One replica is off at the stop. h loses its disk, and goes on with the two voters that are not replicas."""
    simulation = play(star("xyzvwd", duration_s=200))
    simulation.run_until(10)
    start_and_follow(simulation)
    stale, *others = replicas(simulation, 12)
    simulation.add(Crash(13, stale), Crash(20, others[0]), Restart(40, others[0]))
    simulation.run_until(21)
    confirmed(simulation, stream.Cap("cam", 1000))
    simulation.add(Crash(50, others[1]), Restart(70, others[1]))
    simulation.run_until(51)
    confirmed(simulation, stream.Cap("cam", 2000))
    last = replicas(simulation, 80)
    confirmed(simulation, stream.Stop("cam"))
    simulation.add(*crash(85, "h" + last), Restart(86, "h", "empty"), Restart(160, stale))
    return simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/what-only-a-redirect-knows.md")
def test_a_stale_copy_brings_back_no_stream_that_only_redirects_know_of():
    simulation = a_stale_copy_returns()
    assert (listing(simulation, 170), in_doubt(simulation, 170)) == ({}, set())


def test_it_only_waits_in_doubt_and_never_runs():
    simulation = a_stale_copy_returns()
    assert all(listing(simulation, t) == {} for t in range(161, 199))


def test_its_doubt_ends_once_its_voters_are_abandoned():
    simulation = a_stale_copy_returns()
    assert (listing(simulation, 205), in_doubt(simulation, 205)) == ({}, set())


def test_a_start_returns_with_its_replicas_although_a_spare_box_has_gone_on_with_its_redirects():
    """The spare, with its empty disk, cannot know that the home's own box was serving the stream meanwhile."""
    simulation = play(star("xyzvw", *crash(0, "vw"), *restart(20, "vw"), duration_s=200))
    simulation.run_until(10)
    start_and_follow(simulation)
    simulation.add(*crash(60, "hxyz"), Restart(61, "h", "empty"), *restart(140, "xyz"))
    assert "cam" in listing(simulation, 150)


def test_another_start_of_its_name_does_not_keep_a_merged_stream_in_doubt():
    faults = *crash(20, "hxyz"), Restart(21, "h", "empty"), Restart(100, "x")
    simulation = play(star("xyzvd", *faults, duration_s=200))
    simulation.run_until(10)
    start_and_follow(simulation)
    assert in_doubt(simulation, 105) == {"cam"}
    while simulation.now < 150:
        ask(simulation, "h", replace(CAM, stream=replace(CAM.stream, to="d")))
        simulation.run_until(simulation.now + 1)
    assert not in_doubt(simulation, 160)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/two-histories.md")
def test_a_stream_that_an_abandonment_has_made_void_does_not_return():
    faults = *crash(20, "hxyz"), Restart(21, "h", "empty"), *restart(100, "xyz")
    simulation = play(star("xyzvd", *faults, duration_s=200))
    simulation.run_until(10)
    start_and_follow(simulation)
    assert listing(simulation, 99) == listing(simulation, 120) == {}


def test_a_start_from_a_stale_copy_does_not_run_before_the_copy_with_its_stop_is_read():
    """h goes on with z and d, and d misses the stop. h is restored to before that, and goes on with x and y."""
    faults = *crash(16, "hxy"), Restart(17, "h"), *crash(120, "hz"), *restart(121, "hxy")
    simulation = play(star("xyzvd", *faults, Crash(120, "v"), Restart(121, "v"), duration_s=300))
    old = backups(simulation, 15, "h")
    simulation.run_until(90)
    confirmed(simulation, start := replace(CAM, stream=replace(CAM.stream, to="v"), waited_s=0.1))
    simulation.add(Crash(simulation.now + 1, "d"), Restart(200, "d"), Restart(220, "z"))
    simulation.run_until(95)
    confirmed(simulation, stream.Stop(start.stream.name))
    restore(simulation, 120.5, old | {"v": {}})
    assert in_doubt(simulation, 215) == {"cam"}
    assert (listing(simulation, 230), in_doubt(simulation, 230)) == ({}, set())


@pytest.mark.parametrize("is_late", [False, True])
def test_a_later_stream_of_the_other_history_takes_the_name_of_an_earlier_one(is_late):
    def stop_and_start_again(simulation):
        confirmed(simulation, stream.Stop("first"))
        simulation.run_until(50 + REMEMBER_S)
        for request in stream.Start(replace(CAM.stream, name="first")), stream.Cap("first", 1000):
            confirmed(simulation, request)
        simulation.run_until(simulation.now + 1)

    simulation, back_at = outvoted(stop_and_start_again, 80 + REMEMBER_S * is_late)
    assert listing(simulation, back_at + 10) == {"first": 1000}
    assert ask(simulation, "h", stream.Stop("first")).result is Result.OK


@pytest.mark.parametrize("seed", range(20))
def test_two_boxes_lose_nothing_in_a_random_history(seed):
    run = History(seed)
    assert not run.play(), "\n".join(run.story)


def test_a_disk_keeps_its_start_although_it_yields_to_a_ledger_that_has_gone_on_five_times():
    """h goes on with x, y and v from an empty disk, and has five power cuts. Its backup then goes on with z and d."""
    simulation = play(star("xyzvd", *crash(16, "hzd"), Restart(17, "h", "empty"), duration_s=1000))
    old = backups(simulation, 15, "h")
    for t in range(100, 250, 30):
        simulation.add(*crash(t, "hxyv"), *restart(t + 1, "hxv"), Restart(t + 20, "y"))
    simulation.add(*crash(300, "hxyv"), *restart(301, "hzd"), Crash(400, "h"), *restart(400, "xyv"), Restart(401, "h"))
    restore(simulation, 300.5, old)
    simulation.run_until(380)
    confirmed(simulation, replace(CAM, stream=replace(CAM.stream, to="d"), waited_s=0.1))
    assert listing(simulation, 420) == {"cam": None}


LEFT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/two-histories.md")


@LEFT
def test_the_later_of_two_caps_wins_although_neither_history_knew_of_the_other():
    """The other box has confirmed its cap an hour after ours. The disks would be the same the other way round."""
    assert after(changed(OURS, cap=900), changed(THEIRS, cap=500)).cap == 500


@LEFT
def test_a_start_is_merged_although_the_ledger_has_forgotten_many_stops():
    own = OWN
    for n in range(500):
        own = forgot(own, changed(OURS, stream=replace(CAM.stream, name=f"other{n}"), end=State.STOPPED))
    assert after(None, NEW, own=own)


def test_a_restarted_home_keeps_a_stream_that_only_a_spare_box_has_abandoned():
    """It has recovered that box's copy, and merges its own disk."""
    abandoned = changed(OURS, end=State.STOPPED, cause=Cause(Why.ABANDONED))
    [kept] = revived([abandoned], OWN, [OLD], COPY)
    assert not kept.end
