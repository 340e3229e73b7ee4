"""The kernel's interfaces and routes. See rtnetlink(7)."""

import contextlib
import errno
import socket
import struct
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_address, ip_network
from pathlib import Path
from typing import TypeAlias

from msgspec import Struct

from airfare.radio.linux.netlink import (
    ROUTE,
    Attributes,
    Netlink,
    Request,
    attribute,
    attributes,
    messages,
    number,
    u32,
)

Address: TypeAlias = IPv4Address | IPv6Address
Network: TypeAlias = IPv4Network | IPv6Network
Exchange: TypeAlias = tuple[bytes, bytes | None]  # a question, and its answer if it had one

INTERNET: dict[int, Address] = {4: IPv4Address("192.175.48.1"), 6: IPv6Address("2620:4f:8000::1")}
"""Addresses that stand for the internet in a question about routes. They are AS112's, and nothing is sent to them."""
LOOPBACK_INDEX = 1
LONGEST_DEFAULT = 3  # bits of prefix. VPNs route 0.0.0.0/1 and 128.0.0.0/1, or 2000::/3, in place of a default route

_GET_LINK, _GET_ADDRESS, _NEW_ROUTE, _GET_ROUTE, _GET_NEXTHOP = 18, 22, 24, 26, 106
_LINK = struct.Struct("=4xiI4x")  # index, flags
_LINK_MAC, _LINK_NAME, _LINK_MTU, _LINK_INFO, _INFO_KIND = 1, 3, 4, 18, 1
_POINT_TO_POINT, _RUNNING, _NO_ARP, _MULTICAST = 0x10, 0x40, 0x80, 0x1000
_DUMMY = b"dummy\0"
_ENCAPSULATING = b"vxlan\0", b"geneve\0", b"gretap\0", b"ip6gretap\0", b"tun\0", b"batadv\0"  # and look like Ethernet
_ADDRESS = struct.Struct("=4xI")  # index
_ADDRESS_ANY, _ADDRESS_LOCAL = 1, 2
_GET_NEIGHBOUR, _NEIGHBOUR_MAC = 30, 2
_NEIGHBOUR = struct.Struct("=B3xi4x")  # family, index
_ROUTE = struct.Struct("=BBBBxBxBI")  # family, lengths of the destination and the source, TOS, protocol, type, flags
_SOURCE_LENGTH_AT = 2
_TO, _FROM, _ARRIVES_BY, _INTERFACE, _GATEWAY, _MULTIPATH, _VIA = 1, 2, 3, 4, 5, 9, 18
_MARK, _USER, _IP_PROTOCOL, _SOURCE_PORT, _DESTINATION_PORT, _NEXTHOP_ID = 16, 25, 27, 28, 29, 30
_UNICAST, _LOCAL = 1, 2
_BY_THE_KERNEL = 2  # a route's protocol
_DISCARDING = 6, 7, 8  # blackhole, unreachable, prohibit
_WHOLE_ENTRY = 0x2000  # RTM_F_FIB_MATCH
_PATH = struct.Struct("=HBxi")  # one of a multipath route's: length, flags, interface
_DEAD, _LINK_DOWN = 1, 16
_NEXTHOP_BYTES = 8
_OBJECT_ID, _OBJECT_GROUP, _OBJECT_INTERFACE, _OBJECT_GATEWAY = 1, 2, 5, 6
_GROUP_MEMBER = struct.Struct("=I4x")
_FAMILIES = {4: socket.AF_INET, 6: socket.AF_INET6}
_IP_PROTOCOLS = {"tcp": socket.IPPROTO_TCP, "udp": socket.IPPROTO_UDP}
_BROADCAST = IPv4Address("255.255.255.255")

# The multicast groups, by their numbers in <linux/rtnetlink.h>.
DEVICE_NEWS = 1, 5, 8, 9, 19, 32  # links, IPv4 addresses and rules, the same for IPv6, nexthop objects
ROUTE_NEWS = 7, 11, 24, 25  # IPv4 and IPv6 routes, and each one's forwarding switches
SYSCTL_NEWS = 24, 25  # those switches, and the reverse-path filter
NEWS_BYTES = 4096


class Device(Struct, frozen=True):
    index: int
    running: bool
    multicast: bool
    mtu: int
    mac: bytes
    addresses: tuple[Address, ...]
    name: str = ""  # its own name, even if it was asked for by an altname
    is_tunnel: bool = False  # it has one other end, which gets every packet whatever the route's gateway
    is_encapsulated: bool = False  # its packets travel inside others, which is why its MTU is low


class KernelRoute(Struct, frozen=True):
    """One way out of the machine."""

    interface: int  # its index; 0 if the destination is this machine
    gateway: Address | None  # None if the destination is on that link


HERE = KernelRoute(0, None)
Nexthops: TypeAlias = Mapping[int, tuple[KernelRoute, ...]]


class TableEntry(Struct, frozen=True):
    prefix: Network
    protocol: int  # says which program made it
    ways: tuple[KernelRoute, ...]  # several for a multipath route. It may have none if it names a nexthop object
    nexthop: int = 0  # that object's id
    source: Network | None = None  # of a source-specific route, which only IPv6 has
    is_unplugged: bool = False  # Its interface has no carrier, yet the kernel goes on using it.

    @property
    def is_default(self) -> bool:
        return self.prefix.prefixlen <= LONGEST_DEFAULT

    @property
    def is_on_link(self) -> bool:
        """Whether the kernel made it, for the subnet of one of our own addresses."""
        return self.protocol == _BY_THE_KERNEL

    def all_ways(self, nexthops: Nexthops) -> tuple[KernelRoute, ...]:
        return self.ways or nexthops.get(self.nexthop, ())


class Packet(Struct, frozen=True):
    """All that the kernel's rules and tables can be asked about."""

    to: Address
    source: Address | None = None
    arrives_by: int = 0  # the index of an interface; 0 for a packet that this machine sends
    protocol: str | None = None
    source_port: int | None = None
    destination_port: int | None = None
    mark: int = 0  # the firewall's
    tos: int = 0
    user: int | None = None  # who sends it, if that is on this machine


class Kernel:
    """Questions about one packet are quick. The others can wait for a lock (RTNL), and belong in a thread."""

    def __init__(self) -> None:
        self._netlink = Netlink(ROUTE, strict=True)
        self.transcript: list[Exchange] | None = None  # if it is set, each question about a packet is added to it

    def close(self) -> None:
        self._netlink.close()

    # One packet

    def route(self, to: Address | Packet) -> KernelRoute | None:
        """Where a packet would go now. An address stands for a packet that this machine sends to it."""
        entry = self._look_up(to if isinstance(to, Packet) else Packet(to), 0)
        return entry.ways[0] if entry and entry.ways else None

    def entry(self, packet: Packet) -> TableEntry | None:
        """The entry that a packet would match now, after policy rules. None if it would be dropped."""
        return self._look_up(packet, _WHOLE_ENTRY)

    def accepts(self, source: Address, arrives_by: int) -> bool:
        """Whether the reverse-path filter lets that source in. A broadcast needs no route, so it tests only that."""
        return source.version == 6 or self._ask(_question(Packet(_BROADCAST, source, arrives_by), 0)) is not None

    def answers(self, questions: Sequence[bytes]) -> list[bytes | None]:
        """Asks the questions of a transcript again, many in one call."""
        answers = self._netlink.each([Request(_GET_ROUTE, 0, question) for question in questions])
        return [answer if isinstance(answer, bytes) else None for answer in answers]

    def _look_up(self, packet: Packet, flags: int) -> TableEntry | None:
        answer = self._ask(_question(packet, flags))
        return None if answer is None else _parse_answer(answer)

    def _ask(self, question: bytes) -> bytes | None:
        try:
            answer = self._netlink.get(_GET_ROUTE, question)
        except OSError:
            answer = None
        if self.transcript is not None:
            self.transcript.append((question, answer))
        return answer

    # The whole machine

    def device(self, name: str) -> Device | None:
        try:
            reply = self._netlink.get(_GET_LINK, _LINK.pack(0, 0) + attribute(_LINK_NAME, name.encode() + b"\0"))
            index, flags = _LINK.unpack_from(reply)
            addresses = self.addresses(index)
        except OSError as error:
            if error.errno == errno.ENODEV:
                return None
            raise
        link = attributes(reply[_LINK.size :])
        return Device(
            index,
            running=bool(flags & _RUNNING),
            multicast=bool(flags & _MULTICAST),
            mtu=number(link, _LINK_MTU),
            mac=link.get(_LINK_MAC, b""),
            addresses=addresses,
            name=link[_LINK_NAME].rstrip(b"\0").decode(errors="replace"),
            is_tunnel=bool(flags & _POINT_TO_POINT and flags & _NO_ARP),
            is_encapsulated=bool(flags & (_POINT_TO_POINT | _NO_ARP)) or _kind(link) in _ENCAPSULATING,
        )

    def addresses(self, index: int = 0) -> tuple[Address, ...]:
        """Of one interface, or else of all."""
        ours = [attributes(reply[_ADDRESS.size :]) for reply in self._netlink.dump(_GET_ADDRESS, _ADDRESS.pack(index))]
        packed = [found.get(_ADDRESS_LOCAL) or found.get(_ADDRESS_ANY, b"") for found in ours]
        return tuple(ip_address(address) for address in packed if len(address) in (4, 16))

    def mac_of(self, way: KernelRoute) -> bytes:
        """Of a route's gateway. It is empty if the kernel does not know it."""
        with contextlib.suppress(OSError):
            if gateway := way.gateway:
                question = _NEIGHBOUR.pack(_FAMILIES[gateway.version], way.interface) + attribute(_TO, gateway.packed)
                reply = self._netlink.get(_GET_NEIGHBOUR, question)
                return attributes(reply[_NEIGHBOUR.size :]).get(_NEIGHBOUR_MAC, b"")
        return b""

    def sinks(self) -> frozenset[int]:
        """The interfaces that deliver nothing. Operators route a prefix to one so that a daemon will announce it."""
        only_dummies = _LINK.pack(0, 0) + attribute(_LINK_INFO, attribute(_INFO_KIND, _DUMMY))
        found = {LOOPBACK_INDEX}
        for reply in self._netlink.dump(_GET_LINK, only_dummies):  # A kernel with no such driver lists every link.
            if _kind(attributes(reply[_LINK.size :])) == _DUMMY:
                found.add(_LINK.unpack_from(reply)[0])
        return frozenset(found)

    def discarded_prefixes(self) -> list[Network]:
        questions = (_ROUTE.pack(family, 0, 0, 0, 0, kind, 0) for family in _FAMILIES.values() for kind in _DISCARDING)
        replies = (reply for question in questions for reply in self._netlink.stream(_GET_ROUTE, question))
        return [_prefix(reply, attributes(reply[_ROUTE.size :])) for reply in replies]

    def nexthops(self) -> Nexthops:
        """The ways of each nexthop object, by its id."""
        try:
            replies = self._netlink.dump(_GET_NEXTHOP, bytes(_NEXTHOP_BYTES))
        except OSError as error:
            if error.errno == errno.EOPNOTSUPP:  # before Linux 5.3
                return {}
            raise
        objects = {number(each, _OBJECT_ID): each for each in (attributes(r[_NEXTHOP_BYTES:]) for r in replies)}
        single = {
            key: KernelRoute(number(each, _OBJECT_INTERFACE), _address(each.get(_OBJECT_GATEWAY)))
            for key, each in objects.items()
            if _OBJECT_INTERFACE in each
        }
        ways = {}
        for key, each in objects.items():
            members = [member for (member,) in _GROUP_MEMBER.iter_unpack(each.get(_OBJECT_GROUP, b""))] or [key]
            ways[key] = tuple(single[member] for member in members if member in single)
        return ways


def entries_through(interface: int, most: int) -> list[TableEntry] | None:
    """The routes of every table that use an interface, or None if there are over `most`.

    The kernel does the filtering, and the reading stops at the limit, so a full BGP table costs little.
    """
    found: list[TableEntry] = []
    with contextlib.closing(Netlink(ROUTE, strict=True)) as netlink:
        for family in _FAMILIES.values():
            question = _ROUTE.pack(family, 0, 0, 0, 0, _UNICAST, 0) + u32(_INTERFACE, interface)
            for reply in netlink.stream(_GET_ROUTE, question):
                if entry := _parse_entry(reply):
                    found.append(entry)
                if len(found) > most:
                    return None
    return found


def specific_routes() -> tuple[TableEntry, ...]:
    """Those of every table that only some sources take. No other route is parsed, since there may be a BGP table."""
    with contextlib.closing(Netlink(ROUTE, strict=True)) as netlink:
        return _with_sources(netlink.stream(_GET_ROUTE, _ROUTE.pack(socket.AF_INET6, 0, 0, 0, 0, _UNICAST, 0)))


def primary_name(interface: str) -> str:
    """`ip` and `tc` also know an interface by its altnames, but nftables does not."""
    try:
        return socket.if_indextoname(socket.if_nametoindex(interface))
    except OSError:
        return interface


def hashes_only_addresses() -> bool:
    """Whether IPv4 multipath goes by the two addresses alone. Otherwise it may use a hash made by the network card."""
    try:
        return Path("/proc/sys/net/ipv4/fib_multipath_hash_policy").read_text().strip() == "0"
    except OSError:
        return False


def routing_news(groups: tuple[int, ...] = DEVICE_NEWS + ROUTE_NEWS) -> socket.socket:
    """A socket that becomes readable when the kernel announces a change. It does not announce them all."""
    news = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, ROUTE)
    news.bind((0, sum(1 << group - 1 for group in groups)))
    return news


def specific_routes_in(news: bytes) -> tuple[TableEntry, ...]:
    """The source-specific routes that a datagram from `routing_news` announces."""
    return _with_sources(body for kind, _, _, body in messages(news) if kind == _NEW_ROUTE)


def _with_sources(routes: Iterator[bytes]) -> tuple[TableEntry, ...]:
    return tuple(entry for route in routes if route[_SOURCE_LENGTH_AT] and (entry := _parse_entry(route)))


def _question(packet: Packet, flags: int) -> bytes:
    to, source = packet.to, packet.source
    lengths = to.max_prefixlen, to.max_prefixlen if source else 0
    question = _ROUTE.pack(_FAMILIES[to.version], *lengths, packet.tos, 0, 0, flags) + attribute(_TO, to.packed)
    if source:
        question += attribute(_FROM, source.packed)
    if packet.arrives_by:
        question += u32(_ARRIVES_BY, packet.arrives_by)
    if packet.mark:
        question += u32(_MARK, packet.mark)
    if packet.user is not None:
        question += u32(_USER, packet.user)
    if packet.protocol:
        question += attribute(_IP_PROTOCOL, bytes([_IP_PROTOCOLS[packet.protocol]]))
    for kind, port in (_SOURCE_PORT, packet.source_port), (_DESTINATION_PORT, packet.destination_port):
        if port:
            question += attribute(kind, port.to_bytes(2, "big"))
    return question


def _kind(link: Attributes) -> bytes | None:
    return attributes(link.get(_LINK_INFO, b"")).get(_INFO_KIND)


def _parse_entry(reply: bytes) -> TableEntry | None:
    _, _, source_length, _, protocol, kind, flags = _ROUTE.unpack_from(reply)
    if kind not in (_UNICAST, _LOCAL):
        return None
    found = attributes(reply[_ROUTE.size :])
    ways = (HERE,) if kind == _LOCAL else tuple(_ways(found))
    source = ip_network((found[_FROM], source_length), strict=False) if source_length and _FROM in found else None
    nexthop, is_unplugged = number(found, _NEXTHOP_ID), bool(flags & _LINK_DOWN)
    return TableEntry(_prefix(reply, found), protocol, ways, nexthop, source, is_unplugged)


_parse_answer = lru_cache(256)(_parse_entry)  # Many streams take the same route.


def _prefix(reply: bytes, found: Attributes) -> Network:
    family, length, *_ = _ROUTE.unpack_from(reply)
    return ip_network((found.get(_TO) or bytes(4 if family == socket.AF_INET else 16), length), strict=False)


def _ways(found: Attributes) -> Iterator[KernelRoute]:
    if _INTERFACE in found:
        yield KernelRoute(number(found, _INTERFACE), _gateway(found))
    paths = found.get(_MULTIPATH, b"")
    while len(paths) >= _PATH.size:
        length, flags, interface = _PATH.unpack_from(paths)
        if not flags & _DEAD:
            yield KernelRoute(interface, _gateway(attributes(paths[_PATH.size : length])))
        paths = paths[length:]


def _gateway(found: Attributes) -> Address | None:
    return _address(found.get(_GATEWAY) or found.get(_VIA, b"")[2:])  # a "via" is of the other family


def _address(packed: bytes | None) -> Address | None:
    return ip_address(packed) if packed else None
