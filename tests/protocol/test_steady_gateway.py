"""A gateway whose air is steady keeps its streams, and its memory, while the best layers are worked out."""

import tracemalloc

import pytest

from airfare.model.stream import State
from airfare_lab import record
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import link, mesh, start

MBPS_PER_STREAM = 1.4  # The base layers fit, and the upper layers compete.


def gateway(streams, villages, *, one_channel=False, slow=()):
    """The streams start at 25 a second, and the run ends 30 s after the last."""
    mbps = MBPS_PER_STREAM * streams / (1 if one_channel else villages)
    links = [link(("gw", f"v{n}"), mbps, channel=1 if one_channel else 1 + n) for n in range(villages)]
    starts = [start(1 + n / 25, ("gw", f"v{n % villages}"), f"s{n}", "news") for n in range(streams)]
    return Simulation(mesh(links, *starts, duration_s=streams // 25 + 31), Hazards(processors=slow))


@pytest.mark.slow
@pytest.mark.parametrize("one_channel", [False, True], ids=["a channel each", "one channel"])
def test_a_slow_gateway_with_twenty_trunks_stalls_no_stream_when_the_air_becomes_steady(one_channel):
    slow = SlowProcessor("gw", begin=20, event_s=0.002)
    simulation = gateway(400, villages=20, one_channel=one_channel, slow=(slow,))
    states = {line.state for line in simulation.finish() if isinstance(line, record.Rate)}
    assert states == {State.ACTIVE}
    assert sum(simulation.grant(f"s{n}").kbps for n in range(400)) > 0.85 * 400 * MBPS_PER_STREAM * 1000


@pytest.mark.slow
def test_a_gateway_needs_under_15_kb_more_for_each_stream_when_the_air_becomes_steady():
    """At that rate its limit of 4,096 streams adds 60 MB. The figure includes its neighbour and the simulator."""
    streams = 700
    simulation = gateway(streams, villages=1)
    simulation.run_until(streams / 25 + 6)
    tracemalloc.start()
    try:
        simulation.run_until(streams / 25 + 16)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak / streams < 15_000
