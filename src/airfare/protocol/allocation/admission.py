"""Admission control: which new streams a zone lets in.

Every admitted stream has a *seat*, which is a claim to the airtime of its base layer, whether it is running or not. A
start gets only the airtime that the seats leave. It therefore never evicts a stream, and never takes the airtime of a
stream that is about to resume.

Every steward orders its queue in the same way, so two starts cannot each keep what the other waits for. A start that
waits in another zone takes no room that a ready one could use. Two rules save rounds of news between the zones:

- A start of a backlog that loses its turn is not turned down while its home may have every reservation, as long as it
  fits. Its reservation is only withdrawn, which stops it unless it is complete.
- The starts of a backlog share the room that is left over while they wait elsewhere, and so need only that last zone.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import cache, cached_property

from airfare.protocol.allocation.books import NOTHING, Group, Link, Path, Route, paths_in
from airfare.protocol.allocation.commit import by_group, overlap
from airfare.protocol.allocation.constants import (
    ADMIT_LIMIT,
    LONG_WAIT_S,
    QUEUE_S,
    REFUSE_LIMIT,
    RESUME_LIMIT,
    STOP_LAG_S,
    UNCLEARED_S,
    VACATED_S,
)
from airfare.protocol.allocation.facts import Clearance, LinkFacts
from airfare.protocol.constants import ANSWER_S, MAX_LOAD, SEAT_S
from airfare.protocol.wire import Obstacle, Standing
from airfare.protocol.worker import breathe


def is_contested(group: Group) -> bool:
    """Whether its starts do not all fit."""
    return group.load.applying > 0 and group.load.seats + group.load.applying > ADMIT_LIMIT


def has_a_queue(group: Group) -> bool:
    """Whether enough starts wait to fill it with base layers."""
    return group.load.coming > 0 and group.load.certain + group.load.applying > ADMIT_LIMIT


def is_in_a_backlog(path: Path) -> bool:
    """Whether it is a start that set out late, and has rivals. Its upper layers would only have to be cut for those."""
    facts = path.facts
    is_late = bool(facts.terms.waited_s) and not facts.standing
    return is_late and (bool(facts.obstacle_elsewhere) or any(map(is_contested, path.route.shares)))


class Queue:
    """One pass over the starts, which sets each one's `obstacle`, `blocked_in` and `has_turn`."""

    def __init__(
        self,
        now: float,
        contested: Collection[Group],
        clearance: Callable[[Path, Clearance], Clearance],
        is_current: Callable[[LinkFacts], bool],
    ) -> None:
        self._now, self._contested, self._clearance, self._is_current = now, contested, clearance, is_current
        self._ahead: dict[Group, float] = defaultdict(float)  # the base load of the starts that have been let through
        self._holding: dict[Group, float] = defaultdict(float)  # of the others that may yet be admitted
        self._behind: dict[Group, float] = defaultdict(float)  # of later ones that are under way
        self._held: dict[Group, float] = {}  # of all that hold a reservation
        self._uncleared_since: dict[Route, float] = {}  # A start has waited as long as those ahead of it on its route.

    @cached_property
    def _spare_seats(self) -> Callable[[Group], float]:
        return cache(_count_spare_seats)

    @cached_property
    def _vacated_seats(self) -> Callable[[Group], float]:
        return cache(self._count_vacated_seats)

    def judge(self, starts: Collection[Path]) -> None:
        queue = sorted(starts, key=lambda path: path.facts.terms.place_in_queue)
        needs = {path: self._need(path) for path in queue}
        for path in queue:
            if path.facts.held:
                for group, airtime in needs[path].items():
                    self._holding[group] += airtime
        self._held = dict(self._holding)
        under_way = {path for path in queue if _is_under_way(path, self._now) and self._judge_one(path, needs[path])}
        self._behind, self._ahead = self._ahead, defaultdict(float)
        for path in queue:
            if path not in under_way:
                self._judge_one(path, needs[path])
                continue
            for group, airtime in needs[path].items():
                self._ahead[group] += airtime
                self._behind[group] -= airtime
        for path in queue:
            if self._may_reserve_early(path, needs[path]):
                path.has_turn = self._take_turn(path, needs[path])

    def _judge_one(self, path: Path, need: dict[Group, float]) -> bool:
        """Returns whether it has been let through, with or without a turn."""
        breathe()
        path.obstacle, path.blocked_in = self._obstacle(path, need) if path.asks else (Obstacle.NONE, None)
        is_ready = path.asks and (path.facts.is_whole or path.facts.held > 0) and not path.facts.obstacle_elsewhere
        is_next = is_ready and not path.obstacle
        path.has_turn = is_next and self._take_turn(path, need)
        if is_next and not path.has_turn and _may_use_an_old_permit(path):
            path.obstacle = Obstacle.QUEUED  # Only an obstacle keeps its home from admitting it.
        if path.obstacle is Obstacle.QUEUED and self._may_finish(path, need):
            path.obstacle = Obstacle.NONE
        return is_next

    def _may_finish(self, path: Path, need: dict[Group, float]) -> bool:
        """Whether its home may be about to admit it, and it fits beside the seats and all other starts that may."""
        facts = path.facts
        if not facts.terms.waited_s:  # A burst of fresh starts is worked off sooner without this rule.
            return False
        may_be_complete = facts.is_promised and facts.held > 0 and facts.terms.may_be_turned_down
        fits = (self._taken(path, group) + self._held[group] <= MAX_LOAD for group in need)
        return may_be_complete and path.uncleared_since == math.inf and all(fits)

    def _may_reserve_early(self, path: Path, need: dict[Group, float]) -> bool:
        """A burst of fresh starts is worked off sooner without that. See journal/quicker-queues.md."""
        facts = path.facts
        is_of_a_backlog = bool(facts.terms.waited_s) and self._now < path.asked_at + ANSWER_S
        if not (is_of_a_backlog and facts.obstacle_elsewhere is Obstacle.QUEUED and path.asks and facts.is_whole):
            return False
        verdicts = (self._verdict(path, group, airtime) for group, airtime in need.items())
        return not path.obstacle and path.uncleared_since == math.inf and not any(verdicts)

    def _need(self, path: Path) -> dict[Group, float]:
        """Returns the airtime of its base layer. A stream that moves, or is revised, needs only what it adds."""
        if not self._contested or path.is_superseded or (not path.facts.takes_rulings and _is_admitted(path)):
            return {}
        counted, is_move = path.stream.counted, not path.facts.terms.may_be_turned_down
        links = [
            link for link in path.route.links if link.kbps and not (is_move and counted.get(link, NOTHING).certain)
        ]
        need = by_group({link: max(path.curve.kbps[1] - _own_seat_kbps(path, link), 0) / link.kbps for link in links})
        for group, airtime in overlap(path).items():
            need[group] = max(need.get(group, 0) - airtime, 0)
        return {group: need[group] for group in need if group in self._contested and need[group]}

    def _obstacle(self, path: Path, need: dict[Group, float]) -> tuple[Obstacle, Group | None]:
        now = self._now
        path.has_queued |= path.obstacle is Obstacle.QUEUED and path.uncleared_since == math.inf
        verdicts = [(self._verdict(path, group, airtime), group) for group, airtime in need.items()]
        obstacle, group = max(
            verdicts, key=lambda each: (each[0], each[1].load.seats + need[each[1]]), default=(Obstacle.NONE, None)
        )
        if group and obstacle >= Obstacle.REFUSED and any(link.facts.is_a_guess for link in group.links):
            obstacle = Obstacle.QUEUED
        needs_clearance = obstacle > Obstacle.QUEUED or not (obstacle or path.facts.reserved)
        is_uncleared = needs_clearance and self._clearance(path, Clearance.STARTS) < Clearance.STARTS
        is_plain = obstacle is Obstacle.REFUSED and is_uncleared
        if is_uncleared and not (is_plain and all(self._is_current(link.facts) for link in path.route.links)):
            # The books may be out of date, so they are no reason to refuse it.
            since = min(path.uncleared_since, self._uncleared_since.get(path.route, now))
            path.uncleared_since = self._uncleared_since[path.route] = since
            is_overdue = now >= path.uncleared_since + UNCLEARED_S
            if obstacle and not is_overdue:
                return max(min(obstacle, path.obstacle), Obstacle.QUEUED), group
            return Obstacle.QUEUED if is_overdue else Obstacle.NONE, group
        path.uncleared_since = math.inf
        return obstacle, group

    def _verdict(self, path: Path, group: Group, airtime: float) -> Obstacle:
        """A stream that moves needs no margin for fades. Nor do uncertain seats.

        Nor does a start that has queued, or the last seats would go to one start after another, and the rest time out.
        """
        load, idle = group.load, self._idle_for(path, group)
        limit = (
            RESUME_LIMIT if path.facts.terms.waited_s is None or path.facts.reserved or path.has_queued else ADMIT_LIMIT
        )
        needed = self._ahead[group] + airtime
        fits = load.certain - idle + needed <= limit and self._taken(path, group) + needed <= RESUME_LIMIT
        vacated = self._vacated_for(path, group) if not fits or path.facts.obstacle_elsewhere else 0
        if vacated and load.certain + vacated + airtime > REFUSE_LIMIT:
            return Obstacle.REFUSED
        if fits:
            return Obstacle.NONE
        if load.certain - idle + airtime > REFUSE_LIMIT:
            is_outranked = path.facts.terms.may_use_idle_seats and self._seats_above(path, group) + airtime > MAX_LOAD
            return Obstacle.PREEMPTED if is_outranked else Obstacle.REFUSED
        return Obstacle.EXPIRING if load.admitted - idle + airtime > REFUSE_LIMIT else Obstacle.QUEUED

    def _vacated_for(self, path: Path, group: Group) -> float:
        """Returns the load of the streams that have just ended, if it counts against this start.

        It does once the start has queued for long. Otherwise it could wait for as long as short streams take turns.
        """
        is_overdue = path.facts.terms.waited_s is not None and self._now >= path.born_at + QUEUE_S
        return self._vacated_seats(group) if is_overdue else 0

    def _count_vacated_seats(self, group: Group) -> float:
        """Returns how much fuller of admitted streams the group can have been a moment ago.

        A start takes effect at any moment before its answer. So all the streams that had been asked for when one of
        them ended count as admitted at once.
        """
        paths, since = paths_in([group]), self._now - VACATED_S
        seated = {path.facts.terms.stream for path in paths if path.facts.standing >= Standing.ADMITTED}
        vacancies = [
            (link, vacancy)
            for link in group.links
            for stream, vacancy in link.vacated.items()
            if vacancy.left_at > since and stream not in seated
        ]
        if not vacancies:
            return 0
        changes = []  # when the group's load changed, whether it fell, and by how much
        for link, vacancy in vacancies:
            if vacancy.asked_at <= (ended_at := vacancy.left_at - STOP_LAG_S):
                seat = vacancy.kbps * link.cost
                changes += [(vacancy.asked_at, False, seat), (ended_at, True, -seat)]
        first_end = min([vacancy.left_at for _, vacancy in vacancies]) - STOP_LAG_S
        by_age = sorted(paths, key=lambda path: path.asked_at)
        load = most = 0.0  # against the present load
        for stream, asked_at in {path.stream: path.asked_at for path in by_age if path.asked_at > first_end}.items():
            seat = sum([sums.certain * link.cost for link, sums in stream.counted.items() if group in link.groups])
            load -= seat
            changes.append((asked_at, False, seat))
        for _, is_an_end, change in sorted(changes):
            if is_an_end:
                most = max(most, load)
            load += change
        return most

    def _take_turn(self, path: Path, need: dict[Group, float]) -> bool:
        """Whether it may have a reservation. Even a start that is refused here may be admitted while it holds one."""
        for group, airtime in need.items():
            self._ahead[group] += airtime
            self._holding[group] -= airtime if path.facts.held else 0
        others = self._ahead, self._holding, self._behind
        loads = (self._taken(path, group) + sum(each[group] for each in others) for group in need)
        is_moving = path.facts.reserved > 0 and not path.facts.terms.may_be_turned_down
        return is_moving or all(load <= MAX_LOAD for load in loads)

    def _taken(self, path: Path, group: Group) -> float:
        """Returns the load of the seats that count against it, which leaves out those that it would take over."""
        counted = path.stream.counted
        own = [link for link in path.route.links if link.kbps and not counted[link].certain and counted[link].seats]
        own_load = sum([counted[link].seats / link.kbps for link in own if group in link.groups])
        return group.load.seats - own_load - self._spare_seats(group) - self._idle_for(path, group)

    def _idle_for(self, path: Path, group: Group) -> float:
        """A recovered stream cannot be refused, so it would wait for ever behind a stream that never fits.

        It therefore leaves out the seats that have been empty for longer than they are promised.
        """
        return _seats(group, self._is_idle) if path.facts.terms.may_use_idle_seats else 0

    def _seats_above(self, path: Path, group: Group) -> float:
        return _seats(group, lambda other: other.rank < path.rank and not self._is_idle(other))

    def _is_idle(self, path: Path) -> bool:
        return all(not each.facts.held and self._now >= each.idle_since + SEAT_S for each in path.stream.paths)


def _seats(group: Group, counts: Callable[[Path], bool]) -> float:
    """Returns the load of some of the admitted streams' base layers."""
    admitted = (path for path in paths_in([group]) if path.facts.standing >= Standing.ADMITTED)
    streams = {path.stream: None for path in admitted if counts(path)}
    seats = [(link, sums.certain) for each in streams for link, sums in each.counted.items()]
    return sum([kbps / link.kbps for link, kbps in seats if link.kbps and group in link.groups])


def _may_use_an_old_permit(path: Path) -> bool:
    """Whether this zone has reserved airtime for a start, or is still waiting to get that back."""
    facts = path.facts
    return facts.terms.may_be_turned_down and facts.held > 0 and bool(facts.reserved or path.ruling.obstacle)


def _own_seat_kbps(path: Path, link: Link) -> float:
    """Returns the base layer that is counted for its stream on this link already, if that runs under other terms."""
    terms = path.facts.terms
    others = (each.facts.terms for each in path.stream.paths if each.facts.standing >= Standing.ADMITTED)
    is_revised = any(other.asked_at == terms.asked_at and other.path_id != terms.path_id for other in others)
    return path.stream.counted.get(link, NOTHING).certain if is_revised else 0


def _is_admitted(path: Path) -> bool:
    """Whether later news of the same flow shows that. Its seat then counts, and its old claims need no room."""
    return any(each.facts.terms is path.facts.terms and each.facts.standing for each in path.stream.paths if each.asks)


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


def _is_under_way(path: Path, now: float) -> bool:
    """Whether a fresh start has waited long, holds a reservation here, and meets no obstacle in any zone."""
    facts = path.facts
    has_waited = not facts.terms.waited_s and now >= path.asked_at + LONG_WAIT_S
    return has_waited and facts.held > 0 and not path.obstacle and not facts.obstacle_elsewhere
