"""A second box runs for a while under a home's very name, as one does that was set up from a copy of its settings."""

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import Result, State
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Crash, Hearing, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.stars import backups, refused_after_trust_disk, restore
from tests.protocol.meshes import LADDERS, ask, epoch_of, link, mesh, rates, start


class Box(Relay):
    """The host n takes the name h when it restarts. Its neighbours' radios then find h behind either link."""

    setup, is_a_clone = "lost disk", True

    def __init__(self, name, trust_disk, **options):
        is_copy = name == "n" and not trust_disk
        for number in "disk_id", "boot_id":
            options[number] *= not (self.is_a_clone and name in "hn")
        trust_disk |= is_copy and self.setup == "trusted"
        super().__init__("h" if is_copy else name, trust_disk=trust_disk, abandon_after_s=30, **options)

    def survey(self, now, survey):
        links = {name: each for name, each in survey.links.items() if name != "n"}
        hears = frozenset(each for each in survey.hears if each[0] != "n")
        if "n" in dict(survey.hears) or ("n" in survey.links and self.name in "xyz"):  # Either box's beacons count.
            links["h"] = survey.links["n"]
            hears |= {("h", links["h"].channel)}
        beaconing = frozenset("h" if name == "n" else name for name in survey.beaconing)
        super().survey(now, replace(survey, links=links, hears=hears, beaconing=beaconing))

    def poll(self, now):
        outputs = super().poll(now)
        return [replace(each, to=(*each.to, "n")) if "h" in getattr(each, "to", ()) else each for each in outputs]


@pytest.fixture(autouse=True, params=[True, False], ids=["a clone", "another box"])
def is_a_clone(request, monkeypatch):
    """A clone shows the first box's number and boot, so it takes over as if the first had been cut off."""
    monkeypatch.setattr(Box, "is_a_clone", request.param)


TAKES_OVER = pytest.mark.parametrize("is_a_clone", [True], indirect=True, ids=["a clone"])
"""Neighbours keep a running box in favour of any other."""


def two_boxes(shared, *events, setup="lost disk", duration_s=90):
    """The home h has the neighbours a, b and c. The other box is switched on at 10 s, beside those in `shared`."""
    links = [*(link(f"h{name}", channel=n) for n, name in enumerate("abc", 1))]
    links += [link(f"n{name}", channel=1 + "abc".index(name), cost=9) for name in shared]
    starts = start(1, "ha", "via-a", "news"), start(1, "hb", "capped", "news"), start(1, "hb", "stopped")
    scenario = mesh(links, *starts, Crash(0, "n"), Restart(10, "n", "empty"), *events, duration_s=duration_s)
    return Simulation(scenario, make_relay=type("Each", (Box,), {"setup": setup}))


def change(simulation, t, box="h", may_refuse_the_cap=False):
    simulation.run_until(t)
    fresh = stream.Start(stream.Stream("fresh", "b", LADDERS["flat"], 0))
    requests = stream.Stop("stopped"), stream.Cap("capped", 1000), fresh
    stopped, capped, started = (ask(simulation, box, each).result for each in requests)
    assert stopped is started is Result.OK
    assert capped is Result.OK or (may_refuse_the_cap and capped is Result.REFUSED)
    return capped


def listing(simulation, t, box="h"):
    simulation.run_until(t)
    return {each.stream.name: each.cap for each in simulation.relay(box).sessions() if not each.grant.state.final}


CHANGED = {"via-a": None, "capped": 1000, "fresh": None}


@pytest.mark.slow
@pytest.mark.parametrize("setup", ["lost disk", "trusted"])
@pytest.mark.parametrize("shared", ["a", "ab", "abc"])
@pytest.mark.parametrize("for_s", [1, 3, 20])
def test_a_home_goes_on_once_the_other_box_is_off_and_keeps_what_it_confirms(for_s, shared, setup):
    simulation = two_boxes(shared, Crash(10 + for_s, "n"), Crash(65, "h"), Restart(66, "h"), setup=setup)
    simulation.run_until(25 + for_s)
    assert {simulation.grant(name).state for name in ("via-a", "capped")} == {State.ACTIVE}
    may_be_overridden = (for_s, shared, setup) == (20, "a", "trusted")  # Only then can the other box force the quorum.
    cap_result = change(simulation, 50, may_refuse_the_cap=may_be_overridden)
    assert listing(simulation, 80) == CHANGED | ({} if cap_result is Result.OK else {"capped": None})


def test_a_home_goes_on_after_the_other_box_has_restarted_again_and_again():
    restarts = [event for t in range(13, 30, 3) for event in (Crash(t, "n"), Restart(t + 0.5, "n"))]
    simulation = two_boxes("a", *restarts, Crash(32, "n"))
    simulation.run_until(50)
    assert simulation.grant("via-a").state is State.ACTIVE


def test_a_neighbour_of_two_boxes_with_one_name_does_not_keep_starting_afresh():
    simulation = two_boxes("a")
    simulation.run_until(9)
    epoch = epoch_of(simulation.hosts["a"])
    simulation.finish()
    assert epoch_of(simulation.hosts["a"]) == epoch


@TAKES_OVER
def test_a_box_that_takes_over_again_keeps_what_the_other_has_confirmed_meanwhile():
    simulation = two_boxes("abc", Crash(30, "n"), Crash(60, "h"), Restart(61, "h"))
    change(simulation, 20, "n")
    assert listing(simulation, 50) == listing(simulation, 80) == CHANGED
    assert simulation.grant("capped").kbps == 1000
    assert not [rate for rate in rates(simulation.finish(), "stopped") if rate.t > 25 and rate.kbps]


@TAKES_OVER
def test_a_home_keeps_the_stops_and_caps_that_the_other_box_has_confirmed_while_both_ran():
    simulation = two_boxes("abc", Crash(30, "n"), Crash(60, "h"), Restart(61, "h"))
    simulation.run_until(20)
    for request in stream.Stop("stopped"), stream.Cap("capped", 1000):
        assert ask(simulation, "n", request).result is Result.OK
    assert listing(simulation, 50) == listing(simulation, 80) == {"via-a": None, "capped": 1000}
    assert simulation.grant("capped").kbps == 1000
    assert not [rate for rate in rates(simulation.finish(), "stopped") if rate.t > 25 and rate.kbps]


def test_a_home_keeps_the_changes_of_a_box_that_has_restarted_while_a_neighbour_was_off():
    power_cut = Crash(15, "n"), Crash(15, "a"), Crash(15, "c"), Restart(16, "a"), Restart(16, "n"), Restart(35, "c")
    away = Pause(9, "h"), Crash(50, "n"), Resume(60, "h")
    simulation = two_boxes("abc", *away, *power_cut, Crash(75, "h"), Restart(76, "h"))
    change(simulation, 42, "n")
    assert listing(simulation, 74) == listing(simulation, 89) == CHANGED


@pytest.mark.parametrize("setup", ["lost disk", "trusted"])
@pytest.mark.parametrize("c_was_off", [False, True])
def test_a_home_keeps_the_other_boxs_changes_although_it_meets_one_neighbour_first(c_was_off, setup):
    """The home has not read c's copy, if c was off when the home last started."""
    boot = (Crash(4, "c"), Crash(4, "h"), Restart(4.5, "h"), Restart(9.5, "c")) if c_was_off else ()
    late = Crash(30, "a"), Crash(30, "b"), Restart(47, "a"), Restart(47, "b")
    events = *boot, Pause(9, "h"), Resume(35, "h"), Crash(30, "n"), *late, Crash(70, "h"), Restart(71, "h")
    simulation = two_boxes("abc", *events, setup=setup)
    change(simulation, 20, "n")
    assert listing(simulation, 69) == listing(simulation, 89) == CHANGED


@pytest.mark.parametrize(("cuts", "serves_s"), [(1, 0), (4, 0), (1, 660)])
def test_a_home_keeps_the_changes_of_a_replacement_that_has_been_through_power_cuts(cuts, serves_s):
    """After each of them, c boots late."""
    events, until = [Pause(9, "h")], 15 + 30 * cuts + serves_s
    for t in range(15, 15 + 30 * cuts, 30):
        events += [*(Crash(t, name) for name in "nac"), Restart(t + 1, "a"), Restart(t + 1, "n"), Restart(t + 20, "c")]
    simulation = two_boxes("abc", *events, Crash(until + 8, "n"), Resume(until + 18, "h"), duration_s=until + 50)
    change(simulation, until, "n")
    assert listing(simulation, until + 45) == CHANGED


@pytest.mark.parametrize("off", ["", "b"], ids=["with both", "without one"])
def test_a_home_keeps_the_start_of_a_replacement_that_has_its_disk_and_its_two_neighbours(off):
    """The home is out of range meanwhile. Without b, the replacement goes on after `abandon_after_s`."""
    links = link("ha", channel=1), link("hb", channel=2), link("na", channel=1, cost=9), link("nb", channel=2, cost=9)
    away = Pause(9, "h"), Restart(10, "n"), *(each for name in off for each in (Crash(9, name), Restart(162, name)))
    scenario = mesh(links, start(1, "ha"), Crash(0, "n"), *away, Crash(160, "n"), Resume(165, "h"), duration_s=200)
    simulation = Simulation(scenario, make_relay=Box)
    restore(simulation, 9.5, {"n": backups(simulation, 9.5, "h")["h"]})
    simulation.run_until(90)
    fresh = stream.Start(stream.Stream("fresh", "a", LADDERS["flat"], 0), new_name=True)
    assert ask(simulation, "n", fresh).result is Result.OK
    assert "fresh" in listing(simulation, 190)


OWN_VOTERS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see journal/bugs/a-second-box-with-its-own-voters.md"
)


def beside_a_box_with_neighbours_of_its_own():
    """That box makes x, y and z its voters, and is switched off."""
    links = [link("ha", channel=1), link("hb", channel=2), link("na", channel=1, cost=9), link("nb", channel=2, cost=9)]
    links += [link(f"n{name}", channel=n) for n, name in enumerate("xyz", 3)]
    events = start(1, "hb", "capped", "news"), Crash(0, "n"), Restart(10, "n", "empty"), Crash(30, "n")
    simulation = Simulation(mesh(links, *events, duration_s=200), make_relay=Box)
    simulation.run_until(45)
    return simulation


@TAKES_OVER
def test_a_home_names_the_voters_of_the_other_box_that_it_cannot_reach():
    assert beside_a_box_with_neighbours_of_its_own().relay("h").status().missing_voters == ("x", "y", "z")


@pytest.mark.parametrize("is_a_clone", [pytest.param(True, marks=OWN_VOTERS), False], indirect=True)
def test_a_home_goes_on_although_it_cannot_reach_the_voters_of_the_other_box():
    assert beside_a_box_with_neighbours_of_its_own().grant("capped").state is State.ACTIVE


def test_the_other_box_does_not_give_up_the_streams_of_a_home_that_is_running():
    """It finds enough voters to commit, and runs for longer than `abandon_after_s`. Then both lose their power."""
    simulation = two_boxes("ab", Crash(70, "n"), Crash(70, "h"), Restart(71, "h"))
    assert listing(simulation, 85).keys() == {"via-a", "capped", "stopped"}


def test_a_home_keeps_its_ledger_although_it_restarts_before_it_has_overwritten_that_of_a_trusted_box():
    away = Crash(13, "n"), Crash(13, "a"), Crash(60, "h"), Restart(61, "a"), Restart(61, "h")
    simulation = two_boxes("a", *away, setup="trusted")
    change(simulation, 50)
    assert listing(simulation, 80) == CHANGED


def test_a_home_keeps_what_a_trusted_box_has_confirmed_beside_one_of_its_three_neighbours():
    """The home is away meanwhile. If it ran, it would keep its name, and the other box could confirm nothing."""
    simulation = two_boxes("a", Pause(9, "h"), Crash(30, "n"), Resume(31, "h"), setup="trusted")
    simulation.run_until(20)
    refused_after_trust_disk(simulation, stream.Cap("capped", 1000), box="n")
    fresh = stream.Start(stream.Stream("fresh", "a", LADDERS["flat"], 0))
    for request in stream.Stop("stopped"), fresh, stream.Cap("fresh", 1000):
        assert ask(simulation, "n", request).result is Result.OK
    assert listing(simulation, 60) == {"via-a": None, "capped": None, "fresh": 1000}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/a-renamed-only-neighbour.md")
def test_a_home_saves_again_after_its_only_neighbour_is_renamed():
    links = [link("ha", ((0, 40), (10, 0))), link("hb", ((0, 0), (10, 40)))]
    simulation = Simulation(mesh(links, start(1, "ha"), Crash(10, "a"), duration_s=400))
    simulation.run_until(330)
    assert ask(simulation, "h", stream.Stop("s")).result is Result.OK


@pytest.mark.parametrize("is_on", [False, True])
def test_a_neighbour_of_two_boxes_with_one_name_squeezes_no_start_in(is_on):
    links = link("hb", 0.9), link("ha", channel=2), link("ac", 0.9), link("na", channel=2, cost=9)
    events = start(1, "hb"), Crash(0, "n"), *[Restart(10, "n", "empty")][:is_on], start(40, "ac", "late")
    hears = Hearing("a", "h", 1), *[Hearing("a", "n", 1)][:is_on]
    simulation = Simulation(mesh(links, *events, hears=hears, duration_s=100), make_relay=Box)
    assert not [rate for rate in rates(simulation.finish(), "late") if rate.kbps]


@TAKES_OVER
def test_a_box_that_stands_by_says_nothing_stale_of_what_the_other_has_confirmed():
    simulation = two_boxes("abc", Crash(50, "n"))
    change(simulation, 20, "n")
    home, told = simulation.relay("h"), []
    assert home.status().stands_by
    assert home.sessions(partial=True) == []  # The daemon abandons the streams that it lists and nobody follows.
    for tenths in range(300, 700):
        simulation.run_until(tenths / 10)
        for name in "stopped", "fresh":
            simulation.hosts["h"].ask(stream.Show(name), told.append)
        assert home.sessions() is None or listing(simulation, simulation.now) == CHANGED
    states = {reply.grant and (reply.grant.stream, reply.grant.state.final) for reply in told if reply.grant}
    assert states == {("stopped", True), ("fresh", False)}
    assert Result.UNKNOWN not in {reply.result for reply in told}
