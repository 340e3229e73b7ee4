"""Three busy links fade deeply within half a second, in a valley whose 24 relays are all short of processor time."""

import math
from collections import Counter
from itertools import pairwise
from random import Random

import networkx as nx
import pytest
from msgspec.structs import replace

from airfare.model.stream import Result
from airfare.protocol.speed import most_streams_at
from airfare_lab.audit import check
from airfare_lab.generate import generate
from airfare_lab.generate.mesh import scaled
from airfare_lab.scenario import Start
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import replies


def valley(seed, event_s, slow_from):
    """A server takes about 0.16 ms for an event."""
    rng, scenario = Random(seed), generate("calm", seed=seed, relays=24, streams=60, duration_s=24, channels=3)
    graph = nx.Graph([(each.a, each.b, {"weight": each.cost}) for each in scenario.links])
    paths = (nx.shortest_path(graph, each.home, each.to, "weight") for each in scenario.events if type(each) is Start)
    uses = Counter(frozenset(ends) for path in paths for ends in pairwise(path))
    fading = rng.sample([ends for ends, _ in uses.most_common(8)], 3)
    links = tuple(
        scaled(each, 18 + rng.random() / 2, 24, rng.uniform(0.03, 0.3)) if {each.a, each.b} in fading else each
        for each in scenario.links
    )
    scenario = replace(scenario, links=links)
    slow = tuple(SlowProcessor(site.id, begin=slow_from, event_s=event_s) for site in scenario.relays)
    return scenario, Simulation(scenario, Hazards(processors=slow)).finish()


@pytest.mark.slow
@pytest.mark.parametrize("seed", [10, 15, 8])
@pytest.mark.parametrize("slowness", [13, 20, 32])
def test_slow_relays_take_only_the_streams_that_they_can_preempt_within_2_s(slowness, seed):
    scenario, lines = valley(seed, slowness * 0.00016, slow_from=-math.inf)
    assert check(scenario, lines).keys() <= {"refusal", "answer"}
    assert sum(reply.result is Result.OK for reply in replies(lines)) >= most_streams_at(1 / slowness) - 2


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each preemption takes each relay's time")
def test_relays_that_slow_down_to_10_ms_an_event_after_their_admissions_preempt_within_2_s():
    assert not any("overload" in check(*valley(seed, 0.01, slow_from=15)) for seed in (10, 15, 8))
