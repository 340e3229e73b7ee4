"""The promises that hold while neighbours can talk. A machine that starves the relays can break them."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

import numpy
from scipy.optimize import Bounds, LinearConstraint, milp

from .history import LEVER_S, Case, History, Story, breaks
from .record import Exchange, Fault
from .valley import Pair, hops

LIMIT = 0.95
OVERLOAD_S = 2
STALL_S = 3
SECOND_FAULT_S = 1.25
RESUME_S = 10
ANSWER_S = 10
ADMISSION_S = 6
OPTIMUM_S = 30


def _load(rates: Iterable[tuple[Sequence[str], float]], capacity: dict[Pair, float]) -> float:
    return sum(kbps / max(capacity[hop], 1e-9) for path, kbps in rates for hop in hops(path) if hop in capacity)


def overload(history: History) -> Iterator[Case]:
    """Every 50 ms, the rates in force fit the best capacities of the last 2 s. A broken path carries nothing."""
    for t in numpy.arange(0, history.record.ended, 0.05):
        since = t - OVERLOAD_S
        grants = [s.active_at(t) for s in history.stories.values() if s.admitted <= t < s.over]
        carried: dict[Pair, float] = defaultdict(float)
        for grant in grants:
            if grant and not history.broken(grant.path, since, t):
                for hop in hops(grant.path):
                    carried[hop] += grant.kbps
        airtime = {link: kbps / max(history.capacities(link, since, t)) for link, kbps in carried.items()}
        splits = [fault for fault in history.faults(since, t) if fault.harm in ("partition", "wrong key")]
        for group in history.valley.groups:
            load = sum(airtime.get(link, 0) for link in group)
            if load > 0.5 and not any(breaks(split, set().union(*group)) for split in splits):
                yield Case(t, load <= LIMIT + 1e-6, f"{sorted(map(sorted, group))} is at {load:.1%}")


def _base_load(history: History, story: Story, rivals: Iterable[Story], since: float, until: float) -> float:
    """The most that the base layers of a stream and of its rivals can have loaded one of its groups."""
    present = [s for s in rivals if s.requests[0].sent <= until and since <= s.over and s is not story]
    rates = [(history.route(s.stream), s.stream.base) for s in (story, *present)]
    return max(
        _load(rates, {link: min(history.capacities(link, since, until)) or math.inf for link in group})
        for group in history.groups_on(history.route(story.stream))
    )


def _admitted(stories: Iterable[Story]) -> Iterator[Story]:
    return (story for story in stories if story.sightings)


def admission(history: History) -> Iterator[Case]:
    """A refusal needs a broken route, or base layers above 90%. If it is for want of room, it names a group."""
    for name, story in history.stories.items():
        for refusal in (request for request in story.requests if request.result == "refused"):
            since, until, cause = story.requests[0].sent - ADMISSION_S, refusal.ended, refusal.answer["cause"]
            if not history.broken(history.route(story.stream), since, until) and not history.route_in_doubt(
                since, until
            ):
                load = _base_load(history, story, _admitted(history.stories.values()), since, until)
                kept = load > 0.9 and (cause["why"] == "busy" or bool(cause["group"]))
                yield Case(until, kept, f"{name} was refused at a base load of at most {load:.1%}: {cause}")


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
        if not history.route_in_doubt(since - RESUME_S, told.t):
            betters = [other for other in history.stories.values() if other.stream.rank < story.stream.rank]
            load, crowded = (_base_load(history, story, each, since, told.t) for each in (_admitted(betters), betters))
            what = f"{name} was preempted, yet fitted at {load:.1%}; with starts that were refused, {crowded:.1%}"
            yield Case(told.t, load > LIMIT, what)


def _cuts(fault: Fault, path: Sequence[str]) -> bool:
    return any(breaks(fault, set(hop)) for hop in hops(path))


def stalls(history: History) -> Iterator[Case]:
    """No stream is still active on a path that has been broken for 3 s, or for 4.25 s after two faults in a row."""
    for fault in history.record.faults:
        began = fault.began + (LEVER_S if fault.harm in ("partition", "fade") else 0)
        mended = fault.ended - (1 if fault.harm == "wrong key" else 0)
        others = [other for other in history.faults(began, began + STALL_S) if other is not fault]
        for name, story in history.stories.items():
            for (since, grant), (until, _) in pairwise(story.applied):
                if grant and grant.state == "active" and since < mended and began < until and _cuts(fault, grant.path):
                    twice = any(other.began > began and _cuts(other, grant.path) for other in others)
                    late_s = min(until, mended) - began
                    kept = late_s <= STALL_S + twice * SECOND_FAULT_S
                    yield Case(until, kept, f"{name} was active on {grant.path} {late_s:.2f} s into {fault}")


def service(history: History) -> Iterator[Case]:
    """An admitted stream is active once its route, and its home's witnesses, have been whole for 10 s."""
    for name, story in history.stories.items():
        stream = story.stream
        needed = {*history.route(stream), *history.valley.near(stream.home, 1)}
        preempted = any(sighting.grant.state == "preempted" for sighting in story.sightings)
        # An evicted stream is `stalled` until its preemption is saved.
        end = min(story.stopping, story.over - preempted * STALL_S, history.record.ended)
        for t in numpy.arange(min(story.admitted + 1, end), end, 0.25):
            excused = history.broken(needed, t - RESUME_S, t) or history.route_in_doubt(t - RESUME_S, t)
            if not excused and not (preempted and history.disk_failed(needed, t - RESUME_S, t)):
                yield Case(t, story.active_at(t) is not None, f"{name} is not active on {history.route(stream)}")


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


def optimum(history: History) -> Iterator[Case]:
    """From 30 s after the last request and the last fault, utility is within 5% of an integer program's bound."""
    began, ended = history.record.calm
    requests = [r.ended for story in history.stories.values() for r in story.requests if r.sent < ended]
    settled = max([began, *requests]) + OPTIMUM_S
    stories = [story for story in history.stories.values() if story.admitted < settled < story.over]
    if not stories or settled >= ended:
        return
    best = _best_utility(history, stories, settled)
    ladders = [[story.stream.utility(kbps) for kbps, _ in story.stream.ladder] for story in stories]
    layer = max((high - low for ladder in ladders for low, high in pairwise(ladder)), default=0)
    for t in numpy.arange(settled, ended, 0.5):
        utility = sum(story.stream.utility(grant.kbps) for story in stories if (grant := story.active_at(t)))
        what = f"utility is {utility:.2f} of {best:.2f}; the largest single layer is worth {layer:.2f}"
        yield Case(t, utility >= 0.95 * best, what)


def _best_utility(history: History, stories: list[Story], t: float) -> float:
    choices = [
        (story, kbps)
        for story in stories
        for kbps, _ in story.stream.ladder
        if kbps <= (story.caps_between(t, t)[-1] or math.inf)
    ]
    capacities = [{link: history.valley.kbps(link) for link in group} for group in history.valley.groups]
    airtime = [[_load([(history.route(s.stream), kbps)], group) for s, kbps in choices] for group in capacities]
    one_each = [[chosen is story for chosen, _ in choices] for story in stories]
    solution = milp(
        [-story.stream.utility(kbps) for story, kbps in choices],
        constraints=[LinearConstraint(airtime, ub=LIMIT), LinearConstraint(one_each, 1, 1)],
        integrality=1,
        bounds=Bounds(0, 1),
        options={"time_limit": 20, "mip_rel_gap": 0.001},
    )
    return -solution.mip_dual_bound if solution.x is not None else math.inf


PROMISES = (overload, admission, preemption, stalls, service, answers, optimum)
