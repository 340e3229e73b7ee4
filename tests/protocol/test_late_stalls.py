"""A stream whose path is broken must be reported `stalled` within 3 s (docs/promises.md, "Stalls")."""

import runpy
from itertools import pairwise, product
from random import Random

import pytest

from airfare.model.stream import State
from airfare.protocol.constants import PROBE_S, SILENCE_S
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import mesh, rates, start
from tests.protocol.queues import add_queue
from tests.protocol.test_breaks import (
    RELAYS,
    WORST_DELAYS,
    crash_after_a_last_word,
    path,
    seconds_to_stall,
    slowest_stall,
)

BREAK_AT = 6


def last_active(lines):
    """Returns when the sender last stopped sending. A sender that is resumed on a broken path has not stopped."""
    told = rates(lines, "s")
    assert told[-1].state is State.STALLED
    return max(after.t for before, after in pairwise(told) if before.state is State.ACTIVE)


@pytest.mark.slow
@pytest.mark.parametrize(("hops", "control"), [(7, Control(180, 0)), (8, Control(180, 0)), (8, Control(150, 20))])
def test_a_link_that_fails_only_in_the_streams_direction_stalls_it_within_3_s(hops, control):
    """There is one fault. The last relay no longer hears the one before it, which still hears the last."""

    def seconds(t):
        hazards = Hazards(losses=(OneWayLoss(RELAYS[hops - 1], RELAYS[hops], t, 99, 1),))
        return last_active(Simulation(path(hops, control=control), hazards).finish()) - t

    assert max(seconds(BREAK_AT + n / 40) for n in range(15)) <= 3


@pytest.mark.parametrize("control", [Control(10, 2), Control(150, 20)], ids=["fast", "slow"])
def test_a_stream_whose_link_has_failed_one_way_stays_stalled_until_the_link_is_back(control):
    scenario = mesh(["ha", "hb", "ab"], start(1, "ha"), start(1, "ah", "back"), control=control)
    lines = Simulation(scenario, Hazards(losses=(OneWayLoss("h", "a", 10, 30, 1),))).finish()
    assert {rate.state for rate in rates(lines, "s") if 10 < rate.t < 30} == {State.STALLED}
    assert (rates(lines, "s")[-1].state, rates(lines, "s")[-1].t < 36) == (State.ACTIVE, True)


@pytest.mark.slow
def test_two_relays_on_a_slow_hop_do_not_go_on_telling_each_other_that_they_are_unheard():
    losses = tuple(OneWayLoss("h", "a", 10 + 20 * n, 11.6 + 20.09 * n, 1) for n in range(20))
    scenario = mesh(["ha"], start(1, "ha"), start(1, "ah", "back"), control=Control(300, 30), duration_s=410)
    simulation = Simulation(scenario, Hazards(losses=losses))
    for t in (loss.end + after_s for loss in losses for after_s in range(8, 15)):
        simulation.run_until(t)
        assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.parametrize(("hops", "hop_ms"), [(1, 800), (2, 440), (4, 265)])
def test_a_very_slow_link_that_fails_only_in_the_streams_direction_stalls_it_within_3_s(hops, hop_ms):
    for t in (20 + n / 10 for n in range(7)):
        hazards = Hazards(losses=(OneWayLoss(RELAYS[hops - 1], RELAYS[hops], t, 99, 1),))
        simulation = Simulation(path(hops, control=Control(hop_ms, 0), duration_s=28), hazards)
        assert t < last_active(simulation.finish()) <= t + 3


def is_stalled_3_s_after_a_cut(queued, queue_s, growth):
    """A queue before the cut goes on delivering the stream, so the 3 s count from the last packet that arrives."""
    for t in 20, 20.25, 20.5:
        end = t + 3 + (queue_s if queued == "cd" else 0)
        hazards = Hazards(losses=(OneWayLoss("c", "d", t, 99, 1),))
        simulation = Simulation(path(3, control=Control(5, 0), duration_s=end), hazards)
        add_queue(simulation, queued, lambda now: min(max(growth * (now - 5), 0), queue_s))
        yield rates(simulation.finish(), "s")[-1].state is State.STALLED


@pytest.mark.parametrize("queued", ["ba", "dc", "cd"])
@pytest.mark.parametrize(("queue_s", "growth"), [*product([0.6, 1.2, 1.7], [0.15, 100]), (3.5, 100)])
def test_a_cut_in_the_streams_direction_stalls_it_within_3_s_beside_any_one_queue(queued, queue_s, growth):
    assert all(is_stalled_3_s_after_a_cut(queued, queue_s, growth))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/one-limit-for-slow-routes.md")
def test_a_cut_in_the_streams_direction_stalls_it_within_3_s_while_a_queue_grows_past_2_s():
    assert all(is_stalled_3_s_after_a_cut("dc", 3.5, 0.15))


@pytest.mark.parametrize("cut", [["cd"], ["cd", "dc"]], ids=["one way", "both ways"])
def test_a_cut_behind_queues_toward_the_home_stalls_the_stream_within_3_s(cut):
    hazards = Hazards(losses=tuple(OneWayLoss(*ends, 40, 99, 1) for ends in cut))
    simulation = Simulation(path(3, control=Control(5, 0), duration_s=50), hazards)
    for ends in "ba", "cb":
        add_queue(simulation, ends, lambda t: min(max(0.15 * (t - 10), 0), 1.5))
    assert last_active(simulation.finish()) <= 40 + 3


def seconds_after_a_crash(hops, victim, pauses):
    simulation = Simulation(path(hops, duration_s=16), Hazards(power_cuts=True))
    for relay, begin, length in pauses:
        simulation.add(Pause(BREAK_AT + begin, relay), Resume(BREAK_AT + begin + length, relay))
    simulation.run_until(BREAK_AT)
    crash_after_a_last_word(simulation, victim)
    return last_active(simulation.finish()) - BREAK_AT


def test_a_home_that_is_paused_twice_after_its_next_hop_has_died_stalls_its_sender_within_3_s():
    """The dead relay's last datagram waits through the first pause, and then counts as a fresh sign of life."""
    twice = ([("a", first, 0.98), ("a", first + 0.98 + gap, 0.98)] for first in (0.1, 0.17) for gap in (0.02, 0.2, 0.4))
    assert max(seconds_after_a_crash(2, 1, pauses) for pauses in twice) <= 3


def test_a_home_that_is_paused_five_times_after_its_next_hop_has_died_stalls_its_sender_within_3_s():
    rows = ([("a", 0.17 + n * (length + 0.02), length) for n in range(5)] for length in (0.5, 0.7, 0.9, 1.0))
    assert max(seconds_after_a_crash(2, 1, pauses) for pauses in rows) <= 3


@pytest.mark.slow
def test_relays_that_each_pause_briefly_with_the_news_in_hand_stall_the_sender_within_3_s():
    """No pause is long enough to count as a break by itself."""

    def seconds(first, length, gap):
        in_turn = enumerate(reversed(RELAYS[1:8]))
        return seconds_after_a_crash(8, 8, [(relay, first + n * (length + gap), length) for n, relay in in_turn])

    assert max(seconds(first, length, 0.1) for first in (0.3, 0.5) for length in (0.4, 0.5, 0.6)) <= 3


@pytest.mark.slow
@pytest.mark.parametrize(("pause_s", "hop_ms"), [(0.4, 150), (0.3, 175)])
def test_one_crash_just_beyond_a_throttled_relay_stalls_the_sender_within_3_s(pause_s, hop_ms):
    begins = [5 + n * (pause_s + 0.01) for n in range(int(10 / (pause_s + 0.01)))]
    throttling = [event for t in begins for event in (Pause(t, "h"), Resume(t + pause_s, "h"))]
    for at in (10 + n / 10 for n in range(10)):
        scenario = path(8, *throttling, Crash(at, "i"), control=Control(hop_ms, 0), duration_s=16)
        assert at < last_active(Simulation(scenario).finish()) <= at + 3


@pytest.mark.parametrize("crashes", [3, 8])
def test_crashes_in_a_row_on_eight_hops_stall_the_sender_within_3_s(crashes):
    delays = [PROBE_S - 0.01] * (crashes - 2) + [SILENCE_S - 0.01]
    assert seconds_to_stall(8, tuple(range(8, 8 - crashes, -1)), delays, duration_s=14) <= 3


@pytest.mark.slow
@pytest.mark.parametrize(("hops", "crashes"), [(8, 3), (6, 3), (4, 4)])
def test_crashes_in_a_row_stall_the_stream_within_3_s(hops, crashes):
    assert slowest_stall(hops, crashes, WORST_DELAYS) <= 3


@pytest.mark.parametrize("hops", [6, 7, 8])
def test_a_pause_and_then_a_crash_stall_the_stream_within_3_s(hops):
    """Whether the pause stalls the stream by itself depends on the last heartbeat before it."""
    for at in (6 + n / 20 for n in range(7)):
        simulation = Simulation(path(hops, Pause(at, "b"), Resume(at + 0.9, "b")))
        simulation.run_until(at + 0.89)
        crash_after_a_last_word(simulation, hops)
        assert rates(simulation.finish(), "s")[1].t <= at + 3


def test_a_crash_and_then_one_pause_on_the_way_home_stall_the_stream_within_3_s():
    """docs/promises.md has no row for this order."""
    simulation = Simulation(path(8, Pause(6.5, "h"), Resume(7.45, "h")))
    simulation.run_until(6)
    crash_after_a_last_word(simulation, 8)
    assert rates(simulation.finish(), "s")[1].t <= 6 + 3


@pytest.mark.parametrize("seed", [45, 357])
def test_three_pauses_in_a_row_do_not_put_off_a_stall(seed):
    scenario = runpy.run_path("journal/experiments/aimed_chaos.py")["stutter"](Random(seed), seed)
    assert not check(scenario, Simulation(scenario).finish())
