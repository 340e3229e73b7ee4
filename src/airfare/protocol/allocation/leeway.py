"""The airtime that streams may take at once, before the fences around them have made room.

Any other rise of a stream that does not borrow waits `FENCES_MOVE_S` at its home. Each group has one budget for all its
links and all homes, so many small rises cannot add up to more than a queue can absorb.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

from airfare.protocol.allocation.books import Group, Path, Route
from airfare.protocol.allocation.constants import UPPER_STEP_SHARE
from airfare.protocol.ports import FENCES_MOVE_S, STEP_SHARE


@dataclass(slots=True)
class _Step:
    path: Path
    layers: int  # to which it rises
    kbps: float  # that this adds
    until: float = math.inf  # when the fences have made room, once its guards have heard of it


class Leeway:
    def __init__(self, now: float) -> None:
        self._opens_at = now + FENCES_MOVE_S  # An earlier steward may just have spent the budget.
        self._is_open = False
        self._steps: list[_Step] = []
        self._taken: defaultdict[Group, float] | None = None  # the airtime of those. This is a cache

    def review(self, now: float) -> None:
        """Begins a plan. A step counts while another zone holds it up, and then until the fences have moved."""
        for step in self._steps:
            facts = step.path.facts
            if step.until == math.inf and not (step.path.target and facts.sending < step.layers <= facts.reserved):
                last_guard_s = max((link.lag_s for link in facts.links), default=0)
                step.until = now + last_guard_s + FENCES_MOVE_S
        self._is_open = now >= self._opens_at
        self._steps, self._taken = [step for step in self._steps if now < step.until], None

    def take(self, path: Path, reserved: int) -> int:
        """Returns how many of the layers that are being reserved for a path its sender may have at once."""
        at_once = min(path.ruling.at_once, path.facts.reserved, reserved)
        if reserved <= path.facts.reserved or path.facts.terms.borrows:
            return at_once
        had, kbps = min(max(at_once, path.facts.sending), reserved), path.curve.kbps
        for layers in range(reserved, had, -1) if self._is_open else ():
            if self._fits(path, kbps[layers] - kbps[had], STEP_SHARE if layers == 1 else UPPER_STEP_SHARE):
                self._steps.append(step := _Step(path, layers, kbps[layers] - kbps[had]))
                _add(self._airtime_taken(), path.route, step.kbps)
                return layers
        return had

    def _fits(self, path: Path, kbps: float, budget: float) -> bool:
        taken = self._airtime_taken()
        return all(taken[group] + kbps * share <= budget for group, share in path.route.shares.items())

    def _airtime_taken(self) -> defaultdict[Group, float]:
        if self._taken is None:
            self._taken = defaultdict(float)
            by_route: defaultdict[Route, float] = defaultdict(float)
            for step in self._steps:
                by_route[step.path.route] += step.kbps
            for route, kbps in by_route.items():
                _add(self._taken, route, kbps)
        return self._taken


def _add(taken: defaultdict[Group, float], route: Route, kbps: float) -> None:
    for group, share in route.shares.items():
        taken[group] += kbps * share
