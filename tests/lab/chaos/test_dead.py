"""A wait for dead neighbours is set apart only where docs/ledger.md needs it, whatever the home really did."""

import pytest

from airfare_lab import record
from airfare_lab.audit.run import Run
from airfare_lab.chaos.dead import may_wait
from airfare_lab.scenario import Cap, Crash, Restart, Start
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Habits, Hazards
from tests.protocol.ledger.stars import crash, play, star
from tests.protocol.meshes import link, mesh, start

CASES = {
    "one of three is dead at a restart": ("xyd", (*crash(20, "hx"), Restart(21, "h")), False),
    "and the disk is old": ("xyd", (*crash(20, "hx"), Restart(21, "h", "old")), False),
    "and the disk is empty": ("xyd", (*crash(20, "hx"), Restart(21, "h", "empty")), True),
    "and another's is empty": ("xyd", (*crash(20, "hxy"), Restart(21, "h"), Restart(21, "y", "empty")), True),
    "and another has restarted": ("xyd", (*crash(20, "hxy"), Restart(21, "h"), Restart(21, "y")), True),
    "that was long before": ("xyd", (Crash(5, "y"), Restart(6, "y"), *crash(20, "hx"), Restart(21, "h")), False),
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
    "one of two dies just as the other is back": ("xd", (Crash(10, "d"), Restart(20, "d"), Crash(20.2, "x")), True),
    "two of four are dead at a restart": ("xyzd", (*crash(20, "hxy"), Restart(21, "h")), True),
    "they die only after it has caught up": ("xyzd", (Crash(10, "h"), Restart(11, "h"), *crash(40, "xy")), False),
    "three of four die together": ("xyzd", crash(20, "xyz"), True),
    "three of six die, and three seats are left": (
        "xyzvwd",
        (Crash(10, "x"), Cap(11, "s", 1000), *crash(30, "yz")),
        False,
    ),
    "four of six die, and two seats are left": (
        "xyzvwd",
        (Crash(10, "x"), Cap(11, "s", 1000), *crash(30, "yzv")),
        False,
    ),
    "four of five die together": ("xyzvd", crash(20, "xyzv"), True),
    "two of five are dead at a restart": ("xyzvd", (*crash(20, "hxy"), Restart(21, "h")), True),
}


@pytest.mark.parametrize(("neighbours", "faults", "is_needed"), CASES.values(), ids=CASES)
def test_a_wait_is_needed_only_if_too_few_of_the_homes_voters_are_left(neighbours, faults, is_needed):
    simulation = play(star(neighbours, start(1, "hd"), *faults, duration_s=90))
    run = Run(simulation.scenario, simulation.finish())
    assert may_wait(run, Hazards(), run.streams["s"], 60, 90) is is_needed


@pytest.mark.parametrize(("disk", "end"), [("kept", 630), ("kept", 650), ("empty", 650)])
@pytest.mark.parametrize("returns", [False, True])
def test_a_plain_start_may_wait_for_a_spare_neighbour_only_until_that_has_been_heard(disk, end, returns):
    faults = Crash(5, "x"), Crash(20, "h"), Restart(21, "h", disk), *(Restart(400, "x"), Crash(420, "x")) * returns
    run = unanswered(star("xyzd", *faults, start(30, "hd"), duration_s=end))
    assert may_wait(run, Hazards(habits=Habits(new_names=False)), run.streams["s"], end - 30, end) is not returns


@pytest.mark.parametrize(("new_names", "end", "is_needed"), [(True, 90, False), (False, 90, True), (False, 650, True)])
def test_a_start_after_a_power_cut_may_wait_only_if_its_name_is_not_new(new_names, end, is_needed):
    faults = *crash(20, "hxy"), Restart(21, "h")
    run = unanswered(star("xyd", *faults, start(30, "hd"), duration_s=end))
    hazards = Hazards(habits=Habits(new_names=new_names))
    assert may_wait(run, hazards, run.streams["s"], end - 30, end) is is_needed


@pytest.mark.parametrize(("dies_at", "is_needed"), [(20, True), (45, False)])
def test_a_plain_start_may_wait_only_for_a_neighbour_that_is_unheard_since_the_restart(dies_at, is_needed):
    run = unanswered(star("xyd", Crash(20, "h"), Restart(21, "h"), Crash(dies_at, "x"), start(50, "hd"), duration_s=90))
    assert may_wait(run, Hazards(habits=Habits(new_names=False)), run.streams["s"], 60, 90) is is_needed


def test_a_plain_start_may_not_wait_for_a_neighbour_that_has_left_the_roster():
    run = unanswered(star("xyzd", Crash(5, "x"), Crash(700, "h"), Restart(701, "h"), start(710, "hd"), duration_s=790))
    assert not may_wait(run, Hazards(habits=Habits(new_names=False)), run.streams["s"], 760, 790)


def test_a_home_with_five_neighbours_may_not_wait_for_two_that_are_dead():
    run = unanswered(star("xyzvd", start(19.9, "hd"), *crash(20, "xy"), duration_s=90))
    assert not may_wait(run, Hazards(), run.streams["s"], 60, 90)


@pytest.mark.parametrize(("linked_at", "is_needed"), [(15, False), (25, True)])
def test_a_start_may_wait_if_the_only_live_neighbour_came_after_the_others_had_died(linked_at, is_needed):
    links = link("hx"), link("hy"), link("hd", ((0, 0), (linked_at, 40)))
    run = unanswered(mesh(links, *crash(20, "xy"), start(30, "hd"), duration_s=90))
    assert may_wait(run, Hazards(habits=Habits(new_names=True)), run.streams["s"], 60, 90) is is_needed


def test_a_cap_may_not_wait_for_replicas_that_died_before_its_start_was_confirmed():
    simulation = play(star("xyd", start(19.9, "hd"), *crash(20, "xy"), duration_s=90))
    run = Run(simulation.scenario, simulation.finish())
    assert run.streams["s"].opening.acknowledged < 90 and not may_wait(run, Hazards(), run.streams["s"], 80, 90)


@pytest.mark.parametrize("full_until", [22, 12])
def test_a_full_disk_that_was_emptied_long_ago_does_not_let_a_start_wait_for_a_dead_neighbour(full_until):
    run = unanswered(star("xd", start(19, "hd"), Crash(20, "x"), duration_s=90))
    hazards = Hazards(disks=(DiskTrouble("d", 10, full_until, DiskState.FULL),), habits=Habits(new_names=False))
    assert not may_wait(run, hazards, run.streams["s"], 60, 90)


def unanswered(scenario):
    """Returns a run in which every event has happened, and no request has had an answer."""
    kinds = ((record.Request if isinstance(each, Start) else record.Fault, each.t) for each in scenario.events)
    return Run(scenario, [kind(t, index) for index, (kind, t) in enumerate(kinds)])
