"""A home takes 8,192 unanswered requests, and must answer each within 10 s."""

import cProfile

from airfare.model.stream import Cap
from airfare_lab.scenario import Crash
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import mesh, start


def calls_to_answer(caps):
    simulation = Simulation(mesh(["ab"], start(0, "ab", ladder="news"), Crash(5, "b")))
    simulation.run_until(5.1)
    with cProfile.Profile() as profile:
        for _ in range(caps):
            simulation.hosts["a"].ask(Cap("s", 4000), lambda reply: None)
        simulation.run_until(16)
    return sum(each.callcount for each in profile.getstats())


def test_twice_as_many_waiting_caps_are_not_four_times_the_work():
    assert calls_to_answer(600) < 3 * calls_to_answer(300)
