from airfare.protocol.kernel.copies import cautious_budget, cautious_capacity, cautious_hearing, is_hidden


def test_the_highest_budget_counts():
    assert cautious_budget([200, 900, 0]) == 900


def test_the_lowest_capacity_counts_and_a_link_is_down_only_if_all_say_so():
    assert cautious_capacity([9000, 0, 4000]) == 4000
    assert cautious_capacity([0, 0]) == 0


def test_any_word_that_two_relays_hear_each_other_counts():
    assert cautious_hearing([(3, 1), (), (2, 3)]) == (1, 2, 3)


def test_a_link_is_hidden_from_a_guard_that_reads_neither_end():
    assert [is_hidden(ends, {1, 2}) for ends in [(1, 5), (5, 2), (5, 6)]] == [False, False, True]
