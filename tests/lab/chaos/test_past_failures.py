"""Every chaos run that has ever failed, as `airfare chaos --keep` saved it. To add one, copy it into `trials/`."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from airfare_lab.chaos.trial import load_trial
from airfare_lab.scenario import Restart, Start, StreamEvent
from tests.lab.chaos.lateness import breaches_within, check_promises, expect_late, replay
from tests.protocol.meshes import replies

pytestmark = pytest.mark.slow

DIPS_FOR_LATE_STARTS = Path(__file__).with_name("trials") / "5700141.trial.json"
TAKING_TURNS = Path(__file__).with_name("trials") / "204802810.trial.json"
TESTED_APART = {DIPS_FOR_LATE_STARTS, TAKING_TURNS}
TRIALS = sorted(set(Path(__file__).with_name("trials").glob("*.trial.json")) - TESTED_APART)
BESIDE_DEAD_RELAYS = "52001368.", "606600613."
WITH_A_LATE_START = {52001368, 606600613, 606800014, 910504773, 911405481}
WITH_A_LATE_START |= {606902353, 607601413}  # see journal/bugs/streams-counted-twice.md
WITH_A_LATE_START |= {62001377}  # see journal/bugs/news-of-a-restart-was-held-up.md
WITH_A_LATE_START |= {910502976, 28001870, 45100081}  # see journal/bugs/going-on-without-the-replicas.md
"""A replay is exact, but a change to the protocol's datagrams can tip a run into this list or out of it."""


@pytest.mark.parametrize("path", expect_late(TRIALS, WITH_A_LATE_START, lambda path: int(path.name.partition(".")[0])))
def test_a_run_that_once_failed_keeps_its_promises(path):
    check_promises(replay(load_trial(path)), most_s=45 if path.name.startswith(BESIDE_DEAD_RELAYS) else 30)


def test_starts_that_have_piled_up_are_all_answered_within_20_s_of_the_last_restart():
    outcome = replay(load_trial(Path(__file__).with_name("trials") / "62001377.trial.json"))
    events, answers = outcome.scenario.events, replies(outcome.lines)
    restarted_at = max(each.t for each in events if isinstance(each, Restart))
    in_time = {reply.event for reply in answers if reply.t <= restarted_at + 20}
    assert {n for n, each in enumerate(events) if isinstance(each, Start) and each.t <= restarted_at} <= in_time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/streams-counted-twice.md")
def test_the_last_of_35_short_streams_is_answered_within_10_s():
    outcome = replay(load_trial(TAKING_TURNS))
    breaches = [breach.what for each in outcome.broken.values() for breach in each]
    if outcome.late or not all("had no answer for 10." in what for what in breaches):
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/deals-that-survive-a-wobble.md")
@pytest.mark.parametrize("seed", [913205990])
def test_utility_does_not_dip_when_a_wobble_stops(seed):
    outcome = replay(load_trial(Path(__file__).with_name("wobbles-that-stop") / f"{seed}.trial.json"))
    if outcome.broken.keys() - {"optimum"}:
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/deals-that-survive-a-wobble.md")
def test_utility_does_not_dip_when_the_wobble_stops_for_two_streams_that_were_admitted_at_once():
    """The whole trial has this dip too, but unjudged: one of the two waits beside a dead relay until just before it."""
    trial = load_trial(Path(__file__).with_name("trials") / "910604872.trial.json")
    events = (each for each in trial.scenario.events if isinstance(each, StreamEvent) and each.stream in ("s2", "s4"))
    outcome = replay(replace(trial, scenario=replace(trial.scenario, events=tuple(events), duration_s=80)))
    if outcome.broken.keys() - {"optimum"}:
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()


def test_utility_does_not_dip_when_starts_that_have_waited_40_s_get_their_air():
    outcome = replay(load_trial(DIPS_FOR_LATE_STARTS))
    if outcome.broken.keys() - {"optimum"}:
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-dip-before-a-late-start.md")
def test_utility_does_not_dip_in_the_second_before_a_late_start_is_admitted():
    outcomes = [replay(load_trial(path)) for path in sorted(Path(__file__).with_name("starts-that-wait").iterdir())]
    if others := [outcome.describe() for outcome in outcomes if outcome.broken.keys() - {"optimum"}]:
        pytest.fail("\n".join(others))
    assert not any(outcome.broken for outcome in outcomes)


def test_a_start_that_was_shown_before_a_power_cut_is_answered_although_the_air_is_full_afterwards():
    """Later changes to admission have changed this run. They do not mend journal/bugs/listed-and-then-refused.md."""
    outcome = replay(load_trial(Path(__file__).with_name("starts-with-no-room") / "50002507.trial.json"))
    if outcome.broken.keys() - {"answer", "recovery"}:
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/listed-and-then-refused.md")
def test_a_start_that_was_shown_after_its_homes_crash_is_answered_although_it_gets_no_air():
    outcome = replay(load_trial(Path(__file__).with_name("starts-with-no-room") / "440000483.trial.json"))
    assert not breaches_within(outcome, answer=None, recovery=None)


def test_utility_is_near_the_optimum_while_a_cap_waits_for_a_dead_replica():
    outcome = replay(load_trial(Path(__file__).with_name("caps-that-wait") / "3220657.trial.json"))
    if outcome.broken.keys() - {"optimum"}:
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()


@pytest.mark.parametrize("show_versions", [True, False])
def test_a_stream_whose_home_died_with_its_ok_resumes_in_time_among_waiting_starts(show_versions):
    trial = load_trial(Path(__file__).with_name("never-followed") / "8810033.trial.json")
    habits = replace(trial.hazards.habits, show_versions=show_versions)
    outcome = replay(replace(trial, hazards=replace(trial.hazards, habits=habits)))
    if outcome.broken.keys() - {"stall"}:
        pytest.fail(outcome.describe())
    assert not outcome.broken, outcome.describe()


@pytest.mark.parametrize("seed", range(48, 248))
def test_a_stream_whose_home_died_with_its_ok_resumes_in_time_whichever_datagrams_are_lost(seed):
    trial = load_trial(Path(__file__).with_name("never-followed") / "8810033.trial.json")
    assert "stall" not in replay(replace(trial, scenario=replace(trial.scenario, seed=seed))).broken


@pytest.mark.parametrize("seed", [28, 95, 283, 326, 337])
def test_no_start_is_squeezed_in_beside_a_relay_that_crashes_just_after_its_link_has_faded(seed):
    trial = load_trial(Path(__file__).with_name("a-crash-just-after-a-fade.trial.json"))
    assert "squeezed" not in replay(replace(trial, scenario=replace(trial.scenario, seed=seed))).broken


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/refused-for-a-short-silence.md")
def test_a_start_is_refused_in_time_although_the_dead_relay_on_its_route_was_paused_just_before_it_died():
    outcome = replay(load_trial(Path(__file__).with_name("behind-and-then-dead") / "31000323.trial.json"))
    assert not breaches_within(outcome, answer=16), outcome.describe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/three-late-chaos-runs.md")
@pytest.mark.parametrize(
    ("seed", "late"),
    [(50009413, {"stall": 5, "recovery": None}), (50009766, {"base": 3}), (50014187, {"answer": 15})],
    ids=["debt", "cut", "starts"],
)
def test_a_run_that_was_late_is_in_time(seed, late):
    outcome = replay(load_trial(Path(__file__).with_name("late-news") / f"{seed}.trial.json"))
    assert not breaches_within(outcome, **late), outcome.describe()


UNTRACED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/untraced-chaos-runs.md")


def replay_untraced(seed, **most_s):
    outcome = replay(load_trial(Path(__file__).with_name("untraced") / f"{seed}.trial.json"))
    return breaches_within(outcome, **most_s)


def test_a_start_that_fits_is_not_refused_for_a_seat_that_is_about_to_expire():
    assert not replay_untraced(50019888)


def test_a_start_that_somebody_asks_about_while_its_home_catches_up_is_answered():
    assert not replay_untraced(50016850)


@UNTRACED
def test_starts_and_resumptions_are_in_time_after_many_crashes():
    bounds = {
        50001329: {"answer": 12},
        50005252: {"answer": 12},
        50017152: {"stall": 25, "recovery": None},
        50019245: {"stall": 5},
        50019298: {"stall": 5},
        51000087: {"recovery": None},
        71000422: {"stall": 26},
        71001764: {"resume": None},
        127700060: {"answer": 13},
    }
    assert not [seed for seed, most_s in bounds.items() if replay_untraced(seed, **most_s)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/an-only-voter-died.md")
def test_a_home_saves_with_its_live_neighbour_although_its_only_voter_died_before_that_one_could_vote():
    assert "recovery" not in replay_untraced(70006364, optimum=None, recovery=None, answer=None)
