"""A dense town, in which every zone touches others, on hops of 150 ms that lose 4% of the datagrams."""

import math
from itertools import combinations
from random import Random

import pytest

from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start

SIDE, CUT_AT, BACK_AT = 12, 14, 18


def town(seed):
    """Each quarter has a channel, and a hub with a link to the gateway. A quarter of the links use a second radio."""
    rng = Random(seed)
    spots = {f"r{n}": (n % SIDE + rng.gauss(0, 0.22), n // SIDE + rng.gauss(0, 0.22)) for n in range(SIDE**2)}
    hubs = {"r26": 1, "r33": 6, "r110": 11}
    hub_of = {roof: min(hubs, key=lambda hub: math.dist(spots[hub], spot)) for roof, spot in spots.items()}
    links, hears = [link(("g", hub), 250, channel=100 + n) for n, hub in enumerate(hubs)], []
    for a, b in combinations(spots, 2):
        distance, channel = math.dist(spots[a], spots[b]), hubs[hub_of[a]]
        if distance < 1.55:
            links.append(link((a, b), 55, channel=channel if hub_of[a] == hub_of[b] and rng.random() < 0.75 else 36))
        elif distance < 2 and channel == hubs[hub_of[b]]:
            since = rng.uniform(0, 2 * CUT_AT)
            hears.append(Hearing(a, b, channel, ((since, since + rng.uniform(1, 25)),) if rng.random() < 0.3 else None))
    roofs = [roof for roof in spots if roof not in hubs]
    starts = [start(rng.uniform(0, 5), ("g", rng.choice(roofs)), f"s{n}", "news") for n in range(50)]
    starts += [start(rng.uniform(0, 5), (rng.choice(roofs), "g"), f"upload{n}", "news") for n in range(10)]
    power_cut = [event for name in (*spots, "g") for event in (Crash(CUT_AT, name), Restart(BACK_AT, name, "kept"))]
    more = {"hears": tuple(hears), "control": Control(150, 20, 0.04), "fences": True, "seed": seed}
    return mesh(links, *starts, *power_cut, duration_s=BACK_AT + 14, **more)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="New stewards and their roll calls take too long.")
def test_a_towns_streams_resume_within_10_s_of_a_power_cut():
    for scenario in map(town, range(6)):
        assert "stall" not in check(scenario, Simulation(scenario).finish())
