"""A backup that release 1.0.0 wrote names no voters, and its sessions have no notes."""

import pytest

from airfare.model import stream
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    REMEMBER_S,
    SERVES_WITHIN_S,
    TRUSTED_RESTARTS,
    backups,
    confirmed,
    crash,
    disks_of_1_0_0,
    follow_like_curl,
    in_doubt,
    listing,
    lose_senders,
    play,
    restart,
    restore,
    star,
    trust_the_disk,
)
from tests.protocol.meshes import LADDERS, ask, start


def upgraded(neighbours, *events):
    """All relays stop at 10 s. The test restarts them, on what release 1.0.0 would have left."""
    starts = start(1, "hx", "capped", "news"), start(1, "hx", "stopped", "news")
    simulation = play(star(neighbours, *starts, *crash(10, "h" + neighbours), *events, duration_s=300))
    old = disks_of_1_0_0(f"star {neighbours}")
    simulation.run_until(9.9)
    lose_senders(simulation, "capped", "stopped")
    restore(simulation, 10.5, old)
    return simulation, old


def change(simulation, t):
    simulation.run_until(t)
    confirmed(simulation, stream.Cap("capped", 1000))
    confirmed(simulation, stream.Stop("stopped"))


@pytest.mark.parametrize("away_s", [25, 2 * SERVES_WITHIN_S])
def test_a_backup_of_1_0_0_does_not_go_on_with_a_replica_that_has_not_been_written_since(away_s):
    """y has stored nothing since the upgrade, and only x has the changes."""
    back = *restart(61, "hy"), Restart(61 + away_s, "x")
    simulation, old = upgraded("xy", *restart(11, "hxy"), *crash(20, "y"), *crash(60, "hx"), *back)
    change(simulation, 40)
    restore(simulation, 60.5, {name: old[name] for name in "hy"})
    told = [follow_like_curl(simulation, name, 62, 61 + away_s) for name in ("capped", "stopped")]
    assert listing(simulation, 80 + away_s) == {"capped": 1000}
    assert not any(grant and grant.state is stream.State.ACTIVE for grant in told[1])


def test_the_replicas_from_before_the_upgrade_are_not_replaced_behind_the_backups_back():
    """Only z and v are up after the upgrade. Later only x and y are, which are a quorum of the backup's replicas."""
    simulation, old = upgraded("xyzv", *restart(11, "hzv"), *crash(100, "hzv"), *restart(101, "hxy"))
    follow_like_curl(simulation, "stopped", 12, 90)
    simulation.run_until(85)
    is_stopped = ask(simulation, "h", stream.Stop("stopped")).result is stream.Result.OK
    restore(simulation, 100.5, {"h": old["h"]})
    assert not (is_stopped and "stopped" in (listing(simulation, 130) or {}))


@pytest.mark.parametrize("restarts", [(), (Crash(70, "h"), Restart(71, "h"))], ids=["at once", "after another restart"])
def test_a_backup_of_1_0_0_waits_for_all_three_of_its_replicas(restarts):
    back = *restart(61, "hyz"), *restarts, Restart(90, "x")
    simulation, old = upgraded("xyz", *restart(11, "hxyz"), *crash(60, "hxyz"), *back)
    change(simulation, 40)
    restore(simulation, 60.5, {name: old[name] for name in "hyz"})
    assert listing(simulation, 89) is None
    assert listing(simulation, 100) == {"capped": 1000}


@TRUSTED_RESTARTS
def test_the_changes_to_its_streams_are_salvaged_after_two_old_disks():
    faults = *restart(11, "hxyz"), *crash(20, "z"), *crash(60, "hxy"), *restart(61, "hxz"), Restart(100, "y")
    simulation, _ = upgraded("xyz", *faults)
    old = backups(simulation, 19, "hx")
    change(simulation, 40)
    restore(simulation, 60.5, old)
    assert listing(simulation, 90) == {"capped": None, "stopped": None}
    assert listing(simulation, 110) == {"capped": 1000}


@pytest.mark.parametrize("trusts", [False, True], ids=["the others are upgraded", "the operator trusts the disk"])
def test_a_home_denies_no_saved_stream_however_long_its_replicas_wait_for_their_upgrade(trusts):
    """A relay that still runs the earlier release is as good as off."""
    back = [Crash(1000, "h"), Restart(1001, "h")] if trusts else restart(1000, "xy")
    simulation, _ = upgraded("xyzv", *restart(11, "hzv"), *back)
    simulation.prolong(1000)
    if trusts:
        trust_the_disk(simulation, 1000)
    assert in_doubt(simulation, REMEMBER_S + 100) == {"capped", "stopped"}
    another = stream.Stream("capped", "z", LADDERS["flat"], 0)
    for request in stream.Show("capped"), stream.Cap("capped", 1000), stream.Refresh("capped"), stream.Start(another):
        assert ask(simulation, "h", request).result is stream.Result.UNAVAILABLE
    confirmed(simulation, stream.Start(stream.Stream("unused", "z", LADDERS["flat"], 0), new_name=True))
    assert listing(simulation, 1020) == {"capped": None, "stopped": None, "unused": None}
