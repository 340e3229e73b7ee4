"""A letter's envelope: who wrote it, in which life, and proof that they hold the mesh's key."""

import struct
from collections.abc import Sequence
from hashlib import blake2b
from hmac import compare_digest

from msgspec import DecodeError, msgpack

from airfare.protocol.constants import MAX_DATAGRAM
from airfare.protocol.wire import Letter, encode

FORMAT = 1
HEADER = struct.Struct("!BIQI")  # format, writer's tag, epoch, counter
MAC_BYTES = 12
MAX_COUNTER = (1 << 32) - (1 << 20)
ROOM = MAX_DATAGRAM - HEADER.size - MAC_BYTES
WINDOW = 4096  # counters

_decode = msgpack.Decoder(Letter).decode


class Dropped(Exception):
    """A datagram is of no use; the argument says why, in one word."""


class Keyring:
    """The first key signs, and any of them verifies."""

    def __init__(self, keys: Sequence[bytes]) -> None:
        self._macs = [blake2b(key=blake2b(key).digest(), digest_size=MAC_BYTES) for key in keys]

    def seal(self, tag: int, epoch: int, counter: int, letter: Letter) -> bytes:
        signed = HEADER.pack(FORMAT, tag, epoch, counter) + encode(letter)
        mac = self._macs[0].copy()
        mac.update(signed)
        return signed + mac.digest()

    def open(self, datagram: bytes) -> Letter:
        signed, proof = datagram[:-MAC_BYTES], datagram[-MAC_BYTES:]
        for keyed in self._macs:
            mac = keyed.copy()
            mac.update(signed)
            if compare_digest(mac.digest(), proof):
                try:
                    return _decode(signed[HEADER.size :])
                except (DecodeError, UnicodeDecodeError, RecursionError):
                    raise Dropped("malformed") from None
        raise Dropped("forged")


def postmark(datagram: bytes) -> tuple[int, int, int]:
    """The tag, epoch and counter that a datagram claims."""
    if not HEADER.size + MAC_BYTES < len(datagram) <= MAX_DATAGRAM or datagram[0] != FORMAT:
        raise Dropped("malformed")
    return HEADER.unpack_from(datagram)[1:]


class Window:
    """The counters seen from one epoch. All up to the first one count as seen."""

    def __init__(self, first: int) -> None:
        self.top, self._unseen = first, 0

    def seen(self, counter: int) -> bool:
        return counter <= self.top and not self._unseen >> (self.top - counter) & 1

    def add(self, counter: int) -> None:
        if counter > self.top:
            skipped = min(counter - self.top, WINDOW)
            self._unseen = (self._unseen << skipped | (1 << skipped) - 2) & (1 << WINDOW) - 1
            self.top = counter
        else:
            self._unseen &= ~(1 << self.top - counter)
