"""Names the links on a household's way, from its route and the relay's settings."""

import math
import socket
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
LINK_BITS = 3  # A prefix with no more bits for hosts joins two routers, and the tower's is usually the first.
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
    """Gives each stated link one place in the tree, and so one rate, however many routes lead to it.

    A household's entrance is the hops before its first stated link. That link goes under the hops that the entrances of
    all its households have in common, so nobody is held to the rate of a hop that it does not cross.
    """

    def __init__(self) -> None:
        self._first_links: dict[Key, str] = {}
        self._stated: defaultdict[str, _Approaches] = defaultdict(_Approaches)

    def join(self, key: Key, route: Route) -> tuple[Sequence[Hop], Iterable[Key]]:
        """Returns its way in the tree, and the households whose ways have changed by this."""
        entrance = tuple(takewhile(lambda hop: not hop.is_stated, route.way))
        stated = route.way[len(entrance) :]
        moved = [] if stated and self._first_links.get(key) == stated[0].name else self.leave(key)
        if not stated:
            return route.way, moved
        self._first_links[key], approaches = stated[0].name, self._stated[stated[0].name]
        moved += approaches.change(key, entrance if route.is_known else None)
        return [*approaches.shared, *stated], moved

    def leave(self, key: Key) -> list[Key]:
        """Returns the households whose ways have changed by this."""
        if (name := self._first_links.pop(key, None)) is None:
            return []
        moved = (approaches := self._stated[name]).change(key, None)
        approaches.households.remove(key)
        if not approaches.households:
            del self._stated[name]
        return moved


class _Approaches:
    """To one stated link that has no parent."""

    def __init__(self) -> None:
        self.households: set[Key] = set()
        self.shared: tuple[Hop, ...] = ()
        self._entrances: dict[Key, tuple[Hop, ...]] = {}  # that are known, with the latest last
        self._users: Counter[str] = Counter()  # by the name of a hop

    def change(self, key: Key, entrance: tuple[Hop, ...] | None) -> list[Key]:
        """Returns all the households if the shared hops have changed."""
        self.households.add(key)
        for hop in self._entrances.pop(key, ()):
            self._users[hop.name] -= 1
        if entrance:
            self._entrances[key] = self.shared if entrance == self.shared else entrance  # That saves memory.
            self._users.update(hop.name for hop in entrance)
        before, latest = self.shared, next(reversed(self._entrances.values()), self.shared)
        shared = tuple(takewhile(lambda hop: self._users[hop.name] == len(self._entrances), latest))
        self.shared = before if shared == before else shared
        return [] if [hop.name for hop in shared] == [hop.name for hop in before] else list(self.households)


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
