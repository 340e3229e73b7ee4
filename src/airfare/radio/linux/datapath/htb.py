"""HTB classes and their queues, as plain values and as netlink requests. See linux/pkt_sched.h and tc-htb(8)."""

import socket
import struct
from collections.abc import Sequence
from enum import Enum
from typing import TypeAlias

from msgspec import Struct

from airfare.radio.linux import bpf
from airfare.radio.linux.netlink import CREATE, ECHO, EXCLUSIVE, REPLACE, Request, attribute, attributes, text, u32

MAJOR = 0xAF  # the handle of our root queue
TOP = 0  # the parent of a class that hangs from the root queue itself

_NEW_QDISC, _DELETE_QDISC, _GET_QDISC, _NEW_CLASS, _DELETE_CLASS, _GET_CLASS, _NEW_FILTER = 36, 37, 38, 40, 41, 42, 44
_MESSAGE = struct.Struct("=4xiIII")  # the interface's index, a handle, its parent, and a filter's priority and protocol
_KIND, _OPTIONS, _STATISTICS = 1, 2, 7
_DELETE_FILTER, _GET_FILTER = 45, 46
_ROOT, _HOOKS, _INWARD, _OUTWARD = 0xFFFF_FFFF, 0xFFFF_FFF1, 0xFFFF_FFF2, 0xFFFF_FFF3  # parents. See tc-bpf(8)
_SPLITTER = 1 << 16
_FIRST_FILTER, _LAST_FILTER = 1 << 16, 0xAF00 << 16  # priorities
_DIRECT_ACTION = 1
_STOLEN, _REDIRECT = 4, 1
_RATE = struct.Struct("=xB6xI")  # the link layer, and bytes a second
_ETHERNET = 1  # The kernel wants a table of transmission times unless it is told the link layer.
_CLASS = struct.Struct("=III4xI")  # after the two rates: their bursts in ticks, the quantum, and the priority
_TICKS_PER_S = 1e9 / 64
_MAX_U32 = 2**32 - 1  # As bytes a second, that is 34 Gbps.
SEGMENT_ABOVE_BYTES = 10_000  # Any frame still fits, even a jumbo one.
_SENT_STATISTICS, _QUEUE_STATISTICS = 1, 3  # See linux/gen_stats.h.
_SENT, _QUEUED = struct.Struct("=Q"), struct.Struct("=4xII")
_AUTOMATIC_HANDLES = 0x8000  # From here on, the kernel may already have given a handle to another queue.
_ARP, _ANY_PROTOCOL = 0x0806, 3


class Hook(Enum):
    """Where a diversion stands. It comes after the operator's own filters, since a diverted packet skips the rest."""

    OUTWARD = _OUTWARD, _LAST_FILTER
    INWARD = _INWARD, _LAST_FILTER
    BEFORE_SQM = _INWARD, _FIRST_FILTER  # An `ingress` queue's own filter would divert every packet first.


class Fifo(Struct, frozen=True):
    packets: int


class ByteFifo(Struct, frozen=True):
    """A TBF that limits no rate. It is the one FIFO that splits offloaded packets, which may outsize the queue."""

    bytes: int
    splits_above_bytes: int = SEGMENT_ABOVE_BYTES


class FairQueue(Struct, frozen=True):
    """An fq_codel, or the `fallback` on a kernel that has none."""

    flows: int
    packets: int
    fallback: Fifo | ByteFifo | None = None


Leaf: TypeAlias = Fifo | ByteFifo | FairQueue


class HtbClass(Struct, frozen=True, gc=False):
    """Rates count whole frames. A class that has children has no `leaf`."""

    parent: int
    kbps: float
    ceiling_kbps: float
    burst_bytes: int
    ceiling_burst_bytes: int
    priority: int
    quantum: int
    leaf: Leaf | None = None


class Counts(Struct, frozen=True, gc=False):
    bytes: int = 0  # that it has sent
    backlog: int = 0  # bytes
    drops: int = 0


class Qdisc(Struct, frozen=True):
    kind: str
    major: int  # of its handle. It is 0 for a queue that nobody has configured.
    is_root: bool

    @property
    def is_ours(self) -> bool:
        return (self.kind, self.major, self.is_root) == ("htb", MAJOR, True)


class Requests:
    """Builds the requests about one device. A class is known by its number under our root queue."""

    def __init__(self, index: int, major: int = MAJOR) -> None:
        self.index, self._ours = index, major << 16

    def add_root(self, default_class: int, parent: int = _ROOT) -> Request:
        options = attribute(2, struct.pack("=III8x", 3, 10, default_class))  # HTB's version, and its usual `r2q`
        return Request(_NEW_QDISC, CREATE | EXCLUSIVE, self._about(self._ours, parent) + _of_kind("htb", options))

    def add_root_that_splits(self, above_bytes: int) -> list[Request]:
        """Our HTB is then the child of a TBF that limits no rate. A packet that has no class does not wait."""
        splitter = self._about(_SPLITTER, _ROOT) + _splitting(ByteFifo(_MAX_U32, above_bytes))
        return [Request(_NEW_QDISC, CREATE | EXCLUSIVE, splitter), self.add_root(0, _SPLITTER | 1)]

    def add_hooks(self) -> Request:
        """A `clsact`. The kernel refuses it if the device has one, or has an `ingress` queue."""
        return Request(_NEW_QDISC, CREATE | EXCLUSIVE, self._about(0xFFFF_0000, _HOOKS) + text(_KIND, "clsact"))

    def get_root(self) -> Request:
        return Request(_GET_QDISC, ECHO, self._about(0, _ROOT))

    def get_hooks(self) -> Request:
        return Request(_GET_QDISC, ECHO, self._about(0, _HOOKS))

    def divert(self, program_fd: int, to_index: int | None, hook: Hook) -> Request:
        """A filter that sends the packets that an eBPF program matches through an IFB device, if one is given."""
        options = (_redirecting(to_index) if to_index else b"") + _running(program_fd)
        return Request(_NEW_FILTER, CREATE | EXCLUSIVE, self._about_filter(*hook.value) + _of_kind("bpf", options))

    def get_diversion(self, hook: Hook) -> Request:
        return Request(_GET_FILTER, 0, self._about_filter(*hook.value))

    def delete_diversion(self, hook: Hook) -> Request:
        """It leaves any other filter of the same priority."""
        return Request(_DELETE_FILTER, 0, self._about_filter(*hook.value) + text(_KIND, "bpf"))

    def divert_all(self, to_index: int) -> Request:
        """A filter on our root queue."""
        options = _redirecting(to_index) + _running_classic([(bpf.RETURN, 0, 0, _MAX_U32)])
        return Request(_NEW_FILTER, CREATE, self._about_filter(self._ours, _FIRST_FILTER) + _of_kind("bpf", options))

    def get_root_filter(self) -> Request:
        return Request(_GET_FILTER, 0, self._about_filter(self._ours, _FIRST_FILTER))

    def steer(self, program_fd: int) -> Request:
        """The first filter for what the device sends. Its program returns a verdict, and not a class."""
        options = _running(program_fd) + u32(8, _DIRECT_ACTION)
        return Request(_NEW_FILTER, CREATE, self._about_filter(_OUTWARD, _FIRST_FILTER) + _of_kind("bpf", options))

    def get_steering(self) -> Request:
        return Request(_GET_FILTER, 0, self._about_filter(_OUTWARD, _FIRST_FILTER))

    def delete_steering(self) -> Request:
        return Request(_DELETE_FILTER, 0, self._about_filter(_OUTWARD, _FIRST_FILTER) + text(_KIND, "bpf"))

    def delete_hooks(self) -> Request:
        return Request(_DELETE_QDISC, 0, self._about(0xFFFF_0000, _HOOKS) + text(_KIND, "clsact"))

    def delete_root(self) -> Request:
        """The kernel refuses it if the root queue is someone else's."""
        return Request(_DELETE_QDISC, 0, self._about(self._ours, _ROOT))

    def set_class(self, number: int, wanted: HtbClass) -> Request:
        rate, ceiling = _bytes_per_s(wanted.kbps), _bytes_per_s(wanted.ceiling_kbps)
        bursts = _ticks(wanted.burst_bytes, rate), _ticks(wanted.ceiling_burst_bytes, ceiling)
        rates = _RATE.pack(_ETHERNET, rate) + _RATE.pack(_ETHERNET, ceiling)
        options = attribute(1, rates + _CLASS.pack(*bursts, wanted.quantum, wanted.priority))
        about = self._about(self._ours | number, self._ours | wanted.parent)
        return Request(_NEW_CLASS, CREATE, about + _of_kind("htb", options))

    def delete_class(self, number: int) -> Request:
        return Request(_DELETE_CLASS, 0, self._about(self._ours | number, 0))

    def set_leaf(self, number: int, leaf: Leaf) -> Request:
        """A FIFO of the same kind is resized, and keeps its packets. An fq_codel has to be deleted first."""
        handle = 0
        if isinstance(leaf, ByteFifo):
            handle = number << 16 if number < _AUTOMATIC_HANDLES else 0
            queue = _splitting(leaf)
        elif isinstance(leaf, Fifo):
            queue = _of_kind("pfifo", struct.pack("=I", leaf.packets))
        else:
            queue = _of_kind("fq_codel", u32(2, leaf.packets) + u32(5, leaf.flows))
        return Request(_NEW_QDISC, CREATE | REPLACE, self._about(handle, self._ours | number) + queue)

    def delete_leaf(self, number: int) -> Request:
        return Request(_DELETE_QDISC, 0, self._about(0, self._ours | number))

    def classify_arp(self, number: int) -> Request:
        """A u32 filter, 800::1, whose one key matches every ARP frame."""
        about = _MESSAGE.pack(self.index, 0x8000_0001, self._ours, 1 << 16 | socket.htons(_ARP))
        selector = struct.pack("=BxB13x16x", 1, 1)  # It is terminal, and has one key, whose mask is 0.
        return Request(
            _NEW_FILTER, CREATE, about + _of_kind("u32", u32(1, self._ours | number) + attribute(5, selector))
        )

    def classify_by(self, program: Sequence[bpf.Step]) -> Request:
        """A filter, after that for ARP, whose program returns the whole identifier of a class, or 0 for none."""
        about = _MESSAGE.pack(self.index, 1, self._ours, 2 << 16 | socket.htons(_ANY_PROTOCOL))
        return Request(_NEW_FILTER, CREATE, about + _of_kind("bpf", _running_classic(program)))

    def classify_by_ebpf(self, program_fd: int) -> Request:
        about = _MESSAGE.pack(self.index, 1, self._ours, 1 << 16 | socket.htons(_ANY_PROTOCOL))
        return Request(_NEW_FILTER, CREATE, about + _of_kind("bpf", _running(program_fd)))

    def get_class(self, number: int) -> Request:
        """The kernel answers this request only if it is asked to echo."""
        return Request(_GET_CLASS, ECHO, self._about(self._ours | number, 0))

    def list_classes(self) -> Request:
        return Request(_GET_CLASS, 0, self._about(0, self._ours))

    def list_qdiscs(self) -> Request:
        return Request(_GET_QDISC, 0, self._about(0, 0))

    def parse_qdisc(self, reply: bytes) -> Qdisc | None:
        """None for a queue of another device, since the kernel lists those of all."""
        index, handle, parent, _ = _MESSAGE.unpack_from(reply)
        if index != self.index:
            return None
        return Qdisc(attributes(reply[_MESSAGE.size :])[_KIND].rstrip(b"\0").decode(), handle >> 16, parent == _ROOT)

    def _about(self, handle: int, parent: int) -> bytes:
        return _MESSAGE.pack(self.index, handle, parent, 0)

    def _about_filter(self, parent: int, priority: int) -> bytes:
        return _MESSAGE.pack(self.index, MAJOR, parent, priority | socket.htons(_ANY_PROTOCOL))


def is_deletion(request: Request) -> bool:
    return request.kind in (_DELETE_CLASS, _DELETE_QDISC)


def parse_place(reply: bytes) -> tuple[int, int]:
    """The numbers of a class and of its parent."""
    _, handle, parent, _ = _MESSAGE.unpack_from(reply)
    return handle & 0xFFFF, TOP if parent == _ROOT else parent & 0xFFFF


def has_rates_of(reply: bytes, wanted: HtbClass) -> bool:
    """Whether a class that the kernel has described has this rate and ceiling."""
    settings = attributes(attributes(reply[_MESSAGE.size :])[_OPTIONS])[1]
    rates = [rate for _, rate in _RATE.iter_unpack(settings[: 2 * _RATE.size])]
    return rates == [_bytes_per_s(wanted.kbps), _bytes_per_s(wanted.ceiling_kbps)]


def parse_counts(reply: bytes) -> Counts:
    found = attributes(attributes(reply[_MESSAGE.size :])[_STATISTICS])
    return Counts(*_SENT.unpack_from(found[_SENT_STATISTICS]), *_QUEUED.unpack_from(found[_QUEUE_STATISTICS]))


def _splitting(fifo: ByteFifo) -> bytes:
    limits = _RATE.pack(_ETHERNET, _MAX_U32) + struct.pack("=12xI8x", min(fifo.bytes, _MAX_U32))
    return _of_kind("tbf", attribute(1, limits) + u32(6, fifo.splits_above_bytes))


def _redirecting(to_index: int) -> bytes:
    redirect = attribute(2, struct.pack("=8xi8xiI", _STOLEN, _REDIRECT, to_index))
    return attribute(1, attribute(1, _of_kind("mirred", redirect)))


def _running(program_fd: int) -> bytes:
    return u32(6, program_fd) + text(7, "airfare")


def _running_classic(program: Sequence[bpf.Step]) -> bytes:
    return attribute(4, struct.pack("=H", len(program))) + attribute(5, bpf.assemble(program))


def _of_kind(kind: str, options: bytes) -> bytes:
    return text(_KIND, kind) + attribute(_OPTIONS, options)


def _bytes_per_s(kbps: float) -> int:
    return round(min(max(kbps * 125, 1), _MAX_U32))


def _ticks(burst_bytes: int, bytes_per_s: int) -> int:
    return round(min(burst_bytes / bytes_per_s * _TICKS_PER_S, _MAX_U32))
