"""A relay gains a partner while a rival reads its links at the old ones. Link aA hears b, and its partner B."""

from airfare.protocol.linkstate.constants import PRESUMED_DEAD_S
from airfare.protocol.linkstate.silence import Silence
from tests.protocol.old_core.linkstate.bench import Bench


def before_n_joins():
    bench = Bench(["aA", "bB", "NM"], ["ab", "aB"])
    bench.proves_life = True
    bench.survey()
    return bench


def join_n(bench):
    bench.kbps["bN"] = 10_000
    bench.toggle_hearing("bN")


def lose(bench, *pairs):
    bench.lost = lambda way, message: any(set(way) == set(pair) for pair in pairs)


def wait_until_usable(bench, budget, kbps):
    for _ in range(1000):
        if budget.usable >= kbps:
            return
        bench.wait(0.01)
    raise AssertionError("the round did not end within 10 s")


def test_a_link_to_a_new_partner_is_not_usable_until_an_old_partner_has_the_new_list():
    bench = before_n_joins()
    lose(bench, "bB")
    join_n(bench)
    theirs = bench.open("bN")
    bench.wait(1)
    theirs.announce(500)
    bench.wait(15)
    assert not theirs.usable
    lose(bench)
    wait_until_usable(bench, theirs, 500)


def test_a_link_to_a_new_partner_waits_no_longer_for_a_dead_old_partner_than_a_start_would():
    bench = before_n_joins()
    del bench.relays["B"]
    join_n(bench)
    theirs = bench.open("bN")
    bench.wait(PRESUMED_DEAD_S - 1)
    theirs.announce(500)
    wait_until_usable(bench, theirs, 500)


def test_a_read_at_a_partner_that_is_heard_directly_finds_the_link_to_a_new_one():
    bench = before_n_joins()
    ours = bench.open("aA", 100)
    bench.wait(1)
    lose(bench, "ab")
    ours.announce(200)
    wait_until_usable(bench, ours, 200)
    bench.wait(1)
    join_n(bench)
    bench.wait(0.2)
    theirs = bench.open("bN", 500)
    bench.wait(0.1)
    ours.announce(300)
    wait_until_usable(bench, ours, 300)
    assert bench.sees("a", "bN") == theirs.announced == 500


def test_a_list_from_an_old_disk_does_not_hide_a_new_partner():
    bench = before_n_joins()
    backup = dict(bench.relays["B"]._disk.image)
    join_n(bench)
    bench.wait(1)
    wait_until_usable(bench, bench.open("bN", 500), 500)
    lose(bench, "ab", "bB")
    bench.boot("B", saved=backup)
    bench.wait(15)
    ours = bench.open("aA", 100)
    bench.wait(5)
    assert ours.absences.dark


def test_one_neighbour_can_return_in_the_instant_in_which_another_is_covered():
    """Covering the second hides its advertisement, which begins a review within the review."""
    bench = Bench(["aA", "bB", "cC"], ["ab", "aB", "ac"])
    bench.open("aA", 100)
    bench.open("bB", 100)
    bench.wait(1)
    lose(bench, "ab")
    neighbours = bench.linkstate("a").neighbours
    silent, returned = (neighbours.adjacencies[neighbours._peers.by_name[name]] for name in "bc")
    while silent.awaited:
        if silent in neighbours.detours.silences:
            neighbours.detours.silences.setdefault(returned, Silence(returned.peer.tag, bench.now))
        bench.wait(0.01)
    assert returned not in neighbours.detours.silences
