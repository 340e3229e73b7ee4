"""The rule of preemption: take the streams in rank order, and run each whose base layer fits beside those above it.

A steward can apply the rule only to its own groups, but a stream needs room in every zone on its path. So a stream that
another zone shuts out takes no room here. By induction on rank, there is then exactly one outcome on which all zones
agree, whatever the order of messages.

A stream that only just fits would be preempted by every small fade. So it resumes only with a margin and, from its
second preemption on, only if it would have fitted throughout the last few seconds.

Base layers that fill a group leave no margin, so in fading air each fall could come before the last preemption has
reached its sender, and the overload would never end. A group in which that is happening is *sinking*. Until its
overload has ended, every stream is judged there by the lowest capacities to which fading has lately taken its links.
"""

from collections.abc import Callable, Collection, Iterable
from functools import cache
from itertools import groupby
from operator import attrgetter

from airfare.protocol.allocation.books import Group, Link, Path, Route, Stream, paths_in
from airfare.protocol.allocation.commit import by_group
from airfare.protocol.allocation.constants import (
    CRASH_SHOWS_S,
    DISPLACE_S,
    HOLD_DOWN_S,
    LAST_CUT_BY_S,
    OTHER_WAY_S,
    RESUME_LIMIT,
    ROOMY_LIMIT,
)
from airfare.protocol.allocation.facts import LinkFacts
from airfare.protocol.constants import MAX_LOAD, STALL_S
from airfare.protocol.wire import Obstacle, Standing
from airfare.protocol.worker import breathe


def shut_out(
    now: float,
    groups: Iterable[Group],
    preempted: Collection[Path],
    heard_at: Callable[[LinkFacts], float],
    overdue: Collection[Stream],
    sinking: Collection[Group],
) -> dict[Path, Group]:
    """Returns the paths whose base layers do not fit, each with a group that has no room for it.

    A start can be shut out once it holds airtime, since its home may have admitted it. But it may yet be refused, so it
    counts against no stream and no other start. If news of its fate is `overdue`, it ranks last, and if its
    home may let it send, it counts against other such starts. That ends any overload that they are causing.

    Nor, at first, does a stream that resumes count against one that runs: the stop that has made room for it in another
    zone may be about to make room here too. So may a crash, and that takes longer to show.
    """
    limit = ROOMY_LIMIT if preempted else MAX_LOAD
    crowded = {group for group in groups if group.load.seats + group.load.starting > limit}
    ranked = sorted(
        filter(_takes_part, paths_in(crowded)), key=lambda path: (path.stream in overdue, path.rank, path.born_at)
    )
    if not ranked:
        return {}
    left_out = _go_down(now, ranked, crowded, preempted, sinking)
    if all(path in preempted for path in left_out):
        return left_out
    delay_s = max([path.facts.delay_s if path.facts.takes_rulings else STALL_S for path in ranked])
    all_heard_at = min([now, *[heard_at(link.facts) for group in crowded for link in group.links if link.sums.kept]])
    resumed_by = min(now - DISPLACE_S - delay_s, max(all_heard_at, now - CRASH_SHOWS_S))
    pending = {path for path in ranked if _is_pending(path, resumed_by)}
    starts = {path for path in pending if path.facts.standing is Standing.APPLYING}
    uncounted = {path for path in starts if not (path.stream in overdue and path.facts.sending)}
    waiting: dict[Path, Group] = {}
    if starts:
        waiting = {path: group for path, group in left_out.items() if path in preempted}
        ranked = [path for path in ranked if path not in waiting]
        left_out = _go_down(now, ranked, crowded, preempted, sinking, uncounted)
    if resuming := pending - starts:
        waiting |= {path: group for path, group in left_out.items() if path in preempted or path in resuming}
        ranked = [path for path in ranked if path not in waiting and path not in resuming]
        left_out = _go_down(now, ranked, crowded, preempted, sinking, uncounted)
    return waiting | left_out


def waits_for_a_start(group: Group) -> bool:
    """Whether a preemption there may depend on news of whether a start was admitted."""
    return group.load.starting > 0 and group.load.seats + group.load.starting > MAX_LOAD


class PendingStarts:
    """The starts that hold airtime in a group with no room for them. Their homes may have admitted them already."""

    def __init__(self) -> None:
        self._crowded_since: dict[Path, float] = {}

    def overdue(self, now: float, groups: Iterable[Group], wake_by: Callable[[float], None]) -> set[Stream]:
        """Returns those of whose fate any later news would come too late to end the overload in time."""
        earlier, since, overdue = self._crowded_since, dict[Path, float](), set[Stream]()
        for group in filter(waits_for_a_start, groups):
            paths = paths_in([group])
            fell_at = min([now, *[link.changed_at for link in group.links]])
            slack_s = LAST_CUT_BY_S - max([path.facts.delay_s for path in paths])
            for path in paths:
                if path.facts.standing is Standing.APPLYING and path.facts.held and path.asks:
                    since[path] = min(earlier.get(path, now), since.get(path, now), fell_at)
                    if now >= since[path] + slack_s:
                        overdue.add(path.stream)
                    else:
                        wake_by(since[path] + slack_s)
        self._crowded_since = since
        return overdue


def one_sided_fade(group: Group, now: float) -> tuple[float, float]:
    """Looks for a busy link whose deep fall has been reported one way only.

    Returns when it fell, and when a report of the other way would have come. Without such a link, both are `now`.
    """
    busy = {(link.facts.guard, link.facts.receiver): link for link in group.links if link.air.kept}
    for (guard, receiver), link in busy.items():
        back, fell_at = busy.get((receiver, guard)), link.readings.dropped_at
        if back and back.readings.dropped_at < fell_at - OTHER_WAY_S:
            heard_by = fell_at + back.facts.lag_s + OTHER_WAY_S
            if now < heard_by:
                return fell_at, heard_by
    return now, now


def _takes_part(path: Path) -> bool:
    facts = path.facts
    if not path.asks:
        return facts.sending > 0 and facts.standing not in (Standing.UNCERTAIN, Standing.ORPHANED)
    return facts.standing >= Standing.ADMITTED or facts.held > 0


def _is_pending(path: Path, resumed_by: float) -> bool:
    """A start is pending in all its parts for as long as news of it comes through any of them."""
    facts = path.facts
    if facts.standing is Standing.APPLYING:
        return any(each.facts.takes_rulings and each.facts.terms == facts.terms for each in path.stream.paths)
    return facts.takes_rulings and not facts.held and path.waits_since > resumed_by


def _takes_room(path: Path) -> bool:
    """A path that has yet to reach its destination may be broken further on, so it displaces nobody."""
    facts = path.facts
    return facts.obstacle_elsewhere < Obstacle.PREEMPTED and (facts.is_whole or facts.sending > 0)


def _go_down(
    now: float,
    ranked: list[Path],
    crowded: set[Group],
    preempted: Collection[Path],
    sinking: Collection[Group],
    uncounted: Collection[Path] = (),
) -> dict[Path, Group]:
    """A stream with several paths sends on only one. Each is judged alone, and the largest counts against the rest.

    While its stamps change, one path is in the books in two parts of the same rank. Those are judged together.
    """

    @cache
    def worst_cost(link: Link) -> float:
        return link.cost and 1 / min(link.readings.since(now - HOLD_DOWN_S))

    @cache
    def sinking_cost(link: Link) -> float:
        return link.cost and 1 / link.readings.lowest_in_fading(now - HOLD_DOWN_S)

    @cache
    def shares(*routes: Route) -> list[tuple[Group, float, float]]:
        links = {link: None for route in routes for link in route.links}
        present, worst, sunk = (
            by_group({link: cost(link) for link in links}) for cost in (attrgetter("cost"), worst_cost, sinking_cost)
        )
        judged = {group: sunk[group] if group in sinking else share for group, share in present.items()}
        return [(group, share, worst[group]) for group, share in judged.items() if share and group in crowded]

    def loads_with(parts: list[Path]) -> list[tuple[Group, float, float]]:
        kbps, its = parts[0].curve.kbps[1], shares(*[part.route for part in parts])
        return [(group, loads[group][0] + kbps * share, loads[group][1] + kbps * worst) for group, share, worst in its]

    loads = dict.fromkeys(crowded, (0.0, 0.0))  # as it is judged, and at the lowest capacities of the hold-down
    left_out: dict[Path, Group] = {}
    for stream, paths in groupby(ranked, attrgetter("stream")):
        breathe()
        taken: list[tuple[Group, float, float]] = []
        for parts in [list(each) for _, each in groupby(paths, attrgetter("rank"))]:
            all_parts = [path for path in stream.paths if path.rank == parts[0].rank]
            after = loads_with(all_parts)
            for path in parts:
                for group, load, worst_load in after:
                    if load > ROOMY_LIMIT and not _fits(path, path in preempted, load, worst_load):
                        left_out[path] = group
                        if group is path.blocked_in:
                            break
            if any(path in left_out or path.facts.obstacle_elsewhere is Obstacle.PREEMPTED for path in parts):
                continue
            if counted := [path for path in parts if path not in uncounted and _takes_room(path)]:
                taken += after if counted == all_parts else loads_with(counted)
        for group, load, worst_load in taken:
            loads[group] = max(loads[group], (load, worst_load))
    return left_out


def _fits(path: Path, is_preempted: bool, load: float, worst_load: float) -> bool:
    if not is_preempted:
        return load <= MAX_LOAD
    return (worst_load if path.preemptions > 1 else load) <= RESUME_LIMIT
