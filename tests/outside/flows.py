"""UDP between the hosts behind two routers, and what becomes of each packet."""

import asyncio
import socket
import struct
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from .routers import Routers
from .stage import Ladder, Stage

LAYER_MARKS = (7, 6, 5, 4, 3, 2)
"""From docs/mixed-meshes.md."""
_STAMP = struct.Struct("!dB")
_TIMEVAL = struct.Struct("ll")
SO_TIMESTAMP, SO_SNDBUFFORCE, SO_RCVBUFFORCE = 29, 32, 33

Plan = Callable[[], dict[int, float]]
"""The kbps to send now with each mark."""


class Arrival(NamedTuple):
    t: float
    sent: float
    marked: int
    dscp: int


class Flow:
    def __init__(self, stage: Stage, out: socket.socket, into: socket.socket, size: int) -> None:
        self.sent: list[tuple[float, int]] = []
        """When, and with which mark."""
        self.arrivals: list[Arrival] = []
        self._out, self._into, self._size = out, into, size
        self._zero = time.time() - stage.now()

    def between(self, since: float, until: float) -> list[Arrival]:
        self.receive()
        return [arrival for arrival in self.arrivals if since <= arrival.t < until]

    def kbps(self, since: float, until: float) -> float:
        return len(self.between(since, until)) * self._size / 125 / (until - since)

    def lost(self, mark: int, since: float, until: float) -> int:
        """Of the packets that were sent in that time."""
        self.receive()
        arrived = {arrival.sent for arrival in self.arrivals}
        return sum(since <= t < until and marked == mark and t not in arrived for t, marked in self.sent)

    def delays_s(self, since: float, until: float) -> list[float]:
        """In rising order."""
        return sorted(arrival.t - arrival.sent for arrival in self.between(since, until))

    async def send(self, plan: Plan, tick_s: float) -> None:
        """It does not make up for a time in which we were held up, since that would be a burst."""
        owed: Counter[int] = Counter()
        last = time.monotonic()
        while True:
            await asyncio.sleep(tick_s)
            now = time.monotonic()
            for mark, kbps in plan().items():
                owed[mark] += kbps * 125 * min(now - last, tick_s + 0.03)
                self._out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, mark << 2)
                while owed[mark] >= self._size:
                    owed[mark] -= self._size
                    self.sent.append((time.time() - self._zero, mark))
                    with suppress(OSError):
                        self._out.send(_STAMP.pack(*self.sent[-1]).ljust(self._size))
            last = now
            self.receive()

    def receive(self) -> None:
        with suppress(BlockingIOError):
            while True:
                data, ((_, _, stamp), (_, _, tos)), _, _ = self._into.recvmsg(2048, 128)
                seconds, microseconds = _TIMEVAL.unpack(stamp)
                t = seconds + microseconds / 1e6 - self._zero
                self.arrivals.append(Arrival(t, *_STAMP.unpack_from(data), tos[0] >> 2))


def steady(kbps: float, mark: int = 0) -> Plan:
    return lambda: {mark: kbps}


def layers(ladder: Ladder, up_to: Callable[[], float]) -> Plan:
    steps = list(zip(LAYER_MARKS, [0, *(kbps for kbps, _ in ladder)], (kbps for kbps, _ in ladder), strict=False))

    def plan() -> dict[int, float]:
        most = up_to()
        return {mark: kbps - below for mark, below, kbps in steps if kbps <= most}

    return plan


@asynccontextmanager
async def flowing(
    stage: Stage,
    ends: str,
    port: int,
    plan: Plan,
    household: int = 0,
    size: int = 1200,
    from_the_router: bool = False,
    tick_s: float = 0.005,
) -> AsyncIterator[Flow]:
    mesh, (source, sink) = stage.mesh, ends
    assert isinstance(mesh, Routers)
    with (mesh.routers if from_the_router else mesh.hosts)[source].entered():
        out = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    with mesh.hosts[sink].entered():
        into = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    with out, into:
        out.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2**25)
        into.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**25)
        into.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        into.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        into.bind(("", port))
        out.connect((mesh.address(sink, household), port))
        flow = Flow(stage, out, into, size)
        sending = stage.meanwhile(flow.send(plan, tick_s))
        try:
            yield flow
        finally:
            sending.cancel()


async def span(stage: Stage, after_s: float, for_s: float) -> tuple[float, float]:
    """Waits it out."""
    await asyncio.sleep(after_s + for_s)
    return stage.now() - for_s, stage.now()


def expect_rate(stage: Stage, kbps: float, least: float, most: float, what: str) -> None:
    stage.observe(least <= kbps <= most, f"{what} had {kbps:.0f} kbps, and not {least:.0f} to {most:.0f}")
