"""Fades behind a bridged radio that reaches several relays, which count the bytes of each link."""

import pytest

from tests.radio.capacity.bridge import LADDER
from tests.radio.capacity.hub import Hub

BASE = LADDER[:1]


def faded(kbps, ladder, queue_bytes, **shape):
    hub = Hub([ladder, LADDER, LADDER], queue_bytes, **shape)
    hub.links[0].queue.kbps = kbps
    return hub


@pytest.mark.parametrize("queue_bytes", [8000, 60_000, 600_000])
@pytest.mark.parametrize(("kbps", "ladder"), [(100, BASE), (400, BASE), (400, LADDER), (480, BASE)])
def test_a_fade_under_one_stations_base_layer_ends_only_its_stream_within_2_s_and_for_good(kbps, ladder, queue_bytes):
    hub = faded(kbps, ladder, queue_bytes, is_shared=False)
    assert max(hub.run(40), default=0) < 2
    assert hub.rates == [0, 4000, 4000]
    hub.links[0].queue.kbps = 20_000
    hub.run(30)
    assert all(hub.rates)


@pytest.mark.parametrize("queue_bytes", [8000, 60_000, 600_000])
def test_a_station_that_sends_to_the_hub_finds_that_a_fade_is_its_own_after_one_cut(queue_bytes):
    hub = faded(400, BASE, queue_bytes, is_shared=False, is_upward=True)
    assert max(hub.run(40)) < 2.5
    assert hub.rates == [0, 4000, 4000]


def test_a_link_that_falls_short_by_2_percent_preempts_its_stream_before_a_long_queue_is_late():
    hub = faded(505, BASE, 60_000, is_shared=False)
    assert not hub.run(30) and hub.rates[0] == 0


@pytest.mark.parametrize("is_upward", [False, True])
@pytest.mark.parametrize(("kbps", "rates"), [(1200, [500, 500, 0]), (2000, [500, 500, 500])])
def test_a_fade_of_the_whole_channel_leaves_the_base_layers_that_fit(kbps, rates, is_upward):
    hub = faded(kbps, LADDER, 60_000, is_shared=True, is_upward=is_upward)
    assert max(hub.run(60)) < 2
    assert hub.rates == rates


def test_a_lasting_fade_that_leaves_room_for_some_upper_layers_costs_packets_only_once():
    assert max(faded(6000, LADDER, 60_000, is_shared=True).run(120)) < 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="loss with so short a wait is taken for noise")
def test_an_overload_of_a_queue_that_holds_6_ms_ends_within_2_s():
    assert max(faded(11_000, LADDER, 8000, is_shared=True).run(10)) < 2
