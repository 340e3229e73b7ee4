"""The benchmarks behind the README's tables: the presets, and the cost of a relay as the valley grows."""

import os
from collections.abc import Sequence
from dataclasses import dataclass

from airfare_lab import generate
from airfare_lab.audit import Verdict, audit
from airfare_lab.report import markdown
from airfare_lab.scenario import WARM_UP_S, Scenario
from airfare_lab.simulator import simulate

PRESETS = tuple(name for name in generate.PRESETS if name != "demo")
RESULTS = (
    "picture",
    "served",
    "reaction_s",
    "spell_max_s",
    "overfull",
    "switches",
    "seen_switches",
    "undone",
    "outages",
    "start_p99_s",
    "calm_share",
    "control_kbps",
)
SIZES = (300, 600, 1000, 5000, 10_000)
SCALE_S = 60.0
COSTS = ("picture", "served", "control_kbps", "control_kbps_max", "syncs_per_min")


@dataclass(frozen=True)
class Measurement:
    relays: int
    verdict: Verdict
    cpu_percent: float  # of one core for the mean relay, with the simulator's own work


def measure(scenario: Scenario, cores: int) -> Measurement:
    before = _cpu_s()
    lines = simulate(scenario, cores)
    relay_s = len(scenario.relays) * (WARM_UP_S + scenario.duration_s)
    cpu_percent = 100 * (_cpu_s() - before) / relay_s
    return Measurement(len(scenario.relays), audit(scenario, lines, cores=cores), cpu_percent)


def _cpu_s() -> float:
    times = os.times()
    return times.user + times.system + times.children_user + times.children_system


def results_table(runs: Sequence[Measurement]) -> str:
    rows = [[run.verdict.scenario, *_row(run, RESULTS)] for run in runs]
    return markdown.table(["preset", "relays", "streams", "promises", *RESULTS], rows)


def scale_table(runs: Sequence[Measurement]) -> str:
    rows = [[*_row(run, COSTS), f"{run.cpu_percent:.2f}"] for run in runs]
    return markdown.table(["relays", "streams", "promises", *COSTS, "cpu_percent"], rows)


def _row(run: Measurement, names: Sequence[str]) -> list[str]:
    figures = run.verdict.figures
    return [
        str(run.relays),
        str(figures.streams),
        markdown.promises(run.verdict.broken),
        *markdown.cells(figures, names),
    ]
