"""A relay that is short of processor time, or that stutters, slows down and does not collapse."""

import pytest

from airfare.model.stream import Result, State, Why
from airfare.protocol.guarding.guard import Guard
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, SlowProcessor
from tests.protocol.meshes import epoch_of, mesh, replies, start

TINY = ((10, 50.0), (20, 60.0))


def states(lines):
    return {line.state for line in lines if isinstance(line, record.Rate)}


def with_slow_plans(monkeypatch, plan_s, *events, until_s=40, duration_s=40):
    """From 10 s on, a plan at `b` takes a 40th of that time for each stream, of 40. Also returns its epochs."""
    starts = [start(0, "ac", f"s{n}", "tiny") for n in range(40)]
    scenario = mesh(["ab", "bc"], *starts, *events, duration_s=duration_s, ladders={"tiny": TINY})
    simulation = Simulation(scenario, Hazards(processors=(SlowProcessor("b", begin=10, end=until_s, event_s=1e-5),)))
    host, plan, epochs = simulation.hosts["b"], Guard._make_rulings, set()

    def slow_plan(guard, links):
        if guard.linkstate.peers.name == "b":
            epochs.add(epoch_of(host))
            host._processor._steps += round(2500 * plan_s) * sum(len(each.places) for each in links)
        return plan(guard, links)

    monkeypatch.setattr(Guard, "_make_rulings", slow_plan)
    return epochs, simulation


def with_plans_of_1200_ms(monkeypatch):
    epochs, simulation = with_slow_plans(monkeypatch, 1.2)
    return epochs, simulation.finish()


@pytest.mark.slow
@pytest.mark.parametrize("plan_s", [1, 1.2, 2.5, 5])
def test_a_relay_whose_plans_outlast_a_timeout_carries_fewer_streams_steadily_and_all_once_it_can(plan_s, monkeypatch):
    epochs, simulation = with_slow_plans(
        monkeypatch, plan_s, start(45, "ac", "late", "tiny"), until_s=70, duration_s=90
    )

    def running_at(t):
        simulation.run_until(t)
        return frozenset(n for n in range(40) if simulation.grant(f"s{n}").state is State.ACTIVE)

    carried, epochs_by_then = running_at(40), len(epochs)
    assert {running_at(t / 2) for t in range(81, 140)} == {carried}
    assert (len(carried) >= 15 // plan_s, len(epochs)) == (True, epochs_by_then)
    assert {simulation.grant(f"s{n}").cause.why for n in set(range(40)) - carried} == {Why.BUSY}
    assert len(running_at(80)) == 40
    lines = simulation.finish()
    assert check(simulation.scenario, lines).keys() <= {"answer", "stall"}
    assert simulation.grant("late").state is State.ACTIVE
    assert Result.REFUSED not in {reply.result for reply in replies(lines)}


def test_a_relay_whose_plans_take_1200_ms_does_not_start_afresh_again_and_again(monkeypatch):
    epochs, _ = with_plans_of_1200_ms(monkeypatch)
    assert len(epochs) <= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-plan-that-outlasts-a-timeout.md")
def test_a_relay_whose_plans_take_1200_ms_stalls_no_stream(monkeypatch):
    _, lines = with_plans_of_1200_ms(monkeypatch)
    assert states(lines) == {State.ACTIVE}
