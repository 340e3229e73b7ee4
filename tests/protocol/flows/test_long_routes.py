"""Routes of more than eight hops, and routes that are too slow for news to cross in time."""

from itertools import dropwhile
from string import ascii_lowercase

import pytest

from airfare.model.stream import MAX_HOPS, DeadEnd, Result, Start, State, Stream
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, ask, chain, kept_promises, link, mesh, rates, replies, start
from tests.protocol.queues import add_queue

RELAYS = ascii_lowercase[: MAX_HOPS + 1]
ENDS = RELAYS[0] + RELAYS[-1]
QUICK = [Control(3, 2, 0.05), Control(75, 10, 0.05)]  # either takes less time than eight hops of 180 ms
SLOW = Control(160, 20, 0.05)


def line(control, *events, last_mbps=40, **more):
    links = [*chain(RELAYS[:-1]), link(RELAYS[-2:], last_mbps)]
    return mesh(links, start(0, ENDS, ladder="news"), *events, control=control, **{"max_hops": MAX_HOPS} | more)


def stalls(lines):
    return [each.t for each in rates(lines, "s") if each.state is State.STALLED]


@pytest.mark.parametrize("control", QUICK)
def test_sixteen_quick_hops_keep_every_promise_through_a_fade_and_a_crash_at_the_far_end(control):
    faults = Crash(25, RELAYS[-2]), Restart(30, RELAYS[-2])
    simulation, lines = kept_promises(line(control, *faults, last_mbps=((0, 40), (15, 1.5)), duration_s=45))
    assert len(stalls(lines)) >= 1
    assert (simulation.grant("s").kbps, simulation.grant("s").path) == (1000, tuple(RELAYS))


@pytest.mark.parametrize("control", QUICK)
def test_sixteen_quick_hops_stall_in_three_seconds_although_relays_die_with_the_news(control):
    crashes = [Crash(15 + 0.8 * n, RELAYS[-1 - n]) for n in range(5)]
    assert 15 < stalls(Simulation(line(control, *crashes, duration_s=22)).finish())[0] <= 18


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("control", [Control(100, 0, 0.05), SLOW])
def test_a_start_on_sixteen_hops_that_news_cannot_cross_in_time_is_refused_as_too_far(control, seed):
    simulation, lines = kept_promises(line(control, duration_s=10, seed=seed))
    assert [reply.result for reply in replies(lines)] == [Result.REFUSED]
    again = ask(simulation, ENDS[0], Start(Stream("again", ENDS[1], LADDERS["news"], 0)))
    assert (again.result, again.cause.dead_end) == (Result.REFUSED, DeadEnd.TOO_FAR)


@pytest.mark.parametrize(("hops", "hop_ms"), [(1, 800), (8, 180), (9, 160), (16, 90)])
def test_a_start_is_admitted_on_any_route_that_is_as_quick_as_promised(hops, hop_ms):
    links, lossy = chain(RELAYS[: hops + 1]), Control(hop_ms, 0, 0.05)
    for seed in range(4):
        scenario = mesh(links, start(0, "a" + RELAYS[hops]), control=lossy, max_hops=hops, duration_s=10, seed=seed)
        assert [reply.result for reply in replies(kept_promises(scenario)[1])] == [Result.OK]


def test_a_start_that_pauses_have_delayed_on_sixteen_quick_hops_is_admitted():
    pauses = Pause(0.6, "h"), Resume(1.2, "h"), Pause(1.3, "n"), Resume(2.2, "n")
    assert [reply.result for reply in replies(kept_promises(line(QUICK[1], *pauses, duration_s=10))[1])] == [Result.OK]


@pytest.mark.parametrize(
    ("hops", "hop_ms"), [(1, 900), (2, 600), (3, 400), (4, 500), (5, 400), (7, 250), (7, 345), (8, 200), (8, 290)]
)
def test_a_start_on_a_few_hops_that_news_may_not_cross_in_time_is_refused_as_too_far(hops, hop_ms):
    simulation = Simulation(mesh(chain(RELAYS[: hops + 1]), control=Control(hop_ms, 0), duration_s=40))
    simulation.run_until(10)
    reply = ask(simulation, "a", Start(Stream("s", RELAYS[hops], LADDERS["news"], 0)))
    assert (reply.result, reply.cause.dead_end) == (Result.REFUSED, DeadEnd.TOO_FAR)


def set_control(simulation, control):
    for host in simulation.hosts.values():
        host.transmitter._control = control


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_a_stream_is_stalled_for_as_long_as_its_sixteen_hops_are_too_slow_for_news(seed):
    simulation = Simulation(line(QUICK[1], duration_s=150, seed=seed))
    for t, control in (10, SLOW), (130, QUICK[1]):
        simulation.run_until(t)
        set_control(simulation, control)
    later = [each for each in rates(simulation.finish(), "s") if each.t > 10]
    stalled, *resumed = dropwhile(lambda rate: rate.kbps == LADDERS["news"][0][0], later)
    assert (stalled.state, stalled.t < 16) == (State.STALLED, True)
    assert {each.state for each in resumed} == {State.ACTIVE}
    assert 130 < resumed[0].t < 140


SLOWED = Control(100, 10, 0.05)  # sixteen such hops take 1.7 s


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_sixteen_hops_that_slow_down_to_1700_ms_carry_a_stream_until_a_break_and_report_that_within_3_s(seed):
    crashes = [Crash(100 + 0.8 * n, RELAYS[-1 - n]) for n in range(5)]
    simulation = Simulation(line(QUICK[1], *crashes, duration_s=106, seed=seed))
    simulation.run_until(10)
    set_control(simulation, SLOWED)
    assert 100 < stalls(simulation.finish())[0] <= 103


@pytest.mark.slow
@pytest.mark.parametrize(("hops", "slowed"), [(16, SLOWED), (8, Control(200, 0)), (3, Control(530, 0))])
def test_a_stream_whose_route_has_become_slow_keeps_only_its_base_layer_until_that_is_quick_again(hops, slowed):
    started = start(0, "a" + RELAYS[hops], ladder="news")
    simulation = Simulation(mesh(chain(RELAYS[: hops + 1]), started, control=QUICK[1], max_hops=hops, duration_s=100))
    granted = []
    for t, control in (10, slowed), (55, QUICK[1]), (100, QUICK[1]):
        simulation.run_until(t)
        granted.append(simulation.grant("s").kbps)
        set_control(simulation, control)
    assert granted[0] == granted[2] > granted[1] == LADDERS["news"][0][0]
    assert not stalls(simulation.finish())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("hops", "slowed"),
    [(16, SLOWED), *((hops, Control(ms, 0)) for hops, ms in [(8, 200), (8, 290), (3, 370), (3, 470), (1, 1400)])],
)
@pytest.mark.parametrize("mbps", [1.5, 0.3], ids=["a cut", "a preemption"])
def test_a_fade_at_the_end_of_a_route_that_has_become_slow_overloads_it_for_under_2_s(hops, slowed, mbps):
    links = [*chain(RELAYS[:hops]), link(RELAYS[hops - 1 : hops + 1], ((0, 40), (55, mbps)))]
    started = start(0, "a" + RELAYS[hops], ladder="news")
    simulation = Simulation(mesh(links, started, control=QUICK[1], max_hops=hops, duration_s=62))
    simulation.run_until(10)
    set_control(simulation, slowed)
    assert "overload" not in check(simulation.scenario, simulation.finish())


@pytest.mark.parametrize(("hops", "hop_ms"), [(1, 1100), (3, 400)])
def test_a_stream_runs_on_when_its_hops_slow_down_both_ways_and_news_still_crosses_them_in_time(hops, hop_ms):
    simulation = Simulation(mesh(chain(RELAYS[: hops + 1]), start(0, "a" + RELAYS[hops]), control=QUICK[1]))
    simulation.run_until(10)
    set_control(simulation, Control(hop_ms, 0))
    simulation.run_until(30)
    assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.parametrize("before", [Control(3, 2), Control(150, 20)])
@pytest.mark.parametrize(
    ("queued", "queue_s", "kbps"),
    [(["bc"], 2.5, 4000), (["bc", "cb"], 0.9, 4000), (["cb"], 0.9, 4000), (["cb", "bc"], 2.1, 0), (["cb"], 2.1, 0)],
)
def test_only_the_delay_toward_the_home_makes_a_route_too_slow(before, queued, queue_s, kbps):
    simulation = Simulation(mesh(chain("abc"), start(0, "ac", ladder="news"), control=before, duration_s=200))
    for ends in queued:
        add_queue(simulation, ends, lambda t: min(max(0.1 * (t - 40), 0), queue_s))
    later = [each.kbps for each in rates(simulation.finish(), "s") if each.t > 10]
    assert (simulation.grant("s").kbps, not later) == (kbps, kbps > 0)


def test_a_start_is_refused_once_one_hop_has_taken_its_route_past_the_limit_toward_the_home():
    simulation = Simulation(mesh(chain(RELAYS[:8]), start(0, "ah"), control=Control(150, 10)))
    add_queue(simulation, "ed", lambda t: 0.6 * (t > 10))
    simulation.run_until(20)
    reply = ask(simulation, "a", Start(Stream("later", "h", LADDERS["news"], 0)))
    assert (reply.result, reply.cause.dead_end) == (Result.REFUSED, DeadEnd.TOO_FAR)


@pytest.mark.parametrize("seed", range(4))
def test_a_start_is_not_refused_for_hops_that_were_slow_when_they_were_last_measured(seed):
    """As when many relays boot on few cores. The start's own round trip is delayed too."""
    events = start(20, "ai"), Pause(20.5, "e"), Resume(21, "e")
    simulation = Simulation(mesh(chain(RELAYS[:9]), *events, control=Control(190, 30), seed=seed))
    simulation.run_until(10)
    set_control(simulation, Control(170, 10))
    assert [reply.result for reply in replies(simulation.finish())] == [Result.OK]


@pytest.mark.parametrize("control", QUICK)
def test_a_dead_branch_stalls_no_stream_on_sixteen_hops_beside_it(control):
    links = [*chain(RELAYS), *chain("cBCDEFGHIJKLMNO"), link("hx")]
    starts = start(0, ENDS), start(0, "ae", "near"), start(0, "aO", "branch"), start(0, "ax", "twig")
    scenario = mesh(links, *starts, Crash(10, "B"), Crash(11, "x"), control=control, max_hops=MAX_HOPS, duration_s=18)
    assert not stalls(kept_promises(scenario)[1])


def test_a_route_of_one_hop_more_than_a_scenario_allows_is_refused():
    _, lines = kept_promises(line(QUICK[0], max_hops=MAX_HOPS - 1, duration_s=10))
    assert [reply.result for reply in replies(lines)] == [Result.REFUSED]


def moved_to_sixteen_hops(control):
    links = [link(ENDS, cost=20, channel=2), *chain(RELAYS[:-1]), link(RELAYS[-2:], ((0, 0), (10, 40)))]
    return mesh(links, start(0, ENDS), control=control, max_hops=MAX_HOPS, reroute_s=5)


@pytest.mark.parametrize("control", [QUICK[1], SLOWED])
def test_a_stream_moves_to_a_route_of_sixteen_hops_without_a_stall(control):
    _, lines = kept_promises(moved_to_sixteen_hops(control))
    assert (stalls(lines), rates(lines, "s")[-1].path) == ([], tuple(RELAYS))


def test_a_stream_that_moves_to_sixteen_slow_hops_stalls_once_and_is_told_why():
    simulation = Simulation(moved_to_sixteen_hops(SLOW))
    lines = simulation.finish()
    assert check(simulation.scenario, lines).keys() == {"stall"}
    assert {each.state for each in rates(lines, "s") if each.t >= stalls(lines)[0]} == {State.STALLED}
    assert simulation.grant("s").cause.dead_end is DeadEnd.TOO_FAR


@pytest.mark.parametrize("relay", "aip")
def test_a_stream_on_sixteen_hops_that_take_1700_ms_resumes_after_a_restart(relay):
    simulation = Simulation(line(QUICK[1], Crash(20, relay), Restart(22, relay)))
    simulation.run_until(10)
    set_control(simulation, SLOWED)
    assert not check(simulation.scenario, simulation.finish())
    assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.slow
@pytest.mark.parametrize("hop_ms", [105, 110, 120, 140])
def test_a_stream_does_not_keep_stalling_on_sixteen_lossy_hops_that_slow_down_to_about_the_limit(hop_ms):
    for seed in range(6):
        simulation = Simulation(line(QUICK[1], duration_s=80, seed=seed))
        simulation.run_until(10)
        set_control(simulation, Control(hop_ms, 10, 0.05))
        measured = [each.state for each in rates(simulation.finish(), "s") if each.t > 20]
        assert State.ACTIVE not in dropwhile(lambda state: state is State.ACTIVE, measured)
        assert simulation.grant("s").state is State.ACTIVE or simulation.grant("s").cause.dead_end is DeadEnd.TOO_FAR
