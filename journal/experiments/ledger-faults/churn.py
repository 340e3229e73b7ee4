"""Prints the tables that grow under churn: STREAMS STOPS_PER_SECOND SECONDS."""

import sys
import time
from collections import Counter, deque
from random import Random

from airfare.model.stream import *
from airfare.protocol.ports import Send
from airfare_lab.scenario import Control, Crash, Restart
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, wait


def sizes(root):
    seen = set()
    out = Counter()
    todo = [(root, "")]
    while todo:
        o, p = todo.pop()
        if id(o) in seen:
            continue
        seen.add(id(o))
        if isinstance(o, (dict, list, set, deque, tuple, frozenset)):
            out[p] += len(o)
            for v in list(o.values()) + list(o) if isinstance(o, dict) else o:
                todo.append((v, p + "[]"))
        elif type(o).__module__.startswith("airfare.protocol"):
            for k in list(getattr(o, "__dict__", ())) + list(getattr(type(o), "__slots__", ())):
                todo.append((getattr(o, k, None), type(o).__name__ + "." + k))
    return out


N, rate, T = map(int, sys.argv[1:4])
s = Simulation(
    mesh(
        [link("h" + c, 900 - i, channel=i + 1) for i, c in enumerate("xyzvwdu")],
        Crash(2, "u"),
        Crash(3, "h"),
        Restart(4, "h"),
        duration_s=1e6,
        control=Control(20, 5, 0.03),
    )
)
s.run_until(20)
rng = Random(1)
live = []
n = 0
res = Counter()


def st():
    global n
    n += 1
    name = f"s{n}"

    def a(r):
        res[r.result.name] += 1
        if r.result is Result.OK:
            live.append(name)

    s.hosts["h"].ask(Start(Stream(name, rng.choice("yzv"), ((1, 50.0),), 1), new_name=True), a)


t0 = time.time()
while len(live) < N:
    for _ in range(min(200, N - len(live))):
        st()
    wait(s, 2)
    N > 5000 and n % 2000 == 0 and print(n, dict(res), round(time.time() - t0), flush=True)
s.add(Crash(s.now, "x"), Restart(s.now + 20, "x"))
sent = Counter()


def w(h, o):
    if h.name == "h" and isinstance(o, Send):
        for t in o.to:
            sent[t] += len(o.datagram)


s.watch(w)
prev = None
for t in range(T):
    for _ in range(rate):
        i = rng.randrange(len(live))
        name = live.pop(i)
        s.hosts["h"].ask(Stop(name, rng.choice([None, Why.ABANDONED])), lambda r: res.update(["stop " + r.result.name]))
    wait(s, 0.5)
    for _ in range(rate):
        st()
    wait(s, 0.5)
    s.hosts["h"].lines.clear()
    if t % (T // 4) == T // 4 - 1:
        z = sizes(s.relay("h")) + Counter({"x:" + k: v for k, v in sizes(s.relay("x")).items()})
        print(
            t,
            round(time.time() - t0),
            dict(res),
            s.relay("h").status().replicas,
            {k: v // (T // 4) for k, v in sent.items()},
            (z - prev).most_common(9) if prev else "",
            flush=True,
        )
        prev = z
        sent.clear()
for who, d in ("h", "kept"), ("h", "empty"):
    s.add(Crash(s.now, who), Restart(s.now + 1, who, d))
    wait(s, 2.5)
    s.add(Crash(s.now, who), Crash(s.now, "y"), Restart(s.now + 1, who), Restart(s.now + 1, "y"))
    wait(s, 1.01)
    b = s.now
    while not s.relay("h").ready:
        wait(s, 0.5)
    print(
        d,
        s.now - b,
        {e.stream.name for e in s.relay("h").sessions() if not e.grant.state.final} == set(live),
        time.time() - t0,
        flush=True,
    )
