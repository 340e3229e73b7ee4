"""Holds: a flow's claim on a link's air, drawn from a budget that every rival has had the chance to see.

A raise of the budget is written on the boards of both ends, and then each end reads all its neighbours. Of two links
that conflict, the one written last is sure to see the other, so no two can both take the same air.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING

from airfare.model.ladder import MAX_LAYERS, Kbps
from airfare.protocol.constants import (
    EAGER_ROUNDS,
    LIMIT,
    MAX_ROUNDS,
    MIN_RAISE_KBPS,
    MIN_SPARE_KBPS,
    PRICE_FLOOR,
    SPARE_SHARE,
)
from airfare.protocol.guarding.admission import start_waits
from airfare.protocol.guarding.crowd import Crowd
from airfare.protocol.linkstate.database import LinkState
from airfare.protocol.linkstate.demand import BusyLink
from airfare.protocol.policy.deals.calm import standing, widest
from airfare.protocol.transport.peers import Peer
from airfare.protocol.wire import Budget, Kind, link_of, scaled

if TYPE_CHECKING:
    from airfare.protocol.guarding.flow import Flow


@dataclass(eq=False, slots=True)
class Round:
    number: int
    kbps: Kbps  # the least that has been announced since it began
    asked: bool = False  # our own read has begun
    read: bool = False


class OwnLink:
    """A link that we guard."""

    def __init__(self, linkstate: LinkState, peer: Peer, numbers: Iterator[int], on_echoed: Callable[[], None]) -> None:
        self.linkstate, self.peer, self._numbers, self._on_echoed = linkstate, peer, numbers, on_echoed
        self.id = link_of(linkstate.tag, peer.tag)
        self.flows: dict[int, Flow] = {}  # by slot
        self.price = self.toll = 0.0  # utility per Mbps: for its groups, and for any airtime at all
        self.crowds: list[Crowd] = []
        self.held = 0.0
        self.budget: Kbps = 0
        self.echoed: Kbps = 0  # the part of the budget that may be used
        self.informed = False  # a round has ended, so its rivals are known
        self.voided = False  # its echoes were, and no round has ended since
        self.crowded = False  # base layers do not fit in one of its groups
        self._quoted = 0, 0, False, False
        self._born_busy = linkstate.board.busy and linkstate.board.whole
        self._number = 0
        self._rounds: deque[Round] = deque()
        linkstate.publish(Budget(self.id, 0, 0))
        linkstate.board.invite(peer, True)

    @property
    def works(self) -> bool:
        return self.peer.linked and self.peer.link is not None and self.peer.link.channel == self.linkstate.channel

    @property
    def facts(self) -> BusyLink:
        return self.linkstate.links[self.id]

    @property
    def sighted(self) -> bool:
        """Are its rivals known well enough for an offer?"""
        return self.informed or (self._born_busy and bool(self.toll))

    @property
    def rounds(self) -> int:
        return len(self._rounds)

    def needs(self) -> tuple[Kbps, Kbps]:
        """The budget for its holds and base layers; and the one it would like, with a share of the air that is free."""
        floor = need = self.held
        for flow in self.flows.values():
            if flow.hold < (goal := flow.goal):
                floor += 0 if flow.hold else flow.terms.rates[0]
                need += flow.terms.kbps(goal) - flow.terms.kbps(flow.hold)
        spare = 0.0
        if self.informed and self.works:
            share = min(((LIMIT - crowd.asked) / len(crowd.links) for crowd in self.crowds), default=0)
            spare = SPARE_SHARE * share * self.facts.capacity
        spare = spare if spare >= MIN_SPARE_KBPS else 0
        floor, need = _rounded(floor), _rounded(need)
        steady = need + spare / 4 <= self.budget <= need + 1.6 * spare
        return floor, self.budget if steady else need + math.ceil(spare)

    def quote(self) -> None:
        """Prices a Mbps on this link, and has its flows pass on what has changed."""
        old = self._quoted
        if self.crowds:
            self.price = 1000 * sum(crowd.price for crowd in self.crowds) / self.facts.smooth
            self.toll = 1000 * PRICE_FLOOR / self.facts.smooth
        self.crowded = any(crowd.seated > LIMIT for crowd in self.crowds)
        self._quoted = scaled(self.price), scaled(self.toll), self.sighted, self.crowded
        calms, entered = [crowd.calm for crowd in self.crowds if crowd.calm], self.facts.entered
        calms = widest(calms) if len(calms) == len(self.crowds) else []
        for slot, flow in self.flows.items():
            calm = calms and slot in entered
            flow.stand(*standing(calms, entered[slot][0]) if calm else (0, None))
            if flow.changed or old != self._quoted:
                flow.update()

    def announce(self, kbps: Kbps) -> None:
        self.echoed = min(self.echoed, kbps)
        for earlier in self._rounds:
            earlier.kbps = min(earlier.kbps, kbps)
        covered = self._rounds[-1].kbps if self._rounds else self.echoed if self.informed else -1
        if kbps > covered and self.works:
            # Rivals must learn whom the receiver hears along with the budget.
            if len(self._rounds) >= MAX_ROUNDS or self.peer.tag not in self.linkstate.hearing:
                return
            self._number = next(self._numbers)
            self._rounds.append(Round(self._number, kbps))
        self.budget = kbps
        self.linkstate.publish(Budget(self.id, kbps, self._number))

    def distrust(self) -> None:
        """The receiver may have stopped showing the budget."""
        self.informed = False
        self.void_echoes()

    def void_echoes(self) -> None:
        self.echoed, self.voided = 0, True
        self._rounds.clear()

    def advance(self) -> None:
        if not self._rounds:
            return
        stored = self.linkstate.stored_round(self.peer)
        if fresh := [round_ for round_ in self._rounds if round_.number <= stored and not round_.asked]:
            self._read(fresh)
        echoed = self.linkstate.echoed_round(self.peer)
        while self._rounds and self._rounds[0].read and self._rounds[0].number <= echoed:
            self.echoed, self.informed, self.voided = self._rounds.popleft().kbps, True, False
            self._on_echoed()

    def _read(self, rounds: list[Round]) -> None:
        def done() -> None:
            for round_ in rounds:
                round_.read = True
            self.advance()

        for round_ in rounds:
            round_.asked = True
        self.linkstate.board.read(done)

    def close(self) -> None:
        self._rounds.clear()
        self.linkstate.board.invite(self.peer, False)
        self.linkstate.withdraw([(Kind.PRICES, self.id, 0), (Kind.BUDGET, self.id, 0)])


def _rounded(kbps: float) -> Kbps:
    """Up, but barely: air that budgets claim and no layer uses is air that a start would wait for in vain."""
    fine = math.ceil(kbps * 4096 - 1e-3) / 4096
    return int(fine) if fine.is_integer() else fine


def announce_budgets(links: list[OwnLink]) -> None:
    """Air for base layers is announced even without room, so that nothing else takes it as it comes free.

    Budget that no hold uses yet makes way for a start, which is far quicker than a cut.
    """
    for link, (floor, target) in sorted(
        ((link, link.needs()) for link in links), key=lambda it: it[1][1] > it[0].budget
    ):
        old, capacity = link.budget, link.facts.capacity
        room = min((LIMIT - crowd.claimed for crowd in link.crowds), default=0) * capacity
        if any(crowd.claimed > LIMIT and start_waits(crowd.links) for crowd in link.crowds):
            target = min(target, max(floor, int(old + room)))
        elif target > old and link.rounds >= EAGER_ROUNDS and floor <= old:
            target = old
        elif target > old + room:
            target = min(target, max(floor, old, int(old + room) if room >= MIN_RAISE_KBPS else 0))
        link.announce(target)
        for crowd in link.crowds:
            crowd.claimed += (link.budget - old) / capacity


def raise_holds(links: list[OwnLink]) -> None:
    """Base layers first, within the echoed budgets and beside all that rivals have announced."""
    waiting = [(flow, link) for link in links for flow in link.flows.values() if flow.hold < flow.goal]
    if not waiting:
        return
    free = {crowd: LIMIT - crowd.claimed for link in links for crowd in link.crowds}
    for link in links:
        for crowd in link.crowds:
            free[crowd] += (link.budget - link.held) / link.facts.capacity
    waiting.sort(key=lambda item: (not item[0].ask.wish.admitted, item[0].terms.rank))
    for most in (1, MAX_LAYERS):
        for flow, link in waiting:
            capacity, layers, old = link.facts.capacity, flow.hold, flow.terms.kbps(flow.hold)
            room = min(link.echoed - link.held, min((free[crowd] for crowd in link.crowds), default=0) * capacity)
            while layers < min(most, flow.goal) and flow.terms.kbps(layers + 1) - old <= room + 1e-6:
                layers += 1
            if layers > flow.hold:
                flow.set_hold(layers)
                for crowd in link.crowds:
                    free[crowd] -= (flow.terms.kbps(layers) - old) / capacity
