"""One old disk of any age, or an empty one, costs no confirmed change, however long the right disks stay away."""

import pytest

from airfare.model import stream
from airfare.model.stream import Grant, Result, State
from airfare.protocol.relay import Relay
from airfare_lab.audit import check
from airfare_lab.scenario import Cap, Crash, Heal, Partition, Pause, Restart, Resume, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import (
    ABANDON_AFTER_S,
    CHANGED,
    REMEMBER_S,
    SERVES_WITHIN_S,
    STARTS,
    both_were_confirmed,
    change_behind_the_followers,
    changes,
    confirmed,
    crash,
    follow_like_curl,
    highest_rates,
    in_doubt,
    listing,
    lose_senders,
    play,
    remember_stops_for,
    replicas,
    restart,
    saves,
    star,
)
from tests.protocol.meshes import LADDERS, ask, link, mesh, rates, start, wait

LONG_AFTER_S = SERVES_WITHIN_S + 20
PAST_ABANDONMENT_S = 330  # with the default of 300 s


def assert_the_changes_hold(simulation, since, everyone_back_at):
    simulation.run_until(everyone_back_at + 20)
    highest = highest_rates(simulation, since)
    assert highest["stopped"] == 0, "a stream ran again after its stop had been confirmed"
    assert highest["capped"] <= 1000, "a stream ran above a cap that had been confirmed"
    assert listing(simulation, simulation.now).get("capped") == 1000, "a confirmed start or cap is gone"
    assert simulation.grant("stopped").state is State.STOPPED


# The replicas stay away past abandonment


def replicas_stay_away(disk, *events):
    """Only h, x and y get what is saved from 14 s on. x and y are away from 16 s until long after h's restart."""
    faults = *crash(13.9, "zd"), *crash(16, "hxy"), Restart(17, "h", disk), *restart(17, "zd")
    back = restart(17 + LONG_AFTER_S, "xy")
    return play(star("xyzd", *STARTS, *faults, *back, *events, duration_s=300))


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_stop_and_a_cap_outlast_replicas_that_stay_away(disk):
    simulation = replicas_stay_away(disk)
    away = change_behind_the_followers(simulation, 14)
    simulation.run_until(16.5)
    simulation.hosts["h"].senders.update(away)
    assert_the_changes_hold(simulation, 16, 17 + LONG_AFTER_S)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_cap_that_its_own_sender_made_outlasts_replicas_that_stay_away(disk):
    simulation = replicas_stay_away(disk)
    simulation.run_until(14)
    confirmed(simulation, stream.Cap("capped", 1000))
    assert listing(simulation, 17 + LONG_AFTER_S + 20).get("capped") == 1000
    assert simulation.grant("capped").kbps == 1000


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_new_starts_are_taken_in_time_although_the_replicas_stay_away(disk):
    simulation = replicas_stay_away(disk, start(20, "hd", "new"))
    simulation.run_until(17 + SERVES_WITHIN_S)
    assert simulation.grant("new").state is State.ACTIVE
    simulation.run_until(17 + LONG_AFTER_S + 20)
    assert simulation.grant("new").state is State.ACTIVE


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_start_outlasts_replicas_that_stay_away(disk):
    """z and d die as the start is being saved, so only h, x and y have it."""
    simulation = play(star("xyzd", start(14, "hx", "late"), duration_s=300))

    def kill_the_others(host, output):
        if saves(output, "late") and simulation.grant("late") is None and simulation.hosts["z"].running:
            simulation.add(*crash(simulation.now, "zd"))

    simulation.watch(kill_the_others)
    simulation.run_until(14.1)
    while simulation.grant("late") is None:
        wait(simulation, 0.05)
    t = simulation.now
    simulation.add(*crash(t, "hxy"), Restart(t + 1, "h", disk), *restart(t + 1, "zd"))
    simulation.add(*restart(t + LONG_AFTER_S, "xy"))
    assert in_doubt(simulation, t + LONG_AFTER_S) == {"late"}
    assert "late" in listing(simulation, t + LONG_AFTER_S + 20)
    assert simulation.grant("late").state is State.ACTIVE


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_confirmed_start_survives_one_lost_disk_while_its_replicas_are_cut_off_for_six_minutes(disk):
    """The sender follows throughout. The three replicas never stop, and keep their disks."""
    faults = Partition(16, tuple("xyz")), Crash(16, "h"), Restart(17, "h", disk), Heal(17 + PAST_ABANDONMENT_S)
    scenario = star("xyzd", start(10, "hd"), *faults, duration_s=PAST_ABANDONMENT_S + 60)
    simulation = Simulation(scenario)
    lines = simulation.finish()
    assert listing(simulation, scenario.duration_s) == {"s": None}
    assert "durability" not in check(scenario, lines)


def test_a_confirmed_stop_is_not_undone_by_one_empty_disk():
    """Only d has the stop. The stale replica x, and the sender, agree that the stream is still running."""
    simulation = Simulation(star("xd", start(1, "hx"), Crash(5, "x"), duration_s=PAST_ABANDONMENT_S + 80))
    simulation.run_until(5)
    sender = simulation.hosts["h"].senders.pop("s")
    sender.lose()
    confirmed(simulation, stream.Stop("s"))
    simulation.add(*crash(22, "hd"), Restart(23, "x"), Restart(23, "h", "empty"), Restart(23 + PAST_ABANDONMENT_S, "d"))
    simulation.run_until(22.5)
    simulation.hosts["h"].senders["s"] = sender
    assert listing(simulation, PAST_ABANDONMENT_S + 60) == {}
    assert not any(rate.kbps for rate in rates(simulation.hosts["h"].lines, "s") if rate.t > 22)


def test_a_confirmed_cap_is_not_undone_by_one_old_disk_for_a_follower_that_shows_no_version():
    faults = Partition(16, tuple("xyz")), Crash(16, "h"), Restart(17, "h", "old"), Heal(17 + PAST_ABANDONMENT_S)
    simulation = Simulation(
        star("xyzd", STARTS[0], Cap(14, "capped", 1000), *faults, duration_s=PAST_ABANDONMENT_S + 60)
    )
    simulation.run_until(15.9)
    lose_senders(simulation, "capped")
    told = follow_like_curl(simulation, "capped", 18, PAST_ABANDONMENT_S + 50)
    simulation.run_until(PAST_ABANDONMENT_S + 50)
    assert max(grant.kbps for grant in told if grant) <= 1000
    assert listing(simulation, PAST_ABANDONMENT_S + 50) == CHANGED


ONLY_REPLICA_BACK_AT = 45 + ABANDON_AFTER_S + 25


def only_replica_stays_away(disk, *events):
    """x is the only replica, since d is off until the power cut. Changes are made at 41 s."""
    power_cut = *crash(44, "hx"), *restart(45, "h", disk), *restart(45, "d"), Restart(ONLY_REPLICA_BACK_AT, "x")
    return play(star("xd", Crash(0, "d"), start(1, "hx", "s", "news"), *events, *power_cut, duration_s=200))


@pytest.mark.parametrize("change", [stream.Stop("s"), stream.Cap("s", 1000)], ids=["stop", "cap"])
def test_an_acknowledged_stop_or_cap_outlasts_a_replica_that_is_away_for_long(change):
    """An operator makes the change while the stream's sender is not connected."""
    simulation = only_replica_stays_away("old")
    simulation.run_until(41)
    sender = simulation.hosts["h"].senders.pop("s")
    sender.lose()
    assert ask(simulation, "h", change).result is Result.OK
    simulation.run_until(44.5)
    simulation.hosts["h"].senders["s"] = sender
    acknowledged_at = simulation.now
    simulation.run_until(ONLY_REPLICA_BACK_AT + 20)
    later = [rate.kbps for rate in rates(simulation.finish(), "s") if rate.t > acknowledged_at]
    assert max(later, default=0) <= (1000 if isinstance(change, stream.Cap) else 0)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_an_acknowledged_start_outlasts_a_replica_that_is_away_for_long(disk):
    simulation = only_replica_stays_away(disk, start(41, "hx", "fresh"))
    simulation.run_until(43.9)
    assert simulation.grant("fresh").state is State.ACTIVE
    simulation.run_until(ONLY_REPLICA_BACK_AT + 20)
    assert "fresh" in listing(simulation, simulation.now)


@pytest.mark.parametrize("backed_up_at", [5, 9], ids=["while the first ran", "when it had stopped"])
def test_a_backup_does_not_take_a_later_stream_for_an_earlier_one_of_the_same_name(monkeypatch, backed_up_at):
    remember_stops_for(monkeypatch, 5)
    simulation = play(star("xd", start(1, "hx", "cam"), Stop(7, "cam"), duration_s=200))
    simulation.run_until(backed_up_at)
    backup = simulation.hosts["h"].disk.saved
    simulation.add(Crash(9.5, "d"))
    simulation.run_until(30)
    confirmed(simulation, stream.Start(stream.Stream("cam", "x", LADDERS["news"], 30)))
    confirmed(simulation, stream.Cap("cam", 1000))
    simulation.add(*crash(40, "hx"), *restart(41, "hd"), Restart(41 + LONG_AFTER_S, "x"))
    simulation.run_until(40.5)
    simulation.restore({"h": backup})
    told = follow_like_curl(simulation, "cam", 42, 51 + LONG_AFTER_S)
    assert listing(simulation, 51 + LONG_AFTER_S) == {"cam": 1000}
    assert not any(grant.state.final for grant in told if grant)


@pytest.mark.parametrize("is_back", [True, False], ids=["its replica returns", "it never does"])
def test_a_retried_start_waits_for_the_replica_that_may_have_its_stop(is_back):
    """The start's `ok` was lost, and an operator stopped the stream. A stop is remembered for ten minutes."""
    simulation = play(star("xd", Crash(0, "d"), start(1, "hx", "first"), duration_s=700))
    request, told = stream.Start(stream.Stream("cam", "x", LADDERS["news"], 30)), []
    simulation.run_until(41)
    confirmed(simulation, request)
    confirmed(simulation, stream.Stop("cam"))
    simulation.add(*crash(45, "hx"), Restart(46, "h", "empty"), Restart(46, "d"), *restart(130, "x" * is_back))
    end = 140 if is_back else int(46 + REMEMBER_S + 30)
    for t in range(47, end, 5):
        retry = stream.Start(request.stream, waited_s=t - 41)
        simulation.at(t, lambda retry=retry: simulation.hosts["h"].ask(retry, told.append))
    simulation.run_until(min(end, 46 + REMEMBER_S))
    assert {reply.grant and reply.grant.state for reply in told} == ({None, State.STOPPED} if is_back else {None})
    assert all(reply.grant or reply.result is Result.UNAVAILABLE for reply in told)
    assert "cam" not in in_doubt(simulation, end)


def test_a_retry_that_does_not_say_how_long_it_has_waited_does_not_undo_a_stop_on_an_absent_disk():
    simulation = play(star("xd", Crash(0, "d"), start(1, "hx", "first"), duration_s=200))
    request = stream.Start(stream.Stream("cam", "x", LADDERS["news"], 30))
    simulation.run_until(41)
    confirmed(simulation, request)
    confirmed(simulation, stream.Stop("cam"))
    simulation.add(*crash(45, "hx"), Restart(46, "h", "empty"), Restart(46, "d"))
    simulation.run_until(46 + LONG_AFTER_S)
    assert ask(simulation, "h", request).result is Result.UNAVAILABLE


def stopped_on_an_absent_disk(*events):
    """Only x has the stop, and h has gone on without it. Also returns the stream."""
    simulation = play(star("xd", Crash(0, "d"), start(1, "hx", "first"), duration_s=900))
    simulation.run_until(41)
    request = stream.Start(stream.Stream("cam", "x", LADDERS["news"], 30))
    confirmed(simulation, request)
    confirmed(simulation, stream.Stop("cam"))
    simulation.add(*crash(45, "hx"), Restart(46, "h", "empty"), Restart(46, "d"), *events)
    simulation.run_until(46 + LONG_AFTER_S + 20)
    return simulation, request.stream


@pytest.mark.parametrize("waited_s", [0, 100])
@pytest.mark.parametrize(
    "meanwhile",
    [(), (Pause(120, "h"), Resume(125, "h")), (Crash(120, "h"), Restart(121, "h"))],
    ids=["running", "paused", "restarted"],
)
def test_a_retry_that_comes_after_the_home_has_gone_on_gets_the_stop_from_the_returning_disk(meanwhile, waited_s):
    simulation, cam = stopped_on_an_absent_disk(*meanwhile, Restart(260, "x"))
    simulation.run_until(240)
    assert ask(simulation, "h", stream.Start(cam, waited_s=2 * waited_s)).result is Result.UNAVAILABLE
    simulation.run_until(270)
    assert ask(simulation, "h", stream.Start(cam)).grant.state is State.STOPPED
    assert ask(simulation, "h", stream.Start(stream.Stream("new", "d", LADDERS["news"], 270))).result is Result.OK


def test_a_start_that_does_not_say_how_long_it_has_waited_is_taken_once_the_only_replica_is_back():
    simulation, _ = stopped_on_an_absent_disk(Restart(700, "x"))
    new = stream.Start(stream.Stream("new", "d", LADDERS["news"], 100))
    simulation.run_until(46 + REMEMBER_S - 15)
    assert ask(simulation, "h", new).result is Result.UNAVAILABLE
    simulation.run_until(46 + REMEMBER_S + 5)
    assert ask(simulation, "h", new).result is Result.UNAVAILABLE
    simulation.run_until(700)
    assert ask(simulation, "h", new).result is Result.OK


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it may be a retry of one that an absent disk has stopped"
)
def test_a_start_that_does_not_say_how_long_it_has_waited_is_taken_within_the_bound():
    simulation, _ = stopped_on_an_absent_disk()
    assert ask(simulation, "h", stream.Start(stream.Stream("new", "d", LADDERS["news"], 100))).result is Result.OK


# The home has replaced its replicas, and forgets that it has


def test_a_backup_does_not_believe_the_replica_that_was_dropped_since():
    """h goes on without x. Its disk is restored from before that, x is back, and d comes back late."""
    links = [link("hx", 90), link("hd", 80), link("xd", 20, cost=5)]
    starts = start(1, "hx", "capped", "news"), start(1, "hx", "stopped", "news")
    simulation = play(mesh(links, *starts, Crash(9, "x"), duration_s=200))
    simulation.run_until(8)
    backup = simulation.hosts["h"].disk.saved
    away = change_behind_the_followers(simulation, 10)
    simulation.add(*crash(30, "hd"), *restart(31, "hx"), Restart(60, "d"))
    simulation.run_until(30.5)
    simulation.restore({"h": backup})
    simulation.hosts["h"].senders.update(away)
    assert_the_changes_hold(simulation, 30, 60)


def test_one_disk_that_is_a_minute_old_does_not_undo_a_stop_and_a_cap():
    """Only the home's disk is lost. The relays that know better boot 10 s after the others."""
    simulation = play(star("xyzvd", *STARTS, *crash(9, "xy"), *changes(30), *crash(65, "hzvd"), duration_s=100))
    simulation.run_until(8)
    backup = dict(simulation.hosts["h"].disk.saved)
    assert both_were_confirmed(simulation, 64)
    lose_senders(simulation, "capped", "stopped")
    simulation.run_until(65.5)
    simulation.restore({"h": backup})
    simulation.add(*restart(66, "hxy"), *restart(76, "zvd"))
    assert listing(simulation, 95) == CHANGED


@pytest.mark.parametrize(
    "deaths", [crash(9, "xyz"), (*crash(9, "xy"), Cap(10, "capped", 2000), Crash(20, "z"))], ids=["at once", "in turn"]
)
def test_one_empty_disk_does_not_believe_replaced_replicas_before_its_radio_has_found_the_others(deaths):
    """Only the home's disk is lost. Its radio knows no neighbour that is still switched off."""
    events = *STARTS, *deaths, *changes(30), *crash(45, "hvd")
    back = Restart(46, "h", "empty"), *restart(46, "xyz"), *restart(56, "vd")
    simulation = play(star("xyzvd", *events, *back, duration_s=80), undiscovered="vd")
    assert listing(simulation, 44) == CHANGED
    lose_senders(simulation, "capped", "stopped")
    simulation.run_until(56)
    simulation.discover("h")
    assert listing(simulation, 75) == CHANGED


def test_an_empty_disk_waits_for_the_replica_that_the_radio_has_not_found():
    """h goes on with d alone. It loses its disk, x is back, and d is off, so the radio does not list it."""
    starts = start(1, "hx", "capped", "news"), start(1, "hx", "stopped", "news")
    simulation = play(star("xd", *starts, Crash(9, "x"), duration_s=200), undiscovered="d")
    away = change_behind_the_followers(simulation, 10)
    assert replicas(simulation, 39) == "d"
    simulation.add(*crash(40, "hd"), Restart(41, "x"), Restart(41, "h", "empty"), Restart(60, "d"))
    simulation.run_until(40.5)
    simulation.hosts["h"].senders.update(away)
    simulation.run_until(60.1)
    simulation.discover("h")
    assert_the_changes_hold(simulation, 40, 60)


# The home has begun a new ledger


def test_a_disk_that_is_lost_twice_keeps_the_start_that_only_the_second_ledger_has():
    """The first ledger, on x, has been through an abandonment. The second, on d, has a start that x never saw."""
    founded = 2 + SERVES_WITHIN_S
    again = founded + 5
    served = again + SERVES_WITHIN_S
    links = [link("hx"), link("hd", ((0, 0), (again, 20)))]
    first = *crash(1, "hx"), *restart(2, "hx", "empty"), Crash(founded, "h"), Restart(founded + 1, "h")
    second = *crash(again - 1, "hx"), Restart(again, "h", "empty"), start(again + 1, "hd", "new")
    third = Crash(served + 5, "h"), Restart(served + 6, "x"), Restart(served + 6, "h", "empty")
    simulation = play(mesh(links, *first, *second, *third, duration_s=900))
    simulation.run_until(served + 4)
    assert simulation.grant("new").state is State.ACTIVE
    assert listing(simulation, served + 16 + REMEMBER_S) == {"new": None}


def test_a_first_disk_that_is_put_back_does_not_overrule_every_replica():
    """h loses its disk and goes on by abandonment. Later its first disk is put back, while every relay is up."""
    served = 17 + SERVES_WITHIN_S
    lost = *crash(16, "hz"), Restart(17, "h", "empty"), Restart(served, "z"), start(served + 5, "hd", "new")
    simulation = play(star("xyzd", *lost, Crash(served + 30, "h"), Restart(served + 31, "h"), duration_s=400))
    simulation.run_until(15)
    first_disk = simulation.hosts["h"].disk.saved
    simulation.run_until(served + 29)
    assert simulation.grant("new").state is State.ACTIVE
    simulation.run_until(served + 30.5)
    simulation.restore({"h": first_disk})
    lose_senders(simulation, "new")
    assert listing(simulation, served + 41) == {"new": None}


def test_a_first_disk_that_is_put_back_loses_no_start_although_its_replicas_have_been_away():
    served = 17 + SERVES_WITHIN_S
    lost = *crash(16, "hxy"), Restart(17, "h", "empty"), start(served + 5, "hd", "new")
    simulation = play(star("xyzd", *lost, Crash(served + 30, "h"), *restart(served + 31, "hxy"), duration_s=400))
    simulation.run_until(15)
    first_disk = simulation.hosts["h"].disk.saved
    simulation.run_until(served + 29)
    assert simulation.grant("new").state is State.ACTIVE
    lose_senders(simulation, "new")
    simulation.run_until(served + 30.5)
    simulation.restore({"h": first_disk})
    assert listing(simulation, served + 41) == {"new": None}


def test_a_home_never_issues_a_version_below_one_that_a_sender_has_shown_it():
    """h goes on by abandonment without x and y, restarts, and then loses its disk while only x and y are up."""
    served = 17 + SERVES_WITHIN_S + 5
    first = *crash(16, "hxyzd"), *restart(17, "hzd")
    second = Crash(served, "h"), Restart(served + 1, "h")
    third = *crash(served + 8, "hzd"), *restart(served + 9, "xy"), Restart(served + 9, "h", "empty")
    simulation = play(star("xyzd", start(20, "hd"), *first, *second, *third, duration_s=300))
    issued = []
    simulation.watch(lambda host, output: isinstance(output, Grant) and issued.append(output.version))
    simulation.run_until(served + 9 + SERVES_WITHIN_S + 20)
    simulation.add(*restart(simulation.now, "zd"))
    confirmed(simulation, stream.Stop("s"))
    assert issued == sorted(issued)


def test_a_start_survives_when_the_only_neighbour_that_has_it_is_off_and_no_other_knows_of_that_one():
    """h is taken for new, and goes on with d. It loses its disk again, and finds x, which remembers an earlier time."""
    served = 17 + SERVES_WITHIN_S
    links = [link("hx"), link("hd", ((0, 0), (17, 20)))]
    first = *crash(16, "hx"), Restart(17, "h", "empty"), start(20, "hd", "new")
    again = *crash(served + 5, "hd"), Restart(served + 6, "x"), Restart(served + 6, "h", "empty")
    simulation = play(mesh(links, *first, *again, Restart(served + 20, "d"), duration_s=200))
    simulation.run_until(served + 4)
    if simulation.grant("new").state is not State.ACTIVE:
        pytest.fail("the start was never confirmed")
    lose_senders(simulation, "new")
    simulation.run_until(served + 6.01)
    simulation.discover("h", but="d")
    simulation.run_until(served + 20)
    simulation.discover("h")
    assert listing(simulation, served + 30) == {"new": None}


def test_a_disk_that_still_says_new_loses_no_start_although_only_a_stranger_is_up():
    def make_relay(name, **options):
        return Relay(name, is_new=name == "h", abandon_after_s=ABANDON_AFTER_S, **options)

    links = [link("hx"), link("hd", ((0, 0), (17, 20)))]
    events = start(1, "hx"), *crash(16, "hx"), Restart(17, "h", "empty"), Restart(30, "x")
    simulation = Simulation(mesh(links, *events), make_relay=make_relay)
    assert listing(simulation, 50) == {"s": None}
