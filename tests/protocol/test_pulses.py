"""Pulses renew a home's lease on a route. They must cost little, and never stall a stream whose route is whole."""

from itertools import pairwise
from types import SimpleNamespace

import pytest

from airfare.model.stream import State
from airfare.protocol.clock import Clock
from airfare.protocol.constants import HOP_S, MAX_LATE_PULSES, PULSE_S
from airfare.protocol.flows.pulses import Lease, Pulses
from airfare.protocol.transport.message import Topic
from airfare.protocol.wire import Kind
from airfare_lab.scenario import Control, Crash, Restart, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss, SlowProcessor
from tests.protocol.internals import watch_pulses
from tests.protocol.meshes import kept_promises, link, mesh, rates, start, wait
from tests.protocol.test_breaks import RELAYS, crash_after_a_last_word, path

SLOW_HOPS = Control(170, 10)


def pulse_keys(simulation, relay, to):
    feed = simulation.relay(relay)._roles.peers.by_name[to].lane(Topic.FLOWS).feed
    return [key for key in feed.entries if key[0] == Kind.PULSE]


def test_streams_on_one_route_share_its_pulses_which_end_with_the_last_of_them(monkeypatch):
    pulses = watch_pulses(monkeypatch)
    links = [link(ends, 1000, channel=n) for n, ends in enumerate(["ab", "xb", "bc", "cd"])]
    names = {f"{ends}{n}": ends for ends in ("ad", "ac", "xd") for n in range(5)}
    events = [event for name, ends in names.items() for event in (start(0, ends, name), Stop(8, name))]
    simulation = Simulation(mesh(links, *events, duration_s=14))
    simulation.run_until(7)
    assert [len(pulse_keys(simulation, *hop)) for hop in ("dc", "cb", "ba", "bx")] == [1, 2, 2, 1]
    simulation.finish()
    assert not any(pulses[name]._routes for name in "abcdx")


@pytest.mark.parametrize("relay", "bcd")
def test_a_stream_resumes_across_a_relay_that_is_rolled_back_to_a_release_without_pulses(relay, monkeypatch):
    simulation, send = Simulation(path(3, Crash(6, relay), Restart(10, relay), duration_s=25)), Pulses._send
    simulation.run_until(7)
    monkeypatch.setattr(Pulses, "_send", lambda self, *rest: self._peers.name == relay or send(self, *rest))
    assert [rate.state for rate in rates(simulation.finish(), "s")] == [State.ACTIVE, State.STALLED, State.ACTIVE]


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


def test_a_pulse_that_is_sent_again_or_has_waited_does_not_look_fresh():
    clock = Clock(10)
    lease = Lease(SimpleNamespace(clock=clock, backlog_s=0), hops=8)
    lease.renew(5000, 0)
    first_end = lease.ends_at
    clock.now = 11
    lease.renew(5000, 0)
    assert lease.ends_at == first_end
    lease.renew(5350, 0)
    assert lease.ends_at == pytest.approx(first_end + 0.35, abs=0.001)


def test_a_lease_begins_again_on_a_route_that_has_become_slower_for_good():
    clock = Clock(0)
    lease = Lease(SimpleNamespace(clock=clock, backlog_s=0), hops=8)
    lease.renew(0, 0)
    for n in range(1, MAX_LATE_PULSES + 1):
        clock.now = 5 + n * PULSE_S
        clock.ring()
        assert lease.has_ended
        lease.renew(round(1000 * n * PULSE_S), 0)
    assert not lease.has_ended


def test_a_lease_does_not_end_while_a_newer_pulse_may_be_waiting_in_the_homes_backlog():
    peers = SimpleNamespace(clock=Clock(0), backlog_s=0)
    lease = Lease(peers, hops=2)
    lease.renew(0, 0)
    peers.clock.now, peers.backlog_s = 5, 4
    peers.clock.ring()
    assert not lease.has_ended
    peers.clock.now, peers.backlog_s = 5.1, 0
    peers.clock.ring()
    assert lease.has_ended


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


def test_a_starved_home_stalls_no_stream_for_want_of_pulses_while_it_hears_its_next_hop(monkeypatch):
    hazards = Hazards(processors=(SlowProcessor("a", begin=4, event_s=1, longest_s=0.2),))
    simulation = Simulation(path(2, duration_s=16), hazards)
    simulation.run_until(8)
    monkeypatch.setattr(Pulses, "_send", lambda *_: None)
    assert [rate.state for rate in rates(simulation.finish(), "s")] == [State.ACTIVE]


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
@open_bug
def test_a_stream_runs_on_when_eight_slow_hops_begin_to_lose_40_percent_of_their_datagrams():
    losses = tuple(OneWayLoss(*hop[::way], 8, 20, 0.4) for hop in pairwise(RELAYS) for way in (1, -1))
    for seed in range(200):
        lines = Simulation(path(8, control=SLOW_HOPS, duration_s=20, seed=seed), Hazards(losses=losses)).finish()
        assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


@open_bug
def test_a_stream_runs_on_when_every_relay_of_eight_hops_takes_700_ms_for_a_step():
    for seed in range(60):
        slow = tuple(SlowProcessor(name, begin=6 + 0.07 * seed, end=16, event_s=1, longest_s=0.7) for name in RELAYS)
        lines = Simulation(
            path(8, control=Control(100, 20), duration_s=20, seed=seed), Hazards(processors=slow)
        ).finish()
        assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]
