"""Lets the kernel free households by itself when their relay has died or hangs.

A relay's rules outlive it, with the pace and the ceilings of its last moment, which may have been a deep fade. So the
relay holds a lease, which is an nftables element with a timeout. Once that runs out, households' packets, films and
all traffic with no grant go to a class that has no limit. The streams that cross the relay have stalled by then.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from airfare.model.marks import DEMOTED_MARKS, FILM_MARK
from airfare.radio.linux.netlink import attribute
from airfare.radio.linux.shaping.classes import (
    HOUSEHOLDS,
    LANES,
    OPEN,
    PASSING_LANES,
    SMALL,
    STREAMS,
    class_id,
    class_span,
)
from airfare.radio.linux.shaping.rules import HOOK_PRIORITY, either_header
from airfare.radio.linux.shaping.ruleset import MESH, Chain, NamedSet, Ruleset

TABLE = "inet airfare_lease"
LEASE_MS = 4000
RENEW_S = 0.5  # So the lease runs out 3.5 to 4 s after the relay has stopped, and a stream stalls within 3 s.

_SET = "lease"
_NETFILTER, _NFTABLES, _INET = 12, 10, 1  # the netlink protocol, its subsystem, and the table's family
_BEGIN, _END, _ADD_ELEMENTS, _DELETE_ELEMENTS = 16, 17, _NFTABLES << 8 | 12, _NFTABLES << 8 | 14
_REQUEST, _CREATE, _NESTED = 0x1, 0x400, 0x8000
_HEADER = struct.Struct("=IHH8x")  # length, kind, flags
_FAMILY = struct.Struct(">BxH")  # the table's family, and the subsystem of a batch


def lease_rules(interfaces: Iterable[str]) -> Ruleset:
    freed = class_span(LANES), class_span(PASSING_LANES), class_span(HOUSEHOLDS), class_id(SMALL)
    rules = [f"meta nfproto @{_SET} accept", f"oifname != {MESH} accept"]
    rules += [f"meta priority {classes} meta priority set {class_id(OPEN)}" for classes in freed]
    for mark in FILM_MARK, DEMOTED_MARKS[FILM_MARK]:
        rules += either_header(f"meta priority {class_span(STREAMS)} IP dscp {mark} meta priority set {class_id(OPEN)}")
    lease = NamedSet(f"type nf_proto; flags timeout; timeout {LEASE_MS}ms;", {"ipv4": "", "ipv6": ""})
    chains = {"lapsed": Chain(rules, f"postrouting priority {HOOK_PRIORITY + 3}")}
    return Ruleset.for_mesh(interfaces) | Ruleset(chains, {_SET: lease})


async def keep_lease() -> None:
    """Renews by netlink, since running `nft` twice a second would be most of an idle relay's work.

    The kernel takes the batch within `send`, under a lock that a large reload holds for long, so a thread sends it.
    If the table is gone the renewal fails, and nothing lapses until the next check has put the table back.
    """
    batch, loop = _renewal(), asyncio.get_running_loop()
    kind = socket.SOCK_RAW | socket.SOCK_NONBLOCK
    with socket.socket(socket.AF_NETLINK, kind, _NETFILTER) as netlink, ThreadPoolExecutor(1) as thread:
        while True:
            with contextlib.suppress(OSError):
                await loop.run_in_executor(thread, netlink.send, batch)
                while netlink.recv(4096):  # Only a failure is answered.
                    pass
            await asyncio.sleep(RENEW_S)


def _renewal() -> bytes:
    """One transaction that empties the set and fills it again. See linux/netfilter/nf_tables.h."""
    names = (attribute(kind, f"{name}\0".encode()) for kind, name in ((1, TABLE.split()[1]), (2, _SET)))
    where, edge = _FAMILY.pack(_INET, 0) + b"".join(names), _FAMILY.pack(0, _NFTABLES)
    keys = (attribute(1 | _NESTED, attribute(1, bytes([family]))) for family in (socket.AF_INET, socket.AF_INET6))
    elements = attribute(3 | _NESTED, b"".join(attribute(1 | _NESTED, key) for key in keys))
    changes = _message(_DELETE_ELEMENTS, where) + _message(_ADD_ELEMENTS, where + elements, _CREATE)
    return _message(_BEGIN, edge) + changes + _message(_END, edge)


def _message(kind: int, body: bytes, flags: int = 0) -> bytes:
    return _HEADER.pack(_HEADER.size + len(body), kind, _REQUEST | flags) + body
