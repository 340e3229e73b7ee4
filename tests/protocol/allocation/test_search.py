"""What a steward gives out in still air, against an exact solver."""

from dataclasses import replace
from itertools import accumulate, pairwise
from random import Random
from string import ascii_letters

import numpy as np
import pytest
from scipy.sparse import csr_array

from airfare_lab.audit.optimum import Problem, solve
from tests.protocol.allocation.bench import Bench

BASE_KBPS = 50


def draw_ladder(rng):
    """It has any shape, and what its layers are worth differs widely from one ladder to the next."""
    scale = rng.choice([0.03, 0.3, 0.3, 0.3, 3])
    steps = [(rng.randrange(100, 3000), scale * rng.random() ** 2) for _ in range(rng.choice([1, 2, 4, 4, 12]))]
    return tuple(accumulate(steps, lambda low, step: (low[0] + step[0], low[1] + step[1]), initial=(BASE_KBPS, 10.0)))


def share_of_optimum(rng, streams, hops):
    """The links form a chain, in which each two that meet are a group."""
    bench, relays, ladders, paths = Bench(), ascii_letters[: hops + 1], [], []
    links = [bench.link(a + b, rng.uniform(4_000, 4_000 + 12_000 * streams / hops)) for a, b in pairwise(relays)]
    for _ in range(streams):
        first = rng.randrange(hops)
        ladders.append(ladders[-1] if ladders and rng.random() < 0.2 else draw_ladder(rng))
        paths.append(bench.start(relays[first : first + rng.randint(2, 6)], ladders[-1]))
    bench.run(30)

    groups = list(pairwise(links)) or [links]
    airtime = csr_array([[sum(1 / link.kbps for link in group if link in p.links) for p in paths] for group in groups])
    rates = [np.array(ladder)[:, 0] for ladder in ladders]
    utilities = [np.log(np.array(ladder)[:, 1] / ladder[0][1]) for ladder in ladders]
    assert (airtime @ np.array([path.terms.kbps(path.sending) for path in paths])).max() <= 0.95 + 1e-9
    best = solve(Problem(rates, utilities, airtime, 0.95)).bound
    utility = sum(each[path.sending - 1] for each, path in zip(utilities, paths, strict=True))
    return utility / best if best > 1e-9 else 1


@pytest.mark.slow
@pytest.mark.parametrize(("streams", "hops"), [(2, 1), (6, 3), (20, 1), (20, 12), (60, 20)])
def test_layers_of_any_shape_fit_and_are_close_to_the_optimum(streams, hops):
    assert min(share_of_optimum(Random(seed), streams, hops) for seed in range(10)) > 0.98


@pytest.mark.parametrize("seed", range(6))
def test_a_path_that_leaves_the_books_for_an_instant_while_its_stamps_change_keeps_its_layers(seed):
    rng, bench = Random(seed), Bench()
    bench.link("ab", 6000)
    paths = [bench.start("ab", draw_ladder(rng)) for _ in range(3)]
    bench.run(30)
    for old in paths:
        new, layers = replace(old, reserved=0), old.sending
        bench.stop(old)
        bench.change(new)
        for _ in range(10):
            bench.run(0.1)
            assert new.sending == layers


def test_a_price_that_was_lowered_for_a_layer_falls_further_when_another_zone_raises_its_own():
    bench = Bench()
    bench.link("ab", 3000)
    facts = bench.start("ab"), bench.start("ab")
    bench.run(20)
    path = bench.allocator._zone.paths[facts[0]]
    offered = 1000 * path.highest_price
    bench.change(facts[0], rent=offered / 4)
    bench.run(0.1)
    assert 1000 * path.highest_price == pytest.approx(0.75 * offered) != offered
