"""A relay reads a lost or a long ledger from its replicas while its radio looks around, and decides nothing."""

import pytest

from airfare.model.stream import Result, Show, State
from airfare.protocol.ports import Send
from airfare.protocol.transport.message import Delta, Topic
from airfare.protocol.zones.messages import Memory
from airfare.radio.neighbourhood import SETTLE_S
from airfare_lab.audit import check
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards
from tests.protocol.gateways import HUBS, ROOFS, off, remember_stops, valley
from tests.protocol.meshes import ask, chain, link, mesh, message_in, replies, start

BACK_AT = 21
SETTLING = Hazards(settle_s=SETTLE_S)


def topics_sent_by(simulation, name):
    topics = set()

    def note(host, output):
        if host.name == name and isinstance(output, Send):
            topics.update(part.topic for part in message_in(output.datagram).parts if isinstance(part, Delta))

    simulation.watch(note)
    return topics


def test_a_gateway_has_its_ledger_before_its_first_survey_and_has_only_read_it():
    starts = [start(8, "g" + roof, f"s{n}") for n, roof in enumerate(ROOFS)]
    simulation = Simulation(valley(*starts, *off("g", 15, BACK_AT, "empty"), duration_s=26), SETTLING)
    remember_stops(simulation, 1000)
    simulation.run_until(BACK_AT - 0.1)
    topics, before = topics_sent_by(simulation, "g"), [dict(simulation.hosts[hub].disk.saved) for hub in HUBS]
    simulation.run_until(BACK_AT + SETTLE_S - 0.01)
    assert sum("/row/" in key for key in simulation.hosts["g"].disk.saved) == 1009
    assert topics == {Topic.LEDGER}
    for hub, disk in zip(HUBS, before, strict=True):
        assert all(
            value == disk.get(key) for key, value in simulation.hosts[hub].disk.saved.items() if "copy/g/" in key
        )
    simulation.run_until(BACK_AT + SETTLE_S + 0.01)
    assert simulation.relay("g")._roles.zones.debts.memory is Memory.NONE, "what it has fetched is no kept disk"
    simulation.run_until(BACK_AT + SETTLE_S + 1)
    assert {simulation.grant(each.stream).state for each in starts} == {State.ACTIVE}


def test_a_gateway_with_a_long_ledger_reads_its_replicas_early_and_still_owes_the_seats_on_its_disk():
    starts = [start(8, "g" + roof, f"s{n}") for n, roof in enumerate(ROOFS)]
    simulation = Simulation(valley(*starts, *off("g", 15, BACK_AT), duration_s=26), SETTLING)
    remember_stops(simulation, 1000)
    simulation.run_until(BACK_AT - 0.1)
    topics = topics_sent_by(simulation, "g")
    simulation.run_until(BACK_AT + SETTLE_S - 0.01)
    assert topics == {Topic.LEDGER}
    assert not simulation.relay("g").ready
    simulation.run_until(BACK_AT + SETTLE_S + 0.01)
    assert simulation.relay("g")._roles.zones.debts.memory is Memory.SAVED
    simulation.run_until(BACK_AT + SETTLE_S + 1)
    assert {simulation.grant(each.stream).state for each in starts} == {State.ACTIVE}


def test_no_name_is_denied_on_what_a_preview_has_shown():
    """Its previews lack one of its two replicas."""
    links = [link("ab"), link("ac", channel=2)]
    simulation = Simulation(mesh(links, start(2, "ab"), *off("a", 15, BACK_AT, "empty")), SETTLING)
    simulation.hosts["a"].hidden_at_restarts = frozenset("b")
    simulation.run_until(BACK_AT + 1)
    answers = []
    for name in "s", "never":
        simulation.hosts["a"].ask(Show(name), answers.append)
    simulation.run_until(BACK_AT + SETTLE_S - 0.01)
    assert not answers
    simulation.hosts["a"].discover(but=frozenset())
    simulation.run_until(BACK_AT + SETTLE_S + 0.1)
    assert [ask(simulation, "a", Show(name)).result for name in ("s", "never")] == [Result.OK, Result.UNKNOWN]


@pytest.mark.parametrize("lost", "abc")
def test_no_start_takes_the_seats_that_a_relay_has_forgotten_with_its_disk(lost):
    """The links have room for one stream."""
    events = start(1, "ac", "old"), *off(lost, 15, 15.5, "empty"), start(18.1, "bc", "new")
    scenario = mesh([*chain("abc", 1.2), link("ax", channel=2), link("by", channel=3)], *events)
    simulation = Simulation(scenario, SETTLING)
    lines = simulation.finish()
    assert [reply.result for reply in replies(lines)] == [Result.OK, Result.REFUSED]
    assert simulation.grant("old").state is State.ACTIVE
    assert not check(scenario, lines)
