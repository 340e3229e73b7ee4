"""Routes to stewards. Neighbours announce them to each other, as in a path-vector protocol with a short range."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from airfare.protocol.flows.messages import milliseconds
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic, address_of
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.transport.slots import Slots
from airfare.protocol.zones import constants as c
from airfare.protocol.zones.messages import ANNOUNCEMENT, Announcement, Role


def _may_be_found_again(peer: Peer) -> bool:
    """Mail waits for a neighbour that the radio has only just lost, since it may be found again in a moment."""
    return not (peer.channels or peer.liveness.dead or peer.clock.now >= peer.lost_at + c.DEPARTURE_S)


class _Choice(NamedTuple):
    parent: Peer
    cost: int
    links: int


class Zone:
    """A zone that a relay knows of, and the relay's route to its steward."""

    def __init__(self, first: Announcement, slot: int) -> None:
        self.id, self.channel, self.steward, self.seniority = first.zone, first.channel, first.steward, first.seniority
        self.is_ours = not first.path  # whether this relay is its steward
        self.has_ended = False
        self.links = 0 if self.is_ours else c.OUT_OF_REACH  # the fewest by which we have been joined to the steward
        self.heard: dict[Peer, Announcement] = {}
        self.parent: Peer | None = None  # the next hop toward the steward
        self.route: Announcement | None = first if self.is_ours else None  # the parent's, with the last hop added
        self.warnings = 0  # that we have given
        self.is_feared_late = False  # a neighbour has given a new warning
        self.choice: _Choice | None = None  # among `heard`. It is cleared when those or their neighbours change
        self._slot = slot
        self._farewell = Announcement(slot, self.id, self.channel, self.steward, self.seniority, (), has_ended=True)
        self._is_in_a_crowd = False
        self._told: dict[Peer, Announcement | None] = {}
        self._announced: Announcement | None = None
        self._has_told_all = False  # whether every neighbour in `_told` has `_announced`

    @property
    def reach_left(self) -> int:
        """How many links further its steward may own links. It is negative if it may not own ours."""
        radios = self.seniority[0]
        return (c.HUB_REACH if radios > 1 else c.REACH) - self.links

    @property
    def delay_s(self) -> float:
        return self.route.delay_ms / 1000 if self.route else 0

    @property
    def sought(self) -> tuple[int, ...]:
        return self.route.sought if self.route else ()

    def role_of(self, peer: Peer) -> Role:
        return self.heard[peer].role if peer in self.heard else Role.OUTSIDER

    def choose_route(self, address: int, is_in_a_crowd: bool) -> None:
        """Takes the cheapest of the freshest routes that do not lead through us. On a tie, the parent stays.

        Relays that only hear each other lose datagrams most often, so each keeps a steward of its own. But a crowd has
        many ways round, and the mail of many stewards would fill its air. So there any hop on the channel is a link.
        """
        if is_in_a_crowd != self._is_in_a_crowd:
            self._is_in_a_crowd, self.choice = is_in_a_crowd, None
        if self.is_ours:
            return
        if self.has_ended or not (choice := self.choice or self._choose(address)):
            self.parent = self.route = None
            return
        parent, cost, links = choice
        self.links = min(self.links, links)
        heard, old = self.heard[parent], self.route
        delay_ms = milliseconds(heard.delay_ms / 1000 + parent.trips.delay_s)
        if old and old.path == heard.path and abs(delay_ms - old.delay_ms) <= max(0.2 * old.delay_ms, c.DELAY_STEP_MS):
            delay_ms = old.delay_ms
        self.parent, self.route = parent, replace(heard, cost=min(cost, 2**16 - 1), delay_ms=delay_ms, links=self.links)

    def _choose(self, address: int) -> _Choice | None:
        """The choice is kept only if all the neighbours are alive, since a lost one becomes unusable with time."""
        link_cost = c.EARSHOT_COST if self._is_in_a_crowd else c.LINK_COST
        usable, links, is_lasting = [], self.links, True
        for peer, heard in self.heard.items():
            if address in heard.path or len(heard.path) >= c.MAX_MAIL_HOPS:
                continue
            if is_lost := not peer.alive:
                is_lasting = False
                if not _may_be_found_again(peer):
                    continue
            hop_cost = self._hop_cost(peer)
            cost = heard.cost + hop_cost + c.AVOIDED_COST * (peer.clock.now < peer.avoided_until)
            usable.append((is_lost, -heard.search, cost, peer is not self.parent, peer.tag, peer))
            if hop_cost <= link_cost and heard.links + 1 < links:
                links = heard.links + 1
        if not usable:
            return None
        _, _, cost, _, _, parent = min(usable)
        choice = _Choice(parent, cost, links)
        self.choice = choice if is_lasting else None
        return choice

    def search_hops(self) -> int:
        """Returns how much further a search goes that has come from our neighbours."""
        return (
            max([each.search_hops - 1 for peer, each in self.heard.items() if peer.alive] + [0]) if self.sought else 0
        )

    def announce(
        self, audience: Iterable[Peer], address: int, role: Role, search_hops: int, may_revise: Callable[[int], bool]
    ) -> None:
        """Tells these neighbours our route, and withdraws it from any others.

        Before a route is changed, `may_revise` is asked with the number of neighbours that must be told.
        """
        told = dict.fromkeys(audience if self.route else ())
        has_same_audience = not self.has_ended and list(told) == list(self._told)
        if self.has_ended:  # Those who still announce it are told too, or its routes would go round, ever longer.
            for peer in self._told | self.heard:
                peer.lane(Topic.ZONES).feed.put(self._farewell, Urgency.PROMPT)
        elif not has_same_audience:
            for peer in [each for each in self._told if each not in told]:
                peer.lane(Topic.ZONES).feed.drop((ANNOUNCEMENT, 0, self._slot), Urgency.PROMPT)
        old, was_told, self._told, self._announced = self._announced, self._told, told, None
        if not self.route:
            return
        path = (*self.route.path, address)
        new = replace(
            self.route, slot=self._slot, path=path, role=role, search_hops=search_hops, warnings=self.warnings
        )
        if old and new != old and role is old.role and not may_revise(len(told)):
            new = old
        self._announced = new
        if has_same_audience and self._has_told_all and new == old:
            self._told = was_told
            return
        self._has_told_all = True
        for peer in told:
            had = self._told[peer] = was_told.get(peer)
            if had == new:
                continue
            if had and not self._needs_revisions(peer, address):
                self._has_told_all = False
                continue
            can_wait = had and replace(had, role=role) == new and self.role_of(peer)
            peer.lane(Topic.ZONES).feed.put(new, Urgency.LAZY if can_wait else Urgency.PROMPT)
            self._told[peer] = new

    def _needs_revisions(self, peer: Peer, address: int) -> bool:
        """A member that only hears us, and has a route of its own, needs none. Nor does one that does not answer."""
        if peer.link or peer is self.parent:
            return True
        return address in self.heard[peer].path if self.role_of(peer) else peer.liveness.is_trusted

    def _hop_cost(self, peer: Peer) -> int:
        if self.channel not in peer.channels:
            return c.OTHER_CHANNEL_COST
        return c.LINK_COST if peer.link and peer.link.channel == self.channel else c.EARSHOT_COST


class Routes:
    """All the zones that a relay knows of, on any channel."""

    def __init__(self, peers: Peers, on_change: Callable[[Zone], None]) -> None:
        self.address = address_of(peers.epoch)
        self.by_id: dict[int, Zone] = {}
        self.by_channel: defaultdict[int, dict[int, Zone]] = defaultdict(dict)
        self._listener = on_change
        self._ended: deque[int] = deque(maxlen=c.MAX_ZONES)
        self._slots, self._slot_of = Slots(), dict[Zone, int]()
        self._from: defaultdict[Peer, dict[int, Zone]] = defaultdict(dict)  # by the neighbour's slot

    def add(self, first: Announcement) -> Zone:
        slot = self._slots.take()
        zone = self.by_id[first.zone] = self.by_channel[first.channel][first.zone] = Zone(first, slot)
        self._slot_of[zone], zone.has_ended = slot, first.zone in self._ended
        return zone

    def remove(self, zone: Zone) -> None:
        zone.route = None
        zone.announce((), self.address, Role.OUTSIDER, 0, lambda _: True)
        del self.by_id[zone.id], self.by_channel[zone.channel][zone.id]
        self._slots.give_back(self._slot_of.pop(zone))

    def on_announcement(self, peer: Peer, slot: int, heard: Announcement | None) -> None:
        """A neighbour that has lost its route may have seen the steward die, so we then make sure of our own."""
        zone = self._from[peer].pop(slot, None)
        if zone and peer in zone.heard and zone.heard[peer].slot == slot:
            old = zone.heard.pop(peer)
            is_worse = not (heard and heard.zone == zone.id and heard.cost <= old.cost)
            zone.is_feared_late |= heard is not None and heard.warnings > old.warnings
            if is_worse and zone.parent:
                zone.parent.check_if_quiet()
            self._on_change(zone)
        if heard and heard.has_ended:
            self.note_end(heard.zone)
        elif heard and heard.path and (heard.zone in self.by_id or len(self.by_id) < c.MAX_ZONES):
            zone = self._from[peer][slot] = self.by_id.get(heard.zone) or self.add(heard)
            zone.heard[peer] = heard
            self._on_change(zone)

    def note_end(self, number: int) -> None:
        zone = self.by_id.get(number)
        if zone and zone.is_ours:  # A second box under our name has ended it, so we begin another term.
            zone.route = None
            self._on_change(zone)
        elif zone and not zone.has_ended:
            self._ended.append(number)
            zone.has_ended = True
            self._on_change(zone)

    def _on_change(self, zone: Zone) -> None:
        zone.choice = None
        self._listener(zone)

    def avoid(self, peer: Peer) -> None:
        """Prefers other routes to those through a neighbour that has lost our mail."""
        peer.avoided_until = peer.clock.now + c.AVOIDED_S
        self.on_peer_changed(peer)

    def on_peer_changed(self, peer: Peer) -> None:
        for zone in self._from.get(peer, {}).values():
            self._on_change(zone)
