"""Turns what an overloaded link has carried into its capacity, which is what it would carry with the air to itself.

A link that has a third of its group's load has had a third of the air, if all the group's links are overloaded alike.
That is assumed first, of all the links that are not known to be free of queues. If the link is still overloaded after
that cut, the fault is its own, and its capacity is what it has carried.
"""

import math

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.delivery import Overload
from airfare.radio.capacity.estimator import CUT_TAKES_S

AGAIN_S = 3.0  # of sending. An overload this soon after a cut is the same one.
LULL_S = 1.0  # of sending with no overload, after which downloads have given way


class Crowding:
    def __init__(self) -> None:
        self.reserved_kbps = 0.0  # when it last had streams, before any cut that is under way
        self._factor = 1.0  # the load that shares the link's queue or its air, over its own
        self._is_preempted = False
        self._began_at = self._lasts_until = self._cut_at = self._again_until = -math.inf

    def note(self, now: float, use: LinkUse | None, capacity_kbps: float, calm_load: float) -> None:
        """`calm_load` is that of the radio's other links which have no queue."""
        self._is_preempted = bool(use and not use.reserved_kbps)
        if not (use and use.reserved_kbps):  # Its streams have stalled or been preempted, and have yet to be tried.
            self._again_until = now + AGAIN_S if now < self._again_until else self._again_until
            self._lasts_until = now + AGAIN_S if now < self._lasts_until and not use else self._lasts_until
        elif now >= self._again_until:
            self.reserved_kbps = use.reserved_kbps
            self._factor = max((use.load - calm_load) * capacity_kbps / use.reserved_kbps, 1)

    def capacity_kbps(self, now: float, overload: Overload, yielding_s: float, *, is_only_link: bool) -> float:
        """`yielding_s` is for the downloads around, which may be the cause, to give way first.

        Among several links, one that has carried its grants shows only what other traffic has left it just now.
        """
        if not is_only_link and (self._is_preempted or MAX_LOAD * overload.kbps >= self.reserved_kbps):
            return math.inf
        self._began_at, self._lasts_until = self._began_at if now < self._lasts_until else now, now + LULL_S
        if yielding_s and overload.lasted_past < self._began_at + yielding_s:
            return math.inf
        if now >= self._again_until:
            self._cut_at, self._again_until = now, now + AGAIN_S
        elif overload.lasted_past >= self._cut_at + CUT_TAKES_S:
            self._factor = 1
        return self._factor * overload.kbps
