"""A relay that has taken a random tag is rolled back to release 1.0.0, which sends under its name's hash."""

import pytest

from airfare.model.stream import State
from airfare.protocol.relay import Relay
from airfare.protocol.transport import tags
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import tag_of
from airfare_lab.audit import check
from airfare_lab.scenario import Crash, Hearing, Restart
from airfare_lab.simulator import Hazards, Simulation
from tests.protocol.meshes import link, mesh, rates, start
from tests.protocol.test_same_hash import ABOUT_AIR, ONE, OTHER, tag


class Releases:
    """A simulation in which the relays in `older` ignore the saved tags, give no name, and read no warnings."""

    def __init__(self, monkeypatch, scenario, overhearing=False):
        self.older = older = set()
        named, finds, change_tag = Peers._named, Peers._is_from_a_neighbour, Peers.change_tag
        monkeypatch.setattr(Peers, "_named", lambda peers, parts: parts if peers.name in older else named(peers, parts))
        monkeypatch.setattr(Peers, "_is_from_a_neighbour", lambda it, data: it.name not in older and finds(it, data))
        monkeypatch.setattr(Peers, "change_tag", lambda peers, to: peers.name in older or change_tag(peers, to))

        def make_relay(name, saved, **options):
            readable = {key: value for key, value in saved.items() if name not in older or key != tags.DISK_KEY}
            return Relay(name, saved=readable, **options)

        self.simulation = Simulation(scenario, Hazards(overhearing=overhearing), make_relay)

    def roll_back(self, t, *names):
        self.simulation.run_until(t)
        self.older.update(names)
        self.restart(t, *names)

    def restart(self, t, *names):
        self.simulation.add(*(event for name in names for event in (Crash(t, name), Restart(t + 0.5, name))))

    def states(self, t):
        self.simulation.run_until(t)
        return [self.simulation.grant(name).state for name in ("one", "other")]


def hub(monkeypatch, overhearing=False, other_until=999):
    """The relay h finds OTHER first, so ONE takes a random tag."""
    links = [link(("h", ONE), ((0, 0), (3, 40))), link(("h", OTHER), ((0, 40), (other_until, 0))), "hz", "hy"]
    hears = Hearing("h", ONE, 1, ((3, 999),)), Hearing("h", OTHER, 1, ((0, other_until),))
    starts = start(0, ("h", OTHER), "other", "news"), start(8, ("h", ONE), "one", "news")
    releases = Releases(monkeypatch, mesh(links, *starts, hears=hears, duration_s=999), overhearing)
    releases.simulation.run_until(15)
    assert tag(releases.simulation, ONE) != tag(releases.simulation, OTHER) == tag_of(ONE)
    return releases


@pytest.mark.parametrize("overhearing", [False, True])
@pytest.mark.parametrize("hub_restarts_at", [None, 20, 21, 23, 35])
def test_its_namesake_makes_way_for_it(hub_restarts_at, overhearing, monkeypatch):
    releases = hub(monkeypatch, overhearing)
    releases.roll_back(20, ONE)
    if hub_restarts_at:
        releases.restart(hub_restarts_at, "h")
    assert releases.states(45) == [State.ACTIVE] * 2
    releases.older.clear()
    releases.restart(50, ONE)
    assert releases.states(65) == [State.ACTIVE] * 2


def test_it_gets_the_tag_of_a_namesake_that_has_gone(monkeypatch):
    releases = hub(monkeypatch, other_until=16)
    releases.roll_back(40, ONE)
    assert releases.states(50) == [State.ACTIVE, State.STALLED]


def test_it_is_not_taken_for_a_namesake_that_has_just_died(monkeypatch):
    releases = hub(monkeypatch)
    releases.simulation.add(Crash(19, OTHER), Restart(40, OTHER))
    releases.roll_back(20, ONE)
    assert releases.states(60) == [State.ACTIVE] * 2
    assert not [rate for rate in rates(releases.simulation.hosts["h"].lines, "other") if 23 < rate.t < 40 and rate.kbps]


def test_no_start_is_squeezed_in_beside_it(monkeypatch):
    """The two links on channel 1 have room for one stream between them."""
    links = [link((ONE, "x"), 0.8), link("hz", 0.8), link((OTHER, "y"), channel=3)]
    hears = Hearing("h", ONE, 1), Hearing(OTHER, ONE, 2, ((2, 6),))
    events = start(8, (ONE, "x"), "first"), Crash(13, OTHER), start(90, "hz", "rival")
    releases = Releases(monkeypatch, mesh(links, *events, hears=hears, duration_s=150))
    releases.simulation.run_until(14)
    assert tag(releases.simulation, ONE) != tag_of(ONE)
    releases.roll_back(15, ONE, "x")
    lines = releases.simulation.finish()
    assert releases.simulation.relay("h").status().neighbours[ONE]
    assert not check(releases.simulation.scenario, lines).keys() & ABOUT_AIR
    assert releases.simulation.grant("first").state is State.ACTIVE


def test_nothing_is_raised_and_the_two_are_reported_if_both_are_rolled_back(monkeypatch):
    releases = hub(monkeypatch)
    releases.roll_back(20, OTHER)
    releases.roll_back(30, ONE)
    releases.simulation.add(start(100, "hz", "rival", "news"))
    assert releases.states(110) == [State.STALLED, State.ACTIVE]
    assert releases.simulation.grant("rival") is None
    assert releases.simulation.relay("h").status().same_hash == {ONE: OTHER}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-random-tag-is-rolled-back.md")
def test_it_is_heard_although_the_radio_still_lists_its_dead_namesake(monkeypatch):
    releases = hub(monkeypatch)
    releases.simulation.add(Crash(19, OTHER))
    releases.roll_back(20, ONE)
    assert releases.states(35) == [State.ACTIVE, State.STALLED]
