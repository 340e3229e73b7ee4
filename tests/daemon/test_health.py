"""A relay's health follows from its present state alone."""

import pytest
from msgspec.structs import replace

from airfare.daemon.health import trouble_of
from airfare.model.status import PlainLinkStatus, RadioStatus, RelayStatus
from tests.protocol.ledger.stars import STARTS, crash, play, restart, star

ALONE = RelayStatus("h", True, {}, (), (), 0, {}, radio=RadioStatus(plain_links=(PlainLinkStatus("via x", True),)))


def trouble_at(simulation, t):
    simulation.run_until(t)
    return trouble_of(simulation.relay("h").status())


@pytest.mark.parametrize(("dead", "reason"), [("xy", "without x, y"), ("xyd", "no neighbour answers")])
def test_a_home_that_was_healthy_is_unhealthy_for_as_long_as_it_can_save_nothing(dead, reason):
    simulation = play(star("xyd", *STARTS, *crash(9, dead), *restart(60, dead), duration_s=90))
    assert trouble_at(simulation, 8) is None
    assert reason in trouble_at(simulation, 59)
    assert trouble_at(simulation, 80) is None


@pytest.mark.slow
def test_a_home_is_healthy_after_a_restart_that_follows_a_long_outage_of_its_replicas():
    faults = *crash(9, "xy"), *restart(650, "xy"), *crash(670, "h"), *restart(671, "h")
    assert trouble_at(play(star("xyd", *STARTS, *faults, duration_s=700)), 699) is None


def test_a_gateway_with_no_neighbour_is_healthy_while_it_serves_a_tail():
    assert trouble_of(ALONE) is None
    assert "short of processor" in trouble_of(replace(ALONE, short_of_processor=True))
    assert "more than 12 streams" in trouble_of(replace(ALONE, most_streams=12, takes_starts=False))
    assert "no neighbour" in trouble_of(replace(ALONE, radio=RadioStatus()))
    assert "no neighbour" in trouble_of(replace(ALONE, ready=False))
    assert "one_disk" in trouble_of(replace(ALONE, needs_a_second_disk=True))


def test_a_restarted_home_is_unhealthy_for_as_long_as_its_listing_waits_for_a_neighbour():
    simulation = play(star("xyd", *crash(9, "hx"), *restart(10, "h"), *restart(700, "x"), duration_s=720))
    assert all("has not heard x" in trouble_at(simulation, t) for t in (30, 699))
    assert trouble_at(simulation, 710) is None
