"""The model of zones can fail: it notices the lack of each rule that it states for itself."""

import pytest

from verify.explorer import explore
from verify.zones import Flaw, Rivals, cases, rules


def test_the_roll_that_the_model_asks_accepts_a_silent_rivals_partner():
    """Otherwise the cases in which partners answer would pass without trying that rule."""
    hearing = Rivals("AB", owners=(0, 1), stewards=2, faults=0).hearing
    assert not rules.is_cleared(hearing, link=0, answered=frozenset())
    assert rules.is_cleared(hearing, link=0, answered=frozenset([2]))


@pytest.mark.slow
@pytest.mark.parametrize("flaw", Flaw, ids=lambda flaw: flaw.name.lower())
def test_the_model_overloads_a_group_with_a_flaw_in_the_rules(flaw):
    failures = (explore(case).failure for case in cases(quick=True, flaw=flaw))
    assert next(filter(None, failures)).reason == "the group is overloaded"
