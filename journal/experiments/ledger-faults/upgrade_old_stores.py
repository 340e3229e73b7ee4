"""Upgrades those stores in random order, with power cuts: FILE [SEED]."""

import pickle
import sys
from collections import Counter
from random import Random

from airfare.model.stream import *
from airfare.protocol.relay import Relay
from airfare_lab.scenario import Control, Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import *


def play(c, verbose):
    rng = Random(c["seed"])
    ns = c["ns"]
    zero = rng.random() < 0.4
    sim = Simulation(
        mesh(
            [link("h" + n, m, channel=i + 1) for i, (n, m) in enumerate(zip(ns, c["caps"]))],
            *(Crash(0, n) for n in "h" + ns),
            duration_s=1e5,
            control=Control(50, 10),
        ),
        make_relay=lambda n, wall_time, **o: Relay(n, wall_time=0 if zero else wall_time, **o),
    )
    sim.run_until(1)
    sim.restore(c["disks"])
    if not c["bad"] and rng.random() < 0.3 and len(ns) > 2:
        sim.restore({(v := rng.choice("h" + ns)): {}})
        c["story"].append(("emptied", v))

    def check():
        r = sim.hosts["h"].relay
        if not r:
            return False
        full = r.ready and not r.in_doubt
        live = {e.stream.name: e for e in r.sessions(True) if not e.grant.state.final}
        for n, v in c["st"].items():
            if n in live:
                assert True in v["live"], f"{n} runs"
                assert live[n].cap in v["caps"], f"{n} cap"
                assert not v["version"] or live[n].grant.version > v["version"], f"{n} version"
            elif full:
                assert False in v["live"], f"{n} lost"
        return full

    def w(s):
        for _ in range(8):
            wait(sim, s / 8)
            check()

    for _ in range(rng.randint(3, 25)):
        n = rng.choice("hh" + ns)
        f = Crash if sim.hosts[n].relay else Restart
        if f is Restart or rng.random() < 0.5:
            sim.add(f(sim.now, n))
            c["story"].append(("new", sim.now, f.__name__, n))
        w(rng.choice([0.001, 0.1, 0.3, 0.5, 1, 15, 15, 200]))
    for n in "h" + ns:
        if not sim.hosts[n].relay:
            sim.add(Restart(sim.now, n))
    w(30)
    if not check():
        m = sim.relay("h").status().missing_voters
        w(700)
        if check():
            return "late"
        assert "an unread neighbour" in m, f"stuck {m}"
        sim.trust_disk("h")
        sim.add(Crash(sim.now, "h"))
        sim.add(Restart(sim.now, "h"))
        w(30)
        assert check()
        return f"trust, doubt={c['doubt']}"
    return "ok"


t = Counter()
for c in pickle.load(open(sys.argv[1], "rb")):
    if sys.argv[2:] and c["seed"] != int(sys.argv[2]):
        continue
    try:
        t[play(c, 0)] += 1
    except Exception as e:
        print(c["seed"], repr(e)[:200], c["ns"], "bad", c["bad"], "doubt", c["doubt"], flush=True)
        if sys.argv[2:]:
            print(*c["story"], sep="\n")
print(t)
