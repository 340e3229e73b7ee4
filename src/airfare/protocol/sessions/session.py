"""One stream at its home, from its start to its end: what is saved of it, its path, and its grant."""

import math
from typing import TYPE_CHECKING

from msgspec.structs import replace

from airfare.model.ladder import layers_under, slopes
from airfare.model.stream import MAX_HOPS, Cause, Explanation, Grant, State, Version, Why
from airfare.protocol.clock import Alarm
from airfare.protocol.constants import ADMISSION_S, HOP_S, MOVE_S, REPRIEVE_S, SECOND_TRY_S, SYNC_WAIT_S
from airfare.protocol.policy.deals.dealer import Claimant
from airfare.protocol.sessions.lease import Lease
from airfare.protocol.wire import Saved, Terms, Trouble, scaled, stream_tag, unscaled

if TYPE_CHECKING:
    from airfare.protocol.sessions.home import Home


class Session:
    def __init__(self, home: "Home", record: Saved, saved: bool) -> None:
        self.home, self.stream = home, record.stream
        self.record = record  # as we mean it to be
        self.saved = record if saved else None  # as it is sure to be
        self.written: Version = (0, 0)  # of `record`
        self.admitted = saved
        self.evicted = False
        self._silence_at = -math.inf  # of an evicted stream
        self.refusal: Cause | None = None
        self.grant: Grant | None = None
        self.curious = False
        self.lease: Lease | None = None
        self._next: Lease | None = None  # on its new route
        self._held_on: tuple[str, ...] | None = None  # the last path on which it had its base layer
        self._last_try = False  # an eviction from this lease is final, even before it has carried anything
        self._cause = Cause(Why.RESTARTED, home.name)  # of a stall
        stream = record.stream
        rates, worths = [kbps for kbps, _ in stream.ladder], slopes(stream.ladder, stream.weight)
        self._terms = Terms(
            home.name,
            stream.name,
            stream.to,
            stream.port,
            stream.priority,
            stream.asked_at,
            tuple(rates),
            tuple(scaled(1000 * slope) for slope in worths),
        )
        self._refuse_at = home.clock.now + ADMISSION_S
        self.last_call = self._refuse_at  # for a start that has room everywhere, and lacks only its holds
        self.alarm = Alarm(home.clock, self.step)

    @property
    def settled(self) -> bool:
        return self.saved is self.record

    @property
    def ending(self) -> bool:
        """Its end is decided. A preemption is not, while it is unsaved and can be withdrawn."""
        return self.evicted or self.record.end is State.STOPPED or bool(self.saved and self.saved.end)

    @property
    def searching(self) -> bool:
        """Its home has started afresh, and does not know yet whether its path works."""
        return bool(self.grant and self.grant.cause and self.grant.cause.why is Why.RESTARTED)

    def amend(self, **changes: object) -> None:
        record = replace(self.record, **changes)
        if record != self.record:
            self.record = record
            if self.admitted:
                self.home.save(self)
            self.step()

    def refuse(self, cause: Cause) -> None:
        self.refusal = cause
        self.step()

    def step(self) -> None:
        if self._goes_on():
            self.alarm.by(self._silence_at)
        elif self.record.end is State.STOPPED and not (self.lease and self.lease.rate):
            self._drop(self.lease, self._next)  # a stream that is being stopped asks for no more air
        elif self.refusal or self.evicted or (self.saved and self.saved.end):
            self._drop(self.lease, self._next)
        else:
            self._tend()
        self.announce()
        self.home.on_step(self)

    def announce(self, afresh: bool = False) -> None:
        """Tells the sender, if its grant has changed."""
        if not self.saved:
            return
        name, lease = self.stream.name, self.lease
        if self.saved.end:
            grant = Grant(name, (0, 0), self.saved.end, cause=self.saved.cause)
        elif lease and lease.rate:
            grant = Grant(name, (0, 0), State.ACTIVE, self._terms.kbps(lease.rate), lease.path)
        else:
            grant = Grant(name, (0, 0), State.STALLED, cause=self._cause)
        if afresh or not self.grant or grant != replace(self.grant, version=(0, 0)):
            self.grant = self.home.issue(grant)

    def abandon(self) -> None:
        """The relay is starting afresh."""
        self.lease, self._cause = None, Cause(Why.RESTARTED, self.home.name)
        self.announce()

    def explain(self) -> Explanation:
        lease, terms = self.lease, self._terms
        rate = lease.rate if lease else 0
        price = unscaled(lease.offer.price) if lease and lease.offer else 0.0
        above = terms.rates[rate] if rate < len(terms.rates) else None
        value = unscaled(max(terms.slopes[rate - 1 :])) if rate and above else None
        return Explanation(self.record.cap, price, above, value, lease.cause if lease and rate else self._stall_cause())

    def _stall_cause(self) -> Cause | None:
        return self.grant.cause if self.grant else None

    def _goes_on(self) -> bool:
        """An evicted stream does for a moment, while that is being saved; but not on a path that has broken."""
        if self.settled or self.home.clock.now >= self._silence_at or not self.lease:
            return False
        self.lease.take_stock()
        return not self.lease.doubted_too_long

    def _tend(self) -> None:
        if self.lease is None:
            self.lease = self._open(self.admitted)
        self.lease.take_stock()
        if self.admitted:
            self._keep_up(self.lease)
        else:
            self._apply(self.lease)
        caps = (self.record.cap, self.saved.cap if self.saved else None)
        top = min(layers_under(self.stream.ladder, cap) for cap in caps)
        if self.lease and not self.evicted:
            self.lease.steer(top, self.admitted, self.saved is not None, self.curious, leaving=bool(self._next))
            self._held_on = self.lease.path if self.lease.confirmed else self._held_on
        if self._next:
            self._next.steer(top, admitted=False, saved=False)

    def _apply(self, lease: Lease) -> None:
        """A start is admitted once its base layer is held on every hop."""
        last_call = max(self._refuse_at, self.last_call)
        due = last_call if lease.has_turn(by=last_call) else self._refuse_at
        if lease.trouble is Trouble.BROKEN:
            due = min(due, lease.mended_by)
        if lease.moved or lease.trouble is Trouble.EVICTED:
            self._reopen()
        elif lease.confirmed:
            self.admitted = self._last_try = True
            self.home.save(self)
        elif lease.trouble is Trouble.FULL or self.home.clock.now >= due:
            self.refusal = lease.cause or Cause(Why.BUSY)
            self._drop(lease)
        else:
            self.alarm.by(due)

    def _keep_up(self, lease: Lease) -> None:
        if self.record.end is State.PREEMPTED and (lease.moved or lease.trouble is not Trouble.EVICTED):
            self._save_end(None, None)
        if lease.trouble is Trouble.EVICTED:
            self._yield(lease)
        elif lease.trouble is Trouble.BROKEN:
            self._cause = lease.cause or Cause(Why.UNREACHABLE)
            if lease.rate or lease.moved:
                self._reopen()
        elif lease.moved and lease.rate:
            self._move(lease)
        elif lease.moved:
            self._reopen()

    def _yield(self, lease: Lease) -> None:
        """A path that has not carried it yet gets a second try: it may be a passing detour, or full of old flows."""
        due = lease.opened_at + SECOND_TRY_S
        first_try = not lease.rate and not self._last_try
        if lease.moved or (first_try and self.home.clock.now >= due):
            self._cause = lease.cause or Cause(Why.FULL)
            self._reopen()
            self._last_try = not lease.moved
        elif first_try:
            self.alarm.by(due)
        else:
            self._preempt(lease)

    def _preempt(self, lease: Lease) -> None:
        """The sender goes on until that is saved, so that nothing can undo it; but no longer than on 8 hops.

        A path that never had it may yet prove a passing detour, so it is watched while the verdict is being saved.
        """
        self._cause, now = lease.cause or Cause(Why.FULL), self.home.clock.now
        if not self.record.end:
            self._save_end(State.PREEMPTED, self._cause)
        if lease.path != self._held_on and now < lease.opened_at + REPRIEVE_S:
            self.alarm.by(lease.opened_at + REPRIEVE_S)
            return
        spare_hops = MAX_HOPS + 1 - len(lease.path) if lease.rate else 0
        self.evicted, self._silence_at = True, now + SYNC_WAIT_S + spare_hops * HOP_S
        self.alarm.by(self._silence_at)

    def _save_end(self, end: State | None, cause: Cause | None) -> None:
        self.record = replace(self.record, end=end, cause=cause)
        self.home.save(self)

    def _move(self, lease: Lease) -> None:
        """The old path carries it until the new one is held. If that needs air of others, it stalls and takes it."""
        if self._next is None:
            self._next = self._open(admitted=False)
        new, due = self._next, self._next.opened_at + MOVE_S
        new.take_stock()
        if new.confirmed and not new.moved:
            self._drop(lease)
            self.lease, self._next = new, None
        elif new.trouble or new.moved or (new.offer and not new.offer.offer) or self.home.clock.now >= due:
            self._cause = new.cause or Cause(Why.UNREACHABLE)
            self._reopen()
        else:
            self.alarm.by(due)

    def _open(self, admitted: bool) -> Lease:
        self._terms = replace(self._terms, lease=self._terms.lease + 1)
        home, tag = self.home, stream_tag(self.home.name, self.stream.name)
        claimant = Claimant(home.dealer, tag, self.stream, home.next_version, self.alarm)
        return Lease(home.transit, self._terms, admitted, self.alarm, home.guess(self._terms), claimant)

    def _reopen(self) -> None:
        self._drop(self.lease, self._next)
        self._last_try = False
        self.alarm.within(0)

    def _drop(self, *leases: Lease | None) -> None:
        for lease in leases:
            if lease:
                lease.close()
        self.lease = None if self.lease in leases else self.lease
        self._next = None if self._next in leases else self._next
