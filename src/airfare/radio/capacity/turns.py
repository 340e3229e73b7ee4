"""Gives one radio's links their trials in turn, since each would otherwise find only a part of the free airtime."""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.estimator import Estimator
from airfare.radio.capacity.health import Strain
from airfare.radio.capacity.probes import Prober
from airfare.radio.capacity.trial import Plan, Trial

REST_S = 1.0  # after a failed trial, so that a hub in a lasting fade is not always trying some link
JITTER_S = 4.0  # at most, from when a trial is due. Relays that try together each find only a part of the free airtime.
FRESH_S = 2.0  # For so long, the next trial may begin at a rate that the last one has carried with no wait.


class Turn(NamedTuple):
    neighbour: str
    trial: Trial


class Turns:
    def __init__(
        self, estimators: Mapping[str, Estimator], probers: Mapping[str, Prober], random_bytes: Callable[[int], bytes]
    ) -> None:
        self.turn: Turn | None = None
        self._estimators, self._probers = estimators, probers
        self._random_bytes = random_bytes
        self._last = ""  # the neighbour whose link was tried last
        self._rests_until = self._ended_at = -math.inf
        self._free_kbps = 0.0
        self._begins_at = math.inf
        self._has_gained = False  # in the last trial

    def tick(self, now: float, uses: Mapping[str, LinkUse], nearby: Strain, *, is_queuing: bool) -> None:
        """`is_queuing` says whether an app's stream is, within two hops."""
        if self.turn is None:
            if now >= self._rests_until and not is_queuing:
                self._begin(now, uses, nearby)
            return
        name, trial = self.turn
        trial.tick(now)
        if is_queuing or nearby is Strain.CONGESTED or name not in self._estimators:
            trial.give_up()
        if outcome := trial.outcome:
            self.turn, self._ended_at = None, now
            self._free_kbps = 0 if outcome.has_waited else outcome.padding_kbps
            if estimator := self._estimators.get(name):
                others_kbps = self._others_kbps(name, trial.plan, uses)
                self._has_gained = estimator.believe_trial(now, outcome, uses.get(name), others_kbps)
                self._rests_until = now if self._has_gained else now + REST_S

    def _begin(self, now: float, uses: Mapping[str, LinkUse], nearby: Strain) -> None:
        plans = {name: each.plan_trial(now, uses.get(name), nearby) for name, each in self._estimators.items()}
        due = [(name <= self._last, name, plan) for name, plan in plans.items() if plan]
        is_fresh = now < self._ended_at + FRESH_S
        if due and math.isinf(self._begins_at):
            self._begins_at = now if is_fresh and self._has_gained else now + JITTER_S * self._random_bytes(1)[0] / 256
        if due and now >= self._begins_at:
            self._begins_at = math.inf
            _, name, plan = min(due)
            trial = Trial(now, plan, self._free_kbps if is_fresh else 0)
            self._probers[name].begin(now, trial)
            self.turn, self._last = Turn(name, trial), name

    def _others_kbps(self, name: str, plan: Plan, uses: Mapping[str, LinkUse]) -> float:
        """A link whose capacity has been cut too deep takes less airtime than its load says.

        So the radio's own links count as no slower than this one, for their figures.
        """
        if (use := uses.get(name)) is None:
            return 0
        tried = self._estimators[name]
        kbps = min(min(use.load, 1) * tried.kbps, plan.beside_kbps) - use.reserved_kbps
        for other in uses.keys() & self._estimators.keys() - {name}:
            its = self._estimators[other]
            kbps -= uses[other].reserved_kbps / its.kbps * tried.kbps * max(1 - its.share / tried.share, 0)
        return max(kbps, 0)
