"""Two transports with nothing above them, joined by an air that a test controls."""

import heapq
import math
from itertools import count

from airfare.protocol.clock import Clock
from airfare.protocol.schema import SCHEMA
from airfare.protocol.transport.boxes import Boxes
from airfare.protocol.transport.datagram import Keyring
from airfare.protocol.transport.message import Stake
from airfare.protocol.transport.peers import Peers

CHANNEL = frozenset({1})


class Bare:
    """A listener that only notes restarts."""

    def __init__(self):
        self.restarts = 0

    def is_waiting_for(self, peer):
        return True

    def on_restart(self, peer):
        self.restarts += 1

    def stake(self):
        return Stake()

    def __getattr__(self, callback):
        return lambda *arguments: None


class Pair:
    def __init__(self, hop_s=0.15):
        self.clock = Clock(0)
        self.delays = lambda sender: [hop_s]  # of each copy of a datagram that arrives
        self.ends, self.outputs = {}, {}
        self.sent = []  # times, senders and datagrams
        self._flying, self._serials = [], count(1)
        for name in "ab":
            self.start(name)

    def start(self, name):
        self.outputs[name] = []
        self.ends[name] = Peers(
            name,
            next(self._serials),
            self.clock,
            Keyring([b"key"]),
            SCHEMA,
            self.outputs[name],
            Boxes(0, None, lambda _: None),
        )
        self.ends[name].listener = Bare()
        self.peer_of(name).set_channels(CHANNEL)

    def peer_of(self, name):
        return self.ends[name].peer_named(other(name))

    def run(self, seconds):
        end = self.clock.now + seconds
        while True:
            self._step()
            due = min(self.clock.deadline(), self._flying[0][0] if self._flying else math.inf)
            self.clock.now = min(due, end)
            if due > end:
                return

    def _step(self):
        now = self.clock.now
        while self._flying and self._flying[0][0] <= now:
            _, _, receiver, datagram = heapq.heappop(self._flying)
            self.ends[receiver].receive(datagram)
        self.clock.ring()
        for name, end in self.ends.items():
            end.flush()
            for send in self.outputs[name]:
                self.sent.append((now, name, send.datagram))
                for delay in self.delays(name):
                    heapq.heappush(self._flying, (now + delay, next(self._serials), other(name), send.datagram))
            self.outputs[name].clear()


def other(name):
    return "b" if name == "a" else "a"


def met(hop_s=0.15):
    pair = Pair(hop_s)
    pair.run(2 + 12 * hop_s)
    return pair
