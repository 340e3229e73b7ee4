"""Starts that wait beside a dead relay cannot use airtime, so they must leave it to the streams that run."""

from airfare_lab.audit import audit
from airfare_lab.scenario import Crash
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, replies, start


def test_a_queue_of_starts_beside_a_dead_link_keeps_no_stream_from_the_optimum():
    crowd = [start(13, "xw", f"viewer{number}") for number in range(30)]
    events = start(1, "wx", ladder="news"), start(1, "cu", "rival"), Crash(10, "c"), Crash(10, "u"), *crowd
    scenario = mesh([link("xw", 3), "wc", "cu", link("wf", channel=2)], *events, duration_s=60)
    lines = Simulation(scenario).finish()
    assert not audit(scenario, lines, cores=1).broken
    assert len(replies(lines)) == 32
