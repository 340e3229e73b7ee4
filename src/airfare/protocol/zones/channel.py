"""A relay on one channel: which steward it has, whether it is one, and which zones it is a member of.

Its own steward is the most senior within reach. If it has none, or is itself more senior, it becomes one. None of this
matters to safety: a relay may leave any zone at any time, as long as it then stamps all its flows anew.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from random import Random
from typing import Protocol

from airfare.protocol.clock import Alarm, VitalAlarm
from airfare.protocol.encoding import TAG_BITS
from airfare.protocol.flows.flow import Flow
from airfare.protocol.flows.transit import Transit
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.slots import Slots
from airfare.protocol.wire import Obstacle, Standing
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.courier import Courier
from airfare.protocol.zones.debts import Debts
from airfare.protocol.zones.guard import Guard
from airfare.protocol.zones.mail import Mailbox
from airfare.protocol.zones.membership import Membership
from airfare.protocol.zones.messages import LinkNews, Role, Seniority, Settled
from airfare.protocol.zones.neighbourhood import Neighbourhood
from airfare.protocol.zones.notices import Notices
from airfare.protocol.zones.prices import LinkPrices
from airfare.protocol.zones.routes import Routes, Zone
from airfare.protocol.zones.steward import Steward


class Host(Protocol):
    """What the channels of a relay share."""

    transit: Transit
    routes: Routes
    prices: LinkPrices
    rng: Random
    courier: Courier
    debts: Debts
    seniority: Seniority
    is_too_slow: bool  # for a steward's work

    def take_office(self, channel: int, seniority: Seniority) -> Zone: ...

    def leave_office(self, zone: Zone) -> None: ...

    def steward_of(self, office: Zone) -> Steward: ...

    def connect(self, zone: Zone) -> Mailbox: ...

    def disconnect(self, zone: Zone) -> None: ...


class Channel:
    def __init__(self, host: Host, number: int, slot: int) -> None:
        self.number = number
        self.neighbourhood = Neighbourhood(host.transit.peers, number, slot, self.review_soon)
        self.own: Zone | None = None  # the zone that owns our links
        self.memberships: dict[int, Membership] = {}  # by zone
        self.guards: dict[Peer, Guard] = {}  # of the busy links
        self._host, self._transit, self._clock = host, host.transit, host.transit.peers.clock
        self._zones = host.routes.by_channel[number]
        self._office: Zone | None = None  # the zone of which we are the steward
        self._era = 0
        self._stands_in_until = -math.inf
        self._warned_of: set[Peer] = set()
        # The zones that we join again only once their stewards have answered. Stale routes outlive a dead steward.
        self._failed: deque[int] = deque(maxlen=c.MAX_FAILED_ZONES)
        self._slots, self._guard_in = Slots(), dict[int, Guard]()
        self._eligible_since = math.inf  # since when no steward senior to us has been within reach
        self._may_revise_at = -math.inf  # a leaky bucket
        self._alarm = Alarm(self._clock, self._review)
        self._notices_alarm = VitalAlarm(
            self._clock, lambda: self.notices.review(self.neighbourhood.heard, self.guards)
        )
        self.notices = Notices(self._clock, number, slot, self.review_notices)

    def review_soon(self) -> None:
        self._alarm.hurry()

    def review_notices(self) -> None:
        self._notices_alarm.within(0)

    def stand_in(self) -> None:
        """Makes this relay the steward of its own links for long enough to end an overload, whoever else is one."""
        if self._clock.now >= self._stands_in_until:  # A review can call this again, so only the first asks for one.
            self.review_soon()
        self._stands_in_until = self._clock.now + c.STAND_IN_S

    def on_settled_in_time(self, peer: Peer) -> None:
        if self._office:
            self._host.steward_of(self._office).on_settled_in_time(peer.tag)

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
        for zone, membership in self.memberships.items():
            if membership.claims_flows:
                self.stamp(flow, zone)

    def stamp(self, flow: Flow, zone: int) -> None:
        self.memberships[zone].stamp(flow, self._era)

    def remove(self, flow: Flow) -> None:
        for membership in self.memberships.values():
            if membership.claims_flows:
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
            self.guards[peer] = self._guard_in[slot] = Guard(self._transit, peer, self.number, slot, self)
        return self.guards[peer]

    def report(self, guard: Guard) -> None:
        """Reports a link in the zones of which either end is a member."""
        peer, prices = guard.peer, self._host.prices
        to = [each for each in self.memberships.values() if each.claims_flows or each.zone.role_of(peer)]
        guard.report(to, self.neighbourhood.share_of_link_to(peer), prices.of(self.number, peer))
        if guard.outgoing:
            prices.on_busy(self.number, peer)
        else:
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
        around = self.neighbourhood
        is_in_a_crowd = around.is_crowded_without_newcomers if self._is_recovering else around.is_crowded
        for zone in self._zones.values():
            if self._is_recovering and zone.steward == self._transit.peers.name and not zone.is_ours:
                routes.note_end(zone.id)  # It is our term from before the restart.
            zone.choose_route(routes.address, is_in_a_crowd)
        if self.own and not self.own.is_ours:
            self._heed_warnings(self.own)
        has_left = self._leave_failed_zones()
        had, self.own = self.own, self._elect()
        has_left |= self._leave_failed_zones()
        joined = self._join_zones()
        if has_left or (self.own is not had and any(guard.outgoing for guard in self.guards.values())):
            self._era += 1
            self._stamp_all([each for each in self.memberships.values() if each.claims_flows])
        elif joined:
            self._stamp_all(joined)
        for membership in self.memberships.values():
            membership.is_owner = membership.zone is self.own
            membership.is_outranked = self.own is not None and self.own.seniority > membership.zone.seniority
            membership.send_card(self.neighbourhood, is_busy=bool(self.guards))
        for guard in list(self.guards.values()):
            self.report(guard)
        for zone in list(self._zones.values()):
            zone.is_feared_late = False
            self._announce(zone)
            if not (zone.route or zone.heard or zone.id in self.memberships):
                routes.remove(zone)

    @property
    def _is_recovering(self) -> bool:
        """Whether starts may have waited for our restart, and so have no time to wait for a newcomer or a steward."""
        return self._clock.now < self._host.debts.recovers_until

    def _heed_warnings(self, zone: Zone) -> None:
        """On slow hops there is no time to wait for a steward that seems dead, or for a distant one to meet a stranger.

        So a relay warns its neighbours of either, and those whose streams do not cross the steward turn to another.
        """
        around = self.neighbourhood
        causes = [peer for peer in around.partners if peer.name == zone.steward and not peer.alive]
        if self.guards and zone.delay_s > c.DISTANT_S:
            distant = [each for each in self._zones.values() if each.delay_s > c.DISTANT_S]
            rivals = [peer for each in distant for peer in self._anchors_in_earshot(each)]
            causes += [peer for peer in rivals if not (around.has_lasted(peer) or zone.role_of(peer))]
        is_new = any(not peer.trips.fast for peer in causes if peer not in self._warned_of)
        self._warned_of, zone.warnings = set(causes), zone.warnings + is_new
        is_warned = is_new or zone.is_feared_late
        if (membership := self.memberships.get(zone.id)) and (is_warned or membership.is_doubted):
            for guard in self.guards.values():
                if guard.has_exposed_flows(membership) and (is_warned or guard.awaits(membership)):
                    membership.expect_receipt(c.URGENT_PATIENCE_S)  # so that we do not go back to a dead steward
                    self.stand_in()

    def _leave_failed_zones(self) -> bool:
        """Returns whether we were a member of any."""
        leaving = [each for each in self.memberships.values() if each.has_failed or each.has_lost_its_route()]
        for membership in leaving:
            zone = membership.zone
            membership.close()
            self._host.disconnect(zone)
            del self.memberships[zone.id]
            if membership.is_doubted and zone.id not in self._failed:
                self._failed.append(zone.id)
        return any(each.is_member for each in leaving)

    def _forget_failures(self) -> None:
        """Lets us join those zones again whose stewards have answered since."""
        for zone, membership in self.memberships.items():
            if membership.is_answered and zone in self._failed:
                self._failed.remove(zone)

    def _is_trusted(self, zone: Zone) -> bool:
        membership = self.memberships.get(zone.id)
        return zone.route is not None and zone.id not in self._failed and not (membership and membership.is_doubted)

    def _elect(self) -> Zone | None:
        """Takes or leaves office if the time has come, and returns the zone that is to own our links."""
        if self._clock.now < self._stands_in_until and not (self._office and not self._office.route):
            self._alarm.by(self._stands_in_until)
            self._office = self._office or self._host.take_office(self.number, self._stand_ins_seniority())
            return self._office
        self._forget_failures()
        if self._must_stay_in_office():
            self._alarm.within(c.STAY_CHECK_S)
            return self._office
        others = [zone for zone in self._zones.values() if self._is_trusted(zone) and not zone.is_ours]
        best = max((zone for zone in others if zone.reach_left >= 0), key=lambda zone: zone.seniority, default=None)
        office = self._office
        is_outranked = best is not None and (
            best.seniority > office.seniority if office else not _is_far_senior(self._host.seniority, best.seniority)
        )
        if office and (is_outranked or not office.route or (self._host.is_too_slow and self._must_resign(office))):
            self._host.leave_office(office)
            self._office = None
        self._eligible_since = math.inf if is_outranked else min(self._eligible_since, self._clock.now)
        if self.neighbourhood.partners and not (is_outranked or self._office):
            due = self._eligible_since + (c.TAKEOVER_S if best and not self._awaits_its_streams else self._election_s())
            pace = self._transit.peers.pace
            if best and (pace.is_behind or pace.is_overworked):  # It has no time for the work that another is doing.
                due = max(due, self._clock.now + self._host.rng.uniform(c.TAKEOVER_S, c.LATEST_TAKEOVER_S))
            if self._clock.now >= due or (best and self._must_reunite(best)):
                self._office = self._host.take_office(self.number, self._host.seniority)
            else:
                self._alarm.by(due)
        return self._office or best

    def _must_stay_in_office(self) -> bool:
        """Whether we have stood in, and streams wait for their base layers nearby.

        The end of a zone begins a new era for all its members, and a distant steward takes seconds to call the roll
        again. If stand-ins came and went more often than that, those streams would wait for as long as the air fades.
        """
        office, may_stay = self._office, self._clock.now < self._stands_in_until + c.LONGEST_STAY_S
        return (
            may_stay
            and office is not None
            and office.route is not None
            and self._host.steward_of(office).has_waiting_streams
        )

    def _must_resign(self, office: Zone) -> bool:
        """Whether a slow relay took office before it was. Past its limit it stays, or claiming anew would swamp it."""
        return office.seniority[0] > 0 and len(self._transit) <= self._transit.most_streams

    def _stand_ins_seniority(self) -> Seniority:
        """A stand-in outranks no steward, since that one would lose its office, and its books with it."""
        known = [zone.seniority for zone in self._zones.values() if not zone.has_ended]
        return min([self._host.seniority, *[(radios, links, max(tag - 1, 0)) for radios, links, tag in known]])

    @property
    def _awaits_its_streams(self) -> bool:
        """Whether admitted streams cross us, and none has resumed. A later takeover would make them begin again."""
        flows = self._flows()
        return not any(flow.layers for flow in flows) and any(flow.wish.standing >= Standing.ADMITTED for flow in flows)

    def _must_reunite(self, best: Zone) -> bool:
        """Whether we are a hub whose streams have yet to resume, and roofs have split our village into small zones.

        That happens in a power cut, since roofs are back first. Streams resume slowly across several zones, and a hub
        that is busy with them would take over just in time to make them all begin again.
        """
        is_owed_streams = self._is_recovering and any(guard.owed_kbps for guard in self.guards.values())
        return best.seniority[0] == 1 < self._host.seniority[0] and (is_owed_streams or self._awaits_its_streams)

    def _election_s(self) -> float:
        """Returns how long to wait for a senior relay to take office. The waits differ, so that few take it at once."""
        outgoing = (flow for guard in self.guards.values() for flow in guard.outgoing)
        if any(flow.obstacle is not Obstacle.BROKEN for flow in outgoing):
            return c.HASTY_ELECTION_S
        radios, links, tag = self._host.seniority
        if radios > 1:  # In a village, most relays have a second radio.
            return c.HUB_ELECTION_S + c.HUB_SPREAD_S / (links + tag / (1 << TAG_BITS))
        return c.ELECTION_S + c.ELECTION_SPREAD_S * (3 - tag / (1 << TAG_BITS)) / (2 + links)

    def _join_zones(self) -> list[Membership]:
        """Begins a session with each steward that needs to hear from us. Returns those that need new stamps.

        A relay that has only just come into earshot of a zone is a visitor there. It can leave again without a new era,
        so hearing that comes and goes does not keep voiding the permits of its own zone. But a visitor keeps starts
        waiting, so a relay that has just restarted joins at once.
        """
        joined, owners = [], set(self._owners())
        for zone in self._zones.values():
            if not zone.route:
                continue
            membership = self.memberships.get(zone.id)
            anchors = [] if membership and membership.is_member else self._anchors_in_earshot(zone)
            is_rival = any(self._is_recovering or self.neighbourhood.has_lasted(peer) for peer in anchors)
            must_join = zone is self.own or zone.id in owners or is_rival or self._is_sought_in(zone)
            if membership is None and (must_join or anchors or any(map(zone.role_of, self.guards))):
                mailbox = self._host.connect(zone)
                membership = Membership(zone, mailbox, self._transit, self._host.rng, self._host.courier, self)
                self.memberships[zone.id] = membership
            if membership and not membership.is_member and zone.id not in self._failed:
                if must_join:
                    membership.join()
                    joined.append(membership)
                elif anchors and not membership.claims_flows:
                    membership.claims_flows = True
                    joined.append(membership)
            if membership and membership.is_member and zone.id in owners:
                membership.is_anchor = True
        return joined

    def _owners(self) -> Iterator[int]:
        """Yields the zones that own our busy links. The newest flow of an incoming link has the latest word on that."""
        for guard in self.guards.values():
            if (guard.outgoing or guard.owed_kbps) and self.own:  # So rivals have joined when its streams come back.
                yield self.own.id
            if guard.incoming:
                yield next(reversed(guard.incoming)).opened.owner

    def _is_sought_in(self, zone: Zone) -> bool:
        return self._transit.peers.tag in zone.sought or self.neighbourhood.is_partner_of_any(zone.sought)

    def _anchors_in_earshot(self, zone: Zone) -> list[Peer]:
        heard = self.neighbourhood.heard
        return [peer for peer, each in zone.heard.items() if each.role is Role.ANCHOR and peer in heard]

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
        if membership and membership.claims_flows:
            role = Role.ANCHOR if membership.is_anchor else Role.MEMBER
        reach = c.MAX_MAIL_HOPS if zone.route and zone.route.seeks_far else c.SEARCH_HOPS
        search_hops = reach if role and self.neighbourhood.hears_any(zone.sought) else zone.search_hops()
        audience: Iterable[Peer] = ()
        if zone.id not in self._failed:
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
        """Limits changes of routes, because they cause the losses and delays that change routes again."""
        now = self._clock.now
        if now < self._may_revise_at:
            self._alarm.by(self._may_revise_at)
            return False
        self._may_revise_at = max(self._may_revise_at, now - c.REVISION_BURST_S)
        self._may_revise_at += min(readers * c.REVISION_S, c.REVISION_BURST_S)
        return True


def _is_far_senior(ours: Seniority, theirs: Seniority) -> bool:
    """Whether a relay would make so much better a steward that it should take over."""
    radios, links, _ = ours
    return ours > theirs and (radios > theirs[0] or links >= 2 * theirs[1])
