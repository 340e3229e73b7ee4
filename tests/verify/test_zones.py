"""The model of zones can fail: it notices the lack of each rule that it states for itself."""

import pytest

from verify.explorer import explore
from verify.zones import Flaw, cases


@pytest.mark.slow
@pytest.mark.parametrize("flaw", Flaw, ids=lambda flaw: flaw.name.lower())
def test_the_model_overloads_a_group_with_a_flaw_in_the_rules(flaw):
    failures = (explore(case).failure for case in cases(quick=True, flaw=flaw))
    assert next(filter(None, failures)).reason == "the group is overloaded"
