"""The layout of a datagram, which names its sender and proves that the sender has the mesh's key.

    format and flags (1) | prefix of the sender's tag (4) | counter (4) | introduction (14) | message | MAC (12)

The introduction is sent only to receivers that may need it. It has the sender's epoch (8), the oldest and the newest
wire format that it speaks (2), and the rest of its tag (4). An epoch is a random number that names one run of a relay.
The MAC always covers it, so the MAC also tells apart two neighbours whose tags have the same prefix.

All but the message and the rest of the tag is the same in every format, so that a relay can tell a member of the mesh
that it cannot understand from an outsider. An odd counter marks a datagram as urgent, which affects only the order in
which a receiver reads its backlog.
"""

import struct
import zlib
from collections.abc import Sequence
from hashlib import blake2b
from hmac import compare_digest
from typing import NamedTuple

from msgspec import DecodeError

from airfare.protocol.encoding import SUFFIX_BITS, TAG_BITS, prefix_of
from airfare.protocol.transport.constants import DEFLATE_BYTES, MAX_DATAGRAM
from airfare.protocol.transport.message import CODECS, FORMAT, Message, Schema

FLAG_BITS = 2  # the low bits of the first byte; the format takes the rest
HAS_EPOCH = 2
DEFLATED = 1

HEADER = struct.Struct("!BII")
EPOCH = struct.Struct("!Q")
LONG_HEADER = struct.Struct("!BIIQ")  # HEADER followed by EPOCH
SUFFIX_AT = LONG_HEADER.size + 2
MESSAGE_AFTER_EPOCH = SUFFIX_AT + SUFFIX_BITS // 8
MAC_BYTES = 12
ROOM = MAX_DATAGRAM - MESSAGE_AFTER_EPOCH - MAC_BYTES  # the most bytes that a message may have as it is sent
MAX_INFLATED = 3 * ROOM
MAX_COUNTER = (1 << 32) - (1 << 20)  # a relay takes a new epoch well before its counter would wrap
RAW_2_KB = -11  # zlib's name for no header, and a window that holds any message


class Dropped(Exception):
    """A datagram must be discarded. The argument gives the reason in one word."""


class Unreadable(Dropped):
    """A datagram has a valid MAC, so it is from a member of the mesh, but it cannot be decoded."""


class Header(NamedTuple):
    tag: int  # only its prefix is valid, unless the datagram has an introduction in a format that we speak
    epoch: int  # 0 if it was left out
    counter: int


class Keyring:
    """Signs datagrams with the first key and verifies them with any key, so that keys can be rotated."""

    def __init__(self, keys: Sequence[bytes]) -> None:
        self._macs = [blake2b(key=blake2b(key).digest(), digest_size=MAC_BYTES) for key in keys]

    def seal(
        self, header: Header, body: bytes, with_epoch: bool = True, wire_format: int = FORMAT, *, in_haste: bool = False
    ) -> bytes:
        """A body is sealed `in_haste` without compression, unless it needs that to fit."""
        first = wire_format << FLAG_BITS | (HAS_EPOCH if with_epoch else 0)
        if len(body) > (ROOM if in_haste else DEFLATE_BYTES) and len(deflated := _deflate(body)) < len(body):
            first |= DEFLATED
            body = deflated
        epoch = EPOCH.pack(header.epoch)
        signed = HEADER.pack(first, prefix_of(header.tag), header.counter)
        if with_epoch:
            signed += epoch + bytes((min(CODECS), max(CODECS))) + header.tag.to_bytes(TAG_BITS // 8)[4:]
        signed += body
        mac = self._macs[0].copy()
        mac.update(epoch + signed)
        return signed + mac.digest()

    def check(self, datagram: bytes, epoch: int) -> None:
        if not self.is_signed(datagram, epoch):
            raise Dropped("forged")

    def is_signed(self, datagram: bytes, epoch: int) -> bool:
        signed = EPOCH.pack(epoch) + datagram[:-MAC_BYTES]
        for keyed in self._macs:
            mac = keyed.copy()
            mac.update(signed)
            if compare_digest(mac.digest(), datagram[-MAC_BYTES:]):
                return True
        return False


def header_of(datagram: bytes) -> Header:
    """Returns a datagram's header, which is not authenticated until `Keyring.check` has checked the MAC."""
    if not HEADER.size + MAC_BYTES < len(datagram) <= MAX_DATAGRAM:
        raise Dropped("malformed")
    first, prefix, counter = HEADER.unpack_from(datagram)
    if not first & HAS_EPOCH:
        return Header(prefix << SUFFIX_BITS, 0, counter)
    suffix = int.from_bytes(datagram[SUFFIX_AT:MESSAGE_AFTER_EPOCH])
    return Header(prefix << SUFFIX_BITS | suffix, EPOCH.unpack_from(datagram, HEADER.size)[0], counter)


def next_counter(last: int, urgent: bool) -> int:
    """Returns the counter of a sender's next datagram, which is odd if the datagram is urgent and even if it is not."""
    return last + 1 if (last + 1) % 2 == urgent else last + 2


def traffic_class(datagram: bytes) -> tuple[int, bool]:
    """Returns who a datagram claims to be from, and whether it claims to be urgent. Neither is authenticated yet."""
    _, tag, counter = HEADER.unpack_from(datagram.ljust(HEADER.size))
    return tag, counter % 2 == 1


def format_of(datagram: bytes) -> int:
    return datagram[0] >> FLAG_BITS


def formats_spoken(datagram: bytes) -> range:
    """Returns the wire formats that the sender supports, or an empty range if the datagram omits its epoch."""
    if not datagram[0] & HAS_EPOCH:
        return range(0)
    oldest, newest = datagram[LONG_HEADER.size : SUFFIX_AT]
    return range(oldest, newest + 1)


def message_in(datagram: bytes, schema: Schema) -> Message:
    """Decodes the message in a datagram without checking its MAC."""
    if format_of(datagram) not in CODECS:
        raise Unreadable("incompatible")
    start = MESSAGE_AFTER_EPOCH if datagram[0] & HAS_EPOCH else HEADER.size
    return decoded(datagram[start:-MAC_BYTES], format_of(datagram), schema, is_deflated=bool(datagram[0] & DEFLATED))


def decoded(body: bytes, wire_format: int, schema: Schema, is_deflated: bool = False) -> Message:
    try:
        if is_deflated:
            body = zlib.decompressobj(RAW_2_KB).decompress(body, MAX_INFLATED)
        return CODECS[wire_format].decode(schema, body)
    except (DecodeError, ValueError, TypeError, OverflowError, RecursionError, zlib.error):
        raise Unreadable("malformed") from None


def fits(body: bytes) -> bool:
    """Whether a message fits in one datagram, deflated if need be."""
    return len(body) <= ROOM or (len(body) <= MAX_INFLATED and len(_deflate(body)) <= ROOM)


def _deflate(body: bytes) -> bytes:
    deflater = zlib.compressobj(zlib.Z_BEST_SPEED, wbits=RAW_2_KB, memLevel=4)
    return deflater.compress(body) + deflater.flush()
