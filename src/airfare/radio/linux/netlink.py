"""Just enough netlink to ask the kernel a question. See netlink(7)."""

import contextlib
import errno
import os
import socket
import struct
import sys
from collections.abc import Iterator
from typing import TypeAlias

Attributes: TypeAlias = dict[int, bytes]

ROUTE, GENERIC = 0, 16  # protocols

_HEADER = struct.Struct("=IHHII")  # length, kind, flags, sequence, port
_ATTRIBUTE = struct.Struct("=HH")  # length, kind
_KIND_MASK = 0x3FFF
_ERROR, _DONE = 2, 3
_REQUEST, _ACKNOWLEDGE, _DUMP = 0x1, 0x4, 0x300
_DUMP_INTERRUPTED = 0x10  # what was being listed changed meanwhile, so the list may lack entries
_SOL_NETLINK, _STRICT = 270, 12
_PATIENCE_S = 2.0
_DUMP_ATTEMPTS = 5


class Netlink:
    def __init__(self, protocol: int, *, strict: bool = False) -> None:
        """With `strict`, the kernel filters a dump by what the question names."""
        self._socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, protocol)
        if strict:
            self._socket.setsockopt(_SOL_NETLINK, _STRICT, 1)
        self._socket.settimeout(_PATIENCE_S)
        self._sequence = 0

    def get(self, kind: int, question: bytes, flags: int = 0) -> bytes:
        """Raises OSError with the kernel's reason."""
        return next(self._ask(kind, _REQUEST | flags, question))

    def dump(self, kind: int, question: bytes) -> list[bytes]:
        """A whole list. It asks again if the list changed while it was being read."""
        for _ in range(_DUMP_ATTEMPTS - 1):
            with contextlib.suppress(BlockingIOError):
                return list(self.stream(kind, question))
        return list(self.stream(kind, question))

    def stream(self, kind: int, question: bytes) -> Iterator[bytes]:
        """A list that may be too long to hold. A reader that stops early must close the socket."""
        return self._ask(kind, _REQUEST | _DUMP, question)

    def change(self, kind: int, order: bytes) -> None:
        """Raises OSError with the kernel's reason."""
        list(self._ask(kind, _REQUEST | _ACKNOWLEDGE, order))

    def close(self) -> None:
        self._socket.close()

    def _ask(self, kind: int, flags: int, question: bytes) -> Iterator[bytes]:
        self._sequence = (self._sequence + 1) % 2**32
        self._socket.send(_HEADER.pack(_HEADER.size + len(question), kind, flags, self._sequence, 0) + question)
        was_interrupted = False
        while True:
            for reply, reply_flags, sequence, body in _messages(self._socket.recv(65536)):
                if sequence != self._sequence:
                    continue  # the answer to a question that timed out
                was_interrupted |= bool(reply_flags & _DUMP_INTERRUPTED)
                if reply not in (_ERROR, _DONE):
                    yield body
                elif code := -int.from_bytes(body[:4], sys.byteorder, signed=True):
                    raise OSError(code, os.strerror(code))
                elif was_interrupted:
                    raise BlockingIOError(errno.EAGAIN, "the list changed while it was being read")
                else:
                    return


def attribute(kind: int, value: bytes) -> bytes:
    return _ATTRIBUTE.pack(_ATTRIBUTE.size + len(value), kind) + value.ljust(_aligned(len(value)), b"\0")


def attributes(data: bytes) -> Attributes:
    found, at = {}, 0
    while at + _ATTRIBUTE.size <= len(data):
        length, kind = _ATTRIBUTE.unpack_from(data, at)
        if length < _ATTRIBUTE.size or at + length > len(data):
            break
        found[kind & _KIND_MASK] = data[at + _ATTRIBUTE.size : at + length]
        at += _aligned(length)
    return found


def number(found: Attributes, kind: int) -> int:
    """An unsigned attribute of any width; 0 if it is missing."""
    return int.from_bytes(found.get(kind, b""), sys.byteorder)


def _messages(data: bytes) -> Iterator[tuple[int, int, int, bytes]]:
    at = 0
    while at < len(data):
        length, kind, flags, sequence, _ = _HEADER.unpack_from(data, at)
        yield kind, flags, sequence, data[at + _HEADER.size : at + length]
        at += _aligned(length)


def _aligned(length: int) -> int:
    return (length + 3) & ~3
