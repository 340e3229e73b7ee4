"""Measures a process from outside, and holds one to a share of its core."""

import math
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from airfare_lab.harness.processes import running

WEIGHT_PER_NICENESS = 1.25  # Linux gives a process this much less time for each step


def processor_s(pid: int) -> float:
    """Returns the processor time of all of a process's threads, and of the programs that it has run."""
    own_ns = sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    childrens_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[13:15]
    return own_ns / 1e9 + sum(map(int, childrens_ticks)) / os.sysconf("SC_CLK_TCK")


def memory_mb(pid: int, field: str = "VmRSS") -> float:
    """`VmRSS` is all that is resident, `RssAnon` the part that no file backs, and `VmHWM` the peak of the first."""
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return round(int(status[field].split()[0]) / 1024, 1)


@contextmanager
def held_to_share(pid: int, share: float) -> Iterator[None]:
    """Gives the rest of the process's one core to a busy loop. That needs no root, and works for shares up to 0.5.

    Each of its threads gets that share while it has work, so check the measured share too.
    """
    niceness = os.getpriority(os.PRIO_PROCESS, 0) + round(math.log((1 - share) / share, WEIGHT_PER_NICENESS))
    with running([sys.executable, "-c", "while True: pass"], Path(os.devnull), own_session=False) as rival:
        os.sched_setaffinity(rival.pid, os.sched_getaffinity(pid))
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.setpriority(os.PRIO_PROCESS, int(thread.name), niceness)
        yield
