"""What the home of a stream that borrows is told of the groups on its path."""

import pytest

from airfare.model.stream import Borrowing, Match, Start, Stop, Stream
from airfare.protocol.ports import PathCosts
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, link, mesh, wait

RATE = ((4000, 50.0),)


def watched(*links):
    """Returns a simulation, and the costs that each stream's home has last given out."""
    simulation, costs = Simulation(mesh(links, duration_s=100)), {}

    def note(_, output):
        if isinstance(output, PathCosts):
            costs[output.stream] = output.groups

    wait(simulation, 6)
    for host in simulation.hosts.values():
        host.watcher = note
    return simulation, costs


def start(simulation, ends, borrows=Borrowing.FIRST):
    ask(simulation, ends[0], Start(Stream(ends, ends[1], RATE, 0, match=Match(borrows=borrows))))
    wait(simulation, 4)


def test_a_home_learns_the_airtime_that_its_stream_takes_in_groups_beyond_its_hearing():
    simulation, costs = watched(link("ab", 100), link("bc", 40, channel=2), link("cd", 10, channel=2))
    start(simulation, "ad")
    village, trunk = costs["ad"]
    assert (village.per_kbps, trunk.per_kbps) == pytest.approx((1 / 40_000 + 1 / 10_000, 1 / 100_000), rel=0.01)
    assert (village.spare, trunk.spare) == pytest.approx((0.95 - 0.5, 0.95 - 0.04), abs=0.02)
    ask(simulation, "a", Stop("ad"))
    assert costs["ad"] == ()


def test_homes_that_lend_in_one_group_share_what_nobody_reserves():
    simulation, costs = watched(link("ab", 40), link("bc", 40), link("bd", 40))
    start(simulation, "ab")
    start(simulation, "cb")
    start(simulation, "db", Borrowing.NEVER)
    (ours,), (theirs,) = costs.values()
    assert ours.group == theirs.group
    assert 0.6 <= ours.spare + theirs.spare <= 0.95 - 0.3
    assert ours.shared == pytest.approx(1 - 0.1, abs=0.1)
    assert 0.8 <= ours.lendable + theirs.lendable <= 0.95 - 0.1


def test_what_a_home_may_lend_does_not_change_when_another_of_its_borrowers_starts():
    simulation, costs = watched(link("ab", 20), link("bc", 100, channel=2))
    start(simulation, "ab")
    (alone,) = costs["ab"]
    start(simulation, "ac")
    (beside_it,) = costs["ab"]
    assert beside_it.spare == pytest.approx(alone.spare - 0.2)
    assert beside_it.lendable == alone.lendable == 0.94


def test_a_film_that_sends_less_than_its_grant_leaves_most_spare_airtime_to_another_homes_download():
    simulation, costs = watched(link("ab", 40), link("bc", 40))
    start(simulation, "ab", Borrowing.LAST)
    start(simulation, "cb")
    for sated, part in ({"cb"}, 8 / 9), ((), 1 / 2):
        simulation.hosts["c"].relay._roles.home.accounts.note_sated(sated)
        wait(simulation, 4)
        assert costs["ab"][0].spare == pytest.approx(part * 0.75, abs=0.03)
        assert costs["cb"][0].spare > 0 and costs["ab"][0].spare + costs["cb"][0].spare <= 0.75
