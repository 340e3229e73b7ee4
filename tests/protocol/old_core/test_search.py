"""The search for a deal, against an exact solver."""

from itertools import accumulate
from random import Random

import numpy as np
import pytest
from scipy.sparse import csr_array

from airfare.model.ladder import MAX_LAYERS
from airfare.protocol.constants import MAX_CLAIMS, MAX_PAGES, STAKES_PER_PAGE
from airfare.protocol.policy.deals.pages import claim_pages, read_claim
from airfare.protocol.policy.deals.search import search
from airfare.protocol.transport.feed import DELTA_ROOM
from airfare.protocol.wire import MAX_STAKE_BPS, ROLLS, Claim, Filed, Stake, encode
from airfare.protocol.wire.deals import MAX_DOUBLINGS
from airfare_lab.audit.optimum import Problem, solve


def draw_claims(rng, streams, groups):
    """Ladders of any shape, with weights far apart, and some streams alike."""
    claims, rooms = [], [rng.uniform(2_000, 2_000 + 6_000 * streams / groups) for _ in range(groups)]
    for stream in range(streams):
        first, weight = rng.randrange(groups), rng.choice([0.1, 1, 1, 1, 10])
        steps = [(rng.randrange(100, 3000), weight * rng.random() ** 2) for _ in range(rng.choice([1, 2, 4, 4, 12]))]
        layers = ((0, 0.0), *accumulate(steps, lambda low, step: (low[0] + step[0], low[1] + step[1])))
        crossed = range(groups)[first : first + rng.randint(1, 5)]
        stakes = tuple(Stake(n, 0, int(rooms[n] * rng.uniform(300, 1000))) for n in crossed)
        if claims and rng.random() < 0.2:
            layers, stakes = claims[-1].layers, claims[-1].stakes
        claims.append(Claim(stream, (0, 0), layers, stakes))
    return claims


def dealt(claims):
    steps = search(claims)
    while True:
        try:
            next(steps)
        except StopIteration as done:
            return done.value


def share_of_optimum(claims):
    cells = [(1000 / stake.bps, stake.group, claim.stream) for claim in claims for stake in claim.stakes]
    shares, rows, columns = zip(*cells, strict=True)
    airtime = csr_array((shares, (np.int32(rows), np.int32(columns))))
    ladders = [np.array(claim.layers) for claim in claims]
    best = solve(Problem([each[:, 0] for each in ladders], [each[:, 1] for each in ladders], airtime, 1.0))
    chosen = np.array([ladders[stream][layers - 1] for stream, layers in sorted(dealt(claims).items())])
    assert (airtime @ chosen[:, 0]).max() <= 1 + 1e-12
    return chosen[:, 1].sum() / best.bound if best.bound > 1e-9 else 1


@pytest.mark.slow
@pytest.mark.parametrize(("streams", "groups"), [(2, 1), (6, 3), (20, 1), (20, 12), (60, 20)])
def test_a_deal_fits_and_is_close_to_the_optimum(streams, groups):
    assert min(share_of_optimum(draw_claims(Random(seed), streams, groups)) for seed in range(10)) > 0.98


def test_the_largest_claim_travels_in_pages_that_each_fit_in_a_datagram():
    stakes = tuple(Stake(2**32 - n, ROLLS - 1, MAX_STAKE_BPS) for n in range(MAX_PAGES * STAKES_PER_PAGE, 0, -1))
    claim = Claim(2**32 - 1, (2**52, 2**52), tuple((n / 10, n / 10) for n in range(MAX_LAYERS)), stakes, MAX_LAYERS)
    pages = {page.key: page for page in claim_pages(MAX_CLAIMS, claim)}
    assert max(len(encode(page)) for page in pages.values()) <= DELTA_ROOM
    assert read_claim(pages, MAX_CLAIMS) == claim
    del pages[max(pages)]
    assert read_claim(pages, MAX_CLAIMS) is None


def test_a_page_of_doubled_stakes_fits_in_a_datagram_too():
    stakes = tuple(Stake(2**32 - n, ROLLS - 1, MAX_STAKE_BPS, MAX_DOUBLINGS) for n in range(STAKES_PER_PAGE, 0, -1))
    claim = Claim(2**32 - 1, (2**52, 2**52), tuple((n / 10, n / 10) for n in range(MAX_LAYERS)), stakes, MAX_LAYERS)
    assert len(encode(Filed(MAX_CLAIMS, claim, MAX_PAGES - 1, more=True))) <= DELTA_ROOM


@pytest.mark.parametrize(
    ("layers", "groups"),
    [
        (((0, 0),), [1]),
        (((1, 0), (2, 1)), [1]),
        (((0, 0), (2, 1), (1, 2)), [1]),
        (((0, 0), (1, 1)), [1, 1]),
    ],
)
def test_a_claim_that_could_not_be_dealt_is_no_claim(layers, groups):
    with pytest.raises(ValueError, match="not a"):
        Claim(1, (0, 0), layers, tuple(Stake(group, 0, 1) for group in groups))
