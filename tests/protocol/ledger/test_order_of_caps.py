"""Of two confirmed caps the later stands, whichever box started last and whatever a single box's clock says."""

from functools import partial

import pytest

from airfare.model.stream import Cap, Refresh, Result
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import (
    backups,
    confirmed,
    crash,
    listing,
    lose_senders,
    restart,
    restore,
    star,
    trust_the_disk,
)
from tests.protocol.ledger.test_second_merges import with_a_trusted_spare
from tests.protocol.ledger.test_uptime import without_a_clock
from tests.protocol.meshes import ask, link, mesh, start


@pytest.mark.parametrize("make_relay", [Relay, without_a_clock])
@pytest.mark.parametrize("was_trusted", [False, True])
@pytest.mark.parametrize("meanwhile", [(), (Crash(90, "h"), Restart(100, "h", "empty"))], ids=["running", "disk lost"])
def test_a_cap_after_trust_disk_outlasts_the_return_of_a_replica_with_an_earlier_one(
    make_relay, was_trusted, meanwhile
):
    assert cap_after_trust_disk(make_relay, was_trusted, meanwhile) == {"news": 500}


UNORDERED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk shows which history came first")


@pytest.mark.parametrize("disk", [None, "kept", pytest.param("empty", marks=UNORDERED)])
def test_a_looser_cap_after_a_second_trust_disk_stands_without_a_clock(disk):
    meanwhile = (Crash(90, "h"), Restart(100, "h", disk)) if disk else ()
    assert cap_after_trust_disk(without_a_clock, True, meanwhile, kbps=6000) == {"news": 6000}


def cap_after_trust_disk(make_relay, was_trusted, meanwhile, kbps=500):
    restarts = [event for t in (10, 30, 35, 40) for event in (Crash(t, "h"), Restart(t + 1, "h"))]
    faults = *restarts, Crash(20, "x"), *crash(60, "hy"), *restart(61, "hx"), Restart(100, "y"), *meanwhile
    simulation = Simulation(star("xy", start(1, "hx", "news", "news"), *faults, duration_s=200), make_relay=make_relay)
    for t in (31, 61) if was_trusted else (61,):
        trust_the_disk(simulation, t)
    old = backups(simulation, 9, "h")
    lose_senders(simulation, "news")
    simulation.run_until(58)
    confirmed(simulation, Cap("news", 4000))
    simulation.run_until(60.5)
    simulation.restore(old, is_noticed=True)
    simulation.run_until(62)
    confirmed(simulation, Cap("news", kbps))
    return listing(simulation, 110)


def clockless_boxes(ahead, name, trust_disk, wall_time, **options):
    return with_a_trusted_spare(name, trust_disk, wall_time=9999 * (name == ahead), **options)


def cap_after_a_merge(first, second, meanwhile=(), make_relay=with_a_trusted_spare, caps=(3000, 700)):
    """The spare, n, has a backup of h, and the cables of b and c from 20 s until it is switched off at 800 s."""
    links = []
    for channel, name in enumerate("abcd", 1):
        moved = name in "bc"
        links.append(link(f"h{name}", ((0, 90), (20, 0), (802, 90)) if moved else 90, channel=channel))
        links.append(link(f"n{name}", ((0, 0), (22, 90 * moved), (800, 0)), channel=channel))
    faults = Crash(0, "n"), Restart(23, "n"), Crash(800, "n"), *meanwhile
    simulation = Simulation(mesh(links, start(10, "ha", "cam", "news"), *faults, duration_s=999), make_relay=make_relay)
    restore(simulation, 21, {"n": backups(simulation, 15, "h")["h"]})
    for t in range(90, 800, 10):  # so that the spare does not abandon it
        simulation.at(t, lambda: simulation.hosts["n"].ask(Refresh("cam"), lambda _: None))
    for t, box, kbps in (80, first, caps[0]), (700, second, caps[1]):
        simulation.run_until(t)
        assert ask(simulation, box, Cap("cam", kbps)).result is Result.OK
    return listing(simulation, 850), simulation.grant("cam").kbps


@pytest.mark.parametrize("boxes", ["nh", "hn"], ids=["the home's is later", "the spare's is later"])
@pytest.mark.parametrize("meanwhile", [(), (Crash(790, "h"), Restart(805, "h"))], ids=["running", "restarted"])
def test_the_later_cap_of_a_home_and_a_spare_box_stands(boxes, meanwhile):
    assert cap_after_a_merge(*boxes, meanwhile) == ({"cam": 700}, 500)


@pytest.mark.parametrize("boxes", ["nh", "hn"], ids=["the home's is later", "the spare's is later"])
@pytest.mark.parametrize(("caps", "kbps"), [((3000, 700), 500), ((700, 1000), 1000)], ids=["tighter", "looser"])
def test_the_later_cap_stands_although_the_other_boxs_clock_is_ahead(boxes, caps, kbps):
    make_relay = partial(clockless_boxes, boxes[0])
    assert cap_after_a_merge(*boxes, make_relay=make_relay, caps=caps) == ({"cam": caps[1]}, kbps)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no relay that has seen the spare's clock remembers it")
def test_the_later_cap_stands_although_the_spares_clock_is_ahead_and_its_neighbours_have_restarted():
    meanwhile = *crash(800, "bc"), *restart(801, "bc")
    assert cap_after_a_merge("n", "h", meanwhile, partial(clockless_boxes, "n")) == ({"cam": 700}, 500)
