"""Audits a chaos run, and sets apart the breaches that the trial's hazards excuse."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from airfare.model.stream import State
from airfare_lab.audit import Audit
from airfare_lab.audit.answers import able_to_answer, allowed_s, answer, kept_waiting
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.preemption import Preemptions
from airfare_lab.audit.run import Breach, Run
from airfare_lab.audit.saving import comebacks, prices
from airfare_lab.audit.signal import INSTANT_S
from airfare_lab.audit.streams import Exchange, History
from airfare_lab.chaos.dead import WAITING, ends_of_outages, may_wait
from airfare_lab.chaos.trial import AFTERMATH_S, Trial
from airfare_lab.record import Line, Rate
from airfare_lab.scenario import Scenario

REPLACING_S = 30.0
RECOVERING_S = 60.0
LATE = "late"
"""Listed like a promise: the starts that were answered late, or not at all, for want of room beside unseen seats."""
ABOUT_LATENESS = frozenset({"answer", "resume", "stall"})


class Findings(NamedTuple):
    """The breaches of a run, by promise."""

    broken: dict[str, list[Breach]]
    excused: dict[str, list[Breach]]  # by one of the trial's hazards


def is_lateness(promise: str, breach: Breach, lines: Sequence[Line]) -> bool:
    """Whether a breach is a right answer that came late.

    A stale rate is wrong, and so is a stall that was needless from its first moment.
    """
    stalls = (line for line in lines if isinstance(line, Rate) and line.state is State.STALLED)
    is_false_stall = promise == "stall" and any(
        breach.what.startswith(f"{line.stream} ") and abs(line.t - breach.t) <= INSTANT_S for line in stalls
    )
    return promise in ABOUT_LATENESS and not is_false_stall


def judge(trial: Trial, scenario: Scenario, lines: Sequence[Line]) -> Findings:
    optimum = trial.policy == "airfare"
    audit = Audit(scenario, lines, optimum=optimum, cores=1)
    breaches = audit.judge(all_promises=True)
    bases = BaseLoads(audit.run)
    late, breaches["answer"] = breaches["answer"], sorted(answer(audit.run, bases, but_for_the_unseen=True))
    evictions = Preemptions(audit.run, bases).evictions(ranks_are_known=not trial.rank_upsets)
    breaches["eviction"] = [each for each in evictions if trial.excuses("preemption", each.t)]
    broken = {name: [each for each in cases if not trial.excuses(name, each.t)] for name, cases in breaches.items()}
    found = (breaches | {"answer": late}).items()
    excused = {name: [each for each in cases if trial.excuses(name, each.t)] for name, cases in found}
    broken[LATE] = [] if broken["answer"] else [each for each in late if not trial.excuses("answer", each.t)]
    broken["prices"] = list(prices(comebacks(audit.run, trial.unable_to_save)))
    excused["prices"] = [] if broken["prices"] else breaches["prices"]
    broken["recovery"], broken[WAITING], planned_end = [], [], trial.timetable.duration_s
    for end in sorted({planned_end, scenario.duration_s, *ends_of_outages(audit.run, planned_end)}):
        if not trial.excuses("stall", end):
            for promise, breach in (*_left_hanging(audit.run, end), *_waits_for_the_dead(audit.run, trial, end)):
                broken[promise].append(breach)
        if not trial.excuses("resume", end):
            broken["recovery"] += Preemptions(audit.run, BaseLoads(audit.run)).resume(not_before=end - 1)
    return Findings(*({promise: cases for promise, cases in kind.items() if cases} for kind in (broken, excused)))


def _blame(run: Run, stream: History, exchange: Exchange, end: float) -> str:
    """Returns the name under which to list a request that still has no answer."""
    return LATE if kept_waiting(run, BaseLoads(run), stream, exchange).ever(end - AFTERMATH_S, end) else "recovery"


def _left_hanging(run: Run, end: float) -> Iterator[tuple[str, Breach]]:
    """Finds breaches that were excused when they began, but outlasted the excuse and never ended."""
    begin = end - AFTERMATH_S
    for stream in run.streams.values():
        if able_to_answer(run, stream.start.home).always(begin, end):
            routed = stream.route.settled(AFTERMATH_S).at(end)
            if routed and stream.stalled.always(begin, end):
                yield "recovery", Breach(end, f"{stream.name} is still stalled")
            for each in stream.exchanges:
                is_waiting = each.sent < begin and each.answered > end
                if is_waiting and each.sent + allowed_s(BaseLoads(run), stream, each) < end:
                    yield _blame(run, stream, each, end), Breach(end, f"{stream.name} still waits for an answer")


def _waits_for_the_dead(run: Run, trial: Trial, end: float) -> Iterator[tuple[str, Breach]]:
    """Finds homes that wait for dead neighbours although they have a live one, which the audit's `answer` excuses.

    A home that has kept running replaces its replicas. A restarted home must first catch up.
    """
    for stream in run.streams.values():
        home, air = stream.start.home, run.air
        begin = end - (REPLACING_S if air.running[home].always(0, end) else RECOVERING_S)
        if any(air.working[link].always(begin, end) for link in air.neighbours[home].values()):
            for exchange in stream.exchanges:
                if exchange.sent < begin and exchange.answered > end:
                    is_rightful = may_wait(run, trial.hazards, stream, begin, end)
                    promise = WAITING if is_rightful else _blame(run, stream, exchange, end)
                    yield promise, Breach(end, f"{exchange} has no answer, though {home} runs and has a live neighbour")
