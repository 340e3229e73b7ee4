"""The guard of a relay's outgoing links on one channel. It turns the atlas into cuts, offers, holds and prices."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cached_property

from airfare.model.ladder import MAX_LAYERS
from airfare.model.status import LinkStatus
from airfare.model.stream import Cause, Group, Why
from airfare.protocol import constants as c
from airfare.protocol.atlas import Atlas, haste_of
from airfare.protocol.clock import Alarm
from airfare.protocol.feed import Haste
from airfare.protocol.flow import Flow
from airfare.protocol.groups import Members, digest, groups_around
from airfare.protocol.holds import OwnLink
from airfare.protocol.market import Bidder, Costs, Lot, Market, costs_in, cuts, evictions, margin, share_out
from airfare.protocol.peers import Peer
from airfare.protocol.prices import Fading, bequeath, next_price
from airfare.protocol.wire import Budget, Capacity, Entry, Hearing, Prices, Trouble, ends_of, scaled, unscaled


@dataclass(eq=False)
class Crowd:
    """A group, during one plan."""

    members: Members
    lots: list[Lot]
    kept: float
    asked: float
    limit: float  # for new layers
    claimed: float = 0.0
    own: list[OwnLink] = field(default_factory=list)

    @cached_property
    def costs(self) -> Costs:
        return costs_in(self.lots, [lot.airtime for lot in self.lots])


class Guard:
    def __init__(
        self, atlas: Atlas, rounds: Iterator[int], saved: dict[Members, float], on_reprice: Callable[[], None]
    ) -> None:
        self._on_reprice = on_reprice
        self.atlas, self.clock, self._rounds = atlas, atlas.peers.clock, rounds
        self.links: dict[int, OwnLink] = {}
        self.prices: dict[Members, float] = {}
        self.saved = saved  # until groups have formed again after a restart
        self._regroup = False
        self._fading: dict[int, Fading] = {}
        self._crowds: list[Crowd] = []
        self._planned_at = self._price_at = -math.inf
        self._rows = 0
        self._plan_alarm = Alarm(self.clock, self._plan)
        self._check_alarm = Alarm(self.clock, self._check)
        atlas.on_news, atlas.on_echo = self._on_news, self._on_echo

    def link_to(self, peer: Peer) -> OwnLink:
        link = next((link for link in self.links.values() if link.peer is peer), None)
        if link is None:
            link = OwnLink(self.atlas, peer, self._rounds, self.rush)
            self.links[link.id], self._regroup = link, True
        return link

    def release(self, link: OwnLink) -> None:
        if not link.flows:
            del self.links[link.id]
            link.close()
            self._regroup = True
        self.rush()

    def rush(self) -> None:
        self._plan_after(c.RUSH_GAP_S)

    def status(self) -> Iterator[LinkStatus]:
        for link in self.links.values():
            groups = tuple(self._describe(crowd, math.inf) for crowd in self._crowds if link in crowd.own)
            kbps = link.peer.link.kbps if link.peer.link else 0
            yield LinkStatus(link.peer.name, self.atlas.channel, kbps, link.held, len(link.flows), groups)

    def _plan_after(self, gap: float) -> None:
        self._plan_alarm.by(max(self.clock.now, self._planned_at + gap + self._rows * c.PLAN_GAP_PER_ROW_S))

    def _on_news(self, old: Entry | None, new: Entry | None) -> None:
        fact = new or old
        reshaped = isinstance(fact, Hearing) or (isinstance(fact, Budget | Capacity) and not (_up(old) and _up(new)))
        self._regroup |= reshaped
        if self.links and self._planned_at != math.inf:
            haste = haste_of(old, new)
            if reshaped or haste >= Haste.PROMPT:
                self._check_alarm.within(0)
            if haste > Haste.LAZY and not isinstance(fact, Capacity):
                self._plan_after(c.PLAN_GAP_S)
            else:
                self._plan_after(c.BEAT_S)

    def _on_echo(self, peer: Peer) -> None:
        for link in list(self.links.values()):
            if link.peer is peer:
                link.advance()

    def _check(self) -> None:
        """A quick look for overload, which cannot wait for the next plan."""
        self._find_groups()
        airtimes = {}
        for link in self.atlas.links.values():
            if link.capacity:
                seats = link.seats
                kbps = sum(seats[slot].terms.kbps(row.kept) for slot, row in link.rows.items() if slot in seats)
                airtimes[link.id] = kbps / link.capacity
        if any(sum(airtimes[link] for link in group) > c.LIMIT for group in self.prices):
            self._plan_alarm.by(max(self.clock.now, self._planned_at + c.RUSH_GAP_S))

    def _find_groups(self) -> None:
        if not self._regroup:
            return
        self._regroup = False
        links = [link.id for link in self.atlas.links.values() if link.capacity and link.budget is not None]
        hears = {tag: hearing.hears for tag, hearing in self.atlas.hearing.items()}
        groups = groups_around(self.links, links, hears)
        if groups != list(self.prices):
            self.prices = bequeath(self.saved or self.prices, groups, self.links)

    def _plan(self) -> None:
        now, self._planned_at = self.clock.now, math.inf  # our own announcements are no reason to plan again
        self._find_groups()
        market, flows = self._open_market()
        self._crowds = [self._crowd(market, members) for members in self.prices]
        self._relieve(flows)
        self._offer(market, flows)
        self._budget()
        self._hold()
        if now >= self._price_at:
            self._price_at = now + c.PRICE_PERIOD_S
            self._reprice(market)
            self._on_reprice()
        self._quote()
        for link in self.links.values():
            for flow in link.flows.values():
                flow.update()
        self._planned_at = now
        if self.links:
            self._plan_alarm.by(self._price_at)

    def _open_market(self) -> tuple[Market, dict[Bidder, list[Flow]]]:
        market, self._rows = Market(), 0
        for id_ in sorted({link for group in self.prices for link in group}):
            link = self.atlas.links[id_]
            lot = market.lots[id_] = Lot(id_, 1 / link.capacity, link.budget or 0)
            self._rows += len(link.rows)
            for slot, row in link.rows.items():
                seat = link.seats.get(slot)
                if seat and seat.flow == row.flow:
                    market.enter(lot, seat.terms, row)
        market.close()
        known = [self._fading[link].variance for link in market.lots if link in self._fading]
        usual = sum(known) / len(known) if known else 0.0
        self._fading = {
            id_: self._fading.get(id_) or Fading(1 / lot.airtime, usual) for id_, lot in market.lots.items()
        }
        flows: dict[Bidder, list[Flow]] = {}
        for own in self.links.values():
            for flow in own.flows.values() if own.id in market.lots else ():
                bidder = market.bidders[flow.terms.rank]
                bid, kept = flow.sure(self.clock.now)
                if bidder.own:
                    bid, kept = max(bid, bidder.sure_bid), max(kept, bidder.sure_kept)
                bidder.own, bidder.sure_bid, bidder.sure_kept = True, bid, kept
                flows.setdefault(bidder, []).append(flow)
        return market, flows

    def _crowd(self, market: Market, members: Members) -> Crowd:
        lots = [market.lots[link] for link in members]
        kept = asked = variance = 0.0
        for lot in lots:
            kept += lot.kept * lot.airtime
            asked += lot.asked * lot.airtime
            variance += (lot.asked * lot.airtime) ** 2 * self._fading[lot.id].variance
        limit = c.OFFER_LIMIT - c.FADE_MARGIN * math.sqrt(variance) / max(asked, c.LIMIT)
        return Crowd(members, lots, kept, asked, limit, own=[self.links[id_] for id_ in members if id_ in self.links])

    def _relieve(self, flows: dict[Bidder, list[Flow]]) -> None:
        """Brings every group back under the limit."""
        now = self.clock.now
        overloaded = {link for crowd in self._crowds if crowd.kept > c.LIMIT for link in crowd.own}
        for link in self.links.values():
            link.overloaded_at = None if link not in overloaded else min(now, link.overloaded_at or now)
        for crowd in self._crowds:
            if sum(lot.seated * lot.airtime for lot in crowd.lots) > c.LIMIT:
                for bidder in evictions(crowd.costs):
                    for flow in _among(flows, bidder, crowd):
                        flow.suffer(Trouble.EVICTED, self._cause(Why.FULL, flow, crowd))
                        flow.cut_to(0, thin=True)
            if crowd.kept > c.LIMIT:
                for bidder, layers in cuts(crowd.lots, crowd.kept):
                    for flow in _among(flows, bidder, crowd):
                        self._cut(flow, layers, crowd.kept > c.MILD_LOAD)

    def _cut(self, flow: Flow, layers: int, severe: bool) -> None:
        assert flow.link and flow.link.overloaded_at is not None
        due = flow.link.overloaded_at + c.REACTION_S - c.NEWS_S - flow.hops * c.HOP_S
        if severe or due <= self.clock.now:
            flow.cut_to(layers, thin=True)
        else:
            self._plan_alarm.by(due)

    def _offer(self, market: Market, flows: dict[Bidder, list[Flow]]) -> None:
        limits: dict[Flow, tuple[int, Crowd]] = {}
        for crowd in self._crowds:
            if sum(lot.wanted * lot.airtime for lot in crowd.lots) <= min(crowd.limit, c.ADMIT_LIMIT):
                continue
            shares = share_out(market, crowd.costs, crowd.limit)
            for bidder, layers in shares.offers.items():
                for flow in _among(flows, bidder, crowd):
                    if flow not in limits or layers < limits[flow][0]:
                        limits[flow] = layers, crowd
            for bidder in shares.refused:
                for flow in _among(flows, bidder, crowd):
                    flow.suffer(Trouble.FULL, self._cause(Why.FULL, flow, crowd))
        for flow in (flow for same in flows.values() for flow in same):
            flow.offer, tightest = limits.get(flow, (MAX_LAYERS, None))
            if flow.offer:
                flow.cut_to(flow.offer, thin=False)
            if not flow.trouble and not (flow.ask.curious and flow.cause):
                flow.cause = (
                    self._cause(Why.LIMITED, flow, tightest or self._dearest(flow)) if flow.ask.curious else None
                )

    def _budget(self) -> None:
        """Each link announces what its flows need, and a share of the air that nobody has asked for."""
        for crowd in self._crowds:
            crowd.claimed = sum(lot.budget * lot.airtime for lot in crowd.lots)
        plans = [(link, self._target(link)) for link in self.links.values()]
        for link, (floor, target) in sorted(plans, key=lambda plan: plan[1][1] > plan[0].budget):
            crowds = [crowd for crowd in self._crowds if link in crowd.own]
            capacity, old = self.atlas.links[link.id].capacity, link.budget
            room = min((c.LIMIT - crowd.claimed for crowd in crowds), default=0) * capacity
            if target > old + room:
                target = min(target, max(floor, old, int(old + room) if room >= c.MIN_RAISE_KBPS else 0))
            link.announce(target)
            for crowd in crowds:
                crowd.claimed += (link.budget - old) / capacity

    def _target(self, link: OwnLink) -> tuple[int, int]:
        """The budget for its holds and base layers, which is announced even without room; and the one it would like."""
        floor = need = 0.0
        for flow in link.flows.values():
            goal = flow.goal
            floor += flow.terms.kbps(max(flow.hold, min(goal, 1)))
            need += flow.terms.kbps(max(flow.hold, goal))
        spare = 0.0
        if link.informed and link.works:
            shares = ((c.LIMIT - crowd.asked) / len(crowd.lots) for crowd in self._crowds if link in crowd.own)
            spare = c.SPARE_SHARE * min(shares, default=0) * self.atlas.links[link.id].capacity
        spare = spare if spare >= c.MIN_SPARE_KBPS else 0
        steady = need + spare / 4 <= link.budget <= math.ceil(need + 1.6 * spare)
        return math.ceil(floor), link.budget if steady else math.ceil(need + spare)

    def _hold(self) -> None:
        """Raises holds, base layers first, within the echoed budgets and beside all that rivals have announced."""
        waiting = [flow for link in self.links.values() for flow in link.flows.values() if flow.hold < flow.goal]
        if not waiting:
            return
        if not self.atlas.board.whole:
            self._plan_alarm.within(c.PLAN_GAP_S)
            return
        held = {link.id: link.held for link in self.links.values()}
        free = {
            crowd: c.LIMIT - sum(held.get(lot.id, lot.budget) * lot.airtime for lot in crowd.lots)
            for crowd in self._crowds
        }
        bases = sorted((flow for flow in waiting if not flow.hold), key=lambda f: (not f.ask.admitted, f.terms.rank))
        for flow, goal in [*((flow, 1) for flow in bases), *((flow, flow.goal) for flow in waiting)]:
            link = flow.link
            assert link
            crowds = [crowd for crowd in self._crowds if link in crowd.own]
            capacity = self.atlas.links[link.id].capacity
            room = min(link.echoed - held[link.id], min((free[crowd] for crowd in crowds), default=0) * capacity)
            old = flow.terms.kbps(flow.hold)
            while flow.hold < goal and flow.terms.kbps(flow.hold + 1) - old <= room + 1e-9:
                flow.hold += 1
            if more := flow.terms.kbps(flow.hold) - old:
                held[link.id] += more
                for crowd in crowds:
                    free[crowd] -= more / capacity

    def _reprice(self, market: Market) -> None:
        """A group's price is kept by its link with the most streams. The others follow it, or else do the same sums."""
        for id_, lot in market.lots.items():
            self._fading[id_].sample(1 / lot.airtime)
        kept: dict[int, list[tuple[int, int]]] = {id_: [] for id_ in self.links}
        for crowd in self._crowds:
            price, name = self.prices[crowd.members], digest(crowd.members)
            keeper = max(crowd.lots, key=lambda lot: len(lot.bidders)).id
            if keeper not in kept and name in self.atlas.links[keeper].prices:
                price = unscaled(self.atlas.links[keeper].prices[name])
            elif price or sum(lot.wanted / self._fading[lot.id].smooth for lot in crowd.lots) > crowd.limit:
                costs = costs_in(crowd.lots, [1 / self._fading[lot.id].smooth for lot in crowd.lots])
                price = next_price(price, margin(market, costs, crowd.limit), crowd.limit)
            if price and keeper in kept:
                kept[keeper].append((name, scaled(price)))
            self.prices[crowd.members] = price
        for id_, prices in kept.items():
            old = self.atlas.links[id_].prices
            if len(old) != len(prices) or any(abs(code - old.get(name, math.inf)) > 1 for name, code in prices):
                self.atlas.publish(Prices(id_, tuple(sorted(prices, key=lambda item: -item[1])[: c.MAX_PRICES])))

    def _quote(self) -> None:
        totals = dict.fromkeys(self.links.values(), c.PRICE_FLOOR)
        for crowd in self._crowds:
            for link in crowd.own:
                totals[link] += self.prices[crowd.members]
        for link, total in totals.items():
            if link.id in self._fading:
                link.price = 1000 * total / self._fading[link.id].smooth

    def _dearest(self, flow: Flow) -> Crowd:
        crowds = (crowd for crowd in self._crowds if flow.link in crowd.own)
        return max(crowds, key=lambda crowd: (self.prices[crowd.members], crowd.kept))

    def _cause(self, why: Why, flow: Flow, crowd: Crowd) -> Cause:
        return Cause(why, self.atlas.peers.name, flow.next_hop, self._describe(crowd, c.MAX_GROUP_BYTES))

    def _describe(self, crowd: Crowd, room: float) -> Group:
        links = []
        for lot in sorted(crowd.lots, key=lambda lot: -lot.asked * lot.airtime):
            a, b = (known.name if (known := self.atlas.hearing.get(tag)) else "?" for tag in ends_of(lot.id))
            room -= len(a) + len(b) + 5
            if room >= 0:
                links.append((a, b))
        price = self.prices.get(crowd.members, 0.0)
        return Group(self.atlas.channel, tuple(links), round(crowd.kept, 4), float(f"{price:.4g}"))


def _among(flows: dict[Bidder, list[Flow]], bidder: Bidder, crowd: Crowd) -> list[Flow]:
    return [flow for flow in flows[bidder] if flow.link in crowd.own] if bidder.own else []


def _up(fact: Entry | None) -> bool:
    return isinstance(fact, Budget) or (isinstance(fact, Capacity) and fact.kbps > 0)
