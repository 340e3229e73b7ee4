"""The optimum at a wobbling link's lowest capacity, with no further margin."""

from random import Random

import pytest

from tests.protocol.meshes import kept_promises, link, mesh, rates, start

LADDERS = {"two": ((500, 50.0), (4000, 90.0))}


def play(factors, *more_links):
    """The upper layer takes 94.9% of the first link when that is at 0.992 of its mean."""
    links = [link("ab", tuple((t, 4.25 * factor) for t, factor in enumerate(factors))), *more_links]
    return kept_promises(mesh(links, start(10, ("a", links[-1].b), ladder="two"), ladders=LADDERS, duration_s=60))


@pytest.mark.parametrize("more_links", [(), (link("bc", 4.3, channel=2),)], ids=["one zone", "a pool"])
def test_a_layer_that_fits_at_the_bottom_of_a_wobble_is_granted(more_links):
    simulation, lines = play([0.992, 1.008] * 30, *more_links)
    assert simulation.grant("s").kbps == 4000
    assert not [rate for rate in rates(lines, "s") if 40 < rate.t < 60]


def test_a_reading_under_the_floor_of_a_wobble_takes_the_layer_for_good():
    _, lines = play([0.992, 1.008] * 22 + [0.989, 1.008] + [0.992, 1.008] * 7)
    assert [rate.kbps for rate in rates(lines, "s") if 40 < rate.t < 60] == [500]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/utility-stayed-low-on-wobbling-links.md"
)
def test_a_layer_that_fits_at_the_bottom_of_a_random_wobble_is_granted():
    rng = Random(1)
    simulation, _ = play([rng.uniform(0.992, 1.008) for _ in range(60)])
    assert simulation.grant("s").kbps == 4000
