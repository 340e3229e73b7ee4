"""Keeps one interface's HTB classes true to a tree of wanted classes, and reads their counters."""

import asyncio
import contextlib
import logging
import math
import socket
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import Protocol

from msgspec import Struct

from airfare.radio.frames import NETWORK_CONTROL
from airfare.radio.linux import bpf, nl80211
from airfare.radio.linux.datapath import htb
from airfare.radio.linux.datapath.bypass import Bypass, Missed, Reading, queued_and_sent
from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.datapath.detour import Detour, is_up
from airfare.radio.linux.datapath.htb import Counts, FairQueue, HtbClass, Qdisc, Requests
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.datapath.tree import HeldTree
from airfare.radio.linux.netlink import Netlink, Request

log = logging.getLogger(__name__)

PROBE_TO = "ff02::114", 9  # a link-local group that is set aside for experiments (RFC 4727), and the discard port
TRIAL_CLASS = 0xFFFE  # It exists only while the kernel is asked whether it has fq_codel.
COMPLAIN_S = 60.0
CHECKED_AT_ONCE = 256  # classes. A larger tree is checked in turns, to bound the processor time.


class Landmarks(Struct, frozen=True):
    """The numbers of the classes that every tree has."""

    root: int  # the ancestor of all that is shaped
    control: int  # where the rules put control datagrams
    default: int  # for what neither the rules nor a filter have classed
    arp: int
    open: int  # the one class outside the root
    sorting: tuple[bpf.Step, ...]  # chooses the class of a packet whose priority names none


class Safeguard(Protocol):
    """Classes the packets that have missed the rules. It comes and goes with the queue."""

    is_attached: bool

    def missed(self) -> Missed: ...

    async def attach(self, detour: Detour | None) -> None: ...

    async def is_disturbed(self) -> bool: ...

    async def detach(self) -> None: ...


def qdiscs(netlink: Netlink, device: str) -> list[Qdisc]:
    requests = Requests(socket.if_nametoindex(device))
    kind, _, question = requests.list_qdiscs()
    return [qdisc for reply in netlink.stream(kind, question) if (qdisc := requests.parse_qdisc(reply))]


def index_of_interface(name: str) -> int | None:
    try:
        return socket.if_nametoindex(name)
    except OSError:
        return None


def hooks_kind(netlink: Netlink, index: int) -> str | None:
    """`clsact` or `ingress`, if the device has either. It lists no other queue, since there may be thousands."""
    requests = Requests(index)
    [answer] = netlink.each([requests.get_hooks()])
    return qdisc.kind if isinstance(answer, bytes) and answer and (qdisc := requests.parse_qdisc(answer)) else None


def foreign(found: Iterable[Qdisc]) -> Qdisc | None:
    """Someone else's egress queue, which ours would replace, or an `ingress`, which leaves no place for `clsact`."""
    found = [qdisc for qdisc in found if qdisc.kind != "clsact"]
    if any(qdisc.is_ours for qdisc in found):
        return None
    return next((qdisc for qdisc in found if qdisc.major), None)


class Queue:
    """Our HTB is the interface's root queue, or else that of its `Detour`. If it vanishes, it is built again."""

    def __init__(
        self,
        interface: str,
        tree: Tracked[int, HtbClass],
        landmarks: Landmarks,
        channel: Channel,
        safeguard: Safeguard | None = None,
    ) -> None:
        """All interfaces can share one routing channel, since they need the same lock of the kernel's."""
        self.interface = interface
        self._tree, self._landmarks = tree, landmarks
        self._channel, self._safeguard = channel, safeguard
        self._detour = Detour(interface, self._channel)
        self._held: HeldTree | None = None
        self._counts: dict[int, Counts] = {}
        self._refused: set[int] = set()  # classes that are tried again after each check
        self._overdue: set[int] = set()  # classes to write at the next `apply`, even if they have not changed
        self.left_over: dict[int, int] = {}  # the parent of each class that it has adopted and that the tree lacks
        self._unchecked: list[int] = []  # classes that await their turn
        self._complaint = ""
        self._control_bytes = 0  # as of the last check
        self._is_blind = False  # Packets leave, but none is put in the class that the rules should give it.
        self._quick_bypass, self._slow_bypass = Bypass(), Bypass()  # Some drivers count only every few seconds.
        self._bypassed_until = self._complain_of_bypass_at = -math.inf
        self._index: int | None = None  # of the interface, when it was last looked at
        self._is_detoured = self._doubts_detour = False
        self._needs_building = True

    @property
    def working(self) -> bool:
        return self._held is not None and not (self._refused or self._is_blind or self.is_bypassed)

    @property
    def has_failed(self) -> bool:
        """Whether it could not be built."""
        return bool(self._complaint)

    @property
    def is_bypassed(self) -> bool:
        return time.monotonic() < self._bypassed_until

    @property
    def is_blind(self) -> bool:
        return self._is_blind

    @property
    def outlasts_a_flush(self) -> bool:
        return bool(self._safeguard and self._safeguard.is_attached)

    @property
    def is_detoured(self) -> bool:
        return self._is_detoured

    def counts(self, number: int) -> Counts:
        """Of one class, as of its last `read`."""
        return self._counts.get(number) or Counts()

    async def read(self, numbers: Iterable[int]) -> None:
        """If that fails, the next check will find out why."""
        with contextlib.suppress(OSError):
            counts = await self._read([number for number in numbers if number in self._tree])
            self._counts.update((number, each) for number, each in counts.items() if number in self._tree)

    async def adopt(self) -> None:
        """Takes over the classes that a crash has left. Those that the tree lacks go on shaping until `apply`."""
        self._index = index_of_interface(self.interface)
        for device in self.interface, self._detour.device:
            with contextlib.suppress(OSError):
                if await self._adopt(device):
                    return
        await self.apply()

    def keep(self, numbers: Iterable[int]) -> None:
        """Spares these left-over classes and their parents, which the next `apply` would delete."""
        kept = self.left_over.keys() & numbers
        self._overdue -= kept | {self.left_over[number] for number in kept}

    def release(self, numbers: Iterable[int]) -> None:
        """Has the next `apply` delete any of these that was kept, unless the tree now has it."""
        for number in self.left_over.keys() & numbers:
            del self.left_over[number]
            self._overdue.add(number)

    async def apply(self) -> None:
        """A class that the kernel refuses is left out, so that it cannot take the others down with it."""
        changed, self._overdue = self._tree.take_changed() | self._overdue, set()
        for number in changed:
            if number not in self._tree:
                self._counts.pop(number, None)
        try:
            if self._held and not self._needs_building:
                await self._write(self._held, changed)
                await self._mend_detour()
            if self._needs_building:
                await self._build()
        except OSError as error:
            if str(error) != self._complaint:
                log.error("grants are not enforced on %s: %s", self.interface, error)
            self._held, self._complaint, self._needs_building = None, str(error), False

    async def check(self, rules_held_since: float = math.inf) -> None:
        """Has the next `apply` put back classes that have vanished, or try again where it failed.

        If the rules are in force, it also finds out whether they see this interface's packets.
        """
        self._overdue |= self._refused
        if (held := self._held) is None:
            self._needs_building |= bool(self._complaint)
            return
        with contextlib.suppress(OSError):
            landmarks = {self._landmarks.control, self._landmarks.root, self._landmarks.open}
            counts = await self._read(list(landmarks))
            if len(counts) < len(landmarks) or (self._is_detoured and await self._detour.is_broken()):
                self._note_removal(held)
                return
            self._doubts_detour |= self._is_detoured and self._detour.lacks_rule
            await self._check_classes(held)
            if self._safeguard and await self._safeguard.is_disturbed():
                self._note_removal(held)
            elif rules_held_since < math.inf:
                await self._check_bypass(self._slow_bypass, rules_held_since)
                await self._check_sight(counts)

    async def look_for_bypass(self, rules_held_since: float) -> None:
        """It is called about once a second while there are streams."""
        with contextlib.suppress(OSError):
            await self._check_bypass(self._quick_bypass, rules_held_since)

    def note_bypass(self, until: float) -> None:
        if until > self._complain_of_bypass_at:
            self._complain_of_bypass_at, advice = until + COMPLAIN_S, "turn flow offloading off"
            log.error("grants are not enforced on %s, since packets go round the rules: %s", self.interface, advice)
        self._bypassed_until = max(self._bypassed_until, until)

    def note_news_of_devices(self) -> bool:
        """Returns whether the interface has been made anew, in which case the next `apply` builds the queue."""
        before, self._index = self._index, index_of_interface(self.interface)
        is_new = self._index not in (None, before)
        self._needs_building |= is_new
        return is_new

    def note_firewall_change(self) -> None:
        """The next `apply` then puts the detour's rule right."""
        self._doubts_detour = True

    async def renew_lease(self) -> None:
        await self._detour.renew_lease()

    async def remove(self) -> None:
        if self._safeguard:
            await self._safeguard.detach()
        await self._detour.remove()
        with contextlib.suppress(OSError):
            await self._send([Requests(socket.if_nametoindex(self.interface)).delete_root()])

    async def _mend_detour(self) -> None:
        if self._doubts_detour:
            self._doubts_detour = False
            with contextlib.suppress(OSError):  # The next check builds it all again.
                await self._detour.mend_rule(is_wanted=self._is_detoured)

    def _note_removal(self, held: HeldTree) -> None:
        if held is self._held and not self._needs_building:
            log.warning("the queue on %s was disturbed, and is being built again", self.interface)
            self._needs_building = True

    async def _check_classes(self, held: HeldTree) -> None:
        """A reading can overtake a change of ours, so a class that differs is read again in line with the changes."""
        unchecked = self._unchecked or list(self._tree)
        numbers, self._unchecked = unchecked[:CHECKED_AT_ONCE], unchecked[CHECKED_AT_ONCE:]
        for call in self._channel.read, self._channel.change:
            if not (numbers := await call(partial(_find_altered, held.requests, held.known(numbers)))):
                return
        log.warning("%d classes on %s were disturbed, and are being put back", len(numbers), self.interface)
        for number in numbers:
            held.doubt(number)
        self._overdue.update(numbers)

    async def _check_bypass(self, bypass: Bypass, rules_held_since: float) -> None:
        """With no safeguard, a packet that has no class goes in the open one."""
        if self._safeguard and self._safeguard.is_attached:
            missed = self._safeguard.missed()
        elif counts := await self._read([self._landmarks.open]):
            missed = Missed(counts[self._landmarks.open].bytes)
        else:
            return
        totals = await self._channel.read(partial(queued_and_sent, self.interface))
        bypass.note(Reading(now := time.monotonic(), missed.all, *totals, missed.forwarded), rules_held_since)
        if bypass.until > now:
            self.note_bypass(bypass.until)

    async def _check_sight(self, before: dict[int, Counts]) -> None:
        """Beacons usually show it, and else a probe does. An interface that sends nothing has nothing to shape."""
        control, after, is_blind = self._landmarks.control, before, False
        if before[control].bytes <= self._control_bytes and _send_probe(self.interface):
            after = before | await self._read(list(before))
            sending = {number for number in before if after[number].bytes > before[number].bytes}
            is_blind = bool(sending) and control not in sending
        if is_blind and not self._is_blind:
            log.error("grants are not enforced on %s: its packets do not pass the rules", self.interface)
        self._is_blind, self._control_bytes = is_blind, after[control].bytes

    async def _adopt(self, device: str) -> bool:
        """Streams' classes are numbered afresh, so what one had queued would be sent at the rate of another."""
        requests = Requests(socket.if_nametoindex(device))
        kind, _, question = requests.list_classes()
        parents = await self._channel.change(lambda netlink: dict(map(htb.parse_place, netlink.stream(kind, question))))
        if any(parents.get(number) != wanted.parent for number, wanted in self._tree.items()):
            return False
        held, left_over = await self._hold(requests), parents.keys() - self._tree.keys()
        held.adopt(parents, with_old_packets=left_over)
        await self._fill(held)
        if device != self.interface:
            if not await is_up(self._channel, device):
                return False
            await self._detour.divert()
        await self._attach_safeguard(is_detoured=device != self.interface)
        self._held, self._overdue = held, left_over
        self.left_over = {number: parents[number] for number in left_over}
        self._is_detoured, self._needs_building = device != self.interface, False
        return True

    async def _build(self) -> None:
        self._held, self._refused, self._counts, self._index = None, set(), {}, index_of_interface(self.interface)
        await self.remove()
        found = await self._channel.change(lambda netlink: qdiscs(netlink, self.interface))
        if other := foreign(found) or await _early_wifi_queue(self.interface, found):
            await self._detour.lay()
        requests = Requests(socket.if_nametoindex(self._detour.device if other else self.interface))
        kind, flags, root = requests.add_root(self._landmarks.default)
        await self._channel.change(lambda netlink: netlink.change(kind, root, flags))
        await self._fill(held := await self._hold(requests))
        if other:
            await self._detour.divert()
        await self._attach_safeguard(is_detoured=bool(other))
        log.info("enforcing grants on %s%s", self.interface, f", ahead of its own {other.kind} queue" if other else "")
        self._held, self._complaint, self._is_detoured, self._needs_building = held, "", bool(other), False

    async def _attach_safeguard(self, *, is_detoured: bool) -> None:
        if self._safeguard:
            await self._safeguard.attach(self._detour if is_detoured else None)

    async def _hold(self, requests: Requests) -> HeldTree:
        """It tries fq_codel only once, since the kernel looks for a missing module at every try."""
        trial = [
            requests.set_class(TRIAL_CLASS, HtbClass(htb.TOP, 1, 1, 1, 1, 0, 1514)),
            requests.set_leaf(TRIAL_CLASS, FairQueue(1, 1)),
            requests.delete_class(TRIAL_CLASS),
        ]
        _, refusal, _ = await self._send(trial)
        if refusal:
            log.info("this kernel has no fq_codel, so each lane on %s has a plain queue", self.interface)
        return HeldTree(requests, has_fq_codel=not refusal)

    async def _fill(self, held: HeldTree) -> None:
        await self._write(held, set(self._tree))
        if any(await self._send([held.requests.classify_arp(self._landmarks.arp)])):
            log.warning("this kernel has no cls_u32, so ARP on %s waits behind other traffic", self.interface)
        if any(await self._send([held.requests.classify_by(self._landmarks.sorting)])):
            log.warning(
                "this kernel has no cls_bpf, so what the firewall has classed on %s shares one queue", self.interface
            )

    async def _write(self, held: HeldTree, numbers: set[int]) -> None:
        steps = held.change(self._tree, numbers)
        answers = await self._send([request for _, request in steps])
        refusals = {
            number: answer
            for (number, request), answer in zip(steps, answers, strict=True)
            if answer and not htb.is_deletion(request)  # A class that stays behind gets no packets.
        }
        if refusals and held is self._held and not await self._read([self._landmarks.root]):
            self._note_removal(held)
        elif refusals and not self._refused:
            log.error("some streams on %s are not shaped: %s", self.interface, next(iter(refusals.values())))
        for number in refusals:
            held.doubt(number)
        self._refused = (self._refused - numbers) | refusals.keys()

    async def _read(self, numbers: Sequence[int]) -> dict[int, Counts]:
        """Leaves out a class that does not exist."""
        if self._held is None or not numbers:
            return {}
        return await self._channel.read(partial(_read_counts, self._held.requests, numbers))

    async def _send(self, requests: Sequence[Request]) -> list[bytes | OSError | None]:
        return await self._channel.change(lambda netlink: netlink.each_change(requests)) if requests else []


def sent_bytes(queues: Collection[Queue], numbers: Iterable[int]) -> dict[int, int]:
    """Of each of these classes, over all the interfaces, as of its last `read`."""
    return {number: sum(queue.counts(number).bytes for queue in queues) for number in numbers}


def _read_counts(requests: Requests, numbers: Sequence[int], netlink: Netlink) -> dict[int, Counts]:
    answers = zip(numbers, netlink.each(list(map(requests.get_class, numbers))), strict=True)
    return {number: htb.parse_counts(answer) for number, answer in answers if isinstance(answer, bytes)}


def _find_altered(requests: Requests, wanted: Mapping[int, HtbClass], netlink: Netlink) -> list[int]:
    answers = zip(wanted, netlink.each(list(map(requests.get_class, wanted))), strict=True)
    return [n for n, answer in answers if not (isinstance(answer, bytes) and htb.has_rates_of(answer, wanted[n]))]


def _send_probe(interface: str) -> bool:
    """An empty datagram that is marked as control traffic. It cannot be sent while the interface is down."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as out:
        out.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, NETWORK_CONTROL << 2)
        out.sendto(b"", (*PROBE_TO, 0, socket.if_nametoindex(interface)))
        return True
    return False


async def _early_wifi_queue(interface: str, found: Iterable[Qdisc]) -> Qdisc | None:
    """Before Linux 6.2, some Wi-Fi drivers have an `mq`, and overwrite a packet's priority before any root sees it."""
    multiqueue = next((qdisc for qdisc in found if qdisc.is_root and qdisc.kind == "mq"), None)
    if multiqueue is None:
        return None
    is_wifi = await asyncio.to_thread(nl80211.is_wifi, interface)
    return multiqueue if is_wifi else None
