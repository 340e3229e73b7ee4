import math
import random
from ipaddress import ip_address
from itertools import pairwise
from statistics import fmean, quantiles

import pytest

from airfare.gate.delays import Panel, Totals, Witness
from tests.gate.fluid import BUFFER_KBIT, TICK_S, Sector

EITHER_WAY = pytest.mark.parametrize("has_timestamps", [True, False], ids=["timestamps", "round trips"])


def down_kbps(ticks, gate=0):
    return fmean(each.down_kbps[gate] for each in ticks)


def p95_s(ticks):
    return quantiles((each.down_s + each.up_s for each in ticks), n=20)[-1]


def warm(stated_kbps=19_000, **options):
    sector = Sector(stated_kbps, **options)
    sector.run(3, 20_000, wanted=(1000, 0))
    sector.run(5, 20_000)
    return sector


@pytest.mark.parametrize("kbps", [2000, 20_000, 40_000])
def test_a_link_with_no_stated_rate_is_nine_tenths_used_with_a_short_queue(kbps):
    sector = Sector()
    sector.run(3, kbps, wanted=(500, 0))
    ticks = sector.run(60, kbps)[200:]
    assert down_kbps(ticks) > 0.9 * kbps and p95_s(ticks) < 0.05


@EITHER_WAY
@pytest.mark.parametrize("fade_s", [10, 10.5, 11, 11.5, 12])
def test_a_fade_is_followed_within_a_second_and_its_end_within_five(has_timestamps, fade_s):
    sector = warm(has_timestamps=has_timestamps)
    fade = sector.run(fade_s, 8000)[round(1 / TICK_S) :]
    assert p95_s(fade) < 0.05 and down_kbps(fade) > 0.9 * 8000
    assert sector.run(5, 20_000)[-1].down_kbps == [19_000]


def test_a_fade_to_a_twentieth_is_followed():
    ticks = warm().run(30, 1000)[400:]
    assert p95_s(ticks) < 0.1 and down_kbps(ticks) > 850


@EITHER_WAY
def test_an_upload_cuts_no_download_and_keeps_a_short_queue(has_timestamps):
    ticks = warm(has_timestamps=has_timestamps).run(30, 20_000, wanted=(math.inf, math.inf))
    assert down_kbps(ticks) > 0.98 * 19_000 and p95_s(ticks[80:]) < 0.05
    assert fmean(each.up_kbps[0] for each in ticks) > 0.85 * 6000


def test_without_timestamps_a_fade_beside_an_upload_is_still_followed():
    sector = warm(has_timestamps=False)
    sector.run(10, 20_000, wanted=(math.inf, 2000))
    ticks = sector.run(20, 8000, wanted=(math.inf, 2000))[160:]
    assert fmean(each.down_s for each in ticks) < 0.1 and down_kbps(ticks) > 0.85 * 8000


@EITHER_WAY
@pytest.mark.parametrize("silent_s", [0.3, 1, 2.5])
def test_a_silence_costs_only_its_own_time(has_timestamps, silent_s):
    ticks = warm(has_timestamps=has_timestamps).run(12, 20_000, silent_s=silent_s)
    assert down_kbps(ticks) > 0.97 * 19_000 * (12 - silent_s) / 12


@EITHER_WAY
@pytest.mark.parametrize("detour_s", [0.02, 0.3])
def test_a_longer_route_costs_a_quarter_of_the_rate_for_a_second_at_most(has_timestamps, detour_s):
    rates = [each.down_kbps[0] for each in warm(has_timestamps=has_timestamps).run(30, 20_000, detour_s=detour_s)]
    assert min(rates) > 0.72 * 19_000 and sum(rate < 19_000 for rate in rates) * TICK_S <= 1


@pytest.mark.parametrize(("each_way_s", "most_s"), [(0.002, 0.05), (0.15, 0.15)])
def test_two_gates_that_cannot_talk_come_to_share_one_link(each_way_s, most_s):
    sector = Sector(gates=2, each_way_s=each_way_s)
    sector.run(3, 20_000, wanted=(500, 0))
    sector.run(20, 20_000, only=0)
    ticks = sector.run(120, 20_000)[-1600:]
    shares = [down_kbps(ticks, gate) / 20_000 for gate in range(2)]
    assert min(shares) > 0.3 and sum(shares) > 0.88 and p95_s(ticks) < most_s


@pytest.mark.parametrize(
    "clock", [lambda at: (at + 86_398) % 86_400, lambda at: 1.0001 * at, lambda at: at + 60 * (at > 1)]
)
def test_each_directions_delay_is_right_by_a_clock_that_passes_midnight_or_drifts_or_steps(clock):
    witness, queues_s = Witness(ip_address("10.64.0.1")), [(0, 0), (0, 0), (0, 0), (0.2, 0), (0, 0.3), (0.1, 0.05)]
    for now, (down_s, up_s) in enumerate(queues_s):
        delays = witness.hear(now, now + 0.03 + down_s + up_s, clock(now + 0.01 + down_s))
        assert (delays.down_s, delays.up_s) == pytest.approx((down_s, up_s), abs=0.001)


def test_a_queue_that_one_witness_is_not_behind_stops_counting_once_that_one_has_been_asked():
    panel, witnesses, seen = Panel(), [Witness(ip_address(f"10.64.0.{n}")) for n in range(1, 9)], []
    panel.seat(witnesses)
    for each in witnesses:
        each.hear(0, 0, None)
    for tick in range(30):
        begun, asked = panel.begin(Totals(now := tick / 20, 0, 0))
        begun.answers += [(each.hear(now, now + 0.2 * (each is not witnesses[5]), None), each) for each in asked]
        seen += [each.delays.round_trip_s for each in panel.finished(now)]
    assert len(seen) == 30 and set(seen[8:]) == {0}


@pytest.mark.parametrize("jitter_s", [0.005, 0.015, 0.04])
def test_a_radios_jitter_is_not_taken_for_a_queue_and_hides_no_fade(jitter_s):
    sector = warm(jitter_s=jitter_s)
    assert down_kbps(sector.run(60, 20_000)) > 0.93 * 19_000
    fade = sector.run(60, 8000)[120:]
    assert down_kbps(fade) > 0.85 * 8000 and fmean(each.down_s for each in fade) < 0.02 + 3 * jitter_s


@EITHER_WAY
def test_a_gate_that_starts_behind_a_full_queue_drains_it(has_timestamps):
    sector = Sector(19_000, has_timestamps=has_timestamps)
    sector._queues_kbit[0] = BUFFER_KBIT
    ticks = sector.run(20, 4000)[320:]
    assert p95_s(ticks) < 0.05 and down_kbps(ticks) > 0.88 * 4000


def test_a_gate_that_starts_on_a_long_busy_path_slows_it_for_a_second_at_most():
    rates = [each.down_kbps[0] for each in Sector(19_000, each_way_s=0.15).run(20, 20_000)]
    assert min(rates) > 0.72 * 19_000 and sum(rate < 19_000 for rate in rates) * TICK_S <= 1.2


def run_a_stream(sector, seconds, kbps, ladder=(1000, 4000, 8000), **options):
    """It is not held by the gate's limit, and takes the layer that fits half a second after it has been told."""
    ticks, told_kbps, sector.is_shaped = [], sector.gates[0].link.capacities[0].streams_kbps(sector.now), False
    for _ in range(2 * seconds):
        layer = max(each for each in (0, *ladder) if each <= 0.95 * told_kbps)
        told_kbps = ticks[-1].streams_kbps if ticks else told_kbps
        ticks += sector.run(0.5, kbps, wanted=(layer, 0), **options)
    return ticks


@pytest.mark.parametrize("detour_s", [0.02, 0.3])
def test_a_longer_route_takes_nothing_from_a_stream(detour_s):
    sector = Sector(19_000)
    run_a_stream(sector, 5, 20_000)
    assert min(each.streams_kbps for each in run_a_stream(sector, 20, 20_000, detour_s=detour_s)) > 8000 / 0.95


def test_a_hiccup_of_the_radio_takes_nothing_from_a_stream():
    sector = Sector(19_000)
    run_a_stream(sector, 5, 20_000, ladder=(1000,))
    ticks = [
        tick for s in (0.02, 0.03, 0.05, 0.06, 0) for tick in sector.run(0.05, 20_000, wanted=(1000, 0), detour_s=s)
    ]
    assert {each.streams_kbps for each in ticks + run_a_stream(sector, 5, 20_000, ladder=(1000,))} == {19_000}


@pytest.mark.parametrize("kbps", [2000, 8000, 15_000])
def test_streams_are_told_of_a_fade_that_households_fill_and_of_its_end(kbps):
    sector = warm()
    fade = sector.run(20, kbps)[round((1 if kbps < 15_000 else 5) / TICK_S) :]
    assert all(0.75 * kbps < each.streams_kbps < 1.1 * kbps for each in fade)
    assert sector.run(8, 20_000)[-1].streams_kbps > 18_000


@pytest.mark.parametrize("kbps", [5000, 7600])
def test_a_stream_alone_is_cut_in_a_fade_and_seldom_raised_into_it_again(kbps):
    sector = Sector(19_000)
    run_a_stream(sector, 5, 20_000)
    rates = [each.down_kbps[0] for each in run_a_stream(sector, 120, kbps)]
    assert min(rates) == rates[120] == 4000
    assert sum(before == 4000 < rate for before, rate in pairwise(rates)) <= 5
    assert run_a_stream(sector, 40, 20_000)[-1].down_kbps == [8000]


@pytest.mark.parametrize("seconds", [0.5, 3.125, 3.15, 10.3])
def test_a_gate_that_has_failed_open_takes_no_capacity_from_the_queue_that_has_built_meanwhile(seconds):
    sector = warm()
    sector.is_shaped = sector.is_counted = False
    ticks = sector.run(seconds, 20_000, wanted=(20_600, 0))
    sector.is_shaped = sector.is_counted = True
    ticks += sector.run(5, 20_000)
    assert min(each.streams_kbps for each in ticks) > 17_000 and down_kbps(ticks[-200:]) > 15_000


def test_a_delay_that_grows_for_another_cause_is_soon_ignored():
    sector = warm()
    ticks = [tick for step in range(1, 200) for tick in sector.run(TICK_S, 20_000, detour_s=step / 200)]
    assert down_kbps(ticks) > 0.6 * 19_000


def test_jitter_that_begins_at_once_costs_little():
    sector, draw = warm(), random.Random(1)
    ticks = [tick for _ in range(200) for tick in sector.run(0.05, 20_000, detour_s=draw.uniform(0.03, 0.15))]
    assert down_kbps(ticks) > 0.85 * 19_000


def test_a_fade_that_deepens_for_two_seconds_is_followed():
    sector = warm()
    for kbps in range(20_000, 2000, -225):
        sector.run(TICK_S, kbps)
    ticks = sector.run(10, 2000)[120:]
    assert p95_s(ticks) < 0.08 and down_kbps(ticks) > 0.85 * 2000
