"""Busy trunks: dozens of streams of a few kinds share some constant links, and no relay fails.

They test the promise about the optimum where prices do worst, with uneven steps, long ladders and unequal weights.
"""

import math
from itertools import accumulate, pairwise
from random import Random

from airfare.model.ladder import MAX_LAYERS, Ladder
from airfare_lab.chaos.timetable import STEADY_STATE_S
from airfare_lab.scenario import Control, Link, Scenario, Site, Start

FIRST_SEED = 10**12
"""Chaos draws a busy trunk for every seed from this one on."""
STARTS_S = 6.0  # all the streams start within this time


def draw_trunk(seed: int) -> Scenario:
    rng = Random(f"{seed}/trunk")
    relays = "abcd"[: rng.choice([2, 2, 2, 3, 3, 4])]
    ladders = {f"kind{n}": draw_ladder(rng) for n in range(rng.randint(2, 6))}
    starts = _draw_starts(rng, relays, ladders)
    links = [
        Link(a, b, channel, 1, ((0, _draw_mbps(rng, [ladders[s.ladder] for s in starts if s.home <= a < s.to])),))
        for channel, (a, b) in enumerate(pairwise(relays), 1)
    ]
    return Scenario(
        name=f"chaos {seed}: a trunk of {len(starts)} streams",
        seed=seed,
        duration_s=STARTS_S + STEADY_STATE_S + 6,
        control=Control(*rng.choice([(150, 20), (150, 20), (40, 10)]), rng.choice([0, 0.01])),
        relays=tuple(map(Site, relays)),
        links=tuple(links),
        ladders=ladders,
        events=tuple(sorted(starts, key=lambda start: start.t)),
    )


def draw_ladder(rng: Random) -> Ladder:
    """Draws a long ladder of fine steps that flattens out, or a short one whose steps differ widely."""
    if rng.random() < 0.25:
        layers, span, knee = rng.randint(12, MAX_LAYERS), rng.uniform(4, 16), rng.uniform(4, 16)
        return tuple(
            (round(500 * span ** (n / (layers - 1))), round(95 - 45 * math.exp(-n / knee), 3)) for n in range(layers)
        )
    above, widest_kbps = range(rng.choice([1, 1, 2, 4])), rng.choice([1000, 2500, 5000])
    kbps = accumulate([500, *(rng.randint(100, widest_kbps) for _ in above)])
    quality = accumulate([rng.randint(20, 60), *(rng.randint(1, 50) for _ in above)])
    return tuple(zip(kbps, map(float, quality), strict=True))


def _draw_starts(rng: Random, relays: str, ladders: dict[str, Ladder]) -> list[Start]:
    """Each kind starts at its own time, so that a better kind may find the air already taken."""
    begins = {kind: rng.uniform(0, STARTS_S - 1) for kind in ladders}
    weights = {kind: rng.choice([1.0, 1.0, 0.2, 5.0]) for kind in ladders}
    spread = rng.choice([0, 0, 1])
    starts = []
    for number in range(rng.randint(48, 120)):
        kind = rng.choice(list(ladders))
        home, to = (relays[0], relays[-1]) if rng.random() < 0.5 else sorted(rng.sample(relays, 2))
        weight = round(weights[kind] * rng.lognormvariate(0, spread), 4)
        starts.append(Start(round(begins[kind] + rng.random(), 3), f"s{number}", home, to, kind, 0, weight))
    return starts


def _draw_mbps(rng: Random, ladders: list[Ladder]) -> float:
    """Draws a capacity with room for every base layer, and for a part of the upper layers."""
    bases, tops = sum(ladder[0][0] for ladder in ladders), sum(ladder[-1][0] for ladder in ladders)
    return round((bases / 0.9 + rng.uniform(0.03, 0.7) * (tops - bases)) / 1000 + 0.1, 2)
