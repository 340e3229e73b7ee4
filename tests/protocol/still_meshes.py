"""Random meshes of several zones, in which nothing changes once their streams have started."""

import math
from itertools import combinations, pairwise
from random import Random

from airfare_lab.audit.run import Run
from airfare_lab.audit.utility import Utility
from airfare_lab.scenario import Control, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start

USUAL = ((500, 55.0), (1000, 70.0), (2000, 82.0), (4000, 91.0), (8000, 96.0))
FINE = tuple((round(400 * 1.1**n), 40 + 53 * math.log(n + 1, 32)) for n in range(32))


def draw_ladder(rng):
    """It has two to 32 layers, which are either evenly spaced on a concave curve, or anywhere."""
    layers = rng.choice([2, 2, 3, 4, 5, 10, 32])
    if rng.random() < 0.5:
        return tuple((round(500 * 16 ** (n / (layers - 1))), 40 + 55 * n / (layers - 1)) for n in range(layers))
    rates = [500, *sorted(rng.sample(range(700, 8001, 100), layers - 1))]
    return tuple(zip(rates, map(float, sorted(rng.sample(range(30, 98), layers))), strict=True))


def still_mesh(seed, relays=(7, 14), streams=(6, 16)):
    """Each relay has a link to the nearest of those before it. They share one channel, or three, or have one each."""
    rng = Random(seed)
    places = {f"r{n}": (n + rng.uniform(-2, 2), rng.uniform(0, 3)) for n in range(rng.randint(*relays))}
    names, count = list(places), rng.randint(*streams)
    channels = rng.choice([1, 3, len(names)])
    mbps = rng.uniform(0.7, 1.6) * max(count * min(1, 10 / len(names)), 5) * {1: 1.6, 3: 1}.get(channels, 0.7)
    links = []
    for n, name in enumerate(names[1:], 1):
        nearest = min(names[:n], key=lambda other: math.dist(places[name], places[other]))
        links.append(link((nearest, name), round(mbps * rng.uniform(0.6, 1.5), 2), channel=1 + n % channels))
    linked = {(each.a, each.b) for each in links}
    near = [pair for pair in combinations(names, 2) if math.dist(*map(places.get, pair)) < 1.5 and pair not in linked]
    ladders = {"usual": USUAL} | {f"l{n}": draw_ladder(rng) for n in range(rng.choice([0, 2, 5]))}
    weights = rng.choice([[1.0], [1 / 3, 1.0, 3.0], [0.01, 1.0, 1.0, 100.0]])
    starts = []
    for n in range(count):
        first = rng.randrange(len(names) - 1)
        ends = rng.sample([names[first], rng.choice(names[first + 1 : first + 8])], 2)
        starts.append(start(1 + 3 * n / count, ends, f"s{n}", rng.choice(list(ladders)), weight=rng.choice(weights)))
    hears = tuple(Hearing(*pair, 1) for pair in near if channels == 1)
    control = Control(rng.choice([5, 50, 150, 150]), 4, rng.choice([0, 0.01]))
    return mesh(links, *starts, ladders=ladders, hears=hears, control=control, duration_s=48, seed=seed)


def loops_of_large_layers():
    """Each link of a row is a zone. Large layers cross several of the same zones, so bargains form many loops."""
    rows = enumerate(zip(pairwise("abcdefg"), (16.15, 17.85, 21.82, 15.28, 14.75, 20.78), strict=True), 1)
    links = [link(ends, mbps, channel=channel) for channel, (ends, mbps) in rows]
    routes, fine = ("ae", "cg", "fb", "bd", "ce", "dc", "fd", "cg", "af", "ce", "ef", "bg", "ec"), (0, 2, 7, 11)
    starts = [start(0.2 + n / 5, ends, f"s{n}", "fine" if n in fine else "two") for n, ends in enumerate(routes)]
    ladders = {"fine": FINE, "two": ((500, 40.0), (4000, 90.0))}
    return mesh(links, *starts, ladders=ladders, control=Control(10, 0), duration_s=46)


def beside_too_many_zones_for_a_pool(scenario):
    """A row of 26 full zones leads on from its first stream. Their streams have too little weight to hide a loss."""
    first = scenario.events[0]
    row = [first.to, *[f"x{n:02}" for n in range(26)]]
    links = [link(ends, 5, channel=200 + n) for n, ends in enumerate(pairwise(row))]
    routes = zip([first.home, *row[2::2]], [*row[3::2], row[-1]], strict=False)
    starts = [start(1, ends, f"t{n}", "added", weight=0.02) for n, ends in enumerate(routes)]
    return _with(scenario, links, starts, ((10, 50.0), (3000, 90.0)))


def among_too_many_streams_for_a_pool(scenario):
    """220 small streams of little weight go the way of its first stream. Together they could take 8.8 Mbps."""
    first = scenario.events[0]
    starts = [start(1 + n / 100, (first.home, first.to), f"t{n}", "added", weight=0.001) for n in range(220)]
    return _with(scenario, [], starts, ((1, 50.0), (40, 90.0)))


def _with(scenario, links, starts, ladder):
    same = {key: getattr(scenario, key) for key in ("hears", "control", "duration_s", "seed")}
    ladders = scenario.ladders | {"added": ladder}
    return mesh([*scenario.links, *links], *scenario.events, *starts, ladders=ladders, **same)


def lowest_share_of_the_optimum(scenario, **options):
    """Returns it for the time from 30 s after the last answer, or None if the run ends sooner."""
    return Utility(Run(scenario, Simulation(scenario, **options).finish()), cores=1).calm_share()


def nearly_full_row(seed, count):
    """Each link of a row is a zone that base layers nearly fill, so that single layers matter even among many."""
    rng = Random(seed)
    relays = "abcdef"[: rng.randint(3, 6)]
    ladders = {"usual": USUAL, "two": ((500, 55.0), (4000, 91.0)), "odd": draw_ladder(rng)}
    kinds = rng.sample(sorted(ladders), rng.choice([1, 1, 3]))
    weights = rng.choice([[1], [1], [1, 1.5], [1] * 9 + [10]])
    routes = [sorted(rng.sample(relays, 2)) for _ in range(count)]
    starts = [
        start(1 + 3 * n / count, ends, f"s{n}", rng.choice(kinds), weight=rng.choice(weights))
        for n, ends in enumerate(routes)
    ]
    bases = {ends: sum(a <= ends[0] < b for a, b in routes) / 2 for ends in pairwise(relays)}
    links = [link(ends, round(bases[ends] / 0.9 + rng.uniform(5, 16), 2), channel=n) for n, ends in enumerate(bases, 1)]
    return mesh(links, *starts, ladders=ladders, control=Control(rng.choice([20, 150]), 0), duration_s=50)
