"""One UDP socket for every interface. It speaks link-local IPv6 only, so nothing can come from beyond one hop."""

import ctypes
import logging
import socket
import struct
from collections.abc import Iterator, Sequence

from msgspec import Struct

from airfare.radio.base import RadioError
from airfare.radio.frames import Frame

log = logging.getLogger(__name__)

EVERYONE = socket.inet_pton(socket.AF_INET6, "ff02::a1f")
LEAST_MTU = 1400 + 1 + 48  # a control datagram, its kind, and the headers
BATCH = 256  # a flood must not keep the relay from its timers
_MEMINFO, _DROPS = 55, struct.Struct("=32xI")  # SO_MEMINFO, and its last counter

# Classic BPF. See socket(7), and the kernel's networking/filter.rst.
_ATTACH_FILTER = 26
_LOAD_WORD, _LOAD_HALF, _IF_EQUAL, _RETURN = 0x20, 0x28, 0x15, 0x06
_SOURCE, _INTERFACE = -0x100000 + 8, -0x1000 + 8  # in the IPv6 header, and among the ancillary data
_DROP, _KEEP = (_RETURN, 0, 0, 0), (_RETURN, 0, 0, -1)


class Arrival(Struct, frozen=True):
    interface: int
    source: bytes
    kind: int
    datagram: bytes


class Wire:
    def __init__(self, port: int) -> None:
        self._port = port
        self._dropped = 0
        try:
            self.socket = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        except OSError as error:
            raise RadioError(f"relays talk over link-local IPv6, which is off: {error.strerror}") from error
        self.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
        self.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_LOOP, 0)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)  # datagrams for a dead neighbour linger
        try:
            self.socket.bind(("::", port))
        except OSError as error:
            self.socket.close()
            raise RadioError(f"radio.port: cannot listen on {port}: {error.strerror}") from error

    def move(self, old: int | None, new: int | None) -> None:
        """Follows an interface that was made anew, under another index. It can block."""
        for option, index in (socket.IPV6_LEAVE_GROUP, old), (socket.IPV6_JOIN_GROUP, new):
            try:
                if index:
                    self.socket.setsockopt(socket.IPPROTO_IPV6, option, EVERYONE + struct.pack("=I", index))
            except OSError as error:
                level = logging.DEBUG if old == new else logging.WARNING
                log.log(level, "cannot change multicast membership on interface %d: %s", index, error.strerror)

    def listen_to(self, interfaces: Sequence[int]) -> None:
        """Has the kernel drop what is not link-local on one of these, so a household's flood never wakes the relay."""
        program = [(_LOAD_HALF, 0, 0, _SOURCE), (_IF_EQUAL, 1, 0, 0xFE80), _DROP, (_LOAD_WORD, 0, 0, _INTERFACE)]
        for index in interfaces:
            program += [(_IF_EQUAL, 0, 1, index), _KEEP]
        program.append(_DROP)
        code = ctypes.create_string_buffer(b"".join(struct.pack("=HBBi", *step) for step in program))
        self.socket.setsockopt(
            socket.SOL_SOCKET, _ATTACH_FILTER, struct.pack("HP", len(program), ctypes.addressof(code))
        )

    def newly_dropped(self) -> int:
        """The datagrams that the kernel has dropped since the last call, by that filter or for want of room."""
        before = self._dropped
        self._dropped = int(_DROPS.unpack(self.socket.getsockopt(socket.SOL_SOCKET, _MEMINFO, _DROPS.size))[0])
        return (self._dropped - before) % 2**32

    def send(self, interface: int, frame: Frame) -> None:
        address = socket.inet_ntop(socket.AF_INET6, frame.to or EVERYONE), self._port, 0, interface
        mark = socket.IPPROTO_IPV6, socket.IPV6_TCLASS, struct.pack("=i", frame.dscp << 2)
        try:
            self.socket.sendmsg([bytes([frame.kind]), frame.payload], [mark], 0, address)
        except OSError as error:
            log.debug("cannot send to %s: %s", address[0], error.strerror)

    def arrivals(self) -> Iterator[Arrival]:
        """`interface` is 0 for a datagram that was not link-local."""
        for _ in range(BATCH):
            try:
                data, (host, _, _, interface) = self.socket.recvfrom(2048)
            except OSError:
                return
            if data:
                yield Arrival(interface, socket.inet_pton(socket.AF_INET6, host), data[0], data[1:])
