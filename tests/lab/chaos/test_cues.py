"""A fault with a cue lands at its moment however the timing shifts, and a cue that never comes fails the run."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import State
from airfare_lab.chaos import replay
from airfare_lab.chaos.aim import aim
from airfare_lab.chaos.cues import Cued, Dip, Granted, Ok, Wrote
from airfare_lab.chaos.shrink import Shrinker, Verdict
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.chaos.trial import Climate, Trial, load_trial, save_trial
from airfare_lab.scenario import Cap, Control, Crash, Pause, Restart, Resume, Start
from airfare_lab.simulator.hazards import Hazards
from tests.protocol.meshes import chain, mesh, rates, replies, start

JUST_AFTER_S = 1e-5


def trial(*cued, events=(), delay_ms=150):
    scenario = mesh(chain("abcd"), start(1, "ac"), *events, control=Control(delay_ms, 20), duration_s=20)
    return Trial(Climate.FAIR, Timetable((), 20, 20), scenario, Hazards(), cued=cued)


def bounce(t, relay="a"):
    return Crash(t, relay), Restart(t + 2, relay)


def crashed_at(outcome):
    return next(each.t for each in outcome.scenario.events if isinstance(each, Crash))


@pytest.mark.parametrize("delay_ms", [20, 90, 150])
def test_a_crash_that_waits_for_an_ok_follows_it_at_any_delay(delay_ms):
    outcome = replay(trial(Cued(Ok("s"), bounce(JUST_AFTER_S)), delay_ms=delay_ms))
    assert crashed_at(outcome) - replies(outcome.lines)[0].t == pytest.approx(JUST_AFTER_S, abs=1e-6)
    assert not outcome.broken


def test_a_crash_at_the_instant_of_an_ok_keeps_it_from_the_sender():
    outcome = replay(trial(Cued(Ok("s"), bounce(0))))
    assert replies(outcome.lines)[0].t > crashed_at(outcome) + 2


def test_a_write_for_a_cap_is_a_cue_only_between_that_cap_and_its_ok():
    outcome = replay(trial(Cued(Wrote("s", "b", "cap 500"), bounce(0.001, "b")), events=[Cap(8, "s", 500)]))
    assert 8.15 < crashed_at(outcome) < 10 < replies(outcome.lines)[1].t


def test_a_dip_that_waits_for_a_grant_preempts_the_stream():
    outcome = replay(trial(Cued(Granted("s", State.ACTIVE), dips=(Dip("a", "b", 0.5, 6, 0.3),))))
    assert [rate.state for rate in rates(outcome.lines, "s")] == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]


def test_a_cue_that_never_comes_fails_the_run():
    outcome = replay(trial(Cued(Granted("s", State.PREEMPTED), bounce(0))))
    assert outcome.broken.keys() == {"cue"} and outcome.is_wrong


def test_a_trial_with_cues_is_the_same_after_it_is_saved_and_loaded(tmp_path):
    cued = trial(Cued(Wrote("s", "b"), bounce(0.001, "b"), (Dip("a", "b", 1, 2, 0.3),)))
    save_trial(cued, tmp_path / "trial.json")
    assert load_trial(tmp_path / "trial.json") == cued


def test_a_fault_at_a_clock_time_is_given_the_cue_that_it_followed():
    timed = replay(trial(Cued(Ok("s"), bounce(JUST_AFTER_S))))
    assert aim(timed.trial, timed.seen, loosely=False).cued == (Cued(Ok("s"), bounce(JUST_AFTER_S)),)


def test_a_run_is_shrunk_to_the_stream_and_the_fault_that_it_needs():
    def stalls_at_once(candidate):
        outcome = replay(candidate)
        told = [rate.t for rate in rates(outcome.lines, "s")]
        is_shown = not outcome.broken and len(told) > 1 and told[1] - told[0] < 0.001
        return Verdict(told[1] if is_shown else None, outcome.seen)

    noise = start(2, "db", "other"), Pause(9, "d"), Resume(10, "d")
    small = Shrinker(replay(trial(Cued(Ok("s"), bounce(JUST_AFTER_S)), events=noise)).trial, stalls_at_once).shrink()
    assert [(type(each), each.stream) for each in small.scenario.events] == [(Start, "s")]
    assert [(each.cue, each.events[0]) for each in small.cued] == [(Ok("s"), Crash(JUST_AFTER_S, "a"))]
    assert [site.id for site in small.scenario.relays] == ["a", "b", "c"]
    assert stalls_at_once(replace(small, scenario=replace(small.scenario, control=Control(70, 20)))).failed_at
