"""A guard's seam with policy. Whatever the advisor says, the kernel keeps every group under its limit."""

import math
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

from airfare.protocol.constants import MAX_PRICES, MAX_TOLL, PRICE_FLOOR
from airfare.protocol.linkstate.demand import Bidder, BusyLink, Demand
from airfare.protocol.linkstate.groups import Members
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.policy.deals.calm import LinkOutlook
from airfare.protocol.policy.deals.gauge import Gauge
from airfare.protocol.policy.market import Market
from airfare.protocol.policy.prices import PriceMemory, next_price
from airfare.protocol.policy.shares import Bases, has_room, share_out
from airfare.protocol.wire import Limit, Prices, Terms, scaled, unscaled


class Quote(NamedTuple):
    """What one link asks of its streams. Prices are in utility per Mbps."""

    price: float  # for its groups
    toll: float  # for any airtime at all, so that even free air goes first to the layers that need least of it
    outlook: LinkOutlook

    def price_for(self, terms: Terms) -> int:
        """A stream of little weight pays less toll, or it would shun free air."""
        return scaled(self.price + min(self.toll, MAX_TOLL * unscaled(max(terms.slopes, default=0))))


class Advisor:
    def __init__(self, saved: dict[Members, float]) -> None:
        self.saved = saved  # prices from before a restart, until groups have formed again
        self._markets: dict[Members, Market] = {}
        self._memory = PriceMemory()
        self._gauges: dict[int, Gauge] = {}  # of our links

    @property
    def prices(self) -> dict[Members, float]:
        return {members: market.price for members, market in self._markets.items()}

    def price_of(self, group: Group) -> float:
        return self._markets[group.members].price

    def regroup(self, now: float, groups: list[Group], own: Collection[int]) -> None:
        """Groups have formed, changed or gone. `own` has our links."""
        prices, members = self.prices, [group.members for group in groups]
        if members != list(prices):
            prices = self._memory.inherit_prices(now, self.saved or prices, members, own)
        self._markets = {group.members: self._markets.get(group.members) or Market(group, now) for group in groups}
        for group in groups:
            self._markets[group.members].group, self._markets[group.members].price = group, prices[group.members]
        self._gauges = {link: self._gauges.get(link) or Gauge() for link in own}
        links = self._links()
        known = [link.variance for link in links if link.sampled]
        for link in links:
            if not link.sampled:
                link.smooth = link.sampled = link.capacity
                link.variance = sum(known) / len(known) if known else 0

    def limits(
        self, now: float, demand: Demand, own: Mapping[Bidder, int], bases: Mapping[Group, Bases]
    ) -> dict[Bidder, Limit]:
        """For each of our streams that some group limits, the tightest. `own` gives the link that each is on."""
        limits: dict[Bidder, Limit] = {}
        blockers = demand.blockers()
        for link, gauge in self._gauges.items():
            gauge.read(now, demand.links[link].capacity)
        for market in sorted(self._markets.values(), key=lambda market: -market.price):
            market.review(now)
            group = market.group
            if market.load.wanted <= market.target:
                continue
            ours = [bidder for bidder, link in own.items() if link in group.members and bidder.want > 1]
            most = {bidder: limits[bidder].layers if bidder in limits else bidder.want for bidder in ours}
            if group.name not in blockers and all(has_room(market, bidder, most[bidder]) for bidder in ours):
                continue  # as most groups do, it has room for all that dearer groups leave our streams
            offers = share_out(market, demand, bases[group])
            for bidder in ours:
                if offers.get(bidder, bidder.want) < most[bidder]:
                    limits[bidder] = Limit(offers[bidder], group.name)
        return limits

    def quote(self, link: BusyLink, groups: list[Group]) -> Quote:
        markets = [self._markets[group.members] for group in groups]
        price = 1000 * sum([market.price for market in markets]) / link.smooth
        return Quote(price, 1000 * PRICE_FLOOR / link.smooth, LinkOutlook([market.calm for market in markets]))

    def reprice(self, now: float, own: list[BusyLink]) -> Iterator[Prices]:
        """Once a period. Yields the prices that our links must announce anew.

        A group's price is kept by its link with the most streams. The others follow it, or else do the same sums. A
        link that keeps none yet comes last, or a guard that is just back would wipe out what the others remember.
        """
        for link in self._links():
            link.sample()
        kept: dict[BusyLink, list[tuple[int, int]]] = {link: [] for link in own}
        for market in self._markets.values():
            name = market.group.name
            keeper = max(market.group.links, key=lambda link: (bool(link.prices), len(link.flows)))
            if keeper not in kept and name in keeper.prices:
                market.price = unscaled(keeper.prices[name])
            elif not market.is_dormant(now):
                market.price = next_price(market)
            if market.price and keeper in kept:
                kept[keeper].append((name, scaled(market.price)))
        for link, prices in kept.items():
            highest = sorted(prices, key=lambda item: -item[1])[:MAX_PRICES]
            moved = any(abs(code - link.prices.get(name, math.inf)) > 1 for name, code in highest)
            firm_kbps = self._gauges[link.id].firm_kbps
            if moved or len(link.prices) != len(highest) or firm_kbps != link.firm_kbps:
                yield Prices(link.id, tuple(highest), firm_kbps)

    def _links(self) -> list[BusyLink]:
        return list(dict.fromkeys(link for market in self._markets.values() for link in market.group.links))
