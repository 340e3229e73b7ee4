"""A network namespace for each run, in which datagrams can be dropped without touching the machine's own firewall."""

import asyncio
import ctypes
import os
import subprocess
from pathlib import Path

CLONE_NEWNET = 0x40000000


def isolate() -> None:
    """Moves this process, and all that it starts, to a loopback of its own. Without root it does nothing."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def _assert_isolated() -> None:
    ours, parents = (Path(f"/proc/{pid}/ns/net").readlink() for pid in (os.getpid(), os.getppid()))
    assert ours != parents, "the network is changed only in a namespace of the run's own, which needs root"


def use_small_packets() -> None:
    """Loopback's are of 64 kB, which at 500 kbps is a burst of a second."""
    _assert_isolated()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)


async def firewall(command: str) -> None:
    _assert_isolated()
    process = await asyncio.create_subprocess_exec("nft", command)
    assert await process.wait() == 0, command
