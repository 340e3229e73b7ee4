"""Gates and relays in a row on one channel. Notes and packets take the same time over each hop."""

import math
import random
from collections import defaultdict, deque
from ipaddress import ip_address
from itertools import pairwise
from typing import NamedTuple

from airfare.gate.nodes import Hop
from airfare.gate.prices import Curves
from airfare.gate.quotes import Quotes
from airfare.gate.settings import GateSettings
from airfare.gate.tree import Tree
from airfare.model.households import ListedHousehold
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.pricing.exchange import GATE, Exchange, Port, Way
from tests.gate.fluid import Counters

TICK_S = 0.05
FITS = 0.8  # of the airtime around a radio, beyond which a queue grows
BUFFER_S = 0.5
TOP_KBPS = 8000  # of a film
SETTINGS = GateSettings()
CURVES = Curves(SETTINGS.curve, SETTINGS.weight, SETTINGS.download_weight)


class Home:
    def __init__(self, number, entry, relay, *, is_download, uploads=False, weight=1, calls=False):
        self.address, self.entry, self.relay = ip_address("10.64.0.1") + number, entry, relay
        self.is_download, self.uploads, self.weight = is_download, uploads, weight
        self.calls = calls
        step = 1 if relay > entry else -1
        way = range(entry, relay + step, step)
        self.hops = list(pairwise(reversed(way) if uploads else way))
        self.rates = deque([0.0] * 64, maxlen=64)  # the latest first


class Tick(NamedTuple):
    load: float  # of the fullest group
    wait_s: float


class Row:
    def __init__(self, relays, kbps, homes, hop_s=0.15):
        self.links = {link: kbps for a, b in pairwise(range(relays)) for link in ((a, b), (b, a))}
        self.homes, self.streams_kbps, self.dead, self.fits = homes, defaultdict(float), set(), FITS
        self._at = {home.address.packed: home.relay for home in homes}
        self.exchanges = [Exchange(str(n), lambda to, n=n: self._route(n, to)) for n in range(relays)]
        self.gates = {}
        for home in homes:
            if home.entry not in self.gates:
                tree = Tree(CURVES, Counters())
                self.gates[home.entry] = tree, Quotes(tree)
            tree = self.gates[home.entry][0]
            listed = ListedHousehold("", (f"{home.address}/32",), weight=home.weight)
            tree.busy.add(household := tree.place(listed, home.address, [Hop("air", learns=False)]))
            home.share = household.shares[home.uploads]
        self.now, self._ticks, self._hop_ticks = 0.0, 0, round(hop_s / TICK_S)
        self._mail, self._queues_s, self._draw = defaultdict(list), [0.0] * relays, random.Random(1)
        self.loss, self.unpriced_kbps, self.sends_at_most_kbps = 0.0, {}, math.inf

    def run(self, seconds):
        return [self._tick() for _ in range(round(seconds / TICK_S))]

    def _route(self, here, to):
        there = self._at[to]
        return GATE if there == here else Way("air", str(here + (1 if there > here else -1)))

    def _tick(self):
        self.now, self._ticks = self.now + TICK_S, self._ticks + 1
        sent = defaultdict(float, self.streams_kbps | self.unpriced_kbps)
        for home in self.homes:
            alone_kbps = 3 * min(map(self.links.get, home.hops)) / len(self.homes) ** 0.5  # as TCP overshoots
            most_kbps = min(alone_kbps, math.inf if home.is_download or home.uploads else TOP_KBPS)
            home.rates.appendleft(min(home.share.most_kbps / PACE_HEADERS, most_kbps, self.sends_at_most_kbps))
            there = len(home.hops) * home.uploads  # A sender of uploads hears of its limit from the gateway.
            for place, hop in enumerate(home.hops):
                sent[hop] += home.rates[(there + place) * self._hop_ticks]
            kbps = PACE_HEADERS * home.rates[0]
            home.share.note(TICK_S, kbps, kbps * home.calls, is_steady=home.is_download)
        airtimes = defaultdict(float)
        for hop, kbps in sent.items():
            airtimes[hop[0]] += kbps / self.links[hop]
        loads = [airtimes[n - 1] + airtimes[n] + airtimes[n + 1] for n in range(len(self.exchanges))]
        for n, load in enumerate(loads):
            self._queues_s[n] = min(max(self._queues_s[n] + (load / self.fits - 1) * TICK_S, 0), BUFFER_S)
        waits = [
            queue_s + 0.02 * min(load / self.fits, 1) ** 4 for queue_s, load in zip(self._queues_s, loads, strict=True)
        ]
        self._talk(sent, waits)
        return Tick(max(loads), max(waits))

    def _talk(self, sent, waits):
        for sender, reader, note in self._mail.pop(self._ticks, ()):
            self.exchanges[reader].hear(self.now, Way("air", str(sender)), note)
        for n, exchange in enumerate(self.exchanges):
            if (self._ticks + n) % 2 or n in self.dead:
                continue
            links = {b: kbps for (a, b), kbps in self.links.items() if a == n}
            port = Port(
                1,
                {str(b): kbps for b, kbps in links.items()},
                sum(sent[n, b] for b in links),
                {str(b): self.streams_kbps[n, b] for b in links},
                {str(b): max(waits[n], waits[b]) for b in links},
                {str(b): int(self.streams_kbps[n, b] > 0) for b in links},
            )
            for _, to, note in exchange.step(self.now, {"air": port}):
                readers = (b for b in ([int(to)] if to else links) if self._draw.random() >= self.loss)
                self._mail[self._ticks + max(self._hop_ticks, 1)] += [(n, b, note) for b in readers]
        for entry, (_, quotes) in self.gates.items() if self._ticks % 3 == 0 else ():
            wanted = quotes.wanted(self.now)
            if entry not in self.dead:
                quotes.hear(
                    self.now,
                    wanted,
                    self.exchanges[entry].ask(self.now, [quotes.demand(self.now, each) for each in wanted]),
                )


def valley(hop_s=0.15):
    """250 households, of which a fifth download, behind three entries and up to seven hops."""
    draw = random.Random(7)
    ways = [(entry, relay) for entry in (0, 3, 7) for relay in range(8) if abs(relay - entry) >= 2]
    homes = [Home(n, *draw.choice(ways), is_download=n % 5 == 0) for n in range(250)]
    return Row(8, 1_000_000, homes, hop_s)
