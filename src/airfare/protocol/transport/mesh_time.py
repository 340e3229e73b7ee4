"""A time of day that all relays share, whatever their own clocks say. It is used only to rank starts.

Each relay begins with its own clock, and adopts any later time that a neighbour tells it, as 802.11's ad hoc networks
do. The time then runs on from there. So it never goes back, and a clock that is far ahead only moves it for everyone.
A time is a little old when it arrives, so no relay can get ahead of the one that it follows.
"""

import math
from collections.abc import Iterable

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.transport.constants import LATEST_TIME_S, TIME_CHECK_S, TIME_JUMP_S, TIME_STEP_S
from airfare.protocol.transport.peer import Peer


class MeshTime:
    def __init__(self, clock: Clock, neighbours: Iterable[Peer]) -> None:
        self.offset_s = 0.0  # from the relay's own clock, which never jumps
        self.steady_since = -math.inf  # by that clock. Before this, the mesh may have had quite another time
        self._clock, self._neighbours = clock, neighbours
        self._next_check = Alarm(clock, self._poll_neighbours)

    @property
    def now(self) -> float:
        return self._clock.now + self.offset_s

    @property
    def tenths(self) -> int:
        """The time as polls carry it."""
        return int(10 * min(max(self.now, 0), LATEST_TIME_S))

    def reach(self, time: float) -> None:
        """Takes in that this time has passed. If that is news, the neighbours are told too."""
        if self.now + TIME_STEP_S < time < LATEST_TIME_S:
            if time > self.now + TIME_JUMP_S:
                self.steady_since = self._clock.now
            self.offset_s = time - self._clock.now
            self._next_check.within(0)

    def on_told(self, tenths: int) -> None:
        self._next_check.within(TIME_CHECK_S)
        self.reach(tenths / 10)

    def correction_of(self, tenths: int) -> int:
        """Returns our time if a neighbour's seems to be behind it, and otherwise 0."""
        return self.tenths if tenths / 10 + 2 * TIME_STEP_S < self.now else 0

    def _poll_neighbours(self) -> None:
        for peer in self._neighbours:
            if peer.reachable:
                peer.probe()
                peer.expect()
                self._next_check.within(TIME_CHECK_S)
