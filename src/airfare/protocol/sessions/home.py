"""The home of the streams that start at a relay: it answers their senders, and says `ok` only for what is saved."""

import math
from collections import deque
from dataclasses import dataclass

from msgspec.structs import replace

from airfare.model import status
from airfare.model.ladder import layers_under
from airfare.model.stream import (
    Cap,
    Cause,
    Explain,
    Grant,
    Refresh,
    Reply,
    Request,
    Result,
    Start,
    State,
    Stop,
    Stream,
    Version,
    Why,
)
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import (
    EXPLAIN_S,
    HOP_S,
    MAX_ENDED,
    MAX_REQUESTS,
    MAX_SESSIONS,
    REFUSAL_S,
    REMEMBER_S,
    REQUEST_S,
    SAVING_AGAIN_S,
    SAVING_S,
)
from airfare.protocol.disk import Disk, Shelf
from airfare.protocol.guarding.transit import Transit
from airfare.protocol.ledger.ledger import Ledger
from airfare.protocol.policy.deals.dealer import Dealer
from airfare.protocol.ports import Answer
from airfare.protocol.sessions.session import Session
from airfare.protocol.transport.feed import free_slot
from airfare.protocol.wire import Saved, Terms


@dataclass(eq=False)
class Waiter:
    ticket: int
    request: Request
    timeout: Alarm
    session: Session | None = None  # None until the home is ready for it


class Home:
    def __init__(self, transit: Transit, dealer: Dealer, disk: Disk, shelf: Shelf, trust_disk: bool) -> None:
        self.transit, self.dealer, self.name, self.clock = transit, dealer, transit.name, transit.clock
        self.ledger = Ledger(transit.peers, disk, shelf, trust_disk, self._on_progress)
        self.ready = False
        self._sessions: dict[str, Session] = {}
        self._unsaved: dict[Session, None] = {}
        self._withdrawal: Version | None = None  # until this is safe, a crash may bring back a start that was withdrawn
        self._patient_until = -math.inf  # a withdrawal has just been saved, so the disks are at worst slow
        self._ended: dict[Session, float] = {}  # until when, oldest first
        self._expiry = Alarm(self.clock, self._expire)
        self._waiters: dict[str, deque[Waiter]] = {}  # by stream
        self._waiting = 0

    def request(self, ticket: int, request: Request) -> None:
        waiter = Waiter(ticket, request, Alarm(self.clock, lambda: self._give_up(waiter)))
        self._waiters.setdefault(_name(request), deque()).append(waiter)
        self._waiting += 1
        if self._waiting > MAX_REQUESTS:
            self._answer(waiter, Reply(Result.UNAVAILABLE, cause=Cause(Why.BUSY, self.name)))
            return
        waiter.timeout.within(REQUEST_S)
        if self.ready:
            self._take_up(waiter)

    def listing(self) -> list[status.Session]:
        return [described for name in self._sessions if (described := self.describe(name))]

    def describe(self, name: str) -> status.Session | None:
        session = self._sessions.get(name)
        if session and session.saved and session.grant:
            return status.Session(session.stream, session.saved.cap, session.grant)
        return None

    def doubted_since(self, name: str) -> float:
        session = self._sessions.get(name)
        return session.lease.doubted_since if session and session.lease else math.inf

    def fail_writes(self) -> None:
        for waiter in self._all_waiters():
            if waiter.session in self._unsaved if waiter.session else self._withdrawal:
                self._give_up(waiter)

    def abandon(self) -> None:
        for session in self._sessions.values():
            session.abandon()
        for waiter in self._all_waiters():
            self._answer(waiter, Reply(Result.UNAVAILABLE))

    def resume(self, old: "Home") -> None:
        """Takes over the sessions of a life that was paused, and finds their paths again."""
        self.ready, self._withdrawal = True, old._withdrawal
        self.ledger.resume(old.ledger)
        for name, was in old._sessions.items():
            if was.admitted:
                session = self._sessions[name] = Session(self, was.record, saved=True)
                session.saved, session.written = was.saved, was.written
                session.evicted, session.grant = was.evicted, was.grant
                session.alarm.within(0)
                if was in old._unsaved:
                    self._await_save(session)

    def save(self, session: Session) -> None:
        session.written = self.ledger.put(session.record.slot, session.record)
        self._await_save(session)

    def guess(self, terms: Terms) -> int:
        """What a path will cost: what our streams pay that set out the same way, or else a middle layer's worth."""
        hop = self.transit.next_hop(terms.to)
        leases = [s.lease for s in self._sessions.values() if s.lease and s.lease.rate and s.lease.path[1] == hop]
        bids = sorted(lease.offer.price for lease in leases if lease.offer) or terms.slopes or (0,)
        return bids[len(bids) // 2]

    def next_version(self) -> Version:
        return self.ledger.next_version()

    def issue(self, grant: Grant) -> Grant:
        grant = replace(grant, version=self.next_version())
        self.transit.outputs.append(grant)
        return grant

    def on_step(self, session: Session) -> None:
        name = session.stream.name
        if self._sessions.get(name) is not session:
            return
        if session.refusal:
            Alarm(self.clock, lambda: self._forget_refusal(session)).within(REFUSAL_S)
        elif session.saved and session.saved.end and session not in self._ended:
            self._ended[session] = self.clock.now + REMEMBER_S
            self._expiry.within(REMEMBER_S)
        for waiter in list(self._waiters.get(name, ())):
            if waiter.session is session and (reply := _reply(waiter.request, session)):
                self._answer(waiter, reply)

    def _all_waiters(self) -> list[Waiter]:
        return [waiter for waiters in self._waiters.values() for waiter in waiters]

    def _await_save(self, session: Session) -> None:
        if not (session.saved or session in self._unsaved):
            patience_s = SAVING_AGAIN_S if self.clock.now < self._patient_until else SAVING_S
            Alarm(self.clock, lambda: self._withdraw(session)).within(patience_s)
        self._unsaved[session] = None

    def _withdraw(self, session: Session) -> None:
        """A start that cannot be saved gives up its air. It may be on a disk, so it is not refused, but taken back.

        So are those that wait behind it, or each in turn would keep the air from other homes' starts.
        """
        if session.saved:
            return
        del self._unsaved[session]
        self._withdrawal = self.ledger.put(session.record.slot, None)
        for each in [session, *(each for each in self._sessions.values() if not (each.admitted or each.refusal))]:
            del self._sessions[each.stream.name]
            for waiter in self._waiters.get(each.stream.name, ()):
                waiter.session = None
            each.refuse(Cause(Why.CANCELLED))

    def _on_progress(self) -> None:
        if not self.ready:
            self.ready = True
            for record in self.ledger.sessions.values():
                self._sessions[record.stream.name] = Session(self, record, saved=True)
            for session in list(self._sessions.values()):
                session.step()
            for waiter in self._all_waiters():
                self._take_up(waiter)
        for session in [session for session in self._unsaved if session.written <= self.ledger.committed]:
            del self._unsaved[session]
            session.saved, session.grant = session.record, None
            session.step()
        if self._withdrawal and self._withdrawal <= self.ledger.committed:
            self._withdrawal, self._patient_until = None, self.clock.now + REQUEST_S
            for waiter in [waiter for waiter in self._all_waiters() if not waiter.session]:
                self._take_up(waiter)

    def _take_up(self, waiter: Waiter) -> None:
        request = waiter.request
        session = self._sessions.get(_name(request))
        if self._withdrawal and (not session or session.refusal):
            return
        if isinstance(request, Start) and (not session or (session.refusal and request.stream != session.stream)):
            session = self._start(request.stream, waiter.timeout.at)
        if objection := _objection(request, session):
            self._answer(waiter, objection)
            return
        assert session
        waiter.session = session
        if isinstance(request, Stop) and not session.admitted:
            session.refuse(Cause(Why.CANCELLED))
        elif isinstance(request, Stop) and not session.ending:
            session.amend(end=State.STOPPED, cause=Cause(request.why) if request.why else None)
        elif isinstance(request, Cap) and not session.ending:
            session.amend(cap=request.kbps)
        elif isinstance(request, Refresh):
            session.announce(afresh=True)
        elif isinstance(request, Explain):
            session.curious = True
            waiter.timeout.within(EXPLAIN_S)
        session.step()

    def _start(self, stream: Stream, answer_by: float) -> Session | None:
        if len(self._ended) >= MAX_ENDED or (len(self._sessions) >= MAX_SESSIONS and self._ended):
            self._forget(next(iter(self._ended)))
        if len(self._sessions) >= MAX_SESSIONS:
            return None
        slot = free_slot({session.record.slot for session in self._sessions.values()})
        session = self._sessions[stream.name] = Session(self, Saved(slot, stream), saved=False)
        session.last_call = answer_by - HOP_S
        return session

    def _forget_refusal(self, session: Session) -> None:
        if self._sessions.get(session.stream.name) is session:
            del self._sessions[session.stream.name]

    def _expire(self) -> None:
        for session, until in list(self._ended.items()):
            if until > self.clock.now:
                self._expiry.by(until)
                return
            self._forget(session)

    def _forget(self, session: Session) -> None:
        del self._ended[session], self._sessions[session.stream.name]
        self.ledger.put(session.record.slot, None)

    def _give_up(self, waiter: Waiter) -> None:
        session = waiter.session
        if isinstance(waiter.request, Explain) and session and session.saved:
            self._answer(waiter, Reply(Result.OK, session.grant, explanation=session.explain()))
        else:
            self._answer(waiter, Reply(Result.UNAVAILABLE))

    def _answer(self, waiter: Waiter, reply: Reply) -> None:
        name = _name(waiter.request)
        waiter.timeout.cancel()
        self._waiting -= 1
        self._waiters[name].remove(waiter)
        if isinstance(waiter.request, Explain) and waiter.session:
            waiter.session.curious = any(isinstance(other.request, Explain) for other in self._waiters[name])
            waiter.session.alarm.within(0)
        if not self._waiters[name]:
            del self._waiters[name]
        self.transit.outputs.append(Answer(waiter.ticket, reply))


def _name(request: Request) -> str:
    return request.stream.name if isinstance(request, Start) else request.stream


def _objection(request: Request, session: Session | None) -> Reply | None:
    if session is None:
        return Reply(Result.REFUSED, cause=Cause(Why.BUSY)) if isinstance(request, Start) else Reply(Result.UNKNOWN)
    if isinstance(request, Start) and replace(request.stream, asked_at=session.stream.asked_at) != session.stream:
        return Reply(Result.CONFLICT)
    if isinstance(request, Cap) and not layers_under(session.stream.ladder, request.kbps):
        return Reply(Result.INVALID, session.grant)
    return None


def _reply(request: Request, session: Session) -> Reply | None:
    """None while it has to wait."""
    if session.refusal:
        results = {Start: Result.REFUSED, Stop: Result.OK}
        return Reply(results.get(type(request), Result.UNKNOWN), cause=session.refusal)
    if not session.saved or (isinstance(request, Start) and session.searching):
        return None
    grant, end = session.grant, session.saved.end
    if isinstance(request, Explain):
        explanation = session.explain()
        return Reply(Result.OK, grant, explanation=explanation) if explanation.limit or end else None
    if isinstance(request, Start | Refresh):
        return Reply(Result.OK, grant)
    if not session.settled:
        return None
    gone = end is State.PREEMPTED or (end and isinstance(request, Cap))
    return Reply(Result.GONE, grant, session.saved.cause) if gone else Reply(Result.OK, grant)
