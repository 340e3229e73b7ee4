"""What a link's recent readings say about its next ones."""

import math
from collections import deque
from collections.abc import Iterator

from airfare.protocol.allocation.constants import FADE_CLIP, FADE_MEMORY_S, HISTORY_S, SLIDE_GAP_S, WOBBLE


class Readings:
    """The changes of one link's capacity, each with the time at which it happened."""

    __slots__ = ("_changes", "_squares", "calm_since")

    def __init__(self) -> None:
        self._changes: deque[tuple[float, float]] = deque()
        self._squares = 0.0  # the decaying sum of the squared steps of ln(capacity), as of the last change
        self.calm_since = -math.inf  # since when it has only wobbled

    def add(self, at: float, kbps: float) -> None:
        changes = self._changes
        if changes:
            at = max(at, changes[-1][0])
            step = min(abs(math.log(kbps / changes[-1][1])), FADE_CLIP)
            self._squares = self.variance(at) * FADE_MEMORY_S + step * step
        low, high, since = kbps, kbps, at
        for earlier_at, earlier in reversed(changes):
            low, high = min(low, earlier), max(high, earlier)
            if high > WOBBLE * low * (1 + 1e-9):
                self.calm_since = since
                break
            since = earlier_at
        changes.append((at, kbps))
        while len(changes) > 2 and changes[1][0] < at - HISTORY_S:
            changes.popleft()

    def variance(self, now: float) -> float:
        """Returns the variance of ln(capacity) over one second."""
        if not self._squares or self._changes[-1][0] == -math.inf:
            return 0
        return self._squares * math.exp((self._changes[-1][0] - now) / FADE_MEMORY_S) / FADE_MEMORY_S

    def since(self, start: float) -> Iterator[float]:
        """Yields the capacities that it has had from that time on, latest first."""
        for at, kbps in reversed(self._changes):
            yield kbps
            if at <= start:
                return

    def firm(self, now: float) -> float:
        """Returns a capacity that its present wobble cannot go below."""
        seen = list(self.since(max(self.calm_since, now - HISTORY_S)))
        return min(max(seen) / WOBBLE, seen[0]) if len(seen) > 1 else seen[0]

    def slide(self, start: float) -> float:
        """Returns the share of its capacity that it has lost since that time, if it is sliding, and otherwise 0."""
        if len(self._changes) < 3:
            return 0
        (_, first), (second_at, second), (third_at, third) = (self._changes[n] for n in (-3, -2, -1))
        is_sliding = first > second > third and third_at <= second_at + SLIDE_GAP_S
        return 1 - third / max(self.since(start)) if is_sliding else 0

    def fell_from_calm(self, start: float) -> bool:
        """Whether it has fallen by more than a wobble since just before that time, having only wobbled until then."""
        lately = list(self.since(start - 1e-6))
        before = list(self.since(start - FADE_MEMORY_S))[len(lately) - 1 :]
        return bool(before) and WOBBLE * lately[0] < max(before) <= WOBBLE * min(before)
