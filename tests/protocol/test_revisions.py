"""A sender changes its stream's ladder and weight in place."""

from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from airfare.model import stream
from airfare.model.stream import NEW_NUMBER, Grant, Result, Revise, State, Why
from airfare.protocol.ledger.book import Book
from airfare_lab.scenario import Crash, Heal, Partition, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.hazards import DiskState, DiskTrouble, Hazards
from tests.protocol.meshes import ask, chain, link, mesh, start, wait

LIGHT, HEAVY = ((500, 55.0), (1000, 70.0)), ((1500, 60.0), (3000, 80.0))
LADDERS = {"light": LIGHT, "heavy": HEAVY, "flat": ((500, 50.0),)}


def running(*events, mbps=40, hops="abc", ladder="light", **more):
    """Each link has a channel of its own, and the last has that capacity. w is the home's second replica."""
    *first, last = (link(hops[n : n + 2], channel=n + 1) for n in range(len(hops) - 1))
    links = [*first, link((last.a, last.b), mbps, channel=last.channel), link("aw", channel=20)]
    starts = start(1, hops[0] + hops[-1], ladder=ladder)
    simulation = Simulation(mesh(links, starts, *events, ladders=LADDERS, duration_s=200, **more))
    simulation.run_until(15)
    return simulation


def grants_of(simulation, *names):
    """Returns a list that fills with those streams' grants."""
    grants, names = [], names or ["s"]
    simulation.watch(lambda _, output: isinstance(output, Grant) and output.stream in names and grants.append(output))
    return grants


def revise(simulation, ladder, weight=1.0, name="s"):
    return ask(simulation, "a", Revise(name, ladder, weight))


def numbered(simulation, ladder):
    request = Revise("s", ladder, 1.0, NEW_NUMBER)
    return replace(request, number=ask(simulation, "a", request).number)


def listed(simulation, name="s"):
    return simulation.relay("a").session(name)


@pytest.mark.parametrize("hops", ["ab", "abc", "abcdefgh"])
@pytest.mark.parametrize(("before", "after"), [("light", HEAVY), ("heavy", LIGHT), ("flat", LIGHT)])
def test_a_stream_changes_its_ladder_with_no_pause_and_keeps_its_name_and_rank(hops, before, after):
    simulation = running(hops=hops, ladder=before)
    first, grants = listed(simulation).stream, grants_of(simulation)
    reply = revise(simulation, after, 2.0)
    assert (reply.result, reply.grant.kbps in dict(after)) == (Result.OK, True)
    since = len(grants)
    wait(simulation, 10)
    assert listed(simulation).stream == replace(first, ladder=after, weight=2.0)
    assert {grant.state for grant in grants} == {State.ACTIVE}
    assert {grant.kbps for grant in grants[since:]} <= dict(after).keys()
    assert simulation.grant("s").kbps == after[-1][0]
    assert len(simulation.relay("a")._roles.transit) == 1


@pytest.mark.parametrize(("mbps", "least_kbps"), [(4.3, 1500), (40, 3000)], ids=["a full link", "an idle one"])
def test_a_new_weight_costs_a_neighbour_no_layer_and_the_stream_none_unless_its_link_is_full(mbps, least_kbps):
    simulation = running(start(1, "bc", "other", "light"), mbps=mbps, ladder="heavy")
    wait(simulation, 20)
    grants = grants_of(simulation, "s", "other")
    assert revise(simulation, HEAVY, 1.5).result is Result.OK
    wait(simulation, 4)
    assert {grant.stream for grant in grants} == {"s"}
    assert (min(grant.kbps for grant in grants) >= least_kbps, grants[-1].kbps) == (True, 3000)


def test_a_higher_base_layer_needs_room_only_for_what_it_adds():
    simulation = running(mbps=1.7)
    assert revise(simulation, HEAVY).grant.kbps == 1500


def test_a_higher_base_layer_takes_the_upper_layers_of_others_but_evicts_nobody():
    simulation = running(start(5, "bc", "younger", "light"), mbps=2.3)
    younger = grants_of(simulation, "younger")
    refused = revise(simulation, ((2000, 60.0),))
    assert (refused.result, refused.cause.why, refused.cause.relay) == (Result.REFUSED, Why.FULL, "b")
    assert (listed(simulation).stream.ladder, simulation.grant("s").kbps) == (LIGHT, 1000)
    assert revise(simulation, HEAVY).grant.kbps == 1500
    assert {grant.state for grant in younger} == {State.ACTIVE}
    assert simulation.grant("younger").kbps == 500


def test_a_higher_base_layer_keeps_its_seat_and_a_lower_one_gives_it_back():
    simulation = running(start(25, "bc", "refused", "flat"), start(50, "bc", "admitted", "flat"), mbps=1.7)
    revise(simulation, HEAVY)
    simulation.run_until(40)
    revise(simulation, LIGHT)
    simulation.run_until(60)
    assert [each.stream.name for each in simulation.relay("b").sessions()] == ["admitted"]


def test_a_revised_stream_is_still_kept_before_a_younger_one():
    simulation = running(start(5, "bc", "younger", "heavy"), mbps=((0, 10), (30, 2)))
    revise(simulation, HEAVY)
    simulation.run_until(40)
    assert [simulation.grant(name).state for name in ("s", "younger")] == [State.ACTIVE, State.PREEMPTED]


def test_a_preempted_stream_runs_again_with_a_base_layer_that_fits():
    simulation = running(mbps=((0, 10), (10, 1)), ladder="heavy")
    assert simulation.grant("s").state is State.PREEMPTED
    assert revise(simulation, LIGHT).result is Result.OK
    wait(simulation, 5)
    assert simulation.grant("s").kbps == 500


def test_a_stalled_stream_can_lower_its_base_layer_but_not_raise_it():
    simulation = running(Crash(10, "c"), Restart(40, "c"), ladder="heavy")
    assert revise(simulation, LIGHT).grant.state is State.STALLED
    reply = revise(simulation, HEAVY)
    assert (reply.result, reply.cause.why) == (Result.REFUSED, Why.UNREACHABLE)
    simulation.run_until(55)
    assert simulation.grant("s").kbps == 1000


def test_a_cap_stays_and_neither_it_nor_a_base_layer_can_pass_the_other():
    simulation = running()
    ask(simulation, "a", stream.Cap("s", 1200))
    assert revise(simulation, HEAVY).result is Result.INVALID
    ask(simulation, "a", stream.Cap("s", 2000))
    assert revise(simulation, HEAVY).result is Result.OK
    assert ask(simulation, "a", stream.Cap("s", 1200)).result is Result.INVALID
    wait(simulation, 10)
    assert (listed(simulation).cap, simulation.grant("s").kbps) == (2000, 1500)


@pytest.mark.parametrize("is_cap_confirmed", [False, True])
def test_a_change_that_got_no_answer_gives_way_to_a_confirmed_one_when_the_only_replica_that_has_it_is_back(
    is_cap_confirmed, monkeypatch
):
    def cut_off_and_write(*arguments, **fields):
        monkeypatch.undo()
        simulation.add(Partition(simulation.now, ("a", "w")))
        write(*arguments, **fields)

    write = Book._write_terms
    monkeypatch.setattr(Book, "_write_terms", cut_off_and_write)
    links = [link("ab"), *(link(f"a{name}", channel=n) for n, name in enumerate("wxy", 2))]
    faults = Crash(17, "a"), Crash(17, "w"), Heal(18), Restart(19, "a"), Restart(40, "w")
    scenario = mesh(links, start(1, "ab", ladder="light"), *faults, ladders=LADDERS, duration_s=60)
    simulation = Simulation(scenario, Hazards(disks=(DiskTrouble("a", 14, 18, DiskState.FULL),)))
    changes = stream.Cap("s", 1200), Revise("s", HEAVY, 1.0)
    unanswered, confirmed = reversed(changes) if is_cap_confirmed else changes
    simulation.run_until(15)
    simulation.hosts["a"].ask(unanswered, lambda _: None)
    simulation.run_until(30)
    assert (listed(simulation).stream.ladder, listed(simulation).cap) == (LIGHT, None)
    assert ask(simulation, "a", confirmed).result is Result.OK
    simulation.run_until(50)
    assert simulation.relay("a").status().salvaged == ("s",)
    found = listed(simulation).stream.ladder, listed(simulation).cap, simulation.grant("s").kbps
    assert found == ((LIGHT, 1200, 1000) if is_cap_confirmed else (HEAVY, None, 3000))


def test_a_late_copy_of_a_revision_undoes_neither_its_refusal_nor_a_later_revision():
    simulation = running(mbps=((0, 1.2), (30, 10)))
    assert ask(simulation, "a", refused := numbered(simulation, HEAVY)).result is Result.REFUSED
    simulation.run_until(40)
    assert ask(simulation, "a", refused).result is Result.NUMBERED
    assert ask(simulation, "a", earlier := numbered(simulation, HEAVY)).result is Result.OK
    assert ask(simulation, "a", earlier).result is Result.OK
    revise(simulation, LIGHT)
    assert ask(simulation, "a", earlier).result is Result.NUMBERED
    assert listed(simulation).stream.ladder == LIGHT


def test_a_start_can_be_repeated_with_its_first_terms_or_its_present_ones_and_changes_nothing():
    simulation = running()
    first = listed(simulation).stream
    revise(simulation, HEAVY)
    for terms in first, listed(simulation).stream:
        assert ask(simulation, "a", stream.Start(terms)).result is Result.OK
    assert listed(simulation).stream.ladder == HEAVY


def test_a_stop_ends_a_revision_that_is_being_judged_and_frees_both_paths():
    simulation, replies = running(hops="abcdef"), []
    simulation.hosts["a"].ask(Revise("s", HEAVY, 1.0), replies.append)
    wait(simulation, 0.3)
    ask(simulation, "a", stream.Stop("s"))
    wait(simulation, 5)
    assert [reply.result for reply in replies] == [Result.GONE]
    assert [len(simulation.relay(name)._roles.transit) for name in "abcdef"] == [0] * 6


@pytest.mark.parametrize("disk", ["kept", "empty", "old"])
def test_a_confirmed_revision_survives_its_homes_crash(disk):
    simulation = running()
    revise(simulation, HEAVY, 3.0)
    simulation.add(Crash(simulation.now, "a"), Restart(simulation.now + 1, "a", disk))
    wait(simulation, 25)
    terms = listed(simulation).stream
    assert (terms.ladder, terms.weight, simulation.grant("s").kbps) == (HEAVY, 3.0, 3000)


@pytest.mark.parametrize("after_s", [0.1, 0.5, 0.9, 1.1, 1.3, 1.6])
@pytest.mark.parametrize("relay", "ab")
@pytest.mark.parametrize(("off", "on"), [(Crash, Restart), (Pause, Resume)])
@pytest.mark.parametrize(("mbps", "ladder"), [(10, HEAVY), (1.2, LIGHT)], ids=["fits", "does not fit"])
def test_a_revision_that_a_fault_interrupts_is_repeated_until_its_answer_is_true(after_s, relay, off, on, mbps, ladder):
    simulation = running(mbps=mbps)
    request = numbered(simulation, HEAVY)
    simulation.hosts["a"].ask(request, lambda _: None)
    simulation.add(off(simulation.now + after_s, relay), on(simulation.now + 4, relay))
    wait(simulation, 5)
    while (reply := ask(simulation, "a", request)).result in (Result.UNAVAILABLE, Result.NUMBERED):
        request = replace(request, number=reply.number or request.number)
        wait(simulation, 0.25)
    assert reply.result is (Result.OK if ladder is HEAVY else Result.REFUSED)
    wait(simulation, 20)
    assert (listed(simulation).stream.ladder, simulation.grant("s").kbps) == (ladder, ladder[-1][0])


def test_a_revision_gets_no_ok_and_no_grant_until_a_replica_has_it():
    simulation = running(ladder="heavy")
    grants = grants_of(simulation)
    simulation.add(Partition(simulation.now, ("a",)))
    replies = []
    simulation.hosts["a"].ask(Revise("s", LIGHT, 1.0), replies.append)
    wait(simulation, 11)
    assert [reply.result for reply in replies] == [Result.UNAVAILABLE]
    assert listed(simulation).stream.ladder == HEAVY
    assert not {grant.kbps for grant in grants} & dict(LIGHT).keys()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_many_revisions_and_starts_at_once_overload_no_group_and_pause_no_stream(seed):
    """Every stream crosses two links on one channel, whose airtime carries 5,700 kbps of such streams."""

    def check(_, output):
        if isinstance(output, Grant):
            assert output.state is State.ACTIVE
            kbps[output.stream] = output.kbps
            assert sum(kbps.values()) <= 5700

    def revise_again(name, previous=None, reply=None):
        if reply and reply.result is Result.OK:
            confirmed[name] = previous
        results.add(reply and reply.result)
        if simulation.now < 70:
            base = rng.choice([300, 500, 1000, 1500, 2500])
            ladder = tuple((base * n, 50.0 + 10 * n) for n in range(1, rng.randint(2, 4)))
            ask_now = partial(simulation.hosts[name[0]].ask, Revise(name, ladder, rng.choice([1.0, 2.0])))
            simulation.at(simulation.now + rng.uniform(0, 3), lambda: ask_now(partial(revise_again, name, ladder)))

    rng, kbps, confirmed, results, names = Random(seed), {}, {}, set(), ["a1", "a2", "c1", "c2", "c3"]
    starts = [start(1, "ac" if name[0] == "a" else "ca", name, "light") for name in names]
    starts += [start(t, "ac", f"late{t}", "flat") for t in (30, 45)]
    simulation = Simulation(mesh(chain("abc", 12), *starts, ladders=LADDERS, duration_s=100, seed=seed))
    simulation.run_until(15)
    simulation.watch(check)
    for name in names:
        revise_again(name)
    simulation.run_until(95)
    assert results >= {Result.OK, Result.REFUSED} and Result.UNAVAILABLE not in results
    assert {name: simulation.relay(name[0]).session(name).stream.ladder for name in confirmed} == confirmed
