"""What release 1.0.0 finds on a home's disk, and what it leaves there. It rewrites only the rows that it changes."""

import pytest
from msgspec import msgpack

from airfare.model import stream
from airfare.model.stream import Result
from airfare.protocol.clock import Clock
from airfare.protocol.disk import Disk, StoredLedger, load_stored_ledgers
from airfare.protocol.wire import Doubt, Manifest, Saved, encode
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    SERVING_AT,
    STARTS,
    backups,
    follow_like_curl,
    in_doubt,
    listing,
    play,
    restore,
    star,
    without_a_quorum,
)
from tests.protocol.ledger.test_backups_from_before_the_upgrade import as_of_1_0_0
from tests.protocol.meshes import ask

RECORDS_IN_1_0_0 = 4096
"""Of streams and stops. With more on its disk, it answers a start with 503."""


def with_doubts():
    """The stream `cam` is known only from its follower."""
    simulation = without_a_quorum()
    follow_like_curl(simulation, "cam", 18, SERVING_AT)
    assert in_doubt(simulation, SERVING_AT) == {"capped", "stopped", "cam"}
    return simulation, backups(simulation, SERVING_AT + 5, "hzd")


def test_release_1_0_0_finds_no_stream_where_only_a_name_is_known():
    _, disks = with_doubts()
    for disk in disks.values():
        rows = [msgpack.decode(row, type=Manifest | Saved) for key, row in disk.items() if key.startswith("ledger/h/")]
        assert {row.stream.name for row in rows if isinstance(row, Saved)} == {"capped", "stopped"}


def test_that_name_is_still_in_doubt_after_a_restart():
    simulation, _ = with_doubts()
    simulation.add(Crash(simulation.now, "h"), Restart(simulation.now + 1, "h"))
    assert "cam" in in_doubt(simulation, simulation.now + 10)


def test_a_doubt_from_before_a_rollback_does_not_return_with_the_next_upgrade():
    simulation, disks = with_doubts()
    manifest = {"ledger/h/manifest": as_of_1_0_0(disks)["h"]["ledger/h/manifest"]}
    t = simulation.now
    simulation.add(Crash(t, "h"), Restart(t + 1, "h"), Crash(t + 15, "h"), Restart(t + 16, "h"))
    restore(simulation, t + 0.5, {"h": disks["h"] | manifest})
    assert listing(simulation, t + 14) == listing(simulation, t + 30) == {"capped": None, "stopped": None}
    assert ask(simulation, "h", stream.Refresh("cam")).result is Result.UNKNOWN


def test_a_placeholder_does_not_hide_the_stream_that_1_0_0_has_put_in_its_slot():
    disk, cam = Disk(Clock(0), {}), stream.Stream("cam", "d", ((1, 1.0),), 0.0)
    doubt = Doubt(0, 0, (0, 0), (0, 0), (0, 0), (), known=False)
    StoredLedger(disk, "h").set_session(0, Saved(0, cam, doubt=doubt))
    left = {"ledger/h/0": encode(Saved(0, cam)), "ledger/h/manifest": encode(Manifest(2, (2, 1), ("d",)))}
    disk = Disk(Clock(0), disk.image | left)
    assert load_stored_ledgers(disk)["h"].sessions == {0: Saved(0, cam)}
    assert disk.image == left


def test_a_replica_that_is_upgraded_after_its_home_gets_the_fields_that_it_had_dropped():
    """It restarts so quickly that the home writes no new version."""
    simulation = play(star("d", *STARTS, Crash(20, "d"), Restart(20.2, "d")))
    whole = backups(simulation, 19.9, "d")
    restore(simulation, 20.1, as_of_1_0_0(whole))
    before, after = (
        load_stored_ledgers(Disk(Clock(0), each["d"]))["h"] for each in (whole, backups(simulation, 30, "d"))
    )
    assert (after.manifest, after.sessions) == (before.manifest, before.sessions)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-rollback-with-many-stops.md")
def test_release_1_0_0_finds_no_more_stops_than_it_has_room_for():
    simulation = play(star("d", duration_s=600))
    simulation.run_until(20)
    for hundred in range(42):
        ask(simulation, "h", *(stream.Stop(f"{hundred}-{n}") for n in range(100)))
    disk = Disk(Clock(0), backups(simulation, simulation.now + 1, "h")["h"])
    assert len(load_stored_ledgers(disk)["h"].sessions) <= RECORDS_IN_1_0_0
