"""Streams that start in bursts, and are capped and stopped at awkward times."""

from collections.abc import Iterator, Sequence
from itertools import accumulate
from random import Random

from airfare.model.ladder import Ladder
from airfare_lab.chaos.timetable import Timetable
from airfare_lab.scenario import Cap, Start, Stop, StreamEvent

USUAL: Ladder = (500, 55.0), (1000, 70.0), (2000, 82.0), (4000, 91.0), (8000, 96.0)


def draw_ladders(rng: Random) -> dict[str, Ladder]:
    """Draws ladders with varied base rates and 1 to 10 layers. Few of them are concave."""
    ladders: dict[str, Ladder] = {"usual": USUAL}
    for name in ("odd", "odder"):
        above = range(rng.choice([0, 1, 3, 5, 9]))
        kbps = accumulate([rng.choice([64, 300, 500, 1500]), *(rng.randint(50, 1500) for _ in above)])
        quality = accumulate([rng.randint(5, 60), *(rng.randint(1, 20) for _ in above)])
        ladders[name] = tuple(zip(kbps, map(float, quality), strict=True))
    return ladders


def draw_requests(
    rng: Random, relays: Sequence[str], ladders: dict[str, Ladder], timetable: Timetable, crowded: bool
) -> list[StreamEvent]:
    gateway, from_gateway = rng.choice(relays), rng.choice([0.0, 0.5, 0.9])
    bursts = [rng.uniform(0, 2), timetable.moment(rng), timetable.moment(rng)]
    events: list[StreamEvent] = []
    for number in range(rng.randint(40, 80) if crowded else rng.randint(2, 16)):
        t = rng.choice(bursts) + rng.choice([0, 0.05, 0.5, 4]) * rng.random()
        home = gateway if rng.random() < from_gateway else rng.choice(relays)
        to = rng.choice([relay for relay in relays if relay != home])
        ladder, priority = rng.choice(list(ladders)), rng.choice([0, 0, 0, 1, 5, -1])
        start = Start(round(t, 3), f"s{number}", home, to, ladder, priority, rng.choice([1.0, 1.0, 0.2, 5.0]))
        events += [start, *_changes(rng, start, ladders[ladder])]
    if rng.random() < 0.25:
        events += _races(rng, relays, timetable)
    return sorted((event for event in events if event.t <= timetable.steady_from), key=lambda event: event.t)


def _races(rng: Random, relays: Sequence[str], timetable: Timetable) -> list[StreamEvent]:
    """Draws short streams on a few routes, so that reservations keep racing for airtime that has just been freed."""
    routes = [rng.sample(relays, 2) for _ in range(rng.randint(2, 5))]
    events: list[StreamEvent] = []
    for number in range(30):
        t, (home, to) = round(timetable.moment(rng), 1), rng.choice(routes)
        start = Start(t, f"race{number}", home, to, "usual", weight=rng.choice([1.0, 10.0]))
        events += [start, Stop(round(t + rng.uniform(1, 6), 1), start.stream)]
    return events


def _changes(rng: Random, start: Start, ladder: Ladder) -> Iterator[StreamEvent]:
    def later(t: float) -> float:
        return round(t + rng.expovariate(1 / rng.choice([0.2, 4.0, 12.0])), 3)

    t = start.t
    for _ in range(rng.choice([0, 0, 1, 2, 5])):
        kbps = rng.choice(ladder)[0] + rng.choice([0, 0, 30])
        yield Cap(t := later(t), start.stream, None if rng.random() < 0.3 else kbps)
    if rng.random() < 0.35:
        yield Stop(later(t), start.stream)
