"""Ends a clash of tags: one of the two relays starts afresh under a random tag, which its neighbours then learn.

Whoever sees a clash warns the relays that have that tag, at every beat. A warning names the epoch that it is for, so a
recording of it is harmless. If the radio hears both relays, the tag stands for the first, and the second is ignored.
The second is then cut off, and so changes its tag at once. Any other waits, for longer if streams run through it, so
that usually only one of the two is disturbed.

A relay beside one of release 1.0.0 keeps its name's hash, or goes back to it. If both do, the clash lasts.
"""

import math
from collections.abc import Collection
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import BEAT_S, BUSY_KEEPS_TAG_S, IDLE_KEEPS_TAG_S, WARNED_S, WARNING_GAP_S
from airfare.protocol.ports import Survey
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Poll
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers, TagChange


class NamesakeListener(Protocol):
    def survey(self, survey: Survey) -> None:
        """Calls `screen` again."""

    def is_gone(self, peer: Peer) -> bool:
        """Whether nothing that we learned from a peer counts any more."""

    def clashing_tags(self) -> Collection[int]:
        """The tags that stand for two relays, here or at a relay in our link state."""

    def carries_streams(self) -> bool:
        """Whether starting afresh would stall any."""


class Claim(NamedTuple):
    """A neighbour has shown another's tag. That stands until a time, unless a later epoch of it is verified."""

    tag: int
    last_verified: int
    until: float


class Namesakes:
    def __init__(self, peers: Peers, listener: NamesakeListener) -> None:
        self.ignored: frozenset[tuple[str, int]] = frozenset()  # names that the radio hears, each with a channel
        self._peers, self._listener = peers, listener
        self._survey = Survey({}, frozenset(), routing=-1)
        self._first_warned_at = self._last_warned_at = self._reviewed_at = -math.inf
        self._ignored_by = "", -math.inf  # the last neighbour that has said that it ignores us, and when
        self._claims: dict[Peer, Claim] = {}
        self._alarm = Alarm(peers.clock, self._review)

    def screen(self, survey: Survey, screened: Survey) -> Survey:
        """Leaves out each relay whose tag another name has. `screened` is the last result."""
        self._survey = replace(survey, healed=frozenset())
        names = [name for name, _ in sorted(survey.hears - screened.hears)]
        for name in names:
            self._offer_its_tag(name, survey)
        ignored = {name for name in (*names, *sorted(survey.links)) if self._peers.namesake_of(name)}
        if not (ignored or self._peers.ambiguous):
            return survey
        self.ignored = frozenset((name, channel) for name, channel in survey.hears if name in ignored)
        before = self._peers.ambiguous
        self._peers.ambiguous = frozenset(self._peers.by_name[name].tag for name, _ in self.ignored)
        for tag in before & self._peers.by_tag.keys():
            self._peers.by_tag[tag].handshake.distrust_polls(self._peers.polls)
        if self._peers.ambiguous - before:
            self.review_soon()
        links = {name: link for name, link in survey.links.items() if name not in ignored}
        return replace(survey, links=links, hears=survey.hears - self.ignored, healed=survey.healed - ignored)

    def on_new_tag(self) -> None:
        self._alarm.within(0)

    def review_soon(self) -> None:
        self._alarm.by(max(self._peers.clock.now, self._reviewed_at + BEAT_S))

    def on_taken_tag(self, peer: Peer, tag: int, epoch: int) -> None:
        """Warns a neighbour that has proved its epoch under another's tag, and that other relay too."""
        if (owner := self._peers.by_tag.get(tag)) and owner.forgotten and not owner.channels:
            self._peers.take_tag_from(owner)
            peer.challenge()
            return
        if peer.name not in self._peers.tags.older:  # It would only answer, and be warned again.
            self._warn(peer, epoch, cut_off=True)
        self._claims[peer] = Claim(tag, peer.epoch, self._peers.clock.now + WARNED_S)
        self.review_soon()

    def on_ignored_by(self, peer: Peer) -> None:
        self._ignored_by = peer.name, self._peers.clock.now

    def own_clash(self) -> dict[str, str]:
        """Returns our entry in the status's `same_hash`, while a neighbour ignores us."""
        name, at = self._ignored_by
        is_current = self._peers.clock.now < at + WARNED_S
        return {self._peers.name: f"that of another neighbour of {name}"} if is_current else {}

    def on_warning(self, cut_off: bool) -> None:
        now = self._peers.clock.now
        if now > self._last_warned_at + WARNING_GAP_S:
            self._first_warned_at = now
        self._last_warned_at = now
        keeps_s = BUSY_KEEPS_TAG_S if self._listener.carries_streams() else IDLE_KEEPS_TAG_S
        has_older = any(peer.channels and peer.name in self._peers.tags.older for peer in self._peers)
        if not has_older and (cut_off or now >= self._first_warned_at + keeps_s):
            self._peers.change_tag(TagChange.TO_RANDOM)

    def _offer_its_tag(self, name: str, survey: Survey) -> None:
        """A tag passes on once its owner has gone, as it has if it was renamed, or if only an old ledger names it."""
        peer = self._peers.peer_named(name)
        owner = self._peers.by_tag.get(peer.tag)
        is_free = self._peers.name_of(peer.tag) is None
        if is_free or (
            owner and all(heard != owner.name for heard, _ in survey.hears) and self._listener.is_gone(owner)
        ):
            self._peers.by_tag[peer.tag] = peer

    def _review(self) -> None:
        """Challenges the ignored relays, since a warning needs their epochs, and warns the others."""
        self._reviewed_at = self._peers.clock.now
        if self._peers.ambiguous:
            self._listener.survey(self._survey)
        if self._peers.tag in self._peers.ambiguous:
            self.on_warning(cut_off=True)
        self._claims = {
            peer: claim
            for peer, claim in self._claims.items()
            if peer.epoch == claim.last_verified and self._reviewed_at < claim.until
        }
        for name in sorted({*(name for name, _ in self.ignored), *(peer.name for peer in self._claims)}):
            self._peers.send((self._peers.by_name[name],), (), [self._peers.poll()], Urgency.URGENT)
        claimed = (claim.tag for claim in self._claims.values())
        clashing = {*self._listener.clashing_tags(), *self._peers.ambiguous, *claimed}
        for tag in sorted(clashing):
            self._warn_the_owner(tag)
        if clashing:
            self.review_soon()

    def _warn_the_owner(self, tag: int) -> None:
        if tag == self._peers.tag:
            self.on_warning(cut_off=False)
        elif (owner := self._peers.by_tag.get(tag)) and owner.reachable:
            self._warn(owner, owner.epoch, cut_off=False)

    def _warn(self, peer: Peer, epoch: int, cut_off: bool) -> None:
        warning = Poll(self._peers.transmitter.next_poll(), urgent=cut_off, clashing_epoch=epoch)
        self._peers.send((peer,), (), [warning], Urgency.URGENT if cut_off else Urgency.PROMPT)
