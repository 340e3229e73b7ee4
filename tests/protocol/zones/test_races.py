"""The models' counterexamples, played on real relays. The links aA and bB conflict, because A hears B.

The air has room for the upper layer of only one of their streams. Both begin at their base layers, under a cap.
"""

from airfare_lab.audit import check
from airfare_lab.scenario import Cap, Control, Hearing
from tests.protocol.meshes import link, mesh, start
from verify.adversary.puppets import Puppets, without_clocks

BASE, TOP = 50, 400
LADDERS = {"leap": ((BASE, 20.0), (TOP, 90.0))}


def rivals(*events, pairs=("aA", "bB"), hears=("AB",), duration_s=30):
    links, hearing = [link(pair, 0.4 * len(pairs)) for pair in pairs], tuple(Hearing(*pair, 1) for pair in hears)
    return Puppets(mesh(links, *events, hears=hearing, ladders=LADDERS, control=Control(10), duration_s=duration_s))


def capped(t, pair, until):
    return start(t, pair, pair, "leap"), Cap(t, pair, BASE), Cap(until, pair, None)


def pick(puppets, **stewards):
    for relays, steward in stewards.items():
        for relay in relays:
            puppets.pick(relay, steward)


def leave_unheard(puppets, relays, steward):
    for relay in relays:
        puppets.mute(relay, steward)
        puppets.leave(relay, steward)


def rates_at(puppets, t):
    puppets.simulation.run_until(t)
    return [puppets.simulation.grant(each.a + each.b).kbps for each in puppets.scenario.links]


def assert_no_overload(puppets):
    assert "overload" not in check(puppets.scenario, puppets.simulation.finish())


def test_three_stewards_find_a_group_whose_third_conflict_none_of_their_members_hears():
    pairs = "aA", "bB", "cC"
    events = [event for number, pair in enumerate(pairs) for event in capped(number, pair, until=8)]
    with rivals(*events, pairs=pairs, hears=("Ab", "Bc", "Ca"), duration_s=14) as puppets:
        pick(puppets, aA="a", bB="b", cC="c")
        assert rates_at(puppets, 13).count(TOP) in (1, 2)
        assert_no_overload(puppets)


def test_receivers_that_leave_each_others_zones_unheard_both_wait_until_they_are_heard():
    with without_clocks(), rivals(*capped(0, "aA", until=9), *capped(1, "bB", until=9)) as puppets:
        pick(puppets, aA="a", bB="b")
        assert rates_at(puppets, 7) == [BASE, BASE]
        leave_unheard(puppets, "A", "b")
        leave_unheard(puppets, "B", "a")
        assert rates_at(puppets, 15) == [BASE, BASE]
        puppets.unmute("A", "b")
        puppets.unmute("B", "a")
        assert sorted(rates_at(puppets, 29)) == [BASE, TOP]
        assert_no_overload(puppets)


def test_receivers_that_leave_all_zones_unheard_get_no_layers_on_their_guards_word():
    with without_clocks(), rivals(*capped(0, "aA", until=9), *capped(1, "bB", until=9), duration_s=16) as puppets:
        pick(puppets, aA="a", bB="b")
        puppets.simulation.run_until(7)
        leave_unheard(puppets, "AB", "a")
        leave_unheard(puppets, "AB", "b")
        assert rates_at(puppets, 15) == [BASE, BASE]


def raise_b_behind_the_back_of_a(puppets):
    """Afterwards only the permit of A, which is the steward of bB, holds aA back."""
    pick(puppets, aA="a", bB="A")
    puppets.simulation.run_until(5)
    leave_unheard(puppets, "B", "a")
    assert rates_at(puppets, 10) == [BASE, TOP]
    leave_unheard(puppets, "aA", "b")
    pick(puppets, bB="b")


def test_a_steward_guards_the_air_of_a_link_that_has_changed_hands():
    with rivals(*capped(0, "aA", until=12), start(7, "bB", "bB", "leap"), duration_s=20) as puppets:
        raise_b_behind_the_back_of_a(puppets)
        puppets.simulation.run_until(19)
        assert_no_overload(puppets)


def test_a_steward_that_loses_both_ends_of_a_link_gives_its_air_to_no_upper_layer_for_20_s():
    with rivals(*capped(0, "aA", until=12), start(7, "bB", "bB", "leap"), duration_s=29) as puppets:
        raise_b_behind_the_back_of_a(puppets)
        leave_unheard(puppets, "bB", "A")
        assert rates_at(puppets, 28) == [BASE, TOP]


def test_a_steward_guards_the_air_of_a_lost_link_that_comes_back_under_another_owner():
    with rivals(*capped(0, "aA", until=28), start(7, "bB", "bB", "leap")) as puppets:
        raise_b_behind_the_back_of_a(puppets)
        leave_unheard(puppets, "bB", "A")
        puppets.simulation.run_until(25)
        puppets.unmute("b", "A")
        puppets.unmute("B", "A")
        assert_no_overload(puppets)
