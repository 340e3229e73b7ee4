"""The promises that hold while neighbours can talk. A machine that starves the relays can break them."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise, takewhile

import numpy

from .history import LEVER_S, Case, History, Story, breaks
from .record import FINAL, Exchange, Fault
from .valley import Pair, hops

LIMIT = 0.95
OVERLOAD_S = 2
STALL_S = 3
NOTICE_S = 1.07
HOP_S = 0.18
LOST_NEWS_S = 0.45
FORGIVEN_S = 1.05
FROZEN_HOME_S = 0.43
MOST_ADDED_S = 1.25
RESUME_S = 10
ANSWER_S = 10
ADMISSION_S = 6
UNDECIDED_S = 7.5
UNNAMED = "?"
"""Stands in a cause for a relay whose name the guard does not know."""


def load_of(rates: Iterable[tuple[Sequence[str], float]], capacity: dict[Pair, float]) -> float:
    return sum(kbps / max(capacity[hop], 1e-9) for path, kbps in rates for hop in hops(path) if hop in capacity)


def overload(history: History) -> Iterator[Case]:
    """Every 50 ms, the rates in force fit the best capacities of the last 2 s. A path is loaded up to its break."""
    for t in numpy.arange(0, history.record.ended, 0.05):
        since = t - OVERLOAD_S
        faults = list(history.faults(since, t))
        grants = [s.active_at(t) for s in history.stories.values() if s.admitted <= t < s.over]
        carried: dict[Pair, float] = defaultdict(float)
        for grant in filter(None, grants):
            for hop in _before_break(grant.path, faults):
                carried[hop] += grant.kbps
        airtime = {link: kbps / max(history.capacities(link, since, t)) for link, kbps in carried.items()}
        for group in _parted(history.valley.groups, faults):
            if (load := sum(airtime.get(link, 0) for link in group)) > 0.5:
                yield Case(t, load <= LIMIT + 1e-6, f"{sorted(map(sorted, group))} is at {load:.1%}")


def _before_break(path: Sequence[str], faults: list[Fault]) -> Iterator[Pair]:
    return takewhile(lambda hop: not any(breaks(fault, set(hop)) for fault in faults), hops(path))


def _parted(groups: list[frozenset[Pair]], faults: list[Fault]) -> list[frozenset[Pair]]:
    """Links on one side of a partition still conflict."""
    for side in (set(fault.relays) for fault in faults if fault.harm in ("partition", "wrong key")):
        groups = [frozenset(link for link in group if len(link & side) == ends) for group in groups for ends in (0, 2)]
    return groups


def _worst_capacity(history: History, link: Pair, since: float, until: float) -> float:
    """The lowest above 0. A link that was down throughout carries nothing, and so loads no group."""
    return min(filter(None, history.capacities(link, since, until)), default=math.inf)


def _base_load(
    history: History, story: Story, rivals: Iterable[Story], since: float, until: float, moving_s: float = 0
) -> float:
    """The most that the base layers of a stream and of its rivals can have loaded one of its groups.

    A rival counts on every route that it may have had, from `moving_s` earlier. The stream counts on one at a time.
    """
    present = [s for s in rivals if s.requests[0].sent <= until and since <= s.over and s is not story]
    rates = [(route, s.stream.base) for s in present for route in history.routes(s.stream, since - moving_s, until)]
    return max(
        load_of([(route, story.stream.base), *rates], {k: _worst_capacity(history, k, since, until) for k in group})
        for route in history.routes(story.stream, since - moving_s, until)
        for group in history.groups_on(route) or [frozenset()]
    )


def _admitted(stories: Iterable[Story]) -> Iterator[Story]:
    return (story for story in stories if story.sightings)


def admission(history: History) -> Iterator[Case]:
    """A refusal needs a broken route, or base layers above 90%. If it is for want of room, it names a group."""
    for name, story in history.stories.items():
        for refusal in (request for request in story.requests if request.result == "refused"):
            since, until, cause = story.requests[0].sent - ADMISSION_S, refusal.ended, refusal.answer["cause"]
            if history.routes_known(since, until) and history.whole_route(story.stream, since, until):
                load = _base_load(history, story, _admitted(history.stories.values()), since, until)
                kept = load > 0.9 and (cause["why"] == "busy" or bool(cause["group"]))
                yield Case(until, kept, f"{name} was refused at a base load of at most {load:.1%}: {cause}")


def causes(history: History) -> Iterator[Case]:
    """`full` and a preemption name links of one true group on the route. `busy` is said only after 7.5 s."""
    for name, story in history.stories.items():
        asked = story.requests[0].sent
        told = [(request.ended, request.answer["cause"]) for request in story.requests if request.result == "refused"]
        told += [(s.t, s.grant.cause) for s in story.sightings if s.grant.state == "preempted"][:1]
        for t, cause in told:
            if cause["why"] == "busy":
                yield Case(t, t - asked >= UNDECIDED_S, f"{name} was refused as busy after {t - asked:.2f} s")
            elif cause["why"] != "unreachable":
                links = [set(link) - {UNNAMED} for link in (cause["group"] or {"links": []})["links"]]
                steady = history.route_steady(story.stream, asked - RESUME_S, t)
                groups = history.groups_on(history.route(story.stream)) if steady else history.valley.groups
                true = any(all(any(ends <= link for link in group) for ends in links) for group in groups)
                yield Case(t, any(links) and true, f"{name} was told {cause}")


def preemption(history: History) -> Iterator[Case]:
    """A preempted stream did not fit beside its betters, is told where, and was not the victim of a mere start."""
    for name, story in history.stories.items():
        told = next((sighting for sighting in story.sightings if sighting.grant.state == "preempted"), None)
        if told is None:
            continue
        cause = told.grant.cause
        yield Case(told.t, bool(cause and cause["group"]), f"{name} was preempted with no group: {cause}")
        active = [s.t for s in story.sightings if s.grant.state == "active"]
        since = max(active, default=story.requests[0].sent) - STALL_S
        faults = [f for f in history.faults(since - RESUME_S, told.t) if f.harm not in ("noise", "new key")]
        yield Case(told.t, bool(faults), f"{name} was preempted though nothing had faded or failed: {cause}")
        if history.routes_known(since - RESUME_S, told.t):
            betters = [other for other in history.stories.values() if other.stream.rank < story.stream.rank]
            load, crowded = (
                _base_load(history, story, each, since, told.t, RESUME_S) for each in (_admitted(betters), betters)
            )
            what = f"{name} was preempted, yet fitted at {load:.1%}; with starts that were refused, {crowded:.1%}"
            yield Case(told.t, load > LIMIT, what)


def _cuts(fault: Fault, path: Sequence[str]) -> bool:
    return any(breaks(fault, set(hop)) for hop in hops(path))


@dataclass(frozen=True)
class Outage:
    """A stream that stayed active for `late_s` on a broken path. `further` faults cut it too, just before or after."""

    t: float
    late_s: float
    path: tuple[str, ...]
    fault: Fault
    further: list[Fault]

    @property
    def reckoned_s(self) -> float:
        """What promises.md reckons for this path and these faults."""
        return NOTICE_S + HOP_S * (len(self.path) - 1) + sum(map(self._delay_s, self.further))

    def _delay_s(self, fault: Fault) -> float:
        lost_s = FROZEN_HOME_S if breaks(fault, {self.path[0]}) else LOST_NEWS_S
        length_s = fault.ended - fault.began
        return max(lost_s, length_s) if length_s <= FORGIVEN_S else lost_s

    def within(self, limit_s: float) -> Case:
        what = f"active on {self.path} {self.late_s:.2f} s into {self.fault}, with {len(self.further)} more faults"
        return Case(self.t, self.late_s <= limit_s, f"{what}; the limit is {limit_s:.2f} s")


def _outages(history: History) -> Iterator[Outage]:
    for fault in history.record.faults:
        began = fault.began + (LEVER_S if fault.harm in ("partition", "fade") else 0)
        mended = fault.ended - (1 if fault.harm == "wrong key" else 0)
        others = [other for other in history.faults(began - FORGIVEN_S, began + STALL_S) if other is not fault]
        for story in history.stories.values():
            for (since, grant), (until, _) in pairwise(story.applied):
                if grant and grant.state == "active" and since < mended and began < until and _cuts(fault, grant.path):
                    further = [other for other in others if _cuts(other, grant.path)]
                    yield Outage(until, min(until, mended) - began, grant.path, fault, further)


def stalls(history: History) -> Iterator[Case]:
    """No stream is active 3 s after a break. Later faults add only what the known limits say, and 1.25 s at most."""
    for outage in _outages(history):
        twice = any(other.began > outage.fault.began + LEVER_S for other in outage.further)
        yield outage.within(min(max(STALL_S, outage.reckoned_s), STALL_S + twice * MOST_ADDED_S))


def stall_bound(history: History) -> Iterator[Case]:
    """A stall takes 1.07 s, 0.18 s a hop, and what further faults add. Doing the harm and hearing of it get 0.1 s."""
    return (outage.within(outage.reckoned_s + LEVER_S) for outage in _outages(history))


def service(history: History) -> Iterator[Case]:
    """An admitted stream is active once its route has been whole for 10 s. Only a restart waits for witnesses."""
    for name, story in history.stories.items():
        stream, route = story.stream, history.route(story.stream)
        near = history.valley.near(stream.home, 1)
        preempted = any(sighting.grant.state == "preempted" for sighting in story.sightings)
        # An evicted stream is `stalled` until its preemption is saved.
        end = min(story.stopping, story.over - preempted * STALL_S, history.record.ended)
        for t in numpy.arange(min(story.admitted + 1, end), end, 0.25):
            since = t - RESUME_S
            excused = history.broken(route, since, t) or not history.route_steady(stream, since, t)
            if excused and history.valley.reroutes and history.routes_known(since, t):
                excused = not history.whole_route(stream, since, t)
            excused |= history.restarted_unwritable(stream.home, since, t)
            if preempted or _catching_up(history, story, t):
                excused |= history.broken({*route, *near}, since, t)
            if not excused and not (preempted and history.disk_failed({*route, *near}, since, t)):
                yield Case(t, story.active_at(t) is not None, f"{name} is not active on {route}")


def _catching_up(history: History, story: Story, t: float) -> bool:
    """Whether the home has granted this stream nothing since it last crashed or froze."""
    heard = max((since for since, grant in story.applied if grant and grant.kbps and since <= t), default=0)
    return history.broken([story.stream.home], heard, t)


def paths(history: History) -> Iterator[Case]:
    """A stream is held on its route, unless that has changed in the last 10 s; then at least on links that exist."""
    for name, story in history.stories.items():
        for sighting in (sighting for sighting in story.sightings if sighting.grant.state == "active"):
            path = list(sighting.grant.path)
            kept = path == history.route(story.stream)
            if not history.route_steady(story.stream, sighting.asked - RESUME_S, sighting.t):
                kept = all(history.valley.graph.has_edge(*hop) for hop in pairwise(path))
            yield Case(sighting.t, kept, f"{name} is held on {path}, and routed on {history.route(story.stream)}")


def signs_of_life(history: History) -> Iterator[Case]:
    """No follower that keeps the third rule has to give up on a running home."""
    for name, story in history.stories.items():
        for following in (following for following in story.followings if following.status == 200):
            t = following.closed
            if not history.broken([story.stream.home], t - FORGIVEN_S, t):
                yield Case(t, not following.timed_out, f"{name} gave up, after the doubts {following.doubts[-3:]}")


def replies(history: History) -> Iterator[Case]:
    """Whatever fails around it, a running home says something within 10 s, and hangs up after a final grant."""
    for name, story in history.stories.items():
        spans = [(request.verb, request.sent, request.ended, ANSWER_S) for request in story.requests]
        for following in story.followings:
            spans += [("final grant", t, following.closed, 1) for t, grant in following.grants if grant.state in FINAL]
        for what, since, until, limit_s in spans:
            if not history.broken([story.stream.home], since, until):
                yield Case(until, until - since <= limit_s, f"{until - since:.2f} s of waiting at a {what} of {name}")


def answers(history: History) -> Iterator[Case]:
    """No request goes without a definite answer for 10 s in which all within two hops of its home works."""
    errands: dict[int, list[Exchange]] = defaultdict(list)
    for story in history.stories.values():
        for request in story.requests:
            errands[request.errand].append(request)
    for first, *retries in errands.values():
        answered = next((r.ended for r in (first, *retries) if r.definite), history.record.ended)
        near = history.valley.near(first.relay, 2)
        ignored = [
            t
            for t in numpy.arange(first.sent + ANSWER_S, answered, 0.1)
            if not history.broken(near, t - ANSWER_S, t) and not history.disk_failed(near, t - ANSWER_S, t)
        ]
        yield Case(
            answered, not ignored, f"a {first.verb} of {first.stream} at {first.relay} waited from {first.sent:.2f}"
        )


PROMISES = (
    overload,
    admission,
    causes,
    preemption,
    stalls,
    stall_bound,
    service,
    paths,
    signs_of_life,
    replies,
    answers,
)
