"""Cuts the power to 60 rooftops, of which one stays dark, and counts the live homes that are stuck 30 s later.

    python journal/experiments/power_cuts.py FIRST_SEED TRIALS [--one-of-two]

Half of the relays have a stream. A home is stuck if it has a live neighbour, and cannot have a new start decided.
`--one-of-two` tries the other quorum for two replicas: a write needs one, and a restart both.
"""

import sys
from multiprocessing import Pool
from random import Random

from msgspec.structs import replace

from airfare.model import stream
from airfare_lab.generate.presets import generate
from airfare_lab.scenario import Crash, Restart, Start
from airfare_lab.simulator import Simulation

LADDER = ((100, 50.0),)
CUT_AT, PATIENCE_S = 4, 30


def trial(seed: int) -> tuple[int, float]:
    """How many homes are stuck, and how long after the cut the last of the others was ready."""
    rng = Random(seed)
    scenario = generate("calm", seed=seed, relays=60, streams=1)
    names = [site.id for site in scenario.relays]
    dark = rng.choice(names)
    neighbours = {name: [] for name in names}
    for link in scenario.links:
        neighbours[link.a].append(link.b)
        neighbours[link.b].append(link.a)
    events = [Start(0, f"s-{home}", home, rng.choice(neighbours[home]), "flat") for home in rng.sample(names, 30)]
    events += [Crash(CUT_AT, name) for name in names]
    events += [Restart(round(CUT_AT + rng.uniform(3, 8), 1), name) for name in names if name != dark]
    events.sort(key=lambda event: event.t)
    simulation = Simulation(replace(scenario, ladders={"flat": LADDER}, events=tuple(events)))

    live = {name: [other for other in neighbours[name] if other != dark] for name in names if name != dark}
    waiting = {name for name, others in live.items() if others}
    last_ready_s = 0.0
    for after_s in range(9, PATIENCE_S - 2):
        simulation.run_until(CUT_AT + after_s)
        if ready := {name for name in waiting if simulation.relay(name).ready}:
            waiting, last_ready_s = waiting - ready, after_s
    results = {}
    for name, others in live.items():
        if others:
            probe = stream.Start(stream.Stream("probe", others[0], LADDER, asked_at=2e9))
            results[name] = stream.Result.UNAVAILABLE
            simulation.hosts[name].ask(probe, lambda reply, name=name: results.update({name: reply.result}))
    simulation.run_until(CUT_AT + PATIENCE_S + 5)
    return sum(result is stream.Result.UNAVAILABLE for result in results.values()), last_ready_s


if __name__ == "__main__":
    if "--one-of-two" in sys.argv:
        from airfare.protocol.ledger import quorum

        quorum.write_quorum = lambda replicas: (replicas + 1) // 2
    first, count = map(int, sys.argv[1:3])
    with Pool(3) as pool:
        outcomes = pool.map(trial, range(first, first + count))
    stuck = [homes for homes, _ in outcomes if homes]
    waits = sorted(wait for _, wait in outcomes)
    print(f"{len(stuck)} of {count} power cuts left a home stuck, {sum(stuck)} homes in all")
    print(f"the last home that came back was ready after {waits[count // 2]} s in the median, {waits[-1]} s at worst")
