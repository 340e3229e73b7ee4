"""Measures what share of a server's core the relay's process can get."""

import time
from pathlib import Path

SERVER_S = 30e-6  # a core of a busy server does the reference work in this time
TRIES = 5  # the quickest counts, since the first finds cold caches and any may be interrupted
SCHEDULER_STATISTICS = Path("/proc/thread-self/schedstat")


class Speedometer:
    """Multiplies the processor's own speed by the share of the time in which the process was not kept waiting for it.

    That waiting shows other busy processes, and a quota of its control group. It is left out where the kernel has no
    statistics.
    """

    def __init__(self) -> None:
        self._last: tuple[float, float] | None = None  # when it last read, and the waiting up to then

    def read(self, now: float) -> float:
        waited_s = _waited_s()
        read_at, waited_before_s = self._last or (now - 1, waited_s)
        self._last = now, waited_s
        free_share = max(1 - (waited_s - waited_before_s) / (now - read_at), 0)
        return free_share * min(SERVER_S / min(_time_reference_work() for _ in range(TRIES)), 1)


def _waited_s() -> float:
    try:
        return int(SCHEDULER_STATISTICS.read_bytes().split()[1]) / 1e9
    except (OSError, IndexError, ValueError):
        return 0.0


def _time_reference_work() -> float:
    """Like the protocol, it makes small calls and looks up tuples."""
    table: dict[tuple[int, int], int] = {}
    began_at = time.perf_counter()
    for number in range(100):
        key = divmod(number, 7)
        table[key] = max(table.get(key, 0), number)
    return max(time.perf_counter() - began_at, 1e-9)
