"""Two relays whose names have the same hash, at every distance at which they can be taken for each other."""

from functools import partial
from itertools import combinations, product

import pytest

from airfare.daemon import doctor
from airfare.model.stream import State
from airfare.protocol.wire import tag_of
from airfare_lab.audit import check
from airfare_lab.scenario import Hearing
from airfare_lab.simulator import Hazards, Simulation
from tests.protocol.meshes import link, mesh, rates, start

ONE, OTHER = "roof73170", "roof110799"
ABOUT_AIR = {"overload", "squeezed", "preemption"}


def reports(simulation):
    return [{*pair} for host in simulation.hosts.values() for pair in host.relay.status().same_hash.items()]


def test_the_two_names_have_the_same_hash():
    assert tag_of(ONE) == tag_of(OTHER)


@pytest.mark.parametrize("overhearing", [False, True])
def test_a_relay_survives_two_such_neighbours_and_reports_them(overhearing):
    starts = start(1, ("h", ONE), "s", "news"), start(1, ("h", OTHER), "t", "news")
    scenario = mesh([link(("h", ONE)), link(("h", OTHER))], *starts, duration_s=10)
    simulation = Simulation(scenario, Hazards(overhearing=overhearing))
    simulation.finish()
    assert simulation.relay("h").status().same_hash == {ONE: OTHER}


@pytest.mark.parametrize("overhearing", [False, True])
def test_a_running_stream_is_not_disturbed_when_its_neighbours_namesake_passes_by(overhearing):
    links = [link(("h", ONE)), link((OTHER, "x"))]
    starts = start(0, ("h", ONE), "before", "news"), start(1, (OTHER, "x"), "theirs"), start(25, ("h", ONE), "after")
    scenario = mesh(links, *starts, hears=(Hearing("h", OTHER, 1, ((10, 20),)),), duration_s=32)
    simulation = Simulation(scenario, Hazards(overhearing=overhearing))
    lines = simulation.finish()
    assert {rate.state for rate in rates(lines, "before")} == {State.ACTIVE}
    assert simulation.grant("after").state is State.ACTIVE
    assert not reports(simulation)


def in_a_row(places, mbps, conflict_from):
    """Yields six relays in a row, with the ends of two streams on the links 1-2 and 3-4, in every direction."""
    row = [dict(zip(places, (ONE, OTHER), strict=True)).get(n, name) for n, name in enumerate("abcdef")]
    hears = Hearing(*row[:2], 1), Hearing(*row[2:4], 1, ((conflict_from, 99),)), Hearing(*row[4:], 1)
    links = [link(row[1:3], mbps), link(row[3:5], mbps), link((row[0], "x"), channel=2), link((row[5], "y"), channel=2)]
    for left, right in product([1, -1], repeat=2):
        yield partial(mesh, links, hears=hears, duration_s=16), (row[1:3][::left], row[3:5][::right])


PLACES = list(combinations(range(6), 2))
UNHEARD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-two-names-with-one-hash.md")


@pytest.mark.parametrize("places", PLACES, ids=str)
def test_no_start_is_squeezed_in_wherever_the_two_are(places):
    """The two links have room for one stream between them."""
    for (row, ends), order in product(in_a_row(places, 0.9, conflict_from=0), [1, -1]):
        first, second = ends[::order]
        scenario = row(start(0, first, "first"), start(5, second, "second"))
        simulation = Simulation(scenario)
        simulation.run_until(7)
        reported = reports(simulation)
        broken = check(scenario, simulation.finish())
        assert not broken.keys() & ABOUT_AIR, (first, second)
        assert {ONE, OTHER} in reported or not broken, (first, second)


def test_doctor_names_the_two_and_does_not_blame_the_firewall():
    simulation = Simulation(mesh([link(("h", ONE)), link(("h", OTHER))], start(1, ("h", OTHER)), duration_s=5))
    simulation.finish()
    (finding,) = doctor._neighbours(simulation.relay("h").status(), 7401)
    assert f"the names {ONE} and {OTHER} have the same hash" in str(finding)


def test_the_report_ends_with_the_clash_and_the_stream_that_waited_speeds_up():
    starts = start(0, (ONE, "m"), "first", "news"), start(0, (OTHER, "n"), "second")
    hears = (Hearing("m", "n", 1, ((0, 8),)),)
    scenario = mesh([link((ONE, "m")), link((OTHER, "n"))], *starts, hears=hears, duration_s=25)
    simulation = Simulation(scenario)
    simulation.run_until(5)
    assert {ONE, OTHER} in reports(simulation)
    simulation.finish()
    assert not reports(simulation)
    assert simulation.grant("first").kbps == 4000


@pytest.mark.parametrize(
    "places",
    [pytest.param(each, marks=UNHEARD if each in [(1, 3), (2, 3), (2, 4)] else []) for each in PLACES],
    ids=str,
)
def test_streams_that_already_run_when_their_links_come_to_conflict_are_cut_to_fit(places):
    for row, (left, right) in in_a_row(places, 5, conflict_from=10):
        scenario = row(start(0, left, "left", "news"), start(0, right, "right", "news"))
        assert not check(scenario, Simulation(scenario).finish()).keys() & ABOUT_AIR, (left, right)
