import pytest
from msgspec.structs import replace

from airfare.model.stream import Result, State
from airfare_lab.record import Look, Prices
from airfare_lab.scenario import Pause, Resume


def test_a_stream_must_not_be_stopped_unasked(story):
    story.start(1, "s", "ab")
    story.tell(5, "s", State.STOPPED)
    assert story.broken() == {"durability"}


@pytest.mark.parametrize(("result", "broken"), [(Result.OK, set()), (Result.UNKNOWN, {"durability"})])
def test_a_second_client_must_find_an_acknowledged_stream(story, result, broken):
    story.start(1, "s", "ab")
    story.lines.append(Look(5, "s", result))
    assert story.broken() == broken


def test_a_stopped_stream_must_not_run(story):
    story.start(1, "s", "ab")
    story.stop(5, "s", told=False)
    assert story.broken() == {"durability"}


@pytest.mark.parametrize(("cut", "broken"), [(5.5, set()), (5.6, {"durability"})])
def test_a_cap_binds_from_its_acknowledgement(story, cut, broken):
    story.start(1, "s", "ab", 4000)
    story.cap(5, "s", 1500)
    story.rate(cut, "s", 1000)
    assert story.broken() == broken


@pytest.mark.parametrize(("raised", "broken"), [(10.1, set()), (9.9, {"durability"})])
def test_a_cap_holds_until_it_is_lifted(story, raised, broken):
    story.start(1, "s", "ab")
    story.cap(5, "s", 1000)
    story.cap(10, "s", None)
    story.rate(raised, "s", 4000)
    assert story.broken() == broken


@pytest.mark.parametrize("listed", [{}, {"capped": None}, {"capped": 1000, "stopped": None}])
def test_a_listing_must_agree(story, listed):
    story.start(1, "capped", "ab")
    story.start(1, "stopped", "ab")
    story.cap(5, "capped", 1000)
    story.stop(5, "stopped")
    assert story.broken() == set()
    story.listed["a"] = listed
    assert story.broken() == {"durability"}


@pytest.mark.parametrize(
    ("loaded", "disk", "broken"),
    [(0.6, "kept", set()), (0.4, "kept", {"prices"}), (2.1, "kept", {"prices"}), (0, "empty", set())],
)
def test_a_relay_resumes_from_its_prices(story, loaded, disk, broken):
    story.start(1, "s", "ab")
    story.bounce("f", 15, 17, loaded=loaded, disk=disk)
    assert story.broken() == broken


@pytest.mark.parametrize("result", ["gone", "refused", "unknown"])
def test_a_cap_can_only_be_answered_ok(story, result):
    story.start(1, "s", "ab")
    story.cap(5, "s", 1000, result=result)
    assert story.broken() == {"durability"}


def test_a_preempted_stream_is_still_listed(story):
    story.link("ab", (5, 0.4))
    story.start(1, "s", "ab")
    story.tell(6, "s", State.PREEMPTED)
    assert story.broken() == set()
    story.listed["a"] = {}
    assert story.broken() == {"durability"}


def test_a_request_must_be_answered(story):
    story.start(1, "s", "ab", result=None)
    assert story.broken() == {"answer"}


@pytest.mark.parametrize(("paused", "broken"), [("c", set()), ("e", {"answer"})])
def test_only_a_fault_within_two_hops_excuses_a_slow_answer(story, paused, broken):
    story.fault(Pause(0.5, paused))
    story.fault(Resume(8, paused))
    story.start(1, "s", "ab", wait=15)
    assert story.broken() == broken


def test_each_channels_prices_are_judged_by_themselves(story):
    story.start(1, "s", "ab")
    story.bounce("f", 15, 17)
    assert story.broken() == set()
    channels = {True: {1: 0.99, 2: 0.01}, False: {1: 1.0}}
    story.lines = [replace(x, channels=channels[x.t < 15]) if isinstance(x, Prices) else x for x in story.lines]
    assert story.broken() == {"prices"}
