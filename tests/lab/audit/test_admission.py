import pytest

from airfare.model.stream import State
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Pause, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import mesh, start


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


def test_a_start_may_be_refused_at_once(story):
    story.link("ab", mbps=0.4)
    story.start(10, "s", "ab", result="refused", wait=0)
    assert story.broken() == set()


def test_refused_starts_do_not_excuse_each_other(story):
    story.link("ab", mbps=0.8)
    story.start(10, "s", "ab", result="refused")
    story.start(10, "t", "ab", result="refused")
    assert story.broken() == {"refusal"}


def test_a_start_on_a_broken_route_may_be_refused(story):
    story.link("bc", (5, 0), channel=1)
    story.start(10, "s", "abc", result="refused")
    assert story.broken() == set()


def test_a_preempted_stream_is_still_admitted_and_excuses_a_refusal(story):
    story.link("ab", (3, 0.4), (8, 1.1))
    story.start(1, "s", "ab")
    story.tell(4, "s", State.PREEMPTED)
    story.start(15, "t", "ab", result="refused")
    story.rate(16, "s", 500)
    assert story.broken() == set()


@pytest.mark.parametrize(("asked", "broken"), [(20, set()), (21, {"refusal"})])
def test_a_stream_that_is_stopped_while_stalled_counts_for_fifteen_seconds(story, asked, broken):
    story.link("ab", (3, 0))
    story.link("bc", channel=1, mbps=1)
    story.start(1, "s", "abc")
    story.tell(4, "s", State.STALLED)
    story.stop(5, "s")
    story.start(asked, "t", "bc", result="refused")
    assert story.broken() == broken


@pytest.mark.parametrize(("path", "broken"), [("ab", {"refusal"}), ("ba", set())])
def test_the_slow_way_along_a_lopsided_link_excuses_a_refusal(story, path, broken):
    story.link("ab", mbps=1, back=0.5)
    story.start(10, "s", path, result="refused")
    assert story.broken() == broken


def stall_at_a_break_before_a_narrow_link(story):
    story.link("ab", (5, 0))
    story.link("bc", channel=1, mbps=1)
    story.start(1, "s", "abc")
    story.tell(6, "s", State.STALLED)


@pytest.mark.parametrize(("asked", "broken"), [(15.4, {"squeezed"}), (15.6, set())])
def test_a_stalled_stream_keeps_its_seat_for_ten_seconds(story, asked, broken):
    stall_at_a_break_before_a_narrow_link(story)
    story.start(asked, "t", "bc")
    assert story.broken() == broken


def test_a_stream_that_is_being_stopped_keeps_no_seat(story):
    stall_at_a_break_before_a_narrow_link(story)
    story.stop(10, "s")
    story.start(9.8, "t", "bc")
    assert story.broken() == set()


def test_a_stream_that_has_lost_its_route_keeps_its_seat(story):
    story.reroute_s = 2
    stall_at_a_break_before_a_narrow_link(story)
    story.start(10, "t", "bc")
    assert story.broken() == {"squeezed"}


@pytest.mark.parametrize(("resumed", "broken"), [(2.9, {"squeezed"}), (3.1, set())])
def test_no_seat_is_kept_on_a_link_that_failed_just_before_the_stream_did(story, resumed, broken):
    stall_at_a_break_before_a_narrow_link(story)
    story.link("bc", (2.5, 0), (resumed, 1), channel=1, mbps=1)
    story.start(10, "t", "bc")
    assert story.broken() == broken


@pytest.mark.parametrize("resumed", [2.9, 3.1, 4.5])
def test_a_seat_is_kept_on_a_link_whose_relay_was_away(story, resumed):
    stall_at_a_break_before_a_narrow_link(story)
    story.fault(Pause(2.5, "c"))
    story.fault(Resume(resumed, "c"))
    story.start(10, "t", "bc")
    assert story.broken() == {"squeezed"}


def test_bad_air_excuses_no_squeezed_start(story):
    story.control = Control(loss=0.3)
    story.link("ab", mbps=0.9)
    story.start(1, "s", "ab")
    story.start(10, "t", "ab")
    assert story.broken() == {"squeezed", "overload", "queue"}


def test_a_preempted_stream_keeps_its_seat_too(story):
    story.link("ab", (5, 0.4), (7, 1))
    story.start(1, "s", "ab")
    story.tell(6, "s", State.PREEMPTED)
    story.start(10, "t", "ab", priority=1)
    assert story.broken() == {"squeezed"}


@pytest.mark.parametrize(("faded", "broken"), [(8.1, set()), (7.9, {"squeezed"})])
def test_a_stream_that_is_admitted_without_air_must_have_had_room_since_it_asked(story, faded, broken):
    story.link("ab", (faded, 0.4))
    story.start(10, "s", "ab", wait=3)
    story.lines.clear()
    story.tell(13, "s", State.PREEMPTED)
    assert story.broken() == broken


@pytest.mark.parametrize(("mbps", "broken"), [(1.1, False), (1.0, True)])
def test_a_start_that_is_stalled_in_the_instant_of_its_admission_is_judged_on_its_path(story, mbps, broken):
    story.reroute_s = 1
    story.link("ab", mbps=mbps)
    story.link("bc", (9, 0), (9.5, 10), channel=1)
    story.start(1, "s", "ab")
    story.start(10.01, "t", "abc", wait=0.02)
    story.tell(10.03, "t", State.STALLED)
    assert ("squeezed" in story.broken()) == broken


@pytest.mark.parametrize(("second_asked", "broken"), [(7, set()), (8, {"refusal"})])
def test_streams_that_never_ran_together_do_not_excuse_a_refusal(story, second_asked, broken):
    story.link("ab", mbps=1.5)
    story.start(1, "first", "ab")
    story.stop(6, "first")
    story.start(second_asked, "second", "ab")
    story.start(10, "t", "ab", result="refused")
    assert story.broken() == broken


def test_a_stream_that_has_moved_excuses_a_refusal_on_only_one_of_its_paths(story):
    story.reroute_s = 1
    story.link("ab", mbps=1.5)
    story.link("ac", (7, 1.5), mbps=0)
    story.start(2, "s", "abc")
    story.rate(9, "s", 500, path="ac")
    story.start(10, "t", "ab", result="refused")
    assert story.broken() == {"refusal"}


def test_a_stream_keeps_its_seat_although_it_is_given_a_detour_with_no_room(story):
    story.reroute_s = 1
    story.link("ab", mbps=0.9)
    story.link("bc", (5, 0), channel=1)
    story.link("ac", channel=7, cost=5, mbps=0.3)
    story.start(1, "s", "abc")
    story.tell(6, "s", State.STALLED)
    story.tell(7, "s", State.PREEMPTED)
    story.start(10, "t", "ab")
    assert story.broken() == {"squeezed"}


def test_a_start_is_not_called_squeezed_in_because_its_route_went_between_two_readings():
    """The route is withdrawn from 4.647 to 4.704 s, and the home learns of that at 4.7 s. The links are idle."""
    events = Pause(3.647, "a"), Resume(3.704, "a"), start(4.65, "ac")
    scenario = mesh(["ab", "bc"], *events, reroute_s=1.0, control=Control(0, 2), fences=True, duration_s=10)
    assert not check(scenario, Simulation(scenario).finish())
