"""A gateway that restarts with many streams spends its processor time on bringing them back."""

from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import link, mesh, start

BACK_AT, RELIEVED_AT = 10, 20


def restarted_gateway(streams, event_s):
    trunks = [link(f"g{hub}", 1000, channel=10 + n) for n, hub in enumerate("abc")]
    villages = [link(hub + hub.upper(), 1000) for hub in "abc"]
    starts = [start(n / 100, "g" + "ABC"[n % 3], f"s{n}") for n in range(streams)]
    faults = Crash(6, "g"), Restart(BACK_AT, "g", "kept")
    scenario = mesh(trunks + villages, *starts, *faults, duration_s=60, control=Control(20, 10))
    busy = SlowProcessor("g", BACK_AT, RELIEVED_AT, event_s, is_measured=False)  # It stands for far more streams.
    return Simulation(scenario, Hazards(processors=(busy,)))


def stewards(simulation):
    return set(simulation.hosts["g"].relay.status().stewards.values())


def test_a_gateway_that_is_behind_leaves_its_links_to_their_stewards_until_it_has_caught_up():
    simulation = restarted_gateway(60, event_s=0.005)
    simulation.run_until(BACK_AT + 5.5)
    assert stewards(simulation) == set("abc")
    assert not check(simulation.scenario, simulation.finish())
    assert stewards(simulation) == {"g"}
