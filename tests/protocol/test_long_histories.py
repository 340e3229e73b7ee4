"""A gateway's recovery costs what has changed, and none of its steps grows with its streams or its stops."""

from collections import Counter

import pytest

from airfare.model.stream import Cap, Result, Start, State, Stop, Stream
from airfare.protocol.constants import RESUME_S
from airfare.protocol.ledger.constants import FOUNDING_S, REMEMBER_S
from airfare.protocol.ledger.fetches import Fetches
from airfare.protocol.ledger.pipe import batches
from airfare.protocol.ports import Send, Write
from airfare.protocol.relay import Relay
from airfare.protocol.wire import Page
from airfare_lab.scenario import Pause, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import SlowProcessor
from tests.protocol.gateways import CALL_S, HUBS, ROOFS, off, remember_stops, valley
from tests.protocol.meshes import LADDERS, ask, entries_of, replies, start, wait

pytestmark = pytest.mark.slow

FAULT_AT = 40
LONGEST_STEP_S = 0.2
"""On a server. A step has four kinds of work, and each ends after 0.05 s on any processor."""


def gateway(streams, stops, *faults, **options):
    starts = [start(20 + 10 * n / streams, "g" + ROOFS[n % 8], f"s{n}") for n in range(streams)]
    simulation = Simulation(valley(*starts, *faults, duration_s=2 * REMEMBER_S), **options)
    remember_stops(simulation, stops)
    return simulation


def running(simulation):
    return sum(each.follower.grant.state is State.ACTIVE for each in simulation.hosts["g"].senders.values())


def costs_from_now_on(simulation):
    costs = Counter()

    def count(_, output):
        if isinstance(output, Send):
            costs["bytes"] += len(output.datagram)
        elif isinstance(output, Write):
            costs["rows"] += sum("/row/" in key for key in output.changes)

    simulation.watch(count)
    return costs


FAULTS = {
    "a crash": off("g", FAULT_AT, FAULT_AT + 1),
    "three hubs off": off(HUBS[:3], FAULT_AT, FAULT_AT + 0.5),
    "a power cut with late hubs": [*off("g", FAULT_AT, FAULT_AT + 1), *off(HUBS, FAULT_AT, FAULT_AT + 15)],
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_recovery_costs_no_more_after_ten_times_as_many_stops(fault):
    """Some caps are on their way at the fault, so the copies differ."""

    def costs_after(stops):
        simulation = gateway(100, stops, *FAULTS[fault])
        simulation.run_until(FAULT_AT - 0.01)
        for n in range(0, 100, 5):
            simulation.hosts["g"].ask(Cap(f"s{n}", 600), lambda _: None)
        costs = costs_from_now_on(simulation)
        wait(simulation, 30)
        assert running(simulation) == 100
        return costs

    few, many = costs_after(1000), costs_after(10_000)
    assert many["bytes"] < 1.25 * few["bytes"]
    assert many["rows"] < 500


def test_a_cap_takes_one_round_trip_while_a_new_replica_gets_the_whole_ledger():
    simulation = gateway(8, 20_000, *off(HUBS[0], FAULT_AT, REMEMBER_S))
    simulation.run_until(FAULT_AT)
    spare, waits = simulation.hosts[HUBS[-1]].disk, []
    while len(spare.saved) < 20_000:
        asked_at = simulation.now
        assert ask(simulation, "g", Cap("s1", 600 + len(waits))).result is Result.OK
        waits += [simulation.now - asked_at] * (len(spare.saved) > 100)
    assert len(waits) > 3
    assert max(waits) < 0.2


def test_a_cap_does_not_wait_for_the_whole_ledger_although_no_quorum_is_left_without_an_emptied_replica():
    simulation = gateway(8, 30_000, *off(HUBS[:4], FAULT_AT, FAULT_AT + 1, "empty"))
    simulation.run_until(FAULT_AT + 1)
    assert ask(simulation, "g", Cap("s1", 600)).result is Result.OK
    assert max(len(simulation.hosts[hub].disk.saved) for hub in HUBS[:4]) < 20_000


def test_a_lost_disk_that_is_slow_to_recover_rewrites_no_stop_at_its_replicas():
    simulation = gateway(8, 2000, *off("g", FAULT_AT, FAULT_AT + 1, "empty"), *off(HUBS, FAULT_AT, FAULT_AT + 15))
    simulation.run_until(FAULT_AT + 2)
    costs = costs_from_now_on(simulation)
    wait(simulation, 40)
    assert running(simulation) == 8
    assert costs["rows"] < 2 * 2000 + 500  # on its own disk, and on that of a neighbour that may be a new replica


def test_a_replica_that_is_slow_to_send_a_long_ledger_keeps_its_place():
    simulation = Simulation(valley(*off("g", FAULT_AT, FAULT_AT + 1, "empty"), hop_ms=150, duration_s=100))
    remember_stops(simulation, 20_000)
    simulation.run_until(FAULT_AT + 25)
    assert simulation.relay("g").status().replicas == tuple(HUBS[:7])


def test_a_lost_ledger_is_fetched_about_once_although_streams_are_stopped_meanwhile():
    """The stops make many of the home's buckets differ from those of all its replicas."""
    simulation = gateway(400, 6000, *off("g", FAULT_AT, FAULT_AT + 1, "empty"))
    simulation.run_until(FAULT_AT - 0.01)
    receipts = {name: sender.follower.receipt for name, sender in simulation.hosts["g"].senders.items()}
    simulation.run_until(FAULT_AT + 1.01)
    for name in list(receipts)[::20]:
        simulation.hosts["g"].ask(Stop(name, receipt=receipts[name]), lambda _: None)
    pages = {}

    def note(host, output):
        if isinstance(output, Send) and "g" in output.to:
            pages.update({(host.name, page.number): len(page.data) for page in entries_of(Page, output.datagram)})

    simulation.watch(note)
    wait(simulation, 5)
    assert running(simulation) == 380
    rows = simulation.relay("g")._copies.of("g").rows.values()
    assert 0 < sum(pages.values()) < 1.5 * sum(map(len, batches(rows)))


def test_a_restarted_gateway_opens_its_streams_paths_before_it_takes_in_its_stops():
    simulation = gateway(100, 10_000, *FAULTS["a crash"])
    simulation.run_until(FAULT_AT + 1)
    while not (simulation.hosts["g"].relay and simulation.relay("g").crossings()):
        wait(simulation, 0.002)
    assert simulation.relay("g").ended_streams < 1000
    wait(simulation, 1)
    assert simulation.relay("g").ended_streams == 10_001


def test_a_home_that_is_slow_to_read_one_replicas_rows_does_not_ask_another_for_them(monkeypatch):
    simulation = Simulation(valley(*off("g", FAULT_AT, FAULT_AT + 1, "empty"), duration_s=FAULT_AT + 15))
    remember_stops(simulation, 20_000)
    simulation.run_until(FAULT_AT)
    simulation.slow_down(SlowProcessor("g", FAULT_AT + 0.5, call_s=3 * CALL_S))
    read, on_learned = Counter(), Fetches.on_learned
    monkeypatch.setattr(Fetches, "on_learned", lambda self, row: (read.update([row.id]), on_learned(self, row)))
    simulation.finish()
    assert Counter(read.values()) == {1: 20_001}


def test_a_start_founds_no_panel_while_the_replicas_are_still_sending_a_lost_ledger():
    simulation = Simulation(
        valley(*off("g", FAULT_AT, FAULT_AT + 1, "empty"), start(FAULT_AT + 1.1, "gM"), duration_s=60)
    )
    remember_stops(simulation, 20_000)
    simulation.run_until(FAULT_AT)
    simulation.slow_down(SlowProcessor("g", FAULT_AT + 0.5, call_s=3 * CALL_S))
    (reply,) = replies(simulation.finish())
    assert reply.result is Result.OK and reply.t > FAULT_AT + 1 + FOUNDING_S
    assert len(simulation.relay("g")._copies.of("g").panels) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/a-gateway-that-recovers-in-time.md")
def test_old_stops_leave_room_for_starts_after_a_lost_disk(monkeypatch):
    monkeypatch.setattr("airfare.protocol.sessions.constants.MAX_REMEMBERED", 100)
    simulation = gateway(0, 100, *off("g", REMEMBER_S - 100, REMEMBER_S - 99, "empty"))
    simulation.run_until(REMEMBER_S + 200)
    assert ask(simulation, "g", Start(Stream("new", "M", LADDERS["news"], asked_at=1))).result is Result.OK


class TimedRelay(Relay):
    """The simulator's stopwatch counts the calls since the last step."""

    longest_step_s = 0.0

    def poll(self, now):
        outputs = super().poll(now)
        self.longest_step_s = max(self.longest_step_s, self.stopwatch())
        return outputs


def longest_steps(simulation, begin, end):
    simulation.run_until(begin - 0.1)
    watched = "g", HUBS[0], HUBS[-1]
    for name in watched:
        simulation.slow_down(SlowProcessor(name, begin, end, call_s=CALL_S))
    simulation.run_until(end)
    return [simulation.relay(name).longest_step_s for name in watched]


BACK_AT = FAULT_AT + 5
LARGE_FAULTS = {
    "a crash": off("g", FAULT_AT, BACK_AT),
    "a lost disk": off("g", FAULT_AT, BACK_AT, "empty"),
    "four hubs off": off(HUBS[:4], FAULT_AT, BACK_AT),
    "a pause": [Pause(FAULT_AT, "g"), Resume(BACK_AT, "g")],
}


@pytest.mark.parametrize("fault", LARGE_FAULTS)
def test_with_ten_times_the_usual_streams_and_stops_every_step_of_a_recovery_is_short(fault):
    simulation = gateway(2500, 20_000, *LARGE_FAULTS[fault], make_relay=TimedRelay)
    steps_s = longest_steps(simulation, FAULT_AT, BACK_AT + RESUME_S)
    assert 0 < min(steps_s) <= max(steps_s) < LONGEST_STEP_S
    assert running(simulation) == 2500


def test_stops_that_expire_together_are_forgotten_in_short_steps_even_by_a_replica_that_was_away():
    simulation = gateway(8, 20_000, *off(HUBS[0], REMEMBER_S - 10, REMEMBER_S + 30), make_relay=TimedRelay)
    steps_s = longest_steps(simulation, REMEMBER_S - 5, REMEMBER_S + 45)
    assert 0 < min(steps_s) <= max(steps_s) < LONGEST_STEP_S
    assert max(len(host.disk.saved) for host in simulation.hosts.values()) < 100
