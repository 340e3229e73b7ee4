import pytest

from airfare.lab.scenario import Hearing, Pause
from airfare.model.stream import State


@pytest.mark.parametrize(("mbps", "broken"), [(1.1, set()), (1.12, {"refusal"})])
def test_a_refusal_needs_a_base_load_over_ninety_percent(story, mbps, broken):
    story.link("ab", mbps=mbps)
    story.start(1, "s", "ab")
    story.start(10, "t", "ab", result="refused")
    assert story.broken() == broken


@pytest.mark.parametrize(("mended", "broken"), [(4.5, set()), (3.5, {"refusal"})])
def test_a_recent_fade_excuses_a_refusal(story, mended, broken):
    story.link("ab", (2, 0.5), (mended, 10))
    story.start(10, "s", "ab", result="refused")
    assert story.broken() == broken


def test_refused_starts_do_not_excuse_each_other(story):
    story.link("ab", mbps=0.8)
    story.start(10, "s", "ab", result="refused")
    story.start(10, "t", "ab", result="refused")
    assert story.broken() == {"refusal"}


def test_a_start_on_a_broken_route_may_be_refused(story):
    story.link("bc", (5, 0), channel=1)
    story.start(10, "s", "abc", result="refused")
    assert story.broken() == set()


@pytest.mark.parametrize(
    ("victim", "late_start", "late_priority", "broken"),
    [
        ("late", 2, 0, set()),
        ("early", 2, 0, {"preemption"}),
        ("early", 1.2, 0, set()),
        ("early", 2, 1, set()),
        ("late", 2, 1, {"preemption"}),
    ],
)
def test_preemption_goes_by_rank(story, victim, late_start, late_priority, broken):
    story.link("ab", (10, 0.9))
    story.start(1, "early", "ab")
    story.start(late_start, "late", "ab", priority=late_priority)
    story.tell(11, victim, State.PREEMPTED)
    assert story.broken() == broken


def test_no_start_may_evict(story):
    story.link("ab", mbps=0.9)
    story.start(1, "humble", "ab")
    story.tell(20.2, "humble", State.PREEMPTED)
    story.start(20, "grand", "ab", priority=5)
    assert story.broken() == {"preemption"}


def test_a_link_that_is_down_preempts_nobody(story):
    story.link("ab", (10, 0))
    story.start(1, "s", "ab")
    story.tell(11, "s", State.PREEMPTED)
    assert story.broken() == {"preemption"}


def test_a_passing_route_that_a_stream_never_used_is_no_reason_to_preempt_it(story):
    story.reroute_s = 0
    story.link("ab", (10, 0), (11, 10))
    story.link("ac", channel=7, cost=5, mbps=0.4)
    story.start(1, "s", "abc")
    story.tell(10.5, "s", State.STALLED)
    story.tell(12.0000006, "s", State.PREEMPTED)
    assert story.broken() == {"preemption"}


def test_a_route_that_changes_while_a_preemption_is_being_saved_still_counts(story):
    story.reroute_s = 0
    story.link("ab", (10, 0), (14, 10))
    story.link("ac", channel=7, cost=5, mbps=0.4)
    story.start(1, "s", "abc")
    story.tell(10.5, "s", State.STALLED)
    story.tell(14.3, "s", State.PREEMPTED)
    assert story.broken() == set()


@pytest.mark.parametrize(("heard", "broken"), [(True, set()), (False, {"preemption"})])
def test_listed_hearing_counts_although_a_relay_has_stopped(story, heard, broken):
    story.link("ab", channel=9, mbps=1)
    story.link("ef", channel=9, mbps=1)
    story.hears += [Hearing("b", "e", 9, ((10.1, 25),))] * heard
    story.start(1, "early", "fe")
    story.start(2, "late", "ab")
    story.fault(Pause(10, "e"))
    story.tell(11, "late", State.PREEMPTED)
    story.tell(12, "early", State.STALLED)
    assert story.broken() == broken


def preempted_before_it_ran(story, asked, told):
    story.reroute_s = 0
    story.start(asked, "s", "abc", wait=told - asked)
    story.lines.clear()
    story.tell(told, "s", State.PREEMPTED)
    return story.broken()


@pytest.mark.parametrize(("mbps", "broken"), [(0.52, set()), (0.53, {"preemption"})])
def test_a_start_that_is_preempted_before_it_runs_is_judged_on_the_route_that_it_asked_on(story, mbps, broken):
    story.link("ab", (3, 0), (9, 10), (10.2, mbps), (11, 0))
    assert preempted_before_it_ran(story, asked=10, told=14) == broken


def test_a_route_that_had_gone_before_it_asked_is_no_reason_to_preempt_a_start(story):
    story.link("ab", (3, 0), (9, 10))
    story.link("ac", channel=7, cost=5, mbps=0.4)
    assert preempted_before_it_ran(story, asked=10, told=14) == {"preemption"}


def test_nor_is_a_detour_that_came_and_went_while_it_waited(story):
    story.link("ab", (11, 0), (12, 10))
    story.link("ac", channel=7, cost=5, mbps=0.4)
    assert preempted_before_it_ran(story, asked=10, told=14) == {"preemption"}


@pytest.mark.parametrize("told", [14, 19])
def test_nor_is_a_detour_that_went_just_after_it_asked(story, told):
    story.link("ab", (9.9, 0), (10.1, 10))
    story.link("ac", channel=7, cost=5, mbps=0.4)
    assert preempted_before_it_ran(story, asked=10, told=told) == {"preemption"}
