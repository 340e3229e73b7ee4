"""Plays an evening under each way of sharing, side by side where there are cores, and judges airfare's row."""

import multiprocessing
import os
import signal
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, repeat
from pathlib import Path
from statistics import fmean
from typing import TypeAlias

import msgspec
from msgspec import Struct

from airfare_lab.harness.namespace import what_is_missing
from airfare_lab.packets.evening import Evening
from airfare_lab.packets.outcome import CALL_BOUND_S, Outcome
from airfare_lab.packets.script import Habit, Script, Sharing
from airfare_lab.packets.site import Site
from airfare_lab.wifi.ns3 import CannotPlay

PROGRAMS = "tc", "nft", "nginx", "curl", "openssl", "chromium"
CORES_PER_RUN = 4
STAGGER_S = 7.3  # between the starts of runs that are side by side, so that their browsers do not start together
LEAST_DOWNLOAD_MBPS, LONGEST_FREEZE_S, LEVEL_VMAF = 0.25, 2.0, 0.5
TITLES = {
    Sharing.NONE: "no allocator",
    Sharing.FIXED: "fixed shaper",
    Sharing.FIXED_VIEWERS: "fixed shaper, viewers first",
    Sharing.AUTORATE: "autorate",
    Sharing.AUTORATE_VIEWERS: "autorate, viewers first",
    Sharing.AIRFARE: "airfare",
}
COLUMNS: dict[str, tuple[Callable[[Outcome], float | None], str]] = {
    "VMAF": (lambda run: run.mean_quality, ".1f"),
    "worst player": (lambda run: run.worst_quality, ".1f"),
    "VMAF while not frozen": (lambda run: run.shown_quality, ".1f"),
    "frozen, s": (lambda run: run.frozen_s, ".1f"),
    "longest freeze, s": (lambda run: run.longest_freeze_s, ".1f"),
    "first picture, s": (lambda run: run.start_s, ".1f"),
    "1 MB page, s": (lambda run: run.page_s, ".1f"),
    "other delay p95, ms": (lambda run: run.other_p95_ms, ".0f"),
    "call p99, ms": (lambda run: run.call_p99_ms, ".0f"),
    "call lost": (lambda run: run.call_lost, ".1%"),
    "downloads, Mbps": (lambda run: run.downloads_mbps, ".1f"),
    "slowest download, Mbps": (lambda run: run.slowest_download_mbps, ".1f"),
}

Rows: TypeAlias = Mapping[Sharing, Sequence[Outcome]]


class Run(Struct, frozen=True):
    sharing: Sharing
    seed: int
    folder: Path

    @property
    def outcome_file(self) -> Path:
        return self.folder / "outcome.json"

    def outcome(self) -> Outcome:
        return msgspec.json.decode(self.outcome_file.read_bytes(), type=Outcome)


def play(script: Script, runs: Sequence[Run], tcp: str | None) -> Iterator[Run]:
    """Yields each run as it ends. One whose folder already has an outcome is not played again."""
    if not (runs := [run for run in runs if not run.outcome_file.exists()]):
        return
    if missing := what_is_missing(*PROGRAMS):
        raise CannotPlay(f"{missing}. Run `make packets` as root, which installs what it needs")
    allowed = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_text().split()
    if tcp and tcp not in allowed:
        raise CannotPlay(f"in a namespace, this kernel allows only these kinds of TCP: {', '.join(allowed)}")
    side_by_side = max(len(os.sched_getaffinity(0)) // CORES_PER_RUN, 1)
    with tempfile.TemporaryDirectory(prefix="airfare-site-") as folder:
        site = Site(Path(folder), film_s=2 * script.duration_s)
        waits_s = chain((STAGGER_S * number for number in range(side_by_side)), repeat(0))
        mortal = partial(signal.signal, signal.SIGTERM, signal.SIG_DFL)  # A worker that caught it could hang the pool.
        with multiprocessing.Pool(side_by_side, mortal, maxtasksperchild=1) as pool:
            yield from pool.imap_unordered(partial(_play, script, site, tcp), zip(runs, waits_s, strict=False))


def _play(script: Script, site: Site, tcp: str | None, turn: tuple[Run, float]) -> Run:
    run, wait_s = turn
    time.sleep(wait_s)
    run.folder.mkdir(parents=True)
    outcome = Evening(script, run.sharing, site, run.folder).play(run.seed, tcp)
    run.outcome_file.write_bytes(msgspec.json.encode(outcome))
    return run


def table(rows: Rows) -> str:
    """In Markdown. Each figure is the mean of a row's runs."""
    lines = [("sharing", *COLUMNS), ("---",) * (1 + len(COLUMNS))]
    for sharing, runs in rows.items():
        columns = (([x for x in map(figure, runs) if x is not None], form) for figure, form in COLUMNS.values())
        lines.append((TITLES[sharing], *(format(fmean(each), form) if each else "" for each, form in columns)))
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def failures(script: Script, rows: Rows) -> Iterator[str]:
    for sharing, runs in rows.items():
        for lag in (run.lag for run in runs if not run.lag.kept_time):
            yield f"{sharing}: ns-3 fell behind, by up to {lag.worst_s:.2f} s and for {lag.late_share:.1%} of the time"
    ours = rows.get(Sharing.AIRFARE, ())
    has_downloads = any(plan.does is Habit.DOWNLOAD for plan in script.households)
    for run in ours:
        if has_downloads and run.slowest_download_mbps < LEAST_DOWNLOAD_MBPS and not script.overcrowded:
            yield f"a download received under {LEAST_DOWNLOAD_MBPS:g} Mbps"
        if run.longest_freeze_s > LONGEST_FREEZE_S and not script.overcrowded:
            yield f"a player froze for over {LONGEST_FREEZE_S:g} s"
        if not run.call_in_time:
            yield f"over 1% of the call's packets were lost, or took {1000 * CALL_BOUND_S:g} ms or more"
    if ours and (rivals := rows.keys() - {Sharing.AIRFARE}):
        best = max(rivals, key=lambda sharing: fmean(run.mean_quality for run in rows[sharing]))
        yield from (f"{failure}, beside {TITLES[best]}" for failure in _shortfalls(ours, rows[best]))


def _shortfalls(ours: Sequence[Outcome], theirs: Sequence[Outcome]) -> Iterator[str]:
    def lead(figure: Callable[[Outcome], float]) -> float:
        return fmean(map(figure, ours)) - fmean(map(figure, theirs))

    if lead(lambda run: run.mean_quality) < -LEVEL_VMAF:
        yield f"airfare's VMAF is over {LEVEL_VMAF:g} lower"
    if lead(lambda run: run.other_p95_ms) >= 0:
        yield "airfare has no less delay"
    if lead(lambda run: run.frozen_s) > LONGEST_FREEZE_S:
        yield "airfare's players are frozen for longer"
