"""Counts what one interface sends to each MAC address, and lets those addresses choose a packet's class.

It counts frames and not routes, since nftables cannot name an IPv4 route's next hop if that is an IPv6 address.
"""

import asyncio
import time
import zlib
from collections.abc import Mapping
from typing import NamedTuple

from airfare.radio.capacity.padded import PADDING_BYTES
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.meter import RateMeter
from airfare.radio.linux.datapath.ruleset import Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.kernel import primary_name

CHECK_S = 5.0
MAC_BYTES = 6
_SKIP_PADDING = f"ip6 saddr fe80::/10 meta length > {PADDING_BYTES} accept"  # It takes only airtime that is free.
_SENT = NamedSet("type ether_addr; flags dynamic; timeout 60s; size 1024;")


class Received(NamedTuple):
    kbps: Mapping[bytes, float] = {}
    sorted_kbps: Mapping[bytes, float] = {}  # the part of that which has been sorted into another class


class Receivers:
    """Its table is loaded at the first reading, so an interface that needs none pays nothing."""

    def __init__(self, interface: str, channel: Channel) -> None:
        self._interface = interface
        self._table = Table(f"netdev airfare_sent_{zlib.crc32(interface.encode()):08x}", channel)
        self._meters = {"sent": RateMeter(), "sorted": RateMeter()}
        self._check_at, self._sorting = 0.0, Ruleset()
        self._loading = asyncio.Lock()

    async def read_kbps(self, sorting: Ruleset) -> Received:
        """Returns the rates of frames since the last reading. It is empty if they are not known.

        From now on, each packet also passes the chain "sorting" of that ruleset, whose map "sorted" has counters.
        """
        if time.monotonic() >= self._check_at or sorting != self._sorting:
            self._sorting = sorting
            async with self._loading:
                await self._load()
        return Received(await self._read("sent"), await self._read("sorted"))

    async def _read(self, name: str) -> dict[bytes, float]:
        try:
            elements, meter = await self._table.read(name), self._meters[name]
        except OSError:
            return {}
        meter.read(time.monotonic(), {int.from_bytes(each.key): each.bytes for each in elements})
        return {mac.to_bytes(MAC_BYTES): kbps for mac, kbps in meter.kbps.items()}

    async def remove(self) -> None:
        async with self._loading:
            await self._table.remove()

    async def _load(self) -> None:
        """A chain can outlive its interface, and is then hooked to none. It comes before those that divert packets."""
        self._check_at, device = time.monotonic() + CHECK_S, await asyncio.to_thread(primary_name, self._interface)
        if self._table.is_loaded and not await self._table.is_hooked_to("counting", device):
            await self._table.remove()
        await self._table.check()
        counting = Chain(
            [_SKIP_PADDING, "update @sent { ether daddr counter }", "jump sorting"],
            f'egress device "{device}" priority -2',
        )
        await self._table.apply(Ruleset({"counting": counting}, {"sent": _SENT}) | self._sorting)
