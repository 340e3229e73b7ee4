"""Stands in for the base layers of rivals that are alive, as their beacons show, but whose claims cannot reach us.

All that is known of them is the base load that our members' groups had under their last steward. What our own books do
not explain of that is taken to be a stream of the highest rank beside the missing relay. That load also counts
preempted streams, and may be old. So it never takes the airtime of a stream that is running when the rival is missed.

A relay that has just died seems alive for `ALIVE_S`. Until then the stand-in only keeps streams waiting. So it
does at first when a partition has healed, while the members that are coming back have yet to claim their streams.
"""

import math

from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.constants import WOBBLE
from airfare.protocol.allocation.facts import LinkFacts, PathFacts
from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.encoding import link_of
from airfare.protocol.ports import ALIVE_S
from airfare.protocol.wire import Standing, Terms
from airfare.protocol.zones.links import Links
from airfare.protocol.zones.messages import SignOfLife
from airfare.protocol.zones.roll import Roll

KBPS = 10_000  # the capacity of the link that stands in. Only the share of it matters
DISTANT_CARD_S = 1.0  # for the news that beacons have stopped to reach the steward
REJOINING_S = 3.0  # for relays that have come back into reach to find the steward, and claim their streams
HIGHEST_PRIORITY = 2**62


class UnheardRivals:
    def __init__(self, roll: Roll, links: Links, allocator: Allocator) -> None:
        self._roll, self._links, self._allocator = roll, links, allocator
        self._relay, self._preempts_from = 0, math.inf
        self._path: PathFacts | None = None

    def review(self, now: float) -> None:
        roll = self._roll
        if not (roll.sought or self._path):
            return
        unheard = [tag for tag in roll.sought if tag not in roll.members and roll.sign_of(tag) is SignOfLife.PRESENT]
        unheard = [tag for tag in unheard if not roll.covering(tag)]
        if self._path and self._relay not in unheard:
            self._allocator.remove_path(self._path)
            self._allocator.remove_link(*self._path.links)
            self._path = None
        if unheard and not self._path and (kbps := KBPS * self._unexplained_load()) >= 1:
            self._relay = unheard[0]
            self._preempts_from = max(roll.sought[self._relay] + ALIVE_S + DISTANT_CARD_S, now + REJOINING_S)
            link = LinkFacts(link_of(self._relay, 0), "?", "?", KBPS, is_a_guess=True)
            terms = Terms("?", "?", "?", None, HIGHEST_PRIORITY, 0, (int(kbps),), ())
            self._path = PathFacts(terms, (link,), Standing.UNCERTAIN, held=1)
            self._allocator.set_link(link, -math.inf)
            self._allocator.set_path(self._path)
        if self._path and not self._path.sending and now >= self._preempts_from:
            self._path.standing, self._path.sending = Standing.ADMITTED, 1
            self._allocator.set_path(self._path)

    def _unexplained_load(self) -> float:
        unexplained = running = 0.0
        for link in self._links:
            if link.owners and (reporter := self._links.reading_of(link)):
                load = self._allocator.load_of(link.facts)
                unexplained = max(unexplained, reporter[1].earlier_base_load - load.base_load)
                running = max([running, *(min(group.load, group.base_load) for group in load.groups)])
        return min(unexplained, MAX_LOAD - WOBBLE * running)  # or the least wobble would preempt a stream for it
