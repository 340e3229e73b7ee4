"""The failure detector for one neighbour.

    state      meaning                                       heard   radio finds it   radio loses it   timeout
    ALIVE      it owes us nothing, or is not overdue         ALIVE   -                SILENT           LATE
    LATE       it is overdue; homes doubt paths through it   ALIVE   -                SILENT           SILENT
    SILENT     it counts as gone, but its air stays taken    ALIVE   LATE             SILENT           FORGOTTEN
    FORGOTTEN  its senders must have stalled by now          ALIVE   LATE             FORGOTTEN        -

A neighbour that the radio finds is only LATE, because the radio also finds one whose relay is dead. A neighbour is
probed in every state but ALIVE, as long as the radio hears it.
"""

import math
from collections.abc import Callable
from enum import Enum, auto
from typing import Protocol

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import BEAT_S, IDLE_PROBE_S
from airfare.protocol.transport.timing import RoundTrips


class State(Enum):
    ALIVE = auto()
    LATE = auto()
    SILENT = auto()
    FORGOTTEN = auto()


class Watched(Protocol):
    """The neighbour, as its failure detector needs it."""

    @property
    def needed(self) -> bool:
        """Would we act on its coming back?"""

    def challenge(self) -> None:
        """Polls it in a hurry."""

    def probe(self) -> None:
        """Polls it at the least cost."""


class Liveness:
    def __init__(self, clock: Clock, trips: RoundTrips, peer: Watched, changed: Callable[[State], None]) -> None:
        """`changed` is called with the state that has just been left."""
        self.state = State.FORGOTTEN
        self.due_at = math.inf  # when the next datagram is overdue
        self._in_range = False  # the radio hears it
        self._clock, self._trips, self._peer, self._changed = clock, trips, peer, changed
        self._watch_alarm = Alarm(clock, self._watch)
        self._forget_alarm = Alarm(clock, lambda: self._enter(State.FORGOTTEN))

    @property
    def alive(self) -> bool:
        return self.state is State.ALIVE or self.state is State.LATE

    def expect(self, within_s: float) -> None:
        """It owes us a datagram."""
        now = self._clock.now
        self.due_at = min(self.due_at, now + within_s)
        self._watch_alarm.by(self.due_at if self.state is State.ALIVE else now + BEAT_S)

    def excuse(self, seconds: float) -> None:
        self.due_at += seconds

    def on_heard(self, next_within_s: float) -> None:
        self.due_at = self._clock.now + next_within_s
        self._watch_alarm.move(self.due_at)
        if self._in_range and self.state is not State.ALIVE:
            self._enter(State.ALIVE)

    def on_radio(self, in_range: bool) -> None:
        if in_range == self._in_range:
            return
        self._in_range = in_range
        if in_range:
            self.due_at = self._clock.now + self._trips.timing.probe_s
            self._enter(State.LATE)
            self._watch()
        elif self.alive:
            self._enter(State.SILENT)

    def _enter(self, state: State) -> None:
        left, self.state = self.state, state
        if state is State.SILENT:
            self._forget_alarm.within(self._trips.timing.linger_s)
        else:
            self._forget_alarm.cancel()
        self._changed(left)

    def _watch(self) -> None:
        """Takes the timeouts that have passed, probes, and sets the alarm for the next step."""
        if not self._in_range or self.due_at == math.inf:
            return
        now, timing = self._clock.now, self._trips.timing
        silent_at = self.due_at + timing.silence_s - timing.probe_s
        if self.state is State.ALIVE and now >= self.due_at:
            self._enter(State.LATE)
        if self.state is State.LATE and now >= silent_at:
            self._enter(State.SILENT)

        if self.state is State.ALIVE:
            self._watch_alarm.by(self.due_at)
        elif self.state is State.LATE:
            self._peer.challenge()
            self._watch_alarm.by(min(silent_at, now + 0.55 * timing.round_trip_s))
        else:
            self._peer.probe()
            self._watch_alarm.within(BEAT_S if self._peer.needed else IDLE_PROBE_S)
