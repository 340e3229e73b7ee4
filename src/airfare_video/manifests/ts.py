"""Reads how a segment of MPEG-TS begins (ISO/IEC 13818-1)."""

import re

from airfare_video.manifests.cuts import Cut, begins_closed_gop, has_parameters
from airfare_video.manifests.sps import Look, read_look

PACKET_BYTES, TICKS_PER_S = 188, 90_000

_SYNC, _BEGINS_UNIT, _HAS_ADAPTATION, _HAS_TIME = 0x47, 0x40, 0x20, 0x80
_PROGRAM_MAP, _METADATA = 0x02, (0x15, 0x86)  # the id of a table; the stream types of ID3 and of SCTE 35
_CODECS = {0x1B: "H.264", 0x24: "HEVC"}  # by stream type
_NAL_HEADER = re.compile(rb"\x00\x00\x01([\x00-\x7f])")


def read_cut(head: bytes) -> Cut | None:
    """None if these first bytes of a segment do not reach its first picture, or that is not in H.264 or HEVC."""
    streams: dict[int, int] = {}
    picture = b""  # its PES packet
    for offset in range(0, len(head) - PACKET_BYTES + 1, PACKET_BYTES):
        packet = head[offset : offset + PACKET_BYTES]
        if packet[0] != _SYNC:
            return None
        payload = _payload(packet)
        if (kind := streams.get(int.from_bytes(packet[1:3]) & 0x1FFF)) in _CODECS:
            if picture and packet[1] & _BEGINS_UNIT:
                break
            picture += payload
        elif kind is None and not streams and payload and packet[1] & _BEGINS_UNIT:
            streams = _streams(payload[1 + payload[0] :])
    if not _has_time(picture):
        return None
    codec = next(_CODECS[kind] for kind in streams.values() if kind in _CODECS)
    starts = [found.start(1) for found in _NAL_HEADER.finditer(picture, 9 + picture[8])]
    units = [picture[start] for start in starts]
    if (is_closed := begins_closed_gop(codec, units)) is None:
        return None
    looks = (read_look(codec, picture[start:]) for start in starts if has_parameters(codec, [picture[start]]))
    if (look := next(looks, Look())) is None:
        return None
    tracks = *sorted(streams.items()), look.hdr_transfer
    return Cut(_time_s(picture), is_closed and has_parameters(codec, units), tracks, look.pixel_aspect)


def is_transport_stream(head: bytes) -> bool:
    return set(head[::PACKET_BYTES]) == {_SYNC}


def duration_s(content: bytes) -> float:
    """From its first time stamp to its last. It is 0 if it has fewer than two."""
    packets = (content[at : at + PACKET_BYTES] for at in range(0, len(content) - PACKET_BYTES + 1, PACKET_BYTES))
    units = (_payload(packet) for packet in packets if packet[1] & _BEGINS_UNIT)
    times = [_time_s(unit) for unit in units if _has_time(unit)]
    half_s = 2**32 / TICKS_PER_S  # Time stamps wrap around after twice this.
    offsets = [(each - times[0] + half_s) % (2 * half_s) for each in times]
    return max(offsets, default=0) - min(offsets, default=0)


def _payload(packet: bytes) -> bytes:
    return packet[5 + packet[4] if packet[3] & _HAS_ADAPTATION else 4 :]


def _has_time(pes: bytes) -> bool:
    return len(pes) >= 14 and pes[:3] == b"\0\0\1" and bool(pes[7] & _HAS_TIME)


def _time_s(pes: bytes) -> float:
    high, middle, low = pes[9] >> 1 & 7, int.from_bytes(pes[10:12]) >> 1, int.from_bytes(pes[12:14]) >> 1
    return (high << 30 | middle << 15 | low) / TICKS_PER_S


def _streams(table: bytes) -> dict[int, int]:
    """The type of each stream of picture or sound, by its packet id, if the table is a program map."""
    streams = {}
    if len(table) >= 12 and table[0] == _PROGRAM_MAP:
        entries = table[12 + _length(table[10:12]) : _length(table[1:3]) - 1]
        while len(entries) >= 5:
            if entries[0] not in _METADATA:
                streams[int.from_bytes(entries[1:3]) & 0x1FFF] = entries[0]
            entries = entries[5 + _length(entries[3:5]) :]
    return streams


def _length(field: bytes) -> int:
    return int.from_bytes(field) & 0xFFF
