"""Long routes whose last hops share a channel. Those hops fade, or hear each other for the first time. No relay fails.

A cut must then cross a whole route, and the rivals' stewards may know nothing of each other beforehand.
"""

from itertools import combinations, pairwise
from random import Random

from airfare.model.stream import PROMISED_HOPS
from airfare_lab.chaos.timetable import STEADY_STATE_S
from airfare_lab.chaos.workload import USUAL
from airfare_lab.scenario import Control, Hearing, Link, Scenario, Site, Start

SEEDS = range(8 * 10**10, 9 * 10**10)
"""For these seeds, chaos draws such a mesh."""
SHARED_CHANNEL = 1
AMPLE_MBPS = 4000


def draw_far_rivals(seed: int) -> Scenario:
    rng = Random(f"{seed}/far rivals")
    names = rng.sample([f"r{n:02}" for n in range(100)], 100)
    gateway, count, each = names.pop(), rng.choice([2, 2, 3, 4]), rng.choice([3, 6, 12, 27])
    lengths = [rng.choice([PROMISED_HOPS, PROMISED_HOPS, rng.randint(2, PROMISED_HOPS)]) for _ in range(count)]
    routes = [[gateway, *(names.pop() for _ in range(hops))] for hops in lengths]
    changed_at, are_strangers = round(rng.uniform(25, 35), 2), rng.random() < 0.5
    duration_s = round(changed_at + STEADY_STATE_S, 2)
    mbps = round(each * rng.choice([rng.uniform(0.6, 1), rng.uniform(1.5, 4)]) * (1 if are_strangers else count), 2)
    faded = [] if are_strangers else rng.sample(routes, rng.choice([1, 1, count]))
    links: list[Link] = []
    for route in routes:
        *feeders, last = pairwise(route)
        links += [Link(a, b, 10 + len(links) + n, 1, ((0, AMPLE_MBPS),)) for n, (a, b) in enumerate(feeders)]
        fade = [(changed_at, round(mbps * rng.choice([0.2, 0.4, 0.4, 0.7]), 2))] if route in faded else []
        links.append(Link(*last, SHARED_CHANNEL, 1, ((0, mbps), *fade)))
    spans = ((changed_at, duration_s),) if are_strangers else None
    starts = [
        Start(round(rng.uniform(0, 8), 3), f"{route[-1]}-{n}", gateway, route[-1], "usual", rng.choice([0, 0, 0, 1]))
        for route in routes
        for n in range(rng.choice([each, each, max(each // 4, 1)]))
    ]
    return Scenario(
        name=f"chaos {seed}: {count} far rivals that {'meet' if are_strangers else 'fade'}",
        seed=seed,
        duration_s=duration_s,
        control=Control(rng.choice([150, 150, 90]), 0, rng.choice([0, 0, 0.01])),
        relays=tuple(Site(name) for name in dict.fromkeys(name for route in routes for name in route)),
        links=tuple(links),
        hears=tuple(
            Hearing(rng.choice(one[-2:]), rng.choice(other[-2:]), SHARED_CHANNEL, spans)
            for one, other in combinations(routes, 2)
        ),
        ladders={"usual": USUAL},
        events=tuple(sorted(starts, key=lambda start: start.t)),
    )
