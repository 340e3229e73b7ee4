"""A steward's books: the flows that its members claim, and a bound on what each one's sender can be sending.

The claims that a contact's lead lists form a path that takes rulings. Any other claims of the flow are *leftovers*:
those of a flow that has yet to reach its destination, or that lie beyond a break, or whose contact is not heard. They
hold seats, and whatever airtime they held when they were last listed.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field, fields
from operator import attrgetter
from typing import TypeAlias

from msgspec.structs import replace

from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.facts import LinkFacts, PathFacts, Ruling
from airfare.protocol.constants import HOP_S
from airfare.protocol.flows.messages import FREE, Permit
from airfare.protocol.transport.feed import Change, Urgency
from airfare.protocol.wire import Obstacle, Standing, Terms, from_log_scale, to_log_scale
from airfare.protocol.zones.links import BusyLink, Links
from airfare.protocol.zones.mail import RemoteMailbox
from airfare.protocol.zones.messages import LEAD, Claim, Lead, Spread
from airfare.protocol.zones.roll import Member, Roll

FlowKey: TypeAlias = tuple[str, int]

_planned_facts = attrgetter(*(each.name for each in fields(PathFacts) if each.name != "is_promised"))


@dataclass(eq=False, slots=True)
class _Entry:
    """One claim."""

    member: Member
    claim: Claim
    record: "_Record"
    links: list[tuple[BusyLink, bool]]  # each with whether the claim says that we own it
    held: int  # the bound on the sender while no lead lists the claim
    claimed_at: float  # as in `PathFacts`
    held_after: int = -1  # if a tenure has left that bound, only an answer to a later permit than this replaces it
    is_freed: bool = False  # its member has been given up, and its airtime with it
    is_void: bool = False  # it lies beyond a break, and the home has closed its flow


@dataclass(eq=False, slots=True)
class _Tenure:
    """One tenure of one contact."""

    entry: _Entry
    lead: Lead
    permit: Permit | None = None
    usable: list[Permit] = field(default_factory=list)  # from the last that the contact has seen, each reserving less
    is_spent: bool = False  # the sender has stopped since, and one of the stamps is gone, so no permit can be used
    has_promised: bool = False  # a lead has passed on a permit, so the contact would pass on a renewed one
    obstacle_since: int = 0  # the version of the first permit that has refused or preempted it, if it still is

    @property
    def inherited(self) -> int:
        """The bound that earlier tenures have left, which stands until the contact has answered a later permit."""
        most = 0
        for entry in map(self.entry.record.entries.get, self.lead.stamps):
            if entry and entry.held_after >= self.lead.version and entry.held > most:
                most = entry.held
        return most

    @property
    def held(self) -> int:
        if self.is_spent:
            return self.inherited
        return max(self.inherited, self.lead.promise, self.usable[0].reserved if self.usable else 0)


@dataclass(eq=False, slots=True)
class _Record:
    """One path of one stream."""

    terms: Terms
    entries: dict[int, _Entry] = field(default_factory=dict)  # by stamp
    tenures: dict[_Entry, _Tenure] = field(default_factory=dict)
    chief: _Tenure | None = None  # the one for which layers are reserved. There are others only while contacts change
    is_plain: bool = False  # whether it has one tenure, which lists all its claims
    led: PathFacts | None = None
    leftovers: PathFacts | None = None
    ruling: Ruling | None = None
    version: int = 0  # of the latest permit, to any contact


class Books:
    def __init__(self, roll: Roll, links: Links, allocator: Allocator) -> None:
        self._roll, self._links, self._allocator = roll, links, allocator
        self._records: dict[FlowKey, _Record] = {}
        self._record_of: dict[PathFacts, _Record] = {}
        self._entries: defaultdict[Member, dict[int, _Entry]] = defaultdict(dict)  # by slot
        self._leads: defaultdict[Member, dict[int, Lead]] = defaultdict(dict)

    def claimants_of_leftovers(self) -> list[Member]:
        """Returns the members whose claims no lead lists, so that nobody else would report their failure."""
        records = [record for record in self._records.values() if record.leftovers]
        return list({entry.member: None for record in records for entry in _unlisted(record)})

    def has_claims_by(self, member: Member) -> bool:
        return bool(self._entries.get(member))

    def on_claim(self, member: Member, slot: int, claim: Claim | None) -> None:
        old = self._entries[member].get(slot)
        if old and claim and old.claim.stamp == claim.stamp:
            old.claim = claim
            if old.record.leftovers or not old.record.chief:
                self._review(old.record)
            return
        new = self._enter(member, claim) if claim else None
        if old:
            has_stopped = not (new and new.record is old.record and new.held)
            if new and new.record is old.record:
                new.is_void = old.is_void
            elif old.claim.standing is Standing.ADMITTED:
                _void_beyond(old)
            self._strike(old, has_stopped, heir=new if new and new.record is old.record else None)
        if new and not (old and new.record is old.record):
            self._take_lead(new)
            self._review(new.record)

    def expect_leads(self, member: Member, changes: list[Change]) -> None:
        """Lets a claim that is stamped anew find the lead that has come with it, so that its path keeps its ruling."""
        for (kind, _, slot), lead in changes:
            if kind == LEAD and lead and slot in self._entries[member]:
                self._leads[member][slot] = lead

    def on_lead(self, member: Member, slot: int, lead: Lead | None) -> None:
        if lead:
            self._leads[member][slot] = lead
        else:
            self._leads[member].pop(slot, None)
        if (entry := self._entries[member].get(slot)) is None:
            return
        record, tenure = entry.record, entry.record.tenures.get(entry)
        if lead and tenure and tenure.lead.tenure == lead.tenure:
            tenure.lead = lead
            while tenure.usable and tenure.usable[0].version < lead.version:
                del tenure.usable[0]
            if record.led and len(record.tenures) == 1 and len(record.entries) == len(lead.stamps):
                self._describe_again(record, record.led, tenure)
                return
        else:
            self._take_lead(entry)
        self._review(record)

    def on_presence(self, member: Member) -> None:
        for entry in list(self._entries[member].values()):
            self._review(entry.record)

    def end_tenures(self, member: Member) -> None:
        self._leads.pop(member, None)
        for entry in list(self._entries[member].values()):
            self._end_tenure(entry)
            self._review(entry.record)

    def free_airtime(self, member: Member) -> None:
        """Takes the streams that only this member claims to have stalled. Their seats remain."""
        for entry in list(self._entries[member].values()):
            for link, _ in entry.links if entry.held and member.answer.is_member else ():
                self._roll.lose(link.ends, member.silent_since)
            entry.is_freed = True
            for each in entry.record.entries.values():  # The end of its tenure may have left a bound on others.
                each.held = 0 if each.is_freed else each.held
            self._review(entry.record)

    def forget(self, member: Member) -> None:
        while entries := self._entries[member]:
            self._strike(next(reversed(entries.values())), has_stopped=False)
        del self._entries[member]

    def on_ruling(self, path: PathFacts, ruling: Ruling) -> None:
        record = self._record_of[path]
        record.ruling = ruling
        for tenure in record.tenures.values():
            self._permit(tenure, ruling, ruling.reserved if tenure is record.chief else 0)
        path.reserved, path.held = ruling.reserved, _held(record)
        path.knows_its_obstacle = not record.chief or record.chief.lead.version >= record.chief.obstacle_since

    def _permit(self, tenure: _Tenure, ruling: Ruling, reserved: int) -> None:
        lead, old, record = tenure.lead, tenure.permit, tenure.entry.record
        version = record.version = record.version + 1
        rest = to_log_scale(ruling.price), ruling.obstacle, ruling.thin_to, ruling.cause, ruling.groups, ruling.tolls
        permit = Permit(lead.slot, lead.tenure, version, reserved, ruling.limit, ruling.allowed, *rest)
        permit = tenure.permit = replace(permit, at_once=min(ruling.at_once, reserved))
        tenure.usable = [*[each for each in tenure.usable if each.reserved > reserved], permit]
        tenure.obstacle_since = (tenure.obstacle_since or version) if ruling.obstacle >= Obstacle.REFUSED else 0
        mailbox = tenure.entry.member.mailbox
        if tenure.obstacle_since == version and tenure.held and isinstance(mailbox, RemoteMailbox):
            is_running = lead.standing is Standing.ADMITTED and lead.layers > 0 and not lead.obstacle
            mailbox.spread(Spread.AT_ONCE if is_running else Spread.FAR)
        mailbox.put(permit, _permit_urgency(old, permit, lead))

    # Claims and tenures

    def _enter(self, member: Member, claim: Claim) -> _Entry:
        self._roll.on_era(member, claim.era)
        key, name, links = (claim.terms.home, claim.terms.path_id), member.card.name, []
        claimed_at = -math.inf
        if claim.before:
            links.append((self._links.acquire(claim.before, name, is_owned=False), False))
        if claim.after:
            links.append((self._links.acquire(name, claim.after, claim.is_owned, claim.is_tail), claim.is_owned))
            if claim.is_owned and not claim.promise and not Standing.APPLYING < claim.standing < Standing.ADMITTED:
                claimed_at = self._roll.expect_start(links[-1][0].relays)
        if key in self._records and (twin := self._records[key].entries.get(claim.stamp)):
            self._strike(twin, has_stopped=False)
        record = self._records.get(key) or self._records.setdefault(key, _Record(claim.terms))
        entry = _Entry(member, claim, record, links, claim.promise, claimed_at)
        self._entries[member][claim.slot] = record.entries[claim.stamp] = entry
        return entry

    def _strike(self, entry: _Entry, has_stopped: bool, heir: _Entry | None = None) -> None:
        """Removes a claim. If the sender `has_stopped`, no contact upstream that lists it can let it rise again.

        A contact downstream may have joined the zone later, and have found the stamp in an old `Open`.
        """
        record, stamp, entries = entry.record, entry.claim.stamp, self._entries[entry.member]
        if entries.get(entry.claim.slot) is entry:
            del entries[entry.claim.slot]
        for tenure in record.tenures.values():
            is_upstream = tenure.entry.claim.hop <= entry.claim.hop
            tenure.is_spent |= has_stopped and is_upstream and stamp in tenure.lead.stamps
        self._end_tenure(entry)
        del record.entries[stamp]
        if heir:
            self._take_lead(heir)
        self._review(record)
        if not record.entries:
            self._records.pop((record.terms.home, record.terms.path_id), None)
        for link, is_owned in entry.links:
            self._links.release(link, is_owned)

    def _take_lead(self, entry: _Entry) -> None:
        """Begins the tenure of a claim's lead. The last ruling stands, but for what it reserves."""
        self._end_tenure(entry)
        record, lead = entry.record, self._leads[entry.member].get(entry.claim.slot)
        if lead and entry.claim.stamp in lead.stamps:
            tenure = record.tenures[entry] = _Tenure(entry, lead)
            if record.ruling or tenure.inherited:
                self._permit(tenure, record.ruling or Ruling(), 0)

    def _end_tenure(self, entry: _Entry) -> None:
        """Another contact's lead may be older than what this tenure has permitted, so it must answer again."""
        record = entry.record
        if tenure := record.tenures.pop(entry, None):
            held = tenure.held
            for stamp in tenure.lead.stamps:
                if listed := record.entries.get(stamp):
                    listed.held, listed.held_after = held, record.version
            for other in record.tenures.values():
                if record.ruling or other.inherited:
                    self._permit(other, record.ruling or Ruling(), other.permit.reserved if other.permit else 0)
            if tenure.permit:
                entry.member.mailbox.drop(tenure.permit.key, Urgency.LAZY)

    # What the allocator is told

    def _review(self, record: _Record) -> None:
        last_chief = record.chief
        chief = record.chief = min(record.tenures.values(), key=_precedence, default=None)
        listed = [record.entries[each] for each in chief.lead.stamps if each in record.entries] if chief else []
        unlisted = [entry for entry in record.entries.values() if entry not in listed]
        record.is_plain = len(record.tenures) == 1 and not unlisted
        for entry in listed:
            entry.is_void &= bool(chief and chief.is_spent)
        if chief:
            path = record.led = record.led or PathFacts(record.terms)
            self._record_of[path] = record
            if chief is not last_chief:
                path.reserved = chief.permit.reserved if chief.permit else 0
            path.links = _links_of(listed + _freed_by_a_cut(record))
            path.claimed_at = max([entry.claimed_at for entry in listed], default=-math.inf)
            path.takes_rulings = chief.entry.member.is_present and not chief.is_spent
            path.is_whole = len(listed) == len(chief.lead.stamps) and _has_both_ends_of_owned_links(listed)
            self._describe(record, path, chief)
            self._allocator.set_path(path)
        elif record.led:
            self._allocator.remove_path(record.led)
            del self._record_of[record.led]
            record.led = record.ruling = None
        if unlisted or record.leftovers:
            self._review_leftovers(record, unlisted)

    def _describe(self, record: _Record, path: PathFacts, chief: _Tenure) -> None:
        lead, top = chief.lead, len(record.terms.rates)
        path.held = _held(record)
        path.standing = _cut_off(lead.standing) if chief.is_spent else lead.standing
        path.sending, path.want = min(lead.layers, path.held), min(lead.want, top)
        path.top, path.is_sated = lead.top, lead.is_sated
        chief.has_promised |= lead.promise > 0
        if not (path.takes_rulings or lead.standing or lead.obstacle):  # Its home has probably admitted it since.
            path.sending = max(path.sending, min(path.held, int(chief.has_promised)))
        path.is_promised = chief.has_promised and not lead.standing
        path.knows_its_obstacle = lead.version >= chief.obstacle_since
        path.allowed_elsewhere, path.tolls = lead.allowed, lead.tolls[: top - 1]
        path.obstacle_elsewhere = Obstacle.BROKEN if chief.is_spent else lead.obstacle
        path.rent = 0 if lead.rent == FREE else from_log_scale(lead.rent)
        contact_s = chief.entry.member.delay_s
        path.round_trip_s, path.delay_s, path.explain = 2 * contact_s, contact_s + lead.delay_ms / 1000, lead.explain

    def _describe_again(self, record: _Record, path: PathFacts, chief: _Tenure) -> None:
        """A third of a start's leads only pass a permit on. In a crowd, or for a backlog's stream, those get no plan.

        Elsewhere they do, since queues then move sooner.
        """
        before = _planned_facts(path)
        self._describe(record, path, chief)
        may_wait = self._roll.is_in_crowded_air or path.terms.waited_s
        is_permitted = record.ruling and record.ruling.reserved and not record.ruling.obstacle
        if not (may_wait and is_permitted and _planned_facts(path) == before):
            self._allocator.set_path(path)

    def _review_leftovers(self, record: _Record, entries: list[_Entry]) -> None:
        led, held = record.led, _held(record)
        entries = [each for each in entries if held or (each.claim.standing and not each.is_void)]
        links = _links_of(entries)
        is_joined = bool(led and led.takes_rulings and led.obstacle_elsewhere is not Obstacle.BROKEN)
        if not links:
            if record.leftovers:
                self._allocator.remove_path(record.leftovers)
            record.leftovers = None
            return
        path = record.leftovers = record.leftovers or PathFacts(record.terms)
        path.links, path.standing = links, max(map(_standing, entries))
        path.held = held
        if held:
            path.likely_delay_s = min([each.member.delay_s + each.claim.hop * HOP_S for each in entries])
        path.sending = led.sending if led and is_joined else min(max(map(_layers_sent, entries)), path.held)
        is_closed = not led and all(entry.is_void for entry in entries)  # so no other stream need give way for it
        path.obstacle_elsewhere = Obstacle.NONE if path.sending and not is_closed else Obstacle.BROKEN
        if _freed_by_a_cut(record):
            path.sending = min(path.sending, 1)  # The path that takes rulings counts its upper layers.
        self._allocator.set_path(path)


def _freed_by_a_cut(record: _Record) -> list[_Entry]:
    """Returns a running stream's leftovers, if they all come from guests that have just joined or joined again.

    A cut must count on their links at once, or a new conflict would take every stream to its base layer.
    """
    chief = record.chief
    if not chief or record.is_plain or chief.is_spent or not chief.entry.member.is_present:
        return []
    present = {entry.member.tag for entry in record.entries.values() if entry.member.is_present}

    def is_a_guests(entry: _Entry) -> bool:
        is_admitted = entry.claim.standing is Standing.ADMITTED
        return is_admitted and entry.member.tag in present and not (entry.claim.is_owned or entry.is_void)

    entries, is_running = _unlisted(record), chief.lead.layers > 0 and not chief.lead.obstacle
    return entries if is_running and all(map(is_a_guests, entries)) else []


def _unlisted(record: _Record) -> list[_Entry]:
    listed = record.chief.lead.stamps if record.chief else ()
    return [entry for stamp, entry in record.entries.items() if stamp not in listed]


def _held(record: _Record) -> int:
    """Returns the bound on the sender. Any lead may be from a contact that has left unheard, so none rules alone."""
    if record.chief and record.is_plain:
        return min(record.chief.held, len(record.terms.rates))
    unlisted = [entry.held for entry in _unlisted(record)]
    return min(max([0, *unlisted, *[tenure.held for tenure in record.tenures.values()]]), len(record.terms.rates))


def _void_beyond(closed: _Entry) -> None:
    """Frees the seats further on, unless the flow has come through again."""
    others = [entry for entry in closed.record.entries.values() if entry is not closed and not entry.member.has_ended]
    if all(entry.claim.hop > closed.claim.hop for entry in others):
        for entry in closed.record.entries.values():
            entry.is_void = True


def _precedence(tenure: _Tenure) -> tuple[bool, bool, bool, int]:
    is_broken = tenure.lead.obstacle is Obstacle.BROKEN
    return tenure.is_spent, not tenure.entry.member.is_present, is_broken, -len(tenure.lead.stamps)


def _links_of(entries: list[_Entry]) -> tuple[LinkFacts, ...]:
    return tuple({part: None for entry in entries for link, _ in entry.links for part in link.parts})


def _has_both_ends_of_owned_links(entries: list[_Entry]) -> bool:
    """The roll is called for the eras of both ends, and only their stamps show that those eras are still theirs."""
    hops = {entry.claim.hop for entry in entries}
    return all(entry.claim.hop + 1 in hops for entry in entries if entry.claim.is_owned and not entry.claim.is_tail)


def _layers_sent(entry: _Entry) -> int:
    """A start may have been refused since it was claimed. If it is admitted, a member that is present will say so.

    A silent member cannot say that a stream has begun since, so that counts as running if it holds airtime.
    """
    if entry.member.is_present:
        return entry.claim.layers if entry.claim.standing else 0
    may_be_running = entry.claim.standing is Standing.ADMITTED and not entry.member.has_ended
    return max(entry.claim.layers, min(entry.held, 1) if may_be_running else 0)


def _standing(entry: _Entry) -> Standing:
    if entry.member.has_rejoined:
        return min(entry.claim.standing, Standing.UNCERTAIN)
    return _cut_off(entry.claim.standing) if entry.member.has_ended else entry.claim.standing


def _cut_off(standing: Standing) -> Standing:
    """A stream of which no news comes may have been stopped since."""
    return min(standing, Standing.ORPHANED)


def _permit_urgency(old: Permit | None, new: Permit, lead: Lead) -> Urgency:
    if old is None:
        return Urgency.URGENT if new.limit < lead.layers else Urgency.PROMPT
    sending = max(lead.layers, min(old.reserved, lead.want))
    is_cut = new.limit < min(old.limit, sending) or new.thin_to < min(old.thin_to, sending)
    if is_cut or (sending and new.obstacle > old.obstacle):
        return Urgency.URGENT
    if new.obstacle != old.obstacle or (new.reserved and not lead.layers):
        return Urgency.PROMPT
    changes = (new.reserved, new.limit, new.allowed, new.thin_to, new.cause, new.tolls)
    is_only_a_price = changes == (old.reserved, old.limit, old.allowed, old.thin_to, old.cause, old.tolls)
    return Urgency.LAZY if is_only_a_price else Urgency.SOON
