"""A feed each way between two neighbours, with the acks and repairs that keep their mirrors whole."""

import math
from collections import deque
from typing import TYPE_CHECKING

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import ACK_DELAY_S, REORDER_S, ROUND_TRIP_S
from airfare.protocol.transport.feed import DELAY_S, Change, Feed, Replica, Urgency
from airfare.protocol.wire import Ack, Delta, Topic

if TYPE_CHECKING:
    from airfare.protocol.transport.peers import Peer


class Lane:
    """One topic with one neighbour: our feed to it, and our replica of its feed. A board's feed is shared instead."""

    def __init__(self, peer: "Peer", topic: Topic, channel: int) -> None:
        self.peer, self.topic, self.channel = peer, topic, channel
        self._send_alarm = Alarm(peer.clock, self._send)
        self.feed = Feed(topic, channel, lambda urgency: self._send_alarm.within(DELAY_S[urgency]))
        self.replica = Replica()
        self.followed = topic is not Topic.BOARD  # gaps are worth repairing
        self._acked = 0
        self._unacked: deque[tuple[float, int]] = deque()  # when to send again, unless acknowledged this far
        self._resend_alarm = Alarm(peer.clock, lambda: self.rewind(Urgency.PROMPT))
        self._gap_alarm = Alarm(peer.clock, self._report_gap)
        self._gap_at = 0

    def restart(self) -> list[Change]:
        """The neighbour has lost all that we told it, and all that it told us is void."""
        void, self.replica = self.replica, Replica()
        self._acked = 0
        return [(key, None) for key in void.entries]

    def rewind(self, urgency: Urgency) -> None:
        """Sends again all that is not acknowledged."""
        self._unacked.clear()
        self._resend_alarm.cancel()
        if self._acked < self.feed.head:
            self.feed.sent, self.feed.urgency = self._acked, max(self.feed.urgency, urgency)
            self._send_alarm.within(0)

    def on_span(self, span: Delta) -> list[Change]:
        changes = self.replica.apply(span)
        if self.topic is not Topic.BOARD:
            self.peer.owe_ack(self)
        self.watch_gap()
        return changes

    def on_ack(self, ack: Ack) -> None:
        self._acked = max(self._acked, min(ack.have, self.feed.head))
        while self._unacked and self._unacked[0][1] <= self._acked:
            self._unacked.popleft()
        if ack.missing:
            self.rewind(Urgency.PROMPT)
        self._await_ack()

    def watch_gap(self) -> None:
        if self.replica.exact:
            self._gap_alarm.cancel()
        elif self.followed and self._gap_alarm.at == math.inf:
            self._gap_at = self.replica.head
            self._gap_alarm.within(REORDER_S)

    def _report_gap(self) -> None:
        if self.followed and self.peer.alive and self.replica.have < self._gap_at:
            self.peer.post([Ack(self.topic, self.channel, self.replica.have, True)], Urgency.PROMPT)
            self._gap_at = self.replica.head
            self._gap_alarm.within(ROUND_TRIP_S)
        elif self.peer.alive:
            self.watch_gap()

    def _send(self) -> None:
        if self.peer.epoch and self.peer.alive and self.feed.sent < self.feed.head:
            self.peer.post(*self.feed.news())
            self.peer.expect()
            self._unacked.append((self.peer.clock.now + ROUND_TRIP_S + ACK_DELAY_S, self.feed.head))
            self._await_ack()

    def _await_ack(self) -> None:
        self._resend_alarm.move(self._unacked[0][0] if self._unacked else math.inf)
