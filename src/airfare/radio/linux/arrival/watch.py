"""Follows each stream's own packets, so that it is stalled whatever keeps them from arriving.

A relay expects to pass on the packets that the previous relay reports having sent, and those that enter it from the
stream's sender. If none of them leaves it, the stream has no route here. It is then tried again, but stays unconfirmed
until a packet leaves. A relay that may not count hands the reports on, so the next one answers for both.

Where a stream leaves the mesh, the machine that takes its packets must answer ARP or neighbour discovery. `replies` has
the rule for a viewer behind plain routers, and `feedback` the one for a viewer that acknowledges the stream.
An idle stream loses nothing, and is never stalled.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field

from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.arrival.counters import Counters, Key, Point, Reading, Spot
from airfare.radio.linux.arrival.exits import Exits
from airfare.radio.linux.arrival.feedback import Feedback
from airfare.radio.linux.arrival.loss import Loss
from airfare.radio.linux.arrival.replies import Replies
from airfare.radio.linux.arrival.reports import Reports
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.kernel import Address, Kernel, KernelRoute
from airfare.radio.linux.routing import RoutedHop, Routing, Verdict
from airfare.radio.linux.shaping.entrances import THIS_MACHINE, way_to

log = logging.getLogger(__name__)

READ_S, SLOWEST_READ_S = 0.5, 0.95  # between readings of the counters
READ_S_PER_STREAM = 0.0003  # within those bounds, to save processor time
COMPLAIN_S = 60.0
FLOWING_PACKETS = 10  # in one reading. TCP sends so many only while they are acknowledged.
CHECK_S = 5.0  # between checks of the table's elements


@dataclass(slots=True)
class _Watched:
    key: Key
    digest: bytes
    offered: Spot | None  # counts the packets that enter here, if they can be told from a stranger's
    left: Spot
    sent: Spot
    loss: Loss
    feedback: Feedback
    answers: list[Spot]  # only beside its sender, since they may take another way back to any other relay
    returned: Spot | None = None  # once the stream has gone on by a tail
    replies: Replies = field(default_factory=Replies)

    @property
    def spots(self) -> list[Spot]:
        optional = filter(None, (self.offered, self.returned))
        return [self.key.at(Point.WATCHED), self.left, self.sent, *self.answers, *optional]

    def is_flowing(self, reading: Reading) -> bool:
        """Whether its TCP gets through a tail. What it had already queued shows that even while it is stalled."""
        is_answered = self.key.protocol == "tcp" and self.returned and reading.packets(self.returned)
        return bool(is_answered) and (reading.packets(self.left) or 0) >= FLOWING_PACKETS

    def take(self, now: float, reading: Reading, reported: int) -> bool:
        """Returns whether any of its packets has left."""
        left, entered = reading.packets(self.left), (self.offered and reading.packets(self.offered)) or 0
        if left:
            self.loss.note_departure(now)
        elif left is not None and (entered or reported):
            self.loss.note_missing(now, entered, reported)
        if self.answers:
            self.feedback.note(now, entered, sum(reading.packets(each) or 0 for each in self.answers))
        return bool(left)


class Watch:
    def __init__(self, routing: Routing, kernel: Kernel, reports: Reports, *, may_count: bool) -> None:
        self.mesh: Sequence[str] = ()  # the names of the mesh interfaces
        self.report: Callable[[RoutedHop, Mapping[bytes, int]], None] = lambda *_: None
        self.doubted_viewers: Callable[[float], tuple[Container[Address], Container[Address]]] = lambda _: ((), ())
        self.on_reached: Callable[[Address], None] = lambda _: None  # takes a viewer in a tail that gets its packets
        self._routing, self._kernel, self._reports = routing, kernel, reports
        self._counters = Counters() if may_count else None
        self._exits = Exits(may_ask=may_count)
        self._streams: dict[RouteQuery, _Watched | None] = {}
        self._exit_of: dict[RouteQuery, KernelRoute] = {}
        self._busy_exits: set[KernelRoute] = set()
        self._lost: set[RouteQuery] = set()
        self._check_at = self._complain_at = -math.inf
        self._needed, self._has_exits = asyncio.Event(), asyncio.Event()

    def is_lost(self, query: RouteQuery, verdict: Verdict) -> bool:
        """Takes what the routes say of the stream, and notes where it leaves the mesh."""
        self._needed.set()
        self._exit_of.pop(query, None)
        if way := _exit_of(query, verdict):
            self._exit_of[query] = way
            self._has_exits.set()
        return query in self._lost or way in self._exits.absent

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._keep_looking_at_exits())
                while await self._needed.wait():
                    await self.take_turn()
                    if not self._routing.queries:
                        self._needed.clear()
                    await asyncio.sleep(min(max(READ_S, READ_S_PER_STREAM * len(self._streams)), SLOWEST_READ_S))
        finally:
            if self._counters:
                await self._counters.remove()

    async def take_turn(self) -> None:
        reported, reading = self._reports.take(), None
        if self._counters and any(self._streams.values()):
            reading = await self._counters.read()
        self._judge(time.monotonic(), reported, reading)
        self._follow_streams()
        if self._counters:
            if (now := time.monotonic()) >= self._check_at:
                self._check_at = now + CHECK_S
                await self._counters.check()
            await self._counters.write(self.mesh)

    def _judge(self, now: float, reported: Mapping[tuple[str, bytes], int], reading: Reading | None) -> None:
        lost, busy_exits, (silent, absent) = set(), set(), self.doubted_viewers(now)
        unconfirmed = set()
        onward: dict[bytes, tuple[RoutedHop | None, int]] = {}
        for query, each in self._streams.items():
            if each is None:
                continue
            sent = reported.get((query.previous_hop, each.digest), 0) if query.previous_hop else 0
            if reading:
                if each.take(now, reading, sent) and (way := self._exit_of.get(query)):
                    busy_exits.add(way)
                if each.is_flowing(reading) and not self._routing.hop_of(query):
                    self.on_reached(each.key.to)
                sent = reading.packets(each.sent) or 0
            if each.returned:
                each.replies.note(
                    now,
                    was_sent_to=bool(reading and sent),
                    has_replied=bool(reading and reading.packets(each.returned)),
                    is_silent=each.key.to in silent,
                    is_absent=each.key.to in absent,
                )
            elif sent and self._counters and _is_a_tail(self._routing.hop_of(query)):
                each.returned = each.key.at(Point.RETURNED)
                self._counters.add([each.returned])
            if each.loss.is_unmended(now) or now >= each.feedback.ceased_at:
                unconfirmed.add(query)
            if each.loss.stalls(now) or each.replies.is_cut_off:
                lost.add(query)
            elif sent and (hop := self._routing.hop_of(query)):
                other, _ = onward.get(each.digest, (hop, 0))  # The counter cannot tell two streams' next hops apart.
                onward[each.digest] = hop if hop == other else None, sent
        self._busy_exits = busy_exits
        self._note_lost(now, lost)
        if unconfirmed != self._routing.unconfirmed:
            self._routing.unconfirmed = unconfirmed
            self._routing.version += 1
        self._report(onward)

    def _note_lost(self, now: float, lost: set[RouteQuery]) -> None:
        if (new := next(iter(lost - self._lost), None)) and now >= self._complain_at:
            self._complain_at = now + COMPLAIN_S
            since = f" from {new.previous_hop}" if new.previous_hop else ""
            is_past_us = (each := self._streams[new]) and each.replies.is_cut_off
            fault = "the viewer no longer answers" if is_past_us else f"none{since} gets through this router"
            log.warning("a stream's packets to %s do not arrive: %s", new.to, fault)
        if lost != self._lost:
            self._lost = lost
            self._routing.note_news()

    def _report(self, onward: Mapping[bytes, tuple[RoutedHop | None, int]]) -> None:
        by_hop: defaultdict[RoutedHop, dict[bytes, int]] = defaultdict(dict)
        for digest, (hop, packets) in onward.items():
            if hop and hop.interface:
                by_hop[hop][digest] = packets
        for hop, each in by_hop.items():
            self.report(hop, each)

    def _follow_streams(self) -> None:
        queries = self._routing.queries
        for query in self._streams.keys() - queries:
            self._exit_of.pop(query, None)
            if (each := self._streams.pop(query)) and self._counters:
                self._counters.discard(each.spots)
        for query in queries - self._streams.keys():
            self._streams[query] = each = self._watch(query)
            if each and self._counters:
                self._counters.add(each.spots)

    def _watch(self, query: RouteQuery) -> _Watched | None:
        if (key := Key.of(query)) is None:
            return None
        spots = self._entrance(query, key), key.at(Point.LEFT), key.at(Point.SENT)
        answers = key.answers() if self._is_beside_sender(query) else []
        return _Watched(key, key.digest(), *spots, Loss(key.protocol), Feedback(key.protocol), answers)

    def _is_beside_sender(self, query: RouteQuery) -> bool:
        source = _one_address(query.packets.source if query.packets else None)
        return not (query.previous_hop or (source and (way := self._kernel.route(source)) and way.gateway))

    def _entrance(self, query: RouteQuery, key: Key) -> Spot | None:
        """Anyone can send to a viewer's port. So only packets with the sender's address, and from its side, count."""
        named = query.packets.source if query.packets else None
        source = _one_address(named)
        is_remote = source is not None and source.version == key.to.version and not source.is_loopback
        if query.previous_hop:
            return key.at(Point.FROM_MESH, source) if is_remote else None
        entrance = way_to(self._kernel, str(source)) if source else None
        if named is None or entrance == THIS_MACHINE:
            return key.at(Point.LOCAL)
        return key.at(Point.FROM_LAN, source, f'"{entrance}"') if is_remote and entrance else None

    async def _keep_looking_at_exits(self) -> None:
        while await self._has_exits.wait():
            await asyncio.sleep(READ_S)
            if not self._exit_of:
                self._has_exits.clear()
            before = self._exits.absent
            await self._exits.look(set(self._exit_of.values()), self._busy_exits)
            if new := next(iter(self._exits.absent - before), None):
                log.warning("%s answers neither ARP nor neighbour discovery, so its streams stall", new.gateway)
            if self._exits.absent != before:
                self._routing.note_news()


def _is_a_tail(hop: RoutedHop | None) -> bool:
    return bool(hop and hop.interface and not hop.interface.relay_named(hop.relay))


def _exit_of(query: RouteQuery, verdict: Verdict) -> KernelRoute | None:
    """A stream for a whole household has no one viewer, so only a router before it can be missed."""
    if not (isinstance(verdict, frozenset) and len(verdict) == 1 and (way := next(iter(verdict)).way)):
        return None
    if query.previous_hop is None:  # It never enters the mesh.
        return None
    if way.gateway:
        return way
    destination = query.packets and query.packets.destination
    viewer = _one_address(destination) if destination else parse_address(query.to)
    return KernelRoute(way.interface, viewer) if viewer else None


def _one_address(prefix: str | None) -> Address | None:
    text, _, length = (prefix or "").partition("/")
    address = parse_address(text)
    return address if address and length in ("", str(address.max_prefixlen)) else None
