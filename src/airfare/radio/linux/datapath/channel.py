"""Netlink sockets with threads of their own.

The kernel carries out a request within `send`, under a lock that any driver or program may hold for seconds. Traffic
control and nftables have different locks, so a thin never waits behind a class, and the event loop waits for neither.
"""

import asyncio
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from typing import TypeVar

from airfare.radio.linux.netlink import Netlink

T = TypeVar("T")


class Channel:
    """Readings have a socket and a thread apart from changes, so that a change never waits behind a long reading."""

    def __init__(self, protocol: int) -> None:
        self.change = _Worker(protocol).call
        self.read = _Worker(protocol).call


class _Worker:
    def __init__(self, protocol: int) -> None:
        self._protocol = protocol
        self._thread = ThreadPoolExecutor(1)

    async def call(self, work: Callable[[Netlink], T]) -> T:
        """Calls run one at a time, in the order in which they were made."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, self._netlink)

    @cached_property
    def _netlink(self) -> Netlink:
        """It stays open, since closing a netfilter socket waits for the kernel to free all that has been deleted."""
        netlink = Netlink(self._protocol)
        weakref.finalize(self, netlink.close)
        return netlink
