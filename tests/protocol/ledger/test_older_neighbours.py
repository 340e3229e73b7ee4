"""A home whose neighbours run release 1.0.0, which drops the fields that have been added since."""

import pytest
from msgspec.structs import astuple

from airfare.protocol.ledger import feeds, replica
from airfare.protocol.wire import LedgerReport, Manifest, Saved
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    CHANGED,
    SERVES_WITHIN_S,
    STARTS,
    change_behind_the_followers,
    changes,
    crash,
    highest_rates,
    in_doubt,
    listing,
    play,
    restart,
    star,
)


@pytest.fixture(autouse=True)
def older_neighbours(monkeypatch):
    def sessions_in(mirror):
        return {slot: Saved(*astuple(saved)[:5]) for slot, saved in feeds.sessions_in(mirror).items()}

    accept = replica.accept
    monkeypatch.setattr(replica, "accept", lambda stored, offered: accept(stored, Manifest(*astuple(offered)[:6])))
    monkeypatch.setattr(replica, "sessions_in", sessions_in)
    monkeypatch.setattr(replica, "LedgerReport", lambda *fields: LedgerReport(*fields[:3]))


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
@pytest.mark.parametrize("neighbours", ["d", "xd", "xyzvd"])
def test_it_recovers_from_them(neighbours, disk):
    simulation = play(star(neighbours, *STARTS, *changes(14), Crash(16, "h"), Restart(17, "h", disk)))
    assert listing(simulation, 20) == CHANGED


def test_its_own_copy_on_their_disks_does_not_end_a_doubt():
    served = 17 + SERVES_WITHIN_S
    simulation = play(star("xyzd", *STARTS, *crash(13.9, "zd"), duration_s=200))
    away = change_behind_the_followers(simulation, 14)
    simulation.add(*crash(16, "hxy"), Restart(17, "h", "old"), *restart(17, "zd"))
    simulation.add(Crash(served + 5, "h"), Restart(served + 6, "h"), *restart(served + 70, "xy"))
    simulation.run_until(16.5)
    simulation.hosts["h"].senders.update(away)
    assert in_doubt(simulation, served + 70) == {"capped", "stopped"}
    assert listing(simulation, served + 80) == CHANGED
    assert highest_rates(simulation, 16) == {"capped": 1000, "stopped": 0}
