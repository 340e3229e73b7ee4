"""A relay in mid-path is back before the senders upstream have heard that it was gone, so their air is still in use."""

from itertools import pairwise

import pytest

from airfare_lab import record
from airfare_lab.scenario import Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start

LADDERS = {"far": ((500, 10.0), (6000, 90.0)), "near": ((500, 50.0), (6000, 70.0))}
WHERE = {
    "on the next link": ("fg", "fg", ()),
    "on its own link": ("xf", "xf", ()),
    "beside it": ("xf", "pq", (Hearing("p", "x", 1),)),
    "beside its receiver": ("xf", "pq", (Hearing("p", "f", 1),)),
}


def most_kbps_together(where, down_s):
    """The stream `far` crosses x. Only it or `near` has room for its upper layer."""
    tight, near, hears = WHERE[where]
    wide = [link(ends, channel=n) for n, ends in enumerate(map("".join, pairwise("abcdehxfg")), 2) if ends != tight]
    starts = start(0, "ag", "far", "far"), start(1, near, "near", "near")
    links = *wide, *(link(ends, 8) for ends in sorted({tight, near}))
    faults = Crash(30, "x"), Restart(30 + down_s, "x")
    scenario = mesh(links, *starts, *faults, ladders=LADDERS, hears=hears, duration_s=38)
    kbps, totals = {}, []
    for line in Simulation(scenario).finish():
        if isinstance(line, record.Rate):
            kbps[line.stream] = line.kbps
            totals.append((line.t, sum(kbps.values()), kbps.get("far", 0)))
    assert [far for t, _, far in totals if t < 30][-1] == 6000
    return max(total for _, total, _ in totals)


@pytest.mark.slow
@pytest.mark.parametrize("down_s", [0.05, 0.3, 0.7])
@pytest.mark.parametrize("where", WHERE)
def test_the_air_of_a_stream_is_not_given_away_before_its_sender_has_stalled(where, down_s):
    assert most_kbps_together(where, down_s) == 6500


@pytest.mark.slow
def test_a_rival_that_hears_only_the_receiver_waits_for_the_stall_however_short_the_restart():
    assert {most_kbps_together("beside its receiver", n / 50) for n in range(1, 21)} == {6500}
