"""How far must a steady state look? On paper, from the layers that prices had reached 6 s into it.

    PYTHONPATH=. python journal/experiments/neighbourhoods.py FIRST_SEED RUNS

Each round, every neighbourhood is solved exactly with all other streams fixed, and the best plans that share no group
are carried out. The meshes are those of `tests/outside`, with no faults. The last line is the protocol itself.
"""

import random
import sys
from multiprocessing import Pool

import msgspec
import numpy as np
from scipy.sparse import csr_array

from airfare_lab.audit.optimum import Problem, solve
from airfare_lab.audit.run import Run
from airfare_lab.audit.utility import problem_at
from airfare_lab.scenario import Scenario
from airfare_lab.simulator import simulate
from tests.outside.valley import draw_valley

STEADY_STATE_FROM_S, END_S, ROUNDS = 19, 62, 3


def draw(seed):
    rng = random.Random(seed)
    size = rng.choice([8, 16, 24, 24, 24, 40])
    valley = draw_valley(rng, size, reroutes=False)
    streams, ladders, events = int(size * rng.uniform(2, 6)), {}, []
    for n in range(streams):
        home = rng.choice(valley.relays)
        to = rng.choice([to for to, route in sorted(valley.routes[home].items()) if 1 <= len(route) - 1 <= 7])
        base = rng.choice([500, 500, 1000, 1500])
        rates = [base, *sorted(rng.sample(range(base + 250, 8001, 250), rng.randint(0, 5)))]
        if rng.random() < 0.4:
            rates = rates[: rng.randint(1, len(rates))]
        half, name = rng.uniform(200, 900), f"s{n}"
        ladders[name] = [(kbps, round(100 * kbps / (kbps + half), 2)) for kbps in rates]
        start = {"do": "start", "stream": name, "from": home, "to": to, "ladder": name, "weight": rng.choice([1, 1, 2])}
        events.append({"t": round(n * 8 / streams, 2)} | start)
    for k, n in enumerate(rng.sample(range(streams), min(20, streams // 6))):
        events.append({"t": round(17 + k / 10, 2), "do": "stop", "stream": f"s{n}"})
    return msgspec.convert(
        valley.scenario(seed) | {"ladders": ladders, "events": events, "duration_s": END_S}, Scenario
    )


class Paper:
    def __init__(self, problem):
        airtime = problem.airtime.toarray()
        room = (0.95 - airtime @ [kbps[0] for kbps in problem.kbps]).clip(0) + 1e-9
        shares, extras = airtime / room[:, None], [kbps - kbps[0] for kbps in problem.kbps]
        self.kbps = [kbps[kbps * shares[:, n].max() <= 1] for n, kbps in enumerate(extras)]
        self.utility = [values[: len(kbps)] for values, kbps in zip(problem.utility, self.kbps, strict=True)]
        top = np.array([kbps[-1] for kbps in self.kbps])
        self.shares = shares[shares @ top > 1] * (top > 0)

    def value(self, layers):
        return sum(values[layer] for values, layer in zip(self.utility, layers, strict=True))

    def improve(self, layers, neighbourhoods):
        layers = np.where(self.shares.any(0), layers, [len(kbps) - 1 for kbps in self.kbps])
        plans, taken = [self._plan(layers, streams) for streams in neighbourhoods], np.zeros(len(self.shares), bool)
        result = layers.copy()
        for plan in sorted(plans, key=self.value, reverse=True):
            groups = self.shares[:, plan != layers].any(1)
            if not (groups & taken).any():
                result += plan - layers
            taken |= groups
        return result

    def _plan(self, layers, streams):
        others = [0 if n in streams else kbps[layers[n]] for n, kbps in enumerate(self.kbps)]
        shares = csr_array(self.shares[:, streams] / (1 - self.shares @ others).clip(1e-9)[:, None])
        plan = layers.copy()
        plan[streams] = solve(
            Problem(*([it[n] for n in streams] for it in (self.kbps, self.utility)), shares, 1)
        ).layers
        return plan


def measure(seed):
    scenario = draw(seed)
    run = Run(scenario, simulate(scenario, 1))
    problem, flows = problem_at(run, END_S - 1), [flow for flow in run.flows if flow.on.at(END_S - 1)]
    paper, best = Paper(problem), solve(problem).bound or 1

    def layers_at(t):
        return [kbps.searchsorted(flow.forwarded[0].at(t)) for flow, kbps in zip(flows, problem.kbps, strict=True)]

    member = paper.shares > 0
    scopes = {"one group": member, "one stream's groups": member.T @ member}
    values = {"prices": paper.value(layers_at(STEADY_STATE_FROM_S + 6))}
    for name, rows in scopes.items():
        layers, sets = layers_at(STEADY_STATE_FROM_S + 6), {tuple(np.flatnonzero(row)) for row in rows if row.any()}
        for round_ in range(1, ROUNDS + 1):
            layers = paper.improve(layers, map(list, sorted(sets)))
            values[f"{name}, round {round_}"] = paper.value(layers)
    values["the protocol"] = paper.value(layers_at(END_S - 1))
    return {name: value / best for name, value in values.items()}


if __name__ == "__main__":
    first, runs = map(int, sys.argv[1:])
    with Pool() as pool:
        results = pool.map(measure, range(first, first + runs), 1)
    for name in results[0]:
        shares = np.array([result[name] for result in results])
        print(f"{name:30} mean {shares.mean():.4f}  least {shares.min():.3f}  under 95%: {(shares < 0.95).sum()}")
