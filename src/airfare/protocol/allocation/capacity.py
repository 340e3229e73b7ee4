"""What a link's recent readings say about its next ones."""

import heapq
import math
from collections import deque
from collections.abc import Iterator
from itertools import pairwise

from airfare.protocol.allocation.constants import (
    FADE_CLIP,
    FADE_MEMORY_S,
    FADING_RISES,
    FLOOR_GAPS,
    FLOOR_S,
    HISTORY_S,
    LAST_FLOOR_S,
    WOBBLE,
)


class Readings:
    """The changes of one link's capacity, each with the time at which it happened."""

    __slots__ = ("_began_at", "_changes", "_firm", "_has_floor", "_squares", "calm_since")

    def __init__(self, now: float = -math.inf) -> None:
        self._began_at = now
        self._changes: deque[tuple[float, float]] = deque()
        self._squares = 0.0  # the decaying sum of the squared steps of ln(capacity), as of the last change
        self._firm = 0.0  # for its present wobble, once that has been asked for
        self._has_floor = False  # whether the floor of that wobble has been estimated
        self.calm_since = -math.inf  # since when it has only wobbled

    def add(self, at: float, kbps: float, is_learned: bool = False) -> None:
        """The steps of a learned capacity are the radio's own trials, and so predict no fading."""
        changes = self._changes
        if changes:
            at = max(at, changes[-1][0])
            step = 0 if is_learned else min(abs(math.log(kbps) - math.log(changes[-1][1])), FADE_CLIP)
            self._squares = self.variance(at) * FADE_MEMORY_S + step * step
        low, high, since = kbps, kbps, at
        for earlier_at, earlier in reversed(changes):
            low, high = min(low, earlier), max(high, earlier)
            if high > WOBBLE * low * (1 + 1e-9):
                if since != self.calm_since:
                    self.calm_since, self._firm, self._has_floor = since, 0, False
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

    def changes_after(self, start: float) -> Iterator[tuple[float, float]]:
        """Yields the time of each change and the capacity before it, latest first."""
        for (at, _), (_, earlier) in pairwise(reversed(self._changes)):
            if at <= start:
                return
            yield at, earlier

    def falls_after(self, start: float) -> Iterator[float]:
        """Yields the time of each, latest first."""
        for (at, kbps), (_, earlier) in pairwise(reversed(self._changes)):
            if at <= start:
                return
            if kbps < earlier:
                yield at

    def lowest_in_fading(self, start: float) -> float:
        """Returns its lowest capacity from that time on. A dip that ended in one large step was a one-off."""
        lowest = later = math.inf
        for kbps in self.since(start):
            if kbps * math.exp(FADE_CLIP) < later < math.inf:
                break
            lowest, later = min(lowest, kbps), kbps
        return lowest

    def firm(self, now: float, stirred_at: float = -math.inf) -> float:
        """Returns a capacity that its present wobble should not go below. It stands, so that layers need not change.

        At first that is the least that any wobble could reach. It rises once, to the floor that the readings show, if
        that is soon enough after its streams were `stirred_at`. It falls back for good if a reading is under the floor.
        One small step is no wobble. A margin for it would cost two swaps of layers, and utility dips in each.
        """
        seen = list(self.since(max(self.calm_since, now - HISTORY_S)))
        if len(seen) == 1 or len(self._changes) < 3 or self._changes[-3][0] < self.calm_since:
            return seen[0]
        if not max(seen) / WOBBLE**2 <= self._firm <= seen[0]:
            self._firm = min(max(seen) / WOBBLE, seen[0])
        watched_since = max(self.calm_since, self._began_at)
        if not self._has_floor and watched_since + FLOOR_S <= now < max(watched_since, stirred_at) + LAST_FLOOR_S:
            lowest, second = heapq.nsmallest(2, seen)
            self._firm, self._has_floor = max(self._firm, lowest - FLOOR_GAPS * (second - lowest)), True
        return self._firm

    @property
    def dropped_at(self) -> float:
        """When it last fell by one large step, or minus infinity if it has changed since."""
        changes = self._changes
        has_dropped = len(changes) > 1 and changes[-1][1] * math.exp(FADE_CLIP) < changes[-2][1]
        return changes[-1][0] if has_dropped else -math.inf

    @property
    def fluctuates(self) -> bool:
        """Whether it keeps rising and falling by more than a wobble, so that `variance` says how far it may fall."""
        return sum([later > WOBBLE * kbps for (_, kbps), (_, later) in pairwise(self._changes)]) >= FADING_RISES
