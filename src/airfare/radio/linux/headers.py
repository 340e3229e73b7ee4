"""The eBPF steps with which a program in tc reads a packet's IP header."""

import socket

from airfare.radio.linux.ebpf import (
    Helper,
    Program,
    Register,
    SkBuff,
    call,
    compute,
    jump,
    jump_if,
    load,
    point_at,
    store,
)

IPV4, IPV6 = socket.htons(0x0800), socket.htons(0x86DD)  # as `SkBuff.PROTOCOL` has them
MAPPED = bytes(10) + b"\xff\xff"  # before an IPv4 address

R0, R1, R2, R3, R4, R5, _, _, _, _, STACK = Register
_FROM_IP_HEADER = 1  # BPF_HDR_START_NET
_HEADERS_BYTES = 128  # more than a link's header, an IP header and the ports


def read_header(packet: Register, at: int, dscp: Register, ipv4: Program, ipv6: Program) -> Program:
    """Copies the header and the ports to the stack, runs the steps for its version, and leaves its DSCP in a register.

    Any other packet jumps to the label "pass". So does a VLAN's, which is seen on the VLAN's own interface.
    """
    return [
        load(R1, 4, packet, SkBuff.HAS_VLAN_TAG),
        jump_if(R1, "!=", 0, "pass"),
        load(R1, 4, packet, SkBuff.PROTOCOL),
        jump_if(R1, "==", IPV6, "ipv6"),
        jump_if(R1, "!=", IPV4, "pass"),
        *_copy_header(packet, 24, at),
        *ipv4,
        load(dscp, 1, STACK, at + 1),
        compute(dscp, ">>", 2),
        jump("has a header"),
        "ipv6",
        *_copy_header(packet, 44, at),
        *ipv6,
        load(dscp, 1, STACK, at),
        compute(dscp, "<<", 8),
        load(R1, 1, STACK, at + 1),
        compute(dscp, "|", R1),
        compute(dscp, ">>", 6),
        compute(dscp, "&", 63),
        "has a header",
    ]


def copy(size: int, source: int, to: int) -> Program:
    """Within the stack. One or two bytes become four."""
    return [load(R1, size, STACK, source), store(max(size, 4), STACK, to, R1)]


def copy_ipv4_address(source: int, to: int) -> Program:
    """It becomes a `MAPPED` one, in 16 bytes that were zero."""
    return [store(2, STACK, to + 10, -1), *copy(4, source, to + len(MAPPED))]


def copy_ipv6_address(source: int, to: int) -> Program:
    return [*copy(8, source, to), *copy(8, source + 8, to + 8)]


def _copy_header(packet: Register, size: int, at: int) -> Program:
    """Some drivers leave even the headers in pages. Only a program in tc can pull those into the linear part."""
    pull, done = f"pull {size} bytes", f"has {size} bytes"
    place = compute(R1, "=", packet), compute(R2, "=", 0), *point_at(R3, at)
    read = *place, compute(R4, "=", size), compute(R5, "=", _FROM_IP_HEADER), call(Helper.LOAD_LINEAR)
    return [
        *read,
        jump_if(R0, "==", 0, done),
        load(R2, 4, packet, SkBuff.LENGTH),
        jump_if(R2, "<=", _HEADERS_BYTES, pull),
        compute(R2, "=", _HEADERS_BYTES),
        pull,
        compute(R1, "=", packet),
        call(Helper.PULL_DATA),
        *read,
        jump_if(R0, "!=", 0, "pass"),
        done,
    ]
