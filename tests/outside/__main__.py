"""Runs real relays under load and faults, and checks what clients saw.

Exits with 1 if an answer was wrong or a run could not be played to its end, and with 3 if something was only late.
"""

import argparse
import asyncio
import gc
import os
import random
import resource
import signal
import sys
import tempfile
import traceback
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

import msgspec

from . import (
    access,
    boxes,
    crawls,
    detours,
    directed,
    disks,
    drawn,
    full_size,
    gateway,
    hard_air,
    library,
    limits,
    long_routes,
    old_packages,
    order,
    overlaps,
    packets,
    peak,
    programs,
    races,
    reroutes,
    restarts,
    silences,
    tails,
    television,
    upgrade,
)
from .history import History
from .mesh import free_ports
from .network import isolate
from .record import Record
from .stage import Run, perform
from .verdict import breaches, summary

MODULES = drawn, upgrade, directed, races, disks, boxes, restarts, order, hard_air, silences, library, access, programs
MODULES += (
    detours,
    reroutes,
    overlaps,
    packets,
    gateway,
    television,
    crawls,
    limits,
    long_routes,
    tails,
    full_size,
)
USUAL = [run.name for module in MODULES for run in module.RUNS]
RUNS = {run.name: run for module in (*MODULES, old_packages, peak) for run in module.RUNS}
PORTS_A_RUN = 64

Outcome = tuple[str, Counter[str]]
"""What to print about a run, and what it adds to the tally."""


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.outside", description=__doc__)
    parser.add_argument("runs", nargs="*", metavar="RUN", help=f"by default, all of: {', '.join(USUAL)}")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="fixes the draws, not the timing")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at a time")
    parser.add_argument(
        "--folder", type=lambda text: Path(text).resolve(), help="a new one, for the records, disks and logs"
    )
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge the records of earlier runs")
    options = parser.parse_args()
    if unknown := set(options.runs).difference(RUNS):
        parser.error(f"there is no run named {min(unknown)}")
    return options


def judge(run: Run, folder: Path) -> Outcome:
    record = msgspec.json.decode((folder / "record.json").read_bytes(), type=Record)
    history = History(record)
    tally = Counter(runs=1, requests=sum(bool(exchange.stream) for exchange in record.exchanges))
    tally["faults"] = len(record.faults)
    tally["lost disks"] = sum(fault.disk != "kept" for fault in record.faults)
    found, lines = breaches(history, run.promises), []
    if record.hung:
        lines.append("  It waited in vain for an answer, and its later steps were not played.")
    for (kind, check), cases in sorted(found.items(), reverse=True):
        lines.append(f"  {summary(run.name, kind, check, cases)}")
        worst = max(cases, key=lambda case: case.excess)
        examples = dict.fromkeys([worst, *cases[:: len(cases) // 3 + 1]])
        lines += [f"    {case.t:7.2f}  {case.what[:600]}" for case in examples]
    if record.lags:
        lines.append(
            f"  The clients ran late {len(record.lags)} times, by up to {max(s for _, s in record.lags):.2f} s."
        )
    kinds = {kind for kind, _ in found}
    verdict = "wrong" if "wrong" in kinds else "hung" if record.hung else "late" if "late" in kinds else None
    verdict = verdict or ("excused" if kinds else "kept")
    tally[verdict] = 1
    headline = f"{run.name:42} {verdict if verdict == 'kept' else verdict.upper():7} {record.ended:4.0f} s"
    return "\n".join([f"{headline} {tally['requests']:6} requests {tally['faults']:4} faults", *lines]), tally


def work(job: tuple[str, int, Path, int | None]) -> Outcome:
    """Plays a run, unless it is given no ports, and judges it. One that cannot be played is no pass."""
    name, seed, folder, first_port = job
    gc.disable()  # Going through a long record takes a second, in which followers would time out.
    try:
        if first_port:
            folder.mkdir(parents=True)
            isolate()
            _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
            record = asyncio.run(perform(RUNS[name], seed, folder, first_port))
            (folder / "record.json").write_bytes(msgspec.json.encode(record))
        return judge(RUNS[name], folder)
    except Exception:
        return f"{name:42} NOT PLAYED\n{traceback.format_exc()}", Counter(runs=1, unplayed=1)


def main(options: argparse.Namespace) -> int:
    folder = options.judge or options.folder or Path(tempfile.mkdtemp(prefix="airfare-outside-"))
    if options.judge:
        names = options.runs or [name for name in RUNS if (folder / name).exists()]
        jobs = [(name, 0, folder / name, None) for name in names]
    else:
        names = options.runs or USUAL
        first_port = free_ports(PORTS_A_RUN * len(names))
        jobs = [(name, options.seed, folder / name, first_port + PORTS_A_RUN * n) for n, name in enumerate(names)]
        print(f"Seed {options.seed}, in {folder}", flush=True)
    total: Counter[str] = Counter()
    broken = []
    before = _processor_time()
    with Pool(min(options.jobs, len(jobs)), maxtasksperchild=1) as pool:
        for text, tally in pool.imap_unordered(work, jobs):
            print(text, flush=True)
            total.update(tally)
            broken += [] if tally["kept"] else [text]
        pool.close()
        pool.join()
    spent = _processor_time() - before
    print("\nThe runs that were not kept, in short:" if broken else "")
    for text in sorted(broken):
        print(*(line for line in text.splitlines() if not line.startswith("   ")), sep="\n")
    busy, stolen = 1 - spent["idle"] / spent.total(), spent["stolen"] / spent.total()
    print(f"Its {len(os.sched_getaffinity(0))} cores were {busy:.0%} busy, and the host stole {stolen:.2%}.")
    print(", ".join(f"{total[key]} {key}" for key in ("runs", "requests", "faults", "lost disks")))
    print("{kept} runs kept every promise, {wrong} had a wrong answer, {late} were only late".format_map(total), end="")
    print(", {excused} were excused by harsh air, {hung} hung, and {unplayed} could not be played.".format_map(total))
    return 1 if total["wrong"] or total["hung"] or total["unplayed"] else 3 if total["late"] else 0


def _processor_time() -> Counter[str]:
    """In ticks, on the cores that we may use."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    ticks: Counter[str] = Counter()
    for name, *columns in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            user, nice, system, idle, waiting, interrupts, soft, stolen = map(int, columns[:8])
            ticks.update(busy=user + nice + system + interrupts + soft, idle=idle + waiting, stolen=stolen)
    return ticks


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main(parse()))
