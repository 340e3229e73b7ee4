"""Ends an overload of base layers in time, although the stream that should stop cannot be told in time.

Such a stream is a *straggler*. Its sender is too far away, it has no contact that takes rulings, or its contact does
not answer. The lowest ranks that can be reached then give way in its place, at the last moment, and only until the
straggler has stopped.

A guard that stands in for its steward may reach that moment before its rivals have reported. It then takes their base
layers, as its last news had them, for stragglers, unless that steward has said that its preemptions will be in time.
The streams on the link that fell can always make enough room, since the rest fitted before.
"""

import math
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import cache, partial
from operator import attrgetter, itemgetter
from typing import NamedTuple

from airfare.protocol.allocation.books import Group, Link, Path, Stream, paths_in
from airfare.protocol.allocation.constants import (
    ANSWER_PATIENCE_S,
    FIRST_CUT_BY_S,
    LAST_CUT_BY_S,
    LAST_SUBSTITUTE_S,
    LEAD_HOPS,
    OTHER_WAY_S,
    REPORTED_BY_S,
    STRAGGLER_S,
)
from airfare.protocol.constants import HOP_S, MAX_LOAD, REACTION_S, SURVEY_S
from airfare.protocol.encoding import ends_of
from airfare.protocol.wire import Obstacle, Standing


@dataclass(slots=True)
class _Stop:
    began_at: float  # the fall for which it was ordered
    ordered_at: float
    arrives_at: float
    is_of_a_start: bool
    is_far: bool  # whether this steward must make up for its way to the sender, if that is too long
    awaits_an_answer: bool  # whether it must do so if the contact of an admitted stream does not confirm the stop


class _Fall(NamedTuple):
    at: float
    is_nearest: bool  # whether this steward is the one to make room for it
    is_own: bool  # whether it is a fall of this relay's own link


class Stragglers:
    def __init__(self, wake_by: Callable[[float], None]) -> None:
        self._wake_by = wake_by
        self._stops: dict[Stream, _Stop] = {}
        self._unled: dict[Path, _Fall] = {}  # the paths that must stop and take no rulings
        self._substitutes: dict[Path, Group] = {}
        self._inherited_at = -math.inf
        self._earlier_rivals: dict[int, float] = {}  # for each link whose fall the last steward has yet to settle

    @property
    def is_busy(self) -> bool:
        return bool(self._stops or self._unled or self._substitutes or self._earlier_rivals)

    def inherit_fall(self, fell_at: float, rivals: Mapping[int, float]) -> None:
        self._inherited_at, self._earlier_rivals = fell_at, dict(rivals)

    def on_settled_in_time(self, link: int) -> None:
        self._earlier_rivals.pop(link, None)

    def has_a_late_stop(self, link: Link, preempted: Iterable[Path]) -> bool:
        rivals = (path for path in preempted if any(map(path.route.shares.get, link.groups)))
        stops = filter(None, (self._stops.get(path.stream) for path in rivals))
        return any(stop.arrives_at > stop.began_at + STRAGGLER_S for stop in stops)

    def unreported(self, now: float, links: Iterable[Link], knows_rivals: Callable[[Path], bool]) -> dict[Group, float]:
        """Returns the airtime of base layers that the last steward knew of, and that may have yet to be claimed.

        A link whose own receiver has not answered is left out, since its streams are probably about to stall. So are
        rivals that have had time to report, since they have probably stopped.
        """
        unreported: dict[Group, float] = {}
        for link in links if self._earlier_rivals and now < self._inherited_at + REPORTED_BY_S else ():
            if link.facts.id in self._earlier_rivals and link.facts.limit is None and link.is_known:
                airtime = self._earlier_rivals[link.facts.id] - _rivals_load(link)
                is_tight = airtime > 0 and any(group.load.seats + airtime > MAX_LOAD for group in link.groups)
                if is_tight and not any(map(knows_rivals, link.paths)):
                    unreported |= {group: max(unreported.get(group, 0), airtime) for group in link.groups}
        return unreported

    def substitutes(
        self, now: float, stopped: Collection[Path], unreported: Mapping[Group, float]
    ) -> dict[Path, Group]:
        """Returns the paths that must give way for any of those that are preempted or refused, each with its group."""
        late = self._stragglers(now, [path for path in stopped if path.facts.held])
        chosen: dict[Path, Group] = {}
        for group in {group: None for path in late for group in path.route.shares} | dict.fromkeys(unreported):
            if group.load.held + (unknown := unreported.get(group, 0)) <= MAX_LOAD:
                continue
            falls_at = [at for path, at in late.items() if group in path.route.shares]
            age_s = now - min([*falls_at, self._inherited_at] if unknown else falls_at)
            running = [path for path in paths_in([group]) if path.kept or path in self._substitutes]
            running = [path for path in running if not (path in stopped or path in chosen)]
            chosen |= dict.fromkeys(self._make_room(now, age_s, group, running, late, unknown), group)
        self._substitutes = chosen
        return chosen

    def _stands_in(self, now: float) -> bool:
        return now < self._inherited_at + REACTION_S

    def _stragglers(self, now: float, holding: list[Path]) -> dict[Path, float]:
        """Returns each with the time of the fall for which it must stop."""
        earlier, unled_earlier = self._stops, self._unled
        self._stops = {path.stream: earlier[path.stream] for path in holding if path.stream in earlier}
        fall_in = cache(partial(_latest_fall, now, self._inherited_at))  # Hundreds of streams may stop at once.
        for path in holding:
            if path.stream not in self._stops and (path.facts.takes_rulings or not path.facts.standing):
                self._stops[path.stream] = _stop(now, path, fall_in(tuple(path.route.shares)))
        late, self._unled = {}, {}
        for path in filter(_runs, holding):
            if stop := self._stops.get(path.stream):
                if self._straggles(now, path, stop):
                    late[path] = stop.began_at
                continue
            fall = self._unled[path] = unled_earlier.get(path) or fall_in(tuple(path.route.shares))
            if self._lacks_a_lead(now, path, fall):
                late[path] = fall.at
        return late

    def _straggles(self, now: float, path: Path, stop: _Stop) -> bool:
        """A contact that does not answer may not have heard of the fall either, and nor may its own steward.

        Only a guard acts on that. Any other steward would have to decide before an answer could come by a short detour.
        """
        facts = path.facts
        knows = facts.takes_rulings and facts.knows_its_obstacle
        is_relieved = stop.began_at == self._inherited_at and not self._earlier_rivals
        if is_relieved or (knows and path.ruling.obstacle >= Obstacle.REFUSED):
            stop.awaits_an_answer = False
        if facts.obstacle_elsewhere is Obstacle.PREEMPTED:  # That ruling has passed the contact already.
            stop.arrives_at = min(stop.arrives_at, now + facts.delay_s - facts.round_trip_s)
        elif stop.awaits_an_answer or (stop.is_of_a_start and not knows):
            if now >= (answer_due := stop.ordered_at + facts.round_trip_s + ANSWER_PATIENCE_S):
                return True
            self._wake_by(answer_due)
        if is_too_far := stop.is_far and max(now, stop.began_at + STRAGGLER_S) < stop.arrives_at:
            self._wake_by(stop.arrives_at)
        return is_too_far

    def _lacks_a_lead(self, now: float, path: Path, fall: _Fall) -> bool:
        """Whether a stream that no contact leads here could no longer be stopped in time, even if one did soon."""
        if not fall.is_nearest or (fall.at == self._inherited_at and not self._earlier_rivals):
            return False
        if now < (due := fall.at + STRAGGLER_S - LEAD_HOPS * HOP_S - path.facts.likely_delay_s):
            self._wake_by(due)
        return now >= due

    def _make_room(
        self, now: float, age_s: float, group: Group, running: list[Path], late: Collection[Path], unknown: float
    ) -> list[Path]:
        """Returns nobody for as long as nearer streams could still make enough room, or if no streams can."""
        airtimes = {path.stream: airtime for path in (*running, *late) if (airtime := _base_airtime(path, group))}
        excess = sum(airtimes.values()) + unknown - MAX_LOAD

        def enough_of(paths: Iterable[Path]) -> list[Path]:
            taken: dict[Stream, Path] = {}
            freed = 0.0
            for path in paths:
                if freed < excess and path.stream not in taken:
                    freed, taken[path.stream] = freed + airtimes.get(path.stream, 0), path
            return list(taken.values()) if freed >= excess else []

        stopping = [path for path in running if path in self._substitutes]
        in_reach = [path for path in running if _can_stop(path) and age_s + path.facts.delay_s <= STRAGGLER_S]
        stops = [self._stops[path.stream] for path in late if path.stream in self._stops]
        is_for_a_start = any(stop.is_of_a_start for stop in stops)
        if is_for_a_start and not enough_of(in_reach):
            in_reach = list(filter(_can_stop, running))  # That start may never hear, so late is better than never.
        nearest = enough_of(sorted(in_reach, key=lambda path: path.facts.delay_s))
        awaits_an_answer = any(stop.awaits_an_answer for stop in stops) and not self._stands_in(now)
        last_s = LAST_CUT_BY_S if is_for_a_start or awaits_an_answer else LAST_SUBSTITUTE_S
        wait_s = min(LAST_CUT_BY_S - nearest[-1].facts.delay_s, last_s) - age_s if nearest else 0
        if wait_s > 1e-6 and not stopping:
            self._wake_by(now + wait_s)
            return []
        return enough_of([*stopping, *sorted(in_reach, key=attrgetter("rank"), reverse=True)])


def _latest_fall(now: float, inherited_fall_at: float, groups: Iterable[Group]) -> _Fall:
    """Returns the latest deep fall in these groups, or else the latest fall.

    A guard stands in for a steward that its streams do not cross. It is then the quicker, and the one to make room.
    """
    links = [link for group in groups for link in group.links]
    falls = [(link.readings.dropped_at, link) for link in links if link.readings.dropped_at > now - REACTION_S]
    falls = falls or [(link.changed_at, link) for link in links if now - REACTION_S < link.changed_at <= now]
    fell_at, fallen = max(falls, key=itemgetter(0), default=(now, None))
    is_own = fallen is not None and fallen.facts.lag_s <= SURVEY_S
    is_nearest = is_own or (fallen is not None and not _has_exposed_streams(fallen))
    if inherited_fall_at > now - REACTION_S:
        is_new = any(at > inherited_fall_at + OTHER_WAY_S and link.readings.dropped_at == at for at, link in falls)
        if not is_new:
            return _Fall(inherited_fall_at, is_nearest=True, is_own=True)
    return _Fall(fell_at, is_nearest, is_own)


def _stop(now: float, path: Path, fall: _Fall) -> _Stop:
    """Dates a stop by its fall. A start is refused before it sends.

    A near sender that is stopped late has waited for other news, and another stream's stop would be no surer.
    """
    facts = path.facts
    is_ours = fall.is_nearest and bool(facts.standing) and not facts.obstacle_elsewhere
    is_far = is_ours and facts.delay_s > REACTION_S - FIRST_CUT_BY_S
    return _Stop(fall.at, now, now + facts.delay_s, not facts.standing, is_far, is_ours and fall.is_own)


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
    """While a path's stamps change, it is in the books in two parts of the same rank."""
    links = {link: None for part in path.stream.paths if part.rank == path.rank for link in part.route.links}
    return path.curve.kbps[1] * sum([link.cost for link in links if group in link.groups])


def _rivals_load(link: Link) -> float:
    """Returns the seats in the link's fullest group, without those on the link itself in either direction."""
    ends = set(ends_of(link.facts.id))
    rivals = ([each for each in group.links if set(ends_of(each.facts.id)) != ends] for group in link.groups)
    return max((sum([each.sums.seats * each.cost for each in links]) for links in rivals), default=0)
