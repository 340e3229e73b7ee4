"""What the simulator does to a relay, seen by a stand-in."""

import pytest
from msgspec.structs import replace

from airfare.model.stream import KEEPALIVE_S, QUIET_S, Refresh, State
from airfare.protocol.ports import Answer, Write
from airfare_lab import record
from airfare_lab.scenario import Cap, Control, Crash, Heal, Partition, Pause, Restart, Resume, Start, Stop, check
from airfare_lab.simulator import Hazards, Simulation, simulate
from airfare_lab.simulator.hazards import ClockJump, DiskState, DiskTrouble, OneWayLoss, SlowProcessor
from airfare_lab.simulator.parallel import ShardError
from tests.lab.simulator.probe import Probe, chain


def start(t, stream="s"):
    return Start(t, stream, "a", "c", "news")


def run(*events, until, hazards=None, **more):
    simulation = Simulation(chain(*events, **more), hazards or Hazards(), Probe)
    simulation.run_until(until)
    return simulation


def arrivals(simulation, at, source):
    offset = simulation.hosts[at].clock - simulation.now
    return [now - offset for now, datagram in simulation.relay(at).datagrams if datagram == source.encode()]


def only(lines, kind):
    return [line for line in lines if isinstance(line, kind)]


def test_datagrams_take_the_hop_delay_and_reach_only_neighbours():
    simulation = run(until=0)
    assert -4.85 <= arrivals(simulation, "b", "a")[0] <= -4.83
    assert not arrivals(simulation, "c", "a")


def test_copies_are_lost_and_duplicated_as_often_as_the_scenario_says():
    lossy = run(until=195, control=Control(150, 20, loss=0.25))
    doubled = run(until=195, control=Control(150, 20, duplicate=0.25))
    assert len(arrivals(lossy, "b", "a")) == pytest.approx(1500, rel=0.05)
    assert len(arrivals(doubled, "b", "a")) == pytest.approx(2500, rel=0.05)


def test_a_partition_is_silent_and_only_its_heal_is_signalled():
    simulation = run(Partition(1, ("a",)), Heal(3), until=5)
    assert not [t for t in arrivals(simulation, "b", "a") if 1.17 < t < 3.15]
    assert [survey.healed for survey in simulation.relay("b").surveys] == [set(), {"a"}]


def test_one_way_loss_spares_the_other_way():
    simulation = run(until=5, hazards=Hazards(losses=(OneWayLoss("a", "b", 0, 5, 1.0),)))
    assert arrivals(simulation, "b", "a")[-1] < 0.2
    assert arrivals(simulation, "a", "b")[-1] > 4.8


def test_a_paused_relay_gets_its_datagrams_and_requests_when_it_resumes():
    simulation = run(Pause(1, "a"), start(1.5), Resume(2, "a"), until=1.99)
    assert not simulation.relay("a").requests
    simulation.run_until(2.1)
    assert arrivals(simulation, "a", "b").count(pytest.approx(2)) >= 9
    assert simulation.grant("s").state is State.ACTIVE


def test_a_sender_stalls_itself_when_its_relay_goes_quiet_and_then_asks_afresh():
    simulation = run(start(0), Pause(1, "a"), Resume(6, "a"), until=7)
    first, stall, again = only(simulation.finish(), record.Rate)
    assert (stall.state, stall.version) == (State.STALLED, first.version)
    assert 1 + QUIET_S - KEEPALIVE_S <= stall.t <= 1 + QUIET_S
    assert (again.t, again.state, simulation.relay("a").requests[-1]) == (6, State.ACTIVE, Refresh("s", (1, 1)))


@pytest.mark.parametrize(
    ("power_cuts", "soonest", "latest"), [(False, 1, 1), (True, 1 + QUIET_S - KEEPALIVE_S, 1 + QUIET_S)]
)
def test_a_sender_notices_a_crash_at_once_but_a_power_cut_only_by_the_silence(power_cuts, soonest, latest):
    lines = run(start(0), Crash(1, "a"), until=5, hazards=Hazards(power_cuts=power_cuts)).finish()
    assert soonest <= only(lines, record.Rate)[-1].t <= latest


def test_requests_wait_their_turn_and_are_retried_through_a_crash():
    lines = run(Crash(0, "a"), start(1), Cap(2, "s", 500), Restart(5, "a"), until=6).finish()
    (started, capped), (first, second) = only(lines, record.Reply), only(lines, record.Request)
    assert first.t == 1 < 5 < started.t == second.t < capped.t


def test_unavailable_is_retried_with_the_first_wall_time_and_never_logged():
    simulation = run(start(1), until=0.5, hazards=Hazards(jumps=(ClockJump("a", 1.05, 3600),)))
    simulation.relay("a").unavailable = 2
    assert [line.result for line in only(simulation.finish(), record.Reply)] == ["ok"]
    requests = simulation.relay("a").requests
    assert [replace(each, waited_s=0, sender_time=requests[0].sender_time) for each in requests] == [requests[0]] * 3
    assert [each.sender_time - each.stream.asked_at for each in requests] == pytest.approx([0, 3600.1, 3600.2])
    assert [each.waited_s for each in requests] == pytest.approx([0, 0.1, 0.2])


def test_requests_for_a_refused_stream_are_dropped():
    lines = run(start(1, "unwanted"), Stop(2, "unwanted"), until=3).finish()
    assert [line.event for line in only(lines, record.Request)] == [0]


@pytest.mark.parametrize(("disk", "streams"), [("kept", {"early", "late"}), ("old", {"early"}), ("empty", set())])
def test_a_relay_restarts_with_the_disk_that_the_scenario_gives_it(disk, streams):
    simulation = run(start(1, "early"), start(12, "late"), Crash(15, "a"), Restart(28, "a", disk), until=29)
    assert simulation.relay("a").saved.keys() - {"incarnation"} == streams
    assert simulation.relay("b").trust_disk and not simulation.relay("a").trust_disk


def test_a_write_that_is_not_yet_synced_may_or_may_not_survive_a_crash():
    runs = [run(start(1), Crash(1.001, "a"), until=2, seed=seed) for seed in range(12)]
    assert {"s" in simulation.hosts["a"].disk.saved for simulation in runs} == {True, False}


def test_a_full_disk_fails_a_write_and_keeps_nothing_of_it():
    simulation = run(start(1), until=2, hazards=Hazards(disks=(DiskTrouble("a", 0, 5, DiskState.FULL),)))
    assert (simulation.relay("a").writes, simulation.hosts["a"].disk.saved) == ([False], {})


def test_a_stream_goes_to_an_address_behind_its_last_relay():
    assert run(start(1), until=2).relay("a").requests[0].stream.to == "c.lan"


def test_a_slow_processor_holds_back_its_outputs_and_takes_in_together_what_has_waited():
    simulation = run(start(1), until=5, hazards=Hazards(processors=(SlowProcessor("a", 0, 5, event_s=0.05),)))
    taken_in = [t for t in arrivals(simulation, "a", "b") if t > 0]
    assert len(set(taken_in)) < len(taken_in) / 2
    assert only(simulation.finish(), record.Reply)[0].t > 1.2


def test_work_that_makes_no_output_is_charged_by_its_calls_and_stalls_the_senders():
    class Plodder(Probe):
        def request(self, now, ticket, request):
            super().request(now, ticket, request)
            sum(1 for _ in range(20_000 if len(self.requests) == 2 else 0))

    hazards = Hazards(processors=(SlowProcessor("a", call_s=1e-4),))
    lines = Simulation(chain(start(1), Cap(3, "s", 500), duration_s=8), hazards, Plodder).finish()
    assert only(lines, record.Reply)[1].t == pytest.approx(5, abs=0.1)
    assert [line.state for line in only(lines, record.Rate)][:3] == [State.ACTIVE, State.STALLED, State.ACTIVE]


def test_the_record_has_listings_prices_and_costs_at_the_times_that_the_audit_expects():
    lines = run(start(1), Crash(3.5, "a"), Restart(5.5, "a"), until=0, duration_s=8).finish()
    assert [(line.t, line.relay) for line in only(lines, record.Listing)] == [(5.5, "a"), (8, "a")]
    assert [line.t for line in only(lines, record.Prices)] == [0, 1, 2, 3, 5.5, 6, 7]
    assert [(line.relay, line.syncs) for line in only(lines, record.Cost)] == [("a", 1), ("b", 0), ("c", 0)]
    assert lines[-1] == record.End(8)


@pytest.mark.parametrize("kind", [Write, Answer])
def test_a_watcher_can_crash_a_relay_before_an_output_takes_effect(kind):
    simulation = run(start(1), Stop(9, "s"), until=0)
    simulation.watch(lambda host, output: isinstance(output, kind) and simulation.add(Crash(simulation.now, host.name)))
    lines = simulation.finish()
    check(simulation.scenario)
    assert ("s" in simulation.hosts["a"].disk.saved) == (kind is Answer)
    assert not only(lines, record.Reply)
    assert isinstance(simulation.scenario.events[only(lines, record.Fault)[0].event], Crash)


@pytest.mark.parametrize("control", [Control(150, 20, 0.05, 0.05), Control(150, 0), Control(0, 0), Control(0, 9)])
def test_the_record_is_the_same_on_any_number_of_cores(control):
    relays = "abcdefghijklmnop"
    faults = [start(1), Pause(2, "a"), Partition(3, ("d", "e")), Resume(5, "a"), *(Crash(9, name) for name in relays)]
    scenario = chain(*faults, relays=relays, duration_s=10, control=control)
    records = {record.encode(simulate(scenario, jobs, make_relay=Probe)) for jobs in (1, 2, 3)}
    assert records == {record.encode(Simulation(scenario, make_relay=Probe).finish())}


def test_a_worker_that_fails_says_at_which_relay_and_when():
    class Broken(Probe):
        def request(self, now, ticket, request):
            raise KeyError("planted")

    with pytest.raises(ShardError, match=r"planted'\s+at relay a, 1.000000 s"):
        simulate(chain(start(1), relays="abcdefgh"), 2, make_relay=Broken)
