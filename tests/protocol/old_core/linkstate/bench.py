"""Real relays on one channel, with no streams. A test announces the budgets, and chooses which datagrams are lost."""

from random import Random

from airfare.protocol.linkstate.budget import LinkBudget
from airfare.protocol.ports import Link, Send, Survey
from airfare.protocol.relay import Relay
from airfare.protocol.transport.message import Delta
from airfare.protocol.wire import link_of, tag_of
from tests.protocol.meshes import message_in

HOP_S = 0.01


class Bench:
    """With one-letter relays, "aA" names the link that a guards, or the pair a and A."""

    def __init__(self, links, hears):
        self.now = 0.0
        self.proves_life = False
        self.kbps = dict.fromkeys(links, 10_000)
        self.hears = {frozenset(pair) for pair in (*links, *hears)}
        self.lost = lambda way, message: False  # `way` is "ab" for a datagram from a to b
        self.delayed = lambda way: False  # such datagrams wait for `deliver_delayed`
        self._in_flight = []
        self.relays = {}
        for name in sorted(set("".join(links))):
            self.boot(name)
        self.wait(3)

    def boot(self, name, saved=()):
        rng = Random(f"{name} {self.now}")
        self.relays[name] = Relay(
            name, now=self.now, rng=rng, keys=[bytes(32)], saved=dict(saved), next_hop=lambda to: None
        )
        self.survey()

    def survey(self):
        for name, relay in self.relays.items():
            links = {ends.replace(name, ""): Link(1, kbps) for ends, kbps in self.kbps.items() if name in ends}
            hears = frozenset((other, 1) for pair in self.hears if name in pair for other in pair - {name})
            relay.survey(self.now, Survey(links, hears, proves_life=self.proves_life))

    def toggle_hearing(self, *pairs):
        self.hears ^= set(map(frozenset, pairs))
        self.survey()

    def wait(self, seconds, watch=lambda: None):
        for _ in range(round(seconds / HOP_S)):
            outputs = [(name, output) for name, relay in self.relays.items() for output in relay.poll(self.now)]
            self.now += HOP_S
            for name, output in outputs:
                for to in output.to if isinstance(output, Send) else ():
                    self._deliver(name + to, output.datagram)
            watch()

    def deliver_delayed(self):
        while self._in_flight:
            way, datagram = self._in_flight.pop(0)
            self.relays[way[1]].receive(self.now, datagram)

    def _deliver(self, way, datagram):
        if self.delayed(way):
            self._in_flight.append((way, datagram))
        elif frozenset(way) in self.hears and way[1] in self.relays and not self.lost(way, message_in(datagram)):
            self.relays[way[1]].receive(self.now, datagram)

    def linkstate(self, name):
        return self.relays[name]._roles.guards[1].linkstate

    def open(self, ends, kbps=0, on_usable=lambda: None):
        linkstate = self.linkstate(ends[0])
        budget = LinkBudget(linkstate, linkstate.peers.by_name[ends[1]], on_usable)
        budget.announce(kbps)
        return budget

    def sees(self, name, ends):
        """The budget that a relay believes a link to have, or None if it knows of no such link."""
        link = self.linkstate(name).links.get(link_of(*map(tag_of, ends)))
        return link.budget if link else None


def entries(message):
    return [entry for part in message.parts if isinstance(part, Delta) for entry in part.entries]
