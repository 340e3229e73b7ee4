"""A link's capacity has one author: its guard, which measures the direction in which it transmits."""

from itertools import pairwise

import pytest

from airfare.protocol.wire import link_of, tag_of
from airfare_lab.scenario import Control, Crash, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, link, mesh, rates, replies, start

FINE = tuple((500 + 250 * n, 50.0 + n) for n in range(32))
MORE_LADDERS = LADDERS | {"fine": FINE, "large": ((2000, 50.0),), "half": ((4500, 50.0),)}


def capacity_seen(simulation, relay, ends):
    linkstate = simulation.relay(relay)._roles.guards[1].linkstate
    return linkstate.links[link_of(*map(tag_of, ends))].capacity


def test_streams_in_both_directions_of_a_lopsided_link_fill_it_and_no_more():
    starts = start(0, "ba", "up", "large"), start(4, "ab", "down", "fine")
    simulation = Simulation(mesh([link("ab", 10, back=0.5)], *starts, ladders=MORE_LADDERS))
    simulation.run_until(30)
    load = simulation.grant("up").kbps / 5000 + simulation.grant("down").kbps / 10_000
    assert 0.9 <= load <= 0.95 + 1e-9


def test_a_slow_way_back_takes_no_air_from_a_rival():
    starts = start(0, "aA", "first", "half"), start(8, "bB", "second", "half")
    links = [link("aA", 10, back=0.4), link("bB", 10)]
    scenario = mesh(links, *starts, hears=(Hearing("A", "b", 1),), ladders=MORE_LADDERS, duration_s=20)
    assert [reply.result for reply in replies(Simulation(scenario).finish())] == ["ok", "ok"]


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


@pytest.mark.parametrize("seed", range(5))
def test_a_fade_that_comes_by_way_of_two_receivers_is_cut_for_on_eight_hops_in_time(seed):
    """The news goes from x to y to i to h, and the cut then takes seven hops home."""
    faded_at = 14.001  # just after a reading
    links = [link(ends, 40, channel=channel) for channel, ends in enumerate(pairwise("abcdefgh"), 2)]
    links += [link("hi", 10), link("xy", ((0, 40), (faded_at, 6)))]
    starts = start(0, "ai", "far", "news"), start(0, "xy", "rival", "half")
    more = {"control": Control(180, 0, 0.05), "ladders": MORE_LADDERS, "seed": seed, "duration_s": 17}
    lines = Simulation(mesh(links, *starts, hears=(Hearing("y", "i", 1),), **more)).finish()
    before = [rate.kbps for rate in rates(lines, "far") if rate.t < faded_at]
    after = [rate.kbps for rate in rates(lines, "far") if rate.t < faded_at + 2]
    assert before[-1] == 4000
    assert after[-1] <= 2000
