"""Crowds of 30 to 1,000 streams on a row or a tree of zones. No relay fails, and each run ends in a steady state.

They test the promise about the optimum at full size: with like streams whose ties every zone must break alike, with a
few streams that outweigh all the others, and after caps are lifted, weights are revised, streams leave or a link
changes its capacity.
"""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from random import Random

import networkx as nx

from airfare.model.ladder import Ladder
from airfare_lab.audit.steady_states import STEADY_STATE_S as OPTIMUM_DUE_S
from airfare_lab.chaos import trunks
from airfare_lab.chaos.timetable import STEADY_STATE_S
from airfare_lab.chaos.workload import USUAL
from airfare_lab.scenario import Cap, Control, Link, Scenario, Site, Start, Stop, StreamEvent
from airfare_lab.simulator.hazards import Habits

SEEDS = range(7 * 10**10, 8 * 10**10)
"""For these seeds, chaos draws such a crowd."""
FEWEST, MOST = 30, 1000
STARTS_S = 8.0  # the crowd arrives within this time
ANSWER_S = 8.0  # a steady state begins only once the last request has been answered
ONE_LARGE_STEP: Ladder = (500, 55.0), (8000, 96.0)
WEIGHTS = [1], [1], [1], [1, 1.5], [0.2, 1, 5], [1] * 9 + [30], [0.01, 1, 100], [1e-6, 1, 1e6]


def draw_crowd(seed: int) -> tuple[Scenario, Habits]:
    rng = Random(f"{seed}/crowd")
    count = round(FEWEST * (MOST / FEWEST) ** rng.random() ** 2)  # Half have under 75 streams, and run quickly.
    graph = nx.path_graph("abcdef"[: rng.randint(2, 6)]) if rng.random() < 0.7 else _draw_tree(rng)
    ladders = _draw_ladders(rng)
    crowd = _draw_starts(rng, graph, ladders, count)
    changed_at = round(rng.uniform(STARTS_S + 4, STARTS_S + 36), 3)  # before or after the layers have settled
    heavy = list(_heavy_starts(rng, crowd, changed_at))
    links = list(_draw_links(rng, graph, ladders | {"heavy": ONE_LARGE_STEP}, crowd + heavy, changed_at))
    events = sorted([*crowd, *heavy, *_changes(rng, crowd, ladders, changed_at)], key=lambda event: event.t)
    scenario = Scenario(
        name=f"chaos {seed}: a crowd of {count} streams on {len(links)} links",
        seed=seed,
        duration_s=round(max(events[-1].t, *(link.mbps[-1][0] for link in links)) + ANSWER_S + STEADY_STATE_S, 3),
        control=Control(*rng.choice([(150, 0), (150, 20), (20, 5)]), rng.choice([0, 0, 0.01])),
        fences=rng.random() < 0.75,
        relays=tuple(map(Site, graph)),
        links=tuple(links),
        ladders=ladders | {"heavy": ONE_LARGE_STEP},
        events=tuple(events),
    )
    # The audit knows only a stream's last weight, so no steady state may come before a revision.
    capped = {event.stream for event in events if isinstance(event, Cap)}
    revised = sorted(capped) if changed_at + 1 < OPTIMUM_DUE_S and rng.random() < 0.6 else []
    return scenario, Habits(first_weights={name: rng.choice([0.1, 2, 30]) for name in revised})


def _draw_tree(rng: Random) -> nx.Graph:
    names = "abcdefgh"[: rng.randint(4, 8)]
    return nx.Graph((names[rng.randrange(max(0, k - 3), k)], names[k]) for k in range(1, len(names)))


def _draw_ladders(rng: Random) -> dict[str, Ladder]:
    """In half of the crowds, all the streams have one ladder."""
    kinds = [USUAL, USUAL, ((500, 55.0), (4000, 91.0)), trunks.draw_ladder(rng), trunks.draw_ladder(rng)]
    return {f"kind{n}": ladder for n, ladder in enumerate(rng.sample(kinds, rng.choice([1, 1, 2, 4])))}


def _draw_starts(rng: Random, graph: nx.Graph, ladders: dict[str, Ladder], count: int) -> list[Start]:
    """The streams leave one gateway, or take a few routes, or go anywhere."""
    pairs = [(a, b) for a in graph for b in graph if a < b]
    from_the_gateway = [pair for pair in pairs if pair[0] == "a"]
    pairs = rng.choice([from_the_gateway, from_the_gateway[-2:], rng.choices(pairs, k=3), pairs])
    weights, within_s = rng.choice(WEIGHTS), rng.uniform(min(count / 150, STARTS_S), STARTS_S)
    return [
        Start(round(rng.uniform(0, within_s), 3), f"s{n}", *rng.choice(pairs), kind, 0, rng.choice(weights))
        for n, kind in enumerate(rng.choices(list(ladders), k=count))
    ]


def _heavy_starts(rng: Random, crowd: list[Start], t: float) -> Iterator[Start]:
    """Draws streams that come late, and whose one upper layer may be worth those of many others."""
    for number, beside in enumerate(rng.sample(crowd, rng.choice([0, 0, 0, 1, 1, 2]))):
        weight = min(beside.weight * rng.choice([3, 10, 30, 1000]), 1e6)
        yield Start(t, f"heavy{number}", beside.home, beside.to, "heavy", 0, weight)


def _changes(rng: Random, crowd: list[Start], ladders: dict[str, Ladder], t: float) -> Iterator[StreamEvent]:
    """Some of the crowd have their caps lifted at this time, or are capped, or stop."""
    change = rng.choice([None, None, "lift", "lift", "cap", "stop"])
    for start in rng.sample(crowd, rng.choice([1, len(crowd) // 5, len(crowd) // 2])) if change else ():
        at, rates = round(t + rng.random(), 3), [kbps for kbps, _ in ladders[start.ladder]]
        if change == "lift":
            yield Cap(round(start.t + 3, 3), start.stream, rates[0])
        kbps = rng.choice(rates) if change == "cap" else None
        yield Stop(at, start.stream) if change == "stop" else Cap(at, start.stream, kbps)


def _draw_links(
    rng: Random, graph: nx.Graph, ladders: dict[str, Ladder], starts: list[Start], changed_at: float
) -> Iterator[Link]:
    """Each link has a channel of its own and room for every base layer, and often for only a few upper layers."""
    bases: Counter[frozenset[str]] = Counter()
    tops: Counter[frozenset[str]] = Counter()
    for start in starts:
        for hop in pairwise(nx.shortest_path(graph, start.home, start.to)):
            bases[frozenset(hop)] += math.ceil(ladders[start.ladder][0][0])
            tops[frozenset(hop)] += math.ceil(ladders[start.ladder][-1][0])
    is_tight, part, has_a_step = rng.random() < 0.5, rng.uniform(0.03, 0.6), rng.random() < 0.2
    for channel, (a, b) in enumerate(graph.edges, 1):
        base, upper = bases[frozenset((a, b))], tops[frozenset((a, b))] - bases[frozenset((a, b))]
        spare = rng.uniform(3000, 16000) if is_tight else 100 + upper * part * rng.uniform(0.8, 1.25)
        steps = [(0.0, round((base / 0.9 + spare) / 1000, 2))]
        if has_a_step and rng.random() < 0.5:
            steps.append((changed_at, round((base / 0.9 + spare * rng.choice([0.4, 0.8, 2])) / 1000, 2)))
        yield Link(a, b, channel, 1, tuple(steps))
