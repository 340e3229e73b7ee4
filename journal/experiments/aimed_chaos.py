"""Plays small random meshes that are aimed at one rare failure each. See ../what-chaos-found.md.

python journal/experiments/aimed_chaos.py rush|heal|stutter FIRST_SEED RUNS
"""

import sys
from collections import Counter
from itertools import combinations, pairwise
from multiprocessing import Pool
from random import Random

from msgspec.structs import replace

from airfare_lab.audit import check
from airfare_lab.scenario import (
    Control,
    Crash,
    Heal,
    Hearing,
    Link,
    Partition,
    Pause,
    Resume,
    Scenario,
    Site,
    Start,
    Stop,
)
from airfare_lab.simulator import Simulation

LADDERS = {"usual": ((500, 55.0), (1000, 70.0), (2000, 82.0)), "small": ((64, 50.0),)}
DELAYS = [(150, 20), (180, 0), (20, 160), (40, 10), (0, 2)]


def scenario(rng, seed, links, events, duration_s):
    relays = tuple(map(Site, sorted({end for link in links for end in (link.a, link.b)})))
    control = Control(*rng.choice(DELAYS), rng.choice([0, 0.01, 0.05]))
    events = tuple(sorted(events, key=lambda event: event.t))
    usual = {"seed": seed, "duration_s": duration_s, "control": control, "ladders": LADDERS}
    return Scenario(relays=relays, links=tuple(links), events=events, **usual)


def rush(rng, seed):
    """Streams take each other's places in constant air, while idle relays start streams of the lowest rank."""
    pairs = list(combinations("abcde", 2)) if rng.random() < 0.5 else list(pairwise("abcde"))
    links = [Link(a, b, 1, 1, ((0, round(rng.uniform(3, 6), 2)),)) for a, b in pairs]
    routes, events = [rng.sample("abc", 2) for _ in range(2)], []
    for number in range(30):
        t = round(rng.uniform(0, 9), 2)
        events += [Start(t, f"s{number}", *rng.choice(routes), "usual"), Stop(t + rng.uniform(1, 4), f"s{number}")]
    events += [Start(rng.uniform(1, 7), f"low{home}", home, to, "small", -1) for home, to in ("de", "ed")]
    return scenario(rng, seed, links, events, 12)


def heal(rng, seed):
    """Both sides of a partition admit streams of high rank, which no longer fit beside the old ones once it heals."""
    links = [Link(a, b, 1, 1, ((0, 1.7),)) for a, b in ("ab", "cd")]
    hears = (Hearing(rng.choice("ab"), rng.choice("cd"), 1),)
    healed_at = rng.uniform(7, 14)
    events = [Start(0, "old", "a", "b", "usual"), Partition(5, ("a", "b")), Heal(healed_at)]
    for number, ends in enumerate(["ab", "cd", "cd"]):
        events.append(Start(healed_at - rng.uniform(0.1, 2), f"s{number}", *ends, "usual", priority=1))
    return replace(scenario(rng, seed, links, events, 20), hears=hears)


def stutter(rng, seed):
    """A relay of a path is paused again and again, just after its next hop has been lost."""
    path = "abcdefghi"[: rng.choice([2, 3, 4, 6])]
    links = [Link(a, b, channel, 1, ((0, 40),)) for channel, (a, b) in enumerate(pairwise(path))]
    hop, t = rng.choice([0, rng.randrange(len(path) - 1)]), 6 + rng.random()
    events = [
        Start(0, "s", "a", path[-1], "usual"),
        rng.choice([Crash(t, path[hop + 1]), Partition(t, tuple(path[: hop + 1]))]),
    ]
    for _ in range(rng.randint(1, 5)):
        t += rng.uniform(0.01, 0.6)
        events += [Pause(t, path[hop]), Resume(t := t + rng.uniform(0.2, 1.1), path[hop])]
    return scenario(rng, seed, links, events, 16)


def run(seed):
    plan = globals()[sys.argv[1]](Random(seed), seed)
    return seed, check(plan, Simulation(plan).finish())


if __name__ == "__main__":
    first, runs = map(int, sys.argv[2:])
    failed = Counter()
    with Pool(4) as pool:
        for seed, broken in pool.imap(run, range(first, first + runs), 5):
            failed.update(broken.keys())
            for cases in broken.values():
                print(seed, cases[0])
    print(dict(failed), "of", runs)
