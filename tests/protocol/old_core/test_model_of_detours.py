"""The model of silent neighbours can fail: it notices each way to get the rule wrong."""

import pytest

from verify.detours import Flaw, cases
from verify.explorer import explore


@pytest.mark.parametrize("flaw", Flaw, ids=lambda flaw: flaw.name.lower())
def test_the_model_lets_both_links_go_on_with_a_flaw_in_the_rule(flaw):
    failures = (explore(case).failure for case in cases(quick=False, flaw=flaw))
    assert next(filter(None, failures)).reason == "both links go on"
