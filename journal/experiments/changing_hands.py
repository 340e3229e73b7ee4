"""How often do two guards both take the same air while their conflict passes from one pair of relays to another?

    PYTHONPATH=. python journal/experiments/changing_hands.py SHORTEST_S LONGEST_S LOSS RUNS

Both announce a budget for which there is room only once, and each commits as soon as it sees no reason not to.
"""

import sys
from random import Random
from statistics import median

from airfare.protocol.linkstate.groups import groups_around
from airfare.protocol.ports import Send
from tests.protocol.old_core.linkstate.bench import Bench

STEP_S = 0.02
HOP_STEPS = 9
READING_STEPS = 5
PAIRS = ("ab", "aB", "Ab", "AB")


def sees_rival(bench, budget, ends, rival):
    linkstate = bench.linkstate(ends[0])
    links = [link for link, facts in linkstate.links.items() if facts.capacity and facts.budget]
    hears = {relay: fact.hears for relay, fact in linkstate.hearing.items()}
    return any(rival.id in group for group in groups_around([budget.id], links, hears))


def run(seed, shortest_s, longest_s, loss):
    """Returns how many guards committed, and how long the slower one's round took."""
    rng, bench = Random(seed), Bench(["aA", "bB"], [])
    links, in_flight = set(bench.hears), {}
    opens_at = {"aA": 150, "bB": 150 + rng.randrange(20)}
    budgets, committed, took = {}, set(), {}
    pair, change_at = None, 0
    for step in range(550):
        bench.now += STEP_S
        if step * STEP_S >= change_at:
            pair = rng.choice([each for each in PAIRS if each != pair])
            change_at += rng.uniform(shortest_s, longest_s)
            bench.hears = links | {frozenset(pair)}
        if step % READING_STEPS == 0:
            bench.survey()
        for to, datagram in in_flight.pop(step, ()):
            bench.relays[to].receive(bench.now, datagram)
        for name, relay in bench.relays.items():
            for send in [output for output in relay.poll(bench.now) if isinstance(output, Send)]:
                heard = [to for to in send.to if frozenset(name + to) in bench.hears and rng.random() >= loss]
                in_flight.setdefault(step + HOP_STEPS, []).extend((to, send.datagram) for to in heard)
        for ends, other in (("aA", "bB"), ("bB", "aA")):
            if step == opens_at[ends]:
                budgets[ends] = bench.open(ends)
            if budget := budgets.get(ends):
                budget.announce(9000)
                if budget.usable:
                    took.setdefault(ends, (step - opens_at[ends]) * STEP_S)
                    if other not in budgets or not sees_rival(bench, budget, ends, budgets[other]):
                        committed.add(ends)
    return len(committed), max(took.get(ends, float("inf")) for ends in opens_at)


if __name__ == "__main__":
    *air, runs = map(float, sys.argv[1:])
    commits, rounds = zip(*(run(seed, *air) for seed in range(int(runs))), strict=True)
    print(
        f"both committed in {commits.count(2)} of {runs:.0f}; rounds {median(rounds):.2f} s, at most {max(rounds):.2f}"
    )
