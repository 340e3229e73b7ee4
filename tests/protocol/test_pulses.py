"""Pulses renew a home's lease on a route. They must cost little, and never stall a stream whose route is whole."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare.protocol.constants import HOP_S
from airfare.protocol.flows.pulses import Pulses
from airfare.protocol.transport.constants import CLOCK_WRAP_MS
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import HeldPulse
from airfare_lab.scenario import Control, Crash, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss, SlowProcessor
from tests.protocol.meshes import kept_promises, link, mesh, rates, start, wait
from tests.protocol.test_breaks import RELAYS, crash_after_a_last_word, path

SLOW_HOPS = Control(170, 10)


@pytest.mark.parametrize("step_s", [0.05, 0.1, 0.2, 0.3])
@pytest.mark.parametrize("control", [Control(2, 1), Control(100, 20)])
def test_a_stream_runs_on_when_every_relay_of_eight_hops_becomes_slow(step_s, control):
    slow = tuple(SlowProcessor(name, begin=6, end=16, event_s=1, longest_s=step_s) for name in RELAYS)
    lines = Simulation(path(8, control=control, duration_s=24), Hazards(processors=slow)).finish()
    assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


def test_a_preempted_stream_is_told_of_a_break_within_3_s_although_a_second_relay_dies_with_the_news():
    links = [link(ends, ((0, 40), (5, 0.3 if n == 0 else 40)), channel=n) for n, ends in enumerate(pairwise(RELAYS))]
    _, lines = kept_promises(mesh(links, start(0, "ai"), Crash(8, "i"), Crash(9, "h"), Crash(10, "g"), duration_s=14))
    *_, preempted, stalled = rates(lines, "s")
    assert (preempted.state, stalled.state) == (State.PREEMPTED, State.STALLED)
    assert stalled.t <= 8 + 3


def slow_down(simulation, loss=0.0):
    """Every hop now takes nearly as long as the promises allow."""
    for host in simulation.hosts.values():
        host.transmitter._control = Control(170, 10, loss)


def test_a_stream_runs_on_when_quick_hops_slow_down_and_are_measured_again():
    simulation = Simulation(path(8, control=Control(2, 1), duration_s=25))
    simulation.run_until(6)
    slow_down(simulation)
    for _ in range(10):
        wait(simulation, 1)
        for name, next_hop in pairwise(RELAYS):
            simulation.relay(name)._roles.peers.by_name[next_hop].probe()
    assert [rate.state for rate in rates(simulation.finish(), "s")] == [State.ACTIVE]


def stalls_as_loss_begins(loss, seed, before=SLOW_HOPS):
    simulation = Simulation(path(8, control=before, duration_s=20, seed=seed))
    simulation.run_until(8)
    slow_down(simulation, loss)
    return any(rate.state is State.STALLED for rate in rates(simulation.finish(), "s"))


@pytest.mark.slow
def test_a_stream_runs_on_when_eight_slow_hops_begin_to_lose_a_quarter_of_their_datagrams():
    assert not any(stalls_as_loss_begins(0.25, seed) for seed in range(30))


@pytest.mark.slow
def test_a_stream_seldom_stalls_when_eight_hops_slow_down_and_lose_a_fifth_of_their_datagrams():
    """If pulses always went in the usual copies, it would in every second run."""
    assert sum(stalls_as_loss_begins(0.2, seed, Control(2, 1)) for seed in range(20)) <= 4


open_bug = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/faults-in-a-row.md")


def test_a_stream_runs_on_when_every_relay_of_eight_slow_hops_takes_400_ms_for_a_step():
    slow = tuple(SlowProcessor(name, begin=6, end=16, event_s=1, longest_s=0.4) for name in RELAYS)
    lines = Simulation(path(8, control=Control(100, 20), duration_s=24), Hazards(processors=slow)).finish()
    assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


@pytest.mark.parametrize(("hops", "control", "step_s"), [(8, Control(160, 20), 0.5), (4, Control(150, 20), 0.7)])
def test_a_stream_runs_on_among_starved_relays_whose_pulses_take_many_seconds(hops, control, step_s):
    slow = tuple(SlowProcessor(name, begin=6, end=16, event_s=1, longest_s=step_s) for name in RELAYS[: hops + 1])
    lines = Simulation(path(hops, control=control, duration_s=24), Hazards(processors=slow)).finish()
    assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


@pytest.mark.parametrize("step_s", [0.2, 0.4])
@pytest.mark.parametrize(("held_cs", "states"), [(1000, [State.ACTIVE]), (0, [State.ACTIVE, State.STALLED])])
def test_a_starved_home_trusts_old_pulses_only_if_long_steps_explain_their_age(step_s, held_cs, states, monkeypatch):
    hazards = Hazards(processors=(SlowProcessor("a", begin=4, event_s=1, longest_s=step_s),))
    simulation = Simulation(path(2, duration_s=16), hazards)
    simulation.run_until(8)

    def old_pulse(_, peer):
        return HeldPulse(int(1000 * peer.clock.now) % CLOCK_WRAP_MS, (1000,), held_cs=held_cs), Urgency.LAZY

    monkeypatch.setattr(Pulses, "pulse_for", old_pulse)
    assert [rate.state for rate in rates(simulation.finish(), "s")] == states


@pytest.mark.parametrize(("starved", "most_s"), [("a", 3), ("b", 3), ("ab", 3.2)])
def test_a_starved_relay_does_not_hide_crashes_in_a_row_on_quick_hops(starved, most_s):
    slow = tuple(SlowProcessor(name, begin=5, event_s=1, longest_s=0.1) for name in starved)
    simulation = Simulation(path(8, control=Control(2, 1), duration_s=20), Hazards(processors=slow))
    simulation.run_until(10)
    for hop in range(8, 2, -1):
        crash_after_a_last_word(simulation, hop)
        wait(simulation, 1)
    active, stalled = rates(simulation.finish(), "s")
    assert (active.state, stalled.state) == (State.ACTIVE, State.STALLED)
    assert stalled.t <= 10 + most_s


@pytest.mark.slow
@pytest.mark.parametrize("apart_s", [0, 0.07])
def test_a_stream_runs_on_when_five_relays_become_starved_at_any_moment(apart_s):
    for seed in range(24):
        slow = tuple(SlowProcessor(name, 6 + apart_s * seed, 16, event_s=1, longest_s=0.7) for name in RELAYS[:5])
        scenario = path(4, control=Control(150, 20), duration_s=24, seed=seed)
        lines = Simulation(scenario, Hazards(processors=slow)).finish()
        assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


@pytest.mark.parametrize(
    ("hops", "control"), [(7, Control(190, 5)), (4, Control(260, 5, 0.03)), (2, Control(420, 20, 0.05))]
)
def test_a_stream_runs_on_along_the_slowest_route_that_is_admitted(hops, control):
    back = start(0, RELAYS[hops] + "a", "back")
    lines = Simulation(path(hops, back, control=control, duration_s=70, seed=0)).finish()
    assert [rate.state for name in ("s", "back") for rate in rates(lines, name)] == [State.ACTIVE] * 2


def test_a_home_that_becomes_starved_does_not_resume_a_stream_on_a_route_whose_lease_has_ended():
    for tenths in range(10):
        slow = SlowProcessor("a", begin=9 + tenths / 10, event_s=1, longest_s=0.15)
        simulation = Simulation(path(8, duration_s=16), Hazards(processors=(slow,)))
        simulation.run_until(7)
        for hop in range(8, 1, -1):
            crash_after_a_last_word(simulation, hop)
            wait(simulation, HOP_S + 0.3)
        assert [rate.state for rate in rates(simulation.finish(), "s")] == [State.ACTIVE, State.STALLED]


@pytest.mark.parametrize("slow_until", [9.5, pytest.param(18, marks=open_bug, id="still starved")])
def test_crashes_in_a_row_among_relays_that_were_starved_stall_the_sender_within_3_s(slow_until):
    slow = tuple(SlowProcessor(name, begin=5, end=slow_until, event_s=1, longest_s=0.15) for name in RELAYS)
    simulation = Simulation(path(8, duration_s=18), Hazards(processors=slow))
    simulation.run_until(10)
    for hop in range(8, 2, -1):
        crash_after_a_last_word(simulation, hop)
        wait(simulation, HOP_S + 0.3)
    lines = simulation.finish()
    assert rates(lines, "s")[-1].t <= 10 + 3


def test_crashes_in_a_row_stall_the_sender_within_3_s_although_its_hops_were_quick_before_it_started():
    simulation = Simulation(path(8, control=Control(2, 1), duration_s=30))
    simulation.run_until(6)
    slow_down(simulation)
    simulation.add(Stop(6, "s"), start(12, "ai", "later"))
    simulation.run_until(20)
    for hop in range(8, 0, -1):
        crash_after_a_last_word(simulation, hop)
        wait(simulation, HOP_S + 0.43)
    assert rates(simulation.finish(), "later")[-1].t <= 20 + 3


@pytest.mark.slow
def test_a_stream_runs_on_when_seven_slow_hops_begin_to_lose_a_fifth_of_their_datagrams():
    """Unlike those of eight hops, their pulses usually go in one copy."""
    losses = tuple(OneWayLoss(*hop[::way], 8, 20, 0.2) for hop in pairwise(RELAYS) for way in (1, -1))
    for seed in range(100):
        lines = Simulation(path(7, control=SLOW_HOPS, duration_s=20, seed=seed), Hazards(losses=losses)).finish()
        assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


@pytest.mark.slow
def test_a_stream_runs_on_when_eight_slow_hops_begin_to_lose_40_percent_of_their_datagrams():
    losses = tuple(OneWayLoss(*hop[::way], 8, 20, 0.4) for hop in pairwise(RELAYS) for way in (1, -1))
    for seed in range(200):
        lines = Simulation(path(8, control=SLOW_HOPS, duration_s=20, seed=seed), Hazards(losses=losses)).finish()
        assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


@pytest.mark.slow
def test_a_stream_runs_on_when_every_relay_of_eight_hops_takes_700_ms_for_a_step():
    for seed in range(60):
        slow = tuple(SlowProcessor(name, begin=6 + 0.07 * seed, end=16, event_s=1, longest_s=0.7) for name in RELAYS)
        lines = Simulation(
            path(8, control=Control(100, 20), duration_s=20, seed=seed), Hazards(processors=slow)
        ).finish()
        assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]
