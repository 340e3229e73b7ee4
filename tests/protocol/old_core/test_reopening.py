"""A restarted relay's debt ends as soon as all its streams are back, and never sooner."""

from airfare.protocol.guarding.reopening import DISK_KEY
from airfare_lab.scenario import Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, replies, start


def power_cut(relays, late=()):
    return *(Crash(11, each) for each in relays), *(Restart(18 if each in late else 12, each) for each in relays)


def test_the_seat_is_kept_for_a_neighbour_that_a_relays_old_disk_does_not_name():
    """b's disk is from before h first sent it a stream."""
    links = link("hb", channel=2), link("hw", channel=3), link("bB", 0.9), link("aA", 0.9)
    events = start(0, "hB", "admitted"), *power_cut("hwBaA", late="h"), Crash(11, "b"), start(12.1, "aA", "newcomer")
    scenario = mesh(links, *events, Restart(12, "b"), hears=(Hearing("A", "B", 1),))
    simulation = Simulation(scenario)
    simulation.run_until(-0.1)
    old = simulation.hosts["b"].disk.saved[DISK_KEY]
    simulation.run_until(11.5)
    simulation.hosts["b"].disk.saved[DISK_KEY] = old
    assert [reply.result for reply in replies(simulation.finish())] == ["ok", "refused"]
