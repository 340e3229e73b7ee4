"""A home keeps all but its latest ended streams in a short form, which no sender can tell from a whole account."""

import pytest

from airfare.model.stream import Cap, Refresh, Result, Show, Start, State, Stop, Stream
from airfare.protocol.ledger.constants import REMEMBER_S
from airfare_lab import scenario
from airfare_lab.simulator import Simulation
from tests.protocol.gateways import off
from tests.protocol.meshes import LADDERS, ask, mesh, start

NAMES = [f"s{n}" for n in range(6)]


def answers_about_stopped_streams(*faults):
    stops = (scenario.Stop(5 + n, name) for n, name in enumerate(NAMES))
    events = *(start(1, "ab", name) for name in NAMES), *stops, *faults
    simulation = Simulation(mesh(["ab", "ac"], *events, duration_s=2 * REMEMBER_S))
    simulation.run_until(25)
    home = simulation.relay("a")
    before = {each.stream.name: each for each in home.sessions()}
    assert {each.grant.state for each in before.values()} == {State.STOPPED}
    assert [home.session(name) for name in NAMES] == [before[name] for name in NAMES]
    answers = []
    for name in NAMES:
        again = Start(Stream(name, "b", LADDERS["flat"], asked_at=1))
        answers += [
            ask(simulation, "a", each) for each in (Stop(name), Cap(name, 600), Refresh(name), Show(name), again)
        ]
    after = {each.stream.name: each for each in home.sessions()}
    assert home.ended_streams == len(NAMES)
    simulation.run_until(REMEMBER_S + 100)
    assert (home.ended_streams, home.sessions(), ask(simulation, "a", Show("s0")).result) == (0, [], Result.UNKNOWN)
    return before, answers, after


@pytest.mark.parametrize(
    "faults", [(), off("a", 15, 16), off("a", 15, 16, "empty")], ids=["none", "crash", "lost disk"]
)
def test_a_summarized_stream_is_listed_answered_and_forgotten_like_any_other(faults, monkeypatch):
    whole = answers_about_stopped_streams(*faults)
    monkeypatch.setattr("airfare.protocol.sessions.ended.LATEST_ENDED", 1)
    assert answers_about_stopped_streams(*faults) == whole
