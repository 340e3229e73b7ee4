"""What two bad disks have made a home miss is made good when the right copy is back, even streams that it lacks."""

from functools import partial

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Result, State, Why
from airfare_lab.scenario import Crash, Pause, Restart, Resume
from tests.protocol.ledger.stars import (
    ABANDON_AFTER_S,
    REMEMBER_S,
    SERVES_WITHIN_S,
    TRUSTED_RESTARTS,
    backups,
    confirmed,
    crash,
    follow_like_curl,
    in_doubt,
    listing,
    lose_senders,
    play,
    restart,
    restore,
    saves,
    star,
)
from tests.protocol.ledger.test_two_old_disks import outvoted_start
from tests.protocol.meshes import LADDERS, ask, link, mesh, start

CAM = stream.Start(stream.Stream("cam", "x", LADDERS["flat"], 0))
MEANWHILE = pytest.mark.parametrize(
    "meanwhile",
    [(), (Pause(75, "h"), Resume(78, "h")), (Crash(75, "h"), Restart(76, "h")), (*crash(75, "hx"), *restart(76, "hx"))],
    ids=["running", "paused", "restarted", "another power cut"],
)


def follow(simulation, follower, until):
    """Returns the results that a follower gets, which asks every 5 s."""
    results = []
    for t in range(int(simulation.now) + 1, until, 5):
        simulation.at(t, lambda: simulation.hosts["h"].ask(follower, lambda reply: results.append(reply.result)))
    simulation.run_until(until + 10)
    return results


@pytest.mark.slow
@MEANWHILE
@pytest.mark.parametrize(("back_at", "has_receipt"), [(120, False), (120, True), (800, True), (800, False)])
@TRUSTED_RESTARTS
def test_a_followed_start_is_never_denied_and_returns_however_long_the_right_disk_stays_away(
    back_at, has_receipt, meanwhile
):
    simulation, follower = outvoted_start(back_at, has_receipt)
    simulation.add(*meanwhile)
    results = follow(simulation, follower, back_at + 30)
    assert set(results) - {Result.UNAVAILABLE} == {Result.OK}
    assert simulation.relay("h").session("late").grant.state is State.ACTIVE


@TRUSTED_RESTARTS
def test_an_outvoted_start_does_not_return_if_it_was_stopped_meanwhile():
    simulation, follower = outvoted_start(back_at=800, has_receipt=True)
    ask(simulation, "h", follower)
    confirmed(simulation, stream.Stop("late"))
    follow(simulation, follower, 850)
    assert (listing(simulation, 870), in_doubt(simulation, 870)) == ({"first": None}, set())


@TRUSTED_RESTARTS
def test_an_outvoted_start_returns_despite_a_stop_for_another_askers_stream():
    simulation, follower = outvoted_start(back_at=120)
    for request in follower, stream.Stop("late", asker=7):
        assert ask(simulation, "h", request).result is Result.UNAVAILABLE
    follow(simulation, follower, 150)
    assert listing(simulation, 160) == {"first": None, "late": None}


@MEANWHILE
@TRUSTED_RESTARTS
def test_a_start_returns_for_a_follower_that_comes_only_after_the_right_disk(meanwhile):
    simulation, follower = outvoted_start(back_at=65)
    simulation.add(*meanwhile)
    simulation.run_until(100)
    assert ask(simulation, "h", follower).result is Result.OK


@TRUSTED_RESTARTS
def test_a_stop_that_was_forgotten_before_a_restart_is_not_undone_after_it():
    simulation, follower = outvoted_start(back_at=65)
    ask(simulation, "h", stream.Stop("late"))
    simulation.add(*crash(700, "hxy"), *restart(701, "hxz"), Restart(740, "y"))
    simulation.run_until(760)
    assert ask(simulation, "h", follower).result is not Result.OK
    assert listing(simulation, 850) == {"first": None}


def outvoted(changes, back_after_s, *meanwhile):
    """h and x are restored to 13 s. Only y has the changes, and it is back long after the power cut."""
    simulation = play(star("xyz", start(1, "hx", "first", "news"), Crash(13.9, "z"), duration_s=2000))
    simulation.run_until(8)
    confirmed(simulation, stream.Refresh("first"))
    old = backups(simulation, 13, "hx")
    lose_senders(simulation, "first")
    simulation.run_until(30)
    changes(simulation)
    t = max(simulation.now, 40)
    simulation.add(*crash(t, "hxy"), *restart(t + 1, "hxz"), Restart(t + back_after_s, "y"), *meanwhile)
    restore(simulation, t + 0.5, old)
    assert listing(simulation, t + 20) == {"first": None}
    return simulation, t + back_after_s


def start_and_stop(simulation):
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Stop("cam"))


def stop_before_the_start(simulation):
    assert ask(simulation, "h", stream.Stop("cam")).result is Result.UNKNOWN


@pytest.mark.slow
@MEANWHILE
@pytest.mark.parametrize("changes", [start_and_stop, stop_before_the_start])
@pytest.mark.parametrize("retry_at", [61, 140], ids=["before it is back", "after"])
@TRUSTED_RESTARTS
def test_a_retried_start_does_not_outlast_the_stop_on_the_right_disk(retry_at, changes, meanwhile):
    simulation, _ = outvoted(changes, 80, *meanwhile)
    simulation.run_until(retry_at)
    ask(simulation, "h", CAM)
    assert listing(simulation, 160) == {"first": None}


@pytest.mark.parametrize("retry_at", [61, 140], ids=["before it is back", "after"])
@TRUSTED_RESTARTS
def test_a_retried_start_gets_the_cap_from_the_right_disk(retry_at):
    simulation, _ = outvoted(start_and_cap, 80)
    simulation.run_until(retry_at)
    confirmed(simulation, CAM)
    assert listing(simulation, 160) == {"first": None, "cam": 5000}


def start_and_cap(simulation):
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Cap("cam", 5000))


@MEANWHILE
@pytest.mark.parametrize(
    ("changes", "after"), [(start_and_stop, {}), (stop_before_the_start, {}), (start_and_cap, {"cam": 5000})]
)
@TRUSTED_RESTARTS
def test_the_stop_or_cap_of_a_retried_start_takes_effect_however_long_the_right_disk_stays_away(
    changes, after, meanwhile
):
    simulation, back_at = outvoted(changes, 2 * REMEMBER_S, *meanwhile)
    confirmed(simulation, CAM)
    assert listing(simulation, back_at + 10) == {"first": None} | after


@TRUSTED_RESTARTS
def test_a_repeated_start_is_a_new_stream_once_its_outvoted_stop_would_have_been_forgotten():
    simulation, back_at = outvoted(start_and_stop, 2 * REMEMBER_S)
    simulation.run_until(70 + REMEMBER_S)
    confirmed(simulation, CAM)
    assert listing(simulation, back_at + 10) == {"first": None, "cam": None}


def start_and_follow(simulation):
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Refresh("cam"))
    simulation.run_until(simulation.now + 1)


@pytest.mark.slow
@MEANWHILE
@pytest.mark.parametrize(
    ("asks", "result"), [(stream.Refresh("cam"), Result.OK), (stream.Cap("cam", 5000), Result.REFUSED)]
)
@TRUSTED_RESTARTS
def test_a_start_that_was_in_use_returns_for_a_cap_or_a_follower_that_shows_no_version(asks, result, meanwhile):
    """The cap finds the stream, and is refused only because that is from before `--trust-disk`."""
    simulation, back_at = outvoted(start_and_follow, 80, *meanwhile)
    simulation.run_until(back_at + 10)
    assert ask(simulation, "h", asks).result is result
    assert listing(simulation, back_at + 30) == {"first": None, "cam": None}


@pytest.mark.parametrize("meanwhile", [(), (Pause(75, "h"), Resume(78, "h"))], ids=["running", "paused"])
@TRUSTED_RESTARTS
def test_a_follower_with_no_version_that_came_during_the_recovery_waits_for_the_right_disk(meanwhile):
    results = []

    def start_and_go_on_following(simulation):
        start_and_follow(simulation)
        home = simulation.hosts["h"]
        ask_again = partial(home.ask, stream.Refresh("cam"), lambda reply: results.append(reply.result))
        for t in range(42, 140, 5):
            simulation.at(t, ask_again)

    simulation, back_at = outvoted(start_and_go_on_following, 80, *meanwhile)
    assert listing(simulation, back_at + 30) == {"first": None, "cam": None}
    assert set(results) == {Result.UNAVAILABLE, Result.OK}


@TRUSTED_RESTARTS
def test_a_follower_of_an_unknown_name_holds_up_no_start_and_is_denied_after_ten_minutes():
    simulation = play(star("xyz", *crash(10, "hxyz"), *restart(11, "hxz"), duration_s=900))
    for name in "cam", "typo":
        follow_like_curl(simulation, name, 12, 40)
    simulation.run_until(50)
    confirmed(simulation, CAM)
    simulation.run_until(30 + REMEMBER_S)
    assert ask(simulation, "h", stream.Refresh("typo")).result is Result.UNKNOWN


@pytest.mark.parametrize(
    ("back", "told_at"), [("hxyz", 50), ("hxz", 15 + REMEMBER_S)], ids=["all are back", "one is not"]
)
@pytest.mark.parametrize("asked_early", ["typo", "other"])
@TRUSTED_RESTARTS
def test_a_follower_of_an_unknown_name_is_told_so_once_every_neighbour_is_back_or_given_up(back, told_at, asked_early):
    simulation = play(star("xyz", *crash(10, "hxyz"), *restart(11, back), duration_s=700))
    follow_like_curl(simulation, asked_early, 12, 40)
    simulation.run_until(told_at)
    assert ask(simulation, "h", stream.Refresh("typo")).result is Result.UNKNOWN


@TRUSTED_RESTARTS
def test_another_stream_that_has_taken_the_name_since_stays():
    simulation, back_at = outvoted(start_and_stop, 80)
    confirmed(simulation, stream.Start(stream.Stream("cam", "z", LADDERS["flat"], 60)))
    assert listing(simulation, back_at + 20) == {"first": None, "cam": None}


@pytest.mark.slow
@pytest.mark.parametrize("back_after_s", [80, 2 * REMEMBER_S])
@TRUSTED_RESTARTS
def test_a_stop_takes_effect_although_the_right_disk_has_forgotten_the_stream(back_after_s):
    def stop_and_wait(simulation):
        confirmed(simulation, stream.Stop("first"))
        simulation.run_until(50 + REMEMBER_S)

    simulation, back_at = outvoted(stop_and_wait, back_after_s)
    confirmed(simulation, CAM)
    assert listing(simulation, back_at + 10) == {"cam": None}


def outvoted_second_run():
    """The old disks have the stop of the first stream named cam. Only y has the second, and is back at 740 s."""
    simulation = play(star("xyz", Crash(13.9, "z"), duration_s=900))
    simulation.run_until(5)
    start_and_stop(simulation)
    old = backups(simulation, 13, "hx")
    simulation.run_until(650)
    confirmed(simulation, CAM)
    follower = stream.Refresh("cam", ask(simulation, "h", stream.Refresh("cam")).grant.version)
    simulation.add(*crash(660, "hxy"), *restart(661, "hxz"), Restart(740, "y"))
    restore(simulation, 660.5, old)
    assert listing(simulation, 680) == {}
    return simulation, follower


@pytest.mark.parametrize("follows_at", [700, 760], ids=["before it is back", "after"])
@TRUSTED_RESTARTS
def test_a_start_returns_although_the_old_disks_have_the_stop_of_an_earlier_stream_of_its_name(follows_at):
    simulation, follower = outvoted_second_run()
    simulation.run_until(follows_at)
    follow(simulation, follower, 780)
    assert listing(simulation, 800) == {"cam": None}


@pytest.mark.parametrize("follows_at", [681, 720, 760], ids=["before the stop", "before it is back", "after"])
@TRUSTED_RESTARTS
def test_an_outvoted_second_start_of_a_name_does_not_return_if_that_name_has_been_stopped_again(follows_at):
    simulation, follower = outvoted_second_run()
    simulation.at(700, lambda: simulation.hosts["h"].ask(stream.Stop("cam"), lambda _: None))
    simulation.add(Crash(710, "h"), Restart(711, "h"))
    simulation.run_until(follows_at)
    follow(simulation, follower, 780)
    assert listing(simulation, 800) == {}


def test_a_copy_that_is_only_stale_brings_back_no_stop_that_has_been_forgotten():
    simulation = play(star("xyz", Crash(15, "y"), *crash(700, "hxz"), *restart(701, "hxz"), duration_s=900))
    simulation.run_until(5)
    start_and_stop(simulation)
    simulation.add(Restart(730, "y"))
    simulation.run_until(740)
    assert ask(simulation, "h", CAM).grant.state is State.ACTIVE


@pytest.mark.parametrize(
    ("follows_after_s", "has_receipt", "listed"),
    [(10, True, {}), (10, False, {}), (40, False, {"new": None})],
    ids=["before it is found", "the same with no receipt", "after"],
)
def test_a_followed_start_returns_from_a_neighbour_that_no_disk_within_reach_knew_of(
    follows_after_s, has_receipt, listed
):
    """h is taken for new, and goes on with d. It loses its disk again, and finds x, which remembers an earlier time."""
    t = 17 + SERVES_WITHIN_S + 5
    first = *crash(16, "hx"), Restart(17, "h", "empty"), start(20, "hd", "new")
    again = *crash(t, "hd"), Restart(t + 1, "x"), Restart(t + 1, "h", "empty"), Restart(t + 25, "d")
    simulation = play(mesh([link("hx"), link("hd", ((0, 0), (17, 20)))], *first, *again, duration_s=200))
    simulation.run_until(t - 1)
    follower = simulation.hosts["h"].senders["new"].follower.request
    follower = follower if has_receipt else replace(follower, receipt=None)
    lose_senders(simulation, "new")
    simulation.run_until(t + 1.01)
    simulation.discover("h", but="d")
    simulation.at(t + 25.01, lambda: simulation.discover("h"))
    assert listing(simulation, t + follows_after_s) == listed
    assert Result.UNKNOWN not in follow(simulation, follower, t + 50)
    assert listing(simulation, t + 70) == {"new": None}


def test_a_follower_whose_version_no_disk_knows_of_is_denied_only_after_ten_minutes():
    simulation = play(star("xd", *crash(10, "hxd"), *restart(11, "hxd"), *crash(40, "hxd"), duration_s=700))
    old = backups(simulation, 5, "hxd")
    simulation.run_until(20)
    follower = stream.Refresh("cam", confirmed(simulation, CAM).grant.version)
    simulation.add(*restart(41, "hxd"))
    restore(simulation, 40.5, old)
    for t, result in (60, Result.UNAVAILABLE), (45 + REMEMBER_S, Result.UNKNOWN):
        simulation.run_until(t)
        assert ask(simulation, "h", follower).result is result


def test_a_stream_that_is_stopped_as_lost_is_not_put_in_doubt_again_by_its_follower():
    """Every disk comes back from before the cap."""
    simulation = play(star("xy", start(1, "hx", "s", "news"), duration_s=200))
    old = backups(simulation, 10, "hxy")
    lose_senders(simulation, "s")
    confirmed(simulation, stream.Cap("s", 1000))
    follower = stream.Refresh("s", ask(simulation, "h", stream.Refresh("s")).grant.version)
    simulation.add(*crash(20, "hxy"), *restart(21, "hxy"))
    restore(simulation, 20.5, old)
    simulation.run_until(20.999)
    simulation.at(21.01, lambda: simulation.hosts["h"].ask(follower, lambda _: None))
    follow(simulation, follower, 25 + ABANDON_AFTER_S)
    grant = ask(simulation, "h", follower).grant
    assert grant and (grant.state, grant.cause.why) == (State.STOPPED, Why.LOST)


def numbered(simulation, request):
    return replace(request, number=ask(simulation, "h", replace(request, number=stream.NEW_NUMBER)).number)


def saved_by_y_alone():
    """No disk is lost. The power fails as the start is being saved, and only y has it. That is back at 60 s."""
    simulation = play(star("xyz", duration_s=200))
    simulation.run_until(10)
    first = numbered(simulation, CAM)
    before = backups(simulation, simulation.now, "hxz")

    def cut_the_power(host, output):
        if saves(output, "cam") and host.name == "y" and simulation.now < 20:
            simulation.add(*crash(simulation.now + 0.05, "hxyz"))

    simulation.watch(cut_the_power)
    simulation.hosts["h"].ask(first, lambda reply: pytest.fail("it has no answer"))
    simulation.add(*restart(21, "hxz"), Restart(60, "y"))
    restore(simulation, 20, before)
    return simulation, first


def test_a_start_that_only_an_absent_disk_has_does_not_run_after_its_stop():
    simulation, first = saved_by_y_alone()
    simulation.run_until(40)
    while ask(simulation, "h", stream.Stop("cam")).result is Result.UNAVAILABLE:
        assert simulation.now < 70
    simulation.run_until(80)
    ask(simulation, "h", first)
    assert listing(simulation, 90) == {}
