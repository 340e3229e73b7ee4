"""The flows that cross a relay, and how they are joined from hop to hop."""

from collections.abc import Callable
from itertools import count
from typing import TypeVar

from airfare.model.stream import MAX_HOPS
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import MAX_FLOWS, ROUND_TRIP_S
from airfare.protocol.guarding.flow import Flow, Upstream
from airfare.protocol.guarding.guard import Guard
from airfare.protocol.ports import NextHop, Output
from airfare.protocol.transport.feed import Change, Urgency, free_slot
from airfare.protocol.transport.peers import Peer, Peers
from airfare.protocol.wire import Ask, Forecast, Kind, Offer, Open, Route, Topic

REPORTS = (Kind.OFFER, Kind.ROUTE, Kind.FORECAST)

_Report = TypeVar("_Report")


class Transit:
    def __init__(self, peers: Peers, guard: Callable[[int], Guard], next_hop: NextHop, outputs: list[Output]) -> None:
        self.peers, self.name, self.clock, self.outputs = peers, peers.name, peers.clock, outputs
        self._guard, self.next_hop = guard, next_hop
        self._serials = count(1)
        self.flows: dict[Flow, None] = {}
        self._from: dict[Peer, dict[int, Flow]] = {}  # by the upstream hop's slot
        self._to: dict[Peer, dict[int, Flow]] = {}  # by ours

    def open(self, opened: Open, ask: Ask, upstream: Upstream) -> Flow:
        flow = Flow(self, opened, ask, upstream)
        self.flows[flow] = None
        flow.next_hop = self._route(flow)
        peer = self.peers.by_name.get(flow.next_hop or "")
        if peer and peer.link and len(self.flows) <= MAX_FLOWS:
            slot = free_slot(self._to.setdefault(peer, {}))
            self._to[peer][slot] = flow
            flow.lay(self._guard(peer.link.channel), peer, slot, next(self._serials))
        flow.begin()
        return flow

    def close(self, flow: Flow) -> None:
        del self.flows[flow]
        if flow.link:
            del self._to[flow.link.peer][flow.slot]
        flow.close()

    def abandon(self) -> None:
        for flow in self.flows:
            flow.thin(None)

    def reroute(self) -> None:
        for flow in self.flows:
            if not flow.moved and (self._route(flow) != flow.next_hop or self._relinked(flow)):
                flow.moved = True
                flow.update()

    def on_changes(self, peer: Peer, changes: list[Change]) -> None:
        entries = peer.lane(Topic.FLOWS).replica.entries
        for (kind, _, slot), _ in changes:
            if kind in (Kind.OPEN, Kind.ASK):
                self._follow(peer, slot)
            elif flow := self._to.get(peer, {}).get(slot):
                offer, route, forecast = (entries.get((each, 0, slot)) for each in REPORTS)
                flow.on_below(_only(Offer, offer), _only(Route, route), _only(Forecast, forecast))

    def on_reach(self, peer: Peer) -> None:
        """A neighbour, or the link to it, has come or gone."""
        for flow in self._to.get(peer, {}).values():
            flow.check()
            flow.update()
        for flow in self._from.get(peer, {}).values():
            if not peer.alive:
                flow.fail()
            else:
                flow.check()
            flow.update()
        if peer.forgotten:
            self._follow_all(peer)
        elif (Topic.FLOWS, 0) in peer.lanes:  # once it has had time to say which of its old flows have ended
            Alarm(self.clock, lambda: self._follow_all(peer)).within(2 * ROUND_TRIP_S)

    def on_late(self, peer: Peer) -> None:
        for flow in self._to.get(peer, {}).values():
            flow.update()

    def on_restart(self, peer: Peer) -> None:
        for flow in self._to.get(peer, {}).values():
            if flow.hold:
                flow.fail()
            flow.update()

    def _route(self, flow: Flow) -> str | None:
        next_hop = self.next_hop(flow.terms.to)
        if next_hop == self.name:
            return next_hop if flow.hops else None
        return None if flow.hops >= MAX_HOPS or next_hop in flow.opened.path else next_hop

    def _relinked(self, flow: Flow) -> bool:
        """Is there now a link to its next hop, other than the one that it was laid on?"""
        peer = self.peers.by_name.get(flow.next_hop or "")
        return bool(peer and peer.link and not (flow.guard and flow.guard.linkstate.channel == peer.link.channel))

    def _follow_all(self, peer: Peer) -> None:
        if lane := peer.lanes.get((Topic.FLOWS, 0)):
            for slot in [slot for kind, _, slot in lane.replica.entries if kind == Kind.OPEN]:
                self._follow(peer, slot)

    def _follow(self, peer: Peer, slot: int) -> None:
        """Brings one flow into line with what its upstream hop says."""
        lane, flows = peer.lane(Topic.FLOWS), self._from.setdefault(peer, {})
        opened, ask = (lane.replica.entries.get((kind, 0, slot)) for kind in (Kind.OPEN, Kind.ASK))
        flow = flows.get(slot)
        if flow and (peer.forgotten or opened != flow.opened):
            self.close(flows.pop(slot))
            for kind in REPORTS:
                lane.feed.drop((kind, 0, slot), Urgency.LAZY)
            flow = None
        if isinstance(opened, Open) and isinstance(ask, Ask) and opened.flow == ask.flow and not peer.forgotten:
            if flow is None:
                flows[slot] = self.open(opened, ask, lane.feed.put)
            elif ask != flow.ask:
                flow.on_ask(ask)


def _only(kind: type[_Report], entry: object) -> _Report | None:
    return entry if isinstance(entry, kind) else None
