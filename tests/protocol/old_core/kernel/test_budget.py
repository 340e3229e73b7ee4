"""The steps of a budget, one by one. `verify.budget` explores them together."""

import pytest

from airfare.protocol.kernel import budget as kernel
from airfare.protocol.kernel.budget import BudgetState, Round, RoundPhase


def raised(budget, kbps):
    return kernel.begin_round(kernel.announce(budget, kbps), budget.number + 1)


def read(budget, number):
    return kernel.end_read(kernel.begin_read(budget, number), number)


def echoed(kbps):
    return kernel.take_echo(read(raised(BudgetState(), kbps), 1), 1)


def phases(budget):
    return [each.phase for each in budget.rounds]


def test_a_raise_is_usable_after_the_guards_read_and_the_receivers_echo():
    assert echoed(500) == BudgetState(announced=500, number=1, echoed=500, informed=True)


def test_neither_the_read_nor_the_echo_is_enough_alone():
    written = raised(BudgetState(), 500)
    reading = kernel.begin_read(written, 1)
    assert kernel.take_echo(written, 1) == written
    assert kernel.take_echo(reading, 1) == reading
    assert kernel.take_echo(read(written, 1), 0) == read(written, 1)


def test_the_guard_reads_once_the_receiver_has_stored_the_round_and_only_once():
    budget = raised(raised(BudgetState(), 500), 900)
    assert not kernel.awaits_read(budget, 0)
    assert kernel.awaits_read(budget, 1)
    reading = kernel.begin_read(budget, 1)
    assert phases(reading) == [RoundPhase.READING, RoundPhase.WRITTEN]
    assert not kernel.awaits_read(reading, 1)
    assert kernel.awaits_read(reading, 2)


def test_a_read_serves_only_the_rounds_that_were_stored_when_it_began():
    budget = raised(raised(BudgetState(), 500), 900)
    assert phases(kernel.end_read(budget, 2)) == [RoundPhase.WRITTEN, RoundPhase.WRITTEN]
    both_reading = kernel.begin_read(kernel.begin_read(budget, 1), 2)
    assert phases(kernel.end_read(both_reading, 1)) == [RoundPhase.READ, RoundPhase.READING]


def test_an_echo_ends_its_own_round_and_earlier_ones():
    budget = read(raised(raised(raised(BudgetState(), 100), 200), 300), 3)
    after = kernel.take_echo(budget, 2)
    assert (after.echoed, after.rounds) == (200, (Round(3, 300, RoundPhase.READ),))


def test_a_lower_budget_lowers_what_is_usable_and_what_is_under_way():
    budget = kernel.announce(raised(echoed(500), 900), 300)
    assert budget == BudgetState(300, 2, 300, True, (Round(2, 300, RoundPhase.WRITTEN),))


def test_a_round_is_needed_for_more_than_is_covered_and_to_learn_the_rivals():
    assert kernel.needs_round(BudgetState(), 0)
    assert [kernel.needs_round(echoed(500), kbps) for kbps in (500, 501)] == [False, True]
    under_way = raised(raised(raised(echoed(500), 600), 700), 900)
    assert [kernel.needs_round(under_way, kbps) for kbps in (900, 901)] == [False, True]


def test_starting_over_keeps_only_what_rivals_have_been_told():
    assert kernel.start_over(raised(echoed(500), 900)) == BudgetState(announced=900, number=2)


def test_the_invariants_are_asserted():
    with pytest.raises(AssertionError, match="never used twice"):
        kernel.begin_round(echoed(500), 1)
    with pytest.raises(AssertionError, match="more is usable"):
        kernel.begin_round(BudgetState(announced=100, echoed=200), 1)


@pytest.mark.parametrize(
    ("usable", "reserved", "others", "room"),
    [
        (300, 100, [0.1], 200),  # the budget binds
        (900, 100, [0.2, 0.45], 400),  # the fullest group binds
        (900, 600, [0.45], 0),  # it already reserves more than fits
        (900, 0, [], 0),  # its groups are not known
    ],
)
def test_headroom_is_within_the_budget_and_beside_the_rivals(usable, reserved, others, room):
    assert kernel.headroom(usable, reserved, 1000, others) == pytest.approx(room, abs=1e-6)
