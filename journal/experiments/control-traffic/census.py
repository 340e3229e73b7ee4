"""Counts a simulated mesh's steps, datagrams and bytes by kind, for the mean relay and second.

Usage: python census.py SCENARIO [RECORD]
"""

import sys
import time
from collections import Counter
from pathlib import Path

from airfare.protocol.encoding import encode
from airfare.protocol.ports import Send, Write
from airfare.protocol.relay import Relay
from airfare.protocol.schema import SCHEMA
from airfare.protocol.transport.datagram import message_in
from airfare_lab import record, scenario
from airfare_lab.simulator import Simulation

steps, datagrams, sizes, items, item_sizes, syncs, busy_s = (Counter() for _ in range(7))


def leaves(part, prefix=""):
    """Yields the name and the size of a part, and of all that is in it."""
    name, inner = prefix + type(part).__name__, getattr(part, "entries", ())
    yield name, len(encode(part)) - sum(len(encode(each)) for each in inner), not inner
    for each in inner:
        yield from leaves(each, "L." if name == "Letter" else "")


class Counted(Relay):
    cause = "timer"

    def __init__(self, *args, **more):
        super().__init__(*args, **more)
        self.sent = set()

    def timed(self, method, *args):
        began = time.perf_counter()
        result = method(*args)
        busy_s[self.name] += time.perf_counter() - began
        return result

    def survey(self, now, survey):
        self.cause = "survey"
        return self.timed(super().survey, now, survey)

    def receive(self, now, datagram):
        is_news = self.timed(super().receive, now, datagram)
        self.cause = now if is_news else self.cause
        return is_news

    def poll(self, now):
        if not isinstance(self.cause, str):
            self.cause = "datagram" if self.cause == now else "timer" if self.deadline <= now else "lazy datagram"
        steps[self.cause] += 1
        self.cause = "timer"
        outputs = self.timed(super().poll, now)
        for output in outputs:
            if isinstance(output, Write):
                syncs[" ".join(sorted({key.split("/")[0] for key in output.changes}))] += 1
            elif isinstance(output, Send):
                self.count(output)
        return outputs

    def count(self, send):
        found = [leaf for part in message_in(send.datagram, SCHEMA).parts for leaf in leaves(part)]
        names = {name for name, _, is_leaf in found if is_leaf}
        kind = " ".join(sorted(names - {"Ack", "Pulse"} or names)) or "heartbeat"
        if send.datagram in self.sent:
            kind = "copy of " + kind
            found = [("(copies)", len(send.datagram), True)]
        else:
            found.append(("(envelope)", len(send.datagram) - sum(size for _, size, _ in found), True))
        self.sent.add(send.datagram)
        datagrams[kind] += 1
        sizes[kind] += len(send.datagram)
        for name, size, _ in found:
            items[name] += 1
            item_sizes[name] += size


plan = scenario.load(Path(sys.argv[1]))
lines = Simulation(plan, make_relay=Counted).finish()
if sys.argv[2:]:
    record.write(lines, Path(sys.argv[2]))
scale = 1 / len(plan.relays) / plan.duration_s
for title, counts, amounts in ("datagrams", datagrams, sizes), ("contents", items, item_sizes):
    print(f"{title}: {counts.total() * scale:.2f} a second, {amounts.total() * scale * 8e-3:.2f} kbps")
    for kind, size in amounts.most_common(18):
        print(f"  {counts[kind] * scale:6.2f} {size * scale * 8e-3:6.3f} kbps {size // counts[kind]:4} B  {kind}")
print("steps", round(steps.total() * scale, 2), {cause: round(count * scale, 2) for cause, count in steps.items()})
print("syncs a minute", {keys: round(60 * count * scale, 2) for keys, count in syncs.most_common(6)})
print(f"processor: {100 * busy_s.total() * scale:.3f}%, {100 * max(busy_s.values()) / plan.duration_s:.2f}% at most")
