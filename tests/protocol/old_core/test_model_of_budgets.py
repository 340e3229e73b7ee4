import pytest

from airfare.protocol.kernel import budget as kernel
from verify.budget import Race, hearing_of, patterns
from verify.explorer import explore


def test_every_pattern_of_hearing_is_counted_once():
    """By Burnside's lemma, less those in which a link has no conflict."""
    assert (len(patterns(2)), len(patterns(3))) == (11, 740)


@pytest.mark.slow
def test_the_model_catches_guards_that_read_before_their_receivers_have_stored(monkeypatch):
    for step in (kernel.awaits_read, kernel.begin_read, kernel.end_read):
        monkeypatch.setattr(kernel, step.__name__, lambda budget, stored, step=step: step(budget, budget.number))
    ring = Race(3, hearing_of("aB", "bC", "cA"), most=1, announcements=3, crashes=0)
    assert explore(ring).failure.reason == "two guards have taken the same air"
