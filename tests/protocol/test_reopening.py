"""A restarted relay's debt ends as soon as all its streams are back, and never sooner."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from airfare.model.stream import State
from airfare.protocol.transport.constants import MAX_TURN_GAP_S
from airfare.protocol.transport.pace import Pace
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Crash, Hearing, Pause, Restart, Resume, Stop
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import Hazards, OneWayLoss
from tests.protocol.meshes import kept_promises, link, mesh, rates, replies, start

BACKBONE = "hstuvwxb"  # the stream crosses it, and then b-B, which conflicts with a-A
EVERYONE = BACKBONE + "BaA"
SLOW = Control(180, 0)


def far_from_its_home(*events, mbps=0.9, pair="AB", first_link=40):
    links = [link(ends, 40 if n else first_link, channel=n + 2) for n, ends in enumerate(pairwise(BACKBONE))]
    links += link("bB", mbps), link("aA", mbps)
    starts = start(0, "hB", "admitted"), start(12.1, "aA", "newcomer", priority=1)
    return mesh(links, *starts, *events, hears=(Hearing(*pair, 1),), control=SLOW, duration_s=35)


def power_cut(relays, late=()):
    return *(Crash(11, each) for each in relays), *(Restart(18 if each in late else 12, each) for each in relays)


def assert_the_seat_is_kept(scenario, hazards=None):
    lines = Simulation(scenario, hazards or Hazards()).finish()
    assert [reply.result for reply in replies(lines)] == ["ok", "refused"]
    assert State.PREEMPTED not in [rate.state for rate in rates(lines, "admitted")]
    assert not check(scenario, lines).keys() - {"answer"}


@pytest.mark.slow
@pytest.mark.parametrize(
    "faults",
    [power_cut(EVERYONE), (Pause(10, "b"), Resume(12, "b"))],
    ids=["power cut", "pause"],
)
def test_a_start_that_only_just_fits_is_admitted_in_time_once_a_stream_from_eight_hops_away_is_back(faults):
    _, lines = kept_promises(far_from_its_home(*faults, mbps=1.12, pair="Ab" if len(faults) == 2 else "AB"))
    assert rates(lines, "newcomer")[0].t < 22


def test_a_stream_that_is_stopped_in_the_outage_keeps_no_start_waiting():
    _, lines = kept_promises(far_from_its_home(*power_cut("bBaA"), Stop(11.5, "admitted")))
    assert rates(lines, "newcomer")[0].t < 18


def test_restarts_in_a_row_do_not_add_up():
    again = [fault for t in (16, 20, 24) for fault in (Crash(t, "B"), Restart(t + 0.5, "B"))]
    _, lines = kept_promises(far_from_its_home(*power_cut("B"), *again, mbps=1.12))
    assert rates(lines, "newcomer")[0].t < 22


@pytest.mark.slow
@pytest.mark.parametrize("late", BACKBONE)
def test_the_seat_is_kept_while_any_relay_upstream_has_yet_to_boot(late):
    assert_the_seat_is_kept(far_from_its_home(*power_cut(EVERYONE, late)))


@pytest.mark.slow
@pytest.mark.parametrize("way", ["hs", "sh", "xb", "bB", "Bb"])
def test_the_seat_is_kept_while_datagrams_upstream_are_lost(way):
    assert_the_seat_is_kept(far_from_its_home(*power_cut(EVERYONE)), Hazards(losses=(OneWayLoss(*way, 12, 17, 1),)))


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty", "old"])
def test_the_seat_is_kept_for_a_home_that_the_radios_have_yet_to_find(disk):
    faults = *power_cut(EVERYONE.replace("s", ""), late="h"), Crash(11, "s"), Restart(12, "s", disk)
    assert_the_seat_is_kept(far_from_its_home(*faults, first_link=((0, 40), (11.5, 0), (18, 40))))


def test_the_seat_is_kept_for_a_neighbour_that_a_relays_old_disk_does_not_name():
    """b's disk is from before h first sent it a stream."""
    links = link("hb", channel=2), link("hw", channel=3), link("bB", 0.9), link("aA", 0.9)
    events = start(0, "hB", "admitted"), *power_cut("hwBaA", late="h"), Crash(11, "b"), start(12.1, "aA", "newcomer")
    scenario = mesh(links, *events, Restart(12, "b"), hears=(Hearing("A", "B", 1),))
    simulation = Simulation(scenario)
    simulation.run_until(-0.1)
    old = simulation.back_up("b")
    simulation.run_until(11.5)
    simulation.restore(old)
    assert [reply.result for reply in replies(simulation.finish())] == ["ok", "refused"]


def test_a_start_is_admitted_in_time_although_a_relay_that_sent_no_stream_stays_off_after_a_power_cut():
    links = link("hb", channel=2), link("hw", channel=3), link("bz", channel=4), link("bB", 1.12), link("aA", 1.12)
    events = start(0, "hB", "admitted"), *power_cut("hwbBaA"), Crash(11, "z"), start(12.1, "aA", "newcomer")
    lines = Simulation(mesh(links, *events, hears=(Hearing("A", "B", 1),))).finish()
    assert rates(lines, "newcomer")[0].t < 22.1


def test_a_start_that_only_just_fits_is_admitted_in_time_although_the_other_streams_home_stays_off_after_a_power_cut():
    lines = Simulation(far_from_its_home(*power_cut(EVERYONE[1:]), Crash(11, "h"), mbps=1.12)).finish()
    assert rates(lines, "newcomer")[0].t < 22.1


@pytest.mark.parametrize("spans", [((0, 5),), ((0, 5), (40, 60))], ids=["for good", "for a while"])
def test_after_a_power_cut_nothing_is_owed_by_a_relay_that_had_gone_out_of_range(spans):
    """It cannot say that its streams are back, so starts used to wait until its debt had lapsed."""
    cut = *(Crash(20, each) for each in "aAbB"), *(Restart(22, each) for each in "aAbB")
    starts = start(0, "bB", "admitted"), start(22.1, "aA", "newcomer")
    _, lines = kept_promises(mesh(["aA", "bB"], *starts, *cut, hears=(Hearing("a", "b", 1, spans),), duration_s=60))
    assert rates(lines, "newcomer")[0].t < 27


def test_the_seats_of_a_relay_that_has_come_back_into_range_are_kept_through_a_power_cut():
    cut = *(Crash(25, each) for each in "aAbB"), *(Restart(26 if each in "aA" else 32, each) for each in "aAbB")
    starts = start(0, "bB", "admitted"), start(26.1, "aA", "newcomer", priority=1)
    hears = (Hearing("a", "b", 1, ((0, 5), (20, 60))),)
    assert_the_seat_is_kept(mesh([link("aA", 0.9), link("bB", 0.9)], *starts, *cut, hears=hears, duration_s=60))


@pytest.mark.parametrize("earlier", [(), (Crash(7, "a"), Restart(7.5, "a"))], ids=["once", "twice"])
def test_the_seats_of_a_relay_that_came_back_into_range_just_before_we_went_off_are_kept(earlier):
    faults = *earlier, Crash(26, "a"), Crash(29.9, "b"), Restart(30, "a"), Restart(36, "b")
    starts = start(0, "bB", "admitted"), start(30.1, "aA", "newcomer", priority=1)
    hears = (Hearing("a", "b", 1, ((0, 5), (25, 60))),)
    links = link("aA", 2.5), link("bB", 0.625)
    assert_the_seat_is_kept(mesh(links, *starts, *faults, hears=hears, duration_s=60))


def test_a_relay_that_came_into_range_while_we_were_off_and_then_died_is_a_new_conflict_when_it_returns():
    """No radio has heard it, so the start cannot know of its seat. Rank decides once it is back."""
    faults = Crash(20, "a"), Crash(29.9, "b"), Restart(30, "a"), Restart(36, "b")
    starts = start(0, "bB", "admitted"), start(30.1, "aA", "newcomer", priority=1)
    hears = (Hearing("a", "b", 1, ((0, 5), (25, 60))),)
    scenario = mesh([link("aA", 2.5), link("bB", 0.625)], *starts, *faults, hears=hears, duration_s=60)
    lines = Simulation(scenario).finish()
    assert not check(scenario, lines).keys() & {"overload", "queue", "base"}
    assert [rates(lines, name)[-1].state for name in ("admitted", "newcomer")] == [State.PREEMPTED, State.ACTIVE]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/seats-that-nobody-knows-of.md")
def test_the_seats_of_a_relay_that_came_back_into_range_while_we_were_off_are_kept():
    faults = Crash(20, "a"), Crash(29.9, "b"), Restart(30, "a"), Restart(36, "b")
    starts = start(0, "bB", "admitted"), start(30.1, "aA", "newcomer", priority=1)
    hears = (Hearing("a", "b", 1, ((0, 5), (25, 60))),)
    assert_the_seat_is_kept(mesh([link("aA", 2.5), link("bB", 0.625)], *starts, *faults, hears=hears, duration_s=60))


def beside_a_relay_that_left_the_range_and_died(heard, *events):
    faults = start(0, "bB", "admitted"), Crash(19, "b"), Crash(19, "a"), Restart(20, "a")
    links = link("aA", 2.5), link("bB", 0.625)
    return mesh(links, *faults, *events, hears=(Hearing("a", "b", 1, ((0, 6), *heard)),), duration_s=90)


def test_a_start_is_admitted_in_time_although_such_a_relay_is_heard_for_a_moment_long_after_it_died():
    _, lines = kept_promises(beside_a_relay_that_left_the_range_and_died([(60, 60.5)], start(60.6, "aA", "newcomer")))
    assert rates(lines, "newcomer")[0].t < 70.6


@pytest.mark.slow
def test_relays_that_are_short_of_processor_time_repay_their_debts_without_waiting_for_turns(monkeypatch):
    """With a turn at each step of the count, the start took 8.3 s on average."""
    monkeypatch.setattr(Pace, "on_wake", lambda pace, _: pace.on_asked(MAX_TURN_GAP_S))
    scenario = far_from_its_home(*power_cut(EVERYONE), mbps=1.12)
    runs = [Simulation(replace(scenario, seed=seed)).finish() for seed in range(8)]
    assert sum(rates(lines, "newcomer")[0].t - 12.1 for lines in runs) / len(runs) < 7.7
