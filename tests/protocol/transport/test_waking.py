"""What a relay sends as it wakes from a long pause, before it has noticed the pause, must not be believed."""

import pytest

from airfare.model.stream import State
from airfare.protocol.ports import Send, Write
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start


@pytest.mark.parametrize("seed", range(4))
def test_a_fade_that_ended_while_a_relay_was_paused_preempts_nobody_when_it_wakes(seed):
    links = [link("ab", ((0, 40), (10, 0.6), (12, 40))), link("bc", 40), link("cd", 1.5)]
    starts = start(0, "ab", "first", priority=1), start(0, "cd", "second")
    simulation = Simulation(mesh(links, *starts, duration_s=40, seed=seed))
    paused = []

    def pause_with_the_fade_in_hand(host, output):
        if host.name == "a" and isinstance(output, Send) and simulation.now >= 10 and not paused:
            paused.append(simulation.now)
            simulation.add(Pause(simulation.now, "a"), Resume(30, "a"))

    simulation.watch(pause_with_the_fade_in_hand)
    lines = simulation.finish()
    assert not check(simulation.scenario, lines)
    assert {rate.state for rate in rates(lines, "second") if rate.t > 20} <= {State.ACTIVE}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("down_s", [3 + n / 10 for n in range(8)])
def test_a_home_that_restarts_just_as_an_idle_replica_is_forgetting_it_is_believed_at_once(down_s, seed):
    """The replica then needs the answer to one more poll, and has no other reason to talk to the home."""
    links = [link("ab", 10), link("ac", channel=3), *(link(ends, channel=2) for ends in ("bd", "be", "bf"))]
    simulation = Simulation(mesh(links, start(1, "ac"), control=Control(20, 160), seed=seed))
    back_at = []

    def crash_while_saving(host, output):
        if host.name == "a" and isinstance(output, Write) and (now := simulation.now) > 1 and not back_at:
            back_at.append(now + down_s)
            simulation.add(Crash(now + 0.01, "a"), Restart(now + down_s, "a"))

    simulation.watch(crash_while_saving)
    simulation.run_until(3)
    simulation.run_until(back_at[0] + 3)
    assert simulation.relay("a").ready
