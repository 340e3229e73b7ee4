"""A start reaches one neighbour only, the home loses its disk, and that neighbour stays dead for over ten minutes."""

import pytest

from airfare.model.stream import Result
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Habits, Hazards
from tests.protocol.ledger.stars import REMEMBER_S, saves
from tests.protocol.meshes import link, mesh, replies, start


@pytest.mark.parametrize("back_after_s", [60, REMEMBER_S + 60], ids=["soon", "once the refusal is ten minutes old"])
@pytest.mark.parametrize("is_numbered", [True, False])
def test_a_retry_that_was_refused_is_not_listed_when_the_disk_with_its_first_attempt_returns(back_after_s, is_numbered):
    back_at = 20 + REMEMBER_S + back_after_s
    links = [link("hx"), link("hy", channel=2)]
    scenario = mesh(
        links, start(10, "hx", "camera"), Restart(20, "h", "empty"), Restart(back_at, "x"), duration_s=back_at + 30
    )
    simulation = Simulation(scenario, Hazards(unsynced_kept=1, habits=Habits(like_the_library=is_numbered)))

    def crash_once_x_has_it(host, output):
        if host.name == "h" and saves(output, "camera") and 10 < (now := simulation.now) < 20 and not crashes:
            crashes.extend([Crash(now, "y"), Restart(19, "y"), Crash(now + 0.2, "h"), Crash(now + 1, "x")])
            simulation.add(*crashes)

    crashes = []
    simulation.watch(crash_once_x_has_it)
    simulation.run_until(back_at - 1)
    assert [reply.result for reply in replies(simulation.hosts["h"].lines)] == [Result.REFUSED]
    simulation.run_until(back_at + 20)
    assert simulation.relay("h").sessions() == []
