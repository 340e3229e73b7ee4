"""A budget becomes usable only when its guard has seen every rival's, whichever datagrams are lost."""

from itertools import pairwise, permutations

import pytest

from airfare.protocol.wire import Budget, Capacity, Echo, tag_of
from tests.protocol.old_core.linkstate.bench import HOP_S, Bench, entries


def rivals(*hears):
    """Two links that have announced nothing yet."""
    bench = Bench(["aA", "bB"], hears)
    ours, theirs = bench.open("aA"), bench.open("bB")
    bench.wait(1)
    return bench, ours, theirs


def carries(message, kind, link):
    return any(isinstance(entry, kind) and entry.link == link for entry in entries(message))


def test_a_raise_is_usable_after_one_round_and_a_cut_at_once():
    calls = []
    bench = Bench(["aA"], [])
    budget = bench.open("aA", 500, on_usable=lambda: calls.append(budget.usable))
    assert (budget.announced, budget.usable, budget.informed, budget.rounds) == (500, 0, False, 1)
    bench.wait(0.1)
    assert (calls, budget.informed, budget.rounds) == ([500], True, 0)
    budget.announce(200)
    assert (budget.usable, budget.rounds) == (200, 0)


def test_a_link_that_is_closed_leaves_every_view():
    bench, _, theirs = rivals("AB")
    assert bench.sees("a", "bB") == 0
    theirs.close()
    bench.wait(0.5)
    assert bench.sees("a", "bB") is None
    assert not bench.linkstate("b").links


def test_an_echo_waits_for_what_the_receiver_passed_on_before_it():
    bench, ours, theirs = rivals("AB")
    bench.lost = lambda way, message: way == "Aa" and carries(message, Budget, theirs.id)
    theirs.announce(500)
    bench.wait(0.1)
    ours.announce(500)
    bench.wait(0.2)
    assert (ours.usable, bench.sees("a", "bB")) == (0, 0)
    bench.lost = lambda way, message: False
    bench.wait(1)
    assert (ours.usable, bench.sees("a", "bB")) == (500, 500)


def test_a_round_is_not_stored_while_the_receiver_shows_the_link_as_down(monkeypatch):
    # or the capacity rides with the budget
    monkeypatch.setattr("airfare.protocol.transport.feed.ADVERTISEMENT_OVERLAP", 0)
    bench, ours, _ = rivals("AB")
    for kbps in (0, 10_000):
        bench.kbps["aA"] = kbps
        bench.survey()
        bench.wait(0.1)
        bench.lost = lambda way, message: way == "aA" and carries(message, Capacity, ours.id)
    ours.announce(500)
    bench.wait(0.1)
    assert bench.sees("A", "aA") == 500
    assert bench.linkstate("a").stored_round(ours.peer) == 0


def test_nothing_is_usable_while_a_new_neighbours_advertisement_is_missing():
    calls = []
    bench = Bench(["aA", "bB"], [])
    ours = bench.open("aA", 500, on_usable=lambda: calls.append(ours.usable))
    bench.open("bB", 500)
    bench.wait(1)
    bench.toggle_hearing("ab")
    assert ours.usable == 0
    bench.wait(0.2)
    assert (calls, bench.sees("a", "bB")) == ([500, 500], 500)


def test_a_receivers_restart_voids_the_echoes():
    bench = Bench(["aA"], [])
    budget = bench.open("aA", 500)
    bench.wait(1)
    bench.boot("A")
    bench.wait(0.9)
    assert (budget.usable, budget.informed) == (0, False)
    budget.announce(500)
    bench.wait(1)
    assert budget.usable == 500


def test_three_links_do_not_all_commit_when_one_guard_has_not_heard_that_another_is_busy():
    """There is room for two. If c took a for idle and did not read it, each would see only the one before it."""
    bench = Bench(["aA", "bB", "cC"], ["ab", "bc", "ca"])
    budgets = {"bB": bench.open("bB"), "cC": bench.open("cC")}
    bench.wait(1)
    deaf, without_news, committed = {"ac"}, set(), set()
    bench.lost = lambda way, message: way in deaf or (way in without_news and bool(entries(message)))

    def commit():
        for ends, budget in budgets.items():
            seen = sum(bench.sees(ends[0], other) or 0 for other in budgets)
            if budget.usable and seen <= 1000:
                committed.add(ends)

    budgets["aA"] = bench.open("aA", 500)
    bench.wait(0.1, commit)
    for ends, way in (("bB", "ba"), ("cC", "cb")):
        without_news.add(way)
        budgets[ends].announce(500)
        bench.wait(0.1, commit)
    deaf.clear()
    bench.wait(0.6, commit)
    assert len(committed) == 2


def test_a_rival_that_is_lost_from_hearing_during_a_read_is_seen_through_the_receiver():
    bench, ours, theirs = rivals("ab", "Ab")
    bench.lost = lambda way, message: way == "ba"
    theirs.announce(500)
    bench.wait(0.1)
    ours.announce(500)
    bench.wait(0.1)
    bench.toggle_hearing("ab")

    def never_blind():
        assert not ours.usable or bench.sees("a", "bB") == 500

    bench.wait(2.1, never_blind)
    assert ours.usable == 500


def test_a_read_waits_three_hops_for_an_idle_neighbour_that_it_has_just_lost():
    bench = Bench(["aA", "bB"], ["ab"])
    bench.lost = lambda way, message: way == "ba"
    ours = bench.open("aA", 500)
    bench.wait(0.1)
    bench.toggle_hearing("ab")
    bench.wait(0.4)
    assert ours.usable == 0
    bench.wait(1)
    assert ours.usable == 500


PAIRS = "ab", "aB", "Ab", "AB"
ONE_WAY = list(permutations(PAIRS, 2))
THERE_AND_BACK = [(first, second, first) for first, second in ONE_WAY]


@pytest.mark.parametrize("pairs", ONE_WAY + THERE_AND_BACK, ids="-".join)
def test_no_budget_is_usable_unseen_while_a_conflict_changes_hands_and_the_rivals_news_is_lost(pairs):
    """Heartbeats and answers get through, but the rival's budget does not, for longer than a read is patient."""
    bench, ours, theirs = rivals(pairs[0])
    bench.lost = lambda way, message: way[0] in "bB" and way[1] in "aA" and bool(entries(message))
    theirs.announce(500)
    bench.wait(0.1)
    ours.announce(500)

    def never_blind():
        assert not ours.usable or bench.sees("a", "bB") == 500

    for before, after in pairwise(pairs):
        bench.wait(0.3, never_blind)
        bench.toggle_hearing(before, after)
    bench.wait(3, never_blind)
    bench.lost = lambda way, message: False
    bench.wait(1.5, never_blind)
    assert ours.usable == 500


def test_losing_a_rival_whose_advertisement_never_came_does_not_make_a_budget_usable_at_once():
    """The receiver's read gives up on the rival, which by then only the guard hears. Then it passes back."""
    bench, ours, theirs = rivals("AB")
    bench.lost = lambda way, message: way[0] in "bB" and way[1] in "aA" and bool(entries(message))
    theirs.announce(500)
    bench.wait(0.1)
    ours.announce(500)
    bench.wait(0.3)
    bench.toggle_hearing("AB", "ab")
    bench.wait(2.5)
    assert (ours.rounds, ours.usable) == (0, 0)
    bench.toggle_hearing("ab", "AB")
    bench.wait(0.5)
    assert ours.usable == 0
    bench.lost = lambda way, message: False
    bench.wait(1.6)
    assert (ours.usable, bench.sees("a", "bB")) == (500, 500)


def test_a_rival_stays_in_view_even_if_its_advertisement_does_not_reach_the_receiver_within_the_hold_down():
    bench, ours, theirs = rivals("ab")
    theirs.announce(500)
    ours.announce(500)
    bench.wait(1)
    bench.lost = lambda way, message: way == "BA" and bool(entries(message))
    bench.toggle_hearing("ab", "AB")
    bench.wait(2.5)
    assert not ours.usable or bench.sees("a", "bB") == 500


def stay_sighted(bench, ours, seconds):
    def never_blind():
        assert not ours.usable or bench.sees("a", "bB") == 500

    bench.wait(seconds, never_blind)


def between_links(way, message):
    return way[0] in "bB" and way[1] in "aA" and bool(entries(message))


@pytest.mark.parametrize("pairs", ONE_WAY, ids="-".join)
def test_a_read_does_not_give_up_on_a_rival_that_keeps_going_out_of_range(pairs):
    bench, ours, theirs = rivals(pairs[0])
    bench.lost = between_links
    theirs.announce(500)
    bench.wait(0.1)
    ours.announce(500)
    for _ in range(12):
        stay_sighted(bench, ours, 0.4)
        bench.toggle_hearing(*pairs)
    bench.lost = lambda way, message: False
    stay_sighted(bench, ours, 2.5)
    assert ours.usable == 500


@pytest.mark.parametrize("pairs", ONE_WAY, ids="-".join)
@pytest.mark.parametrize("cut_off", ["aA", "Aa"])
def test_a_rival_is_not_forgotten_while_the_two_ends_of_our_link_get_no_facts_across(pairs, cut_off):
    bench, ours, theirs = rivals(pairs[0])
    theirs.announce(500)
    ours.announce(500)
    bench.wait(3)
    bench.lost = lambda way, message: way == cut_off and bool(entries(message))
    bench.toggle_hearing(*pairs)
    stay_sighted(bench, ours, 3)
    bench.lost = lambda way, message: False
    stay_sighted(bench, ours, 1)
    assert ours.usable == 500


def test_the_guards_doubt_about_a_lost_rival_lasts_until_the_receivers_doubt_has_arrived():
    bench, ours, theirs = rivals("AB")
    theirs.announce(500)
    ours.announce(500)
    bench.wait(1)
    bench.lost = between_links
    bench.toggle_hearing("AB", "ab")
    stay_sighted(bench, ours, 2.5)
    bench.lost = lambda way, message: way in ("BA", "Aa") and bool(entries(message))
    bench.toggle_hearing("ab", "AB")
    stay_sighted(bench, ours, 2.5)


def test_the_receivers_news_that_it_has_lost_a_rival_does_not_overtake_its_doubt():
    bench, ours, theirs = rivals("AB")
    theirs.announce(500)
    ours.announce(500)
    bench.wait(1)

    def hides_the_doubt(way, message):
        return way == "Aa" and any(entry.key == Echo(0).key for entry in entries(message))

    bench.lost = lambda way, message: between_links(way, message) or hides_the_doubt(way, message)
    bench.toggle_hearing("AB", "Ab")
    stay_sighted(bench, ours, 3)


def test_a_dead_relay_that_one_end_or_the_other_always_hears_does_not_hold_up_a_round_for_good():
    bench, ours, _ = rivals()
    del bench.relays["b"]
    bench.toggle_hearing("ab")
    ours.announce(500)
    for _ in range(24):
        bench.wait(0.25)
        bench.toggle_hearing("ab", "Ab")
    bench.wait(0.1)
    assert ours.usable == 500


def test_a_datagram_from_before_a_mute_rivals_departure_is_not_believed_on_its_return():
    bench, ours, theirs = rivals("ab")
    bench.toggle_hearing("ab")
    bench.wait(5)
    bench.delayed = lambda way: way == "ba"
    bench.toggle_hearing("ab")
    bench.wait(0.3)
    bench.delayed = lambda way: False
    bench.lost = lambda way, message: way[0] in "bB" and way[1] in "aA"
    bench.toggle_hearing("ab", "AB")
    theirs.announce(500)
    bench.wait(0.1)
    ours.announce(500)
    stay_sighted(bench, ours, 0.4)
    bench.toggle_hearing("AB", "ab")
    bench.deliver_delayed()
    stay_sighted(bench, ours, 0.5)
    bench.lost = lambda way, message: False
    stay_sighted(bench, ours, 1)
    assert ours.usable == 500


def flicker(bench, times, contact_s):
    for _ in range(times):
        bench.toggle_hearing("ab")
        bench.wait(contact_s)
        bench.toggle_hearing("ab")
        bench.wait(0.3)


def test_a_neighbour_that_flickers_and_never_hears_us_does_not_hold_up_a_round_for_good():
    bench, ours, _ = rivals("ab")
    bench.toggle_hearing("ab")
    bench.lost = lambda way, message: way == "ab"
    ours.announce(500)
    flicker(bench, 12, 0.25)
    assert ours.usable == 500


def test_two_relays_that_took_each_other_for_dead_meet_again_in_contacts_shorter_than_a_round_trip():
    bench, _, theirs = rivals("ab")
    bench.lost = lambda way, message: way in ("ab", "ba")
    bench.wait(6)
    bench.toggle_hearing("ab")
    theirs.announce(500)
    bench.wait(3)
    bench.lost = lambda way, message: False
    flicker(bench, 8, HOP_S)
    assert bench.sees("a", "bB") == 500


def test_a_dead_neighbour_that_the_radio_keeps_losing_and_finding_does_not_hold_up_a_round_for_good():
    """It dies after saying that it is busy, and before its advertisement has come."""
    bench, ours, _ = rivals()
    bench.lost = lambda way, message: way in ("ba", "bA") and bool(entries(message))
    bench.toggle_hearing("ab", "Ab")
    bench.wait(0.5)
    del bench.relays["b"]
    ours.announce(500)
    usable = []
    for _ in range(24):
        bench.wait(0.25, lambda: usable.append(ours.usable))
        bench.toggle_hearing("ab", "Ab")
    assert 500 in usable


def test_a_conflict_stays_in_view_while_it_passes_from_the_guards_to_the_receivers():
    """The guards know at once that they have lost each other. They learn only later that their receivers have met."""
    bench, _, _ = rivals("ab")
    bench.toggle_hearing("ab", "AB")
    hearing = bench.linkstate("a").hearing
    bench.wait(1.9)
    assert tag_of("b") in hearing[tag_of("a")].hears
    bench.wait(0.2)
    assert tag_of("b") not in hearing[tag_of("a")].hears
    assert tag_of("B") in hearing[tag_of("A")].hears
    assert bench.sees("a", "bB") == 0


def test_a_silent_neighbours_air_stays_taken_until_its_senders_must_have_stalled():
    bench, _, theirs = rivals("ab")
    theirs.announce(500)
    bench.wait(1)
    del bench.relays["b"]
    bench.wait(2.7)
    assert bench.sees("a", "bB") == 500
    bench.wait(2)
    assert bench.sees("a", "bB") is None


def test_rivals_meet_even_if_they_never_hear_each_other_for_a_whole_round_trip():
    bench, _, _ = rivals()
    for _ in range(5):
        bench.toggle_hearing("ab")
        bench.wait(HOP_S)
        bench.toggle_hearing("ab")
        bench.wait(0.3)
    assert bench.sees("a", "bB") == 0


def restart_and_repay(bench, name):
    """These relays have no disks, so none would find out by itself that all its streams are back."""
    bench.boot(name)
    bench.wait(1)
    roles = bench.relays[name]._roles
    roles._reopening._finish(frozenset(), list(roles.peers))
    bench.wait(1)


def in_doubt_beside_a_repaid_debt():
    """Only the receiver hears x, which has restarted and repaid. Then it finds y, whose datagrams are lost."""
    bench = Bench(["aA", "xX", "yY"], ["Ax"])
    ours = bench.open("aA")
    bench.open("xX").announce(500, base=300)
    bench.wait(1)
    restart_and_repay(bench, "x")
    ours.announce(500)
    bench.wait(0.5)
    assert (ours.usable, ours.repaid) == (500, {tag_of("x")})
    bench.lost = lambda way, message: way == "yA"
    bench.toggle_hearing("Ay")
    bench.wait(0.2)
    assert ours.usable == 0
    return bench, ours


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/starts-that-are-late-after-an-outage.md")
def test_a_repaid_debt_needs_no_second_round_after_the_receiver_has_been_in_doubt():
    bench, ours = in_doubt_beside_a_repaid_debt()
    bench.lost = lambda way, message: False
    bench.wait(1)
    assert (ours.usable, ours.absences.repaid, ours.repaid) == (500, {tag_of("x")}, {tag_of("x")})


def test_a_repaid_debt_needs_a_second_round_if_the_debtor_has_restarted_again_meanwhile():
    bench, ours = in_doubt_beside_a_repaid_debt()
    restart_and_repay(bench, "x")
    bench.lost = lambda way, message: False
    bench.wait(1)
    assert (ours.usable, ours.absences.repaid, ours.repaid) == (500, {tag_of("x")}, set())
