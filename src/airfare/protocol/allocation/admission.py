"""Admission control: which new streams a zone lets in.

Every admitted stream has a *seat*, which is a claim to the airtime of its base layer, whether it is running or not. A
start gets only the airtime that the seats leave. It therefore never evicts a stream, and never takes the airtime of a
stream that is about to resume.

Every steward orders its queue in the same way, so two starts cannot each keep what the other waits for. A start that
waits in another zone takes no room here, because it would block others with airtime that it cannot use.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import cache, cached_property

from airfare.protocol.allocation.books import NOTHING, Group, Link, Path, Route, paths_in
from airfare.protocol.allocation.commit import by_group
from airfare.protocol.allocation.constants import (
    ADMIT_LIMIT,
    QUEUE_S,
    REFUSE_LIMIT,
    RESUME_LIMIT,
    STAYS_REFUSED_S,
    UNCLEARED_S,
)
from airfare.protocol.allocation.facts import Clearance, LinkFacts
from airfare.protocol.constants import MAX_LOAD, SEAT_S
from airfare.protocol.wire import Obstacle, Standing


def is_contested(group: Group) -> bool:
    """Whether its starts do not all fit."""
    return group.load.applying > 0 and group.load.seats + group.load.applying > ADMIT_LIMIT


class Queue:
    """One pass over the starts, which sets each one's `obstacle`, `blocked_in` and `has_turn`."""

    def __init__(
        self,
        now: float,
        contested: Collection[Group],
        clearance: Callable[[Route, Clearance], Clearance],
        is_current: Callable[[LinkFacts], bool],
    ) -> None:
        self._now, self._contested, self._clearance, self._is_current = now, contested, clearance, is_current
        self._ahead: dict[Group, float] = defaultdict(float)  # the base load of the starts that have been let through
        self._holding: dict[Group, float] = defaultdict(float)  # of the others that may yet be admitted

    @cached_property
    def _spare_seats(self) -> Callable[[Group], float]:
        return cache(_count_spare_seats)

    @cached_property
    def _idle_seats(self) -> Callable[[Group], float]:
        return cache(self._count_idle_seats)

    def judge(self, starts: Collection[Path]) -> None:
        queue = sorted(starts, key=lambda path: path.facts.terms.place_in_queue)
        needs = {path: self._need(path) for path in queue}
        for path in queue:
            if path.facts.held:
                for group, airtime in needs[path].items():
                    self._holding[group] += airtime
        for path in queue:
            path.obstacle, path.blocked_in = self._obstacle(path, needs[path]) if path.asks else (Obstacle.NONE, None)
            is_ready = path.asks and (path.facts.is_whole or path.facts.held > 0) and not path.facts.obstacle_elsewhere
            path.has_turn = is_ready and not path.obstacle and self._take_turn(path, needs[path])

    def _need(self, path: Path) -> dict[Group, float]:
        """Returns the airtime of its base layer. A stream that moves needs none on a link that both paths cross."""
        if not self._contested or path.is_superseded:
            return {}
        counted, is_move = path.stream.counted, not path.facts.terms.may_be_turned_down
        links = [
            link for link in path.route.links if link.kbps and not (is_move and counted.get(link, NOTHING).certain)
        ]
        need = by_group({link: path.curve.kbps[1] / link.kbps for link in links})
        return {group: airtime for group, airtime in need.items() if group in self._contested}

    def _obstacle(self, path: Path, need: dict[Group, float]) -> tuple[Obstacle, Group | None]:
        now = self._now
        path.has_queued |= path.obstacle is Obstacle.QUEUED
        verdicts = [(self._verdict(path, group, airtime), group) for group, airtime in need.items()]
        obstacle, group = max(
            verdicts, key=lambda each: (each[0], each[1].load.seats + need[each[1]]), default=(Obstacle.NONE, None)
        )
        needs_clearance = obstacle > Obstacle.QUEUED or not (obstacle or path.facts.reserved)
        is_uncleared = needs_clearance and self._clearance(path.route, Clearance.STARTS) < Clearance.STARTS
        is_plain = obstacle is Obstacle.REFUSED and is_uncleared
        if is_uncleared and not (is_plain and all(self._is_current(link.facts) for link in path.route.links)):
            # The books may be out of date, so they are no reason to refuse it.
            path.uncleared_since = min(path.uncleared_since, now)
            is_overdue = now >= path.uncleared_since + UNCLEARED_S
            if obstacle and not is_overdue:
                return max(min(obstacle, path.obstacle), Obstacle.QUEUED), group
            return Obstacle.QUEUED if is_overdue else Obstacle.NONE, group
        path.uncleared_since = math.inf
        if obstacle is Obstacle.REFUSED:
            path.refused_at = now
        is_start = path.facts.terms.waited_s is not None
        if is_start and path.born_at + QUEUE_S <= now < path.refused_at + STAYS_REFUSED_S:
            return Obstacle.REFUSED, path.blocked_in  # Otherwise it could wait for as long as short streams take turns.
        return obstacle, group

    def _verdict(self, path: Path, group: Group, airtime: float) -> Obstacle:
        """A stream that moves, or that its home has recovered, needs no margin for fades. Nor do uncertain seats.

        Nor does a start that has queued, or the last seats would go to one start after another, and the rest time out.
        """
        load, idle = group.load, self._idle_for(path, group)
        limit = (
            RESUME_LIMIT if path.facts.terms.waited_s is None or path.facts.reserved or path.has_queued else ADMIT_LIMIT
        )
        needed = self._ahead[group] + airtime
        if load.certain - idle + needed <= limit and self._taken(path, group) + needed <= RESUME_LIMIT:
            return Obstacle.NONE
        if load.certain - idle + airtime > REFUSE_LIMIT:
            return Obstacle.REFUSED
        return Obstacle.EXPIRING if load.admitted - idle + airtime > REFUSE_LIMIT else Obstacle.QUEUED

    def _take_turn(self, path: Path, need: dict[Group, float]) -> bool:
        """Whether it may reserve now. A start that it has overtaken may be admitted until that one holds nothing."""
        for group, airtime in need.items():
            self._ahead[group] += airtime
            self._holding[group] -= airtime if path.facts.held else 0
        loads = (self._taken(path, group) + self._ahead[group] + self._holding[group] for group in need)
        return path.facts.reserved > 0 or all(load <= MAX_LOAD for load in loads)

    def _taken(self, path: Path, group: Group) -> float:
        """Returns the load of the seats that count against it, which leaves out those that it would take over."""
        counted = path.stream.counted
        links = counted if path.facts.terms.unfollowed else path.route.links
        own = [link for link in links if link.kbps and not counted[link].certain and counted[link].seats]
        own_load = sum([counted[link].seats / link.kbps for link in own if group in link.groups])
        return group.load.seats - own_load - self._spare_seats(group) - self._idle_for(path, group)

    def _idle_for(self, path: Path, group: Group) -> float:
        """A recovered stream cannot be refused, so it would wait for ever behind a stream that never fits.

        It therefore leaves out the seats that have been empty for longer than they are promised.
        """
        return self._idle_seats(group) if path.facts.terms.unfollowed else 0

    def _count_idle_seats(self, group: Group) -> float:
        streams = {path.stream: None for path in paths_in([group]) if path.facts.standing >= Standing.NEW}
        idle = [each for each in streams if all(self._now >= path.idle_since + SEAT_S for path in each.paths)]
        seats = [(link, sums.certain) for each in idle for link, sums in each.counted.items()]
        return sum([kbps / link.kbps for link, kbps in seats if link.kbps and group in link.groups])


def _count_spare_seats(group: Group) -> float:
    """Returns the load that streams with seats on several routes do not need, since each can come back on only one."""
    if group.load.seats == group.load.admitted:
        return 0
    spare = 0.0
    for stream in {path.stream: None for path in paths_in([group]) if len(path.stream.paths) > 1}:
        loads = {
            link: sums.seats / link.kbps for link, sums in stream.counted.items() if link.kbps and group in link.groups
        }
        routes: dict[int, dict[Link, float]] = defaultdict(dict)
        for path in stream.paths:
            routes[path.facts.terms.path_id] |= {link: loads.get(link, 0) for link in path.route.links}
        if len({path.facts.terms.asked_at for path in stream.paths}) == 1:
            spare += sum(loads.values()) - max(sum(route.values()) for route in routes.values())
    return spare
