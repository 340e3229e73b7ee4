"""The `tc` commands that give one interface its limits. Nothing here runs them.

    af: htb ── af:1 the interface's pace ─┬─ af:2    control datagrams and routing, first
                                          ├─ af:3    base layers that pass through
                                          ├─ af:4    everything else
                                          ├─ af:5    a queue of length 0, for layers that are thinned
                                          └─ af:800… one for each stream from here, at its grant

Each limit is a single u32 filter, so it changes atomically. It picks out the stream, and jumps to a shared table that
drops the marks from some layer up. What is left goes to the stream's class or, for a thin, on to the later filters.
"""

from collections.abc import Iterator, Mapping

from msgspec import Struct

from airfare.model.marks import MARKS
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.wire import NETWORK_CONTROL

HANDLE = "af:"
HEADERS = 1.06  # rates count UDP payload, and HTB counts frames: enough for payloads of 1,050 bytes over IPv6
UNPACED_KBPS = 20_000_000
BURST_S = 0.02
STREAM_QUEUE_S = 0.5  # a key frame waits here; a sender that ignores its grant overflows it
DRAIN_KBPS = 500  # empties the queue of a silenced stream, so that nothing stale is there when it resumes
FRAME_BYTES = 1514

_ROOT, _CONTROL, _BASE, _REST, _DROP = 1, 2, 3, 4, 5
_THINS, _GRANTS = range(0x010, 0x800), range(0x800, 0xFF0)  # u32 tries its filters in the order of these numbers
MAX_FLOWS = len(_THINS)


class Flow(Struct, frozen=True):
    """The UDP packets of one stream."""

    to: Address
    port: int
    granted: bool  # it starts here; otherwise it is being thinned


class Limit(Struct, frozen=True):
    layers: int
    kbps: float = 0  # of a granted flow


class Rules:
    """Remembers what it has asked for, so that each change is the least one."""

    def __init__(self, interface: str) -> None:
        self._dev = f"dev {interface}"
        self._pace_kbps: float = UNPACED_KBPS
        self._limits: dict[Flow, Limit] = {}
        self._slots: dict[Flow, int] = {}

    def build(self) -> Iterator[str]:
        yield f"qdisc add {self._dev} root handle {HANDLE} htb default {_REST}"
        yield from self._paced_classes()
        yield self._class(_CONTROL, UNPACED_KBPS, UNPACED_KBPS, priority=0)
        yield self._class(_DROP, 8, 8, priority=2)
        for number, packets in (_CONTROL, 1000), (_BASE, 1000), (_REST, 1000), (_DROP, 0):
            yield f"qdisc add {self._dev} parent {HANDLE}{number} pfifo limit {packets}"
        for layers in range(len(MARKS) + 1):
            yield self._filter("add", f"handle {_table(layers)} u32 divisor 1")
            for match in [match for mark in MARKS[layers:] for match in _marked(mark)] if layers else ["u32 0 0"]:
                yield self._filter("add", f"u32 ht {_table(layers)} match {match} flowid {HANDLE}{_DROP}")
        control = f"match {_marked(NETWORK_CONTROL)[1]} match ip6 src fe80::/10"
        yield self._filter("add", f"handle 800::1 u32 {control} flowid {HANDLE}{_CONTROL}")
        for slot, match in enumerate(_marked(MARKS[0]), _GRANTS.stop):
            yield self._filter("add", f"handle 800::{slot:x} u32 match {match} flowid {HANDLE}{_BASE}")

    def share_fairly(self) -> str:
        """Gives other traffic back the queue that most systems start with. Not every kernel has it."""
        return f"qdisc replace {self._dev} parent {HANDLE}{_REST} fq_codel"

    def change(self, pace_kbps: float | None, limits: Mapping[Flow, Limit]) -> Iterator[str]:
        for flow in self._limits.keys() - limits.keys():
            yield from self._remove(flow)
        for flow, limit in limits.items():
            if self._limits.get(flow) != limit:
                yield from self._set(flow, limit)
        if (pace_kbps := pace_kbps or UNPACED_KBPS) != self._pace_kbps:
            self._pace_kbps = pace_kbps
            yield from self._paced_classes()

    def _paced_classes(self) -> Iterator[str]:
        pace = self._pace_kbps
        yield self._class(_ROOT, pace, pace, priority=0)
        yield self._class(_BASE, 0.95 * pace, pace, priority=1)
        yield self._class(_REST, 0.05 * pace, pace, priority=2)

    def _set(self, flow: Flow, limit: Limit) -> Iterator[str]:
        if flow not in self._slots:
            taken = set(self._slots.values())
            self._slots[flow] = next(slot for slot in (_GRANTS if flow.granted else _THINS) if slot not in taken)
        self._limits[flow], slot = limit, self._slots[flow]
        rule = f"handle 800::{slot:x} u32 match {_of(flow)} link {_table(limit.layers)}"
        if flow.granted:
            kbps = limit.kbps or DRAIN_KBPS
            queue_bytes = max(_bytes(kbps, STREAM_QUEUE_S), 65536)
            yield self._class(slot, kbps, kbps, priority=1)
            yield f"qdisc replace {self._dev} parent {HANDLE}{slot:x} handle {slot:x}: bfifo limit {queue_bytes}"
            rule += f" flowid {HANDLE}{slot:x}"
        yield self._filter("replace", rule)

    def _remove(self, flow: Flow) -> Iterator[str]:
        del self._limits[flow]
        slot = self._slots.pop(flow)
        yield self._filter("del", f"handle 800::{slot:x} u32")
        if flow.granted:
            yield f"class del {self._dev} classid {HANDLE}{slot:x}"

    def _class(self, number: int, kbps: float, ceiling_kbps: float, priority: int) -> str:
        parent = HANDLE if number == _ROOT else f"{HANDLE}{_ROOT}"
        rate, ceiling = (max(round(each * HEADERS), 8) for each in (kbps, ceiling_kbps))
        burst, ceiling_burst = (_bytes(each, BURST_S) + 2 * FRAME_BYTES for each in (rate, ceiling))
        return (
            f"class replace {self._dev} parent {parent} classid {HANDLE}{number:x} htb rate {rate}kbit"
            f" ceil {ceiling}kbit burst {burst} cburst {ceiling_burst} prio {priority} quantum {FRAME_BYTES}"
        )

    def _filter(self, verb: str, rule: str) -> str:
        return f"filter {verb} {self._dev} parent {HANDLE} prio 1 protocol all {rule}"


def _table(layers: int) -> str:
    """Of the marks to drop, when that many layers are kept."""
    return f"{min(layers, len(MARKS)) + 1:x}:"


def _of(flow: Flow) -> str:
    ip, version = ("ip", "u8 0x45 0xff") if flow.to.version == 4 else ("ip6", "u8 0x60 0xf0")
    return f"{version} at 0 match {ip} protocol 17 0xff match {ip} dst {flow.to} match {ip} dport {flow.port} 0xffff"


def _marked(dscp: int) -> tuple[str, str]:
    """Matches for IPv4 and for IPv6."""
    return f"u16 {0x4000 | dscp << 2:#x} 0xf0fc at 0", f"u16 {0x6000 | dscp << 6:#x} 0xffc0 at 0"


def _bytes(kbps: float, seconds: float) -> int:
    return round(kbps * 125 * seconds)
