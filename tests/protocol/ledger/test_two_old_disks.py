"""Two old disks can outvote the right one only with `--trust-disk`, and its stops and caps return with it."""

import pytest

from airfare.model import stream
from airfare.model.stream import State
from airfare_lab.scenario import Cap, Crash, Pause, Restart, Resume, Stop
from tests.protocol.ledger.stars import (
    CHANGED,
    STARTS,
    TRUSTED_RESTARTS,
    backups,
    both_were_confirmed,
    change_behind_the_followers,
    changes,
    confirmed,
    crash,
    highest_rates,
    listing,
    lose_senders,
    play,
    refused_after_trust_disk,
    remember_stops_for,
    restart,
    restore,
    star,
)
from tests.protocol.meshes import LADDERS, ask, kept_promises, start


def test_two_old_disks_do_not_outvote_a_replica_that_boots_late():
    """A power cut takes the last writes of two cards. z, which has them, boots 10 s after the others."""
    events = *STARTS, Crash(13.9, "y"), *changes(14), *crash(14.9, "hxzd")
    back = *restart(17, "hx", "old"), *restart(17, "yd"), Restart(27, "z")
    simulation = play(star("xyzd", *events, *back))
    assert both_were_confirmed(simulation, 14.8)
    lose_senders(simulation, "capped", "stopped")
    assert listing(simulation, 40) == CHANGED


def test_two_old_disks_do_not_outvote_the_other_of_two_replicas():
    power_cut = *crash(24, "hxy"), *restart(25, "hx", "old"), Restart(31, "y")
    simulation = play(star("xy", start(1, "hx", "s", "news"), Stop(21, "s"), *power_cut))
    simulation.run_until(23)
    assert simulation.grant("s").state is State.STOPPED
    assert listing(simulation, 55) == {}


def outvoted(*events, back_at):
    """h, x and y have the changes, and z has missed them. h and x come back 10 s old, and y comes back late."""
    simulation = play(star("xyzd", *STARTS, *crash(13.9, "zd"), duration_s=200))
    away = change_behind_the_followers(simulation, 14)
    simulation.add(*crash(16, "hxy"), *restart(17, "hx", "old"), *restart(17, "zd"), Restart(back_at, "y"), *events)
    simulation.run_until(16.5)
    simulation.hosts["h"].senders.update(away)
    return simulation


def test_two_old_disks_do_not_outvote_a_replica_that_is_down():
    simulation = outvoted(back_at=40)
    simulation.run_until(60)
    assert highest_rates(simulation, 16) == {"capped": 1000, "stopped": 0}


@pytest.mark.parametrize("meanwhile", [(), (Pause(45, "h"), Resume(48, "h"))], ids=["running", "paused"])
@TRUSTED_RESTARTS
def test_the_stop_and_the_cap_take_effect_when_the_right_disk_is_back(meanwhile):
    simulation = outvoted(*meanwhile, back_at=60)
    assert listing(simulation, 60) == {"capped": None, "stopped": None}
    assert listing(simulation, 64) == CHANGED
    assert (simulation.grant("capped").kbps, simulation.grant("stopped").state) == (1000, State.STOPPED)
    assert set(simulation.relay("h").status().salvaged) == {"capped", "stopped"}
    simulation.add(Crash(70, "h"), Restart(71, "h", "empty"))
    assert listing(simulation, 75) == CHANGED


@pytest.mark.parametrize("back_at", [46, 60], ids=["as the home restarts", "later"])
def test_an_outvoted_stop_and_cap_return_although_the_home_has_restarted_meanwhile(back_at):
    assert listing(outvoted(Crash(45, "h"), Restart(46, "h"), back_at=back_at), 64) == CHANGED


@pytest.mark.parametrize("kbps", [2000, None])
def test_a_cap_that_was_confirmed_since_stays(kbps):
    simulation = outvoted(back_at=60)
    simulation.run_until(45)
    confirmed(simulation, stream.Cap("capped", kbps))
    assert listing(simulation, 64) == {"capped": kbps}


def outvoted_across_restarts(restarts):
    """As `outvoted`, but the old disks have missed some restarts of h too, so it uses their incarnations again."""
    starts = start(1, "hx", "capped", "news"), start(1, "hx", "stopped", "news")
    simulation = play(star("xyz", *starts, Crash(13.9, "z"), duration_s=200))
    for n in range(restarts):
        simulation.add(Crash(14 + 2 * n, "h"), Restart(14.1 + 2 * n, "h"))
    change_behind_the_followers(simulation, 20)
    simulation.add(*crash(22, "hxy"), *restart(23, "hx", "old"), Restart(23, "z"), Restart(80, "y"))
    if listing(simulation, 60) != {"capped": None, "stopped": None}:
        pytest.fail("the old disks outvote y")
    return simulation


@pytest.mark.parametrize("restarts", [1, 2])
@TRUSTED_RESTARTS
def test_an_outvoted_stop_and_cap_return_although_the_old_disks_have_missed_restarts_too(restarts):
    assert listing(outvoted_across_restarts(restarts), 90) == CHANGED


@pytest.mark.parametrize("restarts", [1, 2, 3])
@TRUSTED_RESTARTS
def test_a_cap_is_refused_while_an_outvoted_one_may_have_a_higher_number_and_that_one_returns(restarts):
    simulation = outvoted_across_restarts(restarts)
    refused_after_trust_disk(simulation, stream.Cap("capped", 500))
    assert listing(simulation, 90) == CHANGED


@pytest.mark.parametrize("restarts", [1, 3], ids=["the stop is lost", "the cap is undone"])
@TRUSTED_RESTARTS
def test_the_right_changes_win_although_the_home_has_restarted_both_before_and_after_the_old_disks(restarts):
    simulation = outvoted_across_restarts(restarts)
    confirmed(simulation, stream.Start(stream.Stream("cam", "x", LADDERS["flat"], 0)))
    for kbps in range(500, 520):
        refused_after_trust_disk(simulation, stream.Cap("capped", kbps))
        confirmed(simulation, stream.Cap("cam", kbps))
    simulation.add(Crash(75, "h"), Restart(76, "h"))
    assert listing(simulation, 100) == CHANGED | {"cam": 519}


def outvoted_start(back_at, has_receipt=False):
    """Only h, x and y have the start, and its sender is away. Also returns the request with which that comes back."""
    starts = start(1, "hx", "first", "news"), start(20, "hx", "late", "news")
    simulation = play(star("xyz", *starts, Crash(13.9, "z"), duration_s=900))
    simulation.run_until(13)
    old = {name: dict(simulation.hosts[name].disk.saved) for name in "hx"}
    simulation.run_until(35)
    receipt = simulation.hosts["h"].senders["late"].follower.receipt
    follower = stream.Refresh("late", simulation.grant("late").version, receipt if has_receipt else None)
    lose_senders(simulation, "late", "first")
    simulation.add(*crash(36, "hxy"), *restart(37, "hxz"), Restart(back_at, "y"))
    simulation.run_until(36.5)
    for name, saved in old.items():
        simulation.restore({name: saved})
    if listing(simulation, 60) != {"first": None}:
        pytest.fail("the old disks outvote y")
    return simulation, follower


@pytest.mark.parametrize("meanwhile", [(), (Pause(75, "h"), Resume(78, "h"))], ids=["running", "paused"])
@TRUSTED_RESTARTS
def test_a_start_returns_with_the_right_disk(meanwhile):
    simulation, follower = outvoted_start(back_at=70)
    simulation.add(*meanwhile)
    assert listing(simulation, 90) == {"first": None, "late": None}
    assert ask(simulation, "h", follower).result is stream.Result.OK
    simulation.run_until(110)
    assert simulation.relay("h").session("late").grant.state is State.ACTIVE


@pytest.mark.parametrize("follows_at", [90, 700])
@TRUSTED_RESTARTS
def test_a_start_that_was_stopped_since_does_not_return(follows_at):
    simulation, follower = outvoted_start(back_at=70)
    confirmed(simulation, stream.Stop("late"))
    simulation.run_until(follows_at)
    reply = ask(simulation, "h", follower)
    assert reply.result is stream.Result.UNKNOWN or reply.grant.state is State.STOPPED


@pytest.mark.parametrize("follows_at", [145, 170], ids=["followed in between", "followed after both"])
@pytest.mark.parametrize("back", ["yv", "vy"])
@pytest.mark.parametrize(
    ("change", "after"), [(stream.Stop("late"), {}), (stream.Cap("late", 500), {"late": 500})], ids=["stop", "cap"]
)
def test_a_start_returns_as_the_newest_of_two_returning_disks_has_it(change, after, back, follows_at):
    """y has only the start. v, of which the old disks know nothing, has the change too."""
    starts = start(1, "hx", "first", "news"), start(40, "hx", "late", "news")
    away = Crash(0, "v"), Crash(33.9, "z"), Restart(56, "v"), Crash(70, "y")
    simulation = play(star("xyzv", *starts, *away, duration_s=200))
    old = backups(simulation, 33, "hx")
    simulation.run_until(55)
    follower = stream.Refresh("late", simulation.grant("late").version)
    lose_senders(simulation, "late", "first")
    simulation.run_until(80)
    confirmed(simulation, change)
    simulation.add(*crash(111, "hxv"), *restart(112, "hxz"), Restart(140, back[0]), Restart(155, back[1]))
    simulation.add(Pause(150, "h"), Resume(153, "h"))
    restore(simulation, 111.5, old)
    assert listing(simulation, 135) in (None, {"first": None})
    simulation.run_until(follows_at)
    ask(simulation, "h", follower)
    assert listing(simulation, 190) == {"first": None} | after


@TRUSTED_RESTARTS
def test_a_start_returns_although_the_right_disk_was_away_for_over_ten_minutes():
    simulation, follower = outvoted_start(back_at=700)
    simulation.run_until(710)
    assert ask(simulation, "h", follower).result is stream.Result.OK


def test_a_copy_that_is_only_stale_changes_nothing():
    away = Crash(9, "x"), Crash(20, "h"), Restart(21, "h"), Crash(25, "h"), Restart(26, "h"), Restart(35, "x")
    simulation, _ = kept_promises(star("xyzd", *STARTS, Cap(7, "capped", 500), Cap(12, "capped", None), *away))
    assert listing(simulation, 60) == {"capped": None, "stopped": None}
    assert simulation.relay("h").status().salvaged == ()


def test_an_old_stop_does_not_end_a_later_stream_with_the_same_request(monkeypatch):
    remember_stops_for(monkeypatch, 5)
    request = stream.Start(stream.Stream("cam", "d", LADDERS["flat"], 0))
    faults = Crash(9, "x"), Crash(30, "h"), Restart(31, "h"), Crash(35, "h"), Restart(36, "h"), Restart(45, "x")
    simulation = play(star("xyzd", *faults))
    simulation.run_until(5)
    confirmed(simulation, request)
    confirmed(simulation, stream.Stop("cam"))
    simulation.run_until(20)
    confirmed(simulation, request)
    assert listing(simulation, 55) == {"cam": None}
