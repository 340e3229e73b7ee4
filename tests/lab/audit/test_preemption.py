import pytest

from airfare.model.stream import State
from airfare_lab.record import Rate
from airfare_lab.scenario import Control, Hearing, Pause, Resume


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
    assert story.broken() - {"resume"} == broken


@pytest.mark.parametrize(
    ("started_at", "mbps", "broken"), [(10.2, 0.9, set()), (9, 0.9, {"preemption"}), (10.2, 1.1, {"preemption"})]
)
def test_a_stream_ranks_last_for_its_first_round_trip_but_is_preempted_only_for_lack_of_room(
    story, started_at, mbps, broken
):
    story.link("ab", (10, mbps))
    story.start(1, "humble", "ab")
    story.start(started_at, "grand", "ab", priority=5)
    story.tell(11, "grand", State.PREEMPTED)
    assert story.broken() - {"resume"} == broken


@pytest.mark.parametrize(
    ("first", "mbps", "broken"),
    [(State.PREEMPTED, 0.9, False), (State.PREEMPTED, 1.1, True), (State.STALLED, 0.9, True)],
)
def test_a_stream_ranks_last_in_its_very_first_grant(story, first, mbps, broken):
    story.link("ab", (10, mbps))
    story.start(1, "humble", "ab")
    story.start(9.7, "grand", "ab", priority=5)
    story.tell(10.2, "grand", first)
    story.lines = [
        line for line in story.lines if not (isinstance(line, Rate) and line.stream == "grand" and line.kbps)
    ]
    story.tell(13, "grand", State.PREEMPTED)
    assert ("preemption" in story.broken()) == broken


def test_a_start_that_a_crash_has_interrupted_has_its_rank_in_its_first_grant(story):
    story.link("ab", (10, 0.9))
    story.start(1, "humble", "ba")
    story.start(9, "grand", "ab", priority=5, wait=3)
    story.bounce("a", crash=9.5, restart=9.6)
    story.lines = [
        line for line in story.lines if not (isinstance(line, Rate) and line.stream == "grand" and line.t > 9)
    ]
    story.tell(12, "grand", State.PREEMPTED)
    assert "preemption" in story.broken()


def test_no_start_may_evict(story):
    story.link("ab", mbps=0.9)
    story.start(1, "humble", "ab")
    story.tell(20.2, "humble", State.PREEMPTED)
    story.start(20, "grand", "ab", priority=5)
    assert story.broken() == {"preemption", "squeezed"}


@pytest.mark.parametrize("loss", [0, 0.3])
@pytest.mark.parametrize("change", ["a fade elsewhere", "a rise on its link", "a pause of its receiver"])
def test_only_a_change_that_takes_air_from_its_own_groups_explains_an_eviction(story, change, loss):
    story.control = Control(loss=loss)
    story.link("ab", (15, 0.91 if change == "a rise on its link" else 0.9), mbps=0.9)
    story.link("ef", (15, 5 if change == "a fade elsewhere" else 10), channel=4)
    if change == "a pause of its receiver":
        story.fault(Pause(15, "b"))
        story.fault(Resume(16, "b"))
    story.start(1, "humble", "ab")
    story.tell(20.2, "humble", State.PREEMPTED)
    story.start(20, "grand", "ab", priority=5)
    assert story.broken() == {"preemption", "squeezed"}


def test_a_fade_of_an_idle_link_in_its_own_group_explains_no_eviction(story):
    story.link("ab", mbps=0.9)
    story.link("bc", (15, 5))
    story.start(1, "humble", "ab")
    story.tell(20.2, "humble", State.PREEMPTED)
    story.start(20, "grand", "ab", priority=5)
    assert story.broken() == {"preemption", "squeezed"}


def test_a_link_that_is_down_preempts_nobody(story):
    story.link("ab", (10, 0))
    story.start(1, "s", "ab")
    story.tell(11, "s", State.PREEMPTED)
    assert story.broken() == {"preemption"}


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
    assert story.broken() - {"resume"} == broken


def test_a_detour_with_no_room_preempts(story):
    story.reroute_s = 0
    story.link("ab", (10, 0))
    story.link("ac", channel=7, cost=5, mbps=0.4)
    story.start(1, "s", "abc")
    story.tell(10.5, "s", State.STALLED)
    story.tell(12, "s", State.PREEMPTED)
    assert story.broken() == set()


def test_a_route_that_had_long_gone_is_no_reason_to_preempt(story):
    story.reroute_s = 0
    story.link("ab", (3, 0), (9, 10))
    story.link("ac", channel=7, cost=5, mbps=0.4)
    story.start(10, "s", "abc")
    story.tell(16, "s", State.PREEMPTED)
    assert story.broken() == {"preemption"}


def test_each_preemption_of_a_stream_is_judged(story):
    story.link("ab", (3, 0.4), (5, 10))
    story.start(1, "s", "ab")
    story.tell(4, "s", State.PREEMPTED)
    story.rate(6, "s", 500)
    story.tell(18, "s", State.PREEMPTED)
    assert [case.t for case in story.verdict().broken["preemption"]] == [18]


@pytest.mark.parametrize(("second_fade", "broken"), [(12, set()), (14, {"preemption"})])
def test_a_stream_that_is_shut_out_is_no_excuse_for_preempting_another(story, second_fade, broken):
    story.duration_s = 20
    story.link("ab", (3, 0.4))
    story.link("bc", (second_fade, 1), channel=1)
    story.start(0, "grand", "abc")
    story.start(1, "humble", "bc")
    story.tell(4, "grand", State.PREEMPTED)
    story.tell(second_fade + 1, "humble", State.PREEMPTED)
    assert story.broken() == broken


def test_a_stream_that_comes_back_may_preempt_those_below_it_although_the_mesh_has_not_changed(story):
    story.duration_s = 40
    story.link("ab", (3, 1))
    story.link("bc", (3, 1), channel=1)
    story.start(0, "first", "ab")
    story.start(1, "second", "abc")
    story.start(2, "third", "bc")
    story.tell(4, "second", State.PREEMPTED)
    story.stop(25, "first")
    story.tell(26, "third", State.PREEMPTED)
    story.rate(27, "second", 500)
    assert story.broken() == set()


def test_a_stream_whose_route_stays_broken_is_not_coming_back(story):
    story.duration_s = 30
    story.link("ab", (3, 1))
    story.start(1, "first", "abc")
    story.start(2, "second", "ab")
    story.fault(Pause(2.5, "c"))
    story.tell(3.5, "first", State.STALLED)
    story.tell(26, "second", State.PREEMPTED)
    assert story.broken() == {"preemption"}


@pytest.mark.parametrize(("back", "broken"), [(17.9, set()), (18.1, {"resume"})])
def test_a_preempted_stream_comes_back_within_ten_seconds_of_having_room(story, back, broken):
    story.link("ab", (3, 0.4), (8, 10))
    story.start(1, "s", "ab")
    story.tell(4, "s", State.PREEMPTED)
    story.rate(back, "s", 500)
    assert story.broken() == broken


@pytest.mark.parametrize(("load", "broken"), [(0.946, set()), (0.944, {"resume"})])
def test_a_preempted_stream_need_not_come_back_into_the_last_half_percent(story, load, broken):
    story.link("ab", (3, 0.4), (8, 1 / load))
    story.start(0, "first", "ab")
    story.start(1, "s", "ab")
    story.tell(4, "first", State.PREEMPTED)
    story.tell(4, "s", State.PREEMPTED)
    story.rate(9, "first", 500)
    assert story.broken() == broken


def test_a_stream_above_it_that_is_not_running_does_not_keep_it_out(story):
    story.link("ab", (3, 0.4))
    story.link("bc", (3, 1), channel=1)
    story.start(0, "grand", "abc")
    story.start(1, "humble", "bc")
    story.tell(4, "grand", State.PREEMPTED)
    story.tell(4, "humble", State.PREEMPTED)
    assert [case.t for case in story.verdict().broken["resume"]] == [14]


def test_a_stream_below_it_does_not_keep_it_out(story):
    story.link("ab", (3, 0.4), (8, 10))
    story.link("bc", (3, 1), channel=1)
    story.start(0, "grand", "abc")
    story.start(1, "humble", "bc")
    story.tell(4, "grand", State.PREEMPTED)
    assert story.broken() == {"resume"}


@pytest.mark.parametrize("excuse", ["stop", "break", "restart"])
def test_a_stop_a_break_or_a_restart_beside_a_fault_excuses_a_wait(story, excuse):
    story.link("cd", (3, 0.4), (8, 10), *[(16, 0), (17, 10)] * (excuse == "break"), channel=2)
    story.start(1, "s", "cd")
    story.tell(4, "s", State.PREEMPTED)
    if excuse == "stop":
        story.stop(17.8, "s")
    if excuse == "restart":
        story.bounce("c", 5, 6)
        story.fault(Pause(2, "a"))
    assert story.broken() == set()
