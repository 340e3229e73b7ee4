"""The kernel's interfaces and routes. See rtnetlink(7)."""

import socket
import struct
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_address, ip_network
from typing import TypeAlias

from msgspec import Struct

from airfare.radio.linux.netlink import ROUTE, Netlink, attribute, attributes, number

Address: TypeAlias = IPv4Address | IPv6Address
Network: TypeAlias = IPv4Network | IPv6Network

INTERNET: dict[int, Address] = {4: IPv4Address("192.175.48.1"), 6: IPv6Address("2620:4f:8000::1")}
"""Addresses that stand for the internet in a question about routes. They are AS112's, and nothing is sent to them."""

_GET_LINK, _GET_ADDRESS, _GET_ROUTE = 18, 22, 26
_LINK = struct.Struct("=4xiI4x")  # index, flags
_LINK_MAC, _LINK_NAME, _LINK_MTU = 1, 3, 4
_RUNNING, _MULTICAST = 0x40, 0x1000
_ADDRESS = struct.Struct("=4xI")  # index
_ADDRESS_ANY, _ADDRESS_LOCAL = 1, 2
_ROUTE = struct.Struct("=BB5xBI")  # family, prefix length, type, flags
_ROUTE_TO, _ROUTE_INTERFACE, _ROUTE_GATEWAY, _ROUTE_VIA = 1, 4, 5, 18
_ADDRESS_BYTES = {socket.AF_INET: 4, socket.AF_INET6: 16}
_UNICAST, _LOCAL = 1, 2
_ROUTE_PROTOCOL_BYTE = 5
_ROUTING_DAEMONS = 11, 12, 42, 188  # the protocols of routes from Quagga, BIRD, babeld and FRR's OSPF
_WHOLE_ENTRY = 0x2000  # RTM_F_FIB_MATCH
_ROUTING_NEWS = 0x1 | 0x10 | 0x40 | 0x80 | 0x100 | 0x400  # links, addresses, routes and rules


class Device(Struct, frozen=True):
    index: int
    running: bool
    multicast: bool
    mtu: int
    mac: bytes
    addresses: tuple[Address, ...]


class KernelRoute(Struct, frozen=True):
    interface: int  # its index; 0 if the destination is this machine
    gateway: Address | None  # None if the destination is on that link


class Kernel:
    def __init__(self) -> None:
        self._netlink = Netlink(ROUTE)

    def device(self, name: str) -> Device | None:
        try:
            reply = self._netlink.get(_GET_LINK, _LINK.pack(0, 0) + attribute(_LINK_NAME, name.encode() + b"\0"))
            index, flags = _LINK.unpack_from(reply)
            addresses = self.addresses(index)
        except OSError:
            return None
        link = attributes(reply[_LINK.size :])
        mac = link.get(_LINK_MAC, b"")
        return Device(index, bool(flags & _RUNNING), bool(flags & _MULTICAST), number(link, _LINK_MTU), mac, addresses)

    def route(self, to: Address) -> KernelRoute | None:
        """Where a packet would go now, after policy rules and the longest match."""
        reply = self._look_up(to)
        return _parse_route(reply) if reply else None

    def prefix(self, to: Address) -> Network | None:
        """Of the route that a packet would take."""
        reply = self._look_up(to, _WHOLE_ENTRY)
        return _parse_prefix(reply) if reply else None

    def prefixes(self) -> list[tuple[Network, int]]:
        """Of all the routes that lead out of one interface, each with that interface's index."""
        found = (
            (_parse_prefix(reply), _parse_route(reply)) for reply in self._netlink.dump(_GET_ROUTE, bytes(_ROUTE.size))
        )
        return [(prefix, route.interface) for prefix, route in found if prefix and route and route.interface]

    def routes(self) -> list[KernelRoute]:
        return [route for reply in self._netlink.dump(_GET_ROUTE, bytes(_ROUTE.size)) if (route := _parse_route(reply))]

    def daemon_interfaces(self) -> set[str]:
        """Those through which a routing daemon has found other routers."""
        replies = self._netlink.dump(_GET_ROUTE, bytes(_ROUTE.size))
        routes = (_parse_route(reply) for reply in replies if reply[_ROUTE_PROTOCOL_BYTE] in _ROUTING_DAEMONS)
        return {socket.if_indextoname(route.interface) for route in routes if route and route.gateway}

    def close(self) -> None:
        self._netlink.close()

    def _look_up(self, to: Address, flags: int = 0) -> bytes | None:
        family = socket.AF_INET if to.version == 4 else socket.AF_INET6
        question = _ROUTE.pack(family, to.max_prefixlen, 0, flags) + attribute(_ROUTE_TO, to.packed)
        try:
            return self._netlink.get(_GET_ROUTE, question)
        except OSError:
            return None

    def addresses(self, index: int | None = None) -> tuple[Address, ...]:
        """Of one interface, or else of all."""
        replies = self._netlink.dump(_GET_ADDRESS, _ADDRESS.pack(0))
        wanted = (reply for reply in replies if index in (None, _ADDRESS.unpack_from(reply)[0]))
        ours = [attributes(reply[_ADDRESS.size :]) for reply in wanted]
        packed = [found.get(_ADDRESS_LOCAL) or found.get(_ADDRESS_ANY, b"") for found in ours]
        return tuple(ip_address(address) for address in packed if len(address) in (4, 16))


def routing_news() -> socket.socket:
    """A socket that becomes readable whenever a route may have changed."""
    news = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, ROUTE)
    news.bind((0, _ROUTING_NEWS))
    return news


def _parse_prefix(reply: bytes) -> Network | None:
    family, length, _, _ = _ROUTE.unpack_from(reply)
    if family not in _ADDRESS_BYTES:
        return None
    packed = attributes(reply[_ROUTE.size :]).get(_ROUTE_TO) or bytes(_ADDRESS_BYTES[family])
    return ip_network((packed, length), strict=False)


def _parse_route(reply: bytes) -> KernelRoute | None:
    _, _, kind, _ = _ROUTE.unpack_from(reply)
    if kind != _UNICAST:
        return KernelRoute(0, None) if kind == _LOCAL else None
    found = attributes(reply[_ROUTE.size :])
    gateway = found.get(_ROUTE_GATEWAY) or found.get(_ROUTE_VIA, b"")[2:]  # a "via" is of the other family
    return KernelRoute(number(found, _ROUTE_INTERFACE), ip_address(gateway) if gateway else None)
