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


def running(replicas, voters, former="", former_voters=""):
    manifest = Manifest(4, (4, 1), tuple(replicas), tuple(former), voters=tuple(voters))
    return RUNNING._replace(manifest=replace(manifest, former_voters=tuple(former_voters)))


def after_finding(state, reachable, long_gone="", unreported=""):
    """The manifest when no more steps are due, if no disk has synced anything since the recovery."""
    reports = {name: RECOVERED for name in reachable if name not in unreported}
    seen = view(Manifest(), reachable, **reports)._replace(long_gone=long_gone)
    while (after := advance(state, seen)) is not state:
        state = after
    return state.manifest


@pytest.mark.parametrize(
    ("voters", "former_voters", "holders", "is_enough"),
    [
        ("vwx", "", "xy", False),
        ("vxy", "", "xy", True),
        ("vx", "", "xy", True),
        ("vw", "", "xy", False),
        ("xyz", "vwx", "xy", False),
        ("xyz", "vxy", "xy", True),
    ],
)
def test_a_fence_and_a_commit_need_enough_of_each_set_of_voters(voters, former_voters, holders, is_enough):
    state = running("xyz", voters, "", former_voters)._replace(committed=(0, 0))
    synced = view(FIRST, **dict.fromkeys(holders, FIRST))
    assert (advance(state, synced).committed == (4, 1)) is is_enough
    fencing = begin(replace(state.manifest, version=(3, 41)))
    after = advance(fencing, view(RECOVERED, **dict.fromkeys(holders, Manifest(4))))
    assert (after.phase is WriterPhase.WRITING, after.manifest.voters) == (is_enough, tuple(voters))


@pytest.mark.parametrize(
    ("replicas", "voters", "reachable", "new_replicas", "new_voters"),
    [
        pytest.param("xyz", "xyz", "abcxyz", "xyz", "abxyz", id="the next best join"),
        pytest.param("xyz", "cxyz", "abcxyz", "xyz", "acxyz", id="a voter stays"),
        pytest.param("xyz", "vwxyz", "xyz", "xyz", "xyz", id="the dead are dropped"),
        pytest.param("xyz", "vwxyz", "avyz", "vyz", "avyz", id="a voter is the first to become a replica"),
        pytest.param("xyz", "vwxyz", "az", "xyz", "vwxyz", id="one voter is too few"),
        pytest.param("xyz", "xyz", "yz", "yz", "xyz", id="one of three stays"),
        pytest.param("xyz", "vwxyz", "yz", "yz", "vyz", id="and only one"),
        pytest.param("xy", "xy", "y", "y", "xy", id="one of two stays while it is being replaced"),
        pytest.param("y", "xy", "y", "y", "y", id="and no longer"),
        pytest.param("xy", "xy", "ay", "ay", "ay", id="or gives way to another"),
        pytest.param("x", "x", "a", "x", "x", id="the only voter is never replaced"),
        pytest.param("abx", "xyz", "abxy", "axy", "abxy", id="a replica gives way to a voter that is needed"),
    ],
)
def test_voters_follow_the_neighbours_that_work(replicas, voters, reachable, new_replicas, new_voters):
    after = after_finding(running(replicas, voters), reachable)
    assert (after.replicas, after.voters) == (tuple(new_replicas), tuple(new_voters))
    assert after.former_voters == (() if new_voters == voters else tuple(voters))


def test_one_of_three_voters_is_dropped_when_it_is_long_gone():
    assert after_finding(running("yz", "xyz"), "yz", long_gone="x").voters == ("y", "z")


def test_only_a_neighbour_that_has_reported_becomes_a_voter_or_a_replica():
    assert after_finding(running("xy", "xy"), "axy", unreported="a") == running("xy", "xy").manifest


@pytest.mark.parametrize(
    "theirs", [Manifest(), Manifest(4), replace(RECOVERED, ledger_id=7), on_disk(RECOVERED, DiskState.WRITING)]
)
def test_a_neighbour_that_is_no_replica_becomes_a_voter_only_once_it_has_synced_a_version_of_this_ledger(theirs):
    state = running("xyz", "xyz")
    assert advance(state, view(FIRST, "axyz", a=theirs)) is state
    assert advance(state, view(FIRST, "axyz", a=RECOVERED)).manifest.voters == ("a", *XYZ)


def test_two_voters_become_three_only_once_both_have_stored_the_new_replicas():
    state = running("xyz", "xy")
    assert advance(state, view(FIRST, "xyz", x=RECOVERED, y=FIRST, z=FIRST)) is state
    assert advance(state, view(FIRST, "xyz", x=FIRST, y=FIRST, z=FIRST)).manifest.voters == XYZ


def test_voters_do_not_change_during_a_fence_or_another_change_or_to_a_set_that_could_not_commit():
    fencing = begin(replace(RECOVERED, voters=XYZ))
    assert after_finding(fencing, "axyz") == fencing.manifest
    assert after_finding(running("xyz", "xyz", "", "xy")._replace(committed=(0, 0)), "axyz").voters == XYZ
    assert after_finding(running("x", "xy", "xy")._replace(committed=(0, 0)), "abx").voters == ("x", "y")
    uncommitted = running("x", "xy", "xy")._replace(committed=(0, 0))
    assert advance(uncommitted, view(Manifest(), "abx", a=FIRST, b=FIRST, x=FIRST)).manifest.voters == ("x", "y")


def test_a_change_of_voters_ends_once_it_is_committed_and_no_redirect_is_offered_before():
    changing = running("xyz", "vxyz", "xy", "xy")
    assert advance(changing, view(FIRST)).manifest == replace(running("xyz", "vxyz").manifest, version=(4, 2))
    assert manifest_for(running("xyz", "vxyz", "", "xy"), "v", on_disk(RECOVERED)) is None
    settled = running("xyz", "vxyz")
    assert manifest_for(settled, "v", on_disk(replace(RECOVERED, redirect=True))).voters == ("v", *XYZ)


def test_a_new_set_of_replicas_is_chosen_again_if_it_is_dead_unless_an_earlier_run_chose_it():
    joint = running("vw", "vwxyz", "xyz")._replace(committed=(0, 0))
    assert (after_finding(joint, "vz").replicas, after_finding(joint, "vz").former) == (("v", "z"), XYZ)
    assert after_finding(joint, "vwz").replicas == ("v", "w")
    assert after_finding(begin(joint.manifest), "vz").replicas == ("v", "w")


def test_a_change_that_an_earlier_run_began_counts_its_wait_from_when_it_was_on_the_disk():
    inherited = begin(JOINT.manifest, joint_since=1)
    alone = advance(inherited, view(Manifest(), now=1 + ROLLBACK_S))
    assert (alone.manifest.former, alone.inherited) == ((), False)
