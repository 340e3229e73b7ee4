"""Layered streams between a hub and its stations on one channel, packet by packet in simulated time."""

import heapq
from collections import Counter, deque
from itertools import count
from random import Random

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import FENCES_MOVE_S, LinkUse
from airfare.radio.capacity.delivery import Counts
from airfare.radio.capacity.readings import Counters
from airfare.radio.discovery import Self
from airfare.radio.frames import HEADER_BYTES
from airfare.radio.neighbourhood import Neighbourhood
from tests.radio.capacity.bridge import LADDER, PACKET_BYTES, STALL_S, STEP_S, STEPS_A_TICK

CLAIMED_KBPS = 20_000
CUT_TICKS = 3  # from a new capacity to the senders


class Queue:
    """It counts bytes."""

    def __init__(self, size):
        self.kbps, self.size, self.bytes = CLAIMED_KBPS, size, 0

    @property
    def wait_s(self):
        return self.bytes / 125 / self.kbps

    def takes(self, size):
        self.bytes += size * (fits := self.bytes + size <= self.size)
        return fits


class Link:
    def __init__(self, sender, receiver, queue, ladder):
        self.sender, self.receiver, self.queue, self.ladder = sender, receiver, queue, ladder
        self.kbps = self.sent = self.queued = self.arrived = self.unsent = self.heard_at = self.resumes_at = 0

    @property
    def counters(self):
        """As a Wi-Fi driver's. Its own packets take their part of the queue."""
        backlog_bytes = self.queue.wait_s * 125 * min(self.kbps, self.queue.kbps)
        totals = self.queued - backlog_bytes, self.sent - self.queued, backlog_bytes
        return Counters(*(round(each / PACKET_BYTES) for each in totals))


class Hub:
    """Each station has one stream. Earlier ones rank higher."""

    def __init__(self, ladders, queue_bytes, *, is_shared, is_upward=False, has_counters=False, seed=1):
        stations, shared = [f"s{n}" for n in range(len(ladders))], Queue(queue_bytes)
        self._ends = {name: Neighbourhood(name, [bytes(16)], Random(name).randbytes) for name in ("hub", *stations)}
        self.links = [
            Link(*((name, "hub") if is_upward else ("hub", name)), shared if is_shared else Queue(queue_bytes), ladder)
            for name, ladder in zip(stations, ladders, strict=True)
        ]
        self.rival = Link("", "", self.links[0].queue, ())  # It sends into the first queue, and no relay hears it.
        for name, end in self._ends.items():
            end.read_counts = lambda neighbour, name=name: self._counts(name, neighbour.says.name)
        self._random, self._serials, self._flying, self._steps = Random(seed), count(), [], 0
        self._has_counters = has_counters
        self._plans = deque(maxlen=CUT_TICKS)
        self.run(6 + self._random.random())

    @property
    def rates(self):
        return [link.kbps for link in self.links]

    def run(self, seconds):
        """Returns the times, from the call, at which a stream's packet was dropped or waited for over half a second."""
        faults = []
        for step in range(round(seconds / STEP_S)):
            self._steps += 1
            for queue in dict.fromkeys(link.queue for link in self.links):
                queue.bytes = max(queue.bytes - 125 * queue.kbps * STEP_S, 0)
            self._deliver(self._steps * STEP_S)
            packets = ["tick"] * (self._steps % STEPS_A_TICK == 0)
            for sender in *self.links, self.rival:
                due, sender.unsent = divmod(sender.unsent + 125 * sender.kbps * STEP_S, PACKET_BYTES)
                packets += [sender] * int(due)
            for each in self._random.sample(packets, len(packets)):
                if each == "tick":
                    self._tick(self._steps * STEP_S)
                elif (not self._send(each, PACKET_BYTES + 42) or each.queue.wait_s > 0.5) and each is not self.rival:
                    faults.append(step * STEP_S)
        return faults

    def _counts(self, here, there):
        totals = Counter()
        for link in self.links:
            totals[link.sender, link.receiver] = link.sent if link.sender == here else link.arrived
        return Counts(totals[here, there], totals[there, here])

    def _send(self, link, size):
        link.sent += size
        link.queued += size * (fits := link.queue.takes(size))
        return fits

    def _tick(self, now):
        for name, end in self._ends.items():
            for frame in end.look_around(now, Self(name, 36, bytes(6), (name.encode(),))):
                for other in self._ends.keys() - {name}:
                    self._ends[other].hear(now, name.encode(), frame.kind, frame.payload)
        uses = self._allocate(now)
        for name, end in self._ends.items():
            links = {link.receiver.encode(): link for link in self.links if link.sender == name}
            busy = {link.receiver: uses[link] for link in links.values() if link in uses}
            counters = {link.receiver: link.counters for link in links.values() if self._has_counters}
            for probe in end.learn(now, dict.fromkeys(end.neighbours, CLAIMED_KBPS), counters, busy):
                self._send_probe(now, links[probe.to], probe)

    def _deliver(self, now):
        while self._flying and self._flying[0][0] <= now:
            arrived_at, _, link, probe, link.arrived = heapq.heappop(self._flying)
            for each in self._ends[link.receiver].hear(arrived_at, link.sender.encode(), probe.kind, probe.payload):
                for padding in self._ends[link.sender].hear(now, link.receiver.encode(), each.kind, each.payload):
                    self._send_probe(now, link, padding)

    def _send_probe(self, now, link, probe):
        if self._send(link, len(probe.payload) + HEADER_BYTES):
            heapq.heappush(self._flying, (now + link.queue.wait_s, next(self._serials), link, probe, link.queued))

    def _allocate(self, now):
        """Base layers by rank, and then upper layers in turns."""
        capacities = {}
        for link in self.links:
            link.heard_at = now if link.queue.wait_s < STALL_S else link.heard_at
            link.resumes_at = now + FENCES_MOVE_S if now > link.heard_at + STALL_S else link.resumes_at
            if now >= link.resumes_at and (estimator := self._ends[link.sender].estimators.get(link.receiver)):
                capacities[link] = estimator.kbps
        plan, load = dict.fromkeys(capacities, 0), 0
        for layer in range(len(LADDER)):
            for link, capacity in capacities.items():
                steps = 0, *link.ladder
                is_next = layer < len(link.ladder) and plan[link] == steps[layer]
                if is_next and load + (more := (steps[layer + 1] - steps[layer]) / capacity) <= MAX_LOAD:
                    plan[link], load = steps[layer + 1], load + more
        self._plans.append(plan)
        for link in self.links:
            link.kbps = self._plans[0].get(link, 0) if link in plan else 0
        bases = sum(link.ladder[0] / capacity for link, capacity in capacities.items())
        load = sum(link.kbps / capacity for link, capacity in capacities.items())
        uses = {}
        for link, capacity in capacities.items():
            more = min((kbps for kbps in link.ladder if kbps > link.kbps), default=link.kbps) - link.kbps
            uses[link] = LinkUse(
                link.kbps, link.ladder[0], load, bases, wanted_load=(load + more / capacity) * bool(more)
            )
        return uses
