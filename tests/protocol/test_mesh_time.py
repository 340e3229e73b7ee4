"""Starts rank in the order in which they were asked for, whatever the clocks of their senders and homes say."""

from itertools import pairwise

import pytest

from airfare.model.stream import Start, State, Stream
from airfare.radio.routes import address_behind
from airfare_lab.scenario import Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import ClockJump, Hazards
from tests.protocol.meshes import LADDERS, ask, kept_promises, link, mesh, start

YEAR_S = 365 * 86400
BOOT = -100  # A relay reads its clock only as it starts.


def two_homes(*events, fade_at=20):
    """Four hops lie between the homes `a` and `e`. The fade leaves room for one stream."""
    way = [link(ends, channel=n) for n, ends in enumerate(pairwise("abcde"), 2)]
    return mesh([*way, link("cx", ((0, 4), (fade_at, 0.8)))], *events, duration_s=fade_at + 4)


def survivor(scenario, *jumps):
    simulation, _ = kept_promises(scenario, hazards=Hazards(jumps=jumps))
    return [name for name in ("earlier", "later") if simulation.grant(name).state is State.ACTIVE]


@pytest.mark.parametrize("by_s", [-50 * YEAR_S, -3, 3, 100 * YEAR_S])
@pytest.mark.parametrize("at", [BOOT, 2, 5.5], ids=["before its relay starts", "before both", "between the two"])
@pytest.mark.parametrize("relay", "ace")
def test_the_later_stream_is_preempted_whichever_clock_is_wrong(relay, at, by_s):
    scenario = two_homes(start(5, "ax", "earlier"), start(7, "ex", "later"))
    assert survivor(scenario, ClockJump(relay, at, by_s)) == ["earlier"]


def test_a_relay_that_joins_with_a_clock_far_ahead_changes_no_rank_and_puts_no_later_start_first():
    events = Crash(1, "e"), start(2, "ax", "earlier"), Restart(6, "e"), start(12, "ax", "later")
    assert survivor(two_homes(*events), ClockJump("e", 1, 100 * YEAR_S)) == ["earlier"]


def test_a_start_that_waits_for_its_home_to_restart_with_no_time_of_day_does_not_come_first():
    events = start(1, "ax", "earlier"), Crash(4, "e"), start(5, "ex", "later"), Restart(6, "e")
    assert survivor(two_homes(*events), ClockJump("e", 4, -50 * YEAR_S)) == ["earlier"]


def test_a_stream_keeps_its_rank_through_a_power_cut_that_sets_every_clock_back():
    cut = [event for relay in "abcdex" for event in (Crash(6, relay), Restart(7, relay))]
    scenario = two_homes(start(1, "ax", "earlier"), *cut, start(25, "ex", "later"), fade_at=32)
    assert survivor(scenario, *[ClockJump(relay, 6, -50 * YEAR_S) for relay in "abcdex"]) == ["earlier"]


@pytest.mark.parametrize("by_s", [-50 * YEAR_S, -20], ids=["to 1970", "to the time of the cut"])
@pytest.mark.parametrize("home", "ae")
def test_a_start_that_waits_through_a_power_cut_which_sets_every_clock_back_does_not_come_first(home, by_s):
    cut = [event for relay in "abcdex" for event in (Crash(6, relay), Restart(26, relay))]
    hazards = Hazards(jumps=tuple(ClockJump(relay, 6, by_s) for relay in "abcdex"))
    simulation = Simulation(two_homes(start(1, "ax", "earlier"), *cut, fade_at=45), hazards)
    simulation.run_until(5)
    cut_at = simulation.hosts[home].wall_time + 1
    simulation.run_until(30)
    later = Stream("later", address_behind("x"), LADDERS["flat"], asked_at=cut_at)
    assert ask(simulation, home, Start(later, waited_s=24, sender_time=cut_at + 24)).result == "ok"
    simulation.finish()
    assert simulation.grant("earlier").state is State.ACTIVE


@pytest.mark.parametrize("after_s", [0.1, 5])
def test_a_pause_of_its_home_lets_no_sender_with_a_slow_clock_come_first(after_s):
    simulation = Simulation(two_homes(start(1, "ax", "earlier"), Pause(8, "a"), Resume(9, "a")))
    simulation.run_until(9 + after_s)
    slow = simulation.hosts["a"].wall_time - 45
    later = Stream("later", address_behind("x"), LADDERS["flat"], asked_at=slow)
    assert ask(simulation, "a", Start(later, sender_time=slow)).result == "ok"
    simulation.finish()
    assert simulation.grant("earlier").state is State.ACTIVE


def test_a_start_that_waited_at_a_paused_home_ranks_by_when_it_was_sent():
    events = (
        start(0, "ab", "other"),
        Pause(4, "a"),
        start(4.5, "ax", "earlier"),
        start(6, "ex", "later"),
        Resume(8, "a"),
    )
    assert survivor(two_homes(*events)) == ["earlier"]


def test_a_sender_with_a_wrong_clock_can_still_claim_an_earlier_time():
    simulation = Simulation(two_homes(start(1, "ax", "later")))
    simulation.run_until(8)
    stream = Stream("earlier", address_behind("x"), LADDERS["flat"], asked_at=100)
    assert ask(simulation, "e", Start(stream, sender_time=130)).result == "ok"
    simulation.finish()
    assert simulation.grant("later").state is State.PREEMPTED


def test_idle_neighbours_whose_clocks_drift_apart_agree_again_within_half_an_hour():
    simulation = Simulation(mesh(["ab", "bc"], duration_s=1900))
    simulation.run_until(10)
    times = [simulation.relay(name)._roles.peers.mesh_time for name in "abc"]
    times[0].offset_s += 5
    simulation.finish()
    told = [time.offset_s + simulation.hosts[name].clock for name, time in zip("abc", times, strict=True)]
    assert max(told) - min(told) < 0.6
