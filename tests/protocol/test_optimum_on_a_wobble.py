"""The optimum at a wobbling link's lowest capacity, with no further margin."""

import pytest

from tests.protocol.meshes import kept_promises, link, mesh, start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/mends-of-the-deals.md")
def test_a_layer_that_fits_at_the_bottom_of_a_wobble_is_granted():
    """It takes 94.9% of the link there."""
    capacities = tuple((t, 4.25 * (1.008 if t % 2 else 0.992)) for t in range(60))
    ladders = {"two": ((500, 50.0), (4000, 90.0))}
    simulation, _ = kept_promises(
        mesh([link("ab", capacities)], start(10, "ab", ladder="two"), ladders=ladders, duration_s=50)
    )
    assert simulation.grant("s").kbps == 4000
