"""The little that an origin needs to know about the inside of MPEG-TS (ISO/IEC 13818-1)."""

import re
from collections.abc import Container, Iterator

PACKET_BYTES, TICKS_PER_S = 188, 90_000
PICTURES = range(0xE0, 0xF0)
ALL_MEDIA = (0xBD, *range(0xC0, 0xF0))
"""Both are ids of streams. AC-3 is in a private one."""

_SYNC, _BEGINS_UNIT, _HAS_ADAPTATION, _HAS_TIME = 0x47, 0x40, 0x20, 0x80
_PROGRAM_MAP, _METADATA = 0x02, (0x15, 0x86)  # the id of a table; the types of ID3 and of SCTE 35
_CODECS = {0x1B: "H.264", 0x24: "HEVC"}  # by the type of a stream
_NAL_HEADER = re.compile(rb"\x00\x00\x01([\x00-\x7f])")  # A PES header has a higher byte there.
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


def picture_codec(head: bytes) -> str:
    """Empty unless it is H.264 or HEVC."""
    return next((_CODECS[each] for each in stream_types(head) or () if each in _CODECS), "")


def unit_headers(head: bytes) -> list[int]:
    """For H.264 and HEVC: the first byte of each NAL unit of the picture in these packets."""
    track, picture = None, b""
    for packet in _packets(head):
        payload, its_track = _payload(packet), int.from_bytes(packet[1:3]) & 0x1FFF
        if track is None and packet[1] & _BEGINS_UNIT and payload[:3] == b"\0\0\1" and len(payload) > 8:
            if payload[3] in PICTURES:
                track, picture = its_track, payload[9 + payload[8] :]
        elif its_track == track:
            picture += payload
    return [found[1][0] for found in _NAL_HEADER.finditer(picture)]


def apart_s(one_s: float, other_s: float) -> float:
    return min((one_s - other_s) % _WRAPS_AFTER_S, (other_s - one_s) % _WRAPS_AFTER_S)


def _units(head: bytes) -> Iterator[bytes]:
    """The beginning of each table, and of each frame or group of frames."""
    return (_payload(packet) for packet in _packets(head) if packet[1] & _BEGINS_UNIT)


def _packets(head: bytes) -> Iterator[bytes]:
    offsets = range(0, len(head) - PACKET_BYTES + 1, PACKET_BYTES)
    return (head[offset : offset + PACKET_BYTES] for offset in offsets if head[offset] == _SYNC)


def _payload(packet: bytes) -> bytes:
    return packet[5 + packet[4] if packet[3] & _HAS_ADAPTATION else 4 :]


def _length(field: bytes) -> int:
    return int.from_bytes(field) & 0xFFF
