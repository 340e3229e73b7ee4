"""Once a fault has passed, nothing of it stays in a steward's books or rulings."""

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import chain, kept_promises, link, mesh, rates, start
from tests.protocol.zones.relays import SECOND_RADIO, make_relay

SLOW_HOPS = Control(180)


@pytest.mark.parametrize("resumes_at", [10, 10.3, 10.6])
def test_a_start_that_has_waited_for_a_far_member_is_admitted_once_that_is_back(resumes_at):
    events = start(0, "ae", "other"), Pause(8, "e"), start(8.5, "ae"), Resume(resumes_at, "e")
    scenario = mesh([SECOND_RADIO, *chain("sabcdef")], *events, duration_s=25, control=SLOW_HOPS)
    simulation, _ = kept_promises(scenario, make_relay=make_relay)
    assert simulation.grant("s").kbps == 500


@pytest.mark.parametrize("fade_s", [0.15, 0.3, 0.5])
def test_a_stream_that_resumes_just_after_its_preemption_is_not_thinned_to_nothing(fade_s):
    links = SECOND_RADIO, "sx", "xb", link("ab", ((0, 3), (8, 0.3), (8 + fade_s, 3)))
    _, lines = kept_promises(mesh(links, start(0, "ab"), duration_s=15, control=SLOW_HOPS), make_relay=make_relay)
    assert rates(lines, "s")[-1].state is State.ACTIVE


@pytest.mark.parametrize("lowest_mbps", [0.6, 1.5])
def test_upper_layers_return_to_a_full_group_after_a_slide_has_ended(lowest_mbps):
    sliding = link("ab", ((0, 5), (8, 4), (8.2, 3), (8.4, lowest_mbps), (9.4, 4.1)))
    scenario = mesh([sliding, "bc"], start(0, "ac", ladder="news"), duration_s=45)
    simulation, _ = kept_promises(scenario, make_relay=make_relay)
    assert simulation.grant("s").kbps == 2000


ACROSS_TWO_ZONES = {
    "a start after a pause": (5, start(8, "dg", ladder="news"), start(8.3, "he", "o"), Pause(6, "s"), Resume(6.2, "s")),
    "a preempted stream": (
        ((0, 5), (5, 0.3), (9, 5)),
        start(0, "dg", ladder="news"),
        start(7, "he", "o"),
        Pause(6, "g"),
        Resume(9, "g"),
    ),
}


@pytest.mark.parametrize("case", ACROSS_TWO_ZONES)
def test_a_stream_whose_contacts_change_before_it_has_a_permit_runs_in_the_end(case):
    mbps, *events = ACROSS_TWO_ZONES[case]
    links = SECOND_RADIO, *chain("sabcde", 5), link("ef", mbps), *chain("fgh", 5)
    simulation, _ = kept_promises(mesh(links, *events, duration_s=22, control=SLOW_HOPS), make_relay=make_relay)
    assert [simulation.grant(stream).state for stream in "so"] == [State.ACTIVE] * 2


@pytest.mark.parametrize("lost_at", [10.3, 10.7])
@pytest.mark.parametrize("fault", [Pause, Crash])
def test_a_rival_is_cut_within_2_s_although_the_steward_is_lost_during_its_grace(fault, lost_at):
    links = SECOND_RADIO, "sx", "xb", link("ab", ((0, 4), (10, 2.8))), link("bc", 5)
    events = start(0, "ab"), start(0, "bc", "rival", "news"), fault(lost_at, "s")
    kept_promises(mesh(links, *events, duration_s=18, control=Control(20)))


@pytest.mark.parametrize("down_s", [0.5, 2.5])
def test_no_route_to_a_stewards_old_term_outlasts_its_restart_by_1500_ms(down_s):
    links = SECOND_RADIO, "sa", "sc", "se", *chain("abcdefgha"), "bf", "dh", "bd", "fh"
    simulation = Simulation(mesh(links, start(3, "zd"), Crash(15, "s"), Restart(15 + down_s, "s")))

    def zones_of_s():
        zones = (zone for name in "abcdefgh" for zone in simulation.relay(name)._roles.zones.routes.by_id.values())
        return {zone.id for zone in zones if zone.route and zone.steward == "s"}

    simulation.run_until(14)
    old = zones_of_s()
    simulation.run_until(16.5 + down_s)
    assert old and old.isdisjoint(zones_of_s())
