"""Forks relays from processes that have loaded everything already, so that they start fast and share their memory.

The launcher cannot fork them itself: by the time of a restart it has threads, sockets and a running event loop.
"""

import asyncio
import ctypes
import gc
import os
import signal
import traceback
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from multiprocessing import Pipe
from multiprocessing.connection import Connection

from airfare.daemon.config import Config
from airfare_lab.emulator.disks import Image, restore
from airfare_lab.emulator.layout import EmulatorError
from airfare_lab.emulator.process import NEWS, World, live

HEAD_START = 10  # in niceness, of the launcher over its relays
PR_SET_PDEATHSIG = 1

_prctl = ctypes.CDLL(None).prctl if os.uname().sysname == "Linux" else None


@dataclass(frozen=True)
class Order:
    relay: str
    founding: bool = False
    disk: Image | None = None  # None: as it is


class Nursery:
    """The launcher's end of one such process. When the launcher dies, so does it, and so do its relays."""

    def __init__(self, world: World, configs: Mapping[str, Config], elders: "list[Nursery]") -> None:
        def serve() -> None:
            for nursery in (self, *elders):
                nursery._pipe.close()
            _serve(far_end, world, configs)

        self._pipe, far_end = Pipe()
        self._expected: deque[asyncio.Future[int]] = deque()
        gc.freeze()  # A collection would write to every object, and so unshare its page.
        self._pid = _fork(serve)
        far_end.close()

    async def launch(self, order: Order) -> int:
        """Returns the process's id. It is not reaped until the relay's next launch, so the id cannot be reused."""
        loop = asyncio.get_running_loop()
        if not self._expected:
            loop.add_reader(self._pipe.fileno(), self._collect)
            os.set_blocking(self._pipe.fileno(), True)  # uvloop has just unset that, and a large order would be cut.
        birth: asyncio.Future[int] = loop.create_future()
        self._expected.append(birth)
        with suppress(OSError):  # If it has died, the reader says so.
            self._pipe.send(order)
        return await birth

    def dismiss(self) -> None:
        with suppress(OSError):
            self._pipe.send(None)
        self._pipe.close()

    def wait(self) -> None:
        os.waitpid(self._pid, 0)

    def _collect(self) -> None:
        birth = self._expected.popleft()
        if not self._expected:
            asyncio.get_running_loop().remove_reader(self._pipe.fileno())
        try:
            outcome = self._pipe.recv()
        except (EOFError, OSError):
            outcome = EmulatorError("the process that starts relays has died")
        if birth.cancelled():
            return
        if isinstance(outcome, int):
            birth.set_result(outcome)
        else:
            birth.set_exception(outcome)


@contextmanager
def head_start() -> Iterator[None]:
    """The senders' lines are the record's clock, so a busy machine must delay a relay sooner than the launcher.

    The launcher steps up if it may. Otherwise its relays have to step down, behind whatever else the machine runs.
    """
    before = os.getpriority(os.PRIO_PROCESS, 0)
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, before - HEAD_START)
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
    try:
        yield
    finally:
        os.setpriority(os.PRIO_PROCESS, 0, before)


def _serve(pipe: Connection, world: World, configs: Mapping[str, Config]) -> None:
    os.setpgid(0, 0)  # Ctrl-C is for the launcher alone.
    os.setpriority(os.PRIO_PROCESS, 0, os.getpriority(os.PRIO_PROCESS, os.getppid()) + HEAD_START)
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))  # Waking one never takes the launcher's core.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_BLOCK, [NEWS])  # until a relay is ready for it
    pids: dict[str, int] = {}
    try:
        with suppress(EOFError, ConnectionError):
            while order := pipe.recv():
                if order.relay in pids:
                    _bury([pids.pop(order.relay)])
                try:
                    pids[order.relay] = _launch(order, pipe, world, configs[order.relay])
                except OSError as error:
                    pipe.send(EmulatorError(f"cannot start relay {order.relay}: {error}"))
                else:
                    pipe.send(pids[order.relay])
    finally:
        _bury(list(pids.values()))


def _launch(order: Order, pipe: Connection, world: World, config: Config) -> int:
    def run() -> None:
        assert _prctl is not None
        _prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        pipe.close()
        if os.getppid() == parent:
            live(world, config, founding=order.founding)

    config.data_dir.mkdir(exist_ok=True)
    if order.disk is not None:
        restore(config.data_dir, order.disk)
    parent = os.getpid()
    return _fork(run)


def _bury(pids: list[int]) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for pid in pids:
        os.waitpid(pid, 0)


def _fork(run: Callable[[], None]) -> int:
    if pid := os.fork():
        return pid
    status = 1
    try:
        run()
        status = 0
    except Exception:
        os.write(2, traceback.format_exc().encode())
    finally:
        os._exit(status)
