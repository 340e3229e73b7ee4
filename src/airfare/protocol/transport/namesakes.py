"""Decides which relay a tag stands for when the radio hears two names that have it, and warns both relays.

We cannot exchange tables with the second, so neither sees the other's streams. All then allow only base layers.
"""

from collections.abc import Callable

from msgspec.structs import replace

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import BEAT_S
from airfare.protocol.ports import Survey
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Poll
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import tag_of


class Namesakes:
    def __init__(self, peers: Peers, is_gone: Callable[[Peer], bool], resurvey: Callable[[Survey], None]) -> None:
        """`is_gone` says that nothing we learned from a peer counts any more. `resurvey` calls `screen` again."""
        self.ignored: frozenset[tuple[str, int]] = frozenset()  # names that the radio hears, each with a channel
        self._peers, self._is_gone, self._resurvey = peers, is_gone, resurvey
        self._survey = Survey({}, frozenset(), routing=-1)
        self._alarm = Alarm(peers.clock, self._review)

    def screen(self, survey: Survey, screened: Survey) -> Survey:
        """Leaves out each relay whose tag another name has. `screened` is the last result."""
        names = [name for name, _ in sorted(survey.hears - screened.hears)]
        for name in names:
            self._offer_its_tag(name, survey)
        ignored = {name for name in (*names, *sorted(survey.links)) if self._peers.namesake_of(name)}
        if not (ignored or self._peers.ambiguous):
            return survey
        self.ignored = frozenset((name, channel) for name, channel in survey.hears if name in ignored)
        before, self._peers.ambiguous = self._peers.ambiguous, frozenset(tag_of(name) for name, _ in self.ignored)
        for tag in before & self._peers.by_tag.keys():
            self._peers.by_tag[tag].handshake.distrust_polls(self._peers.polls)
        self._survey = replace(survey, healed=frozenset())
        self._warn()
        links = {name: link for name, link in survey.links.items() if name not in ignored}
        return replace(survey, links=links, hears=survey.hears - self.ignored, healed=survey.healed - ignored)

    def _offer_its_tag(self, name: str, survey: Survey) -> None:
        """A tag passes on once its owner has gone, as it has if it was renamed, or if only an old ledger names it."""
        peer = self._peers.peer_named(name)
        owner = self._peers.by_tag.get(peer.tag, peer)
        if owner is not peer and self._is_gone(owner) and all(heard != owner.name for heard, _ in survey.hears):
            self._peers.by_tag[peer.tag] = peer

    def _warn(self) -> None:
        """Tells both relays. One would take us for dead, and we may have taken its epoch for the other's."""
        if self._peers.ambiguous:
            self._alarm.within(BEAT_S)
        ignored = {name for name, _ in self.ignored}
        for peer in self._peers:
            if peer.name in ignored or (peer.tag in self._peers.ambiguous and peer.channels):
                warning = Poll(self._peers.transmitter.next_poll(), shared_tag=peer.tag)
                self._peers.send((peer,), (), [warning], Urgency.PROMPT)

    def _review(self) -> None:
        if self._peers.ambiguous:
            self._resurvey(self._survey)
