"""Two links conflict. Control datagrams are lost, but beacons still come, and the rival goes on."""

from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from airfare.model.stream import State
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Control, Crash, Heal, Hearing, Partition, Pause, Restart, Resume, Stop
from tests.protocol.meshes import link, rates, replies, start
from tests.protocol.silence.rivals import (
    BOTH_WAYS,
    SIZES,
    WRONG,
    admitted_at,
    play,
)

WAYS = pytest.mark.parametrize("lost", [BOTH_WAYS, ("ba",), ("ab",)], ids=" and ".join)


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"{reason}: journal/bugs/silent-neighbours.md")


@pytest.mark.parametrize("seconds", [1, 1.5, 3])
@WAYS
def test_a_short_loss_squeezes_no_start_in_and_makes_no_answer_late(lost, seconds):
    broken, _ = play(["ab"], lost, (10, 10 + seconds), start(0, "bB", "rival"), start(10.1, "aA", "ours"))
    assert not broken & {*WRONG, "answer"}


@pytest.mark.slow
@pytest.mark.parametrize("seconds", [4, 30, 39, 90])
@pytest.mark.parametrize("pair", ["ab", "aB", "Ab", "AB"])
@pytest.mark.parametrize("ways", [(1, -1), (1,), (-1,)], ids=["both ways", "from us", "to us"])
def test_a_long_loss_squeezes_no_start_in_and_it_is_refused_once_the_loss_ends(pair, ways, seconds):
    starts = start(0, "bB", "rival"), start(10.1, "aA", "ours", priority=5)
    broken, lines = play([pair], [pair[::way] for way in ways], (10, 10 + seconds), *starts)
    assert not broken & WRONG
    assert replies(lines)[-1].result == "refused"
    assert replies(lines)[-1].t < 20 + seconds


@WAYS
def test_a_small_start_is_not_squeezed_in_beside_a_silent_rival_that_had_most_of_the_air(lost):
    broken, _ = play(["ab"], lost, (10, 40), start(0, "bB", "rival", "700"), start(11, "aA", "ours", "300"), mbps=1)
    assert not broken & WRONG


@WAYS
def test_a_start_that_fits_waits_beside_a_silent_rival_whose_beacons_come_and_is_admitted_once_the_loss_ends(lost):
    broken, lines = play(["ab"], lost, (10, 60), start(0, "bB", "rival", "400"), start(11, "aA", "ours", "450"), mbps=1)
    assert broken <= {"answer"}
    assert 60 < admitted_at(lines, "ours") < 65


@known("a silent neighbour's link may have faded")
@WAYS
def test_a_start_that_fits_beside_a_silent_rival_is_admitted_in_time(lost):
    broken, lines = play(["ab"], lost, (10, 40), start(0, "bB", "rival", "400"), start(11, "aA", "ours", "450"), mbps=1)
    assert not broken
    assert admitted_at(lines, "ours") < 21


@pytest.mark.parametrize("pair", ["ab", "AB"])
def test_both_sides_admit_only_the_starts_that_fit_together(pair):
    starts = [start(12 + 2 * n, ends, f"{ends}{n}", "200") for n in range(4) for ends in ("aA", "bB")]
    broken, lines = play([pair], [pair, pair[::-1]], (10, 40), *starts, mbps=1)
    assert not broken & WRONG
    assert {each.stream for each in starts if admitted_at(lines, each.stream)} == {"aA0", "aA1", "bB0", "bB1"}


def test_three_sides_that_are_all_silent_to_each_other_admit_only_the_starts_that_fit():
    links, pairs = ("aA", "bB", "cC"), ["ab", "bc", "ac"]
    starts = [start(12 + 2 * n, ends, f"{ends}{n}", "300") for n in range(2) for ends in links]
    broken, lines = play(pairs, [*pairs, *(pair[::-1] for pair in pairs)], (10, 40), *starts, mbps=1, links=links)
    assert not broken & WRONG
    assert {each.stream for each in starts if admitted_at(lines, each.stream)} == {"aA0", "bB0", "cC0"}


@pytest.mark.parametrize("after_s", [0.1, 0.6, 8])
def test_no_large_start_is_admitted_into_the_air_of_upper_layers_before_the_silence_is_noticed(after_s):
    ladders = SIZES | {"steep": ((50, 20.0), (900, 90.0))}
    starts = start(0, "bB", "small", "steep"), start(10 + after_s, "bB", "large", "600"), start(12, "aA", "ours", "450")
    broken, _ = play(["ab"], BOTH_WAYS, (10, 40), *starts, mbps=1, ladders=ladders)
    assert "squeezed" not in broken


def test_a_neighbour_that_is_silent_from_the_moment_that_it_comes_into_range_may_have_all_the_air():
    starts = start(0, "bB", "rival", "800"), start(14, "aA", "ours", "300")
    broken, _ = play([Hearing("a", "b", 1, ((10, 55),))], BOTH_WAYS, (9, 40), *starts, mbps=1)
    assert not broken & WRONG


def test_a_silent_neighbour_that_the_radio_has_dismissed_as_faint_holds_up_no_start(monkeypatch):
    def survey(relay, now, survey, plain=Relay.survey):
        faint = frozenset(dict(survey.hears).keys() - survey.links.keys())
        plain(relay, now, replace(survey, faint=faint, beaconing=survey.beaconing - faint))

    monkeypatch.setattr(Relay, "survey", survey)
    broken, lines = play(
        [Hearing("a", "b", 1, ((10, 55),))], BOTH_WAYS, (9, 40), start(14, "aA", "ours", "300"), mbps=1
    )
    assert not broken
    assert admitted_at(lines, "ours") < 24


@pytest.mark.parametrize("back", [(), (Crash(12.5, "B"), Restart(12.7, "b", "empty"))], ids=["silent", "restarted"])
@pytest.mark.parametrize("pair", ["ab", "Ab"])
def test_no_start_takes_the_seat_of_a_rival_whose_guard_crashes_between_news_of_a_fade_and_its_next_poll(pair, back):
    links = "aA", link("bB", ((0, 2), (12, 0.7)))
    starts = start(0, "bB", "rival"), start(1, "aA", "running", "50"), start(16.5, "aA", "ours", "300")
    events = *starts, Crash(12.1, "b"), *back
    broken, _ = play([pair], (), (0, 0), *events, mbps=1, links=links, control=Control(100, 0))
    assert "squeezed" not in broken


@pytest.mark.parametrize(
    "fault", [(Crash(12.4, "a"), Restart(12.6, "a")), (Pause(12.4, "a"), Resume(14.6, "a"))], ids=["restart", "pause"]
)
def test_no_start_takes_a_crashed_rivals_seat_if_its_own_relay_restarts_or_pauses_after_news_of_a_fade(fault):
    links = "aA", link("bB", ((0, 2), (12, 0.7)))
    starts = start(0, "bB", "rival"), start(1, "aA", "running", "50"), start(16.5, "aA", "ours", "300")
    events = *starts, Crash(12.1, "b"), *fault
    broken, _ = play(["ab"], (), (0, 0), *events, mbps=1, links=links, control=Control(100, 0))
    assert "squeezed" not in broken


def restarted_in_the_silence(disk):
    starts = start(0, "bB", "rival", "800"), start(16, "aA", "ours", "300")
    return play(["ab"], BOTH_WAYS, (10, 50), *starts, Crash(11, "a"), Restart(12, "a", disk), mbps=1)[0]


def test_no_start_is_squeezed_in_at_a_relay_that_loses_its_disk_in_the_silence():
    assert "squeezed" not in restarted_in_the_silence("empty")


def test_a_relay_that_restarts_in_the_silence_gives_no_wrong_answer():
    assert not restarted_in_the_silence("kept") & WRONG


@pytest.mark.parametrize("other_pair", ["AB", "Ab"])
def test_a_long_loss_between_the_guards_makes_no_answer_late_while_our_receiver_hears_the_rival(other_pair):
    broken, _ = play(["ab", other_pair], BOTH_WAYS, (10, 35), start(0, "bB", "rival"), start(16, "aA", "ours"))
    assert not broken & {*WRONG, "answer"}


@WAYS
@pytest.mark.parametrize("pair", ["ab", "AB"])
def test_upper_layers_overload_no_group_in_a_loss_of_20_s(pair, lost):
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    lost = [way if pair == "ab" else way.upper() for way in lost]
    assert not play([pair], lost, (10, 30), *starts, mbps=5)[0]


def test_upper_layers_take_a_dead_neighbours_air_within_30_s():
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    _, lines = play(["ab"], (), (0, 30), *starts, Crash(10, "b"), mbps=5)
    assert (rates(lines, "ours")[-1].kbps, rates(lines, "ours")[-1].t < 36) == (4000, True)


def test_a_long_loss_between_the_guards_overloads_no_group_while_the_receivers_hear_each_other():
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    assert not play(["ab", "AB"], BOTH_WAYS, (10, 35), *starts, mbps=5)[0] & WRONG


@pytest.mark.parametrize("seed", [13, 17, 19, 30, 36])
def test_a_conflict_that_passes_through_four_mute_pairs_in_brief_contacts_squeezes_no_start_in(seed):
    rng, pairs = Random(seed), ["ab", "aB", "Ab", "AB"]
    third = rng.choice(pairs)
    last = rng.choice([pair for pair in pairs if pair[0] != third[0]])
    in_turn = [*(pair for pair in pairs if pair not in (third, last)), third, last]
    third_at = 6 + rng.random() / 10
    contact_s, latest_s = (0.45, 0.5) if seed in (13, 17) else (0.4, 0.45)
    last_at = third_at + rng.uniform(0.2, latest_s)
    mute_until = last_at + rng.uniform(0.6, 1.0)
    spans = pairwise([third_at - 2 * contact_s, third_at - contact_s, third_at, last_at, 30])
    hears = [Hearing(*pair, 1, (span,)) for pair, span in zip(in_turn, spans, strict=True)]
    starts = start(0, "bB", "rival"), start(rng.uniform(third_at - 0.1, last_at), "aA", "ours")
    control = rng.choice([Control(2, 1), Control(40, 10), Control(150, 20)])
    lost = [*pairs, *(pair[::-1] for pair in pairs)]
    broken, _ = play(hears, lost, (0, mute_until), *starts, control=control, duration_s=20, seed=seed)
    assert not broken & {*WRONG, "answer"}


@pytest.mark.parametrize("hearing", ["ac", "bd"], ids=["between the guards", "between their receivers"])
def test_a_start_beside_a_partition_waits_and_is_refused_when_that_heals(hearing):
    events = start(0, "ab", "old"), start(7, "cd", priority=1), Partition(5, ("a", "b")), Heal(14)
    broken, lines = play([hearing], (), (0, 0), *events, mbps=0.8, links=("ab", "cd"), control=Control(180, 0))
    assert not broken - {"refusal"}  # to the audit, a partition ends the conflict
    assert [reply.result for reply in replies(lines)] == ["ok", "refused"]
    assert [rate.state for rate in rates(lines, "old")] == [State.ACTIVE]


def beside_a_dead_relay(*events, **more):
    links = link("hx", channel=2), link("xy", channel=3), link("ya", channel=4), "aA", "bB"
    return play(["ab"], (), (0, 25), Crash(5, "b"), *events, start(6, "hA"), links=links, **more)


def test_a_start_is_admitted_within_30_s_beside_a_neighbour_that_stays_dead():
    broken, lines = beside_a_dead_relay(start(60, "aA", "next", "200"), duration_s=70)
    assert broken == {"answer"}
    assert [reply.result for reply in replies(lines)] == ["ok", "ok"]
    assert 28 < admitted_at(lines, "s") < 36
    assert admitted_at(lines, "next") < 63


@pytest.mark.parametrize("ladder", ["500", "900"], ids=["beside a running stream", "by itself"])
def test_a_start_that_plainly_does_not_fit_is_refused_within_10_s_beside_a_dead_neighbour(ladder):
    running = [start(0, "aA", "running")] if ladder == "500" else []
    broken, lines = play(["ab"], (), (0, 0), *running, Crash(5, "b"), start(8, "aA", "large", ladder))
    assert not broken
    assert (replies(lines)[-1].result, replies(lines)[-1].t < 18) == ("refused", True)


def test_a_start_is_admitted_within_10_s_of_a_dead_neighbours_return():
    broken, lines = beside_a_dead_relay(Restart(25, "b"))
    assert broken == {"answer"}
    assert 25 < admitted_at(lines, "s") < 35


def test_a_start_that_waits_beside_a_dead_neighbour_costs_no_running_stream_a_layer():
    links = link("hx", 4.5, channel=2), link("xy", channel=3), link("ya", channel=4), "aA", "bB"
    events = Crash(5, "b"), start(0, "hx", "running", "news"), start(6, "hA")
    _, lines = play(["ab"], (), (0, 45), *events, links=links)
    assert admitted_at(lines, "s") > 30
    assert [rate.kbps for rate in rates(lines, "running") if 15 < rate.t < 30] == []


def test_a_start_overloads_no_group_beside_a_silent_rivals_upper_layers():
    starts = start(0, "bB", "rival", "news"), start(11, "aA", "ours")
    assert "overload" not in play(["ab"], BOTH_WAYS, (10, 25), *starts, mbps=4.5)[0]


def test_no_start_is_squeezed_in_beside_a_rival_whose_link_fades_in_the_silence():
    links = "aA", link("bB", ((0, 2), (12, 0.6)))
    starts = start(0, "bB", "rival"), start(16, "aA", "ours", "400")
    assert "squeezed" not in play(["ab"], BOTH_WAYS, (10, 35), *starts, mbps=1, links=links)[0]


def test_a_dead_relay_keeps_no_seat_for_a_stream_whose_home_can_be_reached():
    links = link("ha", channel=2), link("hb", channel=3), "aA", "bB"
    events = start(0, "hB", "rival"), Crash(10, "b"), start(11, "hA", "ours")
    assert admitted_at(play(["ab"], (), (0, 50), *events, links=links)[1], "ours") < 60


def test_a_dead_relay_keeps_no_seat_for_a_stream_that_it_had_stopped():
    events = start(0, "bB", "rival"), Stop(6, "rival"), Crash(10, "b"), start(11, "aA", "ours")
    assert admitted_at(play(["ab"], (), (0, 50), *events)[1], "ours") < 60


@pytest.mark.parametrize("kbps", ["200", "600"])
def test_a_stream_between_two_relays_that_have_long_been_dead_keeps_no_seat(kbps):
    links = "bB", "ab", "aB", "aA", link("ac", channel=2), link("ad", channel=2)
    events = start(2, "bB", "rival", "450"), Crash(12, "b"), Crash(12, "B"), start(62, "aA", "ours", kbps)
    broken, lines = play([], (), (0, 55), *events, mbps=1, links=links)
    assert not broken
    assert admitted_at(lines, "ours") < 65


def test_two_sides_that_both_start_a_stream_in_a_long_loss_squeeze_neither_in():
    assert "squeezed" not in play(["ab"], BOTH_WAYS, (10, 70), start(11, "bB", "rival"), start(12, "aA", "ours"))[0]


@known("a dead neighbour cannot be told from one whose datagrams are lost")
def test_a_start_is_answered_within_10_s_beside_a_dead_neighbour_with_no_way_round():
    assert "answer" not in beside_a_dead_relay()[0]


def test_upper_layers_overload_no_group_in_a_long_loss():
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    assert "overload" not in play(["ab"], BOTH_WAYS, (10, 45), *starts, mbps=5)[0]


def test_no_start_is_squeezed_in_at_a_relay_whose_disk_comes_back_old_in_the_silence():
    events = start(5, "bB", "rival", "800"), Crash(11, "a"), Restart(12, "a", "old"), start(16, "aA", "ours", "300")
    assert "squeezed" not in play(["ab"], BOTH_WAYS, (10, 50), *events, mbps=1)[0]


@known("a neighbour that has never got a datagram through may have all the air")
def test_a_small_start_is_answered_within_10_s_beside_an_idle_neighbour_of_which_only_beacons_have_come():
    assert "answer" not in play(["ab"], BOTH_WAYS, (-60, 30), start(5, "aA", "ours", "50"))[0]
