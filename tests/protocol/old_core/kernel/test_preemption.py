"""Groups that each apply the rule of preemption to their own air agree on one outcome."""

from itertools import product
from random import Random

import pytest

from airfare.protocol.constants import COMEBACK_S, MAX_LOAD, RESUME_LIMIT, RESUME_S, ROOMY_LIMIT
from airfare.protocol.kernel.preemption import Base, hold_down, runs

GROUPS = 3


def random_streams(rng, count):
    """In rank order, each with its airtime in the groups that it crosses. No sum falls within the margin to resume."""
    groups = [rng.sample(range(GROUPS), rng.randint(1, GROUPS)) for _ in range(count)]
    return [{group: rng.randint(1, 7) / 10 for group in crossed} for crossed in groups]


def by_the_rule(streams):
    """As one who saw the whole mesh would decide."""
    loads, running = [0.0] * GROUPS, []
    for stream in streams:
        running.append(all(loads[group] + airtime <= MAX_LOAD for group, airtime in stream.items()))
        for group, airtime in stream.items() if running[-1] else ():
            loads[group] += airtime
    return running


def verdicts_of(group, streams, contends):
    inside = [rank for rank, stream in enumerate(streams) if group in stream]
    bases = [Base(streams[rank][group], streams[rank][group] * contends[rank], not contends[rank]) for rank in inside]
    return dict(zip(inside, runs([base] for base in bases), strict=True))


def contending(streams, verdicts):
    return [all(verdicts[group][rank] for group in stream) for rank, stream in enumerate(streams)]


def test_the_only_outcome_on_which_all_groups_agree_is_the_rules():
    rng = Random(1)
    for _ in range(60):
        streams, stable = random_streams(rng, 5), []
        for contends in map(list, product((False, True), repeat=5)):
            if contending(streams, [verdicts_of(group, streams, contends) for group in range(GROUPS)]) == contends:
                stable.append(contends)
        assert stable == [by_the_rule(streams)]


def test_groups_reach_it_from_anywhere_in_any_order_on_stale_news():
    """In each round every group rules once, on what it was told as the round began or on what is so by its turn."""
    rng = Random(2)
    for _ in range(150):
        streams = random_streams(rng, 7)
        verdicts = [{rank: rng.random() < 0.5 for rank in range(7)} for _ in range(GROUPS)]
        for _ in streams:
            stale = contending(streams, verdicts)
            for group in rng.sample(range(GROUPS), GROUPS):
                news = [rng.choice(each) for each in zip(stale, contending(streams, verdicts), strict=True)]
                verdicts[group] = verdicts_of(group, streams, news)
        assert contending(streams, verdicts) == by_the_rule(streams)


def test_a_stream_runs_up_to_the_limit_but_comes_back_only_with_a_margin():
    assert runs([[Base(MAX_LOAD, MAX_LOAD, preempted=False)]]) == [True]
    assert runs([[Base(MAX_LOAD, MAX_LOAD, preempted=True)]]) == [False]
    assert runs([[Base(RESUME_LIMIT, RESUME_LIMIT, preempted=True)]]) == [True]


def test_the_paths_of_one_stream_are_judged_alone_and_the_larger_counts_against_those_below():
    moving = [Base(0.6, 0.6, preempted=False), Base(0.5, 0.5, preempted=True)]
    assert runs([moving, [Base(0.4, 0.4, preempted=False)], [Base(0.3, 0.3, preempted=False)]]) == [
        True,
        True,
        False,
        True,
    ]


def test_a_stream_that_only_just_fits_must_fit_at_the_lowest_recent_capacities_too():
    def waiting(airtime, extra_at_lowest):
        return [Base(airtime, 0, preempted=True, extra_at_lowest=extra_at_lowest)]

    assert runs([waiting(0.9, 0.04)]) == [True]
    assert runs([waiting(0.9, 0.05)]) == [False]
    assert runs([waiting(ROOMY_LIMIT, 5)]) == [True]
    above = [Base(0.4, 0.4, preempted=False, extra_at_lowest=0.02)]
    assert runs([above, above, waiting(0.1, 0.005)])[-1]
    assert not runs([above, above, waiting(0.1, 0.007)])[-1]


def test_a_stream_that_does_not_contend_adds_no_surge():
    elsewhere = [Base(0.4, 0, preempted=False, extra_at_lowest=5)]
    assert runs([elsewhere, [Base(RESUME_LIMIT, 0, preempted=True)]]) == [True, True]


def test_a_hold_down_follows_a_second_preemption_and_leaves_time_to_come_back():
    assert hold_down(1, 1, 0.18) == 0
    assert hold_down(2, 1, 0.18) == pytest.approx(RESUME_S - COMEBACK_S)
    assert hold_down(2, 8, 0.18) == pytest.approx(RESUME_S - COMEBACK_S - 14 * 0.18)
    assert hold_down(2, 8, 1) == 0
