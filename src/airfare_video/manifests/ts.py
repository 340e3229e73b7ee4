"""The little that an origin needs to know about the inside of MPEG-TS (ISO/IEC 13818-1)."""

PACKET_BYTES, TICKS_PER_S = 188, 90_000

_SYNC, _BEGINS_UNIT, _HAS_ADAPTATION, _HAS_TIME = 0x47, 0x40, 0x20, 0x80
_VIDEO_STREAMS = range(0xE0, 0xF0)


def start_s(head: bytes) -> float | None:
    """The presentation time of the first picture in the beginning of a segment, if there is one."""
    for offset in range(0, len(head) - PACKET_BYTES + 1, PACKET_BYTES):
        packet = head[offset : offset + PACKET_BYTES]
        if packet[0] != _SYNC or not packet[1] & _BEGINS_UNIT:
            continue
        unit = packet[5 + packet[4] if packet[3] & _HAS_ADAPTATION else 4 :]
        if len(unit) >= 14 and unit[:3] == b"\0\0\1" and unit[3] in _VIDEO_STREAMS and unit[7] & _HAS_TIME:
            high, middle, low = unit[9] >> 1 & 7, int.from_bytes(unit[10:12]) >> 1, int.from_bytes(unit[12:14]) >> 1
            return (high << 30 | middle << 15 | low) / TICKS_PER_S
    return None
