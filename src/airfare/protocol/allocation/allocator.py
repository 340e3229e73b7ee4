"""Makes a steward's plans: it takes in facts, decides when to plan, and sends the rulings that have changed.

A plan decides who may run (admission and preemption), then what each should have (sharing), and last what each may have
now (the commit rule). It looks only at the paths that have changed, and at those of groups that are short of airtime.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from itertools import takewhile
from typing import TypeVar

from airfare.model.ladder import MAX_LAYERS
from airfare.protocol.allocation import admission, commit, preemption, prices
from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation.books import NO_RULING, NOTHING, Group, Link, Move, Path, Room
from airfare.protocol.allocation.facts import AllocatorListener, Clearance, LinkFacts, LinkLoad, PathFacts, Ruling
from airfare.protocol.allocation.fallback import plain_plan_on_failure
from airfare.protocol.allocation.leeway import Leeway
from airfare.protocol.allocation.overloads import Overloads
from airfare.protocol.allocation.policy import Policy
from airfare.protocol.allocation.radio_limits import is_over_ceiling, radio_limits
from airfare.protocol.allocation.reports import NO_LOAD, Reports
from airfare.protocol.allocation.stragglers import Stragglers
from airfare.protocol.allocation.thrift import ThriftySharing
from airfare.protocol.allocation.zone import Zone
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import MAX_LOAD, SLICE, SLICE_GAP_S
from airfare.protocol.wire import Obstacle, Standing
from airfare.protocol.worker import Worker, breathe

Member = TypeVar("Member")

_DECIDING_SUMS: tuple[Callable[[Link], float], ...] = (
    lambda link: link.air.kept,
    lambda link: link.air.planned,
    lambda link: link.air.certain,
    lambda link: link.air.seats + link.air.applying,
)


class Allocator:
    """It never calls its listener from inside a method that gives it a fact."""

    def __init__(
        self, clock: Clock, channel: int, policy: Policy, listener: AllocatorListener, *, is_cable: bool = False
    ) -> None:
        self._clock, self._listener = clock, listener
        self._zone = Zone(clock, is_cable)
        self._sharing = ThriftySharing(self._zone, policy, self._may_rise)
        self.pooling = self._sharing.pooling
        self._overloads = Overloads()
        self._leeway = None if is_cable else Leeway(clock.now)
        self._reports = Reports(channel)
        self.worker = Worker(clock)  # which makes the plans. No fact may change except in its actions
        self._alarm = Alarm(clock, lambda: self.worker.decide(self._plan))
        self._rested_at = -math.inf  # the time of the last plan, and a pause in proportion to its work
        self._preempt_at = self._obey_at = -math.inf
        self._is_closed = False
        self._clearances: dict[tuple[Link, Clearance, float], Clearance] = {}  # as of this plan
        self._fallen: dict[Link, None] = {}  # the links that have changed for the worse since the last plan
        self._braking: dict[Link, None] = {}
        self._has_ceilings = False
        self._starts: dict[Path, None] = {}
        self._pending_starts = preemption.PendingStarts()
        self._stragglers = Stragglers(self._alarm.by)
        self._preempted: dict[Path, Group] = {}
        self._pinned: dict[Path, None] = {}
        self._rising: dict[Path, None] = {}  # the paths whose targets are not yet reserved
        self._unsent: dict[Path, None] = {}  # the paths whose rulings may have changed since they were last sent
        self._radio_limited: dict[Path, int] = {}
        self._watching: dict[Path, None] = {}  # the paths whose rulings describe their groups
        self._queued_for: set[Group] = set()  # where an upper layer would only have to be cut for the next start
        self._queue_moved_at = -math.inf
        self.is_pressed = False  # whether a base layer waits for airtime

    def set_hearing(self, relay: int, heard: frozenset[int], changed_at: float) -> None:
        self._zone.set_hearing(relay, heard, changed_at)
        if self._zone.must_regroup:
            self._plan_after(0)

    def set_link(self, link: LinkFacts, changed_at: float) -> None:
        known = self._zone.links.get(link)
        was_usable = bool(known and known.cost and known.is_known)
        own = self._zone.set_link(link, changed_at)
        self._has_ceilings |= link.ceiling_kbps is not None
        _include(self._braking, own, link.brake_kbps is not None)
        if own.changed_at < math.inf:
            self._fallen[own] = None
        if not self._is_closed and (own in self._braking or (own in self._fallen and not self._fits(own))):
            self._alarm.hurry()
        self._plan_after(c.TICK_S if was_usable and not self._zone.must_regroup else c.SOON_S)

    def remove_link(self, link: LinkFacts) -> None:
        if own := self._zone.links.get(link):
            self._braking.pop(own, None)
            self._zone.remove_link(link)
            self._plan_after(c.TICK_S)

    def set_path(self, path: PathFacts) -> None:
        own = self._zone.set_path(path)
        _include(self._starts, own, path.standing is Standing.APPLYING)
        _include(self._watching, own, path.explain or path.terms.borrows)
        if own not in self._starts and own not in self._preempted:
            own.obstacle = Obstacle.NONE
        self._plan_after(c.SOON_S)

    def remove_path(self, path: PathFacts) -> None:
        if own := self._zone.paths.get(path):
            self._zone.remove_path(own)
            self._sharing.plan_at = -math.inf
            self._pinned.pop(own, None)
            for paths in self._starts, self._preempted, self._rising, self._unsent, self._radio_limited, self._watching:
                paths.pop(own, None)
            self._plan_after(c.SOON_S)

    def rest(self, seconds: float, is_thrifty: bool = False, is_overworked: bool = False) -> None:
        """Spaces out prices and the sharing of upper layers. Cuts, starts and preemptions are not held back."""
        self._sharing.rest_s, self._sharing.is_overworked = seconds, is_overworked
        self._sharing.set_thrift(is_thrifty)

    def inherit_fall(self, fell_at: float, rivals: Mapping[int, float] | None = None) -> None:
        """`rivals` has, for each link that fell, the base load of the other links in its fullest group."""
        self._overloads.inherited_fall_at = fell_at
        self._stragglers.inherit_fall(fell_at, rivals or {})

    def on_settled_in_time(self, link: int) -> None:
        self._stragglers.on_settled_in_time(link)

    def wake(self) -> None:
        """A clearance may have risen."""
        self._plan_after(0)

    @property
    def has_waiting_streams(self) -> bool:
        """Whether a start is undecided, or an admitted stream that nothing shuts out has yet to resume."""
        resuming = (path for path in self._zone.paths.values() if path.asks and not path.facts.sending)
        return bool(self._starts) or any(not (path.obstacle or path.facts.obstacle_elsewhere) for path in resuming)

    def is_settled(self, link: LinkFacts) -> bool:
        """Whether each of a link's groups fits at the present capacities, once the rulings so far are obeyed."""
        own = self._zone.links.get(link)
        return own is None or (
            not self._zone.must_regroup and self._fits(own, filter(_is_stopped_too, self._preempted))
        )

    def has_a_late_stop(self, link: LinkFacts) -> bool:
        own = self._zone.links.get(link)
        return own is not None and self._stragglers.has_a_late_stop(own, self._preempted)

    def load_of(self, link: LinkFacts) -> LinkLoad:
        own = self._zone.links.get(link)
        return self._reports.load_of(own) if own else NO_LOAD

    def close(self) -> None:
        self._is_closed = True
        self._alarm.cancel()
        self.worker.close()

    def _fits(self, link: Link, without: Iterable[Path] = ()) -> bool:
        changes = {each: each.sums.kept * each.cost - each.air.kept for each in self._fallen}
        for stream, each in {(path.stream, each): None for path in without for each in path.route.links}:
            changes[each] = changes.get(each, 0) - stream.counted.get(each, NOTHING).kept * each.cost
        added = commit.by_group(changes)
        return all(group.load.kept + added.get(group, 0) <= MAX_LOAD for group in link.groups)

    def _plan_after(self, gap_s: float) -> None:
        if not self._is_closed:
            self._alarm.by(max(self._rested_at + gap_s, self._clock.now))

    # One plan

    def _plan(self) -> None:
        now, zone, sharing = self._clock.now, self._zone, self._sharing
        self._clearances.clear()
        self._take_in(now)
        if self._leeway:
            self._leeway.review(now)
        self._admit(now)
        self._preempt(now)
        self._aim(sharing.classify())
        self._obey_radios(now)
        if now >= sharing.survey_at:
            with plain_plan_on_failure(zone):
                sharing.survey(now)
            zone.changed |= self._watching
        orders = self._overloads.review(now, zone.groups)
        self._pin(orders.pinned)
        for link in self._fallen:
            link.changed_at = math.inf
        self._fallen.clear()
        with plain_plan_on_failure(zone):
            sharing.plan(now, orders, self._waiting_bases(now))
        with plain_plan_on_failure(zone):
            sharing.thin(orders)
        self._rested_at = now + c.GAP_PER_PATH_S * (len(zone.changed) + len(self._rising))
        self._rule(now)
        if self._is_closed:
            return
        self._alarm.by(orders.review_at)
        if now < sharing.bargain_at:
            self._alarm.by(max(sharing.bargain_at, sharing.plan_at))
        is_waiting = self._starts or self._preempted or self._rising or self._watching
        if is_waiting or any(group.load.wanted and (group.price or group.room is Room.NONE) for group in zone.groups):
            self._alarm.by(min(sharing.survey_at, now + c.PRICE_PERIOD_S))
        self._listener.on_planned()

    def _take_in(self, now: float) -> None:
        zone = self._zone
        if zone.must_regroup:
            were_short = [group for group in zone.groups if group.room < Room.WANTED or group.price]
            heirs = zone.regroup()
            prices.inherit(heirs)
            for path, group in self._preempted.items():
                self._preempted[path] = path.blocked_in = heirs.get(group, group)
            self._overloads.regroup(zone.groups)
            self._fallen |= dict.fromkeys(zone.links.values())
            for group in were_short:
                heir = heirs.get(group)
                same = set(group.links) & set(heir.links) if heir and heir.is_planned == group.is_planned else ()
                for link in (*group.links, *(heir.links if heir else ())):
                    zone.changed |= {} if link in same else link.paths
            zone.changed |= prices.drop_lapsed(zone.routes.values())
        zone.weigh()
        self._aim(zone.changed)
        prices.resume(self._fallen, now)
        for link in zone.links.values():
            if link.air.wanted and link.facts.saved_price != link.resumed_price:
                prices.resume_with_streams(link, now)
        for route in {path.route for path in zone.changed if not path.route.price}:
            prices.quote(route)
        if zone.has_unlisted_groups:
            for airtime in _DECIDING_SUMS:
                list(zone.list_heaviest(airtime))
            zone.weigh()

    def _aim(self, paths: Iterable[Path]) -> None:
        for path in paths:
            self._sharing.aim(path, self._clock.now)
            self._zone.recount(path)
            self._zone.changed[path] = None
            if path.scouts:
                self._zone.weigh()
        self._zone.weigh()

    def _pin(self, paths: dict[Path, None]) -> None:
        for path in [*self._pinned, *paths]:
            if path.is_pinned != (path in paths):
                path.is_pinned, self._zone.changed[path] = not path.is_pinned, None
        self._pinned = paths

    def _admit(self, now: float) -> None:
        if not self._starts:
            return
        contested = set(filter(admission.is_contested, self._zone.groups))
        before = {
            path: (path.obstacle, path.has_turn)
            for path in self._starts
            if path.scouts
            or path.facts.obstacle_elsewhere
            or not (path.has_turn and path.facts.reserved and contested.isdisjoint(path.route.shares))
        }
        admission.Queue(now, contested, self._clearance, self._listener.is_current).judge(before)
        for path in before.keys() & self._preempted.keys():
            path.obstacle, path.blocked_in = Obstacle.PREEMPTED, self._preempted[path]
        self._aim(
            [path for path, verdict in before.items() if path.scouts or verdict != (path.obstacle, path.has_turn)]
        )
        if any(path.scouts for path in before):
            self._alarm.within(c.TICK_S)

    def _preempt(self, now: float) -> None:
        """The rule looks at every stream of a crowded group, so among thousands only a fall has it applied at once."""
        if now < self._preempt_at and not self._fallen:
            self._alarm.by(self._preempt_at)
            return
        self._preempt_at = now + c.GAP_PER_PATH_S * len(self._zone.paths) - c.SOON_S
        before = self._preempted
        overdue = self._pending_starts.overdue(now, self._zone.groups, self._alarm.by)
        shut_out = partial(preemption.shut_out, now, self._zone.groups, before, self._heard_at, overdue)
        self._preempted = shut_out(self._overloads.sinking)
        if self._overloads.note_preemptions(now, [group for path, group in self._preempted.items() if path.kept]):
            self._preempted = shut_out(self._overloads.sinking)
        fades = {group: preemption.one_sided_fade(group, now) for group in dict.fromkeys(self._preempted.values())}
        for path, group in list(self._preempted.items()):
            if path not in before and path.kept and now < (due := self._may_await_news_until(now, path, group, fades)):
                del self._preempted[path]
                self._alarm.by(due)
        self._preempted |= self._substitutes(now)
        resumed = [path for path in before if path not in self._preempted]
        stopped = [path for path, group in self._preempted.items() if group is not before.get(path)]
        for path in resumed:
            path.obstacle = Obstacle.QUEUED if path in self._starts else Obstacle.NONE
        for path in stopped:
            path.obstacle, path.blocked_in, path.cause = Obstacle.PREEMPTED, self._preempted[path], None
            path.preemptions += path not in before
        self._reports.forget()
        for path in stopped:  # These go out first. On a slow processor, choosing the others' layers can take seconds.
            self._sharing.stop(path, is_queueing=self._preempted[path].load.kept > c.QUEUE_LOAD)
            self._cut(now, path)
        self._aim(resumed + stopped)

    def _substitutes(self, now: float) -> dict[Path, Group]:
        refused = {path: None for path in self._starts if path.obstacle >= Obstacle.REFUSED}
        if not (refused or self._preempted or self._stragglers.is_busy):
            return {}
        unreported = self._stragglers.unreported(now, self._zone.links.values(), self._knows_all_rivals_of)
        return self._stragglers.substitutes(now, self._preempted | refused, unreported)

    def _heard_at(self, link: LinkFacts) -> float:
        """A preemption waits for a time or for this guard's next letter, and neither causes a plan by itself."""
        self._alarm.within(c.TICK_S)
        return self._listener.heard_at(link)

    def _may_await_news_until(
        self, now: float, path: Path, group: Group, fades: dict[Group, tuple[float, float]]
    ) -> float:
        """Returns how long a preemption can wait for news that may shut out a larger stream of a higher rank instead.

        A new steward has yet to hear from some rivals. Any steward hears of a fade from one end of its link first.
        Only a single fall leaves time for either, since the overload is then no older than that.
        """
        slack_s = c.FIRST_CUT_BY_S - path.facts.delay_s
        due = self._overloads.inherited_fall_at + slack_s
        if now < due and not (self._has_fallen_again(group) or self._knows_all_rivals_of(path)):
            return due
        fell_at, heard_by = fades[group]
        began_at = min(fell_at, self._overloads.began_at(group))
        return min(heard_by, began_at + slack_s - path.facts.delay_s)  # which leaves time for a second preemption

    def _has_fallen_again(self, group: Group) -> bool:
        since = self._overloads.inherited_fall_at + c.OTHER_WAY_S
        return any(link.readings.dropped_at > since for link in group.links)

    def _knows_all_rivals_of(self, path: Path) -> bool:
        return bool(self._clearance(path, Clearance.BASES)) and all(group.is_known for group in self._zone.groups)

    def _obey_radios(self, now: float) -> None:
        """A ceiling concerns all of a group's streams. So among hundreds, a new one has its base layer until a turn.

        Thrifty plans stay under the ceilings by themselves.
        """
        groups = filter(is_over_ceiling, self._zone.groups) if self._has_ceilings else ()
        over_ceiling = [group for group in groups if not (self._sharing.is_thrifty and group.is_planned)]
        if now < self._obey_at and not (self._fallen or self._braking):
            self._alarm.by(self._obey_at)
            new = (path for path in self._zone.changed if not (path.kept or path in self._radio_limited))
            limits = {path: 1 for path in new if any(map(path.route.shares.get, over_ceiling))}
            self._radio_limited |= limits
        else:
            before, self._radio_limited = self._radio_limited, radio_limits(self._braking, over_ceiling)
            limits = dict.fromkeys(before, MAX_LAYERS) | self._radio_limited
            self._obey_at = now + c.GAP_PER_PATH_S * len(self._radio_limited) - c.SOON_S
        changed = [path for path, limit in limits.items() if limit != path.radio_limit]
        for path in changed:
            path.radio_limit = limits[path]
        self._aim(changed)

    def _waiting_bases(self, now: float) -> list[Path]:
        waiting = []
        for path in self._rising | self._zone.changed:
            if path.target and not path.kept:
                path.waits_since = min(path.waits_since, now)
                waiting.append(path)
            else:
                path.waits_since = math.inf
        return waiting

    def _clearance(self, path: Path, wanted: Clearance) -> Clearance:
        least, claimed_at = wanted, path.facts.claimed_at if wanted is Clearance.STARTS else -math.inf
        for link in path.route.links:
            if (key := (link, wanted, claimed_at)) not in self._clearances:
                self._clearances[key] = self._listener.clearance(link.facts, wanted, claimed_at)
            least = min(least, self._clearances[key])
        return least

    def _may_rise(self, path: Path) -> bool:
        return path.facts.is_whole and self._clearance(path, Clearance.LAYERS) >= Clearance.LAYERS

    # Rulings

    def _rule(self, now: float) -> None:
        """Sends the cuts at once. On a slow processor the other rulings are spread over steps, oldest first."""
        zone = self._zone
        changed, zone.changed = zone.changed, {}
        self._unsent |= changed
        self._reports.forget()
        for path in changed:
            _include(self._rising, path, path.target > path.facts.reserved and path.facts.is_whole)
            self._cut(now, path)
        zone.weigh()
        has_raised_all = self._raise()
        for path in self._while_there_is_time(list(self._unsent)):
            self._send(path, min(path.facts.reserved, path.goal))
        if self._unsent or not has_raised_all:
            self._alarm.within(SLICE_GAP_S)
        zone.weigh()
        self._reports.forget()

    def _cut(self, now: float, path: Path) -> None:
        """Sends a path's ruling if that takes layers from its sender."""
        if not (path.kept or path.obstacle):
            return
        if (path.goal < path.kept and path.ceiling) or path.obstacle is Obstacle.PREEMPTED:
            path.limit = path.goal
            if path.kept:
                self._overloads.note_cut(now, path, path.goal)
        if min(path.limit, path.thin_to) < path.kept:
            self._send(path, min(path.facts.reserved, path.goal))

    def _raise(self) -> bool:
        """Sends the raises that the commit rule allows, base layers first. Returns whether it had time for all."""
        held = self._held_loads()
        pressed: set[Group] = set()
        self._queued_for = self._groups_with_moving_queues()
        count = 0
        for path in sorted(self._rising, key=lambda path: (path.kept > 0, not path.facts.standing, path.born_at)):
            breathe()
            if count >= SLICE and not self._clock.has_time:
                return False
            if (reserved := self._reserve(path, held, pressed)) != path.facts.reserved:
                self._overloads.note_raise(self._clock.now, path, reserved)
                self._send(path, reserved)
                count += 1
            _include(self._rising, path, reserved < path.target)
        self.is_pressed = bool(pressed) or any(map(preemption.waits_for_a_start, self._zone.groups))
        return True

    def _held_loads(self) -> dict[Group, float]:
        held = {group: group.load.held for group in self._zone.groups}
        for path in [each for each in self._starts if each.facts.held and each.facts.terms.waited_s is None]:
            for group, airtime in commit.overlap(path).items():
                held[group] -= airtime
        return held

    def _groups_with_moving_queues(self) -> set[Group]:
        """Starts that all wait for something else, such as a dead relay in another zone, keep no airtime free."""
        groups = set(filter(admission.has_a_queue, self._zone.groups))
        if any(group.load.starting for group in groups):
            self._queue_moved_at = self._clock.now
        return groups if self._clock.now < self._queue_moved_at + c.QUEUE_S else set()

    def _while_there_is_time(self, paths: list[Path]) -> Iterator[Path]:
        yield from paths[:SLICE]
        yield from takewhile(lambda _: self._clock.has_time, paths[SLICE:])

    def _reserve(self, path: Path, held: dict[Group, float], pressed: set[Group]) -> int:
        """Returns the layers to reserve: its target, or else what it has or its base layer. Adds them to `held`."""
        goal = path.goal
        least = min(max(path.kept, 1), goal)
        is_free = pressed.isdisjoint(path.route.shares) and self._queued_for.isdisjoint(path.route.shares)
        most = goal if is_free and not admission.is_in_a_backlog(path) else least
        clearance = self._clearance(path, commit.clearance_for(path, path.target))
        for layers in (most, least) if most > least else (least,):
            may_reserve = layers > path.facts.reserved and commit.may_reserve(path, layers, clearance, held)
            if may_reserve and (not self._zone.has_unlisted_groups or self._fits_unlisted_groups(path, layers, held)):
                for group, airtime in commit.added_loads(path, layers).items():
                    held[group] += airtime
                return layers
        if not path.kept and clearance >= commit.clearance_for(path, 1):
            added_loads = commit.added_loads(path, 1)
            pressed.update(group for group, airtime in added_loads.items() if held[group] + airtime > MAX_LOAD)
        return path.facts.reserved

    def _fits_unlisted_groups(self, path: Path, layers: int, held: dict[Group, float]) -> bool:
        added = commit.added_airtime(path, layers)
        moving_kbps: dict[Move, float] = {}
        for each in self._starts:
            if (each.facts.held or each is path) and (move := commit.move_of(each)):
                moving_kbps[move] = moving_kbps.get(move, 0) + each.curve.kbps[1]

        def airtime(link: Link) -> float:
            return link.air.held + added.get(link, 0) if link.is_known else float(link.sums.held > 0)

        self._zone.weigh()
        bounds = list(self._zone.list_heaviest(airtime, moving_kbps.items()))
        self._zone.weigh()
        held |= self._held_loads()
        return all(bound <= MAX_LOAD or added.keys().isdisjoint(links) for links, bound in bounds)

    def _send(self, path: Path, reserved: int) -> None:
        facts, last = path.facts, path.ruling
        self._unsent.pop(path, None)
        path.idle_since = math.inf if reserved or facts.sending else min(path.idle_since, self._clock.now)
        if not facts.takes_rulings:
            return
        # A ruling can replace a preemption that is still in the mail, and a limit of 0 would then stall the sender.
        path.limit = max(path.limit, reserved, 0 if path.obstacle else 1)
        if not (path.cause and path.obstacle and path.obstacle is last.obstacle):
            explains = facts.explain and reserved == facts.reserved  # The loads do not yet count a new reservation.
            path.cause = self._reports.cause(path) if path.obstacle or explains else None
        groups = self._reports.spare_air(path) if facts.terms.borrows else ()
        allowed = self._sharing.allowed(path)
        at_once = self._leeway.take(path, reserved) if self._leeway else reserved
        limits = reserved, path.limit, allowed, path.obstacle, path.cause
        ruling = Ruling(*limits, last.price, path.thin_to, groups, path.tolls, at_once)
        # Its contact may still hold an obstacle of ours from an earlier tenure, for which the other zone waits in turn.
        is_owed = last is NO_RULING and facts.obstacle_elsewhere
        is_news = ruling != last or reserved != facts.reserved or self._sharing.has_news(path)
        if is_owed or (is_news and not self._sharing.may_put_off(path, ruling)):
            path.ruling = ruling._replace(price=path.price)
            self._listener.on_ruling(facts, path.ruling)
            self._zone.recount(path)


def _is_stopped_too(leftover: Path) -> bool:
    """Whether it takes no rulings, but another part of its path has been sent a preemption."""
    parts = leftover.stream.paths
    is_alone = all(part.rank == leftover.rank for part in parts)
    return (
        leftover.kept > 0
        and is_alone
        and any(part.ruling.obstacle is Obstacle.PREEMPTED and part.facts.takes_rulings for part in parts)
    )


def _include(members: dict[Member, None], member: Member, is_in: bool) -> None:
    if is_in:
        members[member] = None
    elif member in members:
        del members[member]
