"""Which capacities a group's cuts are judged by, while a slight overload may still pass by itself.

The rule is `kernel.cuts.grace`. Only cuts wait for it: holds, admission and preemption go by present capacities.
"""

import math
from collections.abc import Container
from typing import NamedTuple

from airfare.model.stream import MAX_HOPS
from airfare.protocol.kernel.cuts import grace
from airfare.protocol.linkstate.demand import Bidder, BusyLink
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.wire import ends_of


class Position(NamedTuple):
    """Where this guard stands, which bounds how old its news of other links is."""

    tag: int
    hears: Container[int]
    hop_s: float

    def news_hops(self, link: BusyLink) -> int:
        """A capacity comes from the link's guard, by way of its receiver and then of ours, if need be."""
        guard, receiver = ends_of(link.id)
        if guard == self.tag:
            return 0
        if guard in self.hears:
            return 1
        return 2 if receiver in self.hears else 3


class Graced(NamedTuple):
    """A group, with each link at the best capacity that it has had within its grace."""

    capacities: dict[BusyLink, int]
    load: float  # of what is kept
    until: float  # when one of those capacities falls


def with_grace(now: float, position: Position, group: Group) -> Graced:
    """A learned capacity gets none, since it falls when packets are being lost."""
    capacities, until = {link: link.capacity for link in group.links}, math.inf
    home_hops = _furthest_home(group)
    for link in group.links:
        grace_s = 0 if link.learned else grace(group.load.kept, position.news_hops(link) + home_hops, position.hop_s)
        for ended_at, kbps in link.past:
            if now < ended_at + grace_s and kbps > link.capacity:
                capacities[link] = max(capacities[link], kbps)
                until = min(until, ended_at + grace_s)
    return Graced(capacities, group.load_at(capacities.__getitem__).kept, until)


def _furthest_home(group: Group) -> int:
    """The most hops that a cut may have to travel, from a stream's first link in the group to its home."""
    hops: dict[Bidder, int] = {}
    for link in group.links:
        for slot, (bidder, state) in link.flows.items():
            if state.kept > 1:
                hops[bidder] = min(link.specs[slot].hops, hops.get(bidder, MAX_HOPS))
    return max(hops.values(), default=0)
