"""One channel's boards: ours, which busy neighbours replica, and theirs, which we replica and can read afresh.

A relay is busy on a channel while a stream's path uses one of its links there. Idle neighbours are left alone: a relay
that turns busy reads every neighbour once, which tells them so, and from then on reads only the busy ones.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import BEAT_S, LINGER_S, ROUND_TRIP_S
from airfare.protocol.transport.feed import DELAY_S, Feed, Urgency
from airfare.protocol.transport.peers import Peer, Peers
from airfare.protocol.wire import Kind, Topic, link_of

MAX_ANSWERS = 16  # from one neighbour, that wait for its board to arrive
REPAIR_GAP_S = 0.002  # between repairs, for each subscriber: at a hub, nearly every datagram is missed by somebody


class Adjacency:
    """A neighbour, on one channel."""

    def __init__(self, peer: Peer, channel: int, expire: Callable[["Adjacency"], None]) -> None:
        self.peer, self.lane = peer, peer.lane(Topic.BOARD, channel)
        self.near = False  # heard on this channel, and alive
        self.lost_at = -math.inf  # when the radio last stopped hearing it
        self.busy = True  # until it says otherwise
        self.invited = False  # it receives a link that we guard, and has to turn busy
        self.subscribed = False  # it gets our board
        self.pushed_at = 0.0  # when it was last sent all of it
        self.shown = False  # its board is fresh enough to count
        self.fresh_at: int | None = None  # the position at which it will be
        self.counter = 0  # of its latest word on being busy
        self.told_at = 0  # its answer to this poll shows that it knows we are busy
        self.read = 0  # the last poll whose answer we have in full
        self.answers: deque[tuple[int, int]] = deque(maxlen=MAX_ANSWERS)  # poll, and its board's head then
        self.linger = Alarm(peer.clock, lambda: expire(self))

    @property
    def matters(self) -> bool:
        """It is busy, or may be without our knowing."""
        return self.busy or self.read < self.told_at

    def subscribe(self, subscribed: bool) -> None:
        self.peer.subscriptions += subscribed - self.subscribed
        self.subscribed = subscribed


@dataclass
class Read:
    poll: int
    ties: list[Adjacency]
    done: Callable[[], None]


class Board:
    def __init__(
        self, peers: Peers, channel: int, show: Callable[[Adjacency], None], on_whole: Callable[[], None]
    ) -> None:
        """`show` is called when a tie's `shown` has changed."""
        self.peers, self.channel, self._show = peers, channel, show
        self.feed = Feed(Topic.BOARD, channel, self._changed)
        self.ties: dict[Peer, Adjacency] = {}
        self._on_whole = on_whole
        self._missing: set[Adjacency] = set()
        self.busy = False
        self._reads: list[Read] = []
        self._to_poll: dict[Adjacency, None] = {}
        self._gaps: dict[Peer, int] = {}  # how far each has the board, of those that wait for a repair
        self._repair_at = -math.inf
        self._repair_alarm = Alarm(peers.clock, self._repair)
        self._send_alarm = Alarm(peers.clock, self._send)
        self._beat_alarm = Alarm(peers.clock, lambda: self._send(beat=True))
        self._invite_alarm = Alarm(peers.clock, self._invite_again)
        self._repoll_alarm = Alarm(peers.clock, self._repoll)

    @property
    def head(self) -> int:
        """News that a raise depends on is never held back, so what has been sent is all that a read needs."""
        return self.feed.sent if self.busy else 0

    @property
    def whole(self) -> bool:
        """Is no busy neighbour's board missing?"""
        return not self._missing

    def set_busy(self, busy: bool) -> None:
        if busy == self.busy:
            return
        self.busy = busy
        if subscribers := self._subscribers():
            self.peers.send(subscribers, ((self.channel, 0),), [], Urgency.LAZY)
        self._reads.clear()
        for tie in self.ties.values():
            tie.told_at = self.peers.polls + 1
            if not (busy and tie.shown):
                self._hide(tie)  # while we were idle, nobody kept our copy of its board up to date
            if busy and tie.peer.channels and not tie.peer.alive:
                tie.peer.expect()
            self._subscribe(tie, Urgency.PROMPT)
        self._send_alarm.within(0)

    def invite(self, peer: Peer, invited: bool) -> None:
        tie = self.tie(peer)
        tie.invited = invited
        self._subscribe(tie, Urgency.PROMPT)

    def read(self, done: Callable[[], None]) -> None:
        """Calls back once every neighbour's board is known as it was at some time after now."""
        ties = self._to_read()
        self._reads.append(Read(self.peers.polls + 1, ties, done))
        self._to_poll.update(dict.fromkeys(ties))
        self._send_alarm.within(0)
        self._repoll_alarm.within(ROUND_TRIP_S if ties else 0)

    def tie(self, peer: Peer) -> Adjacency:
        if peer not in self.ties:
            self.ties[peer] = Adjacency(peer, self.channel, self._hide)
        return self.ties[peer]

    def on_reach(self, peer: Peer, anew: bool = False) -> None:
        """A neighbour that is `anew` may have missed anything, and its links may be new conflicts."""
        tie = self.tie(peer)
        near = peer.alive and self.channel in peer.channels
        if near and (anew or not tie.near):
            tie.busy, tie.told_at = True, self.peers.polls + 1
            tie.subscribe(False)
            if self.busy:
                self._to_poll[tie] = None
                self._send_alarm.within(0)
        elif tie.near and not near:
            tie.linger.within(LINGER_S)
        tie.near = near
        self._subscribe(tie, Urgency.URGENT)
        if self._reads and not near:
            self._repoll_alarm.within(0)

    def on_restart(self, peer: Peer) -> None:
        tie = self.tie(peer)
        self._hide(tie)
        tie.counter = 0
        tie.answers.clear()
        self.on_reach(peer, anew=True)

    def on_head(self, peer: Peer, head: int, counter: int, answered: int) -> None:
        tie = self.tie(peer)
        replica = tie.lane.replica
        if counter > tie.counter:
            tie.counter, tie.busy = counter, head > 0
            replica.head = max(replica.head, head)
            self._subscribe(tie, Urgency.PROMPT)
            if tie.near:  # only its own word keeps its board, for the radio also finds a relay that is dead
                tie.linger.cancel()
            if not tie.busy:
                self._hide(tie)
                if tie.invited:
                    self._invite_alarm.within(ROUND_TRIP_S / 2)
            elif tie.fresh_at is None or not self.busy:
                tie.fresh_at = head
        if answered:
            tie.answers.append((answered, head))
        if tie.busy and not tie.shown and tie.fresh_at is not None and replica.solid >= tie.fresh_at:
            self._reveal(tie)
        while tie.answers and (not tie.busy or (tie.shown and replica.solid >= tie.answers[0][1])):
            tie.read = max(tie.read, tie.answers.popleft()[0])
            self._finish_reads()
        tie.lane.watch_gap()

    def on_gap(self, peer: Peer, have: int) -> None:
        self._gaps[peer] = have
        self._repair_alarm.by(max(self.peers.clock.now, self._repair_at))

    def _repair(self) -> None:
        """One letter serves all who have asked since the last."""
        gaps, self._gaps = self._gaps, {}
        self._repair_at = self.peers.clock.now + min(REPAIR_GAP_S * len(self._subscribers()), ROUND_TRIP_S / 2)
        self.peers.send(gaps, ((self.channel, self.head),), [*self.feed.since(min(gaps.values()))], Urgency.PROMPT)

    def _reveal(self, tie: Adjacency) -> None:
        """One that was heard a moment ago counts too, for hearing may be briefer than a letter's flight."""
        invitation = (Kind.BUDGET, link_of(tie.peer.tag, self.peers.tag), 0)
        until = math.inf if self.channel in tie.peer.channels else tie.lost_at + LINGER_S
        if self.peers.clock.now < until and (self.busy or invitation in tie.lane.replica.entries):
            tie.shown = True
            tie.linger.by(until)
            self._show(tie)
            self._note_missing(tie)

    def _hide(self, tie: Adjacency) -> None:
        tie.fresh_at = None
        if tie.shown:
            tie.shown = False
            self._show(tie)
            self._note_missing(tie)

    def _subscribe(self, tie: Adjacency, urgency: Urgency) -> None:
        subscribed = self.busy and tie.near and (tie.busy or tie.invited)
        tie.lane.followed = subscribed and tie.busy
        if subscribed and not tie.subscribed:
            tie.peer.expect()
            Alarm(self.peers.clock, lambda: self._push(tie, urgency)).within(0)
        tie.subscribe(subscribed)
        self._note_missing(tie)

    def _note_missing(self, tie: Adjacency) -> None:
        if tie.near and tie.busy and not tie.shown:
            self._missing.add(tie)
        elif tie in self._missing:
            self._missing.remove(tie)
            if not self._missing:
                self._on_whole()

    def _push(self, tie: Adjacency, urgency: Urgency) -> None:
        if tie.subscribed:
            tie.pushed_at = self.peers.clock.now
            if urgency is Urgency.URGENT or self.peers.clock.now >= self._repair_at:
                tie.peer.post(self.feed.since(0), urgency)
            else:
                self.on_gap(tie.peer, 0)
            self._invite_alarm.within(ROUND_TRIP_S)

    def _invite_again(self) -> None:
        """An idle neighbour does not ask for what it has missed."""
        for tie in self.ties.values():
            if tie.invited and not tie.busy and tie.pushed_at + ROUND_TRIP_S <= self.peers.clock.now + 1e-9:
                self._push(tie, Urgency.PROMPT)
        if any(tie.invited and tie.subscribed and not tie.busy for tie in self.ties.values()):
            self._invite_alarm.within(ROUND_TRIP_S / 2)

    def _changed(self, urgency: Urgency) -> None:
        self._send_alarm.within(DELAY_S[urgency])

    def _send(self, beat: bool = False) -> None:
        self._send_alarm.cancel()
        spans, urgency = self.feed.news()
        polled, self._to_poll = [tie.peer for tie in self._to_poll if tie.near], {}
        if not self.busy:
            return
        if spans or beat:
            self._beat_alarm.cancel()
            if subscribers := self._subscribers():
                self.peers.send(subscribers, () if spans else ((self.channel, self.head),), spans, urgency)
        self._beat_alarm.within(BEAT_S)
        if polled:
            # An answer counts as a read on every channel, so a poll tells of all on which we are busy.
            self.peers.send(polled, self.peers.listener.busy_heads(), [self.peers.poll()], Urgency.PROMPT)
            for peer in polled:
                peer.expect()

    def _subscribers(self) -> list[Peer]:
        return [tie.peer for tie in self.ties.values() if tie.subscribed]

    def _repoll(self) -> None:
        self._finish_reads()
        if self._reads:
            self._to_poll.update((tie, None) for tie in self._reads[0].ties if not tie.answers)
            self._send_alarm.within(0)
            self._repoll_alarm.within(ROUND_TRIP_S)

    def _to_read(self) -> list[Adjacency]:
        return [tie for tie in self.ties.values() if tie.near and tie.matters]

    def _finish_reads(self) -> None:
        while self._reads:
            read = self._reads[0]
            if not all(tie.near for tie in read.ties):  # another may have taken its place in a conflict
                read.ties = self._to_read()
            read.ties = [tie for tie in read.ties if tie.read < read.poll]
            if read.ties:
                return
            del self._reads[0]
            self._repoll_alarm.cancel()
            if self._reads:
                self._repoll_alarm.within(ROUND_TRIP_S)
            read.done()
