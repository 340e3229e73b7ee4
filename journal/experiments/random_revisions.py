"""Random revisions on random small meshes with fades and crashes; checks rates against ladders and groups."""

import sys
from collections import Counter
from multiprocessing import Pool
from random import Random

from msgspec.structs import replace

from airfare.model.stream import Grant, Result, Revise, State
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, start
from tests.protocol.test_revisions import LADDERS, LIGHT


def one(seed):
    rng = Random(seed)
    names = "abcdefg"[: rng.randint(3, 7)]
    faulty = seed % 2
    chan = [rng.choice([1, 2, 3]) * 10 + i // 2 for i in range(len(names) - 1)] if rng.random() < 0.6 else [1] * 9
    caps = [rng.choice([6, 10, 16]) for _ in chan]
    links = [link(names[i : i + 2], caps[i], channel=chan[i]) for i in range(len(names) - 1)]
    ends = {f"s{n}": "".join(rng.sample(names, 2)) for n in range(6)}
    events = [start(rng.choice([1, 1, 1, rng.uniform(15, 60)]), e, n, "light") for n, e in ends.items()]
    for t in (20, 38, 55) if faulty else ():
        off, on = rng.choice([(Crash, Restart), (Pause, Resume)])
        r = rng.choice(names)
        t += rng.random() * 5
        events += [off(t, r), on(t + rng.uniform(0.5, 8), r)]
    sim = Simulation(
        mesh(
            links,
            *events,
            ladders=LADDERS,
            duration_s=130,
            seed=seed,
            control=Control(rng.choice([10, 150]), 20, rng.choice([0, 0.03])),
        )
    )
    tally, kbps, may, confirmed = Counter(), {}, {n: [LIGHT] for n in ends}, {}

    def check(_, o):
        if not isinstance(o, Grant):
            return
        assert faulty or o.state is State.ACTIVE, ("paused", o.state)
        assert not o.kbps or any(o.kbps in dict(each) for each in may[o.stream]), "off ladder"
        kbps[o.stream] = o.kbps
        if faulty:
            return
        load = [
            sum(k for n, k in kbps.items() if min(ends[n]) <= names[i] < max(ends[n])) / caps[i] / 1000
            for i in range(len(names) - 1)
        ]
        for i in range(len(load)):
            group = [j for j in range(i, min(i + 2, len(load))) if chan[j] == chan[i]]
            assert sum(load[j] for j in group) <= 0.9501, "overload"

    def put(name, request, tries=0):
        def answered(reply):
            if done:
                return
            done.append(1)
            tally[reply.result.name] += 1
            if reply.result in (Result.UNAVAILABLE, Result.NUMBERED):
                return sim.at(
                    sim.now + (reply.result is Result.UNAVAILABLE) * 0.25,
                    lambda: put(name, replace(request, number=reply.number or request.number)),
                )
            may[name] = [request.ladder] if reply.result is Result.OK else may[name][:1]
            confirmed[name] = may[name][0]
            sim.at(sim.now + rng.uniform(0, 3), lambda: again(name))

        done = []
        sim.hosts[ends[name][0]].ask(request, answered)

        def lost():
            if not done:
                assert faulty, "no answer"
                done.append(1)
                put(name, request)

        sim.at(sim.now + 10.1, lost)

    def again(name):
        if sim.now < 75:
            base = rng.choice([300, 500, 1000, 1500, 2500])
            ladder = tuple((base * n + rng.randrange(9), 50.0 + 10 * n) for n in range(1, rng.randint(2, 4)))
            may[name] = may[name] + [ladder]
            put(name, Revise(name, ladder, rng.choice([1.0, 2.0]), (0, 0)))

    try:
        sim.watch(check)
        sim.run_until(12)
        for n in ends:
            again(n)
        sim.run_until(125)
        for n, ladder in confirmed.items():
            if s := sim.relay(ends[n][0]).session(n):
                assert len(may[n]) == 1, "never answered"
                assert s.stream.ladder == ladder, "wrong terms"
                tally["end " + s.grant.state] += 1
                assert s.grant.state is not State.STALLED, "stalled"
        assert all(a.trial is None for r in names for a in sim.relay(r)._roles.home.accounts), "trial left"
    except Exception as e:
        return tally, (seed, repr(e)[:90], round(sim.now, 1))
    return tally, None


if __name__ == "__main__":
    with Pool(8) as p:
        r = p.map(one, range(int(sys.argv[1]), int(sys.argv[2])), 2)
    print(sum((c for c, _ in r), Counter()), *[f for _, f in r if f][:25], sep="\n")
