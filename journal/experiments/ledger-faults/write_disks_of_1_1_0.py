"""Prints tests/protocol/ledger/disks_of_1_1_0.json. Run it in a checkout of release 1.1.0, with PYTHONPATH=."""

import json

from airfare.model import stream
from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import *
from tests.protocol.meshes import LADDERS, start

CAM = stream.Start(stream.Stream("cam", "x", LADDERS["flat"], 0), waited_s=0.1)


def missed(kept_s):
    t = 30 + kept_s
    simulation = play(star("xyzd", *STARTS, *crash(t, "hxy"), *restart(t + 1, "hxzd"), duration_s=999))
    old = backups(simulation, 13, "hx")
    simulation.add(*crash(13, "zd"))
    change_behind_the_followers(simulation, 14)
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Refresh("cam"))
    restore(simulation, t + 0.5, old)
    assert listing(simulation, t + 30) == {"capped": None, "stopped": None}
    return backups(simulation, t + 30, "hxyzd")


def doubted():
    faults = *crash(13.9, "zd"), *crash(16, "hxy"), Restart(17, "h", "old"), *restart(17, "zd")
    simulation = play(star("xyzd", *STARTS, *faults, start(20, "hd", "new"), duration_s=300))
    away = change_behind_the_followers(simulation, 14)
    simulation.run_until(16.5)
    simulation.hosts["h"].senders.update(away)
    assert in_doubt(simulation, 90) == {"capped", "stopped"}
    assert listing(simulation, 90) == {"new": None}
    return backups(simulation, 90, "hxyzd")


def reused():
    simulation = play(star("xyzd", Crash(20, "y"), duration_s=999))
    simulation.run_until(10)
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Stop("cam"))
    simulation.run_until(700)
    confirmed(simulation, CAM)
    confirmed(simulation, stream.Refresh("cam"))
    assert listing(simulation, 710) == {"cam": None}
    return backups(simulation, 710, "hxyzd")


stories = {"missed changes": missed(0), "missed and forgotten": missed(650), "in doubt": doubted(), "reused": reused()}
disks = {
    story: {
        relay: {
            key: value.hex()
            for key, value in disk.items()
            if key.startswith(("ledger/", "interim/", "missed/", "unknown/"))
        }
        for relay, disk in relays.items()
    }
    for story, relays in stories.items()
}
print(json.dumps(disks, indent=1))
