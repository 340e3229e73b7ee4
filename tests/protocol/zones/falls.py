"""Draws small meshes in which a link falls beside far senders, while one more thing goes wrong.

`python -m tests.protocol.zones.falls FIRST COUNT [TROUBLE...]` plays that many seeds of each trouble.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise, product
from os import sched_getaffinity
from random import Random

import networkx as nx

from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import link, mesh, start

TROUBLES = "none", "death", "loss", "pause", "second fall"
FALL_AT = 14.0
LADDERS = {f"flat{kbps}": ((kbps, 50.0),) for kbps in (500, 800, 1200)} | {
    "fine": tuple((500 + 250 * n, 50 + 12 * n**0.5) for n in range(12))
}


def draw(seed, trouble):
    """The relays of a tree share a channel, whose steward is `s`. Each stream comes to it by a way of its own."""
    rng = Random(seed)
    names = "abcdef"[: rng.randint(3, 6)]
    tree = nx.Graph([(name, rng.choice(names[max(n - 2, 0) : n])) for n, name in enumerate(names) if n])
    nx.add_path(tree, [rng.choice(names), *"qr"[: rng.randint(0, 2)], "s"])
    ends = [*names, "s"] if rng.random() < 0.3 else names
    kinds = list(LADDERS) if rng.random() < 0.5 else [*LADDERS, "fine", "fine", "fine"]
    links, starts, base_kbps = [link("s" + leaf, channel=20 + n) for n, leaf in enumerate("xyz")], [], Counter()
    for n in range(rng.randint(2, 4)):
        path, ladder = nx.shortest_path(tree, *rng.sample(ends, 2))[:3], rng.choice(kinds)
        way = [*[f"w{n}{hop}" for hop in range(rng.choice([0, 2, 4, 5, 8 - len(path), 8 - len(path)]))], path[0]]
        links += [link(pair, 100, channel=30 + 10 * n + hop) for hop, pair in enumerate(pairwise(way))]
        starts.append(start(3 + rng.random(), (way[0], path[-1]), f"s{n}", ladder))
        base_kbps.update(dict.fromkeys(map(frozenset, pairwise(path)), LADDERS[ladder][0][0]))
    mbps = base_kbps.total() / 1000 / rng.uniform(0.4, 0.88)
    fading, at = rng.choice(list(base_kbps)), FALL_AT + rng.random()
    low = max(mbps * rng.choice([0.95, 0.9, 0.7, 0.5, 0.4, 0.3]), base_kbps[fading] / 1000 / rng.uniform(0.6, 1.1))
    steps = [(0, mbps), (at, min(low, 0.95 * mbps))]
    if trouble == "second fall":
        steps[1:] = (at, 0.93 * mbps), (at + rng.uniform(0.2, 1.4), min(low, 0.8 * mbps))
        steps[1:1] = [(t, mbps * (1 + t % 2 / 30)) for t in range(1, int(FALL_AT) - 1)] * rng.randint(0, 1)
    links += [link(pair, tuple(steps) if frozenset(pair) == fading else mbps) for pair in tree.edges]
    begin, losses, faults = at + rng.uniform(-0.3, 0.6), (), []
    if trouble == "death":
        faults = [Crash(begin, "s")]
    elif trouble == "loss":
        losses = (OneWayLoss(*rng.sample(rng.choice(list(tree.edges)), 2), begin, begin + rng.uniform(0.3, 0.9), 1),)
    elif trouble == "pause":
        paused = rng.choice(list(tree))
        faults = [Pause(begin, paused), Resume(begin + rng.uniform(0.3, 1), paused)]
    control = Control(rng.choice([100, 140, 150, 150, 160]), 20, rng.choice([0, 0.01, 0.05]))
    scenario = mesh(links, *starts, *faults, ladders=LADDERS, control=control, duration_s=FALL_AT + 5, seed=seed)
    return scenario, Hazards(losses=losses)


def broken(seed, trouble):
    scenario, hazards = draw(seed, trouble)
    return check(scenario, Simulation(scenario, hazards).finish())


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:3])
    runs, counts = list(product(range(first, first + count), sys.argv[3:] or TROUBLES)), Counter()
    with ProcessPoolExecutor(len(sched_getaffinity(0))) as pool:
        for run, breaches in zip(runs, pool.map(broken, *zip(*runs, strict=True)), strict=True):
            counts.update((run[1], promise) for promise in breaches)
            for promise, cases in breaches.items():
                print(*run, promise, cases[0].what, sep=" | ", flush=True)
    print(sorted(counts.items()))
