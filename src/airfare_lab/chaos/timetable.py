"""The timetable of a run. Faults happen in acts, which are followed by quiet periods."""

import math
from random import Random

from msgspec import Struct

Span = tuple[float, float]

LONG_ACT_S = 60
"""An act this long lets a fault outlast the time after which a replica is dismissed."""
BETWEEN_ACTS_S = 16.0
"""The time between acts. The promises allow another disk to be lost after 15 s in which everything has worked."""
LAST_WORD_S = 13.0
"""The quiet time after the last act. By its end, requests must be answered and stalls must be over."""
STEADY_STATE_S = 36.0
"""A longer quiet time, for runs that also check the promise about the optimum."""


class Timetable(Struct, frozen=True):
    acts: tuple[Span, ...]  # faults begin and end within these
    steady_from: float  # no capacity, hearing or request changes after this
    duration_s: float
    late_repair: float | None = None  # if set, when the faults that outlast the last act end; infinite for never

    def moment(self, rng: Random) -> float:
        return rng.uniform(*rng.choice(self.acts))

    def span(self, rng: Random, longest_s: float) -> Span:
        """Draws an interval within one act."""
        first, last = rng.choice(self.acts)
        begin = rng.uniform(first, last)
        return round(begin, 3), round(min(last, begin + longest_s * rng.random() ** 2 + 0.05), 3)


def draw_timetable(rng: Random) -> Timetable:
    acts: list[Span] = []
    begin = rng.choice([0.0, 4.0, 12.0])
    for _ in range(rng.choice([1, 1, 2])):
        acts.append((begin, begin + (LONG_ACT_S if rng.random() < 0.08 else rng.randint(8, 20))))
        begin = acts[-1][1] + BETWEEN_ACTS_S
    end = acts[-1][1]
    if rng.random() < 0.1:  # some relays stay dead, and the homes beside them have long to do without them
        return Timetable(tuple(acts), end + 2, end + 2 + STEADY_STATE_S, late_repair=math.inf)
    steady_from, end = (end, end + STEADY_STATE_S) if rng.random() < 0.25 else (end + LAST_WORD_S, end + LAST_WORD_S)
    if rng.random() < 0.15:
        return Timetable(tuple(acts), steady_from, end + LAST_WORD_S, late_repair=end)
    return Timetable(tuple(acts), steady_from, end)
