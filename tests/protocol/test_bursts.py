"""More starts at once than fit, in both directions along a backbone, so that each holds what another waits for."""

from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from airfare.lab.audit import check
from airfare.lab.simulator import Simulation
from airfare.model.stream import Result, Why
from airfare.protocol.ports import Answer
from tests.protocol.meshes import link, mesh, start

RELAYS = "abcdefgh"


def burst(seed):
    """The reason for each refusal, and the broken promises."""
    rng = Random(seed)
    links = [replace(link(a + b, rng.uniform(5, 9)), channel=ord(a) // 2) for a, b in pairwise(RELAYS)]
    starts = [
        start(rng.uniform(0, 4), "".join(rng.sample(RELAYS, 2)), f"s{n}", "news", priority=int(rng.random() < 0.2))
        for n in range(100)
    ]
    simulation, reasons = Simulation(mesh(links, *sorted(starts, key=lambda each: each.t), duration_s=15)), []

    def watch(_, output):
        if isinstance(output, Answer) and output.reply.result is Result.REFUSED:
            reasons.append(output.reply.cause.why)

    simulation.watch(watch)
    lines = simulation.finish()
    return reasons, check(simulation.scenario, lines)


@pytest.mark.parametrize("seed", range(12))
def test_starts_that_block_each_other_are_all_decided_on_their_merits(seed):
    reasons, broken = burst(seed)
    assert (set(reasons), broken) == ({Why.FULL}, {})
