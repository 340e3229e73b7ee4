"""A letter's envelope: who wrote it, in which life, and proof that they hold the mesh's key.

The proof always covers the writer's whole epoch, which is spelt out only for readers who may not know it.
"""

import struct
import zlib
from collections.abc import Sequence
from hashlib import blake2b
from hmac import compare_digest

from msgspec import DecodeError, msgpack

from airfare.protocol.constants import DEFLATE_BYTES, MAX_DATAGRAM
from airfare.protocol.wire import Message, encode

FORMAT, INTRODUCED, DEFLATED = 4, 2, 1  # the first byte, and its two flags
HEADER = struct.Struct("!BII")  # format, writer's tag, counter
EPOCH = struct.Struct("!Q")
MAC_BYTES = 12
MAX_COUNTER = (1 << 32) - (1 << 20)
ROOM = MAX_DATAGRAM - HEADER.size - EPOCH.size - MAC_BYTES
WINDOW = 4096  # counters
WINDOW_MASK = (1 << WINDOW) - 1
RAW_2_KB = -11  # zlib's name for no header, and a window that holds any letter

_decode = msgpack.Decoder(Message).decode


class Dropped(Exception):
    """A datagram is of no use; the argument says why, in one word."""


class Keyring:
    """The first key signs, and any of them verifies."""

    def __init__(self, keys: Sequence[bytes]) -> None:
        self._macs = [blake2b(key=blake2b(key).digest(), digest_size=MAC_BYTES) for key in keys]

    def seal(self, tag: int, epoch: int, counter: int, letter: Message, introduce: bool = True) -> bytes:
        form, life, body = FORMAT | INTRODUCED * introduce, EPOCH.pack(epoch), encode(letter)
        if len(body) > DEFLATE_BYTES and len(smaller := _deflate(body)) < len(body):
            form, body = form | DEFLATED, smaller
        signed = HEADER.pack(form, tag, counter) + life * introduce + body
        mac = self._macs[0].copy()
        mac.update(life + signed)
        return signed + mac.digest()

    def open(self, datagram: bytes, epoch: int) -> Message:
        signed, proof = EPOCH.pack(epoch) + datagram[:-MAC_BYTES], datagram[-MAC_BYTES:]
        for keyed in self._macs:
            mac = keyed.copy()
            mac.update(signed)
            if compare_digest(mac.digest(), proof):
                return letter_in(datagram)
        raise Dropped("forged")


def postmark(datagram: bytes) -> tuple[int, int, int]:
    """The tag, epoch and counter that a datagram claims. The epoch is 0 if its readers should know it."""
    if not HEADER.size + MAC_BYTES < len(datagram) <= MAX_DATAGRAM or datagram[0] >> 2 != FORMAT >> 2:
        raise Dropped("malformed")
    form, tag, counter = HEADER.unpack_from(datagram)
    return tag, EPOCH.unpack_from(datagram, HEADER.size)[0] if form & INTRODUCED else 0, counter


def letter_in(datagram: bytes) -> Message:
    """What it says, whoever wrote it."""
    body = datagram[HEADER.size + EPOCH.size if datagram[0] & INTRODUCED else HEADER.size : -MAC_BYTES]
    try:
        return _decode(zlib.decompressobj(RAW_2_KB).decompress(body, ROOM) if datagram[0] & DEFLATED else body)
    except (DecodeError, UnicodeDecodeError, RecursionError, zlib.error):
        raise Dropped("malformed") from None


def _deflate(body: bytes) -> bytes:
    deflater = zlib.compressobj(wbits=RAW_2_KB, memLevel=3)
    return deflater.compress(body) + deflater.flush()


class Window:
    """The counters seen from one epoch. All up to the first one count as seen."""

    def __init__(self, first: int) -> None:
        self.top, self._unseen = first, 0

    def seen(self, counter: int) -> bool:
        return counter <= self.top and not self._unseen >> (self.top - counter) & 1

    def add(self, counter: int) -> None:
        if counter > self.top:
            skipped = min(counter - self.top, WINDOW)
            self._unseen = (self._unseen << skipped | (1 << skipped) - 2) & WINDOW_MASK
            self.top = counter
        else:
            self._unseen &= ~(1 << self.top - counter)
