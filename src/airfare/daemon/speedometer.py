"""Measures what share of a server's core the relay's process can get."""

import time
from contextlib import suppress
from pathlib import Path

SERVER_S = 30e-6  # a core of a busy server does the reference work in this time
TRIES = 5  # the quickest counts, since the first finds cold caches and any may be interrupted
AMPLE_SPEED = 1 / 5  # under this it goes on trying, since an idle processor may have lowered its frequency
WARM_UP_S = 0.04  # for at most this long, in which a governor raises the frequency
SCHEDULER_STATISTICS = Path("/proc/thread-self/schedstat")
OWN_GROUPS, CONTROL_GROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")


class Speedometer:
    """Multiplies the processor's own speed by the share of its time that the process can have.

    That is at most its control group's quota, and what was left by its waiting for the processor. Other busy processes
    show only in that waiting, so they go unnoticed while the relay itself has little to do.
    """

    def __init__(self) -> None:
        self._last: tuple[float, float] | None = None  # when it last read, and the waiting up to then

    def read(self, now: float) -> float:
        waited_s = _waited_s()
        read_at, waited_before_s = self._last or (now - 1, waited_s)
        self._last = now, waited_s
        free_share = max(1 - (waited_s - waited_before_s) / (now - read_at), 0)
        return min(free_share, _quota()) * _processor_speed()


def _waited_s() -> float:
    try:
        return int(SCHEDULER_STATISTICS.read_bytes().split()[1]) / 1e9
    except (OSError, IndexError, ValueError):
        return 0.0


def _quota() -> float:
    """Returns the least share of a core that its control group or one above it allows, and at most 1."""
    least = 1.0
    with suppress(OSError):
        group = Path(OWN_GROUPS.read_text().partition("0::/")[2].partition("\n")[0])
        for each in group, *group.parents:
            with suppress(OSError, ValueError):  # With no limit, the file is missing or says "max".
                quota, period = (CONTROL_GROUPS / each / "cpu.max").read_text().split()
                least = min(least, int(quota) / int(period))
    return least


def _processor_speed() -> float:
    times_s = [_time_reference_work() for _ in range(TRIES)]
    least_s, spent_s = min(times_s), sum(times_s)
    while SERVER_S / least_s < AMPLE_SPEED and spent_s < WARM_UP_S:
        time_s = _time_reference_work()
        least_s, spent_s = min(least_s, time_s), spent_s + time_s
    return min(SERVER_S / least_s, 1)


def _time_reference_work() -> float:
    """Like the protocol, it makes small calls and looks up tuples."""
    table: dict[tuple[int, int], int] = {}
    began_at = time.perf_counter()
    for number in range(100):
        key = divmod(number, 7)
        table[key] = max(table.get(key, 0), number)
    return max(time.perf_counter() - began_at, 1e-9)
