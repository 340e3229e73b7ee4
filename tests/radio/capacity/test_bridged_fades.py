"""Fades behind a radio that shows no counters."""

import pytest

from tests.radio.capacity.bridge import Bridge


def faded(true_kbps, seconds=25, **settings):
    bridge = Bridge(**settings)
    bridge.true_kbps = true_kbps
    bridge.run(seconds)
    return bridge


@pytest.mark.parametrize("claimed_kbps", [20_000, 100_000])
@pytest.mark.parametrize("queue_bytes", [8000, 15_000, 60_000])
def test_a_fade_is_learned_whatever_the_queue_and_then_costs_no_packet(queue_bytes, claimed_kbps):
    bridge = faded(1500, queue_bytes=queue_bytes, claimed_kbps=claimed_kbps)
    assert (bridge.run(150), bridge.kbps) == (0, 1000)
    assert bridge.capacity_kbps < 1700


@pytest.mark.parametrize("queue_bytes", [15_000, 60_000, 600_000])
def test_a_fade_under_the_base_layer_preempts_the_stream_until_it_ends(queue_bytes):
    bridge = faded(400, 40, queue_bytes=queue_bytes)
    assert not any(bridge.run(1) or bridge.kbps for _ in range(150))
    bridge.true_kbps = 20_000
    bridge.run(12)
    assert bridge.kbps


@pytest.mark.parametrize("true_kbps", [300, 700, 1500, 3000])
def test_a_lone_stream_has_its_top_layer_30_s_after_a_fade(true_kbps):
    bridge = faded(true_kbps, 70)
    bridge.true_kbps = 20_000
    bridge.run(30)
    assert bridge.kbps == 4000


@pytest.mark.parametrize("burst_bytes", [4500, 30_000])
def test_a_capacity_does_not_climb_for_a_stream_that_is_capped(burst_bytes):
    bridge = faded(1500, burst_bytes=burst_bytes)
    bridge.top_kbps = 1000
    bridge.run(300)
    assert bridge.capacity_kbps < 3000


def test_a_next_layer_is_seldom_tried_if_a_shapers_burst_hides_the_fade_from_trains():
    bridge = faded(1500, 60, burst_bytes=30_000)
    assert sum(bridge.run(1) > 0 for _ in range(300)) < 30


@pytest.mark.parametrize("way_back_s", [0, 0.8, 1.5, 2.5])
def test_a_link_that_is_cut_behind_a_queue_of_receipts_preempts_nothing_before_its_streams_stall(way_back_s):
    bridge = Bridge(claimed_kbps=6000)
    bridge.way_back_s = way_back_s
    bridge.run(15)
    bridge.noise = 1
    assert all(bridge.run(0.5) == 0 and bridge.kbps for _ in range(30))


def test_loss_with_no_queue_does_not_preempt_a_lone_stream():
    bridge = Bridge()
    bridge.noise = 0.2
    assert all(bridge.run(1) == 0 and bridge.kbps for _ in range(200))


@pytest.mark.parametrize("burst_bytes", [15_000, 30_000, 100_000])
@pytest.mark.parametrize("true_kbps", [700, 1500])
def test_a_fade_behind_a_shapers_burst_never_seems_over_until_it_is(true_kbps, burst_bytes):
    bridge = faded(true_kbps, 40, burst_bytes=burst_bytes)
    for _ in range(100):
        bridge.run(1)
        assert bridge.capacity_kbps < 1.2 * true_kbps
    bridge.true_kbps = 20_000
    bridge.run(30)
    assert bridge.kbps == 4000


def test_a_preempted_stream_is_not_tried_again_if_a_shapers_burst_hides_the_fade_from_trains():
    assert faded(400, 60, burst_bytes=30_000).run(150) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stream stalls before a receipt has shown the queue")
def test_a_fade_to_100_kbps_behind_a_long_queue_preempts_the_stream():
    bridge = faded(100, 60, queue_bytes=60_000)
    assert not any(bridge.run(0.5) or bridge.kbps for _ in range(200))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rival that is not heard shows only by filling the queue"
)
def test_a_rival_that_cannot_be_decoded_costs_no_packet():
    bridge = Bridge()
    bridge.rivals_kbps = 17_000
    assert bridge.run(20) == 0


@pytest.mark.parametrize("queue_bytes", [15_000, 40_000])
@pytest.mark.parametrize("seconds", [3, 7, 30])
def test_a_lightly_loaded_link_has_room_again_soon_after_a_dip(seconds, queue_bytes):
    bridge = Bridge(queue_bytes, 50_000)
    bridge.top_kbps, bridge.true_kbps = 1000, 600
    bridge.run(seconds)
    bridge.true_kbps = 50_000
    bridge.run(15)
    assert bridge.capacity_kbps > 10_000


def test_a_lightly_loaded_link_has_room_again_after_a_dip_that_only_its_delay_has_shown():
    test_a_lightly_loaded_link_has_room_again_soon_after_a_dip(5, 40_000)


def test_a_fade_behind_a_burst_of_a_megabyte_never_seems_over_until_it_is():
    test_a_fade_behind_a_shapers_burst_never_seems_over_until_it_is(1500, 1_000_000)


@pytest.mark.parametrize("queue_bytes", [15_000, 60_000, 600_000])
@pytest.mark.parametrize("true_kbps", [100, 250, 400])
def test_between_two_relays_a_fade_under_the_base_layer_ends_the_stream_within_2_s_and_for_good(true_kbps, queue_bytes):
    bridge = faded(true_kbps, 2, queue_bytes=queue_bytes, is_only_link=True)
    assert not any(bridge.run(0.5) or bridge.kbps for _ in range(200))
    bridge.true_kbps = 20_000
    bridge.run(30)
    assert bridge.kbps


@pytest.mark.parametrize("queue_bytes", [15_000, 60_000])
@pytest.mark.parametrize(("true_kbps", "kbps"), [(700, 500), (1500, 1000), (3000, 2000)])
def test_between_two_relays_a_fade_that_leaves_room_costs_no_packet_after_2_s(true_kbps, kbps, queue_bytes):
    bridge = faded(true_kbps, 2, queue_bytes=queue_bytes, is_only_link=True)
    assert (bridge.run(20), bridge.kbps) == (0, kbps)


@pytest.mark.parametrize("seconds", [0.3, 0.6])
def test_between_two_relays_neither_a_silence_nor_loss_is_taken_for_a_fade(seconds):
    bridge = Bridge(600_000, is_only_link=True)
    bridge.noise, bridge.top_kbps = 0.2, 1000
    for _ in range(10):
        bridge.fall_silent(seconds)
        assert all(bridge.run(0.1) == 0 and bridge.kbps for _ in range(50))
