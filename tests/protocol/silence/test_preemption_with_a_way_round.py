"""Admitted streams share the air by rank with those of a live relay that is heard only by the way round through w."""

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Control, Crash, Hearing, Stop
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import chain, kept_promises, link, mesh, rates, start
from tests.protocol.silence.rivals import (
    BOTH_WAYS,
    FAST,
    LAYERED,
    SIZES,
    WAY_ROUND,
    WRONG,
    play,
    states,
)

PAIRS = pytest.mark.parametrize("pair", ["ab", "aB", "Ab", "AB"])
HOPS = pytest.mark.parametrize("control", [FAST, Control(150, 20)], ids=["fast", "slow"])
OURS, RIVAL = start(0, "aA", "ours", "400"), start(4, "bB", "rival", "400", priority=5)


def unheard(pair, ours, rival, *events, links=(), until=50, **more):
    """The links aA and bB have these capacities, and the pair loses its datagrams from 10 s on."""
    links = link("aA", ours, cost=9), link("bB", rival, cost=9), *WAY_ROUND, *links
    return play([pair], [pair, pair[::-1]], (10, until), *events, links=links, **more)


@HOPS
@PAIRS
def test_a_preempted_stream_resumes_when_the_unheard_rival_stops_and_not_before(pair, control):
    broken, lines = unheard(pair, ((0, 1), (8, 0.5)), 1, OURS, RIVAL, Stop(30, "rival"), control=control)
    assert not broken
    assert [t for state, t in states(lines, "ours") if state is State.ACTIVE][1] > 30


@pytest.mark.slow
@PAIRS
@pytest.mark.parametrize("dies_at", [10, 12, 25])
def test_a_preempted_stream_resumes_within_10_s_if_the_unheard_rival_dies(dies_at, pair):
    _, lines = unheard(pair, ((0, 1), (8, 0.5)), 1, OURS, RIVAL, Crash(dies_at, pair[1]))
    state, t = states(lines, "ours")[-1]
    assert state is State.ACTIVE
    assert t < dies_at + 10


@pytest.mark.slow
@HOPS
@PAIRS
@pytest.mark.parametrize("fades_at", [11.5, 14, 35])
@pytest.mark.parametrize("fading", ["ours", "rival"])
def test_a_fade_in_the_silence_preempts_the_stream_of_lower_rank_until_it_is_over(fading, fades_at, pair, control):
    capacities = {"ours": 1, "rival": 1} | {fading: ((0, 1), (fades_at, 0.5), (fades_at + 12, 1))}
    broken, lines = unheard(pair, *capacities.values(), OURS, RIVAL, until=60, control=control)
    assert not broken
    assert [state for state, _ in states(lines, "ours")] == [State.ACTIVE, State.PREEMPTED, State.ACTIVE]
    assert [state for state, _ in states(lines, "rival")] == [State.ACTIVE]


def fade_as_the_loss_begins(pair, control):
    """Yields how long the preemption takes if the rival's link fades, and if both do."""
    for ours, rival in (1, ((0, 1), (10.1, 0.5))), [((0, 4), (10.1, 0.7))] * 2:
        broken, lines = unheard(pair, ours, rival, OURS, RIVAL, control=control)
        assert broken <= {"overload"}
        assert [state for state, _ in states(lines, "ours")] == [State.ACTIVE, State.PREEMPTED]
        yield rates(lines, "ours")[-1].t - 10.1


@pytest.mark.slow
@HOPS
@PAIRS
def test_a_fade_just_as_the_loss_begins_preempts_it_within_3_s(pair, control):
    assert max(fade_as_the_loss_begins(pair, control)) < 3


@HOPS
@PAIRS
def test_a_fade_just_as_the_loss_begins_preempts_it_within_2_s(pair, control):
    assert max(fade_as_the_loss_begins(pair, control)) < 2


@pytest.mark.slow
@HOPS
@PAIRS
@pytest.mark.parametrize("later_s", [0, 0.2, 0.6])
def test_only_the_better_of_two_preempted_streams_resumes_if_both_links_recover_together(later_s, pair, control):
    ours, rival = ((0, 1), (8, 0.3), (20, 0.7)), ((0, 1), (8, 0.3), (20 + later_s, 0.7))
    broken, lines = unheard(pair, ours, rival, OURS, RIVAL, control=control)
    assert not broken
    assert [states(lines, name)[-1][0] for name in ("ours", "rival")] == [State.PREEMPTED, State.ACTIVE]


@PAIRS
@pytest.mark.parametrize("until", [30, 30.4, 30.8])
def test_the_end_of_the_loss_preempts_no_stream_that_runs_in_the_air_of_a_preempted_one(until, pair):
    small = start(2, "aA", "small", "200")
    _, lines = unheard(pair, ((0, 4), (15, 0.6)), 1, OURS, small, RIVAL, until=until)
    assert states(lines, "small")[-1][0] is State.ACTIVE
    assert states(lines, "small")[-1][1] < 25


@pytest.mark.slow
@PAIRS
def test_a_fade_preempts_by_rank_among_70_streams(pair):
    starts = [start(n / 20, ("aA", "bB")[n % 2], f"stream {n:02}", "50") for n in range(70)]
    fading = (0, 4), (20, 1.5)
    broken, lines = unheard(pair, fading, fading, *starts)
    assert not broken
    after_6_s = [[state for state, t in states(lines, each.stream) if t < 26][-1] for each in starts]
    assert after_6_s == [State.ACTIVE] * 28 + [State.PREEMPTED] * 42


@pytest.mark.slow
@pytest.mark.parametrize("count", range(10, 22))
def test_a_fade_that_preempts_many_streams_beside_an_unheard_rival_breaks_no_promise(count):
    starts = [start(n / 20, "aA", f"stream {n:02}", "50") for n in range(count)]
    links = link("aA", ((0, 4), (20, 0.1))), "bB", *WAY_ROUND
    scenario = mesh(links, *starts, start(0, "bB"), hears=(Hearing("a", "b", 1),), ladders=SIZES, duration_s=25)
    kept_promises(scenario, hazards=Hazards(losses=tuple(OneWayLoss(*way, 10, 25, 1) for way in BOTH_WAYS)))


def detour(fails_at):
    return link("bv", channel=4), link("vB", ((0, 10), (fails_at, 0)), channel=5)


@pytest.mark.slow
@HOPS
@PAIRS
@pytest.mark.parametrize("at", [12, 16, 28, 45])
@pytest.mark.parametrize("hops", [1, 6])
def test_a_rerouted_stream_waits_until_the_sender_of_unheard_upper_layers_has_slowed_down(hops, at, pair, control):
    path = "pqrsta"[-hops:]
    upstream = [link(each.a + each.b, channel=channel) for channel, each in enumerate(chain(path), 10)]
    events = start(0, path[0] + "A", "ours", "layered"), start(0, "bB", "rival", "400")
    more = {"links": (*detour(at), *upstream), "ladders": LAYERED, "reroute_s": 0, "control": control}
    broken, lines = unheard(pair, 1, 1, *events, until=60, **more)
    assert not broken & {*WRONG, "resume"}
    assert states(lines, "rival")[-1][1] < at + 10


@PAIRS
def test_a_rerouted_stream_waits_for_an_unheard_stream_of_lower_rank_to_be_preempted(pair):
    events = start(0, "aA", "ours", "800"), RIVAL
    broken, lines = unheard(pair, 1, 1, *events, links=detour(20), reroute_s=0)
    assert not broken
    assert [states(lines, name)[-1][0] for name in ("ours", "rival")] == [State.PREEMPTED, State.ACTIVE]


@pytest.mark.parametrize("pair", ["ab", "Ab"])
def test_upper_layers_make_way_for_it_beside_a_third_link(pair):
    links = "aA", link("bB", 1, cost=9), "cC", *WAY_ROUND, *detour(20), link("Cx", channel=6)
    events = start(0, "aA", "ours", "to 600"), start(0, "cC", "third", "300"), start(0, "bB", "rival", "300")
    more = {"links": links, "mbps": 1, "reroute_s": 0, "ladders": SIZES | {"to 600": ((50, 10.0), (600, 90.0))}}
    assert not play([pair, "ac", "bc"], [pair, pair[::-1]], (10, 50), *events, **more)[0] & WRONG


@pytest.mark.parametrize("at", [10.3 + n / 10 for n in range(7)])
def test_a_start_whose_promise_was_lost_counts_in_a_later_fade(at):
    links = link("ha", channel=2), link("aA", 1.25), link("bB", ((0, 1.25), (at + 1.5, 0.625))), link("aw", channel=4)
    starts = start(0, "bB", "old"), start(10, "hA", "new", priority=5)
    broken, _ = play(["ab"], BOTH_WAYS, (at, 25), *starts, links=(*links, link("wB", channel=3)))
    assert not broken & WRONG


def test_a_preempted_stream_does_not_resume_into_the_air_of_a_rival_that_no_other_relay_can_reach():
    links = link("aA", ((0, 1), (8, 0.5))), "bB"
    assert "overload" not in play(["ab"], BOTH_WAYS, (10, 22), OURS, RIVAL, mbps=1, links=links)[0]


def test_a_fade_preempts_a_stream_that_only_two_unheard_rivals_together_leave_no_room_for():
    links = link("aA", ((0, 1), (20, 0.7))), "bB", "cC", *WAY_ROUND, link("wC", channel=4)
    starts = [start(t, ends, ends, "300") for t, ends in enumerate(("bB", "cC", "aA"))]
    assert (
        "overload" not in play(["ab", "ac", "bc"], ["ab", "ba", "ac", "ca"], (10, 40), *starts, mbps=1, links=links)[0]
    )


def between_two(pairs, *hears, rivals=("bB", "cC")):
    """Both pairs lose their datagrams. After the fade, the stream on aA fits beside either rival, and not both."""
    links = link("aA", ((0, 1), (20, 0.7))), *rivals, *WAY_ROUND, link("wC", channel=4)
    starts = [start(t, ends, ends, "300") for t, ends in enumerate((*rivals, "aA"))]
    lost = [way for pair in pairs for way in (pair, pair[::-1])]
    broken, lines = play([*pairs, *hears], lost, (10, 40), *starts, mbps=1, links=links)
    return broken, [state for state, _ in states(lines, "aA")]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("pairs", "hears"),
    [
        (("aB", "aC"), "BC"),
        (("ab", "Ac"), "bc"),
        (("ab", "ac"), "BC"),
        (("Ab", "Ac"), "bc"),
    ],
)
def test_two_unheard_rivals_count_together_whichever_ends_hear_each_other(pairs, hears):
    assert between_two(pairs, hears) == (set(), [State.ACTIVE, State.PREEMPTED])


def test_two_unheard_rivals_that_do_not_hear_each_other_count_apart():
    assert between_two(("ab", "ac")) == (set(), [State.ACTIVE])


def test_two_unheard_rivals_that_part_during_the_loss_count_apart():
    assert between_two(("ab", "ac"), Hearing("b", "c", 1, ((0, 14),))) == (set(), [State.ACTIVE])


def test_a_stream_from_one_unheard_rival_to_the_other_counts_once():
    assert between_two(("ab", "ac"), rivals=("bc",)) == (set(), [State.ACTIVE])


@pytest.mark.slow
@PAIRS
@pytest.mark.parametrize(("count", "name_bytes"), [(6, 64), (18, 3)])
def test_a_stream_that_ranks_among_many_unheard_ones_is_preempted(count, name_bytes, pair):
    small = [start(2 + n / 20, "bB", f"{n:0{name_bytes}}", "50") for n in range(count)]
    large = start(0, "bB", "rival", "950", priority=2), start(1, "aA", "ours", "400", priority=1)
    broken, lines = unheard(pair, ((0, 4), (20, 0.5)), 3, *large, *small)
    assert not broken
    assert [state for state, _ in states(lines, "ours")] == [State.ACTIVE, State.PREEMPTED]


def among_long_names(count):
    starts = [start(n / 20, ("aA", "bB")[n % 2], f"{n:064}", "50") for n in range(count)]
    fading = (0, 8), (20, count / 30)
    broken, lines = unheard("ab", fading, fading, *starts)
    return broken, [states(lines, each.stream) for each in starts]


@pytest.mark.slow
@pytest.mark.parametrize("count", [40, 100])
def test_a_fade_preempts_by_rank_within_5_s_among_many_streams_with_long_names(count):
    broken, histories = among_long_names(count)
    running = int(0.95 * count / 30 / 0.05)
    assert not broken
    assert [each[-1][0] for each in histories] == [State.ACTIVE] * running + [State.PREEMPTED] * (count - running)
    assert max(each[-1][1] for each in histories) < 25


def test_an_overload_ends_within_2_s_among_many_streams_with_long_names():
    assert "overload" not in among_long_names(100)[0]


def uneven(streams, pair, ours, rival, **more):
    """Each stream is its sender and its kbps, in order of rank. The links aA and bB fade to these capacities."""
    each = [(word[0], word[1:]) for word in streams.split()]
    starts = [start(n / 20, home + home.upper(), f"{n:064}", kbps) for n, (home, kbps) in enumerate(each)]
    links = link("aA", ((0, 4), (20, ours))), link("bB", ((0, 4), (20, rival))), link("cC", 4), link("Cx", channel=5)
    more |= {"links": (*links, *WAY_ROUND), "ladders": SIZES | {"20": ((20, 50.0),)}, "duration_s": 40}
    return play([pair, "ac", "bc"], [pair, pair[::-1]], (10, 40), *starts, **more)


def beside_a_large_stream_that_is_shut_out():
    streams = (
        "b100 b600 b20 a900 a20 a50 b50 a100 b20 b100 b20 a50 b50 "
        "b300 b50 b300 b20 a100 b20 b20 a20 b20 b20 b50 b20 a20"
    )
    return uneven(streams, "ab", 1.06, 1.64, control=FAST)


def test_the_streams_that_rank_next_below_a_large_one_that_is_shut_out_resume():
    broken, lines = beside_a_large_stream_that_is_shut_out()
    assert "preemption" not in broken
    assert [states(lines, f"{n:064}")[-1][0] for n in (3, 7, 11)] == [State.PREEMPTED, State.ACTIVE, State.ACTIVE]


def test_all_of_many_streams_that_fit_resume_and_no_overload_returns():
    assert not beside_a_large_stream_that_is_shut_out()[0]


def test_all_of_many_streams_that_fit_resume_on_slow_hops():
    streams = (
        "b100 c100 b600 a20 b50 a20 a20 b20 a20 b300 b100 b300 a50 b20 a20 a20 b20 a20 b20 b20 "
        "a300 a20 a20 a50 a100 b20 a50 a100 a50 a100 b100 c20 b20 a20 b20 a20 a20 b20 b100 b20"
    )
    assert "resume" not in uneven(streams, "Ab", 1.09, 1.71, control=Control(150, 20))[0]


def beside_a_third_link(hears, fading, *more, rival="bB", until=50):
    """Three links conflict, and after a fade of one of them the stream on aA does not fit."""
    links = [link(each, fading.get(each, 1)) for each in ("aA", "bB", "cC")]
    links += *WAY_ROUND, link("Cx", channel=4), link("vb", 100)
    starts = start(0, rival, "rival", "250"), start(1, "cC", "third", "250"), start(2, "aA", "ours", "250", priority=-1)
    broken, lines = play(["ab", *hears], BOTH_WAYS, (10, 50), *starts, *more, links=links)
    return broken, [state for state, t in states(lines, "ours") if t < until]


FADE = (0, 1), (20, 0.45)


@pytest.mark.slow
@pytest.mark.parametrize("rival", ["bB", "Bb", "vB"])
@pytest.mark.parametrize("fading", ["aA", "bB"])
@pytest.mark.parametrize("hears", [("ac", "Bc"), ("Ac", "BC")])
def test_a_fade_preempts_beside_a_third_link_that_hears_only_the_other_end_of_the_unheard_rivals_link(
    hears, fading, rival
):
    hears = (*hears, "vc") if rival == "vB" else hears
    assert beside_a_third_link(hears, {fading: FADE}, rival=rival) == (set(), [State.ACTIVE, State.PREEMPTED])


@pytest.mark.slow
@pytest.mark.parametrize("rival", ["bB", "Bb"])
@pytest.mark.parametrize("hears", [("ac", "Bc"), ("Ac", "BC")])
@pytest.mark.parametrize("at", [12, 20, 24, 31])
def test_a_fade_of_that_third_link_itself_preempts_within_10_s(at, hears, rival):
    broken, history = beside_a_third_link(hears, {"cC": ((0, 1), (at, 0.45))}, rival=rival, until=at + 10)
    assert broken <= {"overload"}
    assert history == [State.ACTIVE, State.PREEMPTED]


def test_a_fade_of_that_third_link_itself_preempts_within_2_s():
    assert not beside_a_third_link(["Ac", "BC"], {"cC": FADE})[0]


@pytest.mark.slow
@pytest.mark.parametrize("hears", [("ac", "Bc"), ("Ac", "BC")])
@pytest.mark.parametrize("fading", ["aA", "bB", "cC"])
@pytest.mark.parametrize("at", [24, 29])
def test_upper_layers_make_way_beside_that_third_link(at, fading, hears):
    links = [link(each, ((0, 1), (at, 0.7)) if each == fading else 1) for each in ("aA", "bB", "cC")]
    links += *WAY_ROUND, link("Cx", channel=4)
    starts = start(0, "aA", "ours", "to 400"), start(0, "bB", "rival", "250"), start(0, "cC", "third", "250")
    ladders = SIZES | {"to 400": ((50, 10.0), (400, 90.0))}
    assert not play(["ab", *hears], BOTH_WAYS, (10, 50), *starts, links=links, ladders=ladders)[0] & WRONG


def beside_two_of_the_rivals_links(count):
    """The third link hears the other ends of both, and the stream on aA would fit without either."""
    links = link("aA", ((0, 2), (20, 1))), "bB", "bv", "cC", *WAY_ROUND, link("Cx", channel=4)
    starts = [start(n / 20, ("bB", "bv")[n % 2], f"{n:064}", "small") for n in range(count)]
    starts += start(1, "cC", "third", "500"), start(2, "aA", "ours", "400")
    ladders = SIZES | {"small": ((800 // count, 50.0),)}
    return play(["ab", "ac", "Bc", "vc"], BOTH_WAYS, (10, 40), *starts, mbps=2, links=links, ladders=ladders)[0]


def test_a_fade_preempts_beside_a_third_link_that_hears_the_other_ends_of_two_of_the_rivals_links():
    assert not beside_two_of_the_rivals_links(2)


def test_a_fade_preempts_beside_that_third_link_if_the_rivals_two_links_have_many_streams():
    assert "overload" not in beside_two_of_the_rivals_links(20)


def test_a_third_link_that_hears_the_other_end_of_another_of_its_links_preempts_nobody():
    small = start(3, "bv", "small", "50")
    assert beside_a_third_link(["ac", "vc"], {"aA": FADE}, small) == (set(), [State.ACTIVE])


@pytest.mark.parametrize("after_s", [5, 6, 7, 8])
def test_a_second_fade_of_a_third_link_preempts_in_time(after_s):
    fading = {"cC": ((0, 1), (17, 0.6), (19, 1), (19 + after_s, 0.45))}
    assert beside_a_third_link(["ac", "bc"], fading) == (set(), [State.ACTIVE, State.PREEMPTED])
