"""Sends ICMP timestamp and echo requests, and reads their answers. See RFC 792 and raw(7)."""

import contextlib
import os
import socket
import struct
import time
from collections.abc import Iterator
from typing import Generic, NamedTuple, TypeVar

from airfare.gate.delays import DAY_S
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.netlink import force_send_buffer

T = TypeVar("T")

_HEAD = struct.Struct("!BxHHH")  # the type, the checksum, an identifier and a sequence number
_ECHO, _TIMESTAMP, _ECHO_V6 = 8, 13, 128
_ECHO_REPLY, _TIMESTAMP_REPLY, _ECHO_REPLY_V6 = 0, 14, 129
_SO_TIMESTAMP, _STAMP = 63, struct.Struct("=qq")  # SO_TIMESTAMP_NEW, which has 64 bits on any machine
_SOL_RAW, _FILTER = 255, 1
_BUFFER_BYTES = 4 << 20  # A probe counts against it while it waits in any of this machine's queues, as for ARP.
_MOST_READ = 4096  # at once
_SEQUENCES = 2**15
_TRAIN_BYTES = 1208  # With their headers, these fit IPv6's least MTU.


class Answer(NamedTuple, Generic[T]):
    question: T
    sent_at: float
    arrived_at: float  # by the kernel's stamp, so that a busy gate does not take its own lag for a queue
    its_time_s: float | None  # since midnight


class Probes(Generic[T]):
    """Raises OSError without CAP_NET_RAW."""

    def __init__(self) -> None:
        self._identifier, self._sequence = int.from_bytes(os.urandom(2)), 0
        self._out: dict[int, tuple[T, str, float]] = {}  # by sequence number, so it is bounded
        self._sockets = {4: _raw_socket(socket.AF_INET, socket.IPPROTO_ICMP)}
        self._sockets[4].setsockopt(_SOL_RAW, _FILTER, ~(1 << _ECHO_REPLY | 1 << _TIMESTAMP_REPLY))
        with contextlib.suppress(OSError):  # The kernel may have no IPv6.
            self._sockets[6] = _raw_socket(socket.AF_INET6, socket.IPPROTO_ICMPV6)

    def close(self) -> None:
        for each in self._sockets.values():
            each.close()

    def send(self, question: T, to: Address, *, asks_time: bool) -> None:
        self._sequence = (self._sequence + 1) % _SEQUENCES
        kind = _ECHO_V6 if to.version == 6 else _TIMESTAMP if asks_time else _ECHO
        probe, host = self._head(kind, self._sequence) + bytes(12), str(to)
        with contextlib.suppress(OSError, KeyError):
            address = socket.getaddrinfo(host, 0, flags=socket.AI_NUMERICHOST)[0][4] if "%" in host else (host, 0)
            self._out[self._sequence] = question, host.partition("%")[0], time.monotonic()
            self._sockets[to.version].sendto(probe, address)

    def send_train(self, to: Address, packets: int) -> None:
        """Large echo requests. Any answers are ignored."""
        packet, host = self._head(_ECHO_V6 if to.version == 6 else _ECHO, _SEQUENCES) + bytes(_TRAIN_BYTES), str(to)
        with contextlib.suppress(OSError, KeyError):
            for _ in range(packets):
                self._sockets[to.version].sendto(packet, (host, 0))

    def _head(self, kind: int, sequence: int) -> bytes:
        """For a message whose other bytes are zeros."""
        checksum = ~(((kind << 8) + self._identifier + sequence) % 0xFFFF) & 0xFFFF
        return _HEAD.pack(kind, checksum, self._identifier, sequence)

    def answers(self) -> Iterator[Answer[T]]:
        ahead_s = time.time() - time.monotonic()
        for version, each in self._sockets.items():
            with contextlib.suppress(OSError):
                for _ in range(_MOST_READ):
                    data, [(_, _, stamp)], _, (host, *_) = each.recvmsg(128, 64)
                    seconds, microseconds = _STAMP.unpack(stamp)
                    message = data[4 * (data[0] & 15) :] if version == 4 else data
                    if answer := self._parse(message, host, seconds + microseconds / 1e6 - ahead_s):
                        yield answer

    def _parse(self, message: bytes, host: str, arrived_at: float) -> Answer[T] | None:
        if len(message) < _HEAD.size + 12:
            return None
        kind, _, identifier, sequence = _HEAD.unpack_from(message)
        is_ours = identifier == self._identifier and kind in (_ECHO_REPLY, _TIMESTAMP_REPLY, _ECHO_REPLY_V6)
        if not is_ours or sequence not in self._out or self._out[sequence][1] != host.partition("%")[0]:
            return None
        question, _, sent_at = self._out.pop(sequence)
        its_time_s = int.from_bytes(message[12:16]) / 1000
        is_timed = kind == _TIMESTAMP_REPLY and 0 < its_time_s < DAY_S
        arrived_at = arrived_at if sent_at <= arrived_at <= time.monotonic() else time.monotonic()  # Clocks can step.
        return Answer(question, sent_at, arrived_at, its_time_s if is_timed else None)


def _raw_socket(family: int, protocol: int) -> socket.socket:
    made = socket.socket(family, socket.SOCK_RAW | socket.SOCK_NONBLOCK, protocol)
    made.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
    made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
    with contextlib.suppress(PermissionError):
        made.setsockopt(socket.SOL_SOCKET, force_send_buffer(), _BUFFER_BYTES)
    return made
