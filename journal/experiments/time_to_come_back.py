"""How long a stream takes to come back once its route is whole, beyond one round trip. See ../coming-back-in-time.md.

python -m journal.experiments.time_to_come_back
"""

from itertools import pairwise, product
from statistics import fmean

from airfare.model.stream import State
from airfare_lab.scenario import Control, Crash, Heal, Partition, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start

HOP_S = 0.16


def excess_s(fault: str, hops: int, at: int, down_s: float, seed: int) -> float:
    """The fault is at relay `at` of the path, or on the link after it. The last three links share a channel."""
    path, begin = "abcdefghi"[: hops + 1], 15 + 0.137 * seed
    end = begin + down_s
    links = [link("av", channel=20), link("aw", channel=21)]
    for n, ends in enumerate(pairwise(path)):
        mbps = ((0, 40), (begin, 0), (end, 40)) if (fault, at) == ("link", n) else 40
        links.append(link(ends, mbps, channel=1 if n >= hops - 3 else n + 2))
    events = {
        "link": [],
        "partition": [Partition(begin, tuple(path[at + 1 :])), Heal(end)],
        "crash": [Crash(begin, path[at]), Restart(end, path[at])],
        "pause": [Pause(begin, path[at]), Resume(end, path[at])],
    }[fault]
    stream = start(0, (path[0], path[-1]), ladder="news")
    scenario = mesh(links, stream, *events, duration_s=end + 10, seed=seed, control=Control(150, 20, 0.01))
    grants = rates(Simulation(scenario).finish(), "s")
    return next(grant.t for grant in grants if grant.t > end and grant.state is State.ACTIVE) - end - 2 * hops * HOP_S


if __name__ == "__main__":
    for fault, at_home in [("link", False), ("partition", False), *product(("crash", "pause"), (False, True))]:
        cells = []
        for hops, down_s in product((2, 4, 7), (4, 20)):
            places = [0] if at_home else range(1, hops + 1) if fault in ("crash", "pause") else range(hops)
            times = [excess_s(fault, hops, at, down_s, seed) for at in places for seed in range(4)]
            cells.append(f"{fmean(times):.2f} ({max(times):.2f})")
        print("|", fault + " of the home" * at_home, "|", " | ".join(cells), "|")
