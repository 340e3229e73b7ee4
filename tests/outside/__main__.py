"""Runs real relays under load and faults, and checks what clients saw. Exits 1 if a promise is broken."""

import argparse
import asyncio
import gc
import os
import random
import signal
import sys
import tempfile
import traceback
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

import msgspec

from . import air, always, directed, drawn, races, steady_states, timely, upgrade
from .history import History
from .mesh import free_ports
from .record import Record
from .stage import Run, perform

RUNS = {run.name: run for run in (*drawn.RUNS, *directed.RUNS, *races.RUNS, *upgrade.RUNS)}
PROMISES = (*always.PROMISES, *air.PROMISES, *timely.PROMISES, *steady_states.PROMISES)
PORTS_A_RUN = 64

Outcome = tuple[str, Counter[str]]
"""What to print about a run, and what it adds to the tally."""


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.outside", description=__doc__)
    parser.add_argument("runs", nargs="*", metavar="RUN", help=f"by default, all of: {', '.join(RUNS)}")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="fixes the draws, not the timing")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at a time")
    parser.add_argument("--folder", type=Path, help="a new one, for the records, disks and logs")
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
    tally["breaches"] = 0
    lines = []
    for promise in (promise for promise in PROMISES if promise not in run.unjudged):
        breaches = sorted((case for case in promise(history) if not case.kept), key=lambda case: case.t)
        tally["breaches"] += len(breaches)
        if breaches:
            lines.append(f"  {promise.__name__} was BROKEN {len(breaches)} times")
            lines += [f"    {case.t:7.2f}  {case.what[:600]}" for case in breaches[:: len(breaches) // 4 + 1]]
    if record.lags:
        lines.append(
            f"  The clients ran late {len(record.lags)} times, by up to {max(s for _, s in record.lags):.2f} s."
        )
    headline = f"{run.name:30} {'BROKEN' if tally['breaches'] else 'kept':6} {record.ended:4.0f} s"
    return "\n".join([f"{headline} {tally['requests']:6} requests {tally['faults']:4} faults", *lines]), tally


def work(job: tuple[str, int, Path, int | None]) -> Outcome:
    """Plays a run, unless it is given no ports, and judges it. One that cannot be played counts as a breach."""
    name, seed, folder, first_port = job
    gc.disable()  # Going through a long record takes a second, in which followers would time out.
    try:
        if first_port:
            folder.mkdir(parents=True)
            record = asyncio.run(perform(RUNS[name], seed, folder, first_port))
            (folder / "record.json").write_bytes(msgspec.json.encode(record))
        return judge(RUNS[name], folder)
    except Exception:
        return f"{name:30} FAILED\n{traceback.format_exc()}", Counter(runs=1, breaches=1)


def main(options: argparse.Namespace) -> int:
    folder = options.judge or options.folder or Path(tempfile.mkdtemp(prefix="airfare-outside-"))
    if options.judge:
        names = options.runs or [name for name in RUNS if (folder / name).exists()]
        jobs = [(name, 0, folder / name, None) for name in names]
    else:
        names = options.runs or list(RUNS)
        first_port = free_ports(PORTS_A_RUN * len(names))
        jobs = [(name, options.seed, folder / name, first_port + PORTS_A_RUN * n) for n, name in enumerate(names)]
        print(f"Seed {options.seed}, in {folder}", flush=True)
    total: Counter[str] = Counter()
    with Pool(min(options.jobs, len(jobs)), maxtasksperchild=1) as pool:
        for text, tally in pool.imap_unordered(work, jobs):
            print(text, flush=True)
            total.update(tally)
        pool.close()
        pool.join()
    print(f"The machine's load was {os.getloadavg()[1]:.0f}, on {os.cpu_count()} cores.")
    print(", ".join(f"{total[key]} {key}" for key in ("runs", "requests", "faults", "lost disks", "breaches")))
    return 1 if total["breaches"] else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main(parse()))
