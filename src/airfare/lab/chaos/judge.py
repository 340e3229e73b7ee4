"""The audit, less what a trial's hazards excuse."""

from collections.abc import Iterator, Sequence

from airfare.lab.audit import Audit
from airfare.lab.audit.run import Breach, Run
from airfare.lab.audit.saving import comebacks, prices
from airfare.lab.chaos.timetable import CALM_S
from airfare.lab.chaos.trial import AFTERMATH_S, Trial
from airfare.lab.record import Line
from airfare.lab.scenario import Scenario


def judge(trial: Trial, scenario: Scenario, lines: Sequence[Line]) -> dict[str, list[Breach]]:
    """The broken promises."""
    end = scenario.duration_s
    ends_calm = trial.timetable.calm_from + CALM_S <= end and not trial.excuses("optimum", end)
    audit = Audit(scenario, lines, optimum=ends_calm, cores=1)
    breaches = audit.judge(all_promises=True)
    broken = {name: [each for each in cases if not trial.excuses(name, each.t)] for name, cases in breaches.items()}
    broken["prices"] = list(prices(comebacks(audit.run, trial.unable_to_save)))
    if (trial.hazards.losses or trial.hazards.disks) and not trial.excuses("stall", end):
        broken["recovery"] = list(_left_hanging(audit.run))
    return {promise: cases for promise, cases in broken.items() if cases}


def _left_hanging(run: Run) -> Iterator[Breach]:
    """A breach is excused by when it began, so this catches one that began with an excuse and never ended."""
    begin, end = run.duration_s - AFTERMATH_S, run.duration_s
    for stream in run.streams.values():
        if run.air.sound_around(stream.start.home).always(begin, end):
            routed = stream.route.settled(AFTERMATH_S).at(end)
            if routed and stream.stalled.always(begin, end):
                yield Breach(end, f"{stream.name} is still stalled")
            if any(exchange.sent < begin and exchange.answered > end for exchange in stream.exchanges):
                yield Breach(end, f"{stream.name} still waits for an answer")
