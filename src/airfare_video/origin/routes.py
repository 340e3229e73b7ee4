"""Tells a /64 that is one home's from one that many homes share, by this machine's routes."""

import asyncio
from contextlib import suppress
from ipaddress import IPv6Network
from pathlib import Path

ROUTES = Path("/proc/net/ipv6_route")
"""Linux's. It lists the machine's own addresses too."""
IPV6_HOUSEHOLD = 64
"""The length of a household's prefix, unless the origin knows better. A host may use any address of its /64."""
READ_EVERY_S = 10.0


class SharedPrefixes:
    """Those with a route to only a part of them. One stream could not reach all of their addresses.

    None is ever forgotten, since routes come and go with every outage.
    """

    def __init__(self) -> None:
        self._known: set[IPv6Network] = set()

    def __contains__(self, prefix: object) -> bool:
        return prefix in self._known

    async def read(self) -> None:
        self._known |= await asyncio.to_thread(_divided)

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(READ_EVERY_S)
            await self.read()


def _divided() -> set[IPv6Network]:
    with suppress(OSError), ROUTES.open() as lines:
        routes = (line.split(maxsplit=2) for line in lines)
        addresses = (int(address, 16) for address, length, _ in routes if int(length, 16) > IPV6_HOUSEHOLD)
        return {IPv6Network((address, IPV6_HOUSEHOLD), strict=False) for address in addresses}
    return set()
