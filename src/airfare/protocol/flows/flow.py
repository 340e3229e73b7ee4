"""The state of one stream at one relay, and the messages that it sends to the hops on either side.

Permits are summed up along the path in both directions. So each contact can tell its steward what the other zones
allow, and a stream speeds up or resumes as soon as the last zone has room, without a round trip to its home.
"""

import math
from collections.abc import Callable
from operator import attrgetter
from typing import NamedTuple

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from airfare.model.ladder import MAX_KBPS, MAX_LAYERS
from airfare.model.stream import MAX_HOPS, PROMISED_HOPS, Cause, DeadEnd, Why
from airfare.protocol.constants import HOP_S, MAX_LENDING_GROUPS, REACTION_S, SILENCE_S
from airfare.protocol.flows.constants import LONGEST_SILENCE_S
from airfare.protocol.flows.messages import (
    FREE,
    Ask,
    Offer,
    Open,
    Permit,
    Route,
    Tolls,
    Wish,
    add_prices,
    add_tolls,
    milliseconds,
)
from airfare.protocol.flows.promise import first_promise, next_promise
from airfare.protocol.flows.stamps import Stamp, gather_stamps, lead
from airfare.protocol.transport.peer import Peer
from airfare.protocol.wire import GroupAir, Obstacle, Standing


class Block(NamedTuple):
    """An obstacle, and where it is."""

    obstacle: Obstacle = Obstacle.NONE
    cause: Cause | None = None


CLEAR = Block()


class Elsewhere(NamedTuple):
    """What the rest of a path says, for one zone's steward."""

    allowed: int
    price: int
    obstacle: Obstacle
    tolls: Tolls


class Flow:
    """One stream at one relay."""

    __slots__ = (
        "_has_all_stamps",
        "_present_block",
        "_stopped_by",
        "ask",
        "awaits_next_hop",
        "awaits_visited_zones",
        "beyond",
        "channel",
        "contact_is_further",
        "crosses_a_gap",
        "dead_end",
        "further",
        "further_route",
        "is_known_broken",
        "is_last_relay",
        "is_unconfirmed",
        "moved",
        "next_hop",
        "opened",
        "own_block",
        "own_cut",
        "own_thinning",
        "owner",
        "promise",
        "relay",
        "route",
        "sender",
        "stamps",
        "step_kbps",
        "target",
        "terms",
        "turned_away",
    )  # fmt: skip

    def __init__(self, relay: str, next_hop: str | None, opened: Open, ask: Ask, sender: Peer | None) -> None:
        self.relay = relay
        self.next_hop = next_hop  # the relay itself, if the destination is behind it
        self.is_last_relay = next_hop == relay  # or else if it goes on by a tail
        self.dead_end: DeadEnd | UnsetType = UNSET  # why it has no next hop
        self.beyond: str | None = None  # see `Route`. Only the last relay has it
        self.is_unconfirmed = False  # see `Unconfirmed`
        self.sender = sender  # the neighbour that it came from, unless this is its home
        self.target: Peer | None = None  # the neighbour or the tail that it goes on to
        self.channel = self.owner = 0  # those of the link to `target`. The owner is 0 while the relay has no steward
        self.crosses_a_gap = False  # on that link
        self.opened, self.terms, self.ask = opened, opened.terms, ask
        self.further: Offer | None = None  # the next hop's offer
        self.further_route: Route | None = None
        self.route: Route | None = None  # ours
        self.step_kbps = MAX_KBPS  # see `Route`
        self.stamps: dict[int, Stamp] = {}  # by zone
        self.contact_is_further = False  # whether some zone's contact is downstream
        self.promise = first_promise(ask.version, ask.promise)
        self.own_cut = self.own_thinning = MAX_LAYERS  # what its guard has done while a steward has yet to act
        self.own_block = CLEAR  # likewise
        self.awaits_next_hop = False  # whether its last step found the next hop late
        self.awaits_visited_zones = ask.wish.standing is Standing.APPLYING  # even for its base layer
        self.turned_away: Why | None = None  # if this relay's table of flows or its processor had no room for it
        self.is_known_broken = False  # whether there is evidence that it cannot go on from here
        self.moved = False  # whether the routing daemon has since chosen another next hop
        self._has_all_stamps = False
        self._present_block = CLEAR
        # It is kept until the sender has stopped. One that is sending already has been through a restart of ours.
        self._stopped_by: Block | None = self._break() if ask.promise else None

    @property
    def tail(self) -> str | None:
        """The tail by which the path ends, once that is known."""
        if self.further_route:
            return self.further_route.tail
        return self.next_hop if self.is_last_relay and self.target else None

    @property
    def wish(self) -> Wish:
        return self.ask.wish

    @property
    def delay_s(self) -> float:
        """From here to the home."""
        return self.opened.delay_ms / 1000

    @property
    def is_far(self) -> bool:
        """Whether the next hop's timeout would slow the sender too late to end an overload."""
        return HOP_S + SILENCE_S + self.delay_s > REACTION_S

    def outlasts_silence_until(self, neighbour: Peer) -> float:
        """A silent neighbour may only be paused. But it may also have a preemption for us, which must come in time."""
        if self.wish.standing is not Standing.ADMITTED:
            return -math.inf
        return neighbour.silent_since + LONGEST_SILENCE_S - self.delay_s

    @property
    def layers(self) -> int:
        """The layers that its sender was last known to send."""
        return min(self.ask.wish.layers, self.promise.layers, len(self.terms.rates))

    @property
    def block(self) -> Block:
        """The block at this hop."""
        return self._stopped_by or self._present_block

    @property
    def obstacle(self) -> Obstacle:
        """The worst obstacle on the whole path."""
        return max(self.ask.obstacle, self.block.obstacle, self.further.obstacle if self.further else Obstacle.NONE)

    @property
    def forwarded(self) -> int | None:
        """The most layers that the relay forwards, or None if it forwards all that may arrive.

        A stream that is changing paths may cross this relay on both. Only the flow that its sender is known to use is
        ever thinned to nothing, because a cut on the other path would otherwise black out the picture.
        """
        most = min(0 if self.own_block.obstacle else self.own_thinning, self._thinning_further_on)
        for stamp in self.stamps.values():
            if stamp.permit and stamp.permit.thin_to < most:
                most = stamp.permit.thin_to
        if not most and not (self.wish.sending and self._is_shut_out):
            most = 1
        return most if most < min(self.promise.layers, len(self.terms.rates)) else None

    def find_route(self, next_serial: Callable[[], int]) -> None:
        """Brings `route` up to date, after a change to the stamps here or on either side."""
        further, old = self.further_route, self.route
        if not (further or self.is_last_relay):
            self.route, self._has_all_stamps, self.contact_is_further = None, False, False
            for stamp in self.stamps.values():
                lead(stamp, (), next_serial)
            return
        after = further.stamps if further else ()
        stamps, self._has_all_stamps = gather_stamps(self.opened.stamps, self.stamps, after, next_serial)
        if not self.opened.path:
            self._has_all_stamps &= all(each.has_contact for each in stamps)
        self.contact_is_further = any(each.has_contact for each in after)
        path = (self.relay, *further.path[:MAX_HOPS]) if further else (self.relay,)
        gaps = further.gaps[:MAX_HOPS] if further else ()
        gaps = (self.relay, *gaps) if self.crosses_a_gap else gaps
        delay_ms, beyond = self.onward_delay_ms, further.beyond if further else self.beyond
        lost_at = (further.lost_at if further else None) or (self.relay if self.is_unconfirmed else None)
        course = path, stamps, self.tail, gaps, beyond
        if old is None or course != (old.path, old.stamps, old.tail, old.gaps, old.beyond):
            name = self.opened.slot, self.opened.serial
            self.route = Route(*name, next_serial(), path, stamps, self.step_kbps, self.tail, gaps, delay_ms, beyond)
        if self.route and (delay_ms, lost_at) != (self.route.delay_ms, self.route.lost_at):
            self.route = replace(self.route, delay_ms=delay_ms, lost_at=lost_at)  # Its version and reservations stand.

    @property
    def delay_to_next_hop_ms(self) -> int:
        """From the home."""
        hop_s = max(self.target.trips.delay_s, self.target.trips.news_s) if self.target else 0
        return milliseconds(self.delay_s + hop_s)

    @property
    def onward_delay_ms(self) -> int:
        """From here to the last relay, or 0 if the whole path is sure to be as quick as promised."""
        if not (self.further_route and self.target):
            return 0
        further, hop_s = self.further_route, self.target.trips.news_s
        distance = self.opened.distance + max(hop_s / HOP_S, 1) + len(further.path) - 1
        return milliseconds(further.delay_ms / 1000 + hop_s) if further.delay_ms or distance > PROMISED_HOPS else 0

    def zones_with_no_contact_so_far(self) -> list[int]:
        """Returns those of our zones whose contacts are further on, or all of them if the route is not whole."""
        if self.route is None:
            return list(self.stamps)
        after = self.further_route.stamps if self.further_route else ()
        return [each.zone for each in after if each.has_contact and each.zone in self.stamps]

    def step(self, broken: bool) -> None:
        """Updates the promise from the latest inputs. `broken` says that the link on either side is broken."""
        block, self.awaits_next_hop = self._break() if broken else self.own_block, False
        for stamp in self.stamps.values():
            if (permit := stamp.permit) and permit.obstacle > block.obstacle:
                block = Block(permit.obstacle, permit.cause)
        self._present_block = block
        if block.obstacle.stops_stream and block.obstacle >= self.block.obstacle:
            self._stopped_by = block
        self.promise = next_promise(self.promise, self.ask.version, self.ask.promise, self._reserved())
        if self._stopped_by and not self.promise.layers:
            self._stopped_by = None
            self.promise = next_promise(self.promise, self.ask.version, self.ask.promise, self._reserved())

    def elsewhere(self, zone: int) -> Elsewhere:
        """Until the next hop has made an offer, the rest of the path allows nothing, and may yet refuse the stream."""
        allowed, price, obstacle, tolls = self._so_far(except_in=zone)
        if further := self.further:
            worst = max(obstacle, further.obstacle)
            return Elsewhere(
                min(allowed, further.allowed), add_prices(price, further.price), worst, add_tolls(tolls, further.tolls)
            )
        return Elsewhere(allowed if self.is_last_relay else 0, price, obstacle, tolls)

    # Outgoing messages

    def onward_ask(self, slot: int, serial: int) -> Ask:
        """Hops beyond the last contact need no news of other zones, or of the sender's choice."""
        version, promise, wish = self.further.version if self.further else 0, self.promise.layers, self.ask.wish
        so_far = self._so_far()
        if self.contact_is_further or not self.further_route:
            return Ask(slot, serial, version, promise, wish, *so_far)
        wish = Wish(wish.standing, MAX_LAYERS if wish.want else 0, wish.layers, wish.sending)
        obstacle = so_far.obstacle if so_far.obstacle.stops_stream else Obstacle.NONE
        return Ask(slot, serial, version, MAX_LAYERS if promise else 0, wish, obstacle=obstacle)

    def offer(self, is_first: bool) -> Offer | None:
        """Returns the offer for the hop upstream. The first waits for every later zone, unless it reports a problem."""
        further, block, permits = self.further, self.block, self._permits()
        limit, allowed = 1 if self._may_miss_a_cut else self.own_cut, self.own_cut
        tolls: Tolls = ()
        at_once = self.promise.offered
        price, groups, moved = FREE, tuple[GroupAir, ...](), self.moved
        parts: list[Permit | Offer] = [*permits, further] if further else [*permits]
        for part in parts:
            limit, allowed = min(limit, part.limit), min(allowed, part.allowed)
            at_once = min(at_once, part.at_once)
            groups += part.groups
            if part.price != FREE or part.tolls:
                price, tolls = add_prices(price, part.price), add_tolls(tolls, part.tolls)
        if further:
            moved |= further.moved
            if further.obstacle > block.obstacle:
                block = Block(further.obstacle, further.cause)
        if is_first and not (moved or block.obstacle > Obstacle.QUEUED or self._is_judged):
            return None
        return Offer(
            slot=self.opened.slot,
            serial=self.opened.serial,
            version=self.promise.version,
            route=self.route.version if self.route else 0,
            reserved=self.promise.offered,
            limit=limit,
            allowed=allowed,
            price=price,
            obstacle=block.obstacle,
            cause=block.cause if block.obstacle else self._limit_cause(permits),
            moved=moved,
            groups=groups and _fullest(groups),
            tolls=tolls,
            warned=self._is_warned(),
            thin_to=self._thinning_upstream(),
            at_once=at_once,
        )

    @property
    def _thinning_further_on(self) -> int:
        return self.further.thin_to if self.further else MAX_LAYERS

    def _thinning_upstream(self) -> int:
        """Packets may queue before the contact, so a steward's thinning goes back to the first member of its zone."""
        most = MAX_LAYERS
        for before in self.opened.stamps:
            if stamp := self.stamps.get(before.zone):
                if stamp.permit:
                    most = min(most, stamp.permit.thin_to)
                elif not before.has_contact and self.opened.channel == self.channel:
                    most = min(most, self._thinning_further_on)
        return most

    def _permits(self) -> list[Permit]:
        return [stamp.permit for stamp in self.stamps.values() if stamp.permit]

    def _reserved(self) -> int:
        """Returns the layers that every zone from here on has reserved for the present route."""
        if self.block.obstacle or self.ask.obstacle is Obstacle.BROKEN or not self._has_all_stamps:
            return 0
        most = min([self.own_cut, *[self._permitted(stamp) for stamp in self.stamps.values() if stamp.led]])
        if self.target and self.owner not in self.stamps:
            return 0
        if self.is_last_relay:
            return most
        further, route = self.further, self.further_route
        if not (further and route and further.route == route.version):
            return 0
        if self.target and self.target.late:  # No more layers are promised across a hop that may be dead.
            self.awaits_next_hop, most = True, min(most, self.promise.offered)
        return min(most, further.reserved)

    def _permitted(self, stamp: Stamp) -> int:
        """A zone that is only visited may be out of range again before it rules, so it cannot withhold a base layer."""
        return stamp.reserved or int(not (stamp.needs_a_permit or self.awaits_visited_zones))

    def _so_far(self, except_in: int = 0) -> Elsewhere:
        """Sums up the path as far as this relay, and the relay itself."""
        ask = self.ask
        allowed, price, tolls = ask.allowed, ask.price, ask.tolls
        obstacle = Obstacle.BROKEN if self.block.obstacle is Obstacle.BROKEN else ask.obstacle
        if self.own_cut < allowed or self.own_block.obstacle:
            allowed, obstacle = min(allowed, self.own_cut), max(obstacle, self.own_block.obstacle)
        for zone, stamp in self.stamps.items():
            if (permit := stamp.permit) is None or zone == except_in:
                continue
            if permit.allowed < allowed or permit.obstacle:
                allowed, obstacle = min(allowed, permit.allowed), max(obstacle, permit.obstacle)
            if permit.price != FREE or permit.tolls:
                price, tolls = add_prices(price, permit.price), add_tolls(tolls, permit.tolls)
        return Elsewhere(allowed, price, obstacle, tolls)

    @property
    def _may_miss_a_cut(self) -> bool:
        """A silent next hop may be holding a cut, which has no other way to the sender."""
        target = self.target
        return target is not None and target.late and (not target.alive or (target.liveness.is_doubted and self.is_far))

    @property
    def _is_shut_out(self) -> bool:
        here, further_on = self.block.obstacle, self.further.obstacle if self.further else Obstacle.NONE
        return Obstacle.PREEMPTED in (here, further_on) and Obstacle.BROKEN not in (self.ask.obstacle, here)

    @property
    def _is_judged(self) -> bool:
        """Whether the zones that have their contacts here or further on have all ruled on the flow."""
        is_judged_further_on = self.is_last_relay or self.further is not None
        return is_judged_further_on and all(stamp.permit for stamp in self.stamps.values() if stamp.needs_a_permit)

    @property
    def _is_last_link(self) -> bool:
        """Whether no later relay has an outgoing link to guard."""
        if self.tail:
            return self.is_last_relay
        return self.further_route is not None and len(self.further_route.path) == 1

    def _break(self) -> Block:
        """Without evidence, a start is told to ask again. Only the relay before a break can have any."""
        if self.turned_away is Why.TOO_MANY:
            return Block(Obstacle.BROKEN, Cause(Why.TOO_MANY, self.relay))
        is_busy = self.turned_away or (not self.is_known_broken and self.ask.wish.standing is Standing.APPLYING)
        why = Why.BUSY if is_busy else Why.UNREACHABLE
        return Block(Obstacle.BROKEN, Cause(why, self.relay, self.next_hop, dead_end=self.dead_end))

    def _limit_cause(self, permits: list[Permit]) -> Cause | None:
        """Names the group that allows least, or else costs most. Returns None until every later zone has answered."""
        if not self.ask.wish.explain:
            return None
        parts: list[Permit | Offer] = (
            [*permits, self.further] if self.further and self.contact_is_further else [*permits]
        )
        if not (parts and all(part.cause for part in parts)):
            return None
        return max(parts, key=self._tightness).cause

    def _tightness(self, part: Permit | Offer) -> tuple[float, float, float]:
        group = part.cause.group if part.cause else None
        return (-min(part.allowed, len(self.terms.rates)), group.price, group.load) if group else (-math.inf, 0, 0)

    def _is_warned(self) -> bool:
        """Whether neither this relay nor any later one will thin a stream that is moving to nothing."""
        wish = self.ask.wish
        is_leaving = wish.standing >= Standing.ADMITTED and not wish.sending and wish.layers > 0
        is_known_further_on = self._is_last_link or bool(self.further and self.further.warned)
        return is_leaving and is_known_further_on and not self.obstacle.stops_stream


def _fullest(groups: tuple[GroupAir, ...]) -> tuple[GroupAir, ...]:
    """Where two stewards describe one group, the report with least to spare counts."""
    once = {each.group: each for each in sorted(groups, key=attrgetter("spare", "group", "cost"), reverse=True)}
    return tuple(sorted(once.values(), key=attrgetter("spare", "group"))[:MAX_LENDING_GROUPS])
