"""The home has gone on with a neighbour that is off, and that none of the disks within reach names."""

import pytest

from airfare.model import stream
from airfare.model.stream import Result
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    backups,
    confirmed,
    crash,
    disks_of_1_0_0,
    listing,
    lose_senders,
    play,
    restart,
    restore,
    star,
)
from tests.protocol.ledger.test_gaps import CAM
from tests.protocol.meshes import ask, link, mesh, start

RESTARTS = Crash(30, "h"), Restart(31, "h"), Crash(40, "h"), Restart(41, "h")
WITH_A_LEAP = *crash(30, "hxdz"), *restart(31, "hxd"), Restart(50, "z")


@pytest.mark.parametrize(
    ("disk", "meanwhile"),
    [
        pytest.param("empty", RESTARTS, id="a census"),
        pytest.param("empty", WITH_A_LEAP, id="a census, and d has seen a leap"),
        pytest.param("old", RESTARTS, id="a quorum of all the old voters"),
    ],
)
def test_what_is_confirmed_after_two_lost_disks_outlasts_a_restart_at_which_the_stranger_is_back(disk, meanwhile):
    later = [link(name, ((0, 0), (17, 20))) for name in ("hd", "hz")]
    simulation = play(mesh([link("hx"), *later], start(1, "hx", "first", "news"), *meanwhile, duration_s=200))
    old = backups(simulation, 13, "hx")
    lose_senders(simulation, "first")
    simulation.add(*crash(80, "hxdz"), *restart(81, "hx"))
    restore(simulation, 80.5, old | ({"h": {}} if disk == "empty" else {}))
    simulation.run_until(81.01)
    simulation.discover("h", but="dz")
    simulation.run_until(100)
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Cap("first", 1000))
    simulation.add(Crash(120, "h"), *restart(121, "dz"), Restart(122, "h"))
    assert listing(simulation, 140) == {"first": 1000, "cam": None}


def restored_after_all_its_replicas_were_replaced():
    """Only v and w have the changes. Release 1.0.0 could replace x, y and z without a trace on their disks."""
    simulation = play(star("xyzvw", *crash(10, "hxyzvw"), *restart(61, "hxyz"), *restart(100, "vw"), duration_s=300))
    restore(simulation, 60.5, disks_of_1_0_0("replaced replicas"))
    return simulation, stream.Refresh("cam", (1, 16000001))


def test_the_stops_and_caps_that_a_backup_of_1_0_0_has_missed_take_effect_when_the_later_replicas_are_back():
    simulation, _ = restored_after_all_its_replicas_were_replaced()
    assert listing(simulation, 120) == {"capped": 1000, "cam": None}


def test_a_start_that_a_backup_of_1_0_0_has_missed_returns_when_it_is_repeated():
    simulation, _ = restored_after_all_its_replicas_were_replaced()
    simulation.run_until(120)
    confirmed(simulation, CAM)
    assert "cam" in simulation.relay("h").status().salvaged


def test_a_start_that_a_backup_of_1_0_0_has_missed_returns_for_its_follower():
    simulation, follower = restored_after_all_its_replicas_were_replaced()
    simulation.run_until(120)
    assert ask(simulation, "h", follower).result is Result.OK


def test_a_cap_that_was_confirmed_since_the_restore_stays():
    simulation, _ = restored_after_all_its_replicas_were_replaced()
    simulation.run_until(80)
    confirmed(simulation, stream.Cap("capped", 2000))
    assert listing(simulation, 120) == {"capped": 2000, "cam": None}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disks within reach are those of any upgrade")
def test_a_backup_of_1_0_0_whose_replicas_were_all_replaced_runs_no_stream_that_was_stopped():
    simulation, _ = restored_after_all_its_replicas_were_replaced()
    assert "stopped" not in (listing(simulation, 90) or {})
