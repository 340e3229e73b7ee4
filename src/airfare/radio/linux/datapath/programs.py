"""Runs `nft`, which compiles rules from text, and helps to write that text."""

import asyncio
import os
import shutil
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

PATIENCE_S = 60.0
MAX_COMPLAINT = 300  # characters; `nft` quotes the whole of a line that it objects to


class ProgramError(Exception):
    pass


async def run(command: str, script: Iterable[str] = ()) -> bytes:
    """From a thread, since uvloop raises RuntimeError at a child that exits before it has read its input.

    The thread is its own, since those of the event loop may all be waiting for the kernel's network lock.
    """
    name, *arguments = command.split()
    program = shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"]))
    if program is None:
        raise ProgramError(f"`{name}` is not installed")
    lines = "".join(f"{line}\n" for line in script).encode()

    def call() -> "subprocess.CompletedProcess[bytes]":
        return subprocess.run([program, *arguments], input=lines, capture_output=True, timeout=PATIENCE_S)

    thread = ThreadPoolExecutor(1)
    try:
        done = await asyncio.get_running_loop().run_in_executor(thread, call)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ProgramError(f"cannot run `{name}`: {error}") from error
    finally:
        thread.shutdown(wait=False)
    if done.returncode:
        raise ProgramError(f"{name}: {' '.join(done.stderr.decode(errors='replace').split())[:MAX_COMPLAINT]}")
    return done.stdout


async def succeeds(command: str, script: Iterable[str] = ()) -> bool:
    try:
        await run(command, script)
    except ProgramError:
        return False
    return True


def without_table(table: str) -> list[str]:
    """Lines for `nft` that remove a table, whether or not it exists. What follows them replaces it atomically."""
    return [f"add table {table}", f"delete table {table}"]


def braced(items: Iterable[object]) -> str:
    """An nftables set or map."""
    return f"{{ {', '.join(map(str, items))} }}"
