"""Asks the kernel what it would do with a stream's own packets.

A rule can select a table by a packet's source, its ports or the interface by which it arrives. So the question names
as much of those as the stream does. Where the kernel insists on a source and the stream names none, it gets a likely
one: an address on the internet for a stream that names no sender, and the previous hop's for any other.

If a rule or a source-specific route depends on something that the stream leaves open, such as a firewall mark, the
kernel is also asked about a packet that meets it.
"""

from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from ipaddress import ip_address, ip_network

from msgspec import Struct
from msgspec.structs import replace

from airfare.model.stream import MAX_STREAMS, Packets
from airfare.radio.linux.kernel import (
    HERE,
    INTERNET,
    LOOPBACK_INDEX,
    Address,
    Kernel,
    KernelRoute,
    Network,
    Packet,
    TableEntry,
    hashes_only_addresses,
)
from airfare.radio.linux.machine import Machine
from airfare.radio.linux.prefixes import MeshPrefixes
from airfare.radio.linux.selectors import Rules, is_within, middle

PREFIXES_CACHED = 1024  # Most streams come from a few senders.
CACHED = MAX_STREAMS * 5 // 4  # more than the streams that a relay carries
NO_RULES = Rules()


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


class Outlook(Struct, frozen=True):
    """What may become of a stream's packets."""

    likeliest: Fate | None  # None if they would be dropped
    others: tuple[Fate, ...] = ()  # under rules on something that the stream leaves open

    @property
    def fates(self) -> tuple[Fate, ...]:
        return (self.likeliest, *self.others) if self.likeliest else self.others


class Forwarding:
    def __init__(self, kernel: Kernel, machine: Machine, mesh_prefixes: MeshPrefixes | None = None) -> None:
        self.machine = machine
        self.lookups = 0  # so far. Rules can make one question take dozens
        self.specific_routes: set[TableEntry] = set()  # those that only some sources take
        self._kernel = kernel
        self._mesh_prefixes = mesh_prefixes or MeshPrefixes()

    def at_home(self, to: Address, packets: Packets) -> Outlook:
        """Packets from another machine arrive by the interface that leads back to it."""
        packet = _packet(to, packets)
        back = self._kernel.route(packet.source) if packet.source else None
        if back is None:
            is_a_server = packet.source_port and self.machine.rules.sources  # It answers from any of our addresses.
            ours = self.machine.addresses if is_a_server else ()
            others = *ours, *self._specific_sources(to, None, only_ours=_is_from_loopback(packets))
            return self._outlook(replace(packet, source=None), False, others, may_be_the_meshs=True)
        if not back.interface:
            return self._outlook(packet, _names_both_ends(to, packets))
        return self._forwarded(packet, packets, Entrance(back.interface, ()))

    def from_the_internet(self, to: Address, packets: Packets, mesh: Collection[int | None]) -> Iterator[Outlook]:
        """One for the default route's interface, and one for each that a rule names, since it may be an uplink too."""
        rules, source, excluded = self.machine.rules, INTERNET[to.version], {0, LOOPBACK_INDEX, *mesh}
        if rules == NO_RULES:  # Such packets then go where our own do.
            return
        uplink = self._kernel.route(source)
        for index in {uplink.interface if uplink else 0, *rules.interfaces_besides(excluded)} - excluded:
            packet = replace(_packet(to, packets), source=source, arrives_by=index)
            yield self._outlook(packet, False, self._internet_sources(to))

    def passing(self, to: Address, packets: Packets, entrance: Entrance) -> Outlook:
        if _is_for_a_household(packets):
            entrance = Entrance(entrance.interface, (INTERNET[to.version], *entrance.addresses))
        return self._forwarded(_packet(to, packets), packets, entrance)

    def _forwarded(self, packet: Packet, packets: Packets, entrance: Entrance) -> Outlook:
        """A source that the reverse-path filter refuses says nothing of the route: NAT may have replaced it."""
        names_no_sender = packet.source is None and not _is_for_a_household(packets)
        for source in _sources(packet, entrance):
            arriving = replace(packet, source=source, arrives_by=entrance.interface)
            is_exact = source == packet.source and _names_both_ends(packet.to, packets)
            others = self._other_sources(packet, packets, entrance)
            outlook = self._outlook(arriving, is_exact, others, may_be_the_meshs=names_no_sender)
            if outlook.likeliest or self._kernel.accepts(source, entrance.interface):
                return outlook
        return self._outlook(replace(packet, source=None), False)

    def _other_sources(self, packet: Packet, packets: Packets, entrance: Entrance) -> list[Address]:
        """Those that the stream's packets may have here, and that a rule or a route could tell from the likeliest."""
        rules, source = self.machine.rules, packet.source
        if not (rules.sources or self.specific_routes):
            return []
        if source is None and _is_for_a_household(packets):
            return self._internet_sources(packet.to)
        is_unknown = source is None or not (source.is_global or self._leads_back(source, entrance.interface))
        if packets.source and not is_unknown:
            possible = _prefix(packets.source)
            return [*rules.sources_within(possible), *self._specific_sources(packet.to, possible)]
        selected = [*rules.sources_within(ip_network((packet.to, 0), False)), *self._specific_sources(packet.to, None)]
        return [*_sources(packet, entrance), *selected] if rules.sources or selected else []

    def _internet_sources(self, to: Address) -> list[Address]:
        """A source for each group of rules or routes that treats some of the internet in its own way."""
        groups = [*self.machine.rules.sources, *self._specific_groups(to)]
        candidates = ((middle(each) for each in group if each.version == to.version) for group in groups)
        return [source for group in candidates if (source := next(filter(self._is_on_the_internet, group), None))]

    def _is_on_the_internet(self, address: Address) -> bool:
        return address.is_global and address not in self._mesh_prefixes

    def _specific_groups(self, to: Address) -> Collection[list[Network]]:
        """The sources of the source-specific routes to that address, in groups whose routes are otherwise alike."""
        groups: dict[TableEntry, list[Network]] = {}
        for route in self.specific_routes:
            if route.source and to in route.prefix:
                groups.setdefault(replace(route, source=None), []).append(route.source)
        return groups.values()

    def _specific_sources(self, to: Address, possible: Network | None, *, only_ours: bool = False) -> list[Address]:
        """A source for each source-specific route to that address. Of routes that are otherwise alike, one is tried."""
        sources = {}
        for number, group in enumerate(self._specific_groups(to)):
            for prefix in (each for each in group if possible is None or is_within(each, possible)):
                for source in self.machine.addresses if only_ours else [middle(prefix)]:
                    if source in prefix:
                        sources[number] = source
        return list(sources.values())

    def _outlook(
        self, packet: Packet, is_exact: bool, other_sources: Sequence[Address] = (), *, may_be_the_meshs: bool = False
    ) -> Outlook:
        """If the source `may_be_the_meshs`, our own addresses stand for it in a search for source-specific routes."""
        likeliest, version = self._fate(packet, is_exact), packet.to.version
        if likeliest is None and version == 6 and may_be_the_meshs:
            other_sources = *other_sources, *self.machine.addresses
        selectors = [each for each in self.machine.rules.selectors if each.version == version]
        if not (selectors or other_sources):
            return Outlook(likeliest)
        sourced = [packet, *(replace(packet, source=each) for each in other_sources if each.version == version)]
        variants = {*sourced, *(like for rule in selectors for each in sourced for like in rule.packets_like(each))}
        fates = (self._fate(each, is_exact and each.source == packet.source) for each in variants - {packet})
        return Outlook(likeliest, tuple(filter(None, fates)))

    def _fate(self, packet: Packet, is_exact: bool) -> Fate | None:
        """`is_exact` says that all of the stream's packets have this one's addresses."""
        self.lookups += 1
        entry = self._kernel.entry(packet)
        if entry is None:
            return None
        if packet.arrives_by and packet.to.version == 6 and not self.machine.forwards_ipv6 and entry.ways != (HERE,):
            return None
        if len(entry.ways) == 1:
            return Fate(entry, entry.ways)
        ways = entry.all_ways(self.machine.nexthops)
        if len(ways) > 1 and not (is_exact and self._predicts_hash(packet)):
            return Fate(entry, ways)
        chosen = self._kernel.route(packet)
        return Fate(entry, (chosen,)) if chosen else None

    def _predicts_hash(self, packet: Packet) -> bool:
        """IPv6 hashes a random flow label."""
        if packet.source is None or packet.to.version == 6 or not hashes_only_addresses():
            return False
        return self._leads_back(packet.source, packet.arrives_by)

    def _leads_back(self, source: Address, arrives_by: int) -> bool:
        """A private source with no route back the way that it came has probably been replaced by NAT."""
        back = self._kernel.entry(Packet(source))
        if back is None or (back.is_default and not source.is_global):
            return False
        return not arrives_by or any(way.interface == arrives_by for way in back.all_ways(self.machine.nexthops))


@lru_cache(PREFIXES_CACHED)
def _prefix(text: str) -> Network:
    return ip_network(text, strict=False)


def _packet(to: Address, packets: Packets) -> Packet:
    prefix = _prefix(packets.source) if packets.source else None
    is_known = prefix is not None and prefix.version == to.version and prefix.prefixlen and not prefix.is_loopback
    source = middle(prefix) if prefix and is_known else None
    return Packet(to, source, 0, packets.protocol, packets.source_port, packets.destination_port)


def _names_both_ends(to: Address, packets: Packets) -> bool:
    if packets.source is None or _prefix(packets.source).num_addresses > 1:
        return False
    return packets.destination is None or _prefix(packets.destination) == ip_network(to)


def _is_from_loopback(packets: Packets) -> bool:
    return packets.source is not None and _prefix(packets.source).is_loopback


def _is_for_a_household(packets: Packets) -> bool:
    """All that goes to a prefix, as for a gate."""
    return bool(packets.destination and not packets.protocol)


def _sources(packet: Packet, entrance: Entrance) -> Iterator[Address]:
    if packet.source:
        yield packet.source
    yield from (each for each in entrance.addresses if each.version == packet.to.version and not each.is_link_local)
    yield INTERNET[packet.to.version]
