"""Runs whole relays in the simulator, while an adversary picks their stewards and meddles with their mail.

It samples what the models leave out: the roll, the allocator, the routing of mail, restarts, and several flows at once.
Capacities and hearing never change, so any overload is the relays' own doing. Safety is meant to need no clock, so the
checks on members that would soon hide a mistake are switched off, and so are the waits that take a relay for dead.
"""

import argparse
import math
import os
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations
from random import Random
from typing import Any, NamedTuple
from unittest.mock import patch

from airfare.protocol.zones.post import Post

from airfare.protocol.allocation.draft import Draft
from airfare.protocol.allocation.policy import Policy
from airfare.protocol.clock import Alarm
from airfare.protocol.relay import Relay
from airfare.protocol.wire import Terms
from airfare.protocol.zones import constants
from airfare.protocol.zones.channel import Channel
from airfare.protocol.zones.messages import Letter
from airfare.protocol.zones.routes import Zone
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.scenario import Cap, Control, Crash, Event, Hearing, Link, Restart, Scenario, Site, Start, Stop
from airfare_lab.simulator import Simulation

MEDDLING_S, DURATION_S = 30, 50
NEVER_S = 1000.0
CLOCKS = ("DARK_BASES_S", "DARK_LAYERS_S", "DARK_STARTS_S", "FRESH_S", "CHECK_S", "PRESSED_CHECK_S")
LADDERS = {"steps": ((50, 20.0), (300, 50.0), (600, 80.0)), "leap": ((50, 20.0), (400, 90.0)), "flat": ((400, 50.0),)}


class Outcome(NamedTuple):
    seed: int
    overloads: list[str]
    raises: int  # while the adversary was at work
    is_stuck: bool  # some stream is still stalled long after the adversary has stopped


class GreedyPolicy(Policy):
    """Every stream asks for all its layers at every plan, so any air that a steward overlooks is taken at once."""

    def __init__(self, seed: int) -> None:
        self._rng = Random(seed)

    def choose(self, terms: Terms, price: float, wanted: int) -> int:
        return len(terms.rates)

    def plan(self, draft: Draft) -> None:
        for path in draft.paths:
            draft.move(path, 1 if self._rng.random() < 0.1 else path.ceiling)

    def search(self, draft: Draft) -> None:
        """There is nothing more to take."""


class WaywardChannel(Channel):
    """Picks any steward, takes and leaves office, and walks out of zones, all at random."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._rng = Random(self._host.rng.random())
        self._gap_s = self._rng.choice([2, 5, 20])
        self._choice = self._rng.choice([None, None, self._rng.random()])  # among other stewards, or None for itself
        self._shunned: dict[Zone, float] = {}
        self._whim = Alarm(self._clock, self._act)
        self._whim.within(self._rng.expovariate(1 / self._gap_s))

    def _act(self) -> None:
        if not _is_meddling():
            return
        rng, remote = self._rng, [each.zone for each in self.memberships.values() if not each.zone.is_ours]
        if remote and rng.random() < 0.7:
            zone, away_s = rng.choice(remote), rng.choice([0, 0.3, 1, 3, 8, 16])
            self._shunned[zone] = self._clock.now + away_s
            self.rejoin(zone)
            Alarm(self._clock, self.review_soon).within(min(away_s, _meddling_left_s() + 0.1))
        elif self._office and rng.random() < 0.2:
            self._office.route = None
        else:
            self._choice = rng.choice([None, rng.random()])
        self.review_soon()
        self._whim.within(rng.expovariate(1 / self._gap_s))

    def _elect(self) -> Zone | None:
        if not _is_meddling():
            return super()._elect()
        if self._office and not self._office.route:
            self._host.leave_office(self._office)
            self._office = None
        others = [zone for zone in self._zones.values() if zone.route and not zone.is_ours and self._is_trusted(zone)]
        if others and self._choice is not None:
            return others[int(self._choice * len(others))]
        self._office = self._office or self._host.take_office(self.number)
        return self._office

    def _is_summoned(self, zone: Zone) -> bool:
        is_shunned = self._clock.now < self._shunned.get(zone, -math.inf) and _is_meddling()
        return not is_shunned and super()._is_summoned(zone)


class CarelessPost(Post):
    """Delays, repeats and loses the letters that it passes on, in a mood that changes for each session."""

    def __init__(self, rng: Random, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._rng = rng
        self._calm = rng.choice([5, 30, 200])  # the weight of the mood in which it does no harm
        self._moods: dict[tuple[int, int], tuple[float, str]] = {}

    def send(self, letter: Letter) -> None:
        now, rng, way = self._clock.now, self._rng, (letter.zone, letter.session)
        until, mood = self._moods.get(way, (-math.inf, ""))
        if now >= until:
            mood = rng.choices(["instant", "slow", "scrambled", "deaf"], [self._calm, 1, 3, 1])[0]
            self._moods[way] = now + rng.uniform(0.2, 2), mood
        if mood == "instant" or not _is_meddling():
            super().send(letter)
        elif mood != "deaf":
            for delay_s in [0.6] if mood == "slow" else [rng.random() for _ in range(rng.randint(1, 2))]:
                Alarm(self._clock, partial(super().send, letter)).within(delay_s)


_running: list[Simulation] = []  # at most one


def _is_meddling() -> bool:
    return _meddling_left_s() > 0


def _meddling_left_s() -> float:
    return MEDDLING_S - (_running[0].now if _running else 0)


def scenario_of(seed: int) -> Scenario:
    rng = Random(seed)
    links, hears, routes = rng.choice([*[_rival_links] * 5, _tree])(rng)
    relays = sorted({end for link in links for end in (link.a, link.b)})
    events = [*_viewers(rng, routes), *_crashes(rng, relays)]
    return Scenario(
        relays=tuple(map(Site, relays)),
        links=tuple(links),
        hears=tuple(hears),
        ladders=LADDERS,
        events=tuple(sorted(events, key=lambda event: event.t)),
        control=Control(rng.choice([2, 20, 60]), rng.choice([0, 20]), rng.choice([0, 0.03])),
        duration_s=DURATION_S,
        seed=seed,
    )


def _rival_links(rng: Random) -> tuple[list[Link], list[Hearing], list[str]]:
    """Two or three links, each pair of which conflicts through only one pair of ends."""
    pairs = ["aA", "bB", "cC"][: rng.choice([2, 2, 3])]
    hears = [Hearing(rng.choice(one), rng.choice(other), 1) for one, other in combinations(pairs, 2)]
    return [Link(pair[0], pair[1], 1, 1, ((0, 0.4 * len(pairs)),)) for pair in pairs], hears, pairs


def _tree(rng: Random) -> tuple[list[Link], list[Hearing], list[str]]:
    relays = "abcdefg"
    pairs = [rng.choice(relays[max(n - 2, 0) : n]) + relays[n] for n in range(1, len(relays))]
    links = [Link(pair[0], pair[1], rng.choice([1, 1, 1, 2]), 1, ((0, rng.uniform(1.2, 3)),)) for pair in pairs]
    hears = [Hearing(a, b, 1) for a, b in combinations(relays, 2) if rng.random() < 0.1]
    return links, hears, ["".join(rng.sample(relays, 2)) for _ in range(4)]


def _viewers(rng: Random, routes: list[str]) -> Iterator[Event]:
    """Each route has a lasting stream whose cap comes and goes, so that there is always air to compete for."""
    for number, route in enumerate(routes):
        name, t = f"lasting {number}", rng.uniform(0, 2)
        yield Start(t, name, route[0], route[1], rng.choice(["steps", "leap"]))
        while (t := t + rng.uniform(0.5, 6)) < MEDDLING_S:
            yield Cap(t, name, 50)
            yield Cap(t := t + rng.uniform(0.1, 2), name, None)
    for number in range(rng.choice([0, 0, 4])):
        name, t, route = f"passing {number}", rng.uniform(0, MEDDLING_S), rng.choice(routes)
        yield Start(t, name, route[0], route[1], rng.choice(list(LADDERS)))
        yield Stop(t + rng.uniform(1, 8), name)


def _crashes(rng: Random, relays: list[str]) -> Iterator[Event]:
    for relay in rng.sample(relays, rng.choice([0, 0, 1, 3])):
        t = rng.uniform(3, MEDDLING_S - 5)
        yield Crash(t, relay)
        yield Restart(t + rng.choice([0.02, 0.3, 1, 4]), relay)


def run(seed: int) -> Outcome:
    scenario = scenario_of(seed)
    with (
        patch("airfare.protocol.zones.zones.Channel", WaywardChannel),
        patch("airfare.protocol.zones.zones.Post", partial(CarelessPost, Random(seed))),
    ):
        _running.clear()
        with patch.dict(vars(constants), dict.fromkeys(CLOCKS, NEVER_S)):
            simulation = Simulation(scenario, make_relay=partial(Relay, policy=GreedyPolicy(seed)))
            _running.append(simulation)
            simulation.run_until(MEDDLING_S + 2)
        lines = simulation.finish()
    latest: dict[str, record.Rate] = {}
    raises = 0
    for line in lines:
        if isinstance(line, record.Rate):
            raises += line.t < MEDDLING_S and line.kbps > (latest[line.stream].kbps if line.stream in latest else 0)
            latest[line.stream] = line
    overloads = [str(each) for each in check(scenario, lines).get("overload", ())]
    return Outcome(seed, overloads, raises, any(line.state == "stalled" for line in latest.values()))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m verify.adversary", description=__doc__)
    parser.add_argument("runs", type=int, nargs="?", default=1000)
    parser.add_argument("--seed", type=int, default=0, help="of the first run")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many run at once")
    options = parser.parse_args()
    raises = failures = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for outcome in pool.map(run, range(options.seed, options.seed + options.runs)):
            raises += outcome.raises
            if outcome.overloads or outcome.is_stuck:
                failures += 1
                print(f"seed {outcome.seed}: {next(iter(outcome.overloads), 'a stream stays stalled')}", flush=True)
    print(f"{options.runs:,} runs, {raises:,} starts and raises, {failures} failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
