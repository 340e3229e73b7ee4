"""One UDP socket for every interface.

Neighbours use link-local IPv6, which cannot come from beyond one hop. A datagram that crosses plain routers carries a
*pass* instead: four bytes that follow from the mesh key, by which the kernel tells it from a household's flood.
"""

import fcntl
import hashlib
import logging
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from ipaddress import IPv6Address

from msgspec import Struct

from airfare.radio.base import RadioError
from airfare.radio.frames import Frame, FrameKind
from airfare.radio.linux import bpf
from airfare.radio.linux.kernel import Address

log = logging.getLogger(__name__)

EVERYONE = socket.inet_pton(socket.AF_INET6, "ff02::a1f")
LEAST_MTU = 1400 + 1 + 48  # a control datagram, its kind, and the headers
LONGEST_BYTES = 8192  # of a datagram, which is the beacon of a hub with the most neighbours
PASS_BYTES = 4
_IP_PKTINFO = 8
_GET_STAMP, _TIMEVAL = 0x8906, struct.Struct("ll")  # SIOCGSTAMP
BATCH = 256  # a flood must not keep the relay from its timers
_MEMINFO, _DROPS = 55, struct.Struct("=32xI")  # SO_MEMINFO, and its last counter
_SOURCE = -0x100000 + 8  # for BPF, in the IPv6 header
_PASS = 8 + 1  # after the UDP header and the frame's kind


class Arrival(Struct, frozen=True):
    interface: int
    source: bytes
    kind: int
    datagram: bytes
    is_from_afar: bool = False  # It has crossed plain routers, so its `interface` is 0.
    unread_s: float = 0  # of a probe: for how long it lay in the socket, which is no wait in the air

    @property
    def source_address(self) -> Address:
        address = IPv6Address(self.source)
        return address.ipv4_mapped or address


class Wire:
    def __init__(self, port: int) -> None:
        self._port = port
        self._dropped, self._emptied_at = 0, time.monotonic()
        self._interfaces: Sequence[int] = ()
        self._passes: Sequence[bytes] = ()
        try:
            self.socket = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        except OSError as error:
            raise RadioError(f"relays talk over link-local IPv6, which is off: {error.strerror}") from error
        self.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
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

    def rekey(self, keys: Sequence[bytes]) -> None:
        self._passes = [
            hashlib.blake2b(key=key, digest_size=PASS_BYTES, person=b"airfare pass").digest() for key in keys
        ]
        self.listen_to(self._interfaces)

    def listen_to(self, interfaces: Sequence[int]) -> None:
        """Has the kernel drop all but relays' datagrams on these, so a household's flood never wakes the relay."""
        self._interfaces, passes = interfaces, [int.from_bytes(each, signed=True) for each in self._passes]
        program = [
            (bpf.LOAD_HALF, 0, 0, _SOURCE),
            (bpf.IF_EQUAL, len(passes) + 2, 0, 0xFE80),
            (bpf.LOAD_WORD, 0, 0, _PASS),
        ]
        program += [(bpf.IF_EQUAL, len(passes) - place, 0, each) for place, each in enumerate(passes)]
        program += [bpf.DROP, (bpf.LOAD_WORD, 0, 0, bpf.INTERFACE)]
        for index in interfaces:
            program += [(bpf.IF_EQUAL, 0, 1, index), bpf.KEEP]
        program.append(bpf.DROP)
        bpf.attach(self.socket, program)

    def newly_dropped(self) -> int:
        """The datagrams that the kernel has dropped since the last call, by that filter or for want of room."""
        before = self._dropped
        self._dropped = int(_DROPS.unpack(self.socket.getsockopt(socket.SOL_SOCKET, _MEMINFO, _DROPS.size))[0])
        return (self._dropped - before) % 2**32

    def send(self, interface: int, frame: Frame) -> None:
        address = socket.inet_ntop(socket.AF_INET6, frame.to or EVERYONE), self._port, 0, interface
        mark = socket.IPPROTO_IPV6, socket.IPV6_TCLASS, struct.pack("=i", frame.dscp << 2)
        self._send([bytes([frame.kind]), frame.payload], [mark], address)

    def send_across(self, interface: int, source: Address, to: Address, frame: Frame) -> None:
        """Sends a frame to a relay beyond plain routers."""
        host, level, option = f"::ffff:{to}", socket.IPPROTO_IP, socket.IP_TOS
        if to.version == 6:
            host, level, option = str(to), socket.IPPROTO_IPV6, socket.IPV6_TCLASS
        options = [(level, option, struct.pack("=i", frame.dscp << 2)), leaving_by(interface, source)]
        self._send([bytes([frame.kind]), self._passes[0], frame.payload], options, (host, self._port, 0, 0))

    def arrivals(self) -> Iterator[Arrival]:
        """`interface` is 0 for a datagram that was not link-local."""
        for _ in range(BATCH):
            try:
                data, (host, _, _, interface) = self.socket.recvfrom(LONGEST_BYTES)
            except OSError:
                self._emptied_at = time.monotonic()
                return
            if data:
                has_pass = not interface and data[1 : 1 + PASS_BYTES] in self._passes
                source, datagram = socket.inet_pton(socket.AF_INET6, host), data[1 + PASS_BYTES * has_pass :]
                unread_s = self._unread_s() if data[0] == FrameKind.PROBE else 0
                yield Arrival(interface, source, data[0], datagram, has_pass, unread_s)

    def _unread_s(self) -> float:
        """Of the datagram that was read last. The kernel stamps all that arrive after the first such question."""
        try:
            seconds, microseconds = _TIMEVAL.unpack(fcntl.ioctl(self.socket, _GET_STAMP, bytes(_TIMEVAL.size)))
        except OSError:
            return 0
        # The stamp is by the wall clock, so a step of that must not show.
        return float(min(max(time.time() - seconds - microseconds / 1e6, 0), time.monotonic() - self._emptied_at))

    def _send(self, parts: list[bytes], options: list[tuple[int, int, bytes]], to: tuple[str, int, int, int]) -> None:
        try:
            self.socket.sendmsg(parts, options, 0, to)
        except OSError as error:
            log.debug("cannot send to %s: %s", to[0], error.strerror)


def leaving_by(interface: int, source: Address) -> tuple[int, int, bytes]:
    """The ancillary data that sends a packet by one interface. With an unspecified source, the kernel chooses one."""
    if source.version == 4:
        return socket.IPPROTO_IP, _IP_PKTINFO, struct.pack("=I4s4x", interface, source.packed)
    return socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, struct.pack("=16sI", source.packed, interface)
