"""Starts that are answered after more than 10 s, although everything near their home works."""

from itertools import pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace

from airfare_lab.audit import check
from airfare_lab.chaos.trial import load_trial
from airfare_lab.scenario import Crash, Hearing, Restart
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Habits, Hazards
from tests.lab.chaos.lateness import check_promises, replay
from tests.lab.valleys import busy_valley_with_a_power_cut
from tests.protocol.meshes import link, mesh, replies, start

late = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/late-answers-to-starts.md")


def backbone(relays):
    """Each link is a group of its own."""
    return [link(ends, channel=n + 1) for n, ends in enumerate(pairwise(relays))]


@pytest.mark.slow
@pytest.mark.parametrize(("reroute_s", "at"), [pytest.param(0, 5.3, marks=late), (0.5, 9), (1, 9)])
def test_a_start_is_answered_in_time_while_its_route_flaps_five_hops_away(reroute_s, at):
    """The link e-f comes and goes every 2 s for half a minute, and the detour through x is always whole."""
    flapping = link("ef", ((0, 40), *((7 + 2 * n, 40 * (n % 2)) for n in range(14))), channel=6)
    rest = link("fg", channel=7), link("gh", channel=8), link("ex", cost=2, channel=9), link("xg", channel=10)
    plan = mesh([*backbone("abcde"), flapping, *rest], start(at, "ah"), reroute_s=reroute_s, duration_s=45)
    assert replies(Simulation(plan).finish())[0].t <= at + 10


@pytest.mark.parametrize("were_followed", [True, False], ids=["once followed", "never"])
def test_a_start_beside_unfollowed_streams_is_answered_in_time(were_followed):
    """The home of the streams that fill a link has restarted, and their senders are not back yet."""
    links = [*backbone("abcd"), link("de", 2.3, channel=9)]
    seated = [start(0, "ae", f"s{n}", priority=1) for n in range(4)]
    events = *seated, Crash(15, "a"), Restart(15.2, "a"), start(17, "de", "newcomer")
    simulation = Simulation(mesh(links, *events, duration_s=40), Hazards(habits=Habits(were_followed)))
    simulation.run_until(14.9)
    for each in seated:
        simulation.hosts["a"].senders.pop(each.stream).lose()
    answers = replies(simulation.finish())
    assert len(answers) == 5 and answers[-1].t <= 17 + 10


def test_a_start_that_fits_in_fairly_full_air_is_answered_in_time_after_a_power_cut():
    """Every relay is back after 1 s with its disk. The two base layers come to 87%."""
    power_cut = *(Crash(10, relay) for relay in "abcw"), *(Restart(11, relay) for relay in "abcw")
    links = [link("ab", 1.15), link("cb", 1.15), link("aw", channel=2)]
    _, answer = replies(Simulation(mesh(links, start(0, "ab"), *power_cut, start(11.2, "cb", "new"))).finish())
    assert answer.result == "ok" and answer.t <= 11.2 + 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/slow-relays-and-second-boxes.md")
def test_a_start_is_answered_in_time_although_a_rival_went_out_of_reach_while_its_home_was_off():
    events = Crash(10, "a"), Restart(11, "a"), start(11, "ab")
    scenario = mesh(["ab", "xy"], *events, hears=(Hearing("a", "x", 1, ((0, 10.5),)),))
    assert replies(Simulation(scenario).finish())[0].t <= 11 + 10


@pytest.mark.slow
def test_a_busy_valley_answers_every_start_in_time_after_a_power_cut():
    plan = busy_valley_with_a_power_cut(58)
    assert check(plan, Simulation(plan).finish()) == {}


def after_an_outage(seed):
    trial = load_trial(Path(__file__).parents[1] / "lab/chaos/trials/911305654.trial.json")
    return replay(replace(trial, scenario=replace(trial.scenario, seed=seed)))


def check_outages(seeds):
    """Every run must keep the other promises, and answer within 25 s. Which runs are late changes with any timing."""
    lateness = None
    for seed in seeds:
        try:
            check_promises(after_an_outage(seed), most_s=25)
        except TimeoutError as error:
            lateness = error
    if lateness:
        raise lateness


@pytest.mark.slow
@pytest.mark.parametrize("seeds", [[3], [1, 2]], ids=str)
def test_a_start_that_was_first_sent_in_an_outage_is_answered_in_time(seeds):
    check_outages(seeds)


@pytest.mark.slow
@pytest.mark.parametrize("seeds", [[911305654], [3], [1, 2]], ids=str)
def test_a_start_is_answered_in_time_although_its_sender_does_not_say_how_long_it_has_waited(seeds, monkeypatch):
    monkeypatch.setattr("airfare_lab.simulator.driver.replace", lambda request, **_: request)
    check_outages(seeds)
