"""An IFB device that carries our queue when an interface's own root queue is someone else's, such as CAKE.

The interface's packets pass through it on their way to that queue. It is nftables that diverts them, since SQM's
ingress queue leaves no place for a `clsact` filter.

    the interface ── the entrance ─┬─ (a gate's device, and back) ── our device ── the entrance ── the interface's queue

An IFB device hands a packet back to the device that it came from, and Linux then skips the packet's next tc action.
So a packet could not pass through both a gate's device and ours. The entrance solves that. It is a second device, which
never sends a packet itself. Its `clsact` stands in for the interface's, and uses up the action that is skipped. A
filter on its root queue then sends every packet to our device, and an eBPF program passes on those that come back.

An operator who saves the firewall saves that rule too, and may load it when the device does not exist. So the rule
gives the device's index, which `nft` need not look up, and it diverts only while the relay renews a lease.
"""

import logging
import os
import re
import socket
import struct
import zlib
from collections.abc import Iterable

from airfare.radio.linux import ebpf
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.htb import Requests
from airfare.radio.linux.datapath.ruleset import Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.table import LEASE_MS, Table
from airfare.radio.linux.ebpf import EXIT, Helper, Register, call, compute, jump_if, load
from airfare.radio.linux.kernel import primary_name
from airfare.radio.linux.netlink import CREATE, EXCLUSIVE, Request, attribute, text, u32

log = logging.getLogger(__name__)

LEASE = "lease"
FIRST_INDEX = 1 << 30  # of our devices, far beyond those that the kernel gives out

_NEW_LINK, _DELETE_LINK, _GET_LINK = 16, 17, 18
_LINK = struct.Struct("=4xiII")  # its index, its flags, and which of them to change
_UP = 1
_ENTRANCE_MAJOR = 0xAFE
_ARRIVED_BY, _NEXT_FILTER = 36, -1  # a field of `struct __sk_buff`, and a verdict
_NAME, _QUEUE_LENGTH, _LINK_INFO, _INFO_KIND = 3, 13, 18, 1


class Detour:
    def __init__(self, interface: str, channel: Channel) -> None:
        self.device, self.entrance = f"af_{_suffix(interface)}", entrance_of(interface)
        self._interface, self._channel = interface, channel
        self._table = Table(f"netdev {self.device}")
        self.lacks_rule = False  # as of the last `is_broken`
        self._missed_at: int | None = None  # the table's loads by then, if so
        self._needs_entrance = True  # Without eBPF no gate can run, and packets go straight to our device.

    @property
    def has_entrance(self) -> bool:
        return self._needs_entrance

    async def lay(self) -> None:
        await add_ifb(self._channel, self.device)

    async def divert(self) -> None:
        if self._needs_entrance and not await self._has_entrance():
            await self._table.remove()
            await self._lay_entrance()
        hook = f'egress device "{primary_name(self._interface)}" priority 0'
        chains = {"detour": Chain([diverting(self.entrance if self._needs_entrance else self.device)], hook)}
        await self._table.apply(Ruleset(chains, {LEASE: lease_of([self._interface])}))
        if self._table.failing:
            raise OSError(self._table.complaint)

    async def mend_rule(self, *, is_wanted: bool) -> None:
        """Raises OSError."""
        if is_wanted:
            await self._table.check()
            await self.divert()
        elif await self._table.has_rules("detour"):
            await self._table.remove()

    async def renew_lease(self) -> None:
        await self._table.renew(LEASE)

    async def is_broken(self) -> bool:
        """Whether it needs more than `mend_rule`, which puts right a flush without disturbing the queue.

        A chain can outlive its interface, and is then hooked to none. That shows as a second miss with no load between.
        """
        has_devices = await is_up(self._channel, self.device) and (
            not self._needs_entrance or await self._has_entrance()
        )
        loads = self._table.loads
        is_hooked = await self._table.is_hooked_to("detour", primary_name(self._interface))
        self.lacks_rule = not is_hooked or await self._table.has_other_rules()
        before, self._missed_at = self._missed_at, loads if self.lacks_rule else None
        return not has_devices or self._table.failing or (self.lacks_rule and before == loads)

    async def remove(self) -> None:
        """In this order, or packets would be sent to a device that is gone."""
        await self._table.remove()
        await remove_device(self._channel, self.entrance)
        await remove_device(self._channel, self.device)

    async def _has_entrance(self) -> bool:
        ours = Requests(index_of(self.entrance), _ENTRANCE_MAJOR)
        questions = [ours.get_steering(), ours.get_root_filter()]
        answers = await self._channel.change(lambda netlink: netlink.each(questions))
        return all(isinstance(each, bytes) for each in answers) and await is_up(self._channel, self.entrance)

    async def _lay_entrance(self) -> None:
        await remove_device(self._channel, self.entrance)
        ours, device = Requests(index_of(self.entrance), _ENTRANCE_MAJOR), index_of(self.device)
        passing_on = _passing_on(device, socket.if_nametoindex(self._interface))
        try:
            program = ebpf.load_classifier(passing_on)
        except OSError as error:
            log.info("no gate can shape on %s, since this relay cannot load eBPF: %s", self._interface, error)
            self._needs_entrance = False
            return
        try:
            await add_ifb(self._channel, self.entrance)
            requests = [ours.add_root(0), ours.divert_all(device), ours.add_hooks(), ours.steer(program)]
            answers = await self._channel.change(lambda netlink: netlink.each(requests))
        finally:
            os.close(program)
        if refusal := next((each for each in answers if isinstance(each, OSError)), None):
            raise refusal


def entrance_of(interface: str) -> str:
    """While this device exists, filters for what the interface sends belong on its `clsact`."""
    return f"af-{_suffix(interface)}"


def _suffix(interface: str) -> str:
    return interface if re.fullmatch(r"\w{1,12}", interface) else f"{zlib.crc32(interface.encode()):08x}"


def _passing_on(from_index: int, to_index: int) -> ebpf.Program:
    """Unlike a tc action, it leaves the packet marked as diverted, so that nftables does not divert it again."""
    return [
        load(Register.R2, 4, Register.R1, _ARRIVED_BY),
        compute(Register.R0, "=", _NEXT_FILTER),
        jump_if(Register.R2, "!=", from_index, "done"),
        compute(Register.R1, "=", to_index),
        compute(Register.R2, "=", 0),
        call(Helper.REDIRECT),
        "done",
        EXIT,
    ]


def diverting(device: str) -> str:
    """The rule that sends a packet through one of our IFB devices. Its table needs the set `LEASE`."""
    return f"oifname @{LEASE} fwd to numgen random mod 1 offset {index_of(device)}"


def lease_of(interfaces: Iterable[str]) -> NamedSet:
    names = {f'"{primary_name(each)}"': "" for each in interfaces}
    return NamedSet(f"type ifname; flags timeout; timeout {LEASE_MS}ms;", names)


def index_of(device: str) -> int:
    """It follows from the name, so that a rule from before a reboot cannot lead to some other device."""
    return FIRST_INDEX + zlib.crc32(device.encode()) % FIRST_INDEX


async def is_up(channel: Channel, device: str) -> bool:
    question = Request(_GET_LINK, 0, _LINK.pack(index_of(device), 0, 0))
    try:
        [answer] = await channel.read(lambda netlink: netlink.each([question]))
    except OSError:  # The kernel is busy, which says nothing of the device.
        return True
    return isinstance(answer, bytes) and bool(_LINK.unpack_from(answer)[1] & _UP)


async def add_ifb(channel: Channel, device: str) -> None:
    kind = attribute(_LINK_INFO, text(_INFO_KIND, "ifb"))
    link = _LINK.pack(index_of(device), _UP, _UP) + text(_NAME, device) + u32(_QUEUE_LENGTH, 1000) + kind
    await channel.change(lambda netlink: netlink.change(_NEW_LINK, link, CREATE | EXCLUSIVE))


async def remove_device(channel: Channel, device: str) -> None:
    request = Request(_DELETE_LINK, 0, _LINK.pack(0, 0, 0) + text(_NAME, device))
    await channel.change(lambda netlink: netlink.each([request]))
