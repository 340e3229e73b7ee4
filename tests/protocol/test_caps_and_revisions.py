"""Caps, revisions and faults arrive while a revision is under way. `python -m` with two seeds plays a range of them."""

import sys
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from airfare.model.stream import NEW_NUMBER, Cap, Grant, Refresh, Result, Revise, State, Why
from airfare.protocol.ledger.book import Book
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import ask, link, mesh, start, wait
from tests.protocol.test_revisions import HEAVY, LADDERS, LIGHT, grants_of, listed, running

HOPS = "ab", "bc", "cd", "de", "ef", "fg", "gh"
GAPS_S = [0, 0.1, 0.3, 0.5, 0.8, 1.1, 1.4]


def insist(simulation, home, request, on_answer):
    """Repeats a request until it has a final answer, as a sender does."""

    def answered(reply):
        if not answers:
            answers.append(reply)
            if reply is None or reply.result is Result.UNAVAILABLE:
                simulation.at(simulation.now + 0.25, partial(insist, simulation, home, request, on_answer))
            elif reply.result is Result.NUMBERED:
                insist(simulation, home, replace(request, number=reply.number), on_answer)
            else:
                on_answer(reply)

    answers = []
    simulation.hosts[home].ask(request, answered)
    simulation.at(simulation.now + 10.1, partial(answered, None))


def race(simulation, first, gap_s, second):
    """Returns the results of two requests to a."""
    results = {}
    simulation.hosts["a"].ask(first, lambda reply: results.update(first=reply.result))
    wait(simulation, gap_s)
    simulation.hosts["a"].ask(second, lambda reply: results.update(second=reply.result))
    wait(simulation, 10)
    return results["first"], results["second"]


@pytest.mark.parametrize("gap_s", GAPS_S)
def test_a_cap_between_the_new_and_the_old_base_layer_does_not_pause_the_stream(gap_s):
    simulation = running(ladder="heavy")
    grants = grants_of(simulation)
    assert race(simulation, Revise("s", LIGHT, 1.0), gap_s, Cap("s", 700)) == (Result.OK, Result.OK)
    assert ({grant.state for grant in grants}, grants[-1].kbps) == ({State.ACTIVE}, 500)


@pytest.mark.parametrize("gap_s", GAPS_S)
def test_of_a_higher_base_layer_and_a_cap_below_it_exactly_one_is_invalid(gap_s):
    simulation = running()
    assert set(race(simulation, Revise("s", HEAVY, 1.0), gap_s, Cap("s", 700))) == {Result.OK, Result.INVALID}
    assert ask(simulation, "a", Revise("s", LIGHT, 2.0)).result is Result.OK


@pytest.mark.parametrize("gap_s", [0, 0.1, 0.5])
def test_a_stream_that_is_revised_as_a_fade_preempts_it_is_told_that_cause(gap_s):
    fading = [link(ends, ((0, 10), (20, 1)) if ends == "de" else 40, channel=n) for n, ends in enumerate(HOPS, 1)]
    simulation = Simulation(mesh(fading, start(1, "ah", ladder="heavy"), ladders=LADDERS))
    simulation.run_until(15)
    grants = grants_of(simulation)
    simulation.run_until(20 + gap_s)
    assert ask(simulation, "a", Revise("s", HEAVY, 2.0)).result is Result.OK
    wait(simulation, 8)
    assert {(grant.state, grant.cause.why) for grant in grants if not grant.kbps} == {(State.PREEMPTED, Why.FULL)}


@pytest.mark.parametrize(("off", "on"), [(Pause, Resume), (Crash, Restart)])
@pytest.mark.parametrize("rival", "ab", ids=["at the same home", "at another"])
@pytest.mark.parametrize("after_s", [0.01, 0.2])
def test_a_revision_that_is_being_saved_keeps_its_seat_while_its_home_is_away(after_s, rival, off, on, monkeypatch):
    def write_and_go_away(*arguments, **fields):
        monkeypatch.undo()
        simulation.add(off(simulation.now + after_s, "a"), on(simulation.now + 3, "a"))
        simulation.at(simulation.now + 2.9, partial(insist, simulation, rival, second, replies.append))
        write(*arguments, **fields)

    simulation = running(start(2, rival + "c", "rival", "light"), start(3, "bc", "third", "light"), mbps=3.2)
    second, replies, third = Revise("rival", HEAVY, 1.0, NEW_NUMBER), [], grants_of(simulation, "third")
    second = replace(second, number=ask(simulation, rival, second).number)
    write = Book._write_terms
    monkeypatch.setattr(Book, "_write_terms", write_and_go_away)
    insist(simulation, "a", Revise("s", HEAVY, 1.0, NEW_NUMBER), replies.append)
    wait(simulation, 30)
    assert sorted(reply.result for reply in replies) == [Result.OK, Result.REFUSED]
    assert {grant.state for grant in third} <= {State.ACTIVE}


@pytest.mark.parametrize("revised_at", [18.5, 19.5, 20, 21])
def test_a_change_of_route_does_not_let_a_higher_base_layer_in_that_fits_on_neither(revised_at):
    """The stream moves from b to x. Both ways end with the link from c to d, which has no room for the revision."""
    ways = [link("ab", ((0, 40), (20, 0)), channel=1), link("bc", channel=2), link("ax", cost=2, channel=3)]
    links = [*ways, link("xc", channel=4), link("cd", 1.9, channel=5), link("aw", channel=6)]
    starts = start(1, "ad", ladder="light"), start(2, "cd", "other", "light")
    simulation, replies = Simulation(mesh(links, *starts, ladders=LADDERS, reroute_s=1, duration_s=60)), []
    simulation.run_until(revised_at)
    other = grants_of(simulation, "other")
    insist(simulation, "a", Revise("s", HEAVY, 1.0, NEW_NUMBER), replies.append)
    wait(simulation, 25)
    assert ([reply.result for reply in replies], listed(simulation).stream.ladder) == ([Result.REFUSED], LIGHT)
    assert {grant.state for grant in other} <= {State.ACTIVE}


NO_PROOF = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a disk does not show that it was confirmed")


@pytest.mark.parametrize("keeper", ["a receipt", pytest.param("a disk", marks=NO_PROOF)])
def test_a_confirmed_cap_that_returns_overrules_a_higher_base_layer(keeper):
    simulation = running()
    backups = simulation.back_up("abw")
    receipt = ask(simulation, "a", Cap("s", 700)).grant.receipt
    later = simulation.back_up("w")
    simulation.hosts["a"].senders.pop("s").lose()
    simulation.add(*(event for name in "abw" for event in (Crash(20, name), Restart(21, name))))
    simulation.run_until(20.5)
    simulation.restore(backups)
    simulation.run_until(35)
    assert ask(simulation, "a", Revise("s", HEAVY, 1.0)).result is Result.OK
    if keeper == "a receipt":
        assert ask(simulation, "a", Refresh("s", receipt=receipt)).grant.kbps <= 700
    else:
        simulation.add(Crash(45, "w"), Restart(46, "w"))
        simulation.run_until(45.5)
        simulation.restore(later)
    wait(simulation, 10)
    found = listed(simulation)
    assert (found.cap, found.stream.ladder, found.grant.kbps) == (700, LIGHT, 500)


class Storm:
    """Each stream of a chain has one caller that revises it and one that caps it. No capacity ever changes."""

    def __init__(self, seed):
        self.rng = rng = Random(seed)
        relays, self.has_faults = "abcde"[: rng.randint(3, 5)], seed % 2 == 1
        hops = range(len(relays) - 1)
        links = [link(relays[n : n + 2], rng.choice([5, 8]), channel=rng.choice([n + 1, 9])) for n in hops]
        self.ends = {f"s{n}": "".join(rng.sample(relays, 2)) for n in range(4)}
        events = [start(1, ends, name, "flat") for name, ends in self.ends.items()]
        for t in (18, 34) if self.has_faults else ():
            (off, on), relay = rng.choice([(Crash, Restart), (Pause, Resume)]), rng.choice(relays)
            events += [off(t := t + 4 * rng.random(), relay), on(t + rng.uniform(0.5, 5), relay)]
        control = Control(rng.choice([10, 150]), 20)
        self.simulation = Simulation(mesh(links, *events, ladders=LADDERS, duration_s=80, seed=seed, control=control))
        self.most_kbps, self.confirmed, self.open = {}, {}, set()

    def play(self):
        self.simulation.run_until(12)
        self.simulation.watch(self.check)
        for name in self.ends:
            self.send(name, Cap)
            self.send(name, Revise)
        self.simulation.run_until(75)
        assert not self.open, "a request never gets its answer"
        for name, ends in self.ends.items():
            found = self.simulation.relay(ends[0]).session(name)
            assert found.grant.state is State.ACTIVE
            assert found.cap == self.confirmed.get((name, Cap), Cap(name, None)).kbps
            assert (name, Revise) not in self.confirmed or self.confirmed[name, Revise].asks_for(found.stream)

    def check(self, _, grant):
        if isinstance(grant, Grant):
            assert grant.state is State.ACTIVE or (self.has_faults and grant.state is State.STALLED), grant
            assert grant.kbps <= self.most_kbps.get(grant.stream, grant.kbps), "a confirmed cap is exceeded"

    def send(self, name, kind):
        rng, base = self.rng, self.rng.choice([300, 500, 800, 1200, 2000])
        ladder = tuple((base * n, 50.0 + 10 * n) for n in range(1, rng.randint(2, 4)))
        request = Cap(name, base + 100) if kind is Cap else Revise(name, ladder, rng.choice([1.0, 2.0]))
        if kind is Cap and name in self.most_kbps:
            self.most_kbps[name] = max(self.most_kbps[name], request.kbps)
        self.open.add((name, kind))
        insist(self.simulation, self.ends[name][0], replace(request, number=NEW_NUMBER), partial(self.hear, request))

    def hear(self, request, reply):
        name, kind, now = request.stream, type(request), self.simulation.now
        self.open.remove((name, kind))
        if reply.result is Result.OK:
            self.confirmed[name, kind] = request
            if kind is Cap:
                self.most_kbps[name] = request.kbps
        if now < 45:
            self.simulation.at(now + self.rng.uniform(0, 2), partial(self.send, name, kind))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_a_storm_of_caps_and_revisions_preempts_nobody_exceeds_no_cap_and_gets_every_answer(seed):
    Storm(seed).play()


if __name__ == "__main__":
    for each in range(int(sys.argv[1]), int(sys.argv[2])):
        storm = Storm(each)
        try:
            storm.play()
        except AssertionError as wrong:
            print(f"WRONG in {each} at {storm.simulation.now:.2f} s: {wrong}", flush=True)
