"""Pulses, which bound the time for which a home trusts a route, whatever fails meanwhile.

A break is normally reported hop by hop, and each relay that dies or pauses with that news in hand delays it. So the
last relay of a route also sends a pulse at regular times, and each hop passes it upstream. A pulse renews the home's
*lease* on the route, and the streams on a route stall when its lease ends. All the streams that share the rest of a
route share its pulses, so their cost does not grow with the number of streams.
"""

import math
from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple
from zlib import crc32

from airfare.model.stream import MAX_HOPS
from airfare.protocol.clock import Alarm, VitalAlarm
from airfare.protocol.constants import (
    BACKLOG_FIRST_S,
    CLOCK_DRIFT,
    HOP_S,
    LEASE_S,
    MAX_LATE_PULSES,
    PULSE_S,
    SILENCE_S,
    SPARE_STANDS_S,
)
from airfare.protocol.transport.constants import REMEASURE_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.transport.slots import Slots
from airfare.protocol.wire import MAX_ALLOWANCE_MS, Entry, Kind, Pulse, encode

Relays = tuple[str, ...]
SHORT_HOPS = MAX_HOPS // 2


class Lease:
    """Says until when a route may be trusted, wherever its pulses have waited.

    No clocks need agree. The quickest pulse so far took at most `HOP_S` a hop, and that dates all the others.
    """

    def __init__(self, peers: Peers, hops: int) -> None:
        self.holders: dict[object, Alarm] = {}  # the alarm of each rings when the lease ends, or begins again
        self.has_ended = False
        self._peers, self._clock, self.hops = peers, peers.clock, hops
        self._alarm = VitalAlarm(peers.clock, self._review)
        self._renewed_until = math.inf  # until the first pulse
        self.due_at = math.inf  # when the latest pulse would have come, had it been as quick as the quickest
        self._left_ms = math.inf
        self._hops_allowance_s = 0.0  # the part of the latest pulse's allowance that is no excuse
        self._too_late = 0  # pulses in a row
        self._changed_at = -math.inf  # when the latest pulse came, or the lease ended

    @property
    def ends_at(self) -> float:
        """Time in which a newer pulse may be waiting in our own backlog does not count."""
        return self._renewed_until + (0 if self.has_ended else self._peers.backlog_s)

    def renew(self, left_ms: int, allowance_s: float, excuse_s: float = 0) -> None:
        """Takes in a pulse. It may be the last one again, with a new allowance, of which `excuse_s` is part."""
        if left_ms < self._left_ms:
            self._renewed_until = -math.inf
        if left_ms != self._left_ms:
            hops_allowance_s = allowance_s - excuse_s
            self._date(left_ms, slower_s=max(self._hops_allowance_s - hops_allowance_s, 0))
            self._hops_allowance_s, self._changed_at = hops_allowance_s, self._clock.now
        self.extend(allowance_s)

    def extend(self, allowance_s: float) -> None:
        """Counts the latest pulse with this allowance. Time that has been granted is never taken back.

        Once the lease has ended, it takes a new pulse: more time for an old one would resume streams on a dead route.
        """
        if self.has_ended and self._changed_at < self._clock.now:
            return
        self._renewed_until = max(self._renewed_until, self.due_at - self.hops * HOP_S + LEASE_S + allowance_s)
        self._review()

    def forget_pulses(self) -> None:
        self._left_ms = self._renewed_until = math.inf
        self._review()

    def _date(self, left_ms: int, slower_s: float) -> None:
        """A hop that has slowed has less time to spare, so a smaller allowance lets pulses be due that much later.

        Many pulses in a row that come too late also show that the route has slowed, or the last relay's clock has.
        """
        now = self._clock.now
        self._too_late = self._too_late + 1 if self.has_ended else 0
        if left_ms > self._left_ms and self._too_late < MAX_LATE_PULSES:
            self.due_at = min(now, self.due_at + (left_ms - self._left_ms) / 1000 * (1 + CLOCK_DRIFT) + slower_s)
        else:
            self.due_at = now
        self._left_ms = left_ms

    def _review(self) -> None:
        now = self._clock.now
        had_ended, self.has_ended = self.has_ended, self.ends_at <= now
        if had_ended != self.has_ended:
            self._changed_at = now
            for wake in self.holders.values():
                wake.hurry()
        if not self.has_ended:
            self._alarm.move(self._renewed_until if now < self._renewed_until else now + BACKLOG_FIRST_S)


class _Passing(NamedTuple):
    """A pulse, as it has reached this relay."""

    left_ms: int
    allowance_s: float
    excuse_s: float = 0  # the part of that which starved relays have added


@dataclass(slots=True)
class _Reader:
    """A neighbour upstream that sends streams along a route."""

    slot: int
    flows: Counter[int] = field(default_factory=Counter)  # by the hops that they have crossed to come here


@dataclass(eq=False, slots=True)
class _Route:
    digest: int  # of the route from this relay on
    lease: Lease
    readers: dict[Peer, _Reader] = field(default_factory=dict)
    latest: _Passing | None = None
    lossy_until: float = -math.inf

    @property
    def interval_s(self) -> float:
        """The interval between the pulses that its readers need."""
        behind = max((max(reader.flows) for reader in self.readers.values()), default=0)
        return 2 * PULSE_S if behind + self.lease.hops <= SHORT_HOPS else PULSE_S


class Pulses:
    """Sends, passes on and takes in the pulses of the routes that a relay's flows follow.

    A route is named by its relays after this one, so the route of the flows that end here is empty.
    """

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._routes: dict[tuple[str, int], _Route] = {}  # by the next hop, and the digest under which it sends pulses
        self._slots: dict[Peer, Slots] = {}
        self._digests: dict[tuple[Peer, int], int] = {}  # of the route that each slot of a next hop is about
        self._alarm = VitalAlarm(peers.clock, self._send_our_own)
        self._count = 0
        self._asking_alarm = VitalAlarm(peers.clock, self._ask_for_time)
        peers.pace.on_starved = partial(self._asking_alarm.within, 0)

    def hold_lease(self, onward: Relays, holder: object, wake: Alarm) -> Lease:
        lease = self._route(onward).lease
        lease.holders[holder] = wake
        return lease

    def release_lease(self, onward: Relays, holder: object) -> None:
        del self._route(onward).lease.holders[holder]
        self._drop_if_unused(onward)

    def holders_of_leases_ending_by(self, time: float) -> list[object]:
        leases = (route.lease for route in self._routes.values() if route.lease.holders)
        return [holder for lease in leases if lease.ends_at <= time for holder in lease.holders]

    def add_flow(self, onward: Relays, source: Peer, hops: int) -> None:
        readers = self._route(onward).readers
        if source not in readers:
            readers[source] = _Reader(self._slots.setdefault(source, Slots()).take())
        readers[source].flows[hops] += 1
        if not onward:
            self._alarm.within(PULSE_S)

    def remove_flow(self, onward: Relays, source: Peer, hops: int) -> None:
        readers = self._route(onward).readers
        reader = readers[source]
        reader.flows -= Counter([hops])
        if not reader.flows:
            _withdraw(source, readers.pop(source))
            self._slots[source].give_back(reader.slot)
            self._drop_if_unused(onward)

    def on_change(self, peer: Peer, slot: int, pulse: Entry | None) -> None:
        """Takes in a next hop's pulse. If it has withdrawn one, there may be no more, so we withdraw ours too."""
        digest = pulse.route if isinstance(pulse, Pulse) else None
        before = self._digests.pop((peer, slot), None)
        if before is not None and before != digest and (route := self._routes.get((peer.name, before))):
            route.latest = None
            route.lease.forget_pulses()
            for source, reader in route.readers.items():
                _withdraw(source, reader)
        if isinstance(pulse, Pulse):
            self._digests[peer, slot] = pulse.route
            if route := self._routes.get((peer.name, pulse.route)):
                self._take(peer, route, pulse)

    def _take(self, peer: Peer, route: _Route, pulse: Pulse) -> None:
        """After a pulse has been lost, the next few go on in more copies, or all the hops' losses would add up.

        One that has waited through our pause does not wait for a turn too, since another pause may come first.
        """
        now = self._peers.clock.now
        if route.latest and pulse.left_ms - route.latest.left_ms > 1500 * route.interval_s:
            route.lossy_until = now + LEASE_S
        if not peer.gap_s and peer.trips.check_spare(now, SPARE_STANDS_S if route.latest else REMEASURE_S):
            peer.probe()
        allowance_s = pulse.allowance_ms / 1000 + self._allowance_for(peer)
        route.latest = _Passing(pulse.left_ms, allowance_s, pulse.excuse_ms / 1000)
        route.lease.renew(*route.latest)
        cannot_wait = now < route.lossy_until or now < self._peers.back_at + BACKLOG_FIRST_S
        self._pass_on(route, Urgency.URGENT if cannot_wait else Urgency.PROMPT)

    def _allowance_for(self, peer: Peer) -> float:
        """The extra time that the failure detector gives a hop that is faster, slower or lossier than promised."""
        slower_s = peer.timing.silence_s - SILENCE_S
        lossier_s = peer.liveness.loss_allowance.seconds(self._peers.clock.now, peer.trips.fast)
        return peer.trips.spare_s + slower_s + lossier_s

    def _send_our_own(self) -> None:
        """A short path has time to spare, so it gets every second pulse."""
        if route := self._routes.get(_key(())):
            self._alarm.within(PULSE_S)
            self._count += 1
            route.latest = _Passing(int(1000 * self._peers.clock.now) % 2**53, 0)
            for source, reader in route.readers.items():
                if self._count % 2 or max(reader.flows) > SHORT_HOPS:
                    self._send(route, source, Urgency.PROMPT)

    def _ask_for_time(self) -> None:
        """Renews the leases of a starved relay, because its next pulses may come after their end."""
        if not self._peers.pace.is_starved:
            return
        self._asking_alarm.within(SILENCE_S / 2)
        if not self._peers.pace.runs_late:
            return
        for (next_hop, _), route in self._routes.items():
            if not next_hop or (next_hop in self._peers.by_name and self._peers.by_name[next_hop].liveness.is_trusted):
                self._pass_on(route, Urgency.URGENT)

    def _pass_on(self, route: _Route, urgency: Urgency) -> None:
        if route.latest and route.lease.holders:
            route.lease.extend(self._allowance_s(route, route.latest))
        for source in route.readers:
            self._send(route, source, urgency)

    def _allowance_s(self, route: _Route, pulse: _Passing) -> float:
        """A starved relay excuses the pulse's delay so far, but only while its own steps are long.

        Among such relays a pulse can take any time, so only their failure detectors can tell that a route is broken.
        """
        if not (self._peers.pace.is_starved and self._peers.pace.runs_late):
            return pulse.allowance_s
        return max(pulse.allowance_s, self._peers.clock.now - route.lease.due_at) + self._peers.backlog_s

    def _send(self, route: _Route, to: Peer, urgency: Urgency) -> None:
        if route.latest:
            allowance_s = self._allowance_s(route, route.latest)
            excuse_s = route.latest.excuse_s + allowance_s - route.latest.allowance_s
            times_ms = (min(int(1000 * each), MAX_ALLOWANCE_MS) for each in (allowance_s, max(excuse_s, 0)))
            pulse = Pulse(route.readers[to].slot, route.digest, route.latest.left_ms, *times_ms)
            to.lane(Topic.FLOWS).feed.put(pulse, urgency)

    def _route(self, onward: Relays) -> _Route:
        key = _key(onward)
        if key not in self._routes:
            digest = crc32(encode((self._peers.name, *onward)))
            self._routes[key] = _Route(digest, Lease(self._peers, len(onward)))
        return self._routes[key]

    def _drop_if_unused(self, onward: Relays) -> None:
        route = self._route(onward)
        if not (route.readers or route.lease.holders):
            del self._routes[_key(onward)]


def _key(onward: Relays) -> tuple[str, int]:
    return onward[0] if onward else "", crc32(encode(onward))


def _withdraw(source: Peer, reader: _Reader) -> None:
    source.lane(Topic.FLOWS).feed.drop((Kind.PULSE, 0, reader.slot), Urgency.SOON)
