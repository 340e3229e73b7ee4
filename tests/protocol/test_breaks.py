"""Relays of one path that die one after another, each with the news of the last in its hands."""

import math
from itertools import combinations, pairwise, product

import pytest

from airfare.model.stream import State
from airfare.protocol.constants import HOP_S, PROBE_S, SILENCE_S
from airfare.protocol.flows.constants import LONGEST_SILENCE_S
from airfare.protocol.transport.feed import Urgency
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
from tests.protocol.bounds import SUSPICION_S
from tests.protocol.meshes import kept_promises, link, mesh, rates, start, wait

RELAYS = "abcdefghi"


def path(hops, *events, **more):
    links = [link(ends, channel=n) for n, ends in enumerate(pairwise(RELAYS[: hops + 1]))]
    return mesh(links, start(0, "a" + RELAYS[hops]), *events, **{"control": Control(180, 0), "duration_s": 12} | more)


def crash_after_a_last_word(simulation, hop):
    """So that its silence is noticed as late as can be."""
    simulation.relay(RELAYS[hop])._roles.peers.by_name[RELAYS[hop - 1]].post([], Urgency.LAZY)
    simulation.hosts[RELAYS[hop]]._wake()
    simulation.add(Crash(simulation.now, RELAYS[hop]))


def seconds_to_stall(hops, victims, delays, **more):
    """Each victim but the first dies `delay` later than the last word of the one before could have reached it."""
    simulation = Simulation(path(hops, **more))
    simulation.run_until(6)
    crash_after_a_last_word(simulation, victims[0])
    for (before, victim), delay in zip(pairwise(victims), delays, strict=True):
        wait(simulation, (before - victim) * HOP_S + delay)
        crash_after_a_last_word(simulation, victim)
    active, stalled = rates(simulation.finish(), "s")
    assert (active.state, stalled.state) == (State.ACTIVE, State.STALLED)
    return stalled.t - 6


def slowest_stall(hops, faults, delays):
    return max(
        seconds_to_stall(hops, (hops, *others), each)
        for others in combinations(range(hops - 1, 0, -1), faults - 1)
        for each in product(delays, repeat=faults - 1)
    )


WORST_DELAYS = PROBE_S - 0.01, SILENCE_S - 0.01


@pytest.mark.slow
def test_two_crashes_in_a_row_on_eight_hops_stall_the_stream_within_3_s():
    assert slowest_stall(8, 2, (*WORST_DELAYS, 0, 0.2, 0.37, 0.55, 0.72, 0.9, 1.2)) < 3


@pytest.mark.slow
def test_they_do_even_at_5_percent_loss():
    lossy = Control(180, 0, 0.05)
    assert max(seconds_to_stall(8, (8, 1), [0.95], control=lossy, seed=seed) for seed in range(200)) < 3


@pytest.mark.slow
def test_three_crashes_in_a_row_on_five_hops_stall_the_stream_within_3_s():
    assert slowest_stall(5, 3, (*WORST_DELAYS, 0.2, 0.72)) < 3


@pytest.mark.slow
def test_each_further_crash_on_eight_hops_adds_only_the_time_to_suspect():
    assert slowest_stall(8, 3, WORST_DELAYS) < 8 * HOP_S + 3 * PROBE_S + SUSPICION_S


def seconds_to_stall_without_a_home(fault, after_s):
    simulation = Simulation(path(8), Hazards(power_cuts=True))
    simulation.run_until(6)
    crash_after_a_last_word(simulation, 8)
    simulation.add(fault(6 + after_s, "a"))
    return rates(simulation.finish(), "s")[1].t - 6


@pytest.mark.slow
@pytest.mark.parametrize("fault", [Crash, Pause])
def test_a_home_that_loses_power_or_freezes_with_the_news_in_hand_stalls_its_sender_within_3_s(fault):
    assert max(seconds_to_stall_without_a_home(fault, n / 50) for n in range(80, 130)) < 3


@pytest.mark.slow
@pytest.mark.parametrize("faded", ["ab", "bc"])
@pytest.mark.parametrize("broken", ["ab", "bc", "b", "c"])
def test_an_eviction_that_is_being_saved_does_not_put_off_a_stall(faded, broken):
    def seconds(after_s):
        steps = {ends: {0: 40} for ends in ("ab", "bc")}
        steps[faded][6 + after_s] = 0.3
        if broken in steps:
            steps[broken] = {t: mbps for t, mbps in steps[broken].items() if t < 6} | {6: 0}
        links = [link(ends, tuple(steps[ends].items()), channel=n) for n, ends in enumerate(steps)]
        faults = [] if broken in steps else [Crash(6, broken)]
        scenario = mesh(links, start(0, "ac"), *faults, control=Control(180, 0), duration_s=10)
        hazards = Hazards(disks=(DiskTrouble("a", 5, 10, DiskState.FULL),))
        return next(rate.t for rate in rates(Simulation(scenario, hazards).finish(), "s") if not rate.kbps) - 6

    most_s = PROBE_S + SUSPICION_S + 2 * HOP_S if len(broken) == 2 else LONGEST_SILENCE_S
    assert max(seconds(n / 10) for n in range(-3, 14)) < most_s


@pytest.mark.slow
@pytest.mark.parametrize("control", [Control(180, 0, 0.05), Control(160, 20, 0.05), Control(20, 160, 0.05)])
def test_suspicions_stall_nothing_on_eight_lossy_hops(control):
    _, lines = kept_promises(path(8, control=control, duration_s=600))
    assert [rate.state for rate in rates(lines, "s")] == [State.ACTIVE]


def test_a_sender_that_has_been_told_of_its_stall_is_told_of_no_more_suspicions():
    simulation = Simulation(path(8, Crash(6, "i")))
    while simulation.now < 6 or simulation.grant("s").state is State.ACTIVE:
        wait(simulation, 0.02)
    assert simulation.relay("a").suspected_since("s") == math.inf


@pytest.mark.parametrize("paused_at", [12.0, 12.4, 12.5, 13.0])
def test_a_sender_does_not_stall_itself_in_the_past_for_a_suspicion_that_has_long_stood(paused_at):
    events = start(0, "ab"), Crash(10, "b"), Pause(paused_at, "a")
    simulation = Simulation(scenario := mesh(["ab"], *events, control=Control(600, 0), duration_s=16))
    lines = simulation.finish()
    assert not any("malformed" in host.relay.status().dropped for host in simulation.hosts.values() if host.relay)
    assert not check(scenario, lines)
    assert min(paused_at, 12.4) <= rates(lines, "s")[-1].t <= 12.5


@pytest.mark.parametrize(("hops", "delay_ms"), [(1, 600), (7, 400)])
def test_a_break_is_reported_within_3_s_on_slow_hops(hops, delay_ms):
    links, last = list(pairwise(RELAYS[: hops + 1])), RELAYS[hops]
    events = start(0, "a" + last), Crash(25, last)
    kept_promises(mesh(list(map(link, links)), *events, control=Control(delay_ms, 0), duration_s=35))


@pytest.mark.parametrize(("hops", "delay_ms"), [(1, 600), (1, 800), (2, 440), (3, 325), (5, 230), (8, 190)])
def test_slow_hops_carry_a_stream_until_a_break_and_report_that_within_3_s(hops, delay_ms):
    for at in 25, 25.12, 25.24:
        _, lines = kept_promises(path(hops, Crash(at, RELAYS[hops]), control=Control(delay_ms, 0), duration_s=30))
        assert [(rate.state, rate.t > at) for rate in rates(lines, "s")] == [
            (State.ACTIVE, False),
            (State.STALLED, True),
        ]


def test_a_home_that_is_paused_again_and_again_with_a_suspicion_in_hand_stalls_its_sender_within_3_s():
    pauses = [fault for t in (6.6, 7.2, 7.8, 8.4, 9) for fault in (Pause(t, "a"), Resume(t + 0.59, "a"))]
    kept_promises(path(2, Crash(6, "b"), *pauses))


@pytest.mark.parametrize("control", [Control(180, 0), Control(0, 2)])
@pytest.mark.parametrize("first_s", [0.2, 0.3, 0.4])
def test_a_home_that_is_paused_before_and_after_it_suspects_its_next_hop_stalls_its_sender_in_time(first_s, control):
    pauses = [fault for t in (6 + first_s, 7.4 + first_s) for fault in (Pause(t, "a"), Resume(t + 1.02, "a"))]
    _, lines = kept_promises(path(2, Crash(6, "b"), *pauses, control=control))
    assert max(rate.t for rate in rates(lines, "s")) < 6 + 2.9
