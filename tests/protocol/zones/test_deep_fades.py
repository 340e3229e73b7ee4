"""A busy link fades deeply, seven hops from its senders. Its queue must not wait for a steward, wherever that is."""

from itertools import pairwise
from random import Random

import pytest

from airfare.model.stream import State, Why
from airfare.protocol.allocation.allocator import Allocator
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.scenario import Cap, Control, Crash, Hearing, Pause
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import LADDERS, chain, kept_promises, link, mesh, rates, start

FADE_AT = 25.02
STREAMS = [f"s{n}" for n in range(8)]


def faded_route(mbps, spur, *faults, left=0.2, back_at=None):
    """Plays up to the fade of gh. The steward is at the end of `spur`.

    On slower hops than these, g would make itself a steward as soon as it saw the fade.
    """
    capacities = (0, mbps), (FADE_AT, left * mbps), *([(back_at, mbps)] if back_at else [])
    way = [link(ends, 200, channel=10 + n) for n, ends in enumerate(pairwise("abcdefg"))]
    radios = [link(spur[-1] + leaf, channel=20 + n) for n, leaf in enumerate("xyz")]
    starts = [start(6 + n / 5, "ah", name, "news") for n, name in enumerate(STREAMS)]
    links = [*way, link("gh", capacities), *chain(spur), *radios]
    simulation = Simulation(mesh(links, *starts, *faults, control=Control(120, 0), duration_s=FADE_AT + 9))
    simulation.run_until(FADE_AT - 0.1)
    assert simulation.relay("g").status().stewards[1] == spur[-1]
    return simulation


def finish(simulation):
    lines = simulation.finish()
    assert not check(simulation.scenario, lines)
    return lines


def dropped_at_once(lines):
    thins = [line for line in lines if isinstance(line, record.Thin) and line.relay == "g" and line.kbps == 0]
    return sorted(line.stream for line in thins if line.t < FADE_AT + 0.2)


@pytest.mark.parametrize("spur", ["g", "h", "hs", "gstu"])
def test_base_layers_that_a_link_cannot_carry_are_dropped_there_at_once_by_rank_and_preempted(spur):
    lines = finish(faded_route(4.5, spur, left=0.4))
    assert dropped_at_once(lines) == STREAMS[3:]
    for name in STREAMS:
        told = [rate.state for rate in rates(lines, name) if rate.t > FADE_AT]
        assert set(told) == ({State.PREEMPTED} if name in STREAMS[3:] else set())


@pytest.mark.parametrize("spur", ["g", "h", "hs", "gstu"])
def test_upper_layers_stay_off_a_faded_link_until_their_senders_have_obeyed(spur):
    finish(faded_route(34, spur, left=0.15))


@pytest.mark.parametrize("fault", [Crash, Pause])
def test_a_guard_whose_steward_is_lost_preempts_by_itself_and_names_its_link(fault):
    simulation = faded_route(4.5, "gstu", fault(FADE_AT, "u"))
    simulation.run_until(FADE_AT + 1.3)
    cause = simulation.grant(STREAMS[-1]).cause
    assert (cause.why, cause.group.links) == (Why.FULL, (("g", "h"),))
    assert dropped_at_once(finish(simulation)) == STREAMS[1:]


def test_a_guard_holds_its_link_to_the_limit_although_its_own_relay_is_the_steward_and_makes_no_plan(monkeypatch):
    simulation = faded_route(12, "g")
    monkeypatch.setattr(Allocator, "_plan", lambda _: None)
    assert dropped_at_once(finish(simulation)) == STREAMS[4:]


@pytest.mark.parametrize(
    ("first", "second", "mbps"),
    [(("gv", "large"), "gv", 3.3), (("gv", "flat"), "rv", 0.535)],
    ids=["a smaller base layer", "a shorter route"],
)
def test_a_guard_preempts_no_stream_for_a_larger_one_that_the_rest_of_the_group_shuts_out(first, second, mbps):
    links = link("gr", 20), link("rv", ((0, 20), (14, mbps))), link("gx", channel=6)
    starts = start(1, first[0], "first", first[1]), start(4, second, "second")
    ladders = LADDERS | {"large": ((3000, 80.0),)}
    simulation, lines = kept_promises(mesh(links, *starts, ladders=ladders, control=Control(100, 0), duration_s=20))
    assert simulation.grant("first").state is State.PREEMPTED
    assert {rate.state for rate in rates(lines, "second")} == {State.ACTIVE}


def test_a_guard_whose_far_steward_is_late_preempts_no_stream_for_one_that_the_group_shuts_out():
    way = [link(ends, channel=10 + n) for n, ends in enumerate([*pairwise("abcdefg"), "ux", "uy", "uz"])]
    links = *way, link("gr", 20), link("rv", ((0, 20), (FADE_AT, 3.3))), *chain("rstu")
    starts, ladders = (
        (start(8, "av", "first", "large"), start(11, "av", "second")),
        LADDERS | {"large": ((3000, 80.0),)},
    )
    scenario = mesh(links, *starts, Crash(FADE_AT, "u"), ladders=ladders, control=Control(110, 0), duration_s=30)
    assert {rate.state for rate in rates(Simulation(scenario).finish(), "second")} == {State.ACTIVE}


def test_a_relay_that_stands_in_for_its_steward_preempts_nobody_before_it_knows_the_rest_of_the_group():
    """On gh alone the large stream fits, and the last does not. With hi, it is the other way round."""
    radios = [link("h" + leaf, channel=20 + n) for n, leaf in enumerate("xyz")]
    links = link("gh", ((0, 10), (16.49, 1.5))), link("hi", 20), *radios
    starts = start(6, "gi", "first", "600"), start(7, "gi", "large", "800"), start(8, "gh", "last")
    ladders = LADDERS | {str(kbps): ((kbps, 50.0),) for kbps in (600, 800)}
    simulation, lines = kept_promises(mesh(links, *starts, ladders=ladders, control=Control(150, 0), duration_s=22))
    assert simulation.grant("large").state is State.PREEMPTED
    assert {rate.state for rate in rates(lines, "last")} == {State.ACTIVE}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-stand-in-preempted-too-soon.md")
def test_a_guard_whose_buffer_fills_within_a_round_trip_preempts_no_stream_for_one_that_the_group_shuts_out():
    radios = [link("i" + leaf, channel=20 + n) for n, leaf in enumerate("xyz")]
    links = link("gh", ((0, 12), (16.49, 0.85))), link("hi", 20), *radios
    starts = start(6, "gi", "large", "800"), start(7, "gh", "small"), start(8, "gh", "huge", "9000")
    ladders = LADDERS | {str(kbps): ((kbps, 50.0),) for kbps in (800, 9000)}
    lines = Simulation(mesh(links, *starts, ladders=ladders, control=Control(180, 0), duration_s=22)).finish()
    assert {rate.state for rate in rates(lines, "small")} == {State.ACTIVE}


def test_a_guard_preempts_no_stream_for_one_of_its_size_that_a_slow_neighbouring_link_shuts_out():
    links = link("gr", 1), link("hr", 20), link("rv", ((0, 20), (14, 0.7))), link("gx", channel=6)
    starts = start(1, "gv", "first"), start(4, "hv", "second")
    lines = Simulation(mesh(links, *starts, control=Control(100, 0), duration_s=20)).finish()
    assert {rate.state for rate in rates(lines, "second")} == {State.ACTIVE}


@pytest.mark.parametrize("hop_ms", [50, 150])
def test_a_guard_preempts_no_stream_for_one_that_a_slow_link_three_hops_on_shuts_out(hop_ms):
    links = link("ab", ((0, 20), (14, 0.8))), "bc", "cd", link("de", 1.25), link("cx", channel=6)
    starts, hears = (start(1, "ae", "first"), start(4, "ad", "second")), (Hearing("b", "d", 1),)
    simulation, lines = kept_promises(mesh(links, *starts, hears=hears, control=Control(hop_ms, 0), duration_s=20))
    assert simulation.grant("first").state is State.PREEMPTED
    assert {rate.state for rate in rates(lines, "second")} == {State.ACTIVE}


def test_a_stream_that_is_shut_out_while_its_stamps_change_takes_no_room_from_a_smaller_one():
    links = link("ab", ((0, 20), (16, 0.8))), "bc", link("cd", 1.25), "de"
    starts = start(1, "ae", "first"), start(4, "ac", "second")
    simulation, lines = kept_promises(mesh(links, *starts, control=Control(150, 0), duration_s=22))
    assert simulation.grant("first").state is State.PREEMPTED
    assert {rate.state for rate in rates(lines, "second")} == {State.ACTIVE}


def test_a_steward_that_hears_of_a_fade_one_way_first_preempts_no_stream_for_one_that_the_other_way_shuts_out():
    links = link("ab", ((0, 20), (14, 1.3))), link("ax", channel=6)
    starts = start(4, "ba", "back"), start(6, "ab", "large", "large"), start(8, "ab", "small")
    ladders = LADDERS | {"large": ((800, 80.0),)}
    lines = Simulation(mesh(links, *starts, ladders=ladders, control=Control(50, 0), duration_s=20)).finish()
    assert {rate.state for rate in rates(lines, "small")} == {State.ACTIVE}


def test_a_guard_whose_steward_is_dead_keeps_its_queue_short_although_base_layers_fall_with_rank():
    way = [link(ends, 200, channel=10 + n) for n, ends in enumerate([*pairwise("abcdefg"), "sx", "sy", "sz"])]
    links = *way, "hs", link("gh", ((0, 6.6), (FADE_AT, 0.66)))
    ladders = {f"s{n:02}": ((500 - n, 55.0),) for n in range(12)}
    starts = [start(6 + n / 5, "ah", name, name) for n, name in enumerate(ladders)]
    kept_promises(mesh(links, *starts, Crash(FADE_AT, "s"), ladders=ladders, control=Control(110, 0), duration_s=30))


@pytest.mark.parametrize("after_s", [1.62, 1.92, 2.22, 3.12])
@pytest.mark.parametrize("contact", "fg")
@pytest.mark.parametrize(("spur", "faults"), [("hstu", ()), ("hs", (Crash,))], ids=["far", "dead"])
def test_a_fade_that_comes_while_a_raise_is_on_its_way_does_not_get_past_the_guard(spur, faults, contact, after_s):
    way = [link(ends, 200, channel=1 if ends[0] == contact else 10 + n) for n, ends in enumerate(pairwise("abcdefg"))]
    radios = [link(spur[-1] + leaf, channel=20 + n) for n, leaf in enumerate("xyz")]
    links = *way, link("gh", ((0, 9), (20 + after_s, 3.6))), *chain(spur, 200), *radios
    events = start(6, "ah", ladder="steep"), Cap(12, "s", 500), Cap(20, "s", None)
    events += tuple(fault(20 + after_s, spur[-1]) for fault in faults)
    ladders = {"steep": ((500, 55.0), (2000, 80.0), (8000, 95.0))}
    kept_promises(mesh(links, *events, ladders=ladders, control=Control(150, 0), duration_s=29))


def test_a_guard_stops_thinning_when_a_dip_is_over_although_its_steward_is_dead():
    lines = finish(faded_route(34, "gstu", Crash(FADE_AT, "u"), left=0.5, back_at=FADE_AT + 0.3))
    thins = [line for line in lines if isinstance(line, record.Thin)]
    assert FADE_AT < thins[-1].t < FADE_AT + 1
    assert thins[-1].kbps is None


@pytest.mark.parametrize("hop_ms", [5, 100])
@pytest.mark.parametrize(("low_mbps", "lasts_s"), [(4, 0.3), (9, 60)], ids=["a dip", "a lasting fade"])
def test_a_guard_stops_thinning_although_its_link_goes_on_wobbling(low_mbps, lasts_s, hop_ms):
    rng, times = Random(1), [n / 10 for n in range(250)]
    mbps = tuple((t, (low_mbps if 12 <= t < 12 + lasts_s else 18) * rng.uniform(0.99, 1.01)) for t in times)
    starts = [start(4 + n / 10, "ah", f"s{n}", "news") for n in range(4)]
    scenario = mesh([link("ah", mbps), link("hx", channel=6)], *starts, control=Control(hop_ms, 0), duration_s=25)
    last = {line.stream: line for line in kept_promises(scenario)[1] if isinstance(line, record.Thin)}
    assert {(line.kbps, line.t < 15) for line in last.values()} == {(None, True)}


def test_a_junior_steward_thins_its_faded_link_although_a_far_senior_plans_the_group():
    fading = link("jv", ((0, 34), (FADE_AT, 8)))
    links = [*chain("sabcdj", 200), link("sx", channel=6), link("hj", 4000), link("jy", 100), "jz", fading]
    starts = [start(3 + n / 10, "hv", name, "news") for n, name in enumerate(STREAMS)]
    simulation, _ = kept_promises(mesh(links, start(1, "cy", "rival"), *starts, duration_s=FADE_AT + 5))
    assert [simulation.relay(relay).status().stewards[1] for relay in "cj"] == ["s", "j"]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_three_quick_falls_at_a_border_of_zones_end_in_time_and_leave_every_stream_running_that_fits(seed):
    """After the second fall no time is left to wait for rivals, so the stream may first give way to a larger one."""
    links = (
        "ab",
        "ac",
        "bd",
        "de",
        "gh",
        link("ef", ((0, 40), (17.08, 6))),
        link("fg", ((0, 40), (16.69, 24), (17.35, 4.8))),
    )
    ladders = LADDERS | {"big": ((2000, 60.0), (4000, 80.0)), "mid": ((1000, 60.0),)}
    starts = [start(0.4, "cg", "s0", "big"), start(0.96, "fd", "s8", "mid"), start(0.98, "fe", "fits")]
    starts += start(1.77, "eh", "s1", "big"), start(1.99, "gb", "s2"), start(2.14, "df", "s7", "mid")
    starts += start(2.36, "fe", "s6", "mid"), start(3.49, "cb", "s9", "news"), start(3.57, "hb", "s3")
    scenario = mesh(
        links, *starts, start(3.94, "fc", "s5"), ladders=ladders, control=Control(150, 10), seed=seed, duration_s=22
    )
    told = rates(kept_promises(scenario)[1], "fits")
    assert len(told) <= 3 and told[-1].state is State.ACTIVE and told[-1].t < 17.35 + 3.5
