"""A slow relay takes only the streams that it can cut in time, and refuses the others by its own name."""

import math

import pytest

from airfare.model.stream import Cause, Result, Revise, Start, State, Stream, Why
from airfare.protocol.constants import SPEED_GAP_S, SPEED_READINGS
from airfare.protocol.speed import MOST_STREAMS, most_streams_at
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import ask, kept_promises, link, mesh, replies, start

CALL_S, EVENT_S = 5e-7, 0.00016  # on a server
FINE = tuple((100 * n, 20 + 20 * n**0.5) for n in range(1, 13))
NOTICED_S = SPEED_READINGS * SPEED_GAP_S + 2
LIMITS = [(round(1 / share), most) for share, most in MOST_STREAMS.items() if most < math.inf]


def slowed(relay, slowness, begin=-math.inf, end=math.inf):
    return Hazards(processors=(SlowProcessor(relay, begin, end, event_s=slowness * EVENT_S),))


def chain(streams, *events, **more):
    starts = [start(n / 10, "ac", f"s{n}", "fine") for n in range(streams)]
    return mesh(["ab", "bc"], *starts, *events, ladders={"fine": FINE}, **more)


def states(lines):
    return {line.state for line in lines if isinstance(line, record.Rate)}


def results(lines):
    return [reply.result for reply in replies(lines)]


def test_a_small_board_has_no_limit_and_a_processor_under_a_thirty_second_of_a_core_takes_nothing():
    assert (most_streams_at(1 / 6), most_streams_at(1 / 32), most_streams_at(1 / 33)) == (math.inf, 12, 0)


@pytest.mark.slow
@pytest.mark.parametrize("share_left", [0.08, 0.02])
@pytest.mark.parametrize("slow", "abc")
@pytest.mark.parametrize(("slowness", "most"), LIMITS)
def test_the_streams_that_a_slow_relay_admits_keep_every_promise_in_a_deep_fade(slowness, most, slow, share_left):
    """It is their home, their guard or their last relay, and from a quarter to all of them must be preempted."""
    fading = (0, most), (25, most * share_left)
    links = [link("ab", fading if slow == "a" else 5 * most), link("bc", 5 * most if slow == "a" else fading, 2)]
    starts = [start(8 * n / most, "ac", f"s{n}", "fine") for n in range(most + 3)]
    scenario = mesh(links, *starts, duration_s=32, ladders={"fine": FINE}, control=Control(20, 5))
    lines = Simulation(scenario, Hazards(processors=(SlowProcessor(slow, call_s=slowness * CALL_S),))).finish()
    broken = check(scenario, lines)
    assert len(broken.pop("refusal")) == results(lines).count(Result.REFUSED) == 3
    assert not broken
    assert states(lines) == {State.ACTIVE, State.PREEMPTED}


@pytest.mark.parametrize("slow", "abc")
def test_a_refusal_names_the_slow_relay_and_comes_within_3_s(slow):
    simulation = Simulation(chain(12), slowed(slow, 32))
    simulation.run_until(8)
    reply = ask(simulation, "a", Start(Stream("extra", "c.lan", FINE, 0)))
    assert (reply.result, reply.cause) == (Result.REFUSED, Cause(Why.TOO_MANY, slow))
    assert simulation.now < 8 + (0.2 if slow == "a" else 3)
    status = simulation.relay(slow).status()
    assert (status.most_streams, status.takes_starts) == (12, False)


@pytest.mark.parametrize("slow", "abc")
def test_a_stop_makes_room_for_another_start(slow):
    scenario = chain(14, Stop(8, "s0"), start(10, "ac", "next", "fine"), duration_s=15)
    assert results(Simulation(scenario, slowed(slow, 32)).finish())[-2:] == [Result.OK, Result.OK]


def test_a_spell_of_14_s_on_a_slow_processor_refuses_nothing():
    late = [start(t, "ac", f"at {t}", "fine") for t in range(9, 24, 2)]
    kept_promises(chain(5, *late, duration_s=30), hazards=slowed("b", 40, begin=8, end=22))


def test_a_relay_that_slows_down_refuses_starts_until_it_recovers_and_keeps_its_streams_even_through_a_restart():
    slow_at, well_at = 5, 45
    events = start(slow_at + NOTICED_S, "ac", "early", "fine"), Crash(32, "b"), Restart(33, "b")
    scenario = chain(8, *events, start(well_at + SPEED_GAP_S + 1, "ac", "late", "fine"), duration_s=58)
    simulation = Simulation(scenario, slowed("b", 60, slow_at, well_at))
    simulation.run_until(well_at)
    assert {simulation.grant(f"s{n}").state for n in range(8)} == {State.ACTIVE}
    lines = simulation.finish()
    assert results(lines) == [Result.OK] * 8 + [Result.REFUSED, Result.OK]
    assert check(scenario, lines).keys() == {"refusal"}


def test_an_admitted_stream_moves_onto_a_relay_that_takes_no_start():
    links = ["ax", "xy", "yc", link("ab", ((0, 0), (10, 40)), channel=2), link("bc", channel=3)]
    scenario = mesh(links, start(0, "ac"), duration_s=25, reroute_s=1)
    simulation, lines = kept_promises(scenario, hazards=slowed("b", 70))
    assert simulation.grant("s").path == ("a", "b", "c")
    assert states(lines) == {State.ACTIVE}


def test_a_start_that_is_admitted_just_as_a_relay_comes_back_too_slow_for_it_runs_all_the_same():
    """Its home may have said `ok` on that relay's earlier offer."""
    admitted = 0
    for step in range(40):
        crash_at = 5.4 + step / 40
        events = start(5, "ac"), Crash(crash_at, "b"), Restart(crash_at + 0.01, "b")
        simulation = Simulation(mesh(["ab", "bc"], *events, duration_s=18), slowed("b", 70, begin=crash_at))
        if results(simulation.finish()) == [Result.OK]:
            admitted += 1
            assert simulation.grant("s").state is State.ACTIVE
    assert 0 < admitted < 40


def test_a_slow_home_stops_all_its_preempted_senders_in_the_step_that_hears_of_them():
    """It takes 8 ms for each event, and the news comes in two batches."""
    links = [link("ab", 200), link("bc", 200, channel=2), link("cd", ((0, 60), (15, 0.01)), channel=3)]
    starts = [start(n / 10, "ad", f"s{n}", "fine") for n in range(30)]
    scenario = mesh(links, *starts, duration_s=20, ladders={"fine": FINE})
    lines = Simulation(scenario, slowed("a", 50, begin=14)).finish()
    stops = [line.t for line in lines if isinstance(line, record.Rate) and line.state is State.PREEMPTED]
    assert len(stops) == 30
    assert len(set(stops)) <= 2


@pytest.mark.slow
@pytest.mark.parametrize("slow_from", [-math.inf, 10])
def test_a_hub_on_a_two_hundredth_of_a_core_leaves_the_stewards_work_to_another_relay(slow_from):
    """No stream crosses it. A fade and a rise follow, and the optimum is reached after them."""
    links = [link("ab", ((0, 30), (40, 8), (45, 20))), "ha", "hb", link("hx", channel=2)]
    starts = [start(n / 10, "ab", f"s{n}", "fine") for n in range(40)]
    scenario = mesh(links, *starts, duration_s=80, ladders={"fine": FINE})
    usual = Simulation(scenario)
    usual.run_until(10)
    assert usual.relay("a").status().stewards[1] == "h"
    hazards = Hazards(processors=(SlowProcessor("h", slow_from, call_s=200 * CALL_S),))
    simulation, lines = kept_promises(scenario, hazards=hazards)
    assert simulation.relay("a").status().stewards[1] != "h"
    assert states(lines) == {State.ACTIVE}
    assert sum(simulation.grant(each.stream).kbps for each in starts) > 0.95 * 0.95 * 20_000


def two_homes(*events, **more):
    links = link("ab"), link("ob", channel=2), link("bc", channel=3), link("aw", channel=4)
    return mesh(links, *events, ladders={"fine": FINE, "huge": ((200_000, 50.0),)}, control=Control(20, 5), **more)


def test_a_restarted_relay_keeps_the_places_of_the_streams_that_it_has_forgotten():
    old = [start(n / 10, "ac", f"old{n}", "fine") for n in range(12)]
    new = [start(11.5 + n / 10, "oc", f"new{n}", "fine") for n in range(12)]
    faults = Crash(10, "a"), Crash(10, "b"), Restart(11, "b"), Restart(15, "a")
    simulation = Simulation(two_homes(*old, *new, *faults, duration_s=30), slowed("b", 32))
    assert results(simulation.finish()) == [Result.OK] * 12 + [Result.REFUSED] * 12
    assert {simulation.grant(each.stream).state for each in old} == {State.ACTIVE}


@pytest.mark.parametrize("slow", "ob")
def test_starts_that_are_about_to_be_refused_only_make_one_that_fits_wait(slow):
    huge = [start(5, "oc", f"huge{n}", "huge") for n in range(12)]
    simulation = Simulation(two_homes(*huge, start(5.001, "oc", "small", "fine"), duration_s=15), slowed(slow, 32))
    assert results(simulation.finish()).count(Result.OK) == 1
    assert simulation.grant("small").state is State.ACTIVE


@pytest.mark.parametrize("slow", "abc")
def test_a_revision_needs_no_further_place(slow):
    simulation = Simulation(chain(12), slowed(slow, 32))
    simulation.run_until(8)
    assert ask(simulation, "a", Revise("s0", FINE[1:], 1.0)).result is Result.OK
