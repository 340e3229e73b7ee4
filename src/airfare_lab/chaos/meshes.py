"""Generates small meshes of many shapes, with their capacities and interference."""

import math
from collections.abc import Callable
from itertools import combinations, pairwise
from random import Random

import networkx as nx

from airfare_lab.chaos.timetable import Span, Timetable
from airfare_lab.scenario import Hearing, Link, Site

MAX_RELAYS = 12

Factor = tuple[Span, float]
"""For a span, a link has this multiple of its usual capacity."""

SHAPES: dict[str, Callable[[int, Random], nx.Graph]] = {
    "chain": lambda n, _: nx.path_graph(n),
    "ring": lambda n, _: nx.cycle_graph(max(n, 3)),
    "star": lambda n, _: nx.star_graph(n - 1),
    "tree": lambda n, rng: nx.Graph((rng.randrange(max(0, k - 3), k), k) for k in range(1, n)),
    "grid": lambda n, _: nx.grid_2d_graph(2 + (n > 8), max(1, n // (2 + (n > 8)))),
    "clique": lambda n, _: nx.complete_graph(min(n, 5)),
    "dumbbell": lambda n, _: nx.barbell_graph(3, max(0, n - 6)),
    "islands": lambda n, _: nx.disjoint_union(nx.path_graph(max(2, n // 2)), nx.path_graph(max(2, n // 2))),
    "village": lambda n, rng: nx.compose(nx.path_graph(n), nx.gnm_random_graph(n, n // 2, seed=rng)),
}


def draw_mesh(rng: Random, crowded: bool) -> tuple[str, nx.Graph]:
    """Draws a topology. Relays are named at random, so that the order of their ids is unrelated to the shape."""
    shape = rng.choice(list(SHAPES))
    graph = SHAPES[shape](24 if crowded and shape == "star" else rng.randint(2, MAX_RELAYS), rng)
    names = rng.sample("abcdefghijklmnopqrstuvwxyz", len(graph))
    return shape, nx.relabel_nodes(graph, dict(zip(graph, names, strict=True)))


def sites(graph: nx.Graph) -> tuple[Site, ...]:
    turns = ((name, 2 * math.pi * k / len(graph)) for k, name in enumerate(graph))
    return tuple(Site(name, round(500 * math.cos(turn)), round(500 * math.sin(turn))) for name, turn in turns)


def draw_air(
    rng: Random, graph: nx.Graph, timetable: Timetable, steady: bool, crowded: bool, channels: tuple[int, ...] = ()
) -> tuple[tuple[Link, ...], tuple[Hearing, ...]]:
    """Draws links and hearing, with capacities that range from ample to only a few base layers for each group."""
    channels = channels or rng.choice([(1,), (1,), (1, 6), (1, 6, 11)])
    usual_mbps = rng.choice([3, 6, 12, 25, 50]) * (6 if crowded else 1)
    unrest = 0 if steady else rng.choice([0, 0.3, 0.3, 1])
    wobble = 0 if steady else rng.choice([0, 0, 0.002, 0.009])
    lopsidedness = rng.choice([0, 0, 0.2, 0.6])
    links = []
    for a, b in graph.edges:
        mbps = round(usual_mbps * rng.lognormvariate(0, 0.5), 2)
        factors = _weather(rng, timetable) if rng.random() < unrest else []
        if wobble and rng.random() < 0.6:
            factors += _wobble(rng, wobble, timetable.duration_s)
        if not steady and rng.random() < 0.04:  # the link comes up late, so its ends have not met before then
            factors.append(((0, round(timetable.moment(rng), 3)), 0))
        back = round(rng.lognormvariate(0, lopsidedness), 2)
        links.append(Link(a, b, rng.choice(channels), rng.randint(1, 4), _steps(mbps, factors), back))
    pairs = list(combinations(graph, 2))
    hears = tuple(
        Hearing(a, b, rng.choice(channels), None if steady or rng.random() < 0.4 else _flicker(rng, timetable))
        for a, b in rng.sample(pairs, min(len(pairs), rng.choice([0, 1, 3, len(graph)])))
    )
    return tuple(links), hears


def _weather(rng: Random, timetable: Timetable) -> list[Factor]:
    """Draws shadowing, deep fades and brief dips at any time, and outages during the acts."""
    factors: list[Factor] = []
    if rng.random() < 0.5:
        every_s = rng.choice([0.3, 1.0, 3.0])
        starts = [round(k * every_s, 3) for k in range(int(timetable.steady_from / every_s) + 1)]
        factors += [(span, rng.lognormvariate(0, 0.15)) for span in zip(starts, [*starts[1:], math.inf], strict=True)]
    for _ in range(rng.randint(0, 2)):
        begin = round(rng.uniform(1, timetable.steady_from), 3)
        end = round(begin + rng.expovariate(1 / 5), 3)
        factors.append(((begin, end if end < timetable.steady_from else math.inf), rng.uniform(0.1, 0.7)))
    for _ in range(rng.choice([0, 0, 1, 3])):
        end = round(rng.uniform(3, timetable.steady_from), 3)
        factors.append(((round(end - rng.choice([0.05, 0.12, 0.5, 1, 2]), 3), end), rng.uniform(0.02, 0.5)))
    if rng.random() < 0.3:
        factors.append((timetable.span(rng, 10), 0))
    return factors


def _wobble(rng: Random, by: float, duration_s: float) -> list[Factor]:
    """Draws small changes of capacity that continue through a steady state, as a real radio's estimate does."""
    starts = [0.0]
    while starts[-1] < duration_s:
        starts.append(round(starts[-1] + rng.uniform(0.5, 4), 3))
    return [(span, rng.uniform(1 - by, 1 + by)) for span in pairwise([*starts[:-1], math.inf])]


def _steps(mbps: float, factors: list[Factor]) -> tuple[tuple[float, float], ...]:
    times = sorted({0.0, *(t for span, _ in factors for t in span if t < math.inf)})
    return tuple((t, round(mbps * math.prod(by for (a, b), by in factors if a <= t < b), 3)) for t in times)


def _flicker(rng: Random, timetable: Timetable) -> tuple[Span, ...]:
    mean_s, edges = rng.choice([0.3, 2.0, 10.0]), [0.0] if rng.random() < 0.5 else []
    t = rng.expovariate(1 / mean_s)
    while t < timetable.steady_from:
        edges.append(round(t, 3))
        t += rng.expovariate(1 / mean_s)
    return tuple(zip(edges[::2], [*edges[1::2], timetable.duration_s], strict=False))
