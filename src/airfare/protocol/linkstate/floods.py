"""Limits the floods of inquiries, which would otherwise feed on themselves.

Crowded air makes neighbours silent, and a flood about each of them crowds it more. So a relay counts the floods that it
hears, whoever sent them. The more there have been, the longer a silence must last before the relay adds one, and again
before the next. RTCP spaces its reports in the same way. Most silences in crowded air end sooner than that.

A flood about a relay that we hear well is a sign of lossy air, and counts in full. Any other counts for little, since
all the neighbours of a relay that dies must ask about it at once.
"""

import math
from collections.abc import Sized

from airfare.protocol.clock import Clock
from airfare.protocol.linkstate import constants as c


class FloodLimit:
    def __init__(self, clock: Clock, neighbours: Sized) -> None:
        """`neighbours` is a live view of those on one channel."""
        self._clock, self._neighbours = clock, neighbours
        self._load, self._counted_at = 0.0, clock.now
        self._settled_at = clock.now + c.SETTLING_S

    @property
    def is_in_a_crowd(self) -> bool:
        return len(self._neighbours) >= c.CROWD

    def on_flood(self, is_about_the_living: bool) -> None:
        """More neighbours repeat a flood and answer it more often, and each of those datagrams delays more others."""
        weight = min((len(self._neighbours) / c.CROWD) ** 2, c.MAX_FLOOD_WEIGHT)
        self._load = self._load_now() + (weight if is_about_the_living else weight * c.DEAD_FLOOD_SHARE)
        self._counted_at = self._clock.now

    def wait_s(self, is_needed: bool) -> float:
        """Returns how long a silence must go without a flood. In a crowd, one that holds up no stream waits longer."""
        if self.is_in_a_crowd and self._clock.now < self._settled_at:
            return math.inf
        wait_s = max(self._load_now() - c.FREE_FLOODS, 0) * c.WAIT_PER_FLOOD_S
        if self.is_in_a_crowd and not is_needed:
            wait_s += c.IDLE_INQUIRY_GAP_S
        return min(wait_s, c.MAX_FLOOD_WAIT_S)

    def _load_now(self) -> float:
        return self._load * math.exp((self._counted_at - self._clock.now) / c.FLOOD_MEMORY_S)
