"""After a power cut, a village's roofs are back before its hub, and elect stewards of their own."""

import pytest

from airfare.model.stream import State
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import chain, link, mesh, start

ARMS = "habc", "hdef", "hijk", "hlmn"
ROOFS = "".join(arm[1:] for arm in ARMS)
HUB_BACK_AT = 9.5


@pytest.mark.parametrize("gateway_back_at", [HUB_BACK_AT, HUB_BACK_AT + 1])
def test_a_busy_hub_is_its_villages_steward_before_the_gateways_streams_resume(gateway_back_at):
    """A later takeover voids every permit. On real relays, that has kept the last streams stalled for 15 s."""
    links = [link("gh", 1000, channel=100), *(each for arm in ARMS for each in chain(arm, 300))]
    films = [start(1 + n / 20, "g" + ROOFS[n % len(ROOFS)], f"film{n}", "news") for n in range(24)]
    uploads = [start(1, arm[-1] + "g", f"upload-{arm}", "news") for arm in ARMS]
    back_at = dict.fromkeys(ROOFS, 9) | {"h": HUB_BACK_AT, "g": gateway_back_at}
    power_cut = [event for name, t in back_at.items() for event in (Crash(5, name), Restart(t, name, "kept"))]
    scenario = mesh(links, *films, *uploads, *power_cut, control=Control(20, 10), duration_s=20, fences=True)
    busy = SlowProcessor("h", begin=9, event_s=0.008, is_measured=False)  # It stands for a hub with far more streams.
    simulation = Simulation(scenario, Hazards(processors=(busy,)))
    simulation.run_until(gateway_back_at)
    while all(simulation.grant(film.stream).state is State.STALLED for film in films):
        simulation.run_until(simulation.now + 0.1)
    assert {simulation.relay(roof).status().stewards[1] for roof in ROOFS} == {"h"}
    assert not check(scenario, simulation.finish())
