"""Runs the adversary on several cores, and exits with 1 if it overloads a group or leaves a stream stalled."""

import argparse
import os
import sys
from concurrent.futures import ProcessPoolExecutor

from verify.adversary import run


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m verify.adversary", description=__doc__)
    parser.add_argument("runs", type=int, nargs="?", default=1000)
    parser.add_argument("--seed", type=int, default=0, help="of the first run")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many run at once")
    options = parser.parse_args()
    raises = failures = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for outcome in pool.map(run, range(options.seed, options.seed + options.runs)):
            raises += outcome.raises
            if outcome.overloads or outcome.is_stuck:
                failures += 1
                print(f"seed {outcome.seed}: {next(iter(outcome.overloads), 'a stream stays stalled')}", flush=True)
    print(f"{options.runs:,} runs, {raises:,} starts and raises, {failures} failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
