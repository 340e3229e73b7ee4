"""Bad air that has ended does not put off the report of a later crash."""

import pytest

from airfare_lab.scenario import Control, Crash
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import chain, mesh, start


@pytest.mark.slow
@pytest.mark.parametrize("seed", [2, 3])
@pytest.mark.parametrize("loss", [0, 0.7])
def test_a_crash_just_after_a_spell_of_bad_air_stalls_the_stream_within_3_s(loss, seed):
    crash_at = 28 + 0.13 * seed
    losses = OneWayLoss("h", "g", 10, 25, loss), OneWayLoss("g", "h", 10, 25, loss)
    scenario = mesh(chain("abcdefgh", 400), start(1, "ah"), Crash(crash_at, "h"), seed=seed)
    simulation = Simulation(scenario, Hazards(losses=losses))
    simulation.run_until(crash_at)
    assert simulation.grant("s").kbps
    simulation.run_until(crash_at + 3)
    assert not simulation.grant("s").kbps


def is_late(seed):
    crash_at = 29 + 0.13 * seed
    losses = OneWayLoss("h", "g", 10, 25, 0.7), OneWayLoss("g", "h", 10, 25, 0.7)
    events = start(1, "ah"), Crash(crash_at, "h")
    scenario = mesh(chain("abcdefgh", 400), *events, seed=seed, control=Control(150, 20, loss=0.05))
    simulation = Simulation(scenario, Hazards(losses=losses))
    simulation.run_until(crash_at + 3)
    return bool(simulation.grant("s").kbps)


@pytest.mark.slow
def test_a_crash_after_bad_air_stalls_the_stream_within_3_s_at_the_promised_loss():
    assert not [seed for seed in range(20) if is_late(seed)]
