"""A relay asks around about a silent neighbour. Link aA hears b, and w joins a to b's partner B on other channels."""

from itertools import pairwise

import pytest

from airfare_lab.scenario import Control, Crash, Restart
from tests.protocol.meshes import link, rates, replies, start
from tests.protocol.silence.rivals import (
    BOTH_WAYS,
    WRONG,
    admitted_at,
    around,
    play,
)


@pytest.mark.slow
@pytest.mark.parametrize("pair", ["ab", "Ab"])
@pytest.mark.parametrize("ends", [None, "bB", "Bb"], ids=["idle", "a guard", "a receiver"])
@pytest.mark.parametrize("after_s", [0.1, 3, 20])
def test_a_start_is_admitted_within_10_s_beside_a_dead_relay(after_s, ends, pair):
    running = [start(0, ends, "rival", "300")] if ends else []
    events = *running, Crash(15, "b"), start(15 + after_s, "aA", "ours", "400")
    broken, lines = around((), (0, 45), *events, pair=pair)
    assert not broken
    assert admitted_at(lines, "ours") < 25 + after_s


@pytest.mark.parametrize("lost", [BOTH_WAYS, ("ba",), ("ab",)], ids=" and ".join)
def test_a_start_is_admitted_in_time_beside_a_live_relay_that_only_others_hear(lost):
    broken, _ = around(lost, (10, 40), start(0, "bB", "rival", "300"), start(11, "aA", "ours", "400"))
    assert not broken


def test_a_start_is_admitted_in_time_beside_a_relay_that_has_never_got_a_datagram_through():
    assert not around(BOTH_WAYS, (-60, 40), start(0, "bB", "rival", "300"), start(5, "aA", "ours", "400"))[0]


@pytest.mark.slow
@pytest.mark.parametrize("ends", ["bB", "Bb"])
@pytest.mark.parametrize("dies", [False, True], ids=["unheard", "dead"])
@pytest.mark.parametrize("fades_at", [10.5, 12, 13, 14])
def test_no_start_is_squeezed_in_beside_a_silent_rival_whose_link_has_faded(fades_at, dies, ends):
    events = start(0, ends, "rival"), start(12, "aA", "ours", "400"), *([Crash(10, "b")] if dies else [])
    broken, _ = around(BOTH_WAYS, (10, 35), *events, rival=link("bB", ((0, 2), (fades_at, 0.6))))
    assert "squeezed" not in broken


@pytest.mark.slow
@pytest.mark.parametrize("dies", [False, True], ids=["unheard", "dead"])
@pytest.mark.parametrize("fades_at", [at / 10 for at in range(174, 180)])
def test_no_start_from_eight_hops_away_is_squeezed_in_if_the_rivals_link_fades_just_after_it_was_read(fades_at, dies):
    path = [link(ends, channel=channel) for channel, ends in enumerate(pairwise("stuvnopa"), 10)]
    links = "aA", *path, link("bB", ((0, 2), (fades_at, 0.6)))
    links += link("Aw", channel=2), link("wx", channel=3), link("xB", channel=4)
    events = start(0, "bB", "rival"), start(13, "sA", "ours", "400"), *([Crash(12, "b")] if dies else [])
    assert "squeezed" not in play(["Ab"], ["Ab", "bA"], (10, 25), *events, mbps=1, links=links)[0]


@pytest.mark.parametrize(
    ("seed", "pair", "fades_at"), [(16, "Ab", 17.37), (46, "ab", 20.8), (116, "Ab", 17.71), (117, "ab", 19.05)]
)
def test_no_start_is_squeezed_in_beside_a_fade_if_a_quarter_of_the_other_datagrams_are_lost_too(seed, pair, fades_at):
    path = [link(ends, channel=channel) for channel, ends in enumerate(pairwise("pqraAstu"), 10) if ends != ("a", "A")]
    links = *path, "aA", link(pair[0] + "w", channel=2), link("wB", channel=3), link("bB", ((0, 2), (fades_at, 0.6)))
    starts = start(0, "bB", "rival"), start(14, "pu", "ours", "400")
    more = {"mbps": 1, "links": links, "duration_s": 24, "seed": seed, "control": Control(150, 20, 0.25)}
    assert "squeezed" not in play([pair], [pair, pair[::-1]], (6, 24), *starts, **more)[0]


def test_no_start_is_squeezed_in_while_one_partner_cannot_be_reached():
    events = start(0, "bC", "rival"), start(16, "aA", "ours", "400")
    lost = *BOTH_WAYS, "bB", "Bb"
    assert "squeezed" not in around(lost, (10, 35), *events, links=[link("bC", ((0, 2), (12, 0.6)))])[0]


@pytest.mark.slow
@pytest.mark.parametrize("at", [at / 4 for at in range(76, 96)])
def test_no_start_is_squeezed_in_beside_a_stream_that_is_rerouted_onto_the_unheard_link(at):
    detour = link("hb", cost=2, channel=5), link("Bz", channel=6), link("hz", ((0, 40), (at, 0)), channel=4)
    events = start(0, "hz", "rival", "800"), start(17, "aA", "ours", "300")
    assert "squeezed" not in around(BOTH_WAYS, (10, 45), *events, links=detour, reroute_s=0)[0]


def test_no_start_is_squeezed_in_after_a_loss_of_over_40_s():
    broken, lines = around(BOTH_WAYS, (10, 100), start(0, "bB", "rival", "800"), start(70, "aA", "ours", "300"))
    assert not broken & WRONG
    assert replies(lines)[-1].result == "refused"


def test_upper_layers_overload_no_group_in_a_loss_of_over_20_s():
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    links = link("Aw", channel=5, cost=9), link("bw", channel=6, cost=9)
    assert "overload" not in around(BOTH_WAYS, (10, 70), *starts, mbps=5, links=links)[0]


def test_upper_layers_still_take_a_dead_neighbours_air_within_30_s():
    starts = start(0, "bB", "rival", "news"), start(1, "aA", "ours", "news")
    _, lines = around((), (0, 30), *starts, Crash(10, "b"), mbps=5)
    assert (rates(lines, "ours")[-1].kbps, rates(lines, "ours")[-1].t < 36) == (4000, True)


def test_no_start_is_squeezed_in_at_a_relay_whose_disk_comes_back_old_in_the_silence():
    events = start(5, "bB", "rival", "800"), Crash(11, "a"), Restart(12, "a", "old"), start(16, "aA", "ours", "300")
    assert "squeezed" not in around(BOTH_WAYS, (10, 50), *events)[0]
