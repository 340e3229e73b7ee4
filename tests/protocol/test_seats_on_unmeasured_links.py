"""A stalled stream keeps its seat on a link that has gone down, or that has faded while its guard was away."""

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Crash, Pause, Restart, Resume, Stop
from tests.protocol.meshes import link, rates, replies, start
from tests.protocol.silence.rivals import (
    WRONG,
    admitted_at,
    play,
)

PAIRS = pytest.mark.parametrize("pair", ["ab", "aB", "Ab", "AB"])


def beside(pair, mbps, *events, lost=(), span=(0, 0)):
    links = link("hb", channel=2), link("bB", mbps), link("Bz", channel=3), "aA"
    return play([pair], lost, span, start(0, "hz", "old"), *events, links=links)


def assert_that_the_start_evicts_nobody(broken, lines):
    assert not broken & WRONG
    assert replies(lines)[-1].result == "refused"
    assert [rate.state for rate in rates(lines, "old")] == [State.ACTIVE, State.STALLED, State.ACTIVE]


@pytest.mark.slow
@PAIRS
@pytest.mark.parametrize("seconds", [1.4, 4, 9])
def test_a_start_does_not_take_the_air_of_a_link_that_is_down_for_a_while(seconds, pair):
    outage = (0, 0.9), (10, 0), (10 + seconds, 0.9)
    assert_that_the_start_evicts_nobody(*beside(pair, outage, start(10.2, "aA", "new", priority=5)))


@PAIRS
def test_a_start_does_not_take_the_air_of_a_link_that_is_down_although_no_datagram_crosses_it(pair):
    outage, new = ((0, 0.9), (10, 0), (18, 0.9)), start(14, "aA", "new", priority=5)
    assert_that_the_start_evicts_nobody(*beside(pair, outage, new, lost=("bB", "Bb"), span=(10, 18)))


def test_a_start_that_fits_beside_that_seat_does_not_wait():
    _, lines = beside("ab", ((0, 0.9), (10, 0)), start(11, "aA", "new", "300"))
    assert admitted_at(lines, "new") < 13


def test_no_start_waits_beside_a_link_that_is_down_once_its_stream_has_been_stopped():
    _, lines = beside("ab", ((0, 0.9), (10, 0)), Stop(11, "old"), start(12, "aA", "new"))
    assert admitted_at(lines, "new") < 14


def test_any_other_is_admitted_within_14_s_if_the_link_stays_down():
    broken, lines = beside("ab", ((0, 0.9), (10, 0)), start(10.2, "aA", "new"))
    assert broken <= {"answer"}
    assert 20 < admitted_at(lines, "new") < 24


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/seats-on-a-link-that-is-down.md")
def test_a_start_that_needs_the_air_of_a_link_that_is_down_is_answered_within_10_s():
    assert "answer" not in beside("ab", ((0, 0.9), (10, 0)), start(10.2, "aA", "new"))[0]


AWAY = {
    "crash": (Crash(10, "b"), Restart(16, "b")),
    "pause": (Pause(10, "b"), Resume(16, "b")),
    "quick restart": (Crash(10, "b"), Crash(10, "h"), Restart(10.6, "b"), Restart(16, "h")),
}


@pytest.mark.parametrize("asked_at", [11.5, 12, 13, 14])
@pytest.mark.parametrize("faults", AWAY.values(), ids=AWAY)
def test_a_start_that_hears_only_the_receiver_leaves_room_for_a_fade_that_the_guard_has_missed(faults, asked_at):
    new = start(asked_at, "aA", "new", "300", priority=5)
    assert_that_the_start_evicts_nobody(*beside("aB", ((0, 10), (10.1, 0.6)), *faults, new))
