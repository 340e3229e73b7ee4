"""Turns readings of byte counters into rates."""

import math


class RateMeter:
    def __init__(self) -> None:
        self.kbps: dict[int, float] = {}
        self._bytes: dict[int, int] = {}
        self._read_at = -math.inf

    def read(self, now: float, counts: dict[int, int]) -> None:
        """A counter has a rate from its second reading on, unless it has been reset."""
        gains = {number: count - self._bytes[number] for number, count in counts.items() if number in self._bytes}
        self.kbps = {number: gain / 125 / (now - self._read_at) for number, gain in gains.items() if gain >= 0}
        self._bytes, self._read_at = counts, now
