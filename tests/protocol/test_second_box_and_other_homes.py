"""A second box under a relay's name is reported, and the streams of other homes go on around it and through it."""

import pytest
from msgspec.structs import replace

from airfare.daemon import doctor
from airfare.model.stream import Grant, Result, Start, State, Stream
from airfare.protocol.relay import Relay
from airfare_lab.audit import check
from airfare_lab.scenario import Crash, Hearing, Pause, Restart, Resume, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards
from tests.protocol.meshes import LADDERS, ask, epoch_of, kept_promises, link, mesh, rates, start


class Box(Relay):
    """The host n comes back under the name h, and a datagram for h reaches whichever of the two is in range."""

    is_a_clone = False

    def __init__(self, name, trust_disk, **options):
        options["hardware_id"] = ord(name)
        if self.is_a_clone and name in "hn":
            options |= {"hardware_id": 0, "disk_id": 0}
        super().__init__("h" if name == "n" and not trust_disk else name, trust_disk=trust_disk, **options)

    def survey(self, now, survey):
        worst_first = sorted(survey.links.items(), key=lambda item: (item[1].kbps > 0, item[0] != "n"))
        links = {"h" if name == "n" else name: each for name, each in worst_first}
        hears = frozenset(("h" if name == "n" else name, channel) for name, channel in survey.hears)
        beaconing = frozenset("h" if name == "n" else name for name in survey.beaconing)
        super().survey(now, replace(survey, links=links, hears=hears, beaconing=beaconing))

    def poll(self, now):
        outputs = super().poll(now)
        return [replace(each, to=(*each.to, "n")) if "h" in getattr(each, "to", ()) else each for each in outputs]


@pytest.fixture(params=[False, True], ids=["another box", "a clone"])
def any_box(request, monkeypatch):
    """A clone has the first box's store and MAC addresses, and differs only in its boot."""
    monkeypatch.setattr(Box, "is_a_clone", request.param)


def second_box(beside, *events, more_links=(), seed=1, duration_s=70):
    """The relay h joins a and b, and a has the further neighbour c. The second box is switched on at 20 s."""
    links = "ha", "hb", "ac", *(link(f"n{name}", cost=9) for name in beside), *more_links
    scenario = mesh(links, Crash(0, "n"), Restart(20, "n", "empty"), *events, duration_s=duration_s, seed=seed)
    return Simulation(scenario, make_relay=Box)


def states(lines, stream, since_s=0):
    return {rate.state for rate in rates(lines, stream) if rate.t >= since_s}


@pytest.mark.parametrize("beside", ["a", "ab"])
def test_streams_of_the_common_neighbour_run_on_and_start_with_all_their_layers(beside):
    simulation = second_box(beside, start(1, "ac", "early", "news"), start(35, "ca", "late", "news"))
    lines = simulation.finish()
    assert states(lines, "early") == states(lines, "late") == {State.ACTIVE}
    assert rates(lines, "late")[0].t < 40
    assert simulation.grant("early").kbps == simulation.grant("late").kbps == 4000


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("more_links", [(), ("nx",)], ids=["alone", "with a neighbour of its own"])
def test_streams_cross_the_first_box_again_within_10_s_if_the_second_cannot_replace_it(more_links, seed):
    events = start(1, "cb", "early", "news"), start(45, "bc", "late", "news")
    simulation = second_box("a", *events, more_links=more_links, seed=seed)
    simulation.run_until(30)
    assert simulation.grant("early").state is State.ACTIVE
    assert states(simulation.finish(), "early", since_s=30) <= {State.ACTIVE}
    assert simulation.grant("early").kbps == simulation.grant("late").kbps == 4000


@pytest.mark.usefixtures("any_box")
@pytest.mark.parametrize("route", ["cb", "hb"], ids=["through it", "its own, beside an idle neighbour"])
@pytest.mark.parametrize(("beside", "more_links"), [("a", ()), ("ab", ()), ("a", ("nx",))])
def test_a_stream_through_the_first_box_does_not_stall_when_the_second_is_switched_on(beside, more_links, route):
    assert states(second_box(beside, start(1, route), more_links=more_links).finish(), "s") == {State.ACTIVE}


@pytest.mark.usefixtures("any_box")
@pytest.mark.parametrize("more_links", [(), ("nx",)], ids=["alone", "with a neighbour of its own"])
@pytest.mark.parametrize(("down", "up"), [(15, 30), (19.5, 22), (25, 27)])
def test_a_neighbour_that_took_the_second_box_while_its_link_was_down_returns_with_no_stall(down, up, more_links):
    links = link("ha", ((0, 10), (down, 0), (up, 10)), channel=2), "hb", "ac", link("na", cost=9), *more_links
    events = Crash(0, "n"), Restart(20, "n", "empty"), start(1, "hb"), start(45, "cb", "through"), Stop(55, "s")
    simulation = Simulation(mesh(links, *events, duration_s=60), make_relay=Box)
    lines = simulation.finish()
    assert states(lines, "s") == {State.ACTIVE, State.STOPPED}
    assert states(lines, "through") == {State.ACTIVE}
    assert simulation.relay("h").status().replicas == ("a", "b")


def test_a_stream_through_a_box_with_a_new_disk_does_not_stall_when_a_second_is_switched_on():
    """Neither of the two is the box that the neighbours have saved as the usual one."""
    simulation = second_box("a", Crash(3, "h"), Restart(4, "h", "empty"), start(8, "cb"))
    assert states(simulation.finish(), "s") == {State.ACTIVE}


def standing_by(simulation, t):
    simulation.run_until(t)
    return "".join(box for box in "hn" if simulation.relay(box).status().stands_by)


@pytest.mark.usefixtures("any_box")
@pytest.mark.parametrize("more_links", [(), ("hx",)], ids=["alone", "with an idle neighbour of its own"])
def test_a_box_that_was_replaced_a_moment_ago_stalls_no_stream_when_it_is_switched_on_again(more_links):
    simulation = second_box("ab", Crash(10, "h"), Restart(40, "h"), more_links=more_links)
    simulation.run_until(30)
    assert ask(simulation, "c", Start(Stream("s", "b", LADDERS["flat"], 30))).result is Result.OK
    grants = []
    simulation.watch(lambda _, output: isinstance(output, Grant) and grants.append(output.state))
    assert standing_by(simulation, 70) == "h"
    assert State.STALLED not in grants and simulation.relay("c").session("s").grant.state is State.ACTIVE


def after_a_reboot(*starts, more_links=("hd",)):
    """The second box takes over while the first is off, and has no link to d."""
    return second_box("ab", *starts, Crash(30, "h"), Restart(38, "h"), more_links=more_links)


@pytest.mark.usefixtures("any_box")
@pytest.mark.parametrize("route", ["hb", "db", "cd"], ids=["its own", "from its neighbour", "to its neighbour"])
def test_the_name_moves_once_for_a_stream_that_needs_the_first_box_and_the_others_resume_within_10_s(route):
    simulation = after_a_reboot(start(1, route), start(1, "cb", "carried"))
    assert standing_by(simulation, 50) == "n"
    assert simulation.grant("s").state is simulation.grant("carried").state is State.ACTIVE
    lines = simulation.finish()
    assert states(lines, "s", since_s=50) | states(lines, "carried", since_s=50) <= {State.ACTIVE}


@pytest.mark.usefixtures("any_box")
def test_the_name_does_not_keep_moving_while_each_box_has_a_stream_that_needs_it():
    simulation = after_a_reboot(start(1, "db"), start(32, "nb", "other"), more_links=("hd", "nx"))
    simulation.run_until(38)
    assert simulation.grant("other").state is State.ACTIVE
    assert standing_by(simulation, 50) == "n"
    epochs = [epoch_of(simulation.hosts[name]) for name in "hn"]
    assert standing_by(simulation, 70) == "n"
    assert epochs == [epoch_of(simulation.hosts[name]) for name in "hn"]


@pytest.mark.usefixtures("any_box")
def test_a_start_does_not_move_the_name_but_the_first_box_has_it_again_once_the_second_is_idle():
    simulation = after_a_reboot(start(1, "cb", "carried"), start(42, "db", "late"), Stop(55, "carried"))
    assert standing_by(simulation, 54) == "h"
    assert standing_by(simulation, 65) == "n"
    assert states(simulation.finish(), "carried", since_s=38) <= {State.ACTIVE, State.STOPPED}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
def test_the_second_boxs_streams_run_on_when_the_name_moves_for_a_stream_that_needs_the_first():
    lines = after_a_reboot(start(1, "db"), start(1, "cb", "carried")).finish()
    assert State.STALLED not in states(lines, "carried", since_s=38)


def test_a_box_that_has_replaced_another_for_ten_minutes_keeps_the_name_when_that_is_switched_on_again():
    simulation = second_box("ab", Crash(10, "h"), Restart(650, "h"), duration_s=670)
    simulation.run_until(670)
    assert [simulation.relay(box).status().stands_by for box in "hn"] == [True, False]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_the_first_box_stays_in_use_when_the_common_neighbour_restarts(seed):
    simulation = second_box("a", start(1, "cb"), Crash(35, "a"), Restart(36, "a"), seed=seed)
    simulation.run_until(50)
    assert simulation.grant("s").state is State.ACTIVE
    assert states(simulation.finish(), "s", since_s=50) <= {State.ACTIVE}


def power_cut(order):
    return [event for place, name in enumerate(order) for event in (Crash(35, name), Restart(37 + place / 2, name))]


UPSETS = {
    "a power cut": power_cut("abchn"),
    "the second box restarts soon": (Crash(23, "n"), Restart(23.5, "n")),
    "the first box has just restarted": (Crash(15, "h"), Restart(16, "h")),
    "the first box restarts": power_cut("h"),
    "the first box pauses": (Pause(30, "h"), Resume(40, "h")),
    "its other neighbour is off": (Crash(19, "b"), Restart(30, "b")),
}


def is_carried_from_55_s(*events, more_links):
    simulation = second_box("a", start(1, "cb"), *events, more_links=more_links)
    simulation.run_until(55)
    epochs = [epoch_of(simulation.hosts[name]) for name in "hn"]
    lines = simulation.finish()
    assert epochs == [epoch_of(simulation.hosts[name]) for name in "hn"]
    return rates(lines, "s")[-1].state is State.ACTIVE and rates(lines, "s")[-1].t < 55


@pytest.mark.usefixtures("any_box")
@pytest.mark.parametrize("upset", UPSETS)
@pytest.mark.parametrize("more_links", [(), ("nx",)], ids=["alone", "with a neighbour of its own"])
def test_a_second_box_that_cannot_replace_the_first_does_not_keep_its_streams_stalled(more_links, upset):
    assert is_carried_from_55_s(*UPSETS[upset], more_links=more_links)


@pytest.mark.usefixtures("any_box")
def test_streams_resume_after_a_power_cut_whichever_of_two_boxes_with_neighbours_of_their_own_boots_first():
    assert all(is_carried_from_55_s(*power_cut(order), more_links=("nx",)) for order in ("abchn", "abcnh"))


def test_the_second_box_and_the_common_neighbour_report_the_name_until_the_second_is_off():
    simulation = second_box("a", start(1, "cb"), Crash(50, "n"))
    simulation.run_until(40)
    statuses = {name: simulation.relay(name).status() for name in "na"}
    assert {name: each.duplicate_names for name, each in statuses.items()} == dict.fromkeys("na", ("h",))
    assert [name for name, each in statuses.items() if each.stands_by] == ["n"]
    findings = " ".join(map(str, doctor._neighbours(statuses["n"], 7401)))
    assert "two relays are named h" in findings and "firewall" not in findings
    simulation.finish()
    assert not any(simulation.relay(name).status().duplicate_names for name in "ha")


def test_the_second_box_takes_over_once_the_first_is_off():
    simulation = second_box("a", start(1, "ac"), Crash(35, "h"))
    simulation.run_until(45)
    assert not simulation.relay("n").status().stands_by
    assert simulation.relay("a").status().neighbours["h"] and not simulation.relay("a").status().duplicate_names


def test_a_box_whose_radio_hears_an_older_one_carries_no_stream_until_that_is_off():
    class Newer(Relay):
        def survey(self, now, survey):
            super().survey(
                now, replace(survey, hears_an_older_box=self.name == "h" and survey.links["a"].kbps < 40_500)
            )

    links = link("ha", ((0, 40), (21, 41))), link("ac")
    simulation = Simulation(
        mesh(links, start(5, "ch", "early"), start(6, "ac"), start(30, "ch", "late")), make_relay=Newer
    )
    lines = simulation.finish()
    assert State.ACTIVE not in states(lines, "early")
    assert states(lines, "s") == states(lines, "late") == {State.ACTIVE}


def test_a_restart_is_not_taken_for_a_second_box():
    simulation = Simulation(mesh(["ha", "hb"], start(1, "ab"), Crash(20, "h"), Restart(20.1, "h")))
    for tenth in range(202, 400):
        simulation.run_until(tenth / 10)
        assert not any(simulation.relay(name).status().duplicate_names for name in "hab")


@pytest.mark.parametrize("off_s", [0.1, 0.5, 1, 2])
def test_a_reboot_that_nobody_has_noticed_keeps_every_promise(off_s):
    events = start(1, "ab"), start(1, "hb", "own"), Crash(20, "h"), Restart(20 + off_s, "h")
    kept_promises(mesh(["ha", "hb"], *events), hazards=Hazards(power_cuts=True, reboots=True))


def test_no_stream_reaches_a_box_that_stands_by_in_air_that_its_neighbour_cannot_see():
    """The link from x to the second box conflicts with that from a to c, and they have room for one stream."""
    links = link("ha", channel=2), link("hb", channel=2), link("na", cost=9), link("ac", 0.9), link("xn", 0.9)
    events = Crash(0, "n"), Restart(20, "n", "empty"), start(30, "ac")
    simulation = Simulation(mesh(links, *events, hears=(Hearing("a", "h", 1),), duration_s=60), make_relay=Box)
    simulation.run_until(45)
    assert ask(simulation, "x", Start(Stream("new", "h", LADDERS["flat"], 45))).result is not Result.OK
    assert "squeezed" not in check(simulation.scenario, simulation.finish())
    assert simulation.grant("s").state is State.ACTIVE


def test_a_stream_through_the_first_box_does_not_stall_when_a_copy_of_its_whole_disk_is_switched_on():
    links = "ha", "hb", "ac", link("na", cost=9)
    simulation = Simulation(mesh(links, start(1, "cb"), Crash(0, "n"), Restart(20, "n")), make_relay=Box)
    simulation.run_until(15)
    simulation.restore({"n": simulation.back_up("h")["h"]})
    assert states(simulation.finish(), "s") == {State.ACTIVE}
