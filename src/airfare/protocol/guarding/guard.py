"""The guard of a relay's outgoing links on one channel. It turns the linkstate into cuts, offers, holds and prices."""

import math
from collections.abc import Callable, Iterator

from airfare.model.ladder import MAX_LAYERS
from airfare.model.status import LinkStatus
from airfare.model.stream import Cause, Group, Why
from airfare.protocol import constants as c
from airfare.protocol.clock import Alarm
from airfare.protocol.guarding.admission import evictions
from airfare.protocol.guarding.crowd import Crowd
from airfare.protocol.guarding.flow import Flow
from airfare.protocol.guarding.holds import OwnLink, announce_budgets, raise_holds
from airfare.protocol.guarding.prices import Estate, next_price
from airfare.protocol.linkstate.database import LinkState, urgency_of
from airfare.protocol.linkstate.demand import Bidder
from airfare.protocol.linkstate.groups import Members, groups_around
from airfare.protocol.policy.deals.calm import Calm
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.peers import Peer
from airfare.protocol.wire import Budget, Capacity, Entry, Hearing, Prices, Row, Trouble, ends_of, scaled, unscaled


class Guard:
    def __init__(self, linkstate: LinkState, saved: dict[Members, float], on_reprice: Callable[[], None]) -> None:
        self.linkstate, self.clock, self._on_reprice = linkstate, linkstate.peers.clock, on_reprice
        self.links: dict[int, OwnLink] = {}
        self.crowds: list[Crowd] = []
        self.saved = saved  # prices, until groups have formed again after a restart
        self._estate = Estate()
        self._regroup = self._planning = False
        self._planned_at = self._price_at = self._squeezed_at = -math.inf
        self._crowded_at = math.inf  # since when base layers have not fitted
        self._plan_alarm = Alarm(self.clock, self._plan)
        self._check_alarm = Alarm(self.clock, self._check)
        linkstate.on_news = self._on_news

    @property
    def prices(self) -> dict[Members, float]:
        return {crowd.members: crowd.price for crowd in self.crowds}

    def link_to(self, peer: Peer) -> OwnLink:
        link = next((link for link in self.links.values() if link.peer is peer), None)
        if link is None:
            link = OwnLink(self.linkstate, peer, self.rush)
            self.links[link.id], self._regroup = link, True
        return link

    def release(self, link: OwnLink) -> None:
        if not link.flows:
            del self.links[link.id]
            link.budget.close()
            self._regroup = True
        self.rush()

    def rush(self) -> None:
        self._plan_after(c.RUSH_GAP_S)

    def status(self) -> Iterator[LinkStatus]:
        for link in self.links.values():
            groups = tuple(self._describe(crowd, math.inf) for crowd in link.crowds)
            kbps = link.peer.link.kbps if link.peer.link else 0
            yield LinkStatus(link.peer.name, self.linkstate.channel, kbps, link.held, len(link.flows), groups)

    def _plan_after(self, gap: float) -> None:
        gap += len(self.linkstate.demand.bidders) * c.PLAN_GAP_PER_STREAM_S
        self._plan_alarm.by(max(self.clock.now, self._planned_at + gap))

    def _on_news(self, old: Entry | None, new: Entry | None) -> None:
        fact = new or old
        reshaped = isinstance(fact, Hearing) or (isinstance(fact, Budget | Capacity) and not (_up(old) and _up(new)))
        self._regroup |= reshaped
        watched = isinstance(new, Row) and self.linkstate.links[new.link].seen_at + c.BID_SPREAD_S < self.clock.now
        if _squeezes(old, new, watched):
            self._squeezed_at = self.clock.now
        if self.links and not self._planning:
            urgency = urgency_of(old, new)
            if reshaped or urgency >= Urgency.PROMPT:
                self._check_alarm.within(0)
            self._plan_after(
                c.PLAN_GAP_S if urgency > Urgency.LAZY and not isinstance(fact, Capacity) else c.IDLE_GAP_S
            )

    def _check(self) -> None:
        """A quick look for overload, which cannot wait for the next plan."""
        self._catch_up()
        if any(crowd.overloaded for crowd in self.crowds):
            self._plan_alarm.by(max(self.clock.now, self._planned_at + c.RUSH_GAP_S))

    def _catch_up(self) -> None:
        self.linkstate.demand.settle()
        if not self._regroup:
            return
        self._regroup = False
        links = {id_: link for id_, link in self.linkstate.links.items() if link.capacity and link.budget is not None}
        groups = groups_around(self.links, links, {tag: fact.hears for tag, fact in self.linkstate.hearing.items()})
        prices = self.prices
        if groups != list(prices):
            prices = self._estate.bequeath(self.clock.now, self.saved or prices, groups, self.links)
        calms = {crowd.members: crowd.calm for crowd in self.crowds}
        self.crowds = [
            Crowd(group, [links[id_] for id_ in group], price, calms.get(group) or Calm())
            for group, price in prices.items()
        ]
        for own in self.links.values():
            own.crowds = [crowd for crowd in self.crowds if own.id in crowd.members]
        known = [link.variance for link in links.values() if link.sampled]
        for link in links.values():
            if not link.sampled:
                link.smooth = link.sampled = link.capacity
                link.variance = sum(known) / len(known) if known else 0

    def _plan(self) -> None:
        self._planning, self._planned_at = True, self.clock.now
        self._catch_up()
        for crowd in self.crowds:
            crowd.weigh(self.clock.now)
        flows: dict[Bidder, list[Flow]] = {}
        for link in self.links.values():
            link.gauge.read(self.clock.now, link.facts.capacity)
            for slot, (bidder, _) in self.linkstate.links[link.id].entered.items() if link.crowds else ():
                flows.setdefault(bidder, []).append(link.flows[slot])
        self._evict(flows)
        self._cut(flows)
        self._offer(flows)
        announce_budgets(list(self.links.values()))
        raise_holds(list(self.links.values()))
        if self.clock.now >= self._price_at:
            self._reprice()
        for link in self.links.values():
            link.quote()
        self._planning = False
        if self.links:
            self._plan_alarm.by(self._price_at)

    def _evict(self, flows: dict[Bidder, list[Flow]]) -> None:
        """Holds never overload a group. If nothing else has, a new row has overtaken the one that made room for it."""
        now, crowded = self.clock.now, [crowd for crowd in self.crowds if crowd.seated > c.LIMIT]
        self._crowded_at = min(now, self._crowded_at) if crowded else math.inf
        if self._squeezed_at + c.SPREAD_S < self._crowded_at and now < self._crowded_at + c.BID_SPREAD_S:
            self._plan_alarm.by(self._crowded_at + c.BID_SPREAD_S)
            return
        for crowd in crowded:
            for bidder, lease in evictions(crowd.links):
                for flow in _among(flows, bidder, crowd, lease):
                    flow.suffer(Trouble.EVICTED, self._cause(Why.FULL, flow, crowd))
                    flow.cut_to(0, thin=True)

    def _cut(self, flows: dict[Bidder, list[Flow]]) -> None:
        def doubt(bidder: Bidder, layer: int) -> float:
            return max((flow.doubt(layer, bidder.bid) for flow in flows.get(bidder, ())), default=0)

        for crowd in self.crowds:
            for bidder, layer in crowd.cuts(doubt) if crowd.kept > c.LIMIT else ():
                for flow in _among(flows, bidder, crowd):
                    flow.cut_to(layer - 1, thin=True)

    def _offer(self, flows: dict[Bidder, list[Flow]]) -> None:
        limits: dict[Flow, tuple[int, Crowd]] = {}
        blockers = self.linkstate.demand.blockers()
        for crowd in sorted(self.crowds, key=lambda crowd: -crowd.price):
            if crowd.wanted <= min(crowd.limit, c.ADMIT_LIMIT):
                continue
            if crowd.name not in blockers and self._has_room(crowd, limits):
                continue
            shares = crowd.share_out(self.linkstate.demand)
            for bidder in flows.keys() & shares.offers.keys():
                for flow in _among(flows, bidder, crowd):
                    if flow not in limits or shares.offers[bidder] < limits[flow][0]:
                        limits[flow] = shares.offers[bidder], crowd
            for bidder, lease in shares.refused:
                for flow in _among(flows, bidder, crowd, lease):
                    flow.suffer(Trouble.FULL, self._cause(Why.FULL, flow, crowd))
        for link in self.links.values():
            for flow in link.flows.values() if link.crowds else ():
                layers, tightest = limits.get(flow, (MAX_LAYERS, None))
                flow.limit_to(layers, tightest.name if tightest else 0)
                if flow.ask.wish.curious and not flow.cause:
                    crowd = tightest or max(link.crowds, key=lambda crowd: (crowd.price, crowd.kept))
                    flow.explain(self._cause(Why.LIMITED, flow, crowd))

    def _has_room(self, crowd: Crowd, limits: dict[Flow, tuple[int, Crowd]]) -> bool:
        """For all that dearer groups leave our streams. Most groups have, and need not be shared out."""
        for link in self.links.values():
            for slot, (bidder, _) in link.facts.entered.items() if link.id in crowd.members else ():
                limit = limits.get(link.flows[slot])
                if not (bidder.admitted and crowd.has_room(bidder, limit[0] if limit else bidder.want)):
                    return False
        return True

    def _reprice(self) -> None:
        """A group's price is kept by its link with the most streams. The others follow it, or else do the same sums.

        A link that keeps none yet comes last, or a guard that is just back would wipe out what the others remember.
        """
        self._price_at = self.clock.now + c.PRICE_PERIOD_S
        for link in {link for crowd in self.crowds for link in crowd.links}:
            link.sample()
        kept: dict[int, list[tuple[int, int]]] = {id_: [] for id_ in self.links}
        for crowd in self.crowds:
            keeper = max(crowd.links, key=lambda link: (bool(link.prices), len(link.entered)))
            if keeper.id not in kept and crowd.name in keeper.prices:
                crowd.price = unscaled(keeper.prices[crowd.name])
            else:
                crowd.price = next_price(crowd)
            if crowd.price and keeper.id in kept:
                kept[keeper.id].append((crowd.name, scaled(crowd.price)))
        for id_, prices in kept.items():
            old, highest = self.linkstate.links[id_].prices, sorted(prices, key=lambda item: -item[1])[: c.MAX_PRICES]
            firm_kbps = self.links[id_].gauge.firm_kbps
            moved = len(old) != len(highest) or any(abs(code - old.get(name, math.inf)) > 1 for name, code in highest)
            if moved or firm_kbps != self.linkstate.links[id_].firm_kbps:
                self.linkstate.publish(Prices(id_, tuple(highest), firm_kbps))
        self._on_reprice()

    def _cause(self, why: Why, flow: Flow, crowd: Crowd) -> Cause:
        return Cause(why, self.linkstate.peers.name, flow.next_hop, self._describe(crowd, c.MAX_GROUP_BYTES))

    def _describe(self, crowd: Crowd, room: float) -> Group:
        names = []
        for link in sorted(crowd.links, key=lambda link: -link.asked / (link.capacity or 1)):
            a, b = (known.name if (known := self.linkstate.hearing.get(tag)) else "?" for tag in ends_of(link.id))
            room -= len(a) + len(b) + 5
            if room >= 0:
                names.append((a, b))
        load = round(max(crowd.kept, crowd.seated), 4)
        return Group(self.linkstate.channel, tuple(names), load, float(f"{crowd.price:.4g}"))


def _among(flows: dict[Bidder, list[Flow]], bidder: Bidder, crowd: Crowd, lease: int | None = None) -> list[Flow]:
    inside = [flow for flow in flows.get(bidder, ()) if flow.link and flow.link.id in crowd.members]
    return inside if lease is None else [flow for flow in inside if flow.terms.lease == lease]


def _up(fact: Entry | None) -> bool:
    return isinstance(fact, Budget) or (isinstance(fact, Capacity) and fact.kbps > 0)


def _squeezes(old: Entry | None, new: Entry | None, watched: bool) -> bool:
    """Can this news mean that base layers no longer fit? A start's cannot: it was held before it was admitted.

    All its news may come at once. But on a link that we have not `watched` for long, it may be a new rival.
    """
    if isinstance(new, Row):
        known = (old.seated or new.pledged) if isinstance(old, Row) else (new.pledged and watched and not new.saved)
        return new.admitted and new.seated and not known
    return old is not None and urgency_of(old, new) is Urgency.URGENT
