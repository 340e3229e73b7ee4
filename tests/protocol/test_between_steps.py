"""The daemon reads a relay between its steps, when its tables may be half changed. An exception there ends it."""

from random import Random

import pytest

from airfare_lab.chaos.watched import WatchedRelay
from airfare_lab.scenario import Control, Hearing
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import link, mesh, start


@pytest.mark.slow
def test_a_relay_can_be_read_while_it_has_new_groups_and_a_rival_link_goes_down():
    """Two rival links appear, so `a` has groups that it has yet to plan. A third goes down.

    The news of its 250 streams is more than one step reads, so the alarm that would find the groups again has to wait.
    """
    links = [link("ab", 1000), link("cd", ((0, 1000), (5, 0))), link("ef", 1000), link("gh", 1000)]
    hears = tuple(Hearing("a", rival, 1) for rival in "ceg")
    running = [start(0, "ab"), *(start(0, "cd", f"s{n}") for n in range(250))]
    one_long_step = Hazards(processors=(SlowProcessor("a", begin=5.1, end=5.16, event_s=1, longest_s=0.15),))
    for t in (4.78, 4.82, 4.86):
        rivals = start(t, "ef", "new"), start(t + 0.08, "gh", "newer")
        Simulation(mesh(links, *running, *rivals, hears=hears, duration_s=5.6), one_long_step, WatchedRelay).finish()


def test_a_relay_can_be_read_while_a_rival_link_flaps_in_a_burst_of_starts():
    rng, t, steps = Random(5), 2, [(0, 40)]
    while t < 9:
        t += rng.uniform(0.1, 0.4)
        steps.append((round(t, 2), 0 if steps[-1][1] else 40))
    burst = [start(3 + rng.choice([0, 2]), "bB", f"s{n}", "news") for n in range(rng.choice([100, 250]))]
    links = [link("aA", 400), link("bB", 400), link("cC", tuple(steps))]
    hears = Hearing("a", "b", 1), Hearing("a", "c", 1)
    starts = start(0, "aA", "ours"), start(0, "cC", "c"), *burst
    scenario = mesh(links, *starts, hears=hears, duration_s=9, seed=5, control=Control(2, 1))
    hazards = Hazards(processors=(SlowProcessor("a", event_s=rng.choice([4e-5, 4e-4])),))
    Simulation(scenario, hazards, WatchedRelay).finish()
