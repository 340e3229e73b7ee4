"""One layered stream across a bridged radio, packet by packet in simulated time. Its queue counts bytes."""

import heapq
from itertools import count
from random import Random

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import FENCES_MOVE_S, LinkUse
from airfare.radio.capacity.delivery import Counts
from airfare.radio.discovery import Self
from airfare.radio.frames import HEADER_BYTES
from airfare.radio.neighbourhood import Neighbourhood

LADDER = 500, 1000, 2000, 4000
PACKET_BYTES, STEP_S, STEPS_A_TICK = 1200, 0.002, 50
STALL_S = 0.8  # A wait this long keeps control datagrams from the neighbour, and the stream stalls.


class Bridge:
    def __init__(self, queue_bytes=15_000, claimed_kbps=20_000, burst_bytes=4500, is_only_link=False):
        self.true_kbps = self._claimed_kbps = claimed_kbps
        self.top_kbps, self.noise, self.rivals_kbps = LADDER[-1], 0.0, 0
        self.way_back_s = 0.0  # for which receipts queue
        self.is_idle = False  # It has no stream.
        self.kbps = 0  # of the stream
        self._queue_bytes, self._burst_bytes = queue_bytes, burst_bytes
        self._ends = {name: Neighbourhood(name, [bytes(16)], Random(name).randbytes) for name in "ab"}
        self._random, self._serials, self._flying = Random(1), count(), []
        self._returning = []
        self._steps = self._debt_bytes = self._unsent_bytes = self._heard_at = self._resumes_at = 0
        self._sent_bytes = self._arrived_bytes = self._queued_bytes = 0
        if is_only_link:
            self._ends["a"].read_counts = lambda _: Counts(self._sent_bytes, 0)
            self._ends["b"].read_counts = lambda _: Counts(0, self._arrived_bytes)
        self.run(5)

    @property
    def capacity_kbps(self):
        return self._ends["a"].estimators["b"].kbps

    def run(self, seconds):
        """Returns how many of the stream's packets the queue has dropped."""
        dropped = 0
        for _ in range(round(seconds / STEP_S)):
            self._steps += 1
            self._debt_bytes = max(self._debt_bytes - 125 * self.true_kbps * STEP_S, 0)
            self._unsent_bytes += 125 * (self.kbps + self.rivals_kbps) * STEP_S
            while self._unsent_bytes >= PACKET_BYTES:
                self._unsent_bytes -= PACKET_BYTES
                dropped += self._enqueue(PACKET_BYTES + 42) is None
            self._deliver(self._steps * STEP_S)
            if self._steps % STEPS_A_TICK == 0:
                self._tick(self._steps * STEP_S)
        return dropped

    def fall_silent(self, seconds):
        """Whatever is sent meanwhile waits, and then leaves at the full rate."""
        self._debt_bytes += 125 * self.true_kbps * seconds
        self._queue_bytes += 125 * self.true_kbps * seconds

    @property
    def _wait_s(self):
        return max(self._debt_bytes - self._burst_bytes, 0) / 125 / self.true_kbps

    def _enqueue(self, size):
        self._sent_bytes += size
        if self._debt_bytes + size > self._burst_bytes + self._queue_bytes:
            return None
        self._debt_bytes += size
        self._queued_bytes += size
        return self._wait_s

    def _tick(self, now):
        a, b = self._ends.values()
        for name, other in ("a", b), ("b", a):
            for frame in self._ends[name].look_around(now, Self(name, 36, bytes(6), (name.encode(),))):
                other.hear(now, name.encode(), frame.kind, frame.payload)
        self._send(now, a.learn(now, {"b": self._claimed_kbps}, {}, self._allocate(now)))

    def _deliver(self, now):
        a, b = self._ends.values()
        while self._flying and self._flying[0][0] <= now:
            arrived_at, _, probe, self._arrived_bytes = heapq.heappop(self._flying)
            receipts = b.hear(arrived_at, b"a", probe.kind, probe.payload)
            self._returning += [(now + self.way_back_s, receipt) for receipt in receipts]
        while self._returning and self._returning[0][0] <= now:
            receipt = self._returning.pop(0)[1]
            self._send(now, a.hear(now, b"b", receipt.kind, receipt.payload))

    def _send(self, now, probes):
        for probe in probes:
            wait_s = self._enqueue(len(probe.payload) + HEADER_BYTES)
            if wait_s is not None and self._random.random() >= self.noise:
                heapq.heappush(self._flying, (now + wait_s, next(self._serials), probe, self._queued_bytes))

    def _allocate(self, now):
        self.kbps, self._heard_at = 0, now if self._wait_s < STALL_S else self._heard_at
        if now > self._heard_at + STALL_S:
            self._resumes_at = now + FENCES_MOVE_S
        if self.is_idle or not self._ends["a"].estimators or now < self._resumes_at:
            return {}
        capacity, ladder = self.capacity_kbps, [kbps for kbps in LADDER if kbps <= self.top_kbps]
        self.kbps = max((kbps for kbps in ladder if kbps <= MAX_LOAD * capacity), default=0)
        wanted_kbps = min((kbps for kbps in ladder if kbps > self.kbps), default=0)
        loads = self.kbps / capacity, LADDER[0] / capacity
        return {"b": LinkUse(self.kbps, LADDER[0], *loads, wanted_load=wanted_kbps / capacity)}
