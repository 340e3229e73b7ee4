"""One group of four fading links, whose streams' homes are up to six slow hops away."""

import math
from functools import partial
from random import Random

import pytest

from airfare.protocol.clock import Alarm
from tests.protocol.allocation.bench import Bench

HOP_S = 0.16
LINKS = {"ab": 0, "ac": 0, "bd": HOP_S, "ce": 2 * HOP_S}
"""The time that each link's readings take to reach the steward."""


class FadingBench(Bench):
    """Also keeps the true capacities and the rates that senders apply, and times the overloads that they make."""

    def __init__(self, seed):
        super().__init__()
        self.rng, self.rates, self.spells, self.over_since = Random(seed), {}, [0], None
        self.capacities = dict.fromkeys(LINKS, 50_000)
        self.hear("b", "c")
        for ends, lag_s in LINKS.items():
            self.link(ends, 50_000, lag_s=lag_s + 0.1)
            self.later(self.rng.random(), self.fade, ends, 0)
        homes = [self.rng.choice([0, 0, 2, 4, 6]) for _ in range(4)]
        for _ in range(14):
            knee = self.rng.uniform(400, 2500)
            ladder = tuple((kbps, 100 * kbps / (kbps + knee)) for kbps in (500, 1000, 2000, 4000, 8000))
            self.start(self.rng.choice(["ab", "ac", "abd", "ace"]), ladder, delay_s=HOP_S * self.rng.choice(homes))

    def later(self, seconds, action, *arguments):
        Alarm(self.clock, partial(action, *arguments)).within(seconds)

    def fade(self, ends, level):
        self.capacities[ends] = 50_000 * math.exp(level)
        self.note_load()
        self.later(LINKS[ends], self.report, self.links[ends], self.capacities[ends])
        self.later(1, self.fade, ends, 0.9 * level + self.rng.gauss(0, 0.044))

    def report(self, link, kbps):
        link.kbps = kbps
        self.allocator.set_link(link, self.clock.now - link.lag_s)

    def on_ruling(self, path, ruling):
        super().on_ruling(path, ruling)
        self.later(path.delay_s, self.apply, path, ruling)

    def apply(self, path, ruling):
        self.rates[path] = min(max(self.rates.get(path, 0), ruling.reserved), ruling.limit)
        self.note_load()

    def note_load(self):
        airtimes = (
            path.terms.kbps(min(layers, path.want)) / self.capacities[link.guard + link.receiver]
            for path, layers in self.rates.items()
            for link in path.links
        )
        if sum(airtimes) > 0.95:
            self.over_since = self.over_since or self.clock.now
        elif self.over_since:
            self.spells.append(self.clock.now - self.over_since)
            self.over_since = None


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(8), 42, 184, 241])
def test_no_overload_of_five_minutes_of_fading_lasts_over_2_s(seed, monkeypatch):
    """The fade margin makes overloads rare, so the deadlines are also tested without it."""
    with_margin = FadingBench(seed)
    with_margin.run(300)
    monkeypatch.setattr("airfare.protocol.allocation.sharing.fade_margin", lambda now, group: 0)
    without = FadingBench(seed)
    without.run(300)
    assert len(without.spells) > 10
    assert max(with_margin.spells + without.spells) <= 2
