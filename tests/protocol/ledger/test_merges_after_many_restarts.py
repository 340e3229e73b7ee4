"""A home and a spare box each keep the other's changes when they meet, however often either has restarted."""

import pytest

from airfare.model.stream import Cap, Refresh, Result, Start, Stop, Stream
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import MANY_RESTARTS, backups, listing, refused_after_trust_disk, restore
from tests.protocol.ledger.test_second_merges import with_a_trusted_spare
from tests.protocol.meshes import LADDERS, ask, link, mesh, start

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("restarted", ["h", "n", "hn"])]


def listing_after_a_merge(restarted, *requests, met_at=300, refused=()):
    """The spare, n, has a backup of h, and the cables of b and c from 20 s until it is switched off."""
    links = []
    for channel, name in enumerate("abcd", 1):
        moved = name in "bc"
        links.append(link(f"h{name}", ((0, 90), (20, 0), (met_at + 2, 90)) if moved else 90, channel=channel))
        links.append(link(f"n{name}", ((0, 0), (22, 90 * moved), (met_at, 0)), channel=channel))
    faults = [Crash(0, "n"), Restart(23, "n"), Crash(met_at, "n")]
    for t in range(100, 100 + 10 * MANY_RESTARTS, 10):
        faults += [fault for box in restarted for fault in (Crash(t, box), Restart(t + 1, box))]
    scenario = mesh(links, start(10, "ha", "cam", "news"), *faults, duration_s=met_at + 30)
    simulation = Simulation(scenario, make_relay=with_a_trusted_spare)
    restore(simulation, 21, {"n": backups(simulation, 15, "h")["h"]})

    def follow_at_the_spare():
        for name in "cam", "new":
            simulation.hosts["n"].ask(Refresh(name), lambda _: None)

    for t in range(95, met_at, 10):
        simulation.at(t, follow_at_the_spare)
    simulation.run_until(80)
    for box, request in requests:
        assert ask(simulation, box, request).result is Result.OK
    for box, cap in refused:
        refused_after_trust_disk(simulation, cap, box)
    return listing(simulation, met_at + 20)


def test_a_spare_boxs_start_is_merged(restarted):
    new = Start(Stream("new", "b", LADDERS["news"], 80))
    assert listing_after_a_merge(restarted, ("n", new)) == {"cam": None, "new": None}


def test_a_trusted_spare_caps_only_its_own_streams_and_the_caps_of_both_boxes_stand(restarted):
    new = Start(Stream("new", "b", LADDERS["news"], 80))
    changes = ("h", Cap("cam", 2000)), ("n", new), ("n", Cap("new", 1000))
    assert listing_after_a_merge(restarted, *changes, refused=[("n", Cap("cam", 1000))]) == {"cam": 2000, "new": 1000}


@pytest.mark.parametrize("met_at", [300, 800], ids=["remembered", "forgotten"])
def test_a_spare_boxs_stop_wins_over_a_cap(restarted, met_at):
    assert listing_after_a_merge(restarted, ("n", Stop("cam")), ("h", Cap("cam", 1000)), met_at=met_at) == {}
