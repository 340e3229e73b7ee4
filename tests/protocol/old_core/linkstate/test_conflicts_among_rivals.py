"""g→G conflicts with a→A and with b→B. Whether the three are one group depends on a conflict that g cannot hear."""

import pytest

from airfare.protocol.linkstate.groups import groups_around
from airfare.protocol.wire import Hearing, link_of, tag_of
from tests.protocol.old_core.linkstate.bench import Bench, entries


def sizes_of_groups(bench):
    linkstate = bench.linkstate("g")
    hears = {tag: fact.hears for tag, fact in linkstate.hearing.items()}
    return [len(group) for group in groups_around({link_of(*map(tag_of, "gG"))}, linkstate.links, hears)]


def three_links():
    bench = Bench(["gG", "aA", "bB"], ["ga", "gb", "ab"])
    for ends in "gG", "aA", "bB":
        bench.open(ends, 1000)
    bench.wait(3)
    assert sizes_of_groups(bench) == [3]
    return bench


def tells_whom_a_receiver_hears(message):
    return any(isinstance(entry, Hearing) and entry.name in "AB" for entry in entries(message))


@pytest.mark.parametrize("ways", [("Aa", "Bb"), ("ag", "bg")], ids=["to their guards", "to us"])
def test_a_conflict_that_changes_hands_stays_in_view_although_the_news_of_the_new_pair_is_lost(ways):
    bench, seen = three_links(), set()
    bench.lost = lambda way, message: way in ways and tells_whom_a_receiver_hears(message)
    bench.toggle_hearing("ab", "AB")
    bench.wait(6, lambda: seen.update(sizes_of_groups(bench)))
    bench.lost = lambda way, message: False
    bench.wait(3, lambda: seen.update(sizes_of_groups(bench)))
    assert seen == {3}


@pytest.mark.parametrize("ways", [(), ("Aa", "Bb"), ("ag", "bg")], ids=["none", "to their guards", "to us"])
def test_a_conflict_that_ends_is_forgotten_once_no_news_is_missing(ways):
    bench = three_links()
    bench.lost = lambda way, message: way in ways and tells_whom_a_receiver_hears(message)
    bench.toggle_hearing("ab", "AG")
    bench.wait(4)
    bench.lost = lambda way, message: False
    bench.wait(2)
    assert sizes_of_groups(bench) == [2, 2]
