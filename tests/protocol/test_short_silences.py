"""A relay that falls silent costs its streams their upper layers first, and stalls them as late as a cut allows."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Control, Crash, Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss, SlowProcessor
from tests.protocol.meshes import chain, kept_promises, link, mesh, rates, start
from tests.protocol.test_breaks import path

QUICK, SLOW = Control(3, 2), Control(150, 20)
MOMENTS = [8 + n / 10 for n in range(7)]  # two heartbeats' worth


def told(relays, *events, control=QUICK, **options):
    scenario = mesh(chain(relays), start(0, "a" + relays[-1], ladder="news"), *events, control=control, duration_s=15)
    return rates(kept_promises(scenario, **options)[1], "s")


@pytest.mark.parametrize(
    ("relay", "control", "pause_s"), [*[(each, QUICK, 1.3) for each in "abce"], ("a", SLOW, 1.1), ("b", SLOW, 1.2)]
)
def test_a_relay_that_is_paused_for_over_a_second_stalls_no_stream(relay, control, pause_s):
    for t in MOMENTS:
        seen = told("abcde", Pause(t, relay), Resume(t + pause_s, relay), control=control)
        assert ({rate.state for rate in seen}, seen[-1].kbps) == ({State.ACTIVE}, 4000)


@pytest.mark.parametrize("lost", [["bc"], ["cb"], ["bc", "cb"]])
def test_a_link_that_loses_everything_for_a_second_stalls_no_stream(lost):
    for t in MOMENTS:
        hazards = Hazards(losses=tuple(OneWayLoss(*ends, t, t + 1, 1) for ends in lost))
        assert {rate.state for rate in told("abcd", hazards=hazards)} == {State.ACTIVE}


@pytest.mark.parametrize("control", [QUICK, SLOW])
@pytest.mark.parametrize("relay", "abcd")
def test_a_power_cut_leaves_only_the_base_layer_and_then_stalls_the_stream_within_1850_ms(relay, control):
    for t in MOMENTS[:4]:
        *_, at_base, last = told("abcd", Crash(t, relay), control=control, hazards=Hazards(power_cuts=True))
        assert (at_base.kbps, last.state) == (500, State.STALLED)
        assert t < at_base.t < last.t <= t + 1.85


@pytest.mark.parametrize("control", [QUICK, SLOW])
@pytest.mark.parametrize("relay", "abc")
def test_a_sender_stops_within_2_s_if_a_relay_is_paused_just_as_its_link_fades_under_the_base_layer(relay, control):
    for t in MOMENTS[:4]:
        links = [link(ends, ((0, 40), (t - 0.05, 0.3)) if ends[0] == relay else 40) for ends in pairwise("abcd")]
        events = start(0, "ad", ladder="news"), Pause(t, relay), Resume(t + 3, relay)
        lines = kept_promises(mesh(links, *events, control=control, duration_s=12))[1]
        assert next(rate.t for rate in rates(lines, "s") if not rate.kbps) < t - 0.05 + 1.85


@pytest.mark.slow
@pytest.mark.parametrize("control", [Control(3, 2, 0.05), Control(150, 20, 0.05)])
def test_a_lossy_link_that_fails_in_the_streams_direction_stalls_it_within_3_s(control):
    for seed in range(25):
        t = 25 + seed / 30
        scenario = path(3, control=control, duration_s=t + 3, seed=seed)
        lines = Simulation(scenario, Hazards(losses=(OneWayLoss("c", "d", t, 99, 1),))).finish()
        assert rates(lines, "s")[-1].state is State.STALLED


@pytest.mark.parametrize("pause_s", [1.3, 1.45, 1.6, 1.7])
def test_a_starved_home_that_loses_power_as_a_pause_ends_stalls_its_sender_within_3_s_of_that_pause(pause_s):
    """Long steps have lengthened its lease."""
    slow = tuple(SlowProcessor(relay, 4, 7.9, event_s=1, longest_s=0.3) for relay in "ab")
    for t in MOMENTS:
        events = Pause(t, "a"), Resume(t + pause_s, "a"), Crash(t + pause_s + 1e-5, "a")
        scenario = path(2, *events, control=Control(50, 20), duration_s=t + 3)
        lines = Simulation(scenario, Hazards(power_cuts=True, processors=slow)).finish()
        assert rates(lines, "s")[-1].state is State.STALLED
