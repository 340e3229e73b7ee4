"""Sends our link-state advertisement on one channel, which has the facts about our busy links there.

It is a single feed for all subscribing neighbours. Nobody acknowledges it: heartbeats give its position, and a
subscriber that has missed something asks for a repair. Wi-Fi loses so many broadcasts that those requests would swamp
the channel, so on fast hops each datagram repeats the last few.
"""

import math

from airfare.protocol.clock import Alarm, VitalAlarm
from airfare.protocol.constants import ADVERTISEMENT_OVERLAP, CROWD, CROWDED_DELAY_S
from airfare.protocol.transport.feed import Feed, Urgency
from airfare.protocol.transport.message import Delta, Poll, Pong, Topic
from airfare.protocol.transport.peer import Peer, mostly_fast
from airfare.protocol.transport.peers import Peers

REPAIR_GAP_S = 0.002  # the pause between repairs, per subscriber; at a hub, somebody misses nearly every datagram


class Advertisement:
    def __init__(self, peers: Peers, channel: int) -> None:
        self.feed = Feed(Topic.ADVERTISEMENT, channel, self._on_change)
        self.busy = False
        self.subscribers: dict[Peer, None] = {}
        self._peers = peers
        self._channel = channel
        self._gaps: dict[Peer, int] = {}  # the position reached by each subscriber that waits for a repair
        self._answers: dict[Peer, tuple[Pong, int]] = {}  # each with how many more broadcasts will carry it
        self._next_repair_at = -math.inf
        self._repair_alarm = Alarm(peers.clock, self._repair)
        self._send_alarm = VitalAlarm(peers.clock, lambda: peers.at_flush(self._send))
        self._beat_alarm = VitalAlarm(peers.clock, self._beat)
        self._beat_is_due = False

    @property
    def head(self) -> int:
        """The position that we announce, or 0 if we are idle.

        It leaves out only the changes that are still being batched, and no raise depends on those.
        """
        if not self.busy:
            return 0
        is_due = self.feed.urgency >= Urgency.PROMPT or self._send_alarm.at <= self._peers.clock.now
        return self.feed.head if is_due else self.feed.sent

    def set_busy(self, busy: bool) -> None:
        self.busy = busy
        if self.subscribers:
            self._send_to_all([], Urgency.LAZY)
        self._send_alarm.within(0)

    def subscribe(self, peer: Peer, urgency: Urgency) -> None:
        """Adds a subscriber, and sends it the whole advertisement once the changes of this instant are in it."""
        if peer not in self.subscribers:
            self.subscribers[peer] = None
            peer.subscriptions += 1
            peer.expect()
            Alarm(self._peers.clock, lambda: self.push(peer, urgency)).within(0)

    def unsubscribe(self, peer: Peer) -> None:
        if peer in self.subscribers:
            del self.subscribers[peer]
            peer.subscriptions -= 1

    def push(self, peer: Peer, urgency: Urgency) -> None:
        """Sends a subscriber the whole advertisement. Unless that is urgent, it may share the next repair."""
        if peer not in self.subscribers:
            return
        if urgency is Urgency.URGENT or self._peers.clock.now >= self._next_repair_at:
            peer.post(self.feed.since(0), urgency)
        else:
            self.on_gap(peer, 0)

    def answer(self, peer: Peer, poll: Poll) -> bool:
        """Answers a subscriber's poll in the next few broadcasts. Returns False if it does not get them.

        A read by each of n neighbours then costs n polls, and not n squared answers.
        """
        if not (self.busy and peer in self.subscribers):
            return False
        pong = Pong(peer.epoch, poll.number, in_advertisement=True, list_changes=self._peers.list_changes)
        self._answers[peer] = pong, ADVERTISEMENT_OVERLAP
        return True

    def on_gap(self, peer: Peer, have: int) -> None:
        self._gaps[peer] = have
        self._repair_alarm.by(max(self._peers.pace.turn_within(0), self._next_repair_at))

    def _repair(self) -> None:
        """Sends one repair to all the subscribers that have asked since the last one."""
        peers = self._peers
        gaps, self._gaps = self._gaps, {}
        pause_s = min(REPAIR_GAP_S * len(self.subscribers), peers.timing.round_trip_s / 2)
        self._next_repair_at = peers.clock.now + pause_s
        deltas = list(self.feed.since(min(gaps.values())))
        peers.send(gaps, ((self._channel, self.head),), deltas, Urgency.PROMPT)

    def _on_change(self, urgency: Urgency) -> None:
        """Schedules a broadcast. With many subscribers on fast hops, there is time to batch `SOON` changes longer."""
        crowded = urgency is Urgency.SOON and len(self.subscribers) >= CROWD and mostly_fast(self.subscribers)
        pace = self._peers.pace
        self._send_alarm.by(pace.turn_within(CROWDED_DELAY_S) if crowded else pace.time_for(urgency))

    def _beat(self) -> None:
        self._beat_is_due = True
        self._peers.at_flush(self._send)

    def _send(self) -> None:
        self._send_alarm.cancel()
        if self._beat_is_due or self.feed.sent < self.feed.head:
            self._beat_is_due = False
            self._beat_alarm.cancel()
            deltas, urgency = self.feed.news(overlap=mostly_fast(self.subscribers))
            if self.busy and self.subscribers:
                self._send_to_all(deltas, urgency)
        if self.busy:
            self._beat_alarm.within(self._peers.pace.beat_s)

    def _send_to_all(self, deltas: list[Delta], urgency: Urgency) -> None:
        """Broadcasts deltas and pending answers. The head is sent only if there is no delta to give the position."""
        positions = () if deltas else ((self._channel, self.head),)
        pongs = [pong for pong, _ in self._answers.values()]
        self._answers = {peer: (pong, rides - 1) for peer, (pong, rides) in self._answers.items() if rides > 1}
        self._peers.send(self.subscribers, positions, [*deltas, *pongs], urgency)
