"""Prints where the time of a probed run went, in Markdown.

    python -m benchmarks.phases.table SCENARIO RECORD TRACES... [--rush-s 10]

Give one folder of traces for each machine. There are three phases: the starts of the first seconds, the evening that
follows, and the return from the scenario's last restart, if it has one. A relay has finished a phase once all of that
phase's streams that cross it are running.

A stream's limit is the time that a message takes to the end of its route and back, at the mean delay of a hop. After a
restart it is one hop more each way, in which the home hears from its replicas.
"""

import argparse
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np

from airfare.model.stream import Result, State
from airfare_lab import record, scenario
from benchmarks.phases.traces import Traces

WAITS = {  # what a stream was waiting for, by the stage that ended the wait
    "asked": "HTTP",
    "numbered": "a batch of requests",
    "opened": "a batch, or the ledger",
    "routed": "its route",
    "reserved": "airtime",
    "saved": "replicas",
    "running": "airtime",
    "granted": "fences",
    "answered": "its sender to hear",
    "told": "its sender to hear",
}
BUSIEST = 0.01  # the share of the relays that are also shown apart


@dataclass
class Wait:
    """One stream's wait to run."""

    stream: str
    began: float
    ended: float
    path: tuple[str, ...]
    least_s: float

    @property
    def seconds(self) -> float:
        return self.ended - self.began


class Run:
    def __init__(self, plan: scenario.Scenario, lines: list[record.Line], traces: Traces) -> None:
        self.plan, self.traces = plan, traces
        self.hop_s = (plan.control.hop_delay_ms + plan.control.jitter_ms / 2) / 1000
        self.asked = {line.event: line.t for line in lines if isinstance(line, record.Request)}
        self.replies = {line.event: line for line in lines if isinstance(line, record.Reply)}
        self.rates: dict[str, list[record.Rate]] = defaultdict(list)
        for line in lines:
            if isinstance(line, record.Rate):
                self.rates[line.stream].append(line)

    def starts(self, begin: float, end: float) -> list[Wait]:
        admitted = (i for i, reply in self.replies.items() if reply.result is Result.OK)
        events = [(self.plan.events[i], self.asked[i]) for i in admitted if begin <= self.asked[i] < end]
        waits = (self._wait(event.stream, t, 0) for event, t in events if isinstance(event, scenario.Start))
        return [wait for wait in waits if wait]

    def resumes(self, cut_at: float, back_at: float) -> list[Wait]:
        """Of the streams that were running at the cut, and stalled."""
        waits = []
        for stream, rates in self.rates.items():
            before = [rate for rate in rates if rate.t < cut_at]
            stalled = [rate.t for rate in rates if rate.t >= cut_at and rate.state is State.STALLED]
            if before and before[-1].state is State.ACTIVE and stalled:
                waits.append(self._wait(stream, back_at, 1, after=stalled[0]))
        return [wait for wait in waits if wait]

    def _wait(self, stream: str, began: float, extra_hops: int, after: float = -math.inf) -> Wait | None:
        for rate in self.rates[stream]:
            if rate.t >= max(began, after) and rate.state is State.ACTIVE and rate.path:
                return Wait(stream, began, rate.t, rate.path, 2 * (len(rate.path) - 1 + extra_hops) * self.hop_s)
        return None

    def causes(self, waits: list[Wait]) -> str:
        """The mean time that these streams spent on each cause."""
        seconds: Counter[str] = Counter()
        for wait in waits:
            stages = [(s.t, s.name) for s in self.traces.stages[wait.stream] if wait.began <= s.t <= wait.ended]
            for (begin, _), (end, stage) in pairwise([(wait.began, ""), *stages, (wait.ended, "told")]):
                seconds[WAITS[stage]] += (end - begin) / len(waits)
        return ", ".join(f"{cause} {each:.2f} s" for cause, each in seconds.most_common() if each >= 0.005)

    def spent(self, relay: str, begin: float, end: float) -> np.ndarray:
        """Returns its shares of that time: computing, sending, on disk, with no core, in turns, thrifty; and kbps."""
        total = np.zeros(7)
        for life in self.traces.lives[relay]:
            for a, b in pairwise(life):
                overlap_s = min(b.t, end) - max(a.t, begin)
                if overlap_s > 0:
                    sending_s, span_s = b.sending_s - a.sending_s, b.t - a.t
                    work = (b.cpu_s - a.cpu_s - sending_s, sending_s, b.disk_s - a.disk_s, b.queued_s - a.queued_s)
                    pace = (span_s * (b.turn_gap_s > 0), span_s * b.is_thrifty)
                    total += np.array([*work, *pace, (b.sent_bytes - a.sent_bytes) / 125]) * overlap_s / span_s
        return total / (end - begin)


def shares(spent: np.ndarray) -> str:
    computing, sending, disk, queued, turns, thrifty, kbps = spent
    waiting = 1 - computing - sending - queued
    return (
        f"computing {computing:.1%}, sending {sending:.1%} ({kbps:.0f} kbps), on disk {disk:.1%}, "
        f"with no core {queued:.1%}, waiting {waiting:.1%}; in turns {turns:.0%}, thrifty {thrifty:.0%}"
    )


def column(run: Run, waits: list[Wait], begin: float) -> dict[str, str]:
    finished: dict[str, float] = {}
    for wait in waits:
        for relay in wait.path:
            finished[relay] = max(finished.get(relay, 0), wait.ended - begin)
    half, most, last = np.percentile(list(finished.values()), [50, 90, 100])
    spent = {relay: run.spent(relay, begin, begin + most) for relay in run.traces.lives}
    busiest = sorted(spent, key=lambda relay: -spent[relay][0])[: math.ceil(BUSIEST * len(spent))]
    slowest = sorted(waits, key=lambda wait: -wait.seconds)[: math.ceil(len(waits) / 100)]
    home, count = Counter(wait.path[0] for wait in slowest).most_common(1)[0]
    median, p99, longest = np.percentile([wait.seconds for wait in waits], [50, 99, 100])
    least, least_p99 = np.percentile([wait.least_s for wait in waits], [50, 99])
    return {
        "streams": str(len(waits)),
        "took; limit": f"{last:.2f} s; {max(wait.began + wait.least_s for wait in waits) - begin:.2f} s",
        "relays finished: half, 90%, last": f"{half:.2f}, {most:.2f}, {last:.2f} s",
        "a stream: median, p99, longest": f"{median:.2f}, {p99:.2f}, {longest:.2f} s",
        "its limit: median, p99": f"{least:.2f}, {least_p99:.2f} s",
        "the mean relay, up to the 90%": shares(np.mean(list(spent.values()), axis=0)),
        "the busiest 1% of relays": shares(np.mean([spent[relay] for relay in busiest], axis=0)),
        "the busiest relay": f"{busiest[0]}: {shares(spent[busiest[0]])}",
        "the mean stream waited for": run.causes(waits),
        "the slowest 1% waited for": run.causes(slowest),
        "their commonest home": f"{home}, with {count} of {len(slowest)}, and "
        f"{sum(wait.path[0] == home for wait in waits)} of all: {shares(spent[home])}",
    }


def other_requests(run: Run, end: float) -> list[str]:
    seconds: dict[str, list[float]] = defaultdict(list)
    for i, reply in run.replies.items():
        if run.asked[i] < end:
            kind = type(run.plan.events[i]).__name__.lower()
            seconds[f"{kind}, {reply.result.value}"].append(reply.t - run.asked[i])
    return [
        "| {} | {} | {:.2f} s | {:.2f} s |".format(kind, len(each), *np.percentile(each, [50, 99]))
        for kind, each in sorted(seconds.items())
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("record", type=Path)
    parser.add_argument("traces", type=Path, nargs="+")
    parser.add_argument("--rush-s", type=float, default=10, help="the length of the first phase")
    args = parser.parse_args()
    plan = scenario.load(args.scenario)
    run = Run(plan, record.read(args.record, plan), Traces(args.traces))
    cut_at = min((event.t for event in plan.events if isinstance(event, scenario.Crash)), default=plan.duration_s)
    columns = {"the opening rush": column(run, run.starts(0, args.rush_s), 0)}
    if later := run.starts(args.rush_s, cut_at - 10):
        columns["the evening"] = column(run, later, args.rush_s)
    if restarts := [event.t for event in plan.events if isinstance(event, scenario.Restart)]:
        columns["the return"] = column(run, run.resumes(cut_at, max(restarts)), max(restarts))
    print("| | " + " | ".join(columns) + " |\n|" + " --- |" * (len(columns) + 1))
    for row in next(iter(columns.values())):
        print(f"| {row} | " + " | ".join(each[row] for each in columns.values()) + " |")
    print("\n| request, answer | count | median | p99 |\n| --- | --- | --- | --- |")
    print("\n".join(other_requests(run, cut_at - 10)))


if __name__ == "__main__":
    main()
