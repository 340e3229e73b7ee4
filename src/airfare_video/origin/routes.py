"""Tells a /64 that is one home's from one that many homes share, by this machine's routes."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from ipaddress import IPv6Address, IPv6Network
from pathlib import Path

ROUTES = Path("/proc/net/ipv6_route")
"""Linux's. It lists the machine's own addresses too."""
IPV6_HOUSEHOLD = 64
"""The length of a household's prefix, unless the origin knows better. A host may use any address of its /64."""
READ_EVERY_S = 10.0

_THROUGH_A_ROUTER, _OWN_ADDRESS = 0x2, 0x80000000


class SharedPrefixes:
    """One stream can reach all of a /64 only if one route leads to it.

    If the whole /64 is routed through a neighbour, it is one home's, apart from the addresses that have narrower
    routes. Those may be other homes', or the rooftop's own, which it announces beside its home's prefix.
    No route is ever forgotten, since they come and go with every outage.
    """

    def __init__(self) -> None:
        self._parts: defaultdict[IPv6Network, set[IPv6Network]] = defaultdict(set)
        self._routed_whole: set[IPv6Network] = set()
        self._own: set[IPv6Network] = set()

    def __contains__(self, address: IPv6Address) -> bool:
        """Whether this address is a household by itself."""
        prefix = IPv6Network((address, IPV6_HOUSEHOLD), strict=False)
        parts = self._parts.get(prefix, ())
        is_apart = any(address in part for part in parts) if prefix in self._routed_whole else bool(parts)
        return is_apart or prefix in self._own

    async def read(self) -> None:
        for prefix, subnet, flags in await asyncio.to_thread(_routes):
            if flags & _OWN_ADDRESS:
                self._own.add(prefix)
            elif subnet != prefix:
                self._parts[prefix].add(subnet)
            elif flags & _THROUGH_A_ROUTER:
                self._routed_whole.add(prefix)

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(READ_EVERY_S)
            await self.read()


def _routes() -> list[tuple[IPv6Network, IPv6Network, int]]:
    """Of each route that lies within a /64: that prefix, its own subnet, and its flags."""
    routes = []
    with suppress(OSError), ROUTES.open() as lines:
        for fields in map(str.split, lines):
            subnet = IPv6Network((int(fields[0], 16), int(fields[1], 16)), strict=False)
            if subnet.prefixlen >= IPV6_HOUSEHOLD:
                routes.append((subnet.supernet(new_prefix=IPV6_HOUSEHOLD), subnet, int(fields[8], 16)))
    return routes
