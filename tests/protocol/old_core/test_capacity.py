"""A link's capacity has one author: its guard, which measures the direction in which it transmits."""

from airfare.protocol.wire import link_of, tag_of
from airfare_lab.scenario import Control, Crash, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start


def capacity_seen(simulation, relay, ends):
    linkstate = simulation.relay(relay)._roles.guards[1].linkstate
    return linkstate.links[link_of(*map(tag_of, ends))].capacity


def test_a_rise_counts_after_one_hop_although_the_receivers_copy_takes_two():
    links = [link("ab", ((0, 10), (10.001, 20))), link("cd")]
    hears = Hearing("a", "c", 1), Hearing("b", "c", 1)
    events = start(0, "ab", "near"), start(0, "cd", "rival")
    simulation = Simulation(mesh(links, *events, hears=hears, control=Control(150, 0)))
    simulation.run_until(10.32)
    assert capacity_seen(simulation, "c", "ab") == 20_000


def test_a_link_whose_receiver_is_dead_stays_in_view_of_its_guards_neighbours():
    events = start(0, "aA", "first"), start(0, "bB", "second"), Crash(8, "A")
    links = [link("aA", ((0, 10), (8.5, 6))), link("bB", 10)]
    simulation = Simulation(mesh(links, *events, hears=(Hearing("a", "b", 1),)))
    simulation.run_until(11.5)
    assert capacity_seen(simulation, "b", "aA") == 6000
