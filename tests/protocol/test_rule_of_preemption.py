"""Who runs depends on rank and on the air alone: not on history, nor on the order of messages."""

import pytest

from airfare.model.stream import Result, State
from airfare_lab.scenario import Control, Crash, Hearing, Pause, Restart, Resume, Stop
from airfare_lab.simulator.hazards import ClockJump, Hazards
from tests.protocol.meshes import LADDERS, chain, kept_promises, link, mesh, rates, replies, start

SIZES = LADDERS | {"large": ((2000, 50.0),), "small": ((300, 50.0),)}
ACTIVE, PREEMPTED = State.ACTIVE, State.PREEMPTED


def states(lines, stream):
    return [rate.state for rate in rates(lines, stream)]


def test_a_small_stream_that_fits_runs_on_when_a_large_one_above_it_cannot():
    """The two share a group, but only the large one crosses the link that fades."""
    links = [link("cd", ((0, 20), (10.05, 1))) if each.a == "c" else each for each in chain("abcdef", 20)]
    events = start(0, "dc", "large", "large", priority=1), start(1, "fe", "small", "small")
    for seed in range(12):
        scenario = mesh(links, *events, ladders=SIZES, control=Control(150, 20, 0.01), seed=seed, duration_s=22)
        simulation, _ = kept_promises(scenario)
        assert (simulation.grant("large").state, simulation.grant("small").state) == (PREEMPTED, ACTIVE)


@pytest.mark.parametrize("dip_s", [0.12, 1, 5])
def test_a_stream_comes_back_after_a_dip(dip_s):
    links = [link("ab"), link("bc", ((0, 10), (10, 0.3), (10 + dip_s, 10)), channel=2), link("cd", channel=3)]
    simulation, _ = kept_promises(mesh(links, start(0, "ad", ladder="news"), duration_s=27))
    assert simulation.grant("s").state is ACTIVE


def test_streams_come_back_in_rank_order_as_the_air_returns():
    mbps = (0, 10), (5, 0.3), (10, 0.6), (25, 1.1)
    events = [start(0, "ab", name, priority=priority) for name, priority in [("low", 0), ("high", 2), ("middle", 1)]]
    _, lines = kept_promises(mesh([link("ab", mbps)], *events))
    assert states(lines, "high") == states(lines, "middle") == [ACTIVE, PREEMPTED, ACTIVE]
    assert states(lines, "low") == [ACTIVE, PREEMPTED]
    assert rates(lines, "high")[-1].t < 25 < rates(lines, "middle")[-1].t


def test_a_stream_that_comes_back_takes_its_place_from_one_below_it():
    links = [link("ab", ((0, 10), (5, 1))), link("bc", ((0, 10), (5, 1)), channel=2)]
    events = start(0, "ab", "first"), start(1, "ac", "second"), start(2, "bc", "third"), Stop(25, "first")
    simulation, _ = kept_promises(mesh(links, *events))
    assert (simulation.grant("second").state, simulation.grant("third").state) == (ACTIVE, PREEMPTED)


def test_starts_of_a_higher_priority_do_not_take_the_air_of_a_home_that_restarts():
    faults = Crash(10, "a"), Restart(10.1, "a")
    links = [link("ab"), link("bc", 1.2, channel=2), link("xb", channel=3)]
    old = [start(0, "ac", f"old{n}") for n in range(2)]
    new = [start(10.1 + n / 2, "xc", f"new{n}", priority=5) for n in range(12)]
    simulation, lines = kept_promises(mesh(links, *old, *new, *faults, duration_s=28))
    assert [reply.result for reply in replies(lines)] == [Result.OK] * 2 + [Result.REFUSED] * 12
    assert [simulation.grant(each.stream).state for each in old] == [ACTIVE] * 2


def test_a_home_that_restarts_keeps_its_seats_on_its_own_link():
    """Its announcements go with it, so the receiver keeps the seats, on the link back."""
    links = [link("ab", 1.2, back=0.5), link("xy", 1.2)]
    old = [start(0, "ab", f"old{n}") for n in range(2)]
    new = [start(10.1 + n / 4, "xy", f"new{n}", priority=5) for n in range(20)]
    events = *old, *new, Crash(10, "a"), Restart(13.5, "a")
    simulation, lines = kept_promises(mesh(links, *events, hears=(Hearing("b", "x", 1),), duration_s=28))
    assert [reply.result for reply in replies(lines)] == [Result.OK] * 2 + [Result.REFUSED] * 20
    assert [simulation.grant(each.stream).state for each in old] == [ACTIVE] * 2


def test_the_seat_of_a_stream_whose_home_is_gone_is_freed_for_a_start_that_waits():
    links = [link("ab"), link("bc", 0.8, channel=2), link("xb", channel=3)]
    _, lines = kept_promises(mesh(links, start(0, "ac", "old"), Crash(10, "a"), start(17, "xc")))
    assert [(reply.result, reply.t > 20) for reply in replies(lines)] == [(Result.OK, False), (Result.OK, True)]


def test_many_streams_come_back_together():
    links = [*(link(ends, 100, channel=n) for n, ends in enumerate(["ab", "bc", "cd", "de", "ef", "fg"]))]
    links.append(link("gh", ((0, 12), (10, 0.3), (20, 12)), channel=9))
    streams = [start(n / 10, "ah", f"s{n}") for n in range(20)]
    _, lines = kept_promises(mesh(links, *streams, duration_s=25))
    assert {tuple(states(lines, each.stream)) for each in streams} == {(ACTIVE, PREEMPTED, ACTIVE)}


def test_a_stream_that_is_shut_out_of_one_group_takes_no_room_in_another():
    links = [link("ab", ((0, 10), (5, 0.3))), link("bc", ((0, 10), (5, 0.8)), channel=2)]
    simulation, _ = kept_promises(mesh(links, start(0, "ac", "first"), start(1, "bc", "second")))
    assert (simulation.grant("first").state, simulation.grant("second").state) == (PREEMPTED, ACTIVE)


def test_a_start_is_refused_if_the_air_fades_while_it_is_being_saved():
    links = [link("ab", ((0, 10), (12, 0.8))), link("aw", channel=2), link("av", channel=3)]
    events = start(0, "ab", "old"), Pause(10, "w"), Crash(10, "v"), start(10, "ab", priority=5), Resume(14.5, "w")
    simulation, lines = kept_promises(mesh(links, *events, Crash(20, "a"), Restart(21, "a"), Restart(30, "v")))
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]
    assert [(each.stream.name, each.grant.state) for each in simulation.relay("a").sessions()] == [("old", ACTIVE)]


@pytest.mark.parametrize("down_s", [0.3, 0.5, 0.7, 0.9, 1.1])
def test_a_stream_climbs_again_after_a_short_stall(down_s):
    links = [link("ab"), link("bc", ((0, 40), (10, 0.3), (10 + down_s, 40)), channel=2)]
    simulation, _ = kept_promises(mesh(links, start(0, "ac", ladder="news"), duration_s=25))
    assert simulation.grant("s").kbps == 4000


def test_a_stream_that_only_just_fits_comes_back_from_a_stall():
    """It loads its link to 0.949. The margin against flapping is only for a stream that has been preempted."""
    links = [link("ab", ((0, 10), (5, 0.527))), link("bc", ((0, 10), (15, 0), (18, 10)), channel=2)]
    _, lines = kept_promises(mesh(links, start(0, "ac"), duration_s=30))
    assert states(lines, "s") == [ACTIVE, State.STALLED, ACTIVE]


def test_a_stream_that_was_preempted_waits_for_a_margin():
    mbps = (0, 10), (5, 0.52), (10, 0.527), (20, 0.529)
    _, lines = kept_promises(mesh([link("ab", mbps)], start(0, "ab"), duration_s=25))
    assert states(lines, "s") == [ACTIVE, PREEMPTED, ACTIVE]
    assert rates(lines, "s")[-1].t > 20


def test_the_later_of_two_streams_is_preempted_although_its_homes_clock_is_an_hour_behind():
    links = link("ac", ((0, 4), (12, 0.55))), link("bc", 4)
    scenario = mesh(links, start(0, "ac", "earlier"), start(6, "bc", "later"), duration_s=18)
    kept_promises(scenario, hazards=Hazards(jumps=(ClockJump("b", 0, -3600),)))
