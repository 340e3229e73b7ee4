"""ICMP timestamp requests, which show how much of a round trip's delay lies on the way back. See RFC 792 and raw(7).

An upload fills the queue toward this relay. A limit on what we send cannot drain that queue, so it must not count.
"""

import contextlib
import math
import os
import socket
import struct
import time
from dataclasses import dataclass

from airfare.radio.linux.kernel import Address
from airfare.radio.linux.wire import BATCH, leaving_by

DAY_S = 86_400  # A timestamp counts the milliseconds since midnight.
FRESH_S = 1.5  # for which an answer stands for the way back
BASELINE_S = 120.0  # The quickest round trip of the last one or two such spans is taken to have met no queue.
MOST_UNANSWERED = 4096

_HEAD = struct.Struct("!BxHHH4xI4x")  # the type, the checksum, an identifier, a sequence number, and when it arrived
_REQUEST, _REPLY = 13, 14
_SOL_RAW, _ICMP_FILTER = 255, 1
_SO_TIMESTAMP, _STAMP = 63, struct.Struct("=qq")  # SO_TIMESTAMP_NEW, which has 64 bits on any machine


@dataclass(slots=True)
class WayBack:
    """From one address. Nothing here does any I/O."""

    _delay_s: float = 0.0
    _heard_at: float = -math.inf
    _quickest_s: tuple[float, float] = math.inf, math.inf
    _span_ends_at: float = -math.inf
    _offset_s: float | None = None  # its clock less ours, plus the way there with no queue

    def delay_s(self, now: float) -> float:
        """It is 0 if the address gives no timestamps."""
        return self._delay_s if now < self._heard_at + FRESH_S else 0.0

    def hear(self, sent_at: float, its_time_s: float, arrived_at: float) -> None:
        """Neither way's delay can exceed the round trip's. That keeps the offset right if its clock drifts or steps."""
        trip_s, way_there_s = arrived_at - sent_at, its_time_s - sent_at
        if arrived_at >= self._span_ends_at:
            self._quickest_s, self._span_ends_at = (self._quickest_s[1], trip_s), arrived_at + BASELINE_S
        self._quickest_s = self._quickest_s[0], min(self._quickest_s[1], trip_s)
        both_s = trip_s - min(self._quickest_s)
        there_s = 0.0 if self._offset_s is None else (way_there_s - self._offset_s + DAY_S / 2) % DAY_S - DAY_S / 2
        there_s = min(max(there_s, 0), both_s)
        self._offset_s, self._delay_s, self._heard_at = way_there_s - there_s, both_s - there_s, arrived_at


class Stamper:
    """It asks nothing without CAP_NET_RAW, or over IPv6, which has no timestamps."""

    def __init__(self) -> None:
        self._identifier, self._sequence = int.from_bytes(os.urandom(2)), 0
        self._asked: dict[int, tuple[WayBack, str, float]] = {}  # by sequence number
        self._socket: socket.socket | None = None

    def open(self) -> None:
        with contextlib.suppress(OSError):
            self._socket = socket.socket(socket.AF_INET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, socket.IPPROTO_ICMP)
            self._socket.setsockopt(_SOL_RAW, _ICMP_FILTER, ~(1 << _REPLY))
            self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)

    def close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket = None

    def ask(self, interface: int, to: Address, way_back: WayBack) -> None:
        if self._socket and to.version == 4:
            self._sequence = (self._sequence + 1) % MOST_UNANSWERED
            checksum = ~(((_REQUEST << 8) + self._identifier + self._sequence) % 0xFFFF) & 0xFFFF
            request = _HEAD.pack(_REQUEST, checksum, self._identifier, self._sequence, 0)
            options, host = [leaving_by(interface, type(to)(0))], str(to)
            self._asked[self._sequence] = way_back, host, time.monotonic()
            with contextlib.suppress(OSError):
                self._socket.sendmsg([request], options, 0, (host, 0))

    def read(self) -> None:
        """Hands each answer to its `WayBack`. A time that is not in the standard form is ignored."""
        with contextlib.suppress(OSError, struct.error):
            for _ in range(4 * BATCH) if self._socket else ():
                assert self._socket
                packet, [(_, _, stamp)], _, (host, _) = self._socket.recvmsg(128, socket.CMSG_SPACE(_STAMP.size))
                _, _, identifier, sequence, its_ms = _HEAD.unpack_from(packet, 4 * (packet[0] & 15))
                if identifier == self._identifier and sequence in self._asked and self._asked[sequence][1] == host:
                    (way_back, _, sent_at), (seconds, microseconds) = self._asked.pop(sequence), _STAMP.unpack(stamp)
                    arrived_at = time.monotonic() - max(time.time() - seconds - microseconds / 1e6, 0)
                    if 0 < its_ms < 1000 * DAY_S and arrived_at >= sent_at:
                        way_back.hear(sent_at, its_ms / 1000, arrived_at)
