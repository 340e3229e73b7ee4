"""Writes stores under faults. Run it with release 1.0.0 or 1.1.0: FIRST_SEED LAST_SEED FILE."""

import pickle
import sys
from random import Random

from airfare.model import stream as S
from airfare.model.stream import *
from airfare_lab.scenario import Control, Crash, Link, Restart, Scenario, Site
from airfare_lab.simulator import Simulation


def gen(seed):
    rng = Random(seed)
    ns = "abcdefg"[: rng.choice([1, 2, 3, 3, 4, 5, 7])]
    caps = [rng.choice([5, 12, 50]) for _ in ns]
    links = tuple(Link("h", n, i + 1, 1, ((0, caps[i]),), 1.0) for i, n in enumerate(ns))
    sim = Simulation(
        Scenario(
            relays=tuple(map(Site, sorted("h" + ns))),
            links=links,
            events=(),
            duration_s=1e5,
            control=Control(50, 10),
            ladders={},
            seed=seed,
        )
    )
    sim.run_until(1)
    st = {}
    story = []
    bad = 0
    up = lambda: [n for n in "h" + ns if sim.hosts[n].relay]
    w = lambda s: sim.run_until(sim.now + s)

    def add(f, n, *a):
        story.append((round(sim.now, 1), f.__name__, n, *a))
        sim.add(f(sim.now, n, *a))
        w(0.001)

    def req():
        if "h" not in up():
            return
        live = [n for n, v in st.items() if v["live"] == {True}]
        if live and rng.random() < 0.6:
            n = rng.choice(live)
            v = st[n]
            if rng.random() < 0.5:
                k = rng.choice([1, 1.0]) * (300 + len(story))
                r = S.Cap(n, k)
                v["caps"].add(k)
            else:
                r = S.Stop(n)
                v["live"] = {True, False}
        else:
            n = f"s/{len(st)}"
            v = st[n] = {"live": {True, False}, "caps": {None}, "version": None}
            r = S.Start(Stream(n, rng.choice(ns), ((30, 50.0), (40, 60.0)), rng.choice([1, 2.5])))

        def ans(a):
            story.append((round(sim.now, 1), type(r).__name__, n, a.result.name))
            if a.result is Result.OK:
                if a.grant:
                    v["version"] = a.grant.version
                if isinstance(r, S.Cap):
                    v["caps"] = {r.kbps} if max(c or 0 for c in v["caps"]) == r.kbps else v["caps"]
                elif isinstance(r, S.Stop):
                    v["live"] = {False}
                else:
                    v["live"] = {True}

        sim.hosts["h"].ask(r, ans)

    def follow():
        for n, v in st.items():
            if v["live"] == {True}:
                sim.hosts["h"].ask(Refresh(n), lambda a: None)

    def wait(s):
        while s > 0:
            follow()
            w(min(s, 20))
            s -= 20

    may_bad = rng.random() < 0.5
    for _ in range(rng.randint(10, 45)):
        x = rng.random()
        if x < 0.6:
            req()
        elif x < 0.7:
            for n in up():
                if rng.random() < 0.35:
                    add(Crash, n)
        elif x < 0.95:
            for n in "h" + ns:
                if n not in up() and rng.random() < 0.7:
                    d = rng.choice(["empty", "old"]) if may_bad and not bad and rng.random() < 0.3 else "kept"
                    bad += d != "kept"
                    add(Restart, n, d)
        else:
            wait(rng.choice([350, 650]))
        wait(rng.choice([0.01, 0.1, 0.3, 1, 4, 15]))
    order = up()
    rng.shuffle(order)
    doubt = False
    for n in order:
        if n == "h":
            doubt = bool(getattr(sim.hosts["h"].relay, "in_doubt", ()))
        add(Crash, n)
        for _ in range(2):
            req()
            wait(rng.choice([0.02, 0.1, 1, 20]))
    return dict(
        seed=seed,
        ns=ns,
        caps=caps,
        st=st,
        story=story,
        doubt=doubt,
        bad=bad,
        disks={n: dict(sim.hosts[n].disk.saved) for n in "h" + ns},
    )


out = []
for s in range(int(sys.argv[1]), int(sys.argv[2])):
    try:
        out.append(gen(s))
    except Exception as e:
        print(s, repr(e))
pickle.dump(out, open(sys.argv[3], "wb"))
