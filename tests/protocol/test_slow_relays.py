"""A relay that is short of processor time, or that stutters, slows down and does not collapse."""

import gc
import re
from itertools import pairwise

import pytest

from airfare.model.stream import Result, State, Stop
from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.constants import HOP_S, SILENCE_S
from airfare.protocol.flows.constants import LONGEST_SILENCE_S
from airfare.protocol.ports import Answer
from airfare.protocol.transport.constants import MAX_TURN_GAP_S
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.generate import generate
from airfare_lab.scenario import Control, Crash, Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss, SlowProcessor
from airfare_lab.simulator.processor import Processor
from tests.protocol.internals import watch_pulses
from tests.protocol.meshes import LADDERS, epoch_of, kept_promises, link, mesh, rates, replies, start, wait

LATE_ANSWERS = {"answer"}
TINY = ((10, 50.0), (20, 60.0))


def crowded_villages(event_s, until_s, seed=1):
    """Sixty relays, and sixty starts within seconds. A server takes about 0.16 ms for an event.

    The relays do not know how slow they are, or they would refuse most of the starts.
    """
    scenario = generate("thousand", seed=seed, relays=60, streams=60, duration_s=30, channels=8)
    slow = tuple(SlowProcessor(site.id, 0, until_s, event_s, is_measured=False) for site in scenario.relays)
    return Simulation(scenario, Hazards(processors=slow))


def statuses(simulation):
    return [host.relay.status() for host in simulation.hosts.values()]


def states(lines):
    return {line.state for line in lines if isinstance(line, record.Rate)}


@pytest.mark.slow
def test_relays_that_take_2_ms_for_every_event_keep_every_promise():
    simulation = crowded_villages(0.002, until_s=30)
    assert not check(simulation.scenario, simulation.finish())


@pytest.mark.slow
def test_at_4_ms_they_keep_their_streams_say_what_they_lack_and_recover():
    simulation = crowded_villages(0.004, until_s=20)
    seconds_short = 0
    for second in range(1, 21):
        simulation.run_until(second)
        seconds_short += any(status.short_of_processor for status in statuses(simulation))
    assert seconds_short >= 5, "the burst of starts takes 10 s, and the busiest relay says so for much of that time"
    lines = simulation.finish()
    assert check(simulation.scenario, lines).keys() <= LATE_ANSWERS
    assert not any(line.state is State.STALLED for line in lines if isinstance(line, record.Rate))
    assert not any(status.short_of_processor or status.turn_gap_s for status in statuses(simulation))


@pytest.mark.parametrize(("pauses", "crash_after_s"), [(8, 12), (8, 0.05), (25, 0.05), (25, 4)])
def test_a_neighbour_that_has_stuttered_is_missed_as_soon_as_any_other(pauses, crash_after_s):
    """Its pauses could pass for a slow hop, which stretches the timeouts, and many of them for lossy air."""
    backbone = [link(ends, 20, channel=n) for n, ends in enumerate(pairwise("abcdefghi"))]
    stutter = [event for n in range(pauses) for event in (Pause(8 + 0.92 * n, "b"), Resume(8.9 + 0.92 * n, "b"))]
    crash = Crash(stutter[-1].t + crash_after_s, "b")
    scenario = mesh(
        backbone, start(1, "ai", ladder="news"), *stutter, crash, duration_s=45, control=Control(150, 20, 0.01)
    )
    _, lines = kept_promises(scenario)
    last = rates(lines, "s")[-1]
    assert last.state is State.STALLED
    assert last.t < crash.t + LONGEST_SILENCE_S
    assert next(rate.t for rate in rates(lines, "s") if rate.t > crash.t and rate.kbps < 4000) < crash.t + 1.5


def stuttering(seed):
    backbone = [link(ends, 20, channel=n) for n, ends in enumerate(pairwise("abcdefghi"))]
    begins = [8 + 0.03 * seed + 0.92 * n for n in range(8)]
    stutter = [event for t in begins for event in (Pause(t, "b"), Resume(t + 0.9, "b"))]
    scenario = mesh(backbone, start(1, "ai"), *stutter, duration_s=18, control=Control(150, 20, 0.01), seed=seed)
    return Simulation(scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a proved limit: see docs/protocol.md")
def test_a_stream_runs_on_through_a_relay_that_pauses_again_and_again_for_900_ms():
    """About one seed in six fails. A cut from the last link would take over 2 s to cross the route and a pause."""
    for seed in range(12):
        assert states(stuttering(seed).finish()) == {State.ACTIVE}


@pytest.mark.slow
def test_a_stream_runs_on_through_repeated_pauses_of_900_ms_in_most_runs():
    """It did in 2 of 40 while a pulse could wait through two pauses."""
    assert sum(states(stuttering(seed).finish()) == {State.ACTIVE} for seed in range(40)) >= 25


@pytest.mark.parametrize("seed", range(4))
def test_a_pulse_that_has_waited_through_one_pause_does_not_wait_through_the_next(seed, monkeypatch):
    """A neighbour may rightly give up on the relay, depending on its last heartbeat. But the lease must not end."""
    pulses, simulation = watch_pulses(monkeypatch), stuttering(seed)
    simulation.run_until(8)
    for _ in range(900):
        wait(simulation, 0.01)
        assert not pulses["a"].holders_of_leases_ending_by(simulation.hosts["a"].clock)


@pytest.mark.parametrize("pause_s", [1.1, 1.3])
def test_a_pause_of_its_home_stalls_a_stream_of_one_hop_no_more_often_beside_a_long_one(pause_s):
    links = [link("az", 20), *(link(ends, 20, channel=n) for n, ends in enumerate(pairwise("abcdefghi"), 2))]

    def is_stalled(at, *others):
        pause = Pause(at, "a"), Resume(at + pause_s, "a")
        scenario = mesh(links, start(0, "az", "near"), *others, *pause, duration_s=14)
        return State.STALLED in states(rates(Simulation(scenario).finish(), "near"))

    moments = [10 + n / 20 for n in range(7)]
    assert sum(is_stalled(at, start(0, "ai", "far")) for at in moments) <= sum(map(is_stalled, moments))


def test_a_flood_of_starts_across_a_slow_relay_stalls_none_of_the_streams_that_run():
    """As 3,000 starts would be on a server. Its neighbours are fast, so they send it all of them in one go."""
    backbone = [link(ends, 1000, channel=n) for n, ends in enumerate(pairwise("abc"))]
    starts = [start(0 if n < 5 else 5, "ac", f"s{n}", "tiny") for n in range(305)]
    scenario = mesh(backbone, *starts, duration_s=16, ladders={"tiny": TINY})
    _, lines = kept_promises(scenario, hazards=Hazards(processors=(SlowProcessor("b", begin=4, call_s=1e-5),)))
    assert states(lines) == {State.ACTIVE}


def test_a_run_that_counts_calls_does_not_depend_on_the_runs_before_it(monkeypatch):
    scenario = mesh(["ab"], start(0, "ab", ladder="new"), duration_s=3, ladders={"new": ((123, 45.0),)})
    hazards = Hazards(processors=(SlowProcessor("a", call_s=1e-4, is_measured=False),))
    first = Simulation(scenario, hazards).finish()
    gc.callbacks.append(lambda *_: None)  # as Hypothesis leaves one
    monkeypatch.setattr("airfare_lab.simulator.shard.COLLECT_AFTER", 20)
    try:
        assert Simulation(scenario, hazards).finish() == first
    finally:
        gc.callbacks.pop()


def flood_in_a_steady_state(seed, duration_s):
    backbone = [link(ends, 1000, channel=n) for n, ends in enumerate(pairwise("abc"))]
    starts = [start(0 if n < 5 else 15, "ac", f"s{n}", "tiny") for n in range(305)]
    scenario = mesh(backbone, *starts, seed=seed, duration_s=duration_s, ladders={"tiny": TINY})
    return scenario, Simulation(scenario, Hazards(processors=(SlowProcessor("b", begin=14, call_s=1e-5),))).finish()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/tests-that-lost-their-draw.md")
def test_such_a_flood_is_answered_in_time_although_it_comes_in_a_steady_state():
    for seed in range(1, 21):
        assert not check(*flood_in_a_steady_state(seed, duration_s=26))


def test_such_a_flood_breaks_no_other_promise_and_is_all_admitted_within_12_s():
    scenario, lines = flood_in_a_steady_state(seed=1, duration_s=27)
    assert check(scenario, lines).keys() <= {"answer"}
    assert [reply.result for reply in replies(lines)] == [Result.OK] * 305


@pytest.mark.slow
@pytest.mark.parametrize("ends", ["ac", "ca"])
def test_a_cut_overtakes_a_flood_of_starts_that_a_slow_relay_has_yet_to_read(ends):
    """The flood comes from the home's side, or from the same neighbour as the cut."""
    links = [link("ab", 1000, channel=1), link("bc", 1000, channel=2), link("cd", ((0, 20), (6, 6)), channel=3)]
    running = [start(0, "ad", f"running{n}", "news") for n in range(5)]
    flood = [start(5, ends, f"s{n}", "tiny") for n in range(600)]
    scenario = mesh(links, *running, *flood, duration_s=9, ladders=LADDERS | {"tiny": TINY})
    _, lines = kept_promises(scenario, hazards=Hazards(processors=(SlowProcessor("b", begin=4, call_s=6e-6),)))
    assert states(lines) == {State.ACTIVE}


def flood_beside_a_fade(slow, starts, call_s):
    """A film's first link fades at 8 s, while `slow` is seconds behind with the starts of 5 s."""
    links = [link("ab", 1000, channel=1), link("bc", 1000, channel=2), link("ad", ((0, 20), (8, 3)), channel=3)]
    running = [start(0, "ad", "film", "news"), start(0, "ca", "back", "news")]
    flood = [start(5, "ac", f"s{n}", "tiny") for n in range(starts)]
    scenario = mesh(links, *running, *flood, duration_s=14, ladders=LADDERS | {"tiny": TINY}, control=Control(20, 5))
    return Simulation(scenario, Hazards(processors=(SlowProcessor(slow, begin=4, call_s=call_s),))).finish()


@pytest.mark.slow
@pytest.mark.parametrize(("slow", "starts", "call_s"), [("a", 600, 1e-5), ("a", 150, 3e-5), ("b", 200, 3e-5)])
def test_a_relay_that_is_seconds_behind_with_its_work_is_still_heard(slow, starts, call_s):
    assert states(flood_beside_a_fade(slow, starts, call_s)) == {State.ACTIVE}


def test_a_cut_overtakes_the_starts_that_a_slow_home_has_yet_to_work_off():
    lines = flood_beside_a_fade("a", 300, 1e-5)
    assert next(rate.t for rate in rates(lines, "film") if rate.t > 8 and rate.kbps < 3000) < 9


def test_a_slow_home_says_something_to_every_request_within_10_s_of_its_arrival():
    """Its steps take 0.9 s, and its replica never answers."""
    simulation = Simulation(mesh(["ab"], start(0, "ab")))
    simulation.run_until(5)
    relay, began = simulation.relay("a"), simulation.hosts["a"].clock
    for n in range(100):
        relay.request(began, 1000 + n, Stop(f"s{n}"))
    outputs = [output for step in range(12) for output in relay.poll(began + 0.9 * step)]
    assert {output.ticket for output in outputs if isinstance(output, Answer)} == set(range(1000, 1100))


def test_a_fall_gets_no_grace_beside_a_swamped_relay_which_may_hold_the_cut_for_two_long_steps():
    links = [link("ab", channel=1), link("bc", channel=2), link("cd", ((0, 20), (8, 3)), channel=3)]
    hazards = Hazards(processors=(SlowProcessor("b", begin=5, end=7.5, event_s=1, longest_s=0.2),))
    _, lines = kept_promises(mesh(links, start(0, "ad", ladder="news"), duration_s=11), hazards=hazards)
    assert next(rate.t for rate in rates(lines, "s") if rate.t > 8 and rate.kbps < 3000) < 8 + 3 * HOP_S


def test_a_relay_that_is_slow_to_pass_on_the_end_of_a_suspicion_stalls_nothing():
    """The last hop loses a heartbeat or two, and at some time after that, a step of `b` takes 0.6 s."""
    links = [link(ends, channel=n) for n, ends in enumerate(pairwise("abcd"))]
    for tenths in range(12):
        long_step = SlowProcessor("b", begin=5 + tenths / 10, end=5.3 + tenths / 10, event_s=1, longest_s=0.6)
        hazards = Hazards(losses=(OneWayLoss("d", "c", 5, 5.4, 1),), processors=(long_step,))
        assert states(kept_promises(mesh(links, start(0, "ad"), duration_s=9), hazards=hazards)[1]) == {State.ACTIVE}


def test_a_slow_relay_with_hundreds_of_streams_withdraws_a_suspicion_before_it_has_raised_it_for_all():
    links = [link(ends, 1000, channel=n) for n, ends in enumerate(pairwise("abc"))]
    starts = [start(0, "ac", f"s{n}", "tiny") for n in range(400)]
    hazards = Hazards(losses=(OneWayLoss("c", "b", 6, 6.7, 1),), processors=(SlowProcessor("b", 6.3, call_s=8e-6),))
    simulation = Simulation(mesh(links, *starts, duration_s=9, ladders={"tiny": TINY[:1]}), hazards)
    assert states(simulation.finish()) == {State.ACTIVE}


@pytest.mark.parametrize("crash_at", [8, 8.1, 8.2])
def test_relays_that_take_the_longest_turns_report_a_break_within_the_usual_timeout(crash_at):
    slow = tuple(SlowProcessor(name, begin=3, end=7.5, event_s=1, longest_s=0.2) for name in "ab")
    scenario = mesh(["ab"], start(0, "ab", ladder="news"), Crash(crash_at, "b"), duration_s=12)
    simulation = Simulation(scenario, Hazards(processors=slow))
    simulation.run_until(crash_at - 0.01)
    assert {status.turn_gap_s for status in statuses(simulation)} == {MAX_TURN_GAP_S}
    *_, at_base, last = rates(simulation.finish(), "s")
    assert (at_base.kbps, last.state) == (500, State.STALLED)
    assert crash_at < at_base.t <= crash_at + SILENCE_S + HOP_S
    assert last.t <= crash_at + LONGEST_SILENCE_S + HOP_S


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 6])
def test_relays_that_take_8_ms_for_every_event_are_late_and_not_wrong(seed):
    simulation = crowded_villages(0.008, until_s=20, seed=seed)
    assert check(simulation.scenario, simulation.finish()).keys() <= {"answer"}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3, 9))
def test_the_steps_of_relays_that_take_12_ms_for_every_event_do_not_grow_until_they_fall_silent(seed, monkeypatch):
    steps, charge = [], Processor.charge

    def noted(*arguments):
        steps.append(charge(*arguments))
        return steps[-1]

    monkeypatch.setattr(Processor, "charge", noted)
    crowded_villages(0.012, until_s=20, seed=seed).run_until(20)
    assert MAX_TURN_GAP_S < max(steps) < LONGEST_SILENCE_S


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
def test_relays_that_take_20_ms_for_every_event_stall_no_stream():
    for seed in range(3, 13):
        assert State.STALLED not in states(crowded_villages(0.02, until_s=20, seed=seed).finish())


def test_a_burst_of_starts_at_a_starved_home_stalls_none_of_the_100_streams_that_run():
    links = [link(ends, 1000, channel=n) for n, ends in enumerate(pairwise("abc"))]
    starts = [start(0 if n < 100 else 6, "ac", f"s{n}", "tiny") for n in range(200)]
    scenario = mesh(links, *starts, duration_s=12, ladders={"tiny": TINY}, control=Control(2, 1))
    hazards = Hazards(processors=(SlowProcessor("a", begin=5, event_s=0.016),))
    assert states(Simulation(scenario, hazards).finish()) == {State.ACTIVE}


@pytest.mark.slow
@pytest.mark.parametrize("event_s", [0.008, 0.012])
def test_starved_relays_refuse_no_start_that_fits_admit_none_that_does_not_and_recover(event_s):
    """The busiest relay's steps take several seconds, so its neighbours cannot tell it from one that has died."""
    simulation = crowded_villages(event_s, until_s=20)
    assert check(simulation.scenario, simulation.finish()).keys() <= {"answer", "stall"}
    wait(simulation, 15)
    assert not any(status.turn_gap_s for status in statuses(simulation))


def test_a_start_across_a_relay_that_died_while_it_was_starved_is_refused_in_the_end():
    hazards = Hazards(processors=(SlowProcessor("b", begin=3, event_s=1, longest_s=0.3),))
    events = start(0, "ac"), Crash(8, "b"), start(9, "ac", "late")
    lines = Simulation(mesh(["ab", "bc"], *events, duration_s=25), hazards).finish()
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]


@pytest.mark.slow
@pytest.mark.parametrize("streams", [4, 200])
def test_a_relay_that_is_too_slow_at_everything_for_its_streams_still_carries_some(streams):
    starts = [start(0, "ac", f"s{n}", "tiny") for n in range(streams)]
    scenario = mesh(["ab", "bc"], *starts, duration_s=60, ladders={"tiny": TINY})
    simulation = Simulation(scenario, Hazards(processors=(SlowProcessor("b", begin=10, call_s=3e-4),)))
    simulation.run_until(57)
    assert any(simulation.grant(f"s{n}").state is State.ACTIVE for n in range(streams))


def with_long_steps(step_s, *events, until_s=40, duration_s=40):
    """From 10 s on, a step of `b` takes that long if it has ten events or more. It carries 40 streams.

    If the first event took all that time, the relay could not measure it, and would take it for a pause.
    """
    starts = [start(0, "ac", f"s{n}", "tiny") for n in range(40)]
    scenario = mesh(["ab", "bc"], *starts, *events, duration_s=duration_s, ladders={"tiny": TINY})
    slow = SlowProcessor("b", begin=10, end=until_s, event_s=step_s / 10, longest_s=step_s, is_measured=False)
    return Simulation(scenario, Hazards(processors=(slow,)))


@pytest.mark.slow
@pytest.mark.parametrize("step_s", [1, 1.2, 2.5, 5])
def test_a_relay_whose_steps_outlast_a_timeout_refuses_no_start_and_carries_all_streams_once_it_can(step_s):
    simulation = with_long_steps(step_s, start(45, "ac", "late", "tiny"), until_s=70, duration_s=90)
    simulation.run_until(80)
    assert {simulation.grant(f"s{n}").state for n in range(40)} == {State.ACTIVE}
    lines = simulation.finish()
    assert check(simulation.scenario, lines).keys() <= {"answer", "stall"}
    assert simulation.grant("late").state is State.ACTIVE
    assert Result.REFUSED not in {reply.result for reply in replies(lines)}


def test_a_relay_whose_steps_take_1200_ms_does_not_start_afresh_again_and_again():
    simulation, epochs = with_long_steps(1.2), set()
    simulation.watch(lambda host, _: host.name == "b" and epochs.add(epoch_of(host)))
    simulation.finish()
    assert len(epochs) <= 2


def with_slow_plans(monkeypatch, plan_s, *events, until_s=40, duration_s=40):
    """From 10 s on, a plan of the steward `b` takes a 40th of that time to count each stream. Also returns epochs."""
    starts = [start(0, "ac", f"s{n}", "tiny") for n in range(40)]
    scenario = mesh(["ab", "bc"], *starts, *events, duration_s=duration_s, ladders={"tiny": TINY})
    simulation = Simulation(scenario, Hazards(processors=(SlowProcessor("b", begin=10, end=until_s, event_s=1e-5),)))
    host, plan, epochs = simulation.hosts["b"], Allocator._plan, []

    def slow_plan(allocator):
        if allocator._clock is host.relay._roles.peers.clock:
            epochs.append(epoch_of(host))
            for path in allocator._zone.paths.values():
                host._processor._steps += round(2500 * plan_s)
                allocator._zone.recount(path)
        plan(allocator)

    monkeypatch.setattr(Allocator, "_plan", slow_plan)
    simulation.run_until(10)
    assert {each.relay.status().stewards[1] for each in simulation.hosts.values()} == {"b"}
    return epochs, simulation


@pytest.mark.slow
@pytest.mark.parametrize("plan_s", [1, 1.2, 2.5, 5])
def test_a_steward_whose_plans_outlast_a_timeout_stalls_no_stream_and_refuses_no_start(plan_s, monkeypatch):
    late = start(45, "ac", "late", "tiny")
    epochs, simulation = with_slow_plans(monkeypatch, plan_s, late, until_s=70, duration_s=90)
    lines = simulation.finish()
    assert states(lines) == {State.ACTIVE}
    assert len(set(epochs)) == 1
    assert check(simulation.scenario, lines).keys() <= {"answer"}
    assert [reply.result for reply in replies(lines)] == [Result.OK] * 41
    assert replies(lines)[-1].t > late.t + plan_s, "the start has waited for a slow plan"


def fade_at_a_slow_steward(streams, call_s, share_left, rival_mbps=None, steward="b", seed=1):
    """With `rival_mbps`, a link of one other stream falls to that, so no guard can end the overload by itself."""
    ladder = tuple((100 * n, 20 + 20 * n**0.5) for n in range(1, 13))
    roofs = [f"c{n}" for n in range(streams // 30)]
    links = [
        link("ab", ((0, streams), (25, streams * share_left))),
        *(link(("b", roof), 5 * streams) for roof in roofs),
    ]
    starts = [start(8 * n / streams, ("a", roofs[n % len(roofs)]), f"s{n}", "fine") for n in range(streams)]
    if rival_mbps:
        links.append(link("zb", ((0, 100), (25, rival_mbps))))
        starts.append(start(0, "zb"))
    if steward != "b":
        links.append(link(steward + "x", channel=6))
    ladders = LADDERS | {"fine": ladder}
    scenario = mesh(links, *starts, seed=seed, duration_s=35, ladders=ladders, control=Control(20, 5))
    slow = SlowProcessor(steward, begin=20, call_s=call_s)
    return scenario, Simulation(scenario, Hazards(processors=(slow,))).finish()


@pytest.mark.slow
@pytest.mark.parametrize(("streams", "call_s"), [(40, 1e-4), (1500, 3e-6)])
def test_a_fade_that_takes_a_slow_steward_over_a_second_to_plan_for_stalls_no_stream(streams, call_s):
    """The second processor is a sixth of a server's core."""
    scenario, lines = fade_at_a_slow_steward(streams, call_s, share_left=0.5)
    assert states(lines) == {State.ACTIVE}
    assert sum(rates(lines, each.stream)[-1].kbps for each in scenario.events) <= 0.95 * 500 * streams


@pytest.mark.slow
@pytest.mark.parametrize(("streams", "call_s"), [(40, 1e-4), (300, 1e-5)])
def test_a_slow_steward_preempts_in_time_although_it_must_also_cut_every_other_stream(streams, call_s):
    assert not check(*fade_at_a_slow_steward(streams, call_s, share_left=0.08))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/tests-that-lost-their-draw.md")
def test_a_steward_on_a_sixtieth_of_a_core_ends_an_overload_of_400_streams_within_2_s():
    for seed in range(1, 21):
        assert "overload" not in check(*fade_at_a_slow_steward(400, 3e-5, share_left=0.08, seed=seed))


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_that_overload_is_slight_after_2_s_and_over_soon(seed):
    scenario, lines = fade_at_a_slow_steward(400, 3e-5, share_left=0.08, seed=seed)
    assert [reply.result for reply in replies(lines)] == [Result.OK] * 400
    for breach in check(scenario, lines).get("overload", []):
        load, late_s = map(float, re.match(r"load up to (\S+) for (\S+) s", breach.what).groups())
        assert load < 0.97 and late_s < 0.7


@pytest.mark.slow
def test_a_steward_on_a_sixtieth_of_a_core_cuts_300_streams_within_2_s_for_a_rival_that_fades():
    assert "overload" not in check(*fade_at_a_slow_steward(400, 3e-5, share_left=1, rival_mbps=2))


@pytest.mark.slow
def test_a_steward_on_a_sixtieth_of_a_core_that_is_their_home_too_cuts_300_streams_within_2_s():
    assert not check(*fade_at_a_slow_steward(400, 3e-5, share_left=1, rival_mbps=2, steward="a"))


@pytest.mark.slow
def test_such_a_home_ends_the_overload_of_its_own_link_in_time_and_stalls_no_stream():
    assert not check(*fade_at_a_slow_steward(400, 3e-5, share_left=0.5, steward="a"))


@pytest.mark.slow
@pytest.mark.parametrize("call_s", [1e-4, 3e-4, 1e-3])
def test_however_slow_a_home_is_upper_layers_overload_no_group_for_2_s(call_s):
    assert "overload" not in check(*fade_at_a_slow_steward(120, call_s, share_left=1, rival_mbps=2, steward="a"))


@pytest.mark.slow
def test_the_senders_of_a_slow_home_keep_to_their_base_layers_until_it_has_passed_on_every_cut_from_afar():
    links = link("ab", 2000, channel=2), link("bc", 2000, channel=3), link("cd", ((0, 400), (25, 120)), channel=4)
    starts = [start(n / 50, "ad", f"s{n}", "fine") for n in range(400)]
    ladders = {"fine": tuple((100 * n, 20 + 20 * n**0.5) for n in range(1, 13))}
    scenario = mesh(links, *starts, duration_s=35, ladders=ladders, control=Control(100, 5))
    simulation, _ = kept_promises(scenario, hazards=Hazards(processors=(SlowProcessor("a", begin=20, call_s=3e-5),)))
    assert sum(simulation.grant(each.stream).kbps for each in starts) > 100_000


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each preemption takes the home's time")
def test_a_steward_on_a_sixtieth_of_a_core_that_is_their_home_too_preempts_100_of_400_streams_within_2_s():
    assert "overload" not in check(*fade_at_a_slow_steward(400, 3e-5, share_left=0.08, steward="a"))
