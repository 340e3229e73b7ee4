"""Pulses, which bound the time for which a home trusts a route, whatever fails meanwhile.

A break is reported hop by hop, and each relay that dies or pauses with that news in hand delays it. So every datagram
that goes upstream, and thus every heartbeat, carries a *pulse*. It says, for each number of hops further on, how old
the oldest evidence is that the routes which end there are whole. That renews the home's *lease* on each route, and the
streams on a route stall when its lease ends.

A next hop whose evidence is old is named as a *laggard* and left out of those figures, so that it ends only the leases
of its own routes. Its name is a digest of the way to it, because another way to the same relay may be whole. Long
routes count on the time that their further hops save, so beside them it has a name for each length of route.

A pulse shows only that the way upstream works. A failure of the other way is reported after a timeout, which is too
late on a slow hop. So a relay that misses a heartbeat there names itself as a laggard, and the leases through it then
count from the last datagram that it has heard.

The cost is one heartbeat for each busy link, however many routes and streams cross it.
"""

import math
from collections import Counter
from dataclasses import dataclass, field
from itertools import accumulate
from operator import itemgetter, xor

from airfare.model.stream import PROMISED_HOPS
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import BEAT_S, HOP_S
from airfare.protocol.encoding import tag_of
from airfare.protocol.flows import constants as c
from airfare.protocol.flows.constants import LEASE_S
from airfare.protocol.flows.evidence import Evidence, Lease, Relays, promised_saving_s
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import MAX_LAGGARDS, MAX_WAIT_CS, HeldPulse, Laggard, Pulse, clock_reading
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers


@dataclass(eq=False, slots=True)
class _Reader:
    """A neighbour upstream, whose flows go on from this relay."""

    flows: Counter[tuple[Evidence, int, int]] = field(default_factory=Counter)  # by next hop, last depth and all hops
    onward: dict[Evidence, dict[int, int]] = field(default_factory=dict)  # by last depth: the most hops of such a flow
    patience_s: float = math.inf  # older evidence from one next hop would endanger the leases through another
    saving_s: float = 0.0  # the `promised_saving_s` of its longest path
    told_at: float = -math.inf
    told_end: float = -math.inf  # of the lease that its last pulse renewed least
    lossy_until: float = -math.inf  # pulses have lately been lost further on

    def count(self, evidence: Evidence, depth: int, hops: int, change: int) -> None:
        key = evidence, depth, hops
        self.flows[key] += change
        if not self.flows[key]:
            del self.flows[key]
        if self.flows[key] <= 1:
            self.onward = {}
            for each, last, all_hops in sorted(self.flows, key=itemgetter(2)):
                self.onward.setdefault(each, {})[last] = all_hops
                spare_s = max(PROMISED_HOPS - all_hops, 0) * HOP_S
                self.patience_s = c.LAGGING_S + spare_s if len(self.onward) > 1 else math.inf
                self.saving_s = promised_saving_s(all_hops)


@dataclass(eq=False, slots=True)
class _Summary:
    """The evidence for all the flows of one reader."""

    whole_at: dict[int, float]
    laggards: dict[tuple[int, int], float]
    first_end: float = math.inf  # of the leases that it renews, in the time of this relay


class Pulses:
    """Takes in the pulses of a relay's next hops, and makes those for its neighbours upstream."""

    def __init__(self, peers: Peers) -> None:
        self._peers, self._clock = peers, peers.clock
        self._evidence: dict[str, Evidence] = {}  # by next hop
        self._readers: dict[Peer, _Reader] = {}

    def hold_lease(self, onward: Relays, holder: object, wake: Alarm) -> Lease:
        evidence = self._evidence_from(onward[0])
        if onward not in evidence.leases:
            digests = tuple(accumulate(map(tag_of, onward[1:]), xor, initial=0))
            evidence.add_lease(onward, Lease(evidence, digests, self._clock.now))
        evidence.leases[onward].holders[holder] = wake
        return evidence.leases[onward]

    def release_lease(self, onward: Relays, holder: object) -> None:
        evidence = self._evidence[onward[0]]
        del evidence.leases[onward].holders[holder]
        if not evidence.leases[onward].holders:
            del evidence.leases[onward]
            evidence.longest_lease = max(map(len, evidence.leases), default=0)
            evidence.review_leases()

    def holders_of_leases_ending_by(self, time: float) -> list[object]:
        leases = (lease for evidence in self._evidence.values() for lease in evidence.leases_ending_by(time))
        return [holder for lease in leases for holder in lease.holders]

    def count_flow(self, onward: Relays, source: Peer, hops_so_far: int, change: int) -> None:
        """Takes in that one more flow from `source`, or one fewer, follows this route."""
        if onward:
            reader = self._readers.get(source) or self._readers.setdefault(source, _Reader())
            reader.count(self._evidence_from(onward[0]), len(onward) - 1, hops_so_far + len(onward), change)
            source.passes_pulses_on = bool(reader.flows)
            if not reader.flows:
                del self._readers[source]

    def on_pulse(self, peer: Peer, pulse: Pulse) -> None:
        evidence = self._evidence_from(peer.name)
        evidence.take(pulse)
        for source, reader in self._readers.items():
            if evidence in reader.onward and self._must_beat_now(reader, source):
                source.beat()

    def pulse_for(self, peer: Peer) -> tuple[Pulse, Urgency]:
        """Returns the pulse for a datagram that is about to be sent, and how urgent that makes the datagram."""
        now = self._clock.now
        sent_ms = clock_reading(now)
        is_lossy = now < peer.missed_us_at + c.LOSSY_S
        held_cs = _centiseconds(self._peers.pace.hold_s)
        if (reader := self._readers.get(peer)) is None:
            lease_s = LEASE_S - peer.hops_from_home * HOP_S
            return _held(Pulse(sent_ms, (), self._unheard(peer, 0)), held_cs), _urgency(lease_s, is_lossy)
        summary, read_at = self._sum_up(reader, peer), now - self._peers.backlog_s
        if summary.first_end > reader.told_end + c.LAGGING_S:
            reader.lossy_until = now + c.LOSSY_S
        is_last_chance = now < reader.told_end < now + c.ASKED_AGAIN_S
        reader.told_at, reader.told_end = now, summary.first_end
        depths = range(max(summary.whole_at, default=-1) + 1)
        waits = tuple([_centiseconds(read_at - summary.whole_at.get(depth, read_at)) for depth in depths])
        latest = sorted(summary.laggards.items(), key=itemgetter(1))[-MAX_LAGGARDS:]  # Older ones are known as breaks.
        laggards = tuple([(depth + 1, digest, _centiseconds(read_at - at)) for (depth, digest), at in latest])
        laggards = (laggards + self._unheard(peer, len(waits)))[-MAX_LAGGARDS:]
        held_cs = max([held_cs, *[_centiseconds(each.held_s) for each in reader.onward if each.peer.alive]])
        urgency = _urgency(summary.first_end - now, is_lossy or now < reader.lossy_until)
        return _held(Pulse(sent_ms, waits, laggards), held_cs), Urgency.URGENT if is_last_chance else urgency

    def _unheard(self, source: Peer, most_onward_hops: int) -> tuple[Laggard, ...]:
        """Returns this relay as a laggard, if the link from upstream may have failed since its last datagram left.

        It has a name for each length of route, since this evidence has not crossed the hops further on.
        """
        if not source.has_missed_a_heartbeat or source.is_behind or self._peers.pace.is_behind:
            return ()
        age_s = self._clock.now - self._peers.backlog_s - source.heard_at + HOP_S
        return tuple([(0, hops + 1, _centiseconds(age_s - hops * HOP_S)) for hops in range(most_onward_hops + 1)])

    def _must_beat_now(self, reader: _Reader, source: Peer) -> bool:
        """A heartbeat that is nearly due follows the next hop's at once, so that those along a route fall into step.

        An extra one is sent only if a lease would run short by the next, and the new pulse adds much to it.
        """
        if self._clock.now >= reader.told_at + c.EARLY_BEAT_S:
            return True
        if reader.told_end - reader.told_at >= c.AMPLE_LEASE_S:
            return False
        return self._sum_up(reader, source).first_end >= reader.told_end + BEAT_S / 2

    def _sum_up(self, reader: _Reader, source: Peer) -> _Summary:
        now, summary = self._clock.now, _Summary({}, {})
        whole_at, ends = summary.whole_at, []
        for evidence, depths in reader.onward.items():
            times, deepest = evidence.whole_at, max(depths)
            known = {depth: times[depth] for depth in depths if depth < len(times)}
            laggards = {
                (depth, digest ^ evidence.peer.tag): at
                for (depth, digest), at in evidence.laggards.items()
                if depth <= deepest
            }
            patience_s = reader.patience_s + evidence.held_s
            is_dry = evidence.held_s and evidence.has_dried_up  # The time that the pulse asks for is then taken back.
            if known and (is_dry or now > min(known.values()) + patience_s or self._is_silent(evidence)):
                for depth, at in known.items():
                    name = 0, evidence.peer.tag ^ (depth + 1 if reader.saving_s else 0)
                    laggards[name] = min(laggards.get(name, at), at, times[0] - evidence.held_s if is_dry else at)
                known = dict.fromkeys(known, now + reader.saving_s)
            for depth, at in known.items():
                whole_at[depth] = min(whole_at.get(depth, at), at)
                ends.append(evidence.lease_end(at, depth + 1, depths[depth]))
            for each, at in laggards.items():
                summary.laggards[each] = min(summary.laggards.get(each, at), at)
                ends.append(evidence.lease_end(at, deepest + 1, max(depths.values())))
        summary.first_end = min([end for end in ends if end > now], default=math.inf)
        if source.is_slow:  # We guess that the hops upstream are too, which only makes pulses hurry.
            summary.first_end -= source.hops_from_home * (source.timing.hop_s - HOP_S)
        return summary

    def _is_silent(self, evidence: Evidence) -> bool:
        is_excused = (self._peers.pace.is_starved or self._peers.pace.runs_late) and evidence.peer.alive
        return self._clock.now > evidence.heard_at + c.LAGGING_S and not is_excused

    def _evidence_from(self, name: str) -> Evidence:
        if name not in self._evidence:
            self._evidence[name] = Evidence(self._peers, self._peers.by_name[name])
        return self._evidence[name]


def _held(pulse: Pulse, held_cs: int) -> Pulse:
    return HeldPulse(pulse.sent_ms, pulse.waits_cs, pulse.laggards, held_cs=held_cs) if held_cs else pulse


def _centiseconds(seconds: float) -> int:
    """Rounds a wait up, so that no lease is too long."""
    return max(-MAX_WAIT_CS, min(math.ceil(100 * seconds - 0.1), MAX_WAIT_CS))


def _urgency(lease_s: float, is_lossy: bool) -> Urgency:
    """The less time a pulse gives a lease, the fewer of the next can be lost, and so the more copies they need."""
    if lease_s >= c.AMPLE_LEASE_S:
        return Urgency.LAZY if lease_s >= c.AMPLE_LEASE_S + BEAT_S else Urgency.SOON
    return Urgency.PROMPT if lease_s >= c.AMPLE_LEASE_S - BEAT_S and not is_lossy else Urgency.URGENT
