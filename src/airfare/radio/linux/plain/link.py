"""One gap or tail: who is behind it, and what it is believed to carry. Nothing here does any I/O."""

import math
import time
from bisect import bisect
from collections import deque
from collections.abc import Collection

from msgspec import Struct

from airfare.model.status import PlainLinkStatus
from airfare.model.tree import StatedLink
from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.autorate import IDLE, Autorate, PathReading
from airfare.radio.capacity.estimator import LENT_MOST_SHARE
from airfare.radio.capacity.readings import weight
from airfare.radio.linux.kernel import Address, KernelRoute
from airfare.radio.linux.plain.targets import Panel, Target
from airfare.radio.linux.shaping.pace import GRANTED_SHARE, PACE_HEADERS

READINGS = 210  # of the kernel's counters. They go back further than any echo takes.
OFFERED_MEMORY_S = 0.3
TOKEN_SHARE = 0.02  # of a limit. Base layers that take less are a gate's, or too few to matter.
FEW_NEWCOMERS = 0.25  # as a share of the destinations that were behind a limit when it was found


class FenceOrder(Struct, frozen=True):
    """The packets that take a plain link, and the most that they may add up to."""

    kbps: float  # infinite while they are only to be counted
    addresses: frozenset[str] = frozenset()
    prefixes: tuple[str, ...] = ()
    interface: int = 0  # the index of the one by which its streams leave
    mtu: int = 0  # the largest of any mesh interface, since the packets may leave by any


class SentBytes(Struct, frozen=True):
    offered: int = 0  # to a link's fence
    passed: int = 0  # by it


class PlainLink:
    def __init__(self, name: str) -> None:
        self.settings = StatedLink(name)
        self.way: KernelRoute | None = None  # by which its latest stream leaves
        self.asked_at = -math.inf  # when a stream last asked for it, or crossed it
        self.newcomer: tuple[Address, float] | None = None  # its latest new destination, and when that came
        self.is_tail = False
        self.panel = Panel()
        self.autorate = Autorate(math.inf, _wall_time)
        self.brake_kbps: int | None = None  # for a trial, since a fence cannot slow streams from here that never borrow
        self.is_stale = False  # The allocator has yet to hear that its limit is lifted.
        self._has_only_households = self._has_silent_member = False
        self._addresses: frozenset[str] = frozenset()  # of the panel
        self._witnesses: frozenset[str] = frozenset()  # the same, when the limit last fell
        self._passed: deque[tuple[float, int]] = deque(maxlen=READINGS)  # times, and the bytes sent by each
        self._offered_rate = 0.0  # in bytes a second

    @property
    def order(self) -> FenceOrder:
        return FenceOrder(
            self.autorate.fence_kbps, self._addresses, self.settings.prefixes, self.way.interface if self.way else 0
        )

    @property
    def limit_kbps(self) -> float | None:
        """For the allocator. Loans follow use late, so a gate's streams fill a learned fence only if more is lent."""
        if self._has_silent_member:  # It may not be behind the queue, so only the fence holds the others.
            return _known(self.autorate.stated_kbps)
        factor = LENT_MOST_SHARE if self._has_only_households else 1
        return _known(min(factor * self.autorate.kbps, self.autorate.stated_kbps))

    def status(self, is_tail: bool) -> PlainLinkStatus:
        is_learned = self.autorate.kbps < self.autorate.stated_kbps
        return PlainLinkStatus(self.settings.name, is_tail, _known(self.autorate.kbps), is_learned)

    def configure(self, settings: StatedLink) -> None:
        if settings != self.settings:
            self.settings = settings
            self.autorate = Autorate(1000 * settings.mbps if settings.mbps else math.inf, _wall_time)

    def welcome(self, address: str) -> None:
        """A limit that was learned from a few addresses must not get a stream to another one refused."""
        is_learned = self.autorate.kbps < self.autorate.stated_kbps
        if is_learned and address not in self._witnesses and FEW_NEWCOMERS * len(self._witnesses) < 1:
            self.autorate.forget()
            self.is_stale = True

    def seat(self, now: float, busy: Collection[Target]) -> None:
        self.panel.seat(now, busy)
        self.autorate.addresses = len(busy)
        self._addresses = frozenset(str(each.address) for each in busy if self.settings.mbps or not each.is_silent(now))
        self._has_silent_member = any(each.is_silent(now) for each in busy)
        if len(self._addresses - self._witnesses) > FEW_NEWCOMERS * len(self._witnesses):
            self.autorate.doubt(now)
            self._witnesses = self._addresses

    def learn(self, now: float, sent: SentBytes, use: LinkUse | None) -> None:
        """Takes what has been sent since the last call."""
        then, total = self._passed[-1] if self._passed else (-math.inf, 0)
        self._passed.append((now, total + sent.passed))
        self._offered_rate += (sent.offered / (now - then) - self._offered_rate) * weight(now - then, OFFERED_MEMORY_S)
        self._has_only_households = use is not None and use.lent and use.base_kbps < TOKEN_SHARE * self.autorate.kbps
        if self.settings.learn:
            rates = self.panel.carried_rate(self._passed_by), self._offered_rate
            carried_kbps, offered_kbps = (rate / 125 / PACE_HEADERS for rate in rates)
            reading = PathReading(self.panel.delay_s(now), carried_kbps, offered_kbps, self.panel.is_lossy)
            limit_kbps = self.autorate.kbps
            self.autorate.step(now, reading, use or IDLE)
            if self.autorate.is_deaf(now):
                self.panel.presume_nothing(is_distance=self.autorate.is_distance(now))
            room_kbps, is_tried = (
                GRANTED_SHARE * self.autorate.fence_kbps,
                self.autorate.fence_kbps < self.autorate.kbps,
            )
            needs_brake = (
                is_tried
                and not self._has_silent_member
                and use
                and not use.lent
                and (self.brake_kbps or use.reserved_kbps > room_kbps)
            )
            self.brake_kbps = round(room_kbps) if needs_brake else None
            if self.autorate.kbps < limit_kbps:
                self._witnesses = self._addresses

    def _passed_by(self, at: float) -> float:
        place = min(bisect(self._passed, (at, 0)), len(self._passed) - 1)
        (before, less), (after, more) = self._passed[max(place - 1, 0)], self._passed[place]
        return less + (more - less) * (at - before) / (after - before) if place else less


def _wall_time(monotonic: float) -> float:
    return monotonic + time.time() - time.monotonic()


def _known(kbps: float) -> int | None:
    return round(kbps) if kbps < math.inf else None
