"""A fade leaves room for a running stream or for a pending start of a higher priority, but not for both."""

from itertools import pairwise

import pytest

from airfare.model.stream import Result, State
from airfare.protocol.ports import Send
from airfare.protocol.transport.constants import MAX_TURN_GAP_S
from airfare.protocol.transport.pace import Pace
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Hearing
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start


def is_evicted_in_vain(links, old, new, **more):
    starts = start(0, old, "old"), start(10, new, "new", priority=5)
    _, lines = kept_promises(mesh(links, *starts, duration_s=25, **more))
    admitted = replies(lines)[-1].result is Result.OK
    return not admitted and State.PREEMPTED in [rate.state for rate in rates(lines, "old")]


def path_that_fades(relays, fading, at, mbps):
    """The link that fades is on channel 1, and each other link has a channel of its own."""
    others = (link(ends, channel=n) for n, ends in enumerate(pairwise(relays), 2) if ends != tuple(fading))
    return [link(fading, ((0, 4), (at, mbps))), *others]


def test_a_start_that_is_then_refused_evicts_nobody_in_a_fade():
    assert not is_evicted_in_vain(path_that_fades("abcdefgh", "ab", 11.2, 0.8), "ab", "ah")


@pytest.mark.slow
@pytest.mark.parametrize("at", [10.6 + n / 10 for n in range(12)])
@pytest.mark.parametrize(("fading", "mbps"), [("ab", 0.56), ("bc", 0.9)], ids=["at its home", "a hop further"])
def test_a_start_that_is_refused_while_it_is_being_saved_evicts_nobody(fading, mbps, at):
    assert not is_evicted_in_vain(path_that_fades("abc", fading, at, mbps), fading, "ac")


@pytest.mark.parametrize("at", [10.8, 11.2, 11.6])
def test_a_start_that_is_then_refused_evicts_no_stream_on_a_rival_link(at):
    links = *path_that_fades("abcdefgh", "ab", at, 0.56), link("xy", ((0, 4), (at, 0.56)))
    assert not is_evicted_in_vain(links, "xy", "ah", hears=(Hearing("b", "y", 1),))


def test_a_start_that_is_then_refused_evicts_nobody_although_its_home_is_too_far_away_to_be_asked():
    paths = (path_that_fades("abcdefg", "fg", 11.3 + n / 10, 0.8) for n in range(5))
    assert not any(is_evicted_in_vain(links, "fg", "ag") for links in paths)


@pytest.mark.parametrize("at", [10.8 + n / 5 for n in range(12)])
def test_a_start_that_is_then_refused_evicts_nobody_among_starved_relays(at, monkeypatch):
    monkeypatch.setattr(Pace, "on_wake", lambda pace, _: pace.on_asked(MAX_TURN_GAP_S))
    assert not is_evicted_in_vain(path_that_fades("abcd", "cd", at, 0.8), "cd", "ad")


@pytest.mark.slow
@pytest.mark.parametrize("at", [10.6 + n / 10 for n in range(12)])
def test_a_start_that_is_then_refused_evicts_nobody_in_a_fade_that_preempts_many_others(at):
    links = link("ab", channel=2), link("bc", ((0, 20), (at, 0.8)))
    others = (start(0, ("bc", "cb")[n % 2], f"other{n}") for n in range(10))
    starts = start(0, "cb", "old", priority=1), *others, start(10, "ac", "new", priority=5)
    _, lines = kept_promises(mesh(links, *starts, duration_s=20))
    assert rates(lines, "new") or State.PREEMPTED not in [rate.state for rate in rates(lines, "old")]


@pytest.mark.parametrize("at", [14.8, 15.0, 15.2])
def test_a_start_that_is_refused_while_relays_stand_in_for_their_steward_evicts_nobody(at):
    """The steward is x. The start's close reaches f, g and h in turn, and a burst of loss hides its refusal."""
    way = [link(ends, channel=n) for n, ends in enumerate([*pairwise("bcdef"), "xv", "xw"], 3)]
    links = link("ab", ((0, 40), (13.6, 0.3)), channel=2), *way, "fg", link("gh", ((0, 4), (at, 0.8))), "fy", "yx"
    scenario = mesh(links, start(0, "gh", "old"), start(10, "ah", "new", priority=5), duration_s=20)
    _, lines = kept_promises(scenario, hazards=Hazards(losses=(OneWayLoss("e", "f", 14.2, 14.9, 1),)))
    assert replies(lines)[-1].result is Result.REFUSED
    assert [rate.state for rate in rates(lines, "old")] == [State.ACTIVE]


def fades_as_a_far_start_is_admitted():
    """Both streams' home is five hops from the link that fades. The fades cover the whole of the start's admission."""
    for at in (11 + n / 20 for n in range(48)):
        starts = start(0, "ag", "old"), start(10, "ag", "new", priority=5)
        scenario = mesh(path_that_fades("abcdefg", "fg", at, 0.8), *starts, duration_s=25)
        lines = Simulation(scenario).finish()
        yield at, lines, check(scenario, lines)


@pytest.mark.slow
def test_an_overload_ends_within_2_s_although_a_far_start_is_admitted_just_after_the_fade():
    for at, lines, broken in fades_as_a_far_start_is_admitted():
        assert not broken
        if rates(lines, "new"):
            assert next(rate.t for rate in rates(lines, "old") if rate.state is State.PREEMPTED) < at + 3
            assert rates(lines, "new")[-1].state is State.ACTIVE and rates(lines, "new")[-1].t < at + 4.5


@pytest.mark.slow
@pytest.mark.parametrize("end", "ab")
@pytest.mark.parametrize("at", [11 + n / 10 for n in range(8)])
def test_a_start_that_was_admitted_as_its_guard_fell_silent_counts_in_a_later_fade(at, end, fade_after_s=0.3):
    links = link("ha", channel=2), link("ab", 1.25), link("xy", ((0, 1.25), (at + fade_after_s, 0.625)))
    starts = start(0, "xy", "old"), start(10, "hb", "new", priority=5)
    scenario = mesh(links, *starts, hears=(Hearing(end, "x", 1),), duration_s=25)
    losses = OneWayLoss(end, "x", at, 25, 1), OneWayLoss("x", end, at, 25, 1)
    lines = Simulation(scenario, Hazards(losses=losses)).finish()
    if any(rate.kbps for rate in rates(lines, "new")):
        assert [
            rate for rate in rates(lines, "old") if rate.state is State.PREEMPTED and rate.t < at + fade_after_s + 2.7
        ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-pending-start-evicts-in-a-fade.md")
def test_a_start_whose_promise_was_lost_counts_in_a_later_fade_with_no_way_round():
    for at in (10.3 + n / 10 for n in range(7)):
        test_a_start_that_was_admitted_as_its_guard_fell_silent_counts_in_a_later_fade(at, "a", fade_after_s=1.5)


@pytest.mark.parametrize("at", [10.3 + n / 10 for n in range(5)])
def test_one_whose_guard_crashes_at_that_moment_instead_evicts_nobody(at):
    """The guard of the running stream gets the same datagrams as in the test before."""
    links = link("ha", channel=2), link("ab", 1.25), link("xy", ((0, 1.25), (at + 1.5, 0.625)))
    events = start(0, "xy", "old"), start(10, "hb", "new", priority=5), Crash(at, "a")
    lines = Simulation(mesh(links, *events, hears=(Hearing("a", "x", 1),), duration_s=25)).finish()
    assert [rate.state for rate in rates(lines, "old")] == [State.ACTIVE]


def evicts_in_vain_after_a_late_refusal(at, is_silent, way_round=()):
    """The start's first link fades after `a` has promised it the second, whose rival fades when it has been refused."""
    links = link("ha", ((0, 4), (at, 0.3)), channel=2), link("ab", 1.25), link("xy", ((0, 1.25), (at + 1.5, 0.625)))
    starts = start(0, "xy", "old"), start(10, "hb", "new", priority=5)
    losses = (OneWayLoss("a", "x", at, 25, 1), OneWayLoss("x", "a", at, 25, 1)) if is_silent else ()
    lines = Simulation(
        mesh([*links, *way_round], *starts, hears=(Hearing("a", "x", 1),), duration_s=25), Hazards(losses=losses)
    ).finish()
    is_refused = replies(lines)[-1].result is Result.REFUSED
    return is_refused and State.PREEMPTED in [rate.state for rate in rates(lines, "old")]


def test_a_start_that_was_promised_and_then_refused_evicts_nobody_in_a_later_fade(is_silent=False):
    assert not any(evicts_in_vain_after_a_late_refusal(10.8 + n / 10, is_silent) for n in range(5))


def test_a_start_that_was_refused_after_its_guard_fell_silent_evicts_nobody_if_there_is_a_way_round():
    way_round = link("aw", channel=3), link("wx", channel=4)
    assert not any(evicts_in_vain_after_a_late_refusal(10.8 + n / 10, True, way_round) for n in range(5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-pending-start-evicts-in-a-fade.md")
def test_a_start_that_was_refused_after_its_guard_fell_silent_evicts_nobody_with_no_way_round():
    test_a_start_that_was_promised_and_then_refused_evicts_nobody_in_a_later_fade(is_silent=True)


def test_with_no_way_round_a_rival_gets_the_same_datagrams_whether_a_start_is_then_admitted_or_refused():
    """The first history needs a preemption and the second forbids it. So no design passes the test before."""

    def play(first_link_mbps):
        links = link("ha", ((0, 4), (10.8, first_link_mbps)), channel=2), link("ab", 1.25), link("xy", 1.25)
        starts = start(0, "xy", "old"), start(10, "hb", "new", priority=5)
        scenario = mesh(links, *starts, hears=(Hearing("a", "x", 1),), control=Control(150), duration_s=25)
        simulation, sent = Simulation(scenario, Hazards(losses=(OneWayLoss("a", "x", 10.8, 25, 1),))), []

        def note(host, output):
            if isinstance(output, Send) and simulation.now < 10.8:
                sent.append((simulation.now, host.name, output))

        simulation.watch(note)
        return replies(simulation.finish())[-1].result, sent

    (admitted, before_the_ok), (refused, before_the_refusal) = play(4), play(0.3)
    assert (admitted, refused) == (Result.OK, Result.REFUSED)
    assert before_the_ok and before_the_ok == before_the_refusal


@pytest.mark.slow
@pytest.mark.parametrize("at", [12.6 + n / 5 for n in range(10)])
def test_on_the_longest_and_slowest_path_such_an_overload_ends_within_2_s_and_the_higher_rank_runs_within_7_s(at):
    starts = start(0, "ai", "old"), start(10, "ai", "new", priority=5)
    scenario = mesh(path_that_fades("abcdefghi", "hi", at, 0.8), *starts, control=Control(180, 0), duration_s=25)
    _, lines = kept_promises(scenario)
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.OK]
    assert next(rate.t for rate in rates(lines, "old") if rate.state is State.PREEMPTED) < at + 4.5
    assert rates(lines, "new")[-1].state is State.ACTIVE and rates(lines, "new")[-1].t < at + 7
