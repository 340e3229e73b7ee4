"""The promises about who gets the air: overload, admission, and the rule of preemption."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, pairwise

import numpy

from .history import History, Sighting, Story, breaks
from .record import Case, Fault, Stream
from .timely import RESUME_S, STALL_S
from .valley import REROUTE_S, Pair, hops

MAX_LOAD = 0.95
MUST_ADMIT = 0.9
MUST_RESUME = 0.945
OVERLOAD_S = 2
ADMISSION_S = 6
SEAT_S = 10
STEWARD_TRIP_S = 1  # from a path to its steward, and back
UNNAMED = "?"
"""Stands in a cause for a relay whose name the guard does not know."""

Rates = list[tuple[Sequence[str], float]]


def _loads_at(history: History, rates: Rates, t: float, grace_s: float = OVERLOAD_S) -> dict[frozenset[Pair], float]:
    """Each group's load, at the best capacities of the last 2 s and with the conflicts that have lasted them."""
    carried: Counter[Pair] = Counter()
    for path, kbps in rates:
        carried.update(history.valley.burden(path, kbps))
    best = history.best(carried, t - grace_s, t)
    best |= history.best([link for link in carried if not best[link]], t - SEAT_S - STALL_S, t)  # It has only seats.
    airtime = {link: kbps / (best[link] or math.inf) for link, kbps in carried.items()}
    return {group: sum(airtime.get(link, 0) for link in group) for group in history.lasting_groups(t - grace_s, t)}


def _rates_in_force(history: History) -> Iterator[tuple[float, Rates]]:
    """Every 50 ms. A path is loaded up to its break, and in full again as soon as that is mended."""
    for t in numpy.arange(0, history.record.ended, 0.05):
        on_path: Counter[tuple[str, ...]] = Counter()
        for story in history.stories.values():
            if story.admitted <= t < story.over and (grant := story.active_at(t)):
                on_path[grant.path] += grant.kbps
        yield t, [(history.before_break(path, t, t), kbps) for path, kbps in on_path.items()]


def overload(history: History) -> Iterator[Case]:
    """The rates in force fit the best capacities of the last 2 s."""
    for t, rates in _rates_in_force(history):
        for group, load in _loads_at(history, rates, t).items():
            if load > MAX_LOAD + 1e-6:
                yield Case(t, False, f"{sorted(map(sorted, group))} is at {load:.1%}", excess=load - MAX_LOAD)


def long_overloads(history: History) -> Iterator[Case]:
    """No group is over 95% of what it has at each moment for 2 s without a break. A second fall adds no time."""
    over_since: dict[frozenset[Pair], float] = {}
    for t, rates in _rates_in_force(history):
        loads = _loads_at(history, rates, t, grace_s=0)
        over_since = {group: over_since.get(group, t) for group, load in loads.items() if load > MAX_LOAD + 1e-6}
        for group, since in over_since.items():
            what = f"{sorted(map(sorted, group))} has been over 95% since {since:.2f}, and is at {loads[group]:.1%}"
            yield Case(t, t - since <= OVERLOAD_S + 1e-6, what, excess=t - since - OVERLOAD_S)


def _deafens(fault: Fault, relays: set[str]) -> bool:
    """Whether it keeps two of these relays from hearing each other."""
    if fault.harm == "unheard":
        return set(fault.relays) <= relays
    return fault.harm in ("partition", "wrong key", "fade") and breaks(fault, relays)


def _seats(history: History, story: Story, t: float) -> Rates:
    """Where a stream's base layer counts against a start.

    One that has just stalled or been preempted keeps a seat on each link, whatever has failed. Once routing has
    changed, a relay that is cut off or restarts cannot find the old path again, so only the links up to a break count.
    """
    last = story.last_active(t) if story.admitted <= t < story.over else None
    if last is None:
        return []
    active_until, grant = last
    if active_until == t:
        return [(history.before_break(grant.path, t, t), story.stream.base)]
    since = active_until - STALL_S
    if t - active_until > SEAT_S or story.stopping <= t:
        return []
    is_rerouted = not history.route_steady(story.stream, since, t)
    return [(history.before_break(grant.path, since, t) if is_rerouted else grant.path, story.stream.base)]


def squeezed(history: History) -> Iterator[Case]:
    """A start is admitted only if its base layer fits beside every seat.

    If its first try did not get an active grant, the client cannot tell when it was admitted, and any time will do.
    """
    if _all_fit(history):
        return
    for name, story in history.stories.items():
        shown = next((s for s in story.sightings if s.grant.path and not _cancelled(story, s)), None)
        if shown is None:
            continue
        first, t = story.requests[0], shown.t
        at_once = first.result == "ok" and not first.retried and shown.grant.state == "active"
        times = [t] if at_once else numpy.arange(t, first.sent, -0.1)
        loads = (_load_with_seats(history, story, shown.grant.path, moment) for moment in times)
        yield Case(t, any(load <= MAX_LOAD + 1e-6 for load in loads), f"{name} was squeezed in on {shown.grant.path}")


def seated(history: History) -> Iterator[Case]:
    """A start that gets `ok` on a whole route has its air, or is told that it has lost it. It is not left `stalled`."""
    for name, story in history.stories.items():
        until = story.admitted + RESUME_S
        if until < min(story.stopping, history.record.ended) and history.routes_known(story.admitted, until):
            states = {sighting.grant.state for sighting in story.sightings if story.admitted <= sighting.t <= until}
            if states == {"stalled"} and (route := history.whole_route(story.stream, story.admitted, until)):
                running = (s for s in history.stories.values() if s.states(story.admitted, until) == {"active"})
                rates = [(route, story.stream.base), *((s.active_at(until).path, s.stream.base) for s in running)]
                loads = _loads_at(history, rates, until, RESUME_S)
                load = max(load for group, load in loads.items() if group.intersection(hops(route)))
                yield Case(until, load <= MAX_LOAD, f"{name} got an ok and no air, at a base load of {load:.1%}")


def _cancelled(story: Story, shown: Sighting) -> bool:
    """Whether it is shown only as stopped, and so may never have been admitted."""
    return shown.grant.state == "stopped" and story.stopping < shown.t


def _all_fit(history: History) -> bool:
    """Whether every base layer of the run fits at once, at the worst capacities. That saves minutes in a flood."""
    stories, end = history.stories.values(), history.record.ended
    rates = [(path, story.stream.base) for story in stories for path in {s.grant.path for s in story.sightings}]
    return all(history.valley.load(rates, history.worst(group, 0, end)) <= MAX_LOAD for group in history.valley.groups)


def _load_with_seats(history: History, story: Story, path: Sequence[str], t: float) -> float:
    path = history.before_break(path, t - OVERLOAD_S, t)
    seats = [seat for other in history.stories.values() if other is not story for seat in _seats(history, other, t)]
    loads = _loads_at(history, [(path, story.stream.base), *seats], t)
    return max((load for group, load in loads.items() if group.intersection(hops(path))), default=0)


def _worst_load(history: History, routes: Iterable[Sequence[str]], base: float, rates: Rates, *span: float) -> float:
    """The most that a base layer on any one of these routes, with those rates, can have loaded one of its groups."""
    return max(
        history.valley.load([(route, base), *rates], history.worst(group, *span))
        for route in routes
        for group in history.groups_on(route) or [frozenset()]
    )


def _base_load(
    history: History, story: Story, rivals: Iterable[Story], since: float, until: float, moving_s: float = 0
) -> float:
    """The peak load of its groups. A stream counts on the worst route that it may have had, from `moving_s` earlier.

    A rival that was cut off may have left seats behind, so its stop is not taken to make room for a later one.
    """
    present = [s for s in rivals if s.requests[0].sent <= until and since <= s.over and s is not story]
    routes = {s.stream.name: history.routes(s.stream, since - moving_s, until) for s in (story, *present)}
    edges = []
    for rival in present:
        its_routes = [history.route(rival.stream), *routes[rival.stream.name]]
        was_cut_off = any(history.broken(route, since - SEAT_S, until) for route in its_routes)
        edges += [(rival.requests[0].sent, 1, rival), (math.inf if was_cut_off else rival.over, -1, rival)]
    edges.sort(key=lambda edge: (edge[0], -edge[1]))

    def peak(group: frozenset[Pair]) -> float:
        worst = history.worst(group, since, until)

        def airtime(stream: Stream) -> float:
            return max(history.valley.load([(route, stream.base)], worst) for route in routes[stream.name])

        return max(accumulate((sign * airtime(s.stream) for _, sign, s in edges), initial=airtime(story.stream)))

    return max(
        map(peak, {group for route in routes[story.stream.name] for group in history.groups_on(route)}), default=0
    )


def _admitted(history: History) -> list[Story]:
    return [story for story in history.stories.values() if story.sightings]


def _betters(history: History, story: Story) -> list[Story]:
    return [other for other in _admitted(history) if other.stream.rank < story.stream.rank]


def admission(history: History) -> Iterator[Case]:
    """A refusal needs a broken route, or base layers above 90%. If it is for want of room, it names a group."""
    admitted = _admitted(history)
    for name, story in history.stories.items():
        for refusal in story.refusals:
            since, until, cause = story.requests[0].sent - ADMISSION_S, refusal.ended, refusal.answer["cause"]
            if history.routes_known(since, until) and history.whole_route(story.stream, since, until):
                load = _base_load(history, story, admitted, since, until)
                kept = load > MUST_ADMIT and bool(cause["group"])
                yield Case(until, kept, f"{name} was refused at a base load of at most {load:.1%}: {cause}")


def _preemptions(story: Story) -> Iterator[tuple[float, Sighting]]:
    """Each time that the stream was preempted: when it had last been seen active, and the news."""
    active_at, already_told = story.requests[0].sent, False
    for sighting in sorted(story.sightings, key=lambda sighting: (sighting.grant.version, sighting.t)):
        if sighting.grant.state == "active":
            active_at, already_told = sighting.t, False
        elif sighting.grant.state == "preempted" and not already_told:
            already_told = True
            yield active_at, sighting


def causes(history: History) -> Iterator[Case]:
    """`full` and a preemption name links of one true group on the route. `busy` is never a refusal."""
    for name, story in history.stories.items():
        asked = story.requests[0].sent
        told = [(request.ended, request.answer["cause"]) for request in story.refusals]
        told += [(sighting.t, sighting.grant.cause) for _, sighting in _preemptions(story)]
        for t, cause in told:
            if cause["why"] == "busy":
                yield Case(t, False, f"{name} was refused as busy after {t - asked:.2f} s")
            elif cause["why"] != "unreachable":
                links = [set(link) - {UNNAMED} for link in (cause["group"] or {"links": []})["links"]]
                steady = history.route_steady(story.stream, asked - RESUME_S, t)
                groups = _groups_near(history, story, asked, t) if steady else history.valley.groups
                true = any(all(any(ends <= link for link in group) for ends in links) for group in groups)
                yield Case(t, any(links) and true, f"{name} was told {cause}")


def _shut_out(history: History, story: Story, since: float, until: float) -> bool:
    """Whether a stream was preempted throughout, and rightly even at the best. It is then no excuse for anything."""
    if story.states(since, until) != {"preempted"} or not history.routes_known(since, until):
        return False
    route = history.whole_route(story.stream, since, until)
    rates: Rates = [(route, story.stream.base)]
    for better in _betters(history, story):
        if better.states(since, until) == {"active"}:
            rates.append((history.whole_route(better.stream, since, until), better.stream.base))
    groups = [group for group in history.lasting_groups(since, until) if group.intersection(hops(route))]
    return any(history.valley.load(rates, history.best(group, since, until)) > MAX_LOAD for group in groups)


def preemption(history: History) -> Iterator[Case]:
    """A preempted stream did not fit beside its betters, is told where, and was not the victim of a mere start."""
    for name, story in history.stories.items():
        for active_at, told in _preemptions(story):
            t, since, cause = told.t, active_at - STALL_S, told.grant.cause
            yield Case(t, bool(cause and cause["group"]), f"{name} was preempted with no group: {cause}")
            betters = [s for s in _betters(history, story) if not _shut_out(history, s, active_at - RESUME_S, t)]
            explained = _air_changed(history, story, since - RESUME_S, t) or any(
                _contends(history, better, story, since, t) for better in betters
            )
            yield Case(t, explained, f"{name} was preempted though nothing had changed near it: {cause}")
            if history.routes_known(since - RESUME_S, t):
                others = [other for other in _admitted(history) if other is not story]
                above = others if _is_newcomer(history, story, t) else betters
                load = _base_load(history, story, above, since, t, RESUME_S)
                yield Case(t, load > MAX_LOAD, f"{name} was preempted, yet fitted at {load:.1%}: {cause}")


def _is_newcomer(history: History, story: Story, t: float) -> bool:
    """A stream ranks last until news of its admission can have reached its stewards."""
    hop_s = (history.valley.hop_delay_ms + history.valley.jitter_ms) / 1000
    return t <= story.admitted + 2 * len(hops(history.route(story.stream))) * hop_s + STEWARD_TRIP_S


def _own_links(history: History, story: Story, since: float, until: float) -> set[Pair]:
    return set(hops(history.route(story.stream)))


def _groups_near(history: History, story: Story, since: float, until: float) -> list[frozenset[Pair]]:
    links = _own_links(history, story, since, until)
    return [group for group in history.valley.groups if group & links]


def _links_near(history: History, story: Story, since: float, until: float) -> set[Pair]:
    return set().union(*_groups_near(history, story, since, until))


def _air_changed(history: History, story: Story, since: float, until: float) -> bool:
    """Whether its route changed, or the capacity or the hearing in one of its groups. Nothing else is a reason."""
    links = _links_near(history, story, since, until)
    relays = set().union(*links)
    return (
        not history.route_steady(story.stream, since, until)
        or any(len(history.valley.link_at[link].wobble) > 1 for link in links)
        or any(
            (fault.harm == "fade" and frozenset(fault.relays) in links) or _deafens(fault, relays)
            for fault in history.faults(since, until)
        )
    )


def _was_interrupted(history: History, story: Story, since: float, until: float) -> bool:
    """Whether a crash of its home has cut its start short. One that has a grant afterwards was admitted before that."""
    faults = history.faults(since, until)
    crashes = [each for each in faults if each.harm == "crash" and story.stream.home in each.relays]
    unanswered = [request for request in story.asked("start") if not request.status]
    return any(request.sent < crash.began for request in unanswered for crash in crashes)


def _contends(history: History, better: Story, story: Story, since: float, until: float) -> bool:
    """Whether a better stream may have been coming back, or moving, into one of this stream's groups."""
    is_back_from_a_crash = _was_interrupted(history, better, since - RESUME_S, until)
    if not (better.admitted < until or is_back_from_a_crash) or better.over < since:
        return False
    if not history.route_steady(better.stream, since - RESUME_S, until):
        return True
    told = [sighting.grant.state for sighting in better.sightings if since <= sighting.t <= until]
    followed = [grant.state if grant else "stalled" for grant in better.during(max(since, better.followed), until)]
    away = is_back_from_a_crash or not {"stalled", "preempted"}.isdisjoint(told + followed * (better.followed < until))
    its_links = _own_links(history, better, since - RESUME_S, until)
    return away and not _links_near(history, story, since, until).isdisjoint(its_links)


def resume(history: History) -> Iterator[Case]:
    """No stream stays preempted for 10 s in which it fits beside those of its betters that run."""
    for name, story in history.stories.items():
        end = min(story.stopping, history.record.ended)
        for t in numpy.arange(min(story.admitted + RESUME_S, end), end, 0.5):
            since = t - RESUME_S
            if story.states(since, t) != {"preempted"} or not history.routes_known(since, t):
                continue
            if route := history.whole_route(story.stream, since, t):
                rates = [(path, s.stream.base) for s in _betters(history, story) for path in _paths_run(s, since, t)]
                load = _worst_load(history, [route], story.stream.base, rates, since, t)
                cause = story.during(t, t)[0].cause
                what = f"{name} stays preempted, yet fits at {load:.1%}: {cause}"
                yield Case(t, load > MUST_RESUME, what, late=True, excess=story.unserved_until(t, end) - t)


def _paths_run(story: Story, since: float, until: float) -> set[tuple[str, ...]]:
    """A stream that nobody follows yet has its airtime too, and only listings show that."""
    listed = [each.grant for each in story.sightings if since <= each.t <= min(until, story.followed)]
    return {grant.path for grant in [*story.during(since, until), *listed] if grant and grant.state == "active"}


def moves(history: History) -> Iterator[Case]:
    """When a link is repaired, no stream stalls if every base layer fits on its old and its new route at once."""
    for name, story in history.stories.items() if history.valley.reroutes else ():
        for (_, before), (t, grant) in pairwise(story.applied):
            has_stalled = before and before.state == "active" and grant and grant.state == "stalled"
            if has_stalled and _only_repairs(history, before.path, t - RESUME_S, t):
                load = _load_on_all_routes(history, story, t - RESUME_S, t)
                yield Case(t, load > MUST_ADMIT, f"{name} stalled as it moved, at {load:.1%}", late=True)


def _only_repairs(history: History, path: Sequence[str], since: float, until: float) -> bool:
    """Whether a path was whole in that time, and the only recent faults are fades that have ended."""
    faults = list(history.faults(since - RESUME_S, until))
    are_mended = all(fault.harm == "fade" and fault.ended + REROUTE_S / 2 < until for fault in faults)
    is_whole = history.before_break(path, since, until) == path
    return bool(faults) and are_mended and is_whole and history.routes_known(since, until)


def _load_on_all_routes(history: History, story: Story, since: float, until: float) -> float:
    """Each stream counts once on every link of every route that it may have had."""
    rates: Rates = []
    for other in history.stories.values():
        if other.requests[0].sent <= until and since <= other.over:
            links = {link for route in history.routes(other.stream, since, until) for link in pairwise(route)}
            rates += [(link, other.stream.base) for link in links]
    return _worst_load(history, history.routes(story.stream, since, until), 0, rates, since, until)


PROMISES = (moves, overload, long_overloads, squeezed, seated, admission, causes, preemption, resume)
