"""Two histories can be told apart, and merged, although one has had more restarts than a manifest lists."""

from random import Random

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import State
from airfare.protocol.constants import INCARNATION_LEAP, KEPT_ENDS, MAX_TERMS, STRANGERS_SKIP
from airfare.protocol.ledger import doubt, history, merge
from airfare.protocol.ledger.history import Comparison
from airfare.protocol.wire import Manifest, SenderNotes, Term, name_hash
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import confirmed, crash, listing, play, restart, star
from tests.protocol.ledger.test_gaps import start_and_follow
from tests.protocol.ledger.test_merges import NEW, OLD, OURS, SHARED, after, forgot

FIRST = Manifest(1, (1, 5), ("x",), voters=("x",), terms=(Term(SHARED, 1),))
MANY = 3 * MAX_TERMS


def restarted(own, times=1, skip=1, ids=OURS, is_trusted=False):
    for _ in range(times):
        fence = own.fence + skip
        own = history.with_a_new_term(replace(own, fence=fence), ids * 2**20 + fence, is_trusted)
        own = written(replace(own, version=(fence, 0)))
    return own


def written(own, writes=1):
    return replace(own, version=(own.fence, own.version[1] + writes))


def started_in(copy):
    stamp = history.stamp_of(copy.version, copy)
    return replace(NEW, born=stamp, changed=stamp, notes=SenderNotes(in_use=True, begun=copy.version))


GONE_ON = restarted(restarted(FIRST, skip=INCARNATION_LEAP), MANY)


@pytest.mark.parametrize("restarts", [0, 1, MANY], ids=["in the term in which they parted", "later", "long ago"])
def test_a_start_is_merged_however_often_either_history_has_restarted(restarts):
    begun = written(restarted(FIRST, min(restarts, 1), ids=5))
    copy = restarted(begun, max(restarts - 1, 0), ids=5)
    assert history.must_merge(copy, GONE_ON)
    assert after(None, started_in(begun), GONE_ON, copy).doubt
    assert not history.must_merge(copy, history.joined(GONE_ON, copy))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/twelve-restarts.md")
def test_a_start_is_merged_although_the_home_has_since_skipped_at_every_restart():
    copy = written(FIRST)
    assert after(None, started_in(copy), restarted(FIRST, MANY, INCARNATION_LEAP), copy)


def test_a_copy_from_before_a_trusted_disk_stays_given_up():
    trusted = restarted(restarted(FIRST, skip=INCARNATION_LEAP, is_trusted=True), MANY)
    assert not history.must_merge(restarted(written(FIRST), ids=5), trusted)


def test_a_stale_copy_brings_back_nothing_once_a_far_later_one_has_been_merged():
    stale = written(FIRST)
    own = history.joined(restarted(FIRST, skip=INCARNATION_LEAP), restarted(stale, MANY, ids=5))
    assert not history.must_merge(stale, own)


def test_a_merged_start_is_not_dropped_by_a_third_history_that_has_restarted_often():
    copy, own = restarted(FIRST, ids=5), restarted(FIRST, skip=5 * INCARNATION_LEAP, ids=6)
    merged = doubt.of_a_merge(started_in(copy), copy, own)
    assert after(merged, None, history.joined(own, copy), GONE_ON) == merged


def test_a_start_from_1_0_0_ends_if_a_far_later_copy_lacks_it():
    copy, own = replace(FIRST, unlisted=1), restarted(Manifest(), skip=INCARNATION_LEAP, ids=6)
    merged = doubt.of_a_merge(replace(OLD, born=None, changed=None), copy, own)
    assert not after(merged, None, history.joined(own, copy), restarted(copy, MANY)).doubt.known


def test_a_merged_start_takes_a_later_cap_or_end_although_the_ledger_has_dropped_its_term():
    copy, later = written(FIRST), written(FIRST, 2)
    merged = doubt.of_a_merge(start := started_in(copy), copy, GONE_ON)
    own = restarted(history.joined(GONE_ON, copy), MAX_TERMS + KEPT_ENDS, INCARNATION_LEAP)
    assert history.may_be_ahead(later, own) and not history.must_merge(later, own)
    notes = replace(start.notes, cap_number=later.version)
    capped = replace(start, cap=500, notes=notes, changed=(SHARED, later.version[1]))
    assert merge.updated([merged], own, {"cam": capped}, later)[0].cap == 500
    assert merge.updated([merged], own, {"cam": replace(capped, end=State.STOPPED)}, later)[0].end
    assert not merge.updated([merged], own, {}, later)[0].doubt.known


@pytest.mark.parametrize("seed", range(10))
def test_no_history_is_said_to_lack_a_write_that_it_has(seed):
    rng, boxes = Random(seed), [(FIRST, frozenset())] * 3
    for step in range(300):
        (own, writes), (other, theirs) = boxes[n := rng.randrange(3)], rng.choice(boxes)
        if (move := rng.random()) < 0.05:
            own, writes = restarted(other, skip=rng.choice([1, INCARNATION_LEAP]), ids=100 + step), theirs
        elif move < 0.15 and history.must_merge(other, own):
            own, writes = history.joined(own, other), writes | theirs
            assert not history.must_merge(other, own)
        else:
            own = restarted(own, skip=rng.choice([1, 1, 1, 1, 2, 51, INCARNATION_LEAP]), ids=100 + step)
        own = written(own) if own is not FIRST else own
        boxes[n] = own, writes | {(history.stamp_of(own.version, own), own.version)}
        we = Comparison(own, other)
        assert not any(we.lacks(*write) for write in writes)


def test_a_start_returns_with_its_replicas_although_a_spare_box_has_restarted_many_times_meanwhile():
    simulation = play(star("xyzvw", *crash(0, "vw"), *restart(20, "vw"), duration_s=400))
    simulation.run_until(10)
    start_and_follow(simulation)
    confirmed(simulation, stream.Cap("cam", 1000))
    simulation.add(*crash(60, "hxyz"), Restart(61, "h", "empty"), *restart(300, "xyz"))
    for t in range(130, 130 + 10 * (MAX_TERMS + 2), 10):
        simulation.add(Crash(t, "h"), Restart(t + 1, "h"))
    assert listing(simulation, 310) == {"cam": 1000}


@pytest.mark.parametrize("born", [None, (SHARED, 2)], ids=["under 1.0.0", "in a term that is no longer listed"])
def test_an_old_stream_is_not_stopped_by_a_second_copy_of_a_history_that_never_knew_it(born):
    """That history has forgotten a stop which may have had its name."""
    own = restarted(replace(FIRST, unlisted=int(born is None)), MANY)
    spare = restarted(Manifest(), skip=INCARNATION_LEAP, ids=6)
    later = written(spare)
    later = forgot(later, replace(started_in(later), end=State.STOPPED))
    old = replace(OLD, born=born, changed=born, notes=SenderNotes(in_use=True, begun=born and (1, 1)))
    assert after(old, None, history.joined(own, spare), later) == old


@pytest.mark.parametrize("born", [None, (SHARED, 2)], ids=["under 1.0.0", "in a term that is no longer listed"])
@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_stop_is_merged_although_the_histories_list_no_term_in_common(born, is_forgotten):
    parted = restarted(replace(FIRST, unlisted=int(born is None)), skip=STRANGERS_SKIP if born is None else 1)
    old = replace(OLD, born=born, changed=born, notes=SenderNotes(in_use=True, begun=born and (1, 1)))
    copy = restarted(parted, ids=5)
    stopped = replace(old, end=State.STOPPED, changed=history.stamp_of(copy.version, copy))
    copy = restarted(forgot(copy, stopped) if is_forgotten else copy, MANY, ids=5)
    assert after(old, None if is_forgotten else stopped, restarted(parted, skip=INCARNATION_LEAP), copy).end


def test_a_merged_start_is_not_dropped_by_another_ledger_that_has_used_the_same_incarnations():
    begun = restarted(Manifest(ledger_id=5), skip=INCARNATION_LEAP, ids=5)
    copy, other = restarted(begun, MANY, ids=5), restarted(Manifest(ledger_id=6), skip=INCARNATION_LEAP, ids=6)
    merged = doubt.of_a_merge(started_in(begun), copy, FIRST)
    assert after(merged, None, history.joined(FIRST, copy), restarted(other, 2 * MANY, ids=6)) == merged


def upgraded(writes, skip, ids):
    """Recovers a copy that release 1.0.0 has left in its first incarnation."""
    left = Manifest(1, (1, writes), ("x",))
    return restarted(history.inherited(left, left, is_exact=False), skip=skip, ids=ids)


def with_cam_forgotten(copy):
    copy = written(copy)
    return forgot(copy, replace(started_in(copy), end=State.STOPPED))


OF_1_0_0 = replace(OLD, born=None, changed=None, notes=SenderNotes())
HOME, SPARE = upgraded(9, STRANGERS_SKIP, OURS), upgraded(4, INCARNATION_LEAP, 5)
UNDATED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/a-start-of-1-0-0-has-no-date.md"
)


def test_a_stream_goes_on_that_began_under_1_0_0_after_the_spares_backup():
    """The spare has forgotten the stop of another stream, which may have had its name."""
    assert not after(OF_1_0_0, None, HOME, with_cam_forgotten(SPARE)).end


@UNDATED
def test_it_goes_on_although_an_earlier_copy_of_that_spare_has_been_merged():
    assert not after(OF_1_0_0, None, history.joined(HOME, SPARE), with_cam_forgotten(SPARE)).end


@UNDATED
def test_a_forgotten_stop_of_a_stream_from_1_0_0_holds_although_the_histories_share_no_term():
    assert after(OF_1_0_0, None, HOME, with_cam_forgotten(upgraded(9, INCARNATION_LEAP, 5))).end


def capped_in(copy, saved, kbps):
    notes = replace(saved.notes, cap_number=copy.version)
    return replace(saved, cap=kbps, notes=notes, changed=history.stamp_of(copy.version, copy))


CAPPED = capped_in(FIRST, started_in(replace(FIRST, version=(1, 3))), 2000)


def home_and_spare(skips):
    """With as many skips as there are kept ends, the spare's own skip makes it drop a term that the home keeps."""
    backup = restarted(restarted(FIRST, skips, STRANGERS_SKIP), MAX_TERMS + 2 - skips)
    return restarted(backup), restarted(backup, skip=INCARNATION_LEAP, ids=5)


@pytest.mark.parametrize("skips", [0, KEPT_ENDS - 1, KEPT_ENDS])
def test_a_spares_cap_and_forgotten_stop_hold_however_often_the_home_had_skipped_before(skips):
    own, copy = home_and_spare(skips)
    assert after(CAPPED, capped_in(copy, CAPPED, 700), own, copy).cap == 700
    assert after(CAPPED, None, own, with_cam_forgotten(copy)).end


def test_a_forgotten_stop_holds_although_a_kept_end_has_displaced_the_term_of_the_start():
    begun = restarted(FIRST, skip=INCARNATION_LEAP)
    copy = with_cam_forgotten(restarted(begun, MAX_TERMS - 1, ids=5))
    assert after(started_in(begun), None, restarted(begun, skip=INCARNATION_LEAP), copy).end


@pytest.mark.parametrize("is_trusted", [False, True])
def test_a_spares_cap_replaces_an_earlier_one_however_often_the_spare_has_restarted_since(is_trusted):
    spare = restarted(FIRST, skip=INCARNATION_LEAP, ids=5, is_trusted=is_trusted)
    home, later, capped = restarted(FIRST), restarted(spare, MANY, ids=5), capped_in(spare, CAPPED, 700)
    assert after(CAPPED, capped, home, later).cap == 700
    assert after(capped, CAPPED, later, home).cap == 700


@pytest.mark.parametrize("restarts", [3, 13])
@pytest.mark.parametrize("past", ["a skip", "many restarts"])
def test_a_homes_cap_outlasts_an_earlier_one_of_a_spare_however_often_the_home_has_restarted_since(past, restarts):
    backup = restarted(FIRST, skip=INCARNATION_LEAP) if past == "a skip" else restarted(FIRST, MANY)
    home, spare = restarted(backup), restarted(backup, skip=INCARNATION_LEAP, ids=5)
    ours, theirs = capped_in(home, CAPPED, 700), capped_in(spare, CAPPED, 3000)
    assert after(ours, theirs, restarted(home, restarts), spare).cap == 700


def test_a_cap_under_1_0_0_is_not_replaced_by_one_from_before_the_rollback():
    before = restarted(HOME)
    own = restarted(history.inherited(before, replace(before, terms=(), version=(before.fence + 1, 1)), False), skip=2)
    assert after(replace(OF_1_0_0, cap=700), capped_in(before, OF_1_0_0, 2000), own, before).cap == 700


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-rollback-awaits-a-follower.md")
def test_a_revived_stream_awaits_only_neighbours_so_that_an_earlier_build_can_end_its_doubt():
    assert set(doubt.of_a_revival(OLD, FIRST, GONE_ON).doubt.awaited) == {name_hash("x")}
