"""Just enough netlink to ask the kernel questions, and to send it batches of changes. See netlink(7)."""

import contextlib
import errno
import os
import socket
import struct
import sys
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeAlias

Attributes: TypeAlias = dict[int, bytes]

ROUTE, NETFILTER, GENERIC = 0, 12, 16  # protocols
ECHO, REPLACE, EXCLUSIVE, CREATE = 0x8, 0x100, 0x200, 0x400  # flags of a request

_HEADER = struct.Struct("=IHHII")  # length, kind, flags, sequence, port
_ATTRIBUTE = struct.Struct("=HH")  # length, kind
_KIND_MASK, _NESTED = 0x3FFF, 0x8000
_ERROR, _DONE = 2, 3
_REQUEST, _ACKNOWLEDGE, _DUMP = 0x1, 0x4, 0x300
_DUMP_INTERRUPTED = 0x10  # what was being listed changed meanwhile, so the list may lack entries
_SOL_NETLINK, _STRICT = 270, 12
_USUAL_BUFFER_BYTES = 100_000
_REQUESTS_AT_ONCE = 32  # Their answers must fit in the receive buffer together.
_CHANGES_AT_ONCE = 768  # They are answered only if they are refused, and must fit in the usual send buffer.
_PATIENCE_S = 2.0
_DUMP_ATTEMPTS = 5


class Request(NamedTuple):
    kind: int
    flags: int
    body: bytes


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

    def change(self, kind: int, order: bytes, flags: int = 0) -> None:
        """Raises OSError with the kernel's reason."""
        list(self._ask(kind, _REQUEST | _ACKNOWLEDGE | flags, order))

    def each(self, requests: Sequence[Request]) -> list[bytes | OSError | None]:
        """Returns the answer to each request, or its refusal, or None for a change that was made."""
        batches = (requests[at : at + _REQUESTS_AT_ONCE] for at in range(0, len(requests), _REQUESTS_AT_ONCE))
        return [answer for batch in batches for answer in self.together(batch)]

    def each_change(self, requests: Sequence[Request]) -> list[bytes | OSError | None]:
        """Like `each`, for changes that do no harm if they are repeated.

        It makes far fewer system calls. After each, this thread waits 5 ms for the interpreter's lock in a busy relay.
        """
        answers: list[bytes | OSError | None] = []
        for batch in (requests[at : at + _CHANGES_AT_ONCE] for at in range(0, len(requests), _CHANGES_AT_ONCE)):
            try:
                answers += self.together(batch)
            except OSError as error:
                if error.errno != errno.ENOBUFS:
                    raise
                answers += self.each(batch)  # So many were refused that some of the refusals were lost.
        return answers

    def together(self, requests: Sequence[Request]) -> list[bytes | OSError | None]:
        """Like `each`, in one write. The kernel works within that write, so all its answers are there afterwards."""
        first = self._sequence % 2**31 + 1
        self._sequence = first + len(requests)
        batch = b"".join(
            _HEADER.pack(_HEADER.size + len(body), kind, _REQUEST | flags, sequence, 0) + body
            for sequence, (kind, flags, body) in enumerate(requests, first)
        )
        if len(batch) > _USUAL_BUFFER_BYTES:
            self._socket.setsockopt(socket.SOL_SOCKET, force_send_buffer(), len(batch))
        self._socket.send(batch)
        answers: list[bytes | OSError | None] = [None] * len(requests)
        try:
            for kind, _, sequence, body in self._waiting_messages():
                if first <= sequence < first + len(requests):
                    answers[sequence - first] = _refusal(body) if kind == _ERROR else body
        except OSError:
            list(self._waiting_messages())  # After an overflow, the kernel drops answers silently until all are read.
            raise
        return answers

    def close(self) -> None:
        self._socket.close()

    def _waiting_messages(self) -> Iterator[tuple[int, int, int, bytes]]:
        with contextlib.suppress(BlockingIOError):
            while True:  # Unlike `recv`, `read` does not wait for the socket's timeout.
                yield from messages(os.read(self._socket.fileno(), 65536))

    def _ask(self, kind: int, flags: int, question: bytes) -> Iterator[bytes]:
        self._sequence = (self._sequence + 1) % 2**32
        self._socket.send(_HEADER.pack(_HEADER.size + len(question), kind, flags, self._sequence, 0) + question)
        was_interrupted = False
        while True:
            for reply, reply_flags, sequence, body in messages(self._socket.recv(65536)):
                if sequence != self._sequence:
                    continue  # the answer to a question that timed out
                was_interrupted |= bool(reply_flags & _DUMP_INTERRUPTED)
                if reply not in (_ERROR, _DONE):
                    yield body
                elif refusal := _refusal(body):
                    raise refusal
                elif was_interrupted:
                    raise BlockingIOError(errno.EAGAIN, "the list changed while it was being read")
                else:
                    return


def attribute(kind: int, value: bytes) -> bytes:
    return _ATTRIBUTE.pack(_ATTRIBUTE.size + len(value), kind) + value.ljust(_aligned(len(value)), b"\0")


def nested(kind: int, value: bytes) -> bytes:
    return attribute(kind | _NESTED, value)


def text(kind: int, value: str) -> bytes:
    return attribute(kind, value.encode() + b"\0")


def u32(kind: int, value: int) -> bytes:
    return attribute(kind, value.to_bytes(4, sys.byteorder))


def listed(data: bytes) -> Iterator[bytes]:
    """The values of a list of attributes, which may all be of one kind."""
    at = 0
    while at + _ATTRIBUTE.size <= len(data):
        length = max(_ATTRIBUTE.unpack_from(data, at)[0], _ATTRIBUTE.size)
        yield data[at + _ATTRIBUTE.size : at + length]
        at += _aligned(length)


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


def force_send_buffer() -> int:
    """SO_SNDBUFFORCE, which Python does not name. It is the one option of ours whose number differs among routers."""
    return 31 if os.uname().machine.startswith("mips") else 32


def _refusal(body: bytes) -> OSError | None:
    code = -int.from_bytes(body[:4], sys.byteorder, signed=True)
    return OSError(code, os.strerror(code)) if code else None


def messages(data: bytes) -> Iterator[tuple[int, int, int, bytes]]:
    at = 0
    while at < len(data):
        length, kind, flags, sequence, _ = _HEADER.unpack_from(data, at)
        yield kind, flags, sequence, data[at + _HEADER.size : at + length]
        at += _aligned(length)


def _aligned(length: int) -> int:
    return (length + 3) & ~3
