"""A hub's streams leave their doubt when its one absent neighbour is back, however many others it has."""

import pytest

from airfare_lab.scenario import Crash, Restart
from tests.protocol.ledger.stars import (
    ABANDON_AFTER_S,
    crash,
    listing,
    play,
    restart,
)
from tests.protocol.meshes import link, mesh, start


@pytest.mark.parametrize("count", [12, 13, 15])
def test_a_hub_that_lost_its_disk_resumes_its_streams_when_its_last_neighbour_is_back(count):
    names = "ijklmnopqrstuvw"[:count]
    back_at = 21 + ABANDON_AFTER_S + 10
    faults = Crash(20, names[-1]), Crash(20, "h"), Restart(21, "h", "empty"), Restart(back_at, names[-1])
    links = [link(f"h{name}", 50 - n) for n, name in enumerate(names)]
    simulation = play(mesh(links, start(1, "hi", "news"), *faults, duration_s=back_at + 20))
    assert listing(simulation, back_at - 1) in (None, {"news": None})
    assert listing(simulation, back_at + 10) == {"news": None}


def test_a_hub_that_lost_its_disk_resumes_its_streams_when_thirteen_absent_neighbours_are_back():
    names, back_at = "ijklmnopqrstuvw", 21 + ABANDON_AFTER_S + 10
    faults = *crash(20, "h" + names[2:]), Restart(21, "h", "empty"), *restart(back_at, names[2:])
    links = [link(f"h{name}", 50 - n) for n, name in enumerate(names)]
    simulation = play(mesh(links, start(1, "hi", "news"), *faults, duration_s=back_at + 20))
    assert listing(simulation, back_at + 10) == {"news": None}


def test_a_hub_that_lost_its_disk_resumes_its_streams_when_three_absent_replicas_are_back():
    names, back_at = "ijklmnopqrstu", 21 + ABANDON_AFTER_S + 10
    faults = *crash(20, "hijk"), Restart(21, "h", "empty"), *restart(back_at, "ijk")
    links = [link(f"h{name}", 50 - n) for n, name in enumerate(names)]
    simulation = play(mesh(links, start(1, "hp", "news"), *faults, duration_s=back_at + 20))
    assert listing(simulation, back_at + 10) == {"news": None}
