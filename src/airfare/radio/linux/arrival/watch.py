"""Follows each stream's own packets, so that it is stalled whatever keeps them from arriving.

A relay expects to pass on the packets that the previous relay reports having sent, and those that enter it from the
stream's sender. If none of them leaves it, the stream has no route here. It is then tried again, but stays unconfirmed
until a packet leaves. A relay that may not count hands the reports on, so the next one answers for both. It can
therefore be neither the first relay of a stream nor the last.

Where a stream leaves the mesh, the machine that takes its packets must answer ARP or neighbour discovery. If a router
in a tail calls its viewer unreachable, the stream's own acknowledgements overrule that, and it is tried now and then so
that they can. `evidence` weighs what is known of each stream. An idle stream loses nothing, and is never stalled.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from ipaddress import ip_network

from airfare.model.stream import Packets
from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.arrival.counters import Counters, Reading
from airfare.radio.linux.arrival.evidence import Evidence
from airfare.radio.linux.arrival.exits import Exits
from airfare.radio.linux.arrival.reports import Reports
from airfare.radio.linux.arrival.spots import Key, Point, Spot
from airfare.radio.linux.datapath.bypass import HOLD_S
from airfare.radio.linux.datapath.receivers import MAC_BYTES
from airfare.radio.linux.forwarding import parse_address
from airfare.radio.linux.kernel import Address, Kernel, KernelRoute
from airfare.radio.linux.plain.scout import Doubts
from airfare.radio.linux.routing import RoutedHop, Routing, Verdict
from airfare.radio.linux.shaping.entrances import THIS_MACHINE, way_to
from airfare.radio.linux.shaping.flows import matched_flow

log = logging.getLogger(__name__)

READ_S, SLOWEST_READ_S = 0.5, 0.95  # between readings of the counters
READ_S_PER_STREAM = 0.0003  # within those bounds, to save processor time
COMPLAIN_S = 60.0
CHECK_S = 5.0  # between checks of the table's elements
LAN_BITS = 64  # A machine has many IPv6 addresses, and may not send from the one that it asked from.


class Watch:
    def __init__(self, routing: Routing, kernel: Kernel, reports: Reports, *, may_count: bool) -> None:
        self.mesh: Sequence[str] = ()  # the names of the mesh interfaces
        self.report: Callable[[RoutedHop, Mapping[bytes, int]], None] = lambda *_: None
        self.doubts: Callable[[float], Doubts] = lambda _: Doubts()
        self.ask_for_tries: Callable[[bool], None] = lambda _: None
        self.on_bypass: Callable[[str, float], None] | None = None  # takes an interface, and until when to suspect it
        self._routing, self._kernel, self._reports = routing, kernel, reports
        self._counters = Counters() if may_count else None
        self._note_ability(may_count)
        self._exits = Exits(may_ask=may_count)
        self._streams: dict[RouteQuery, Evidence | None] = {}
        self._exit_of: dict[RouteQuery, KernelRoute] = {}
        self._busy_exits: set[KernelRoute] = set()
        self._lost: set[RouteQuery] = set()
        self._denied_at: dict[Address, float] = {}  # since when routers have called each viewer unreachable
        self._reached: set[Address] = set()  # the viewers in tails whose streams show that they are not
        self._overruling: set[RouteQuery] = set()  # the streams to the former that go by their own evidence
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

    def passes_the_rules(self, query: RouteQuery) -> bool:
        each = self._streams.get(query)
        return bool(each and each.passes_the_rules(time.monotonic()))

    def goes_by_own_evidence(self, query: RouteQuery) -> bool:
        """Whether a router's word about its viewer must leave it its route, since it is judged here."""
        each = self._streams.get(query)
        return bool(each and each.could_show_arrival(time.monotonic())) or parse_address(query.to) in self._reached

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
        if reading and not reading.is_partial:
            self._report_surpluses(reading)
            self._hear_of_surpluses(reported, reading)
        if self._routing.unshaped.suspected:  # Which streams that stalls depends on their latest packets.
            self._routing.note_news()
        self._follow_streams()
        if self._counters:
            if (now := time.monotonic()) >= self._check_at:
                self._check_at = now + CHECK_S
                await self._counters.check()
            await self._counters.write(self.mesh)
            self._note_ability(not self._counters.is_failing)

    def _note_ability(self, can_count: bool) -> None:
        if can_count != self._routing.can_count:
            self._routing.can_count = can_count
            self._routing.note_news()
            if not can_count:
                log.warning("no stream can begin or end here: counting its packets needs `nft` and CAP_NET_ADMIN")

    def _judge(self, now: float, reported: Mapping[tuple[str, bytes], int], reading: Reading | None) -> None:
        lost, unconfirmed, busy_exits, doubts = set(), set(), set(), self.doubts(now)
        onward: dict[bytes, tuple[RoutedHop | None, int]] = {}
        for query, each in self._streams.items():
            if each is None:
                continue
            sent = reported.get((query.previous_hop, each.digest), 0) if query.previous_hop else 0
            if reading:
                if each.take(now, reading, sent) and (way := self._exit_of.get(query)):
                    busy_exits.add(way)
                sent = max(reading.packets(each.sent), sent * reading.is_partial)
                self._count_more(query, each, reading)
            else:
                each.surplus.note_gap()
            if each.returned:
                each.replies.note(
                    now,
                    was_sent_to=bool(reading and not reading.is_partial and sent),
                    has_replied=bool(reading and reading.packets(each.returned)),
                    is_silent=each.key.to in doubts.silent,
                    is_absent=each.key.to in doubts.absent,
                )
            if each.is_unconfirmed(now):
                unconfirmed.add(query)
            if each.loss.stalls(now) or each.replies.is_cut_off:
                lost.add(query)
            elif sent and (hop := self._routing.hop_of(query)):
                other, _ = onward.get(each.digest, (hop, 0))  # The counter cannot tell two streams' next hops apart.
                onward[each.digest] = hop if hop == other else None, sent
        denied, waiting = self._weigh_denials(now, doubts)
        self._busy_exits = busy_exits
        self._note_lost(now, lost if doubts.is_time_to_try else lost | waiting)
        if (unconfirmed := unconfirmed | denied) != self._routing.unconfirmed:
            self._routing.unconfirmed = unconfirmed
            self._routing.version += 1
        self._report(onward)

    def _count_more(self, query: RouteQuery, each: Evidence, reading: Reading) -> None:
        if not each.returned and (hop := self._routing.hop_of(query)) and hop.is_a_tail:
            with self._changing_spots(each):
                each.returned = each.key.at(Point.RETURNED)
                each.listen()
        if each.lacks_answers:
            with self._changing_spots(each):
                each.answers = each.key.answers()
        if reading.is_partial and not (each.is_home or each.fitting):  # Reports are then of no use.
            with self._changing_spots(each):
                each.fitting = each.key.at(Point.ANY_INSIDE)

    @contextlib.contextmanager
    def _changing_spots(self, each: Evidence) -> Iterator[None]:
        before = each.spots
        yield
        if self._counters:
            self._counters.add(each.spots)
            self._counters.discard(before)

    def _report_surpluses(self, reading: Reading) -> None:
        """Other relays may send packets that fit the same start, so they are counted by the previous one's address."""
        back: defaultdict[RoutedHop, dict[bytes, int]] = defaultdict(dict)
        for query, each in self._streams.items():
            if each and each.surplus_readings > 1 and query.previous_hop:
                links = {mac: hop for hop, mac in self._routing.links_to(query.previous_hop) if len(mac) == MAC_BYTES}
                if each.surplus_readings == 2 or not each.from_previous:
                    with self._changing_spots(each):
                        each.from_previous = [each.key.at(Point.FROM_PREVIOUS, mac.hex(":")) for mac in links]
                elif links:
                    back[next(iter(links.values()))][each.digest] = sum(map(reading.least_packets, each.from_previous))
        for link, packets in back.items():
            self.report(link, packets)

    def _hear_of_surpluses(self, reported: Mapping[tuple[str, bytes], int], reading: Reading) -> None:
        """NAT can give other packets a stream's port after they were counted, so it first counts them after that."""
        digests = {digest for _, digest in reported}
        for query, each in self._streams.items():
            hop = self._routing.hop_of(query) if each and each.digest in digests else None
            if not (each and hop and hop.interface and hop.relay != query.previous_hop and self.on_bypass):
                continue
            if (received := reported.get((hop.relay, each.digest))) is None:
                continue
            if not each.exited:
                with self._changing_spots(each):
                    each.exited = each.key.at(Point.EXITED)
            elif reading.count(each.exited) is not None and each.surplus.shows_a_bypass(received):
                each.bypassed_until = time.monotonic() + HOLD_S
                self.on_bypass(hop.interface.settings.name, each.bypassed_until)

    def _weigh_denials(self, now: float, doubts: Doubts) -> tuple[set[RouteQuery], set[RouteQuery]]:
        """Returns the streams that have yet to overrule a router's word, and those of them that wait for a try.

        One whose viewer still sends anything need not wait, since a firewall may be rejecting only our questions.
        """
        self._denied_at = denied_at = {to: self._denied_at.get(to, now) for to in doubts.unreachable}
        tailed = {query: each for query, each in self._streams.items() if each and each.returned}
        self._reached = {e.key.to for e in tailed.values() if e.shows_arrival(now, denied_at.get(e.key.to, now))}
        overruling = {
            query: each
            for query, each in (self._streams.items() if denied_at else ())
            if each and each.key.to in denied_at and self.goes_by_own_evidence(query)
        }
        if overruling.keys() != self._overruling:
            self._overruling = set(overruling)
            self._routing.note_news()
        denied = {query: each for query, each in overruling.items() if each.key.to not in self._reached}
        waiting = {query for query, each in denied.items() if not each.replies.is_talking(now)}
        self.ask_for_tries(bool(waiting))
        return set(denied), waiting

    def _note_lost(self, now: float, lost: set[RouteQuery]) -> None:
        if (new := next(iter(lost - self._lost), None)) and now >= self._complain_at:
            self._complain_at = now + COMPLAIN_S
            since = f" from {new.previous_hop}" if new.previous_hop else ""
            is_past_us = (each := self._streams[new]) and not each.loss.stalls(now)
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

    def _watch(self, query: RouteQuery) -> Evidence | None:
        if (key := Key.of(query)) is None:
            return None
        offered = self._entrance(query, key)
        fitting = None if query.previous_hop else _any_entrance(query, key, offered)
        return Evidence(key, offered, fitting, not query.previous_hop, self._is_beside_sender(query))

    def _is_beside_sender(self, query: RouteQuery) -> bool:
        source = _one_address(query.packets.source if query.packets else None)
        return not (query.previous_hop or (source and (way := self._kernel.route(source)) and way.gateway))

    def _entrance(self, query: RouteQuery, key: Key) -> Spot | None:
        """Anyone can send to a viewer's port. So only packets with the sender's address, and from its side, count."""
        named = query.packets.source if query.packets else None
        source = _one_address(named)
        is_remote = source is not None and source.version == key.destination.version and not source.is_loopback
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


def _any_entrance(query: RouteQuery, key: Key, offered: Spot | None) -> Spot | None:
    """At a home, for a stream whose start allows more sources than `offered` counts."""
    packets = query.packets or Packets()
    if offered and packets.source and (offered.tally.point is Point.LOCAL or key.destination.version == 4):
        return None
    source = _one_address(packets.source)
    if source:
        sources = ip_network((source, LAN_BITS), strict=False) if offered else None
    else:
        sources = flow.source if (flow := matched_flow(query.to, packets)) else None
    return key.at(Point.ANY_OUTSIDE, sources=sources)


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
