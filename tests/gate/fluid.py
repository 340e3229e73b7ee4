"""Gates that fill a fluid link, whose delay they see as late as a probe would show it."""

import math
import random
from collections import deque
from ipaddress import ip_address
from typing import NamedTuple

from airfare.gate.classifier import LinkBytes
from airfare.gate.learning import Learning
from airfare.gate.prices import Curves
from airfare.gate.settings import CURVE
from airfare.gate.tree import Hop, Tree
from airfare.model.households import ListedHousehold

TICK_S = 0.025
BUFFER_KBIT = 2400
CURVES = Curves(CURVE, 1, 0.036)


class Counters:
    def __init__(self):
        self.households, self.links = {}, {}

    def household_words(self, household):
        return list(self.households.get(household, [0] * 6))

    def link_bytes(self, link, direction):
        return LinkBytes(round(self.links.get((link, direction), 0)))


class Tick(NamedTuple):
    down_s: float
    up_s: float
    down_kbps: list[float]  # what each gate sends
    up_kbps: list[float]
    streams_kbps: float  # what the first gate would admit


class FluidGate:
    def __init__(self, stated_kbps, households):
        self.counters = Counters()
        self.tree = Tree(CURVES, self.counters)
        self.learning = Learning(self.tree)
        for number in range(households):
            address = ip_address(f"10.64.0.{number + 1}")
            self.tree.place(ListedHousehold("", (f"{address}/32",)), address, [Hop("sector", (stated_kbps, math.inf))])
        [self.link] = self.tree.links
        self.answers = deque()

    def count(self, direction, kbit):
        key = self.link.number, direction
        self.counters.links[key] = self.counters.links.get(key, 0) + 125 * kbit
        for household in self.tree.households.values():
            words = self.counters.households.setdefault(household.number, [0] * 6)
            for place in 3 * direction, 3 * direction + 2:
                words[place] += 125 * kbit / len(self.tree.households)


class Sector:
    def __init__(
        self, stated_kbps=math.inf, *, gates=1, households=8, has_timestamps=True, each_way_s=0.002, jitter_s=0
    ):
        self.gates = [FluidGate(stated_kbps, households) for _ in range(gates)]
        self.now, self._ticks, self._queues_kbit = 0.0, 0, [0.0, 0.0]
        self.is_shaped = self.is_counted = True
        self.buffer_kbit = BUFFER_KBIT
        self._has_timestamps, self._each_way_s = has_timestamps, each_way_s
        self._jitter_s, self._draw, self._waits_s = jitter_s, random.Random(1), (0, 0)

    def run(self, seconds, kbps, *, up_kbps=6000, wanted=(math.inf, 0), detour_s=0.0, silent_s=0.0, only=None):
        """Senders want more than the link carries, and slow down when its queue is full, as TCP does."""
        ticks, resumes_at = [], self.now + silent_s
        for _ in range(round(seconds / TICK_S)):
            self.now, self._ticks = self.now + TICK_S, self._ticks + 1
            waiting_s = max(resumes_at - self.now, 0)
            sent = [self._send(d, rate, wanted[d], bool(waiting_s), only) for d, rate in enumerate((kbps, up_kbps))]
            down_s, up_s = self._queues_kbit[0] / kbps + waiting_s, self._queues_kbit[1] / up_kbps
            if self._draw.random() < 0.3:  # A radio's wait for the air lasts for about 0.1 s.
                self._waits_s = [self._jitter_s * self._draw.expovariate(1) for _ in range(2)]
            there_s, back_s = (self._each_way_s + each for each in self._waits_s)
            for gate in self.gates:
                self._probe(gate, there_s + down_s + detour_s, back_s + up_s)
            ticks.append(Tick(down_s, up_s, *sent, self.gates[0].link.capacities[0].streams_kbps(self.now)))
        return ticks

    def _send(self, direction, kbps, wanted_kbps, is_silent, only):
        carried_kbps, queue_kbit = 0 if is_silent else kbps, self._queues_kbit[direction]
        limits = [
            gate.link.groups[direction].capacity.limit_kbps if self.is_shaped else math.inf for gate in self.gates
        ]
        rates = [min(limit, wanted_kbps, 2.5 * kbps) * (only in (None, n)) for n, limit in enumerate(limits)]
        room_kbps = carried_kbps + (self.buffer_kbit - queue_kbit) / TICK_S
        if direction and max(limits) >= kbps:  # The limit comes after the link, so senders find its rate gently.
            room_kbps = min(room_kbps, 1.3 * kbps)
        rates = [rate * min(room_kbps / max(sum(rates), 1), 1) for rate in rates]
        self._queues_kbit[direction] = max(queue_kbit + (sum(rates) - carried_kbps) * TICK_S, 0)
        left_kbit = queue_kbit + sum(rates) * TICK_S - self._queues_kbit[direction]
        for gate, rate in zip(self.gates, rates, strict=True):
            gate.count(
                direction, self.is_counted * (left_kbit * rate / max(sum(rates), 1) if direction else rate * TICK_S)
            )
        return rates

    def _probe(self, gate, down_s, up_s):
        now, learning = self.now, gate.learning
        while gate.answers and gate.answers[0][0] <= now:
            arrived_at, question, sent_at, its_time_s = gate.answers.popleft()
            learning.hear(now, question, question.witness.hear(sent_at, arrived_at, its_time_s))
        learning.learn(now)
        questions = list(learning.due(now))
        if self._ticks % 20 == 0:
            gate.tree.step(now, 20 * TICK_S)
            questions += learning.step(now, 20 * TICK_S)
        its_time_s = round(7000 + now + down_s, 3) if self._has_timestamps else None
        gate.answers.extend((now + down_s + up_s, question, now, its_time_s) for question in questions)
