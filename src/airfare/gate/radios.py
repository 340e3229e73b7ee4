"""Hands what the radios say to the gate's tree. Nothing here does any I/O.

A link's figure is that of its best station, since a slower one only makes each of its own bytes cost more.
"""

import math
from collections.abc import Callable, Iterable

from airfare.gate.capacity import SAFE_SHARE
from airfare.gate.nodes import Household, Link
from airfare.gate.numbers import Direction
from airfare.gate.tree import Figures, Tree
from airfare.radio.linux.kernel import Address
from airfare.telemetry.readings import Peer, Reading

HELD = 0.8  # of a figure. A link that carries so much is being held to it.
IDLE_AIRTIME = 0.4  # If the radio then uses less than this, its figure is too low.
DISPROVED_AFTER_S, DISPROVED_FOR_S = 20.0, 300.0  # The first is longer than any radio takes to work out its airtime.


class Radios:
    def __init__(self, tree: Tree, household_at: Callable[[Address], Household | None]) -> None:
        self._tree, self._household_at = tree, household_at
        self._doubted_at: dict[str, float] = {}
        self._disproved_until: dict[str, float] = {}

    def hear(self, now: float, name: str, reading: Reading, until: float) -> None:
        figures = _figures(reading.peers, until)
        if not self._is_believed(now, name, reading, figures):
            return
        self._tree.tell(name, figures)
        for peer in reading.peers if len(reading.peers) > 1 else ():
            household = self._household_at(peer.address) if peer.address else None
            if household and (station := _station(household, name)):
                self._tree.tell(station, _figures([peer], until))

    def _is_believed(self, now: float, name: str, reading: Reading, figures: Figures) -> bool:
        kbps = sum(link.meters[Direction.DOWN].kbps for link in self._tree.links_named(name))
        if reading.airtime is None or reading.airtime >= IDLE_AIRTIME or kbps < HELD * figures.down_kbps:
            self._doubted_at.pop(name, None)
        elif now >= self._doubted_at.setdefault(name, now) + DISPROVED_AFTER_S:
            self._disproved_until[name] = now + DISPROVED_FOR_S
        return now >= self._disproved_until.get(name, now)


def _figures(peers: Iterable[Peer], until: float) -> Figures:
    """One station with no figure may be the best. The margin keeps the queue in the gate."""
    down, up = zip(*((each.down_kbps or math.inf, each.up_kbps or math.inf) for each in peers), (0, 0), strict=True)
    return Figures(SAFE_SHARE * max(down) or math.inf, SAFE_SHARE * max(up) or math.inf, until)


def _station(household: Household, sector: str) -> Household | str | None:
    """A household that is directly in the sector, or else the name of the stated station that it is behind."""
    if household.link.hop.name == sector:
        return household
    link: Link = household.link
    while link.parent and link.parent.hop.name != sector:
        link = link.parent
    return link.hop.name if link.parent and link.hop.is_station else None
