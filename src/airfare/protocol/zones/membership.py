"""A relay's session with one steward: what it reports, and how long it waits before it gives the steward up."""

import math
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Protocol

from msgspec.structs import replace

from airfare.model.ladder import MAX_LAYERS
from airfare.protocol.clock import Alarm
from airfare.protocol.flows.flow import Flow
from airfare.protocol.flows.messages import FREE, Permit
from airfare.protocol.flows.stamps import STAMP_BITS, VISITORS_MARK, Stamp
from airfare.protocol.flows.transit import Transit
from airfare.protocol.transport.feed import Change, Urgency
from airfare.protocol.transport.message import address_of
from airfare.protocol.transport.slots import Slots
from airfare.protocol.wire import Obstacle, Standing
from airfare.protocol.worklist import Worklist
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.courier import Courier
from airfare.protocol.zones.mail import Mailbox, RemoteMailbox
from airfare.protocol.zones.messages import (
    CLAIM,
    LEAD,
    Answer,
    Call,
    Card,
    Claim,
    Lead,
    LinkNews,
    Page,
    Settled,
    Spread,
)
from airfare.protocol.zones.neighbourhood import Neighbourhood
from airfare.protocol.zones.routes import Zone


class MembershipListener(Protocol):
    def on_link_mail(self, membership: "Membership", entry: Settled | LinkNews) -> None: ...

    def review_soon(self) -> None:
        """`is_doubted`, `has_failed` or `is_answered` has changed."""


@dataclass(eq=False, slots=True)
class _Claimed:
    """What the steward has been told of one flow."""

    flow: Flow
    stamp: Stamp
    claim: Claim
    first_tenure: int  # a permit for an earlier one was meant for another flow in this slot
    lead: Lead | None = None


class Membership:
    def __init__(
        self,
        zone: Zone,
        mailbox: Mailbox,
        transit: Transit,
        rng: Random,
        courier: Courier,
        listener: MembershipListener,
    ) -> None:
        self.zone, self.mailbox = zone, mailbox
        self.claims_flows = False  # otherwise it only reports its links to members
        self.is_member = False  # otherwise it is at most a visitor, whose base layers need no permit of this steward
        self.is_anchor = False
        self.is_answered = zone.is_ours  # whether the steward has written in this session
        self.is_doubted = False  # whether the steward's receipt is overdue
        self.has_failed = False  # whether the session must end
        self.is_owner = False  # whether its steward owns this relay's links
        self.is_outranked = False  # whether a senior steward owns this relay's links
        self._transit, self._rng, self._courier, self._listener = transit, rng, courier, listener
        self._peers, self._clock = transit.peers, transit.peers.clock
        self._remote = mailbox if isinstance(mailbox, RemoteMailbox) else None
        self._slots = Slots()
        self._by_flow: dict[Flow, _Claimed] = {}
        self._by_slot: dict[int, _Claimed] = {}
        self._card: Card | None = None
        self._call = 0
        self._path: tuple[int, ...] | None = None
        self._permitted = Worklist(self._clock, transit.update, favoured=True)
        self._overdue = Alarm(self._clock, self._on_overdue)
        self._keepalive = Alarm(self._clock, self._keep_alive)
        self._routeless, self._routeless_until = Alarm(self._clock, listener.review_soon), math.inf
        mailbox.read = self._read

    def join(self) -> None:
        """Makes the relay a member. The caller claims its flows in the same step."""
        self.is_member = self.claims_flows = True
        self.mailbox.put(Answer(self._call, is_member=True), Urgency.PROMPT)

    def close(self) -> None:
        self.mailbox.close()
        self._overdue.cancel()
        self._keepalive.cancel()
        self._routeless.cancel()
        for flow in self._by_flow:
            self._permitted.discard(flow)
            del flow.stamps[self.zone.id]
        self._transit.on_restamped(self._by_flow)
        self._courier.report_soon()

    def has_lost_its_route(self) -> bool:
        """A member whose streams run waits a moment for another route, since the steward may have to cut them."""
        if self.zone.route:
            self._routeless.cancel()
            self._routeless_until = math.inf
            return False
        self._routeless_until = min(self._routeless_until, self._clock.now + c.LEAVE_AFTER_S)
        self._routeless.by(self._routeless_until)
        self._path = None
        has_running_streams = any(flow.layers and not flow.obstacle for flow in self._by_flow)
        is_over = self.zone.is_ours or self.zone.has_ended
        return is_over or not has_running_streams or self._clock.now >= self._routeless_until

    def send_card(self, neighbourhood: Neighbourhood, is_busy: bool) -> None:
        """Brings our card up to date, and sends our mail again if its route has changed."""
        route, old = self.zone.route, self._card
        if route is None:
            return
        absences = neighbourhood.absences(route.sought, old.absences if old else ())
        is_detoured = route.cost >= c.OTHER_CHANNEL_COST
        hears, fleeting = neighbourhood.tags, neighbourhood.fleeting
        dead = tuple(sorted(peer.tag for peer in neighbourhood.partners if peer.liveness.dead))
        card = self._card = Card(
            self._peers.name,
            address_of(self._peers.epoch),
            hears,
            route.delay_ms,
            fleeting,
            is_detoured,
            absences,
            dead,
        )
        if self._remote:
            self._remote.round_trip_s = 2 * self.zone.delay_s
        if card != old:
            has_new_conflicts = is_busy and old is not None and not set(card.hears).issubset(old.hears)
            self.mailbox.put(card, Urgency.URGENT if has_new_conflicts else Urgency.PROMPT)
            if has_new_conflicts:
                self.expect_receipt(c.URGENT_PATIENCE_S)
        if self._remote and route.path != self._path:
            self._path = route.path
            self._remote.send_again()
            self.expect_receipt(c.PATIENCE_S)

    def expect_receipt(self, patience_s: float) -> None:
        """Doubts the steward unless it confirms our mail so far within a round trip and this much more."""
        if self._remote and not self.is_doubted:
            wait_s = self._remote.round_trip_s + patience_s + self._peers.loss_allowance_s
            self._remote.ask_for_receipt(self._clock.now + wait_s)
            self._overdue.within(wait_s)

    def hasten(self) -> None:
        """Takes in that a preemption depends on the next letter."""
        if self._remote:
            self._remote.spread(Spread.AT_ONCE)

    @property
    def awaits_a_receipt(self) -> bool:
        return self._remote is not None and self._remote.receipt_due < math.inf

    # Flows

    @property
    def has_flows(self) -> bool:
        return bool(self._by_flow)

    def stamp(self, flow: Flow, era: int) -> None:
        """Claims a flow under a new stamp, which voids any permit that it has."""
        opened, channel, old = flow.opened, self.zone.channel, self._by_flow.get(flow)
        after = flow.target.name if flow.target and flow.channel == channel else None
        claim = Claim(
            slot=old.claim.slot if old else self._slots.take(),
            stamp=self._rng.getrandbits(STAMP_BITS) + (0 if self.is_member else VISITORS_MARK),
            era=era,
            terms=flow.terms,
            hop=len(opened.path),
            before=flow.sender.name if flow.sender and opened.channel == channel else None,
            after=after,
            is_owned=after is not None and flow.owner == self.zone.id,
            standing=flow.ask.wish.standing,
            promise=flow.promise.layers if self.is_member else flow.layers,
            layers=flow.layers,
            is_tail=after is not None and flow.is_last_relay,
        )
        if old:
            old.claim, old.stamp.number = claim, claim.stamp
        else:
            stamp = flow.stamps[self.zone.id] = Stamp(claim.stamp, self.zone.is_ours)
            self._by_flow[flow] = self._by_slot[claim.slot] = _Claimed(flow, stamp, claim, self._transit.next_serial())
            if len(self._by_flow) == 1:
                self._courier.report_soon()
        self.mailbox.put(claim, Urgency.PROMPT)
        if self._remote:
            self._keepalive.within(c.KEEPALIVE_S)

    def release(self, flow: Flow) -> None:
        slot = self._by_flow.pop(flow).claim.slot
        del self._by_slot[slot]
        self._slots.give_back(slot)
        self._permitted.discard(flow)
        for kind in LEAD, CLAIM:
            self.mailbox.drop((kind, 0, slot), Urgency.SOON)
        if not self._by_flow:
            self._courier.report_soon()

    def report(self, flow: Flow) -> None:
        """Tells the steward what has changed in a step of the flow."""
        claimed = self._by_flow[flow]
        if (standing := flow.ask.wish.standing) is not claimed.claim.standing:
            claimed.claim = replace(claimed.claim, standing=standing)
            self.mailbox.put(claimed.claim, Urgency.SOON)
        old, lead = claimed.lead, self._lead(claimed) if claimed.stamp.led else None
        if lead != old:
            claimed.lead = lead
            if lead and flow.awaits_visited_zones and not claimed.stamp.needs_a_permit:
                Alarm(self._clock, partial(self._transit.stop_awaiting_visited_zones, flow)).within(c.FLEETING_S)
            if lead:
                permit = claimed.stamp.permit
                is_answer = permit is not None and permit.obstacle >= Obstacle.REFUSED and _answers_a_stop(old, lead)
                if self._remote and (is_answer or _decides_a_start(old, lead)):
                    self._remote.spread(Spread.FAR)
                urgency = _lead_urgency(old, lead)
                self.mailbox.put(lead, max(urgency, Urgency.PROMPT) if is_answer else urgency)
            else:
                self.mailbox.drop((LEAD, 0, claimed.claim.slot), Urgency.PROMPT)

    def _lead(self, claimed: _Claimed) -> Lead:
        flow, stamp, wish = claimed.flow, claimed.stamp, claimed.flow.wish
        version = stamp.permit.version if stamp.permit and stamp.permit.tenure == stamp.tenure else 0
        promise = flow.promise.layers if stamp.needs_a_permit else flow.layers
        contact = claimed.claim.slot, stamp.tenure, stamp.led, version, promise
        sender = wish.standing, flow.layers, wish.want
        allowed, rent, obstacle, tolls = flow.elsewhere(self.zone.id)
        if claimed.lead and _is_unconstrained(stamp.permit) and (rent == FREE) == (claimed.lead.rent == FREE):
            rent = claimed.lead.rent  # A zone with room has no use for other zones' prices.
        wishes = wish.explain, wish.top, wish.is_sated
        return Lead(*contact, *sender, allowed, rent, obstacle, tolls, flow.opened.delay_ms, *wishes)

    # Mail from the steward

    def _read(self, changes: list[Change]) -> None:
        if self._remote:
            if not self.is_answered:
                self.is_answered = True
                self._listener.review_soon()
            self._review_doubt()
        for _, entry in changes:
            match entry:
                case Permit():
                    self._take_permit(entry)
                case Call():
                    self._call = entry.number
                    self.mailbox.put(Answer(entry.number, self.is_member), Urgency.PROMPT)
                case Settled() | LinkNews():
                    self._listener.on_link_mail(self, entry)
                case Page():
                    self._courier.carry(self.zone.id, entry)

    def _take_permit(self, permit: Permit) -> None:
        """Passes a cut on at once. Any other ruling may wait behind the relay's other work."""
        claimed = self._by_slot.get(permit.slot)
        if claimed and claimed.stamp.led and permit.tenure > claimed.first_tenure:
            claimed.stamp.permit = permit
            if min(permit.limit, permit.thin_to) < claimed.flow.promise.layers:
                self._transit.update(claimed.flow)
            else:
                self._permitted.add([claimed.flow])

    def _review_doubt(self) -> None:
        assert self._remote
        if (due := self._remote.receipt_due) > self._clock.now:
            self._overdue.cancel()
            self._overdue.by(due)
            if self.is_doubted:
                self.is_doubted = False
                self._listener.review_soon()

    def _on_overdue(self) -> None:
        assert self._remote
        if self._clock.now < (excused_until := self.excused_until):
            self._overdue.by(excused_until)
            return
        self.has_failed = self.is_doubted and self._clock.now >= self._remote.heard_at + c.LAPSE_S
        self.is_doubted = True
        self._remote.send_again()
        patience_s = min(c.URGENT_PATIENCE_S + self._peers.loss_allowance_s, c.LEAVE_AFTER_S)
        self._overdue.by(
            max(self._clock.now + self._remote.round_trip_s + patience_s, self._remote.heard_at + c.LAPSE_S)
        )
        self._listener.review_soon()

    @property
    def excused_until(self) -> float:
        """Among relays that are short of processor time or of airtime, another election would only make more work."""
        is_short = self._peers.pace.lacks_processor or self._peers.pace.is_in_crowded_air
        return self._remote.heard_at + c.STARVED_PATIENCE_S if self._remote and is_short else -math.inf

    def _keep_alive(self) -> None:
        assert self._remote
        if self._by_flow:
            gap_s = c.KEEPALIVE_S + 2 * self._peers.loss_allowance_s  # The steward's checks are spaced out likewise.
            if self._clock.now >= self._remote.used_at + gap_s:
                self.expect_receipt(c.PATIENCE_S)
                self._keepalive.within(gap_s)
            else:
                self._keepalive.by(self._remote.used_at + gap_s)


def _is_unconstrained(permit: Permit | None) -> bool:
    return permit is not None and permit.allowed == MAX_LAYERS and permit.price == FREE


def _answers_a_stop(old: Lead | None, new: Lead) -> bool:
    """A steward that missed this news would preempt another stream in its place."""
    return old is not None and old.promise > 0 and new.version != old.version


def _decides_a_start(old: Lead | None, new: Lead) -> bool:
    """A steward that missed this news would preempt wrongly in a later fade."""
    if old is None or old.standing is not Standing.APPLYING:
        return False
    if not old.promise:
        return new.promise > 0
    return new.standing >= Standing.ADMITTED or new.obstacle > max(old.obstacle, Obstacle.QUEUED)


def _lead_urgency(old: Lead | None, new: Lead) -> Urgency:
    if old and new.standing is Standing.APPLYING:  # A steward that hears no more takes a promised start for admitted.
        if old.promise and new.obstacle > old.obstacle:
            return Urgency.URGENT
        if bool(new.promise) != bool(old.promise) or new.version != old.version:  # Other starts may wait for its room.
            return Urgency.PROMPT
    if old is None or (new.tenure, new.obstacle) != (old.tenure, old.obstacle):
        return Urgency.PROMPT
    if old.standing < Standing.ADMITTED <= new.standing or (old.promise and not new.promise):
        return Urgency.PROMPT  # Other streams wait for its fate, or for its airtime.
    is_news = new.promise < old.promise or (new.want, new.allowed, new.explain) != (old.want, old.allowed, old.explain)
    return Urgency.SOON if is_news or new.tolls != old.tolls else Urgency.LAZY
