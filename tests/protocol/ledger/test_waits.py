"""No hung disk, false report or false follower holds up a home for longer than docs/promises.md says."""

import math

import pytest

from airfare.model import stream
from airfare.model.stream import State, Why
from airfare_lab.scenario import Cap, Crash, Pause, Restart, Resume
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Habits, Hazards
from tests.protocol.ledger.stars import (
    ABANDON_AFTER_S,
    CHANGED,
    SERVES_WITHIN_S,
    STARTS,
    changes,
    crash,
    listing,
    play,
    restart,
    served,
    star,
)
from tests.protocol.meshes import ask, replies, start


def hung(monkeypatch, relays, since):
    """A write that begins after this time never finishes, as on a memory card that has locked up."""
    monkeypatch.setattr("airfare_lab.simulator.disk.SLOW_SYNC_S", (1e6, 1e6))
    return Hazards(disks=tuple(DiskTrouble(relay, since, math.inf, DiskState.SLOW) for relay in relays))


@pytest.mark.slow
@pytest.mark.parametrize(("neighbours", "stuck"), [("xd", "x"), ("xyzd", "xy")])
def test_a_replica_whose_disk_hangs_is_replaced(monkeypatch, neighbours, stuck):
    scenario = star(neighbours, start(1, "hd", "s", "news"), Cap(10, "s", 1000), duration_s=1000)
    simulation = play(scenario, hazards=hung(monkeypatch, stuck, 9))
    waited_s = [reply.t - 10 for reply in replies(simulation.finish()) if reply.t > 10]
    assert waited_s, "the cap was never saved, although the home and d are healthy"
    assert waited_s[0] <= 15


def test_a_home_restarts_although_a_replicas_disk_hangs(monkeypatch):
    scenario = star("xd", start(1, "hd"), Crash(16, "h"), Restart(17, "h"), duration_s=1000)
    simulation = play(scenario, hazards=hung(monkeypatch, "x", 9))
    assert listing(simulation, 17 + 315) == {"s": None}
    assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.parametrize(("neighbours", "dead"), [("xyzd", "xy"), ("xyzvd", "xyz")])
def test_replicas_that_die_together_cost_15_s_even_if_one_is_noticed_first(neighbours, dead):
    """x carries a stream, so its death is noticed first. The others are idle."""
    scenario = star(neighbours, start(1, "hx", "s", "news"), *crash(9, dead), Cap(10, "s", 1000))
    assert 0 < replies(play(scenario).finish())[-1].t - 10 <= 15


def test_a_short_pause_of_an_empty_home_does_not_put_off_a_new_start():
    paused_at = 17 + ABANDON_AFTER_S - 5
    faults = *crash(16, "hx"), Restart(17, "h", "empty"), Pause(paused_at, "h"), Resume(paused_at + 2, "h")
    simulation = play(star("xyzd", *faults, start(20, "hd", "new"), duration_s=200))
    simulation.run_until(17 + SERVES_WITHIN_S + 2)
    assert simulation.grant("new") is not None


def test_a_long_pause_just_after_a_restart_abandons_no_stream():
    """The home has met no neighbour yet, so it does not start afresh. No sender could follow during the pause."""
    resumed_at = 17 + 2 * ABANDON_AFTER_S
    faults = *crash(16, "hxy"), Restart(17, "h"), Pause(17.05, "h"), Resume(resumed_at, "h")
    scenario = star("xyzd", start(1, "hd"), *faults, *restart(resumed_at + 5, "xy"), duration_s=resumed_at + 60)
    simulation = play(scenario, hazards=Hazards(habits=Habits(follow_within_s=2)))
    simulation.run_until(resumed_at + 40)
    assert simulation.grant("s").state is State.ACTIVE


@pytest.mark.parametrize("is_known", [True, False])
def test_a_power_cut_holds_up_a_new_name_only_if_the_one_neighbour_that_is_back_has_never_been_seen(is_known):
    """An old image of the home's disk would not look for the stream there."""
    power_cut = *crash(10, "hx"), *restart(11, "hd"), Restart(12 + SERVES_WITHIN_S, "x")
    events = Crash(5 * is_known, "d"), start(1, "hx"), *power_cut, start(12, "hd", "new")
    simulation = play(star("xd", *events, duration_s=100))
    assert ("new" in served(simulation, 11 + SERVES_WITHIN_S)) is is_known
    assert served(simulation, 22 + SERVES_WITHIN_S).keys() == {"s", "new"}


@pytest.mark.slow
@pytest.mark.parametrize("version", [(7, 0), (2**20, 0), (1, 2**63 - 1), (2**63 - 1, 2**63 - 1)])
@pytest.mark.parametrize("name", ["never-heard-of", "other"])
def test_a_follower_with_a_false_version_holds_up_its_own_stream_at_most(name, version):
    starts = start(1, "hd", "bystander"), start(1, "hd", "other")
    simulation = play(star("xyzd", *starts, Crash(10, "h"), Restart(11, "h"), Crash(22, "h"), Restart(23, "h")))
    simulation.run_until(11.05)
    simulation.hosts["h"].ask(stream.Refresh(name, version), lambda _: None)
    for t in 21, 33:
        simulation.run_until(t)
        assert simulation.grant("bystander").state is State.ACTIVE


def test_a_follower_with_a_false_version_holds_up_no_other_stream_while_a_neighbour_is_down():
    simulation = play(star("xyzd", start(1, "hd", "bystander"), *crash(10, "hx"), Restart(11, "h")))
    simulation.run_until(11.05)
    simulation.hosts["h"].ask(stream.Refresh("nothing", (7, 0)), lambda _: None)
    simulation.run_until(26)
    assert simulation.grant("bystander").state is State.ACTIVE


def test_a_false_follower_holds_up_no_other_stream_after_a_power_cut():
    simulation = play(star("xyzd", start(1, "hd", "bystander"), *crash(10, "hxyzd"), *restart(11, "hyzd")))
    simulation.add(Restart(40, "x"))
    simulation.run_until(11.05)
    simulation.hosts["h"].ask(stream.Refresh("nothing", (7, 0)), lambda _: None)
    simulation.run_until(45)
    assert simulation.grant("bystander").state is State.ACTIVE


def test_a_stream_that_only_a_false_follower_has_spoken_of_is_never_listed():
    simulation = play(star("xd", Crash(10, "h"), Restart(11, "h"), duration_s=80))
    simulation.run_until(11.05)
    simulation.hosts["h"].ask(stream.Refresh("nothing", (7000, 0)), lambda _: None)
    simulation.run_until(11 + SERVES_WITHIN_S)
    assert (simulation.relay("h").sessions(), list(simulation.relay("h").in_doubt)) == ([], [])


@pytest.mark.slow
def test_an_empty_home_recovers_a_ledger_that_takes_more_datagrams_than_it_can_queue():
    simulation = play(star("d", duration_s=600))
    simulation.run_until(5)
    for hundred in range(60):
        ask(simulation, "h", *(stream.Stop(f"{100 * hundred + n:064}") for n in range(100)))
    t = simulation.now + 1
    simulation.add(*crash(t, "hd"), Restart(t + 1, "d"), Restart(t + 2, "h", "empty"))
    assert listing(simulation, t + 2 + 10) == {}
    for name in f"{0:064}", f"{5999:064}":
        assert ask(simulation, "h", stream.Start(stream.Stream(name, "d", ((1, 1.0),), 0))).cause.why is Why.CANCELLED


@pytest.mark.parametrize("neighbours", ["d", "xd", "xyd"])
def test_a_home_that_restarts_on_a_full_disk_resumes_its_streams_and_confirms_no_change(neighbours):
    scenario = star(neighbours, *STARTS, *changes(10), Crash(20, "h"), Restart(21, "h"))
    simulation = play(scenario, hazards=Hazards(disks=(DiskTrouble("h", 19, 50, DiskState.FULL),)))
    assert (listing(simulation, 28), simulation.grant("capped").state) == (CHANGED, State.ACTIVE)
    assert ask(simulation, "h", stream.Cap("capped", 500)).result is stream.Result.UNAVAILABLE


def test_a_home_that_restarts_on_a_full_disk_resumes_its_streams_although_a_stop_waits():
    scenario = star("xyd", *STARTS, Crash(20, "h"), Restart(21, "h"), *changes(21.01))
    simulation = play(scenario, hazards=Hazards(disks=(DiskTrouble("h", 19, 50, DiskState.FULL),)))
    simulation.run_until(40)
    assert simulation.grant("capped").state is State.ACTIVE


def test_a_cap_that_a_full_disk_could_not_save_does_not_keep_its_stream_from_resuming():
    scenario = star("xd", *STARTS, Crash(20, "h"), Restart(21, "h"))
    simulation = play(scenario, hazards=Hazards(disks=(DiskTrouble("h", 9, 50, DiskState.FULL),)))
    simulation.run_until(10)
    assert ask(simulation, "h", stream.Cap("capped", 500)).result is stream.Result.UNAVAILABLE
    simulation.run_until(31)
    assert simulation.grant("capped").state is State.ACTIVE
