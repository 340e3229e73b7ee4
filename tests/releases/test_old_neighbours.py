"""This release and those of earlier wire formats cannot read each other, but notice each other and share the air."""

import json
import math
import struct

import pytest

from airfare.protocol.ports import Send
from airfare.protocol.transport.datagram import Keyring, format_of
from airfare_lab.scenario import Control, Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from airfare_lab.simulator.host import KEYS
from tests.protocol.meshes import link, mesh, start
from tests.releases.golden import GOLDEN

INTRODUCTION = struct.Struct("!BIIQBB")  # as format 2 reads it: format and flags, tag, counter, epoch, formats spoken
OLD_TAGS = {0xCA234C55: "a", 0xFD9D3F51: "b", 0xA5047EC9: "c", 0xDF1FEB3B: "d", 0x9D28609B: "e"}
FINE = {"fine": tuple((kbps, 40.0 + kbps / 100) for kbps in range(400, 4000, 400))}


@pytest.fixture(params=["1.0.0", "1.1.0", "2.0.0", "2.0.0-stewards", "3.0.0-preview", "3.0.0"])
def old_datagram(request):
    """One with which a relay of that release introduced itself."""
    samples = map(json.loads, (GOLDEN / request.param / "datagrams.jsonl").read_text().splitlines())
    return next(bytes.fromhex(each["hex"]) for each in samples if each["with"] == "a long header")


def sender_of(datagram):
    return OLD_TAGS[INTRODUCTION.unpack_from(datagram)[1]]


def beacons_only(old):
    """Has a simulated relay stand for one of an old release, whose datagrams the test supplies."""
    return Hazards(losses=tuple(OneWayLoss(old, to, 0, math.inf, 1) for to in "xyz"))


@pytest.mark.parametrize("hearer", ["x", "y"])
def test_a_link_in_earshot_of_an_old_relay_uses_half_of_its_capacity_and_says_why(old_datagram, hearer):
    old = sender_of(old_datagram)
    links, hears = [link("xy", 4), link((old, "z"), channel=2)], (Hearing(hearer, old, 1),)
    scenario = mesh(links, start(5, "xy", ladder="fine"), hears=hears, ladders=FINE, seed=99)  # with other epochs
    simulation = Simulation(scenario, beacons_only(old))
    for t in range(1, 40, 15):
        simulation.run_until(t)
        simulation.hosts[hearer].receive(old_datagram)
    simulation.finish()
    status = simulation.relay(hearer).status()
    assert (simulation.grant("s").kbps, status.unreadable, status.formats[old]) == (
        1600,
        (old,),
        format_of(old_datagram),
    )


def test_an_upgraded_relay_gives_an_old_neighbour_two_seconds_to_leave_it_half_of_the_air(old_datagram):
    old = sender_of(old_datagram)
    links, hears = [link("xy", 4), link((old, "z"))], (Hearing("y", old, 1),)
    events = Crash(0, old), start(0, "xy", ladder="fine"), Crash(60, "y"), Restart(70, old), Restart(80, "y")
    quick = Control(hop_delay_ms=10)
    scenario = mesh(links, *events, hears=hears, ladders=FINE, seed=99, control=quick, duration_s=90)
    simulation = Simulation(scenario, beacons_only(old))
    simulation.run_until(80.01)
    simulation.hosts["y"].receive(old_datagram)
    simulation.run_until(81.99)
    assert simulation.grant("s").kbps == 0
    simulation.run_until(85)
    assert simulation.grant("s").kbps == 1600


def test_an_old_relay_can_tell_who_sent_our_introduction_and_that_it_is_a_member(old_datagram):
    name, sent = sender_of(old_datagram), []
    simulation = Simulation(mesh([link((name, "z"))], duration_s=1))
    simulation.watch(lambda host, output: host.name == name and isinstance(output, Send) and sent.append(output))
    simulation.finish()
    for datagram, wire_format in (old_datagram, format_of(old_datagram)), (sent[0].datagram, 7):
        first, tag, _, epoch, oldest, newest = INTRODUCTION.unpack_from(datagram)
        assert (first >> 2, first & 2, OLD_TAGS[tag], oldest, newest) == (wire_format, 2, name, *[wire_format] * 2)
        assert Keyring(KEYS).is_signed(datagram, epoch)
