"""Hands what the radios say to the gate's tree. Nothing here does any I/O.

A link's figure is that of its best station, since a slower one only makes each of its own bytes cost more.
"""

import math
from collections.abc import Callable, Iterable

from airfare.gate.capacity import SAFE_SHARE
from airfare.gate.classes import UNLIMITED_KBPS
from airfare.gate.nodes import Household, Link
from airfare.gate.numbers import Direction
from airfare.gate.tree import Figures, Tree
from airfare.radio.linux.kernel import Address
from airfare.telemetry.readings import Peer, Reading

BUSY_AIRTIME, MOST_IDLE_AIRTIME = 0.7, 0.8  # A link that uses less than the second is let up to the first.
SEEN = 0.8  # of the most that it may carry. If learning has cut a link below this, pings show its queue
SEEN_FOR_S = 3600.0


class Radios:
    def __init__(self, tree: Tree, household_at: Callable[[Address], Household | None]) -> None:
        self._tree, self._household_at = tree, household_at
        self._seen_until: dict[str, float] = {}

    def hear(self, now: float, name: str, reading: Reading, until: float) -> None:
        best = _figures(reading.peers, until)
        scale = max(self._least_kbps(now, name, reading.airtime) / best.down_kbps, 1)
        self._tree.tell(name, _figures(reading.peers, until, scale))
        for peer in reading.peers if len(reading.peers) > 1 else ():
            household = self._household_at(peer.address) if peer.address else None
            if household and (station := _station(household, name)):
                self._tree.tell(station, _figures([peer], until, scale))

    def _least_kbps(self, now: float, name: str, airtime: float | None) -> float:
        """A figure can be late or stuck, so it counts only as far as nothing better is known.

        Pings are quicker than any radio, where they show a link's queue. And idle airtime shows that more would fit.
        """
        links = self._tree.links_named(name)
        capacities = [link.capacities[Direction.DOWN] for link in links]
        if any(each.kbps < SEEN * each.most_kbps for each in capacities):
            self._seen_until[name] = now + SEEN_FOR_S
        if now < self._seen_until.get(name, now):
            return max((min(each.stated_kbps, UNLIMITED_KBPS) for each in capacities), default=0)
        meters = [(link.meters[Direction.DOWN], link.groups[Direction.DOWN]) for link in links]
        kbps = sum(meter.kbps / group.part for meter, group in meters)
        return kbps * BUSY_AIRTIME / airtime if airtime and airtime < MOST_IDLE_AIRTIME else 0


def _figures(peers: Iterable[Peer], until: float, scale: float = 1) -> Figures:
    """One station with no figure may be the best. The margin keeps the queue in the gate."""
    down, up = zip(*((each.down_kbps or math.inf, each.up_kbps or math.inf) for each in peers), (0, 0), strict=True)
    return Figures(scale * SAFE_SHARE * max(down) or math.inf, scale * SAFE_SHARE * max(up) or math.inf, until)


def _station(household: Household, sector: str) -> Household | str | None:
    """A household that is directly in the sector, or else the name of the stated station that it is behind."""
    if household.link.hop.name == sector:
        return household
    link: Link = household.link
    while link.parent and link.parent.hop.name != sector:
        link = link.parent
    return link.hop.name if link.parent and link.hop.is_station else None
