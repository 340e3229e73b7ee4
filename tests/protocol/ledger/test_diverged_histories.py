"""A copy that comes back may be from an earlier time, or from a history that the home's disk knows nothing of."""

import pytest

from airfare.model import stream
from airfare.model.stream import State
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    SERVES_WITHIN_S,
    STARTS,
    TRUSTED_RESTARTS,
    backups,
    confirmed,
    crash,
    follow_like_curl,
    listing,
    lose_senders,
    play,
    refused_after_trust_disk,
    remember_stops_for,
    replicas,
    restart,
    restore,
    served,
    star,
    trust_the_disk,
)
from tests.protocol.meshes import LADDERS, ask, start

CAM = stream.Start(stream.Stream("cam", "d", LADDERS["flat"], 0))
SERVING_S = SERVES_WITHIN_S + 5


# The same request is made again, after its stop has been forgotten


@pytest.fixture
def short_memory(monkeypatch):
    remember_stops_for(monkeypatch, 5)


def run_twice(*faults):
    """The first stream is stopped at about 6 s, and the second starts at 20 s."""
    simulation = play(star("xyzd", *faults, duration_s=200))
    simulation.run_until(5)
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Stop("cam"))
    first = backups(simulation, 9, "h")
    simulation.run_until(20)
    confirmed(simulation, CAM)
    return simulation, first


@pytest.mark.usefixtures("short_memory")
def test_a_stale_stop_does_not_end_the_later_stream_while_that_is_in_doubt():
    """No disk is lost."""
    restarts = Crash(25, "h"), Restart(26, "h"), *crash(40, "hyz"), Restart(41, "h")
    back = Restart(42, "x"), *restart(41 + SERVING_S, "yz")
    simulation, _ = run_twice(Crash(9, "x"), *restarts, *back)
    follow_like_curl(simulation, "cam", 42, 150)
    assert listing(simulation, 150) == {"cam": None}


@pytest.mark.usefixtures("short_memory")
def test_a_backup_with_the_first_ones_stop_does_not_end_the_later_stream():
    faults = *crash(9.5, "zd"), *crash(40, "hxy"), *restart(41, "hzd"), *restart(41 + SERVING_S, "xy")
    simulation = play(star("xyzd", *faults, duration_s=200))
    request = stream.Start(stream.Stream("cam", "x", LADDERS["flat"], 0))
    simulation.run_until(5)
    confirmed(simulation, request)
    confirmed(simulation, stream.Stop("cam"))
    first = backups(simulation, 9, "h")
    simulation.run_until(30)
    confirmed(simulation, request)
    restore(simulation, 40.5, first)
    follow_like_curl(simulation, "cam", 42, 150)
    assert listing(simulation, 150) == {"cam": None}


# Two old disks, from before a recovery that skipped incarnations


@pytest.mark.parametrize("restarts", [0, 2])
@TRUSTED_RESTARTS
def test_the_right_changes_win_although_both_histories_have_skipped_to_the_same_incarnation(restarts):
    """h goes on without d after a crash. Then h and x are restored to before that, and y is late."""
    again = [event for t in range(40, 40 + 3 * restarts, 3) for event in (Crash(t, "h"), Restart(t + 1, "h"))]
    simulation = play(star("xyd", *STARTS, *crash(10, "hd"), Restart(11, "h"), *again, duration_s=200))
    old = backups(simulation, 9.9, "hx")
    lose_senders(simulation, "capped", "stopped")
    simulation.run_until(50)
    confirmed(simulation, stream.Cap("capped", 500))
    confirmed(simulation, stream.Stop("stopped"))
    simulation.add(*crash(55, "hxy"), *restart(56, "hxd"), Crash(110, "h"), Restart(111, "h"), Restart(120, "y"))
    restore(simulation, 55.5, old)
    assert listing(simulation, 90) == {"capped": None, "stopped": None}
    confirmed(simulation, CAM)
    for kbps in range(1990, 2001):
        refused_after_trust_disk(simulation, stream.Cap("capped", kbps))
        confirmed(simulation, stream.Cap("cam", kbps))
    assert listing(simulation, 130) == {"capped": 500, "cam": 2000}


def with_a_rival(*events):
    """Two old disks have outvoted y, which has an earlier cap. It is back when h next restarts, at 111 s."""
    crashes = *crash(10, "hd"), Restart(11, "h"), Crash(35, "h"), Restart(36, "h")
    simulation = play(star("xyd", *STARTS, *crashes, *events, duration_s=300))
    old = backups(simulation, 9.9, "hx")
    lose_senders(simulation, "capped", "stopped")
    simulation.run_until(52)
    confirmed(simulation, stream.Cap("capped", 500))
    simulation.add(*crash(55, "hxy"), *restart(56, "hxd"), Crash(110, "h"), *restart(111, "hy"))
    restore(simulation, 55.5, old)
    simulation.run_until(90)
    refused_after_trust_disk(simulation, stream.Cap("capped", 2000))
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Cap("cam", 2000))
    return simulation


@TRUSTED_RESTARTS
def test_the_right_changes_win_over_those_of_a_replica_that_two_old_disks_had_outvoted():
    assert listing(with_a_rival(), 140) == {"capped": 500, "stopped": None, "cam": 2000}


@pytest.mark.parametrize(
    "away_s",
    [25, 3 * SERVING_S],
    ids=["briefly", "for longer than abandonment"],
)
@TRUSTED_RESTARTS
def test_later_changes_win_although_a_neighbour_is_down_when_the_outvoted_replica_is_back(away_s):
    simulation = with_a_rival(Crash(110, "d"), Restart(111 + away_s, "d"))
    for name in "capped", "stopped", "cam":
        follow_like_curl(simulation, name, 112, 131 + away_s)
    assert listing(simulation, 131 + away_s) == {"capped": 500, "stopped": None, "cam": 2000}


# One old disk, from before the home went on without its replicas


@pytest.mark.parametrize("restarts", [1, 5])
def test_an_old_disk_does_not_overrule_the_later_copies_of_its_own_history(restarts):
    """After the backup, h goes on without two of the three replicas that it names, and confirms a start."""
    simulation = play(star("xyzv", *crash(10, "hxyzv"), *restart(11, "hxyv"), Restart(30, "z"), duration_s=900))
    old = backups(simulation, 80, "h")
    kept, *away = replicas(simulation, 80)
    simulation.add(Crash(81, "h"), Restart(82, "h"))
    simulation.run_until(90)
    simulation.add(*crash(90, away))
    for _ in range(restarts):
        simulation.add(Crash(simulation.now, "h"), Restart(simulation.now + 1, "h"))
        simulation.run_until(simulation.now + SERVING_S + 10)
    simulation.add(start(simulation.now + 1, "h" + kept, "new"))
    t = simulation.now + 20
    assert served(simulation, t) == {"new": None}
    lose_senders(simulation, "new")
    simulation.add(Crash(t, "h"), *restart(t + 1, ["h", *away]))
    restore(simulation, t + 0.5, old)
    assert listing(simulation, t + 20) == {"new": None}


# One old disk, and two abandonments that know nothing of each other

SECOND_AT = 50 + SERVING_S


def gone_on_twice(restarts_in_between):
    """h trusts its disk with z and d, and stops a stream. It is restored to before that, and goes on with x and y."""
    first = *crash(16, "hxy"), Restart(17, "h")
    again = (Crash(SECOND_AT - 10, "h"), Restart(SECOND_AT - 9, "h")) * restarts_in_between
    second = *crash(SECOND_AT, "hzd"), *restart(SECOND_AT + 1, "hxy")
    simulation = play(star("xyzd", *STARTS, *first, *again, *second, duration_s=300))
    old = backups(simulation, 15, "h")
    lose_senders(simulation, "capped", "stopped")
    trust_the_disk(simulation, 17)
    simulation.run_until(17 + SERVING_S + 5)
    simulation.stopped_at = confirmed(simulation, stream.Stop("stopped")).grant.version
    restore(simulation, SECOND_AT + 0.5, old)
    return simulation


@pytest.mark.usefixtures("short_memory")
@pytest.mark.parametrize("restarts", [0, 1])
def test_a_stop_after_a_trusted_disk_holds_although_the_home_is_restored_to_before_it(restarts):
    simulation = gone_on_twice(restarts)
    told = follow_like_curl(simulation, "stopped", SECOND_AT + 2, 220)
    simulation.add(*restart(SECOND_AT + SERVING_S + 10, "zd"))
    simulation.run_until(220)
    assert not any(grant and grant.kbps for grant in told)
    assert listing(simulation, 220) == {"capped": None}


@pytest.mark.parametrize("back", ["xyzd", "xzd"])
def test_a_start_after_a_restore_outlasts_the_copies_of_a_history_that_had_trusted_its_disk(back):
    simulation = gone_on_twice(restarts_in_between=1)
    t = SECOND_AT + SERVING_S + 15
    simulation.add(start(SECOND_AT + 5, "hx", "new"), *crash(t, "hxy"), *restart(t + 1, "h" + back))
    simulation.run_until(t - 1)
    assert simulation.grant("new").state is State.ACTIVE
    lose_senders(simulation, "new")
    follow_like_curl(simulation, "new", t + 2, 290)
    simulation.add(*restart(250, "y" * ("y" not in back)))
    assert listing(simulation, 290) == {"capped": None, "new": None}


def test_a_stream_that_both_histories_serve_gets_a_higher_version_the_second_time():
    simulation = gone_on_twice(restarts_in_between=1)
    trust_the_disk(simulation, SECOND_AT + 1)
    issued = []
    simulation.watch(lambda _, output: isinstance(output, stream.Grant) and issued.append(output))
    simulation.run_until(SECOND_AT + SERVING_S + 10)
    assert next(grant for grant in issued if grant.stream == "stopped").version > simulation.stopped_at


def test_a_follower_from_another_history_is_answered_above_the_version_that_it_shows():
    """It would ignore that grant, and so stay stalled for good."""
    simulation = gone_on_twice(restarts_in_between=1)
    trust_the_disk(simulation, SECOND_AT + 1)
    simulation.run_until(SECOND_AT + SERVING_S + 10)
    shown = (simulation.stopped_at[0] + 1000, 5)
    grant = ask(simulation, "h", stream.Refresh("capped", shown)).grant
    assert grant.version > shown


@pytest.mark.parametrize("restarts", [1, 3])
def test_an_empty_disk_does_not_take_a_stream_back_to_a_lower_version(restarts):
    """h trusts its disk with z and d. It loses that, and does so with x and y. Nobody shows it a version."""
    simulation = play(star("xyzd", *STARTS, *crash(16, "xy"), duration_s=500))
    simulation.run_until(15.9)
    lose_senders(simulation, "capped", "stopped")
    t = 16
    for _ in range(restarts):
        trust_the_disk(simulation, t + 1)
        simulation.add(Crash(t, "h"), Restart(t + 1, "h"))
        simulation.run_until(t := t + SERVING_S)
    before = simulation.relay("h").session("stopped").grant
    trust_the_disk(simulation, t + 1)
    simulation.add(*crash(t, "hzd"), Restart(t + 1, "h", "empty"), *restart(t + 1, "xy"))
    simulation.run_until(t + SERVING_S + 10)
    assert simulation.relay("h").session("stopped").grant.version > before.version


# An empty disk, and then a backup from before it


@pytest.mark.parametrize("trusts_the_backup", [False, True], ids=["abandonment", "trust-disk"])
def test_a_ledger_that_an_empty_disk_began_does_not_overrule_what_the_backup_has_confirmed_since(trusts_the_backup):
    """h goes on with x and y from an empty disk, and then with z and d from a backup. At last all four are up."""
    restored_at, last_at = 20 + SERVING_S + 20, 20 + 2 * SERVING_S + 60

    first = *crash(16, "hzd"), Restart(17, "h", "empty")
    second = *crash(restored_at - 1, "hxy"), *restart(restored_at, "hzd"), start(last_at - 30, "hd", "new")
    last = Crash(last_at, "h"), *restart(last_at, "xy"), Restart(last_at + 1, "h")
    simulation = play(star("xyzd", *first, *second, *last, duration_s=400))
    if trusts_the_backup:
        trust_the_disk(simulation, restored_at)
    restore(simulation, restored_at - 0.5, backups(simulation, 15, "h"))
    assert served(simulation, last_at - 1) == {"new": None}
    lose_senders(simulation, "new")
    assert listing(simulation, last_at + 20) == {"new": None}


def test_a_backup_does_not_overrule_the_ledger_that_an_empty_disk_has_begun_with_other_neighbours_since():
    """h goes on with x and y, and is backed up. It goes on with z and d from an empty disk. The backup is put back."""
    lost_at, last_at = 20 + SERVING_S + 20, 20 + 2 * SERVING_S + 60
    first = *crash(16, "hzd"), Restart(17, "h")
    second = *crash(lost_at - 1, "hxy"), Restart(lost_at, "h", "empty"), *restart(lost_at, "zd")
    last = Crash(last_at, "h"), *restart(last_at, "xy"), Restart(last_at + 1, "h")
    simulation = play(star("xyzd", *first, *second, start(last_at - 30, "hd", "new"), *last, duration_s=400))
    old = backups(simulation, lost_at - 2, "h")
    if served(simulation, last_at - 1) != {"new": None}:
        pytest.fail("the start was never confirmed")
    lose_senders(simulation, "new")
    restore(simulation, last_at + 0.5, old)
    assert listing(simulation, last_at + 20) == {"new": None}


# Two old disks outvote a voter that they do not list as a replica


def with_a_spare_voter_outvoted(*events):
    """Only h, x and d have a restart and many caps. h and x are restored to before those, and d is off."""
    faults = *crash(10, "hxyzd"), *restart(11, "hxyzd"), *crash(16, "yz"), Crash(40, "h"), Restart(41, "h")
    simulation = play(star("xyzd", *STARTS, *faults, *crash(60, "hxd"), *restart(61, "hxyz"), *events, duration_s=200))
    old = backups(simulation, 9.9, "hx")
    lose_senders(simulation, "capped", "stopped")
    simulation.run_until(45)
    for kbps in range(3000, 3030):
        confirmed(simulation, stream.Cap("capped", kbps))
    restore(simulation, 60.5, old)
    return simulation


@TRUSTED_RESTARTS
def test_changes_that_are_confirmed_after_a_neighbour_was_outvoted_stand_when_it_is_back():
    simulation = with_a_spare_voter_outvoted(Crash(100, "h"), Restart(100, "d"), Restart(101, "h"))
    simulation.run_until(80)
    refused_after_trust_disk(simulation, stream.Cap("capped", 1000))
    cam = stream.Start(stream.Stream("cam", "x", LADDERS["flat"], 0))
    for request in stream.Stop("stopped"), cam, stream.Cap("cam", 1000):
        confirmed(simulation, request)
    assert listing(simulation, 120) == {"capped": 3029, "cam": 1000}


def test_a_neighbour_is_not_outvoted_if_it_boots_a_few_seconds_late():
    assert listing(with_a_spare_voter_outvoted(Restart(68, "d")), 67) is None
