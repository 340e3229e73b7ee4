"""Whole runs of real processes, audited."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import State
from airfare_lab import record, scenario
from airfare_lab.audit import check
from airfare_lab.generate import generate
from airfare_lab.scenario import Cap, Crash, Heal, Partition, Pause, Restart, Resume, Start, Stop
from airfare_lab.simulator import Simulation
from tests.daemon.rooftops import airfare
from tests.lab.simulator.probe import chain

RELAYS = 28
IS_LATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="streams take over 10 s after the power cut")


def emulate(plan, folder):
    scenario.save(plan, folder / "scenario.json")
    done = airfare("emulate", folder / "scenario.json", "--record", folder / "record.jsonl")
    assert done.returncode == 0, done.stderr
    return record.read(folder / "record.jsonl", plan)


def last_rates(lines):
    return {line.stream: line for line in lines if isinstance(line, record.Rate)}


def busy_valley(relays):
    plan = generate("demo", relays=relays, duration_s=36)
    cut = [fault for site in plan.relays for fault in (Crash(20, site.id), Restart(22, site.id))]
    return replace(plan, events=tuple(sorted([*plan.events, *cut], key=lambda event: event.t)))


@pytest.mark.slow
@pytest.mark.parametrize("relays", [60, pytest.param(46, marks=IS_LATE)])
def test_larger_busy_valleys_keep_every_promise_in_simulation(relays):
    plan = busy_valley(relays)
    assert check(plan, Simulation(plan).finish()) == {}


@pytest.mark.realtime
@pytest.mark.hungry
def test_a_busy_valley_keeps_every_promise_through_a_fade_and_a_power_cut(tmp_path):
    lines = emulate(plan := busy_valley(RELAYS), tmp_path)
    assert check(plan, lines) == {}
    assert sum(rate.state is State.ACTIVE for rate in last_rates(lines).values()) >= 5


@pytest.mark.realtime
def test_every_kind_of_fault_costs_time_and_no_right_answer(tmp_path):
    plan = chain(
        Start(0, "capped", "a", "c", "news"),
        Start(0, "stopped", "a", "c", "news"),
        Start(0, "far", "h", "f", "news"),
        Pause(5, "h"),
        Cap(6, "capped", 500),
        Stop(6, "stopped"),
        Resume(9, "h"),
        Crash(12, "a"),
        Crash(12, "h"),
        Restart(13, "a", "old"),
        Restart(13, "h", "empty"),
        Partition(20, ("a", "b")),
        Heal(24),
        relays="abcdefgh",
        duration_s=35,
    )
    lines = emulate(plan, tmp_path)
    assert check(plan, lines) == {}
    assert {name: rate.kbps for name, rate in last_rates(lines).items()} == {"capped": 500, "stopped": 0, "far": 1000}
    stalls = [(line.stream, line.t) for line in lines if isinstance(line, record.Rate) and line.state is State.STALLED]
    assert any(name == "far" and 5 < t < 8 for name, t in stalls)
    assert any(name == "capped" and 20 < t < 23 for name, t in stalls)
