"""Asks the kernel's neighbour table whether a machine on one of our links is there.

ARP and neighbour discovery pass a firewall that drops pings. See rtnetlink(7) and ip-neighbour(8).
"""

import contextlib
import math
import os
import socket
import struct
import time

from msgspec import Struct

from airfare.radio.linux.kernel import Address
from airfare.radio.linux.netlink import CREATE, Netlink, attribute, attributes

_NEW_NEIGHBOUR, _GET_NEIGHBOUR = 28, 30
_HEADER = struct.Struct("=B3xiHBx")  # family, interface, state, flags
_ADDRESS, _AGES, _MORE_FLAGS = 1, 3, 15
_TICKS = struct.Struct("=I4xI")  # since it was confirmed, and since its state changed
_NONE, _INCOMPLETE, _REACHABLE, _STALE, _DELAY, _PROBE, _FAILED = 0, 0x1, 0x2, 0x4, 0x8, 0x10, 0x20
_USE, _IS_ROUTER = 0x1, 0x80


class NeighbourEntry(Struct, frozen=True):
    interface: int
    address: Address
    state: int
    flags: int
    confirmed_s: float  # how long ago
    changed_s: float

    @property
    def is_resolved(self) -> bool:
        return self.state not in (_NONE, _INCOMPLETE, _FAILED)


def look_up(interface: int, address: Address, netlink: Netlink) -> NeighbourEntry | None:
    """An entry that is static, or that another program keeps, proves nothing and is left out."""
    try:
        reply = netlink.get(_GET_NEIGHBOUR, _about(interface, address, 0, 0))
    except FileNotFoundError:  # Linux deletes failed entries every few seconds, once its table has 128.
        return NeighbourEntry(interface, address, _NONE, 0, math.inf, math.inf)
    except OSError:
        return None
    (_, _, state, flags), found = _HEADER.unpack_from(reply), attributes(reply[_HEADER.size :])
    is_the_kernels = state in (_NONE, _INCOMPLETE, _REACHABLE, _STALE, _DELAY, _PROBE, _FAILED)
    if not is_the_kernels or flags & ~_IS_ROUTER or _MORE_FLAGS in found:
        return None
    confirmed_s, changed_s = (ticks / os.sysconf("SC_CLK_TCK") for ticks in _TICKS.unpack_from(found[_AGES]))
    return NeighbourEntry(interface, address, state, flags, confirmed_s, changed_s)


def ask_again(entry: NeighbourEntry, netlink: Netlink) -> None:
    """Has the kernel ask that machine, unless it is asking already."""
    if entry.state not in (_INCOMPLETE, _PROBE):
        state, flags = (_PROBE, entry.flags) if entry.is_resolved else (0, entry.flags | _USE)
        with contextlib.suppress(OSError):
            netlink.change(_NEW_NEIGHBOUR, _about(entry.interface, entry.address, state, flags), CREATE)


def probe(interface: int, address: Address, netlink: Netlink) -> float:
    """Returns when the neighbour was last confirmed, and has the kernel ask it again, which it seldom does itself."""
    now, entry = time.monotonic(), look_up(interface, address, netlink)
    if not (entry and entry.is_resolved):
        return -math.inf
    ask_again(entry, netlink)
    return now - entry.confirmed_s


def _about(interface: int, address: Address, state: int, flags: int) -> bytes:
    family = socket.AF_INET if address.version == 4 else socket.AF_INET6
    return _HEADER.pack(family, interface, state, flags) + attribute(_ADDRESS, address.packed)
