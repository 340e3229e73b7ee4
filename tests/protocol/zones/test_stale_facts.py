"""A steward's books must come to agree with the relays' own state after any fault."""

import pytest

from airfare.model.stream import State
from airfare_lab.chaos import stage
from airfare_lab.scenario import Control, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import kept_promises, link, mesh, rates, start
from verify.stale_books import stale_facts


@pytest.mark.parametrize("after_s", [0, 0.5, 1])
def test_a_stream_whose_last_relay_dies_frees_its_airtime_in_a_zone_that_is_joined_meanwhile(after_s):
    """The dead relay, c9, was the contact for the steward a8, whose zone the start makes b5 and f11 join."""
    capacities = {"b0 b2": 17, "b2 a8": 17, "a8 c7": 11, "a8 b5": 12, "b5 f11": 19.5, "f11 a3": 10, "f11 c9": 6}
    links = [link(ends.split(), mbps) for ends, mbps in capacities.items()]
    starts = start(1.5, ("b5", "c9"), "doomed", "news"), start(2, ("c7", "b2"), "bystander", "news")
    simulation = Simulation(mesh(links, *starts, Crash(15, "c9"), start(15 + after_s, ("a3", "b0"), "new", "news")))
    assert not stale_facts(simulation)
    assert simulation.grant("new").state is State.ACTIVE


def test_a_fade_between_two_crashes_of_its_guard_counts_once_and_preempts_nobody():
    links = [
        link("hd", 50),
        link("hv", 10),
        link("hx", channel=6),
        link("gp", channel=7),
        link("pd", ((0, 10), (25, 4))),
    ]
    starts = *(start(1 + n / 10, "pd", f"s{n}", "news") for n in range(3)), start(6, "hv", "bystander", "news")
    _, lines = kept_promises(mesh(links, *starts, Crash(10, "p"), Restart(12, "p"), Crash(35, "p"), duration_s=48))
    assert {rate.state for rate in rates(lines, "bystander")} == {State.ACTIVE}


def test_a_stream_that_is_stopped_as_its_last_relay_dies_gives_its_airtime_back():
    links = link("hv", 0.9), link("hw", 0.9), link("hx", channel=6), link("hy", channel=7)
    events = start(1, "hv", "old"), Crash(10, "v"), Stop(10, "old"), start(30, "hw", "new")
    simulation = Simulation(mesh(links, *events))
    assert not stale_facts(simulation)
    assert simulation.grant("new").state is State.ACTIVE


@pytest.mark.parametrize("back_at", [17, 19, 21])
def test_the_last_reading_of_a_guard_that_was_cut_off_in_a_fade_preempts_nobody_later(back_at):
    """The steward e last heard of the link ab in its fade, and still has its seats when the link cd is back."""
    fading, broken = link("ab", ((0, 40), (8, 0.3), (12, 40))), link("cd", ((0, 40), (10, 0), (back_at, 40)))
    links = [fading, "bc", broken, "de", "ef", link("ek", channel=6), link("al", channel=7)]
    starts = start(1, "ca", "near", priority=1), start(1, "af", "far")
    _, lines = kept_promises(mesh(links, *starts, control=Control(40, 10), duration_s=30))
    assert {rate.state for rate in rates(lines, "near") if rate.t > 12.5} <= {State.ACTIVE}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 21))
def test_no_figure_in_a_stewards_books_stays_wrong_in_a_chaos_run(seed):
    assert not stale_facts(stage(seed))
