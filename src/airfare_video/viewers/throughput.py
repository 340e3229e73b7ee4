"""Measures what the path to a viewer carries, where the mesh grants no rate to go by."""

import socket
import struct
import time
from contextlib import suppress

from airfare.model.ladder import Kbps

TCP_INFO = struct.Struct("120xQ40xQQ")
"""In Linux's `tcp_info`: the bytes acknowledged, the microseconds spent sending, and those that the reader held up."""
LEAST_BYTES = 16_384
"""Fewer say more about the round trip than about the rate."""
ROUND_TRIP_KEPT_S = 300.0


class RoundTrips:
    """A proxy's figure includes the queue on the path, so the least of its recent ones counts."""

    def __init__(self) -> None:
        self.least_s = self._least_at = 0.0

    def note(self, round_trip_s: float) -> None:
        if not self.least_s or round_trip_s <= self.least_s or time.monotonic() > self._least_at + ROUND_TRIP_KEPT_S:
            self.least_s, self._least_at = round_trip_s, time.monotonic()


class Throughput:
    def __init__(self) -> None:
        self.kbps: Kbps = 0
        self._connection: object = None
        self._acknowledged = self._busy_us = 0

    def measure(self, tcp: socket.socket, is_proxy: bool) -> None:
        """Call it after sending a picture. A player that reads slowly has a full buffer, but a proxy a slow path."""
        with suppress(OSError):
            info = tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
            acknowledged, busy_us, held_us = TCP_INFO.unpack(info)
            self.note(tcp.getpeername(), acknowledged, busy_us if is_proxy else busy_us - held_us)

    def note(self, connection: object, acknowledged: int, busy_us: int) -> None:
        """Takes a connection's totals. The estimate falls at once, and rises by half the way."""
        if connection != self._connection or acknowledged < self._acknowledged:
            self._connection, self._acknowledged, self._busy_us = connection, 0, 0
        if (count := acknowledged - self._acknowledged) >= LEAST_BYTES:
            kbps = 8000 * count / max(1, busy_us - self._busy_us)
            self.kbps = min(kbps, (kbps + self.kbps) / 2) if self.kbps else kbps
            self._acknowledged, self._busy_us = acknowledged, busy_us
