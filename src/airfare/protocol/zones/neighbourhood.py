"""Whom a relay hears on one channel, and what it can tell a steward about those who fall silent."""

import math
from collections.abc import Callable, Container, Iterable
from functools import reduce
from operator import xor

from airfare.model.stream import MAX_CHANNEL
from airfare.protocol.clock import Alarm
from airfare.protocol.ports import Survey
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.zones.constants import CROWD, DEPARTURE_S, FLEETING_S
from airfare.protocol.zones.messages import Absence, Hello, SignOfLife


class Neighbourhood:
    def __init__(self, peers: Peers, channel: int, slot: int, on_change: Callable[[], None]) -> None:
        self.heard: dict[Peer, None] = {}
        self.partners: dict[Peer, None] = {}  # the other ends of our links, whether those are up or down
        self.is_crowded = False
        self.survey = Survey({}, frozenset())
        self._peers, self._channel, self._slot, self._on_change = peers, channel, slot, on_change
        self._digests: dict[Peer, int] = {}  # of each neighbour's partners, by which a steward can tell that it has all
        self._unreadable_at: dict[Peer, tuple[int, ...]] = {}
        self._unreadable: tuple[int, ...] = ()
        self._heard_tags: tuple[int, ...] = ()
        self._departing: dict[Peer, float] = {}  # until when each counts as heard
        self._heard_since: dict[Peer, float] = {}
        self._arriving: dict[Peer, float] = {}  # until when each counts as only just heard
        self._lasting: dict[Peer, float] = {}  # until when each counts as long heard all the same
        self._alarm = Alarm(peers.clock, self._age)

    @property
    def tags(self) -> tuple[int, ...]:
        """The relays with which our links conflict. Those that we cannot read have their own share of the air.

        One that we have only just heard may still be using all of the air, so the roll call waits while it cuts down.
        """
        is_changing = self._departing or self._arriving
        return self._tags_of(self.lately_heard, self._arriving) if is_changing else self._heard_tags

    def _tags_of(self, peers: Iterable[Peer], arriving: Container[Peer] = ()) -> tuple[int, ...]:
        """The far ends of the gaps that share a cable send nothing on it, so no roll call waits for a dead one."""
        rivals = (peer for peer in peers if peer.name not in self.survey.faint)
        if self._channel > MAX_CHANNEL and self.survey.has_cables:
            rivals = (peer for peer in rivals if not (peer.link and peer.link.is_gap))
        return tuple(sorted(peer.tag for peer in rivals if peer.formats.unreadable is None or peer in arriving))

    @property
    def lately_heard(self) -> list[Peer]:
        return [*self.heard, *self._departing]

    @property
    def fleeting(self) -> tuple[int, ...]:
        return tuple(sorted(peer.tag for peer in self._arriving | self._departing if peer not in self._lasting))

    @property
    def is_crowded_without_newcomers(self) -> bool:
        """Leaves out the relays that have come into earshot since our start."""
        return self.is_crowded and len(self.heard.keys() - self.partners.keys() - self._heard_since.keys()) >= CROWD

    def has_lasted(self, peer: Peer) -> bool:
        """Whether a relay that we hear has been in range for long enough to count as a rival."""
        return peer not in self._arriving or peer in self._lasting

    def update(self, heard: Iterable[Peer], partners: Iterable[Peer]) -> None:
        """Those that we hear from the start may have been in range for long."""
        was_heard, self.heard, self.partners = self.heard, dict.fromkeys(heard), dict.fromkeys(partners)
        self.is_crowded = len(self.heard) - sum(not peer.is_tail for peer in self.partners) >= CROWD
        now = self._peers.clock.now
        for peer in [each for each in was_heard if each not in self.heard]:
            self._departing[peer] = now + DEPARTURE_S
            if self._arriving.pop(peer, None) is None:
                self._lasting[peer] = now + DEPARTURE_S
        for peer in [each for each in self.heard if each not in was_heard]:
            if self._departing.pop(peer, None) is None and now >= self._peers.began_at + FLEETING_S:
                self._heard_since[peer] = now
            self._arriving[peer] = now + FLEETING_S
            if now < self._peers.began_at + FLEETING_S:
                self._lasting[peer] = now + FLEETING_S
        self._age()
        self.greet()

    def greet(self) -> None:
        """The digest includes our tails. Nobody else can report their flows, so nobody may take us for covered."""
        self._heard_tags = self._tags_of(self.heard)
        formats = {peer.formats.unreadable for peer in self.heard}
        self._unreadable = tuple(sorted(each for each in formats if each is not None))
        hello = Hello(self._slot, self._channel, reduce(xor, (peer.tag for peer in self.partners), 0), self._unreadable)
        for peer in self.heard:
            peer.lane(Topic.ZONES).feed.put(hello, Urgency.PROMPT)
        self._on_change()

    def on_hello(self, peer: Peer, hello: Hello) -> None:
        self._digests[peer] = hello.partners
        if hello.unreadable != self._unreadable_at.get(peer, ()):
            self._unreadable_at[peer] = hello.unreadable
            self._on_change()

    def share_of_link_to(self, peer: Peer) -> float:
        """Returns our share of a link's capacity, which is split equally between incompatible wire formats.

        Relays that cannot decode each other cannot see each other's streams. Two links conflict only if an end of one
        hears an end of the other. So in a group with links of several formats, every link has an end that hears each of
        the other formats, and the shares add up to the whole.
        """
        return 1 / (1 + len({*self._unreadable, *self._unreadable_at.get(peer, ())}))

    def hears_any(self, tags: Iterable[int]) -> bool:
        return any(self._peers.by_tag.get(tag) in self.heard for tag in tags)

    def is_partner_of_any(self, tags: Iterable[int]) -> bool:
        return any(self._peers.by_tag.get(tag) in self.partners for tag in tags)

    def absences(self, sought: Iterable[int], before: Iterable[Absence]) -> tuple[Absence, ...]:
        """Describes the neighbours that a steward seeks. A silence is dated once, so that a card does not change."""
        dated = {each.relay: each.silent_s for each in before}
        found = []
        for tag in sought:
            peer = self._peers.by_tag.get(tag)
            if peer and (peer in self.heard or peer in self.partners):
                if tag not in dated:
                    peer.check_if_quiet()
                    since = max(self._peers.silent_since(peer), self._heard_since.get(peer, -math.inf))
                    dated[tag] = 0 if peer.alive else int(max(self._peers.clock.now - since, 0))
                digest, is_partner = self._digests.get(peer), peer in self.partners
                found.append(Absence(tag, digest, is_partner, dated[tag], self._sign_of(peer)))
        return tuple(found)

    def _sign_of(self, peer: Peer) -> SignOfLife:
        if peer.name in self.survey.beaconing:
            return SignOfLife.PRESENT
        return SignOfLife.RECENT if peer in self.heard else SignOfLife.NONE

    def _age(self) -> None:
        now = self._peers.clock.now
        timed = self._departing, self._arriving, self._lasting
        for until_when in timed:
            for peer in [peer for peer, until in until_when.items() if until <= now]:
                del until_when[peer]
        self._alarm.by(min((until for until_when in timed for until in until_when.values()), default=math.inf))
        self._on_change()
