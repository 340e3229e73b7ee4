"""A relay that is short of processor time, or that stutters, slows down and does not collapse."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.generate import generate
from airfare_lab.scenario import Control, Crash, Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import kept_promises, link, mesh, rates, start

LATE_ANSWERS = {"answer"}


def crowded_villages(event_s, until_s):
    """Sixty relays, and sixty starts within seconds. A server takes about 0.16 ms for an event."""
    scenario = generate("thousand", seed=1, relays=60, streams=60, duration_s=30, channels=8)
    slow = tuple(SlowProcessor(site.id, begin=0, end=until_s, event_s=event_s) for site in scenario.relays)
    return Simulation(scenario, Hazards(processors=slow))


def statuses(simulation):
    return [host.relay.status() for host in simulation.hosts.values()]


def test_relays_that_take_2_ms_for_every_event_keep_every_promise():
    simulation = crowded_villages(0.002, until_s=30)
    assert not check(simulation.scenario, simulation.finish())


def test_at_4_ms_they_keep_their_streams_say_what_they_lack_and_recover():
    simulation = crowded_villages(0.004, until_s=20)
    seconds_short = 0
    for second in range(1, 21):
        simulation.run_until(second)
        seconds_short += any(status.short_of_processor for status in statuses(simulation))
    assert seconds_short >= 5, "the burst of starts takes 10 s, and the busiest relay says so for much of that time"
    lines = simulation.finish()
    assert check(simulation.scenario, lines).keys() <= LATE_ANSWERS
    assert not any(line.state is State.STALLED for line in lines if isinstance(line, record.Rate))
    assert not any(status.short_of_processor or status.turn_gap_s for status in statuses(simulation))


@pytest.mark.parametrize(("pauses", "crash_after_s"), [(8, 12), (8, 0.05), (25, 0.05), (25, 4)])
def test_a_neighbour_that_has_stuttered_is_missed_as_soon_as_any_other(pauses, crash_after_s):
    """Its pauses could pass for a slow hop, which stretches the timeouts, and many of them for lossy air."""
    backbone = [link(ends, 20, channel=n) for n, ends in enumerate(pairwise("abcdefghi"))]
    stutter = [event for n in range(pauses) for event in (Pause(8 + 0.92 * n, "b"), Resume(8.9 + 0.92 * n, "b"))]
    crash = Crash(stutter[-1].t + crash_after_s, "b")
    scenario = mesh(backbone, start(1, "ai"), *stutter, crash, duration_s=45, control=Control(150, 20, 0.01))
    _, lines = kept_promises(scenario)
    last = rates(lines, "s")[-1]
    assert last.state is State.STALLED
    assert last.t < crash.t + 1.5


def test_a_flood_of_starts_across_a_slow_relay_stalls_none_of_the_streams_that_run():
    """As 3,000 starts would be on a server. Its neighbours are fast, so they send it all of them in one go."""
    backbone = [link(ends, 1000, channel=n) for n, ends in enumerate(pairwise("abc"))]
    starts = [start(0 if n < 5 else 5, "ac", f"s{n}", "tiny") for n in range(305)]
    scenario = mesh(backbone, *starts, duration_s=16, ladders={"tiny": ((10, 50.0), (20, 60.0))})
    _, lines = kept_promises(scenario, hazards=Hazards(processors=(SlowProcessor("b", begin=4, call_s=1e-5),)))
    assert {line.state for line in lines if isinstance(line, record.Rate)} == {State.ACTIVE}
