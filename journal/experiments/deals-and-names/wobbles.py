"""Counts the runs in which a wobbling link, near the size of one large layer, breaks a promise.

.venv/bin/python -m journal.experiments.deals-and-names.wobbles
"""

from random import Random

from airfare_lab.audit import Audit
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start

LADDERS = {"small": ((500, 50.0), (1000, 60.0)), "large": ((500, 30.0), (3500, 70.0))}
STARTS = start(0, "ab", "small", "small"), start(0, "ab", "large", "large")

broken = granted = 0
for rng in map(Random, range(40)):
    mean = rng.uniform(4.21, 4.28)
    times = range(0, 120, rng.choice([1, 3]))
    mbps = tuple((t, mean * (1 + max(-0.0099, min(0.0099, rng.gauss(0, 0.004))))) for t in times)
    scenario = mesh([link("ab", mbps)], *STARTS, ladders=LADDERS, duration_s=120)
    simulation = Simulation(scenario)
    broken += bool(Audit(scenario, simulation.finish(), cores=1).verdict.broken)
    granted += simulation.grant("large").kbps > 500
print(f"{broken} of 40 broke a promise, and {granted} ended with the large layer")
