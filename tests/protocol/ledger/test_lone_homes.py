"""A home that hears no neighbour does not conclude that it has no streams."""

import pytest

from airfare.model.stream import Cap, Refresh, Result, Show, Start, Stop, Stream
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import (
    REMEMBER_S,
    STARTS,
    confirmed,
    crash,
    listing,
    lose_senders,
    play,
    restart,
    served,
    star,
    trust_the_disk,
)
from tests.protocol.meshes import LADDERS, ask, link, mesh, start


def disk_before_any_neighbour():
    simulation = Simulation(mesh([link("hx", 0)]))
    simulation.run_until(5)
    return simulation.back_up("h")["h"]


@pytest.mark.parametrize("disk", ["empty", "from before its first panel", "kept"])
def test_a_home_whose_neighbours_are_all_off_for_long_lists_nothing_until_they_are_back(disk):
    back_at = 3 * REMEMBER_S
    faults = *crash(10, "hxyd"), Restart(11, "h"), Restart(back_at, "d"), *restart(back_at + 20, "xy")
    simulation = play(star("xyd", *STARTS, *faults, duration_s=back_at + 60))
    simulation.run_until(10.5)
    if disk != "kept":
        simulation.restore({"h": {} if disk == "empty" else disk_before_any_neighbour()})
    assert [listing(simulation, t) for t in (11.1, 100, back_at - 1, back_at + 15)] == [None] * 4
    assert listing(simulation, back_at + 30) == {"capped": None, "stopped": None}


def test_a_stream_that_began_after_a_lost_disk_that_nobody_remembers_resumes_at_once_after_a_power_cut():
    """For ten minutes the home waits for neighbours that the lost disk may have known, but not for this stream."""
    lost = Crash(0, "x"), Crash(4, "h"), Restart(5, "h", "empty"), Restart(10, "x")
    simulation = play(star("x", *lost, *crash(50, "hx"), *restart(51, "hx"), duration_s=100))
    simulation.run_until(40)
    confirmed(simulation, Start(Stream("new", "x", LADDERS["flat"], 0), new_name=True))
    assert (served(simulation, 55), listing(simulation, 55)) == ({"new": None}, None)


def test_a_home_that_trusts_an_empty_disk_asks_its_neighbours_before_it_denies_a_stream():
    simulation = play(star("xyd", *STARTS, *crash(10, "h"), Restart(11, "h", "empty")))
    trust_the_disk(simulation, 11)
    simulation.run_until(9)
    lose_senders(simulation, "capped", "stopped")
    assert listing(simulation, 11.01) is None
    assert ask(simulation, "h", Show("capped")).result is Result.OK


def test_an_empty_home_does_not_deny_a_follower_while_the_replicas_that_a_neighbour_names_are_away():
    """d has never been a replica, and so has the panel but not the roster."""
    faults = *crash(10, "hxyzvw"), Restart(11, "h", "empty"), *restart(2 * REMEMBER_S, "xyzvw")
    simulation = play(star("xyzvwd", *STARTS, *faults, duration_s=3 * REMEMBER_S))
    simulation.run_until(9)
    follow = Refresh("capped", simulation.grant("capped").version)
    lose_senders(simulation, "capped", "stopped")
    simulation.run_until(REMEMBER_S + 100)
    assert ask(simulation, "h", follow).result is Result.UNAVAILABLE
    simulation.run_until(2 * REMEMBER_S + 5)
    assert ask(simulation, "h", follow).result is Result.OK


@pytest.mark.parametrize("restarts", [0, 1])
def test_an_empty_home_denies_no_name_while_its_replicas_are_away_and_still_takes_starts(restarts):
    faults = *crash(10, "hxyzvw"), Restart(11, "h", "empty"), *restart(2 * REMEMBER_S, "xyzvw")
    again = [*crash(REMEMBER_S + 50, "h"), Restart(REMEMBER_S + 51, "h")] * restarts
    simulation = play(star("xyzvwd", *STARTS, *faults, *again, duration_s=3 * REMEMBER_S))
    simulation.run_until(9)
    lose_senders(simulation, "capped", "stopped")
    assert listing(simulation, REMEMBER_S + 100) is None
    for request in Show("capped"), Refresh("capped"), Cap("capped", 1000), Stop("stopped"), Show("typo"):
        assert ask(simulation, "h", request).result is Result.UNAVAILABLE
    assert ask(simulation, "h", Start(Stream("capped", "d", LADDERS["flat"], 0))).result is Result.UNAVAILABLE
    confirmed(simulation, Start(Stream("new", "d", LADDERS["flat"], 0), new_name=True))
    assert listing(simulation, 2 * REMEMBER_S + 5) == {"capped": None, "stopped": None, "new": None}
    assert ask(simulation, "h", Show("typo")).result is Result.UNKNOWN


@pytest.mark.parametrize("come_back", [True, False])
def test_an_empty_disk_holds_no_stream_for_long_dead_replicas_that_kept_none(come_back):
    """One of them may have returned and saved a start, so listings and unknown names wait for them or the operator."""
    faults = *crash(10, "xyz"), *crash(REMEMBER_S + 50, "h"), Restart(REMEMBER_S + 51, "h", "empty")
    simulation = play(star("xyzd", *faults, start(20, "hd"), duration_s=3 * REMEMBER_S))
    assert (served(simulation, REMEMBER_S + 57), listing(simulation, REMEMBER_S + 57)) == ({"s": None}, None)
    simulation.add(*restart(simulation.now, "xyz" * come_back))
    if not come_back:
        assert listing(simulation, 2 * REMEMBER_S + 60) is None
        simulation.trust_disk("h")
        simulation.add(*crash(simulation.now, "h"), Restart(simulation.now + 0.1, "h"))
    assert listing(simulation, simulation.now + 3) == {"s": None}
    assert ask(simulation, "h", Show("typo")).result is Result.UNKNOWN
