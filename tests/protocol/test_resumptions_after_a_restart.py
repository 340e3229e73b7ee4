"""A relay in mid-path comes back at once, while a preempted stream waits for the air of one that goes through it."""

import pytest

from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start


@pytest.mark.parametrize("down_s", [4, 0.13])
def test_a_preempted_stream_does_not_resume_while_the_sender_above_it_still_runs(down_s):
    links = [link(ends, channel=n) for n, ends in enumerate(["ab", "bc", "cd", "de", "ex", "xf"], 1)]
    starts = start(0, "ag", "far", "big", priority=1), start(5, "fg", "near", "big")
    events = *starts, Crash(20, "x"), Restart(20 + down_s, "x")
    scenario = mesh([*links, link("fg", ((0, 20), (10, 9)), channel=9)], *events, ladders={"big": ((8000, 50.0),)})
    lines, in_force = Simulation(scenario).finish(), {}
    for rate in sorted((rate for each in starts for rate in rates(lines, each.stream)), key=lambda rate: rate.t):
        in_force[rate.stream] = rate.kbps
        assert rate.t < 12 or sum(in_force.values()) <= 0.95 * 9000
