"""What a guard believes a silent neighbour's base layers to take."""

import pytest

from airfare.protocol.wire import tag_of
from tests.protocol.linkstate.bench import Bench


def silenced(bench, pair):
    """Cuts a pair off from each other, and returns what the guard of a new link a→A then leaves for whom."""
    bench.lost = lambda way, message: set(way) == set(pair)
    ours = bench.open("aA", 100)
    bench.wait(6)
    return ours.absences.silent


@pytest.mark.parametrize("pair", ["ab", "aB", "Ab", "AB"])
def test_an_idle_neighbour_knows_a_base_budget_by_the_time_that_it_is_usable(pair):
    bench = Bench(["aA", "bB"], [pair])
    theirs = bench.open("bB", 1000)
    bench.wait(1)
    theirs.announce(1000, base=700)
    while not theirs.usable_base:
        bench.wait(0.01)
    assert silenced(bench, pair) == {tag_of(pair[1]): 700}


def test_an_idle_neighbour_is_told_that_a_link_has_closed():
    bench = Bench(["aA", "bB"], ["ab"])
    theirs = bench.open("bB")
    theirs.announce(1000, base=700)
    bench.wait(1)
    theirs.close()
    bench.wait(4)
    assert silenced(bench, "ab") == {tag_of("b"): 0}


def test_a_neighbour_that_is_silent_from_our_boot_may_have_everything_if_the_radio_proves_that_it_lives():
    bench = Bench(["aA", "bB"], ["ab"])
    bench.proves_life = True
    bench.boot("a")
    assert silenced(bench, "ab") == {tag_of("b"): 1000}
