"""Reads the length that a file states for itself, in the formats whose early end ffmpeg does not report."""

import re
import struct
from pathlib import Path
from typing import BinaryIO

HEAD_BYTES = 65_536
TAIL_BYTES = 4096

_NOT_FILLED_IN = 0xFFFFFFFF
"""The size in an AVI file that was written to a pipe."""
_FLV_SIZE = re.compile(rb"FLV\x01.*?onMetaData.*?\x00\x08filesize\x00(.{8})", re.DOTALL)
_MXF_HEADER = bytes.fromhex("060e2b34020501010d0102010102")


def is_cut_short(path: Path) -> bool:
    """False if the file states no length, as a live recording does not."""
    with path.open("rb") as file:
        return path.stat().st_size < _least_bytes(file)


def ends_in_zeros(path: Path) -> bool:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - TAIL_BYTES))
        return not any(file.read())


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
