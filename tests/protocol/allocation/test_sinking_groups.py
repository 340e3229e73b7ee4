"""A group that base layers fill, while its links fade faster than preemptions reach the senders."""

from itertools import groupby

import pytest

from airfare.protocol.allocation.facts import Clearance
from airfare.protocol.constants import MAX_LOAD, REACTION_S
from airfare.protocol.wire import Obstacle
from tests.protocol.allocation.bench import Bench

STEP_S = 0.1
FLAT = ((500, 50),)


@pytest.fixture
def full():
    bench = Bench()
    for ends in "ab", "bc":
        bench.link(ends, 250_000)
    for _ in range(200):
        bench.start("abc", FLAT, delay_s=0.25)
    bench.run(2)
    for ends in "ab", "bc":
        bench.link(ends, 211_000)
    bench.run(10)
    assert all(path.sending for path in bench.rulings)
    return bench


def creep(bench):
    """The links rise and fall in turns, and their load creeps up by 2% a second. Returns whether it was over."""
    over = []
    for step in range(40):
        swing = 0.03 if step // 5 % 2 else -0.03
        bench.link("ab", 211_000 / (1 + 0.002 * step + swing))
        bench.link("bc", 211_000 / (1 + 0.002 * step - swing))
        bench.run(STEP_S)
        over.append(bench.load("ab", "bc") > MAX_LOAD)
    return over


def test_a_base_load_that_creeps_up_in_fading_air_is_not_over_its_limit_for_two_seconds(full):
    spells = [STEP_S * len(list(steps)) for is_over, steps in groupby(creep(full)) if is_over]
    assert 0 < max(spells) < REACTION_S


def test_streams_that_were_preempted_for_a_margin_resume_once_the_air_has_settled(full):
    creep(full)
    full.run(6)
    assert 0.94 < full.load("ab", "bc") <= MAX_LOAD


def test_a_single_fall_preempts_no_more_streams_than_it_must(full):
    full.link("ab", 230_000)
    full.link("bc", 180_000)
    full.run(1.5)
    assert 0.945 < full.load("ab", "bc") <= MAX_LOAD


def test_a_deep_dip_that_is_over_preempts_nobody_in_a_later_overload():
    bench = Bench()
    bench.link("ab", 10_000)
    paths = [bench.start("ab", FLAT, delay_s=0.5) for _ in range(8)]
    bench.run(10)
    for kbps, seconds in (700, 1), (10_000, 1.7), (4000, 0.4), (3500, 0.4), (3000, 0.4), (2500, 0.4):
        bench.link("ab", kbps)
        bench.run(seconds)
    assert all(path.sending for path in paths[:4])


@pytest.mark.parametrize(("then_kbps", "running"), [(990, 2), (700, 1)])
def test_a_new_steward_waits_for_its_roll_call_before_it_preempts_unless_another_deep_fall_comes(then_kbps, running):
    bench = Bench()
    bench.link("ab", 2000)
    paths = [bench.start("ab", FLAT) for _ in range(2)]
    bench.run(2)
    bench.cleared = Clearance.NOTHING
    bench.allocator.inherit_fall(bench.clock.now)
    for kbps in 1000, then_kbps:
        bench.link("ab", kbps)
        bench.run(0.4)
    assert sum(path.sending for path in paths) == running


@pytest.mark.parametrize("may_send", [1, 0])
def test_of_two_overdue_starts_that_fit_one_at_a_time_one_is_preempted_only_if_both_may_send(may_send):
    bench = Bench()
    bench._obey = lambda path: None
    bench.link("ab", 2000)
    paths = [bench.start("ab", FLAT) for _ in range(2)]
    bench.run(0.5)
    assert [path.held for path in paths] == [1, 1]
    for path in paths:
        bench.change(path, sending=may_send)
    bench.link("ab", 800)
    bench.run(1.8)
    assert [bench.rulings[path].obstacle is Obstacle.PREEMPTED for path in paths] == [False, bool(may_send)]
