"""How often does a guard raise blindly while a conflict changes hands and the news of the rival is lost?

    PYTHONPATH=. python journal/experiments/hidden_news.py bench|mute|race|bystander RIVALS_LOSS OWN_LOSS SEED RUNS

The losses are the shares of the datagrams with facts that are lost between the two links, and between the two ends of
one link. All other datagrams arrive. `bench` counts the runs in which a budget is usable while its guard does not see
the rival's. `race` has two starts race in the simulator, and counts the runs with an overload or a squeezed start.
`bystander` counts those in which the guard of a third link loses sight of the conflict between the other two.
`mute` is like `bench`, but loses every datagram between the links, for less than it takes to be thought dead.
"""

import sys
from itertools import accumulate, pairwise
from multiprocessing import Pool
from random import Random

from airfare.protocol.transport.datagram import message_in
from airfare.protocol.wire import tag_of
from airfare_lab.scenario import Hearing
from tests.protocol.meshes import link, start
from tests.protocol.old_core.linkstate.bench import Bench, entries
from tests.protocol.old_core.linkstate.test_budget import PAIRS, rivals
from tests.protocol.test_reservations import Adversary, race

TEST, RIVALS_LOSS, OWN_LOSS, FIRST_SEED, RUNS = sys.argv[1], *map(float, sys.argv[2:4]), *map(int, sys.argv[4:])


def is_lost(rng, writer, reader, message):
    return bool(entries(message)) and rng.random() < (OWN_LOSS if writer.lower() == reader.lower() else RIVALS_LOSS)


def on_the_bench(seed):
    rng = Random(seed)
    pair = rng.choice(PAIRS)
    bench, ours, theirs = rivals(pair)
    theirs.announce(500)
    bench.wait(rng.choice([0, 0, 1]))
    bench.lost = lambda way, message: way != "bB" and is_lost(rng, *way, message)
    bench.wait(0.1)  # so the rival's budget is the first to be in both advertisements
    bench.lost = lambda way, message: is_lost(rng, *way, message)
    ours.announce(500)
    blind = []
    for _ in range(rng.randint(1, 8)):
        bench.wait(rng.choice([0.02, 0.3, 0.3, 0.9, 1.9, 2.5]), lambda: blind.append(is_blind(bench, ours)))
        before, pair = pair, rng.choice([each for each in PAIRS if each != pair])
        bench.toggle_hearing(before, pair)
    bench.wait(3, lambda: blind.append(is_blind(bench, ours)))
    return any(blind)


def while_mute(seed):
    rng = Random(seed)
    bench, ours, theirs = rivals()
    bench.lost = lambda way, message: way[0].lower() != way[1].lower() or is_lost(rng, *way, message)
    theirs.announce(500)
    bench.wait(3)
    left_s, blind, pair = dict.fromkeys(PAIRS, 1.0), [], None
    while choices := [each for each in PAIRS if each != pair and left_s[each] > 0.1]:
        before, pair = pair, rng.choice(choices)
        bench.toggle_hearing(*filter(None, (before, pair)))
        if before is None:
            ours.announce(500)
        contact_s = min(rng.choice([0.02, 0.1, 0.3, 0.4, 0.6]), round(left_s[pair], 2))
        left_s[pair] -= contact_s
        bench.wait(contact_s, lambda: blind.append(ours.usable == 500 and is_blind(bench, ours)))
    return any(blind)


def is_blind(bench, ours):
    return ours.usable and bench.sees("a", "bB") != 500


def as_a_bystander(seed):
    rng = Random(seed)
    pair = rng.choice(PAIRS)
    bench = Bench(["aA", "bB", "cC"], [pair, rng.choice("cC") + rng.choice("aA"), rng.choice("cC") + rng.choice("bB")])
    *_, ours = (bench.open(ends, 500) for ends in ("aA", "bB", "cC"))
    bench.wait(1)
    bench.lost = lambda way, message: is_lost(rng, *way, message)
    blind = []
    for _ in range(3):
        before, pair = pair, rng.choice([each for each in PAIRS if each != pair])
        bench.toggle_hearing(before, pair)
        bench.wait(rng.choice([0.3, 2.5, 2.5]), lambda: blind.append(ours.usable and not sees_the_conflict(bench)))
    return any(blind)


def sees_the_conflict(bench):
    hearing = bench.linkstate("c").hearing
    pairs = (map(tag_of, ends) for pair in PAIRS for ends in (pair, pair[::-1]))
    return any(one in hearing and other in hearing[one].hears for one, other in pairs)


class Censor(Adversary):
    def delays(self, now, writer, reader, datagram):
        lost = now > 2 and is_lost(self._rng, writer, reader, message_in(datagram))
        return [] if lost else super().delays(now, writer, reader, datagram)


def in_a_race(seed):
    rng = Random(seed)
    spans = {pair: [] for pair in PAIRS}
    for span in pairwise([0, *accumulate((round(rng.uniform(0.1, 1.5), 1) for _ in range(12)), initial=2.5), 30]):
        spans[rng.choice(PAIRS)].append(span)
    hears = [Hearing(*pair, 1, tuple(each)) for pair, each in spans.items()]
    starts = [start(rng.uniform(2.5, 4), pair, pair, "half") for pair in ("aA", "bB")]
    try:
        race(seed, [link(pair, 0.9) for pair in ("aA", "bB")], hears, starts, 10, Censor)
    except AssertionError:
        return True
    return False


if __name__ == "__main__":
    seeds = range(FIRST_SEED, FIRST_SEED + RUNS)
    with Pool(4) as pool:
        tests = {"bench": on_the_bench, "mute": while_mute, "bystander": as_a_bystander, "race": in_a_race}
        wrong = pool.map(tests[TEST], seeds)
    failed = [seed for seed, is_wrong in zip(seeds, wrong, strict=True) if is_wrong]
    print(f"{len(failed)} of {RUNS} went wrong: {failed[:10]}")
