"""Routing moves a stream. It keeps its air until it runs on the new route, and then frees it."""

import pytest

from airfare.model.stream import Result, State
from airfare_lab.scenario import Control, Crash, Hearing, Restart
from tests.protocol.internals import lower_limit
from tests.protocol.meshes import chain, kept_promises, link, mesh, rates, replies, start

LADDERS = {"large": ((6000, 50.0),), "film": ((3500, 50.0),), "news": ((3000, 50.0),)}


def wires(*pairs, cost=1, first_channel=10):
    return [link(ends, 100, cost, channel) for channel, ends in enumerate(pairs, first_channel)]


def beside_a_thin_detour(shared, outage, sent_at):
    """The film runs on a-b-p-q-d until b-p fails. The news needs the air of one of its other links."""
    route = [link(ends, 10 if ends == shared else 100, channel=n) for n, ends in enumerate(("ab", "pq", "qd"), 1)]
    detour = [link("ac", 100, 5, channel=4), link("ce", 2, channel=5), link("ed", 100, channel=3)]
    events = start(0, "ad", "film", "large"), start(sent_at, shared, "news", "large", priority=1)
    links = [*route, *detour, link("bp", outage, channel=6), *wires("aw", "qx")]
    return kept_promises(mesh(links, *events, ladders=LADDERS, reroute_s=2))[1]


@pytest.mark.parametrize("shared", ["ab", "qd"], ids=["before the break", "beyond it"])
def test_a_detour_with_no_room_does_not_cost_a_stream_its_air(shared):
    lines = beside_a_thin_detour(shared, ((0, 100), (10, 0), (15.5, 100)), sent_at=13.5)
    assert replies(lines)[-1].result is Result.REFUSED
    assert [rate.state for rate in rates(lines, "film")][-2:] == [State.PREEMPTED, State.ACTIVE]


@pytest.mark.parametrize("shared", ["ab", "qd"], ids=["before the break", "beyond it"])
@pytest.mark.parametrize("sent_at", [16, 19])
def test_a_start_waits_for_that_seat_to_lapse_if_the_route_does_not_come_back(shared, sent_at):
    lines = beside_a_thin_detour(shared, ((0, 100), (10, 0)), sent_at)
    assert 20 < rates(lines, "news")[0].t < 24


def test_a_seat_beyond_a_break_is_freed_when_its_stream_runs_on_a_longer_route():
    links = [link("qd", 10), link("ed", 10), link("zd", 10), *wires("pq", "ab", "bc", "ce", "aw", "zy")]
    events = start(0, "ad", "film", "film"), start(9, "zd", "news", "news")
    outage = link("ap", ((0, 100), (6, 0)), channel=2)
    _, lines = kept_promises(mesh([*links, outage], *events, ladders=LADDERS, reroute_s=2))
    assert rates(lines, "news")[0].t < 14


def moving_behind(shared, count, ladder, *events):
    """Streams from a to d move from b-c-d to b-p-d, when b-p comes up at 10 s."""
    links = [link("ab", shared), link("bp", ((0, 0), (10, 100)), channel=2), *wires("pd", "bc", "aw")]
    starts = [start(3, "ad", f"s{n}", "ladder") for n in range(count)]
    links.append(link("cd", 100, 5, channel=3))
    return kept_promises(mesh(links, *starts, *events, ladders=LADDERS | {"ladder": ladder}, reroute_s=2))[1]


def states_and_last_path(lines, stream):
    return {rate.state for rate in rates(lines, stream)}, "".join(rates(lines, stream)[-1].path)


@pytest.mark.parametrize(
    ("count", "ladder"), [(1, ((9000, 50.0),)), (8, ((1000, 50.0),)), (6, ((1000, 50.0), (1400, 70.0), (3000, 80.0)))]
)
def test_streams_move_without_a_stall_although_their_routes_share_a_full_link(count, ladder):
    lines = moving_behind(10, count, ladder)
    assert all(states_and_last_path(lines, f"s{n}") == ({State.ACTIVE}, "abpd") for n in range(count))


@pytest.mark.slow
@pytest.mark.parametrize("sent_at", [11.5, 12.2, 12.6, 13, 13.5])
@pytest.mark.parametrize(("count", "result"), [(6, Result.OK), (7, Result.REFUSED)])
def test_a_start_on_that_link_finds_each_of_them_there_once(count, result, sent_at):
    lines = moving_behind(10, count, ((1000, 50.0),), start(sent_at, "ab", "news", "news"))
    assert replies(lines)[-1].result is result


@pytest.mark.slow
@pytest.mark.parametrize("fades_at", [12, 12.4, 12.8, 13.2, 13.6])
@pytest.mark.parametrize("mbps", [4, 7])
def test_a_fade_of_that_link_during_the_move_is_handled_in_time(mbps, fades_at):
    lines = moving_behind(((0, 10), (fades_at, mbps)), 6, ((1000, 50.0), (1400, 70.0), (3000, 80.0)))
    assert sum(rates(lines, f"s{n}")[-1].state is State.ACTIVE for n in range(6)) == mbps - 1


def test_streams_that_move_to_another_link_of_a_crowded_group_take_turns():
    links = [link("ab", 10), link("ac", ((0, 0), (10, 10))), link("bd", 100, 5, channel=2), *wires("cd", "aw")]
    starts = [start(3, "ad", f"s{n}", "ladder") for n in range(3)]
    _, lines = kept_promises(mesh(links, *starts, ladders={"ladder": ((1800, 50.0),)}, reroute_s=2))
    assert all(states_and_last_path(lines, f"s{n}") == ({State.ACTIVE}, "acd") for n in range(3))


def test_a_stream_that_takes_most_of_a_group_moves_to_another_of_its_links_without_a_stall():
    links = [link("ab", 10), link("ac", ((0, 0), (10, 10))), link("bd", 100, 5, channel=2), *wires("cd", "aw")]
    _, lines = kept_promises(mesh(links, start(3, "ad", "s", "large"), ladders=LADDERS, reroute_s=2))
    assert states_and_last_path(lines, "s") == ({State.ACTIVE}, "acd")


@pytest.mark.parametrize("new_mbps", [10, 9.7])
def test_streams_that_fill_a_group_all_move_to_another_of_its_links_without_a_stall(new_mbps):
    links = [link("ab", 10), link("ac", ((0, 0), (10, new_mbps))), link("bd", 100, 5, channel=2), *wires("cd", "aw")]
    starts = [start(3, "ad", f"s{n}", "news") for n in range(18)]
    _, lines = kept_promises(mesh(links, *starts, reroute_s=2))
    assert all(states_and_last_path(lines, each.stream) == ({State.ACTIVE}, "acd") for each in starts)


def test_streams_move_within_a_full_group_without_a_stall_although_its_zone_has_too_many_groups_to_list(monkeypatch):
    lower_limit(monkeypatch, "MAX_GROUPS", 0)
    test_a_stream_that_takes_most_of_a_group_moves_to_another_of_its_links_without_a_stall()
    test_streams_that_fill_a_group_all_move_to_another_of_its_links_without_a_stall(new_mbps=9.7)


def test_streams_move_from_six_links_to_one_without_a_stall_in_a_zone_with_too_many_groups_to_list(monkeypatch):
    lower_limit(monkeypatch, "MAX_GROUPS", 0)
    ways = "md", "ne", "of", "pg", "qh", "ri"
    links = [link("ac", ((0, 0), (10, 10))), *(link(("a", via), 10) for via, _ in ways), *wires(*ways, cost=5)]
    links += wires("aw", *(("c", end) for _, end in ways), first_channel=30)
    starts = [start(3, ("a", end), end, "sixth") for _, end in ways]
    _, lines = kept_promises(mesh(links, *starts, reroute_s=2, ladders={"sixth": ((1400, 50.0),)}))
    assert all(states_and_last_path(lines, end) == ({State.ACTIVE}, f"ac{end}") for _, end in ways)


def test_a_start_beside_a_restarted_relay_does_not_wait_for_the_old_path_of_a_stream_that_is_back():
    """The relay has no route at first. The stream then has a new path through it, where it is preempted."""
    links = [link("ab", channel=2), link("bc", 10), link("cd", ((0, 40), (13, 1)), channel=3), link("xy", 10)]
    events = start(3, "ad", "film", "large"), Crash(11.7, "b"), start(12.2, "xy", "news", "news"), Restart(14.9, "b")
    more = {"ladders": LADDERS, "reroute_s": 2, "hears": (Hearing("x", "b", 1),)}
    _, lines = kept_promises(mesh([*links, *wires("aw", "xz", "yv")], *events, **more))
    assert rates(lines, "news")[0].t < 22.2


@pytest.mark.parametrize("sent_at", [25, 28])
def test_a_stream_that_was_preempted_long_ago_keeps_no_seat_on_a_route_that_it_leaves(sent_at):
    old = [link("ab", 10), link("bd", ((0, 10), (6, 2)), 5, channel=2)]
    new = [link("ac", 10, channel=3), link("cd", ((0, 0), (20, 2)), channel=4)]
    events = start(3, "ad", "film", "large"), start(sent_at, "ab", "news", "large")
    _, lines = kept_promises(mesh([*old, *new, *wires("aw")], *events, ladders=LADDERS, reroute_s=2))
    assert replies(lines)[-1].result is Result.OK
    assert replies(lines)[-1].t < sent_at + 2


@pytest.mark.parametrize(("ladder", "result"), [("news", Result.OK), ("too much", Result.REFUSED)])
def test_a_stream_that_is_preempted_on_its_new_route_has_one_seat_in_a_group_that_both_routes_cross(ladder, result):
    group = [link(ends, 10) for ends in ("ab", "ac", "az")]
    beyond = [link("bd", 100, 5, channel=2), link("cd", ((0, 0), (10, 2)), channel=3), *wires("aw")]
    events = start(3, "ad", "film", "film"), start(13.5, "az", "news", ladder)
    ladders = LADDERS | {"too much": ((6500, 50.0),)}
    _, lines = kept_promises(mesh([*group, *beyond], *events, ladders=ladders, reroute_s=2))
    assert replies(lines)[-1].result is result
    assert replies(lines)[-1].t < 17


def test_a_preempted_stream_has_one_seat_in_a_group_that_its_routes_cross_at_different_hops():
    group = [link(ends, 10) for ends in ("ab", "ce", "az")]
    beyond = [link("bd", 100, 5, channel=2), link("ed", ((0, 0), (10, 2)), channel=3), *wires("aw", "ac")]
    events = start(3, "ad", "film", "film"), start(13.5, "az", "news", "news")
    kept_promises(mesh([*group, *beyond], *events, ladders=LADDERS, reroute_s=2, hears=(Hearing("a", "c", 1),)))


def test_a_stream_that_was_preempted_long_ago_keeps_no_seat_beyond_a_break_once_it_has_another_route():
    lines = beside_a_thin_detour("qd", ((0, 100), (5, 2), (20, 0)), sent_at=22.5)
    assert replies(lines)[-1].result is Result.OK
    assert replies(lines)[-1].t < 25


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-seat-for-a-stream-long-preempted.md")
def test_a_long_preempted_stream_keeps_no_seat_beyond_a_break_where_no_guard_sees_its_new_route():
    old = [link("ab", 100), link("bp", ((0, 100), (5, 2), (20, 0)), channel=2), link("pq", 10, channel=3)]
    new = [link("ac", 100, 5, channel=4), link("ce", 2, channel=5), *wires("ed", "qr", "rd", "aw", "px")]
    events = start(0, "ad", "film", "large"), start(22.5, "pq", "news", "large", priority=1)
    _, lines = kept_promises(mesh([*old, *new], *events, ladders=LADDERS, reroute_s=2))
    assert replies(lines)[-1].result is Result.OK
    assert replies(lines)[-1].t < 25


@pytest.mark.slow
@pytest.mark.parametrize("sent_at", [22.2, 22.5, 25])
def test_a_start_waits_for_that_seat_to_lapse_and_is_not_refused(sent_at):
    old = [link("ab", 100), link("bp", ((0, 100), (5, 2), (20, 0)), channel=2), link("pq", 10, channel=3)]
    new = [link("ac", 100, 5, channel=4), link("ce", 2, channel=5), *wires("ed", "qr", "rd", "aw", "px")]
    events = start(0, "ad", "film", "large"), start(sent_at, "pq", "news", "large", priority=1)
    _, lines = kept_promises(mesh([*old, *new], *events, ladders=LADDERS, reroute_s=2))
    assert replies(lines)[-1].result is Result.OK
    assert 30 < replies(lines)[-1].t < sent_at + 10


def paths_of_a_stream_that_never_stalls(links, *faults, hop_ms):
    links = [*chain("hpqrt"), "ha", *links]
    _, lines = kept_promises(mesh(links, start(1, "ht"), *faults, reroute_s=4, control=Control(hop_ms, 0)))
    assert {rate.state for rate in rates(lines, "s")} == {State.ACTIVE}
    return ["".join(rate.path) for rate in rates(lines, "s")]


@pytest.mark.parametrize("hop_ms", [20, 150])
@pytest.mark.parametrize("gap_s", [0.3, 1, 1.6])
def test_a_route_that_improves_twice_within_one_move_stalls_no_stream(gap_s, hop_ms):
    links = link("hb", cost=1.2), link("bt", ((0, 0), (12, 40)), 1.2), link("at", ((0, 0), (12 + gap_s, 40)))
    assert paths_of_a_stream_that_never_stalls(links, hop_ms=hop_ms)[-1] == "hat"


@pytest.mark.parametrize("hop_ms", [20, 150])
def test_a_move_to_a_route_beside_a_dead_relay_stalls_no_stream(hop_ms):
    links = link("at", ((0, 0), (13, 40))), "ax", "xb"
    assert paths_of_a_stream_that_never_stalls(links, Crash(9, "x"), hop_ms=hop_ms) == ["hpqrt", "hat"]


def test_a_route_that_keeps_changing_on_slow_hops_holds_no_stream_on_its_old_path_for_10_s():
    flapping = ((0, 0), *((12.5 + n, 0 if n % 2 else 100) for n in range(20)))
    old = link("ha", cost=9), link("at", cost=9)
    new = "hc", "cb", link("bt", ((0, 0), (12, 100))), link("hb", flapping)
    _, lines = kept_promises(mesh([*old, *new], start(3, "ht"), reroute_s=0, control=Control(300, 0)))
    left = next(rate for rate in rates(lines, "s") if rate.state is not State.ACTIVE or "".join(rate.path) != "hat")
    assert 12 < left.t < 22


@pytest.mark.parametrize("hop_ms", [350, 450])
def test_a_move_beside_a_dead_relay_asks_at_its_rank_in_time_on_very_slow_hops(hop_ms):
    links = link("hp", cost=9), "pt", "ha", link("at", ((0, 0), (25, 40))), "ax", "xb"
    scenario = mesh(links, start(1, "ht"), Crash(15, "x"), reroute_s=0, control=Control(hop_ms, 0))
    _, lines = kept_promises(scenario)
    assert ["".join(rate.path) for rate in rates(lines, "s")] == ["hpt", "hat"]


@pytest.mark.parametrize("hop_ms", [250, 290, 300, 400, 500])
def test_a_stream_leaves_its_old_path_within_10_s_of_a_change_at_the_far_end_of_very_slow_hops(hop_ms, monkeypatch):
    """No stream runs on eight such hops, but starved relays can make news as late. Patches stand in."""
    monkeypatch.setattr("airfare.protocol.flows.head_end.HeadEnd._judge_delay", lambda *_: None)
    monkeypatch.setattr("airfare.protocol.flows.evidence.LEASE_S", 10)
    links = *chain("hbcdefgit"), link("gt", ((0, 0), (20, 40)), channel=2)
    scenario = mesh(links, start(3, "ht"), reroute_s=5, control=Control(hop_ms, 0), duration_s=50)
    simulation, lines = kept_promises(scenario)
    assert {rate.state for rate in rates(lines, "s") if rate.t < 25 or hop_ms < 300} == {State.ACTIVE}
    assert "".join(simulation.grant("s").path) == "hbcdefgt"


def test_an_overdue_move_preempts_no_stream_that_fits_beside_either_of_its_paths():
    shared = link("hp", 10, 9), link("ha", 10), link("hz", 10)
    beyond = *wires("pt"), link("at", ((0, 0), (13, 100)), channel=2), link("ax", channel=2), link("xb", channel=2)
    events = start(1, "ht", "film", "film"), start(3, "hz", "news", "news"), Crash(9, "x")
    _, lines = kept_promises(mesh([*shared, *beyond], *events, ladders=LADDERS, reroute_s=4))
    assert ["".join(rate.path) for rate in rates(lines, "film")] == ["hpt", "hat"]
    assert {rate.state for rate in rates(lines, "news")} == {State.ACTIVE}
