"""A wait for dead neighbours is set apart only where docs/ledger.md needs it, whatever the home really did."""

import pytest

from airfare_lab.audit.run import Run
from airfare_lab.chaos.dead import may_wait
from airfare_lab.scenario import Cap, Crash, Restart
from tests.protocol.ledger.stars import crash, play, star
from tests.protocol.meshes import start

CASES = {
    "one of three is dead at a restart": ("xyd", (*crash(20, "hx"), Restart(21, "h")), False),
    "and the disk is old": ("xyd", (*crash(20, "hx"), Restart(21, "h", "old")), False),
    "and the disk is empty": ("xyd", (*crash(20, "hx"), Restart(21, "h", "empty")), True),
    "and another's is empty": ("xyd", (*crash(20, "hxy"), Restart(21, "h"), Restart(21, "y", "empty")), True),
    "a lost disk was repaired long before": (
        "xyd",
        (Crash(5, "h"), Restart(6, "h", "empty"), *crash(40, "hx"), Restart(41, "h")),
        False,
    ),
    "one of two is dead at a restart": ("xd", (*crash(20, "hx"), Restart(21, "h")), True),
    "it had been dropped as a voter": (
        "xd",
        (Crash(10, "x"), Cap(11, "s", 1000), Crash(40, "h"), Restart(41, "h")),
        False,
    ),
    "two of four are dead at a restart": ("xyzd", (*crash(20, "hxy"), Restart(21, "h")), True),
    "they die only after it has caught up": ("xyzd", (Crash(10, "h"), Restart(11, "h"), *crash(40, "xy")), False),
    "three of four die together": ("xyzd", crash(20, "xyz"), True),
    "four of six die, and two voters are left": (
        "xyzvwd",
        (Crash(10, "x"), Cap(11, "s", 1000), *crash(30, "yzv")),
        False,
    ),
}


@pytest.mark.parametrize(("neighbours", "faults", "is_needed"), CASES.values(), ids=CASES)
def test_a_wait_is_needed_only_if_too_few_of_the_homes_voters_are_left(neighbours, faults, is_needed):
    simulation = play(star(neighbours, start(1, "hd"), *faults, duration_s=90))
    run = Run(simulation.scenario, simulation.finish())
    assert may_wait(run, run.streams["s"], 60, 90) is is_needed


@pytest.mark.parametrize(("dead", "is_needed"), [("xy", False), ("xyz", True)])
def test_a_new_start_at_an_empty_home_waits_only_if_too_few_voters_are_left_for_a_commit(dead, is_needed):
    faults = *crash(20, "h" + dead), Restart(21, "h", "empty")
    simulation = play(star("xyzd", *faults, start(30, "hd"), duration_s=90))
    run = Run(simulation.scenario, simulation.finish())
    assert may_wait(run, run.streams["s"], 60, 90) is is_needed


def test_a_home_that_names_too_few_voters_does_not_excuse_its_own_wait(monkeypatch):
    monkeypatch.setattr("airfare.protocol.ledger.writer.VOTERS", 3)
    simulation = play(star("xyzvd", *crash(20, "xy"), start(30, "hd"), duration_s=90))
    run = Run(simulation.scenario, simulation.finish())
    assert run.streams["s"].opening.answered > 90
    assert not may_wait(run, run.streams["s"], 60, 90)
