"""Writes an evening on one flat channel with no hubs, which is the worst ground for stewards.

    flat.py TOOLS OUT SEED      (TOOLS has an independent generator and judge)
"""

import json
import math
import sys

sys.path.insert(0, sys.argv[1])
import valley


def flat(rng, size):
    side = round(math.sqrt(size))
    spots = [(round(200 * (i % side) + rng.uniform(-35, 35)), round(200 * (i // side) + rng.uniform(-35, 35))) for i in range(size)]
    links, hears = [], []
    for a in range(size):
        for b in range(a + 1, size):
            metres = math.dist(spots[a], spots[b])
            mbps = round(min(120, max(12, 50 * (200 / metres) ** 1.5 * rng.lognormal(0, 0.25))), 1)
            if metres < valley.LINK_M:
                links.append({"a": a, "b": b, "channel": 1, "cost": round(10000 / mbps) + 25, "mbps": mbps})
            elif metres < valley.HEAR_M:
                hears.append({"a": a, "b": b, "channel": 1})
    gateways = rng.choice(size, 6, replace=False).tolist()
    return spots, links, hears, [(relay, gateway, 0) for relay in range(size) for gateway in gateways if relay != gateway]


scenario = valley.make("evening", int(sys.argv[3]), 144, 40, mesh=flat)
scenario["duration_s"], scenario["events"] = 80, [event for event in scenario["events"] if event["t"] < 68]
with open(sys.argv[2], "w") as file:
    json.dump(scenario, file)
