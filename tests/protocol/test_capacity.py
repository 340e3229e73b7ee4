"""A link's capacity has one author: its guard, which measures the direction in which it transmits."""

from itertools import pairwise

import pytest

from airfare_lab.scenario import Control, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, link, mesh, rates, replies, start

FINE = tuple((500 + 250 * n, 50.0 + n) for n in range(32))
MORE_LADDERS = LADDERS | {"fine": FINE, "large": ((2000, 50.0),), "half": ((4500, 50.0),)}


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
