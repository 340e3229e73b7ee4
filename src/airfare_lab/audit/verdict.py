"""All the promises and figures, together."""

import os
from collections.abc import Iterable, Sequence
from functools import cached_property

from msgspec import Struct

from airfare_lab.audit import grants, saving
from airfare_lab.audit.admission import Admissions, refusal
from airfare_lab.audit.answers import answer
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.driver import driver
from airfare_lab.audit.figures import Figures, measure
from airfare_lab.audit.load import Loads, Queues
from airfare_lab.audit.packets import on_wifi
from airfare_lab.audit.preemption import Preemptions
from airfare_lab.audit.run import Breach, Run
from airfare_lab.audit.utility import Utility
from airfare_lab.record import Line
from airfare_lab.scenario import Scenario

MAX_LOSS = 0.05
MAX_HOP_MS = 180
COSTS_OF_CAUTION = frozenset({"refusal", "resume", "stall", "answer", "optimum"})
"""What a relay gives up when it waits or refuses for want of news. It always can, so bad air excuses nothing else."""
NEED_NO_CAPACITIES = {"base", "version", "durability", "prices", "driver"}
"""The promises that can be checked on 802.11, where no record has the true capacities."""


class Verdict(Struct, frozen=True):
    scenario: str
    breaches: dict[str, list[Breach]]  # for each promise that was judged, earliest first
    figures: Figures
    excused: dict[str, list[Breach]] = {}  # for each promise that does not hold under this much loss or delay

    @property
    def broken(self) -> dict[str, list[Breach]]:
        return {promise: cases for promise, cases in self.breaches.items() if cases}


class Audit:
    """An audit in progress, for callers that need the signals behind the verdict too."""

    def __init__(
        self,
        scenario: Scenario,
        lines: Sequence[Line],
        *,
        optimum: bool = True,
        cores: int | None = None,
    ) -> None:
        self.run = Run(scenario, lines)
        self.loads = Loads(self.run)
        self.queues = Queues(self.run)
        self.utility = Utility(self.run, cores or os.cpu_count() or 1) if optimum and not on_wifi(self.run) else None

    @cached_property
    def verdict(self) -> Verdict:
        breaches = self.judge(all_promises=not on_wifi(self.run))
        excused = {name: breaches.pop(name) for name in sorted(breaches.keys() & _excused(self.run))}
        figures = measure(self.run, self.loads, self.queues, self.utility)
        return Verdict(self.run.scenario.name, breaches, figures, excused)

    def judge(self, *, all_promises: bool) -> dict[str, list[Breach]]:
        run, bases = self.run, BaseLoads(self.run)
        preemptions = Preemptions(run, bases)
        judges: dict[str, Iterable[Breach]] = {
            "overload": self.loads.overload(),
            "queue": self.queues.queue(),
            "base": grants.base(run),
            "squeezed": Admissions(run, self.loads).squeezed(),
            "refusal": refusal(run, bases),
            "preemption": preemptions.preemption(),
            "resume": preemptions.resume(),
            "stale": grants.stale(run),
            "stall": grants.stall(run),
            "version": grants.version(run),
            "durability": saving.durability(run),
            "prices": saving.prices(saving.comebacks(run)),
            "answer": answer(run, bases),
            **({"optimum": self.utility.promise()} if self.utility else {}),
            "driver": driver(run),
        }
        if not all_promises:
            judged = NEED_NO_CAPACITIES if on_wifi(run) else judges.keys() - _excused(run)
            judges = {name: cases for name, cases in judges.items() if name in judged}
        return {name: sorted(set(cases)) for name, cases in judges.items()}


def _excused(run: Run) -> frozenset[str]:
    control = run.scenario.control
    is_timely = control.loss <= MAX_LOSS and control.hop_delay_ms + control.jitter_ms <= MAX_HOP_MS
    return frozenset() if is_timely else COSTS_OF_CAUTION


def audit(scenario: Scenario, lines: Sequence[Line], *, optimum: bool = True, cores: int | None = None) -> Verdict:
    return Audit(scenario, lines, optimum=optimum, cores=cores).verdict


# `all_promises` gains a check of times in bad air too; that gain was not measured. Off because the documents promise no
# times there. Turn it on if the caller applies its own excuses, as chaos does. See journal/what-chaos-found.md.
def check(scenario: Scenario, lines: Sequence[Line], *, all_promises: bool = False) -> dict[str, list[Breach]]:
    """Returns the broken promises, with no optimum or figures. `all_promises` ignores the limits on loss and delay."""
    breaches = Audit(scenario, lines, optimum=False).judge(all_promises=all_promises)
    return {promise: cases for promise, cases in breaches.items() if cases}
