"""The eBPF programs that pick out households' packets on a mesh interface, count them, and choose their classes.

They run in tc, so no firewall rule, mark or flush changes what they do. They read only addresses, ports and sizes.
They pick out nothing once the gate's lease has run out, so a gate that has died or hangs slows nobody.

A packet that has no class to wait in is policed: it is dropped if it exceeds its household's plan, or else passes.
That needs only the file of households, so a plan holds before any route is known or any class has been made.

The class travels to the gate's queue in the packet's `tc_index`, which leaves its priority and its mark as they were.
"""

import math
import socket
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from ipaddress import IPv6Address, ip_network
from typing import NamedTuple

from airfare.gate.numbers import DROP_CLASS, HOUSEHOLDS, LINKS, MAJOR, Direction, Part, household_class, streams_class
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
from airfare.radio.linux.headers import MAPPED, copy, copy_ipv4_address, copy_ipv6_address, read_header
from airfare.radio.linux.kernel import Address
from airfare.radio.linux.shaping import classes as relays

SMALL_BYTES = 128  # An acknowledgement or a probe is no longer than this, and a request for a page or a segment is.
VOICE_BYTES = 300  # Beside a tunnel, only packets up to this size stay in the class of calls.
FRAMING_BYTES = 128  # more than any link adds to a packet, and than the headers of an offloaded packet's segment
QUIC_PORT = 443
SHORT_ANSWER_BYTES, REST_NS = 64_000, 300_000_000
MAX_PREFIXES = 100_000
STRANGER = 0  # the number of a household that has no classes yet
STRANGERS = 256  # that can be noted between two readings. Any others are noted at a later packet
NO_PLAN = 0  # the number of the plan of a household that has no ceiling
POLICED_BURST_NS = 250_000_000  # of a plan's rate. Calls have twice as much, so a download's excess is dropped first
STREAM_BURST_NS = 2_000_000_000  # of a stream's limit, since the gate hears of a raise up to a second late
NEW_MARK_NS = 2_000_000_000  # A household's marks may be a new stream's if it has sent no unexpected one for so long.
LINK_LOCAL = "fe80::/10", "ff02::/16"

R0, R1, R2, R3, R4, R5, PACKET, HOUSEHOLD, CLASS, RECORD, STACK = Register
# On the stack, where no short value begins a word.
_INDEX, _PORTS, _TRANSPORT, _MARK, _HEADER, _KEY, _PLAN, _NOW_NS, _FAR_KEY = (
    -4,
    -12,
    -20,
    -28,
    -80,
    -100,
    -108,
    -120,
    -140,
)
_ADDRESS, _FAR_ADDRESS = _KEY + 4, _FAR_KEY + 4
_NUMBER_BITS = 16  # A prefix's value has its household's number in these, and its plan's above them.
_COST_BITS = 10  # of fraction, in the nanoseconds that a byte takes at a plan's rate
_LEASE_ENDS_NS, _CLASSES_END_NS, _HAS_NEW_MARK = 0, 1, 2  # the words that concern no one household
_COST, _PAID_UNTIL_NS, _PLAN_WORDS = 0, 2, 4  # A plan's record has each of the first two for each direction.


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


_WORDS = 17  # in a household's or a link's record: three totals for each direction, and then these of a household
_LINK, _MEETING = 6, 7  # The last is the booked meeting that has sent it something, until that is read.
_SENT_AT_NS, _ASKED_AT_BYTES, _IS_TUNNELLING = 8, 9, 10  # The last has a word for each direction.
_CLASSES = 12  # likewise: a bit for each `Part` whose class the kernel has
_MARKED_AT_NS, _IN_USE = 14, 15  # The last is its address in a recent large packet, and takes two words.


class Classifier:
    """Raises OSError if the kernel has no eBPF, or does not allow it."""

    def __init__(self) -> None:
        self._prefixes = ebpf.PrefixTrie(MAX_PREFIXES)
        self._sources = ebpf.PrefixTrie(MAX_BOOKINGS * MAX_SOURCES)
        self._households = ebpf.SharedArray(HOUSEHOLDS.stop, _WORDS)
        self._links = ebpf.SharedArray(LINKS.stop, _WORDS)
        self._strangers = ebpf.SharedArray(STRANGERS, 2)
        self._plans = ebpf.SharedArray(HOUSEHOLDS.stop, _PLAN_WORDS)
        self._limits = ebpf.SharedArray(relays.STREAMS.stop, _PLAN_WORDS)  # by a stream's class in the relay's queue
        self._limits_kbps: Mapping[int, float] = {}
        self._state = ebpf.SharedArray(1, 3)
        self._destinations, self._own = _PrefixSet(), _PrefixSet()

    def close(self) -> None:
        for trie in self._prefixes, self._sources, self._destinations.trie, self._own.trie:
            trie.close()
        for array in self._households, self._links, self._strangers, self._plans, self._limits, self._state:
            array.close()

    def renew_lease(self, until: float, classes_until: float = math.inf) -> None:
        """Takes times on the monotonic clock. After the second the classes may be stale, and are not used."""
        self._state.words[_CLASSES_END_NS] = round(min(classes_until, until) * 1e9)
        self._state.words[_LEASE_ENDS_NS] = round(until * 1e9)

    def expect_streams(self, destinations: Set[str]) -> None:
        """Takes the prefixes to which granted streams come from the mesh. A mark counts only on the way to these."""
        self._destinations.become(destinations)

    def take_new_mark(self) -> bool:
        """Whether a household has begun to send marks to another address, as a stream that was just granted would."""
        has_any, self._state.words[_HAS_NEW_MARK] = self._state.words[_HAS_NEW_MARK], 0
        return bool(has_any)

    def expect_answers(self, addresses: Iterable[Address]) -> None:
        """Takes this machine's addresses. Small ICMP to those, as in answer to a probe, waits in no queue."""
        self._own.become({*map(str, addresses), *LINK_LOCAL})

    def set_plan(self, plan: int, kbps: Sequence[float]) -> None:
        """Takes the rate of frames in each direction, which may be infinite."""
        for direction, each in enumerate(kbps):
            self._plans.words[_PLAN_WORDS * plan + _COST + direction] = _cost(each)

    def limit_streams(self, limits_kbps: Mapping[int, float]) -> None:
        """Takes the relay's limits by class. It will drop whatever exceeds them, so that is charged to no link."""
        for number in {number for number, _ in limits_kbps.items() ^ self._limits_kbps.items()}:
            self._limits.words[_PLAN_WORDS * number + _COST] = _cost(limits_kbps.get(number) or math.inf)
        self._limits_kbps = limits_kbps

    def put(self, prefix: str, household: int, plan: int = NO_PLAN) -> None:
        self._prefixes.put(*_key(prefix), plan << _NUMBER_BITS | household)

    def remove(self, prefix: str) -> None:
        with suppress(FileNotFoundError):
            self._prefixes.remove(*_key(prefix))

    def clear(self, household: int) -> None:
        """Forgets all but the totals of the household that had this number before."""
        for place in range(_WORDS * household + _LINK, _WORDS * (household + 1)):
            self._households.words[place] = 0

    def note_classes(self, household: int, direction: Direction, *, has_bulk: bool, has_calls: bool) -> None:
        """Call it once the kernel has them. Until then their packets are policed."""
        self._households.words[_WORDS * household + _CLASSES + direction] = (
            has_bulk << Part.BULK | has_calls << Part.CALLS
        )

    def take_address_in_use(self, household: int) -> Address | None:
        """Its own, in a large packet since the last call. That is one of a transfer if there was any."""
        words = self._households.words[_WORDS * household + _IN_USE :][:2]
        packed, words[0], words[1] = words.tobytes(), 0, 0
        return _address(packed) if any(packed) else None

    def move(self, household: int, link: int) -> None:
        self._households.words[_WORDS * household + _LINK] = link

    def note_tunnel(self, household: int, direction: Direction, *, is_tunnelling: bool) -> None:
        """Its large UDP packets then wait in its class for bulk, once it has one, but are still counted as calls."""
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
                yield _address(packed)

    def picking_program(self, direction: Direction, queue_device: int | None, frame_bytes: int = 0) -> Program:
        """It matches the packets that are to pass through the device with that index. With none, it only counts them.

        That device's queue drops a frame of over `frame_bytes`, so a longer one is policed instead.
        On the way down packets meet it again as they leave that device, and Linux then skips the filter's action.
        """
        comes_twice = direction is Direction.DOWN and queue_device is not None
        # A packet is counted as it crosses the mesh interface. Meanwhile `HOUSEHOLD` holds the program's result.
        endings: Program = [compute(HOUSEHOLD, "=", 0)]
        if queue_device:
            counted_later: Program = [compute(R0, "=", -1), EXIT] if comes_twice else []
            endings += [jump("crossing"), "matched", *counted_later, "queued", compute(HOUSEHOLD, "=", -1)]
        return [
            compute(PACKET, "=", R1),
            *_read_headers(direction),
            *self._pass_probes(direction),
            *self._find_household(),
            *self._choose_class(direction),
            *(
                [load(R1, 4, PACKET, SkBuff.ARRIVED_BY), jump_if(R1, "==", queue_device or 0, "queued")]
                if comes_twice
                else []
            ),
            *self._note_large_packet(direction),
            *self._check_lease(),
            *(self._pass_what_the_relay_drops() if direction is Direction.DOWN else []),
            *_count_offer(direction),
            *(self._queue_or_police(direction, frame_bytes) if queue_device else []),
            *endings,
            "crossing",
            *self._count_crossing(direction),
            "counted",
            compute(R0, "=", HOUSEHOLD),
            EXIT,
            "pass",
            compute(R0, "=", 0),
            EXIT,
        ]

    def _find_household(self) -> Program:
        """A stranger that has a plan goes on with the record of the number 0, which has no classes."""
        return [
            *look_up(self._prefixes.fd, _KEY, "pass"),
            load(HOUSEHOLD, 4, R0, 0),
            compute(R1, "=", HOUSEHOLD),
            compute(R1, ">>", _NUMBER_BITS),
            store(4, STACK, _PLAN, R1),
            compute(HOUSEHOLD, "&", 2**_NUMBER_BITS - 1),
            jump_if(HOUSEHOLD, "!=", STRANGER, "found"),
            *self._note_stranger(),
            load(R1, 4, STACK, _PLAN),
            jump_if(R1, "==", NO_PLAN, "pass"),
            "found",
            store(4, STACK, _INDEX, HOUSEHOLD),
            *look_up(self._households.fd, _INDEX, "pass"),
            compute(RECORD, "=", R0),
        ]

    def _queue_or_police(self, direction: Direction, frame_bytes: int) -> Program:
        """It expects the packet's class in `R2`. It jumps to "matched" unless the packet is to pass with no queue."""
        return [
            store(4, PACKET, SkBuff.TC_INDEX, R2),
            load(R1, 4, PACKET, SkBuff.SEGMENT_BYTES),
            jump_if(R1, "!=", 0, "offloaded"),
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump("sized"),
            "offloaded",
            compute(R1, "+", FRAMING_BYTES),
            "sized",
            jump_if(R1, ">", frame_bytes, "no class"),
            store(4, STACK, _INDEX, 0),
            *look_up(self._state.fd, _INDEX, "no class"),
            load(R1, 8, R0, 8 * _CLASSES_END_NS),
            load(R2, 8, STACK, _NOW_NS),
            jump_if(R2, ">", R1, "no class"),
            jump_if(CLASS, "==", Part.WHOLE.value, "matched"),
            load(R1, 8, RECORD, 8 * (_CLASSES + direction)),
            compute(R1, ">>", CLASS),
            compute(R1, "&", 1),
            jump_if(R1, "!=", 0, "matched"),
            "no class",
            jump_if(CLASS, "==", Part.WHOLE.value, "within its plan"),
            compute(R1, "=", POLICED_BURST_NS),
            jump_if(CLASS, "!=", Part.CALLS.value, "has its burst"),
            compute(R1, "*", 2),
            "has its burst",
            *_police(self._plans.fd, _PLAN, direction, "within its plan"),
            compute(R1, "=", DROP_CLASS),
            store(4, PACKET, SkBuff.TC_INDEX, R1),
            jump("matched"),
            "within its plan",
        ]

    def _pass_what_the_relay_drops(self) -> Program:
        """The relay's queue comes after the gate's, so a stream's excess has yet to be dropped."""
        return [
            jump_if(CLASS, "!=", Part.WHOLE.value, "will be sent"),
            load(R1, 4, PACKET, SkBuff.PRIORITY),
            compute(R1, "&", 0xFFFF),
            jump_if(R1, "==", relays.DROP, "pass"),
            store(4, STACK, _INDEX, R1),
            compute(R1, "=", STREAM_BURST_NS),
            *_police(self._limits.fd, _INDEX, Direction.DOWN, "will be sent"),
            jump("pass"),
            "will be sent",
        ]

    def _pass_probes(self, direction: Direction) -> Program:
        """A probe or a train must wait only in the radios. It comes from this machine, and its answer goes to it."""
        is_ours = [load(R1, 8, PACKET, SkBuff.SOCKET), jump_if(R1, "==", 0, "no probe")]
        is_for_us = [
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(R1, ">", SMALL_BYTES, "no probe"),
            *look_up(self._own.trie.fd, _FAR_KEY, "no probe"),
        ]
        return [
            load(R1, 4, STACK, _TRANSPORT),
            jump_if(R1, "==", socket.IPPROTO_ICMP, "icmp"),
            jump_if(R1, "!=", socket.IPPROTO_ICMPV6, "no probe"),
            "icmp",
            *(is_ours if direction is Direction.DOWN else is_for_us),
            jump("pass"),
            "no probe",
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
        """Ordinary programs use these marks too, so one counts only once the relay has named its destination."""
        return [
            load(R1, 4, STACK, _MARK),
            *(jump_if(R1, "==", mark, "marked") for mark in (*MARKS, *DEMOTED_MARKS.values())),
            jump("ungranted"),
            "marked",
            *look_up(self._destinations.trie.fd, _FAR_KEY, "unexpected"),
            jump(label),
            "unexpected",
            call(Helper.MONOTONIC_NS),
            load(R1, 8, RECORD, 8 * _MARKED_AT_NS),
            store(8, RECORD, 8 * _MARKED_AT_NS, R0),
            compute(R1, "+", NEW_MARK_NS),
            jump_if(R0, "<", R1, "ungranted"),
            store(4, STACK, _INDEX, 0),
            *look_up(self._state.fd, _INDEX, "ungranted"),
            store(8, R0, 8 * _HAS_NEW_MARK, 1),
        ]

    def _check_lease(self) -> Program:
        """It leaves the time on the stack."""
        return [
            call(Helper.MONOTONIC_NS),
            store(8, STACK, _NOW_NS, R0),
            store(4, STACK, _INDEX, 0),
            *look_up(self._state.fd, _INDEX, "pass"),
            load(R1, 8, R0, 8 * _LEASE_ENDS_NS),
            load(R2, 8, STACK, _NOW_NS),
            jump_if(R2, ">", R1, "pass"),
        ]

    def _count_crossing(self, direction: Direction) -> Program:
        first = 8 * 3 * direction
        return [
            load(R1, 8, RECORD, 8 * _LINK),
            store(4, STACK, _INDEX, R1),
            *look_up(self._links.fd, _INDEX, "counted"),
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(CLASS, "==", Part.WHOLE.value, "stream crosses"),
            add_atomically(RECORD, first + 16, R1),
            jump_if(CLASS, "==", Part.CALLS.value, "call crosses"),
            add_atomically(R0, first, R1),
            jump("counted"),
            "call crosses",
            add_atomically(R0, first + 8, R1),
            jump("counted"),
            "stream crosses",
            add_atomically(R0, first + 16, R1),
        ]

    def _note_large_packet(self, direction: Direction) -> Program:
        """Notes the household's address, and any booked meeting that has sent the packet."""
        meeting = [
            *look_up(self._sources.fd, _FAR_KEY, "noted"),
            load(R1, 4, R0, 0),
            store(8, RECORD, 8 * _MEETING, R1),
        ]
        return [
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(R1, "<=", SMALL_BYTES, "noted"),
            load(R1, 8, RECORD, 8 * (_IN_USE + 1)),
            jump_if(R1, "==", 0, "note its address"),
            jump_if(CLASS, "!=", Part.BULK.value, "address noted"),  # A transfer that is held back has few packets.
            "note its address",
            *(
                each
                for at in (0, 8)
                for each in (load(R1, 8, STACK, _ADDRESS + at), store(8, RECORD, 8 * _IN_USE + at, R1))
            ),
            "address noted",
            *(meeting if direction is Direction.DOWN else []),
            "noted",
        ]

    def _note_stranger(self) -> Program:
        """A scan of a pool sends small packets, and must not use up the households' numbers."""
        words = [_ADDRESS + 4 * place for place in range(4)]
        return [
            load(R1, 4, PACKET, SkBuff.LENGTH),
            jump_if(R1, "<=", SMALL_BYTES, "stranger noted"),
            compute(R2, "=", 0),
            *(each for at in range(16) for each in (load(R1, 1, STACK, _ADDRESS + at), compute(R2, "^", R1))),
            store(4, STACK, _INDEX, R2),
            *look_up(self._strangers.fd, _INDEX, "stranger noted"),
            *(each for at in words for each in (load(R1, 4, STACK, at), store(4, R0, at - _ADDRESS, R1))),
            "stranger noted",
        ]


class _PrefixSet:
    def __init__(self) -> None:
        self.trie = ebpf.PrefixTrie(MAX_PREFIXES)
        self._members: Set[str] = set()

    def become(self, prefixes: Set[str]) -> None:
        for prefix in self._members - prefixes:
            self.trie.remove(*_key(prefix))
        for prefix in prefixes - self._members:
            self.trie.put(*_key(prefix), 1)
        self._members = prefixes


def sorting_program() -> Program:
    """For the gate's HTB. It returns the class that the picking program has chosen."""
    return [load(R0, 4, R1, SkBuff.TC_INDEX), compute(R0, "|", MAJOR << 16), EXIT]


def _read_headers(direction: Direction) -> Program:
    """Puts the household's end of the packet in one key and its far end in another, with its transport and DSCP."""
    source, destination = (_FAR_ADDRESS, _ADDRESS) if direction is Direction.DOWN else (_ADDRESS, _FAR_ADDRESS)

    def transport(protocol_at: int, ports_at: int) -> Program:
        return [*copy(1, _HEADER + protocol_at, _TRANSPORT), *copy(4, _HEADER + ports_at, _PORTS)]

    ipv4 = [*copy_ipv4_address(_HEADER + 12, source), *copy_ipv4_address(_HEADER + 16, destination), *transport(9, 20)]
    ipv6 = [*copy_ipv6_address(_HEADER + 8, source), *copy_ipv6_address(_HEADER + 24, destination), *transport(6, 40)]
    return [
        *(store(8, STACK, at, 0) for at in range(_FAR_KEY - 4, 0, 8)),  # The verifier wants all of it written first.
        store(4, STACK, _KEY, 128),
        store(4, STACK, _FAR_KEY, 128),
        *read_header(PACKET, _HEADER, R2, ipv4, ipv6),
        store(4, STACK, _MARK, R2),
    ]


def _police(map_fd: int, key: int, direction: Direction, label: str) -> Program:
    """A token bucket, kept as the time until which its rate has been spent. It jumps if the packet fits.

    It expects the bucket's depth in `R1`, in nanoseconds.
    """
    return [
        store(8, STACK, _HEADER, R1),
        *look_up(map_fd, key, label),
        load(R1, 8, R0, 8 * (_COST + direction)),
        jump_if(R1, "==", 0, label),
        load(R2, 4, PACKET, SkBuff.LENGTH),
        compute(R1, "*", R2),
        compute(R1, ">>", _COST_BITS),
        load(R2, 8, STACK, _NOW_NS),
        load(R3, 8, R0, 8 * (_PAID_UNTIL_NS + direction)),
        jump_if(R3, ">=", R2, f"in debt, or {label}"),
        compute(R3, "=", R2),
        f"in debt, or {label}",
        load(R4, 8, STACK, _HEADER),
        compute(R2, "+", R4),
        jump_if(R3, ">", R2, f"not {label}"),
        compute(R3, "+", R1),
        store(8, R0, 8 * (_PAID_UNTIL_NS + direction), R3),
        jump(label),
        f"not {label}",
    ]


def _cost(kbps: float) -> int:
    return int(8e6 * (1 << _COST_BITS) / kbps)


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
    """It leaves the number of the packet's class in `R2`."""
    first = 8 * 3 * direction
    return [
        load(R0, 8, STACK, _NOW_NS),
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
        load(R2, 8, RECORD, 8 * (_CLASSES + direction)),
        compute(R2, "&", 1 << Part.BULK),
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


def _address(packed: bytes) -> Address:
    return IPv6Address(packed).ipv4_mapped or IPv6Address(packed)


def _key(prefix: str) -> tuple[bytes, int]:
    network = ip_network(prefix)
    before = MAPPED if network.version == 4 else b""
    return before + network.network_address.packed, 8 * len(before) + network.prefixlen
