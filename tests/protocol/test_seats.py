"""A seat counts once, and for no longer than it is owed."""

from itertools import pairwise

import pytest

from airfare.model.stream import Result, State
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume, Stop
from tests.protocol.internals import lower_limit
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start


def test_a_second_break_does_not_renew_the_seat_of_an_orphan():
    """The stop never crosses the first break. Then the relay that keeps the orphan restarts."""
    links = [link("ab", ((0, 40), (10, 0))), link("bc", channel=2), link("cd", 0.8, channel=3), link("aw", channel=4)]
    events = start(0, "ad", "old"), Stop(10.1, "old"), Crash(20, "b"), Restart(28, "b"), start(25.5, "dc")
    _, lines = kept_promises(mesh(links, *events, duration_s=35))
    (*_, last) = replies(lines)
    assert (last.result, last.t < 28) == (Result.OK, True)


def test_a_link_that_comes_back_without_its_far_relay_does_not_renew_the_seat_of_an_orphan():
    flaps = (0, 40), (10, 0), (11.8, 40)
    links = [link("ab", flaps), link("bc", channel=2), link("cd", 0.8, channel=3), link("aw", channel=4)]
    events = start(0, "ad", "old"), Stop(10.1, "old"), Crash(11, "a"), start(15, "dc")
    _, lines = kept_promises(mesh(links, *events, duration_s=30))
    assert replies(lines)[-1].result is Result.OK


def test_a_restarted_home_frees_the_seats_of_a_stream_that_it_is_told_to_stop():
    """The stop is saved just before the crash, so the stream never takes its path again."""
    links = [link("ab", channel=2), link("bc", channel=3), link("cd", 0.8)]
    events = start(0, "ad", "old"), Stop(4.8, "old"), Crash(5, "a"), Restart(6, "a"), start(9, "dc")
    _, lines = kept_promises(mesh(links, *events, duration_s=20))
    (*_, last) = replies(lines)
    assert (last.result, last.t < 11) == (Result.OK, True)


def beyond_a_break(crash_at, asked_at, *more):
    """The relays beyond b keep a seat for the first start. The second needs that air, and is 3 hops from the fault."""
    links = [link(ends, channel=n) for n, ends in enumerate(["ab", "bc", "cd", "ef", "fg"], 2)]
    events = start(0, "ae", "first"), Crash(crash_at, "b"), start(asked_at, "gd", "second")
    _, lines = kept_promises(mesh([*links, link("de", 0.8)], *events, *more, duration_s=30))
    return replies(lines)


def test_a_start_behind_the_seat_of_one_that_was_never_admitted_is_late_and_is_not_refused():
    first, second = beyond_a_break(crash_at=1.1, asked_at=2)
    assert (first.result, second.result, second.t > 12) == (Result.REFUSED, Result.OK, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/answers-in-time.md")
def test_a_start_behind_the_seat_of_one_that_was_never_admitted_is_answered_within_10_s():
    assert beyond_a_break(crash_at=1.1, asked_at=2)[1].t <= 12


def test_the_seat_of_a_start_that_was_refused_at_a_break_is_freed_once_the_break_is_mended(monkeypatch):
    """The first is refused as early as one whose sender has already waited, or it would outlast this break."""
    monkeypatch.setattr("airfare.protocol.sessions.session.LAST_REFUSAL_S", 0)
    for constant, value in ("airfare.radio.beacons.ALIVE_S", 1), ("airfare_lab.simulator.beacons.AGES_S", (1, 40)):
        monkeypatch.setattr(constant, value)
    first, second = beyond_a_break(1.1, 2, Restart(6.5, "b"))
    assert (first.result, second.result, second.t < 11) == (Result.REFUSED, Result.OK, True)


def test_the_seat_of_a_start_that_was_refused_at_the_last_moment_is_freed_once_the_break_is_mended():
    """Without the home's news, the second start would wait until 14.5 s."""
    first, second = beyond_a_break(1.1, 2, Restart(9, "b"))
    assert (first.result, second.result, second.t < 12) == (Result.REFUSED, Result.OK, True)


def test_a_start_with_its_usual_patience_outlasts_a_short_break_and_the_second_is_refused_in_time():
    first, second = beyond_a_break(1.1, 2, Restart(6.5, "b"))
    assert (first.result, second.result, second.t < 11) == (Result.OK, Result.REFUSED, True)


@pytest.mark.parametrize("broken_at", [1.0, 5], ids=["while it applies", "while it runs"])
def test_a_seat_beyond_a_break_is_freed_when_its_stream_is_seen_on_another_route(broken_at):
    links = [link("ab", ((0, 40), (broken_at, 0)), channel=2), link("bd", 0.8), link("ac", cost=2, channel=3), "cd"]
    events = start(0, "ad", "old"), start(broken_at + 4.5, "db")
    _, lines = kept_promises(mesh(links, *events, reroute_s=0, duration_s=20))
    (second,) = (reply for reply in replies(lines) if reply.event == 1)
    assert (second.result, second.t < broken_at + 7) == (Result.OK, True)


def test_the_wait_for_a_seat_to_expire_counts_the_time_for_which_the_home_was_down():
    """The start was sent while the other stream ran, so it may be refused even if that stream has been stopped."""
    links = [link("ab", ((0, 40), (10, 0)), channel=2), link("bc", 0.8), link("cd", channel=3)]
    events = start(0, "ac", "old"), Crash(4, "d"), start(5, "db"), Restart(14, "d")
    _, lines = kept_promises(mesh(links, *events, duration_s=25))
    (*_, last) = replies(lines)
    assert (last.result, last.t < 18) == (Result.REFUSED, True)


def test_a_start_behind_the_seat_of_a_stalled_stream_is_refused_in_time():
    first, second = beyond_a_break(crash_at=6, asked_at=7)
    assert (first.result, second.result, second.t < 17) == (Result.OK, Result.REFUSED, True)


@pytest.mark.slow
@pytest.mark.parametrize("ends", ["xs", "sx"], ids=["at its first hop", "at its last"])
@pytest.mark.parametrize("asked_at", [14 + n / 2 for n in range(6)])
def test_a_long_start_behind_the_seat_of_a_stream_that_was_stopped_at_a_break_is_answered_rightly_and_in_time(
    ends, asked_at
):
    """Both paths have 8 hops, and share only the link from x to y."""
    others = [link(each, channel=n) for n, each in enumerate([*pairwise("bcdefgx"), *pairwise("ymnopqrs"), "aw"], 3)]
    links = [link("ab", ((0, 40), (10, 0)), channel=2), link("xy", 0.8), *others]
    events = start(0, "ay", "old"), Stop(10.01, "old"), start(asked_at, ends)
    kept_promises(mesh(links, *events, control=Control(170, 10), duration_s=30))


def test_orphans_do_not_keep_their_own_streams_out_of_a_relay_that_is_full(monkeypatch):
    lower_limit(monkeypatch, "MAX_FLOWS", 8)
    starts = [start(n / 10, "ac", f"s{n}") for n in range(8)]
    scenario = mesh([link("ab"), link("bc", channel=2)], *starts, Crash(5, "a"), Restart(6, "a"), duration_s=18)
    simulation, _ = kept_promises(scenario)
    assert {simulation.grant(each.stream).state for each in starts} == {State.ACTIVE}


def test_a_start_whose_room_goes_to_a_seat_while_it_is_being_saved_is_not_squeezed_in():
    links = [link("ab", 4), link("bc", ((0, 10), (7.5, 0.55))), link("xb", channel=2), link("aw", channel=3)]
    events = start(0, "xc", "old"), Crash(3, "x"), Pause(5.9, "w"), start(6, "ab"), Resume(10.5, "w")
    _, lines = kept_promises(mesh([*links, link("av", channel=4)], *events, Crash(5.9, "v"), duration_s=25))
    assert replies(lines)[-1].t > 13  # when the seat is no longer owed


@pytest.mark.slow
@pytest.mark.parametrize("fade_at", [11.0, 11.2, 11.3, 11.5])
def test_a_fade_that_catches_two_reserved_starts_neither_overloads_nor_squeezes(fade_at):
    """One is at its home's own link. The other must give way eight hops from its home, which is about to admit it."""
    links = [link(ends, channel=n) for n, ends in enumerate(pairwise("abcdefgh"))]
    links.append(link("hi", ((0, 12), (fade_at, 0.8)), channel=9))
    events = start(9, "ai", "low"), start(9.9, "ia", "high", priority=1)
    kept_promises(mesh(links, *events, control=Control(175, 5), duration_s=20))


@pytest.mark.parametrize("seed", range(3))
def test_a_stream_that_comes_back_is_not_preempted_by_its_own_seat_on_the_link_back(seed):
    """With one layer and a link that is the same both ways, the two have the very same terms."""
    events = start(0, "ad"), Pause(10, "b"), Resume(14, "b")
    links = [link("ab"), link("bc", 0.8, channel=2), link("cd", channel=3)]
    _, lines = kept_promises(mesh(links, *events, control=Control(20, 160, 0.05), seed=seed, duration_s=20))
    assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE, State.STALLED, State.ACTIVE]


def test_two_reserved_starts_that_a_fade_catches_are_both_answered_within_10_s_whichever_wins():
    links = [link(ends, channel=n) for n, ends in enumerate(pairwise("abcdefgh"))]
    links.append(link("hi", ((0, 12), (11, 0.8)), channel=9))
    for seed in range(20, 60):
        events = start(9 + seed % 5 / 200, "ai", "low"), start(9.8, "ia", "high", priority=1)
        kept_promises(mesh(links, *events, control=Control(180, 0), duration_s=22, seed=seed))
