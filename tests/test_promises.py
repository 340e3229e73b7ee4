"""One small scenario for each main promise, through the public interface alone.

`kept_promises` also has the audit check every other promise on each run. The comments give each promise's row in
journal/promise-list.md.
"""

from functools import partial
from itertools import pairwise

import pytest

from airfare.model.stream import Result, State
from airfare_lab import record
from airfare_lab.scenario import Cap, Control, Crash, Heal, Hearing, Partition, Pause, Restart, Resume, Stop
from tests.protocol import meshes
from tests.protocol.meshes import chain, kept_promises, link, rates, replies, start

mesh = partial(meshes.mesh, fences=True)  # as on a rooftop's radios


def rate_at(lines, stream, t):
    return [rate for rate in rates(lines, stream) if rate.t <= t][-1]


def total_kbps(lines, streams, t):
    return sum(rate_at(lines, stream, t).kbps for stream in streams)


def last_listing(lines, relay):
    return [line for line in lines if isinstance(line, record.Listing) and line.relay == relay][-1].streams


def test_a_start_is_refused_when_its_base_layer_does_not_fit_whatever_its_priority():  # B1, B2
    starts = start(1, "ab", "first"), start(5, "ab", "second"), start(9, "ab", "third", priority=99)
    _, lines = kept_promises(mesh([link("ab", 1.2)], *starts, duration_s=25))
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.OK, Result.REFUSED]
    assert all(rate.state is State.ACTIVE for rate in rates(lines, "first") + rates(lines, "second"))


def test_a_fade_preempts_the_lowest_rank_which_resumes_when_the_air_is_back():  # B3, B4, B5
    fading = link("ab", ((0, 4), (15, 1.2), (25, 4)))
    starts = start(1, "ab", "early"), start(3, "ab", "late"), start(5, "ab", "urgent", priority=1)
    _, lines = kept_promises(mesh([fading], *starts))
    assert [rate_at(lines, name, 17).kbps for name in ("urgent", "early", "late")] == [500, 500, 0]
    assert rate_at(lines, "late", 17).state is State.PREEMPTED
    assert rate_at(lines, "late", 35).state is State.ACTIVE


def test_senders_seven_hops_away_slow_down_within_2_s_of_a_fade_of_60_percent():  # B6, B15
    links = [link(ends, 100, channel=index) for index, ends in enumerate(pairwise("abcdefg"))]
    last = link("gh", ((0, 20), (20, 8)), channel=9)
    names = [f"s{index}" for index in range(6)]
    _, lines = kept_promises(mesh([*links, last], *(start(1, "ah", name, "news") for name in names), duration_s=25))
    assert total_kbps(lines, names, 20) > 8000
    assert 0 < total_kbps(lines, names, 22) <= 0.95 * 8000


def test_streams_in_steady_air_settle_on_the_best_layers_and_stay_there():  # B7, B14, B19
    starts = start(1, "ab", "heavy", "news", weight=8), start(1, "ab", "light", "news")
    _, lines = kept_promises(mesh([link("ab", 5.5)], *starts, duration_s=50))
    heavy, light = rates(lines, "heavy")[-1], rates(lines, "light")[-1]
    assert (heavy.kbps, light.kbps) == (4000, 1000)
    assert max(heavy.t, light.t) < 35


def test_links_that_begin_to_hear_each_other_share_the_air_within_2_s():  # B16
    starts = start(1, "ab", "left", "news"), start(1, "cd", "right", "news")
    hears = (Hearing("b", "c", 1, ((15, 25),)),)
    _, lines = kept_promises(mesh([link("ab", 5), link("cd", 5)], *starts, hears=hears, duration_s=25))
    assert total_kbps(lines, ["left", "right"], 15) == 8000
    assert 0 < total_kbps(lines, ["left", "right"], 17) <= 0.95 * 5000


CHANGES = (
    start(1, "ac", "capped", "news"),
    start(1, "ac", "stopped"),
    Cap(6, "capped", 1000),
    Stop(6, "stopped"),
)


def test_a_start_a_cap_and_a_stop_survive_a_power_cut_of_every_relay():  # B8, B9, B10
    cut = [event for relay in "abc" for event in (Crash(10, relay), Restart(12, relay))]
    _, lines = kept_promises(mesh(chain("abc"), *CHANGES, *cut))
    assert last_listing(lines, "a") == {"capped": 1000}
    assert rates(lines, "capped")[-1].kbps == 1000


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_home_that_loses_its_disk_catches_up_and_its_versions_go_on_rising(disk):  # B12, B22, B23
    _, lines = kept_promises(mesh(chain("abc"), *CHANGES, Crash(10, "a"), Restart(12, "a", disk)))
    assert last_listing(lines, "a") == {"capped": 1000}
    versions = [rate.version for rate in rates(lines, "capped")]
    assert versions == sorted(versions)
    assert rates(lines, "capped")[-1].kbps == 1000


def test_a_restarted_relay_resumes_from_its_saved_prices():  # B11
    starts = [start(1, "ac", f"s{index}", "news") for index in range(4)]
    _, lines = kept_promises(mesh(chain("abc", 12), *starts, Crash(40, "b"), Restart(42, "b"), duration_s=45))
    totals = [line for line in lines if isinstance(line, record.Prices) and line.relay == "b"]
    before = [line.total for line in totals if line.t <= 40][-1]
    after = next(line.total for line in totals if line.t >= 42)
    assert 0 < before / 2 <= after <= 2 * before


@pytest.mark.parametrize(
    "faults",
    [(Partition(10, ("a", "b")), Heal(20)), (Crash(10, "c"), Restart(20, "c")), (Pause(10, "c"), Resume(20, "c"))],
    ids=["partition", "crash", "pause"],
)
def test_a_stream_stalls_within_3_s_of_a_break_and_resumes_after_it(faults):  # B13, B21
    _, lines = kept_promises(mesh(chain("abcd"), start(1, "ad"), *faults))
    assert rate_at(lines, "s", 13).state is State.STALLED
    assert rate_at(lines, "s", 30).state is State.ACTIVE


@pytest.mark.parametrize("dead", "cde")
def test_a_stream_runs_on_and_takes_a_cap_whichever_relay_off_its_route_dies(dead):  # B18
    events = start(1, "ab", ladder="news"), Crash(10, dead), Cap(15, "s", 1000)
    _, lines = kept_promises(mesh(["ab", "ac", "ad", "ae", "bc", "cd", "de"], *events, duration_s=30))
    assert all(rate.state is State.ACTIVE for rate in rates(lines, "s"))
    assert rates(lines, "s")[-1].kbps == 1000


def test_requests_take_effect_once_although_datagrams_are_lost_and_duplicated():  # B21
    bad_air = Control(hop_delay_ms=150, jitter_ms=30, loss=0.05, duplicate=0.05)
    _, lines = kept_promises(mesh(chain("abc"), *CHANGES, control=bad_air, duration_s=20))
    assert [reply.result for reply in replies(lines)] == [Result.OK] * len(CHANGES)
    assert last_listing(lines, "a") == {"capped": 1000}


@pytest.mark.parametrize("channel", [36, 1000])
def test_streams_in_both_directions_share_a_radio_link_whatever_its_channel(channel):  # B6
    starts = start(1, "ab", "out", ladder="news"), start(1, "ba", "back", ladder="news")
    _, lines = kept_promises(mesh([link("ab", 4.5, channel=channel)], *starts, duration_s=20))
    assert total_kbps(lines, ["out", "back"], 19) == 4000
