"""Whole chaos runs that once failed. Each has faults that no small scenario in `scenarios/` has kept."""

import math
import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from airfare_lab.chaos import replay
from airfare_lab.chaos.trial import load_trial

SEEDS = 3220657, 50002507, 50016850, 70006752, 77001033, 304600116, 606600613, 606700168, 717400596
MAY_WAIT_S = {606600613: 45} | dict.fromkeys([3220657, 50002507, 50016850], math.inf)
"""In these runs a request waits beside a relay that is dead or silent."""


def play(seed, losses_seed=None):
    trial = load_trial(Path(__file__).with_name("trials") / f"{seed}.trial.json")
    trial = replace(trial, scenario=replace(trial.scenario, seed=losses_seed or trial.scenario.seed))
    return replay(trial, prolong=trial.scenario.duration_s == trial.timetable.duration_s)


@pytest.mark.slow
@pytest.mark.parametrize("seed", SEEDS)
def test_a_run_that_once_failed_keeps_its_promises(seed):
    outcome = play(seed)
    assert not outcome.broken, outcome.describe()
    assert seed in MAY_WAIT_S or not (outcome.late or outcome.waiting)
    waits_s = [float(each) for late in outcome.late for each in re.findall(r" for ([\d.]+) s", late.what)]
    assert max(waits_s, default=0) <= MAY_WAIT_S.get(seed, 0)


@pytest.mark.slow
def test_a_home_with_an_old_disk_saves_a_cap_although_one_of_its_two_neighbours_then_dies():
    """Whether the bug shows depends on which datagrams are lost."""
    for losses_seed in None, 1, 2, 3:
        outcome = play(3220657, losses_seed)
        assert not (outcome.waiting or outcome.broken)


@pytest.mark.slow
def test_a_wobble_preempts_no_stream_for_the_stand_in_of_an_unheard_rival():
    assert "preemption" not in play(100072100014).broken


@pytest.mark.slow
def test_a_start_is_answered_although_it_needs_the_seats_of_streams_from_beyond_a_dead_relay():
    assert not play(72003409).broken


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
def test_a_home_that_loses_its_disk_with_no_neighbour_in_reach_lists_its_streams_ten_minutes_later():
    broken = play(94000112).broken
    if broken.keys() - {"driver"}:
        pytest.fail(f"more than the known bug: {broken}")
    assert not broken


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
def test_a_stream_resumes_within_10_s_while_one_of_its_relays_keeps_going_in_and_out_of_another_zones_earshot():
    for losses_seed in None, 1, 2, 3, 4, 5:
        broken = play(100096100255, losses_seed).broken
        if broken.keys() - {"stall", "recovery", "answer", "resume"}:
            pytest.fail(f"more than the known bug: {broken}")
        assert not broken


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
@pytest.mark.parametrize(
    ("seed", "promise"),
    [
        pytest.param(100081003139, "stale", id="a pause beyond starved relays stalls its streams within 3 s"),
        pytest.param(100081011024, "recovery", id="a backlog of starts at starved stewards is answered"),
        pytest.param(100079003000, "stall", id="a stream resumes while stewards succeed each other"),
        pytest.param(79510048, "answer", id="a start is answered beside a rival that has gone out of reach"),
        pytest.param(77501055, "recovery", id="a start is answered by a home whose one live neighbour is new to it"),
    ],
)
def test_a_promise_of_time_is_kept_whichever_datagrams_are_lost(seed, promise):
    """At least one seed in three fails."""
    for losses_seed in None, *range(1, 20):
        assert promise not in play(seed, losses_seed).broken
