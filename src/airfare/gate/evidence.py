"""Weighs the evidence that a household is behind a link, as `strays` gathers it. Nothing here does any I/O."""

import math
from dataclasses import dataclass, field
from enum import Enum, auto
from statistics import stdev
from typing import NamedTuple

from airfare.gate.capacity import QUEUED_S
from airfare.gate.delays import Delays, Round
from airfare.gate.nodes import Household, Link

COVER = 2  # The queue that a test needs, in trains
SCREENS = 2  # A suspect goes on to the next stage, or is cleared, once its screenings lean one way by so many.
LEAST_TESTS, MOST_TESTS = 6, 60
CROSSES, LEAST_SPREAD = 0.5, 0.3  # A score above the first suggests a stray. The second is for a calm link.
EXPLAINED = 1.1  # times what the links before it would take. A shorter wait may have been in those.
UNSURE = 0.05  # A screening whose score is so near that shows nothing, as when the queue was full.
MOST_SCORE = 3  # either way, so that one hiccup decides nothing
CONVICTS, ACQUITS = 14, -3  # logarithms of the odds that it is one. The first falls to a third, as tests go on
REST_S, REST_GROWTH = 5.0, 2  # Each acquittal lengthens the time until the case is tried again.
RETRIAL_S = 25.0  # after a conviction, since the train may only have shared a backhaul that was in a fade


class Verdict(Enum):
    BEHIND = auto()
    ELSEWHERE = auto()


@dataclass(slots=True)
class Case:
    """Whether one household is behind one link."""

    tried_at: float = -math.inf
    rests_until: float = -math.inf
    rest_s: float = REST_S
    is_found: bool = False  # Then it is only screened, and tested again if that clears it.
    pings: int = 0  # those that have put it there, less those that have not
    signs: int = 0  # likewise, of the trains that have screened it
    tests: int = 0  # with those that have shown nothing
    scores: list[float] = field(default_factory=list)  # of its tests: 1 if the train has crossed the link, 0 if not
    spread: float = LEAST_SPREAD  # by which they are taken to vary at least

    @property
    def needs_tests(self) -> bool:
        return self.signs <= -2 * SCREENS if self.is_found else self.signs >= SCREENS

    @property
    def verdict(self) -> Verdict | None:
        is_as_before = self.signs >= SCREENS if self.is_found else min(self.pings, self.signs) <= -SCREENS
        if is_as_before or self.tests > MOST_TESTS:
            return Verdict.BEHIND if is_as_before and self.is_found else Verdict.ELSEWHERE
        if len(self.scores) < LEAST_TESTS:
            return None
        odds = sum(each - CROSSES for each in self.scores) / max(stdev(self.scores), self.spread) ** 2
        if odds > max(CONVICTS * LEAST_TESTS / len(self.scores), CONVICTS / 3):
            return Verdict.BEHIND
        return Verdict.ELSEWHERE if odds < ACQUITS else None


class Trial(NamedTuple):
    """A screening or a test. The rounds are probes to the link's witness, but `after` can be a ping to the suspect."""

    due_at: float
    household: Household
    link: Link
    case: Case
    nearer: Delays  # in the links before it
    train_s: float  # that the link would take at least for the suspect's train, if there is one
    nearer_train_s: float  # that the links before it would take
    is_test: bool
    twin: Round  # just before the first
    first: Round
    covered: Round  # after the train to the witness, if there is one
    after: Round
    control: Round  # after one more train to the witness, if the queue may have had no room for the suspect's


def note_evidence(trial: Trial) -> None:
    if not (trial.first.answers and trial.covered.answers and trial.after.answers and trial.control.answers):
        return
    case, first, covered, after = trial.case, trial.first.delays, trial.covered.delays, trial.after.delays
    own, made_s = first.beyond(trial.nearer), wait_s(first, covered)
    if not trial.train_s:
        if trial.link.capacities[0].is_a_queue(own.round_trip_s) and case.pings < SCREENS:
            case.pings += 1 if after.round_trip_s > first.round_trip_s - own.round_trip_s / 2 else -1
        return
    case.tests += trial.is_test
    control_s = trial.train_s if trial.control is trial.after else wait_s(after, trial.control.delays)
    train_s = max(trial.train_s, made_s / COVER, control_s)
    score = CROSSES + (wait_s(covered, after) - CROSSES * control_s) / train_s
    cover_s = down_s(own) + max(COVER * (train_s - trial.nearer_train_s), 0) * (trial.covered is not trial.first)
    if trial.is_test and trial.nearer_train_s - cover_s < CROSSES * train_s:
        if not CROSSES * train_s < wait_s(covered, after) < EXPLAINED * trial.nearer_train_s:
            case.scores.append(min(max(score, -MOST_SCORE), MOST_SCORE))
    elif not case.needs_tests:
        case.signs += (score > CROSSES + UNSURE) - (score < CROSSES - UNSURE)


def wait_s(earlier: Delays, later: Delays) -> float:
    """A round trip is measured more finely than a timestamp is, but a queue on the way back would hide a train."""
    if earlier.down_s is not None and later.down_s is not None and earlier.up_s > QUEUED_S:
        return later.down_s - earlier.down_s
    return later.round_trip_s - earlier.round_trip_s


def down_s(delays: Delays) -> float:
    return delays.round_trip_s if delays.down_s is None else delays.down_s
