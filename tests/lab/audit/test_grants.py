import pytest

from airfare.model.stream import State
from airfare_lab import record
from airfare_lab.scenario import Heal, Partition, Pause, Resume


def test_a_rate_must_be_on_the_ladder(story):
    story.start(1, "s", "ab", 750)
    assert story.broken() == {"base"}


def test_an_admitted_stream_must_have_a_grant(story):
    story.start(1, "s", "ab")
    story.lines.clear()
    assert story.broken() == {"base"}


def test_a_path_must_be_the_route_and_the_smallest_id_wins_a_tie(story):
    story.link("az", channel=7)
    story.link("zc", channel=8)
    story.start(1, "s", "abc")
    assert story.broken() == set()
    story.start(1, "t", "azc")
    assert story.broken() == {"base"}


@pytest.mark.parametrize(("moved", "broken"), [(16.5, set()), (17.5, {"base"})])
def test_a_stream_has_ten_seconds_to_follow_its_route(story, moved, broken):
    story.reroute_s = 2
    story.link("ac", (5, 10), channel=7, mbps=0)
    story.start(1, "s", "abc")
    story.rate(moved, "s", 500, path="ac")
    assert story.broken() == broken


@pytest.mark.parametrize(("kbps", "broken"), [(1000, set()), (1500, {"base"}), (0, {"base"})])
def test_a_relay_thins_to_whole_layers(story, kbps, broken):
    story.start(1, "s", "abc", 2000)
    story.thin(5, "s", "b", kbps)
    assert story.broken() == broken


def test_a_relay_may_silence_a_stream_that_it_stalls(story):
    story.link("bc", (5, 0), channel=1)
    story.start(1, "s", "abc")
    story.thin(5.1, "s", "b", 0)
    story.tell(5.5, "s", State.STALLED)
    assert story.broken() == set()


@pytest.mark.parametrize(("told", "broken"), [(5.05, {"base"}), (5.9, set()), (8.05, set()), (8.15, {"base"})])
def test_a_relay_may_silence_a_stream_that_is_preempted_and_comes_back_in_one_instant(story, told, broken):
    story.link("bc", (5, 0.4), (5.8, 10), channel=1)
    story.start(1, "s", "abc")
    story.thin(5.1, "s", "b", 0)
    story.thin(5.9, "s", "b", None)
    story.tell(told, "s", State.PREEMPTED)
    story.rate(told, "s", 500)
    assert story.broken() == broken


@pytest.mark.parametrize(("thinner", "broken"), [("c", set()), ("b", {"base"}), ("e", {"base"})])
def test_only_a_relay_beyond_a_break_may_silence_a_stream_that_moves_away_without_being_told(story, thinner, broken):
    story.reroute_s = 0
    story.link("bc", (5.2, 0), channel=1)
    story.link("ac", cost=5, channel=7)
    story.start(1, "s", "abc")
    story.thin(5.1, "s", thinner, 0)
    story.thin(6, "s", thinner, None)
    story.rate(6, "s", 500, path="ac")
    assert story.broken() == broken


@pytest.mark.parametrize(("lifted", "broken"), [(9.9, set()), (10.1, {"base"})])
def test_a_thinning_to_nothing_must_be_lifted_when_its_stream_comes_back(story, lifted, broken):
    story.link("bc", (5, 0.4), (6, 10), channel=1)
    story.start(1, "s", "abc")
    story.thin(5.1, "s", "b", 0)
    story.tell(5.5, "s", State.PREEMPTED)
    story.rate(7, "s", 500)
    story.thin(lifted, "s", "b", None)
    assert story.broken() == broken


@pytest.mark.parametrize("fault", [Pause(10, "c"), Partition(10, ("a", "b"))])
@pytest.mark.parametrize(("told", "broken"), [(12.9, set()), (13.2, {"stale"})])
def test_a_stream_that_is_cut_off_must_stall(story, fault, told, broken):
    story.start(1, "s", "abcd")
    story.fault(fault)
    story.tell(told, "s", State.STALLED)
    assert story.broken() == broken


@pytest.mark.parametrize(("resumed", "broken"), [(15.5, set()), (16.5, {"stall"})])
def test_a_stalled_stream_must_resume(story, resumed, broken):
    story.start(1, "s", "abcd")
    story.fault(Partition(3, ("a",)))
    story.tell(4, "s", State.STALLED)
    story.fault(Heal(6))
    story.rate(resumed, "s", 500)
    assert story.broken() == broken


def test_a_restarted_home_may_wait_for_its_neighbours(story):
    story.start(1, "s", "cd")
    story.bounce("c", 3, 5)
    story.tell(4, "s", State.STALLED)
    story.fault(Pause(2, "a"))
    story.fault(Resume(20, "a"))
    story.rate(22, "s", 500)
    assert story.broken() == set()


@pytest.mark.parametrize(("stopped", "broken"), [(16, set()), (17, {"stall"})])
def test_a_stall_may_come_just_before_a_stop(story, stopped, broken):
    story.start(1, "s", "ab")
    story.tell(15, "s", State.STALLED)
    story.stop(stopped, "s")
    assert story.broken() == broken


@pytest.mark.parametrize(("asked", "broken"), [(15, set()), (18, {"stall"})])
def test_a_stop_that_cannot_be_saved_excuses_a_stall_only_once_it_is_asked_for(story, asked, broken):
    story.start(1, "s", "cd")
    story.fault(Pause(2, "a"))
    story.tell(15, "s", State.STALLED)
    story.stop(asked, "s", wait=5)
    assert story.broken() == broken


def test_a_stall_does_not_wait_for_a_preemption_to_be_saved(story):
    story.link("cd", (14, 0.4), channel=2)
    story.start(1, "s", "cd")
    story.fault(Pause(2, "a"))
    story.tell(15, "s", State.STALLED)
    story.tell(16, "s", State.PREEMPTED)
    assert story.broken() == {"stall"}


def test_an_older_version_is_caught(story):
    story.start(1, "s", "ab")
    story.rate(2, "s", 1000, version=(2, 1))
    story.rate(3, "s", 2000, version=(1, 9))
    assert story.broken() == {"version"}


def test_only_a_sender_that_stalls_itself_repeats_a_version(story):
    story.start(1, "s", "ab")
    story.fault(Pause(2, "a"))
    story.tell(4, "s", State.STALLED, version=(1, 1))
    story.fault(Resume(5, "a"))
    story.rate(6, "s", 500, version=(1, 1))
    assert [case.t for case in story.verdict().broken["version"]] == [6]


def test_a_stopped_stream_never_comes_back(story):
    story.start(1, "s", "ab")
    story.stop(2, "s")
    story.rate(4, "s", 500)
    assert story.broken() == {"version", "durability"}


def test_an_active_stream_cannot_escape_the_audit_by_naming_no_path(story):
    story.start(1, "s", "ab")
    story.lines.append(record.Rate(5, "s", (2, 1), State.ACTIVE, 4000, ()))
    assert story.broken() == {"base"}


@pytest.mark.parametrize(
    ("mbps", "wait"),
    [
        pytest.param(0.9, 8, id="it has never run, and the air is full"),
        pytest.param(10, 8, id="it has never run, and there is room"),
        pytest.param(0.9, 0.5, id="it ran before the crash"),
    ],
)
def test_a_stream_may_not_stay_stalled_after_its_homes_crash(story, mbps, wait):
    story.link("ab", mbps=mbps)
    story.start(1, "s", "ab", wait=wait)
    story.lines = [line for line in story.lines if line.t < 2]
    story.bounce("a", crash=2, restart=3)
    story.start(4, "other", "ba")
    story.tell(9, "s", State.STALLED)
    assert "stall" in story.broken()


@pytest.mark.parametrize(
    ("back", "active", "is_excused"),
    [
        pytest.param(19, 23, True, id="its home has just caught up"),
        pytest.param(19, 33, False, id="for too long"),
        pytest.param(4, 23, False, id="its home caught up long ago"),
    ],
)
def test_a_start_that_met_a_crash_may_begin_stalled(story, back, active, is_excused):
    story.duration_s = 40
    story.link("af", channel=9)
    story.start(1, "s", "ab", wait=20)
    story.lines = []
    story.bounce("a", crash=2, restart=3)
    story.bounce("f", crash=2, restart=back)
    story.tell(21, "s", State.STALLED)
    story.rate(active, "s", 500)
    assert ("stall" not in story.broken()) == is_excused
