"""Keeps starts out of the base layers of a relay that the radio hears, although nobody can reach it.

A rooftop's radio stops hearing a dead relay, so there starts simply wait. An emulated radio does not, so there they go
ahead in the end, but leave the relay the base load that it last told its neighbours of.
"""

import math
from collections import defaultdict
from collections.abc import Mapping

from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.facts import LinkFacts
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.encoding import link_of
from airfare.protocol.transport.peer import Peer
from airfare.protocol.zones.books import Books
from airfare.protocol.zones.constants import MAX_TOLD_HOMES, TOLD_SEATS_S, TOLD_SEATS_STEP
from airfare.protocol.zones.guard import Guard
from airfare.protocol.zones.links import cached_tag
from airfare.protocol.zones.messages import SeatsByHome
from airfare.protocol.zones.neighbourhood import Neighbourhood
from airfare.protocol.zones.roll import Roll
from airfare.protocol.zones.unheard import KBPS

OTHER_HOMES = 0  # stands for the tags of those that do not fit in a message


class ToldSeats:
    """What a relay tells its neighbours on one channel."""

    def __init__(self, clock: Clock, guards: Mapping[Peer, Guard], neighbourhood: Neighbourhood) -> None:
        self._guards, self._neighbourhood = guards, neighbourhood
        self._alarm = Alarm(clock, self._review)

    def review_soon(self) -> None:
        if not self._neighbourhood.survey.proves_life:
            self._alarm.within(TOLD_SEATS_S)

    def _review(self) -> None:
        """A neighbour is not told of the streams that cross it, since those stall if it cannot reach us."""
        loads = self._loads_by_path()
        for peer in self._neighbourhood.heard:
            by_home: defaultdict[int, float] = defaultdict(float)
            for path, load in loads.items():
                if peer.name not in path:
                    has_room = cached_tag(path[0]) in by_home or len(by_home) < MAX_TOLD_HOMES - 1
                    by_home[cached_tag(path[0]) if has_room else OTHER_HOMES] += load
            self._neighbourhood.tell_seats(peer, _in_steps(by_home, self._neighbourhood.told_seats.get(peer, ())))

    def _loads_by_path(self) -> dict[tuple[str, ...], float]:
        loads: defaultdict[tuple[str, ...], float] = defaultdict(float)
        for peer, guard in self._guards.items():
            for flow in (*guard.outgoing, *guard.incoming):
                if peer.link and peer.link.kbps:
                    path = *flow.opened.path, *(flow.route.path if flow.route else (flow.relay, peer.name))
                    loads[path] += flow.terms.kbps(1) / peer.link.kbps
        return loads


def _in_steps(loads: Mapping[int, float], told: SeatsByHome) -> SeatsByHome:
    """A figure falls only by two steps or more, so that a fading link does not keep changing it."""
    needed = {home: math.ceil(min(load, 1) / TOLD_SEATS_STEP - 1e-9) for home, load in loads.items()}
    return tuple(sorted((home, steps + ((home, steps + 1) in told)) for home, steps in needed.items()))


class DarkSeats:
    """What a steward keeps for the relays that it cannot reach. Each has a link that stands in for all of its own."""

    def __init__(self, roll: Roll, books: Books, allocator: Allocator) -> None:
        self._roll, self._books, self._allocator = roll, books, allocator
        self._links: dict[int, LinkFacts] = {}  # by relay

    def review(self) -> None:
        roll = self._roll
        kbps = {
            tag: KBPS * self._load_at(tag) for tag in roll.sought if not (tag in roll.members or roll.covering(tag))
        }
        for tag in [tag for tag, link in self._links.items() if link.owed_kbps != kbps.get(tag)]:
            self._allocator.remove_link(self._links.pop(tag))
        for tag in [tag for tag in kbps if kbps[tag] and tag not in self._links]:
            link = self._links[tag] = LinkFacts(link_of(tag, 0), "?", "?", KBPS, is_up=False, owed_kbps=kbps[tag])
            self._allocator.set_link(link, -math.inf)

    def _load_at(self, relay: int) -> float:
        """A home that we can reach has no stream there any more, or its path would be a way to reach that relay."""
        if not (seats := self._roll.last_seats_of(relay)):
            return 0
        reached = self._books.homes_in_touch() | self._roll.members.keys()
        return TOLD_SEATS_STEP * sum(steps for home, steps in seats if home not in reached)
