"""Stops are dated in uptime, which an old or empty disk counts from another point."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import Refresh, Result, Start, State, Stop, Stream, Why
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import REMEMBER_S, confirmed, crash, listing, restart, star
from tests.protocol.meshes import LADDERS, ask, wait

CAM, OTHER = (Start(Stream(name, "x", LADDERS["flat"], 1)) for name in ("cam", "other"))


def reboot(simulation, disk=None, is_noticed=False):
    simulation.add(Crash(simulation.now, "h"), Restart(simulation.now + 1, "h"))
    if disk is not None:
        simulation.restore({"h": disk}, is_noticed=is_noticed)
    wait(simulation, 20)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_an_expired_stop_does_not_end_the_next_stream_of_its_name_after_a_bad_disk(disk):
    """The stop is kept out of sight, because d was never read."""
    simulation = Simulation(star("xyzd", Crash(5, "d"), duration_s=9999))
    simulation.run_until(5)
    reboot(simulation)
    backup = simulation.back_up("h")["h"]
    confirmed(simulation, replace(CAM, new_name=True))
    confirmed(simulation, Stop("cam"))
    wait(simulation, 2 * REMEMBER_S)
    reboot(simulation, backup if disk == "old" else {})
    assert ask(simulation, "h", CAM).result is Result.UNAVAILABLE  # d may have come back, and saved that name.
    wait(simulation, REMEMBER_S)
    assert ask(simulation, "h", CAM).result is Result.UNAVAILABLE
    simulation.trust_disk("h")
    reboot(simulation)
    assert confirmed(simulation, CAM).grant.state is State.ACTIVE
    confirmed(simulation, Refresh("cam"))
    reboot(simulation)
    assert listing(simulation, simulation.now) == {"cam": None}


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_stop_keeps_its_ten_minutes_on_a_disk_that_has_run_for_longer(restarts):
    simulation = Simulation(star("xyz", duration_s=9999))
    simulation.run_until(5)
    confirmed(simulation, OTHER)
    wait(simulation, 3 * REMEMBER_S)
    first_disk = simulation.back_up("h")["h"]
    reboot(simulation, {})
    confirmed(simulation, CAM)
    confirmed(simulation, Stop("cam"))
    stopped_at = simulation.now
    reboot(simulation, first_disk)
    for _ in range(restarts):
        reboot(simulation)
    simulation.run_until(stopped_at + REMEMBER_S)
    assert confirmed(simulation, CAM).grant.state is State.STOPPED
    wait(simulation, 100)
    assert confirmed(simulation, CAM).grant.state is State.ACTIVE


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_stop_on_a_disk_that_was_away_for_long_does_not_end_a_later_stream_of_its_name(restarts):
    """The home loses its disk while its replicas are off, and goes on with d, which has never been a replica."""
    simulation = Simulation(star("xyzvwd", duration_s=9999))
    simulation.run_until(2 * REMEMBER_S)
    cam = Start(Stream("cam", "d", LADDERS["flat"], 1))
    confirmed(simulation, cam)
    confirmed(simulation, Stop("cam"))
    simulation.add(*crash(simulation.now, "xyzvw"))
    simulation.trust_disk("h")
    reboot(simulation, {})
    wait(simulation, REMEMBER_S + 60)
    for _ in range(restarts):
        reboot(simulation)
    wait(simulation, 60)
    assert not confirmed(simulation, cam).grant.state.final
    simulation.add(*restart(simulation.now, "xyzvw"))
    assert listing(simulation, simulation.now + 30) == {"cam": None}


@pytest.mark.parametrize("ahead_s", [20, 50])
def test_a_stop_keeps_its_ten_minutes_on_a_disk_that_has_run_for_under_a_minute_longer(ahead_s):
    simulation = Simulation(star("xyz", duration_s=9999))
    simulation.run_until(5)
    confirmed(simulation, CAM)
    younger = simulation.back_up("h")["h"]
    wait(simulation, 20 + ahead_s)
    confirmed(simulation, OTHER)
    older = simulation.back_up("h")["h"]
    reboot(simulation, younger)
    confirmed(simulation, Stop("cam"))
    stopped_at = simulation.now
    reboot(simulation, older)
    simulation.run_until(stopped_at + REMEMBER_S)
    assert confirmed(simulation, CAM).grant.state is State.STOPPED


def without_a_clock(name, wall_time, **options):
    return Relay(name, wall_time=0, **options)


LIKE_A_SPARE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the fourth limit in docs/ledger.md")


@pytest.mark.parametrize(
    ("make_relay", "is_noticed"),
    [(Relay, False), (without_a_clock, True), pytest.param(without_a_clock, False, marks=LIKE_A_SPARE)],
)
def test_an_abandoned_stream_stays_ended_after_an_older_backup_and_then_a_newer_one(make_relay, is_noticed):
    simulation = Simulation(star("xyz", duration_s=9999), make_relay=make_relay)
    simulation.run_until(5)
    confirmed(simulation, CAM)
    first = simulation.back_up("h")["h"]
    wait(simulation, 30)
    confirmed(simulation, OTHER)
    second = simulation.back_up("h")["h"]
    reboot(simulation, first, is_noticed)
    confirmed(simulation, Stop("cam", Why.ABANDONED))
    reboot(simulation, second, is_noticed)
    assert confirmed(simulation, Refresh("cam")).grant.state is State.STOPPED


def test_a_start_after_a_restart_is_taken_as_soon_as_the_unread_neighbour_is_back():
    simulation = Simulation(star("xyzd", Crash(5, "d"), duration_s=999))
    simulation.run_until(5)
    reboot(simulation)
    assert ask(simulation, "h", CAM).result is Result.UNAVAILABLE
    simulation.add(Restart(simulation.now, "d"))
    assert ask(simulation, "h", CAM).result is Result.OK
