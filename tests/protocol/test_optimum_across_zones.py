"""In still air, utility stays within 5% of an exact solver's optimum wherever the zones' borders lie."""

import math
from functools import partial
from itertools import pairwise

import pytest
from msgspec.structs import replace

from airfare.model.stream import Borrowing, Match, Start, Stream
from airfare.protocol.allocation import joint
from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.relay import Relay
from airfare.protocol.transport.constants import MAX_TURN_GAP_S
from airfare.protocol.transport.pace import Pace
from airfare.protocol.zones.constants import REST_TURNS
from airfare_lab import record
from airfare_lab.audit import audit, check
from airfare_lab.audit.run import Run
from airfare_lab.audit.utility import Utility
from airfare_lab.policies import WithoutSearch
from airfare_lab.scenario import Cap, Control, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import ask, kept_promises, link, mesh, replies, start
from tests.protocol.still_meshes import (
    USUAL,
    among_too_many_streams_for_a_pool,
    beside_too_many_zones_for_a_pool,
    loops_of_large_layers,
    lowest_share_of_the_optimum,
    still_mesh,
)

SPORT = ((500, 30.0), (1000, 48.0), (2000, 66.0), (4000, 82.0), (8000, 93.0))
HARD_SEEDS = 126, 250, 287  # With bargains alone, they are at 82 to 92%.


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(30), *HARD_SEEDS])
def test_a_random_mesh_of_mixed_ladders_and_weights_reaches_the_optimum(seed):
    assert lowest_share_of_the_optimum(still_mesh(seed)) > 0.95


@pytest.mark.slow
@pytest.mark.parametrize("seed", HARD_SEEDS)
@pytest.mark.parametrize(
    "events",
    [(Cap(20, "s0", 500),), (Stop(20, "s1"),), (Crash(20, "r2"), Restart(22, "r2"))],
    ids=["a cap", "a stop", "a restart"],
)
def test_zones_agree_anew_after_a_change_and_then_change_no_layer(seed, events):
    scenario = still_mesh(seed)
    scenario = replace(scenario, events=(*scenario.events, *events), duration_s=70)
    _, lines = kept_promises(scenario)
    assert audit(scenario, lines, cores=1).figures.calm_share > 0.95
    assert not [line for line in lines if isinstance(line, record.Rate) and 50 < line.t < 70]


@pytest.mark.slow
def test_stewards_whose_joint_search_fails_plan_as_usual(monkeypatch):
    monkeypatch.setattr(joint, "best_layers", lambda _: 1 / 0)
    scenario = replace(still_mesh(HARD_SEEDS[0]), duration_s=25)
    with pytest.warns(RuntimeWarning, match="ZeroDivisionError"):
        lines = Simulation(scenario).finish()
    assert not check(scenario, lines)


def test_a_junior_steward_gives_back_a_layer_that_it_has_cut_for_a_start():
    """The senior steward cuts another stream for the same start. No search may hide that, as none runs in fades."""
    links = [link(("e0", "f5"), 8.77), link(("f5", "b6"), 11.04), link(("f5", "g4"), 9.59), link(("g4", "b7"), 8.06)]
    routes = ("f5", "b7"), ("b7", "f5"), ("e0", "b7"), ("a1", "f5"), ("f5", "b7")
    rows = zip((1, 1.5, 2, 2.5, 20.2), routes, ("news", "sport", "news", "sport", "news"), strict=True)
    starts = [start(t, ends, f"s{n}", ladder) for n, (t, ends, ladder) in enumerate(rows)]
    options = {"ladders": {"news": USUAL, "sport": SPORT}, "control": Control(150, 0), "duration_s": 60}
    scenario = mesh([*links, link(("a1", "b7"), 6.66)], *starts, **options)
    assert lowest_share_of_the_optimum(scenario) > 0.95
    assert lowest_share_of_the_optimum(scenario, make_relay=partial(Relay, policy=WithoutSearch())) > 0.95


def coarse_beside_fine(more_hops):
    """Three ladders of 32 layers and three of two share three zones. A row of roomy zones may lead on from r02."""
    fine = tuple((500 + 241.9 * n, 55 + 41 * math.log(n + 1, 32)) for n in range(32))
    ladders = {"f": fine, "t": ((500, 30.0), (8000, 96.0)), "talk": ((1, 1.0),)}
    rows = ("00", "02", 4.68, 4, 11), ("02", "04", 9.12, 1, 1), ("02", "01", 21.83, 1, 1), ("04", "01", 15.48, 3, 6)
    links = [link((f"r{a}", f"r{b}"), *rest) for a, b, *rest in (*rows, ("01", "03", 8.67, 3, 6))]
    row = ["r02", *[f"x{n}" for n in range(more_hops)]]
    links += [link(ends, channel=20 + n) for n, ends in enumerate(pairwise(row))]
    streams = zip(("r04", "r01", "r03", "r03", "r03", "r03"), "ftftft", strict=True)
    starts = [start(1 + 0.4 * n if n < 5 else 25, ("r02", to), f"s{n}", kind) for n, (to, kind) in enumerate(streams)]
    starts += [start(1, ends, ends[0], "talk") for ends in zip(["r04", *row[3::3]], row[4::3], strict=False)]
    starts.append(start(3, ("r02", "r03"), "small", "talk"))
    return mesh(links, *starts, ladders=ladders, control=Control(5, 20), duration_s=62)


@pytest.mark.slow
def test_fine_ladders_beside_coarse_ones_reach_the_optimum():
    assert lowest_share_of_the_optimum(coarse_beside_fine(more_hops=0)) > 0.98


@pytest.mark.slow
def test_fine_ladders_beside_coarse_ones_reach_the_optimum_among_too_many_zones_for_a_pool():
    assert lowest_share_of_the_optimum(coarse_beside_fine(more_hops=30)) > 0.95


HARD_MESHES = {
    "loops": loops_of_large_layers,
    "coarse beside fine": partial(coarse_beside_fine, more_hops=0),
    "random": partial(still_mesh, HARD_SEEDS[-1]),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", HARD_MESHES)
@pytest.mark.parametrize("enlarge", [beside_too_many_zones_for_a_pool, among_too_many_streams_for_a_pool])
def test_a_mesh_that_is_too_large_for_a_pool_reaches_the_optimum(name, enlarge):
    assert lowest_share_of_the_optimum(enlarge(HARD_MESHES[name]())) > 0.95


@pytest.mark.slow
@pytest.mark.parametrize("name", HARD_MESHES)
def test_a_crowd_reaches_the_optimum_although_its_zones_state_only_the_streams_that_stand_out(name, monkeypatch):
    """A zone with many groups does that among over 100 streams, and the patch has every zone do so."""
    monkeypatch.setattr("airfare.protocol.allocation.constants.FEW_GROUPS", 0)
    assert lowest_share_of_the_optimum(among_too_many_streams_for_a_pool(HARD_MESHES[name]())) > 0.95


@pytest.mark.slow
@pytest.mark.parametrize("name", HARD_MESHES)
def test_a_mesh_with_a_stream_of_1_kbps_reaches_the_optimum(name):
    scenario = HARD_MESHES[name]()
    simulation, first = Simulation(scenario), scenario.events[0]
    simulation.run_until(1)
    household = Stream("household", first.to, ((1, 1.0),), 0, match=Match(borrows=Borrowing.LAST))
    assert ask(simulation, first.home, Start(household)).result == "ok"
    lines = [line for line in simulation.finish() if getattr(line, "stream", None) != household.name]
    assert Utility(Run(scenario, lines), cores=1).calm_share() > 0.95


@pytest.mark.slow
@pytest.mark.parametrize("name", HARD_MESHES)
def test_stewards_on_a_thirtieth_of_a_core_reach_the_optimum(name):
    assert lowest_share_on_slow_processors(HARD_MESHES[name](), 1.5e-5) > 0.95


def lowest_share_on_slow_processors(scenario, call_s):
    """The relays do not know how slow they are, or they would refuse most of the streams."""
    slow = tuple(SlowProcessor(site.id, call_s=call_s, is_measured=False) for site in scenario.relays)
    return lowest_share_of_the_optimum(scenario, hazards=Hazards(processors=slow))


@pytest.mark.slow
@pytest.mark.parametrize("call_s", [3e-5, 3.2e-5])
def test_stewards_on_a_sixtieth_of_a_core_reach_the_optimum_among_loops_of_large_layers(call_s):
    assert lowest_share_on_slow_processors(loops_of_large_layers(), call_s) > 0.95


@pytest.fixture
def unshared_results(monkeypatch):
    """Simulated relays share a process, and so would get each other's solutions for nothing."""
    monkeypatch.setattr(joint, "_problem", joint._Problem)
    monkeypatch.setattr(joint, "_search", joint._Problem.search)


@pytest.mark.slow
@pytest.mark.usefixtures("unshared_results")
def test_stewards_on_a_sixtieth_of_a_core_reach_the_optimum_among_eight_zones_with_fine_ladders():
    for call_s in 3e-5, 3.2e-5, 3.4e-5:
        assert lowest_share_on_slow_processors(still_mesh(250), call_s) > 0.95


@pytest.mark.slow
@pytest.mark.usefixtures("unshared_results")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
def test_stewards_on_a_two_hundredth_of_a_core_reach_the_optimum_among_eight_zones_with_fine_ladders():
    for call_s in 0.9e-4, 1e-4, 1.1e-4:
        assert lowest_share_on_slow_processors(replace(still_mesh(250), duration_s=62), call_s) > 0.95


@pytest.mark.slow
@pytest.mark.usefixtures("unshared_results")
def test_the_slowest_relays_that_take_streams_reach_the_optimum_of_those_among_eight_zones_with_fine_ladders():
    scenario = still_mesh(250)
    slow = tuple(SlowProcessor(site.id, call_s=1.6e-5) for site in scenario.relays)
    lines = Simulation(scenario, Hazards(processors=slow)).finish()
    assert sum(line.result == "ok" for line in replies(lines)) >= 12
    assert Utility(Run(scenario, lines), cores=1).calm_share() > 0.95


@pytest.mark.slow
def test_stewards_that_are_asked_for_long_rests_still_settle_their_bargains(monkeypatch):
    rest, longest_s = Allocator.rest, REST_TURNS * MAX_TURN_GAP_S
    monkeypatch.setattr(Allocator, "rest", lambda allocator, _, *thrift: rest(allocator, longest_s, *thrift))
    assert lowest_share_of_the_optimum(loops_of_large_layers()) > 0.95


@pytest.mark.slow
def test_stewards_whose_neighbours_stay_overworked_reach_the_optimum(monkeypatch):
    monkeypatch.setattr(Pace, "needs_thrift", True)
    assert lowest_share_of_the_optimum(loops_of_large_layers()) > 0.95
