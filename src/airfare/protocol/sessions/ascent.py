"""Keeps reserved layers from a stream's sender until the radios near its path have slowed their other traffic."""

from bisect import bisect
from collections.abc import Sequence

from airfare.protocol.clock import Alarm
from airfare.protocol.flows.head_end import HeadEnd
from airfare.protocol.ports import FENCES_MOVE_S

FENCES_STAND_S = 2.0  # from a path's opening, for which its hops' word holds that other streams keep their fences up


def layers_at_once(head_end: HeadEnd, rates: Sequence[float], is_sending: bool, now: float) -> int:
    """Returns the layers that the stewards allow without a wait. That takes fences, which a running stream has."""
    allowed = head_end.offer.at_once if head_end.offer else 0
    if is_sending:
        return allowed
    return min(allowed, bisect(rates, head_end.step_kbps)) if now < head_end.opened_at + FENCES_STAND_S else 0


class Ascent:
    """A cut never waits. One that is still above what the sender has only lowers the rise that is waiting."""

    __slots__ = ("_due_at", "_rising_to", "_wake", "layers")

    def __init__(self, layers: int, wake: Alarm) -> None:
        self.layers = self._rising_to = layers  # those that the sender may send, and those that it may at `_due_at`
        self._wake, self._due_at = wake, 0.0

    def follow(self, reserved: int, at_once: int) -> None:
        """Takes the layers that are reserved, and those that need no wait once any earlier rise has had its own."""
        now = self._wake.clock.now
        if now >= self._due_at or self._rising_to <= self.layers:
            self.layers = max(self.layers, self._rising_to, at_once)
        self.layers = min(self.layers, reserved)
        self._rising_to = min(self._rising_to, reserved)
        if self._rising_to <= self.layers < reserved:
            self._rising_to, self._due_at = reserved, now + FENCES_MOVE_S
        if self.layers < reserved:
            self._wake.by(self._due_at)
