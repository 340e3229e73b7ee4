"""Two relays whose names have the same hash, at every distance at which they can be taken for each other."""

from functools import partial
from itertools import combinations, product

import pytest
from msgspec.structs import replace

from airfare.daemon import doctor
from airfare.model.stream import State
from airfare.protocol.linkstate.clashes import Clashes
from airfare.protocol.relay import Relay
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import tag_of
from airfare_lab.audit import check
from airfare_lab.scenario import Crash, Hearing, Restart
from airfare_lab.simulator import Hazards, Simulation
from tests.protocol.meshes import kept_promises, link, mesh, rates, start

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


@pytest.mark.parametrize("places", PLACES, ids=str)
def test_streams_that_already_run_when_their_links_come_to_conflict_are_cut_to_fit(places):
    for row, (left, right) in in_a_row(places, 5, conflict_from=10):
        scenario = row(start(0, left, "left", "news"), start(0, right, "right", "news"))
        assert not check(scenario, Simulation(scenario).finish()).keys() & ABOUT_AIR, (left, right)


@pytest.mark.parametrize("overhearing", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("names", [(ONE, OTHER), (OTHER, ONE)], ids=str)
def test_a_neighbour_that_has_gone_for_good_leaves_its_tag_to_its_namesake(names, restarts, overhearing):
    """The first was a replica of h's ledger, so h's disk still names it after a restart."""
    first, second = names
    links = [link(("h", first), ((0, 40), (8, 0))), link(("h", second), ((0, 0), (5, 40))), "hx", "hy"]
    hears = (Hearing("h", first, 1, ((0, 8),)), Hearing("h", second, 1, ((5, 99),)))
    events = [start(0, "hx", "before", "news"), start(36, ("h", second), "after", "news")]
    events += [Crash(10, "h"), Restart(11, "h")] if restarts else []
    simulation = Simulation(mesh(links, *events, hears=hears, duration_s=50), Hazards(overhearing=overhearing))
    simulation.finish()
    assert not reports(simulation)
    assert simulation.grant("before").kbps == simulation.grant("after").kbps == 4000


def test_a_neighbour_is_known_again_after_its_namesake_has_passed_for_it(monkeypatch):
    """The radio of h finds the namesake 2 s late, and meanwhile that answers a poll which it has overheard."""
    links = [link(("h", ONE)), link((OTHER, "x"))]
    starts = start(0, ("h", ONE), "ours"), start(1, (OTHER, "x"), "theirs")
    scenario = mesh(links, *starts, hears=(Hearing("h", OTHER, 1, ((10, 20),)),), duration_s=30)
    simulation = Simulation(scenario, Hazards(overhearing=True))
    simulation.run_until(9)
    h, held = simulation.relay("h"), []
    with monkeypatch.context() as late:
        late.setattr(h, "survey", lambda _, survey: held.append(survey))
        simulation.run_until(12)
    h.survey(simulation.hosts["h"].clock, held[-1])
    simulation.finish()
    assert simulation.grant("ours").state is State.ACTIVE


def tag(simulation, name):
    return simulation.relay(name)._roles.peers.tag


@pytest.mark.parametrize("overhearing", [False, True])
def test_both_neighbours_carry_streams_and_a_restart_keeps_the_new_tag(overhearing):
    starts = start(1, ("h", ONE), "s", "news"), start(1, (OTHER, "h"), "t", "news")
    events = *starts, Crash(20, ONE), Restart(21, ONE), Crash(20, "h"), Restart(21, "h")
    scenario = mesh([link(("h", ONE)), link(("h", OTHER))], *events, duration_s=40)
    simulation = Simulation(scenario, Hazards(overhearing=overhearing))
    simulation.run_until(19)
    drawn = tag(simulation, ONE)
    assert not check(scenario, simulation.finish())
    assert simulation.grant("s").kbps == simulation.grant("t").kbps == 4000
    assert tag(simulation, ONE) == drawn != tag(simulation, OTHER)


@pytest.mark.parametrize("places", PLACES, ids=str)
def test_streams_that_fit_get_all_their_layers_wherever_the_two_are(places):
    for row, (left, right) in in_a_row(places, 20, conflict_from=0):
        scenario = row(start(0, left, "left", "news"), start(5, right, "right", "news"), duration_s=25)
        simulation = Simulation(scenario)
        assert not check(scenario, simulation.finish()).keys() & {*ABOUT_AIR, "refusal"}, (left, right)
        assert simulation.grant("left").kbps == simulation.grant("right").kbps == 4000, (left, right)


def test_a_clash_ends_although_no_neighbour_of_either_sees_it():
    links = [link((ONE, "m")), link("gr"), link(("n", OTHER))]
    starts = start(0, (ONE, "m"), "s", "news"), start(0, ("n", OTHER), "t", "news"), start(3, "gr", "between", "news")
    simulation = Simulation(mesh(links, *starts, hears=(Hearing("m", "g", 1), Hearing("r", "n", 1)), duration_s=25))
    simulation.finish()
    assert tag(simulation, ONE) != tag(simulation, OTHER)
    assert {simulation.grant(name).kbps for name in ("s", "t", "between")} == {4000}


def play_release_1_0_0(monkeypatch, *names):
    """These relays give no name with their epochs, look for none, and read no warnings."""
    named, finds, change_tag = Peers._named, Peers._is_from_a_neighbour, Peers.change_tag
    monkeypatch.setattr(Peers, "_named", lambda peers, parts: parts if peers.name in names else named(peers, parts))
    monkeypatch.setattr(Peers, "_is_from_a_neighbour", lambda peers, it: peers.name not in names and finds(peers, it))
    monkeypatch.setattr(Peers, "change_tag", lambda peers, to: peers.name in names or change_tag(peers, to))


@pytest.mark.parametrize("older", [("x",), (ONE,), (OTHER,)], ids=str)
def test_the_relay_that_has_no_neighbour_of_1_0_0_changes_its_tag(older, monkeypatch):
    play_release_1_0_0(monkeypatch, *older)
    links = [link(("h", ONE)), link(("h", OTHER)), link((ONE, "x"), channel=2)]
    starts = start(0, (ONE, "x"), "s", "news"), start(8, ("h", ONE), "t", "news"), start(8, ("h", OTHER), "u", "news")
    simulation = Simulation(mesh(links, *starts, duration_s=30))
    simulation.finish()
    assert {simulation.grant(name).kbps for name in "stu"} == {4000}


def test_a_relay_goes_back_to_its_hash_for_a_new_neighbour_of_1_0_0(monkeypatch):
    play_release_1_0_0(monkeypatch, "x")
    links = [link(("h", ONE)), link(("h", OTHER)), link((ONE, "x"), ((0, 0), (10, 40)), channel=2)]
    starts = start(0, ("h", ONE), "s", "news"), start(0, ("h", OTHER), "t", "news"), start(15, ("x", ONE), "u", "news")
    simulation = Simulation(mesh(links, *starts, duration_s=45))
    simulation.run_until(9)
    assert tag(simulation, ONE) != tag_of(ONE)
    simulation.finish()
    assert {simulation.grant(name).kbps for name in "stu"} == {4000}


def test_a_copy_that_has_lost_its_run_at_a_relay_of_1_0_0_is_no_clash(monkeypatch):
    on_advertised = Clashes.on_advertised

    def with_older_copies(clashes, tag, copies):
        on_advertised(clashes, tag, [*copies, *(replace(each, run=0) for each in copies)])

    monkeypatch.setattr(Clashes, "on_advertised", with_older_copies)
    simulation, _ = kept_promises(mesh(["ab", "bc"], start(0, "ac"), duration_s=25))
    assert tag(simulation, "b") == tag_of("b")


def test_two_relays_with_the_very_same_name_three_hops_apart_are_parted_and_reported(monkeypatch):
    """The link state of every relay is made to show the first name in place of the second."""
    name_of, on_advertised = Peers.name_of, Clashes.on_advertised

    def as_one(clashes, tag, copies):
        on_advertised(clashes, tag, [replace(each, name=ONE) if each.name == OTHER else each for each in copies])

    def review(clashes, tags, review=Clashes._review):
        with monkeypatch.context() as unnamed:
            unnamed.setattr(Peers, "name_of", lambda peers, tag: {OTHER: ONE}.get(name := name_of(peers, tag), name))
            review(clashes, tags)

    monkeypatch.setattr(Clashes, "on_advertised", as_one)
    monkeypatch.setattr(Clashes, "_review", review)
    starts = start(0, (ONE, "m"), "first", "news"), start(5, (OTHER, "n"), "second", "news")
    scenario = mesh([link((ONE, "m"), 5), link((OTHER, "n"), 5)], *starts, hears=(Hearing("m", "n", 1),), duration_s=40)
    simulation = Simulation(scenario)
    simulation.run_until(19)
    assert tag(simulation, ONE) == tag(simulation, OTHER)
    assert not check(scenario, simulation.finish()).keys() & ABOUT_AIR
    assert tag(simulation, ONE) != tag(simulation, OTHER)
    assert simulation.relay("m").status().same_hash == {ONE: ONE}


@pytest.mark.parametrize("places", [each for each in PLACES if each[1] - each[0] > 2], ids=str)
def test_no_start_is_squeezed_in_before_relays_with_the_very_same_name_are_noticed(places, monkeypatch):
    monkeypatch.setattr(Clashes, "on_advertised", lambda *_: None)
    for (row, ends), order in product(in_a_row(places, 0.9, conflict_from=0), [1, -1]):
        first, second = ends[::order]
        scenario = row(start(0, first, "first"), start(5, second, "second"))
        assert not check(scenario, Simulation(scenario).finish()).keys() & ABOUT_AIR, (first, second)


def test_base_layers_that_already_run_are_preempted_to_fit_although_the_two_hear_each_other():
    for row, (left, right) in in_a_row((2, 3), 0.9, conflict_from=10):
        scenario = row(start(0, left, "left"), start(0, right, "right"))
        assert "overload" not in check(scenario, Simulation(scenario).finish())


def test_no_start_is_squeezed_in_between_two_relays_with_the_very_same_name_three_hops_apart(monkeypatch):
    """A scenario cannot give one name to two relays. They would be like these, with no second name to notice."""
    monkeypatch.setattr(Clashes, "on_advertised", lambda *_: None)
    starts = start(0, (ONE, "m"), "first"), start(5, (OTHER, "n"), "second")
    links = [link((ONE, "m"), 0.9), link((OTHER, "n"), 0.9)]
    scenario = mesh(links, *starts, hears=(Hearing("m", "n", 1),), duration_s=16)
    assert "squeezed" not in check(scenario, Simulation(scenario).finish())


@pytest.mark.parametrize("restarted", ["h", ONE])
def test_a_running_stream_resumes_after_a_restart_beside_a_clash(restarted):
    links = [link(("h", ONE)), link((OTHER, "x"))]
    events = start(0, ("h", ONE)), Crash(12, restarted), Restart(13, restarted)
    simulation = Simulation(mesh(links, *events, hears=(Hearing("h", OTHER, 1, ((5, 99),)),), duration_s=30))
    simulation.finish()
    assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.parametrize("is_dead", [False, True])
def test_recorded_warnings_of_a_clash_that_has_ended_cost_no_layer(is_dead, monkeypatch):
    """The relay h warns while it hears the namesake, and then restarts. The recording is played from 40 s on."""
    links = [link(("h", ONE)), link((ONE, "y")), link((OTHER, "x"))]
    events = [start(0, (ONE, "y"), "s", "news"), Crash(20, "h"), Restart(21, "h"), start(30, (ONE, "h"), "t")]
    events += [Crash(35, "h")] if is_dead else []
    simulation = Simulation(mesh(links, *events, hears=(Hearing("h", OTHER, 1, ((0, 5),)),), duration_s=50))
    host, recording = simulation.hosts[ONE], []
    receive = Relay.receive

    def record(relay, now, datagram):
        if relay.name == ONE:
            recording.append(datagram)
        return receive(relay, now, datagram)

    with monkeypatch.context() as listening:
        listening.setattr(Relay, "receive", record)
        simulation.run_until(5)
    for t in range(40, 45):
        simulation.run_until(t)
        for datagram in recording:
            host.receive(datagram)
    assert {rate.kbps for rate in rates(simulation.finish(), "s") if rate.t > 39} <= {4000}
    assert simulation.grant("s").kbps == 4000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/two-names-with-one-hash.md")
def test_base_layers_are_preempted_to_fit_although_neither_of_the_two_can_change_its_tag(monkeypatch):
    play_release_1_0_0(monkeypatch, "b", "e")
    for row, (left, right) in in_a_row((2, 3), 0.9, conflict_from=10):
        scenario = row(start(0, left, "left"), start(0, right, "right"))
        assert "overload" not in check(scenario, Simulation(scenario).finish())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/two-names-with-one-hash.md")
def test_no_stream_stalls_when_a_clash_is_ended():
    starts = start(0, (ONE, "m"), "first"), start(0, (OTHER, "n"), "second")
    scenario = mesh([link((ONE, "m")), link((OTHER, "n"))], *starts, hears=(Hearing("m", "n", 1, ((5, 99),)),))
    lines = Simulation(scenario).finish()
    assert {rate.state for name in ("first", "second") for rate in rates(lines, name)} == {State.ACTIVE}


def test_the_relay_that_is_ignored_is_told_why_while_it_cannot_change_its_tag(monkeypatch):
    play_release_1_0_0(monkeypatch, "x", "y")
    links = [link(("h", ONE)), link(("h", OTHER)), link((ONE, "x"), channel=2), link((OTHER, "y"), channel=3)]
    simulation = Simulation(mesh(links, start(1, ("h", OTHER)), duration_s=15))
    simulation.finish()
    assert simulation.relay(ONE).status().same_hash == {ONE: "that of another neighbour of h"}


@pytest.mark.parametrize(("first", "second"), [(ONE, OTHER), (OTHER, ONE)])
def test_the_start_that_reveals_a_clash_is_answered_in_time(first, second):
    links = [link(("h", first)), link("hn"), link(("n", second))]
    starts = start(20, ("h", first), "running", "news"), start(23, ("h", second), "late", "news")
    simulation = Simulation(mesh(links, *starts, duration_s=33))
    simulation.finish()
    assert simulation.grant("late").state is State.ACTIVE


SEEN_ONLY_BY_THE_RECEIVER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/a-group-that-does-not-exist.md"
)


@pytest.mark.parametrize("middle", ["cd", pytest.param("dc", marks=SEEN_ONLY_BY_THE_RECEIVER)])
@pytest.mark.parametrize(("left", "right"), list(product([1, -1], repeat=2)))
def test_nobody_is_preempted_by_a_group_that_exists_only_if_the_two_are_one(left, middle, right):
    """Each stream takes 40% of the air. The middle one conflicts with both others, but they not with each other."""
    ends = (ONE, "b")[::left], middle, (OTHER, "y")[::right]
    starts = [start(0, each, f"s{n}", priority=int(n != 1)) for n, each in enumerate(ends)]
    hears = Hearing("b", "c", 1), Hearing("c", OTHER, 1, ((15, 99),))
    lines = Simulation(mesh([link(each, 1.25) for each in ends], *starts, hears=hears)).finish()
    assert {rate.state for rate in rates(lines, "s1")} == {State.ACTIVE}
