"""A gateway's streams all stall at once. A crowd resumes at its base layers, and rises once it is back."""

import pytest

from airfare.protocol.sessions.constants import STAMPEDE
from airfare_lab.audit import check
from airfare_lab.scenario import Crash, Heal, Partition
from airfare_lab.simulator import Simulation
from tests.protocol.gateways import ROOFS, off, valley
from tests.protocol.meshes import rates, start

pytestmark = pytest.mark.slow

BASE_KBPS, TOP_KBPS = 500, 4000
FAULT_AT, WHOLE_AT = 12, 17
FAULTS = {"a crash": off("g", FAULT_AT, WHOLE_AT), "cut off": [Partition(FAULT_AT, ("g",)), Heal(WHOLE_AT)]}


def play(count, *events):
    """Returns the rates that each stream has had since the route was whole again. All layers fit."""
    starts = [start(2 + n / 100, "g" + ROOFS[n % len(ROOFS)], f"s{n}", "news") for n in range(count)]
    scenario = valley(*starts, *events, duration_s=WHOLE_AT + 10)
    lines = Simulation(scenario).finish()
    assert not check(scenario, lines)
    return [[rate for rate in rates(lines, each.stream) if rate.t > WHOLE_AT and rate.kbps] for each in starts]


@pytest.mark.parametrize("fault", FAULTS)
def test_a_crowd_is_back_at_its_base_layers_before_any_of_it_rises(fault):
    streams = play(STAMPEDE + 200, *FAULTS[fault])
    held = [each for each in streams if each[0].kbps == BASE_KBPS and each[1].t > each[0].t + 1]
    assert len(held) >= 200
    assert max(each[0].t for each in streams) < min(each[1].t for each in held)
    assert {each[-1].kbps for each in streams} == {TOP_KBPS}


@pytest.mark.parametrize("fault", FAULTS)
def test_fewer_streams_are_not_held_back(fault):
    assert all(each[-1].kbps == TOP_KBPS and each[-1].t < each[0].t + 1 for each in play(100, *FAULTS[fault]))


def test_the_streams_behind_a_dead_hub_keep_no_other_at_its_base_layer():
    streams = play(STAMPEDE + 200, *FAULTS["a crash"], Crash(FAULT_AT, "m"))
    assert {each[-1].kbps for n, each in enumerate(streams) if n % len(ROOFS)} == {TOP_KBPS}
