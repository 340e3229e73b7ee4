"""Counts what is sent toward each plain link, and holds that to the link's limit.

Several plain links can share an interface, and its HTB has one set of classes for base layers and households. So a link
that has a limit gets an IFB device, with a tree of the same classes under its own pace. Its packets keep the classes
that the rules gave them, and pass through that device on their way to the interface's queue. So the order of layers,
each household's share and the lease all work there as they do on an interface.
"""

import contextlib
import logging
import math
import socket
import sys
import zlib
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from ipaddress import ip_address

from msgspec.structs import replace

from airfare.protocol.ports import Crossing
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.detour import LEASE, add_ifb, diverting, is_up, lease_of, remove_device
from airfare.radio.linux.datapath.elements import Element
from airfare.radio.linux.datapath.queue import Queue, index_of_interface
from airfare.radio.linux.datapath.ruleset import Chain, NamedSet, Ruleset, first_bytes
from airfare.radio.linux.datapath.table import Table
from airfare.radio.linux.kernel import Address, primary_name
from airfare.radio.linux.memory import Memory, Recall
from airfare.radio.linux.plain.link import FenceOrder, SentBytes
from airfare.radio.linux.shaping.carried import Carried
from airfare.radio.linux.shaping.classes import ROOT, Classes, Shaper
from airfare.radio.linux.shaping.lending import Loans
from airfare.radio.linux.shaping.pace import UNPACED_KBPS, Pace, StreamKey
from airfare.radio.linux.shaping.rules import HEADERS
from airfare.radio.linux.shaping.unclassed import LANDMARKS

log = logging.getLogger(__name__)

TABLE = "netdev airfare_plain"
DEVICE_PREFIX = "afp_"
FRAMING_BYTES = 128  # more than any link adds to a packet
MAX_FENCES = 256  # Beyond these, a limit holds only the streams.
BUSY_BYTES, PAUSE_S = 400_000, 7  # An address is busy once it has drawn so much with no such pause. Players pause less.
BUSY_S, MAX_BUSY = 2, 1024  # for which it is then listed, and how many can be


class _Fence:
    def __init__(self, link: str, channel: Channel, memory: Memory) -> None:
        self.device = f"{DEVICE_PREFIX}{_number(link):08x}"
        self.classes = Classes()
        recall = Recall(memory, self.device, channel, is_fence=True)
        self.queue = Queue(self.device, self.classes.tree, LANDMARKS, channel, recall)
        self._link = link
        self._shapers: dict[int, Shaper] = {}  # of the streams from here that may take the link

    def change(self, shapers: Mapping[int, Shaper], changed: Collection[int], loans: Loans) -> None:
        for number in changed:
            self._shapers.pop(number, None)
            if number in shapers and shapers[number].pool in (None, self._link):
                self._shapers[number] = shapers[number]
        self.classes.change(self._shapers, changed, loans)

    async def newly_passed(self) -> int:
        before = self.queue.counts(ROOT).bytes
        await self.queue.read([ROOT])
        return max(self.queue.counts(ROOT).bytes - before, 0)


class Fencing:
    def __init__(
        self, queues: Mapping[str, Queue], channel: Channel, memory: Memory, on_change: Callable[[], None]
    ) -> None:
        """Takes the mesh interfaces' own queues. `on_change` asks for a call of `write`."""
        self.metered = list(queues.values())
        """The queues that count each packet once. Linux diverts one only once, so a fenced one skips a `Detour`."""
        self._queues, self._channel, self._on_change = queues, channel, on_change
        self._table, self._memory = Table(TABLE), memory
        self._orders: Mapping[str, FenceOrder] = {}
        self._fences: dict[str, _Fence] = {}
        self._carried: tuple[Mapping[str, Carried], Collection[Crossing], Mapping[StreamKey, int]] = {}, (), {}
        self._offered: dict[str, int] = {}  # the bytes for each link, as of the last reading
        self._written: object = None  # all that the table follows from
        self._has_old_table = False  # that another program has loaded
        self._has_failed = False  # to make a device, since the last check

    @property
    def lacks_rules(self) -> bool:
        return self._table.is_missing

    def order(self, orders: Mapping[str, FenceOrder]) -> None:
        if orders != self._orders:
            self._orders = orders
            self._on_change()

    def cross(
        self, carried: Mapping[str, Carried], crossings: Collection[Crossing], film_classes: Mapping[StreamKey, int]
    ) -> None:
        for name, fence in self._fences.items():
            before = fence.classes.pace
            passing = [each for each in crossings if each.next_hop == name] if film_classes else ()
            fence.classes.pace = before.carrying([carried.get(name, Carried())], passing, film_classes)
            if fence.classes.pace.shares != before.shares:
                self._on_change()
        self._carried = carried, crossings, film_classes

    async def sent_bytes(self) -> dict[str, SentBytes]:
        counts = {int.from_bytes(each.key, sys.byteorder): each.bytes for each in await self._read("sent")}
        before, self._offered = self._offered, {name: counts.get(_number(name), 0) for name in self._orders}
        sent = {}
        for name, count in self._offered.items():
            offered = max(count - before.get(name, count), 0)
            passed = await self._fences[name].newly_passed() if name in self._fences else offered
            sent[name] = SentBytes(offered, passed)
        return sent

    async def busy_addresses(self) -> list[Address]:
        return [ip_address(each.key) for version in HEADERS for each in await self._read(f"busy{version}")]

    async def write(
        self, shapers: Mapping[int, Shaper], changed: Collection[int], loans: Loans, paces: Sequence[Pace]
    ) -> None:
        """A fence is built before packets are sent to it. It stays, with no limit, until its link falls idle."""
        orders = self._orders
        new = [name for name, each in orders.items() if each.kbps < math.inf and await self._add_fence(name)]
        gone = [self._fences.pop(name) for name in self._fences.keys() - orders.keys()]
        tiers = {tier: UNPACED_KBPS for each in paces for tier in each.tiers}  # It needs all the interfaces' lanes.
        for name, fence in self._fences.items():
            kbps = min(orders[name].kbps, UNPACED_KBPS)
            # HTB sends a whole packet in each turn, so a sender of larger offloaded packets would get a larger share.
            frame_bytes = orders[name].mtu + FRAMING_BYTES
            fence.classes.pace = replace(
                fence.classes.pace, kbps=kbps, lanes=paces[0].lanes, tiers=tiers, splits_above_bytes=frame_bytes
            )
            fence.change(shapers, list(shapers) if name in new else changed, loans)
        for fence in list(self._fences.values()):
            await fence.queue.apply()
        devices = {name: fence.device for name, fence in self._fences.items()}
        if (wanted := (devices, {name: replace(each, kbps=0) for name, each in orders.items()})) != self._written:
            self._written = wanted
            self._choose_metered(orders)
            if orders:
                await self._table.apply(_fencing_rules(self._queues, orders, devices))
                await self.renew_lease()
            elif self._table.is_loaded or self._has_old_table:
                self._has_old_table = False
                await self._table.remove()
            self._memory.fence({} if self._table.failing else _prefixes(orders, devices))
        for fence in gone:
            await remove_device(self._channel, fence.device)

    async def check(self) -> None:
        """Has the next `write` put back whatever has vanished."""
        self._has_failed = False
        await self.check_rules()
        for name, fence in list(self._fences.items()):
            await fence.queue.check()
            if not await is_up(self._channel, fence.device) and name in self._fences:
                await self._table.remove()
                await remove_device(self._channel, fence.device)
                self._fences.pop(name, None)
                self._written = None

    async def check_rules(self) -> None:
        """Like `check`. A saved firewall may also have brought back rules for fences that no longer exist."""
        await self._table.check()
        self._written, self._has_old_table = None, not self._table.is_loaded and await self._table.has_rules("")

    async def renew_lease(self) -> None:
        if self._fences:
            await self._table.renew(LEASE)

    async def remove(self) -> None:
        """Removes an earlier run's fences too."""
        await self._table.remove()
        for _, device in socket.if_nameindex():
            if device.startswith(DEVICE_PREFIX):
                await remove_device(self._channel, device)

    def _choose_metered(self, orders: Mapping[str, FenceOrder]) -> None:
        detoured = {index_of_interface(name) for name, queue in self._queues.items() if queue.is_detoured}
        fences = (each for name, each in self._fences.items() if orders[name].interface in detoured)
        self.metered[:] = *self._queues.values(), *(each.queue for each in fences)

    async def _add_fence(self, name: str) -> bool:
        if name in self._fences or self._has_failed or len(self._fences) >= MAX_FENCES:
            return False
        fence = _Fence(name, self._channel, self._memory)
        try:
            await add_ifb(self._channel, fence.device)
        except OSError as error:
            log.error("only streams are held to the limit of the link %s, since its fence needs IFB: %s", name, error)
            self._has_failed = True
            return False
        self._fences[name] = fence
        self.cross(*self._carried)
        return True

    async def _read(self, set_name: str) -> Sequence[Element]:
        with contextlib.suppress(OSError):
            if self._table.is_loaded:
                return await self._table.read(set_name)
        return ()


def _fencing_rules(
    interfaces: Collection[str], orders: Mapping[str, FenceOrder], devices: Mapping[str, str]
) -> Ruleset:
    chains, leaving = {}, []
    sets = {"sent": NamedSet("typeof numgen inc mod 2; flags dynamic; timeout 60s; size 4096;")}
    for name in orders:
        counting = f"update @sent {{ numgen random mod 1 offset {_number(name)} counter }}"
        chains[_chain(name)] = Chain([counting, *([diverting(devices[name])] if name in devices else [])])
    sets[LEASE] = lease_of(interfaces)
    is_busy = first_bytes(BUSY_BYTES, over=True)
    for version, header in HEADERS.items():
        to, address = f"{header} daddr", f"type ipv{version}_addr"
        found = _verdicts(version, {name: each.addresses for name, each in orders.items()})
        stated = _verdicts(version, {name: each.prefixes for name, each in orders.items()})
        sets[f"found{version}"] = NamedSet(f"{address} : verdict;", found)
        sets[f"stated{version}"] = NamedSet(f"{address} : verdict; flags interval;", stated)
        sets[f"drawn{version}"] = NamedSet(f"{address}; flags dynamic; timeout {PAUSE_S}s; size 65535;")
        sets[f"busy{version}"] = NamedSet(f"{address}; flags dynamic; timeout {BUSY_S}s; size {MAX_BUSY};")
        leaving += [
            f"update @drawn{version} {{ {to} {is_busy} }} update @busy{version} {{ {to} }}",
            f"{to} vmap @found{version}",
            f"{to} vmap @stated{version}",
        ]
    for interface in interfaces:
        if index := index_of_interface(interface):  # An interface that is made anew needs a new chain.
            chains[f"leaving{index}"] = Chain(leaving, f'egress device "{primary_name(interface)}" priority -1')
    return Ruleset(chains, sets)


def _prefixes(orders: Mapping[str, FenceOrder], fenced: Collection[str]) -> dict[str, bool]:
    stated = {prefix: name in fenced for name, each in orders.items() for prefix in each.prefixes}
    return stated | {address: name in fenced for name, each in orders.items() for address in each.addresses}


def _verdicts(version: int, keys: Mapping[str, Iterable[str]]) -> dict[str, str]:
    verdicts = {name: f"goto {_chain(name)}" for name in keys}
    return {key: verdicts[name] for name, its in keys.items() for key in its if (":" in key) == (version == 6)}


def _chain(link: str) -> str:
    return f"link{_number(link):08x}"


def _number(link: str) -> int:
    return zlib.crc32(link.encode())
