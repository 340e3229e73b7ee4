"""Queues the parts for one neighbour until the end of the relay's current step, or until its next turn."""

import math
from collections.abc import Callable, Iterable

from airfare.protocol.clock import Clock, VitalAlarm
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Ack, Part
from airfare.protocol.transport.pace import Pace


class Outbox:
    def __init__(self, clock: Clock, pace: Pace, filled: Callable[[], None]) -> None:
        self.parts: list[Part] = []
        self.urgency = Urgency.LAZY  # the highest among them
        self.rests_until = -math.inf  # only urgent parts are sent before this, unless a heartbeat takes them along
        self._clock, self._pace, self._filled = clock, pace, filled
        self._acks: dict[int, Ack] = {}  # the latest for each topic
        self._alarm = VitalAlarm(clock, filled)

    def post(self, parts: Iterable[Part], urgency: Urgency) -> None:
        self.parts += parts
        self.urgency = max(self.urgency, urgency)
        if urgency >= Urgency.URGENT or (self._pace.is_turn and self._clock.now >= self.rests_until):
            self._filled()
        else:
            self._alarm.by(max(self._pace.turn_within(0), self.rests_until))

    def acknowledge(self, ack: Ack, within_s: float) -> None:
        """Queues an acknowledgement, which is piggybacked on the next datagram or sent alone after a delay."""
        self._acks[ack.topic] = ack
        self._alarm.by(max(self._pace.turn_within(within_s), self.rests_until))

    def take_parts(self) -> list[Part]:
        parts, self.parts, self.urgency = self.parts, [], Urgency.LAZY
        return parts

    def take_acks(self) -> list[Part]:
        acks, self._acks = self._acks, {}
        self._alarm.cancel()
        return list(acks.values())

    def forget_acks(self) -> None:
        """Discards the queued acknowledgements, which refer to the feeds of an epoch that has ended."""
        self._acks.clear()
