"""Audits a chaos run, and leaves out the breaches that the trial's hazards excuse."""

from collections.abc import Iterator, Sequence

from airfare_lab.audit import Audit
from airfare_lab.audit.answers import UNREMEMBERED_S, able_to_answer, allowed_s
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.preemption import Preemptions
from airfare_lab.audit.run import Breach, Run
from airfare_lab.audit.saving import comebacks, prices
from airfare_lab.chaos.dead import WAITING, ends_of_outages, may_wait
from airfare_lab.chaos.trial import AFTERMATH_S, Climate, Trial
from airfare_lab.record import Line
from airfare_lab.scenario import Scenario

REPLACING_S = 30.0


def judge(trial: Trial, scenario: Scenario, lines: Sequence[Line]) -> dict[str, list[Breach]]:
    """Returns the breaches of each broken promise."""
    optimum = trial.policy == "airfare" and trial.climate not in (Climate.HARSH, Climate.HARSH_STEADY)
    audit = Audit(scenario, lines, optimum=optimum, cores=1)
    breaches = audit.judge(all_promises=True)
    broken = {name: [each for each in cases if not trial.excuses(name, each.t)] for name, cases in breaches.items()}
    broken["prices"] = list(prices(comebacks(audit.run, trial.unable_to_save)))
    broken["recovery"], broken[WAITING], planned_end = [], [], trial.timetable.duration_s
    for end in sorted({planned_end, scenario.duration_s, *ends_of_outages(audit.run, planned_end)}):
        if not trial.excuses("stall", end):
            broken["recovery"] += _left_hanging(audit.run, end)
            for promise, breach in _waits_for_the_dead(audit.run, end):
                broken[promise].append(breach)
        if not trial.excuses("resume", end):
            broken["recovery"] += Preemptions(audit.run, BaseLoads(audit.run)).resume(not_before=end - 1)
    return {promise: cases for promise, cases in broken.items() if cases}


def _left_hanging(run: Run, end: float) -> Iterator[Breach]:
    """Finds breaches that were excused when they began, but outlasted the excuse and never ended."""
    begin = end - AFTERMATH_S
    for stream in run.streams.values():
        if able_to_answer(run, stream.start.home).always(begin, end):
            routed = stream.route.settled(AFTERMATH_S).at(end)
            if routed and stream.stalled.always(begin, end):
                yield Breach(end, f"{stream.name} is still stalled")
            waiting = (each for each in stream.exchanges if each.sent < begin and each.answered > end)
            if any(each.sent + allowed_s(BaseLoads(run), stream, each) < end for each in waiting):
                yield Breach(end, f"{stream.name} still waits for an answer")


def _waits_for_the_dead(run: Run, end: float) -> Iterator[tuple[str, Breach]]:
    """Finds homes that wait for dead neighbours although they have a live one, which the audit's `answer` excuses.

    A home that has kept running replaces its replicas. A restarted home may have to wait for abandonment.
    """
    for stream in run.streams.values():
        home, air = stream.start.home, run.air
        begin = end - (REPLACING_S if air.running[home].always(0, end) else UNREMEMBERED_S)
        if any(air.working[link].always(begin, end) for link in air.neighbours[home].values()):
            for exchange in stream.exchanges:
                if exchange.sent < begin and exchange.answered > end:
                    promise = WAITING if may_wait(run, stream, exchange, begin, end) else "recovery"
                    yield promise, Breach(end, f"{exchange} has no answer, though {home} runs and has a live neighbour")
