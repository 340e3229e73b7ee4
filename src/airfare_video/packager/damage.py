"""Finds the marks of an unfinished copy in a file's bytes, where ffprobe reads past them."""

import mmap
import re
from collections.abc import Iterable
from pathlib import Path
from uuid import UUID

HOLE = bytes(8192)
"""Compressed media has no such run of zeros."""
PADDED_SHARE, MOST_PADDED_BYTES = 0.01, 1_048_576  # Up to this, zeros at the end fill a recorder's last block.
TS_PACKET_BYTES = {188: 0, 192: 4, 204: 0}  # and where each kind has its sync byte
LEAST_PADDED_BYTES = 8
OGG_PAGE_BYTES = 65_307  # at most
ASF_PROPERTIES = UUID("8cabdca1-a947-11cf-8ee4-00c00c205365").bytes_le
ASF_SIZE_AT = 40  # in that object
ASF_INDEX_SHARE = 0.01  # A file that lacks only its index is whole.


def has_hole(path: Path, start: int, end: int) -> bool:
    with _mapped(path) as content:
        return content.find(HOLE, start, end) >= 0


def has_blank_packet(path: Path, positions: Iterable[int]) -> bool:
    with _mapped(path) as content:
        return any(content[at : at + LEAST_PADDED_BYTES] == bytes(LEAST_PADDED_BYTES) for at in positions)


def ends_abruptly(path: Path, format_name: str, has_complaints: bool) -> bool:
    with _mapped(path) as content:
        match format_name.partition(",")[0]:
            case "ogg":  # It marks its last page.
                return not re.match(rb"[\x04-\x07]", content[-OGG_PAGE_BYTES:].rpartition(b"OggS\0")[2])
            case "mpegts":
                return _has_unwritten_end(content) or _ends_within_a_ts_packet(content)
            case "mpeg":
                return _has_unwritten_end(content)
            case "flv":  # Its reader complains of padding too.
                return _has_unwritten_end(content) or (has_complaints and any(content[-LEAST_PADDED_BYTES:]))
            case "mov":
                return _lacks_a_fragment(content)
            case "asf":
                at = content.find(ASF_PROPERTIES) + ASF_SIZE_AT
                return len(content) < (1 - ASF_INDEX_SHARE) * int.from_bytes(content[at : at + 8], "little")
    return False


def _has_unwritten_end(content: mmap.mmap) -> bool:
    padded_bytes = max(len(HOLE), min(round(PADDED_SHARE * len(content)), MOST_PADDED_BYTES))
    return not any(content[-padded_bytes:])


def _ends_within_a_ts_packet(content: mmap.mmap) -> bool:
    is_whole = any(content[sync - 3 * length :: length] == b"GGG" for length, sync in TS_PACKET_BYTES.items())
    return not is_whole and any(content[-LEAST_PADDED_BYTES:])


def _lacks_a_fragment(content: mmap.mmap) -> bool:
    """Fragmented MP4 states no length, but each of its boxes does."""
    at, is_fragmented = 0, False
    while at < len(content):
        size, kind = int.from_bytes(content[at : at + 4]), content[at + 4 : at + 8]
        size = int.from_bytes(content[at + 8 : at + 16]) if size == 1 else size
        is_fragmented |= kind == b"moof"
        is_padded = len(content) - at < len(HOLE)
        at += size or len(content) - at
        if is_fragmented and ((not any(kind) and not is_padded) or (kind in (b"moof", b"mdat") and at > len(content))):
            return True
    return False


def _mapped(path: Path) -> mmap.mmap:
    with path.open("rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
