"""Chaos loses a second disk exactly when the promises allow it."""

from random import Random

import pytest

from airfare_lab.chaos.blows import Blows
from airfare_lab.scenario import Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh


class NoAftermath(Random):
    def random(self):
        """Never draws low enough for a late link or a further fault to follow a crash."""
        return 0.5


@pytest.mark.parametrize(
    ("down", "up_at", "second", "is_lost"),
    [
        ("bc", 14.9, "b", True),  # everything near `a` has worked for 15.1 s
        ("bc", 15.1, "b", False),  # for only 14.9 s
        ("cd", 35, "b", True),  # the link that is down is more than 2 hops from `a`
        ("bc", 35, "e", False),  # 4 hops from `a`
        ("bc", 35, "f", True),  # 5 hops from `a`
        ("bc", 35, "a", True),  # the same relay again
    ],
)
def test_a_second_disk_is_lost_only_far_from_the_first_or_after_its_repair(down, up_at, second, is_lost):
    links = [link(ends, ((0, 0), (up_at, 40)) if ends == down else 40) for ends in ("ab", "bc", "cd", "de", "ef")]
    simulation = Simulation(mesh(links))
    blows = Blows(simulation, NoAftermath(1))
    for t, relay in ((1, "a"), (30, second)):
        simulation.run_until(t)
        blows.begin_act(t + 2, t + 2)
        blows.crash(relay, t, lose_disk=True)
    restarts = [event for event in simulation.scenario.events if isinstance(event, Restart)]
    assert [restart.disk != "kept" for restart in restarts] == [True, is_lost]
