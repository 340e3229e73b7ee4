"""How deep a chain of ranks comes back within 10 s. See ../a-second-reading.md.

python journal/experiments/chain_of_ranks.py STREAMS HOPS SEED

Each stream shares its first link with the stream below it, and its last with the one above. Those links all fade, and
then come back together with room for one stream each.
"""

import sys

from airfare_lab.audit import check
from airfare_lab.scenario import Control, Link, Scenario, Site, Start
from airfare_lab.simulator import Simulation

SHARED = (0, 10), (5, 0.3), (18, 0.8)
ROOMY = ((0, 40),)


def chain(streams: int, hops: int, seed: int) -> Scenario:
    stride = hops - 1
    count = streams * stride + 1
    links = [Link(f"r{n}", f"r{n + 1}", n, 1, ROOMY if n % stride else SHARED) for n in range(count)]
    starts = [Start(0, f"s{n}", f"r{n * stride + hops}", f"r{n * stride}", "flat", -n) for n in range(streams)]
    return Scenario(
        seed=seed,
        duration_s=31,
        control=Control(170, 10, 0.05, 0.01),
        relays=tuple(Site(f"r{n}") for n in range(count + 1)),
        links=tuple(links),
        ladders={"flat": ((500, 50.0),)},
        events=tuple(starts),
    )


if __name__ == "__main__":
    scenario = chain(*map(int, sys.argv[1:]))
    for promise, breaches in check(scenario, Simulation(scenario).finish()).items():
        for breach in breaches:
            print(promise, breach.t, breach.what)
