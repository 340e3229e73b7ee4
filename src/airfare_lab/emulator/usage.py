"""What Linux says of a process."""

import os
from pathlib import Path


def has_exited(pid: int) -> bool:
    return _stat(pid)[0] == "Z"


def cpu_s(pid: int) -> float:
    """It can still be read once the process has exited, until it is reaped."""
    return sum(map(int, _stat(pid)[11:13])) / os.sysconf("SC_CLK_TCK")


def pss_mb(pid: int) -> float | None:
    """Its own memory, and its share of what it shares. None once it has exited."""
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    except OSError:
        return None
    return next((round(int(line.split()[1]) / 1024, 2) for line in lines if line.startswith("Pss:")), None)


def _stat(pid: int) -> list[str]:
    """The fields that follow the name."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return ["Z"]
