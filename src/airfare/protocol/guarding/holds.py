"""Holds: a flow's claim on a link's air, drawn from a budget that every rival has had the chance to see.

A raise of the budget is written on the boards of both ends, and then each end reads all its neighbours. Of two links
that conflict, the one written last is sure to see the other, so no two can both take the same air.
"""

import math
from collections.abc import Callable
from typing import TYPE_CHECKING

from airfare.model.ladder import MAX_LAYERS, Kbps
from airfare.protocol.constants import (
    EAGER_ROUNDS,
    LIMIT,
    MIN_RAISE_KBPS,
    MIN_SPARE_KBPS,
    PRICE_FLOOR,
    SPARE_SHARE,
)
from airfare.protocol.guarding.admission import start_waits
from airfare.protocol.guarding.crowd import Crowd
from airfare.protocol.linkstate.budget import LinkBudget
from airfare.protocol.linkstate.database import LinkState
from airfare.protocol.linkstate.demand import BusyLink
from airfare.protocol.policy.deals.calm import LinkOutlook
from airfare.protocol.policy.deals.gauge import Gauge
from airfare.protocol.transport.peers import Peer
from airfare.protocol.wire import scaled

if TYPE_CHECKING:
    from airfare.protocol.guarding.flow import Flow


class OwnLink:
    """A link that we guard."""

    def __init__(self, linkstate: LinkState, peer: Peer, on_usable: Callable[[], None]) -> None:
        self.linkstate, self.peer = linkstate, peer
        self.budget = LinkBudget(linkstate, peer, on_usable)
        self.id = self.budget.id
        self.flows: dict[int, Flow] = {}  # by slot
        self.price = self.toll = 0.0  # utility per Mbps: for its groups, and for any airtime at all
        self.crowds: list[Crowd] = []
        self.gauge = Gauge()
        self.held = 0.0
        self.crowded = False  # base layers do not fit in one of its groups
        self._quoted = 0, 0, False, False

    @property
    def works(self) -> bool:
        return self.budget.works

    @property
    def facts(self) -> BusyLink:
        return self.linkstate.links[self.id]

    @property
    def sighted(self) -> bool:
        """Are its rivals known well enough for an offer?"""
        return self.budget.informed or (self.budget.sighted and bool(self.toll))

    def needs(self) -> tuple[Kbps, Kbps]:
        """The budget for its holds and base layers; and the one it would like, with a share of the air that is free."""
        floor = need = self.held
        for flow in self.flows.values():
            if flow.hold < (goal := flow.goal):
                floor += 0 if flow.hold else flow.terms.rates[0]
                need += flow.terms.kbps(goal) - flow.terms.kbps(flow.hold)
        spare = 0.0
        if self.budget.informed and self.works:
            share = min(((LIMIT - crowd.asked) / len(crowd.links) for crowd in self.crowds), default=0)
            spare = SPARE_SHARE * share * self.facts.capacity
        spare = spare if spare >= MIN_SPARE_KBPS else 0
        floor, need = _rounded(floor), _rounded(need)
        steady = need + spare / 4 <= self.budget.announced <= need + 1.6 * spare
        return floor, self.budget.announced if steady else need + math.ceil(spare)

    def quote(self) -> None:
        """Prices a Mbps on this link, and has its flows pass on what has changed."""
        old = self._quoted
        if self.crowds:
            self.price = 1000 * sum(crowd.price for crowd in self.crowds) / self.facts.smooth
            self.toll = 1000 * PRICE_FLOOR / self.facts.smooth
        self.crowded = any(crowd.seated > LIMIT for crowd in self.crowds)
        self._quoted = scaled(self.price), scaled(self.toll), self.sighted, self.crowded
        outlook, entered = LinkOutlook([crowd.calm for crowd in self.crowds]), self.facts.entered
        for slot, flow in self.flows.items():
            flow.expect(outlook.of(entered[slot][0]) if slot in entered else None)
            if flow.changed or old != self._quoted:
                flow.update()


def _rounded(kbps: float) -> Kbps:
    """Up, but barely: air that budgets claim and no layer uses is air that a start would wait for in vain."""
    fine = math.ceil(kbps * 4096 - 1e-3) / 4096
    return int(fine) if fine.is_integer() else fine


def announce_budgets(links: list[OwnLink]) -> None:
    """Air for base layers is announced even without room, so that nothing else takes it as it comes free.

    Budget that no hold uses yet makes way for a start, which is far quicker than a cut.
    """
    for link, (floor, target) in sorted(
        ((link, link.needs()) for link in links), key=lambda it: it[1][1] > it[0].budget.announced
    ):
        old, capacity = link.budget.announced, link.facts.capacity
        room = min((LIMIT - crowd.claimed for crowd in link.crowds), default=0) * capacity
        if any(crowd.claimed > LIMIT and start_waits(crowd.links) for crowd in link.crowds):
            target = min(target, max(floor, int(old + room)))
        elif target > old and link.budget.rounds >= EAGER_ROUNDS and floor <= old:
            target = old
        elif target > old + room:
            target = min(target, max(floor, old, int(old + room) if room >= MIN_RAISE_KBPS else 0))
        link.budget.announce(target)
        for crowd in link.crowds:
            crowd.claimed += (link.budget.announced - old) / capacity


def raise_holds(links: list[OwnLink]) -> None:
    """Base layers first, within the echoed budgets and beside all that rivals have announced."""
    waiting = [(flow, link) for link in links for flow in link.flows.values() if flow.hold < flow.goal]
    if not waiting:
        return
    free = {crowd: LIMIT - crowd.claimed for link in links for crowd in link.crowds}
    for link in links:
        for crowd in link.crowds:
            free[crowd] += (link.budget.announced - link.held) / link.facts.capacity
    waiting.sort(key=lambda item: (not item[0].ask.wish.admitted, item[0].terms.rank))
    for most in (1, MAX_LAYERS):
        for flow, link in waiting:
            capacity, layers, old = link.facts.capacity, flow.hold, flow.terms.kbps(flow.hold)
            room = min(
                link.budget.usable - link.held, min((free[crowd] for crowd in link.crowds), default=0) * capacity
            )
            while layers < min(most, flow.goal) and flow.terms.kbps(layers + 1) - old <= room + 1e-6:
                layers += 1
            if layers > flow.hold:
                flow.set_hold(layers)
                for crowd in link.crowds:
                    free[crowd] -= (flow.terms.kbps(layers) - old) / capacity
