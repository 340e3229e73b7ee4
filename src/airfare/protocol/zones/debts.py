"""Keeps starts out of the seats that a relay has forgotten in a restart.

Each relay saves a bound on the base layers of its links. After a restart it *owes* that much on each, until the streams
have had time to come back. The streams that it has meanwhile may be others, so they count on top of the debt.
If the relay at the other end remembers more, its figure replaces that.
"""

import math
from collections import Counter
from collections.abc import Callable
from typing import TypeAlias

from msgspec import DecodeError, msgpack

from airfare.model.stream import MAX_HOPS
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import OWED_S
from airfare.protocol.disk import Disk
from airfare.protocol.flows.flow import Flow
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.zones.constants import REPAYMENT_CHECK_S, REPAYMENT_GAP_S, SEATS_FALL_S, SEATS_SLACK
from airfare.protocol.zones.messages import LinkSeats, Memory
from airfare.protocol.zones.migration import delete_old_keys, has_old_seats

Seats: TypeAlias = dict[str, list[float]]
"""By neighbour, the kbps of the base layers that go to it, and of those that come from it."""

OWN_HOME = ""  # stands for a neighbour in `Seats`, from which the flows of our own home come

_decode = msgpack.Decoder(dict[str, tuple[float, float]]).decode


class Debts:
    def __init__(self, clock: Clock, disk: Disk, has_lost_its_disk: bool, on_change: Callable[[], None]) -> None:
        self.home_has_opened_all: Callable[[], bool] = lambda: False
        self.max_hops = MAX_HOPS
        self._disk, self._on_change = disk, on_change
        try:
            self._owed = _decode(disk.image.get("seats", b"\x80"))
        except DecodeError as error:
            raise ValueError(f"the seats are damaged: {error}") from None
        has_no_figures = has_lost_its_disk or has_old_seats(disk)
        self.memory = Memory.NONE if has_no_figures else Memory.SAVED if disk.image else Memory.WHOLE
        self._present: Seats = {}
        self._saved: Seats = {name: list(kbps) for name, kbps in self._owed.items()}
        self._heard: dict[Peer, LinkSeats] = {}
        self._told: dict[Peer, None] = {}  # the partners that have been told that we have forgotten
        self._lowering = Alarm(clock, self._lower)
        self._stranded: set[Flow] = set()  # the flows that may be admitted, and have no link to go on by
        self._forwarded: Counter[tuple[str, str]] = Counter()  # by home and stream. Both are kept only while we owe
        self._has_old_disk = False
        self._missed: dict[Peer, tuple[float, float]] = {}  # the kbps that each neighbour has saved, and we have not
        self._kept_running: set[Peer] = set()
        self._complete_hops = 0  # as in `LinkSeats`
        self._clock, self._lapses_at = clock, clock.now + OWED_S
        self.recovers_until = -math.inf if self.memory is Memory.WHOLE else self._lapses_at  # even if repaid early
        self._repayment = Alarm(clock, self._check_for_repayment)
        if self.memory is not Memory.WHOLE:
            self._repayment.within(REPAYMENT_CHECK_S)

    def are_open(self) -> bool:
        return self.memory is Memory.NONE or (self.memory is Memory.SAVED and any(map(any, self._owed.values())))

    def owed_on_link_to(self, peer: Peer) -> tuple[float, float] | None:
        """Streams that our disk has missed on one link may have crossed any other whose far end restarted too."""
        if self.memory is Memory.WHOLE:
            return None
        outward, inward = self._recorded_on_link_to(peer) or (0, 0)
        for other, (to_it, from_it) in self._missed.items():
            if other is not peer and peer not in self._kept_running:
                outward, inward = outward + from_it, inward + to_it
        return (outward, inward) if outward or inward else None

    def _recorded_on_link_to(self, peer: Peer) -> tuple[float, float] | None:
        if (theirs := self._heard.get(peer)) and theirs.memory > self.memory:
            kbps = max(theirs.kbps[0], self._owed.get(peer.name, (0, 0))[0]), theirs.kbps[1]  # Our home's may be older.
            return kbps if any(kbps) else None
        if self.memory is Memory.SAVED:
            return self._owed.get(peer.name)
        return (peer.link.kbps, 0) if peer.link and peer.link.kbps else None

    def on_partner(self, peer: Peer) -> None:
        if self.memory is not Memory.WHOLE and peer not in self._told:
            self._told[peer] = None
            self._tell(peer, Urgency.PROMPT)

    def on_seats(self, peer: Peer, seats: LinkSeats) -> None:
        """A neighbour that has forgotten nothing counts our new flows too, so only its first word tests our disk."""
        is_of_before = seats.memory is Memory.SAVED or peer not in self._heard
        if peer not in self._heard and seats.memory is Memory.WHOLE:
            self._kept_running.add(peer)
        self._heard[peer] = seats
        self._has_old_disk |= is_of_before and seats.kbps[0] > self._owed.get(peer.name, (0, 0))[0]
        if is_of_before and self.memory is Memory.SAVED:
            self._note_missed(peer, seats)
        if seats.memory < self.memory:
            self._tell(peer, Urgency.PROMPT)
        elif seats.memory > self.memory:
            self._on_change()
        if self.memory is not Memory.WHOLE and seats.complete_hops:
            self._repayment.within(REPAYMENT_GAP_S)

    def _note_missed(self, peer: Peer, seats: LinkSeats) -> None:
        to_it, from_it = self._owed.get(peer.name, (0, 0))
        missed = max(seats.kbps[0] - to_it, 0), max(seats.kbps[1] - from_it, 0)
        if missed != self._missed.get(peer, (0, 0)):
            self._missed[peer] = missed
            self._on_change()

    def _tell(self, peer: Peer, urgency: Urgency) -> None:
        if peer.is_tail:
            return
        known = self._present if self.memory is Memory.WHOLE else self._owed
        to_it, from_it = known.get(peer.name, (0, 0))
        sent = max(self._present.get(peer.name, (0, 0))[0], 0)
        seats = LinkSeats(self.memory, (max(from_it, 0), max(to_it, 0)), self._complete_hops, sent)
        peer.lane(Topic.ZONES).feed.put(seats, urgency)

    def _tell_all(self) -> None:
        for peer in self._told:
            self._tell(peer, Urgency.PROMPT if peer.name in self._saved else Urgency.LAZY)

    def count(self, flow: Flow, sign: int) -> None:
        """Adds a flow's base layer to its links, or takes it off."""
        if self.memory is not Memory.WHOLE:
            self._stranded.discard(flow)
            if flow.target or flow.is_last_relay:
                self._forwarded[flow.terms.stream] += sign
            elif sign > 0 and (flow.wish.standing or flow.ask.promise):
                self._stranded.add(flow)
        for way, peer in enumerate((flow.target, flow.sender)):
            if peer or way:
                name = peer.name if peer else OWN_HOME
                present = self._present.setdefault(name, [0, 0])
                present[way] += sign * flow.terms.rates[0]
                if present[way] > self._saved.setdefault(name, [0, 0])[way]:
                    self._saved[name][way] = _with_slack(present[way], flow.terms.rates[0])
                    self._disk.put("seats", self._saved)
            if sign < 0 and peer and peer in self._heard and self._heard[peer].memory < self.memory:
                self._tell(peer, Urgency.LAZY)
        if sign < 0:
            self._lowering.within(SEATS_FALL_S)

    def _complete_hops_behind(self, peer: Peer) -> int:
        """Returns how far beyond a neighbour we have every home's flows. Our disk may be old, so its word counts too.

        A sum alone would not show that, since the flows that have come may be new ones.
        """
        if peer.is_tail:
            return self.max_hops
        onward, owed = self._recorded_on_link_to(peer) or (0, 0)
        if (theirs := self._heard.get(peer)) is None:  # Seats on a link that is down have no size but our debt.
            return 0 if owed or onward or not self._is_disk_confirmed else self.max_hops
        has_all_that_was_sent = self._present.get(peer.name, (0, 0))[1] >= theirs.sent_kbps - 1e-6
        if max(theirs.memory, self.memory) is Memory.NONE or not has_all_that_was_sent:
            return 0
        may_lack_some = theirs.memory is not Memory.WHOLE and (owed or theirs.kbps[1])
        return theirs.complete_hops if may_lack_some else self.max_hops

    @property
    def _is_disk_confirmed(self) -> bool:
        """Whether it has all the seats that our neighbours have saved, and so would name any relay that we await."""
        return self.memory is Memory.SAVED and bool(self._heard) and not self._has_old_disk

    @property
    def _has_met_all(self) -> bool:
        """Whether the radios have found every neighbour with which we had streams."""
        awaited = {name for name, kbps in self._owed.items() if any(kbps)} - {OWN_HOME}
        return bool(self._told) and awaited <= {peer.name for peer in self._told}

    def _check_for_repayment(self) -> None:
        """The debts end early once no more streams can come back."""
        hops, had_none_of_its_own = 0, OWN_HOME not in self._owed and self._is_disk_confirmed
        is_stranded = any(not self._forwarded[flow.terms.stream] for flow in self._stranded)
        if self._has_met_all and not is_stranded and (had_none_of_its_own or self.home_has_opened_all()):
            hops = 1 + min(map(self._complete_hops_behind, self._told))
        if self._clock.now < self._lapses_at and hops <= self.max_hops:
            if hops != self._complete_hops:
                self._complete_hops = hops
                self._tell_all()
            self._repayment.by(min(self._clock.now + REPAYMENT_CHECK_S, self._lapses_at))
            return
        self.memory = Memory.WHOLE
        self._stranded.clear()
        delete_old_keys(self._disk)
        self._tell_all()
        self._on_change()
        self._lower()

    def _lower(self) -> None:
        pairs = (zip(saved, self._present.get(name, (0, 0)), strict=True) for name, saved in self._saved.items())
        is_loose = any(saved > (1 + 2 * SEATS_SLACK) * present for pair in pairs for saved, present in pair)
        if is_loose and self.memory is Memory.WHOLE:
            self._present = {name: kbps for name, kbps in self._present.items() if max(kbps) > 1e-6}
            self._saved = {name: [max(each, 0) for each in kbps] for name, kbps in self._present.items()}
            self._disk.put("seats", self._saved)


def _with_slack(kbps: float, base_kbps: float) -> float:
    """Leaves room for as many more such base layers as fit in the slack, so that a busy link is seldom saved."""
    return kbps + SEATS_SLACK * kbps // base_kbps * base_kbps
