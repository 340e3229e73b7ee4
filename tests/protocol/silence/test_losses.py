"""A few of the random runs of `losses.py`, which plays thousands when it is run as a program."""

import pytest

from tests.protocol.silence.losses import LATENESS, UNAVOIDABLE_IF_CUT, broken_promises


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 13))
def test_random_losses_with_a_way_round_give_no_wrong_answer(seed):
    assert broken_promises(seed).keys() <= LATENESS


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 7))
def test_random_losses_of_under_35_s_with_few_ways_round_squeeze_no_start_in_and_refuse_none_that_fits(seed):
    assert broken_promises(seed, is_cut=True).keys() <= LATENESS | UNAVOIDABLE_IF_CUT
