"""Runs real relays under load and faults, and checks what clients saw. Exits 1 if a promise is broken."""

import argparse
import asyncio
import gc
import os
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

import msgspec

from . import always, calms, timely
from .history import History
from .record import Record
from .run import Plan, run


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.outside", description=__doc__)
    parser.add_argument("--seed", type=int, default=Plan.seed, help="fixes the mesh and the draws, not the timing")
    parser.add_argument("--relays", type=int, default=Plan.relays)
    parser.add_argument("--households", type=int, default=Plan.households, help="each has one stream at a time")
    parser.add_argument("--seconds", type=float, default=Plan.seconds, help="of faults; three calms follow")
    parser.add_argument("--reroutes", action="store_true", help="routes go round what is broken")
    parser.add_argument("--faults", nargs="+", default=(), help="only these, as named in faults.py")
    parser.add_argument("--folder", type=Path, help="a new one, for the record, disks and logs")
    parser.add_argument("--judge", type=Path, metavar="RECORD", help="only judge the record of an earlier run")
    return parser.parse_args()


def play(options: dict) -> Record:
    folder = options.pop("folder") or Path(tempfile.mkdtemp(prefix="airfare-outside-"))
    folder.mkdir(parents=True, exist_ok=True)
    plan = Plan(**options)
    print(f"{plan}\nin {folder}", flush=True)
    gc.disable()  # Going through a long record takes a second, in which followers would time out.
    record = asyncio.run(run(plan, folder))
    (folder / "record.json").write_bytes(msgspec.json.encode(record))
    print(f"The machine's load: {os.getloadavg()[1]:.0f}, on {os.cpu_count()} cores.")
    return record


def report(record: Record) -> bool:
    history = History(record)
    answers = Counter(e.result or "none" for e in record.exchanges if e.stream)
    ends = Counter(story.sightings[-1].grant.state for story in history.stories.values() if story.sightings)
    print(f"answers: {dict(answers)}\nstreams: {dict(ends)}\nfaults: {dict(Counter(f.harm for f in record.faults))}")
    print(f"The clients ran late {len(record.lags)} times, by up to {max([0, *(s for _, s in record.lags)]):.2f} s.")
    all_kept = True
    for promise in (*always.PROMISES, *timely.PROMISES, *calms.PROMISES):
        cases = list(promise(history))
        breaches = sorted((case for case in cases if not case.kept), key=lambda case: case.t)
        verdict = f"BROKEN {len(breaches)} times" if breaches else "kept" if cases else "never fell due"
        print(f"{promise.__name__:16} {len(cases):7} cases  {verdict}")
        for case in breaches[:: len(breaches) // 6 + 1]:
            print(f"    {case.t:7.2f}  {case.what}")
        all_kept &= not breaches
    return all_kept


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = vars(parse())
    earlier = options.pop("judge")
    sys.exit(not report(msgspec.json.decode(earlier.read_bytes(), type=Record) if earlier else play(options)))
