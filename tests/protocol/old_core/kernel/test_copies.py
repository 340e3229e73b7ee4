import pytest

from airfare.protocol.kernel.copies import (
    SERIAL_WINDOW,
    cautious_budget,
    cautious_capacity,
    cautious_hearing,
    is_hidden,
)
from airfare.protocol.wire import Capacity


def believed(*copies):
    """Each copy is its kbps and its serial."""
    return cautious_capacity([Capacity(1, kbps, serial=serial) for kbps, serial in copies]).kbps


def test_the_highest_budget_counts():
    assert cautious_budget([200, 900, 0]) == 900


def test_the_lowest_capacity_counts_and_a_link_is_down_only_if_all_say_so():
    assert believed((9000, 0), (0, 0), (4000, 0)) == 4000
    assert believed((9000, 1), (0, 2)) == 9000
    assert believed((0, 0)) == believed((0, 0), (0, 0)) == 0


@pytest.mark.parametrize("later", [1, SERIAL_WINDOW - 1])
def test_the_newest_capacity_counts(later):
    assert believed((4000, 1), (9000, 1 + later)) == 9000
    assert believed((4000, 1 + later), (9000, 1)) == 4000


def test_a_capacity_from_before_a_restart_or_without_a_serial_is_never_taken_for_out_of_date():
    assert believed((4000, 7), (9000, 7 + SERIAL_WINDOW)) == 4000
    assert believed((4000, 0), (9000, 7)) == 4000


def test_any_word_that_two_relays_hear_each_other_counts():
    assert cautious_hearing([(3, 1), (), (2, 3)]) == (1, 2, 3)


def test_a_link_is_hidden_from_a_guard_that_reads_neither_end():
    assert [is_hidden(ends, {1, 2}) for ends in [(1, 5), (5, 2), (5, 6)]] == [False, False, True]
