"""A gate before a fluid tree of radios. Households are sent what the gate's own classes let through."""

import math
import random
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from heapq import heappop, heappush
from ipaddress import ip_address
from itertools import count
from statistics import fmean

from airfare.gate.capacity import Capacity
from airfare.gate.learning import Learning
from airfare.gate.numbers import Part, household_class
from airfare.gate.strays import PACKET_KBIT
from airfare.gate.tree import Tree
from airfare.gate.watching import WatchedCapacity
from airfare.gate.ways import Ways
from airfare.model.households import Households, ListedHousehold
from airfare.model.tree import StatedTree
from airfare.radio.linux.datapath.htb import TOP
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.settings import InterfaceSettings
from tests.gate.fluid import CURVES, TICK_S, Counters

BUFFER_S = 0.4
CORE = ip_address("10.0.0.2")


@dataclass(eq=False)
class Air:
    """One plain queue. It holds seconds of airtime."""

    kbps: float
    buffer_s: float = BUFFER_S
    queue_s: float = 0
    loss: float = 0
    delays_s: list[float] = field(default_factory=list)


@dataclass(eq=False)
class Home:
    listed: ListedHousehold
    airs: tuple[list[Air], list[Air]]  # by direction, from the gate outward
    wanted_kbps: list[float] = field(default_factory=lambda: [0, 0])
    station_kbps: float = math.inf  # its rate on the last of those, if that is lower
    answers: bool = True
    slows_down: bool = True  # when it loses packets
    trickles: bool = False  # It counts as busy even while it wants nothing, which is quicker to simulate.
    calls: bool = False  # It is sent UDP, which is counted as it is offered.
    window_kbps: list[float] = field(default_factory=lambda: [2000, 2000])
    got_kbps: tuple[list[float], list[float]] = field(default_factory=lambda: ([], []))

    @property
    def address(self):
        return ip_address(self.listed.prefixes[0].partition("/")[0])


class Towers:
    """Each radio really carries a twentieth more than is stated. Only the core router and the homes answer probes."""

    def __init__(self, *links, has_timestamps=True, jitter_s=0.0, shapes=True):
        self.stated, self.counters, self.homes = StatedTree(links), Counters(), {}
        self.tree = Tree(CURVES, self.counters, Capacity if shapes else WatchedCapacity)
        self.learning = Learning(self.tree)
        self.airs = {each.name: (Air(_real(each.mbps)), Air(_real(each.upload_mbps or each.mbps))) for each in links}
        self.now, self.probes, self._ticks, self._answers, self._order = 0.0, 0, 0, [], count()
        self._has_timestamps, self._jitter_s, self._shapes = has_timestamps, jitter_s, shapes
        self._draw, self.detour_s = random.Random(1), 0.0
        self.trains = Counter()  # by home

    def add(self, link, number=1, kbps=math.inf, up_kbps=0, places=True, calls=False, **plan):
        """Returns the new homes."""
        added = []
        for _ in range(number):
            address = ip_address("10.64.0.1") + len(self.homes)
            airs = tuple([self.airs[each.name][way] for each in self.stated.way(link)] for way in range(2))
            added.append(Home(ListedHousehold("", (f"{address}/32",), link=link, **plan), airs, [kbps, up_kbps]))
            self.homes[address], added[-1].calls = added[-1], calls
        if places:
            self.reload()
        return added

    def reload(self, *links):
        self.stated = StatedTree(links) if links else self.stated
        ways = Ways(Households([each.listed for each in self.homes.values()], tree=self.stated))
        for address, home in self.homes.items():
            self.tree.place(home.listed, address, ways.to(address, InterfaceSettings("eth0"), CORE))

    def link(self, name):
        return [each for each in self.tree.links if each.hop.name == name][-1]

    def household(self, home):
        return self.tree.households[home.listed.prefixes]

    def run(self, seconds):
        """What is recorded is of this run only."""
        airs = {air for home in self.homes.values() for way in home.airs for air in way}
        for record in *(air.delays_s for air in airs), *(way for home in self.homes.values() for way in home.got_kbps):
            record.clear()
        for _ in range(round(seconds / TICK_S)):
            self.now, self._ticks = self.now + TICK_S, self._ticks + 1
            self._send(airs)
            for home in (each for each in self.homes.values() if each.trickles and not each.wanted_kbps[0]):
                self._count(self.household(home), 0, 125 * TICK_S * 100)
            self._probe()

    def _send(self, airs):
        flows = {(home, way): kbps for way in range(2) for home, kbps in self._let_through(way).items()}
        sent, crossing = dict(flows), defaultdict(list)
        for home, way in flows:
            for air in home.airs[way]:
                crossing[air].append((home, way))
        for air in sorted(airs, key=lambda air: min((h.airs[w].index(air) for h, w in crossing[air]), default=0)):
            rates = {
                (h, w): min(air.kbps, h.station_kbps) if air is h.airs[w][-1] else air.kbps for h, w in crossing[air]
            }
            load = sum(flows[each] / kbps for each, kbps in rates.items())
            used = min(load + air.queue_s / TICK_S, 1)
            air.queue_s = min(air.queue_s + (load - used) * TICK_S, air.buffer_s)
            air.loss = 1 - 1 / load if air.queue_s == air.buffer_s and load > 1 else 0
            air.delays_s.append(air.queue_s)
            for home, way in rates:
                flows[home, way] *= used / load
                if home.slows_down and air.queue_s > 0.9 * air.buffer_s:
                    home.window_kbps[way] = 0.85 * flows[home, way]
        for (home, way), kbps in flows.items():
            home.got_kbps[way].append(kbps)
            home.window_kbps[way] = min(1.08 * home.window_kbps[way], 2 * sent[home, way] + 200)
            self._count(self.household(home), way, 125 * TICK_S * (kbps if way else sent[home, way]))
            if home.calls:
                words = self.counters.households[self.household(home).number]
                words[3 * way], words[3 * way + 1] = 0, words[3 * way + 1] + 125 * TICK_S * home.wanted_kbps[way]

    def _let_through(self, way):
        """As HTB does: all rise in proportion to their turns, until one of their classes is at its ceiling."""
        classes, members, turns, rates, room = self.tree.classes[way], defaultdict(list), {}, {}, {}
        for home in (each for each in self.homes.values() if each.wanted_kbps[way]):
            number = household_class(self.household(home).number, Part.BULK)
            number = number if number in classes else TOP
            turns[home], rates[home] = classes[number].quantum if number != TOP else 1, 0
            members[home], room[home] = [home], min(home.wanted_kbps[way], home.window_kbps[way])
            while self._shapes and number != TOP:
                members[number].append(home)
                room[number], number = classes[number].ceiling_kbps, classes[number].parent
        while turns:
            weights = {key: weight for key in room if (weight := sum(turns.get(each, 0) for each in members[key]))}
            rise, full = min(((room[key] / weight, key) for key, weight in weights.items()), key=lambda each: each[0])
            room = {key: room[key] - rise * weight for key, weight in weights.items()}
            rates |= {home: rates[home] + rise * turn for home, turn in turns.items()}
            turns = {home: turn for home, turn in turns.items() if home not in members[full]}
        return rates

    def _count(self, household, way, size):
        key = household.link.number, way
        self.counters.links[key] = self.counters.links.get(key, 0) + size
        words = self.counters.households.setdefault(household.number, [0] * 6)
        for place in 3 * way, 3 * way + 2:
            words[place] += size

    def _probe(self):
        now, learning = self.now, self.learning
        while self._answers and self._answers[0][0] <= now:
            arrived_at, _, question, sent_at, its_time_s = heappop(self._answers)
            learning.hear(now, question, question.witness.hear(sent_at, arrived_at, its_time_s))
        learning.learn(now)
        questions = list(learning.due(now))
        if self._ticks % 20 == 0:
            self.tree.step(now, 20 * TICK_S)
            questions += learning.step(now, 20 * TICK_S)
            if learning.strays.step(now):
                self.reload()
        self.probes += len(questions)
        train_ends_s, train_s = defaultdict(float), defaultdict(float)
        for question in questions:
            home = self.homes.get(question.witness.address)
            if question.packets:
                self.trains[home] += 1
                _send_a_train(home.airs[0], question.packets * PACKET_KBIT, train_ends_s, train_s)
            elif home is None or (home.answers and all(self._draw.random() >= air.loss for air in home.airs[0])):
                there_s, back_s = (self._wait_s(airs) for airs in (home.airs if home else ((), ())))
                there_s += _behind_a_train_s(home.airs[0], train_ends_s) if home and train_ends_s else 0
                its_time_s = round(7000 + now + there_s, 3) if self._has_timestamps else None
                heappush(self._answers, (now + there_s + back_s, next(self._order), question, now, its_time_s))
        for air, seconds in train_s.items():
            air.queue_s = min(air.queue_s + seconds, air.buffer_s)

    def _wait_s(self, airs):
        beyond_s = self.detour_s + self._jitter_s * self._draw.expovariate(1) if airs else 0
        return 0.002 + sum(air.queue_s for air in airs) + beyond_s


def _send_a_train(airs, kbit, ends_s, taken_s):
    """Notes when the trains have left each queue, and how long they take there. A full queue drops the rest."""
    queues_s = head_s = tail_s = 0
    for air in airs:
        queues_s += air.queue_s
        head_s = max(head_s, queues_s, ends_s[air])
        seconds = max(min(kbit / air.kbps, tail_s + air.buffer_s - head_s), 0)
        ends_s[air] = tail_s = max(tail_s, head_s + seconds)
        kbit, taken_s[air] = seconds * air.kbps, taken_s[air] + seconds


def _behind_a_train_s(airs, ends_s):
    return max(max(ends_s.get(air, 0) for air in airs) - sum(air.queue_s for air in airs), 0)


def got_kbps(homes, way=0):
    return sum(fmean(home.got_kbps[way]) for home in homes)


def _real(mbps):
    return 1050 * PACE_HEADERS * mbps
