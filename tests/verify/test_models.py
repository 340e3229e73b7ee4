"""Every model, at its small bounds. `make verify` explores the full ones."""

import pytest

from verify.explorer import explore
from verify.models import MODELS, cases_of

CASES = [pytest.param(case, id=f"{model}: {case.name}") for model in MODELS for case in cases_of(model, quick=True)]


@pytest.mark.slow
@pytest.mark.parametrize("case", CASES)
def test_no_interleaving_breaks_an_invariant(case):
    failure = explore(case).failure
    assert failure is None, str(failure)
