"""Counts the bytes that one interface sends to each neighbour and receives from it, with an eBPF program on a tap.

A tap sees a frame after the interface's queue, so what the relay itself drops is not counted as sent. The program keeps
no frame, and ends with the relay. Frames are counted by MAC address. A bridged radio may rewrite those, so the program
also notes the one with which each link-local address was last seen.
"""

import socket
import struct
import sys
from contextlib import ExitStack, closing

from airfare.radio.capacity.delivery import Counts
from airfare.radio.linux.ebpf import (
    EXIT,
    Helper,
    Program,
    RecentMap,
    Register,
    SkBuff,
    add_atomically,
    attach_to_socket,
    call,
    compute,
    jump,
    jump_if,
    load,
    look_up,
    point_at,
    store,
    update,
)

R0, R1, R2, R3, R4, R5, PACKET, BYTES, _, _, STACK = Register
ENTRIES = 4096  # Each neighbour takes four.
_EVERY_PROTOCOL = 3
# On the stack. The frame starts where its IP header will be aligned.
_FRAME, _KEY, _NAME, _VALUE = -62, -80, -96, -104
_ETHERNET_BYTES, _IPV4_BYTES, _IPV6_BYTES, _UDP_BYTES, _TCP_BYTES = 14, 20, 40, 8, 32
_IP = _FRAME + _ETHERNET_BYTES
_IS_A_NAME = 1 << 8  # in a key's second word, beside the direction


class LinkCounts:
    """Raises OSError if the kernel lacks something that it needs, or does not allow it."""

    def __init__(self, interface: str) -> None:
        with ExitStack() as opened:
            self._map = opened.enter_context(closing(RecentMap(ENTRIES, key_bytes=16)))
            tap = opened.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0))
            attach_to_socket(tap, counting_program(self._map.fd))
            tap.bind((interface, _EVERY_PROTOCOL))
            self.close = opened.pop_all().close

    def read(self, source: bytes) -> Counts | None:
        """Takes a neighbour's link-local address. Returns None until frames have passed both ways."""
        sent, received = (self._total(source, each) for each in (socket.PACKET_OUTGOING, socket.PACKET_HOST))
        return None if sent is None or received is None else Counts(sent, received)

    def _total(self, source: bytes, direction: int) -> int | None:
        mac = self._map.get(struct.pack("=8sQ", source[8:], direction | _IS_A_NAME))
        return None if mac is None else self._map.get(struct.pack("=QQ", mac, direction))


def counting_program(map_fd: int) -> Program:
    place = point_at(R3, _FRAME)
    header = compute(R2, "=", 0), *place, compute(R4, "=", _ETHERNET_BYTES + _IPV6_BYTES)
    return [
        compute(PACKET, "=", R1),
        *(store(8, STACK, at, 0) for at in range(_FRAME - _FRAME % 8, 0, 8)),
        *header,
        call(Helper.LOAD_FROM_FRAME),
        jump_if(R0, "!=", 0, "end"),
        load(R1, 4, PACKET, SkBuff.DIRECTION),
        store(8, STACK, _KEY + 8, R1),
        jump_if(R1, "==", socket.PACKET_OUTGOING, "sent"),
        jump_if(R1, "!=", socket.PACKET_HOST, "end"),
        *_note_neighbour(map_fd, mac_at=_FRAME + 6, address_at=_IP + 8),
        "sent",
        *_note_neighbour(map_fd, mac_at=_FRAME, address_at=_IP + 24),
        "count",
        *_measure_frames(),
        *look_up(map_fd, _KEY, "first"),
        add_atomically(R0, 0, BYTES),
        jump("end"),
        "first",
        store(8, STACK, _VALUE, BYTES),
        *update(map_fd, _KEY, _VALUE),
        "end",
        compute(R0, "=", 0),
        EXIT,
    ]


def _note_neighbour(map_fd: int, mac_at: int, address_at: int) -> Program:
    """Puts its MAC address in the key. If the frame has a link-local address of its, that is mapped to the key."""
    return [
        compute(R2, "=", 0),
        *(
            step
            for at in (0, 2, 4)
            for step in (load(R1, 2, STACK, mac_at + at), compute(R2, "<<", 16), compute(R2, "|", R1))
        ),
        store(8, STACK, _KEY, R2),
        load(R1, 2, STACK, _IP - 2),
        jump_if(R1, "!=", _as_loaded(b"\x86\xdd"), "count"),
        load(R1, 2, STACK, address_at),
        jump_if(R1, "!=", _as_loaded(b"\xfe\x80"), "count"),
        load(R1, 8, STACK, address_at + 8),
        store(8, STACK, _NAME, R1),
        load(R1, 8, STACK, _KEY + 8),
        compute(R1, "|", _IS_A_NAME),
        store(8, STACK, _NAME + 8, R1),
        *update(map_fd, _NAME, _KEY),
        jump("count"),
    ]


def _measure_frames() -> Program:
    """An offloaded packet stands for several frames, each with its own headers. Only one end may have merged them."""
    return [
        load(BYTES, 4, PACKET, SkBuff.LENGTH),
        load(R2, 4, PACKET, SkBuff.SEGMENTS),
        jump_if(R2, "<", 2, "measured"),
        compute(R3, "=", _ETHERNET_BYTES + _IPV4_BYTES + _UDP_BYTES),
        load(R4, 1, STACK, _IP + 9),
        load(R1, 2, STACK, _IP - 2),
        jump_if(R1, "!=", _as_loaded(b"\x86\xdd"), "transport"),
        compute(R3, "+", _IPV6_BYTES - _IPV4_BYTES),
        load(R4, 1, STACK, _IP + 6),
        "transport",
        jump_if(R4, "==", socket.IPPROTO_UDP, "headers"),
        compute(R3, "+", _TCP_BYTES - _UDP_BYTES),
        "headers",
        compute(R2, "-", 1),
        compute(R2, "*", R3),
        compute(BYTES, "+", R2),
        "measured",
    ]


def _as_loaded(field: bytes) -> int:
    return int.from_bytes(field, sys.byteorder)
