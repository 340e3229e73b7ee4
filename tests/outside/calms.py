"""The promise about utility, in each stretch of a record in which nothing changes."""

import math
from collections.abc import Iterator
from itertools import pairwise

import numpy
from scipy.optimize import Bounds, LinearConstraint, milp

from .history import Case, History, Story
from .timely import LIMIT, load_of

OPTIMUM_S = 30


def optimum(history: History) -> Iterator[Case]:
    """The mission's terms: utility is within 5% of an integer program's bound."""
    return (Case(t, utility >= 0.95 * best, what) for t, utility, best, _, what in _calm(history))


def optimum_or_layer(history: History) -> Iterator[Case]:
    """The terms of promises.md: within 5%, or short by no more than one layer of one stream."""
    return (
        Case(t, utility >= min(0.95 * best, best - layer), what) for t, utility, best, layer, what in _calm(history)
    )


def _calm(history: History) -> Iterator[tuple[float, float, float, float, str]]:
    """From 30 s after the last request and the last fault: the time, utility, its bound, and the largest layer."""
    for began, ended in history.record.calms:
        yield from _samples(history, began, ended)


def _samples(history: History, began: float, ended: float) -> Iterator[tuple[float, float, float, float, str]]:
    requests = [r.ended for story in history.stories.values() for r in story.requests if r.sent < ended]
    settled = max([began, *requests]) + OPTIMUM_S
    stories = [story for story in history.stories.values() if story.admitted < settled < story.over]
    routes = {s.stream.name: route for s in stories if (route := history.whole_route(s.stream, settled, settled))}
    stories = [story for story in stories if story.stream.name in routes]
    if not stories or settled >= ended:
        return
    best = _best_utility(history, stories, routes, settled)
    ladders = [[story.stream.utility(kbps) for kbps, _ in story.stream.ladder] for story in stories]
    layer = max((high - low for ladder in ladders for low, high in pairwise(ladder)), default=0)
    for t in numpy.arange(settled, ended, 0.5):
        utility = sum(story.stream.utility(grant.kbps) for story in stories if (grant := story.active_at(t)))
        what = f"utility is {utility:.2f} of {best:.2f}; the largest single layer is worth {layer:.2f}"
        yield t, utility, best, layer, what


def _best_utility(history: History, stories: list[Story], routes: dict[str, tuple[str, ...]], t: float) -> float:
    choices = [
        (story, kbps)
        for story in stories
        for kbps, _ in story.stream.ladder
        if kbps <= (story.caps_between(t, t)[-1] or math.inf)
    ]
    capacities = [{link: max(history.capacities(link, t, t)) for link in group} for group in history.valley.groups]
    airtime = [[load_of([(routes[s.stream.name], kbps)], group) for s, kbps in choices] for group in capacities]
    one_each = [[chosen is story for chosen, _ in choices] for story in stories]
    solution = milp(
        [-story.stream.utility(kbps) for story, kbps in choices],
        constraints=[LinearConstraint(airtime, ub=LIMIT), LinearConstraint(one_each, 1, 1)],
        integrality=1,
        bounds=Bounds(0, 1),
        options={"time_limit": 20, "mip_rel_gap": 0.001},
    )
    return -solution.mip_dual_bound if solution.x is not None else math.inf


PROMISES = (optimum, optimum_or_layer)
