"""More starts at once than fit, in both directions along a backbone, so that each reserves what another waits for."""

from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from airfare.model.stream import Result, Why
from airfare.protocol.ports import Answer
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Heal, Partition, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import chain, kept_promises, link, mesh, replies, start

RELAYS = "abcdefgh"


def burst(seed):
    """The reason for each refusal, and the broken promises."""
    rng = Random(seed)
    links = [replace(link(a + b, rng.uniform(5, 9)), channel=ord(a) // 2) for a, b in pairwise(RELAYS)]
    starts = [
        start(rng.uniform(0, 4), "".join(rng.sample(RELAYS, 2)), f"s{n}", "news", priority=int(rng.random() < 0.2))
        for n in range(100)
    ]
    simulation, reasons = Simulation(mesh(links, *sorted(starts, key=lambda each: each.t), duration_s=15)), []

    def watch(_, output):
        if isinstance(output, Answer) and output.reply.result is Result.REFUSED:
            reasons.append(output.reply.cause.why)

    simulation.watch(watch)
    lines = simulation.finish()
    return reasons, check(simulation.scenario, lines)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_starts_that_block_each_other_are_all_decided_on_their_merits(seed):
    reasons, broken = burst(seed)
    assert (set(reasons), broken) == ({Why.FULL}, {})


def play_a_backlog(seed):
    """They take turns at the air, so no group is ever full of admitted streams."""
    rng = Random(seed)
    links = [link(ends, rng.choice([3, 4, 6])) for ends in pairwise(RELAYS)]
    starts = [start(round(rng.uniform(0, 6), 2), rng.choice(["ah", "ha", "bf", "gc"]), f"s{n}") for n in range(24)]
    kept_promises(mesh(links, *starts, *[Stop(each.t, each.stream) for each in starts], seed=seed, duration_s=20))


@pytest.mark.slow
@pytest.mark.parametrize("seed", [7, 15, 16, 20])
def test_a_backlog_of_streams_that_stop_as_soon_as_they_are_admitted_keeps_no_start_waiting_for_long(seed):
    play_a_backlog(seed)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [7, 15, 16, 20])
def test_a_backlog_of_short_streams_keeps_no_start_waiting_for_over_25_s(seed):
    rng = Random(seed)
    links = [link(ends, rng.choice([3, 4, 6])) for ends in pairwise(RELAYS)]
    starts = [start(round(rng.uniform(0, 6), 2), rng.choice(["ah", "ha", "bf", "gc"]), f"s{n}") for n in range(24)]
    scenario = mesh(links, *starts, *[Stop(each.t, each.stream) for each in starts], seed=seed, duration_s=35)
    lines = Simulation(scenario).finish()
    answered = {reply.event: reply.t for reply in replies(lines)}
    assert check(scenario, lines).keys() <= {"answer"}
    assert all(answered[scenario.events.index(each)] < each.t + 25 for each in starts)


def scramble(seed, rough):
    """80 starts within seconds, on up to 8 slow and lossy hops. A rough one also has fades, and loses a relay."""
    rng, relays = Random(seed), "abcdefghijk"
    channels = rng.choice([(1,), (1,), (1, 6), (1, 6, 11)])
    usual_mbps, links = rng.choice([8, 12, 18, 25]) / len(channels) ** 0.7, []
    for ends in pairwise(relays):
        mbps = round(usual_mbps * rng.lognormvariate(0, 0.5), 2)
        steps = [(0, mbps)]
        if rough and rng.random() < 0.25:
            steps.append((round(rng.uniform(1, 9), 2), round(mbps * rng.uniform(0.2, 0.7), 2)))
        links.append(link(ends, tuple(steps), channel=rng.choice(channels)))
    ladders = {"big": ((500, 55.0), (1000, 70.0), (2000, 82.0)), "small": ((300, 12.0), (900, 30.0))}
    span_s, events = rng.choice([1, 4, 8]), []
    while len(events) < 80:
        a, b = rng.sample(range(len(relays)), 2)
        if abs(a - b) <= 8 and (abs(a - b) > 2 or rng.random() < 0.4):
            t, ladder = round(rng.uniform(0, span_s), 3), rng.choice(list(ladders))
            events.append(start(t, relays[a] + relays[b], f"s{len(events)}", ladder, rng.choice([0, 0, 0, 1, 5, -1])))
    if rough:
        t = round(rng.uniform(2, 8), 2)
        events += [Partition(t, (rng.choice(relays),)), Heal(t + rng.uniform(0.5, 2))]
    return mesh(links, *events, seed=seed, duration_s=span_s + 10, control=Control(180, 0, 0.05), ladders=ladders)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [55, 66, 70])
def test_a_long_queue_is_worked_off_before_a_start_that_fits_times_out(seed):
    kept_promises(scramble(seed, rough=False))


@pytest.mark.slow
@pytest.mark.parametrize("seed", [14, 95])
def test_a_start_that_is_too_late_for_a_turn_keeps_no_air_from_those_behind_it(seed):
    kept_promises(scramble(seed, rough=True))


@pytest.mark.slow
def test_a_steady_flow_of_starts_on_a_long_route_does_not_hold_up_the_earlier_ones():
    starts = [start(5 + n / 4, "ah", f"s{n}") for n in range(80)]
    _, lines = kept_promises(mesh([*chain("abcdefgh", 1000), link("ax", channel=6)], *starts))
    assert max(reply.t - starts[reply.event].t for reply in replies(lines)) < 6


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/tests-that-lost-their-draw.md")
def test_a_long_queue_is_worked_off_in_time_whichever_datagrams_are_lost():
    for seed in range(60, 90):
        kept_promises(replace(scramble(66, rough=False), seed=seed))


@pytest.mark.slow
def test_a_long_queue_breaks_no_other_promise_and_is_worked_off_within_15_s():
    for seed in range(60, 90):
        scenario = replace(scramble(66, rough=False), seed=seed, duration_s=16)
        lines = Simulation(scenario).finish()
        assert check(scenario, lines).keys() <= {"answer"}
        waits_s = {reply.event: reply.t - scenario.events[reply.event].t for reply in replies(lines)}
        assert len(waits_s) == 80 and max(waits_s.values()) < 15


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/a-queue-ordered-by-route.md")
def test_a_queue_that_forms_within_a_second_is_worked_off_in_time_whichever_datagrams_are_lost():
    for seed in range(201, 231):
        kept_promises(replace(scramble(55, rough=False), seed=seed))
