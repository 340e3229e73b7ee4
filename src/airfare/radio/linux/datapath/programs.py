"""Runs `tc`, `nft` and `ip`, whose input an operator can read and try."""

import asyncio
import os
import shutil
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from weakref import WeakKeyDictionary

PATIENCE_S = 10.0
PATIENCE_S_PER_LINE, MAX_EXTRA_PATIENCE_S = 0.2, 50.0  # each command of a batch waits for the network lock anew
THREADS = 4  # for each program
MAX_COMPLAINT = 300  # characters; `nft` quotes the whole of a line that it objects to

_threads: WeakKeyDictionary[asyncio.AbstractEventLoop, dict[str, ThreadPoolExecutor]] = WeakKeyDictionary()


class ProgramError(Exception):
    pass


async def run(command: str, script: Iterable[str] = ()) -> bytes:
    """From a thread, since uvloop raises RuntimeError at a child that exits before it has read its input.

    Each program has its own threads, so `nft` never waits behind runs of `tc` that wait for the kernel's network lock.
    """
    name, *arguments = command.split()
    program = shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"]))
    if program is None:
        raise ProgramError(f"`{name}` is not installed")
    lines = "".join(f"{line}\n" for line in script).encode()
    patience_s = PATIENCE_S + min(PATIENCE_S_PER_LINE * lines.count(b"\n"), MAX_EXTRA_PATIENCE_S)

    def call() -> "subprocess.CompletedProcess[bytes]":
        return subprocess.run([program, *arguments], input=lines, capture_output=True, timeout=patience_s)

    loop = asyncio.get_running_loop()
    threads = _threads.setdefault(loop, defaultdict(lambda: ThreadPoolExecutor(THREADS)))[name]
    try:
        done = await loop.run_in_executor(threads, call)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ProgramError(f"cannot run `{name}`: {error}") from error
    if done.returncode:
        raise ProgramError(f"{name}: {' '.join(done.stderr.decode(errors='replace').split())[:MAX_COMPLAINT]}")
    return done.stdout


async def succeeds(command: str, script: Iterable[str] = ()) -> bool:
    try:
        await run(command, script)
    except ProgramError:
        return False
    return True


async def lists(what: str, word: str) -> bool:
    """Whether a table or a chain exists, and has this word in its rules. `nft flush` leaves it in place, but empty."""
    try:
        return word.encode() in await run(f"nft list {what}")
    except ProgramError:
        return False


def without_table(table: str) -> list[str]:
    """Lines for `nft` that remove a table, whether or not it exists. What follows them replaces it atomically."""
    return [f"add table {table}", f"delete table {table}"]


def braced(items: Iterable[object]) -> str:
    """An nftables set or map."""
    return f"{{ {', '.join(map(str, items))} }}"


def named(interfaces: Iterable[str]) -> str:
    return braced(f'"{name}"' for name in interfaces)
