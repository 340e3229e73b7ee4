"""Several rivals are heard only through other relays, and a stream fits beside each of them, but not all."""

import pytest

from airfare.model.stream import State
from airfare_lab.scenario import Control, Crash, Hearing, Restart
from tests.protocol.meshes import link, start
from tests.protocol.silence.rivals import (
    WAY_ROUND,
    play,
    states,
)

FADE = {"aA": ((0, 1), (20, 0.7))}


def run(fades, *events, hears=("bc",), lost=("ab", "ac"), pairs=("ab", "ac"), links=(), kbps=(300, 300, 300)):
    links = *(link(ends, fades.get(ends, 1)) for ends in ("aA", "bB", "cC")), *WAY_ROUND, link("wC", channel=4), *links
    sizes = zip(("bB", "cC", "aA"), kbps, strict=True)
    starts = [start(t, ends, ends, str(size)) for t, (ends, size) in enumerate(sizes) if size]
    ways = [way for pair in lost for way in (pair, pair[::-1])]
    broken, lines = play([*pairs, *hears], ways, (10, 40), *starts, *events, links=links, control=Control(20, 3))
    return set(broken), [state for state, _ in states(lines, "aA")]


def test_three_relays_that_all_lose_each_others_datagrams_heed_a_fade():
    assert "overload" not in run({"bB": FADE["aA"]}, lost=("ab", "ac", "bc"))[0]


def test_two_rivals_that_parted_just_before_the_loss_count_apart():
    assert run(FADE, hears=(Hearing("b", "c", 1, ((0, 9),)),)) == (set(), [State.ACTIVE])


def test_a_dip_that_is_over_is_not_added_to_the_other_rivals_fade():
    fades = {"bB": ((0, 1), (15, 0.4), (15.5, 1)), "cC": ((0, 1), (16.5, 0.4))}
    assert run(fades, kbps=(150, 150, 300)) == (set(), [State.ACTIVE])


def test_two_unheard_rivals_count_together_after_the_guards_restart():
    assert "overload" not in run(FADE, Crash(25, "a"), Restart(25.6, "a"))[0]


@pytest.mark.parametrize("busy", "bc")
def test_an_unheard_rival_with_many_streams_on_two_links_counts_with_the_other_rivals(busy):
    many = [start(n / 20, busy + (busy.upper(), "x")[n % 2], f"{n:064}", "50", 20 - n) for n in range(12)]
    faded = {"aA": ((0, 1), (20, 0.3))}
    kbps = (0, 100, 100) if busy == "b" else (100, 0, 100)
    assert "overload" not in run(faded, *many, links=(link(busy + "x", 1),), kbps=kbps)[0]


def test_three_unheard_rivals_count_together():
    pairs, more = ("ab", "ac", "ad"), (link("dD", 1), link("wD", channel=5))
    options = {"hears": ("bc", "bd", "cd"), "lost": pairs, "pairs": pairs, "links": more, "kbps": (200, 200, 200)}
    assert "overload" not in run({"aA": ((0, 1), (20, 0.5))}, start(0, "dD", "dD", "200"), **options)[0]
