"""`benchmarks/evening.py` in the simulator: a tenth of its traffic, on a gateway with a sixth of a server's core."""

import math
from random import Random

import pytest

from airfare.model.stream import Result
from airfare.protocol.constants import ANSWER_S, RESUME_S
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.scenario import Cap, Crash, Heal, Partition, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Habits, Hazards, SlowProcessor
from tests.protocol.gateways import CALL_S, HUBS, ROOFS, off, valley
from tests.protocol.meshes import start

ARRIVALS_PER_S, MEAN_STAY_S = 4, 75
AGED_AT, GAP_S = 660, 30
DEAD_HUB = "p"


def rolling_restart(t):
    relays = Random(1).sample("g" + HUBS + ROOFS, 17)
    return [event for n, relay in enumerate(relays) for event in off(relay, t + n, t + n + 0.7)]


def power_cut(t):
    return [Crash(t, DEAD_HUB), *(event for n, relay in enumerate("mrsNQT") for event in off(relay, t, t + 5 + n))]


FAULTS = {
    "a crash": lambda t: off("g", t, t + 1),
    "the gateway off": lambda t: off("g", t, t + 5),
    "the gateway cut off": lambda t: [Partition(t, ("g",)), Heal(t + 5)],
    "a lost disk": lambda t: off("g", t, t + 5, "empty"),
    "a hub off": lambda t: off("m", t, t + 5),
    "a roof off": lambda t: off("M", t, t + 5),
    "four hubs off": lambda t: off("mnop", t, t + 5),
    "a rolling restart": rolling_restart,
    "a power cut": power_cut,
}


def viewers(until):
    """Villages differ in size by Zipf's law, and a few viewers stay far longer than most."""
    random, t = Random(1), 0.0
    for number in range(round(2 * ARRIVALS_PER_S * until)):
        t += random.expovariate(ARRIVALS_PER_S)
        (roof,) = random.choices(ROOFS, [1 / rank for rank in range(1, 9)])
        name, stay_s = f"s{number}", random.lognormvariate(math.log(MEAN_STAY_S) - 0.5, 1)
        caps = [Cap(t + stay_s / 2, name, 1000)] if random.random() < 0.3 else []
        events = start(t, "g" + roof, name, "news"), *caps, Stop(t + stay_s, name)
        yield from (event for event in events if event.t < until)


@pytest.mark.slow
def test_after_each_fault_of_an_aged_gateway_every_stream_and_every_request_is_served_within_10_s():
    faults = {name: make(AGED_AT + n * GAP_S) for n, (name, make) in enumerate(FAULTS.items(), 1)}
    end = AGED_AT + (len(FAULTS) + 1) * GAP_S
    events = (event for each in faults.values() for event in each)
    scenario = valley(*viewers(end - ANSWER_S), *events, mbps=1000, duration_s=end)
    slow_disk = DiskTrouble("g", AGED_AT, AGED_AT + GAP_S / 2, DiskState.SLOW)
    simulation = Simulation(scenario, Hazards(disks=(slow_disk,), habits=Habits(like_the_library=True)))
    simulation.run_until(AGED_AT)
    assert simulation.relay("g").ended_streams > 2000
    simulation.slow_down(SlowProcessor("g", AGED_AT + 1, call_s=6 * CALL_S))
    for name, fault in faults.items():
        whole_at = max(event.t for event in fault)
        simulation.run_until(whole_at + RESUME_S)
        assert not unserved(simulation, whole_at, DEAD_HUB.upper() if name == "a power cut" else None), name
    assert not check(scenario, simulation.finish())


def unserved(simulation, asked_before, cut_off):
    """Returns the streams that should run and do not, and those with an old request that has had no answer."""
    events, lines = simulation.scenario.events, simulation.hosts["g"].lines
    answers = {line.event: line.result for line in lines if isinstance(line, record.Reply)}
    old = {line.event for line in lines if isinstance(line, record.Request) and line.t <= asked_before}
    starts = {n: events[n] for n in old if hasattr(events[n], "to")}
    stopped = {event.stream for event in events if isinstance(event, Stop) and event.t <= simulation.now}
    owed = {each.stream for n, each in starts.items() if answers.get(n) is Result.OK and each.to != cut_off} - stopped
    return [events[n] for n in old - answers.keys()] + [name for name in owed if not simulation.grant(name).kbps]
