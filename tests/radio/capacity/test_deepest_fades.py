"""A link that goes on losing packets at a twentieth of its figure."""

import pytest

from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.estimator import LEAST_SHARE, Estimator
from airfare.radio.capacity.health import Strain
from airfare.radio.capacity.probes import Prober, Receipt
from airfare.radio.capacity.readings import Reading


def learned_kbps(base_kbps, lost=2):
    estimator = Estimator(0, 20_000)
    for tick in range(1, 600):
        load = base_kbps / estimator.kbps
        use = LinkUse(reserved_kbps=500, base_kbps=base_kbps, load=500 / estimator.kbps, base_load=load)
        estimator.update(tick / 10, Reading(delay_s=0.5, delivered=3, lost=lost), use, Strain.SLACK)
    return estimator.kbps


def test_a_link_that_keeps_losing_a_base_layers_packets_comes_to_have_no_room_for_it():
    assert 250 < learned_kbps(500) < 500


def test_a_gates_token_base_layers_take_no_link_under_a_twentieth():
    assert learned_kbps(1) == LEAST_SHARE * 20_000


def test_a_queue_that_stays_full_counts_as_loss_although_no_probe_is_lost():
    assert learned_kbps(500, lost=0) < 500


@pytest.mark.parametrize(("waited_ms", "is_real"), [(1200, True), (5, False)], ids=["a fade", "a paused neighbour"])
def test_a_probe_that_was_out_when_its_link_fell_silent_still_shows_a_full_queue(waited_ms, is_real):
    prober = Prober()
    prober.probe(0, 1), prober.take(Receipt(((1, 0),)))
    prober.probe(1, 2), prober.read(2), prober.rest()
    prober.take(Receipt(((2, 1000 + waited_ms),)))
    assert prober.has_overflowed == is_real


def test_the_second_overflow_that_stalls_a_link_takes_it_under_what_it_was_sending():
    estimator, kbps = Estimator(0, 20_000), []
    estimator.update(1, Reading(0, 1, 0), LinkUse(4000, 500, 4000 / estimator.kbps, 500 / estimator.kbps), Strain.SLACK)
    for now in 2, 2.2, 6:
        estimator.note_overflow(now)
        kbps.append(estimator.kbps)
    assert kbps == pytest.approx([14_800, 14_800, 1600])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only sending shows whether a fade has ended")
def test_a_link_that_has_preempted_its_stream_gains_no_room_for_it_without_proof():
    estimator = Estimator(0, 20_000)
    estimator.share = 400 / 20_000
    for tick in range(1, 600):
        estimator.update(tick / 10, Reading(0, 1, 0), LinkUse(0, 500, 0, 500 / estimator.kbps), Strain.SLACK)
    assert estimator.kbps < 500


def test_a_link_climbs_back_although_its_streams_present_layer_does_not_fill_it():
    estimator = Estimator(0, 20_000)
    for tick in range(1, 360):
        kbps = 4000 if estimator.kbps > 4000 / 0.95 else 1000
        use = LinkUse(kbps, 500, kbps / estimator.kbps, 500 / estimator.kbps)
        estimator.update(tick / 10, Reading(0, 1, 0), use, Strain.SLACK)
        if tick in (20, 60):
            estimator.note_overflow(tick / 10)
    assert kbps == 4000
