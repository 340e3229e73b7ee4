"""Orders two caps of one stream whose numbers cannot, because their makers did not know of each other.

That takes a `--trust-disk`, or two boxes under one name.
"""

import math
from typing import Annotated

from msgspec import Meta

from airfare.protocol.encoding import Serial, Value
from airfare.protocol.ledger.constants import DRIFT
from airfare.protocol.ledger.facts import Capping, Copy, Row, united

Seconds = Annotated[float, Meta(ge=-1e15, le=1e15)]


class Offset(Value, frozen=True):
    """Bounds how far the clock of one run of a home is ahead of another clock."""

    run: Serial
    least_s: Seconds
    most_s: Seconds

    def after(self, seconds: float) -> "Offset":
        return Offset(self.run, self.least_s - DRIFT * seconds, self.most_s + DRIFT * seconds)

    def relative_to(self, other: "Offset") -> "Offset":
        return Offset(self.run, self.least_s - other.most_s, self.most_s - other.least_s)


class CapOrder:
    def __init__(self, facts: Copy, run: int) -> None:
        self._copy, self._run = facts.id, run
        self._own_overrides = {each for panel in facts.panels.values() for each in panel.overrides}
        self._offsets = {run: Offset(run, 0, 0)}  # from this run's clock

    def on_offset(self, offset: Offset) -> None:
        """Takes in how another run's clock compares with ours, from a neighbour that has talked to both."""
        known = self._offsets.get(offset.run, offset)
        self._offsets[offset.run] = min(known, offset, key=lambda each: each.most_s - each.least_s)

    def is_later(self, lower: Row, higher: Row, now: float) -> bool | None:
        """Whether the cap with the lower number must win, or None if nothing says so but perhaps the time of day.

        If each has missed the other's override and nothing orders them, the tighter wins, so that neither is exceeded.
        """
        low, high = self._made_within(lower.capping, now), self._made_within(higher.capping, now)
        if low and high and (low[0] > high[1] or high[0] > low[1]):
            return low > high
        if united(lower.capping.overrides, higher.capping.overrides) == higher.capping.overrides:
            return None
        if self._is_ours(lower.capping) != self._is_ours(higher.capping):
            return self._is_ours(lower.capping)
        return (lower.cap[1] or math.inf) < (higher.cap[1] or math.inf)

    def _made_within(self, capping: Capping, now: float) -> tuple[float, float] | None:
        """Returns the span of our own clock in which a cap was made."""
        if (offset := self._offsets.get(capping.run)) is None:
            return None
        offset = offset.after(abs(now + offset.most_s - capping.made_at))
        return capping.made_at - offset.most_s, capping.made_at - offset.least_s

    def _is_ours(self, capping: Capping) -> bool:
        """Whether it is from the history of the disk that the home has now, which follows those of its lost disks."""
        is_known = all(each in self._own_overrides or each[1] == self._run for each in capping.overrides)
        return is_known and capping.copy == self._copy
