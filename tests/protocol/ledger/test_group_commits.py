"""A busy home commits its changes in groups, and still confirms each only once enough disks have synced it."""

import pytest
from msgspec import msgpack

from airfare.model.stream import Cap, Result, Start, Stop, Stream
from airfare.protocol.ledger.facts import End, Row
from airfare_lab.scenario import Control
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
from tests.protocol.meshes import link, mesh

STREAMS, PER_S = 240, 60


def has_synced(host, name, request):
    saved = host.disk.saved.items()
    rows = [msgpack.decode(value, type=Row) for key, value in saved if "/row/" in key and name.encode() in value]
    match request:
        case Cap():
            return any(row.cap[1] == request.kbps for row in rows)
        case Stop():
            return any(row.end is End.STOPPED for row in rows)
    return bool(rows)


def churn(hazards):
    """Starts, caps and stops each stream. Returns the relays that had each change at its `ok`, and the home's syncs."""
    links = [link(f"h{name}", channel=n) for n, name in enumerate("xyz")]
    simulation, holders = Simulation(mesh(links, control=Control(2, 1), duration_s=30), hazards), []

    def send(name, request, *rest):
        def answered(reply):
            if reply.result is Result.OK:
                holders.append({each for each, host in simulation.hosts.items() if has_synced(host, name, request)})
            if left := rest if reply.result is Result.OK else (request, *rest):
                simulation.at(simulation.now + 0.2, lambda: send(name, *left))

        simulation.hosts["h"].ask(request, answered)

    for n in range(STREAMS):
        name = f"stream{n:03}"
        story = name, Start(Stream(name, "x", ((1, 50.0),), 1), new_name=True), Cap(name, 7), Stop(name)
        simulation.at(1 + n / PER_S, lambda story=story: send(*story))
    simulation.finish()
    return holders, simulation.hosts["h"].disk.syncs


@pytest.mark.slow
@pytest.mark.parametrize("state", [DiskState.SLOW, DiskState.FAILING])
@pytest.mark.parametrize("relays", ["h", "yz"])
def test_a_busy_home_confirms_a_change_only_once_its_own_disk_and_two_others_have_it(relays, state):
    holders, syncs = churn(Hazards(disks=tuple(DiskTrouble(relay, 4, 4.6, state) for relay in relays)))
    assert syncs < 2 * STREAMS < len(holders) == 3 * STREAMS
    assert all("h" in each and len(each) >= 3 for each in holders)
