"""Runs two boxes under one name beside the same neighbours: FIRST_SEED LAST_SEED."""

import sys
import traceback
from collections import Counter
from random import Random

from airfare.model.stream import *
from airfare_lab.scenario import Control, Crash, Pause, Restart, Resume
from airfare_lab.simulator import Simulation
from tests.protocol.ledger.two_boxes import Box
from tests.protocol.meshes import link, mesh, wait


def play(seed, story):
    rng = Random(seed)
    ns = "abcde"[: rng.choice([1, 2, 3, 3, 5])]
    shared = [x for x in ns if rng.random() < 0.8] or ["a"]
    links = [link(b + x, 50, channel=1 + i) for i, x in enumerate(ns) for b in "hn" if b == "h" or x in shared]
    s = Simulation(
        mesh(
            links, Crash(0, "n"), duration_s=1e5, seed=seed, control=rng.choice([Control(2, 1), Control(100, 20, 0.05)])
        ),
        make_relay=Box,
    )
    s.run_until(1)
    st = {}
    backups = [{}]
    first = True
    stale = Counter()

    def tell(*a):
        story.append((round(s.now, 2), *a))

    def add(f, n):
        tell(f.__name__, n)
        s.add(f(s.now, n))
        wait(s, 0.001)

    def req(box):
        live = [n for n, v in st.items() if v["ok"]]
        if live and rng.random() < 0.7:
            n = rng.choice(live)
            v = st[n]
            rc = rng.choice([None, v["rc"]])
            x = rng.random()
            if x < 0.3:
                k = 300 + len(story)
                r = Cap(n, k, None, rc)
                v["asked"].append(k)
            elif x < 0.5:
                r = Stop(n, receipt=rc)
                v["may"] = True
            elif x < 0.6:
                r = Start(v["s"])
            else:
                r = Refresh(n, rng.choice([None, v["v"]]), rc)
        else:
            n = f"s{len(st)}"
            v = st[n] = dict(
                ok=False,
                may=False,
                stopped=False,
                asked=[],
                caps=[],
                rc=None,
                v=None,
                s=Stream(n, rng.choice(shared), ((30, 50.0), (40, 60.0)), 1),
            )
            r = Start(v["s"], new_name=True)
        was = v["stopped"]
        wasok = v["ok"]
        tell(box, type(r).__name__, n, getattr(r, "kbps", ""), bool(getattr(r, "receipt", 0)))

        def ans(a):
            tell(
                box,
                "->",
                type(r).__name__,
                n,
                a.result.name,
                a.grant and (a.grant.state.name, a.grant.version, a.grant.cause and a.grant.cause.why.name),
            )
            g = a.grant
            if was and g and not g.state.final:
                stale["stopped stream " + g.state.name] += 1
            if wasok and not v["may"] and a.result is Result.UNKNOWN:
                stale["denied"] += 1
            if a.result is Result.OK and g:
                if not v["v"] or g.version > v["v"]:
                    v["v"] = g.version
                    v["rc"] = g.receipt
                if isinstance(r, Stop):
                    v["stopped"] = True
                elif isinstance(r, Cap):
                    v["caps"].append(r.kbps)
                elif isinstance(r, Start) and not g.state.final:
                    v["ok"] = True

        s.hosts[box].ask(r, ans)

    for _ in range(rng.randint(30, 90)):
        x = rng.random()
        if x < 0.65:
            req(rng.choice("hn") if s.hosts["n"].relay else "h")
        elif x < 0.72:
            backups.append(s.back_up("h")["h"])
        elif x < 0.95:
            n = rng.choice("hnnn" + ns[0] + ns[-1])
            if s.hosts[n].relay:
                if rng.random() < 0.5:
                    add(Crash, n)
            else:
                if n == "n" and first:
                    i = rng.randrange(len(backups))
                    nt = rng.random() < 0.5
                    s.restore({"n": backups[i]}, is_noticed=nt)
                    first = False
                    tell("n gets", i, nt)
                add(Restart, n)
        elif s.hosts[n := rng.choice("hn")].relay:
            add(Pause, n)
            wait(s, 3)
            add(Resume, n)
        wait(s, rng.choice([0, 0.01, 0.1, 0.3, 1, 3, 10, 15]))
    if s.hosts["n"].relay:
        add(Crash, "n")
    for n in "h" + ns:
        if not s.hosts[n].relay:
            add(Restart, n)
    wait(s, 60)
    r = s.relay("h")
    assert r.ready and not r.in_doubt, f"waits {r.status().missing_voters}"
    live = {e.stream.name: e.cap for e in r.sessions() if not e.grant.state.final}
    for n, v in st.items():
        assert not (v["stopped"] and n in live), f"{n} runs"
        if v["ok"] and not v["may"]:
            assert n in live, f"{n} lost"
        if n in live and v["caps"]:
            assert (live[n] or 0) >= v["caps"][-1] or (live[n] or 0) >= max(v["caps"]), f"{n} cap {live[n]} {v['caps']}"
    return stale


a, b = int(sys.argv[1]), int(sys.argv[2])
t = Counter()
for seed in range(a, b):
    story = []
    try:
        x = play(seed, story)
        t += x
        t["runs"] += 1
        if x and b - a < 200:
            print(seed, dict(x))
    except Exception as e:
        print(seed, repr(e)[:150], flush=True)
        if b == a + 1:
            traceback.print_exc()
    if b == a + 1:
        print(*(" ".join(map(str, l)) for l in story), sep="\n")
print(t)
