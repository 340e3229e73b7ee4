"""Lists the cyclic garbage that running relays leave in runs of random faults."""

import gc
import sys
from collections import Counter

import networkx as nx

from airfare.protocol.relay import Relay
from airfare_lab.chaos.batch import stage

kept = []  # A crash frees a relay's memory, and a fresh start is counted apart.
begin = Relay._begin


def keep(self, *a):
    kept.append((self, roles := begin(self, *a)))
    return roles


Relay._begin = keep
gc.collect()
gc.disable()
gc.set_debug(gc.DEBUG_SAVEALL)
cycles, sizes = Counter(), Counter()
for seed in range(int(sys.argv[1]), int(sys.argv[2])):
    simulation = stage(seed)
    simulation.finish()
    gc.collect()
    objects = {id(o): o for o in gc.garbage}
    graph = nx.DiGraph((i, id(r)) for i, o in objects.items() for r in gc.get_referents(o) if id(r) in objects)
    for part in nx.strongly_connected_components(graph):
        names = sorted(
            {type(objects[i]).__qualname__ for i in part if type(objects[i]).__module__.startswith("airfare.")}
        )
        if len(part) > 1 and names:
            cycles[" ".join(names)] += 1
            sizes[" ".join(names)] += len(part)
    kept += [simulation, list(gc.garbage), graph]
    gc.garbage.clear()
for names, count in cycles.most_common(30):
    print(count, sizes[names], names[:220])
