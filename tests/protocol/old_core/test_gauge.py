"""The firm capacity that a link's guard publishes."""

from random import Random

import pytest

from airfare.protocol.constants import FIRM_S, STEADY_CAPACITY_S, WOBBLE
from airfare.protocol.policy.deals.gauge import Gauge


def firm_capacities(readings):
    """The readings are a second apart."""
    gauge, firm = Gauge(), []
    for now, kbps in enumerate(readings):
        gauge.read(now, kbps)
        firm.append(gauge.firm_kbps)
    return firm


def test_a_link_that_does_not_wobble_is_counted_on_in_full():
    assert set(firm_capacities([10_000] * 40)) == {10_000}


def test_a_link_that_has_stopped_wobbling_is_counted_on_in_full_again():
    firm = firm_capacities([10_000, 10_100] * 20 + [10_000] * int(FIRM_S + 1))
    assert firm[39] < 10_000 == firm[-1]


def test_a_link_that_fades_has_no_firm_capacity_until_it_is_steady():
    firm = firm_capacities([10_000, 9_000] * 5 + [8_000] * 10)
    assert firm[1:] == [0] * int(9 + STEADY_CAPACITY_S) + [8_000] * int(10 - STEADY_CAPACITY_S)


@pytest.mark.parametrize("seed", range(20))
def test_in_steady_state_it_is_one_figure_that_is_safe_and_no_less_than_the_optimum_gets(seed):
    rng = Random(seed)
    before = [rng.randint(9_900, 10_300)] * rng.randrange(1, 9)
    steady_state = [rng.randint(10_000, 10_200) for _ in range(100)]
    (firm,) = set(firm_capacities(before + steady_state)[len(before) + 25 :])
    assert int(min(steady_state) / WOBBLE) <= firm <= min(steady_state)
