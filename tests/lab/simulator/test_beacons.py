"""A simulated radio knows of its neighbours what a rooftop's would."""

import math

from airfare_lab.scenario import Crash, Heal, Partition, Pause, Restart, Resume
from airfare_lab.simulator.beacons import BeaconSurveyor
from tests.lab.test_air import triangle


def view_of_b(*events, switched_on_at=-5.0):
    """Returns each change in what a's radio says of b: its link's kbps, and the survey's sets that name it."""
    surveyor, t, seen = BeaconSurveyor(triangle(*events)["a"]), switched_on_at, []
    while t < math.inf:
        if survey := surveyor.read(t):
            sets = {"heard": dict(survey.hears), "beaconing": survey.beaconing, "healed": survey.healed}
            kbps = survey.links["b"].kbps if "b" in survey.links else None
            seen.append((t, kbps, *(word for word, names in sets.items() if "b" in names)))
        t = surveyor.due
    return seen


ALIVE = 40_000, "heard", "beaconing"


def test_a_dead_neighbour_stops_beaconing_and_then_is_not_heard_and_then_has_no_link():
    assert view_of_b(Crash(1, "b")) == [(-5, *ALIVE), (7, 40_000, "heard"), (41, 0), (641, None)]


def test_a_short_pause_does_not_show():
    assert view_of_b(Pause(1, "b"), Resume(6.5, "b")) == [(-5, *ALIVE)]


def test_a_neighbour_beyond_a_partition_looks_like_a_dead_one():
    assert view_of_b(Partition(1, ("b",)), Heal(50)) == view_of_b(Crash(1, "b"), Restart(50, "b"))


def test_a_restarted_radio_does_not_know_of_a_neighbour_until_that_is_back():
    assert view_of_b(Crash(1, "b"), Restart(9, "b"), switched_on_at=2) == [(2, None), (9, *ALIVE, "healed")]
