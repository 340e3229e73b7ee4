"""Just enough eBPF to load a small classifier and share maps with it. See bpf(2) and RFC 9669.

A program is a list of instructions and labels, so no compiler is needed where it runs.

Relays and gates have no CAP_PERFMON, so the verifier is stricter. On Linux 6.1, a store of under eight bytes must not
begin a word of the stack. On any, what is added to a pointer must have the same bounds on every path.
"""

import ctypes
import errno
import mmap
import os
import platform
import socket
import struct
import sys
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple, TypeAlias

_SYSCALLS = {"x86_64": 321, "aarch64": 280, "riscv64": 280, "arm": 386, "i686": 357, "s390x": 351, "mips64": 5315}
_SYSCALLS |= {"mips": 4355, "ppc64": 361}
_CREATE_MAP, _LOOK_UP, _UPDATE, _DELETE, _LOAD, _CREATE_LINK = 0, 1, 2, 3, 5, 28
_ARRAY, _RECENT_HASH, _PREFIX_TRIE, _CLASSIFIER, _TCX_EGRESS = 2, 9, 11, 3, 47
_SOCKET_FILTER, _ATTACH_BPF = 1, 50  # a kind of program, and a socket option
_NO_PREALLOCATION, _MAPPABLE = 1, 1 << 10
_LOG_BYTES = 1 << 16
_libc = ctypes.CDLL(None, use_errno=True)


class Register(IntEnum):
    """R0 has results, R1 to R5 have arguments, R6 to R9 outlast a call, and the stack lies below `STACK`."""

    R0, R1, R2, R3, R4, R5, R6, R7, R8, R9, STACK = range(11)


class SkBuff(IntEnum):
    """The offsets of the fields of `struct __sk_buff`."""

    LENGTH, DIRECTION, MARK, PROTOCOL, HAS_VLAN_TAG, PRIORITY, ARRIVED_BY, TC_INDEX = 0, 4, 8, 16, 20, 32, 36, 44
    SEGMENTS, SEGMENT_BYTES = 164, 176  # The second is the payload of each, or 0 if the packet is not offloaded.
    SOCKET = 168  # A packet that is forwarded has none.


class Helper(IntEnum):
    LOOK_UP = 1
    UPDATE = 2
    MONOTONIC_NS = 5
    STORE_BYTES = 9
    MEND_CHECKSUM = 10  # bpf_l3_csum_replace
    REDIRECT = 23
    LOAD_FROM_FRAME = 26  # bpf_skb_load_bytes
    PULL_DATA = 39
    LOAD_LINEAR = 68  # bpf_skb_load_bytes_relative, which fails on any byte that lies in the packet's pages


class Instruction(NamedTuple):
    code: int
    to: int = 0
    source: int = 0
    offset: int | str = 0  # or the label that it jumps to
    constant: int = 0


Program: TypeAlias = list[Instruction | str]
_SIZES = {4: 0x00, 2: 0x08, 1: 0x10, 8: 0x18}
_OPERATIONS = {"+": 0x00, "-": 0x10, "*": 0x20, "|": 0x40, "&": 0x50, "<<": 0x60, ">>": 0x70, "^": 0xA0, "=": 0xB0}
_TESTS = {"==": 0x10, ">": 0x20, ">=": 0x30, "!=": 0x50, "<": 0xA0, "<=": 0xB0}  # all unsigned
EXIT = Instruction(0x95)


def compute(to: Register, operation: str, operand: int) -> Instruction:
    return _with_operand(0x07 | _OPERATIONS[operation], to, operand, 0)


def jump_if(register: Register, test: str, operand: int, label: str) -> Instruction:
    return _with_operand(0x05 | _TESTS[test], register, operand, label)


def jump(label: str) -> Instruction:
    return Instruction(0x05, offset=label)


def load(to: Register, size: int, base: Register, offset: int) -> Instruction:
    return Instruction(0x61 | _SIZES[size], to, base, offset)


def store(size: int, base: Register, offset: int, value: int) -> Instruction:
    if isinstance(value, Register):
        return Instruction(0x63 | _SIZES[size], base, value, offset)
    return Instruction(0x62 | _SIZES[size], base, 0, offset, value)


def add_atomically(base: Register, offset: int, value: Register) -> Instruction:
    return Instruction(0xDB, base, value, offset)


def call(helper: Helper) -> Instruction:
    return Instruction(0x85, constant=helper)


def point_at(register: Register, stack_offset: int) -> Program:
    return [compute(register, "=", Register.STACK), compute(register, "+", stack_offset)]


def look_up(map_fd: int, key_offset: int, otherwise: str) -> Program:
    """Leaves in R0 the address of the value for the key that is on the stack."""
    return [*_name_key(map_fd, key_offset), call(Helper.LOOK_UP), jump_if(Register.R0, "==", 0, otherwise)]


def update(map_fd: int, key_offset: int, value_offset: int) -> Program:
    value = point_at(Register.R3, value_offset)
    return [*_name_key(map_fd, key_offset), *value, compute(Register.R4, "=", 0), call(Helper.UPDATE)]


def _name_key(map_fd: int, key_offset: int) -> Program:
    """It takes two instructions to name a map."""
    return [Instruction(0x18, Register.R1, 1, 0, map_fd), Instruction(0), *point_at(Register.R2, key_offset)]


def attach_outward(program_fd: int, interface: int) -> int:
    """Has it see what the interface sends, before any `clsact`, until the returned descriptor is closed.

    This is tcx, which needs Linux 6.6. Raises OSError.
    """
    return _bpf(_CREATE_LINK, struct.pack("=4I", program_fd, interface, _TCX_EGRESS, 0))


def recent_hash(size: int, key_bytes: int, value_bytes: int) -> int:
    """Returns the descriptor of a map that makes room by forgetting what has not been looked up lately."""
    return _bpf(_CREATE_MAP, struct.pack("=5I", _RECENT_HASH, key_bytes, value_bytes, size, 0))


def attach_to_socket(to: socket.socket, program: Sequence[Instruction | str]) -> None:
    """The program returns how many bytes of each packet to keep. Raises OSError."""
    fd = _load(_SOCKET_FILTER, program)
    try:
        to.setsockopt(socket.SOL_SOCKET, _ATTACH_BPF, fd)
    finally:
        os.close(fd)


def load_classifier(program: Sequence[Instruction | str]) -> int:
    return _load(_CLASSIFIER, program)


def _load(kind: int, program: Sequence[Instruction | str]) -> int:
    """Returns its file descriptor. Raises OSError, with the verifier's last words if it has any."""
    code, terms, log = _buffer(_assemble(program)), _buffer(b""), ctypes.create_string_buffer(_LOG_BYTES)
    addresses = ctypes.addressof(code), ctypes.addressof(terms)
    head = struct.pack("=IIQQ", kind, len(code) // 8, *addresses)
    try:
        return _bpf(_LOAD, head)
    except OSError as refusal:
        if refusal.errno == errno.EPERM:
            raise
        try:
            return _bpf(_LOAD, head + struct.pack("=IIQ", 1, _LOG_BYTES, ctypes.addressof(log)))
        except OSError:
            raise OSError(refusal.errno, f"the kernel refuses the classifier: {log.value.decode()[-400:]}") from None


class SharedArray:
    """Records of 64-bit words, which this process reads and writes with no system call."""

    def __init__(self, records: int, words: int) -> None:
        self.fd = _bpf(_CREATE_MAP, struct.pack("=5I", _ARRAY, 4, 8 * words, records, _MAPPABLE))
        self._memory = mmap.mmap(self.fd, -(-8 * words * records // mmap.PAGESIZE) * mmap.PAGESIZE)
        self.words = memoryview(self._memory).cast("Q")

    def close(self) -> None:
        self.words.release()
        self._memory.close()
        os.close(self.fd)


class RecentMap:
    """Maps keys to 64-bit words. When it is full, the kernel drops those that have been used least lately."""

    def __init__(self, size: int, key_bytes: int) -> None:
        self.fd = recent_hash(size, key_bytes, 8)

    def get(self, key: bytes) -> int | None:
        asked, value = _buffer(key), _buffer(bytes(8))
        try:
            _bpf(_LOOK_UP, struct.pack("=I4xQQQ", self.fd, ctypes.addressof(asked), ctypes.addressof(value), 0))
        except FileNotFoundError:
            return None
        return int.from_bytes(value.raw, sys.byteorder)

    def close(self) -> None:
        os.close(self.fd)


class PrefixTrie:
    """Maps prefixes of 128-bit addresses to numbers. A look-up finds the longest that matches."""

    def __init__(self, size: int) -> None:
        self.fd = _bpf(_CREATE_MAP, struct.pack("=5I", _PREFIX_TRIE, 20, 4, size, _NO_PREALLOCATION))

    def put(self, address: bytes, length: int, number: int) -> None:
        key, value = _buffer(struct.pack("=I16s", length, address)), _buffer(struct.pack("=I", number))
        _bpf(_UPDATE, struct.pack("=I4xQQQ", self.fd, ctypes.addressof(key), ctypes.addressof(value), 0))

    def remove(self, address: bytes, length: int) -> None:
        key = _buffer(struct.pack("=I16s", length, address))
        _bpf(_DELETE, struct.pack("=I4xQ", self.fd, ctypes.addressof(key)))

    def close(self) -> None:
        os.close(self.fd)


def _with_operand(code: int, register: Register, operand: int, offset: int | str) -> Instruction:
    if isinstance(operand, Register):
        return Instruction(code | 0x08, register, operand, offset)
    return Instruction(code, register, 0, offset, operand)


def _assemble(program: Sequence[Instruction | str]) -> bytes:
    places, instructions, code = {}, list[Instruction](), b""
    for each in program:
        if isinstance(each, str):
            places[each] = len(instructions)
        else:
            instructions.append(each)
    for after, (operation, to, source, offset, constant) in enumerate(instructions, 1):
        registers = source << 4 | to if sys.byteorder == "little" else to << 4 | source
        distance = places[offset] - after if isinstance(offset, str) else offset
        code += struct.pack("=BBhi", operation, registers, distance, constant)
    return code


def _buffer(data: bytes) -> "ctypes.Array[ctypes.c_char]":
    return ctypes.create_string_buffer(data, max(len(data), 1))


def _bpf(command: int, attributes: bytes) -> int:
    machine = "arm" if platform.machine() == "aarch64" and sys.maxsize < 2**32 else platform.machine()
    number = next((number for name, number in _SYSCALLS.items() if machine.startswith(name)), None)
    if number is None:
        raise OSError(errno.ENOSYS, f"airfare does not know how to load eBPF on {machine}")
    result: int = _libc.syscall(ctypes.c_long(number), command, _buffer(attributes), len(attributes))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
