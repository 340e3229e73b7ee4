"""The flows that cross a relay, and the messages that join them from hop to hop.

| a flow is | event                                              | next                                       |
| --------- | -------------------------------------------------- | ------------------------------------------ |
| attached  | the hop upstream closes it                         | gone                                       |
|           | the hop upstream restarts, or has long been silent | an orphan if it may be admitted, else gone |
| an orphan | its stream comes through again, and can go on      | gone                                       |
|           | it has been cut off from its home for `SEAT_S`     | gone                                       |

Once its sender has stalled, an orphan holds no airtime. It keeps its stream's seat beyond a break in the path, so that
no start can take the airtime that the stream will need when it resumes.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import Protocol, TypeAlias

from airfare.model.stream import MAX_HOPS, DeadEnd, Why
from airfare.protocol.clock import Alarm, VitalAlarm
from airfare.protocol.constants import RETRY_S, SEAT_S
from airfare.protocol.flows.constants import FLOWS_PER_STREAM, LONGEST_DROP_S, MAX_FLOWS, UNHEARD_BREAK_S
from airfare.protocol.flows.flow import Flow
from airfare.protocol.flows.messages import ASK, OFFER, OPEN, ROUTE, Ask, Offer, Open, Route, Wish, distance_of
from airfare.protocol.flows.pulses import Pulses
from airfare.protocol.flows.routing import Way, next_hop_of
from airfare.protocol.flows.stamps import stamps_so_far
from airfare.protocol.flows.tally import Tally
from airfare.protocol.flows.urgency import ask_urgency, offer_urgency
from airfare.protocol.ports import Crossing, NextHop, Output, Thin
from airfare.protocol.transport.feed import Change, Urgency
from airfare.protocol.transport.message import Pulse, Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.transport.slots import Slots
from airfare.protocol.wire import Obstacle, Standing, Terms
from airfare.protocol.wire.packets import unpack
from airfare.protocol.worklist import Worklist

Upstream: TypeAlias = Callable[[Offer | Route, Urgency], None]

MAX_FIRST_VERSION = 2**52  # a flow counts on from the version in its first ask, and its offers must stay decodable


class FlowListener(Protocol):
    """The relay's zones, which stamp its flows and report them to their stewards."""

    def has_room_for(self, channel: int) -> bool: ...

    def on_opened(self, flow: Flow) -> None:
        """Stamps a new flow, and sets its owner."""

    def on_reopened(self, flow: Flow) -> None:
        """The flow's `opened` has changed."""

    def on_orphans(self, peer: Peer) -> None:
        """The neighbour no longer knows of the flows that came from it."""

    def on_stopped(self, flow: Flow, zones: Iterable[int]) -> None:
        """Stamps a flow anew in these zones, because its sender has stopped and no contact can say so."""

    def on_stepped(self, flow: Flow) -> None: ...

    def on_closed(self, flow: Flow) -> None: ...


@dataclass(eq=False, slots=True)
class Wiring:
    """How a flow is connected to the hops on either side, and what was last sent to them."""

    upstream: Upstream | None  # None for an orphan
    slot: int = 0  # with `serial`, its name at the next hop
    serial: int = 0
    distance: int = 0  # as the next hop has been told
    route_is_stale: bool = True
    offer: Offer | None = None
    ask: Ask | None = None
    thinned: int | None = None
    dropped_until: float = math.inf  # while it is thinned to nothing, when its base layer must pass again
    pulsed: tuple[str, ...] | None = None  # the onward route whose pulses the hop upstream gets for this flow
    cut_off_at: float = math.inf  # when a break anywhere upstream cut it off from its home
    idle_since: float = math.inf  # since when its stream cannot have run here
    stopped_in: tuple[int, ...] | None = None  # once it has had layers, the zones that it was stamped anew in since
    may_be_sending: bool = False  # it is an orphan whose sender may not have heard of the break yet
    is_replaced: bool = False  # it is an orphan whose stream has come through again


class Transit:
    """The relay's table of flows."""

    listener: FlowListener

    def __init__(self, peers: Peers, next_hop: NextHop, outputs: list[Output]) -> None:
        self.peers, self.pulses, self.tally = peers, Pulses(peers), Tally(self._crossing)
        self._beaconing: frozenset[str] = frozenset()  # as in `ports.Survey`
        self.next_serial = count(1).__next__
        self.max_hops = MAX_HOPS
        self.most_streams = math.inf  # that the relay's processor can cut in time
        self.has_forgotten_streams: Callable[[], bool] = lambda: False  # which may yet come back after a restart
        self._refused: set[Flow] = set()  # the starts beyond that number, which cost little
        self._second_look = Alarm(peers.clock, self._reconsider_starts)
        self._next_hop, self._outputs, self._clock = next_hop, outputs, peers.clock
        self._flows: dict[Flow, Wiring] = {}
        self._to_update = Worklist(peers.clock, self.update, vital=True)
        self._asks: Worklist[tuple[Peer, int]] = Worklist(peers.clock, lambda unread: self._read_upstream(*unread))
        self._offers: Worklist[tuple[Peer, int]] = Worklist(
            peers.clock, lambda unread: self._read_downstream(*unread), favoured=True
        )  # An offer finishes a start, while an ask only makes more work.
        self._from: defaultdict[Peer, dict[int, Flow]] = defaultdict(dict)  # by the upstream hop's slot
        self._to: defaultdict[Peer, dict[int, Flow]] = defaultdict(dict)  # by our own slot
        self._slots: defaultdict[Peer, Slots] = defaultdict(Slots)
        self._hops: defaultdict[Peer, Counter[int]] = defaultdict(Counter)
        self._told_delays: dict[Peer, float] = {}  # of each next hop, as our routes have it
        self._outlasting: dict[Flow, float] = {}  # the flows that go on beside a silent neighbour, and until when
        self._patience = VitalAlarm(peers.clock, self._lose_patience)
        self._orphans: dict[tuple[str, str], list[Flow]] = {}  # by stream

    def __iter__(self) -> Iterator[Flow]:
        return iter(self._flows)

    def __len__(self) -> int:
        return len(self._flows)

    @property
    def takes_starts(self) -> bool:
        return self.most_streams == math.inf or len(self._streams(Standing.ADMITTED)) < self.most_streams

    def _streams(self, least: Standing) -> set[tuple[str, str]]:
        flows = (flow for flow in self._flows if flow not in self._refused)
        return {flow.terms.stream for flow in flows if flow.wish.standing >= least}

    def _why_no_room_for(self, start: Terms) -> Why | None:
        """Only admitted streams are a reason to refuse it. It waits for other starts, and for forgotten streams."""
        if self.most_streams == math.inf or start.stream in self._streams(Standing.ADMITTED):
            return None
        if not self.takes_starts:
            return Why.TOO_MANY
        others = self._streams(Standing.APPLYING) - {start.stream}
        return Why.BUSY if len(others) >= self.most_streams or self.has_forgotten_streams() else None

    def _reconsider_starts(self) -> None:
        """Has the homes open anew the starts that need wait no longer, to be admitted or refused."""
        for flow in [each for each in self._flows if each in self._refused and each.turned_away is Why.BUSY]:
            if self._why_no_room_for(flow.terms) is Why.BUSY:
                self._second_look.within(RETRY_S)
            elif not flow.moved:
                flow.moved = True
                self.update_soon(flow)

    @property
    def carries_streams(self) -> bool:
        return any(flow.wish.standing is Standing.ADMITTED for flow in self._flows)

    def admitted_flows(self) -> list[Flow]:
        """Returns the flows of admitted streams, but for orphans."""
        flows = [flow for flow, wiring in self._flows.items() if wiring.upstream]
        return [flow for flow in flows if flow.ask.wish.standing is Standing.ADMITTED]

    def open(self, opened: Open, ask: Ask, upstream: Upstream, sender: Peer | None = None) -> Flow:
        way = next_hop_of(opened, self.peers.name, self._next_hop, self.max_hops)
        flow = Flow(self.peers.name, way.next_hop, opened, ask, sender)
        flow.dead_end, flow.beyond, flow.is_unconfirmed = way.dead_end, way.beyond, way.is_unconfirmed
        is_a_start = ask.wish.standing is Standing.APPLYING and flow.terms.may_be_turned_down
        flow.turned_away = self._why_no_room_for(flow.terms) if is_a_start else None
        self._flows[flow] = wiring = Wiring(upstream)
        if flow.turned_away:
            flow.is_last_relay = False
            self._refused.add(flow)
            self._second_look.within(RETRY_S)
        else:
            self._join_link(flow, wiring)
        self.tally.on_changed(flow)
        self.listener.on_opened(flow)
        self.update(flow)
        if flow.target or flow.is_last_relay:
            for orphan in list(self._orphans.get(flow.terms.stream, ())):
                self._replace_orphan(orphan)
        return flow

    def close(self, flow: Flow) -> None:
        self._to_update.discard(flow)
        self._refused.discard(flow)
        wiring = self._flows.pop(flow)
        self._output_thinning(flow, wiring, None)
        self._pass_on_pulses(flow, wiring, None)
        if peer := flow.target:
            del self._to[peer][wiring.slot]
            self._slots[peer].give_back(wiring.slot)
            for kind in () if peer.is_tail else (OPEN, ASK):
                peer.lane(Topic.FLOWS).feed.drop((kind, 0, wiring.slot), Urgency.SOON)
            self._count_on_link(peer, wiring.distance, -1)
        self.tally.on_closed(flow)
        self.listener.on_closed(flow)

    def ask(self, flow: Flow, ask: Ask) -> None:
        """Applies a new ask from the hop upstream, or from the home."""
        flow.ask = ask
        if flow in self._refused and ask.wish.standing is Standing.ADMITTED:
            flow.moved = True  # It was admitted on an offer from before our restart, so its home must open it anew.
        self.update(flow)

    def on_restamped(self, flows: Iterable[Flow]) -> None:
        """Takes in that the stamps, the owners or the delays of these flows have changed."""
        flows = list(flows)
        for flow in flows:
            self._flows[flow].route_is_stale = True
        self._to_update.add(flows)

    def stop_awaiting_visited_zones(self, flow: Flow) -> None:
        if flow in self._flows and flow.awaits_visited_zones:
            flow.awaits_visited_zones = False
            self._to_update.add([flow])

    def update_soon(self, flow: Flow) -> None:
        """Steps a flow now, unless a slice of others has been stepped already."""
        if flow in self._flows:
            self._to_update.add([flow])

    def update(self, flow: Flow, interrupted: bool = False) -> None:
        """Steps a flow, and sends whatever has changed. `interrupted` reports a break that has already ended."""
        wiring, now, promised = self._flows[flow], self._clock.now, flow.promise.layers
        target = flow.target
        joined_upstream = self._is_joined_upstream(flow, wiring)
        joined_downstream = self._is_joined_downstream(flow, target) if target else flow.is_last_relay
        is_broken = not (joined_upstream and joined_downstream)
        is_cut_off = not joined_upstream or flow.ask.obstacle is Obstacle.BROKEN
        wiring.cut_off_at = min(wiring.cut_off_at, now) if is_cut_off else math.inf
        flow.is_known_broken = not joined_downstream and self._has_evidence_of_a_break(flow)
        if wiring.route_is_stale:
            self._send_route(flow, wiring)
        flow.step(interrupted or is_broken)
        self.tally.on_changed(flow)
        self._note_stop(flow, wiring, is_cut_off and promised > 0)
        may_run = flow.promise.layers and flow.obstacle is not Obstacle.PREEMPTED
        wiring.idle_since = math.inf if may_run and not is_cut_off else min(wiring.idle_since, now)
        self._send_offer(flow, wiring)
        if target:
            self._output_thinning(flow, wiring, flow.forwarded)
        if target and not target.is_tail:
            self._send_ask(flow, wiring, target)
        self.listener.on_stepped(flow)

    def _is_joined_upstream(self, flow: Flow, wiring: Wiring) -> bool:
        """Whether the previous hop is there. A break ends only when it is heard: its link may be back without it."""
        if wiring.upstream is None or flow.sender is None:
            return wiring.upstream is not None
        if wiring.cut_off_at < math.inf:
            return not flow.sender.late
        return flow.sender.alive or self._outlasts_silence(flow, flow.sender)

    def _is_joined_downstream(self, flow: Flow, target: Peer) -> bool:
        return target.link_is_up or bool(target.link and target.link.kbps and self._outlasts_silence(flow, target))

    def _outlasts_silence(self, flow: Flow, neighbour: Peer) -> bool:
        until = flow.outlasts_silence_until(neighbour)
        if goes_on := self._clock.now < until:
            self._outlasting[flow] = until
            self._patience.by(until)
        return goes_on

    def _lose_patience(self) -> None:
        due = [flow for flow, until in self._outlasting.items() if until <= self._clock.now]
        self._outlasting = {flow: until for flow, until in self._outlasting.items() if until > self._clock.now}
        self._patience.by(min(self._outlasting.values(), default=math.inf))
        self._to_update.add([flow for flow in due if flow in self._flows])

    def _note_stop(self, flow: Flow, wiring: Wiring, was_cut_off_running: bool) -> None:
        """A claim holds airtime until a contact reports on it. So after a break, one that none reaches is made anew."""
        if flow.promise.layers:
            wiring.stopped_in = ()
        elif wiring.stopped_in is not None and flow.obstacle is Obstacle.BROKEN:
            unreported = flow.stamps if was_cut_off_running else flow.zones_with_no_contact_so_far()
            if zones := tuple([zone for zone in unreported if zone not in wiring.stopped_in]):
                wiring.stopped_in += zones
                self.listener.on_stopped(flow, zones)
                self._send_route(flow, wiring)

    def _crossing(self, flow: Flow) -> Crossing:
        terms, layers = flow.terms, flow.layers
        stream = terms.home, terms.name, terms.to, terms.port
        hops = next(reversed(flow.opened.path), None), flow.next_hop or ""
        kbps, base_kbps, height = terms.kbps(layers or 1), terms.kbps(1), len(terms.rates)
        return Crossing(*stream, *hops, layers, kbps, terms.borrows, base_kbps, height, unpack(terms.packets))

    def lift_thinning(self) -> None:
        """Lifts all thinning, because the relay is starting afresh."""
        for flow, wiring in self._flows.items():
            self._output_thinning(flow, wiring, None)

    def on_beacons(self, beaconing: frozenset[str]) -> None:
        """A neighbour's silence becomes evidence of a break once its beacons have stopped too."""
        changed, self._beaconing = beaconing ^ self._beaconing, beaconing
        silent = [peer for peer in self._to if peer.name in changed and not peer.alive]
        self._to_update.add([flow for peer in silent for flow in self._to[peer].values()])

    def reroute(self) -> None:
        changed = []
        for flow, wiring in self._flows.items():
            if flow.moved or not wiring.upstream:
                continue
            way = next_hop_of(flow.opened, self.peers.name, self._next_hop, self.max_hops)
            if self._has_moved(flow, way):
                flow.moved = True
                changed.append(flow)
            elif way.next_hop and way.is_unconfirmed != flow.is_unconfirmed:
                flow.is_unconfirmed, wiring.route_is_stale = way.is_unconfirmed, True
                changed.append(flow)
        self._to_update.add(changed)

    # Updates from neighbours

    def on_changes(self, peer: Peer, changes: list[Change]) -> None:
        """Acts on urgent offers at once. Other updates go on worklists, so that no cut waits behind a flood of them."""
        flows = self._to[peer]
        for (kind, _, slot), entry in changes:
            if kind == OFFER and slot in flows and _cannot_wait(flows[slot], entry):
                self._read_downstream(peer, slot)
        self._offers.add((peer, slot) for (kind, _, slot), _ in changes if kind in (OFFER, ROUTE) and slot in flows)
        self._asks.add((peer, slot) for (kind, _, slot), _ in changes if kind in (OPEN, ASK))

    def on_pulse(self, peer: Peer, pulse: Pulse) -> None:
        """Pulses that come late or early have the hop measured again. Its routes' homes must hear of a new delay."""
        self.pulses.on_pulse(peer, pulse)
        if self._told_delays.get(peer) != peer.trips.news_s:
            self._told_delays[peer] = peer.trips.news_s
            self.on_restamped([flow for flow in self._to[peer].values() if self._has_another_delay(flow)])

    def _has_another_delay(self, flow: Flow) -> bool:
        is_route_stale = flow.route is not None and flow.route.delay_ms != flow.onward_delay_ms
        distance = distance_of(len(flow.opened.path) + 1, flow.delay_to_next_hop_ms)
        return is_route_stale or distance != self._flows[flow].distance

    def on_reachability_changed(self, peer: Peer) -> None:
        """Handles a neighbour, or the link to it, coming up or going down."""
        self._to_update.add([*self._to.get(peer, {}).values(), *self._from.get(peer, {}).values()])
        if peer.forgotten:
            self._orphan_all(peer)
        elif Topic.FLOWS in peer.lanes:  # first give it time to say which of its old flows have ended
            Alarm(self._clock, lambda: self._read_all_upstream(peer)).within(2 * peer.retry_s)

    def on_late(self, peer: Peer) -> None:
        if peer.late:
            Alarm(self._clock, lambda: self._update_far_flows(peer)).by(peer.liveness.doubted_at)
        else:
            self._update_far_flows(peer)
            self._to_update.add([flow for flow in self._to.get(peer, {}).values() if flow.awaits_next_hop])
            arriving = self._from.get(peer, {}).values()
            self._to_update.add([flow for flow in arriving if self._flows[flow].cut_off_at < math.inf])

    def _update_far_flows(self, peer: Peer) -> None:
        self._to_update.add([flow for flow in self._to.get(peer, {}).values() if flow.is_far])

    def on_restart(self, peer: Peer) -> None:
        self._orphan_all(peer, is_news=True)

    def _read_all_upstream(self, peer: Peer) -> None:
        self._asks.add([(peer, slot) for kind, _, slot in peer.lane(Topic.FLOWS).mirror.entries if kind == OPEN])

    def _read_upstream(self, peer: Peer, slot: int) -> None:
        """Opens, updates or closes one flow to match the entries of its upstream hop."""
        lane, flows = peer.lane(Topic.FLOWS), self._from[peer]
        opened, ask = lane.mirror.entries.get((OPEN, 0, slot)), lane.mirror.entries.get((ASK, 0, slot))
        if slot in flows and not (opened and opened.serial == flows[slot].opened.serial):
            self._close_from(peer, slot)
        if not (opened and ask and opened.serial == ask.serial) or peer.forgotten:
            return
        if (flow := flows.get(slot)) is None:
            if ask.version <= MAX_FIRST_VERSION and opened.path and self.listener.has_room_for(opened.channel):
                flows[slot] = self.open(opened, ask, lane.feed.put, peer)
                self._count_on_link(peer, opened.distance, 1)
        elif opened != flow.opened and _identity(opened) == _identity(flow.opened):
            if opened.delay_ms != flow.opened.delay_ms:
                self._move_on_link(peer, flow.opened.distance, opened.distance)
            flow.opened, self._flows[flow].route_is_stale = opened, True
            self.listener.on_reopened(flow)
            self.ask(flow, ask)
        elif ask != flow.ask:
            self.ask(flow, ask)

    def _close_from(self, peer: Peer, slot: int) -> None:
        """A hop beyond a break gives up a seat as soon as it has a route again. We keep ours until we have one too."""
        flow = self._from[peer][slot]
        is_a_seat = flow.wish.standing is Standing.ORPHANED and self._flows[flow].cut_off_at < math.inf
        if is_a_seat and not next_hop_of(flow.opened, self.peers.name, self._next_hop, self.max_hops)[0]:
            self._orphan(peer, [slot])
        else:
            self.close(self._detach(peer, slot))

    def _detach(self, peer: Peer, slot: int) -> Flow:
        for kind in OFFER, ROUTE:
            peer.lane(Topic.FLOWS).feed.drop((kind, 0, slot), Urgency.LAZY)
        flow = self._from[peer].pop(slot)
        self._count_on_link(peer, flow.opened.distance, -1)
        return flow

    def _read_downstream(self, peer: Peer, slot: int) -> None:
        """Reads the next hop's entries. If its offer has vanished, it has lost the flow, and the sender must stop."""
        if (flow := self._to[peer].get(slot)) is None:
            return
        wiring, entries = self._flows[flow], peer.lane(Topic.FLOWS).mirror.entries
        offer, route = entries.get((OFFER, 0, slot)), entries.get((ROUTE, 0, slot))
        offer = offer if offer and offer.serial == wiring.serial else None
        route = route if route and route.serial == wiring.serial and route.path[0] == peer.name else None
        if offer != flow.further or route != flow.further_route:
            has_vanished = flow.further is not None and offer is None
            wiring.route_is_stale |= route != flow.further_route
            flow.further, flow.further_route = offer, route
            if route:
                flow.step_kbps = min(flow.step_kbps, route.step_kbps)
            self.update(flow, interrupted=has_vanished)

    def _move_on_link(self, peer: Peer, old_distance: int, distance: int) -> None:
        self._count_on_link(peer, distance, 1)
        self._count_on_link(peer, old_distance, -1)

    def _count_on_link(self, peer: Peer, distance: int, change: int) -> None:
        """Sets the heartbeats of a link, which one more flow crosses at this distance from its home, or one fewer."""
        hops = self._hops[peer]
        hops[distance] += change
        if not hops[distance]:
            del hops[distance]
        peer.set_streams(bool(self._to.get(peer)), bool(self._from.get(peer)), max(hops, default=0))

    # Orphans

    def _orphan_all(self, peer: Peer, is_news: bool = False) -> None:
        """Orphans every flow from a neighbour at once. The rest of the work is deferred, as there may be thousands.

        After a long silence their senders have stalled. After a quick restart the break `is_news` to them too.
        """
        if slots := list(self._from.get(peer, ())):
            self._orphan(peer, slots, is_news)
            self.listener.on_orphans(peer)

    def _orphan(self, peer: Peer, slots: list[int], is_news: bool = False) -> None:
        clock = self._clock
        lapsing: dict[float, list[Flow]] = defaultdict(list)
        for slot in slots:
            flow = self._detach(peer, slot)
            wiring = self._flows[flow]
            self._pass_on_pulses(flow, wiring, None)
            wiring.upstream, wiring.may_be_sending = None, is_news and flow.promise.layers > 0
            self._orphans.setdefault(flow.terms.stream, []).append(flow)
            lapsing[min(wiring.cut_off_at, clock.now) + len(flow.opened.path) * self.peers.hop_s].append(flow)
        for stalled_by, flows in lapsing.items():
            if sending := [flow for flow in flows if self._flows[flow].may_be_sending]:
                Alarm(clock, partial(Worklist(clock, self._release).add, sending)).by(stalled_by + UNHEARD_BREAK_S)
            Worklist(clock, self._keep_seat).add(flows)
            Alarm(clock, partial(Worklist(clock, self._drop_orphan).add, flows)).by(stalled_by + SEAT_S)

    def _keep_seat(self, orphan: Flow) -> None:
        """Reduces an orphan to its seat, though not before its sender has stopped."""
        if orphan not in self._flows:
            return
        if orphan.wish.standing is Standing.APPLYING and not orphan.promise.layers:  # It cannot have been admitted.
            self._drop_orphan(orphan)
            return
        self.update(orphan)
        if not self._flows[orphan].may_be_sending:
            self._release(orphan)

    def _release(self, orphan: Flow) -> None:
        """Its sender has stopped by now, which counts as an answer to our offer.

        A stream that has long ceased to run is owed no seat if it has a new route, so its seat may refuse no start.
        """
        if (wiring := self._flows.get(orphan)) is None:
            return
        wiring.may_be_sending = False
        if wiring.is_replaced:
            self._drop_orphan(orphan)
            return
        is_owed = orphan.wish.standing > Standing.UNCERTAIN and self._clock.now < wiring.idle_since + SEAT_S
        standing = Standing.ORPHANED if is_owed else Standing.UNCERTAIN
        self.update(orphan)
        self.ask(orphan, Ask(0, 0, orphan.promise.version, 0, Wish(standing)))

    def _replace_orphan(self, orphan: Flow) -> None:
        wiring = self._flows[orphan]
        wiring.is_replaced = True
        if not wiring.may_be_sending:
            self._drop_orphan(orphan)

    def _drop_orphan(self, orphan: Flow) -> None:
        if orphan in self._flows:
            siblings = self._orphans[orphan.terms.stream]
            siblings.remove(orphan)
            if not siblings:
                del self._orphans[orphan.terms.stream]
            self.close(orphan)

    # Routes

    def _join_link(self, flow: Flow, wiring: Wiring) -> None:
        peer = self.peers.linked_to(flow.next_hop)
        if not (peer and peer.link):
            return
        is_start_from_another_home = flow.wish.standing is Standing.APPLYING and flow.opened.path
        if len(self._flows) > (MAX_FLOWS if is_start_from_another_home else FLOWS_PER_STREAM * MAX_FLOWS):
            flow.turned_away = Why.BUSY
            return
        flow.target, flow.channel = peer, peer.link.channel
        if not flow.terms.borrows and peer.link.step_share is not None:
            flow.step_kbps = min(int(peer.link.step_share * peer.link.kbps), flow.step_kbps - 1)
        flow.is_last_relay, flow.crosses_a_gap = peer.is_tail, peer.link.is_gap
        wiring.slot, wiring.serial = self._slots[peer].take(), self.next_serial()
        self._to[peer][wiring.slot] = flow
        wiring.distance = len(flow.opened.path) + 1
        self._count_on_link(peer, wiring.distance, 1)

    def _has_evidence_of_a_break(self, flow: Flow) -> bool:
        """The radio's word counts, and the routing daemon's. A silence counts unless the relay may well live."""
        peers = self.peers
        if target := flow.target:
            is_only_unheard = target.name in self._beaconing and target.formats.unreadable is None
            return not (target.link and target.link.kbps and (is_only_unheard or peers.may_be_held_up(target)))
        if flow.next_hop:  # After a pause, its radio may not have listed the link yet.
            return not (peers.follows_a_pause and (peers.linked_to(flow.next_hop) or not peers.by_name))
        return flow.dead_end is not DeadEnd.LOOKING

    def _has_moved(self, flow: Flow, way: Way) -> bool:
        """Whether the flow now has another next hop, or another link to the same one."""
        if (way.next_hop, way.dead_end, way.beyond) != (flow.next_hop, flow.dead_end, flow.beyond):
            return way.dead_end is not DeadEnd.LOOKING or not flow.next_hop
        peer = self.peers.linked_to(flow.next_hop)
        link = flow.target, flow.channel, flow.crosses_a_gap
        return bool(peer and peer.link and link != (peer, peer.link.channel, peer.link.is_gap))

    # Sending updates

    def _send_route(self, flow: Flow, wiring: Wiring) -> None:
        """Sends the flow's stamps both ways. A route that is no longer whole stands, since no offer belongs to it."""
        wiring.route_is_stale = False
        if (peer := flow.target) and not peer.is_tail:
            opened = flow.opened
            path, delay_ms = (*opened.path, self.peers.name), flow.delay_to_next_hop_ms
            stamps = stamps_so_far(opened.stamps, flow.stamps)
            onward = Open(wiring.slot, wiring.serial, flow.terms, path, delay_ms, flow.channel, flow.owner, stamps)
            feed = peer.lane(Topic.FLOWS).feed
            sent = feed.entries.get(onward.key)
            was, wiring.distance = wiring.distance, onward.distance
            if was != wiring.distance:
                self._move_on_link(peer, was, wiring.distance)
            if not sent or (sent.owner, sent.stamps, was) != (flow.owner, stamps, wiring.distance):
                feed.put(onward, Urgency.PROMPT)
        old = flow.route
        flow.find_route(self.next_serial)
        if flow.route is not old and wiring.upstream:
            self._pass_on_pulses(flow, wiring, flow.route.path[1:] if flow.route else None)
            if flow.route:
                wiring.upstream(flow.route, Urgency.PROMPT)

    def _pass_on_pulses(self, flow: Flow, wiring: Wiring, onward: tuple[str, ...] | None) -> None:
        """Has the hop upstream get the pulses of this onward route, in place of those of any earlier one."""
        if flow.sender and onward != wiring.pulsed:
            if onward is not None:
                self.pulses.count_flow(onward, flow.sender, len(flow.opened.path), 1)
            if wiring.pulsed is not None:
                self.pulses.count_flow(wiring.pulsed, flow.sender, len(flow.opened.path), -1)
            wiring.pulsed = onward

    def _send_offer(self, flow: Flow, wiring: Wiring) -> None:
        if wiring.upstream and (offer := flow.offer(wiring.offer is None)) and offer != wiring.offer:
            old, wiring.offer = wiring.offer, offer
            wiring.upstream(offer, offer_urgency(old, offer, flow))

    def _send_ask(self, flow: Flow, wiring: Wiring, target: Peer) -> None:
        if (ask := flow.onward_ask(wiring.slot, wiring.serial)) != wiring.ask:
            urgency = ask_urgency(wiring.ask, ask, flow, has_company=len(self._flows) > 1)
            target.lane(Topic.FLOWS).feed.put(ask, urgency)
            wiring.ask = ask

    def _output_thinning(self, flow: Flow, wiring: Wiring, layers: int | None) -> None:
        """A sender that has yet to hear of its preemption loses its base layer only for a limited time."""
        if layers != 0:
            wiring.dropped_until = math.inf
        elif wiring.dropped_until == math.inf:
            wiring.dropped_until = self._clock.now + LONGEST_DROP_S
            Alarm(self._clock, partial(self.update_soon, flow)).by(wiring.dropped_until)
        elif self._clock.now >= wiring.dropped_until:
            layers = 1
        if layers != wiring.thinned and flow.next_hop:
            terms = flow.terms
            kbps = None if layers is None else terms.kbps(layers)
            self._outputs.append(Thin(terms.home, terms.name, terms.to, terms.port, flow.next_hop, layers, kbps))
            wiring.thinned = layers


def _identity(opened: Open) -> tuple[object, ...]:
    """Returns what may not change in a flow's life."""
    return opened.path, opened.channel, opened.terms


def _cannot_wait(flow: Flow, offer: Offer | None) -> bool:
    """Whether the next hop's offer has vanished, or brings a cut or a break."""
    return offer is None or offer_urgency(flow.further, offer, flow) >= Urgency.URGENT
