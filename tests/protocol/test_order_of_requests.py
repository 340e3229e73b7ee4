"""A stop or a cap that has had its answer is not undone by an earlier request, however that arrives."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import (
    BUSY,
    NEW_NUMBER,
    Cap,
    Explain,
    Grant,
    Refresh,
    Result,
    Show,
    Start,
    State,
    Stop,
    Stream,
    Why,
)
from airfare.protocol.ledger import facts
from airfare.protocol.ports import Write
from airfare.protocol.sessions import constants
from airfare.protocol.sessions.session import SessionPhase
from airfare_lab import scenario
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
from tests.protocol.ledger.stars import (
    REMEMBER_S,
)
from tests.protocol.meshes import LADDERS, ask, link, mesh, start, wait

NEWS = Stream("s", "c", LADDERS["news"], 1.0)
FAULTS = {
    "no fault": lambda t: (),
    "a pause": lambda t: (Pause(t, "a"), Resume(t + 2, "a")),
    "a crash": lambda t: (Crash(t, "a"), Restart(t + 0.1, "a")),
    "a lost disk": lambda t: (Crash(t, "a"), Restart(t + 0.1, "a", "empty")),
}
across_faults = pytest.mark.parametrize("fault", FAULTS)


def running(*events, links=("ab", "bc"), **more):
    simulation = Simulation(mesh(links, *events, duration_s=2000, **more))
    simulation.run_until(5)
    return simulation


def suffer(simulation, fault):
    simulation.add(*FAULTS[fault](simulation.now))
    wait(simulation, 5)


def send(simulation, request):
    """Sends a request without waiting. Its reply will be in the list that is returned."""
    answers = []
    simulation.hosts["a"].ask(request, answers.append)
    return answers


def insist(simulation, request):
    for _ in range(5):
        if (reply := ask(simulation, "a", request)).result is not Result.UNAVAILABLE:
            break
    return reply


def live(simulation):
    """The caps of the streams that have not ended, once everything has settled."""
    wait(simulation, 15)
    return {each.stream.name: each.cap for each in simulation.relay("a").sessions() if not each.grant.state.final}


def tiny(name):
    return Start(Stream(name, "b", ((10, 50.0),), asked_at=1))


# Stops


@across_faults
@pytest.mark.parametrize("asked_at", [1.0, 1.3], ids=["unchanged", "asked_at left to the relay"])
def test_a_stop_of_a_pending_start_is_not_undone_by_a_retry(fault, asked_at):
    simulation = running()
    send(simulation, Start(NEWS))
    wait(simulation, 0.2)
    assert ask(simulation, "a", Stop("s")).result is Result.OK
    suffer(simulation, fault)
    reply = ask(simulation, "a", Start(replace(NEWS, asked_at=asked_at)))
    assert (reply.result, reply.cause.why, live(simulation)) == (Result.REFUSED, Why.CANCELLED, {})


@pytest.mark.slow
@pytest.mark.parametrize("after_s", [n / 10 for n in range(0, 40, 2)])
@pytest.mark.parametrize("fade_at", [5.5, 5.95, 100])
def test_a_stop_holds_whatever_stage_the_start_has_reached(fade_at, after_s):
    """With a fade, the start is refused, either before it is saved or after."""
    simulation = running(links=[link("ab", channel=2), link("bc", ((0, 40), (fade_at, 0.1), (fade_at + 5, 40)))])
    send(simulation, Start(NEWS))
    wait(simulation, after_s)
    assert ask(simulation, "a", Stop("s")).result in (Result.OK, Result.UNKNOWN)
    wait(simulation, 8)
    ask(simulation, "a", Start(NEWS))
    assert live(simulation) == {}


@across_faults
def test_a_stop_that_overtakes_its_start_keeps_it_from_running(fault):
    simulation = running()
    assert ask(simulation, "a", Stop("s")).result is Result.UNKNOWN
    suffer(simulation, fault)
    reply = ask(simulation, "a", Start(NEWS))
    assert (reply.result, reply.cause.why) == (Result.REFUSED, Why.CANCELLED)
    assert {ask(simulation, "a", each).result for each in (Cap("s", 500), Refresh("s"), Stop("s"))} == {Result.UNKNOWN}
    assert simulation.relay("a").sessions() == []


def test_a_stop_reaches_a_start_that_waits_for_a_full_disk():
    hazards = Hazards(disks=(DiskTrouble("b", 0.5, 9, DiskState.FULL),))
    simulation = Simulation(mesh(["ab", "bc"], start(1, "ac", "first")), hazards)
    simulation.run_until(8)
    send(simulation, Start(NEWS))
    wait(simulation, 0.2)
    assert ask(simulation, "a", Stop("s")).result in (Result.OK, Result.UNKNOWN)
    assert live(simulation) == {"first": None}


def test_a_stop_reaches_a_start_at_a_home_that_has_no_neighbour_yet():
    simulation = running(links=[link("ab", ((0, 0), (7, 40))), "bc"])
    send(simulation, Start(NEWS))
    wait(simulation, 0.2)
    assert (insist(simulation, Stop("s")).result, live(simulation)) == (Result.OK, {})


def test_a_stop_reaches_a_start_that_waits_for_a_dead_replica():
    simulation = running(start(1, "ab", "first"), links=["ab", link("ac", channel=2), link("ad", channel=3)])
    simulation.add(Crash(5, "c"), Crash(5, "d"), Restart(12, "c"))
    answers = send(simulation, Start(replace(NEWS, to="b")))
    wait(simulation, 2)
    assert not answers
    insist(simulation, Stop("s"))
    assert live(simulation) == {"first": None}


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["no fault", "a pause", "a crash"])
def test_a_stop_is_remembered_behind_hundreds_of_others(fault):
    simulation = running(links=["ab"], control=Control(2, 1))
    ask(simulation, "a", tiny("s"))
    assert ask(simulation, "a", Stop("s")).result is Result.OK
    for first in range(0, 600, 40):
        names = [f"other{n}" for n in range(first, first + 40)]
        ask(simulation, "a", *map(tiny, names))
        ask(simulation, "a", *map(Stop, names))
    suffer(simulation, fault)
    assert ask(simulation, "a", tiny("another")).result is Result.OK
    assert ask(simulation, "a", tiny("s")).grant.state is State.STOPPED


def test_a_home_that_can_remember_no_more_makes_starts_wait(monkeypatch):
    monkeypatch.setattr(constants, "MAX_REMEMBERED", 2)
    simulation = running(start(0, "ac", "one"), start(0, "ac", "two"), scenario.Stop(3, "one"))
    assert [ask(simulation, "a", each) for each in (Start(NEWS), Stop("unheard of"))] == [BUSY, BUSY]
    assert ask(simulation, "a", Stop("two")).result is Result.OK
    simulation.run_until(REMEMBER_S)
    assert ask(simulation, "a", Start(NEWS)) == BUSY
    wait(simulation, 5)
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK


def test_a_home_that_remembers_too_many_different_ladders_makes_starts_wait(monkeypatch):
    monkeypatch.setattr(constants, "MAX_REMEMBERED_LAYERS", len(NEWS.ladder) + 1)
    simulation = running()
    equal = replace(NEWS, name="same title", ladder=(*NEWS.ladder,))
    for request in Start(NEWS), Start(equal), tiny("other"), Stop("other"):
        assert ask(simulation, "a", request).result is Result.OK
    assert ask(simulation, "a", tiny("more")) == BUSY
    wait(simulation, REMEMBER_S + 5)
    assert ask(simulation, "a", tiny("more")).result is Result.OK


def test_a_ladder_counts_once_although_many_others_have_come_between(monkeypatch):
    monkeypatch.setattr(constants, "MAX_REMEMBERED_LAYERS", len(NEWS.ladder) + 1)
    simulation = running()
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK
    facts._shared.cache_clear()  # as a large catalogue does
    equal = replace(NEWS, name="same title", ladder=(*NEWS.ladder,))
    assert ask(simulation, "a", Start(equal)).result is Result.OK
    assert ask(simulation, "a", tiny("other")).result is Result.OK


def test_the_stops_of_starts_that_were_given_up_do_not_take_all_the_room(monkeypatch):
    monkeypatch.setattr(constants, "MAX_REMEMBERED", 8)
    simulation = running()
    ask(simulation, "a", *(Stop(f"given up {n}") for n in range(20)))
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK
    assert ask(simulation, "a", Stop("s")).result is Result.OK


def test_a_stop_is_remembered_for_ten_minutes_from_its_last_answer():
    simulation = running()
    ask(simulation, "a", Start(NEWS))
    for _ in range(2):
        assert ask(simulation, "a", Stop("s")).result is Result.OK
        wait(simulation, REMEMBER_S - 1)
    assert ask(simulation, "a", Start(NEWS)).grant.state is State.STOPPED


@across_faults
@pytest.mark.parametrize("begun_by", [None, 1])
def test_the_stop_of_one_asker_leaves_the_stream_of_another(fault, begun_by):
    simulation = running()
    ask(simulation, "a", Start(NEWS, asker=begun_by))
    simulation.add(*FAULTS[fault](simulation.now))
    wait(simulation, 0.2)
    assert (insist(simulation, Stop("s", asker=2)).result, live(simulation)) == (Result.CONFLICT, {"s": None})


@pytest.mark.parametrize("after_s", [0, 0.2, 0.7, 3])
def test_an_askers_stop_ends_its_own_start_at_any_stage(after_s):
    simulation = running()
    send(simulation, Start(NEWS, asker=1))
    wait(simulation, after_s)
    assert (ask(simulation, "a", Stop("s", asker=1)).result, live(simulation)) == (Result.OK, {})


def test_an_askers_stop_that_overtakes_its_start_leaves_the_name_to_others():
    simulation = running()
    late = replace(numbered_start(simulation), asker=1)
    assert ask(simulation, "a", Stop("s", asker=1)).result is Result.UNKNOWN
    assert (ask(simulation, "a", late).result, live(simulation)) == (Result.NUMBERED, {})
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK


# Caps


def numbered(simulation, kbps):
    reply = ask(simulation, "a", Cap("s", kbps, NEW_NUMBER))
    assert reply.result is Result.NUMBERED
    return Cap("s", kbps, reply.number)


def admitted(**more):
    simulation = running(**more)
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK
    return simulation


@pytest.mark.slow
@across_faults
@pytest.mark.parametrize("arrived_before", [True, False], ids=["a retry", "the only attempt"])
@pytest.mark.parametrize("later_is_numbered", [True, False], ids=["numbered", "plain"])
@pytest.mark.parametrize("later_kbps", [500, None])
def test_a_late_cap_does_not_undo_a_later_one(fault, arrived_before, later_is_numbered, later_kbps):
    simulation = admitted()
    late = numbered(simulation, 2000)
    if arrived_before:
        assert ask(simulation, "a", late).grant.kbps <= 2000
    later = numbered(simulation, later_kbps) if later_is_numbered else Cap("s", later_kbps)
    assert ask(simulation, "a", later).result is Result.OK
    suffer(simulation, fault)
    assert ask(simulation, "a", late).result is Result.OK
    assert live(simulation) == {"s": later_kbps}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the API orders these, by a redirect: tests/daemon/test_proxies.py"
)
def test_a_late_cap_without_a_number_does_not_undo_a_later_one():
    """It has passed the API's check that its sender is still there, as it would from a proxy that kept it."""
    simulation, late = admitted(), Cap("s", 2000)
    for cap in (late, Cap("s", 500), late):
        ask(simulation, "a", cap)
    assert live(simulation) == {"s": 500}


@across_faults
def test_a_cap_that_nothing_has_overtaken_takes_effect_with_its_number_or_a_new_one(fault):
    simulation = admitted()
    cap = numbered(simulation, 1000)
    assert live(simulation) == {"s": None}
    suffer(simulation, fault)
    if (reply := ask(simulation, "a", cap)).result is Result.NUMBERED:
        reply = ask(simulation, "a", replace(cap, number=reply.number))
    assert (reply.result, live(simulation)) == (Result.OK, {"s": 1000})


@across_faults
def test_a_cap_that_was_answered_unknown_does_not_hold_for_a_later_stream_of_that_name(fault):
    simulation = running(links=["ab", link("bc", ((0, 0.1), (10, 40)))])
    send(simulation, Start(NEWS))
    assert ask(simulation, "a", Cap("s", 500, NEW_NUMBER)).result is Result.UNKNOWN  # so it gets no number
    assert ask(simulation, "a", Start(replace(NEWS, name="t", to="b"))).result is Result.OK
    late = Cap("s", 500, ask(simulation, "a", Cap("t", 500, NEW_NUMBER)).number)
    assert ask(simulation, "a", late, Stop("t"), late).result is Result.UNKNOWN
    simulation.run_until(12)
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK
    suffer(simulation, fault)
    assert (ask(simulation, "a", late).result, live(simulation)) == (Result.NUMBERED, {"s": None})


def test_a_number_that_the_home_never_gave_blocks_no_later_cap():
    simulation = admitted()
    assert ask(simulation, "a", Cap("s", 500, (2**62, 0))).result is Result.NUMBERED
    assert ask(simulation, "a", numbered(simulation, 1000)).result is Result.OK
    assert live(simulation) == {"s": 1000}


def test_a_cap_is_answered_while_other_clients_keep_capping_the_same_stream():
    simulation = admitted()
    answers = []
    for n in range(50):
        answers.append(send(simulation, Cap("s", 2000 + n)))
        wait(simulation, 0.2)
    assert [reply.result for each in answers[:40] for reply in each] == [Result.OK] * 40
    assert live(simulation) == {"s": 2049}


@pytest.mark.parametrize("last_is_numbered", [True, False], ids=["numbered", "plain"])
def test_a_cap_that_waits_for_a_commit_does_not_undo_one_that_arrives_after_it(last_is_numbered):
    simulation = admitted()
    for kbps in (500, 2000):
        send(simulation, Cap("s", kbps))
        wait(simulation, 0.02)
    last = numbered(simulation, 500) if last_is_numbered else Cap("s", 500)
    assert (ask(simulation, "a", last).result, live(simulation)) == (Result.OK, {"s": 500})


# Starts


def without_room_after_a_crash(simulation):
    simulation.add(Crash(simulation.now, "a"), Crash(simulation.now, "c"), Restart(simulation.now + 1, "a"))
    wait(simulation, 5)


@pytest.mark.parametrize("since", [Refresh("s"), Cap("s", 500)], ids=["followed", "capped"])
def test_a_late_attempt_does_not_disown_a_start_whose_stream_has_been_used(since):
    simulation = admitted()
    ask(simulation, "a", since)
    wait(simulation, 1)
    without_room_after_a_crash(simulation)
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK


def numbered_start(simulation):
    first = Start(NEWS, number=NEW_NUMBER)
    return replace(first, number=ask(simulation, "a", first).number)


def test_a_numbered_start_that_was_saved_before_a_crash_is_not_refused_when_it_is_repeated():
    simulation = running()
    attempt = numbered_start(simulation)
    assert ask(simulation, "a", attempt).result is Result.OK
    without_room_after_a_crash(simulation)
    assert (ask(simulation, "a", attempt).result, live(simulation)) == (Result.OK, {"s": None})


def is_kept_and_runs_once_there_is_room(simulation, request):
    """No disk shows that it has had an `ok`."""
    assert (ask(simulation, "a", request).result, live(simulation)) == (Result.OK, {"s": None})
    simulation.add(Restart(simulation.now, "c"))
    wait(simulation, 10)
    assert ask(simulation, "a", request).grant.state is State.ACTIVE


def runs_once_there_is_room(simulation, request):
    reply = ask(simulation, "a", request)
    assert (reply.result, reply.grant.state) == (Result.OK, State.STALLED)
    simulation.add(Restart(simulation.now, "c"))
    wait(simulation, 10)
    assert ask(simulation, "a", request).grant.state is State.ACTIVE


@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize("after_a_crash", [False, True], ids=["as active", "as stalled"])
@pytest.mark.parametrize("look", [Show("s"), Explain("s")], ids=["listed", "explained"])
def test_a_stream_that_was_shown_is_not_refused_although_its_ok_was_lost(look, after_a_crash, disk):
    simulation = admitted()
    if after_a_crash:
        without_room_after_a_crash(simulation)
    assert ask(simulation, "a", look).result is Result.OK
    now = simulation.now
    simulation.add(Crash(now, "a"), Restart(now + 1, "a", disk), *(() if after_a_crash else [Crash(now, "c")]))
    wait(simulation, 5)
    runs_once_there_is_room(simulation, Start(NEWS))


def test_the_start_of_a_stream_that_was_shown_is_answered_within_10_s_without_room():
    simulation = admitted()
    ask(simulation, "a", Show("s"))
    without_room_after_a_crash(simulation)
    assert ask(simulation, "a", Start(NEWS)).result is not Result.UNAVAILABLE


@pytest.mark.parametrize("is_saved", [False, True], ids=["its replica is paused", "it has time to save"])
@pytest.mark.parametrize(
    "look", [Refresh("s"), Refresh("s", (0, 1)), Cap("s", 1)], ids=["no version", "another's version", "an invalid cap"]
)
def test_a_stream_that_was_followed_just_before_the_crash_is_not_refused_although_its_ok_was_lost(look, is_saved):
    simulation = admitted()
    simulation.add(*(() if is_saved else [Pause(simulation.now, "b")]))
    wait(simulation, 0.01)
    assert ask(simulation, "a", look).grant
    now = simulation.now
    simulation.add(*(Crash(now, relay) for relay in "abc"), Restart(now + 1, "a", "empty"), Restart(now + 1, "b"))
    wait(simulation, 5)
    is_kept_and_runs_once_there_is_room(simulation, Start(NEWS))


@pytest.mark.parametrize("shows_version", [True, False])
def test_the_senders_own_follower_waits_for_no_commit(shows_version):
    simulation = running()
    version = ask(simulation, "a", Start(NEWS)).grant.version
    simulation.add(Pause(simulation.now, "b"))
    answers = send(simulation, Refresh("s", version if shows_version else None))
    wait(simulation, 0.05)
    assert [answer.result for answer in answers] == [Result.OK]


def test_a_stream_is_shown_while_its_home_can_save_nothing():
    simulation = admitted()
    simulation.add(Crash(simulation.now, "b"))
    assert {ask(simulation, "a", look).result for look in (Show("s"), Explain("s"))} == {Result.OK}


def hang_up(simulation, request):
    host, answered = simulation.hosts["a"], [].append
    host.ask(request, answered)
    wait(simulation, 0.1)
    host.hang_up(request.stream.name, answered)


@pytest.mark.parametrize("crash_after_s", [0.5, 1, 1.5, 2, 3])
def test_a_start_whose_sender_had_hung_up_is_refused_after_a_crash_whoever_has_looked(crash_after_s):
    simulation, request = running(), Start(NEWS)
    hang_up(simulation, request)
    wait(simulation, crash_after_s)
    without_room_after_a_crash(simulation)
    assert ask(simulation, "a", Show("s")).result is Result.UNKNOWN
    assert ask(simulation, "a", request).result is Result.REFUSED


@pytest.mark.parametrize("away_s", [0.2, 1.2, 2, 2.5, 3, 10])
def test_a_sender_that_has_hung_up_gets_its_ok_when_it_asks_again(away_s):
    simulation = running()
    hang_up(simulation, Start(NEWS))
    wait(simulation, away_s)
    assert ask(simulation, "a", Start(NEWS)).result is Result.OK


def test_a_start_whose_sender_has_gone_for_good_leaves_the_air_to_another():
    simulation = running(links=["ab", link("bc", 0.8)])
    hang_up(simulation, Start(NEWS))
    assert ask(simulation, "a", Start(replace(NEWS, name="other", asked_at=2))).result is Result.OK
    assert live(simulation) == {"other": None}


def test_a_later_run_of_a_program_has_its_ok_at_once_without_room():
    simulation = running()
    assert ask(simulation, "a", Start(NEWS, asker=1)).result is Result.OK
    without_room_after_a_crash(simulation)
    assert ask(simulation, "a", Start(NEWS, asker=2)).result is Result.OK
    assert live(simulation) == {"s": None}


def test_a_later_run_of_a_program_does_not_disown_the_start_of_an_earlier_one():
    simulation = running()
    assert ask(simulation, "a", Start(NEWS, asker=1)).result is Result.OK
    without_room_after_a_crash(simulation)
    runs_once_there_is_room(simulation, Start(NEWS, asker=2))
    assert live(simulation) == {"s": None}


other_senders = pytest.mark.parametrize(
    "other",
    [Start(NEWS), Start(NEWS, asker=2), Start(replace(NEWS, asked_at=2), asker=1)],
    ids=["no asker", "another asker", "another time"],
)


@other_senders
def test_another_sender_has_its_ok_at_once_after_a_crash_without_room(other):
    simulation, first = running(), Start(NEWS, asker=1)
    ask(simulation, "a", first)
    without_room_after_a_crash(simulation)
    assert ask(simulation, "a", other).result is Result.OK
    without_room_after_a_crash(simulation)
    ask(simulation, "a", first)
    assert live(simulation) == {"s": None}


@pytest.mark.slow
@pytest.mark.parametrize("after_the_crash", [False, True], ids=["before a crash", "after it"])
@other_senders
def test_a_sender_whose_ok_was_lost_does_not_disown_the_ok_of_another(other, after_the_crash):
    simulation, first = running(), Start(NEWS, asker=1)
    ask(simulation, "a", first)
    if after_the_crash:
        without_room_after_a_crash(simulation)
        runs_once_there_is_room(simulation, other)
    else:
        assert ask(simulation, "a", other).result is Result.OK
    without_room_after_a_crash(simulation)
    ask(simulation, "a", first)
    assert live(simulation) == {"s": None}


def test_a_start_is_not_disowned_if_another_sender_had_only_just_followed_the_stream():
    simulation, first = running(), Start(NEWS, asker=1)
    ask(simulation, "a", first)
    simulation.add(Pause(simulation.now, "b"))
    wait(simulation, 0.01)
    send(simulation, Refresh("s"))
    answers = send(simulation, Start(NEWS, asker=2))
    wait(simulation, 0.1)
    now = simulation.now
    simulation.add(*(Crash(now, relay) for relay in "abc"), Restart(now + 1, "a", "empty"), Restart(now + 1, "b"))
    wait(simulation, 5)
    assert answers[0].result is Result.OK
    is_kept_and_runs_once_there_is_room(simulation, first)


def pushed_grants(simulation, monkeypatch):
    """Returns a list that gets each grant that the home pushes to its followers from now on."""
    grants, poll = [], simulation.relay("a").poll

    def noting_poll(*arguments):
        outputs = poll(*arguments)
        grants.extend(each for each in outputs if isinstance(each, Grant))
        return outputs

    monkeypatch.setattr(simulation.relay("a"), "poll", noting_poll)
    return grants


@pytest.mark.parametrize("fault", ["no fault", "a pause"])
@pytest.mark.parametrize("has_room", [True, False], ids=["with room", "without"])
def test_the_follower_of_a_recovered_stream_is_not_told_stopped_when_its_start_is_repeated(
    has_room, fault, monkeypatch
):
    simulation, request = admitted(), Start(NEWS)
    simulation.add(*FAULTS["a crash"](simulation.now), *(() if has_room else [Crash(simulation.now, "c")]))
    wait(simulation, 0.5)
    assert ask(simulation, "a", Refresh("s")).grant.state is State.STALLED
    grants = pushed_grants(simulation, monkeypatch)
    send(simulation, request)
    simulation.add(*FAULTS[fault](simulation.now + 0.05))
    wait(simulation, 3)
    if has_room:
        assert insist(simulation, request).result is Result.OK
        wait(simulation, 1)
    else:
        runs_once_there_is_room(simulation, request)
    assert grants[-1].state is State.ACTIVE and State.STOPPED not in {grant.state for grant in grants}


@across_faults
def test_an_attempt_that_arrives_after_its_retry_was_refused_does_not_run(fault):
    simulation = running(links=["ab", link("bc", ((0, 0.1), (10, 40)))])
    attempt = numbered_start(simulation)
    assert ask(simulation, "a", attempt).result is Result.REFUSED
    suffer(simulation, fault)
    for late in (attempt, replace(attempt, number=NEW_NUMBER)):
        assert ask(simulation, "a", late).result is Result.NUMBERED
    assert live(simulation) == {}
    assert ask(simulation, "a", numbered_start(simulation)).result is Result.OK


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the API orders these, by a redirect: tests/daemon/test_proxies.py"
)
def test_a_late_attempt_without_a_number_does_not_run_after_its_retry_was_refused():
    simulation = running(links=["ab", link("bc", ((0, 0.1), (10, 40)))])
    if ask(simulation, "a", Start(NEWS)).result is not Result.REFUSED:
        pytest.fail("there is no room at first")
    wait(simulation, 5)
    ask(simulation, "a", Start(NEWS))
    assert live(simulation) == {}


def test_a_late_attempt_does_not_run_if_it_was_refused_together_with_another_clients():
    simulation = running(links=["ab", link("bc", ((0, 0.1), (10, 40)))])
    attempt = numbered_start(simulation)
    assert ask(simulation, "a", Start(NEWS), attempt).result is Result.REFUSED
    wait(simulation, 5)
    assert (ask(simulation, "a", attempt).result, live(simulation)) == (Result.NUMBERED, {})


def test_a_late_attempt_does_not_run_at_a_home_that_has_never_saved_anything():
    simulation = running(links=[link("ab", ((0, 0), (18, 40))), "bc"])
    attempt = numbered_start(simulation)
    assert ask(simulation, "a", attempt).result is Result.REFUSED
    simulation.add(*FAULTS["a crash"](simulation.now))
    wait(simulation, 0.2)
    for late in (replace(attempt, number=NEW_NUMBER), attempt):
        assert ask(simulation, "a", late).result is Result.NUMBERED
    assert live(simulation) == {}


def test_a_late_attempt_does_not_run_if_it_asked_for_its_number_twice():
    simulation = running(links=["ab", link("bc", ((0, 0.1), (10, 40)))])
    late, retry = numbered_start(simulation), numbered_start(simulation)
    assert ask(simulation, "a", retry).result is Result.REFUSED
    wait(simulation, 5)
    assert (ask(simulation, "a", late).result, live(simulation)) == (Result.NUMBERED, {})


def pause_while_a_saved_start_is_being_removed(simulation, request):
    answers, disk = send(simulation, request), simulation.hosts["a"].disk
    writes = []
    simulation.watch(lambda host, output: host.disk is disk and isinstance(output, Write) and writes.append(output))
    while sum(any("/row/" in key for key in write.changes) for write in writes) < 2:  # its start, and its refusal
        assert simulation.now < 40
        wait(simulation, 0.01)
    simulation.add(Pause(simulation.now, "a"), Resume(simulation.now + 2, "a"))
    wait(simulation, 2.05)
    assert [answer.result for answer in answers] == [Result.UNAVAILABLE]


def losing_its_room_while_it_is_saved():
    """The fade is the latest for which the start is still refused."""

    def fading(at):
        return running(links=[link("ab", channel=2), link("bc", ((0, 40), (at, 0.1)))])

    moments = (6.25 - n / 10 for n in range(8))
    return fading(next(at for at in moments if insist(fading(at), Start(NEWS)).result is Result.REFUSED))


def test_a_refusal_keeps_its_cause_across_a_pause_of_the_home():
    simulation, request = losing_its_room_while_it_is_saved(), Start(NEWS)
    pause_while_a_saved_start_is_being_removed(simulation, request)
    reply = insist(simulation, request)
    assert (reply.result, reply.cause.why) == (Result.REFUSED, Why.FULL)


def test_a_start_that_was_dropped_undecided_is_not_refused_after_a_pause_of_the_home(monkeypatch):
    monkeypatch.setattr("airfare.protocol.sessions.session.Session._run_on_new_path", end_as_busy)
    simulation, request = running(), Start(NEWS)
    pause_while_a_saved_start_is_being_removed(simulation, request)
    monkeypatch.undo()
    assert insist(simulation, request).result is Result.OK


def end_as_busy(session):
    session.end(SessionPhase.REFUSED, BUSY.cause)


@pytest.mark.slow
@pytest.mark.parametrize("control", [Control(150, 20), Control(40, 30)], ids=["slow hops", "jitter"])
@pytest.mark.parametrize("after_s", [n / 20 for n in range(2, 30)])
def test_a_start_that_a_stop_overtakes_while_it_is_saved_is_either_refused_or_stays_known(after_s, control):
    simulation = running(control=control)
    answers = send(simulation, Start(NEWS))
    wait(simulation, after_s)
    assert ask(simulation, "a", Stop("s")).result in (Result.OK, Result.UNKNOWN)
    wait(simulation, 10)
    is_known = ask(simulation, "a", Refresh("s")).result is Result.OK
    assert [reply.result for reply in answers] == [Result.OK if is_known else Result.REFUSED]


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_stream_that_is_stopped_as_its_home_recovers_is_in_every_listing(disk):
    simulation = admitted()
    for _ in range(2):
        simulation.add(Crash(simulation.now, "a"), Restart(simulation.now + 0.1, "a", disk))
        wait(simulation, 0.11)
        send(simulation, Stop("s"))
        for _ in range(500):
            wait(simulation, 0.01)
            assert simulation.relay("a").sessions() != []
        assert simulation.relay("a").session("s").grant.state is State.STOPPED


@across_faults
@pytest.mark.parametrize(("waited_s", "result"), [(700, Result.REFUSED), (60, Result.OK)], ids=["retry", "new start"])
def test_a_start_that_was_first_sent_before_a_forgotten_stop_does_not_undo_it(fault, waited_s, result):
    simulation = admitted()
    assert ask(simulation, "a", Stop("s")).result is Result.OK
    wait(simulation, 680)
    suffer(simulation, fault)
    assert ask(simulation, "a", Start(NEWS, waited_s=waited_s)).result is result


@pytest.mark.xfail(
    strict=True, reason="Only a wall clock shows how long a home was off, and a wrong one undoes a stop."
)
def test_a_start_that_has_waited_through_a_long_outage_is_not_refused_for_a_stop_that_was_forgotten_before():
    simulation = admitted()
    assert ask(simulation, "a", Stop("s")).result is Result.OK
    simulation.add(Crash(700, "a"), Restart(1400, "a"))
    simulation.run_until(1405)
    assert ask(simulation, "a", Start(NEWS, waited_s=700)).result is Result.OK


@pytest.mark.parametrize("name", ["s", "other"])
def test_a_start_that_nobody_stopped_is_not_called_cancelled_after_a_long_outage_and_can_be_sent_anew(name):
    simulation, stream = admitted(), replace(NEWS, name=name)
    assert ask(simulation, "a", Stop("s")).result is Result.OK
    simulation.add(Crash(700, "a"), Restart(1400, "a"))
    simulation.run_until(1405)
    assert ask(simulation, "a", Start(stream, waited_s=700)).cause.why is Why.RESTARTED
    wait(simulation, 3)
    assert ask(simulation, "a", Start(stream)).result is Result.OK


def test_a_late_start_is_called_cancelled_by_the_run_that_forgot_its_stop():
    simulation = admitted()
    assert ask(simulation, "a", Stop("s")).result is Result.OK
    wait(simulation, 680)
    assert ask(simulation, "a", Start(NEWS, waited_s=700)).cause.why is Why.CANCELLED


def test_a_start_that_has_waited_for_long_is_not_refused_for_the_stop_of_another_name():
    simulation = admitted()
    assert ask(simulation, "a", Stop("s")).result is Result.OK
    wait(simulation, 680)
    assert ask(simulation, "a", Start(replace(NEWS, name="other"), waited_s=700)).result is Result.OK


@across_faults
def test_an_operators_stop_shows_although_the_streams_own_asker_has_stopped_it_first(fault):
    simulation = running()
    ask(simulation, "a", Start(NEWS, asker=1))
    assert ask(simulation, "a", Stop("s", asker=1)).grant.by_asker is True
    assert not ask(simulation, "a", Stop("s")).grant.by_asker
    suffer(simulation, fault)
    for request in Show("s"), Stop("s", asker=1):
        assert not ask(simulation, "a", request).grant.by_asker
