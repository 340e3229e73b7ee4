"""Carries letters from hop to hop: toward a steward by its announced route, and back by the way that they came.

Bad news cannot wait for a new route. So if the next hop does not acknowledge an urgent letter, the letter is also
flooded for a few hops, on any channel. News that a stream must be preempted has no time even for that. It is rare, so
it is flooded at once wherever it passes between relays that only hear each other.
"""

import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from airfare.protocol.clock import Alarm
from airfare.protocol.transport.constants import ACK_DELAY_S
from airfare.protocol.transport.feed import Change, Urgency
from airfare.protocol.transport.lane import Lane
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.messages import NO_CONTENTS, Letter, Spread
from airfare.protocol.zones.routes import Routes


class Post:
    def __init__(self, peers: Peers, routes: Routes, deliver: Callable[[Letter], bool]) -> None:
        """`deliver` returns False for a letter that is not for this relay."""
        self._peers, self._clock, self._routes, self._deliver = peers, peers.clock, routes, deliver
        self._return_routes: dict[int, Peer] = {}  # by session, the least recently used first
        self._flooded: dict[tuple[int, ...], None] = {}  # the letters that have come by flood lately
        self._detoured = 0  # the session whose mail came last by a far flood, so that its answer needs one too
        self._may_flood_at = -math.inf  # a leaky bucket

    def send(self, letter: Letter) -> None:
        if letter.zone:
            zone = self._routes.by_id.get(letter.zone)
            peer = zone.parent if zone else None
        else:
            peer = self._return_routes.get(letter.session)
        is_urgent = letter.urgency >= Urgency.URGENT and letter.contents != NO_CONTENTS
        if peer and letter.hops_left:
            is_urgent |= _must_cross(letter, peer)
            lane = _hand_over(letter, peer)
            if letter.spread is Spread.AT_ONCE and peer.link is None:
                self._flood(replace(letter, is_flooded=True, hops_left=c.MAX_MAIL_HOPS), peer)
            if is_urgent:
                overdue = Alarm(self._clock, partial(self._flood_if_lost, letter, peer, lane.feed.head))
                overdue.within(self._patience_s(letter, peer))
            if letter.zone and peer.link is None and peer.pace.is_in_crowded_air and letter.urgency >= Urgency.PROMPT:
                overdue = Alarm(self._clock, partial(self._avoid_if_lost, peer, lane.feed.head))
                overdue.within(2 * (peer.retry_s + ACK_DELAY_S))  # which allows for one retransmission
        elif is_urgent and not peer:
            self._begin_flood(letter, None)

    def on_mail(self, peer: Peer, lane: Lane, changes: list[Change]) -> None:
        lane.mirror.entries.clear()
        for _, letter in changes:
            if not isinstance(letter, Letter) or (letter.is_flooded and not self._is_new_flood(letter)):
                continue
            if letter.spread is Spread.AT_ONCE:
                self._is_new_flood(letter)  # A copy that has gone round is then no sign of a loss.
            if letter.urgency >= Urgency.URGENT or _must_cross(letter, peer):  # A lost receipt would set off a flood.
                peer.post([], Urgency.PROMPT)
            if letter.zone:
                self._return_routes.pop(letter.session, None)
                self._return_routes[letter.session] = peer
                if len(self._return_routes) > c.MAX_RETURN_ROUTES:
                    del self._return_routes[next(iter(self._return_routes))]
            if self._deliver(letter):
                self._detoured = letter.session if letter.is_flooded and letter.spread >= Spread.FAR else self._detoured
                continue
            if letter.is_flooded:
                self._flood(letter, except_to=peer)
            else:
                self.send(letter)

    def _patience_s(self, letter: Letter, peer: Peer) -> float:
        if letter.session == self._detoured and _must_cross(letter, peer):
            self._detoured = 0
            return 0
        return peer.timing.round_trip_s + c.FLOOD_AFTER_S if peer.alive else 0

    def _flood_if_lost(self, letter: Letter, peer: Peer, position: int) -> None:
        if not peer.lane(Topic.MAIL).has_acknowledged(position):
            self._begin_flood(letter, peer)

    def _avoid_if_lost(self, peer: Peer, position: int) -> None:
        """In a crowd, a neighbour that we hear well may hardly hear us, and there are many ways round it."""
        if not peer.lane(Topic.MAIL).has_acknowledged(position):
            self._routes.avoid(peer)

    def _begin_flood(self, letter: Letter, except_to: Peer | None) -> None:
        letter = replace(letter, spread=min(letter.spread, Spread.FAR))
        if self._is_new_flood(letter):
            hops = c.MAX_MAIL_HOPS if letter.spread >= Spread.FAR else c.SEARCH_HOPS
            self._flood(replace(letter, is_flooded=True, hops_left=hops), except_to)

    def _is_new_flood(self, letter: Letter) -> bool:
        name = letter.zone, letter.session, letter.low, letter.length, letter.spread is Spread.AT_ONCE
        is_new, self._flooded[name] = name not in self._flooded, None
        if len(self._flooded) > c.MAX_RETURN_ROUTES:
            del self._flooded[next(iter(self._flooded))]
        return is_new

    def _flood(self, letter: Letter, except_to: Peer | None) -> None:
        """Floods are limited, because crowded air and busy processors cause the losses that set them off.

        Half of the limit is kept for letters that are known to be lost.
        """
        now = self._clock.now
        would_do_harm = letter.spread is Spread.NEAR and (self._peers.pace.gap_s or self._peers.pace.is_in_crowded_air)
        spared_s = c.FLOOD_BURST * c.FLOOD_GAP_S / 2 if letter.spread is Spread.AT_ONCE else 0
        if letter.hops_left and now >= self._may_flood_at + spared_s and not would_do_harm:
            self._may_flood_at = max(self._may_flood_at, now - c.FLOOD_BURST * c.FLOOD_GAP_S) + c.FLOOD_GAP_S
            others = [peer for peer in self._peers if peer.reachable and peer is not except_to]
            others.sort(key=lambda peer: (peer.channels == (except_to and except_to.channels), peer.link is None))
            if self._peers.pace.is_in_crowded_air:  # There, many others pass it on to those that we only hear.
                unlinked = [peer for peer in others if peer.link is None][c.CROWDED_FAN_OUT :]
                others = [peer for peer in others if peer not in unlinked]
            for peer in others[: c.FLOOD_FAN_OUT]:
                _hand_over(replace(letter, urgency=Urgency.PROMPT), peer)


def _must_cross(letter: Letter, peer: Peer) -> bool:
    """Where relays only hear each other, they can lose touch while all their streams run on."""
    return letter.spread >= Spread.FAR and peer.link is None


def _hand_over(letter: Letter, peer: Peer) -> Lane:
    lane = peer.lane(Topic.MAIL)
    lane.forget_acknowledged()
    slot = lane.feed.head % c.LETTERS_IN_FLIGHT
    lane.feed.put(replace(letter, slot=slot, hops_left=letter.hops_left - 1), letter.urgency)
    return lane
