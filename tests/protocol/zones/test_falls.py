"""A sample of the meshes of `falls`, in which far senders must make room in time whatever else goes wrong."""

import pytest

from tests.protocol.zones.falls import broken


@pytest.mark.parametrize("seed", [29, 55])
@pytest.mark.parametrize("trouble", ["none", "death"])
def test_a_guard_allows_for_a_load_that_has_risen_since_its_far_stewards_last_news(seed, trouble):
    assert not broken(seed, trouble)


@pytest.mark.slow
@pytest.mark.parametrize("trouble", ["none", "death", "second fall"])
@pytest.mark.parametrize("seed", range(12))
def test_no_overload_outlasts_2_s(seed, trouble):
    assert "overload" not in broken(seed, trouble)
