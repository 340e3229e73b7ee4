import pytest

from airfare.radio.capacity.readings import Counters, Meter, Reading


@pytest.mark.parametrize("leap", [Counters(100, 2**32 - 1, 0), Counters(2**40, 5, 0), Counters(100, 5, 2**32 - 1)])
def test_a_station_counter_that_leaps_shows_no_loss_and_no_queue(leap):
    assert Meter(0, Counters(100, 5, 0)).read(0.1, leap) == Reading(0, 0, 0)
