"""Names the links on a household's way, from its route and the relay's settings."""

import math
import socket
from contextlib import closing, suppress
from functools import lru_cache
from ipaddress import IPv6Address, ip_address, ip_network

from airfare.gate.nodes import Hop
from airfare.model.households import Households
from airfare.model.tree import MAX_LINKS, StatedLink
from airfare.radio.linux.kernel import Address, Kernel
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.settings import InterfaceSettings, LinuxSettings

UNDER_THE_PACE = 0.997  # The relay's own queue for the interface comes after the gate's, and must stay empty.


def address_in(prefix: str) -> Address:
    """The one that is routed and probed. It is usually the household's router."""
    return addresses_in(prefix)[0]


def addresses_in(prefix: str) -> list[Address]:
    """That one, and then the next. On a LAN, the first may be this machine's own."""
    network = ip_network(prefix)
    return [network[1], network[2]] if network.num_addresses > 2 else [network[0]]


class Ways:
    def __init__(self, households: Households) -> None:
        self._households = households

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


def names_on_the_way(address: Address, radio: LinuxSettings, households: Households) -> list[str]:
    """By the present route. There are none if that does not lead into the mesh."""
    with suppress(OSError), closing(Kernel()) as kernel:
        route = kernel.route(address)
        for interface in radio.interfaces if route else ():
            with suppress(OSError):
                if route and route.interface == socket.if_nametoindex(interface.name):
                    return [hop.name for hop in Ways(households).to(address, interface, route.gateway)]
    return []


@lru_cache(MAX_LINKS)
def _hop(link: StatedLink) -> Hop:
    rates = _frames_kbps(link.mbps), _frames_kbps(link.upload_mbps or (link.mbps if link.half_duplex else None))
    router = ip_address(link.router) if link.router else None
    return Hop(link.name, rates, link.learn, router, True, link.half_duplex, link.channel, link.station)


def _frames_kbps(mbps: float | None) -> float:
    return 1000 * PACE_HEADERS * mbps if mbps else math.inf
