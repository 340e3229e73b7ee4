"""The eBPF programs that pick out households' packets on a mesh interface, count them, and choose their classes.

They run in tc, so no firewall rule, mark or flush changes what they do. They read only addresses, ports and sizes.
They pick out nothing once the gate's lease has run out, so a gate that has died or hangs slows nobody.

The class travels to the gate's queue in the packet's `tc_index`, which leaves its priority and its mark as they were.
"""

import socket
from collections.abc import Iterator, Set
from contextlib import suppress
from ipaddress import IPv6Address, ip_network
from typing import NamedTuple

from airfare.gate.numbers import HOUSEHOLDS, LINKS, MAJOR, Direction, Part, household_class, streams_class
from airfare.model.bookings import MAX_BOOKINGS, MAX_SOURCES
from airfare.model.marks import DEMOTED_MARKS, MARKS
from airfare.radio.linux import ebpf
from airfare.radio.linux.datapath import htb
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
    store,
)
from airfare.radio.linux.headers import IPV6, MAPPED, copy, copy_ipv4_address, copy_ipv6_address, read_header
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.shaping import classes as relays

SMALL_BYTES = 128  # An acknowledgement or a probe is no longer than this, and a request for a page or a segment is.
VOICE_BYTES = 300  # Beside a tunnel, only packets up to this size stay in the class of calls.
QUIC_PORT = 443
SHORT_ANSWER_BYTES, REST_NS = 64_000, 300_000_000
MAX_PREFIXES = 100_000
STRANGER = 0  # the number of a household that has no classes yet
STRANGERS = 256  # that can be noted between two readings. Any others are noted at a later packet

R0, R1, R2, R3, R4, R5, PACKET, HOUSEHOLD, CLASS, RECORD, STACK = Register
# On the stack, where no short value begins a word.
_INDEX, _PORTS, _TRANSPORT, _MARK, _HEADER, _KEY = -4, -12, -20, -28, -80, -100
_ADDRESS = _KEY + 4
_TICK_BITS, _GRACE_TICKS, _TICKS_BETWEEN_GRACES = 28, 8, 112  # A tick is 0.27 s, so those are 2 s and 30 s.


class HouseholdBytes(NamedTuple):
    """Running totals. The first two count what is offered to a household's classes, and the third what it gets.

    On the way up, `bulk` leaves out a request that follows straight on from a long answer, as in a download in pieces.
    A player rests between segments, or also fetches something short, such as a segment of sound or a playlist.
    """

    bulk: int = 0
    calls: int = 0
    crossed: int = 0  # the mesh interface, so after the gate's queue on the way down, and before it on the way up


class LinkBytes(NamedTuple):
    """Running totals of what has crossed the mesh interface, for the households that are directly on one link."""

    bulk: int = 0
    calls: int = 0
    streams: int = 0


_WORDS = 12  # in a household's or a link's record: three totals for each direction, and then these of a household
_LINK, _MEETING = 6, 7  # The last is the booked meeting that has sent it something, until that is read.
_SENT_AT_NS, _ASKED_AT_BYTES, _IS_TUNNELLING = 8, 9, 10  # The last has a word for each direction.


class Classifier:
    """Raises OSError if the kernel has no eBPF, or does not allow it."""

    def __init__(self) -> None:
        self._prefixes = ebpf.PrefixTrie(MAX_PREFIXES)
        self._sources = ebpf.PrefixTrie(MAX_BOOKINGS * MAX_SOURCES)
        self._households = ebpf.SharedArray(HOUSEHOLDS.stop, _WORDS)
        self._links = ebpf.SharedArray(LINKS.stop, _WORDS)
        self._strangers = ebpf.SharedArray(STRANGERS, 2)
        self._lease = ebpf.SharedArray(1, 1)  # when it ends, in nanoseconds
        self._destinations, self._graces = ebpf.PrefixTrie(MAX_PREFIXES), ebpf.SharedArray(HOUSEHOLDS.stop, 1)
        self._expected: Set[str] = set()

    def close(self) -> None:
        for trie in self._prefixes, self._sources, self._destinations:
            trie.close()
        for array in self._households, self._links, self._strangers, self._lease, self._graces:
            array.close()

    def renew_lease(self, until: float) -> None:
        """Takes a time on the monotonic clock."""
        self._lease.words[0] = round(until * 1e9)

    def expect_streams(self, destinations: Set[str]) -> None:
        """Takes the prefixes to which granted streams come from the mesh. A mark counts only on the way to these."""
        for prefix in self._expected - destinations:
            self._destinations.remove(*_key(prefix))
        for prefix in destinations - self._expected:
            self._destinations.put(*_key(prefix), 1)
        self._expected = destinations

    def put(self, prefix: str, household: int) -> None:
        self._prefixes.put(*_key(prefix), household)

    def remove(self, prefix: str) -> None:
        with suppress(FileNotFoundError):
            self._prefixes.remove(*_key(prefix))

    def move(self, household: int, link: int) -> None:
        self._households.words[_WORDS * household + _LINK] = link

    def note_tunnel(self, household: int, direction: Direction, *, is_tunnelling: bool) -> None:
        """Its large UDP packets then wait in its class for bulk, but are still counted as calls."""
        self._households.words[_WORDS * household + _IS_TUNNELLING + direction] = is_tunnelling

    def book(self, prefix: str, meeting: int | None) -> None:
        if meeting is not None:
            self._sources.put(*_key(prefix), meeting)
            return
        with suppress(FileNotFoundError):
            self._sources.remove(*_key(prefix))

    def take_attendance(self, household: int) -> int:
        """Returns the meeting that has sent it something since the last call, or 0."""
        place = _WORDS * household + _MEETING
        meeting, self._households.words[place] = self._households.words[place], 0
        return meeting

    def household_words(self, household: int) -> list[int]:
        """The fields of `HouseholdBytes` for each direction. A plain list is quick to compare with the last."""
        return self._households.words[_WORDS * household : _WORDS * household + _LINK].tolist()

    def link_bytes(self, link: int, direction: Direction) -> LinkBytes:
        first = _WORDS * link + 3 * direction
        return LinkBytes(*self._links.words[first : first + 3])

    def take_strangers(self) -> Iterator[Address]:
        """Addresses in the prefixes that have the number `STRANGER`, which have lately sent or been sent something."""
        words = self._strangers.words[: 2 * STRANGERS]
        if (noted := words.tobytes()).strip(b"\0"):
            words[:] = memoryview(bytes(len(noted))).cast("Q")
            for packed in {noted[at : at + 16] for at in range(0, len(noted), 16)} - {bytes(16)}:
                yield IPv6Address(packed).ipv4_mapped or IPv6Address(packed)

    def picking_program(self, direction: Direction, queue_device: int | None) -> Program:
        """It matches the packets that are to pass through the device with that index. With none, it only counts them.

        On the way down they meet it again as they leave that device, and Linux then skips the filter's action.
        """
        comes_twice = direction is Direction.DOWN and queue_device is not None
        counting = self._count_crossing(direction)
        return [
            compute(PACKET, "=", R1),
            *_read_headers(direction),
            *_pass_probes(direction),
            *look_up(self._prefixes.fd, _KEY, "pass"),
            load(HOUSEHOLD, 4, R0, 0),
            jump_if(HOUSEHOLD, "==", STRANGER, "stranger"),
            store(4, STACK, _INDEX, HOUSEHOLD),
            *look_up(self._households.fd, _INDEX, "pass"),
            compute(RECORD, "=", R0),
            *self._choose_class(direction),
            *(
                [load(R1, 4, PACKET, SkBuff.ARRIVED_BY), jump_if(R1, "==", queue_device or 0, "crossing")]
                if comes_twice
                else []
            ),
            *(self._note_meeting() if direction is Direction.DOWN else []),
            *self._check_lease(),
            *_count_offer(direction),
            *([store(4, PACKET, SkBuff.TC_INDEX, R2)] if queue_device else []),
            *([jump("match")] if comes_twice else []),
            "crossing",
            *counting,
            "match",
            compute(R0, "=", -1 if queue_device else 0),
            EXIT,
            "stranger",
            *self._note_stranger(),
            "pass",
            compute(R0, "=", 0),
            EXIT,
        ]

    def _choose_class(self, direction: Direction) -> Program:
        """Leaves a `Part` in `CLASS`, where `WHOLE` stands for a stream of the API."""
        quic = socket.htons(QUIC_PORT)
        return [
            compute(CLASS, "=", Part.WHOLE.value),
            *(_if_granted_here("chosen") if direction is Direction.DOWN else self._if_marked("chosen")),
            "ungranted",
            compute(CLASS, "=", Part.CALLS.value),
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(R1, "<=", SMALL_BYTES, "chosen"),
            load(R1, 4, STACK, _TRANSPORT),
            jump_if(R1, "==", socket.IPPROTO_TCP, "bulk"),
            jump_if(R1, "!=", socket.IPPROTO_UDP, "chosen"),
            load(R1, 2, STACK, _PORTS),
            jump_if(R1, "==", quic, "bulk"),
            load(R1, 2, STACK, _PORTS + 2),
            jump_if(R1, "!=", quic, "chosen"),
            "bulk",
            compute(CLASS, "=", Part.BULK.value),
            "chosen",
        ]

    def _if_marked(self, label: str) -> Program:
        """The gate hears of a new stream up to a second late. So now and then, any mark counts for a moment."""
        return [
            load(R1, 4, STACK, _MARK),
            *(jump_if(R1, "==", mark, "marked") for mark in (*MARKS, *DEMOTED_MARKS.values())),
            jump("ungranted"),
            "marked",
            *_read_far_end(Direction.UP),
            *look_up(self._destinations.fd, _KEY, "unexpected"),
            jump(label),
            "unexpected",
            call(Helper.MONOTONIC_NS),
            compute(R0, ">>", _TICK_BITS),
            store(8, STACK, _HEADER, R0),
            *look_up(self._graces.fd, _INDEX, "ungranted"),
            load(R1, 8, STACK, _HEADER),
            load(R2, 8, R0, 0),  # the tick in which its last grace began
            compute(R2, "+", _GRACE_TICKS),
            jump_if(R1, "<", R2, label),
            compute(R2, "+", _TICKS_BETWEEN_GRACES),
            jump_if(R1, "<", R2, "ungranted"),
            store(8, R0, 0, R1),
            jump(label),
        ]

    def _check_lease(self) -> Program:
        return [
            store(4, STACK, _INDEX, 0),
            *look_up(self._lease.fd, _INDEX, "pass"),
            load(R1, 8, R0, 0),
            store(8, STACK, _HEADER, R1),
            call(Helper.MONOTONIC_NS),
            load(R1, 8, STACK, _HEADER),
            jump_if(R0, ">", R1, "pass"),
        ]

    def _count_crossing(self, direction: Direction) -> Program:
        first = 8 * 3 * direction
        return [
            load(R1, 8, RECORD, 8 * _LINK),
            store(4, STACK, _INDEX, R1),
            *look_up(self._links.fd, _INDEX, "match"),
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(CLASS, "==", Part.WHOLE.value, "stream crosses"),
            add_atomically(RECORD, first + 16, R1),
            jump_if(CLASS, "==", Part.CALLS.value, "call crosses"),
            add_atomically(R0, first, R1),
            jump("match"),
            "call crosses",
            add_atomically(R0, first + 8, R1),
            jump("match"),
            "stream crosses",
            add_atomically(R0, first + 16, R1),
        ]

    def _note_meeting(self) -> Program:
        return [
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(R1, "<=", SMALL_BYTES, "meeting noted"),
            *_read_far_end(Direction.DOWN),
            *look_up(self._sources.fd, _KEY, "meeting noted"),
            load(R1, 4, R0, 0),
            store(8, RECORD, 8 * _MEETING, R1),
            "meeting noted",
        ]

    def _note_stranger(self) -> Program:
        """A scan of a pool sends small packets, and must not use up the households' numbers."""
        words = [_ADDRESS + 4 * place for place in range(4)]
        return [
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(R1, "<=", SMALL_BYTES, "pass"),
            compute(R2, "=", 0),
            *(each for at in range(16) for each in (load(R1, 1, STACK, _ADDRESS + at), compute(R2, "^", R1))),
            store(4, STACK, _INDEX, R2),
            *look_up(self._strangers.fd, _INDEX, "pass"),
            *(each for at in words for each in (load(R1, 4, STACK, at), store(4, R0, at - _ADDRESS, R1))),
        ]


def sorting_program() -> Program:
    """For the gate's HTB. It returns the class that the picking program has chosen."""
    return [load(R0, 4, R1, SkBuff.TC_INDEX), compute(R0, "|", MAJOR << 16), EXIT]


def _read_headers(direction: Direction) -> Program:
    """Puts the household's end of the packet in the key, with its transport protocol, ports and DSCP beside it."""
    to_v4, to_v6 = (16, 24) if direction is Direction.DOWN else (12, 8)

    def version(address: Program, transport_at: int, ports_at: int) -> Program:
        return [*address, *copy(1, _HEADER + transport_at, _TRANSPORT), *copy(4, _HEADER + ports_at, _PORTS)]

    ipv4 = version(copy_ipv4_address(_HEADER + to_v4, _ADDRESS), 9, 20)
    ipv6 = version(copy_ipv6_address(_HEADER + to_v6, _ADDRESS), 6, 40)
    return [
        *(store(8, STACK, at, 0) for at in range(_KEY - 4, 0, 8)),  # The verifier wants all of it written first.
        store(4, STACK, _KEY, 128),
        *read_header(PACKET, _HEADER, R2, ipv4, ipv6),
        store(4, STACK, _MARK, R2),
    ]


def _read_far_end(direction: Direction) -> Program:
    """Puts the packet's other address in the key, in place of the household's."""
    at_v4, at_v6 = (12, 8) if direction is Direction.DOWN else (16, 24)
    return [
        load(R1, 4, PACKET, SkBuff.PROTOCOL),
        jump_if(R1, "==", IPV6, "far ipv6"),
        *copy_ipv4_address(_HEADER + at_v4, _ADDRESS),
        jump("far end read"),
        "far ipv6",
        *copy_ipv6_address(_HEADER + at_v6, _ADDRESS),
        "far end read",
    ]


def _pass_probes(direction: Direction) -> Program:
    """A probe or a train must wait only in the radios. On the way down, only this machine's own can pass for one."""
    is_ours = [load(R1, 8, PACKET, SkBuff.SOCKET), jump_if(R1, "==", 0, "no probe")]
    is_small = [load(R1, 4, PACKET, SkBuff.LENGTH), jump_if(R1, ">", SMALL_BYTES, "no probe")]
    return [
        *(is_ours if direction is Direction.DOWN else is_small),
        load(R1, 4, STACK, _TRANSPORT),
        jump_if(R1, "==", socket.IPPROTO_ICMP, "pass"),
        jump_if(R1, "==", socket.IPPROTO_ICMPV6, "pass"),
        "no probe",
    ]


def _if_granted_here(label: str) -> Program:
    """The relay has given each of its own packets and of its streams' a class in its queue, by their priority."""
    ours = htb.MAJOR << 16
    single = relays.CONTROL, relays.BASE, relays.GRANTED, relays.DROP, relays.RESOLUTION
    return [
        load(R1, 4, PACKET, SkBuff.PRIORITY),
        *(jump_if(R1, "==", ours | number, label) for number in single),
        jump_if(R1, "<", ours | relays.FILMS.start, "ungranted"),
        jump_if(R1, "<", ours | relays.STREAMS.stop, label),
    ]


def _count_offer(direction: Direction) -> Program:
    """It expects the time in `R0`, and leaves the number of the packet's class in `R2`."""
    first = 8 * 3 * direction
    return [
        load(R1, 4, PACKET, SkBuff.LENGTH),
        jump_if(CLASS, "==", Part.WHOLE.value, "stream offered"),
        jump_if(CLASS, "==", Part.CALLS.value, "call offered"),
        *([store(8, RECORD, 8 * _SENT_AT_NS, R0)] if direction is Direction.DOWN else _if_more_of_the_same()),
        add_atomically(RECORD, first, R1),
        jump("household offered"),
        "call offered",
        add_atomically(RECORD, first + 8, R1),
        jump_if(R1, "<=", VOICE_BYTES, "household offered"),
        load(R2, 8, RECORD, 8 * (_IS_TUNNELLING + direction)),
        jump_if(R2, "==", 0, "household offered"),
        compute(CLASS, "=", Part.BULK.value),
        "household offered",
        compute(R2, "=", HOUSEHOLD),
        compute(R2, "*", len(Part)),
        compute(R2, "+", household_class(0, Part.WHOLE)),
        compute(R2, "+", CLASS),
        jump("offered"),
        "stream offered",
        load(R2, 8, RECORD, 8 * _LINK),
        compute(R2, "*", streams_class(1) - streams_class(0)),
        compute(R2, "+", streams_class(0)),
        "offered",
    ]


def _if_more_of_the_same() -> Program:
    return [
        load(R2, 8, RECORD, 0),
        load(R3, 8, RECORD, 8 * _ASKED_AT_BYTES),
        store(8, RECORD, 8 * _ASKED_AT_BYTES, R2),
        compute(R2, "-", R3),
        jump_if(R2, "<", SHORT_ANSWER_BYTES, "pause"),
        load(R2, 8, RECORD, 8 * _SENT_AT_NS),
        compute(R2, "+", REST_NS),
        jump_if(R0, "<", R2, "household offered"),
        "pause",
    ]


def _key(prefix: str) -> tuple[bytes, int]:
    network = ip_network(prefix)
    before = MAPPED if network.version == 4 else b""
    return before + network.network_address.packed, 8 * len(before) + network.prefixlen
