"""The `tc` commands that give one interface its classes. Nothing here runs them.

    af: htb ── af:1 the interface's pace ─┬─ af:2     control datagrams and routing, first
                                          ├─ af:3     base layers that pass through
                                          ├─ af:4     other granted traffic that passes through
                                          ├─ af:5     traffic with no grant
                                          ├─ af:6     a queue of length 0, for layers that are thinned
                                          ├─ af:7     the light share, which a gate fills ─┬─ af:8     small packets
                                          │                                                └─ af:100…  lanes
                                          ├─ af:1000… one for each stream from here, at its grant
                                          └─ af:4000… likewise, for streams that take all of a household's traffic

There are no filters: HTB takes a packet's class from its priority, which nftables has set.
"""

from collections.abc import Iterator, Mapping

from msgspec import Struct

from airfare.radio.settings import LightSettings

MAJOR = 0xAF
HANDLE = f"{MAJOR:x}:"
ROOT, CONTROL, BASE, GRANTED, UNGRANTED, DROP, LIGHT, SMALL = range(1, 9)
LANES = range(0x100, 0x140)
STREAMS, HOUSEHOLDS = range(0x1000, 0x4000), range(0x4000, 0x7000)

HEADERS = 1.06  # rates count payload, and HTB counts frames: enough for full TCP segments, and UDP of 1,050 bytes
UNPACED_KBPS = 20_000_000
LEAST_KBPS = 8
LEAST_UNGRANTED_SHARE = 0.05
BURST_S = 0.02
LANE_BURST_BYTES = 200_000  # most of a page
FRAME_BYTES = 1514
SEGMENT_ABOVE_BYTES = 10_000  # any frame still fits, even a jumbo one
LAYERED_QUEUE_S, LAYERED_QUEUE_BYTES = 0.5, 65_536  # a key frame waits here
ADAPTIVE_QUEUE_S, ADAPTIVE_QUEUE_BYTES = 0.1, 10 * FRAME_BYTES  # TCP keeps its queue full
ADAPTIVE_BURST_S = 0.25  # makes up for a request's round trip, which a player would take for a lower rate
DRAIN_KBPS = 500  # empties the queue of a silenced stream, so that nothing stale is there when it resumes


class Shaper(Struct, frozen=True):
    """One stream's class."""

    kbps: float
    layered: bool


def class_id(number: int) -> str:
    return f"{HANDLE}{number:x}"


class Classes:
    """Remembers what it has asked for, so that each change is the least one."""

    def __init__(self, device: str, light: LightSettings) -> None:
        self.device = device
        self._light = light
        self._pace_kbps: float = UNPACED_KBPS
        self._shapers: Mapping[int, Shaper] = {}

    def build(self) -> Iterator[str]:
        yield f"qdisc add dev {self.device} root handle {HANDLE} htb default {UNGRANTED}"
        yield from self._paced_classes()
        yield self._class(CONTROL, UNPACED_KBPS, UNPACED_KBPS, priority=0)
        yield self._class(DROP, LEAST_KBPS, LEAST_KBPS, priority=3)
        for number in CONTROL, BASE, GRANTED, UNGRANTED, DROP:
            yield f"qdisc add dev {self.device} parent {class_id(number)} pfifo limit {0 if number == DROP else 1000}"
        if self._light.share:
            yield self._queue(SMALL, ADAPTIVE_QUEUE_BYTES)
            for lane in LANES:
                yield self._class(lane, LEAST_KBPS, self._light.kbps, 1, parent=LIGHT, burst_bytes=LANE_BURST_BYTES)
                yield self._queue(lane, 2 * ADAPTIVE_QUEUE_BYTES)

    def share_fairly(self) -> str:
        """Gives other traffic back the queue that most systems start with. Not every kernel has it."""
        return f"qdisc replace dev {self.device} parent {class_id(UNGRANTED)} fq_codel"

    def change(self, pace_kbps: float | None, shapers: Mapping[int, Shaper]) -> Iterator[str]:
        old, self._shapers = self._shapers, shapers
        for number in old.keys() - shapers.keys():
            yield f"class del dev {self.device} classid {class_id(number)}"
        for number, shaper in shapers.items():
            if old.get(number) != shaper:
                yield from self._shape(number, shaper)
        if (pace_kbps := pace_kbps or UNPACED_KBPS) != self._pace_kbps:
            self._pace_kbps = pace_kbps
            yield from self._paced_classes()

    def _paced_classes(self) -> Iterator[str]:
        pace, light = self._pace_kbps, self._light.share * self._pace_kbps
        ungranted = max(light, LEAST_UNGRANTED_SHARE * pace)
        yield self._class(ROOT, pace, pace, priority=0)
        yield self._class(BASE, pace - ungranted, pace, priority=1)
        yield self._class(GRANTED, LEAST_KBPS, pace, priority=2)
        yield self._class(UNGRANTED, ungranted, pace, priority=3)
        if light:
            yield self._class(LIGHT, light, light, priority=0)
            yield self._class(SMALL, light / 2, light, priority=0, parent=LIGHT)

    def _shape(self, number: int, shaper: Shaper) -> Iterator[str]:
        kbps = shaper.kbps or DRAIN_KBPS
        if shaper.layered:
            yield self._class(number, kbps, kbps, priority=1)
            yield self._queue(number, max(_bytes(kbps, LAYERED_QUEUE_S), LAYERED_QUEUE_BYTES))
        else:
            yield self._class(number, kbps, kbps, priority=1, burst_bytes=_bytes(kbps, ADAPTIVE_BURST_S))
            yield self._queue(number, max(_bytes(kbps, ADAPTIVE_QUEUE_S), ADAPTIVE_QUEUE_BYTES))

    def _class(
        self, number: int, kbps: float, ceiling_kbps: float, priority: int, parent: int = ROOT, burst_bytes: int = 0
    ) -> str:
        rate, ceiling = (max(round(each * HEADERS), LEAST_KBPS) for each in (kbps, ceiling_kbps))
        burst, ceiling_burst = (_bytes(each, BURST_S) + 2 * FRAME_BYTES for each in (rate, ceiling))
        return (
            f"class replace dev {self.device} parent {HANDLE if number == ROOT else class_id(parent)}"
            f" classid {class_id(number)} htb rate {rate}kbit ceil {ceiling}kbit"
            f" burst {burst} cburst {max(ceiling_burst, burst_bytes)} prio {priority} quantum {FRAME_BYTES}"
        )

    def _queue(self, number: int, limit_bytes: int) -> str:
        """TBF limits nothing here. It is the one FIFO that splits offloaded packets, which may outsize the queue."""
        return (
            f"qdisc replace dev {self.device} parent {class_id(number)} handle {number:x}:"
            f" tbf rate {UNPACED_KBPS}kbit burst {SEGMENT_ABOVE_BYTES} limit {limit_bytes}"
        )


def _bytes(kbps: float, seconds: float) -> int:
    return round(kbps * 125 * seconds)
