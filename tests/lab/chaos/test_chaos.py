import math
import os
import subprocess
import sys
from contextlib import closing, suppress
from functools import partial

import pytest

from airfare_lab import record, scenario
from airfare_lab.chaos import crowds, far_rivals, replay, run, stage, trunks
from airfare_lab.chaos.batch import run_many
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.chaos.trial import FIRST_FRESH_SEED, Climate, Trial, draw_trial, save_trial
from airfare_lab.simulator.hazards import Habits, Hazards
from tests.lab.chaos.lateness import check_promises
from tests.lab.chaos.plants import PLANTS, answer_before_catching_up, run_with
from tests.protocol.meshes import link, mesh, replies, start

MOST_JOBS = 8


def outcomes_of(seeds, play=run):
    return closing(run_many(seeds, jobs=min(len(os.sched_getaffinity(0)), len(seeds), MOST_JOBS), play=play))


def first_failure(plant):
    with outcomes_of(range(1, 400), partial(run_with, plant)) as outcomes:
        return next((outcome for outcome in outcomes if PLANTS[plant] in outcome.broken), None)


def check_batch(seeds, late_share, overdue_share=0.0, most_s=math.inf):
    """No run may answer wrongly. A share may wait within the known bounds, and a smaller share may miss a deadline."""
    overdue, late = [], []
    with outcomes_of(seeds) as outcomes:
        for outcome in outcomes:
            scenario.check(outcome.scenario)
            assert not outcome.is_wrong, outcome.describe()
            if most_s < math.inf:
                with suppress(TimeoutError):  # Known waits are counted below.
                    check_promises(outcome, most_s)
            overdue += [outcome.describe()] if outcome.broken else []
            late += [outcome.seed] if outcome.late or outcome.waiting else []
    assert len(overdue) <= overdue_share * len(seeds), "\n".join(overdue)
    assert len(late) <= late_share * len(seeds), late


@pytest.mark.parametrize("seed", range(1, 21))
def test_a_run_of_chaos_keeps_its_promises(seed):
    outcome = run(seed)
    assert not outcome.broken, outcome.describe()


@pytest.mark.slow
def test_120_runs_of_chaos_keep_their_promises_and_at_most_one_has_a_known_wait():
    check_batch(range(1, 121), late_share=0.01, most_s=30)


@pytest.mark.slow
def test_senders_that_hang_up_beside_onlookers_are_never_late_in_the_first_eight_runs():
    check_batch(range(FIRST_FRESH_SEED, FIRST_FRESH_SEED + 8), late_share=0)


@pytest.mark.slow
def test_senders_that_hang_up_beside_onlookers_get_no_wrong_answer_and_are_seldom_late():
    check_batch(range(FIRST_FRESH_SEED, FIRST_FRESH_SEED + 100), late_share=0.1, overdue_share=0.01)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(trunks.FIRST_SEED, trunks.FIRST_SEED + 8))
def test_a_busy_trunk_keeps_its_promises(seed):
    check_batch([seed], late_share=0)


@pytest.mark.slow
@pytest.mark.parametrize("number", [2, 9, 1221, 1386, 1405])
def test_a_crowd_keeps_its_promises(number):
    """The last three once missed the optimum. See journal/the-optimum-among-crowds.md."""
    check_batch([crowds.SEEDS[number]], late_share=0)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/the-optimum-among-crowds.md")
def test_a_crowd_that_still_misses_the_optimum_reaches_it():
    check_batch([crowds.SEEDS[1695]], late_share=0)


@pytest.mark.slow
def test_far_rivals_keep_their_promises_in_a_fade():
    check_batch([far_rivals.SEEDS[2]], late_share=0)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.parametrize("number", [4, 1255], ids=["a late overload as they meet", "a needless preemption"])
def test_an_open_bug_among_far_rivals_is_mended(number):
    check_batch([far_rivals.SEEDS[number]], late_share=0)


def test_a_run_goes_on_until_a_relay_that_nobody_remembers_has_answered():
    links = [link("ab", ((0, 0), (10, 40))), link("bc")]
    lonely = mesh(links, scenario.Crash(3, "a"), scenario.Restart(5, "a", "empty"), start(30, "ac"), duration_s=50)
    outcome = replay(
        Trial(Climate.FAIR, Timetable(((0, 10),), 50, 50), lonely, Hazards(habits=Habits(new_names=False))),
        prolong=True,
    )
    assert not outcome.broken
    assert [(reply.result, 600 < reply.t < 620) for reply in replies(outcome.lines)] == [("ok", True)]


def test_the_fixed_batch_meets_every_climate():
    assert {draw_trial(seed).climate for seed in range(1, 121)} == set(Climate) - {Climate.STARVED}


@pytest.mark.slow
@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_bug_is_found(plant):
    assert first_failure(plant)


@pytest.mark.slow
def test_a_failure_says_how_to_replay_it_and_replays(monkeypatch, tmp_path):
    answer_before_catching_up(monkeypatch)
    outcome = first_failure(answer_before_catching_up)
    assert f"airfare chaos --seed {outcome.seed} --runs 1" in outcome.describe()
    assert "restart" in outcome.story()
    outcome.save(tmp_path)
    assert record.read(tmp_path / f"{outcome.seed}.jsonl") == run(outcome.seed).lines


@pytest.mark.slow
def test_a_staged_run_can_be_stepped_through_and_comes_out_the_same():
    simulation = stage(3)
    for t in range(20):
        simulation.run_until(t)
    assert simulation.finish() == run(3).lines


@pytest.mark.slow
def test_a_run_does_not_depend_on_the_hash_seed():
    code = "from airfare_lab.chaos import run; print([run(seed).lines for seed in range(1, 6)])"
    printed = {
        subprocess.check_output([sys.executable, "-c", code], env=os.environ | {"PYTHONHASHSEED": seed})
        for seed in "12"
    }
    assert len(printed) == 1


@pytest.mark.slow
def test_the_command_runs_a_batch_on_several_cores():
    command = [sys.executable, "-m", "airfare", "chaos", "--runs", "4", "--jobs", "2"]
    assert subprocess.check_output(command, text=True) == "All 4 runs kept their promises.\n"


@pytest.mark.slow
def test_the_command_does_not_pass_a_run_in_which_a_start_was_late(tmp_path):
    """Few seeds are late, so the command is given a scenario with a dead relay whose link nobody can reach."""
    events, trial = (start(0, "bB", "rival"), scenario.Crash(5, "b"), start(10, "aA")), tmp_path / "late.json"
    beside_the_dead = mesh(["aA", "bB"], *events, hears=(scenario.Hearing("a", "b", 1),), duration_s=60)
    save_trial(Trial(Climate.FAIR, Timetable((), 60, 60), beside_the_dead, Hazards()), trial)
    program = (
        "import pathlib, runpy; from airfare_lab.chaos import batch, trial;"
        f"batch.run = lambda seed, policy: batch.replay(trial.load_trial(pathlib.Path({str(trial)!r})));"
        "runpy.run_module('airfare', run_name='__main__')"
    )
    command = [sys.executable, "-c", program, "chaos", "--runs", "1", "--jobs", "1"]
    result = subprocess.run(command, text=True, capture_output=True, check=False)
    assert (result.returncode, "answered late" in result.stdout) == (3, True)
