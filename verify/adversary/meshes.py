"""Small meshes in which there is always air to compete for."""

from collections.abc import Iterator
from itertools import combinations
from random import Random

from airfare_lab.scenario import Cap, Control, Crash, Event, Hearing, Link, Restart, Scenario, Site, Start, Stop

MEDDLING_S, DURATION_S = 30, 50
LADDERS: dict[str, tuple[tuple[float, float], ...]] = {
    "steps": ((50, 20.0), (300, 50.0), (600, 80.0)),
    "leap": ((50, 20.0), (400, 90.0)),
    "flat": ((400, 50.0),),
}


def scenario_of(seed: int) -> Scenario:
    rng = Random(seed)
    links, hears, routes = rng.choice([*[_rival_links] * 5, _tree])(rng)
    relays = sorted({end for link in links for end in (link.a, link.b)})
    events = [*_viewers(rng, routes), *_crashes(rng, relays)]
    return Scenario(
        relays=tuple(map(Site, relays)),
        links=tuple(links),
        hears=tuple(hears),
        ladders=LADDERS,
        events=tuple(sorted(events, key=lambda event: event.t)),
        control=Control(rng.choice([2, 20, 60]), rng.choice([0, 20]), rng.choice([0, 0.03])),
        duration_s=DURATION_S,
        seed=seed,
    )


def _rival_links(rng: Random) -> tuple[list[Link], list[Hearing], list[str]]:
    """Two or three links, each pair of which conflicts through only one pair of ends."""
    pairs = ["aA", "bB", "cC"][: rng.choice([2, 2, 3])]
    hears = [Hearing(rng.choice(one), rng.choice(other), 1) for one, other in combinations(pairs, 2)]
    return [Link(pair[0], pair[1], 1, 1, ((0, 0.4 * len(pairs)),)) for pair in pairs], hears, pairs


def _tree(rng: Random) -> tuple[list[Link], list[Hearing], list[str]]:
    relays = "abcdefg"
    pairs = [rng.choice(relays[max(n - 2, 0) : n]) + relays[n] for n in range(1, len(relays))]
    links = [Link(pair[0], pair[1], rng.choice([1, 1, 1, 2]), 1, ((0, rng.uniform(1.2, 3)),)) for pair in pairs]
    hears = [Hearing(a, b, 1) for a, b in combinations(relays, 2) if rng.random() < 0.1]
    return links, hears, ["".join(rng.sample(relays, 2)) for _ in range(4)]


def _viewers(rng: Random, routes: list[str]) -> Iterator[Event]:
    """Each route has a lasting stream whose cap comes and goes, so that there is always air to compete for."""
    for number, route in enumerate(routes):
        name, t = f"lasting {number}", rng.uniform(0, 2)
        yield Start(t, name, route[0], route[1], rng.choice(["steps", "leap"]))
        while (t := t + rng.uniform(0.5, 6)) < MEDDLING_S:
            yield Cap(t, name, 50)
            yield Cap(t := t + rng.uniform(0.1, 2), name, None)
    for number in range(rng.choice([0, 0, 4])):
        name, t, route = f"passing {number}", rng.uniform(0, MEDDLING_S), rng.choice(routes)
        yield Start(t, name, route[0], route[1], rng.choice(list(LADDERS)))
        yield Stop(t + rng.uniform(1, 8), name)


def _crashes(rng: Random, relays: list[str]) -> Iterator[Event]:
    for relay in rng.sample(relays, rng.choice([0, 0, 1, 3])):
        t = rng.uniform(3, MEDDLING_S - 5)
        yield Crash(t, relay)
        yield Restart(t + rng.choice([0.02, 0.3, 1, 4]), relay)
