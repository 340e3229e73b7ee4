"""A home, h, in the middle of a star. It prefers x, y and z as its replicas, and its streams go to d."""

import json
from functools import partial
from pathlib import Path

import pytest

from airfare.model import stream
from airfare.model.stream import Cause, Reply, Result, Why
from airfare.protocol.ports import Write
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Cap, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, link, mesh, rates, replies, start

REMEMBER_S = 600
"""For how long a stop is remembered, and an absent neighbour is waited for."""
LATE_BOOT_S = ROLLBACK_S = 12
"""How late a neighbour may boot, and how long a running home may take to go on without a dead one."""
LONG_GONE_S = REMEMBER_S
MANY_RESTARTS = 13
ABANDON_AFTER_S = 40
SERVES_WITHIN_S = ABANDON_AFTER_S + 15
"""Of its restart, for any home that has a live neighbour."""
NOTICING_S = 3
"""To find that a replica is dead, and afterwards to fill another."""
SERVING_AT = 17 + ABANDON_AFTER_S + ROLLBACK_S + NOTICING_S
MBPS = {"x": 90, "y": 80, "z": 70, "v": 60, "w": 50, "d": 20}
STARTS = start(1, "hd", "capped", "news"), start(1, "hd", "stopped", "news")
CHANGED = {"capped": 1000}
WAITS_FOR_A_QUORUM = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="old streams wait for a quorum: see the limits in docs/ledger.md"
)
TRUSTED_RESTARTS = pytest.mark.usefixtures("trusted_restarts")


def changes(t):
    return Cap(t, "capped", 1000), Stop(t, "stopped")


def crash(t, relays):
    return [Crash(t, relay) for relay in relays]


def restart(t, relays, disk="kept"):
    return [Restart(t, relay, disk) for relay in relays]


def star(neighbours, *events, duration_s=60):
    return mesh([link(f"h{name}", MBPS[name]) for name in neighbours], *events, duration_s=duration_s)


def play(scenario, undiscovered="", **options):
    """From its restart, h does not find the neighbours that are `undiscovered`, until `discover` is called."""
    simulation = Simulation(scenario, make_relay=partial(Relay, abandon_after_s=ABANDON_AFTER_S), **options)
    simulation.hide("h", undiscovered)
    return simulation


def trust_the_disk(simulation, t):
    """The first restart of h from that time on is with `--trust-disk`."""
    simulation.at(t - 0.001, lambda: simulation.trust_disk("h"))


def listing(simulation, t):
    """The caps of h's live streams at that time, or None if it does not answer."""
    simulation.run_until(t)
    sessions = simulation.relay("h").sessions()
    return None if sessions is None else {each.stream.name: each.cap for each in sessions if not each.grant.state.final}


def listing_once_back(simulation, t, absent):
    """The listing at that time. Until these relays are switched on, shortly before it, there must be none."""
    assert listing(simulation, max(simulation.now, t - NOTICING_S)) is None
    simulation.add(*restart(simulation.now, absent))
    return listing(simulation, t)


def served(simulation, t):
    """The same for a partial listing, which does not wait for the streams that absent neighbours may have."""
    simulation.run_until(t)
    sessions = simulation.relay("h").sessions(partial=True)
    return {each.stream.name: each.cap for each in sessions if not each.grant.state.final}


def replicas(simulation, t):
    simulation.run_until(t)
    return "".join(simulation.relay("h").status().replicas)


def backups(simulation, t, relays):
    simulation.run_until(t)
    return simulation.back_up(relays)


def restore(simulation, t, disks):
    simulation.run_until(t)
    simulation.restore(disks)


def lose_senders(simulation, *streams):
    """They go away without a word, as a computer does that has lost its power."""
    for name in streams:
        simulation.hosts["h"].senders.pop(name).lose()


def without_a_quorum(*events, disk="kept"):
    """After a power cut, x and y stay dead. The home is back at 17 s."""
    faults = *crash(16, "hxyzd"), Restart(17, "h", disk), *restart(17, "zd")
    return play(star("xyzd", *STARTS, *faults, *events, duration_s=200))


def in_doubt(simulation, t):
    simulation.run_until(t)
    return set(simulation.relay("h").in_doubt)


def confirmed(simulation, request):
    """Repeats a request until it has its `ok`, as a sender would."""
    give_up_at = simulation.now + 30
    while (reply := ask(simulation, "h", request)).result is not Result.OK:
        assert simulation.now < give_up_at
    return reply


def refused_after_trust_disk(simulation, cap, box="h"):
    """A stream from before a `--trust-disk` takes no cap. Like `confirmed`, it repeats the request after a 503."""
    give_up_at = simulation.now + 30
    while (reply := ask(simulation, box, cap)).result is Result.UNAVAILABLE:
        assert simulation.now < give_up_at
    assert reply == Reply(Result.REFUSED, cause=Cause(Why.OVERRIDDEN))


def change_behind_the_followers(simulation, t):
    """An operator caps one stream and stops the other while their senders are disconnected. Returns the senders."""
    simulation.run_until(t)
    away = {name: simulation.hosts["h"].senders.pop(name) for name in ("capped", "stopped")}
    for sender in away.values():
        sender.lose()
    confirmed(simulation, stream.Cap("capped", 1000))
    confirmed(simulation, stream.Stop("stopped"))
    return away


def highest_rates(simulation, since):
    lines = simulation.hosts["h"].lines
    return {
        name: max([rate.kbps for rate in rates(lines, name) if rate.t > since], default=0)
        for name in ("capped", "stopped")
    }


def both_were_confirmed(simulation, t):
    simulation.run_until(t)
    return len(replies(simulation.hosts["h"].lines)) == len(STARTS) + 2


def follow_like_curl(simulation, name, since, until):
    """Follows a stream as `curl -N` does in docs/api.md, which shows no version. Returns the grants that it is told."""
    told = []
    for t in range(int(since), int(until)):
        request = stream.Refresh(name)
        simulation.at(t, lambda r=request: simulation.hosts["h"].ask(r, lambda reply: told.append(reply.grant)))
    return told


def old_disks(file, story):
    """Disks in the format of an earlier release, as the first part of a test's story left them."""
    disks = json.loads(Path(__file__).with_name(file).read_text())[story]
    return {relay: {key: bytes.fromhex(value) for key, value in disk.items()} for relay, disk in disks.items()}


disks_of_1_0_0 = partial(old_disks, "disks_of_1_0_0.json")
disks_of_1_1_0 = partial(old_disks, "disks_of_1_1_0.json")


def mentions(rows, name):
    return any(value and name.encode() in value for value in rows.values())


def saves(output, name):
    """Whether an output writes something about that stream to the disk."""
    return isinstance(output, Write) and mentions(output.changes, name)


def remember_stops_for(monkeypatch, seconds):
    monkeypatch.setattr("airfare.protocol.ledger.constants.REMEMBER_S", seconds)
