"""How a relay tells the next one how many packets of each stream it has sent there. Nothing here does any I/O.

A report echoes the token of one of its receiver's beacons or greetings, and has a number. So a recording of it is of no
use later, or to another relay. A report that is lost, or never sent, stalls nothing.
"""

import struct
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import count

from msgspec import Struct

from airfare.model.stream import Name
from airfare.radio.frames import BadFrame, seal, unseal
from airfare.radio.linux.arrival.spots import DIGEST_BYTES

PURPOSE = b"airfare report"
STREAMS_PER_FRAME = 160
MOST_PACKETS = 255
MAX_REPORTED = 32_768  # streams, between two readings

_ENTRY = struct.Struct(f"{DIGEST_BYTES}sB")


class _Report(Struct, frozen=True, array_like=True):
    sender: Name
    echo: bytes
    number: int
    entries: bytes


class Reports:
    def __init__(self, name: str, is_our_token: Callable[[bytes], bool]) -> None:
        self._name, self._is_our_token = name, is_our_token
        self._numbers = count()
        self._last_numbers: dict[tuple[str, bytes], int] = {}  # by sender and echo
        self._packets: Counter[tuple[str, bytes]] = Counter()  # by sender and stream

    def write(self, keys: Sequence[bytes], token: bytes, packets: Mapping[bytes, int]) -> Iterator[bytes]:
        """Takes the receiver's latest token, and the packets by their streams' digests."""
        entries = [_ENTRY.pack(digest, min(each, MOST_PACKETS)) for digest, each in packets.items()]
        for at in range(0, len(entries), STREAMS_PER_FRAME):
            some = b"".join(entries[at : at + STREAMS_PER_FRAME])
            yield seal(keys, PURPOSE, _Report(self._name, token, next(self._numbers), some))

    def hear(self, keys: Sequence[bytes], payload: bytes) -> None:
        """Raises BadFrame."""
        report = unseal(keys, PURPOSE, payload, _Report)
        if len(report.entries) % _ENTRY.size:
            raise BadFrame("it is malformed")
        is_new = report.number > self._last_numbers.get((report.sender, report.echo), -1)
        if is_new and self._is_our_token(report.echo) and len(self._packets) < MAX_REPORTED:
            self._last_numbers[report.sender, report.echo] = report.number
            for digest, packets in _ENTRY.iter_unpack(report.entries):
                self._packets[report.sender, digest] += packets

    def take(self) -> Mapping[tuple[str, bytes], int]:
        """The packets that have been reported since the last call, by sender and stream."""
        self._last_numbers = {key: each for key, each in self._last_numbers.items() if self._is_our_token(key[1])}
        packets, self._packets = self._packets, Counter()
        return packets
