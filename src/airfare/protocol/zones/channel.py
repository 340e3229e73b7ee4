"""A relay on one channel: which steward it has, whether it is one, and which zones it is a member of.

Its own steward is the most senior within reach. If it has none, or is itself more senior, it becomes one. None of this
matters to safety: a relay may leave any zone at any time, as long as it then stamps all its flows anew.
"""

import math
from collections.abc import Iterable, Iterator
from random import Random
from typing import Protocol

from airfare.protocol.clock import Alarm
from airfare.protocol.encoding import TAG_BITS
from airfare.protocol.flows.flow import Flow
from airfare.protocol.flows.transit import Transit
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.slots import Slots
from airfare.protocol.wire import Obstacle
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.debts import Debts
from airfare.protocol.zones.guard import Guard
from airfare.protocol.zones.mail import Mailbox
from airfare.protocol.zones.membership import Membership
from airfare.protocol.zones.messages import LinkNews, Role, Seniority, Settled
from airfare.protocol.zones.neighbourhood import Neighbourhood
from airfare.protocol.zones.partners import PartnerDigests
from airfare.protocol.zones.prices import LinkPrices
from airfare.protocol.zones.routes import Routes, Zone


class Host(Protocol):
    """What the channels of a relay share."""

    transit: Transit
    routes: Routes
    prices: LinkPrices
    rng: Random
    seniority: Seniority

    def take_office(self, channel: int) -> Zone: ...

    def leave_office(self, zone: Zone) -> None: ...

    def connect(self, zone: Zone) -> Mailbox: ...

    def disconnect(self, zone: Zone) -> None: ...


class Channel:
    def __init__(self, host: Host, number: int, slot: int, digests: PartnerDigests) -> None:
        self.number = number
        self.neighbourhood = Neighbourhood(host.transit.peers, number, slot, digests, self.review_soon)
        self.own: Zone | None = None  # the zone that owns our links
        self.memberships: dict[int, Membership] = {}  # by zone
        self.guards: dict[Peer, Guard] = {}  # of the busy links
        self._host, self._transit, self._clock = host, host.transit, host.transit.peers.clock
        self._zones = host.routes.by_channel[number]
        self._office: Zone | None = None  # the zone of which we are the steward
        self._era = 0
        self._failed: set[Zone] = set()  # those that we join again only once their stewards have answered
        self._slots, self._guard_in = Slots(), dict[int, Guard]()
        self._eligible_since = math.inf  # since when no steward senior to us has been within reach
        self._may_revise_at = -math.inf  # a leaky bucket
        self._alarm = Alarm(self._clock, self._review)

    @property
    def _is_on_the_air(self) -> bool:
        """Whether control traffic takes airtime from video, as it does wherever the radio hears real beacons."""
        return self.neighbourhood.survey.proves_life

    def review_soon(self) -> None:
        self._alarm.hurry()

    def rejoin(self, zone: Zone) -> None:
        """Begins another session, because the steward has given this one up."""
        self.memberships[zone.id].has_failed = True
        self.review_soon()

    # Flows

    def add(self, flow: Flow) -> None:
        """Claims a flow that arrives or leaves on this channel, in every zone of which we are a member."""
        if flow.sender and flow.opened.channel == self.number:
            guard = self.guard_of(flow.sender)
            guard.incoming[flow] = None
            self.note_owner(flow.opened.owner)
            if len(guard.incoming) == 1:
                self._on_busy(guard)
        if flow.target and flow.channel == self.number:
            guard = self.guard_of(flow.target)
            guard.outgoing[flow] = None
            flow.owner = self.own.id if self.own else 0
            self.note_owner(flow.owner)
            if len(guard.outgoing) == 1:
                self._on_busy(guard)
        self.stamp(flow)

    def stamp(self, flow: Flow) -> None:
        for membership in self.memberships.values():
            if membership.is_member:
                membership.stamp(flow, self._era)

    def remove(self, flow: Flow) -> None:
        for membership in self.memberships.values():
            if membership.is_member:
                membership.release(flow)
        for peer in flow.sender, flow.target:
            if peer and (guard := self.guards.get(peer)):
                guard.remove(flow)
                if not guard.outgoing:
                    self.report(guard)

    def note_owner(self, zone: int) -> None:
        """Takes in that this zone owns a busy link of ours."""
        if not (zone in self.memberships and self.memberships[zone].is_anchor):
            self.review_soon()

    def _flows(self) -> dict[Flow, None]:
        return {flow: None for guard in self.guards.values() for flow in (*guard.incoming, *guard.outgoing)}

    # Links

    def guard_of(self, peer: Peer) -> Guard:
        if peer not in self.guards:
            slot = self._slots.take()
            self.guards[peer] = self._guard_in[slot] = Guard(self._transit, peer, self.number, slot, self.review_soon)
        return self.guards[peer]

    def report(self, guard: Guard) -> None:
        """Reports a link in the zones of which either end is a member."""
        peer, prices = guard.peer, self._host.prices
        to = [each for each in self.memberships.values() if each.is_member or each.zone.role_of(peer)]
        guard.report(to, self.neighbourhood.share_of_link_to(peer), prices.of(self.number, peer))
        if not guard.outgoing:
            prices.on_idle(self.number, peer)
        if guard.is_idle:
            del self.guards[peer], self._guard_in[guard.slot]
            self._slots.give_back(guard.slot)

    def set_debts(self, debts: Debts) -> None:
        for peer in dict.fromkeys([*self.guards, *self.neighbourhood.partners]):
            owed_kbps = debts.owed_on_link_to(peer) if peer in self.neighbourhood.partners else None
            if owed_kbps or peer in self.guards:
                self.guard_of(peer).owed_kbps = owed_kbps
        self.review_soon()

    def on_link_mail(self, membership: Membership, entry: Settled | LinkNews) -> None:
        if guard := self._guard_in.get(entry.slot):
            guard.on_mail(membership, entry)
            if isinstance(entry, LinkNews) and guard.outgoing and (price := guard.price) is not None:
                self._host.prices.set(self.number, guard.peer, price)

    def _on_busy(self, guard: Guard) -> None:
        self.report(guard)
        if any(zone.role_of(guard.peer) and zone.id not in self.memberships for zone in self._zones.values()):
            self.review_soon()

    # Stewards

    def _review(self) -> None:
        routes = self._host.routes
        for zone in self._zones.values():
            zone.choose_route(routes.address, self.neighbourhood.is_crowded, self._is_on_the_air)
        has_left = self._leave_failed_zones()
        had, self.own = self.own, self._elect()
        has_left |= self._leave_failed_zones()
        joined = self._join_zones()
        if has_left or (self.own is not had and any(guard.outgoing for guard in self.guards.values())):
            self._era += 1
            self._stamp_all([each for each in self.memberships.values() if each.is_member])
        elif joined:
            self._stamp_all(joined)
        for membership in self.memberships.values():
            membership.is_owner = membership.zone is self.own
            membership.is_senior = membership.zone.seniority > self._host.seniority
            membership.is_outranked = self.own is not None and self.own.seniority > membership.zone.seniority
            membership.send_card(self.neighbourhood, is_busy=bool(self.guards))
        for guard in list(self.guards.values()):
            self.report(guard)
        for zone in list(self._zones.values()):
            self._announce(zone)
            if not (zone.route or zone.heard or zone.id in self.memberships):
                self._failed.discard(zone)
                routes.remove(zone)

    def _leave_failed_zones(self) -> bool:
        """Returns whether we were a member of any."""
        leaving = [each for each in self.memberships.values() if each.has_failed or each.has_lost_its_route()]
        for membership in leaving:
            zone = membership.zone
            membership.close()
            self._host.disconnect(zone)
            del self.memberships[zone.id]
            if membership.is_doubted and zone.id in self._zones:
                self._failed.add(zone)
        return any(each.is_member for each in leaving)

    def _is_trusted(self, zone: Zone) -> bool:
        membership = self.memberships.get(zone.id)
        if membership and membership.is_answered:
            self._failed.discard(zone)
        return zone.route is not None and zone not in self._failed and not (membership and membership.is_doubted)

    def _elect(self) -> Zone | None:
        """Takes or leaves office if the time has come, and returns the zone that is to own our links."""
        others = [zone for zone in self._zones.values() if self._is_trusted(zone) and not zone.is_ours]
        best = max((zone for zone in others if zone.reach_left >= 0), key=lambda zone: zone.seniority, default=None)
        office = self._office
        is_outranked = best is not None and (
            best.seniority > office.seniority if office else not _is_far_senior(self._host.seniority, best.seniority)
        )
        if office and (is_outranked or not office.route):
            self._host.leave_office(office)
            self._office = None
        self._eligible_since = math.inf if is_outranked else min(self._eligible_since, self._clock.now)
        if self.neighbourhood.partners and not (is_outranked or self._office):
            due = self._eligible_since + (c.TAKEOVER_S if best else self._election_s())
            if self._clock.now >= due:
                self._office = self._host.take_office(self.number)
            else:
                self._alarm.by(due)
        return self._office or best

    def _election_s(self) -> float:
        """Returns how long to wait for a senior relay to take office. The waits differ, so that few take it at once."""
        outgoing = (flow for guard in self.guards.values() for flow in guard.outgoing)
        if any(flow.obstacle is not Obstacle.BROKEN for flow in outgoing):
            return c.HASTY_ELECTION_S
        radios, links, tag = self._host.seniority
        if radios > 1 and self._is_on_the_air:  # In a village, most relays have a second radio.
            return c.HUB_ELECTION_S + c.HUB_SPREAD_S / (links + tag / (1 << TAG_BITS))
        return (
            c.HUB_ELECTION_S
            if radios > 1
            else c.ELECTION_S + c.ELECTION_SPREAD_S * (3 - tag / 2**TAG_BITS) / (2 + links)
        )

    def _join_zones(self) -> list[Membership]:
        """Begins a session with each steward that needs to hear from us. Returns those in which we are new members."""
        joined, owners = [], set(self._owners())
        for zone in self._zones.values():
            if not zone.route:
                continue
            must_join = zone is self.own or zone.id in owners or self._is_summoned(zone)
            membership = self.memberships.get(zone.id)
            if membership is None and (must_join or any(map(zone.role_of, self.guards))):
                mailbox = self._host.connect(zone)
                membership = self.memberships[zone.id] = Membership(zone, mailbox, self._transit, self._host.rng, self)
            if membership and must_join and not membership.is_member and zone not in self._failed:
                membership.join()
                joined.append(membership)
            if membership and membership.is_member and zone.id in owners:
                membership.is_anchor = True
        return joined

    def _owners(self) -> Iterator[int]:
        """Yields the zones that own our busy links. The newest flow of an incoming link has the latest word on that."""
        for guard in self.guards.values():
            if guard.outgoing and self.own:
                yield self.own.id
            if guard.incoming:
                yield next(reversed(guard.incoming)).opened.owner

    def _is_summoned(self, zone: Zone) -> bool:
        if self._transit.peers.tag in zone.sought or self.neighbourhood.is_partner_of_any(zone.sought):
            return True
        anchors = (peer for peer, each in zone.heard.items() if each.role is Role.ANCHOR)
        return any(peer in self.neighbourhood.heard for peer in anchors)

    def _stamp_all(self, memberships: Iterable[Membership]) -> None:
        flows = self._flows()
        for guard in self.guards.values():
            for flow in guard.outgoing:
                flow.owner = self.own.id if self.own else 0
        for membership in memberships:
            for flow in flows:
                membership.stamp(flow, self._era)
        self._transit.on_restamped(flows)

    def _announce(self, zone: Zone) -> None:
        """Passes a route on to those who may choose its steward or have to join it, and to everyone during a search."""
        membership, role = self.memberships.get(zone.id), Role.OUTSIDER
        if membership and membership.is_member:
            role = Role.ANCHOR if membership.is_anchor else Role.MEMBER
        search_hops = c.SEARCH_HOPS if role and self.neighbourhood.hears_any(zone.sought) else zone.search_hops()
        audience: Iterable[Peer] = ()
        if zone not in self._failed:
            audience = (
                self._transit.peers
                if search_hops
                else self.neighbourhood.lately_heard
                if role or zone.reach_left > 0
                else ()
            )
        if self._transit.peers.pace.is_in_crowded_air:  # A search then leaves the channel only by links.
            audience = [peer for peer in audience if peer.link or self.number in peer.channels or peer in zone.heard]
        zone.announce(audience, self._host.routes.address, role, search_hops, self._may_revise)

    def _may_revise(self, readers: int) -> bool:
        """Limits changes of routes, because on real air they cause the losses and delays that change routes again."""
        now = self._clock.now
        if self._is_on_the_air and now < self._may_revise_at:
            self._alarm.by(self._may_revise_at)
            return False
        self._may_revise_at = max(self._may_revise_at, now - c.REVISION_BURST_S)
        self._may_revise_at += min(readers * c.REVISION_S, c.REVISION_BURST_S)
        return True


def _is_far_senior(ours: Seniority, theirs: Seniority) -> bool:
    """Whether a relay would make so much better a steward that it should take over."""
    radios, links, _ = ours
    return ours > theirs and (radios > 1 or links >= 2 * theirs[1])
