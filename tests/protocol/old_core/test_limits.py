"""The largest things that the protocol allows. The simulator fails on any datagram of more than 1,400 bytes."""

from msgspec.structs import replace

from airfare.model import stream
from airfare.model.ladder import MAX_LAYERS
from airfare.model.stream import MAX_NAME_BYTES
from airfare.protocol import wire
from airfare.protocol.transport.feed import DELTA_ROOM
from airfare.protocol.wire.packets import pack

LONGEST = tuple((500.5 + n, 20.5 + n) for n in range(MAX_LAYERS))
PREFIX = ":".join(["ffff"] * 8) + "/128"


def long(name):
    return name.ljust(MAX_NAME_BYTES, "-")


def test_the_largest_open_fits_in_a_datagram_with_its_match():
    count, rates = 2**32 - 1, tuple(kbps for kbps, _ in LONGEST)
    slopes = (wire.to_log_scale(1e9),) * (len(rates) - 1)
    terms = wire.Terms(long("h"), long("s"), long("d"), None, -(2**31), 1.5e9, rates, slopes, count, True, 2**16 - 1)
    terms = replace(terms, packets=pack(stream.Packets("tcp", 65535, 65535, PREFIX, PREFIX)))
    assert len(wire.encode(wire.Open(count, count, terms, (long("r"),) * stream.MAX_HOPS))) <= DELTA_ROOM
