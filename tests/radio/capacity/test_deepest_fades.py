"""A link that goes on losing packets at a twentieth of its figure."""

from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.estimator import LEAST_SHARE, Estimator
from airfare.radio.capacity.health import Strain
from airfare.radio.capacity.readings import Reading


def learned_kbps(base_kbps):
    estimator = Estimator(0, 20_000)
    for tick in range(1, 600):
        load = base_kbps / estimator.kbps
        use = LinkUse(reserved_kbps=500, base_kbps=base_kbps, load=500 / estimator.kbps, base_load=load)
        estimator.update(tick / 10, Reading(delay_s=0.5, delivered=3, lost=2), use, Strain.SLACK)
    return estimator.kbps


def test_a_link_that_keeps_losing_a_base_layers_packets_comes_to_have_no_room_for_it():
    assert 250 < learned_kbps(500) < 500


def test_a_gates_token_base_layers_take_no_link_under_a_twentieth():
    assert learned_kbps(1) == LEAST_SHARE * 20_000
