"""Reads the length that a file states for itself, in the formats whose early end ffmpeg does not report."""

import math
import re
import struct
from pathlib import Path
from typing import BinaryIO

HEAD_BYTES = 65_536
TAIL_BYTES = 4096
SMALL_BLOCK_BYTES, LARGE_BLOCK_BYTES = 65_536, 8 * 2**20
"""A recorder may pad its last block with zeros. A block that is no round number is taken to be of such a size."""
SYNC_AT = {188: 0, 192: 4, 204: 0}
"""For each size of a transport stream's packets, where they have their sync byte."""

_NOT_FILLED_IN = 0xFFFFFFFF
"""The size in an AVI file that was written to a pipe."""
_FLV_SIZE = re.compile(rb"FLV\x01.*?onMetaData.*?\x00\x08filesize\x00(.{8})", re.DOTALL)
_MXF_HEADER = bytes.fromhex("060e2b34020501010d0102010102")


def is_cut_short(path: Path) -> bool:
    """False if the file states no length, as a live recording does not."""
    with path.open("rb") as file:
        return path.stat().st_size < _least_bytes(file) or _has_zeros_for_packets(path)


def ends_in_zeros(path: Path, tail_bytes: int = TAIL_BYTES) -> bool:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - tail_bytes))
        return not any(any(chunk) for chunk in iter(lambda: file.read(TAIL_BYTES), b""))


def _has_zeros_for_packets(path: Path) -> bool:
    """Whether a transport stream has the size of whole packets, and ends in more zeros than a recorder pads with."""
    size = path.stat().st_size
    with path.open("rb") as file:
        head = file.read(TAIL_BYTES)
    for packet_bytes, sync_at in SYNC_AT.items():
        if size % packet_bytes == 0 and set(head[sync_at::packet_bytes]) == {0x47}:
            return ends_in_zeros(path, _most_padding_bytes(size, packet_bytes) + packet_bytes)
    return False


def _most_padding_bytes(size: int, packet_bytes: int) -> int:
    """A padded file is a row of blocks. Most have a round number of bytes or of packets, such as 7 * 1,024 or 5,000."""
    round_block_bytes = math.gcd(size, math.prod(SYNC_AT) * (2 * 3 * 5 * 7) ** 40)  # It may suit every size of packet.
    buffers = (2**power // packet_bytes * packet_bytes for power in range(16, 24))  # as many packets as fit
    round_block_bytes = max([round_block_bytes, *(each for each in buffers if size % each == 0)])
    return max(round_block_bytes, SMALL_BLOCK_BYTES, min(size // 10, LARGE_BLOCK_BYTES))


def _least_bytes(file: BinaryIO) -> float:
    head = file.read(HEAD_BYTES)
    if head.startswith(b"RIFF"):
        return _end_of_avi(file)
    if found := _FLV_SIZE.match(head):
        return float(struct.unpack(">d", found[1])[0])
    if head.startswith(_MXF_HEADER):  # It says where the footer begins (SMPTE 377, 7.1).
        pack = head[17 + (head[16] & 0x7F if head[16] & 0x80 else 0) :]
        return int.from_bytes(pack[24:32])
    return 0


def _end_of_avi(file: BinaryIO) -> int:
    """A file of over 1 GB is a row of RIFF chunks, each with its own size."""
    end = file.seek(0)
    while (header := file.read(8)).startswith(b"RIFF"):
        if (size := int.from_bytes(header[4:], "little")) == _NOT_FILLED_IN:
            break
        end = file.tell() + size
        file.seek(end + size % 2)
    return end
