"""Plays a scenario, or chaos, under the rules of preemption that lost. See ../preemption-is-a-state.md.

python journal/experiments/preemption_rules.py VARIANT SCENARIO.json
python journal/experiments/preemption_rules.py VARIANT FIRST_SEED RUNS
"""

import sys
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from airfare.protocol.constants import MAX_LOAD, RESUME_LIMIT
from airfare.protocol.guarding import guard, transit
from airfare.protocol.guarding.flow import Flow
from airfare.protocol.kernel import preemption
from airfare.protocol.wire import Obstacle
from airfare_lab import chaos, scenario
from airfare_lab.audit import audit
from airfare_lab.simulator import Simulation


def ours():
    """The product's rule."""


def prefix():
    """A stream that does not fit still takes its room, so that all below it go too."""

    def runs(ranked):
        load, verdicts = 0.0, []
        for paths in ranked:
            verdicts += [load + base.airtime <= (RESUME_LIMIT if base.preempted else MAX_LOAD) for base in paths]
            load += max(base.contending for base in paths)
        return verdicts

    preemption.runs = runs


def each_group_alone():
    """A preempted stream goes on contending in the groups that have room for it."""
    state = Flow.state

    def contending(flow, *place):
        told = state(flow, *place)
        return replace(told, contends=told.contends or flow.obstacle is Obstacle.PREEMPTED)

    Flow.state = contending


def no_orphans():
    """A seat beyond a break goes with its flow."""
    transit.SEAT_S = -10


def no_probation():
    """A newcomer counts against others at once."""
    guard.c.WORSENED_S = float("inf")
    guard._worsens_the_air = lambda old, new: True


variant, *arguments = sys.argv[1:]
globals()[variant]()
if len(arguments) == 1:
    plan = scenario.load(Path(arguments[0]))
    verdict = audit(plan, Simulation(plan).finish(), cores=1, optimum=False)
    broken = {promise: len(breaches) for promise, breaches in verdict.broken.items()}
    print(variant, plan.seed, verdict.figures.served, verdict.figures.outages, broken)
else:
    first, runs = map(int, arguments)
    print(variant, Counter(promise for seed in range(first, first + runs) for promise in chaos.run(seed).broken))
