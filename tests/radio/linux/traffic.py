"""Layered UDP traffic, and what a receiver makes of it."""

import asyncio
import contextlib
import math
import os
import socket
import struct
import threading
import time
from collections import Counter

import pytest

from airfare.model.marks import traffic_class

PAYLOAD_BYTES = 1200
_HEADER = struct.Struct("!BI")  # layer, and the packet's number within it
_SO_TIMESTAMP, _SO_SNDBUFFORCE, _SO_RCVBUFFORCE = 29, 32, 33
_SO_MAX_PACING_RATE = 47
_TCP_INFO = struct.Struct("=16xI8xI88xQ")  # tcpi_snd_mss, tcpi_sacked and tcpi_bytes_acked
_TCP_BUFFER_BYTES = 2_000_000  # At 20 Mbps, the kernel goes on for over a second while our threads get no turn.
_TIMEVAL = struct.Struct("ll")
FRAME_BYTES = 1514
LATE_TIMER_S = 0.02
LATE_SENDER_S = 0.08


def token_bucket(kbps, queue_bytes):
    """Gives tc's words for a link that carries this much payload, and the bytes that its queue is to hold.

    A bucket loses capacity whenever its timer is later than its burst lasts, as on a busy virtual machine. So it has
    more than the three frames that it needs, and the queue has that much less. A burst overflows both just as soon.
    """
    rate, least = round(kbps * FRAME_BYTES / 1472), 4500
    burst = max(least, round(125 * rate * LATE_TIMER_S))
    return f"tbf rate {rate}kbit burst {burst}", queue_bytes - (burst - least)


@contextlib.contextmanager
def ahead_of_other_work():
    """Gives this thread the highest priority. The threads and processes that it starts do not inherit that."""
    nice, parameters = os.getpriority(os.PRIO_PROCESS, 0), os.sched_param(0)
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, parameters)
        os.setpriority(os.PRIO_PROCESS, 0, -20)
    yield
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, nice)
        os.sched_setscheduler(0, os.SCHED_OTHER, parameters)


async def until(condition, what, patience_s=30):
    deadline = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < deadline, f"waited {patience_s} s for {what}"
        await asyncio.sleep(0.02)


class Traffic:
    """One stream's packets, from one namespace to an address in another."""

    def __init__(self, source, sink, address, port):
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        self._mark = (socket.IPPROTO_IPV6, socket.IPV6_TCLASS) if ":" in address else (socket.IPPROTO_IP, socket.IP_TOS)
        self._to = address, port
        with source.entered():
            self._out = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with sink.entered():
            self._in = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._out.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, 1 << 25)  # let the queue drop, not the socket
        self._in.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 1 << 25)
        self._in.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        self._in.bind(self._to)
        self.sent = Counter()  # by layer
        self.played_at = self.punctual_since = time.time()  # of `play`
        self._sent_at = {}  # by layer and number
        self._arrivals = []  # wall time by the kernel's stamp, layer, number

    def send(self, layer, *, marked_as=None):
        self._out.setsockopt(*self._mark, traffic_class(layer if marked_as is None else marked_as))
        self._sent_at[layer, self.sent[layer]] = time.time()
        with contextlib.suppress(OSError):  # no route
            self._out.sendto(_HEADER.pack(layer, self.sent[layer]).ljust(PAYLOAD_BYTES), self._to)
        self.sent[layer] += 1

    async def play(self, ladder, kbps, *, marked_as=None, catch_up_s=math.inf):
        """Sends the layers that fit in `kbps()`, until cancelled."""
        owed, last = Counter(), time.monotonic()
        while True:
            await asyncio.sleep(0.005)
            now, below = time.monotonic(), 0
            for layer, (total, _) in enumerate(ladder):
                owed[layer] += (total - below) * 125 * min(now - last, catch_up_s) * (total <= kbps())
                below = total
                while owed[layer] >= PAYLOAD_BYTES:
                    owed[layer] -= PAYLOAD_BYTES
                    self.send(layer, marked_as=marked_as)
            last, before, self.played_at = now, self.played_at, time.time()
            if self.played_at - before > LATE_SENDER_S:
                self.punctual_since = self.played_at
            self.arrivals()

    async def flood(self, kbps, seconds):
        """Sends every packet that is due, however late. It has a thread, so that it holds up no other stream."""

        @ahead_of_other_work()  # It needs half a core.
        def send_all():
            began_at, packets_per_s = time.monotonic(), kbps * 125 / PAYLOAD_BYTES
            for number in range(round(packets_per_s * seconds)):
                if time.monotonic() < began_at + number / packets_per_s:
                    self.arrivals()
                    time.sleep(0.005)
                self.send(0)

        await asyncio.to_thread(send_all)

    def arrivals(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                data, [(_, _, stamp)], _, _ = self._in.recvmsg(2048, 64)
                seconds, microseconds = _TIMEVAL.unpack(stamp)
                self._arrivals.append((seconds + microseconds / 1e6, *_HEADER.unpack_from(data)))
        return self._arrivals

    def kbps(self, since, till):
        return sum(since <= at < till for at, _, _ in self.arrivals()) * PAYLOAD_BYTES / 125 / (till - since)

    def lost(self, layer, numbers):
        return set(numbers) - {number for _, of, number in self.arrivals() if of == layer}

    def has_passed(self, layer, number):
        """Whether that packet or a later one has arrived, so that no earlier one is still queued."""
        return any(of == layer and its_number >= number for _, of, its_number in reversed(self.arrivals()))

    def delays_s(self, layer, numbers):
        """Infinite for a packet that was lost."""
        arrived_at = {number: at for at, of, number in self.arrivals() if of == layer}
        return [arrived_at.get(number, math.inf) - self._sent_at[layer, number] for number in numbers]

    async def layers_that_pass(self, layers):
        """Sends one packet of each."""
        before = len(self.arrivals())
        for layer in range(layers):
            self.send(layer)
        await asyncio.sleep(0.1)
        return sorted(layer for _, layer, _ in self.arrivals()[before:])

    def close(self):
        self._out.close()
        self._in.close()


class Download:
    """One greedy TCP connection, from one namespace to an address in another."""

    def __init__(self, source, sink, address, port, congestion_control=None):
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with sink.entered(), socket.create_server((address, port), family=family) as listener:
            listener.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _TCP_BUFFER_BYTES)
            with source.entered():
                self._out = socket.create_connection((address, port), timeout=30)
            self._in = listener.accept()[0]
        self._out.settimeout(None)
        self._out.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, _TCP_BUFFER_BYTES)
        if congestion_control:
            self._out.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control)
        self._threads = [threading.Thread(target=work) for work in (self._send, self._receive)]
        for thread in self._threads:
            thread.start()

    @property
    def received(self):
        """The bytes that the receiver's kernel has acknowledged, in order or not, each counted once.

        What a reader gets is no measure of a rate: TCP holds back all that follows a lost packet, for as long as the
        queue is deep, and then hands it over at once.
        """
        info = self._out.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        segment_bytes, segments_out_of_order, bytes_in_order = _TCP_INFO.unpack(info)
        return bytes_in_order + segments_out_of_order * segment_bytes

    def pace(self, kbps):
        """It then wants only this rate."""
        self._out.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, 125 * kbps)

    async def kbps(self, seconds=1.0):
        before, began = self.received, time.monotonic()
        await asyncio.sleep(seconds)
        return (self.received - before) / 125 / (time.monotonic() - began)

    async def settles_at(self, kbps):
        """Within 10%, for two seconds running."""
        rates = []
        while len(rates) < 2 or rates[-2:] != pytest.approx([kbps, kbps], rel=0.1):
            assert len(rates) < 30, f"it never settled at {kbps} kbps: {rates}"
            rates.append(await self.kbps())

    def close(self):
        for end in self._out, self._in:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        for thread in self._threads:
            thread.join()
        self._out.close()
        self._in.close()

    def _send(self):
        with contextlib.suppress(OSError):
            while True:
                self._out.sendall(bytes(65536))

    def _receive(self):
        with contextlib.suppress(OSError):
            while self._in.recv(65536):
                pass
