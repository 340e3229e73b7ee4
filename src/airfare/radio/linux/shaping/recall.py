"""The eBPF program that gives a packet which has missed the rules the class and mark that its flow last had.

Packets miss the rules after a flush of the firewall, and under flow offloading in software. The program runs in tc,
which neither of those touches. It knows nothing of streams: it only notes what nftables has decided for each flow and
each of its marks. So NAT, senders' MAC addresses, thins and lanes all hold as they did.

A flow that it has not seen counts as having no grant. It loses its mark and waits in a lane, so it can cost no base
packet. The program changes nothing once its lease has run out, so a relay that has died slows nobody.
"""

import socket
from typing import NamedTuple

from airfare.radio.linux.datapath.detour import FIRST_INDEX
from airfare.radio.linux.datapath.htb import MAJOR
from airfare.radio.linux.ebpf import (
    EXIT,
    Helper,
    Program,
    Register,
    SkBuff,
    add_atomically,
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
from airfare.radio.linux.headers import IPV4, copy_ipv4_address, copy_ipv6_address, read_header
from airfare.radio.linux.shaping.classes import DROP, FRESH_LANES, LANES
from airfare.radio.linux.shaping.lanes import CALL_BYTES
from airfare.radio.linux.shaping.tickets import TICKETS
from airfare.radio.linux.shaping.unclassed import FLAG

KEY_BYTES = 40  # two addresses, two ports and a protocol
VALUE_BYTES = 40  # A verdict is a mark and a class. There are eight, by the mark's lowest bits, and then the last one.
LEASE_NS, MISSED_BYTES, FORWARDED_BYTES = range(3)  # the words of an interface's state. The third counts those missed

R0, R1, R2, R3, R4, R5, PACKET, VERDICT, DSCP, STATE, STACK = Register
# On the stack, where no short value begins a word.
_KEY, _HEADER, _VALUE, _INDEX, _PREFIX, _WORD = -40, -88, -128, -132, -160, -164
_SOURCE, _DESTINATION, _TRANSPORT, _PORTS = _KEY, _KEY + 16, _KEY + 33, _KEY + 36
_LAST = 32  # in a value
_ETHERNET_BYTES, _CHECKSUM_AT = 14, 10
_DETOURED = MAJOR << 8 | MAJOR  # in the `tc_index` of a packet that has been through a detour
_OURS = MAJOR << 16


class Maps(NamedTuple):
    """File descriptors."""

    flows: int
    fenced: int  # has 1 for each prefix whose packets should pass through a fence
    state: int


def noting_program(maps: Maps) -> Program:
    """For a fence's device, where a packet may be dropped before the interface has seen it."""
    return [compute(PACKET, "=", R1), *_read_flow(), *_read_class("pass"), *_note(maps, "pass"), *_passing()]


def recalling_program(maps: Maps, *, is_detour: bool = False, entrance: int | None = None) -> Program:
    """For an interface, or its detour's device. It sends packets to the `entrance` if nftables has not."""
    return [
        compute(PACKET, "=", R1),
        *([compute(R1, "=", _DETOURED), store(4, PACKET, SkBuff.TC_INDEX, R1)] if is_detour else []),
        *_read_flow(),
        *_read_class("missed"),
        *_note(maps, "classed"),
        jump("classed"),
        "missed",
        *_find_state(maps),
        *_recall(maps),
        *_count_miss(),
        *_check_lease(),
        *_stop_short_of_a_fence(maps),
        *_give_class(),
        *_give_mark(),
        "classed",
        *(_divert(maps, entrance) if entrance else []),
        *_passing(),
    ]


def _passing() -> Program:
    return ["pass", compute(R0, "=", -1), EXIT]


def _read_flow() -> Program:
    """Fills the key and `DSCP`. A fragment counts as having no ports, since only the first has them."""

    def transport(at: int) -> Program:
        return [load(R3, 1, STACK, _HEADER + at), store(1, STACK, _TRANSPORT, R3)]

    ipv4 = [
        *copy_ipv4_address(_HEADER + 12, _SOURCE),
        *copy_ipv4_address(_HEADER + 16, _DESTINATION),
        *transport(9),
        load(R2, 4, STACK, _HEADER + 20),
        load(R1, 2, STACK, _HEADER + 6),
        compute(R1, "&", socket.htons(0x3FFF)),
        jump_if(R1, "==", 0, "is whole"),
        compute(R2, "=", 0),
        "is whole",
    ]
    addresses = *copy_ipv6_address(_HEADER + 8, _SOURCE), *copy_ipv6_address(_HEADER + 24, _DESTINATION)
    return [
        *(store(8, STACK, at, 0) for at in range(_WORD - 4, 0, 8)),
        *read_header(PACKET, _HEADER, DSCP, ipv4, [*addresses, *transport(6), load(R2, 4, STACK, _HEADER + 40)]),
        jump_if(R3, "==", socket.IPPROTO_TCP, "has ports"),
        jump_if(R3, "!=", socket.IPPROTO_UDP, "read"),
        "has ports",
        store(4, STACK, _PORTS, R2),
        "read",
    ]


def _read_class(otherwise: str) -> Program:
    """Leaves in `VERDICT` what the rules have given it. `unclassed` says when the class is in the firewall mark."""
    return [
        *(
            each
            for field, ours in ((SkBuff.PRIORITY, _OURS), (SkBuff.MARK, FLAG | _OURS))
            for each in (
                load(VERDICT, 4, PACKET, field),
                compute(R1, "=", VERDICT),
                compute(R1, ">>", 16),
                jump_if(R1, "==", ours >> 16, "has a class"),
            )
        ),
        jump(otherwise),
        "has a class",
        compute(VERDICT, "&", 0xFFFF),
        compute(R1, "=", DSCP),
        compute(R1, "<<", 16),
        compute(VERDICT, "|", R1),
    ]


def _note(maps: Maps, done: str) -> Program:
    """A flow whose marks are now cleared forgets their verdicts, and one that has marks forgets that it had none."""
    return [
        *look_up(maps.flows, _KEY, "new flow"),
        jump("known flow"),
        "new flow",
        *update(maps.flows, _KEY, _VALUE),
        *look_up(maps.flows, _KEY, done),
        "known flow",
        load(R1, 4, R0, _LAST),
        jump_if(R1, "==", VERDICT, done),
        store(4, R0, _LAST, VERDICT),
        store(4, R0, 0, 0),
        *_find_slot(R2),  # Without CAP_PERFMON, the verifier refuses a sum whose bounds differ from path to path.
        jump_if(DSCP, "!=", 0, "marked"),
        *(store(8, R0, at, 0) for at in range(0, _LAST, 8)),
        "marked",
        store(4, R2, 0, VERDICT),
    ]


def _find_slot(to: Register) -> Program:
    offset = compute(R1, "=", DSCP), compute(R1, "&", 7), compute(R1, "<<", 2)
    return [*offset, compute(to, "=", R0), compute(to, "+", R1)]


def _find_state(maps: Maps) -> Program:
    """A packet with both a mark and a class of the operator's may have passed the rules, and is left as it is."""
    return [
        load(R1, 4, PACKET, SkBuff.MARK),
        jump_if(R1, "==", 0, "has missed"),
        *_if_operators_class("pass", "has missed"),
        "has missed",
        *look_up(maps.state, _INDEX, "pass"),
        compute(STATE, "=", R0),
    ]


def _count_miss() -> Program:
    """Only a flow that the rules have classed before counts, since offloading takes a flow over after its start.

    The packets of a VLAN or of a raw socket never meet the rules, and say nothing about streams.
    """
    return [
        jump_if(VERDICT, "==", LANES.start, "counted"),
        load(R1, 4, PACKET, SkBuff.LENGTH),
        add_atomically(STATE, 8 * MISSED_BYTES, R1),
        load(R2, 4, PACKET, SkBuff.ARRIVED_BY),
        jump_if(R2, "==", 0, "counted"),
        jump_if(R2, ">=", FIRST_INDEX, "counted"),
        add_atomically(STATE, 8 * FORWARDED_BYTES, R1),
        "counted",
    ]


def _if_operators_class(label: str, otherwise: str) -> Program:
    return [
        load(R1, 4, PACKET, SkBuff.PRIORITY),
        compute(R1, ">>", 16),
        jump_if(R1, "==", 0, otherwise),
        jump_if(R1, "<", TICKETS.start >> 16, label),
    ]


def _check_lease() -> Program:
    return [call(Helper.MONOTONIC_NS), load(R1, 8, STATE, 8 * LEASE_NS), jump_if(R0, ">", R1, "pass")]


def _recall(maps: Maps) -> Program:
    """If the flow has never left with this packet's mark, the rules change that, and its last verdict applies."""
    return [
        compute(VERDICT, "=", LANES.start),
        *look_up(maps.flows, _KEY, "recalled"),
        load(VERDICT, 4, R0, _LAST),
        *_find_slot(R2),
        load(R1, 4, R2, 0),
        jump_if(R1, "==", 0, "recalled"),
        compute(R2, "=", R1),
        compute(R2, ">>", 16),
        jump_if(R2, "!=", DSCP, "recalled"),
        compute(VERDICT, "=", R1),
        "recalled",
    ]


def _stop_short_of_a_fence(maps: Maps) -> Program:
    """Only nftables can send a packet through a fence, and without one a flood would fill the link beyond."""
    return [
        load(R1, 4, PACKET, SkBuff.ARRIVED_BY),
        jump_if(R1, ">=", FIRST_INDEX, "unfenced"),
        load(R1, 4, PACKET, SkBuff.LENGTH),
        jump_if(R1, "<=", CALL_BYTES, "unfenced"),
        compute(R1, "=", VERDICT),
        compute(R1, "&", 0xFFFF),
        jump_if(R1, "<", FRESH_LANES.start, "unfenced"),
        store(4, STACK, _PREFIX + 4, 128),
        *copy_ipv6_address(_DESTINATION, _PREFIX + 8),
        *look_up(maps.fenced, _PREFIX + 4, "unfenced"),
        load(R1, 4, R0, 0),
        jump_if(R1, "==", 0, "unfenced"),
        compute(VERDICT, "=", DROP),
        "unfenced",
    ]


def _give_class() -> Program:
    """With the class in its mark too, a packet whose class no longer exists goes in the default one."""
    return [
        compute(R2, "=", VERDICT),
        compute(R2, "&", 0xFFFF),
        compute(R2, "|", _OURS),
        *_if_operators_class("keeps its priority", "loses its priority"),
        "loses its priority",
        store(4, PACKET, SkBuff.PRIORITY, R2),
        "keeps its priority",
        load(R1, 4, PACKET, SkBuff.MARK),
        jump_if(R1, "!=", 0, "has a firewall mark"),
        compute(R1, "=", FLAG >> 24),
        compute(R1, "<<", 24),
        compute(R2, "|", R1),
        store(4, PACKET, SkBuff.MARK, R2),
        "has a firewall mark",
    ]


def _give_mark() -> Program:
    """The helpers count from the start of the frame, so it first finds the IP header there. `STATE` holds its place."""

    def unless_it_is_at(offset: int, label: str) -> Program:
        arguments = compute(R1, "=", PACKET), compute(R2, "=", offset), *point_at(R3, _WORD), compute(R4, "=", 4)
        compared = load(R1, 4, STACK, _WORD), load(R2, 4, STACK, _HEADER), jump_if(R1, "!=", R2, label)
        return [compute(STATE, "=", offset), *arguments, call(Helper.LOAD_FROM_FRAME), *compared]

    def flip(at: int, shift: str, bits: int) -> Program:
        changed = compute(R2, "=", VERDICT), compute(R2, shift, bits), compute(R1, "^", R2)
        return [load(R1, 1, STACK, _WORD + at), *changed, store(1, STACK, _WORD + at, R1)]

    return [
        compute(VERDICT, ">>", 16),
        compute(VERDICT, "^", DSCP),  # the bits to change
        jump_if(VERDICT, "==", 0, "classed"),
        *unless_it_is_at(_ETHERNET_BYTES, "a tunnel"),
        jump("found"),
        "a tunnel",
        *unless_it_is_at(0, "classed"),
        "found",
        load(R1, 4, PACKET, SkBuff.PROTOCOL),
        jump_if(R1, "==", IPV4, "mark ipv4"),
        *flip(0, ">>", 2),
        *flip(1, "<<", 6),
        jump("write"),
        "mark ipv4",
        *flip(1, "<<", 2),
        *(compute(R1, "=", PACKET), compute(R2, "=", STATE), compute(R2, "+", _CHECKSUM_AT)),
        *(load(R3, 2, STACK, _HEADER), load(R4, 2, STACK, _WORD), compute(R5, "=", 2)),
        call(Helper.MEND_CHECKSUM),
        "write",
        *(compute(R1, "=", PACKET), compute(R2, "=", STATE), *point_at(R3, _WORD)),
        *(compute(R4, "=", 2), compute(R5, "=", 0)),
        call(Helper.STORE_BYTES),
    ]


def _divert(maps: Maps, entrance: int) -> Program:
    return [
        load(R1, 4, PACKET, SkBuff.ARRIVED_BY),
        jump_if(R1, ">=", FIRST_INDEX, "pass"),
        load(R1, 4, PACKET, SkBuff.TC_INDEX),  # A device of the operator's may have handed it back since.
        jump_if(R1, "==", _DETOURED, "pass"),
        *look_up(maps.state, _INDEX, "pass"),
        compute(STATE, "=", R0),
        *_check_lease(),
        compute(R1, "=", entrance),
        compute(R2, "=", 0),
        call(Helper.REDIRECT),
        EXIT,
    ]
