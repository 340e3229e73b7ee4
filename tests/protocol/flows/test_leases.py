"""Leases are renewed by the pulses in heartbeats, which sum up all the routes through a link."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import BEAT_S
from airfare.protocol.flows.constants import LEASE_S
from airfare.protocol.flows.pulses import Pulses
from airfare.protocol.ports import Send
from airfare.protocol.schema import SCHEMA
from airfare.protocol.transport.boxes import Boxes
from airfare.protocol.transport.datagram import Keyring
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Pulse
from airfare.protocol.transport.peers import Peers
from airfare_lab.scenario import Control, Crash
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import link, mesh, rates, start


class Home:
    """Holds a lease on a route whose next hop is `b`."""

    def __init__(self, onward):
        self.clock = Clock(10)
        self.peers = Peers("a", 1, self.clock, Keyring([b"key"]), SCHEMA, [], Boxes(0, None, lambda _: None))
        self.peers.listener = None
        self.next_hop, self.pulses = self.peers.peer_named("b"), Pulses(self.peers)
        self.next_hop.verified_at = 0
        self.lease = self.hold(onward)

    def hold(self, onward):
        return self.pulses.hold_lease(tuple(onward), self, Alarm(self.clock, lambda: None))

    def at(self, now, pulse=None):
        self.clock.now = now
        self.clock.ring()
        if pulse:
            self.pulses.on_pulse(self.next_hop, pulse)


def test_a_pulse_that_is_sent_again_or_has_waited_does_not_look_fresh():
    home = Home("bc")
    home.at(10, Pulse(5000, (0,)))
    first_end = home.lease.ends_at
    home.at(11, Pulse(5000, (0,)))
    assert home.lease.ends_at == first_end
    home.at(11, Pulse(5350, (0,)))
    assert home.lease.ends_at == pytest.approx(first_end + 0.35, abs=0.001)


def test_a_lease_begins_again_on_a_route_that_has_become_slower_for_good():
    home = Home("bcdefghi")
    home.at(10, Pulse(0, (0,) * 7))
    home.at(12.35, Pulse(350, (0,) * 7))
    assert home.lease.has_ended
    for n in range(2, 9):
        home.at(12 + n * BEAT_S, Pulse(350 * n, (0,) * 7))
    assert not home.lease.has_ended


def test_a_lease_does_not_end_while_a_newer_pulse_may_be_waiting_in_the_homes_backlog():
    home = Home("bc")
    home.at(10, Pulse(0, (0,)))
    home.peers.pace.backlog_since = 11
    home.at(15)
    assert not home.lease.has_ended
    home.peers.pace.backlog_since = float("inf")
    home.at(15.1)
    assert home.lease.has_ended


def test_a_fresh_pulse_goes_in_all_copies_if_the_lease_that_it_renews_is_about_to_end():
    relay = Home("bc")
    upstream = relay.peers.peer_named("z")
    relay.pulses.count_flow(("b", "c"), upstream, hops_so_far=5, change=1)
    urgencies = []
    for beat, waited_cs in enumerate([0, 35, 70, 0, 0]):
        relay.at(10 + beat * BEAT_S, Pulse(350 * beat, (waited_cs,)))
        urgencies.append(relay.pulses.pulse_for(upstream)[1])
    assert urgencies[-2:] == [Urgency.URGENT, Urgency.SOON]


def test_a_laggard_ends_only_the_leases_of_the_routes_through_it():
    home = Home("bcd")
    other = home.hold("bxd")
    home.at(10, Pulse(0, (0, 0), ((1, home.lease.digests[1], round(100 * LEASE_S)),)))
    assert (home.lease.has_ended, other.has_ended) == (True, False)


def comb(teeth, *events, **more):
    """Streams go from `a` along a trunk of seven hops, and then one hop more, each to a relay of its own."""
    ends = [*pairwise("abcdefgh"), *[("h", tooth) for tooth in teeth]]
    links = [link(each, 1000, channel=n) for n, each in enumerate(ends)]
    starts = [start(0, "a" + tooth, tooth) for tooth in teeth]
    return Simulation(mesh(links, *starts, *events, **more))


@pytest.mark.parametrize("control", [Control(180, 0), Control(160, 20, 0.05), Control(2, 1)])
def test_a_relay_that_dies_stalls_no_stream_that_only_shares_the_trunk_to_it(control):
    lines = comb("xyz", Crash(8, "x"), Crash(8.4, "y"), control=control, duration_s=20).finish()
    assert [rate.state for rate in rates(lines, "z")] == [State.ACTIVE]
    assert [rates(lines, name)[-1].state for name in "xy"] == [State.STALLED] * 2


def test_a_link_with_twelve_routes_needs_one_heartbeat_for_all():
    simulation, sent = comb("mnopqrstuvwx", control=Control(2, 1), duration_s=30), []
    simulation.run_until(20)
    simulation.watch(lambda host, output: isinstance(output, Send) and sent.append((host.name, output.to)))
    simulation.finish()
    assert 10 / BEAT_S - 2 <= sent.count(("b", ("a",))) <= 1.5 * 10 / BEAT_S


@pytest.mark.parametrize("control", [Control(150, 20), Control(2, 1)])
def test_a_dead_link_ends_no_lease_on_another_way_to_the_same_relay(control):
    """The dead home `h` leaves a flow on the old route, so that `x` stays a laggard there."""
    links = [link(ends, channel=n) for n, ends in enumerate(["ha", "ab", "bc", "bd", "aw"])]
    links += link("cx", ((0, 40), (10, 0)), channel=8), link("dx", cost=2, channel=9)
    events = start(0, "hx", "orphan"), start(0, "ax"), Crash(10, "h")
    scenario = mesh(links, *events, control=control, reroute_s=2, duration_s=20)
    seen = rates(Simulation(scenario).finish(), "s")
    assert [rate.state for rate in seen] == [State.ACTIVE, State.STALLED, State.ACTIVE]
    assert seen[-1].t < 12 + 3


@pytest.mark.parametrize("relay", "cd")
@pytest.mark.parametrize("step_s", [1, 2])
def test_a_starved_relay_stalls_no_stream_that_only_shares_the_first_hop_toward_it(relay, step_s):
    ends = [*pairwise("abcdefghi"), *pairwise("bCDEFGHI")]
    links = [link(each, channel=n) for n, each in enumerate(ends)]
    scenario = mesh(links, start(0, "ai"), start(0, "aI", "bystander"), duration_s=16)
    hazards = Hazards(processors=(SlowProcessor(relay, begin=8, event_s=1, longest_s=step_s),))
    lines = Simulation(scenario, hazards).finish()
    assert [rate.state for rate in rates(lines, "bystander")] == [State.ACTIVE]
