"""Neighbours: who they are, whether they are alive, and the letters that pass to and from them."""

import math
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Protocol

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import (
    ACK_DELAY_S,
    BEAT_S,
    COPY_GAP_S,
    HOP_S,
    IDLE_PROBE_S,
    LINGER_S,
    PROBE_S,
    ROUND_TRIP_S,
    SILENCE_S,
)
from airfare.protocol.ports import Link, Output, Send
from airfare.protocol.transport.datagram import Dropped, Keyring, Window, postmark
from airfare.protocol.transport.feed import COPIES, Change, Urgency
from airfare.protocol.transport.lane import Lane
from airfare.protocol.transport.post import Heads, circulars, concerns_boards, implied_heads, letters, span_for
from airfare.protocol.wire import Ack, Delta, Message, Multicast, Part, Poll, Pong, Topic, encode, tag_of

SHORT = 0xFFFFFFFF  # the part of an epoch that addresses a letter
MAX_STASH = 64  # letters from an epoch that is not verified yet
MAX_HEADS = 12  # channels shared with one neighbour
MAX_LANES = 2 * MAX_HEADS + 4


class Listener(Protocol):
    def heads(self, peer: "Peer", in_full: bool) -> Heads:
        """Where our boards stand, on the channels that we share with it, and then on those that we once did.

        Unless `in_full`, only those whose beats it does not get.
        """

    def busy_heads(self) -> Heads:
        """Where our boards stand, on every channel on which we are busy."""

    def needs(self, peer: "Peer") -> bool:
        """Would we act on its coming back?"""

    def on_changes(self, lane: Lane, changes: list[Change]) -> None: ...
    def on_heads(self, peer: "Peer", heads: Heads, counter: int, answered: int) -> None: ...
    def on_gap(self, peer: "Peer", ack: Ack) -> None:
        """It has missed part of a board."""

    def on_restart(self, peer: "Peer") -> None: ...
    def on_reach(self, peer: "Peer") -> None:
        """Its `alive` or `forgotten` has changed."""

    def on_late(self, peer: "Peer") -> None:
        """Its `late` has changed."""


class Peer:
    def __init__(self, peers: "Peers", name: str) -> None:
        self.peers, self.clock, self.name, self.tag = peers, peers.clock, name, tag_of(name)
        self.channels: frozenset[int] = frozenset()  # on which the radio hears it
        self.link: Link | None = None
        self.alive = False  # the radio hears it, and it has not gone silent
        self.late = False  # it has had to be asked for a sign of life
        self.forgotten = True  # not alive for so long that its senders must have stalled
        self.epoch = 0  # its present life, once verified
        self.knows_us = False  # it has verified ours
        self.window = Window(0)
        self.verified_at = 0  # our last poll before that
        self.stash: deque[tuple[int, int, Message]] = deque(maxlen=MAX_STASH)
        self.subscriptions = 0  # to our boards; with any, it should be sending to us unasked
        self.lanes: dict[tuple[Topic, int], Lane] = {}
        self.outbox: list[Part] = []
        self.urgency = Urgency.LAZY
        self._owed: dict[Lane, None] = {}  # acks
        self.on_word: dict[Callable[[], None], None] = {}  # called once, at its next letter
        self.expected_since: float | None = None
        self._watch_alarm = Alarm(self.clock, self._watch)
        self._forget_alarm = Alarm(self.clock, self._forget)
        self._ack_alarm = Alarm(self.clock, lambda: self.post([], Urgency.LAZY))
        self._challenged_at = -math.inf

    @property
    def linked(self) -> bool:
        """Can it carry streams now?"""
        return self.alive and self.link is not None and self.link.kbps >= 1

    def lane(self, topic: Topic, channel: int = 0) -> Lane:
        lane = self.lanes.get((topic, channel))
        if lane is None:
            lane = self.lanes[topic, channel] = Lane(self, topic, channel)
        return lane

    def post(self, parts: Iterable[Part], urgency: Urgency) -> None:
        self.outbox += parts
        self.urgency = max(self.urgency, urgency)
        self.peers.waiting[self] = None

    def owe_ack(self, lane: Lane) -> None:
        self._owed[lane] = None
        self._ack_alarm.within(ACK_DELAY_S)

    def take_acks(self) -> list[Part]:
        owed, self._owed = self._owed, {}
        self._ack_alarm.cancel()
        return [Ack(lane.topic, lane.channel, lane.replica.have, False) for lane in owed]

    def challenge(self) -> None:
        if self.clock.now >= self._challenged_at + ROUND_TRIP_S / 2:
            self._challenged_at = self.clock.now
            self.post([self.peers.poll()], Urgency.URGENT)

    def expect(self) -> None:
        """It owes us a sign of life."""
        if self.expected_since is None:
            self.expected_since = self.clock.now
        self._watch_alarm.by(self.expected_since + PROBE_S if self.alive else self.clock.now + BEAT_S)

    def heard(self) -> None:
        self.expected_since = None
        self._set_late(False)
        self._watch_alarm.cancel()
        if self.subscriptions:
            self.expect()
        if self.channels:
            self._set_alive(True)

    def tune(self, channels: frozenset[int]) -> None:
        """The radio has found it or lost it."""
        found, self.channels = channels and not self.channels, channels
        if found:
            self.expected_since = None
            self._set_alive(True)
            self.challenge()
            self.expect()
        elif not channels:
            self._set_alive(False)

    def _set_late(self, late: bool) -> None:
        if late != self.late:
            self.late = late
            self.peers.listener.on_late(self)

    def _set_alive(self, alive: bool) -> None:
        if alive == self.alive:
            return
        self.alive = alive
        if alive:
            self.forgotten = False
            self._forget_alarm.cancel()
            for lane in self.lanes.values():
                lane.rewind(Urgency.URGENT)
        else:
            self._forget_alarm.within(LINGER_S)
        self.peers.listener.on_reach(self)

    def _forget(self) -> None:
        self.forgotten = True
        self.peers.listener.on_reach(self)

    def _watch(self) -> None:
        if self.expected_since is None or not self.channels:
            return
        late = self.clock.now - self.expected_since + 1e-9
        if late >= SILENCE_S:
            self._set_alive(False)
        if not self.alive:
            self.post([self.peers.poll()], Urgency.LAZY)
            self._watch_alarm.within(BEAT_S if self.peers.listener.needs(self) else IDLE_PROBE_S)
        elif late >= PROBE_S:
            self._set_late(True)
            self.challenge()
            self._watch_alarm.within(min(SILENCE_S - late + 1e-6, ROUND_TRIP_S * 0.55))
        else:
            self._watch_alarm.by(self.expected_since + PROBE_S)


class Peers:
    """A new epoch of a neighbour is believed once it answers a poll that no earlier life of it could have seen."""

    listener: Listener

    def __init__(self, name: str, epoch: int, clock: Clock, keyring: Keyring, outputs: list[Output]) -> None:
        self.name, self.tag, self.epoch = name, tag_of(name), epoch
        self.clock, self.keyring, self._outputs = clock, keyring, outputs
        self.by_tag: dict[int, Peer] = {}
        self.by_name: dict[str, Peer] = {}
        self.waiting: dict[Peer, None] = {}  # have something in their outbox
        self.dropped: Counter[str] = Counter()
        self.counter = self.polls = 0
        self.excused_s = 0.0  # in all
        self.hop_s = HOP_S  # the longest that a datagram takes to a neighbour

    def __iter__(self) -> Iterator[Peer]:
        return iter(self.by_name.values())

    def meet(self, name: str) -> Peer:
        if name not in self.by_name:
            peer = Peer(self, name)
            self.by_name[name] = self.by_tag[peer.tag] = peer
        return self.by_name[name]

    def poll(self) -> Poll:
        self.polls += 1
        return Poll(self.polls)

    def excuse(self, seconds: float) -> None:
        """We were not listening for this long, so it does not count toward anyone's silence."""
        self.excused_s += seconds
        for peer in self:
            if peer.expected_since is not None:
                peer.expected_since += seconds

    def flush(self) -> None:
        if len(self.waiting) > 1:
            self._circulate()
        for peer in self.waiting:
            parts = peer.outbox + peer.take_acks()
            if peer.channels or not peer.forgotten:  # the radio may not have noticed yet that it is back
                heads = self.listener.heads(peer, in_full=any(map(concerns_boards, parts)))[:MAX_HEADS]
                self.send((peer,), heads, parts, peer.urgency, peer.epoch & SHORT)
            peer.outbox, peer.urgency = [], Urgency.LAZY
        self.waiting.clear()

    def _circulate(self) -> None:
        """News that is the same for several neighbours, as most of a hub's is, goes in one letter."""
        alike: dict[object, list[tuple[Peer, Delta]]] = {}
        for peer in self.waiting:
            match peer.outbox:
                case [Delta() as span] if span.topic is not Topic.BOARD and peer.channels:
                    news = peer.channels, peer.urgency, span.topic, span.channel, encode(span.entries)
                    alike.setdefault(news, []).append((peer, span))
        for spans in alike.values():
            if len(spans) > 1:
                readers = [peer for peer, _ in spans]
                parts = list(circulars([(peer.epoch & SHORT, span) for peer, span in spans]))
                self.send(readers, (), parts, readers[0].urgency)
                for peer in readers:
                    peer.outbox, peer.urgency = [], Urgency.LAZY
                    del self.waiting[peer]

    def send(self, to: Collection[Peer], heads: Heads, parts: Sequence[Part], urgency: Urgency, epoch: int = 0) -> None:
        names, introduce = tuple([peer.name for peer in to]), not all(peer.knows_us for peer in to)
        sends = []
        for letter in letters(epoch, heads, parts):
            self.counter += 1
            sends.append(Send(self.keyring.seal(self.tag, self.epoch, self.counter, letter, introduce), names))
        self._outputs += sends
        for copy in range(1, COPIES[urgency]):
            Alarm(self.clock, lambda: self._outputs.extend(sends)).within(copy * COPY_GAP_S)

    def receive(self, datagram: bytes) -> bool:
        try:
            tag, epoch, counter = postmark(datagram)
            peer = self.by_tag.get(tag)
            if not peer or not peer.epoch or epoch not in (0, peer.epoch):
                self._vet(peer, epoch, counter, datagram)
            elif peer.window.seen(counter):
                self.dropped["repeated"] += 1  # every other datagram, so not worth an exception
                return False
            else:
                letter = self.keyring.open(datagram, peer.epoch)
                peer.window.add(counter)
                self._read(peer, counter, letter)
        except Dropped as reason:
            self.dropped[reason.args[0]] += 1
        return True

    def _answered(self, letter: Message) -> int:
        answered = 0
        for part in letter.parts:
            if isinstance(part, Pong) and part.epoch == self.epoch:
                answered = max(answered, part.number)
        return answered

    def _vet(self, peer: Peer | None, epoch: int, counter: int, datagram: bytes) -> None:
        """Takes a datagram from a life that we have not verified."""
        letter = self.keyring.open(datagram, epoch) if epoch else None
        if peer is None:
            raise Dropped("stranger")
        if letter is None:  # it was written for our last life
            peer.challenge()
            raise Dropped("unverified")
        peer.knows_us = False
        if self._answered(letter) <= peer.verified_at:
            if not any(stashed[:2] == (epoch, counter) for stashed in peer.stash):
                peer.stash.append((epoch, counter, letter))
                for part in letter.parts:
                    if isinstance(part, Poll):
                        peer.post([Pong(epoch, part.number)], Urgency.URGENT)
                peer.challenge()
            raise Dropped("unverified")
        restarted = peer.epoch != 0
        peer.epoch, peer.window, peer.verified_at = epoch, Window(counter), self.polls
        if restarted:
            self.listener.on_restart(peer)
        for lane in list(peer.lanes.values()):
            if restarted:
                self.listener.on_changes(lane, lane.restart())
            lane.rewind(Urgency.URGENT if restarted else Urgency.PROMPT)
        stash = [(number, early) for life, number, early in peer.stash if life == epoch]
        peer.stash.clear()
        for number, early in [*stash, (counter, letter)]:
            self._read(peer, number, early)

    def _read(self, peer: Peer, counter: int, letter: Message) -> None:
        ours = letter.to == self.epoch & SHORT
        peer.knows_us |= ours
        for part in letter.parts:
            if isinstance(part, Delta):
                if ours or part.topic is Topic.BOARD:
                    self._take(peer, part)
            elif isinstance(part, Multicast):
                if span := span_for(self.epoch & SHORT, part):
                    self._take(peer, span)
            elif isinstance(part, Poll):
                peer.post([Pong(peer.epoch, part.number)], Urgency.PROMPT)
            elif isinstance(part, Ack) and ours:
                if part.topic is Topic.BOARD:
                    self.listener.on_gap(peer, part)
                elif (part.topic, part.channel) in peer.lanes:
                    peer.lanes[part.topic, part.channel].on_ack(part)
        # A pong is a read only if its writer had verified us, and so took note that we are busy.
        self.listener.on_heads(
            peer, letter.heads or implied_heads(letter), counter, self._answered(letter) if ours else 0
        )
        if counter >= peer.window.top:
            peer.heard()
            while peer.on_word:
                peer.on_word.popitem()[0]()

    def _take(self, peer: Peer, span: Delta) -> None:
        if len(peer.lanes) < MAX_LANES or (span.topic, span.channel) in peer.lanes:
            lane = peer.lane(span.topic, span.channel)
            self.listener.on_changes(lane, lane.on_span(span))
