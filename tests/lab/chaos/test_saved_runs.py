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
def test_a_late_receipt_for_a_wobble_pins_no_stream():
    assert "optimum" not in play(84102002).broken


@pytest.mark.slow
def test_a_start_is_answered_although_it_needs_the_seats_of_streams_from_beyond_a_dead_relay():
    assert not play(72003409).broken


@pytest.mark.slow
def test_a_home_that_loses_its_disk_with_no_neighbour_in_reach_lists_its_streams_ten_minutes_after_it_has_one():
    assert not play(94000112).broken


@pytest.mark.slow
def test_a_start_at_a_home_whose_one_live_neighbour_is_new_to_it_waits_only_until_the_others_are_back():
    outcome = play(77501055)
    assert outcome.waiting and not outcome.broken


@pytest.mark.slow
@pytest.mark.parametrize("seed", [83807103, 83729020, 50083009087, 50083025077, 100083027069])
def test_no_stream_that_fits_is_preempted(seed):
    """In the first four, a steward preempts a start just as its home admits it. The last had a stale reading."""
    assert not play(seed).broken


@pytest.mark.slow
def test_other_streams_make_room_only_just_before_a_start_that_has_waited_for_ten_minutes():
    assert not play(50083017102).broken


@pytest.mark.slow
def test_a_start_gets_the_airtime_of_a_dead_relay_whose_receiver_is_far_from_the_steward():
    """That receiver always owes an answer to a roll call, because the start waits."""
    assert not play(100083027117).broken


@pytest.mark.slow
@pytest.mark.parametrize("seed", [100079003000, 100083506155, 100083514077, 100083530048, 100083011000])
def test_streams_get_their_base_layers_although_guards_stand_in_again_and_again(seed):
    assert not play(seed).broken


@pytest.mark.slow
@pytest.mark.parametrize("seed", [100084300004, 100084300046])
def test_a_stand_in_that_stays_in_office_rejoins_the_zone_whose_steward_it_had_given_up(seed):
    assert not play(seed).broken


@pytest.mark.slow
def test_a_start_that_has_waited_for_20_s_keeps_the_permits_that_it_has_gathered():
    assert "recovery" not in play(100083506022).broken


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/nineteen-wrong-runs.md")
def test_a_cap_is_answered_if_the_replicas_died_while_its_start_was_being_saved():
    assert "recovery" not in play(83831095).broken


@pytest.mark.slow
def test_a_stream_resumes_within_10_s_while_one_of_its_relays_keeps_going_in_and_out_of_another_zones_earshot():
    for losses_seed in None, 1, 2, 3, 4, 5:
        assert not play(100096100255, losses_seed).broken


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
@pytest.mark.parametrize(
    ("seed", "promise"),
    [
        pytest.param(100081003139, "stale", id="a pause beyond starved relays stalls its streams within 3 s"),
        pytest.param(100081011024, "recovery", id="a backlog of starts at starved stewards is answered"),
        pytest.param(79510048, "answer", id="a start is answered beside a rival that has gone out of reach"),
        pytest.param(100084400288, "recovery", id="a backlog is worked off while stewards take and leave office"),
    ],
)
def test_a_promise_of_time_is_kept_whichever_datagrams_are_lost(seed, promise):
    """At least one seed in three fails."""
    for losses_seed in None, *range(1, 20):
        assert promise not in play(seed, losses_seed).broken


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/nineteen-wrong-runs.md")
@pytest.mark.parametrize(
    ("seed", "promise"),
    [
        pytest.param(100084115181, "overload", id="rivals that meet again end their overload in time"),
        pytest.param(100084115184, "recovery", id="a backlog that crosses five zones is worked off"),
        pytest.param(100084119164, "recovery", id="a start is answered after new routes and a distant hub's takeover"),
    ],
)
def test_an_open_bug_of_one_saved_run_is_mended(seed, promise):
    assert promise not in play(seed).broken
