"""A steward that no stream crosses dies during a fade, when it has heard of only some of the falls."""

from itertools import pairwise

import pytest

from airfare.model.stream import State
from airfare.protocol.constants import SLOW_DOWN_S
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import kept_promises, link, mesh, rates, start

RADIOS_OF_S = [link("s" + leaf, channel=20 + n) for n, leaf in enumerate("xyz")]  # which make it the steward
LADDERS = {kbps: ((int(kbps), 50.0),) for kbps in ("300", "500", "800", "1200")}


def play(links, falls, streams, crash_at, hop_ms):
    """Each stream is its two ends and its kbps, and each fall its time and its Mbps."""
    links = [link(ends, ((0, 24), falls[ends]) if ends in falls else 24) for ends in links.split()]
    starts = [start(3 + 0.6 * n, each[:2], f"s{n}", each[2:]) for n, each in enumerate(streams.split())]
    options = {"ladders": LADDERS, "control": Control(hop_ms, 20), "duration_s": 18}
    kept_promises(mesh([*links, *RADIOS_OF_S], *starts, Crash(crash_at, "s"), **options))


@pytest.mark.parametrize("crash_at", [12.1, 12.12, 12.14, 12.16, 12.18])
def test_a_letter_that_a_steward_sent_before_it_heard_of_a_fall_is_no_receipt_for_that(crash_at):
    play("ab bc bd as", {"bc": (12, 5)}, "ca1200 ad800 dc500 bc1200 bc1200 cd1200", crash_at, hop_ms=50)


@pytest.mark.parametrize("crash_at", [12.26, 12.32, 12.38])
def test_a_deep_fall_that_seems_harmless_by_a_dead_stewards_last_news_is_dealt_with(crash_at):
    streams = "ad800 dc500 ba800 eb500 dc1200 ed1200 cd800"
    play("ab ac cd de es", {"cd": (12, 6.9), "ac": (12.59, 3.78)}, streams, crash_at, hop_ms=100)


def test_an_overload_ends_within_2_s_although_a_steward_three_slow_hops_away_dies_as_it_hears_of_half_a_fade():
    for crash_at in 12.33, 12.35, 12.4:
        play("ab bc cd bs", {"cd": (12, 3.98)}, "ac1200 ad1200 cb800 dc1200 ba1200 da300", crash_at, hop_ms=150)


@pytest.mark.parametrize("hops", [2, 3, 4, 5, 6])
@pytest.mark.parametrize("crash_at", [15.9, 16.2, 16.35])
def test_an_overload_ends_in_time_although_the_steward_dies_and_the_rival_that_must_stop_is_far_away(hops, crash_at):
    """Its sender is three hops more from the fade. If that is too far, a nearer stream gives way for a few seconds."""
    way = [link(ends, channel=30 + n) for n, ends in enumerate(pairwise("pqrtuv"[:hops] + "e"))]
    links = link("ab", ((0, 5), (16.1, 2))), *(link(ends, 5) for ends in ("ac", "ce")), "as", *way, *RADIOS_OF_S
    starts = start(3, "ba", "near", "1200"), start(5, "pc", "far", "1200"), start(4, "ac", "between", "800")
    scenario = mesh(links, *starts, Crash(crash_at, "s"), ladders=LADDERS, duration_s=26)
    lines = Simulation(scenario).finish()
    last = [rates(lines, name)[-1] for name in ("near", "between", "far")]
    assert [rate.state for rate in last] == [State.ACTIVE, State.ACTIVE, State.PREEMPTED]
    assert check(scenario, lines).keys() <= ({"preemption"} if last[-1].t > 18.1 - SLOW_DOWN_S else set())
