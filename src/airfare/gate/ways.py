"""Names the links on a household's way, from its route and the relay's settings."""

import math
import socket
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from functools import lru_cache
from ipaddress import IPv6Address, ip_address, ip_network
from itertools import islice, takewhile
from typing import NamedTuple, Protocol

from airfare.gate.nodes import Hop
from airfare.model.households import Households, shape_of
from airfare.model.tree import MAX_LINKS, StatedLink
from airfare.radio.linux.kernel import INTERNET, Address, Kernel, KernelRoute, Packet
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.settings import InterfaceSettings, LinuxSettings

UNDER_THE_PACE = 0.997  # The relay's own queue for the interface comes after the gate's, and must stay empty.
UNKNOWN_WAY = Hop("an unknown route", learns=False)
LINK_BITS = 2  # A prefix with no more bits for hosts joins two routers, and the tower's is usually the first.
# A stated link goes under a router that has the first part of its households, and stays while it has over the second.
ADOPTED, KEPT = 0.75, 0.5
REJOIN_S = 120.0  # after it has left a router, since each move rebuilds all its classes
MOST_NESTED = 64  # prefixes of other households that are skipped, in the search for an address of a household's own

Key = tuple[str, ...]
"""A household's prefixes."""


class Routes(Protocol):
    def route(self, to: Address | Packet) -> KernelRoute | None: ...


class Route(NamedTuple):
    address: Address  # of the household
    way: Sequence[Hop]
    is_known: bool = True  # Otherwise the kernel shows no route into the mesh, and the way has only what the files say.
    carries_probes: bool = True  # A policy rule can send this machine's own packets elsewhere.


def address_in(prefix: str) -> Address:
    """The one that is routed and probed. It is usually the household's router."""
    return addresses_in(prefix)[0]


def addresses_in(prefix: str) -> list[Address]:
    """That one, and then the next. On a LAN, the first may be this machine's own."""
    network = ip_network(prefix)
    return [network[1], network[2]] if network.num_addresses > 2 else [network[0]]


def own_addresses_in(prefix: str, households: Households) -> list[Address]:
    """Likewise, but past any longer prefixes that other households have at its beginning."""
    if (network := ip_network(prefix)).num_addresses == 1:
        return [network[0]]

    def own() -> Iterator[Address]:
        place = 1 if network.num_addresses > 2 else 0
        for _ in range(MOST_NESTED):
            if place >= network.num_addresses:
                return
            inner = ip_network(households.prefix_at(network[place]) or network)
            if inner.prefixlen <= network.prefixlen:
                yield network[place]
                place += 1
            else:
                place = int(inner.broadcast_address) + 1 - int(network.network_address)

    found = list(islice(own(), 2)) or addresses_in(prefix)
    return found[::-1] if is_a_link(prefix) else found


def is_a_link(prefix: str) -> bool:
    version, length = shape_of(prefix)
    return 0 < (32 if version == 4 else 128) - length <= LINK_BITS


class Ways:
    def __init__(self, households: Households) -> None:
        self._households = households

    def route(self, kernel: Routes, address: Address, interfaces: Mapping[int, InterfaceSettings]) -> Route:
        """Takes the mesh interfaces by index. A household's traffic is forwarded, so that route counts first."""
        source = INTERNET[address.version]
        own, uplink = kernel.route(address), kernel.route(source)
        forwarded = kernel.route(Packet(address, source, uplink.interface)) if uplink else None
        if route := next((each for each in (forwarded, own) if each and each.interface in interfaces), None):
            way = self.to(address, interfaces[route.interface], route.gateway)
            return Route(address, way, carries_probes=own is not None and own.interface in interfaces)
        if len(interfaces) == 1:
            return Route(address, self.to(address, next(iter(interfaces.values())), None), False, False)
        return Route(address, list(map(_hop, self._households.way_to(address))) or [UNKNOWN_WAY], False, False)

    def to(self, address: Address, interface: InterfaceSettings, router: Address | None) -> list[Hop]:
        """The interface, the hop to the next router, and all that lies beyond that. The last has the relay's name."""
        kbps = UNDER_THE_PACE * _frames_kbps(interface.mbps if interface.pace else None)
        way = [Hop(interface.name, (kbps, math.inf), learns=False)]
        name = f"via {router} on {interface.name}" if router else f"via {interface.name}"
        if router:
            witness = (
                IPv6Address(f"{router}%{interface.name}") if router.version == 6 and router.is_link_local else router
            )
            way.append(Hop(f"{interface.name} to {router}", (kbps, math.inf), router=witness))
        stated = self._households.way_to(address) or self._households.tree.way(name)
        return way + (list(map(_hop, stated)) or [Hop(name)])


class Entrances:
    """Gives each stated link one place under an interface, however many routers there lead to it.

    That is under the router of most of its households, or else directly under the interface. A link that is reached by
    several interfaces has a place under each, and `airtime` divides its rate among those.
    """

    def __init__(self) -> None:
        self._places: dict[Key, tuple[str, str]] = {}  # the names of its first link, and of its first stated one
        self._routers: defaultdict[tuple[str, str], _Routers] = defaultdict(_Routers)

    def join(self, now: float, key: Key, route: Route) -> tuple[Sequence[Hop], Iterable[Key]]:
        """Returns its way in the tree, and the households whose ways have changed by this."""
        entrance = list(takewhile(lambda hop: not hop.is_stated, route.way))
        stated = route.way[len(entrance) :]
        if not (stated and entrance):
            self.leave(key)
            return route.way, ()
        if self._places.get(key) != (place := (entrance[0].name, stated[0].name)):
            self.leave(key)
            self._places[key] = place
        routers = self._routers[place]
        before = routers.chosen and routers.chosen.name
        routers.note(now, key, entrance[1] if entrance[1:] else None, is_known=route.is_known)
        has_moved = before != (routers.chosen and routers.chosen.name)
        return [entrance[0], *filter(None, [routers.chosen]), *stated], list(routers.households) if has_moved else ()

    def leave(self, key: Key) -> None:
        if place := self._places.pop(key, None):
            self._routers[place].remove(key)
            if not self._routers[place].households:
                del self._routers[place]


class _Routers:
    """Those on one interface that lead to one stated link."""

    def __init__(self) -> None:
        self.chosen: Hop | None = None
        self.households: dict[Key, str | None] = {}  # each with its router's hop, which is "" for none, if it is known
        self._users: Counter[str | None] = Counter()
        self._left_at = -math.inf

    def note(self, now: float, key: Key, hop: Hop | None, *, is_known: bool) -> None:
        self.remove(key)
        self.households[key] = name = (sys.intern(hop.name) if hop else "") if is_known else None
        self._users[name] += 1
        known = len(self.households) - self._users[None]
        if self.chosen and known and self._users[self.chosen.name] <= KEPT * known:
            self.chosen, self._left_at = None, now
        if hop and is_known and (hop.name == self.chosen.name if self.chosen else self._may_adopt(now, hop, known)):
            self.chosen = hop

    def remove(self, key: Key) -> None:
        if key in self.households:
            self._users[self.households.pop(key)] -= 1

    def _may_adopt(self, now: float, hop: Hop, known: int) -> bool:
        return now >= self._left_at + REJOIN_S and self._users[hop.name] >= ADOPTED * known


def names_on_the_way(address: Address, radio: LinuxSettings, households: Households) -> list[str]:
    """By the present route."""
    interfaces = {}
    for interface in radio.interfaces:
        with suppress(OSError):
            interfaces[socket.if_nametoindex(interface.name)] = interface
    with suppress(OSError), closing(Kernel()) as kernel:
        return [hop.name for hop in Ways(households).route(kernel, address, interfaces).way]
    return []


@lru_cache(MAX_LINKS)
def _hop(link: StatedLink) -> Hop:
    rates = _frames_kbps(link.mbps), _frames_kbps(link.upload_mbps or (link.mbps if link.half_duplex else None))
    router = ip_address(link.router) if link.router else None
    return Hop(link.name, rates, link.learn, router, True, link.half_duplex, link.channel, link.station)


def _frames_kbps(mbps: float | None) -> float:
    return 1000 * PACE_HEADERS * mbps if mbps else math.inf
