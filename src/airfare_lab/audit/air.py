"""The true radio conditions of a run: capacities, what worked, and which links conflicted. Links are numbered."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise, product
from math import inf
from typing import TypeAlias

from airfare_lab.audit.signal import ALWAYS, Signal, greatest, least
from airfare_lab.scenario import Fault, Heal, Hearing, Link, Partition, Restart, Resume, Scenario

Path: TypeAlias = tuple[str, ...]


class Air:
    def __init__(self, scenario: Scenario, faults: Sequence[tuple[float, Fault]]) -> None:
        """`faults` lists each fault with the time at which it took effect."""
        self.scenario = scenario
        self.faults = faults
        self.links = scenario.links
        self.neighbours: dict[str, dict[str, int]] = {site.id: {} for site in scenario.relays}
        for i, link in enumerate(self.links):
            self.neighbours[link.a][link.b] = self.neighbours[link.b][link.a] = i
        self.kbps = [Signal.of(link.mbps[0][1] * 1e3, ((t, c * 1e3) for t, c in link.mbps)) for link in self.links]
        self.running = _running(scenario, faults)
        self._sides = [
            (t, set(getattr(fault, "side", ()))) for t, fault in faults if isinstance(fault, Partition | Heal)
        ]
        self.working = [
            (kbps > 0) & self.in_touch(link.a, link.b) for link, kbps in zip(self.links, self.kbps, strict=True)
        ]
        self.up = [  # when each link would work, if both its relays were running
            (kbps > 0) & self._on_one_side(link.a, link.b) for link, kbps in zip(self.links, self.kbps, strict=True)
        ]
        self.listed = [self._listed(hearing) for hearing in scenario.hears]
        self._hears = self._hearing()
        self.whole = cache(self._whole)
        self.sound_around = cache(self._sound_around)

    def hops(self, path: Path) -> list[int]:
        return [self.neighbours[a][b] for a, b in pairwise(path)]

    def crossings(self, path: Path) -> list[tuple[int, float]]:
        """Each link of a path, and its *stretch*: how many of the link's kbps one kbps takes in that direction."""
        hops = zip(path, self.hops(path), strict=False)
        return [(i, 1.0 if sender == self.links[i].a else 1 / self.links[i].back) for sender, i in hops]

    def name(self, link: int) -> str:
        return f"{self.links[link].a}-{self.links[link].b}"

    def conflicts(self, links: set[int]) -> dict[tuple[int, int], Signal]:
        """When each pair of these links conflicts, for the pairs that ever do. The smaller index comes first."""
        ending: dict[tuple[str, int], list[int]] = defaultdict(list)
        for i in sorted(links):
            for end in (self.links[i].a, self.links[i].b):
                ending[end, self.links[i].channel].append(i)
        reasons: dict[tuple[int, int], set[Signal]] = defaultdict(set)
        for (relay, channel), mine in ending.items():
            for other, when in [(relay, ALWAYS), *self._hears[relay, channel]]:
                for one, two in product(mine, ending.get((other, channel), ())):
                    if one < two:
                        reasons[one, two].add(when)
        either = cache(greatest)
        return {pair: ALWAYS if ALWAYS in whens else either(frozenset(whens)) for pair, whens in reasons.items()}

    def in_touch(self, a: str, b: str) -> Signal:
        return least((self.running[a], self.running[b], self._on_one_side(a, b)))

    def in_range(self, relay: str, channel: int) -> Iterator[tuple[str, Signal]]:
        """Yields the relays that its radio counts as heard, and when. It cannot detect a partition."""
        for pair, when in self._pairs():
            if pair.channel == channel and relay in (pair.a, pair.b):
                yield (pair.b if pair.a == relay else pair.a), when

    def _pairs(self) -> Iterator[tuple[Link | Hearing, Signal]]:
        yield from ((link, kbps > 0) for link, kbps in zip(self.links, self.kbps, strict=True))
        yield from zip(self.scenario.hears, self.listed, strict=True)

    def _whole(self, path: Path) -> Signal:
        """When every link and relay of a path works."""
        return least([self.running[path[0]], *(self.working[link] for link in self.hops(path))])

    def _sound_around(self, relay: str) -> Signal:
        """When everything within 2 hops of a relay works."""
        links = {link for near in (relay, *self.neighbours[relay]) for link in self.neighbours[near].values()}
        return least([self.running[relay], *(self.working[link] for link in links)])

    def _on_one_side(self, a: str, b: str) -> Signal:
        return Signal.of(1, ((t, (a in side) == (b in side)) for t, side in self._sides))

    def _listed(self, hearing: Hearing) -> Signal:
        if hearing.spans is None:
            return ALWAYS
        return greatest(
            Signal.during(begin if begin > 0 else -inf, end if end < self.scenario.duration_s else inf)
            for begin, end in hearing.spans
        )

    def _hearing(self) -> dict[tuple[str, int], list[tuple[str, Signal]]]:
        """Returns who hears whom, and when. A crash or a pause does not end hearing, as a radio cannot detect it."""
        hears = defaultdict(list)
        for pair, in_range in self._pairs():
            if (when := in_range & self._on_one_side(pair.a, pair.b)).ever():
                when = ALWAYS if when.values.all() else when
                hears[pair.a, pair.channel].append((pair.b, when))
                hears[pair.b, pair.channel].append((pair.a, when))
        return hears


def _running(scenario: Scenario, faults: Sequence[tuple[float, Fault]]) -> dict[str, Signal]:
    steps: dict[str, list[tuple[float, float]]] = {site.id: [] for site in scenario.relays}
    for t, fault in faults:
        if not isinstance(fault, Partition | Heal):
            steps[fault.relay].append((t, isinstance(fault, Restart | Resume)))
    return {relay: Signal.of(1, its) if its else ALWAYS for relay, its in steps.items()}
