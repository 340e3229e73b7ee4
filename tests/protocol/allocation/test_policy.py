"""The layer that a sender chooses at its path's price."""

from airfare.protocol.allocation.policy import DEFAULT_POLICY
from tests.protocol.allocation.bench import Bench

PRICES = [1.02**n for n in range(-300, 300)]


def terms_of(ladder):
    bench = Bench()
    bench.link("ab", 10_000)
    return bench.start("ab", ladder).terms


def test_a_sender_keeps_a_layer_at_a_price_at_which_it_would_not_ask_for_it():
    terms = terms_of(((500, 40.0), (1000, 80.0)))
    choices = [tuple(DEFAULT_POLICY.choose(terms, price, had) for had in (1, 2)) for price in PRICES]
    assert list(dict.fromkeys(choices)) == [(2, 2), (1, 2), (1, 1)]


def test_a_sender_steps_down_past_a_layer_that_is_worth_having_only_for_those_above_it():
    terms = terms_of(((500, 40.0), (900, 40.5), (2000, 80.0)))
    assert {DEFAULT_POLICY.choose(terms, price, 3) for price in PRICES} == {1, 3}
