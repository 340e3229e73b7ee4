"""The writer's two tables, row by row, and the versions of grants."""

import math

import pytest
from msgspec.structs import replace

from airfare.protocol.constants import ROLLBACK_S
from airfare.protocol.ledger import versions
from airfare.protocol.ledger.writer import DiskView, Writer, WriterPhase, advance, begin, manifest_for, write
from airfare.protocol.wire import DiskState, LedgerReport, Manifest

XYZ = ("x", "y", "z")
RECOVERED, FIRST = Manifest(4, (3, 41), XYZ), Manifest(4, (4, 1), XYZ)
RUNNING = Writer(WriterPhase.WRITING, FIRST, committed=(4, 1), configured=(4, 1))
JOINT = Writer(WriterPhase.WRITING, Manifest(4, (4, 2), ("v", "z"), XYZ), committed=(4, 1), configured=(4, 2))


def view(synced, reachable="", now=0.0, **reports):
    reports = {name: each if isinstance(each, LedgerReport) else on_disk(each) for name, each in reports.items()}
    return DiskView(synced, reports, reachable, now)


def on_disk(manifest, state=DiskState.SYNCED):
    return LedgerReport(manifest, state)


def test_a_fence_needs_the_homes_disk_and_a_write_quorum():
    fencing, fenced = begin(RECOVERED), Manifest(4)
    assert advance(fencing, view(RECOVERED, x=fenced, y=Manifest(3))) is fencing
    assert advance(fencing, view(Manifest(3), x=fenced, y=fenced)) is fencing
    assert advance(fencing, view(RECOVERED, x=fenced, y=fenced)) == Writer(
        WriterPhase.WRITING, replace(FIRST, voters=XYZ), configured=(4, 1)
    )


def test_a_change_during_a_fence_goes_with_the_first_write():
    assert write(begin(RECOVERED)) == (begin(RECOVERED), (4, 1))


def test_a_commit_needs_the_homes_disk_and_a_write_quorum():
    state, version = write(RUNNING)
    second = state.manifest
    assert version == second.version == (4, 2)
    assert advance(state, view(FIRST, x=second, y=second)) is state
    assert advance(state, view(second, x=second, y=on_disk(second, DiskState.WRITING), z=FIRST)) is state
    assert advance(state, view(second, x=second, y=second)) == state._replace(committed=(4, 2))


def test_only_versions_of_this_incarnation_are_committed():
    state = RUNNING._replace(committed=(0, 0))
    assert advance(state, view(FIRST, x=RECOVERED, y=RECOVERED)) is state
    assert advance(state, view(FIRST, x=FIRST, y=FIRST)) == RUNNING


@pytest.mark.parametrize(("theirs", "fence"), [((4, 2), 5), ((9, 1), 10)])
def test_a_higher_version_is_outbid(theirs, fence):
    outbid = Writer(WriterPhase.FENCING, replace(FIRST, fence=fence), committed=(4, 1))
    assert advance(RUNNING, view(FIRST, v=Manifest(theirs[0], theirs))) == outbid


def test_a_fence_outbids_only_a_version_of_its_own_incarnation_or_later():
    fencing = begin(RECOVERED)
    assert advance(fencing, view(RECOVERED, v=Manifest(3, (3, 99)))) is fencing
    assert advance(fencing, view(RECOVERED, v=FIRST)).manifest.fence == 5


def test_the_first_replicas_are_the_best_three_that_have_reported():
    blank = Manifest()
    state = advance(begin(Manifest(1)), view(blank, "dzyvx", x=blank, y=blank, z=blank, v=blank))
    assert state == begin(Manifest(1, replicas=("v", "y", "z")))


def test_replicas_stay_while_they_work_and_are_not_all_dropped():
    settled = RUNNING._replace(manifest=replace(FIRST, voters=("v", *XYZ)))
    assert advance(settled, view(FIRST, "vxyz", v=Manifest())) is settled
    assert advance(RUNNING, view(FIRST, "")) is RUNNING


def test_replicas_that_are_lost_or_failing_are_replaced_by_a_joint_write():
    failing = on_disk(FIRST, DiskState.FAILING)
    assert advance(RUNNING, view(FIRST, "yzvw", y=failing, v=Manifest(), w=failing)) == JOINT


def test_a_change_ends_once_both_sets_have_committed_it():
    joint = JOINT.manifest
    assert advance(JOINT, view(joint, "x", v=joint, z=joint)).committed == (4, 1)
    committed = advance(JOINT, view(joint, v=joint, z=joint, x=joint))
    alone = Writer(WriterPhase.WRITING, Manifest(4, (4, 3), ("v", "z")), committed=(4, 2), configured=(4, 3))
    assert advance(committed, view(joint)) == alone


def test_or_once_it_has_been_on_the_homes_disk_for_longer_than_a_rollback():
    assert advance(JOINT, view(FIRST, "x", now=5)) is JOINT
    noticed = advance(JOINT, view(JOINT.manifest, now=5))
    assert noticed == JOINT._replace(joint_since=5)
    assert advance(noticed, view(JOINT.manifest, now=4.9 + ROLLBACK_S)) is noticed
    alone = advance(noticed, view(JOINT.manifest, now=5 + ROLLBACK_S))
    assert (alone.manifest, alone.joint_since) == (Manifest(4, (4, 3), ("v", "z")), math.inf)


def test_replicas_are_offered_the_fence_and_then_copies():
    assert manifest_for(begin(RECOVERED), "x", None) == Manifest(4)
    assert manifest_for(begin(replace(RECOVERED, ledger_id=7)), "x", None) == Manifest(4, ledger_id=7)
    assert manifest_for(JOINT, "x", None) == manifest_for(JOINT, "v", None) == JOINT.manifest


def test_other_neighbours_are_offered_a_redirect_once_the_replicas_are_settled():
    redirect, stale = replace(FIRST, redirect=True), on_disk(RECOVERED)
    assert manifest_for(write(RUNNING)[0], "d", stale) == redirect
    assert manifest_for(RUNNING, "d", on_disk(Manifest(2, (2, 1), ("x",), redirect=True))) == redirect
    assert manifest_for(RUNNING, "d", on_disk(replace(RECOVERED, redirect=True))) is None
    assert manifest_for(RUNNING, "d", None) is None
    for unsettled in begin(RECOVERED), RUNNING._replace(committed=(0, 0)), JOINT._replace(committed=(4, 2)):
        assert manifest_for(unsettled, "d", stale) is None


def test_grants_count_on_from_the_last_commit():
    first = versions.next_grant_version((2, 99_000_005), committed=(3, 41))
    second = versions.next_grant_version(first, committed=(3, 41))
    assert (first, second) == ((3, 41_000_000), (3, 41_000_001))
    assert versions.ledger_version_of(second) == (3, 41)
    assert [versions.running_out((3, counter), (3, 41)) for counter in (41_499_999, 41_500_000)] == [False, True]
