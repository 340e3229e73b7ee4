"""Fresh runs of chaos in which a stream is preempted although it fits beside those that outrank it."""

import pytest

from airfare_lab.chaos import run

SEEDS = 83807103, 50083009087, 50083025077, 100083027069, 83729020


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is not traced")
def test_no_stream_that_fits_is_preempted():
    for seed in SEEDS:
        assert "preemption" not in run(seed).broken
