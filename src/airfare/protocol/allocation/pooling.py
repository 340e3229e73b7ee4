"""A zone's side of a pool: it states the zone's part of the joint problem, and gives its paths their advice."""

import math
from collections.abc import Callable, Mapping

from airfare.model.ladder import MAX_LAYERS
from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation.books import Path
from airfare.protocol.allocation.statement import Statement, id_of, most_stated_streams, state
from airfare.protocol.allocation.zone import Zone


class Pooling:
    def __init__(self, zone: Zone, may_rise: Callable[[Path], bool]) -> None:
        self._zone, self._may_rise = zone, may_rise
        self.is_possible = True  # whether the steward searches at all, and has the processor time for it

    @property
    def is_needed(self) -> bool:
        return any(group.is_planned for group in self._zone.groups)

    @property
    def needs_advice(self) -> bool:
        paths = self._zone.paths.values()
        is_a_stated_crowd = c.BARGAINED_STREAMS < len(paths) <= most_stated_streams(self._zone) and self.is_needed
        return is_a_stated_crowd or any(path.proposed for path in paths)

    @property
    def still_at(self) -> float:
        """When the zone's air will have been still for long enough to take part in a pool."""
        calm_since = [max(link.stirred_at, link.readings.calm_since) for link in self._zone.links.values()]
        return max(calm_since, default=-math.inf) + c.STILL_S if self.is_possible else math.inf

    def statement(self) -> Statement | None:
        return state(self._zone, self._may_rise)

    def advise(self, layers: Mapping[int, int]) -> None:
        for path in self._zone.paths.values():
            path.advised = layers.get(id_of(path), MAX_LAYERS)
