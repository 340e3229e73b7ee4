"""Names the links on a household's way, from its route and the relay's settings."""

import math
import socket
from collections.abc import Sequence
from contextlib import closing, suppress
from ipaddress import IPv6Address, ip_network

from airfare.gate.tree import Hop
from airfare.radio.linux.kernel import Address, Kernel
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.settings import InterfaceSettings, LinuxSettings, PlainLinkSettings

UNDER_THE_PACE = 0.99  # The relay's own queue for the interface comes after the gate's, and must stay empty.


def address_in(prefix: str) -> Address:
    """The one that is routed and probed. It is usually the household's router."""
    network = ip_network(prefix)
    return network[1 if network.num_addresses > 2 else 0]


class Ways:
    def __init__(self, stated: Sequence[PlainLinkSettings]) -> None:
        self._named = {link.name: link for link in stated}
        self._by_prefix = {
            (each.version, each.prefixlen, int(each.network_address) >> each.max_prefixlen - each.prefixlen): link
            for link in stated
            for each in link.networks
        }
        self._shapes = {key[:2] for key in self._by_prefix}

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
        link = self._stated_link_to(address) or self._named.get(name) or PlainLinkSettings(name)
        return [*way, Hop(link.name, (_frames_kbps(link.mbps), _frames_kbps(link.upload_mbps)), link.learn)]

    def _stated_link_to(self, address: Address) -> PlainLinkSettings | None:
        lengths = (length for version, length in self._shapes if version == address.version)
        keys = ((address.version, length, int(address) >> address.max_prefixlen - length) for length in lengths)
        return next(filter(None, map(self._by_prefix.get, keys)), None)


def names_on_the_way(address: Address, radio: LinuxSettings) -> list[str]:
    """By the present route. There are none if that does not lead into the mesh."""
    with suppress(OSError), closing(Kernel()) as kernel:
        route = kernel.route(address)
        for interface in radio.interfaces if route else ():
            with suppress(OSError):
                if route and route.interface == socket.if_nametoindex(interface.name):
                    return [hop.name for hop in Ways(radio.plain_links).to(address, interface, route.gateway)]
    return []


def _frames_kbps(mbps: float | None) -> float:
    return 1000 * PACE_HEADERS * mbps if mbps else math.inf
