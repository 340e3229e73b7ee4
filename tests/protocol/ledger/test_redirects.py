"""A stale copy returns to a home that has gone on from an empty disk, with two voters that held only redirects."""

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare_lab.scenario import Crash, Pause, Restart, Resume
from tests.protocol.ledger.stars import (
    MANY_RESTARTS,
    REMEMBER_S,
    confirmed,
    crash,
    listing,
    play,
    replicas,
    restart,
)
from tests.protocol.ledger.test_gaps import CAM
from tests.protocol.meshes import link, mesh


def gone_on_with_the_redirects(restarts=0, after_the_stop_s=5):
    """a misses the stop, by when p, q and r are the replicas. h loses its disk, and goes on with b and c."""
    later = [link(f"h{name}", ((0, 0), (14, 90))) for name in "pqr"]
    events = *crash(0, "pqr"), Crash(13, "a"), *restart(14, "pqr")
    simulation = play(mesh(["ha", "hb", "hc", *later], *events, duration_s=1000))
    simulation.run_until(10)
    confirmed(simulation, replace(CAM, stream=replace(CAM.stream, to="b")))
    confirmed(simulation, stream.Cap("cam", 2000))
    for t in range(20, 20 + 5 * restarts, 5):
        simulation.add(Crash(t, "h"), Restart(t + 0.5, "h"))
    for t, name in (25 + 5 * restarts, "b"), (45 + 5 * restarts, "c"):
        simulation.add(Crash(t, name), Restart(t + 10, name))
        simulation.run_until(t + 1)
        confirmed(simulation, stream.Cap("cam", 1000 + t))
    assert set(replicas(simulation, t + 20)) >= set("pqr")
    confirmed(simulation, stream.Stop("cam"))
    t = simulation.now + after_the_stop_s
    simulation.add(*crash(t, "hpqr"), Restart(t + 1, "h", "empty"), Restart(t + 90, "a"), *restart(t + 110, "pqr"))
    return simulation, t


@pytest.mark.parametrize("pauses", [False, True])
def test_a_stopped_stream_on_a_stale_copy_does_not_run_although_the_home_has_been_paused(pauses):
    simulation, t = gone_on_with_the_redirects()
    simulation.add(*[Pause(t + 71, "h"), Resume(t + 77, "h")] * pauses)
    assert not listing(simulation, t + 100)


@pytest.mark.parametrize("restarts", [2, MANY_RESTARTS])
def test_a_stopped_stream_on_a_stale_copy_does_not_run_however_often_the_home_had_restarted(restarts):
    simulation, t = gone_on_with_the_redirects(restarts)
    assert not listing(simulation, t + 100)


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [2, MANY_RESTARTS])
def test_a_forgotten_stop_then_holds_once_every_disk_is_back(restarts):
    simulation, t = gone_on_with_the_redirects(restarts, REMEMBER_S + 25)
    assert listing(simulation, t + 125) == {}
