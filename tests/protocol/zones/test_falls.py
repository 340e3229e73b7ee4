"""A sample of the meshes of `falls`, in which far senders must make room in time whatever else goes wrong."""

import pytest
from msgspec.structs import replace

from airfare_lab.audit import check
from airfare_lab.simulator import Simulation
from tests.protocol.zones.falls import broken, draw


@pytest.mark.parametrize("seed", [29, 55])
@pytest.mark.parametrize("trouble", ["none", "death"])
def test_a_guard_allows_for_a_load_that_has_risen_since_its_far_stewards_last_news(seed, trouble):
    assert not broken(seed, trouble)


@pytest.mark.parametrize("trouble", ["none", "pause"])
def test_no_stream_gives_way_at_a_far_steward_for_one_that_a_stand_in_has_stopped_in_time(trouble):
    assert not broken(7022, trouble)


@pytest.mark.parametrize("seed", [7067, 7072])
def test_an_overload_ends_in_time_although_the_steward_dies_with_a_late_preemption_on_its_way(seed):
    assert "overload" not in broken(seed, "death")


def test_a_stand_in_makes_room_for_a_straggler_before_it_leaves_office():
    assert "overload" not in broken(9332, "pause")


def test_an_overload_ends_in_time_although_the_steward_dies_and_every_sender_is_five_slow_hops_away():
    scenario, hazards = draw(12021, "death")
    for each in (replace(scenario, seed=seed) for seed in range(12)):
        assert "overload" not in check(each, Simulation(each, hazards).finish())


@pytest.mark.parametrize(("seed", "trouble"), [(21031, "none"), (21099, "second fall")])
def test_an_overload_ends_in_time_although_the_steward_is_too_far_from_the_fade_to_stop_a_far_rival(seed, trouble):
    assert "overload" not in broken(seed, trouble)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it dates both from the first fall")
def test_a_stand_in_dates_an_overload_of_base_layers_from_the_deep_fall_and_not_from_a_slight_one_before_it():
    assert "overload" not in broken(720772, "second fall")


def test_a_raise_that_crosses_a_slight_fall_is_cut_in_time():
    assert "overload" not in broken(21042, "second fall")


@pytest.mark.slow
@pytest.mark.parametrize("trouble", ["none", "death", "second fall"])
@pytest.mark.parametrize("seed", range(12))
def test_no_overload_outlasts_2_s(seed, trouble):
    assert "overload" not in broken(seed, trouble)
