"""A link that has overflowed is tried with padding, and never with a stream's packets."""

from itertools import count

import pytest

from airfare.radio.capacity.delivery import Counts
from airfare.radio.capacity.padded import PADDED_KBIT
from airfare.radio.capacity.trial import Held, Plan, Trial
from tests.radio.capacity.bridge import LADDER, Bridge
from tests.radio.capacity.hub import CLAIMED_KBPS, Hub

FIRST_LOSSES_S = 4
HEADERS = 1242 / 1200


def send(trial, now, nonces):
    return [nonce for nonce, is_padded in trial.send(now, lambda: next(nonces)) if is_padded]


def begun(packets_held):
    """Returns a trial whose first small probe has met no queue."""
    trial, nonces = Trial(0, Plan(50_000, 0, 20_000, Held(1, packets_held * PADDED_KBIT))), count()
    trial.tick(0.1)
    assert not send(trial, 0.1, nonces)
    trial.note_arrival(0.101, 0, 0.1, 0)
    return trial, nonces


def test_a_trial_that_gets_no_receipts_sends_half_of_what_the_queue_has_held_and_no_more():
    trial, nonces = begun(20)
    padding = send(trial, 0.101, nonces)
    for tick in range(2, 30):
        trial.tick(tick / 10)
        padding += send(trial, tick / 10, nonces)
    assert len(padding) == 10 and trial.outcome.padding_kbps == 0


def test_padding_that_has_waited_long_is_not_replaced():
    trial, nonces = begun(20)
    for nonce in send(trial, 0.101, nonces):
        trial.note_arrival(0.15, nonce, 0.15, 0)
        assert not send(trial, 0.15, nonces)


def test_a_trial_is_given_up_if_the_links_other_bytes_go_missing():
    trial, _ = begun(20)
    trial.note_counts(0.1, Counts(0, 0))
    trial.note_counts(0.3, Counts(300_000, 250_000))
    assert trial.outcome.padding_kbps == 0


@pytest.mark.parametrize("is_upward", [False, True])
@pytest.mark.parametrize("kbps", [2500, 6000, 9000])
@pytest.mark.parametrize("cause", ["one link", "the channel", "a rival"])
def test_a_lasting_fade_costs_packets_only_once_and_every_layer_is_back_30_s_after_it(cause, kbps, is_upward):
    hub = Hub([LADDER] * 3, 60_000, is_shared=cause != "one link", is_upward=is_upward)
    if cause == "a rival":
        hub.rival.kbps = (CLAIMED_KBPS - kbps) / HEADERS
    else:
        hub.links[0].queue.kbps = kbps
    assert max(hub.run(120), default=0) < FIRST_LOSSES_S and all(hub.rates)
    hub.links[0].queue.kbps, hub.rival.kbps = CLAIMED_KBPS, 0
    assert not hub.run(30) and hub.rates == [4000] * 3


@pytest.mark.parametrize(("queue_bytes", "is_upward"), [(30_000, False), (60_000, True)])
def test_trials_cost_no_packet_beside_a_rival_that_leaves_a_twentieth_of_the_air(queue_bytes, is_upward):
    hub = Hub([LADDER] * 5, queue_bytes, is_shared=True, is_upward=is_upward)
    hub.rival.kbps = (CLAIMED_KBPS - 1200) / HEADERS
    assert max(hub.run(130)) < 2 * FIRST_LOSSES_S and any(hub.rates)


def test_a_hubs_twelve_streams_have_all_their_layers_30_s_after_a_fade():
    hub = Hub([LADDER[:2]] * 12, 100_000, is_shared=True)
    hub.links[0].queue.kbps = 8000
    assert max(hub.run(40)) < FIRST_LOSSES_S
    hub.links[0].queue.kbps = CLAIMED_KBPS
    assert not hub.run(30) and hub.rates == [1000] * 12


def test_a_stream_that_a_flood_has_preempted_is_not_tried_again_until_the_flood_ends():
    hub = Hub([LADDER[:1]], 250_000, is_shared=True)
    hub.rival.kbps = 3 * CLAIMED_KBPS
    assert max(hub.run(120)) < FIRST_LOSSES_S and hub.rates == [0]
    hub.rival.kbps = 0
    assert not hub.run(15) and hub.rates == [500]


def test_a_wi_fi_card_does_not_try_a_preempted_stream_again_until_its_fade_ends():
    hub = Hub([(4000,)], 200_000, is_shared=False, has_counters=True)
    hub.links[0].queue.kbps = 3000
    hub.run(15)
    assert not hub.run(150) and hub.rates == [0]
    hub.links[0].queue.kbps = CLAIMED_KBPS
    assert not hub.run(15) and hub.rates == [4000]


@pytest.mark.parametrize("burst_bytes", [300_000, 1_000_000, 2_000_000])
def test_a_shapers_burst_that_has_filled_up_again_does_not_end_a_fade(burst_bytes):
    bridge = Bridge(60_000, burst_bytes=burst_bytes, is_only_link=True)
    bridge.true_kbps = 1500
    bridge.run(20)
    bridge.top_kbps = 500
    for _ in range(150):
        assert bridge.run(1) == 0 and bridge.capacity_kbps < 1.2 * 1500


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a burst outlasts a trial")
def test_a_shapers_burst_of_5_megabytes_does_not_end_a_fade():
    bridge = Bridge(60_000, burst_bytes=5_000_000, is_only_link=True)
    bridge.true_kbps = 1500
    bridge.run(30)
    bridge.top_kbps = 500
    assert all(bridge.run(1) == 0 and bridge.capacity_kbps < 1.2 * 1500 for _ in range(300))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a card's upper layers are tried by raising its capacity")
def test_a_lasting_fade_costs_wi_fi_cards_with_a_short_queue_packets_only_once():
    hub = Hub([LADDER] * 3, 60_000, is_shared=True, is_upward=True, has_counters=True)
    hub.links[0].queue.kbps = 2500
    assert max(hub.run(120)) < 2 * FIRST_LOSSES_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the relays of one channel learn unequal capacities")
def test_a_rival_that_leaves_three_relays_a_quarter_of_the_air_costs_packets_only_once():
    hub = Hub([LADDER] * 3, 60_000, is_shared=True, is_upward=True)
    hub.rival.kbps = 14_000
    assert max(hub.run(90)) < FIRST_LOSSES_S


def test_an_idle_link_stays_slow_for_as_long_as_its_fade_lasts():
    bridge = Bridge(is_only_link=True)
    bridge.true_kbps = 1500
    bridge.run(10)
    bridge.is_idle = True
    bridge.run(200)
    assert bridge.capacity_kbps < 1600
    bridge.true_kbps = 20_000
    bridge.run(70)
    assert bridge.capacity_kbps > 14_000


def test_a_link_whose_receipts_take_150_ms_has_its_top_layer_30_s_after_a_fade():
    bridge = Bridge(60_000, is_only_link=True)
    bridge.true_kbps, bridge.way_back_s = 700, 0.15
    bridge.run(20)
    bridge.true_kbps = 20_000
    assert (bridge.run(30), bridge.kbps) == (0, 4000)
