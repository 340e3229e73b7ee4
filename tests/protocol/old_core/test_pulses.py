"""The old core has a cascade of pulses for each route."""

from types import SimpleNamespace

import pytest

from airfare.model.stream import State
from airfare.protocol.clock import Clock
from airfare.protocol.guarding.pulses import MAX_LATE_PULSES, PULSE_S, Lease, Pulses
from airfare.protocol.transport.message import Topic
from airfare.protocol.wire import Kind
from airfare_lab.scenario import Crash, Hearing, Restart, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.internals import watch_pulses
from tests.protocol.meshes import link, mesh, rates, replies, start, wait
from tests.protocol.test_breaks import path
from tests.protocol.test_slow_relays import stuttering


def pulse_keys(simulation, relay, to):
    feed = simulation.relay(relay)._roles.peers.by_name[to].lane(Topic.FLOWS).feed
    return [key for key in feed.entries if key[0] == Kind.PULSE]


def test_streams_on_one_route_share_its_pulses_which_end_with_the_last_of_them(monkeypatch):
    pulses = watch_pulses(monkeypatch, Pulses)
    links = [link(ends, 1000, channel=n) for n, ends in enumerate(["ab", "xb", "bc", "cd"])]
    names = {f"{ends}{n}": ends for ends in ("ad", "ac", "xd") for n in range(5)}
    events = [event for name, ends in names.items() for event in (start(0, ends, name), Stop(8, name))]
    simulation = Simulation(mesh(links, *events, duration_s=14))
    simulation.run_until(7)
    assert [len(pulse_keys(simulation, *hop)) for hop in ("dc", "cb", "ba", "bx")] == [1, 2, 2, 1]
    simulation.finish()
    assert not any(pulses[name]._routes for name in "abcdx")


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


def test_a_starved_home_stalls_no_stream_for_want_of_pulses_while_it_hears_its_next_hop(monkeypatch):
    hazards = Hazards(processors=(SlowProcessor("a", begin=4, event_s=1, longest_s=0.2),))
    simulation = Simulation(path(2, duration_s=16), hazards)
    simulation.run_until(8)
    monkeypatch.setattr(Pulses, "_send", lambda *_: None)
    assert [rate.state for rate in rates(simulation.finish(), "s")] == [State.ACTIVE]


def test_a_waiting_start_is_not_refused_because_its_lease_ends_for_a_moment(monkeypatch):
    """It waits beside b, which is away. Pulses are held up meanwhile, as they are in crowded air."""
    links = link("ha", channel=2), link("aA", 0.9), link("bB", 0.9)
    events = Crash(5, "b"), start(6, "hA"), Restart(25, "b")
    simulation = Simulation(mesh(links, *events, hears=(Hearing("a", "b", 1),)))
    simulation.run_until(12)
    with monkeypatch.context() as patch:
        patch.setattr(Lease, "renew", lambda *_, **__: None)
        simulation.run_until(15)
    assert [reply.result for reply in replies(simulation.finish())] == ["ok"]


@pytest.mark.parametrize("seed", range(4))
def test_a_pulse_that_has_waited_through_one_pause_does_not_wait_through_the_next(seed, monkeypatch):
    """A neighbour may rightly give up on the relay, depending on its last heartbeat. But the lease must not end."""
    pulses, simulation = watch_pulses(monkeypatch, Pulses), stuttering(seed)
    simulation.run_until(8)
    [route] = pulses["a"]._routes.values()
    for _ in range(900):
        wait(simulation, 0.01)
        assert not route.lease.has_ended
