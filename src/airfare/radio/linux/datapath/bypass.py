"""Suspects from an interface's counters that packets go round the rules, as under flow offloading of any kind.

Offloading in software still passes our queue, where the packets that have lost their class are counted. Offloading in
hardware passes no queue, so the device then counts more bytes than its root queue does. If the device does not count
them either, the next relay does: see `arrival/surplus.py`.

A suspicion stalls no stream whose own packets still pass the rules (`Unshaped.covers`).
"""

import math
import socket
import struct
from typing import NamedTuple

from airfare.radio.linux.datapath import htb
from airfare.radio.linux.netlink import Netlink, attributes

LEAST_KBPS = 200  # Programs with raw sockets, such as a DHCP server, go round the rules too.
LEAST_FORWARDED_KBPS = 8  # A packet that is forwarded has no such excuse.
READINGS = 2  # in a row, since some drivers count in bursts, and a relay that was paused has let its lease run out
FRAMING = 2  # A tunnel counts its own headers, which can nearly double a small packet.
HOLD_S = 7  # for which a suspicion outlasts its evidence. Stalled streams send none, so they are then tried again.

_GET_LINK, _STATISTICS = 18, 23
_LINK, _SENT = struct.Struct("=4xi8x"), struct.Struct("=24xQ")  # See `rtnl_link_stats64` in linux/if_link.h.


class Missed(NamedTuple):
    """Running totals of the bytes that have come to tc with no class."""

    all: int = 0
    forwarded: int = 0


class Reading(NamedTuple):
    """Running totals of bytes."""

    at: float
    unclassed: int
    queued: int
    sent: int
    forwarded: int = 0  # a part of the unclassed


class Bypass:
    def __init__(self) -> None:
        self.until = -math.inf  # for how long the interface counts as bypassed
        self._last: Reading | None = None
        self._in_a_row = 0

    def note(self, new: Reading, rules_held_since: float) -> None:
        old, self._last = self._last, new
        if old is None or old.at < rules_held_since or not 0 < old.queued <= new.queued:  # or the queue was replaced
            self._in_a_row = 0
            return
        unqueued = new.sent - old.sent - FRAMING * (new.queued - old.queued)
        kbps = max(new.unclassed - old.unclassed, unqueued) / 125 / (new.at - old.at)
        forwarded_kbps = (new.forwarded - old.forwarded) / 125 / (new.at - old.at)
        self._in_a_row = self._in_a_row + 1 if kbps > LEAST_KBPS or forwarded_kbps > LEAST_FORWARDED_KBPS else 0
        if self._in_a_row >= READINGS:
            self.until = new.at + HOLD_S


def queued_and_sent(interface: str, netlink: Netlink) -> tuple[int, int]:
    """The bytes that have passed its root queue, and that its driver has sent. Both are 0 if it has no queue."""
    requests = htb.Requests(index := socket.if_nametoindex(interface))
    [root] = netlink.each([requests.get_root()])
    if not isinstance(root, bytes) or (qdisc := requests.parse_qdisc(root)) is None or qdisc.kind == "noqueue":
        return 0, 0
    link = attributes(netlink.get(_GET_LINK, _LINK.pack(index))[_LINK.size :])
    return htb.parse_counts(root).bytes, _SENT.unpack_from(link[_STATISTICS])[0]
