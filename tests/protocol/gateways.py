"""A gateway, g, with eight hubs and a roof behind each. Seven of the hubs are its replicas."""

from msgspec import msgpack
from msgspec.structs import replace

from airfare.model.stream import Start, Stop, Stream
from airfare.protocol.encoding import encode
from airfare.protocol.ledger import Row
from airfare_lab.scenario import Control, Crash, Restart
from tests.protocol.meshes import LADDERS, ask, link, mesh

HUBS = "mnopqrst"
ROOFS = HUBS.upper()
CALL_S = 0.5e-6
"""What a function call takes on a server."""
REMEMBERS_AT = 5


def valley(*events, mbps=4000, hop_ms=20, **more):
    trunks = [link(f"g{hub}", mbps - n, channel=100 + 4 * n) for n, hub in enumerate(HUBS)]
    villages = [link(hub + hub.upper(), mbps, channel=200 + 4 * n) for n, hub in enumerate(HUBS)]
    return mesh(trunks + villages, *events, control=Control(hop_ms, 2, loss=0.005), **more)


def off(relays, t, until, disk="kept"):
    return [*(Crash(t, relay) for relay in relays), *(Restart(until, relay, disk) for relay in relays)]


def remember_stops(simulation, count):
    """Leaves so many stopped streams on the disks, and restarts the relays at `REMEMBERS_AT`.

    They are copies of one real stream, which is far quicker than to start and stop each.
    """
    simulation.run_until(1)
    ask(simulation, "g", Start(Stream("past", "M", LADDERS["news"], asked_at=1)))
    ask(simulation, "g", Stop("past"))
    simulation.run_until(REMEMBERS_AT - 1)
    simulation.add(*off("g" + HUBS, simulation.now, REMEMBERS_AT))
    disks = simulation.back_up("g" + HUBS)
    ((key, saved),) = [each for each in disks["g"].items() if "/row/" in each[0]]
    row = msgpack.decode(saved, type=Row)
    streams = (replace(row.stream, name=f"past{n}", asked_at=n / 7) for n in range(count))
    rows = (replace(row, id=(1, n), name=each.name, stream=each) for n, each in enumerate(streams))
    copies = {f"copy/g/{each.key}": encode(each) for each in rows}
    simulation.restore({name: disk | copies for name, disk in disks.items() if key in disk})
