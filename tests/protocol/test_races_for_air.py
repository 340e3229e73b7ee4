"""Starts race for air that is too little for all of them, while relays lose sight of each other."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from airfare.model.stream import State
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import link, mesh, rates, start

PAIRS = "ab", "aB", "Ab", "AB"
END_S = 30


def race(links, events, hears=(), losses=(), duration_s=END_S):
    scenario = mesh(links, *events, hears=tuple(hears), control=Control(10), duration_s=duration_s)
    return Simulation(scenario, Hazards(losses=tuple(losses)))


def winners(simulation):
    """Returns the streams that ever ran. No group may have been overloaded, and no stream preempted."""
    lines = simulation.finish()
    assert not check(simulation.scenario, lines).keys() & {"overload", "squeezed", "base"}
    names = [name for host in simulation.hosts.values() for name in host.senders]
    assert not any(rate.state is State.PREEMPTED for name in names for rate in rates(lines, name))
    return {name for name in names if any(rate.kbps for rate in rates(lines, name))}


def handed_over(first, second, t):
    return Hearing(*first, 1, ((0, t),)), Hearing(*second, 1, ((t, END_S),))


def mute(pair, begin, end):
    return OneWayLoss(*pair, begin, end, 1), OneWayLoss(*pair[::-1], begin, end, 1)


@pytest.mark.parametrize(("mbps", "count"), [(1.1, 2), (1.0, 1)])
def test_two_links_of_one_relay_do_not_take_the_same_air(mbps, count):
    starts = start(1, "ab", "one"), start(1, "ac", "other")
    assert len(winners(race([link("ab", mbps), link("ac", mbps)], starts))) == count


@pytest.mark.slow
@pytest.mark.parametrize("lost", ["between the rivals", "aA", "bB"])
@pytest.mark.parametrize(("first", "second"), list(permutations(PAIRS, 2)))
def test_a_conflict_that_changes_hands_while_datagrams_are_lost_lets_only_one_start_in(first, second, lost):
    losses = [loss for pair in (PAIRS if lost == "between the rivals" else [lost]) for loss in mute(pair, 5, 5.9)]
    for asked_at in 5.0, 5.3, 5.5:
        starts = start(4.95, "bB", "rival"), start(asked_at, "aA", "ours")
        hears = handed_over(first, second, 5.35)
        assert len(winners(race([link("aA", 0.9), link("bB", 0.9)], starts, hears, losses))) == 1


@pytest.mark.parametrize("pair", PAIRS)
def test_a_start_is_not_squeezed_in_beside_a_new_neighbour_whose_datagrams_are_lost(pair):
    starts = start(0, "bB", "rival"), start(5.2, "aA", "ours")
    hears = [Hearing(*pair, 1, ((5, END_S),))]
    assert winners(race([link("aA", 0.9), link("bB", 0.9)], starts, hears, mute(pair, 5, 10))) == {"rival"}


@pytest.mark.parametrize("after_s", [0.01, 0.03, 0.05, 0.08, 0.12, 0.2, 0.4])
def test_a_receiver_that_restarts_during_a_start_does_not_let_a_hidden_rival_take_the_same_air(after_s):
    restart = Crash(5 + after_s, "A"), Restart(5.01 + after_s, "A")
    events = start(5, "aA", "ours"), *restart, start(5.02 + after_s, "bB", "rival")
    assert len(winners(race([link("aA", 0.9), link("bB", 0.9)], events, [Hearing("A", "B", 1)]))) == 1


@pytest.mark.parametrize("asked_at", [5.1, 5.5, 7, 11])
@pytest.mark.parametrize("ways", [("Aa", "Bb"), ("ag", "bg")], ids=["to their guards", "to us"])
def test_a_third_start_is_kept_out_while_the_conflict_between_its_two_rivals_changes_hands(ways, asked_at):
    links = [link(ends, 1.2) for ends in ("gG", "aA", "bB")]
    starts = start(0, "aA", "one"), start(0, "bB", "other"), start(asked_at, "gG", "third")
    hears = Hearing("g", "a", 1), Hearing("g", "b", 1), *handed_over("ab", "AB", 5)
    assert winners(race(links, starts, hears, [OneWayLoss(*way, 5, 5.8, 1) for way in ways])) == {"one", "other"}


def beside_a_new_partner(joins_at, events, losses):
    """The relay a hears b and its partner B. It does not hear N, to which b gains a link."""
    links = link("aA", 0.9), link("bB", 0.9), link("NM", 0.9), link("bN", ((0, 0), (joins_at, 0.9)))
    return race(links, events, [Hearing("a", "b", 1), Hearing("a", "B", 1)], losses, duration_s=50)


@pytest.mark.parametrize("asked_at", [10.2, 10.3, 11, 15])
@pytest.mark.parametrize("mute_pairs", [("ab",), ("ab", "bB")], ids=" and ".join)
def test_a_silent_neighbours_link_to_a_new_partner_is_not_overlooked(mute_pairs, asked_at):
    starts = start(10.2, "bN", "theirs"), start(asked_at, "aA", "ours")
    losses = [loss for pair in mute_pairs for loss in mute(pair, 5, 25)]
    assert len(winners(beside_a_new_partner(10, starts, losses))) == 1


def test_an_old_partners_old_disk_does_not_hide_a_silent_neighbours_new_partner():
    events = start(4, "bN", "theirs"), Crash(8, "B"), Restart(8.1, "B"), start(23, "aA", "ours")
    simulation = beside_a_new_partner(3, events, [*mute("ab", 8, 30), *mute("bB", 8, 30)])
    simulation.run_until(2.9)
    backup = simulation.back_up("B")
    simulation.run_until(8.05)
    simulation.restore(backup)
    assert winners(simulation) == {"theirs"}


@pytest.mark.parametrize("restarted", ["b", "bc"])
def test_a_seat_is_kept_on_a_link_that_changes_channel_while_its_ends_restart(restarted):
    def links(channel):
        return link("ab", channel=2), link("aw", channel=3), link("bc", 0.9, channel=channel)

    faults = [fault for relay in restarted for fault in (Crash(10, relay), Restart(11, relay))]
    events = start(0, "ac", "old"), Crash(10, "a"), *faults, start(11.1, "bc", "new", priority=1), Restart(16, "a")
    simulation = Simulation(mesh(links(36), *events))
    simulation.run_until(10.5)
    simulation.scenario = replace(simulation.scenario, links=links(40))
    simulation._amend_air()
    simulation.finish()
    assert (simulation.grant("old").state, simulation.grant("new")) == (State.ACTIVE, None)


def flickering(pair, since, contact_s, gap_s):
    begins = [since + n * (contact_s + gap_s) for n in range(int(END_S / (contact_s + gap_s)))]
    return Hearing(*pair, 1, ((0, 4), *((t, t + contact_s) for t in begins)))


@pytest.mark.parametrize(
    ("faults", "hears", "losses"),
    [
        ([Crash(4, "b")], [flickering("ab", 4.25, 0.25, 0.25), flickering("Ab", 4.5, 0.25, 0.25)], []),
        ([Crash(4, "b")], [flickering("ab", 4.25, 0.25, 0.25), flickering("Ab", 4.25, 0.25, 0.25)], []),
        ([], [flickering("ab", 4.3, 0.25, 0.3)], [OneWayLoss("a", "b", 4, END_S, 1)]),
    ],
    ids=["dead, and heard by each end in turn", "dead, and heard by both at once", "deaf"],
)
def test_a_neighbour_that_flickers_and_never_answers_does_not_hold_up_a_start_for_good(faults, hears, losses):
    events = start(0, "bB", "rival"), *faults, start(4.1, "aA", "ours")
    assert "ours" in winners(race(["aA", "bB"], events, hears, losses, duration_s=14))


@pytest.mark.parametrize(("mbps", "admitted"), [(0.9, {"rival"}), (1.5, {"rival", "ours"})])
@pytest.mark.parametrize("losses", [(), mute("ab", 1, 10)], ids=["strangers", "taken for dead"])
def test_rivals_share_the_air_although_their_contacts_are_shorter_than_a_round_trip(losses, mbps, admitted):
    starts = start(0, "bB", "rival"), start(14, "aA", "ours")
    scenario = mesh(
        [link("aA", mbps), link("bB", mbps)], *starts, hears=(flickering("ab", 10, 0.2, 0.3),), duration_s=24
    )
    assert winners(Simulation(scenario, Hazards(losses=losses))) == admitted
