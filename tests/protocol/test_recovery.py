"""Cases that chaos once found, each cut down to its cause."""

from itertools import islice

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Result, State, Stream, Why
from airfare.protocol.ports import Answer
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Heal, Hearing, Partition, Pause, Restart, Resume, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Habits, Hazards
from tests.protocol.internals import lower_limit
from tests.protocol.meshes import LADDERS, ask, chain, kept_promises, link, mesh, rates, replies, start, wait

NUMBERED = Hazards(habits=Habits(like_the_library=True))


def test_a_start_of_high_priority_evicts_nobody_while_only_its_first_hop_is_reserved():
    links = [link("ab", 20), link("bc", 1)]
    starts = start(1.3, "ac", "low"), start(6, "ac", "high", priority=5)
    simulation, lines = kept_promises(mesh(links, *starts, duration_s=12))
    assert (simulation.grant("low").state, replies(lines)[-1].result) == (State.ACTIVE, "refused")


def test_a_start_toward_a_dead_end_is_refused_before_its_request_times_out():
    _, lines = kept_promises(mesh(["ab", "bc", "cd", "de"], Crash(0, "d"), start(1, "ae"), duration_s=12))
    assert [(reply.result, reply.t < 10) for reply in replies(lines)] == [("refused", True)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/refused-for-a-short-silence.md")
def test_a_start_toward_a_dead_end_is_refused_without_waiting_for_the_timeout():
    _, lines = kept_promises(mesh(["ab", "bc", "cd", "de"], Crash(0, "d"), start(1, "ae"), duration_s=12))
    assert [(reply.result, reply.t < 6) for reply in replies(lines)] == [("refused", True)]


def test_a_start_outlasts_a_passing_break_however_late_and_far_it_comes():
    events = start(5, "ah"), Crash(6.2, "f"), Restart(6.25, "f")
    _, lines = kept_promises(mesh(chain("abcdefgh"), *events, duration_s=16))
    assert [reply.result for reply in replies(lines)] == ["ok"]


def test_a_paused_home_resumes_its_streams_while_its_replicas_are_down():
    links = ["aw", "ax", "ay", link("ab", 10)]
    faults = Pause(5, "a"), Crash(6, "w"), Crash(6, "x"), Crash(6, "y"), Resume(10, "a")
    simulation, _ = kept_promises(mesh(links, start(1, "ab"), *faults))
    assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.parametrize("seed", range(6))
def test_a_relay_that_wakes_does_not_act_on_a_fade_that_ended_while_it_was_paused(seed):
    links = [link("ab", ((0, 10), (5, 0.1), (6, 10)))]
    scenario = mesh(links, start(1, "ab"), Pause(5.5, "a"), Resume(14, "a"), seed=seed)
    _, lines = kept_promises(scenario)
    assert State.PREEMPTED not in [line.state for line in rates(lines, "s") if line.t >= 14]


def test_a_stream_resumes_when_a_dead_end_mends_although_its_price_stays_the_same():
    links = [link("ab", 1), "bc", "cd", "de", "ef"]
    simulation, _ = kept_promises(mesh(links, start(1, "af"), Crash(10, "e"), Restart(14, "e")))
    assert simulation.grant("s").state is State.ACTIVE


def test_prices_that_vanish_an_instant_before_a_crash_are_not_what_is_saved():
    links = [link("ab", ((0, 6), (30.05, 0)))]
    starts = (start(1, "ab", name, "news") for name in "xyz")
    scenario = mesh(links, *starts, Crash(31.5, "a"), Restart(32, "a"))
    _, lines = kept_promises(replace(scenario, duration_s=35))
    assert next(line.total for line in lines if isinstance(line, record.Prices) and line.t == 32) > 0


def test_a_passing_detour_with_no_room_preempts_nothing():
    links = [link("ab", ((0, 40), (10, 0), (11.5, 40))), link("ac", 0.4, cost=2), link("cb", 40, cost=2)]
    links[1] = replace(links[1], channel=6)
    simulation, _ = kept_promises(mesh(links, start(1, "ab"), reroute_s=0))
    assert simulation.grant("s").state is State.ACTIVE


def test_a_lasting_detour_with_no_room_preempts_in_time():
    links = [link("ab", ((0, 40), (10, 0))), link("ac", 0.4, cost=2), link("cb", 40, cost=2)]
    simulation, _ = kept_promises(mesh(links, start(1, "ab"), reroute_s=0))
    assert simulation.grant("s").state is State.PREEMPTED


def test_a_stream_does_not_resume_toward_a_destination_that_died_as_its_path_healed():
    links = ["ab", replace(link("bc"), channel=6)]
    faults = Partition(6, ("a",)), Pause(8.5, "c"), Heal(8.51)
    _, lines = kept_promises(mesh(links, start(1, "ac"), start(1, "bc", "other"), *faults, duration_s=15))
    assert not [line for line in lines if isinstance(line, record.Rate) and line.t > 8 and line.kbps]


def test_a_start_that_was_saved_before_a_crash_is_answered_and_then_runs():
    simulation = Simulation(mesh(["ab", "aw"], start(1, "ab")))

    def crash_before_the_ok(host, output):
        if isinstance(output, Answer) and (now := simulation.now) < 5:
            simulation.add(Crash(now, "a"), Crash(now, "w"), Restart(5, "a"), Restart(25, "w"))

    simulation.watch(crash_before_the_ok)
    lines = simulation.finish()
    assert check(simulation.scenario, lines) == {}
    assert [line.state for line in lines if isinstance(line, record.Rate)] == [State.STALLED, State.ACTIVE]


def test_a_start_that_is_evicted_before_it_is_saved_is_not_kept_waiting():
    for fade_at in (1.9, 2.0, 2.1, 2.2, 2.3):
        kept_promises(mesh([link("ab", ((0, 7), (fade_at, 0.3), (fade_at + 0.2, 7)))], start(1, "ab"), duration_s=9))


def test_a_retry_that_arrives_just_after_the_refusal_is_refused_too_but_a_new_start_is_not():
    refusal_s = replies(Simulation(mesh([link("ab", 0.4)], start(2, "ab"), duration_s=5)).finish())[0].t - 2
    simulation = Simulation(mesh([link("ab", ((0, 0.4), (3, 40)))]))
    results = []

    def ask(t, asked_at):
        simulation.run_until(t)
        request = stream.Start(Stream("s", "b", LADDERS["flat"], asked_at))
        simulation.hosts["a"].ask(request, lambda reply: results.append(reply.result))

    ask(2.9 - refusal_s, asked_at=1)
    ask(3.1, asked_at=1)
    ask(3.2, asked_at=2)
    simulation.run_until(9)
    assert results == [Result.REFUSED, Result.REFUSED, Result.OK]


@pytest.mark.slow
def test_a_relay_that_turns_busy_again_does_not_believe_what_it_knew_before_it_went_idle():
    links, hears = [link("ab", 1), link("cd", 1), link("ce", 100)], (Hearing("a", "c", 1),)
    events = start(0, "ce", "stays"), start(1, "cd", "goes"), start(3, "ab", "early"), Stop(5, "early"), Stop(8, "goes")
    for seed in range(100):
        more = {"hears": hears, "control": Control(20, 160, 0.05), "seed": seed, "duration_s": 19}
        kept_promises(mesh(links, *events, start(16, "ab"), **more))


def test_a_stream_that_just_fits_is_not_preempted_for_the_last_bit_of_a_float():
    links = [link("ab", ((0, 9), (5, 4.06)))]  # 1000 * 4.06 is just under 4060
    scenario = mesh(links, start(1, "ab"), ladders={"flat": ((3857, 50.0),)}, duration_s=10)
    assert kept_promises(scenario)[0].grant("s").state is State.ACTIVE


@pytest.mark.slow
@pytest.mark.parametrize("after_s", [-0.1, 0.1, 0.4])
@pytest.mark.parametrize(("mbps", "state"), [(0.8, State.ACTIVE), (0.5, State.PREEMPTED)])
def test_the_path_that_a_stream_is_leaving_does_not_count_against_it_in_a_fade(after_s, mbps, state):
    def scenario(*fade):
        links = [link("ab", ((0, 0), (10, 40))), link("bd", ((0, 40), *fade)), link("cd", 1.2, cost=5), "ac"]
        return mesh(links, start(5, "ad"), reroute_s=1, duration_s=20)

    moved_at = next(rate.t for rate in rates(kept_promises(scenario())[1], "s") if "b" in rate.path)
    assert kept_promises(scenario((moved_at + after_s, mbps)))[0].grant("s").state is state


def test_a_stream_that_ended_during_an_outage_evicts_nobody_when_the_link_returns():
    links = [link("ab", ((0, 40), (10, 0), (20, 40)), channel=6), link("bc", 1), "aw"]
    events = start(1, "ac", "gone", priority=5), Stop(14, "gone"), start(15, "bc")
    for t in (7.9, 8.1, 8.3, 8.5, 8.7):  # so that the outage finds it asking for its base layer again
        faults = Crash(t, "a"), Restart(t + 0.1, "a")
        simulation, _ = kept_promises(mesh(links, *events, *faults, duration_s=25))
        assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.parametrize("after_s", [0.05, 0.15, 0.25, 0.35, 0.5])
def test_a_sender_is_not_silenced_for_an_eviction_that_a_lost_disk_can_still_undo(after_s):
    fade, t = ((0, 9), (15, 0.3), (16, 9)), 15 + after_s
    faults = Crash(t, "a"), Crash(t, "b"), Restart(t + 0.01, "a", "empty"), Restart(t + 1, "b")
    kept_promises(mesh([link("ab", fade)], start(1, "ab"), *faults, duration_s=25))


def test_a_preemption_is_told_in_time_although_nothing_can_be_saved():
    links = [link("ab", ((0, 9), (15, 0.3))), "aw", "ax"]
    faults = Crash(14, "w"), Crash(14, "x"), Restart(20, "w")
    _, lines = kept_promises(mesh(links, start(1, "ab"), *faults, duration_s=25))
    assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE, State.PREEMPTED]


def test_a_dead_relays_air_is_freed_within_45_s_although_the_radio_keeps_losing_and_finding_it():
    hears = (Hearing("a", "x", 1, ((0, 10), *((t, t + 0.8) for t in range(11, 60, 2)))),)
    events = start(0, "ab"), start(0, "xy", "ghost", "news"), Crash(10, "x"), start(46, "ab", "late")
    _, lines = kept_promises(mesh([link("ab", 5), link("xy", 5)], *events, hears=hears, duration_s=60))
    assert (replies(lines)[-1].result, replies(lines)[-1].t < 55) == ("ok", True)


def test_a_dead_relays_air_is_freed_within_25_s_although_the_radio_keeps_losing_and_finding_it():
    hears = (Hearing("a", "x", 1, ((0, 10), *((t, t + 0.8) for t in range(11, 40, 2)))),)
    events = start(0, "ab"), start(0, "xy", "ghost", "news"), Crash(10, "x"), start(26, "ab", "late")
    _, lines = kept_promises(mesh([link("ab", 5), link("xy", 5)], *events, hears=hears))
    assert (replies(lines)[-1].result, replies(lines)[-1].t < 35) == ("ok", True)


def test_a_dead_relays_air_is_freed_although_the_radio_keeps_losing_and_finding_it():
    hears = (Hearing("a", "x", 1, ((0, 10), *((t, t + 0.8) for t in range(11, 40, 2)))),)
    events = start(0, "ab"), start(0, "xy", "ghost", "news"), Crash(10, "x"), start(20, "ab", "late")
    _, lines = kept_promises(mesh([link("ab", 5), link("xy", 5)], *events, hears=hears))
    assert replies(lines)[-1].result == "ok"


def test_a_start_that_has_room_when_its_wait_is_up_is_given_time_for_its_reservations(monkeypatch):
    simulation = Simulation(mesh([link("ab", 4.5)], start(0, "ab", "first", "news"), start(10, "ab"), duration_s=15))
    simulation.run_until(9)
    monkeypatch.setattr("airfare.protocol.sessions.session.ADMISSION_S", 0.1)  # less than a cut takes
    assert [reply.result for reply in replies(simulation.finish())] == ["ok", "ok"]


def test_a_start_is_not_refused_for_one_that_a_crash_could_still_undo():
    links = [link("ab", 3.42), link("ax", channel=2), link("ay", channel=3)]
    saved = [start(0, "ab", f"s{n}") for n in range(5)]
    events = Partition(5, ("a", "b")), start(6, "ab", "unsaved"), start(7, "ab", "waits"), Crash(9, "a")
    lines = Simulation(mesh(links, *saved, *events, duration_s=10)).finish()
    assert [reply.result for reply in replies(lines)] == ["ok"] * 5


def test_a_stream_that_has_just_moved_is_not_silenced_for_a_fade_on_its_old_path():
    def scenario(old_mbps):
        links = [link("ab", ((0, 0), (10, 40))), link("bd", channel=2), link("cd", cost=5, channel=3)]
        return mesh([*links, link("ac", old_mbps, channel=4)], start(5, "ad"), reroute_s=1, duration_s=25)

    moved_at = next(rate.t for rate in rates(kept_promises(scenario(40))[1], "s") if "b" in rate.path)
    kept_promises(scenario(((0, 40), (moved_at, 0.1))))


@pytest.mark.parametrize("back_s", [0.1, 0.2, 0.3])
def test_a_start_is_not_refused_for_the_air_of_its_own_abandoned_path(back_s):
    links = [link("ab", ((0, 2.4), (5.05, 0), (5.05 + back_s, 2.4))), link("bd", 2), link("ac", 0.75, cost=2)]
    _, lines = kept_promises(mesh([*links, link("cd", 5, cost=2)], start(5, "ad"), reroute_s=0, duration_s=15))
    assert [reply.result for reply in replies(lines)] == ["ok"]


@pytest.mark.parametrize(("priority", "winner", "loser"), [(1, "s", "old"), (0, "old", "s")])
def test_rank_decides_whether_a_start_that_was_saved_before_a_crash_runs_in_air_that_has_faded(priority, winner, loser):
    links = [link("ab", ((0, 10), (9, 0.8))), link("aw", channel=2)]
    simulation = Simulation(mesh(links, start(1, "ab", "old"), start(5, "ab", priority=priority)), hazards=NUMBERED)
    simulation.hosts["a"].log_prices()  # as for any relay that the scenario crashes

    def crash_before_the_ok(host, output):
        if is_an_ok(output) and 5 < simulation.now < 8:
            simulation.add(Crash(simulation.now, "a"), Restart(12, "a"))

    simulation.watch(crash_before_the_ok)
    lines = simulation.finish()
    assert (replies(lines)[-1].result, simulation.grant(winner).state) == ("ok", State.ACTIVE)
    assert simulation.grant(loser).state is State.PREEMPTED
    assert check(simulation.scenario, lines) == {}


@pytest.mark.slow
@pytest.mark.parametrize("fade_at", [11 + n / 5 for n in range(12)])
def test_a_stream_that_is_leaving_a_long_path_is_not_thinned_to_nothing_without_being_told(fade_at):
    """The new path is reserved long before the last hop of the old one hears of the move."""
    old = [link(ends, channel=n) for n, ends in enumerate(["ab", "bc", "cd", "de", "ef", "fg", "gh"], 2)]
    links = [*old, link("hi", ((0, 40), (fade_at, 0.1))), link("ai", ((0, 0), (10, 40)), channel=9)]
    simulation, _ = kept_promises(mesh(links, start(5, "ai"), reroute_s=1, duration_s=20))
    assert simulation.grant("s").path == ("a", "i")


def saved_but_not_answered(back_at, *later, is_numbered=False, priority=1, **more):
    """Its home crashes with the `ok` in hand. Meanwhile a stream of a lower priority is given the only air."""
    links = [link("ab", channel=2), link("bc", 0.8), link("aw", channel=3), link("bx", channel=4)]
    events = start(1, "ac", priority=priority), start(20, "bc", "other"), Restart(25, "a"), Restart(back_at, "w")
    scenario = mesh(links, *events, *later, **{"duration_s": back_at + 10} | more)
    simulation = Simulation(scenario, hazards=NUMBERED if is_numbered else Hazards())
    simulation.watch(crash_before_the_ok(simulation))
    return simulation


def is_an_ok(output):
    return isinstance(output, Answer) and output.reply.result is Result.OK


def crash_before_the_ok(simulation):
    def watcher(host, output):
        if is_an_ok(output) and (now := simulation.now) < 5:
            simulation.add(Crash(now, "a"), Crash(now, "w"))

    return watcher


@pytest.mark.parametrize("back_at", [25, 35])
@pytest.mark.parametrize(("priority", "loser"), [(1, "other"), (-1, "s")])
@pytest.mark.parametrize("is_numbered", [False, True])
def test_an_interrupted_start_is_admitted_at_its_rank(priority, loser, back_at, is_numbered):
    """It had its airtime when it was saved, and the disks are the same as if its `ok` had arrived."""
    simulation = saved_but_not_answered(back_at, is_numbered=is_numbered, priority=priority, duration_s=back_at + 15)
    lines = simulation.finish()
    assert check(simulation.scenario, lines) == {}
    assert [reply.result for reply in replies(lines)] == ["ok", "ok"]
    assert all(rate.state is State.ACTIVE for rate in rates(lines, "other") if rate.t < replies(lines)[-1].t)
    ends = {name: simulation.grant(name).state for name in ("s", "other")}
    assert ends == {"s": State.ACTIVE, "other": State.ACTIVE} | {loser: State.PREEMPTED}


def is_admitted_by_its_repeat(simulation, request):
    assert ask_with_numbers(simulation, request).result is Result.OK
    wait(simulation, 5)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE
    assert simulation.grant("other").state is State.PREEMPTED


def ask_with_numbers(simulation, request):
    while (reply := ask(simulation, "a", request)).number:
        request = replace(request, number=reply.number)
    return reply


def test_an_interrupted_start_that_has_been_listed_is_not_refused():
    simulation, request = with_its_sender_away(is_numbered=True)
    simulation.run_until(25.1)
    while not simulation.relay("a").sessions():
        assert simulation.now < 30
        wait(simulation, 0.05)
    is_admitted_by_its_repeat(simulation, request)


@pytest.mark.parametrize("repeat", ["a late copy", "a new call", "another asker with the same number", "no number"])
def test_a_start_whose_ok_may_have_arrived_is_not_withdrawn_for_another_request(repeat):
    simulation, request = with_its_sender_away(Stop(40, "other"), is_numbered=True)
    simulation.run_until(25.1)
    request = replace(request, waited_s=30)
    changes = {"a late copy": {}, "a new call": {"number": stream.NEW_NUMBER}, "no number": {"number": None}}
    is_admitted_by_its_repeat(simulation, replace(request, **changes.get(repeat, {"asker": 1})))
    simulation.run_until(50)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE


def test_a_start_is_not_refused_for_a_fade_that_is_over_within_a_round_trip():
    blink = link("ab", ((0, 40), (10, 0.3), (10.5, 40)))
    _, lines = kept_promises(mesh([blink], start(9.9, "ab"), duration_s=15))
    assert [reply.result for reply in replies(lines)] == ["ok"]


def test_a_start_that_is_repeated_after_a_crash_may_have_been_answered_and_so_is_not_taken_back():
    simulation = saved_but_not_answered(25)
    simulation.run_until(24)
    _, request = simulation.hosts["a"].senders.pop("s")._asking
    simulation.run_until(25.1)
    is_admitted_by_its_repeat(simulation, request)


def test_a_start_that_is_repeated_after_a_crash_and_ranks_lower_is_preempted_until_it_has_room():
    simulation, request = with_its_sender_away(Stop(40, "other"), priority=-1)
    simulation.run_until(25.1)
    assert ask(simulation, "a", request).result is Result.OK
    simulation.run_until(39)
    assert ask(simulation, "a", stream.Show("s")).grant.state is State.PREEMPTED
    assert set(states(simulation.hosts["b"].lines, "other")) == {State.ACTIVE}
    simulation.run_until(45)
    reply = ask(simulation, "a", request)
    assert (reply.result, reply.grant.state) == (Result.OK, State.ACTIVE)


def with_its_sender_away(*later, **more):
    """Returns that simulation just before the restart, and the request that the sender has yet to repeat."""
    simulation = saved_but_not_answered(25, *later, duration_s=100, **more)
    simulation.run_until(24)
    _, request = simulation.hosts["a"].senders.pop("s")._asking
    return simulation, request


def states(lines, name):
    return [rate.state for rate in rates(lines, name)]


@pytest.mark.slow
@pytest.mark.parametrize("control", [Control(150, 20), Control(2, 1)], ids=["slow hops", "fast hops"])
@pytest.mark.parametrize("late_s", [0.6, 1, 2, 10, 60])
def test_a_start_that_was_never_answered_gets_its_ok_however_late_its_repeat_comes(late_s, control):
    simulation, request = with_its_sender_away(control=control)
    simulation.run_until(25 + late_s)
    is_admitted_by_its_repeat(simulation, request)


@pytest.mark.parametrize(
    "faults",
    [(), (Pause(35, "a"), Resume(40, "a")), (Crash(35, "a"), Restart(36, "a"))],
    ids=["no more faults", "a pause", "another crash"],
)
@pytest.mark.parametrize(("priority", "state"), [(1, State.STALLED), (-1, State.PREEMPTED)])
def test_a_saved_start_that_is_never_asked_again_evicts_nobody(faults, priority, state):
    simulation, _ = with_its_sender_away(*faults, priority=priority)
    assert states(simulation.finish(), "other") == [State.ACTIVE]
    grant = simulation.relay("a").session("s").grant
    assert (grant.state, grant.cause.why) == (state, Why.FULL)


@pytest.mark.parametrize("onlooker", [stream.Show("s"), stream.Explain("s"), stream.Cap("s", 900)], ids=repr)
def test_an_onlooker_gives_no_rank_to_a_start_that_was_never_answered(onlooker):
    simulation, _ = with_its_sender_away(Crash(45, "a"), Restart(46, "a"))
    simulation.run_until(30)
    assert ask(simulation, "a", onlooker).result is Result.OK
    simulation.run_until(60)
    assert states(simulation.hosts["b"].lines, "other") == [State.ACTIVE]


def test_a_recovered_stream_that_nobody_follows_runs_once_there_is_room_and_is_then_admitted():
    simulation, request = with_its_sender_away(Stop(40, "other"))
    simulation.run_until(45)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE
    assert ask(simulation, "a", request).result == "ok"


def beside_a_stream_that_is_preempted(until, is_followed=False, priority=-1):
    """The other stream goes on to d, over a link on another channel that fades at 30 s.

    The sender of s never asks again. Returns the record, and the states of s with the times at which they began.
    """
    links = [link("ab", channel=2), link("bc", 0.8), link("aw", channel=3), link("bx", channel=4)]
    fading = link("cd", ((0, 40), (30, 0.1), (until, 40)), channel=5)
    events = start(1, "ac", priority=priority), start(20, "bd", "other"), Restart(25, "a"), Restart(25, "w")
    simulation = Simulation(mesh([*links, fading], *events, duration_s=60))
    simulation.watch(crash_before_the_ok(simulation))
    simulation.run_until(24)
    del simulation.hosts["a"].senders["s"]
    if is_followed:
        simulation.at(25.1, lambda: simulation.hosts["a"].ask(stream.Refresh("s"), lambda _: None))
    began = {}

    def note(_, output):
        if isinstance(output, stream.Grant) and output.stream == "s":
            began.setdefault(output.state, simulation.now)

    simulation.watch(note)
    lines = simulation.finish()
    assert check(simulation.scenario, lines).keys() <= {"answer", "driver"}  # both for want of that sender
    return lines, began


@pytest.mark.parametrize("is_followed", [False, True])
def test_a_recovered_stream_runs_on_the_idle_air_of_a_stream_that_stays_preempted(is_followed):
    lines, began = beside_a_stream_that_is_preempted(until=100, is_followed=is_followed)
    assert list(began) == [State.STALLED, State.PREEMPTED, State.ACTIVE]
    assert states(lines, "other") == [State.ACTIVE, State.PREEMPTED]
    assert 0 < began[State.ACTIVE] - rates(lines, "other")[-1].t <= 14


def test_a_recovered_stream_that_nobody_follows_takes_the_seat_of_a_lower_rank_only_once_it_has_long_been_idle():
    lines, began = beside_a_stream_that_is_preempted(until=100, priority=1)
    assert (list(began), states(lines, "other")) == ([State.STALLED, State.ACTIVE], [State.ACTIVE, State.PREEMPTED])
    assert 10 <= began[State.ACTIVE] - rates(lines, "other")[-1].t <= 14


@pytest.mark.parametrize("dip_s", [3, 9])
@pytest.mark.parametrize("is_followed", [False, True])
def test_a_recovered_stream_gives_the_air_back_to_a_higher_rank_that_a_dip_preempts(dip_s, is_followed):
    lines, began = beside_a_stream_that_is_preempted(until=30 + dip_s, is_followed=is_followed)
    assert State.PREEMPTED in began
    assert states(lines, "other") == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]


@pytest.mark.parametrize("dip_s", [3, 9])
def test_a_recovered_stream_leaves_the_seat_of_a_stream_that_a_dip_preempts(dip_s):
    lines, began = beside_a_stream_that_is_preempted(until=30 + dip_s, priority=1)
    assert list(began) == [State.STALLED]
    assert states(lines, "other") == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]


def test_a_recovered_stream_that_waits_for_room_takes_none_on_its_other_hops():
    simulation, _ = with_its_sender_away(start(40, "ab", "wide", "wide"), ladders=LADDERS | {"wide": ((35_900, 50.0),)})
    lines = simulation.finish()
    assert (states(lines, "wide"), rates(lines, "wide")[0].t < 42) == ([State.ACTIVE], True)


def answered_before_the_crash(followed, crash_after_s=None):
    """As `saved_but_not_answered`, but the `ok` has arrived. Returns the version that came with it, too."""
    links = [link("ab", channel=2), link("bc", 0.8), link("aw", channel=3), link("bx", channel=4)]
    simulation = Simulation(mesh(links, start(20, "bc", "other"), Restart(25, "a"), duration_s=100))
    simulation.run_until(1)
    grant = ask(simulation, "a", stream.Start(stream.Stream("s", "c", LADDERS["flat"], 1, priority=1))).grant
    simulation.add(Crash(5 if crash_after_s is None else simulation.now + crash_after_s, "a"))
    if followed:
        ask(simulation, "a", stream.Refresh("s"))
    return simulation, grant.version


@pytest.mark.parametrize("late_s", [0.1, 2, 60])
@pytest.mark.parametrize("proof", ["a version", "an earlier follower", "a version, after a follower with none"])
def test_a_recovered_stream_has_its_rank_again_as_soon_as_it_is_followed(late_s, proof):
    simulation, version = answered_before_the_crash(followed=proof == "an earlier follower")
    simulation.run_until(25 + late_s)
    if proof != "a version":
        assert ask(simulation, "a", stream.Refresh("s")).result == "ok"
    if proof != "an earlier follower":
        assert ask(simulation, "a", stream.Refresh("s", version)).result == "ok"
    wait(simulation, 5)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE
    assert simulation.grant("other").state is State.PREEMPTED


@pytest.mark.parametrize("crash_after_s", [None, 0.2, 0], ids=["later", "soon", "at once"])
def test_a_recovered_stream_has_its_rank_again_although_its_first_follower_comes_after_the_crash_and_shows_no_version(
    crash_after_s,
):
    simulation, _ = answered_before_the_crash(followed=False, crash_after_s=crash_after_s)
    simulation.run_until(27)
    ask(simulation, "a", stream.Refresh("s"))
    wait(simulation, 30)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE


def test_a_stream_keeps_its_rank_if_its_home_crashes_just_after_a_follower_that_shows_no_version():
    simulation, _ = answered_before_the_crash(followed=False)
    simulation.run_until(4.8)
    ask(simulation, "a", stream.Refresh("s"))
    simulation.run_until(25 + 10)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE


@pytest.mark.parametrize("followed", [True, False])
def test_a_stream_that_ran_before_the_crash_has_its_rank_again_with_no_follower(followed):
    simulation, _ = answered_before_the_crash(followed)
    simulation.run_until(25 + 10)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE


@pytest.mark.parametrize("within_s", [15, 10])
def test_an_admitted_stream_that_only_just_fits_resumes_after_its_homes_restart_although_nobody_follows_it(within_s):
    """Its base layer loads the link to 93.5%, at which no new start is admitted."""
    faults = Crash(10, "a"), Restart(11, "a")
    simulation = Simulation(mesh([link("ab", ((0, 0.8), (5, 0.535)))], start(0, "ab"), *faults))
    simulation.run_until(9.9)
    assert simulation.grant("s").state is State.ACTIVE
    simulation.hosts["a"].senders.pop("s").lose()
    simulation.run_until(11 + within_s)
    assert simulation.relay("a").sessions()[0].grant.state is State.ACTIVE


@pytest.mark.parametrize("within_s", [14, 10])
def test_a_stream_that_is_first_followed_after_its_homes_restart_resumes_although_its_follower_shows_no_version(
    within_s,
):
    """The base layer loads the link to 83%."""
    simulation = Simulation(mesh([link("ab", 0.6), link("aw", channel=2)], Crash(10, "a"), Restart(11, "a")))
    simulation.run_until(1)
    ask(simulation, "a", stream.Start(stream.Stream("s", "b", LADDERS["flat"], 1)))
    simulation.run_until(13)
    ask(simulation, "a", stream.Refresh("s"))
    simulation.run_until(11 + within_s)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE


def followed_late(simulation, late_s):
    """From now on, the sender of s takes this long to find its home again. The library takes up to 0.375 s."""
    sender = simulation.hosts["a"].senders["s"]
    reconnect = sender.reconnect
    sender.reconnect = lambda: simulation.at(simulation.now + late_s, reconnect)


@pytest.mark.slow
@pytest.mark.parametrize("control", [Control(150, 20), Control(2, 1)], ids=["slow hops", "fast hops"])
@pytest.mark.parametrize("late_s", [0.375, 3, 5.5])
@pytest.mark.parametrize(
    ("bc", "cd"),
    [(((0, 0.8), (5, 0.535)), 40), (0.8, ((0, 40), (12, 0.3), (19, 40)))],
    ids=["it fits only as an admitted stream", "a fade elsewhere keeps it out"],
)
def test_no_start_takes_the_air_of_a_recovered_stream_whose_sender_is_late(bc, cd, late_s, control):
    links = [link("ab", channel=2), link("bc", bc), link("cd", cd, channel=4), link("aw", channel=3)]
    events = start(1, "ad"), Crash(10, "a"), start(13.5, "bc", "new", "small", priority=1), Restart(14, "a")
    simulation = Simulation(mesh(links, *events, control=control, ladders=LADDERS | {"small": ((300, 50.0),)}))
    simulation.run_until(13)
    followed_late(simulation, late_s)
    assert not check(simulation.scenario, simulation.finish())
    assert (simulation.grant("s").state, simulation.grant("new")) == (State.ACTIVE, None)


def test_a_recovered_stream_is_not_turned_away_like_a_start_by_a_table_that_its_own_seats_fill(monkeypatch):
    lower_limit(monkeypatch, "MAX_FLOWS", 2)
    simulation = Simulation(mesh(["ab", "bc"], start(1, "ac"), Crash(10, "a"), Restart(14, "a"), duration_s=30))
    simulation.run_until(13)
    followed_late(simulation, 3)
    assert not check(simulation.scenario, simulation.finish())
    assert simulation.grant("s").state is State.ACTIVE


def test_a_home_that_has_opened_millions_of_paths_still_keeps_its_seats_after_a_restart():
    links = [link("ab", channel=2), link("bc", 0.8), link("cd", ((0, 40), (12, 0.3), (19, 40)), channel=4)]
    events = start(1, "ad"), Crash(10, "a"), start(13.5, "bc", "new", priority=1), Restart(14, "a")
    simulation = Simulation(mesh(links, *events))
    simulation.run_until(0.9)
    next(islice(simulation.relay("a")._ledger._serials, 3_000_000, None))
    simulation.run_until(13)
    followed_late(simulation, 3)
    assert not check(simulation.scenario, simulation.finish())


def after_a_power_cut_as_the_ok_arrives(disk):
    simulation, _ = answered_before_the_crash(followed=False, crash_after_s=0)
    simulation.add(*(event for name in "bw" for event in (Crash(simulation.now, name), Restart(10, name))))
    simulation.run_until(24)
    simulation.restore({"a": {}} if disk == "empty" else {})
    return simulation


def test_a_stream_has_its_rank_with_no_word_from_its_sender_although_the_power_fails_everywhere_as_its_ok_arrives():
    simulation = after_a_power_cut_as_the_ok_arrives("kept")
    simulation.run_until(35)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE
    assert simulation.grant("other").state is State.PREEMPTED


@pytest.mark.parametrize("followed_at", [25.1, 35, 45])
def test_a_stream_whose_ok_is_on_no_disk_preempts_nobody_until_it_is_followed_and_then_has_its_rank(followed_at):
    """Only a follower tells it from a start that never had an `ok`."""
    simulation = after_a_power_cut_as_the_ok_arrives("empty")
    simulation.run_until(followed_at)
    assert states(simulation.hosts["b"].lines, "other") == [State.ACTIVE]
    if followed_at >= 35:
        assert simulation.relay("a").session("s").grant.state is State.STALLED
    simulation.hosts["a"].ask(stream.Refresh("s"), lambda _: None)
    simulation.run_until(followed_at + 9.9)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE
    assert simulation.grant("other").state is State.PREEMPTED


def test_a_stream_has_its_rank_although_its_home_commits_in_groups_and_crashes_with_the_ok(monkeypatch):
    monkeypatch.setattr("airfare.protocol.ledger.constants.BUSY_FACTS_PER_S", 0.1)
    monkeypatch.setattr("airfare.protocol.ledger.constants.GROUP_COMMIT_S", 1)  # longer than a commit on these hops
    simulation, _ = answered_before_the_crash(followed=False, crash_after_s=0)
    simulation.run_until(40)
    assert simulation.relay("a").session("s").grant.state is State.ACTIVE


@pytest.mark.parametrize("keeps_its_number", [True, False])
def test_a_start_that_never_reached_its_homes_disk_is_answered_after_a_crash(keeps_its_number):
    links = [link("ab", ((0, 10), (9, 0.3))), link("aw", channel=2)]
    scenario = mesh(links, start(5, "ab"), Crash(8, "a"), Restart(12, "a"))
    hazards = replace(NUMBERED if keeps_its_number else Hazards(), disks=(DiskTrouble("a", 4, 9, DiskState.FULL),))
    lines = Simulation(scenario, hazards).finish()
    assert [reply.result for reply in replies(lines)] == ["ok"]
    assert State.ACTIVE not in states(lines, "s")


def test_a_new_call_with_a_new_number_does_not_withdraw_a_start_that_its_homes_disk_has_lacked():
    """A lost disk lacks confirmed starts too."""
    links = [link("ab", ((0, 10), (9, 0.3))), link("aw", channel=2)]
    hazards = Hazards(disks=(DiskTrouble("a", 4, 9, DiskState.FULL),))
    simulation = Simulation(mesh(links, Crash(8, "a"), Restart(12, "a")), hazards)
    simulation.run_until(5)
    request = stream.Start(Stream("s", "b", LADDERS["flat"], 4e9))
    number = ask(simulation, "a", replace(request, number=stream.NEW_NUMBER)).number
    simulation.hosts["a"].ask(replace(request, number=number), lambda reply: None)
    simulation.run_until(12.1)
    new_call = replace(request, number=stream.NEW_NUMBER, waited_s=7)
    assert ask_with_numbers(simulation, new_call).result is Result.OK
    assert simulation.relay("a").session("s")
