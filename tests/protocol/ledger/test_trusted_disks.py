"""What a home confirms after `--trust-disk` stands, whatever numbers the forgotten history has used."""

import pytest

from airfare.model import stream
from airfare.model.stream import State
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    STARTS,
    TRUSTED_RESTARTS,
    backups,
    confirmed,
    crash,
    listing,
    lose_senders,
    play,
    refused_after_trust_disk,
    restart,
    restore,
    star,
    trust_the_disk,
)
from tests.protocol.meshes import LADDERS, ask, start

TRUSTED_AT = 61
CAM = stream.Start(stream.Stream("cam", "d", LADDERS["flat"], 0))


def trusted_after_a_leap():
    """h skips incarnations with x and y. It is restored to before that, and trusts its disk while only d is up."""

    faults = *crash(10, "hd"), Restart(11, "h"), *crash(60, "hxy"), *restart(TRUSTED_AT, "hd")
    simulation = play(star("xyd", *STARTS, *faults, duration_s=200))
    trust_the_disk(simulation, TRUSTED_AT)
    old = backups(simulation, 9.9, "h")
    lose_senders(simulation, "capped", "stopped")
    simulation.run_until(45)
    for kbps in range(3000, 3030):
        confirmed(simulation, stream.Cap("capped", kbps))
    seen = simulation.relay("h").session("capped").grant.version
    restore(simulation, 60.5, old)
    assert listing(simulation, 70) == {"capped": None, "stopped": None}
    return simulation, seen


def change_after_the_trust(simulation):
    refused_after_trust_disk(simulation, stream.Cap("capped", 1000))
    for request in stream.Stop("stopped"), CAM, stream.Cap("cam", 1000):
        confirmed(simulation, request)


@pytest.mark.parametrize("meanwhile", [(), (Crash(119, "h"), Restart(120, "h"))], ids=["running", "restarting"])
@TRUSTED_RESTARTS
def test_later_changes_stand_when_the_forgotten_replicas_return(meanwhile):
    simulation, _ = trusted_after_a_leap()
    change_after_the_trust(simulation)
    simulation.add(*meanwhile, *restart(119.5, "xy"))
    assert listing(simulation, 140) == {"capped": 3029, "cam": 1000}


@TRUSTED_RESTARTS
def test_changes_after_a_trusted_disk_stand_although_the_home_then_loses_that_disk():
    simulation, seen = trusted_after_a_leap()
    assert simulation.relay("h").session("capped").grant.version > seen
    change_after_the_trust(simulation)
    simulation.add(Crash(119, "h"), Restart(120, "h", "empty"), *restart(119.5, "xy"))
    assert listing(simulation, 140) == {"capped": 3029, "cam": 1000}


@TRUSTED_RESTARTS
def test_a_follower_of_the_forgotten_history_keeps_its_stream_above_the_version_that_it_shows():
    """It would ignore every lower grant, and so stay stalled for good. It has seen caps that the home lacks."""
    simulation, seen = trusted_after_a_leap()
    grant = ask(simulation, "h", stream.Refresh("capped", seen)).grant
    assert (grant.state is not State.STOPPED, grant.version > seen) == (True, True)


def restored_to_before_the_trust():
    """h trusts its disk with only d, and takes a start. It is restored to before that, and goes on with x and y."""

    faults = *crash(10, "hxy"), Restart(11, "h"), *crash(60, "hd"), *restart(61, "hxy")
    last = Crash(120, "h"), Restart(120, "d"), Restart(121, "h")
    simulation = play(star("xyd", *faults, start(15, "hd", "trusted"), *last, duration_s=200))
    trust_the_disk(simulation, 11)
    old = backups(simulation, 9.9, "h")
    if listing(simulation, 59) != {"trusted": None}:
        pytest.fail("the start was never confirmed")
    lose_senders(simulation, "trusted")
    restore(simulation, 60.5, old)
    return simulation


@TRUSTED_RESTARTS
def test_a_start_after_a_restore_outlasts_the_return_of_a_trusted_disks_replica():
    simulation = restored_to_before_the_trust()
    simulation.run_until(110)
    confirmed(simulation, stream.Start(stream.Stream("cam", "x", LADDERS["flat"], 0)))
    assert "cam" in listing(simulation, 140)


def test_a_backup_from_before_the_trust_loses_no_start():
    assert listing(restored_to_before_the_trust(), 110) in (None, {"trusted": None})


@TRUSTED_RESTARTS
def test_a_follower_that_shows_an_impossible_count_of_caps_holds_up_no_other_stream():
    simulation, (epoch, _) = trusted_after_a_leap()
    for request in stream.Refresh("capped", (epoch, 2**63 - 1)), stream.Cap("capped", 1000):
        ask(simulation, "h", request)
    confirmed(simulation, stream.Stop("stopped"))
