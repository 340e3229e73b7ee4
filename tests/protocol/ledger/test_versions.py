"""A stream's versions rise, however many grants it has between two changes."""

from airfare.model import stream
from airfare.model.stream import State
from tests.protocol.ledger.stars import STARTS, crash, play, restart, star
from tests.protocol.meshes import ask, wait


def test_a_home_whose_count_of_grants_runs_out_gives_rising_versions_and_still_restarts(monkeypatch):
    monkeypatch.setattr("airfare.protocol.ledger.quorums.MAX_COUNT", 10 * (1 + stream.SPARE_VERSIONS))
    simulation = play(star("d", *STARTS, *crash(40, "h"), *restart(41, "h")))
    simulation.run_until(5)
    versions = []
    for _ in range(100):
        versions.append(ask(simulation, "h", stream.Refresh("capped")).grant.version)
        wait(simulation, 0.1)
    assert versions == sorted(set(versions))
    assert versions[-1][0] > versions[0][0], "it has moved on to a new epoch"
    simulation.run_until(46)
    assert simulation.grant("capped").state is State.ACTIVE
    assert simulation.grant("capped").version > versions[-1]
