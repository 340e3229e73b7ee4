"""A relay's *partners* on a channel are the other ends of its links there. Each of them keeps the list of them all.

If the relay falls silent, its links are read at its partners (`silence.py`). That is safe only if the lists that a
reader finds name every partner with which the relay has a link in use. So:

- After its list has changed, a relay begins no read, and so ends no round, until its partners have stored the new one.
- Each answer to a poll counts the changes to the lists that its sender keeps, so a reader knows when to ask again.
- A list is given out only by a relay that is still a partner.
- A saved list may come from an old disk, so it counts only on an emulated radio, whose links never change.
"""

import math
from collections.abc import Callable, Collection

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import MAX_HEARD
from airfare.protocol.disk import Disk
from airfare.protocol.linkstate.constants import PRESUMED_DEAD_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import Kind, Partners

_decode = msgpack.Decoder(dict[int, tuple[int, ...]]).decode


class PartnerLists:
    def __init__(self, peers: Peers, channel: int, disk: Disk, on_change: Callable[[], None]) -> None:
        """`on_change` is called when `is_stored` or a neighbour's list may have changed."""
        self.trusts_saved_lists = False
        self._peers, self._channel, self._disk, self._on_change = peers, channel, disk, on_change
        self._disk_key = f"partners/{channel}"
        try:
            self._saved = _decode(disk.image.get(self._disk_key, b"\x80"))  # by relay. Ours is the last to be stored
        except DecodeError:
            self._saved = {}
        self._partners: dict[int, Peer] = {}
        self._ours = Partners(peers.tag, ())
        self._heard: dict[int, Partners] = {}  # the lists that have come since our start
        self._waits_until = -math.inf  # for our present list to be stored
        self._alarm = Alarm(peers.clock, self.review)

    @property
    def is_stored(self) -> bool:
        """Whether a reader would learn of all our partners, if we fell silent now."""
        return self._waits_until == -math.inf

    def is_or_was_partner(self, relay: int) -> bool:
        return relay in self._partners or relay in self._heard or relay in self._saved

    def of(self, relay: int) -> Partners | None:
        """Returns the list of a relay, if we are one of its partners and have one that counts."""
        if relay not in self._partners:
            return None
        if relay not in self._heard and self.trusts_saved_lists and relay in self._saved:
            return Partners(relay, self._saved[relay])
        return self._heard.get(relay)

    def set_neighbours(self, neighbours: Collection[Peer]) -> None:
        """Tells our list to those of the neighbours that are linked to us, if it has changed."""
        partners = {peer.tag: peer for peer in neighbours if peer.link and peer.link.channel == self._channel}
        if partners == self._partners:
            return
        if not partners.keys() <= self._partners.keys():
            self._waits_until = self._peers.clock.now + PRESUMED_DEAD_S
            self._alarm.move(self._waits_until)
        self._partners = partners
        self._ours = Partners(self._peers.tag, tuple(sorted(partners)) if len(partners) <= MAX_HEARD else ())
        for peer in partners.values():
            peer.lane(Topic.VIEW, self._channel).feed.put(self._ours, Urgency.PROMPT)
            self._store(peer)
        self._alarm.within(0)

    def on_view(self, peer: Peer) -> None:
        """The neighbour has sent its own list, or its copy of ours."""
        self._store(peer)
        self.review()

    def review(self) -> None:
        if not self.is_stored and (self._peers.clock.now >= self._waits_until or self._partners_have_ours()):
            self._waits_until = -math.inf
            self._save(self._ours)
        self._alarm.by(math.inf if self.is_stored else self._waits_until)
        self._on_change()

    def _partners_have_ours(self) -> bool:
        """Every live partner must have it, and so must one on the last list, since a reader may start from that."""
        holders = {tag for tag, peer in self._partners.items() if self._list_from(peer, self._peers.tag) == self._ours}
        if any(peer.alive and tag not in holders for tag, peer in self._partners.items()):
            return False
        earlier = self._partners.keys() & set(self._saved.get(self._peers.tag, ()))
        return not earlier or earlier == self._partners.keys() or not earlier.isdisjoint(holders)

    def _list_from(self, peer: Peer, relay: int) -> Partners | None:
        entry = peer.lane(Topic.VIEW, self._channel).mirror.entries.get((Kind.PARTNERS, relay, 0))
        return entry if isinstance(entry, Partners) else None

    def _store(self, peer: Peer) -> None:
        """Keeps a neighbour's list, and sends it back to say so."""
        theirs = self._list_from(peer, peer.tag)
        if theirs and theirs != self._heard.get(peer.tag):
            self._heard[peer.tag] = theirs
            self._peers.list_changes += 1
            peer.lane(Topic.VIEW, self._channel).feed.put(theirs, Urgency.PROMPT)
            if self.trusts_saved_lists:
                self._save(theirs)

    def _save(self, partners: Partners) -> None:
        if self._saved.get(partners.relay, ()) != partners.tags:
            self._saved[partners.relay] = partners.tags
            self._disk.put(self._disk_key, self._saved)
