"""A guard's plan: a function from what it can see to a ruling on each of its streams.

It only gathers figures. The rules that it applies to them are the kernel's, and the limits are the advisor's.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Container, Mapping
from itertools import groupby, pairwise
from typing import NamedTuple, TypeAlias

from airfare.protocol.constants import ADMIT_LIMIT, MAX_LOAD, RESUME_LIMIT
from airfare.protocol.guarding.grace import Graced, Position, with_grace
from airfare.protocol.guarding.history import History
from airfare.protocol.kernel import admission, preemption
from airfare.protocol.kernel.cuts import Layer, cuts
from airfare.protocol.kernel.hop import UNCUT
from airfare.protocol.linkstate.demand import Bidder
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.wire import NO_LIMIT, Limit, Obstacle, Standing


class Own(NamedTuple):
    """One of the streams that this guard transmits."""

    link: int
    history: History
    preempted: bool  # by any group on its path


class Scene(NamedTuple):
    now: float
    position: Position
    groups: list[Group]  # weighed
    own: Mapping[Bidder, Own]
    air_has_worsened: bool  # lately, so that holds which fitted when they were given may no longer


class Ruling(NamedTuple):
    limit: Limit = NO_LIMIT  # policy's
    obstacle: Obstacle = Obstacle.NONE  # to its base layer
    group: Group | None = None  # in which that is
    thin_to: int = UNCUT  # a group is overloaded now, so the relay forwards no more than this


UNHINDERED = Ruling()


class Plan(NamedTuple):
    rulings: dict[Bidder, Ruling]  # a stream that is not listed is `UNHINDERED`
    until: float  # when a grace ends, and the guard must plan again


Advise: TypeAlias = Callable[[Container[Bidder], bool], Mapping[Bidder, Limit]]
"""Limits upper layers, given the streams that get no base layer, and whether an overload is being cut."""

_OBSTACLES = {admission.Verdict.WAIT: Obstacle.QUEUED, admission.Verdict.REFUSE: Obstacle.REFUSED}


def plan(scene: Scene, advise: Advise) -> Plan:
    """Where groups differ, the strictest counts."""
    rulings: dict[Bidder, Ruling] = defaultdict(Ruling)
    left_out: set[Bidder] = set()
    cutting, until = False, math.inf
    for group in scene.groups:
        obstacles = _admit(group) | _preempt(scene, group)
        left_out.update(obstacles)
        for bidder, obstacle in obstacles.items():
            if _is_ours(scene, bidder, group) and obstacle > rulings[bidder].obstacle:
                rulings[bidder] = rulings[bidder]._replace(obstacle=obstacle, group=group)
        if group.load.kept > MAX_LOAD:
            graced = with_grace(scene.now, scene.position, group)
            cutting, until = cutting or graced.load > MAX_LOAD, min(until, graced.until)
            silenced = [bidder for bidder, why in obstacles.items() if why.silences and _is_ours(scene, bidder, group)]
            for bidder, layers in (_cut(scene, group, graced) | dict.fromkeys(silenced, 0)).items():
                rulings[bidder] = rulings[bidder]._replace(thin_to=min(layers, rulings[bidder].thin_to))
    for bidder, limit in advise(left_out, cutting).items():
        rulings[bidder] = rulings[bidder]._replace(limit=limit)
    return Plan(dict(rulings), until)


def _is_ours(scene: Scene, bidder: Bidder, group: Group) -> bool:
    return bidder in scene.own and scene.own[bidder].link in group.members


def _admit(group: Group) -> dict[Bidder, Obstacle]:
    """Starts queue by the second in which they were asked for, so that later ones cannot starve them, then by rank."""
    load = group.load
    if not load.applying or load.seats + load.applying <= ADMIT_LIMIT:
        return {}
    airtimes: dict[Bidder, float] = defaultdict(float)
    for bidder, state, airtime in group.flows():
        if state.standing is Standing.APPLYING:
            airtimes[bidder] += bidder.terms.rates[0] * airtime
    queue = sorted(airtimes, key=lambda bidder: (bidder.terms.asked_at // 1, bidder.rank))
    seats = admission.Seats(load.seats, group.firm_seats())
    verdicts = admission.judge(seats, [admission.Applicant(airtimes[each], each.live) for each in queue])
    return {each: _OBSTACLES[verdict] for each, verdict in zip(queue, verdicts, strict=True) if verdict in _OBSTACLES}


def _preempt(scene: Scene, group: Group) -> dict[Bidder, Obstacle]:
    """A start takes part once it is held, since from then on its home may admit it at any moment. An orphan takes none.

    A newcomer counts against others only if the air has worsened. Say that one stream stops, and another is admitted in
    its place. We may hear of the second before the first, and see an overload that holds would never have allowed.
    """
    if group.load.seats + group.load.starting <= RESUME_LIMIT:
        return {}
    airtimes: dict[Bidder, float] = defaultdict(float)
    contending: dict[Bidder, float] = defaultdict(float)
    for bidder, state, airtime in group.flows():
        if state.standing < Standing.NEW and not state.kept:
            continue
        airtimes[bidder] += bidder.terms.rates[0] * airtime
        if state.contends and (state.standing is Standing.SETTLED or scene.air_has_worsened):
            contending[bidder] += bidder.terms.rates[0] * airtime
    ranked = sorted(airtimes, key=lambda bidder: bidder.rank)
    preempted = {bidder for bidder, own in scene.own.items() if own.preempted}
    bases = {each: preemption.Base(airtimes[each], contending[each], each in preempted) for each in ranked}
    streams = [[bases[each] for each in paths] for _, paths in groupby(ranked, lambda bidder: bidder.terms.stream)]
    return {each: Obstacle.PREEMPTED for each, runs in zip(ranked, preemption.runs(streams), strict=True) if not runs}


def _cut(scene: Scene, group: Group, graced: Graced) -> dict[Bidder, int]:
    """The layers that each of our streams keeps in an overloaded group."""
    if graced.load <= MAX_LOAD:
        return {}
    airtimes: dict[tuple[Bidder, int], float] = defaultdict(float)
    for link, capacity in graced.capacities.items():
        for bidder, state in dict(link.flows.values()).items():
            for number, (low, high) in enumerate(pairwise(bidder.terms.rates[: state.kept]), 2):
                airtimes[bidder, number] += (high - low) / capacity
    layers = [Layer(bidder, number, bidder.step_worth(number), air) for (bidder, number), air in airtimes.items()]
    ours = [bidder for bidder in scene.own if _is_ours(scene, bidder, group)]
    lags = {bidder: scene.own[bidder].history.lag(scene.now, bidder.bid) for bidder in ours}
    return cuts(layers, graced.load, lags)
