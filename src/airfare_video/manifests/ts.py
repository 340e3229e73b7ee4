"""The little that an origin needs to know about the inside of MPEG-TS (ISO/IEC 13818-1)."""

from collections.abc import Container

PACKET_BYTES, TICKS_PER_S = 188, 90_000
PICTURES = range(0xE0, 0xF0)
ALL_MEDIA = (0xBD, *range(0xC0, 0xF0))
"""Both are ids of streams. AC-3 is in a private one."""

_SYNC, _BEGINS_UNIT, _HAS_ADAPTATION, _HAS_TIME = 0x47, 0x40, 0x20, 0x80
_WRAPS_AFTER_S = 2**33 / TICKS_PER_S


def start_s(head: bytes, streams: Container[int] = PICTURES) -> float | None:
    """The presentation time that comes first in these packets, if there is one."""
    for offset in range(0, len(head) - PACKET_BYTES + 1, PACKET_BYTES):
        packet = head[offset : offset + PACKET_BYTES]
        if packet[0] != _SYNC or not packet[1] & _BEGINS_UNIT:
            continue
        unit = packet[5 + packet[4] if packet[3] & _HAS_ADAPTATION else 4 :]
        if len(unit) >= 14 and unit[:3] == b"\0\0\1" and unit[3] in streams and unit[7] & _HAS_TIME:
            high, middle, low = unit[9] >> 1 & 7, int.from_bytes(unit[10:12]) >> 1, int.from_bytes(unit[12:14]) >> 1
            return (high << 30 | middle << 15 | low) / TICKS_PER_S
    return None


def apart_s(one_s: float, other_s: float) -> float:
    return min((one_s - other_s) % _WRAPS_AFTER_S, (other_s - one_s) % _WRAPS_AFTER_S)
