"""What a relay knows of the routes beyond one next hop, and the leases that a home holds on them."""

import math
from collections.abc import Set
from dataclasses import dataclass, field
from itertools import zip_longest

from airfare.model.stream import PROMISED_HOPS
from airfare.protocol.clock import Alarm, VitalAlarm
from airfare.protocol.constants import BACKLOG_FIRST_S, BEAT_S, HOP_S
from airfare.protocol.flows.constants import CLOCK_DRIFT, DRY_S, LEASE_S, LEAST_LEASE_S, SLOWEST_ROUTE_S, SPARE_STANDS_S
from airfare.protocol.transport.constants import CLOCK_WRAP_MS, LEAST_SAVING_S, REMEASURE_S, SHORT_HOP_S
from airfare.protocol.transport.message import HeldPulse, Pulse
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers

Relays = tuple[str, ...]
"""The relays of a route after this one. A relay's place in it is its *depth*, so the next hop has depth 0."""


def promised_saving_s(hops: int) -> float:
    """Returns how much quicker than `HOP_S` a hop a path must be, for the promises to hold on it."""
    return max(hops * HOP_S - SLOWEST_ROUTE_S, 0)


@dataclass(eq=False, slots=True)
class Lease:
    """Says until when a home may trust one route."""

    evidence: "Evidence"
    digests: tuple[int, ...]  # of the way from the next hop to each of the route's relays
    taken_at: float
    holders: dict[object, Alarm] = field(default_factory=dict)  # each alarm rings when `has_ended` changes
    has_ended: bool = False
    ended_on: float = -math.inf  # what `whole_at` was then
    names: list[tuple[int, int]] = field(init=False)  # that its relays may have as laggards

    def __post_init__(self) -> None:
        hops = len(self.digests)
        self.names = [(depth, digest ^ rest) for depth, digest in enumerate(self.digests) for rest in (0, hops - depth)]

    @property
    def whole_at(self) -> float:
        evidence, hops = self.evidence, len(self.digests)
        is_known = hops <= len(evidence.whole_at)
        whole_at = evidence.whole_at[hops - 1] if is_known else self.taken_at + promised_saving_s(hops)
        if laggards := evidence.laggards:
            whole_at = min([whole_at, *[laggards[each] for each in self.names if each in laggards]])
        return whole_at

    @property
    def ends_at(self) -> float:
        """Time in which a newer pulse may be waiting in our own backlog does not count.

        Only newer evidence revives a lease, and not the news that a relay has become slow.
        """
        evidence, hops, whole_at = self.evidence, len(self.digests), self.whole_at
        if self.has_ended and whole_at < self.ended_on + BEAT_S:
            whole_at -= evidence.held_s
        ends_at = evidence.lease_end(whole_at, hops, hops)
        if evidence.held_s and evidence.whole_at:  # No slowness excuses a next hop that sends no pulse at all.
            ends_at = min(ends_at, max(evidence.whole_at[0], self.taken_at) + LEASE_S - HOP_S)
        return ends_at if self.has_ended else ends_at + evidence.peers.backlog_s

    @property
    def is_too_short_to_begin(self) -> bool:
        """Whether its streams would only stall again before the next pulse."""
        return self.ends_at < self.evidence.peers.clock.now + LEAST_LEASE_S


class Evidence:
    """The latest pulse from one next hop, in our own time.

    Its times leave out `HOP_S` for each hop that it has crossed, which a lease takes off at the end.
    """

    def __init__(self, peers: Peers, peer: Peer) -> None:
        self.peers, self.peer = peers, peer
        self.whole_at: list[float] = []  # by depth: when all routes that end there were whole, but for the laggards
        self.laggards: dict[tuple[int, int], float] = {}  # the same for each laggard's routes, by depth and digest
        self.leases: dict[Relays, Lease] = {}
        self.longest_lease = 0  # in hops
        self.heard_at = -math.inf
        self._held_further_s = 0.0
        self._saved_s: list[float] = []  # by depth: how much quicker than `HOP_S` a hop its pulses have come
        self._sent_ms = 0
        self._due_at = -math.inf  # when the pulse would have come, had it been as quick as the quickest
        self._punctual_at = -math.inf  # when a pulse last came about when it was due
        self._undelayed_at = -math.inf  # the same, so closely that no route's delay can have changed much
        self._allowance_s = 0.0
        self._ended: Set[Lease] = frozenset()
        self._alarm = VitalAlarm(peers.clock, self.review_leases)

    @property
    def held_s(self) -> float:
        """The most that the long steps of starved relays add to a route, with our own."""
        return self._held_further_s + self.peers.pace.hold_s

    @property
    def has_dried_up(self) -> bool:
        """Whether a next hop that is not slow itself has missed two heartbeats. Our own steps cannot explain that."""
        read_until = self.peers.clock.now - self.peers.backlog_s
        return not self.peer.is_behind and read_until > self.heard_at + DRY_S + self.peer.loss_allowance_s

    def take(self, pulse: Pulse) -> None:
        now, peer = self.peers.clock.now, self.peer
        self._measure_the_hop(pulse)
        at = self._date(pulse.sent_ms)
        self.whole_at = [at, *[at - waited / 100 for waited in pulse.waits_cs]]
        self.laggards = {(depth, tag): at - waited / 100 for depth, tag, waited in pulse.laggards}
        if now < self.peers.last_pause[1] + LEASE_S and not self.peers.pace.runs_late:
            self.whole_at = [self._outside_our_pause(each, hops) for hops, each in enumerate(self.whole_at, 1)]
            self.laggards = {name: self._outside_our_pause(each, name[0] + 1) for name, each in self.laggards.items()}
        # A relay knows that it is starved only after two long steps, but a pulse that leaves it late shows that sooner.
        seen_s = 2 * (now - self._due_at) if peer.is_behind else 0
        self._held_further_s = max(pulse.held_cs / 100 if isinstance(pulse, HeldPulse) else 0, seen_s)
        earlier = self._saved_s if self.held_s else []
        self._saved_s = [max(at - now, was_s) for at, was_s in zip_longest(self.whole_at, earlier, fillvalue=-math.inf)]
        if self.leases:
            self.review_leases()

    def lease_end(self, whole_at: float, onward_hops: int, all_hops: int) -> float:
        """Returns when evidence of this time runs out for a path, of which `onward_hops` lie beyond this relay.

        Slow air never lengthens a lease. Starved relays do, as far as they make a path slower than promised.
        """
        ends_at = whole_at + LEASE_S - all_hops * HOP_S
        if all_hops > PROMISED_HOPS:  # This is a guess at the hops upstream, of which a home has none.
            ends_at += promised_saving_s(all_hops) * (all_hops - onward_hops) / all_hops
        if not (held_s := self.held_s):
            return ends_at
        saved_s = max(self._saved_s[onward_hops - 1], 0) if onward_hops <= len(self.whole_at) else 0
        spare_s = max(SLOWEST_ROUTE_S - all_hops * HOP_S + saved_s, 0)
        return ends_at + max(held_s - spare_s, 0)

    def add_lease(self, onward: Relays, lease: Lease) -> None:
        self.leases[onward], self.longest_lease = lease, max(self.longest_lease, len(onward))
        if lease.is_too_short_to_begin:
            lease.has_ended, self._ended = True, dict.fromkeys([*self._ended, lease]).keys()
        self.review_leases()

    def leases_ending_by(self, time: float) -> list[Lease]:
        if time < self._no_lease_ends_before():
            return []
        return [lease for lease in self.leases.values() if lease.ends_at <= time]

    def review_leases(self) -> None:
        now = self.peers.clock.now
        ended = dict.fromkeys(self.leases_ending_by(now))
        if self._ended:
            ended |= {each: None for each in self.leases.values() if each.has_ended and each.is_too_short_to_begin}
        if ended.keys() != self._ended:
            for lease in [each for each in (*self._ended, *ended) if each.has_ended != (each in ended)]:
                lease.has_ended, lease.ended_on = lease in ended, lease.whole_at
                for wake in lease.holders.values():
                    wake.hurry()
            self._ended = ended.keys()
        if (due := self._no_lease_ends_before()) <= now:
            due = min([lease.ends_at for lease in self.leases.values() if not lease.has_ended], default=math.inf)
        self._alarm.move(min(due, now + BACKLOG_FIRST_S) if self.peers.backlog_s else due)

    def _no_lease_ends_before(self) -> float:
        """Returns a bound that needs no look at each lease, of which a gateway has hundreds."""
        if len(self.whole_at) < self.longest_lease:
            return -math.inf
        if not self.leases:
            return math.inf
        return min([*self.whole_at, *self.laggards.values()]) + LEASE_S - self.longest_lease * HOP_S

    def _measure_the_hop(self, pulse: Pulse) -> None:
        """Polls the next hop if its pulses come late, and now and then if leases or starts may depend on its delay."""
        now, peer = self.peers.clock.now, self.peer
        is_first = now > self.heard_at + LEASE_S
        has_slowed = self.heard_at > min(self._punctual_at + DRY_S, self._undelayed_at + LEASE_S)
        has_quickened = now < self._due_at + self._passed_s(pulse.sent_ms) - LEAST_SAVING_S
        stands_s = REMEASURE_S if is_first or has_slowed or has_quickened else SPARE_STANDS_S
        is_on_a_long_path = peer.hops_from_home + len(pulse.waits_cs) > PROMISED_HOPS
        matters = has_slowed or is_on_a_long_path or peer.trips.flight_s != HOP_S or peer.trips.is_old(now)
        if matters and not peer.gap_s and peer.trips.check_flight(now, stands_s):
            peer.probe()

    def _outside_our_pause(self, whole_at: float, hops: int) -> float:
        """A pulse that set out while this relay was paused shows no moment since then at which the route was whole."""
        began_at, ended_at = self.peers.last_pause
        return began_at + hops * HOP_S if began_at < whole_at - hops * HOP_S < ended_at else whole_at

    def _passed_s(self, sent_ms: int) -> float:
        return (sent_ms - self._sent_ms) % CLOCK_WRAP_MS / 1000 * (1 + CLOCK_DRIFT)

    def _due_by_a_round_trip(self) -> float:
        """No pulse takes over a round trip. A queue may be growing, so only an answered poll bounds that."""
        trips = self.peer.trips
        due_at = self.peers.clock.now - trips.delay_s
        if trips.asked_at is None or self.peer.gap_s or self.peers.pace.is_behind:  # Starved relays measure nothing.
            return due_at
        return min(due_at, trips.asked_at + trips.flight_s)

    def _date(self, sent_ms: int) -> float:
        """Returns the time that a pulse stands for, wherever it has waited.

        No clocks need agree: the quickest pulse so far took half a round trip, and that dates the others. A hop that
        has slowed has less time to spare, so a smaller allowance lets pulses be due that much later.
        """
        now, peer = self.peers.clock.now, self.peer
        allowance_s = HOP_S - peer.trips.flight_s
        due_at = min(now, self._due_at + self._passed_s(sent_ms) + max(self._allowance_s - allowance_s, 0))
        if now > self.heard_at + LEASE_S or peer.verified_at > self.heard_at:
            due_at = now  # The neighbour's clock may have wrapped, or be another.
        elif now > self._punctual_at + LEASE_S:  # Its clock may have lost time.
            due_at = max(due_at, self._due_by_a_round_trip())
        if now <= due_at + HOP_S:
            self._punctual_at = now
        if now <= due_at + max(LEAST_SAVING_S, SHORT_HOP_S - peer.trips.flight_s):
            self._undelayed_at = now
        self.heard_at, self._sent_ms, self._due_at, self._allowance_s = now, sent_ms, due_at, allowance_s
        return due_at + allowance_s
