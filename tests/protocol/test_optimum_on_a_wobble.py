"""The optimum at a wobbling link's lowest capacity, with no further margin."""

from random import Random

import pytest

from tests.protocol.meshes import kept_promises, link, mesh, rates, start
from tests.protocol.still_meshes import lowest_share_of_the_optimum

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


def two_large_layers(at_45_s):
    """The larger is 9% better. Only one fits, and at 9.9 Mbps only the smaller."""
    mbps = {t: (10.0, 10.05)[t % 2] for t in range(55)} | {45: at_45_s}
    ladders = {"larger": ((500, 40.0), (8950, 90.0)), "smaller": ((500, 40.0), (8000, 84.0))}
    links = [link("ab", 100), link("bc", tuple(mbps.items()), channel=2)]
    return mesh(links, *[start(2, "ac", name, name) for name in ladders], ladders=ladders, duration_s=55)


def test_the_better_of_two_layers_is_granted_if_it_fits_at_every_reading():
    simulation, _ = kept_promises(two_large_layers(at_45_s=10.05))
    assert simulation.grant("larger").kbps == 8950


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/utility-stayed-low-on-wobbling-links.md"
)
def test_utility_does_not_dip_at_a_late_reading_under_the_floor_of_a_wobble():
    assert lowest_share_of_the_optimum(two_large_layers(at_45_s=9.9)) > 0.95
