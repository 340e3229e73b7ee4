"""Turns the elements of nftables sets, written as `nft` takes them, into netlink attributes.

See linux/netfilter/nf_tables.h. The numbers of nftables' own attributes are big-endian.
"""

import re
import socket
import struct
import sys
from collections.abc import Callable, Sequence
from functools import cache, partial
from ipaddress import ip_network

from msgspec import Struct

from airfare.radio.linux.netlink import attribute, attributes, listed, nested, text

_KEY, _DATA, _FLAGS, _EXPRESSION, _EXPRESSIONS = 1, 2, 3, 7, 11  # of an element
_VALUE, _VERDICT = 1, 2  # of its key or its data
_INTERVAL_END = 1
_VERDICTS = {"drop": 0, "accept": 1, "continue": -1, "jump": -3, "goto": -4, "return": -5}
_PROTOCOLS = {"tcp": socket.IPPROTO_TCP, "udp": socket.IPPROTO_UDP}
_FAMILIES = {"ipv4": socket.AF_INET, "ipv6": socket.AF_INET6}
_NAME_BYTES = 16
_LIMITED = re.compile(r"(.*) limit rate over (\d+) bytes/second burst (\d+) bytes")
_VALUES_LENGTH, _COUNTS = struct.Struct("=4xH"), struct.Struct(">Q4xQ")  # the first of an element, and the last
_ONLY_A_COUNTER = attribute(_EXPRESSION, text(1, "counter") + attribute(2, attribute(1, bytes(8)) * 2))[: -_COUNTS.size]


def _class_id(word: str) -> bytes:
    major, minor = word.split(":")
    return (int(major, 16) << 16 | int(minor, 16)).to_bytes(4, sys.byteorder)


_TYPES: dict[str, Callable[[str], bytes]] = {
    "ipv4_addr": partial(socket.inet_pton, socket.AF_INET),
    "ipv6_addr": partial(socket.inet_pton, socket.AF_INET6),
    "inet_proto": lambda word: bytes([_PROTOCOLS[word]]),
    "inet_service": lambda word: int(word).to_bytes(2),
    "nf_proto": lambda word: bytes([_FAMILIES[word]]),
    "ifname": lambda word: word.strip('"').encode().ljust(_NAME_BYTES, b"\0"),
    "ether_addr": lambda word: bytes.fromhex(word.replace(":", "")),
    "mark": lambda word: int(word, 0).to_bytes(4, sys.byteorder),
    "classid": _class_id,
}


class Element(Struct, frozen=True, gc=False):
    """As the kernel lists it. An address or a port is in network order. An element with no counter counts 0."""

    key: bytes
    value: bytes
    packets: int
    bytes: int


class Encoder:
    """For a set that is declared by `type`, such as "type ipv4_addr . inet_service : verdict;"."""

    def __init__(self, declaration: str) -> None:
        types, _, options = declaration.partition(" ")[2].partition(";")
        keys, _, self._value_type = types.partition(" : ")
        self._key_types = keys.split(" . ")
        self._has_intervals = "interval" in options

    def encode(self, key: str, value: str = "") -> bytes:
        """Without a `value`, it names an element to delete. Raises ValueError if either does not fit its type.

        A key may end in "limit rate over N bytes/second burst M bytes", and then matches only the excess.
        """
        try:
            data = nested(_DATA, self._data(value)) if value else b""
            if self._has_intervals:
                return _interval(key, data)
            if limited := _LIMITED.fullmatch(key):
                return _element(self.key(limited[1]), data + _limit(int(limited[2]), int(limited[3])))
            return _element(self.key(key), data)
        except (KeyError, OSError, OverflowError) as error:
            raise ValueError(error) from error

    def key(self, key: str) -> bytes:
        """As an `Element` has it, in a set with no intervals."""
        return _concatenation(self._key_types, key)

    def question(self, key: str) -> bytes:
        """Names an element to look up. A prefix is looked up by its first address."""
        return _element(ip_network(key).network_address.packed, b"") if self._has_intervals else self.encode(key)

    def _data(self, value: str) -> bytes:
        if self._value_type != "verdict":
            return attribute(_VALUE, _concatenation(self._value_type.split(" . "), value))
        verdict, _, chain = value.partition(" ")
        code = attribute(1, _VERDICTS[verdict].to_bytes(4, signed=True))
        return nested(_VERDICT, code + text(2, chain) if chain else code)


encoder_for = cache(Encoder)


def parse_element(packed: bytes) -> Element:
    """Thousands of counters are read each second, so an element with only a key and a counter has a short cut."""
    key_end = 4 + _VALUES_LENGTH.unpack_from(packed)[0]
    if packed[key_end + -key_end % 4 : -_COUNTS.size] == _ONLY_A_COUNTER:
        byte_count, packets = _COUNTS.unpack_from(packed, len(packed) - _COUNTS.size)
        return Element(packed[8:key_end], b"", packets, byte_count)
    found = attributes(packed)
    key = attributes(found[_KEY])[_VALUE]
    value = attributes(found[_DATA]).get(_VALUE, b"") if _DATA in found else b""
    for expression in map(attributes, [found.get(_EXPRESSION, b""), *listed(found.get(_EXPRESSIONS, b""))]):
        if expression.get(1) == b"counter\0":
            counter = attributes(expression[2])
            return Element(key, value, packets=int.from_bytes(counter[2]), bytes=int.from_bytes(counter[1]))
    return Element(key, value, 0, 0)


def _concatenation(types: Sequence[str], words: str) -> bytes:
    """Each of several parts fills whole registers of four bytes."""
    parts = [_TYPES[kind](word) for kind, word in zip(types, words.split(" . "), strict=True)]
    return parts[0] if len(parts) == 1 else b"".join(part + bytes(-len(part) % 4) for part in parts)


def _interval(prefix: str, data: bytes) -> bytes:
    """The kernel holds a prefix as its first address, and the first address after it if there is one."""
    network = ip_network(prefix)
    first, after = network.network_address.packed, int(network.broadcast_address) + 1
    if after >> network.max_prefixlen:
        return _element(first, data)
    return _element(first, data) + _element(after.to_bytes(len(first)), attribute(_FLAGS, _INTERVAL_END.to_bytes(4)))


def _limit(bytes_per_s: int, burst_bytes: int) -> bytes:
    """Its attributes are the rate, its unit in seconds, the burst, that it counts bytes, and that it is inverted."""
    sizes = {1: (bytes_per_s, 8), 2: (1, 8), 3: (burst_bytes, 4), 4: (1, 4), 5: (1, 4)}
    settings = b"".join(attribute(kind, value.to_bytes(size)) for kind, (value, size) in sizes.items())
    return nested(_EXPRESSION, text(1, "limit") + nested(2, settings))


def _element(key: bytes, rest: bytes) -> bytes:
    return nested(1, nested(_KEY, attribute(_VALUE, key)) + rest)
