"""Asks the kernel what it would do with a stream's own packets.

A rule can select a table by a packet's source, its ports or the interface by which it arrives. So the question names
as much of those as the stream does. Where the kernel insists on a source and the stream names none, it gets a likely
one: an address on the internet for a gate's stream, and the previous hop's for any other.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from ipaddress import ip_address, ip_network

from msgspec import Struct
from msgspec.structs import replace

from airfare.model.stream import Packets
from airfare.radio.linux.kernel import (
    INTERNET,
    Address,
    Kernel,
    KernelRoute,
    Nexthops,
    Packet,
    TableEntry,
    hashes_only_addresses,
)

CACHED = 8192  # more than the streams that a relay carries


class Entrance(Struct, frozen=True):
    """Where packets from the previous hop come in."""

    interface: int
    addresses: Sequence[Address]  # that hop's own


class Fate(Struct, frozen=True):
    entry: TableEntry
    ways: tuple[KernelRoute, ...]  # all that the packets may take


@lru_cache(CACHED)
def parse_address(text: str) -> Address | None:
    try:
        return None if "%" in text else ip_address(text)
    except ValueError:
        return None


class Forwarding:
    def __init__(self, kernel: Kernel) -> None:
        self.nexthops: Nexthops = {}
        self._kernel = kernel

    def at_home(self, to: Address, packets: Packets) -> Fate | None:
        """Packets from another machine arrive by the interface that leads back to it."""
        packet = _packet(to, packets)
        back = self._kernel.route(packet.source) if packet.source else None
        if back is None:
            return self._fate(replace(packet, source=None), is_exact=False)
        if not back.interface:
            return self._fate(packet, _names_both_ends(to, packets))
        return self._forwarded(packet, Entrance(back.interface, ()), _names_both_ends(to, packets))

    def from_the_internet(self, to: Address, packets: Packets) -> Fate | None:
        source = INTERNET[to.version]
        uplink = self._kernel.route(source)
        if uplink is None or not uplink.interface:
            return None
        return self._fate(replace(_packet(to, packets), source=source, arrives_by=uplink.interface), is_exact=False)

    def passing(self, to: Address, packets: Packets, entrance: Entrance) -> Fate | None:
        if packets.destination and not packets.protocol:  # all that goes to a household, as for a gate
            entrance = Entrance(entrance.interface, (INTERNET[to.version], *entrance.addresses))
        return self._forwarded(_packet(to, packets), entrance, _names_both_ends(to, packets))

    def _forwarded(self, packet: Packet, entrance: Entrance, is_exact: bool) -> Fate | None:
        """A source that the reverse-path filter refuses says nothing of the route: NAT may have replaced it."""
        for source in _sources(packet, entrance):
            arriving = replace(packet, source=source, arrives_by=entrance.interface)
            fate = self._fate(arriving, is_exact and source == packet.source)
            if fate or self._kernel.accepts(source, entrance.interface):
                return fate
        return self._fate(replace(packet, source=None), is_exact=False)

    def _fate(self, packet: Packet, is_exact: bool) -> Fate | None:
        """`is_exact` says that all of the stream's packets have this one's addresses."""
        entry = self._kernel.entry(packet)
        if entry is None:
            return None
        if len(entry.ways) == 1:
            return Fate(entry, entry.ways)
        ways = entry.all_ways(self.nexthops)
        if len(ways) > 1 and not (is_exact and self._predicts_hash(packet)):
            return Fate(entry, ways)
        chosen = self._kernel.route(packet)
        return Fate(entry, (chosen,)) if chosen else None

    def _predicts_hash(self, packet: Packet) -> bool:
        """IPv6 hashes a random flow label. A private source with no route back has probably been replaced by NAT."""
        if packet.source is None or packet.to.version == 6 or not hashes_only_addresses():
            return False
        back = self._kernel.entry(Packet(packet.source))
        if back is None or (back.is_default and not packet.source.is_global):
            return False
        return not packet.arrives_by or any(way.interface == packet.arrives_by for way in back.all_ways(self.nexthops))


@lru_cache(CACHED)
def _packet(to: Address, packets: Packets) -> Packet:
    """From the middle of the source's prefix, since a router usually has its first or its last address."""
    prefix = ip_network(packets.source, strict=False) if packets.source else None
    is_known = prefix is not None and prefix.version == to.version and prefix.prefixlen and not prefix.is_loopback
    source = prefix[prefix.num_addresses // 2] if prefix and is_known else None
    return Packet(to, source, 0, packets.protocol, packets.source_port, packets.destination_port)


@lru_cache(CACHED)
def _names_both_ends(to: Address, packets: Packets) -> bool:
    is_one_source = packets.source is not None and ip_network(packets.source, strict=False).num_addresses == 1
    return is_one_source and ip_network(packets.destination or to, strict=False) == ip_network(to)


def _sources(packet: Packet, entrance: Entrance) -> Iterator[Address]:
    if packet.source:
        yield packet.source
    yield from (each for each in entrance.addresses if each.version == packet.to.version and not each.is_link_local)
    yield INTERNET[packet.to.version]
