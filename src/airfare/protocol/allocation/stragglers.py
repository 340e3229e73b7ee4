"""Ends an overload of base layers in time, although the stream that should stop cannot be told in time.

Such a stream is a *straggler*. Its sender is too far away, or it is a start whose contact does not answer. The lowest
ranks that can be reached then give way in its place, at the last moment, and only until the straggler has stopped.
"""

import math
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from operator import attrgetter, itemgetter
from typing import NamedTuple

from airfare.protocol.allocation.books import Group, Link, Path, Stream, paths_in
from airfare.protocol.allocation.constants import (
    ANSWER_PATIENCE_S,
    FIRST_CUT_BY_S,
    LAST_CUT_BY_S,
    LAST_SUBSTITUTE_S,
    OTHER_WAY_S,
    STRAGGLER_S,
)
from airfare.protocol.constants import MAX_LOAD, REACTION_S, SURVEY_S
from airfare.protocol.wire import Obstacle, Standing


@dataclass(slots=True)
class _Stop:
    began_at: float  # the fall for which it was ordered
    ordered_at: float
    arrives_at: float  # or minus infinity, if it is not for this steward to make up for its way to the sender
    is_of_a_start: bool


class _Fall(NamedTuple):
    at: float
    is_nearest: bool  # whether this steward is the one to make room for it


class Stragglers:
    def __init__(self, wake_by: Callable[[float], None]) -> None:
        self._wake_by = wake_by
        self._stops: dict[Stream, _Stop] = {}
        self._substitutes: dict[Path, Group] = {}

    def substitutes(self, now: float, stopped: Collection[Path], inherited_fall_at: float) -> dict[Path, Group]:
        """Returns the paths that must give way for any of those that are preempted or refused, each with its group."""
        holding, earlier = [path for path in stopped if path.facts.held], self._stops
        self._stops = {path.stream: earlier[path.stream] for path in holding if path.stream in earlier}
        falls: dict[tuple[Group, ...], _Fall] = {}  # Hundreds of streams may stop at once, and each takes a search.
        for path in holding:
            if path.stream not in self._stops and (path.facts.takes_rulings or not path.facts.standing):
                if (groups := tuple(path.route.shares)) not in falls:
                    falls[groups] = _latest_fall(now, groups, inherited_fall_at)
                self._stops[path.stream] = _stop(now, path, falls[groups])
        stops = {path: self._stops[path.stream] for path in holding if path.stream in self._stops and _runs(path)}
        late = {path: stop.began_at for path, stop in stops.items() if self._straggles(now, path, stop)}
        chosen: dict[Path, Group] = {}
        for group in {group: None for path in late for group in path.route.shares if group.load.held > MAX_LOAD}:
            age_s = now - min([at for path, at in late.items() if group in path.route.shares])
            running = [path for path in paths_in([group]) if path.kept or path in self._substitutes]
            running = [path for path in running if not (path in stopped or path in chosen)]
            chosen |= dict.fromkeys(self._make_room(now, age_s, group, running, late), group)
        self._substitutes = chosen
        return chosen

    def _straggles(self, now: float, path: Path, stop: _Stop) -> bool:
        """The silence of an older stream's contact shows nothing, since its own steward counts our streams too."""
        facts = path.facts
        if facts.obstacle_elsewhere is Obstacle.PREEMPTED:  # That ruling has passed the contact already.
            stop.arrives_at = min(stop.arrives_at, now + facts.delay_s - facts.round_trip_s)
        elif stop.is_of_a_start and not (facts.takes_rulings and facts.knows_its_obstacle):
            if now >= (answer_due := stop.ordered_at + facts.round_trip_s + ANSWER_PATIENCE_S):
                return True
            self._wake_by(answer_due)
        if is_too_far := max(now, stop.began_at + STRAGGLER_S) < stop.arrives_at:
            self._wake_by(stop.arrives_at)
        return is_too_far

    def _make_room(
        self, now: float, age_s: float, group: Group, running: list[Path], late: Collection[Path]
    ) -> list[Path]:
        """Returns nobody for as long as nearer streams could still make enough room, or if no streams can."""
        airtimes = {path.stream: airtime for path in (*running, *late) if (airtime := _base_airtime(path, group))}
        excess = sum(airtimes.values()) - MAX_LOAD

        def enough_of(paths: Iterable[Path]) -> list[Path]:
            taken: dict[Stream, Path] = {}
            freed = 0.0
            for path in paths:
                if freed < excess and path.stream not in taken:
                    freed, taken[path.stream] = freed + airtimes.get(path.stream, 0), path
            return list(taken.values()) if freed >= excess else []

        stopping = [path for path in running if path in self._substitutes]
        in_reach = [path for path in running if _can_stop(path) and age_s + path.facts.delay_s <= STRAGGLER_S]
        is_for_a_start = any(self._stops[path.stream].is_of_a_start for path in late)
        if is_for_a_start and not enough_of(in_reach):
            in_reach = list(filter(_can_stop, running))  # That start may never hear, so late is better than never.
        nearest = enough_of(sorted(in_reach, key=lambda path: path.facts.delay_s))
        last_s = LAST_CUT_BY_S if is_for_a_start else LAST_SUBSTITUTE_S
        wait_s = min(LAST_CUT_BY_S - nearest[-1].facts.delay_s, last_s) - age_s if nearest else 0
        if wait_s > 1e-6 and not stopping:
            self._wake_by(now + wait_s)
            return []
        return enough_of([*stopping, *sorted(in_reach, key=attrgetter("rank"), reverse=True)])


def _latest_fall(now: float, groups: Iterable[Group], inherited_fall_at: float) -> _Fall:
    """Returns the latest deep fall in these groups, or else the latest fall.

    A guard stands in for a steward that its streams do not cross. It is then the quicker, and the one to make room.
    """
    links = [link for group in groups for link in group.links]
    falls = [(link.readings.dropped_at, link) for link in links if link.readings.dropped_at > now - REACTION_S]
    falls = falls or [(link.changed_at, link) for link in links if now - REACTION_S < link.changed_at <= now]
    fell_at, fallen = max(falls, key=itemgetter(0), default=(now, None))
    is_nearest = fallen is not None and (fallen.facts.lag_s <= SURVEY_S or not _has_exposed_streams(fallen))
    if inherited_fall_at > now - REACTION_S:
        is_new = any(at > inherited_fall_at + OTHER_WAY_S and link.readings.dropped_at == at for at, link in falls)
        fell_at, is_nearest = (fell_at, is_nearest) if is_new else (inherited_fall_at, True)
    return _Fall(fell_at, is_nearest)


def _stop(now: float, path: Path, fall: _Fall) -> _Stop:
    """Dates a stop by its fall. A start is refused before it sends.

    A near sender that is stopped late has waited for other news, and another stream's stop would be no surer.
    """
    facts, (fell_at, is_nearest) = path.facts, fall
    is_ours = (
        is_nearest and facts.delay_s > REACTION_S - FIRST_CUT_BY_S and facts.standing and not facts.obstacle_elsewhere
    )
    return _Stop(fell_at, now, now + facts.delay_s if is_ours else -math.inf, not facts.standing)


def _has_exposed_streams(link: Link) -> bool:
    return any(path.facts.round_trip_s for path in link.paths)


def _runs(path: Path) -> bool:
    """Whether its sender may be sending, and no break is known to stop it."""
    facts = path.facts
    if facts.obstacle_elsewhere is Obstacle.BROKEN or not all(link.cost for link in path.route.links):
        return False
    is_led_elsewhere = not facts.takes_rulings and any(each.facts.takes_rulings for each in path.stream.paths)
    return bool(facts.sending or facts.is_promised) and not is_led_elsewhere


def _can_stop(path: Path) -> bool:
    return path.facts.takes_rulings and path.facts.standing is Standing.ADMITTED


def _base_airtime(path: Path, group: Group) -> float:
    return path.curve.kbps[1] * path.route.shares.get(group, 0)
