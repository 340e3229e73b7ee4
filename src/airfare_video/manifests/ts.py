"""The little that an origin needs to know about the inside of MPEG-TS (ISO/IEC 13818-1)."""

from collections.abc import Container, Iterator

PACKET_BYTES, TICKS_PER_S = 188, 90_000
PICTURES = range(0xE0, 0xF0)
ALL_MEDIA = (0xBD, *range(0xC0, 0xF0))
"""Both are ids of streams. AC-3 is in a private one."""

_SYNC, _BEGINS_UNIT, _HAS_ADAPTATION, _HAS_TIME = 0x47, 0x40, 0x20, 0x80
_PROGRAM_MAP, _METADATA = 0x02, (0x15, 0x86)  # the id of a table; the types of ID3 and of SCTE 35
_WRAPS_AFTER_S = 2**33 / TICKS_PER_S


def start_s(head: bytes, streams: Container[int] = PICTURES) -> float | None:
    """The presentation time that comes first in these packets, if there is one."""
    for unit in _units(head):
        if len(unit) >= 14 and unit[:3] == b"\0\0\1" and unit[3] in streams and unit[7] & _HAS_TIME:
            high, middle, low = unit[9] >> 1 & 7, int.from_bytes(unit[10:12]) >> 1, int.from_bytes(unit[12:14]) >> 1
            return (high << 30 | middle << 15 | low) / TICKS_PER_S
    return None


def stream_types(head: bytes) -> list[int] | None:
    """The codec of each track that the first program map in these packets lists, if there is one."""
    for unit in filter(None, _units(head)):
        table = unit[1 + unit[0] :]
        if len(table) >= 12 and table[0] == _PROGRAM_MAP:
            types, entries = [], table[12 + _length(table[10:12]) : _length(table[1:3]) - 1]
            while len(entries) >= 5:
                types.append(entries[0])
                entries = entries[5 + _length(entries[3:5]) :]
            return sorted(each for each in types if each not in _METADATA)
    return None


def apart_s(one_s: float, other_s: float) -> float:
    return min((one_s - other_s) % _WRAPS_AFTER_S, (other_s - one_s) % _WRAPS_AFTER_S)


def _units(head: bytes) -> Iterator[bytes]:
    """The beginning of each table, and of each frame or group of frames."""
    for offset in range(0, len(head) - PACKET_BYTES + 1, PACKET_BYTES):
        packet = head[offset : offset + PACKET_BYTES]
        if packet[0] == _SYNC and packet[1] & _BEGINS_UNIT:
            yield packet[5 + packet[4] if packet[3] & _HAS_ADAPTATION else 4 :]


def _length(field: bytes) -> int:
    return int.from_bytes(field) & 0xFFF
