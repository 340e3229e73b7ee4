"""Reads the counters of single HTB classes by netlink. `tc` can only list them all, hundreds of lanes included."""

import contextlib
import socket
import struct
from collections.abc import Iterable

from msgspec import Struct

from airfare.radio.linux.netlink import ROUTE, Netlink, attributes
from airfare.radio.linux.shaping.classes import MAJOR

_GET_CLASS, _ECHO = 42, 0x8  # The kernel answers this request only if it is asked to echo.
_CLASS = struct.Struct("=4xiI8x")  # the interface's index, and the class's handle
_STATISTICS, _BASIC, _QUEUE = 7, 1, 3  # see linux/gen_stats.h
_SENT, _QUEUED = struct.Struct("=Q"), struct.Struct("=4xII")


class Counts(Struct, frozen=True):
    bytes: int = 0  # that it has sent
    backlog: int = 0  # bytes
    drops: int = 0


def read_counts(device: str, numbers: Iterable[int]) -> dict[int, Counts]:
    """Leaves out a class that does not exist. It waits for the kernel's network lock, and may raise OSError."""
    index, counts = socket.if_nametoindex(device), {}
    with contextlib.closing(Netlink(ROUTE)) as netlink:
        for number in numbers:
            with contextlib.suppress(FileNotFoundError):
                reply = netlink.get(_GET_CLASS, _CLASS.pack(index, MAJOR << 16 | number), _ECHO)
                found = attributes(attributes(reply[_CLASS.size :])[_STATISTICS])
                counts[number] = Counts(*_SENT.unpack_from(found[_BASIC]), *_QUEUED.unpack_from(found[_QUEUE]))
    return counts
