"""The product's own `Flow`, `Membership` and `Books`, with tables in place of the transport and with no clock."""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias

from airfare.model.ladder import MAX_LAYERS
from airfare.protocol.allocation.facts import PathFacts, Ruling
from airfare.protocol.clock import Clock
from airfare.protocol.flows.flow import Flow
from airfare.protocol.flows.messages import PERMIT, Ask, Offer, Open, Permit, Route, Wish
from airfare.protocol.flows.stamps import Stamp, stamps_so_far
from airfare.protocol.wire import Standing, Terms
from airfare.protocol.zones.books import Books
from airfare.protocol.zones.membership import Membership
from airfare.protocol.zones.messages import CLAIM, LEAD, Card, Claim, Lead
from airfare.protocol.zones.roll import Member
from verify.replay import Event, event
from verify.stand_ins import Table, ignore, stand_in

ZONE = 1
WISH = Wish(Standing.ADMITTED)

Session: TypeAlias = tuple[int, int]
"""A hop's place on the path, and how many sessions it has had before this one."""


def terms_of(layers: int) -> Terms:
    return Terms("0", "stream", "far", None, 0, 0, tuple(range(1, layers + 1)), (0,) * (layers - 1))


def home_asks(version: int, promise: int) -> Event:
    return event("hears_ask", Ask(0, 0, version, promise, WISH))


class _PermittedStamp(Stamp):
    """The stamp of the zone that owns a hop's link. Its steward permits everything, which hides no mistake."""

    @property
    def reserved(self) -> int:
        return MAX_LAYERS

    def state(self) -> object:
        return self.led


class Mail(NamedTuple):
    session: Session
    claim: Event
    lead: Event


class HopView(NamedTuple):
    down: tuple[Event, ...]  # for the next hop
    up: tuple[Event, ...]
    version: int  # these three are its offer's
    reserved: int
    limit: int
    promise: int
    mail: tuple[Mail, ...]  # of each session that it has had
    session: Session | None  # the present one
    claimed: int  # the promise in its present claim


class Hop:
    """One relay's part in the flow. It does for the `Flow` what `Transit` and `Channel` do."""

    def __init__(self, index: int, is_last: bool, is_steward: bool, layers: int) -> None:
        self.index, self.is_last, self.is_steward, self.terms = index, is_last, is_steward, terms_of(layers)
        self.tables: list[Table] = []
        self.stamps = 0
        self._open(Open(0, 0, self.terms, tuple(map(str, range(index)))), Ask(0, 0, 0, 0, WISH))

    def _open(self, opened: Open, ask: Ask) -> None:
        name, next_hop = str(self.index), str(self.index + (not self.is_last))
        self.serials = 0
        self.membership: Membership | None = None
        self.sent_route: Route | None = None
        self.flow = Flow(name, next_hop, opened, ask, stand_in(name=str(self.index - 1)) if self.index else None)
        if not self.is_last:
            self.flow.target = stand_in(name=next_hop, late=False, trips=stand_in(news_s=0))
            self.flow.owner = ZONE + 1 + self.index
            self.flow.stamps[self.flow.owner] = _PermittedStamp(0, is_stewards=True)
        self._update()

    def state(self) -> object:
        mail = [(table.entries.get(CLAIM), table.entries.get(LEAD)) for table in self.tables]
        return self.flow, self.sent_route, self.serials, self.stamps, mail

    def view(self) -> HopView:
        flow, offer = self.flow, self.flow.offer(is_first=False)
        assert offer
        stamps = stamps_so_far(flow.opened.stamps, flow.stamps)
        opened = Open(0, 0, self.terms, (*flow.opened.path, flow.relay), stamps=stamps)
        down = event("hears_open", opened), event("hears_ask", flow.onward_ask(0, 0))
        up = event("hears_route", self.sent_route), event("hears_offer", offer)
        mail = tuple(_mail((self.index, number), table) for number, table in enumerate(self.tables))
        session, claimed = (mail[-1].session, self.tables[-1].entries[CLAIM].promise) if self.membership else (None, 0)
        limit = 0 if offer.obstacle.stops_stream else offer.limit
        return HopView(down, up, offer.version, offer.reserved, limit, flow.promise.layers, mail, session, claimed)

    def hears_open(self, opened: Open) -> None:
        self.flow.opened = opened
        self._update()

    def hears_ask(self, ask: Ask) -> None:
        self.flow.ask = ask
        self._update()

    def hears_route(self, route: Route | None) -> None:
        self.flow.further_route = route
        self._update()

    def hears_offer(self, offer: Offer) -> None:
        self.flow.further = offer
        self._update()

    def hears_permit(self, session: Session, permit: Permit) -> None:
        if self.membership and session[1] == len(self.tables) - 1:
            self.tables[-1].read([(permit.key, permit)])
            self._update()

    def joins(self) -> None:
        self.tables.append(Table())
        zone = stand_in(id=ZONE, channel=0, is_ours=self.is_steward)
        transit = stand_in(
            peers=stand_in(clock=Clock(0)), update=ignore, on_restamped=ignore, next_serial=self._next_serial
        )
        rng, listener = stand_in(getrandbits=self._next_stamp), stand_in(review_soon=ignore)
        self.membership = Membership(zone, self.tables[-1], transit, rng, stand_in(report_soon=ignore), listener)
        self.membership.join()
        self.restamps()

    def restamps(self) -> None:
        """It does so in a new era, and once a broken flow's sender has stopped."""
        assert self.membership
        self.membership.stamp(self.flow, 0)
        self._update()

    def leaves(self) -> None:
        assert self.membership
        self.membership.close()
        self.membership = None
        self._update()

    def breaks(self) -> None:
        self._update(broken=True)

    def loses_the_next_hop(self) -> None:
        self.flow.further = self.flow.further_route = None
        self._update(broken=True)

    def reopens(self, opened: Open, ask: Ask) -> None:
        """It has restarted, or a hop before it has."""
        self._open(opened, ask)

    def _update(self, broken: bool = False) -> None:
        self.flow.find_route(self._next_serial)
        self.sent_route = self.flow.route or self.sent_route
        self.flow.step(broken)
        if self.membership:
            self.membership.report(self.flow)
        if broken:
            self._update()

    def _next_serial(self) -> int:
        self.serials += 1
        return self.serials

    def _next_stamp(self, bits: int) -> int:
        self.stamps += 1
        return 10 * self.index + self.stamps


def _mail(session: Session, table: Table) -> Mail:
    claim, lead = table.entries.get(CLAIM), table.entries.get(LEAD)
    return Mail(session, event("hears_claim", session, claim), event("hears_lead", session, lead))


class _Member(Member):
    def __init__(self, session: Session) -> None:
        self.table = Table()
        super().__init__(0, self.table, 0)
        self.card, self.number = Card(str(session[0]), 0, (), 0), session
        self.claim: Claim | None = None
        self.lead: Lead | None = None

    def state(self) -> object:
        mail = None if self.has_ended else (self.claim, self.lead, self.table.entries.get(PERMIT))
        return self.number, self.is_present, mail


@dataclass(frozen=True, slots=True)
class _Link:
    facts: str  # the name of its guard will do
    ends: tuple[int, int] = (0, 0)

    @property
    def parts(self) -> tuple[str]:
        return (self.facts,)


class StewardView(NamedTuple):
    permits: dict[Session, Event]
    counted: dict[Session, int]  # the least that the allocator counts on any link of each claim that has arrived
    enrolled: tuple[Session, ...]
    ended: tuple[Session, ...]
    reserved: int | None  # None unless the flow takes rulings, and -1 until its first
    is_whole: bool


class Steward:
    """It does for the `Books` what `zones.steward.Steward` does. The model plays the allocator."""

    def __init__(self) -> None:
        self.paths: dict[PathFacts, None] = {}
        self.ruled: PathFacts | None = None
        self.members: dict[Session, _Member] = {}
        links = stand_in(acquire=lambda guard, *_, **__: _Link(guard), release=ignore)
        allocator = stand_in(set_path=self.paths.setdefault, remove_path=self.paths.pop)
        self.books = Books(stand_in(on_era=ignore, lose=ignore, is_in_crowded_air=True), links, allocator)

    def state(self) -> object:
        """The order in which members first wrote is left out, as nothing depends on it."""
        members = [self.members[session] for session in sorted(self.members)]
        return members, self.books._records

    def view(self) -> StewardView:
        enrolled = {session: member for session, member in self.members.items() if not member.has_ended}
        mailed = {session: member.table.entries.get(PERMIT) for session, member in enrolled.items()}
        permits = {session: event("hears_permit", session, permit) for session, permit in mailed.items() if permit}
        counted = {session: self._counted(member.claim) for session, member in self.members.items() if member.claim}
        ended, led = tuple(self.members.keys() - enrolled.keys()), self._led()
        reserved, is_whole = (led.reserved if led is self.ruled else -1, led.is_whole) if led else (None, False)
        return StewardView(permits, counted, tuple(enrolled), ended, reserved, is_whole)

    def hears_claim(self, session: Session, claim: Claim | None) -> None:
        member = self._enrol(session)
        if claim != member.claim:
            member.claim = claim
            self.books.on_claim(member, 0, claim)

    def hears_lead(self, session: Session, lead: Lead | None) -> None:
        member = self._enrol(session) if lead else self.members.get(session)
        if member and lead != member.lead:
            member.lead = lead
            self.books.on_lead(member, 0, lead)

    def reserves(self, layers: int) -> None:
        led = self._led()
        assert led
        self.ruled = led
        self.books.on_ruling(led, Ruling(layers))

    def gives_up(self, session: Session) -> None:
        """A member has been silent for so long that it is taken for dead. The others' claims must still hold."""
        member = self.members[session]
        member.silent_since = 0
        self.books.on_presence(member)
        self._end(member)
        self.books.free_airtime(member)
        self.books.forget(member)
        member.claim = None

    def misses(self, session: Session) -> None:
        """A member's answer is overdue, or has come after all."""
        member = self.members[session]
        member.silent_since = 0 if member.is_present else math.inf
        self.books.on_presence(member)

    def finds(self, session: Session) -> None:
        if not self.members[session].is_present:
            self.misses(session)

    def _enrol(self, session: Session) -> _Member:
        if session not in self.members:
            for other, member in self.members.items():
                if other[0] == session[0] and not member.has_ended:
                    self._end(member)
            self.members[session] = _Member(session)
        return self.members[session]

    def _end(self, member: _Member) -> None:
        member.has_ended, member.silent_since = True, 0
        self.books.end_tenures(member)

    def _led(self) -> PathFacts | None:
        return next((path for path in self.paths if path.takes_rulings), None)

    def _counted(self, claim: Claim) -> int:
        links: list[Any] = [guard for guard in (claim.before, claim.after and str(claim.hop)) if guard]
        held = [max((path.held for path in self.paths if link in path.links), default=0) for link in links]
        return min(held, default=MAX_LAYERS)
