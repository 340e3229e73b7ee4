"""A grant's version names the version of the ledger that it follows."""

from airfare.model import stream
from airfare.model.stream import State
from airfare.protocol.ledger import versions
from tests.protocol.ledger.stars import STARTS, crash, play, restart, star
from tests.protocol.meshes import ask, wait


def test_a_home_that_grants_much_and_saves_little_still_restarts(monkeypatch):
    monkeypatch.setattr(versions, "GRANTS_PER_WRITE", 10)
    simulation = play(star("d", *STARTS, *crash(20, "h"), *restart(21, "h")))
    simulation.run_until(5)
    for _ in range(100):
        ask(simulation, "h", stream.Refresh("capped"))
        wait(simulation, 0.1)
    simulation.run_until(26)
    assert simulation.grant("capped").state is State.ACTIVE
